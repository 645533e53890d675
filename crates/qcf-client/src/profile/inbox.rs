//! Fetched messages.

use std::{collections::BTreeSet, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, LogId, Record,
    record::compute_record_id,
    reply::{ReplyTicket, SessionKey},
};

use super::{Entry, Profile, ProfileError, StorageResult, Transaction};
use crate::Content;

/// A record that this profile has decrypted.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct Message {
    /// The id of the record, which is also the id of its sender's outbox entry.
    pub id: Digest,
    pub log: LogId,
    pub position: u64,
    /// Text from a stranger: show it as text, never as markup. Empty for a notice.
    pub note: String,
    pub kind: MessageKind,
}

/// What a [`Message`] is, with the facts that were verified about it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MessageKind {
    /// `sender` is the proven address of a named request, and `None` for an anonymous one.
    Request { sender: Option<Address> },
    /// An answer by the recipient of the request `request_id`, which this profile sent.
    Reply { request_id: Digest, session_key: SessionKey },
    /// A device registered the profile's address at agreed time `time_s`, and can read its requests
    /// of `first_period..=last_period`. Warn the user unless `is_own_device`.
    Notice { is_own_device: bool, time_s: u32, first_period: u32, last_period: u32 },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct InboxEntry {
    pub message: Message,
    /// Present for a request.
    pub ticket: Option<ReplyTicket>,
}

impl Entry for InboxEntry {
    const TABLE: &'static str = "inbox";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.message.id
    }
}

/// The id of a notice in the inbox, so that a flood of requests cannot hide it from a paged view.
#[derive(BorshSerialize, BorshDeserialize)]
struct NoticeId(Digest);

impl Entry for NoticeId {
    const TABLE: &'static str = "notice";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

/// The ids of one batch of new messages, until a fetch or watch reports them. A kill therefore
/// cannot hide a message from a user who only fetches.
#[derive(BorshSerialize, BorshDeserialize)]
struct UnreportedMessages(Vec<Digest>);

impl Entry for UnreportedMessages {
    const TABLE: &'static str = "unreported";
    type Key = Option<Digest>;

    fn get_key(&self) -> Option<Digest> {
        self.0.first().copied()
    }
}

impl Message {
    /// Returns the id of the request that a reply answers.
    pub fn get_request_id(&self) -> Option<Digest> {
        match self.kind {
            MessageKind::Reply { request_id, .. } => Some(request_id),
            _ => None,
        }
    }

    /// Returns whether this is the notice of a registration that this profile did not make.
    pub fn is_foreign_registration(&self) -> bool {
        matches!(self.kind, MessageKind::Notice { is_own_device: false, .. })
    }
}

impl fmt::Debug for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Message");
        fields
            .field("id", &self.id)
            .field("position", &self.position)
            .field("kind", &self.kind)
            .finish_non_exhaustive()
    }
}

impl Profile {
    /// Returns every fetched message that has not been deleted, in the order of arrival.
    pub fn list_messages(&self) -> Result<Vec<Message>, ProfileError> {
        self.read(|transaction| {
            transaction
                .scan_table(|entry: InboxEntry| entry.message, || transaction.check_structure())
        })
    }

    /// Returns at most `max_count` messages, newest first, after the newest `offset`. Show
    /// [`Self::list_foreign_registrations`] beside every page.
    pub fn list_newest_messages(
        &self,
        offset: u32,
        max_count: u32,
    ) -> Result<Vec<Message>, ProfileError> {
        let entries =
            self.read(|transaction| transaction.list_newest::<InboxEntry>(offset, max_count))?;
        Ok(entries.into_iter().map(|entry| entry.message).collect())
    }

    pub fn count_messages(&self) -> Result<u32, ProfileError> {
        self.read(|transaction| transaction.count::<InboxEntry>())
    }

    /// Returns every message that [`Message::is_foreign_registration`], without reading the others.
    pub fn list_foreign_registrations(&self) -> Result<Vec<Message>, ProfileError> {
        self.read(|transaction| {
            let mut notices = Vec::new();
            for NoticeId(id) in transaction.list()? {
                notices.extend(transaction.get::<InboxEntry>(&id)?.map(|entry| entry.message));
            }
            notices.retain(Message::is_foreign_registration);
            Ok(notices)
        })
    }

    pub fn get_message(&self, id: &Digest) -> Result<Option<Message>, ProfileError> {
        Ok(self.read(|transaction| transaction.get::<InboxEntry>(id))?.map(|entry| entry.message))
    }
}

impl Transaction<'_> {
    /// Returns the entry for the `content` of `record`, unless the inbox holds it. Changes nothing.
    pub(crate) fn create_inbox_entry(
        &self,
        log: LogId,
        position: u64,
        record: &Record,
        content: Content,
    ) -> StorageResult<Option<InboxEntry>> {
        let id = compute_record_id(log, &record.hash_leaf());
        if self.get::<InboxEntry>(&id)?.is_some() {
            return Ok(None);
        }
        let (note, kind, ticket) = match content {
            Content::Request { note, sender, ticket } => {
                (note, MessageKind::Request { sender }, Some(ticket))
            }
            Content::Reply { note, request_id, session_key } => {
                (note, MessageKind::Reply { request_id, session_key }, None)
            }
            Content::Notice(ownership) => {
                let claim = ownership.get_claim();
                let (first_period, last_period) = ownership.get_periods().into_inner();
                let is_own_device = self.is_own_device(&claim.device_key)?;
                (
                    String::new(),
                    MessageKind::Notice {
                        is_own_device,
                        time_s: claim.time_s,
                        first_period,
                        last_period,
                    },
                    None,
                )
            }
        };
        Ok(Some(InboxEntry { message: Message { id, log, position, note, kind }, ticket }))
    }

    pub(crate) fn add_message(&self, entry: &InboxEntry) -> StorageResult<()> {
        if let MessageKind::Notice { .. } = entry.message.kind {
            self.put(&NoticeId(entry.message.id))?;
        }
        self.put(entry)
    }

    pub(crate) fn add_unreported_messages(&self, ids: Vec<Digest>) -> StorageResult<()> {
        if ids.is_empty() { Ok(()) } else { self.put(&UnreportedMessages(ids)) }
    }

    /// Returns the messages that no call has reported, oldest first.
    pub(crate) fn list_unreported_messages(&self) -> StorageResult<Vec<Message>> {
        let mut messages = Vec::new();
        for id in self.list::<UnreportedMessages>()?.iter().flat_map(|batch| &batch.0) {
            messages.extend(self.get::<InboxEntry>(id)?.map(|entry| entry.message));
        }
        Ok(messages)
    }

    /// Like [`Self::list_unreported_messages`], and marks them as reported.
    pub(crate) fn take_unreported_messages(&self) -> StorageResult<Vec<Message>> {
        let messages = self.list_unreported_messages()?;
        self.clear_table::<UnreportedMessages>()?;
        Ok(messages)
    }

    /// Overwrites those of `ids` that are messages, with every row that names them.
    pub(crate) fn delete_messages(&self, ids: &[Digest]) -> StorageResult<()> {
        for id in ids {
            self.delete::<NoticeId>(id)?;
            self.delete::<InboxEntry>(id)?;
        }
        let (ids, batches) = (BTreeSet::from_iter(ids), self.list::<UnreportedMessages>()?);
        let unreported_ids = batches.into_iter().flat_map(|batch| batch.0);
        let (deleted_ids, kept_ids): (Vec<_>, _) = unreported_ids.partition(|id| ids.contains(id));
        if deleted_ids.is_empty() {
            return Ok(());
        }
        self.clear_table::<UnreportedMessages>()?;
        self.add_unreported_messages(kept_ids)
    }
}
