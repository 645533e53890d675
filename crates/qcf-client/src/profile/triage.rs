//! Read marks, reply deadlines, search and filters. None of it uses the network.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Digest,
    constants::{MAX_SLOT_S, SLOT_LIFETIME_MS},
    reply::ReplyCapability,
};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::{
    Entry, InboxEntry, Message, MessageKind, Profile, ProfileError, StorageResult, Transaction,
    ids::MIN_ID_PREFIX_LENGTH,
};
use crate::{OutboxEntry, Recipient, SendStatus};

/// An unread request causes a warning from this long before its reply deadline.
const DEADLINE_WARNING_MS: u64 = 7 * 24 * 3600 * 1000;
/// For more messages, one scan of the read marks is quicker than a lookup for each.
const MAX_LOOKUP_COUNT: usize = 1024;

/// Selects the messages that meet all conditions. The default selects every message.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct InboxFilter {
    /// Each word occurs in the note or the sender's address, whatever its case and accents, or
    /// starts the id.
    pub search_text: String,
    pub is_read: Option<bool>,
    /// Selects only requests without a reply that has arrived or still may.
    pub is_unanswered: bool,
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

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ReadMark(Digest);

impl Entry for ReadMark {
    const TABLE: &'static str = "read_mark";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Profile {
    /// Returns at most `max_count` of the messages that `filter` selects, newest first and after the
    /// newest `offset`, and the number of all of them. Any but the default filter reads the whole
    /// inbox.
    pub fn search_messages(
        &self,
        filter: &InboxFilter,
        offset: u32,
        max_count: u32,
    ) -> Result<(Vec<Message>, u32), ProfileError> {
        if *filter == InboxFilter::default() {
            return Ok((self.list_newest_messages(offset, max_count)?, self.count_messages()?));
        }
        let messages = self.read(|transaction| transaction.filter_messages(filter))?;
        let total_count = messages.len() as u32;
        Ok((
            messages.into_iter().rev().skip(offset as usize).take(max_count as usize).collect(),
            total_count,
        ))
    }

    /// Returns the ids of the messages that `filter` selects, newest first, for an action on all of
    /// them. It omits each [`Message::is_foreign_registration`], so that no such action ends a warning.
    pub fn select_message_ids(&self, filter: &InboxFilter) -> Result<Vec<Digest>, ProfileError> {
        let messages = self.read(|transaction| transaction.filter_messages(filter))?;
        Ok(messages
            .iter()
            .rev()
            .filter(|it| !it.is_foreign_registration())
            .map(|it| it.id)
            .collect())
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
                if transaction.get::<InboxEntry>(id)?.is_some() {
                    transaction.mark_message(id, is_read)?;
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
    /// The inbox holds the message `id`.
    pub(crate) fn mark_message(&self, id: &Digest, is_read: bool) -> StorageResult<()> {
        match is_read {
            true => self.put(&ReadMark(*id)),
            false => self.delete::<ReadMark>(id).map(drop),
        }
    }

    /// Sets [`Message::is_read`] and [`Message::is_answered`], which have rows of their own.
    pub(super) fn add_marks(&self, mut messages: Vec<Message>) -> StorageResult<Vec<Message>> {
        if messages.is_empty() {
            return Ok(messages);
        }
        let answered_ids = self.list_answered_ids()?;
        let read_ids =
            (messages.len() > MAX_LOOKUP_COUNT).then(|| self.list_read_ids()).transpose()?;
        for message in &mut messages {
            message.is_answered = answered_ids.contains(&message.id);
            message.is_read = match &read_ids {
                Some(read_ids) => read_ids.contains(&message.id),
                None => self.get::<ReadMark>(&message.id)?.is_some(),
            };
        }
        Ok(messages)
    }

    /// Returns them oldest first.
    fn filter_messages(&self, filter: &InboxFilter) -> StorageResult<Vec<Message>> {
        let search_text = fold_text(&filter.search_text);
        let select_message = |InboxEntry { message, .. }| {
            has_words(&message, &search_text).then(|| Box::new(message))
        };
        let found = self.scan_table(select_message, || Ok(()))?.into_iter().flatten();
        let mut messages = self.add_marks(found.map(|message| *message).collect())?;
        messages.retain(|message| {
            filter.is_read.is_none_or(|is_read| is_read == message.is_read)
                && (!filter.is_unanswered
                    || (matches!(message.kind, MessageKind::Request { .. })
                        && !message.is_answered))
        });
        Ok(messages)
    }

    fn get_inbox_summary(&self) -> StorageResult<InboxSummary> {
        let unread_count = self.count::<InboxEntry>()?.saturating_sub(self.count::<ReadMark>()?);
        let mut summary = InboxSummary { unread_count, ..InboxSummary::default() };
        let Some(time) = self.get_agreed_time()?.filter(|_| unread_count > 0) else {
            return Ok(summary);
        };
        let window = time.time_ms..time.time_ms + DEADLINE_WARNING_MS;
        // Requests arrive in the order of their deadlines, so the later ones are not decrypted.
        let is_old = |entry: &InboxEntry| entry.message.reply_deadline_ms < Some(window.end);
        let mut messages =
            Vec::from_iter(self.list_while(0, is_old)?.into_iter().map(|it| it.message));
        messages.retain(|it| it.reply_deadline_ms.is_some_and(|time_ms| window.contains(&time_ms)));
        for message in self.add_marks(messages)?.iter().filter(|message| !message.is_read) {
            summary.expiring_count += 1;
            summary.first_deadline_ms = summary.first_deadline_ms.or(message.reply_deadline_ms);
        }
        Ok(summary)
    }

    fn list_read_ids(&self) -> StorageResult<HashSet<Digest>> {
        Ok(self.scan_table(|ReadMark(id)| id, || Ok(()))?.into_iter().collect())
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

fn has_words(message: &Message, folded_words: &str) -> bool {
    if folded_words.is_empty() {
        return true;
    }
    let mut text = fold_text(&message.note);
    if let MessageKind::Request { sender: Some(sender) } = &message.kind {
        text = format!("{text} {}", fold_text(sender.as_str()));
    }
    let is_id_prefix =
        |word: &str| word.len() >= MIN_ID_PREFIX_LENGTH && message.id.to_string().starts_with(word);
    folded_words.split_whitespace().all(|word| text.contains(word) || is_id_prefix(word))
}

/// Removes case and accents.
fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    text.nfkd().filter(|it| !is_combining_mark(*it)).flat_map(char::to_lowercase).collect()
}
