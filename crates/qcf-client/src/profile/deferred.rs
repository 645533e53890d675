//! The changes that must neither wait for another process's lock nor be lost to it.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::Digest;

use super::{Profile, ProfileError, StorageResult, Transaction, listing::ReportMark};
use crate::{Draft, DraftStatus, Recipient};

/// Part of the stored format.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum DeferredChange {
    SaveDraft { id: Digest, recipient: Recipient, note: String },
    SetReportMarks(Vec<Digest>, ReportMark),
}

impl Profile {
    /// Returns once the text of `draft` is on disk, and waits for no lock. It becomes a draft at the next
    /// transaction of any process. If its id has another text by then, it gets a new id.
    pub fn defer_draft(&self, draft: &Draft) -> Result<(), ProfileError> {
        let (recipient, note) = (draft.recipient.clone(), draft.note.clone());
        self.storage.defer_change(&DeferredChange::SaveDraft { id: draft.id, recipient, note })
    }
}

impl DeferredChange {
    pub fn apply(self, transaction: &Transaction) -> StorageResult<()> {
        match self {
            Self::SaveDraft { id, recipient, note } => {
                transaction.keep_text(Draft { id, ..Draft::new(recipient, note) })
            }
            Self::SetReportMarks(ids, mark) => transaction.set_report_marks(&ids, mark),
        }
    }
}

impl Transaction<'_> {
    /// Stores `draft` unless the profile has its text or has deleted it. It overwrites no other text.
    fn keep_text(&self, draft: Draft) -> StorageResult<()> {
        let stored = match self.get_draft_status(&draft.id)? {
            None => return self.put(&draft),
            Some(DraftStatus::Deleted) => return Ok(()),
            Some(DraftStatus::Unsent(stored) | DraftStatus::Sending(stored)) => Some(stored),
            Some(DraftStatus::Sent { record_id }) => {
                self.get_sent_draft(&record_id)?.map(|it| it.draft)
            }
        };
        let text = (&draft.recipient, &draft.note);
        if stored.is_some_and(|stored| (&stored.recipient, &stored.note) == text) {
            return Ok(());
        }
        let id = hash_labeled("qcf-v1-deferred-draft", &(draft.id, text));
        self.keep_text(Draft { id, ..draft })
    }
}
