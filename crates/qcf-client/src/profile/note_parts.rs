//! Joins the records of a note into one message, whatever the order and the fetches in which they arrive.
//!
//! A part waits outside the inbox until its note is whole, or until the mailbox has been read past the
//! time by which the others must have arrived. The message then says which parts are missing.

use std::{cmp::Reverse, collections::BTreeMap};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Digest, Record, Schedule,
    constants::{MAX_SLOT_S, SLOT_LIFETIME_MS},
    note::PartLink,
};

use super::{AnsweredReply, Entry, InboxEntry, Message, StorageResult, Transaction};
use crate::{Mailbox, PartPosition, read::Subscription};

/// One record of a note that has several.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PendingPart {
    position: PartPosition,
    mailbox: Mailbox,
    expiry_s: u32,
    /// `None` if a message has or had the text. The row then keeps a repeat of the record out of the inbox.
    content: Option<PartContent>,
}

/// The message that a part would be by itself.
#[derive(BorshSerialize, BorshDeserialize)]
struct PartContent {
    entry: InboxEntry,
    answered_reply: Option<AnsweredReply>,
}

impl Entry for PendingPart {
    const TABLE: &'static str = "note_part";
    type Key = PartLink;

    fn get_key(&self) -> PartLink {
        self.position.link
    }
}

impl PendingPart {
    /// Returns an agreed time by which every record of the note has expired.
    fn get_deadline_ms(&self) -> u64 {
        let PartPosition { earlier_links, part_count, .. } = &self.position;
        let later_count = u64::from(*part_count) - 1 - earlier_links.len() as u64;
        // A slot in the last hour of a period has a shortened lifetime.
        let margin_ms = if later_count == 0 { 0 } else { SLOT_LIFETIME_MS };
        (u64::from(self.expiry_s) + later_count * u64::from(MAX_SLOT_S)) * 1000 + margin_ms
    }

    fn get_request_id(&self) -> Option<Digest> {
        self.content.as_ref()?.entry.message.get_request_id()
    }
}

impl Transaction<'_> {
    /// Stores the part in `record`, and adds its note to the inbox if it is the last and none is missing.
    /// `entry` is the result of [`Self::create_inbox_entry`].
    pub(crate) fn add_part(
        &self,
        mailbox: Mailbox,
        record: &Record,
        position: &PartPosition,
        entry: Option<InboxEntry>,
        schedule: &Schedule,
    ) -> StorageResult<()> {
        if self.get::<PendingPart>(&position.link)?.is_some() {
            return Ok(());
        }
        let content =
            entry.map(|entry| PartContent { answered_reply: entry.message.answered_reply, entry });
        let (position, expiry_s) = (position.clone(), record.get_expiry_s());
        let part = PendingPart { position, mailbox, expiry_s, content };
        match self.is_complete(&part)? {
            true => self.join_parts(part, schedule),
            false => self.put(&part),
        }
    }

    /// Adds each note to the inbox that has become whole, or whose other parts can no longer arrive. The
    /// page queue must be empty.
    pub(crate) fn release_parts(&self) -> StorageResult<()> {
        let mut parts = self.list::<PendingPart>()?;
        let Some(time) = self.get_agreed_time()?.filter(|_| !parts.is_empty()) else {
            return Ok(());
        };
        let finished_ids = Vec::from_iter(self.list_finished_requests()?.iter().map(|it| it.id));
        // At a period's end, the parts of one note can lie in both mailboxes of a listed address.
        let mut checked_times = BTreeMap::new();
        for Subscription { mailbox, checked_time_ms, .. } in self.list_subscriptions()? {
            let checked_time_ms = match self.find_first_held_period(mailbox)? {
                Some(_) => None,
                None => checked_time_ms,
            };
            let time_ms = checked_times.entry(mailbox.to_canonical()).or_insert(checked_time_ms);
            *time_ms = checked_time_ms.min(*time_ms);
        }
        // The latest part of a note takes the earlier ones with it.
        parts.sort_by_key(|part| Reverse(part.position.earlier_links.len()));
        let mut expired_links = Vec::new();
        for part in parts {
            let checked_time_ms = checked_times.get(&part.mailbox.to_canonical());
            let is_expired = checked_time_ms.is_none_or(|it| *it > Some(part.get_deadline_ms()))
                || part.get_request_id().is_some_and(|id| finished_ids.contains(&id));
            if is_expired || self.is_complete(&part)? {
                expired_links.push(part.position.link);
                if let Some(part) = self.get(&part.position.link)? {
                    self.join_parts(part, &time.schedule)?;
                }
            }
        }
        expired_links.iter().try_for_each(|link| self.delete::<PendingPart>(link).map(drop))
    }

    /// Overwrites the waiting parts of the replies to request `request_id`.
    pub(super) fn delete_reply_parts(&self, request_id: &Digest) -> StorageResult<()> {
        for part in self.list::<PendingPart>()? {
            if part.get_request_id() == Some(*request_id)
                || part.mailbox == Mailbox::Reply(*request_id)
            {
                self.delete::<PendingPart>(&part.position.link)?;
            }
        }
        Ok(())
    }

    pub(super) fn revoke_senders_of_parts(
        &self,
        is_revoked: impl Fn(&InboxEntry) -> bool,
    ) -> StorageResult<()> {
        for mut part in self.list::<PendingPart>()? {
            if let Some(content) = part.content.as_mut().filter(|it| is_revoked(&it.entry)) {
                content.entry.message.revoke_sender();
                self.put(&part)?;
            }
        }
        Ok(())
    }

    /// Follows a mailbox whose subscription has got the key `new_mailbox`.
    pub(crate) fn move_parts(
        &self,
        old_mailbox: Mailbox,
        new_mailbox: Mailbox,
    ) -> StorageResult<()> {
        let mut parts =
            self.list::<PendingPart>()?.into_iter().filter(|it| it.mailbox == old_mailbox);
        parts.try_for_each(|part| self.put(&PendingPart { mailbox: new_mailbox, ..part }))
    }

    /// Returns whether `part` is the last of its note, and the profile has each earlier one.
    fn is_complete(&self, part: &PendingPart) -> StorageResult<bool> {
        if !part.position.is_last() {
            return Ok(false);
        }
        for link in &part.position.earlier_links {
            if self.get::<PendingPart>(link)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Moves the text of `part` and of those before it into one message, which has the id of `part` and
    /// the time of the first.
    fn join_parts(&self, part: PendingPart, schedule: &Schedule) -> StorageResult<()> {
        let mut earlier_parts = Vec::new();
        for link in &part.position.earlier_links {
            earlier_parts.push(self.take_part(link)?);
        }
        let Some(PartContent { mut entry, answered_reply }) = part.content else { return Ok(()) };
        let first_time_ms = earlier_parts.iter().flatten().find_map(|it| it.time_ms);
        entry.message.time_ms = first_time_ms.or(entry.message.time_ms);
        let mut texts = Vec::from_iter(earlier_parts.into_iter().map(|it| Some(it?.note)));
        texts.push(Some(std::mem::take(&mut entry.message.note)));
        let part_count = part.position.part_count;
        texts.resize(part_count.into(), None);
        let describe_gap = |number| format!("\n[Part {number} of {part_count} is missing.]\n");
        let fill_gap =
            |(text, number): (Option<_>, u8)| text.unwrap_or_else(|| describe_gap(number));
        entry.message.note = texts.into_iter().zip(1..).map(fill_gap).collect();
        entry.message.answered_reply = answered_reply;
        entry.message.is_follow_up = self.is_follow_up(&entry)?;
        self.add_fetched_message(&entry, part.expiry_s, schedule)
    }

    fn take_part(&self, link: &PartLink) -> StorageResult<Option<Message>> {
        let Some(mut part) = self.get::<PendingPart>(link)? else { return Ok(None) };
        let Some(content) = part.content.take() else { return Ok(None) };
        self.put(&part).map(|()| Some(content.entry.message))
    }
}
