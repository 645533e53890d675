//! Which reply a follow-up answers. Each device of an address holds only its own replies.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, thread::ReplyTag};

use super::{
    Entry, Message, ReplyGeneration, StorageResult, Transaction, message_store::get_thread_tag,
};
use crate::{OutboxEntry, Recipient};

/// What a follow-up answers, by the word of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AnsweredReply {
    /// The reply of this profile with that record id.
    Own(Digest),
    /// A reply of another device, or one that this profile has deleted.
    Other,
    /// The note left no room to say it, or an earlier release has sent it.
    Unstated,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct AnsweredReplyRow {
    follow_up_id: Digest,
    reply: AnsweredReply,
}

impl Entry for AnsweredReplyRow {
    const TABLE: &'static str = "answered_reply";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.follow_up_id
    }
}

impl Transaction<'_> {
    /// Returns `None` unless the profile has replied in the thread, so a stranger adds no row.
    pub(super) fn find_answered_reply(
        &self,
        thread_id: &Digest,
        tag: Option<ReplyTag>,
    ) -> StorageResult<Option<AnsweredReply>> {
        let mut answered_reply = None;
        for sent in self.list_sent_drafts()? {
            if let Recipient::SenderOf { request_id } = sent.draft.recipient
                && let Some(request) = self.find_summary(&request_id)?
                && request.thread_tag == get_thread_tag(thread_id)
            {
                let session_key =
                    self.get::<OutboxEntry>(&sent.record_id)?.and_then(|it| it.session_key);
                // Anyone can compute the earlier tag, so it must not name a reply that proves a source.
                if session_key.is_some_and(|key| tag == Some(ReplyTag::new(&key)))
                    || (tag == Some(ReplyTag::from_reply_id(&sent.record_id))
                        && self.get::<ReplyGeneration>(&sent.record_id)?.is_none())
                {
                    return Ok(Some(AnsweredReply::Own(sent.record_id)));
                }
                answered_reply =
                    Some(tag.map_or(AnsweredReply::Unstated, |_| AnsweredReply::Other));
            }
        }
        Ok(answered_reply)
    }

    pub(super) fn record_answered_reply(&self, message: &Message) -> StorageResult<()> {
        let Some(reply) = message.answered_reply else { return Ok(()) };
        self.put(&AnsweredReplyRow { follow_up_id: message.id, reply })
    }

    /// Returns them by the id of the follow-up.
    pub(super) fn list_answered_replies(&self) -> StorageResult<HashMap<Digest, AnsweredReply>> {
        let rows = self.list::<AnsweredReplyRow>()?;
        Ok(rows.into_iter().map(|row| (row.follow_up_id, row.reply)).collect())
    }
}
