//! Decides [`Message::is_follow_up`], whatever the order in which a thread's requests arrive.

use std::collections::HashSet;

use qcf_protocol::{Digest, LogId};

use super::{
    Identity, InboxEntry, Message, MessageKind, Profile, ProfileError, SentRequest, StorageResult,
    Transaction, message_store::SummaryKind,
};
use crate::explanation::{FOLLOW_UP_LOSS_TEXT, SOURCE_LOSS_TEXT};

impl Profile {
    /// Returns a sentence for each way in which the deletion of `ids` would end follow-ups. Show them
    /// before the deletion.
    pub fn list_deletion_warnings(
        &self,
        ids: &[Digest],
    ) -> Result<Vec<&'static str>, ProfileError> {
        let ids = HashSet::<_>::from_iter(ids);
        self.read(|transaction| {
            let ends_follow_ups =
                transaction.list::<SentRequest>()?.iter().any(|it| ids.contains(&it.id));
            let requests = transaction.select_summaries(|it| it.kind == SummaryKind::Request)?;
            let (deleted, kept): (Vec<_>, Vec<_>) =
                requests.into_iter().partition(|it| ids.contains(&it.id));
            let kept_tags = HashSet::<_>::from_iter(kept.iter().map(|it| it.thread_tag));
            let forgets_source = deleted.iter().any(|it| !kept_tags.contains(&it.thread_tag));
            let texts =
                [(ends_follow_ups, FOLLOW_UP_LOSS_TEXT), (forgets_source, SOURCE_LOSS_TEXT)];
            Ok(texts.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect())
        })
    }
}

/// Where and when the servers appended a message. It orders the messages of one mailbox as they agreed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition {
    log: LogId,
    position: u64,
    time_ms: Option<u64>,
}

impl Message {
    pub(crate) fn get_log_position(&self) -> LogPosition {
        LogPosition { log: self.log, position: self.position, time_ms: self.time_ms }
    }
}

impl Transaction<'_> {
    /// Orders two requests of one thread. An address that is listed as a desk has two logs in that period,
    /// which only the slots order. Those of the last hour share one time, so the thread's own request is
    /// first among them.
    pub(super) fn precedes(&self, entry: &InboxEntry, other: &InboxEntry) -> StorageResult<bool> {
        let (left, right) = (entry.message.get_log_position(), other.message.get_log_position());
        if left.log.period != right.log.period || left.log == right.log {
            return Ok(left < right);
        }
        Ok((left.time_ms, self.claims_thread(entry)?, left.log)
            < (right.time_ms, self.claims_thread(other)?, right.log))
    }

    /// Returns whether `entry` carries the token of a thread, and is not that thread's first request.
    /// Anyone can send a token of her choice, so this alone proves nothing.
    pub(crate) fn claims_thread(&self, entry: &InboxEntry) -> StorageResult<bool> {
        let (MessageKind::Request { sender: None }, Some(capability)) =
            (&entry.message.kind, &entry.capability)
        else {
            return Ok(false);
        };
        let token = capability.derive_thread_token();
        let own_id = self.get::<Identity>(&())?.map(|it| token.compute_thread_id(&it.address));
        Ok(entry.message.thread_id != own_id)
    }

    /// Returns whether `entry` claims a thread of which the inbox holds an earlier request.
    pub(super) fn is_follow_up(&self, entry: &InboxEntry) -> StorageResult<bool> {
        for other in self.list_thread_start(entry)? {
            if self.precedes(&other, entry)? {
                return self.claims_thread(entry);
            }
        }
        Ok(false)
    }

    /// Returns those of `messages` that claim a thread, and lack an earlier request of it.
    pub(crate) fn list_unproven_follow_ups(
        &self,
        messages: &[Message],
    ) -> StorageResult<Vec<Digest>> {
        let mut ids = Vec::new();
        for message in messages.iter().filter(|it| !it.is_follow_up && !it.is_unverified_follow_up)
        {
            if let Some(entry) = self.get_inbox_entry(&message.id)?
                && self.claims_thread(&entry)?
            {
                ids.push(message.id);
            }
        }
        Ok(ids)
    }

    pub(crate) fn has_request_of_thread(&self, thread_id: &Digest) -> StorageResult<bool> {
        Ok(self.find_first_request(thread_id)?.is_some())
    }

    /// Marks the stored follow-ups that `entry` precedes, and that arrived without such a request.
    pub(super) fn prove_later_follow_ups(&self, entry: &InboxEntry) -> StorageResult<()> {
        for later in self.list_thread_start(entry)? {
            if self.precedes(entry, &later)?
                && !later.message.is_follow_up
                && self.claims_thread(&later)?
            {
                self.edit_message(&later.message.id, |it| it.is_follow_up = true)?;
            }
        }
        Ok(())
    }

    /// Returns the stored requests of the thread of `entry`, or only the first of them to arrive if
    /// that precedes `entry`. So a thread that arrives in order costs one read for each message.
    fn list_thread_start(&self, entry: &InboxEntry) -> StorageResult<Vec<InboxEntry>> {
        let message = &entry.message;
        let (MessageKind::Request { .. }, Some(thread_id)) = (&message.kind, &message.thread_id)
        else {
            return Ok(Vec::new());
        };
        let Some(first) = self.find_first_request(thread_id)? else { return Ok(Vec::new()) };
        let entries = self.scan_entries(&[first], |_, entry| Some(entry))?;
        if entries.first().map_or(Ok(true), |first| self.precedes(first, entry))? {
            return Ok(entries);
        }
        let summaries =
            self.select_summaries(|it| (it.kind, it.thread_tag) == (first.kind, first.thread_tag))?;
        self.scan_entries(&summaries, |_, entry| Some(entry))
    }
}
