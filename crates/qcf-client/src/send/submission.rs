//! The records that one send uploads together: those of its note, and their backup.

use qcf_protocol::{
    Network, Submission,
    backup::{BackupKey, BackupNote, RequestBackup},
};

use super::{
    RecordBuilder,
    content::{CheckedDraft, SealedDraft},
};
use crate::{
    InputError,
    core::SubmissionShape,
    profile::{StorageResult, Transaction},
};

/// What one call of [`prepare_envelope`](super::path::prepare_envelope) seals.
#[derive(Clone, Copy)]
pub(super) enum SendContent<'a> {
    /// With the key and the text of its backup, if it needs one.
    Note(&'a CheckedDraft, Option<(&'a BackupKey, &'a BackupNote)>),
    /// The backup of a request that has left without one.
    Backup(&'a BackupKey, &'a RequestBackup),
}

impl<'a> SendContent<'a> {
    /// Returns the number of records, each for a slot of its own, without a note's backup.
    pub fn get_slot_count(self) -> usize {
        match self {
            Self::Note(draft, _) => draft.get_record_count(),
            Self::Backup(..) => 1,
        }
    }

    pub fn get_shape(self) -> SubmissionShape {
        let slot_count = self.get_slot_count();
        SubmissionShape {
            slot_count,
            record_count: slot_count + usize::from(self.has_note_backup()),
        }
    }

    pub fn has_note_backup(self) -> bool {
        self.get_backup_note().is_some()
    }

    pub fn get_backup_note(self) -> Option<&'a BackupNote> {
        let Self::Note(_, Some((_, note))) = self else { return None };
        Some(note)
    }

    /// See [`CheckedDraft::get_slot_limit`].
    pub fn get_slot_limit(self, network: &Network) -> Option<(u64, InputError)> {
        match self {
            Self::Note(draft, _) => draft.get_slot_limit(network),
            Self::Backup(..) => None,
        }
    }

    /// `builders` has one for each of [`Self::get_slot_count`] slots.
    pub fn create_records(self, builders: &[RecordBuilder]) -> Result<SealedDraft, InputError> {
        match self {
            Self::Note(draft, _) => draft.create_records(builders),
            Self::Backup(key, backup) => Ok(SealedDraft {
                submission: builders[0].create_backup(key, backup),
                earlier_submissions: Vec::new(),
                request: None,
                session_key: None,
            }),
        }
    }

    /// Returns the backup for the submission of `sealed`, if [`Self::has_note_backup`].
    pub fn create_note_backup(
        self,
        sealed: &SealedDraft,
        builder: RecordBuilder,
    ) -> Option<Submission> {
        let (Self::Note(_, Some((key, note))), Some((request, sent))) = (self, &sealed.request)
        else {
            return None;
        };
        let (period, token) = (sealed.submission.log.period, sent.token.clone());
        let mut backup = RequestBackup::new(request.id, period, &request.key, token, note.clone());
        backup.is_accepted = true;
        Some(builder.create_backup(key, &backup))
    }
}

impl Transaction<'_> {
    /// Returns the key of the backup of `checked_draft`. Only an anonymous request or a follow-up has one.
    pub(super) fn find_backup_key(
        &self,
        checked_draft: &CheckedDraft,
    ) -> StorageResult<Option<BackupKey>> {
        match checked_draft.get_anonymous_recipient() {
            Some(recipient) => self.derive_backup_key(recipient),
            None => Ok(None),
        }
    }
}
