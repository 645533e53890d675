//! The state of a sent record, and the form in which the profile stores it.

use std::{fmt, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Inclusion, ReceiptProof, SavedProof, mixing::ManifestProgress};

use super::BackupStatus;
use crate::core::Outcome;

/// The size of what releases 0.2 and 0.3 stored for a send through their separate mixes: its slot, its due
/// time and the secrets of its receipt.
const MIX_RECEIPT_SIZE: usize = 116 + 8 + 400;
/// And until its acknowledgement: a slot number and the envelope.
const MIX_ENVELOPE_SIZE: usize = 8 + 476;

/// The state of a record. It goes from `Uploading` through `Accepted` to a [final](Self::is_final) one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SendStatus {
    /// Release 0.1 sent the record, and got no receipt.
    /// [`Client::search_unknown_records`](crate::Client::search_unknown_records) tells the outcome.
    Unknown,
    /// The proof verified before it was stored.
    Saved(Box<SavedProof>),
    /// The record will never appear.
    Refused,
    /// The record may or may not have arrived, and the network will give no receipt.
    /// [`Client::search_unknown_records`](crate::Client::search_unknown_records) tells the outcome while
    /// the record's period is retained.
    Unresolvable,
    /// The envelope may have left the device, and the network has not acknowledged it.
    Uploading(Box<PendingReceipt>),
    /// A quorum of servers has accepted the envelope. The record is not saved yet. Its sender may go
    /// offline unless [`Profile::get_backup_status`](crate::Profile::get_backup_status) says that its
    /// backup is missing.
    Accepted(Box<PendingReceipt>),
    /// A quorum of servers has accepted the record, and no manifest gives its receipt: they have deleted its
    /// period, or it shares its fingerprint. In the latter case a search finds the receipt.
    AcceptedWithoutReceipt,
    /// The operators have abandoned the batches of some records of the note, and not of all. Its recipient
    /// sees which parts are missing.
    Incomplete,
    /// The operators have abandoned a key of the note of a sync. Its records under that key are lost unless
    /// their batches had finished. [`Client::collect_all_receipts`](crate::Client::collect_all_receipts) tells.
    KeyAbandoned(Box<PendingReceipt>),
}

/// What a sender keeps to get the receipt of one envelope.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingReceipt {
    /// The agreed time of the first request for it, in Unix milliseconds.
    pub due_ms: u64,
    pub(super) state: ServerState,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ServerState {
    /// Of the last slot.
    pub start_ms: u64,
    pub end_ms: u64,
    /// The end of the first slot.
    pub upload_deadline_ms: u64,
    /// Whether the last record is the backup of the others.
    pub has_backup: bool,
    /// The envelopes with their records, their randomizers and their acceptance.
    pub submission: Vec<u8>,
}

/// The stored form of [`SendStatus`]. Never change or reorder a variant.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredStatus {
    Unknown,
    Saved(Box<ReceiptProof>),
    Refused,
    Unresolvable,
    /// These two are only read. No mix is left to ask, so they are [`SendStatus::Unresolvable`].
    MixUploading(Box<[u8; MIX_RECEIPT_SIZE + MIX_ENVELOPE_SIZE]>),
    MixAccepted(Box<[u8; MIX_RECEIPT_SIZE]>),
    /// Each with [`PendingReceipt::due_ms`].
    ServersUploading(u64, ServerState),
    ServersAccepted(u64, ServerState),
    SavedInManifest(Box<SavedProof>),
    AcceptedWithoutReceipt,
    Incomplete,
    KeyAbandoned(u64, ServerState),
}

/// What a call has learned or is about to do.
pub(super) enum SendEvent {
    /// A call other than the original send is about to upload the envelope.
    UploadRepeated,
    /// The original send has ended, and no byte of its upload left the device.
    NeverLeft,
    /// Holds the result of [`PendingReceipt::upload_envelope`].
    Acknowledged(Box<PendingReceipt>),
    Saved(Box<SavedProof>),
    /// The verified log of the expired record lacks it, or the manifest of its finished slot does.
    NotInLog,
    NoReceipt,
    /// Like [`Self::NoReceipt`], if the servers may have deleted its batch unfinished, or abandoned it.
    PossiblyDropped,
    /// See [`SendStatus::Incomplete`].
    PartAbandoned,
    /// See [`SendStatus::KeyAbandoned`].
    KeyAbandoned,
    /// A manifest lists the backup in the entry's own submission.
    BackupSaved,
    /// Replaces what has been downloaded of the entry's manifests.
    ManifestAdvanced(ManifestProgress),
}

impl SendStatus {
    /// Returns whether no call will try to learn more, unless the user asks for a search.
    pub fn is_final(&self) -> bool {
        self.is_resolved() || matches!(self, Self::Unresolvable | Self::AcceptedWithoutReceipt)
    }

    /// Returns whether the record is saved, refused or incomplete, which nothing changes.
    pub fn is_resolved(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Refused | Self::Incomplete)
    }

    /// Returns whether a quorum of servers has the record, and so needs no further step by its sender.
    pub fn is_accepted(&self) -> bool {
        matches!(self, Self::Accepted(_) | Self::AcceptedWithoutReceipt | Self::Saved(_))
    }

    /// Returns whether the record is saved, or the network holds it and the backup that it needs.
    pub fn is_accepted_with(&self, backup_status: Option<BackupStatus>) -> bool {
        match self {
            Self::Accepted(_) => backup_status != Some(BackupStatus::Missing),
            status => status.is_accepted(),
        }
    }

    pub fn get_pending_receipt(&self) -> Option<&PendingReceipt> {
        match self {
            Self::Uploading(pending) | Self::Accepted(pending) | Self::KeyAbandoned(pending) => {
                Some(pending)
            }
            _ => None,
        }
    }

    /// Returns an agreed time near the send. A later part's slot or a receipt can be hours after it.
    pub fn find_send_time_ms(&self) -> Option<u64> {
        let Self::Saved(proof) = self else {
            let state = &self.get_pending_receipt()?.state;
            return Some(state.upload_deadline_ms.saturating_sub(state.end_ms - state.start_ms));
        };
        let acceptance = match &proof.inclusion {
            Inclusion::Manifest(manifest) => manifest.envelope.as_ref().map(|it| &it.checkpoint),
            Inclusion::Log { .. } => None,
        };
        Some(acceptance.unwrap_or(&proof.checkpoint).header.time_ms)
    }

    /// Returns whether the manifests of its slots will tell its outcome, which no search does sooner.
    pub fn awaits_manifest(&self) -> bool {
        self.get_pending_receipt().is_some()
    }

    /// Returns whether the record awaits its receipt in one submission with its backup.
    pub(super) fn has_pending_backup(&self) -> bool {
        self.get_pending_receipt().is_some_and(PendingReceipt::has_backup)
    }

    /// Concurrent calls report in any order, so an event that comes too late changes nothing.
    pub(super) fn apply_event(self, event: SendEvent, is_resubmitted: bool) -> Self {
        use SendStatus::{Accepted, Refused, Saved, Unresolvable, Uploading};
        match (self, event) {
            (Saved(old), SendEvent::Saved(proof)) if !old.is_transferable() => Saved(proof),
            (status, _) if status.is_resolved() => status,
            (_, SendEvent::PartAbandoned) => Self::Incomplete,
            (_, SendEvent::Saved(proof)) => Saved(proof),
            (status, SendEvent::NoReceipt | SendEvent::PossiblyDropped | SendEvent::NotInLog)
                if status == Self::AcceptedWithoutReceipt =>
            {
                status
            }
            (status, SendEvent::NoReceipt) if status.is_accepted() => Self::AcceptedWithoutReceipt,
            (_, SendEvent::NoReceipt | SendEvent::PossiblyDropped) => Unresolvable,
            (_, SendEvent::NotInLog) => Refused,
            // Another call may have asked for the receipt while the original send was suspended.
            (Uploading(..) | Unresolvable, SendEvent::NeverLeft) if !is_resubmitted => Refused,
            (Uploading(..), SendEvent::Acknowledged(pending)) => Accepted(pending),
            (Uploading(pending) | Accepted(pending), SendEvent::KeyAbandoned) => {
                Self::KeyAbandoned(pending)
            }
            (status, _) => status,
        }
    }
}

impl SendEvent {
    /// Converts the outcome of a collection or of a search of the log.
    pub fn from_outcome(outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Saved(receipt) => Some(Self::Saved(Box::new(receipt.get_proof().clone()))),
            Outcome::Refused(_) => Some(Self::NotInLog),
            Outcome::Unresolvable => Some(Self::NoReceipt),
            Outcome::Unknown(_) => None,
        }
    }
}

impl PendingReceipt {
    /// Returns the agreed times of the slot of its last envelope, in Unix milliseconds.
    pub fn get_slot_range_ms(&self) -> Range<u64> {
        self.state.start_ms..self.state.end_ms
    }
}

impl BorshSerialize for SendStatus {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let stored = match self.clone() {
            Self::Unknown => StoredStatus::Unknown,
            Self::Saved(proof) => match proof.to_log_proof() {
                Some(proof) => StoredStatus::Saved(Box::new(proof)),
                None => StoredStatus::SavedInManifest(proof),
            },
            Self::Refused => StoredStatus::Refused,
            Self::Unresolvable => StoredStatus::Unresolvable,
            Self::AcceptedWithoutReceipt => StoredStatus::AcceptedWithoutReceipt,
            Self::Incomplete => StoredStatus::Incomplete,
            Self::Uploading(pending) => {
                StoredStatus::ServersUploading(pending.due_ms, pending.state)
            }
            Self::Accepted(pending) => StoredStatus::ServersAccepted(pending.due_ms, pending.state),
            Self::KeyAbandoned(pending) => {
                StoredStatus::KeyAbandoned(pending.due_ms, pending.state)
            }
        };
        stored.serialize(writer)
    }
}

impl BorshDeserialize for SendStatus {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match StoredStatus::deserialize_reader(reader)? {
            StoredStatus::Unknown => Self::Unknown,
            StoredStatus::Saved(proof) => Self::Saved(Box::new((*proof).into())),
            StoredStatus::SavedInManifest(proof) => Self::Saved(proof),
            StoredStatus::Refused => Self::Refused,
            StoredStatus::Unresolvable
            | StoredStatus::MixUploading(_)
            | StoredStatus::MixAccepted(_) => Self::Unresolvable,
            StoredStatus::AcceptedWithoutReceipt => Self::AcceptedWithoutReceipt,
            StoredStatus::Incomplete => Self::Incomplete,
            StoredStatus::ServersUploading(due_ms, state) => {
                Self::Uploading(Box::new(PendingReceipt { due_ms, state }))
            }
            StoredStatus::KeyAbandoned(due_ms, state) => {
                Self::KeyAbandoned(Box::new(PendingReceipt { due_ms, state }))
            }
            StoredStatus::ServersAccepted(due_ms, state) => {
                Self::Accepted(Box::new(PendingReceipt { due_ms, state }))
            }
        })
    }
}

impl fmt::Debug for ServerState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ServerState(..)")
    }
}
