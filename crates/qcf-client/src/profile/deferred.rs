//! The changes that must neither wait for another process's lock nor be lost to it.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::Digest;

use super::{Profile, ProfileError, StorageResult, Transaction, listing::ReportMark};
use crate::{Draft, Recipient};

/// Part of the stored format.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum DeferredChange {
    SaveDraft {
        id: Digest,
        recipient: Recipient,
        note: String,
        expected_version: Option<Digest>,
    },
    SetReportMarks(Vec<Digest>, ReportMark),
    SaveWaitingSend {
        id: Digest,
        recipient: Recipient,
        note: String,
        expected_version: Option<Digest>,
    },
    MarkUploadRepeated(Digest),
}

impl Profile {
    /// Like [`Self::save_edit`], but waits for no lock: the next transaction of any process applies it.
    pub(crate) fn defer_edit(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> Result<(), ProfileError> {
        let Draft { id, recipient, note } = draft.clone();
        self.storage.defer_change(&DeferredChange::SaveDraft {
            id,
            recipient,
            note,
            expected_version,
        })
    }

    /// Like [`Self::defer_edit`], for the draft of a send that now waits for the lock.
    pub(crate) fn defer_send(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> Result<(), ProfileError> {
        let Draft { id, recipient, note } = draft.clone();
        self.storage.defer_change(&DeferredChange::SaveWaitingSend {
            id,
            recipient,
            note,
            expected_version,
        })
    }

    /// Records, without the lock, that the envelopes of record `id` are about to be uploaded again. The
    /// sync of the directory also makes the commit that stored them durable, if a kill has cut it short.
    pub(crate) fn defer_upload_repeat(&self, id: Digest) -> Result<(), ProfileError> {
        self.storage.defer_change(&DeferredChange::MarkUploadRepeated(id))
    }
}

impl DeferredChange {
    pub fn apply(self, transaction: &Transaction) -> StorageResult<()> {
        match self {
            Self::SaveDraft { id, recipient, note, expected_version } => {
                transaction.save_edit(&Draft { id, recipient, note }, expected_version).map(drop)
            }
            Self::SaveWaitingSend { id, recipient, note, expected_version } => {
                transaction.save_waiting_send(&Draft { id, recipient, note }, expected_version)
            }
            Self::SetReportMarks(ids, mark) => transaction.set_report_marks(&ids, mark),
            Self::MarkUploadRepeated(id) => transaction.mark_upload_repeated(&id),
        }
    }
}
