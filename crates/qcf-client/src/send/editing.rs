//! The rules between concurrent editors of one draft, which every interface calls.
//!
//! An editor names the [version](Draft::get_version) from which its text started. It overwrites no
//! other text, restores no deleted text, and loses none of its own.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::Digest;

use super::{Draft, DraftStatus, OutboxEntry, SendStatus, SentDraft};
use crate::{
    Address, Error, InputError, Profile, ProfileError, ProfileErrorKind, Recipient,
    profile::{Entry, StorageResult, Transaction},
};

/// A version is the start of the recipient's hash, and from this byte on the end of the note's.
const NOTE_VERSION_OFFSET: usize = 16;

/// Why an editor's text did not replace the draft with its id.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DraftConflict {
    /// What a send of that text fails with: `DraftChanged`, `DraftBeingSent`, `DraftAlreadySent` or
    /// `DraftDeleted`.
    pub cause: InputError,
    /// Whether that same text is being sent, or has been.
    pub is_repeat: bool,
    /// The other draft that holds the text. `None` if the editor had added nothing.
    pub copy_id: Option<Digest>,
}

/// The one draft id under which every editor sends the note of outbox entry `entry_id` again.
#[derive(BorshSerialize, BorshDeserialize)]
struct Resend {
    entry_id: Digest,
    draft_id: Digest,
}

impl Entry for Resend {
    const TABLE: &'static str = "resend";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.entry_id
    }
}

/// Marks the draft of a send that has not had the profile's lock yet, so it has no running attempt.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct WaitingSend(Digest);

impl Entry for WaitingSend {
    const TABLE: &'static str = "waiting_send";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Draft {
    /// Identifies the recipient and the note. It is not stored.
    pub fn get_version(&self) -> Digest {
        let mut version = hash_labeled("qcf-v1-draft-recipient", &self.recipient);
        let note_hash = hash_labeled("qcf-v1-draft-note", &self.note);
        version.0[NOTE_VERSION_OFFSET..].copy_from_slice(&note_hash.0[NOTE_VERSION_OFFSET..]);
        version
    }

    /// Returns whether the note differs from that of `version`.
    pub fn has_new_note(&self, version: &Digest) -> bool {
        self.get_version().0[NOTE_VERSION_OFFSET..] != version.0[NOTE_VERSION_OFFSET..]
    }

    /// Returns whether both deliver one note to one recipient, however its address is spelled.
    pub(super) fn has_same_text(&self, other: &Self) -> bool {
        let parse_recipient = |draft: &Self| match &draft.recipient {
            Recipient::Address { address, is_named } => {
                Some((Address::parse(address).ok()?, *is_named))
            }
            Recipient::SenderOf { .. } => None,
        };
        self.note == other.note
            && (self.recipient == other.recipient
                || parse_recipient(self).is_some_and(|it| parse_recipient(other) == Some(it)))
    }
}

impl Profile {
    /// Stores `draft` if its id is new, or is unsent with `expected_version`. `None` expects any version.
    /// Otherwise it returns the conflict, and keeps what the editor has added as another draft.
    ///
    /// The text is on disk before any wait for the lock, so [`ProfileErrorKind::Locked`] only delays it.
    pub fn save_edit(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> Result<Option<DraftConflict>, ProfileError> {
        let save_edit = |transaction: &Transaction| transaction.save_edit(draft, expected_version);
        match self.without_lock_wait().write(save_edit) {
            Err(ProfileError { kind: ProfileErrorKind::Locked, .. }) => {
                self.defer_edit(draft, expected_version)?;
                self.write(save_edit)
            }
            result => result,
        }
    }

    /// Returns a handle whose writes fail at once if another call has the lock.
    pub(crate) fn without_lock_wait(&self) -> Self {
        self.with_lock_cancellation().0
    }

    /// Returns the id of a draft without a record that has the recipient and the note of `draft`.
    pub fn find_draft_with_text(&self, draft: &Draft) -> Result<Option<Digest>, ProfileError> {
        self.read(|transaction| transaction.find_draft_with_text(draft))
    }

    /// Returns whether a call of any process is sending another draft with the recipient and the note of
    /// `draft`, which has no outbox entry yet.
    pub fn has_sending_copy(&self, draft: &Draft) -> Result<bool, ProfileError> {
        let is_copy = |other: &Draft| other.id != draft.id && other.has_same_text(draft);
        let drafts = self.list_drafts_with_sending_flag()?;
        Ok(drafts.iter().any(|(other, is_sending)| *is_sending && is_copy(other)))
    }

    /// Returns the draft that sends the note of outbox entry `entry_id` again. Every caller gets the same
    /// id, which is delivered at most once, and with any edit that has been stored since. Deleting the
    /// entry stops that draft unless it has been stored or sent.
    ///
    /// Fails with [`InputError::DraftAlreadySent`] if the entry is saved, awaits its receipt, or has been
    /// sent again. An entry with an unknown outcome may have arrived, so offer a search first.
    pub fn begin_resend(&self, entry_id: &Digest) -> Result<Draft, Error> {
        Ok(self.write(|transaction| transaction.begin_resend(*entry_id))??)
    }
}

impl Transaction<'_> {
    pub(crate) fn save_edit(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> StorageResult<Option<DraftConflict>> {
        let Some(mut conflict) = self.find_conflict(draft, expected_version)? else {
            return self.store_edit(draft).map(|()| None);
        };
        let has_new_text = match (&conflict.cause, expected_version) {
            // Another address alone must not restore a deleted note.
            (InputError::DraftDeleted, version) => {
                version.is_some_and(|it| draft.has_new_note(&it))
            }
            _ => !conflict.is_repeat && expected_version != Some(draft.get_version()),
        };
        if has_new_text {
            let id = self.find_draft_with_text(draft)?.unwrap_or_else(Draft::generate_id);
            self.put(&Draft { id, ..draft.clone() })?;
            conflict.copy_id = Some(id);
        }
        Ok(Some(conflict))
    }

    pub(crate) fn save_waiting_send(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> StorageResult<()> {
        match self.save_edit(draft, expected_version)? {
            None => {
                self.store_for_direct_send(draft).and_then(|()| self.put(&WaitingSend(draft.id)))
            }
            Some(_) => Ok(()),
        }
    }

    /// Returns why no direct send of `draft` may start.
    pub(super) fn find_send_error(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> StorageResult<Option<InputError>> {
        Ok(match self.find_conflict(draft, expected_version)? {
            Some(conflict) => Some(conflict.cause),
            None => self.find_uploading_copy(draft)?.map(|_| InputError::NoteBeingSent),
        })
    }

    /// Returns why `draft` may be neither stored nor sent under its id.
    pub(super) fn find_conflict(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> StorageResult<Option<DraftConflict>> {
        let Some(status) = self.get_draft_status(&draft.id)? else { return Ok(None) };
        let is_repeat = match &status {
            DraftStatus::Unsent(stored) => {
                if stored.has_same_text(draft)
                    || expected_version.is_none_or(|it| it == stored.get_version())
                {
                    return Ok(None);
                }
                false
            }
            DraftStatus::Sending(stored) => stored == draft,
            DraftStatus::Sent { record_id } => {
                self.get::<SentDraft>(record_id)?.is_some_and(|sent| sent.draft == *draft)
            }
            DraftStatus::Deleted => false,
        };
        Ok(Some(DraftConflict { cause: status.into_send_error(), is_repeat, copy_id: None }))
    }

    /// Stops the resend of outbox entry `entry_id`, unless its draft has been stored or sent.
    pub(super) fn cancel_resend(&self, entry_id: &Digest) -> StorageResult<()> {
        let Some(Resend { draft_id, .. }) = self.get(entry_id)? else { return Ok(()) };
        if self.get_draft_status(&draft_id)?.is_none() {
            self.replace_draft_with_tombstone(draft_id)?;
        }
        Ok(())
    }

    /// Returns the id of the draft of the outbox entry whose note `draft_id` sends again.
    pub(super) fn find_original_draft_id(
        &self,
        draft_id: &Digest,
    ) -> StorageResult<Option<Digest>> {
        let resend = self.list::<Resend>()?.into_iter().find(|it| it.draft_id == *draft_id);
        let sent = resend.map_or(Ok(None), |it| self.get_sent_draft(&it.entry_id))?;
        Ok(sent.map(|sent| sent.draft.id))
    }

    /// Like [`Self::cancel_resend`], for an entry that is being deleted.
    pub(super) fn delete_resend(&self, entry_id: &Digest) -> StorageResult<()> {
        self.cancel_resend(entry_id)?;
        self.delete::<Resend>(entry_id).map(drop)
    }

    /// Deletes the other unsent drafts with the text of `draft`, those of waiting resends included.
    pub(super) fn delete_unsent_copies(&self, draft: &Draft) -> StorageResult<()> {
        for other in self.list::<Draft>()? {
            if other.id != draft.id
                && other.has_same_text(draft)
                && !self.has_running_attempt(&other.id)?
            {
                // A tombstone would cancel a waiting send, which stores its draft again if it still runs.
                match self.delete::<WaitingSend>(&other.id)? {
                    true => _ = self.delete::<Draft>(&other.id)?,
                    false => self.replace_draft_with_tombstone(other.id)?,
                }
            }
        }
        for Resend { entry_id, draft_id } in self.list()? {
            let sent = self.get::<SentDraft>(&entry_id)?;
            if draft_id != draft.id && sent.is_some_and(|sent| sent.draft.has_same_text(draft)) {
                self.cancel_resend(&entry_id)?;
            }
        }
        Ok(())
    }

    /// The spelling of the address counts, since storing another would be an edit, which dequeues a draft.
    fn find_draft_with_text(&self, draft: &Draft) -> StorageResult<Option<Digest>> {
        let is_equal = |it: &&Draft| it.recipient == draft.recipient && it.note == draft.note;
        Ok(self.list::<Draft>()?.iter().find(is_equal).map(|it| it.id))
    }

    fn begin_resend(&self, entry_id: Digest) -> StorageResult<Result<Draft, InputError>> {
        let (Some(OutboxEntry { status, .. }), Some(SentDraft { draft, .. })) =
            (self.get(&entry_id)?, self.get(&entry_id)?)
        else {
            return Ok(Err(InputError::UnknownId));
        };
        if let Some(record_id) = self.find_resent_copy(&entry_id)? {
            return Ok(Err(InputError::DraftAlreadySent { record_id }));
        }
        // Only a refusal leaves the entry's own draft id free for another record.
        let id = match status {
            SendStatus::Unresolvable
            | SendStatus::AcceptedWithoutReceipt
            | SendStatus::KeyAbandoned(_)
            | SendStatus::Incomplete => self.assign_resend_id(entry_id)?,
            _ => draft.id,
        };
        Ok(match self.get_draft_status(&id)? {
            None => Ok(Draft { id, ..draft }),
            Some(DraftStatus::Unsent(stored)) => Ok(stored),
            Some(status) => Err(status.into_send_error()),
        })
    }

    /// After the deletion of a resend, the entry gets a new id, which no earlier caller knows.
    fn assign_resend_id(&self, entry_id: Digest) -> StorageResult<Digest> {
        if let Some(Resend { draft_id, .. }) = self.get(&entry_id)?
            && self.get_draft_status(&draft_id)? != Some(DraftStatus::Deleted)
        {
            return Ok(draft_id);
        }
        let draft_id = Draft::generate_id();
        self.put(&Resend { entry_id, draft_id }).map(|()| draft_id)
    }
}
