//! What the user typed, before and after it is sent.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::Digest;

use super::{Entry, OutboxEntry, Profile, ProfileError, SendStatus, StorageResult, Transaction};

/// A request or a reply as it was typed, valid or not.
///
/// [`Client::send_draft`](crate::Client::send_draft) delivers one `id` at most once, whatever is
/// repeated, killed or run concurrently.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub id: Digest,
    pub recipient: Recipient,
    pub note: String,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Recipient {
    /// The draft is a request. With `is_named`, it proves the profile's own address.
    Address { address: String, is_named: bool },
    /// The draft is a reply to the message `request_id`.
    SenderOf { request_id: Digest },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DraftStatus {
    /// The draft has no record, or its record was refused.
    Unsent(Draft),
    /// The outbox entry `record_id` has arrived, or still may.
    Sent { record_id: Digest },
}

/// The draft from which an outbox entry was created.
#[derive(BorshSerialize, BorshDeserialize)]
struct SentDraft {
    record_id: Digest,
    draft: Draft,
}

/// The latest outbox entry of a draft. Every earlier one was refused.
#[derive(BorshSerialize, BorshDeserialize)]
struct LatestRecord {
    draft_id: Digest,
    record_id: Digest,
}

impl Draft {
    /// Returns a draft with a random id.
    pub fn new(recipient: Recipient, note: impl Into<String>) -> Self {
        Self { id: Self::generate_id(), recipient, note: note.into() }
    }

    pub fn generate_id() -> Digest {
        Digest(rand::random())
    }
}

impl fmt::Debug for Draft {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Draft").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Entry for Draft {
    const TABLE: &'static str = "draft";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for SentDraft {
    const TABLE: &'static str = "sent_draft";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.record_id
    }
}

impl Entry for LatestRecord {
    const TABLE: &'static str = "latest_record";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.draft_id
    }
}

impl Profile {
    /// Stores `draft`, in place of any other with its id, unless that one has been sent.
    pub fn save_draft(&self, draft: &Draft) -> Result<DraftStatus, ProfileError> {
        self.write(|transaction| match transaction.get_draft_status(&draft.id)? {
            Some(status @ DraftStatus::Sent { .. }) => Ok(status),
            _ => transaction.put(draft).map(|()| DraftStatus::Unsent(draft.clone())),
        })
    }

    pub fn get_draft_status(&self, draft_id: &Digest) -> Result<Option<DraftStatus>, ProfileError> {
        self.read(|transaction| transaction.get_draft_status(draft_id))
    }

    /// Returns the saved drafts that have no record yet, oldest first.
    pub fn list_drafts(&self) -> Result<Vec<Draft>, ProfileError> {
        self.read(|transaction| transaction.list())
    }

    /// Overwrites a draft of [`Self::list_drafts`].
    pub fn delete_draft(&self, draft_id: &Digest) -> Result<(), ProfileError> {
        self.write(|transaction| transaction.delete::<Draft>(draft_id).map(drop))
    }

    /// Returns the draft of the outbox entry `record_id`. An entry that release 0.1 stored has none.
    pub fn get_sent_draft(&self, record_id: &Digest) -> Result<Option<Draft>, ProfileError> {
        self.read(|transaction| Ok(transaction.get(record_id)?.map(|sent: SentDraft| sent.draft)))
    }
}

impl Transaction<'_> {
    pub(crate) fn get_draft_status(&self, draft_id: &Digest) -> StorageResult<Option<DraftStatus>> {
        let mut draft = self.get::<Draft>(draft_id)?;
        if let Some(LatestRecord { record_id, .. }) = self.get(draft_id)? {
            let entry = self.get::<OutboxEntry>(&record_id)?;
            if entry.is_none_or(|entry| entry.status != SendStatus::Refused) {
                return Ok(Some(DraftStatus::Sent { record_id }));
            }
            draft = draft.or(self.get(&record_id)?.map(|sent: SentDraft| sent.draft));
        }
        Ok(draft.map(DraftStatus::Unsent))
    }

    /// Moves `draft` to the outbox entry `record_id`.
    pub(crate) fn attach_draft(&self, draft: Draft, record_id: Digest) -> StorageResult<()> {
        self.delete::<Draft>(&draft.id)?;
        self.put(&LatestRecord { draft_id: draft.id, record_id })?;
        self.put(&SentDraft { record_id, draft })
    }

    /// Overwrites the draft of the outbox entry `record_id`, if it has one.
    pub(crate) fn delete_sent_draft(&self, record_id: &Digest) -> StorageResult<()> {
        let Some(SentDraft { draft, .. }) = self.get(record_id)? else { return Ok(()) };
        if self.get(&draft.id)?.is_some_and(|latest: LatestRecord| latest.record_id == *record_id) {
            self.delete::<LatestRecord>(&draft.id)?;
        }
        self.delete::<SentDraft>(record_id).map(drop)
    }
}
