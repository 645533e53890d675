//! The records that this profile has sent.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, LogId, Network, Receipt, ReceiptProof, Submission, VerifyError,
    reply::SessionKey,
};

use crate::{
    Profile, ProfileError,
    core::{Outcome, PositionSearch, Refusal},
    profile::{Entry, StorageResult, Transaction},
};

/// A record that this profile has sent. [`Profile::get_sent_draft`] returns its note.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OutboxEntry {
    pub(crate) submission: Submission,
    /// The recipient; `None` for the reply to an anonymous request.
    pub address: Option<Address>,
    /// Present for a reply.
    pub session_key: Option<SessionKey>,
    pub status: SendStatus,
    /// Whether a call other than the original send may have submitted the record.
    pub(crate) is_resubmitted: bool,
}

/// The stored outcome of a send. Only `Unknown` ever changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SendStatus {
    Unknown,
    /// The proof verified before it was stored.
    Saved(Box<ReceiptProof>),
    Refused,
    /// The record's period was deleted while its outcome was unknown.
    Unresolvable,
}

/// How far the log has been searched for a record whose outcome is unknown.
#[derive(BorshSerialize, BorshDeserialize)]
struct OutcomeSearch {
    id: Digest,
    search: PositionSearch,
}

impl Entry for OutcomeSearch {
    const TABLE: &'static str = "outcome search";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for OutboxEntry {
    const TABLE: &'static str = "outbox";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.get_id()
    }
}

impl OutboxEntry {
    pub(crate) fn new(
        submission: Submission,
        address: Option<Address>,
        session_key: Option<SessionKey>,
    ) -> Self {
        Self {
            submission,
            address,
            session_key,
            status: SendStatus::Unknown,
            is_resubmitted: false,
        }
    }

    pub fn get_id(&self) -> Digest {
        self.submission.compute_id()
    }

    pub fn get_log(&self) -> LogId {
        self.submission.log
    }

    /// Returns whether the record is known to be a reply. A refusal erases the session key, which
    /// is all that tells the reply to a named request from a request.
    pub fn is_reply(&self) -> bool {
        self.session_key.is_some() || self.address.is_none()
    }

    /// Returns the receipt of a saved record, verified again under `network`.
    pub fn get_receipt(&self, network: &Network) -> Result<Option<Receipt>, VerifyError> {
        let SendStatus::Saved(proof) = &self.status else { return Ok(None) };
        proof.clone().verify(network).map(Some)
    }
}

impl Profile {
    /// Returns every outbox entry as it is stored, oldest first.
    pub fn list_outbox(&self) -> Result<Vec<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.list())
    }

    /// Returns at most `max_count` entries, newest first, after the newest `offset`.
    pub fn list_newest_outbox_entries(
        &self,
        offset: u32,
        max_count: u32,
    ) -> Result<Vec<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.list_newest(offset, max_count))
    }

    pub fn count_outbox_entries(&self) -> Result<u32, ProfileError> {
        self.read(|transaction| transaction.count::<OutboxEntry>())
    }

    pub fn get_outbox_entry(&self, id: &Digest) -> Result<Option<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.get(id))
    }
}

impl Transaction<'_> {
    /// Overwrites entry `id` with its note and keys, and returns it.
    pub(super) fn delete_outbox_entry(&self, id: &Digest) -> StorageResult<Option<OutboxEntry>> {
        let entry = self.get(id)?;
        self.close_request(id)?;
        self.delete::<OutboxEntry>(id)?;
        self.delete::<OutcomeSearch>(id)?;
        self.delete_sent_draft(id)?;
        Ok(entry)
    }

    pub(crate) fn get_outcome_search(&self, id: &Digest) -> StorageResult<PositionSearch> {
        Ok(self.get::<OutcomeSearch>(id)?.map(|stored| stored.search).unwrap_or_default())
    }

    /// Does nothing if entry `id` has been resolved or deleted meanwhile.
    pub(crate) fn store_outcome_search(
        &self,
        id: Digest,
        search: PositionSearch,
    ) -> StorageResult<()> {
        match self.get::<OutboxEntry>(&id)? {
            Some(entry) if entry.status == SendStatus::Unknown => {
                self.put(&OutcomeSearch { id, search })
            }
            _ => Ok(()),
        }
    }

    /// Applies `outcome` to entry `id`, and returns whether it holds. A claim that the record never
    /// left the device does not, once a concurrent call has taken it from the outbox.
    pub(crate) fn record_outcome(&self, id: &Digest, outcome: &Outcome) -> StorageResult<bool> {
        let Some(mut entry) = self.get::<OutboxEntry>(id)? else { return Ok(true) };
        let status = match outcome {
            Outcome::Refused(Refusal::NeverSent(_)) if entry.is_resubmitted => return Ok(false),
            Outcome::Unknown(_) => return Ok(true),
            Outcome::Saved(receipt) => SendStatus::Saved(Box::new(receipt.get_proof().clone())),
            Outcome::Refused(_) => SendStatus::Refused,
            Outcome::Unresolvable => SendStatus::Unresolvable,
        };
        if entry.status == SendStatus::Unknown {
            if status == SendStatus::Refused {
                self.close_request(id)?;
                entry.session_key = None;
            }
            self.delete::<OutcomeSearch>(id)?;
            self.put(&OutboxEntry { status, ..entry })?;
        }
        Ok(true)
    }
}
