//! The state of a draft in the queue. Only this file stores or changes it.
//!
//! A note leaves the queue through its acceptance, through a command that reports the result itself, or with
//! a stored cause. So no note depends on the output of one sync, which may be killed or unread.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::Digest;

use super::{Draft, deletion::ignore_damage};
use crate::{
    InputError, Profile, ProfileError,
    profile::{Entry, StorageResult, Transaction},
};

/// The state of a draft that has been queued.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum QueueState {
    /// Nothing of it has left the device.
    Waiting,
    /// A sync has sealed it as outbox entry `record_id`. It returns to `Waiting` if the servers lack it.
    Uploading { record_id: Digest },
    /// An edit has taken it out of the queue.
    Edited,
    /// No sync sends it, for this cause. That lasts until the draft is edited, queued, sent or deleted.
    Rejected(InputError),
    /// Draft `successor_id` has the same text, and is queued or sent in its place. Deleting either cancels it.
    Replaced { successor_id: Digest },
}

/// The id of a draft that the user has queued. It stays until the servers have accepted the note, so a
/// note whose upload was lost keeps its index in the queue.
#[derive(BorshSerialize, BorshDeserialize)]
struct QueuedNote(Digest);

/// Beside a [`QueuedNote`], it takes effect if the upload of that note turns out to be lost.
#[derive(BorshSerialize, BorshDeserialize)]
struct DequeuedNote {
    draft_id: Digest,
    cause: StoredCause,
}

/// Never change or reorder a variant.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredCause {
    Edited,
    /// The checks of the draft give the error again.
    InvalidDraft,
    ReplyTooLate,
    RegistrationExpired,
    DeviceRevoked,
    ProfileCopied,
    WorkTooSlow,
    PossiblySentDirectly,
    /// A direct send has taken the note from the queue. It takes effect if that send ends without a record.
    DirectSend,
    /// The draft needs more than its [`ConfirmedRecordCount`].
    RecordCountExceeded,
    /// During its upload, an earlier entry with its text turned out to be accepted.
    AlreadyAccepted,
}

/// The records that a note needed when it was queued. A renewal can make the proof of a named one longer.
#[derive(BorshSerialize, BorshDeserialize)]
struct ConfirmedRecordCount {
    draft_id: Digest,
    count: u8,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ReplacedNote {
    draft_id: Digest,
    successor_id: Digest,
}

impl Entry for QueuedNote {
    const TABLE: &'static str = "queued_note";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Entry for DequeuedNote {
    const TABLE: &'static str = "dequeued_note";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.draft_id
    }
}

impl Entry for ConfirmedRecordCount {
    const TABLE: &'static str = "confirmed_record_count";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.draft_id
    }
}

impl Entry for ReplacedNote {
    const TABLE: &'static str = "replaced_note";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.draft_id
    }
}

impl From<&InputError> for StoredCause {
    fn from(error: &InputError) -> Self {
        match error {
            InputError::ReplyTooLate => Self::ReplyTooLate,
            InputError::RegistrationExpired => Self::RegistrationExpired,
            InputError::DeviceRevoked => Self::DeviceRevoked,
            InputError::ProfileCopied => Self::ProfileCopied,
            InputError::WorkTooSlow => Self::WorkTooSlow,
            InputError::PossiblySentDirectly => Self::PossiblySentDirectly,
            InputError::SeveralRecordsUnconfirmed(_) => Self::RecordCountExceeded,
            InputError::NoteAlreadyAccepted => Self::AlreadyAccepted,
            _ => Self::InvalidDraft,
        }
    }
}

impl Profile {
    /// Returns `None` for a draft that was never queued, or has been accepted or deleted, or is sent directly.
    pub fn get_queue_state(&self, draft_id: &Digest) -> Result<Option<QueueState>, ProfileError> {
        self.read(|transaction| transaction.get_queue_state(draft_id))
    }

    /// Returns the drafts that wait for a sync, in the order in which they will be sent.
    /// [`Self::list_drafts`] has them too.
    pub fn list_queued_drafts(&self) -> Result<Vec<Draft>, ProfileError> {
        self.read(|transaction| transaction.list_queued_drafts())
    }

    /// Returns how many notes still need a sync. That includes one whose upload is unconfirmed, which is an
    /// outbox entry.
    pub fn count_queued_notes(&self) -> Result<usize, ProfileError> {
        self.read(|transaction| transaction.count_queued_notes())
    }
}

impl Transaction<'_> {
    pub(super) fn get_queue_state(&self, draft_id: &Digest) -> StorageResult<Option<QueueState>> {
        let draft = self.get::<Draft>(draft_id)?;
        if self.get::<QueuedNote>(draft_id)?.is_some() {
            let record_id = self.get_latest_record_id(draft_id)?.filter(|_| draft.is_none());
            let uploading = record_id.map(|record_id| QueueState::Uploading { record_id });
            return Ok(uploading.or(Some(QueueState::Waiting)));
        }
        if let Some(ReplacedNote { successor_id, .. }) = self.get(draft_id)? {
            return Ok(Some(QueueState::Replaced { successor_id }));
        }
        let Some((draft, DequeuedNote { cause, .. })) = draft.zip(self.get(draft_id)?) else {
            return Ok(None);
        };
        Ok(Some(QueueState::Rejected(match cause {
            StoredCause::Edited => return Ok(Some(QueueState::Edited)),
            StoredCause::DirectSend if self.has_running_attempt(draft_id)? => return Ok(None),
            StoredCause::DirectSend => InputError::DirectSendFailed,
            StoredCause::AlreadyAccepted => InputError::NoteAlreadyAccepted,
            StoredCause::RecordCountExceeded => {
                self.check_draft(&draft, false)?.err().unwrap_or(InputError::DraftRejected)
            }
            StoredCause::PossiblySentDirectly => InputError::PossiblySentDirectly,
            StoredCause::InvalidDraft => {
                self.check_draft(&draft, true)?.err().unwrap_or(InputError::DraftRejected)
            }
            StoredCause::ReplyTooLate => InputError::ReplyTooLate,
            StoredCause::RegistrationExpired => InputError::RegistrationExpired,
            StoredCause::DeviceRevoked => InputError::DeviceRevoked,
            StoredCause::ProfileCopied => InputError::ProfileCopied,
            StoredCause::WorkTooSlow => InputError::WorkTooSlow,
        })))
    }

    pub(super) fn count_queued_notes(&self) -> StorageResult<usize> {
        Ok(self.count::<QueuedNote>()? as usize)
    }

    /// Returns the drafts that are [`QueueState::Waiting`].
    pub(super) fn list_queued_drafts(&self) -> StorageResult<Vec<Draft>> {
        let notes = self.list::<QueuedNote>()?.into_iter();
        notes.filter_map(|QueuedNote(id)| self.get(&id).transpose()).collect()
    }

    /// Returns the drafts that are [`QueueState::Uploading`].
    pub(super) fn list_uploading_drafts(&self) -> StorageResult<Vec<Draft>> {
        let mut drafts = Vec::new();
        for QueuedNote(id) in self.list()? {
            if let Some(QueueState::Uploading { record_id }) = self.get_queue_state(&id)? {
                drafts.extend(self.get_sent_draft(&record_id)?.map(|sent| sent.draft));
            }
        }
        Ok(drafts)
    }

    /// Returns the ids of the drafts that are [`QueueState::Rejected`], with their causes.
    pub(super) fn list_rejected_drafts(&self) -> StorageResult<Vec<(Digest, InputError)>> {
        let mut drafts = Vec::new();
        for DequeuedNote { draft_id, .. } in self.list()? {
            if let Some(QueueState::Rejected(error)) = self.get_queue_state(&draft_id)? {
                drafts.push((draft_id, error));
            }
        }
        Ok(drafts)
    }

    pub(super) fn list_replaced_ids(&self) -> StorageResult<Vec<Digest>> {
        Ok(self.list::<ReplacedNote>()?.into_iter().map(|note| note.draft_id).collect())
    }

    /// Returns the id of the draft that has replaced `id`, or else `id`.
    pub(super) fn resolve_successor(&self, id: &Digest) -> StorageResult<Digest> {
        Ok(self.get::<ReplacedNote>(id)?.map_or(*id, |note| note.successor_id))
    }

    /// Returns the number of records that the user has confirmed for a queued note. Format version 5 has none.
    pub(super) fn get_confirmed_record_count(&self, id: &Digest) -> StorageResult<Option<usize>> {
        Ok(self.get::<ConfirmedRecordCount>(id)?.map(|row| row.count.into()))
    }

    /// Stores `draft`, which has no conflict, as waiting. Returns the id under which its text is queued: a
    /// note with that text that is being uploaded replaces it.
    pub(super) fn enqueue_draft(
        &self,
        draft: &Draft,
        record_count: usize,
    ) -> StorageResult<Digest> {
        let draft_id = match self.find_uploading_copy(draft)? {
            Some(uploading) => {
                self.replace_queued_draft(draft.id, uploading.id).map(|()| uploading.id)?
            }
            None => {
                self.store_edit(draft)?;
                self.replace_queued_copies(draft)?;
                self.delete_unsent_copies(draft)?;
                self.dismiss_lost_copies(draft, None)?;
                self.clear_send_marks(&draft.id)?;
                self.reset_work_delay(&draft.id)?;
                self.put(&QueuedNote(draft.id)).map(|()| draft.id)?
            }
        };
        self.delete::<DequeuedNote>(&draft_id)?;
        self.put(&ConfirmedRecordCount { draft_id, count: record_count as u8 }).map(|()| draft_id)
    }

    /// Stores `draft`, which has no conflict, for a direct send, and takes its text out of the queue. Syncs
    /// then report the draft or its entry unless the servers accept it.
    pub(super) fn store_for_direct_send(&self, draft: &Draft) -> StorageResult<()> {
        let was_queued = self.is_waiting_or_rejected(&draft.id)?;
        self.store_edit(draft)?;
        self.dequeue_draft(&draft.id)?;
        if self.replace_queued_copies(draft)? || was_queued {
            self.put(&DequeuedNote { draft_id: draft.id, cause: StoredCause::DirectSend })?;
        }
        Ok(())
    }

    /// Returns whether [`Self::store_for_direct_send`] has taken the text of `draft_id` out of the queue.
    pub(super) fn is_taken_from_queue(&self, draft_id: &Digest) -> StorageResult<bool> {
        let note = self.get::<DequeuedNote>(draft_id)?;
        Ok(note.is_some_and(|note| matches!(note.cause, StoredCause::DirectSend)))
    }

    /// Ends the queue's other notes with the text of entry `id`, which the servers have accepted, and their reports.
    pub(super) fn end_copies_of_accepted_entry(&self, id: &Digest) -> StorageResult<()> {
        let Some(draft) = self.get_sent_draft(id)?.map(|sent| sent.draft) else { return Ok(()) };
        self.replace_queued_copies(&draft)?;
        if let Some(copy) = self.find_uploading_copy(&draft)?.filter(|it| it.id != draft.id) {
            self.reject_draft(copy.id, &InputError::NoteAlreadyAccepted)?;
        }
        self.dismiss_lost_copies(&draft, Some(id))
    }

    /// Stores the unsent `draft`. Only the text that the user has queued may leave without her command.
    pub(super) fn store_edit(&self, draft: &Draft) -> StorageResult<()> {
        if self.get::<Draft>(&draft.id)?.as_ref() != Some(draft) {
            self.delete_predecessors(&draft.id)?;
            if self.dequeue_draft(&draft.id)? {
                self.put(&DequeuedNote { draft_id: draft.id, cause: StoredCause::Edited })?;
            }
        }
        self.put(draft)
    }

    /// Ends the state of a note that is accepted, sent directly or deleted. Returns whether it had one.
    pub(super) fn dequeue_draft(&self, draft_id: &Digest) -> StorageResult<bool> {
        self.delete::<ConfirmedRecordCount>(draft_id)?;
        let was_queued = self.delete::<QueuedNote>(draft_id)?;
        if was_queued {
            // An earlier backup still has the note in its queue.
            ignore_damage(self.claim_queue())?;
        }
        Ok(was_queued | self.delete::<DequeuedNote>(draft_id)?)
    }

    /// Takes a waiting note out of the queue, and an uploading one once its upload is known to be lost.
    pub(super) fn reject_draft(&self, draft_id: Digest, error: &InputError) -> StorageResult<()> {
        if self.get_queue_state(&draft_id)? == Some(QueueState::Waiting) {
            self.dequeue_draft(&draft_id)?;
            self.mark_send_started(draft_id)?;
        }
        self.put(&DequeuedNote { draft_id, cause: error.into() })
    }

    /// Makes the note of entry `id`, which will never appear, a queued draft again.
    pub(super) fn requeue_entry(&self, id: Digest) -> StorageResult<()> {
        let Some(draft_id) = self.revert_entry(&id)? else { return Ok(()) };
        match self.get::<DequeuedNote>(&draft_id)? {
            Some(_) => self.delete::<QueuedNote>(&draft_id).map(drop),
            None => self.clear_send_marks(&draft_id),
        }
    }

    fn is_waiting_or_rejected(&self, draft_id: &Digest) -> StorageResult<bool> {
        let state = self.get_queue_state(draft_id)?;
        Ok(matches!(state, Some(QueueState::Waiting | QueueState::Rejected(_))))
    }

    /// Lets `draft` replace the waiting and the rejected notes with its text, and returns whether there was one.
    fn replace_queued_copies(&self, draft: &Draft) -> StorageResult<bool> {
        let mut has_copy = false;
        for copy in self.list::<Draft>()? {
            if copy.id != draft.id
                && copy.has_same_text(draft)
                && self.is_waiting_or_rejected(&copy.id)?
            {
                self.replace_queued_draft(copy.id, draft.id)?;
                has_copy = true;
            }
        }
        Ok(has_copy)
    }

    /// Ends the state of the note of entry `id`, which has arrived or may have. The drafts with its text end
    /// too, since a direct send of one may be waiting for the user's confirmation.
    pub(super) fn dequeue_entry(&self, id: &Digest) -> StorageResult<()> {
        let Some(draft) = self.get_sent_draft(id)?.map(|sent| sent.draft) else { return Ok(()) };
        for copy in self.list::<Draft>()?.iter().filter(|it| it.has_same_text(&draft)) {
            self.replace_queued_draft(copy.id, draft.id)?;
        }
        self.dequeue_draft(&draft.id).map(drop)
    }

    /// Deletes draft `draft_id`, whose text is queued or sent as `successor_id`.
    fn replace_queued_draft(&self, draft_id: Digest, successor_id: Digest) -> StorageResult<()> {
        let earlier_ids = self.delete_predecessors(&draft_id)?;
        self.replace_draft_with_tombstone(draft_id)?;
        let mut ids = earlier_ids.into_iter().chain([draft_id]);
        ids.try_for_each(|draft_id| self.put(&ReplacedNote { draft_id, successor_id }))
    }

    /// Forgets which drafts `successor_id` has replaced, and returns their ids.
    pub(super) fn delete_predecessors(&self, successor_id: &Digest) -> StorageResult<Vec<Digest>> {
        let mut notes = self.list::<ReplacedNote>()?;
        notes.retain(|note| note.successor_id == *successor_id);
        let ids = notes.into_iter().map(|note| note.draft_id);
        ids.map(|id| self.delete::<ReplacedNote>(&id).map(|_| id)).collect()
    }
}
