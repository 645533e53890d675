//! Mixing by the servers: the ledger accepts envelopes, f + 1 servers shuffle each batch with proofs,
//! and f + 1 decrypt it. `docs/reference/mixing.md` is the specification, and `qcf-mixnet` has the proofs.

mod acceptance;
mod envelope;
mod manifest;
mod manifest_progress;
mod manifest_reader;
mod message;
mod receipt;
mod report;
mod sent_submission;
mod slot;
mod state;
mod tables;
mod transaction;
mod upload;

pub use acceptance::{Acceptance, EnvelopeProof, VerifiedAcceptance};
pub use envelope::{
    ENVELOPE_RECORD_COUNT, Envelope, EnvelopeContent, EnvelopeSubmission, SlotKey, StoredEnvelope,
    WorkBeacon,
};
pub use manifest::{
    Fingerprint, MANIFEST_PART_ENTRY_COUNT, ManifestEntry, ManifestPart, ManifestSalt,
};
pub use manifest_progress::{ManifestProgress, ManifestQuery};
pub use manifest_reader::{Manifest, ManifestReader, ManifestState};
pub use message::{
    ManifestRange, MixingRequest, MixingResponse, SendTerms, TermsRequest, VerifiedSendTerms,
};
pub use qcf_mixnet::SealingSecret;
pub use receipt::{ManifestProof, OpenedEnvelope};
pub use report::{BatchProgress, BatchStage, GrowthReport, HotMailbox, MixingReport, ProofKind};
pub use sent_submission::{ManifestMatch, SentSubmission};
pub use slot::{BatchId, MixingSlot, compute_cover_count};
pub use state::{KeyAnnouncement, MixingProof, MixingView, VerifiedMixingView};
pub use tables::{Retention, TableKind, get_manifest_log};
pub use transaction::{
    Attestations, DkgStep, HopCertificate, HopId, HopStatement, ShareReport, SignedHop,
    SignedStatement, SliceCertificate, SliceResult, Statement, Transaction,
};
pub use upload::{
    MAX_RELEASE_DELAY_MS, MAX_UPLOAD_HOLD_MS, PaddedUpload, UploadAnswer, UploadOffer,
};

use crate::{ServerIndex, registration::RevocationError, roster::get_fault_limit};

/// A block starts a new [`WorkBeacon`] in each interval of this length.
pub const BEACON_INTERVAL_MS: u64 = 10 * 60 * 1000;
/// Blocks take work for this long from the start of its beacon's interval.
pub const WORK_LIFETIME_MS: u64 = 8 * BEACON_INTERVAL_MS;
/// The envelopes that a block takes together or not at all: a note of four records, and its backup.
pub const MAX_SUBMISSION_ENVELOPE_COUNT: usize = 5;
pub const MAX_BATCH_ROW_COUNT: u32 = qcf_mixnet::MAX_ROW_COUNT as u32;
/// Eight rows for each of 2^15 mailboxes and the desk mailbox, which is about half of the largest batch.
pub const MAX_COVER_COUNT: u32 = 8 * ((1 << 15) + 1);
/// Over 6,000 envelopes a second at the default block interval.
pub const MAX_BLOCK_TRANSACTION_COUNT: usize = 1024;
/// The encoded size of a block's transactions: 1,024 envelopes and three slices.
pub const MAX_BLOCK_TRANSACTIONS_SIZE: usize = 1536 << 10;
/// The bytes of an evidence file in one response.
pub const EVIDENCE_PART_SIZE: usize = 192 << 10;

/// Why a transaction is not valid on a state. It may be valid on an earlier or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MixingError {
    #[error("the servers of this network do not mix")]
    NotEnabled,
    #[error("slot {slot} has ended")]
    SlotClosed { slot: u64 },
    #[error("slot {slot} takes no envelopes yet")]
    SlotNotOpen { slot: u64 },
    #[error("the servers have not generated a key for slot {slot}, or have lost it")]
    NoKey { slot: u64 },
    #[error("beacon {number} has expired, or has not been drawn")]
    UnknownBeacon { number: u32 },
    #[error("{envelope_count} envelopes in {batch_count} batches wait, which is the limit")]
    BacklogFull { envelope_count: u64, batch_count: usize },
    #[error("an earlier envelope has the same first point")]
    RepeatedEnvelope,
    #[error("batch {batch} is not at this step")]
    WrongStep { batch: BatchId },
    #[error("key generation {number} is not at this step")]
    WrongKeyStep { number: u64 },
    #[error("server {index} has already taken this step")]
    RepeatedServer { index: ServerIndex },
    #[error("a report of missing shares has no time, which only blocks of header version 1 permit")]
    UndatedShareReport,
    #[error("the roster cannot change before {key_count} mixing keys are reshared to it")]
    MissingReshares { key_count: usize },
    #[error("a handover is pending already, and this change neither extends nor replaces it")]
    HandoverPending,
    #[error("the servers mix, and the separate mixes cannot return")]
    MixesAfterServerMixing,
    #[error("the answer is for another envelope or key")]
    WrongSubject,
    #[error("the claimed positions are not those of the manifest")]
    WrongManifestRange,
    #[error("the manifest does not list the record at this position")]
    RecordNotListed,
    #[error("the receipt lacks the record's envelope, so it convinces only its sender")]
    MissingEnvelope,
    #[error(transparent)]
    Revocation(#[from] RevocationError),
    #[error("the list of revocations is not that of the checkpoint")]
    WrongRevocationList,
}

/// Returns the agreed time from which no block takes work for the beacon `beacon_number`.
pub fn compute_work_expiry_ms(beacon_number: u32) -> u64 {
    u64::from(beacon_number) * BEACON_INTERVAL_MS + WORK_LIFETIME_MS
}

/// Returns f + 1: the number of hops, of attesters, of dealers, and of shares that decrypt.
pub const fn get_threshold(server_count: usize) -> usize {
    get_fault_limit(server_count) + 1
}
