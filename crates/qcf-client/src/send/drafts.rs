//! What the user typed, before and after it is sent.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::Digest;

use super::{
    OutboxEntry, SendStatus, attempt::SendAttempt, content::RetainedFollowUp, editing::WaitingSend,
};
use crate::{
    InputError, Profile, ProfileError,
    profile::{Entry, OpenRequest, StorageResult, Transaction},
};

/// How long the note of a saved record is kept at least. Polling for replies ends 30 to 31 days
/// after a request, and the fetch that ends it, which may be the profile's last, must erase the note.
const NOTE_RETENTION_MS: u64 = 29 * 24 * 3600 * 1000;

/// A request or a reply as it was typed, valid or not.
///
/// [`Client::send_draft`](crate::Client::send_draft) delivers one `id` at most once, whatever is
/// repeated, killed, deleted or run concurrently.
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

/// Where the text of a draft is. Once it has a record, [`SendStatus`] tells the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DraftStatus {
    /// The draft has no record, or its record was refused.
    Unsent(Draft),
    /// A call of this or another process is preparing the record. Deleting the draft cancels that.
    Sending(Draft),
    /// The outbox entry `record_id` has arrived, or still may.
    Sent { record_id: Digest },
    /// The draft or its outbox entry was deleted. Its id cannot be saved or sent again.
    Deleted,
}

/// The draft from which an outbox entry was created.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SentDraft {
    pub record_id: Digest,
    pub draft: Draft,
}

/// A [`SentDraft`] whose note has been erased. It still ties a reply to its request.
#[derive(BorshSerialize, BorshDeserialize)]
struct ExpiredDraft(SentDraft);

/// The random id of a deleted draft.
#[derive(BorshSerialize, BorshDeserialize)]
struct Tombstone(Digest);

/// The id of a draft whose send has started, until it has a record or is deleted.
#[derive(BorshSerialize, BorshDeserialize)]
struct StartedSend(Digest);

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

    /// Returns whether it is a request that proves the profile's address.
    pub fn is_named(&self) -> bool {
        matches!(self.recipient, Recipient::Address { is_named: true, .. })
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

impl Entry for ExpiredDraft {
    const TABLE: &'static str = "expired_draft";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0.record_id
    }
}

impl Entry for Tombstone {
    const TABLE: &'static str = "draft_tombstone";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Entry for StartedSend {
    const TABLE: &'static str = "started_send";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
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
    /// Stores `draft` in place of any unsent one with its id. In any other status, changes nothing.
    /// An editor that may not be the only one calls [`Self::save_edit`].
    pub fn save_draft(&self, draft: &Draft) -> Result<DraftStatus, ProfileError> {
        self.write(|transaction| match transaction.get_draft_status(&draft.id)? {
            None | Some(DraftStatus::Unsent(_)) => {
                transaction.store_edit(draft).map(|()| DraftStatus::Unsent(draft.clone()))
            }
            Some(status) => Ok(status),
        })
    }

    pub fn get_draft_status(&self, draft_id: &Digest) -> Result<Option<DraftStatus>, ProfileError> {
        self.read(|transaction| transaction.get_draft_status(draft_id))
    }

    /// Returns the drafts that have no record yet, oldest first, including those that are being
    /// sent. With the outbox, that is all text that the user has written.
    pub fn list_drafts(&self) -> Result<Vec<Draft>, ProfileError> {
        self.read(|transaction| transaction.list())
    }

    /// Like [`Self::list_drafts`], with whether each draft is [`DraftStatus::Sending`].
    pub fn list_drafts_with_sending_flag(&self) -> Result<Vec<(Draft, bool)>, ProfileError> {
        self.read(|transaction| {
            let add_flag = |draft: Draft| {
                transaction.has_running_attempt(&draft.id).map(|is_sending| (draft, is_sending))
            };
            transaction.list()?.into_iter().map(add_flag).collect()
        })
    }

    /// Returns the drafts whose last send was refused or interrupted before it had a record, oldest
    /// first. Nothing of them has left the device.
    pub fn list_failed_drafts(&self) -> Result<Vec<Draft>, ProfileError> {
        self.read(|transaction| transaction.list_failed_drafts())
    }

    /// Returns the unsent drafts that [`Self::list_drafts`] omits: a refused outbox entry holds their text.
    pub fn list_refused_drafts(&self) -> Result<Vec<Draft>, ProfileError> {
        self.read(|transaction| transaction.list_refused_drafts())
    }

    /// Returns the draft of the outbox entry `record_id`. An entry has none if release 0.1 stored
    /// it, or if a fetch has erased its note, a month after its receipt.
    pub fn get_sent_draft(&self, record_id: &Digest) -> Result<Option<Draft>, ProfileError> {
        self.read(|transaction| Ok(transaction.get(record_id)?.map(|sent: SentDraft| sent.draft)))
    }
}

impl Transaction<'_> {
    pub(crate) fn get_draft_status(&self, draft_id: &Digest) -> StorageResult<Option<DraftStatus>> {
        if self.get::<Tombstone>(draft_id)?.is_some() {
            return Ok(Some(DraftStatus::Deleted));
        }
        let mut draft = self.get::<Draft>(draft_id)?;
        if let Some(record_id) = self.get_latest_record_id(draft_id)? {
            let entry = self.get::<OutboxEntry>(&record_id)?;
            if entry.is_none_or(|entry| entry.status != SendStatus::Refused) {
                return Ok(Some(DraftStatus::Sent { record_id }));
            }
            draft = draft.or(self.get(&record_id)?.map(|sent: SentDraft| sent.draft));
        }
        let is_sending = self.has_running_attempt(draft_id)?;
        Ok(draft.map(if is_sending { DraftStatus::Sending } else { DraftStatus::Unsent }))
    }

    pub(super) fn list_failed_drafts(&self) -> StorageResult<Vec<Draft>> {
        let mut drafts = Vec::new();
        for StartedSend(id) in self.list()? {
            if !self.has_running_attempt(&id)? {
                drafts.extend(self.get::<Draft>(&id)?);
            }
        }
        Ok(drafts)
    }

    pub(super) fn list_refused_drafts(&self) -> StorageResult<Vec<Draft>> {
        let mut drafts = Vec::new();
        for LatestRecord { draft_id, .. } in self.list()? {
            if self.get::<Draft>(&draft_id)?.is_none()
                && let Some(DraftStatus::Unsent(draft)) = self.get_draft_status(&draft_id)?
            {
                drafts.push(draft);
            }
        }
        Ok(drafts)
    }

    /// Stores `draft`, which has no conflict, as [`DraftStatus::Sending`]. It replaces the unsent drafts
    /// with the same recipient and note, so that repeating a refused command leaves no copies.
    pub(super) fn start_sending(
        &self,
        profile: &Profile,
        draft: &Draft,
    ) -> StorageResult<SendAttempt> {
        self.store_for_direct_send(draft)?;
        self.delete_unsent_copies(draft)?;
        self.mark_send_started(draft.id)?;
        self.start_attempt(profile, draft.id)
    }

    /// The draft then counts as failed whenever no call is sending it.
    pub(super) fn mark_send_started(&self, draft_id: Digest) -> StorageResult<()> {
        self.delete::<WaitingSend>(&draft_id)?;
        self.put(&StartedSend(draft_id))
    }

    /// Forgets that a send of the draft has started.
    pub(super) fn clear_send_marks(&self, draft_id: &Digest) -> StorageResult<()> {
        self.delete::<WaitingSend>(draft_id)?;
        self.delete::<StartedSend>(draft_id).map(drop)
    }

    /// Moves `draft` to the outbox entry `record_id`, unless it was deleted or sent meanwhile.
    pub(super) fn attach_draft(
        &self,
        draft: Draft,
        record_id: Digest,
    ) -> StorageResult<Result<(), InputError>> {
        if let Some(status @ (DraftStatus::Sent { .. } | DraftStatus::Deleted)) =
            self.get_draft_status(&draft.id)?
        {
            return Ok(Err(status.into_send_error()));
        }
        self.delete::<Draft>(&draft.id)?;
        self.delete::<StartedSend>(&draft.id)?;
        if self.is_taken_from_queue(&draft.id)? {
            self.report_unless_accepted(record_id)?;
        }
        if let Recipient::SenderOf { request_id } = &draft.recipient {
            self.mark_message(request_id, true)?;
        }
        self.put(&LatestRecord { draft_id: draft.id, record_id })?;
        self.put(&SentDraft { record_id, draft }).map(Ok)
    }

    /// Undoes [`Self::attach_draft`] for a record that never left the device, and has been deleted.
    pub(super) fn detach_draft(&self, draft: &Draft) -> StorageResult<()> {
        self.delete::<LatestRecord>(&draft.id)?;
        self.put(draft)?;
        self.put(&StartedSend(draft.id))
    }

    /// Erases the notes that were saved [`NOTE_RETENTION_MS`] before agreed time `time_ms`, unless
    /// replies to them can still be read. The note of any other outcome may be the only copy. While
    /// such an entry or a draft holds the same note, the saved one shows that it must not be sent again.
    pub(crate) fn erase_expired_notes(&self, time_ms: u64) -> StorageResult<()> {
        let sent_drafts = self.list::<SentDraft>()?;
        for sent in &sent_drafts {
            let Some(entry) = self.get::<OutboxEntry>(&sent.record_id)? else { continue };
            let SendStatus::Saved(proof) = &entry.status else { continue };
            // The receipt of a search has the time of that search.
            let expiry_ms = u64::from(entry.submission.record.get_expiry_s()) * 1000;
            let saved_time_ms = proof.checkpoint.header.time_ms.min(expiry_ms);
            if time_ms < saved_time_ms.saturating_add(NOTE_RETENTION_MS) {
                // The remaining drafts were sent later.
                break;
            }
            if self.get::<OpenRequest>(&sent.record_id)?.is_none()
                && !self.has_unsaved_copy(&sent.draft, &sent_drafts)?
            {
                self.delete::<SentDraft>(&sent.record_id)?;
                let draft = Draft { note: String::new(), ..sent.draft.clone() };
                self.put(&ExpiredDraft(SentDraft { record_id: sent.record_id, draft }))?;
            }
        }
        Ok(())
    }

    /// Returns whether a draft without a record, or one of `sent_drafts` whose record is not saved, has
    /// the recipient and the note of `draft`.
    fn has_unsaved_copy(&self, draft: &Draft, sent_drafts: &[SentDraft]) -> StorageResult<bool> {
        for sent in sent_drafts.iter().filter(|sent| sent.draft.has_same_text(draft)) {
            let entry = self.get::<OutboxEntry>(&sent.record_id)?;
            if entry.is_some_and(|it| !matches!(it.status, SendStatus::Saved(_))) {
                return Ok(true);
            }
        }
        Ok(self.list::<Draft>()?.iter().any(|it| it.has_same_text(draft)))
    }

    /// Includes the drafts that have been sent or [replaced](super::QueueState::Replaced).
    pub(crate) fn list_draft_ids(&self) -> StorageResult<Vec<Digest>> {
        let unsent_ids = self.list::<Draft>()?.into_iter().map(|draft| draft.id);
        let sent_ids = self.list::<LatestRecord>()?.into_iter().map(|latest| latest.draft_id);
        Ok(unsent_ids.chain(sent_ids).chain(self.list_replaced_ids()?).collect())
    }

    /// Includes those whose notes have been erased.
    pub(crate) fn list_sent_drafts(&self) -> StorageResult<Vec<SentDraft>> {
        let expired_drafts = self.list::<ExpiredDraft>()?.into_iter().map(|expired| expired.0);
        Ok(expired_drafts.chain(self.list()?).collect())
    }

    /// Like one entry of [`Self::list_sent_drafts`].
    pub(crate) fn get_sent_draft(&self, record_id: &Digest) -> StorageResult<Option<SentDraft>> {
        Ok(self.get(record_id)?.or(self.get::<ExpiredDraft>(record_id)?.map(|expired| expired.0)))
    }

    pub(super) fn get_latest_record_id(&self, draft_id: &Digest) -> StorageResult<Option<Digest>> {
        Ok(self.get::<LatestRecord>(draft_id)?.map(|latest| latest.record_id))
    }

    pub(super) fn replace_draft_with_tombstone(&self, draft_id: Digest) -> StorageResult<()> {
        self.delete::<Draft>(&draft_id)?;
        self.clear_send_marks(&draft_id)?;
        self.dequeue_draft(&draft_id)?;
        self.delete_predecessors(&draft_id)?;
        self.delete::<RetainedFollowUp>(&draft_id)?;
        self.delete::<LatestRecord>(&draft_id)?;
        self.put(&Tombstone(draft_id))
    }

    pub(super) fn delete_sent_draft(&self, record_id: &Digest) -> StorageResult<()> {
        self.delete::<ExpiredDraft>(record_id)?;
        self.delete::<SentDraft>(record_id).map(drop)
    }
}

impl DraftStatus {
    /// Returns why a call cannot send its own text under an id with this status.
    pub(super) fn into_send_error(self) -> InputError {
        match self {
            Self::Unsent(_) => InputError::DraftChanged,
            Self::Sending(_) => InputError::DraftBeingSent,
            Self::Sent { record_id } => InputError::DraftAlreadySent { record_id },
            Self::Deleted => InputError::DraftDeleted,
        }
    }
}
