//! Read marks, reply deadlines, search and filters. None of it uses the network.

mod search;
mod spelling;

use std::collections::HashSet;

use qcf_protocol::{
    Digest,
    constants::{MAX_SLOT_S, SLOT_LIFETIME_MS},
    reply::ReplyCapability,
};

use self::search::{FoldedText, parse_words};
use super::{
    InboxEntry, Message, MessageKind, Profile, ProfileError, StorageResult, Transaction,
    ids::MIN_ID_PREFIX_LENGTH,
    inbox::select_page,
    message_store::{MessageSummary, SummaryKind},
};
use crate::{OutboxEntry, Recipient, SendStatus};

/// An unread request causes a warning from this long before its reply deadline.
const DEADLINE_WARNING_MS: u64 = 7 * 24 * 3600 * 1000;

/// Selects the messages that meet all conditions. The default selects every message.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct InboxFilter {
    /// Each word occurs in the note or the sender's address, whatever its case and accents, or
    /// starts the id of the message or of its thread. The empty text is no condition, and any other
    /// text without a word selects nothing.
    pub search_text: String,
    pub is_read: Option<bool>,
    /// Selects only requests without a reply that has arrived or still may.
    pub is_unanswered: bool,
    /// Selects only this message and those that arrived before it, or none if it has been deleted.
    /// An action on a whole list then leaves out what has arrived since the user saw the list.
    pub newest_id: Option<Digest>,
}

/// What awaits the owner of an inbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct InboxSummary {
    pub unread_count: u32,
    /// The unread requests whose reply deadline is within 7 days of the profile's latest checkpoint.
    pub expiring_count: u32,
    /// The earliest of those deadlines.
    pub first_deadline_ms: Option<u64>,
}

impl Profile {
    /// Returns at most `max_count` of the messages that `filter` selects, newest first and after the
    /// newest `offset`, and the number of all of them. Only a search reads the
    /// whole inbox.
    pub fn search_messages(
        &self,
        filter: &InboxFilter,
        offset: u32,
        max_count: u32,
    ) -> Result<(Vec<Message>, u32), ProfileError> {
        if *filter == InboxFilter::default() {
            return Ok((self.list_newest_messages(offset, max_count)?, self.count_messages()?));
        }
        self.read(|transaction| {
            let summaries = transaction.filter_summaries(filter)?;
            let messages = transaction.load_messages(select_page(&summaries, offset, max_count))?;
            Ok((messages.into_iter().rev().collect(), summaries.len() as u32))
        })
    }

    /// Returns the ids of all messages that `filter` selects, newest first.
    pub fn list_message_ids(&self, filter: &InboxFilter) -> Result<Vec<Digest>, ProfileError> {
        self.read(|transaction| {
            Ok(transaction.filter_summaries(filter)?.iter().rev().map(|it| it.id).collect())
        })
    }

    /// Returns those of the messages `ids` that the inbox holds, newest first.
    pub fn get_messages(&self, ids: &[Digest]) -> Result<Vec<Message>, ProfileError> {
        let ids = HashSet::<_>::from_iter(ids);
        self.read(|transaction| {
            let summaries = transaction.select_summaries(|it| ids.contains(&it.id))?;
            Ok(transaction.load_messages(&summaries)?.into_iter().rev().collect())
        })
    }

    /// Returns the ids of the messages that `filter` selects, newest first, for an action on all of
    /// them. It omits each [`Message::is_foreign_registration`], so that no such action removes one unseen.
    pub fn select_message_ids(&self, filter: &InboxFilter) -> Result<Vec<Digest>, ProfileError> {
        self.read(|transaction| {
            let notices = transaction.list_foreign_registrations()?;
            let notice_ids = HashSet::<_>::from_iter(notices.iter().map(|notice| notice.id));
            let ids = transaction.filter_summaries(filter)?.into_iter().rev().map(|it| it.id);
            Ok(ids.filter(|id| !notice_ids.contains(id)).collect())
        })
    }

    /// Sets or removes the read mark of those of `ids` that are messages, and returns those.
    pub fn mark_messages(
        &self,
        ids: &[Digest],
        is_read: bool,
    ) -> Result<Vec<Digest>, ProfileError> {
        self.write(|transaction| {
            let mut message_ids = Vec::new();
            for id in ids {
                if transaction.mark_message(id, is_read)? {
                    message_ids.push(*id);
                }
            }
            Ok(message_ids)
        })
    }

    pub fn get_inbox_summary(&self) -> Result<InboxSummary, ProfileError> {
        self.read(|transaction| transaction.get_inbox_summary())
    }
}

impl Transaction<'_> {
    /// Returns whether the inbox holds the message `id`.
    pub(crate) fn mark_message(&self, id: &Digest, is_read: bool) -> StorageResult<bool> {
        self.edit_marks(id, |marks| marks.is_read = is_read)
    }

    pub(crate) fn list_received_reply_ids(&self) -> StorageResult<HashSet<Digest>> {
        let replies = self.select_summaries(|summary| summary.kind == SummaryKind::Reply)?;
        Ok(replies.into_iter().map(|summary| summary.id).collect())
    }

    /// Returns the messages of `summaries`, which are oldest first.
    pub(super) fn load_messages(
        &self,
        summaries: &[MessageSummary],
    ) -> StorageResult<Vec<Message>> {
        if summaries.is_empty() {
            return Ok(Vec::new());
        }
        let answered_ids = self.list_answered_ids()?;
        let answered_replies = self.list_answered_replies()?;
        let mut messages = self.scan_entries(
            summaries,
            |MessageSummary { id, .. }, InboxEntry { message, .. }| {
                let answered_reply = answered_replies.get(id).copied();
                Some(Message { is_answered: answered_ids.contains(id), answered_reply, ..message })
            },
        )?;
        self.mark_forgeable_follow_ups(&mut messages, &answered_replies)?;
        Ok(messages)
    }

    /// Returns them oldest first.
    fn filter_summaries(&self, filter: &InboxFilter) -> StorageResult<Vec<MessageSummary>> {
        let answered_ids = filter.is_unanswered.then(|| self.list_answered_ids()).transpose()?;
        let is_selected = |summary: &&MessageSummary| {
            filter.is_read.is_none_or(|is_read| is_read == summary.marks.is_read)
                && answered_ids.as_ref().is_none_or(|ids| {
                    summary.kind == SummaryKind::Request && !ids.contains(&summary.id)
                })
        };
        let summaries = {
            let all = self.get_summaries()?;
            let find_end = |id| all.iter().rposition(|it| it.id == id).map_or(0, |it| it + 1);
            let end = filter.newest_id.map_or(all.len(), find_end);
            Vec::from_iter(all[..end].iter().filter(is_selected).copied())
        };
        if filter.search_text.is_empty() {
            return Ok(summaries);
        }
        let Some(words) = parse_words(&filter.search_text) else { return Ok(Vec::new()) };
        self.scan_entries(&summaries, |it, entry| has_words(&entry.message, &words).then_some(*it))
    }

    fn get_inbox_summary(&self) -> StorageResult<InboxSummary> {
        let time_ms = self.get_agreed_time()?.map(|time| time.time_ms);
        let window = time_ms.map_or(0..0, |time_ms| time_ms..time_ms + DEADLINE_WARNING_MS);
        let mut summary = InboxSummary::default();
        for message in self.get_summaries()?.iter().filter(|message| !message.marks.is_read) {
            let deadline_ms = message.reply_deadline_ms;
            summary.unread_count += 1;
            if message.kind == SummaryKind::Request && window.contains(&deadline_ms) {
                summary.expiring_count += 1;
                summary.first_deadline_ms =
                    Some(summary.first_deadline_ms.map_or(deadline_ms, |it| it.min(deadline_ms)));
            }
        }
        Ok(summary)
    }

    fn list_answered_ids(&self) -> StorageResult<HashSet<Digest>> {
        let mut ids = HashSet::new();
        for sent in self.list_sent_drafts()? {
            if let Recipient::SenderOf { request_id } = sent.draft.recipient
                && self
                    .get::<OutboxEntry>(&sent.record_id)?
                    .is_some_and(|it| it.status != SendStatus::Refused)
            {
                ids.insert(request_id);
            }
        }
        Ok(ids)
    }
}

/// Returns the agreed time until which a reply is accepted, whatever the length of its slot.
pub(super) fn get_reply_deadline_ms(capability: &ReplyCapability) -> u64 {
    capability.get_polling_window().end - SLOT_LIFETIME_MS - u64::from(MAX_SLOT_S) * 1000
}

fn has_words(message: &Message, words: &[FoldedText]) -> bool {
    let text = match &message.kind {
        MessageKind::Request { sender: Some(sender) } => {
            FoldedText::new(&format!("{} {}", message.note, sender.as_str()))
        }
        _ => FoldedText::new(&message.note),
    };
    let is_id_prefix = |word: &str| {
        let mut ids = [message.id].into_iter().chain(message.thread_id);
        word.len() >= MIN_ID_PREFIX_LENGTH
            && word.bytes().all(|byte| byte.is_ascii_hexdigit())
            && ids.any(|id| id.to_string().starts_with(word))
    };
    words.iter().all(|word| text.contains_word(word) || is_id_prefix(word.as_str()))
}
