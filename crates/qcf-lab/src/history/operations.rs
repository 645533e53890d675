//! The history lines that the load shards write: what clients asked and were told.

use qcf_crypto::hash::hash_parts;
use qcf_protocol::{
    AttestationProof, Checkpoint, Digest, Head, HeadProof, Inclusion, LogId, Nonce, NonceProof,
    Record, SavedProof, ServerIndex, mixing::ManifestProof,
};
use serde::{Deserialize, Serialize};

use super::{CheckpointId, Encoded};
use crate::phone::{HostLag, ReadRange};

/// What every operation has. Times are microseconds from time 0 on the shard's clock. All
/// operations on one mailbox run on one shard, so their times compare exactly.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Call {
    pub shard: usize,
    /// Whether the lab made this call to prepare the trace, before time 0. Such calls have no
    /// meaningful times beyond being negative, and the report ignores them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_setup: bool,
    /// The trace's `at_ms`, from which latency runs.
    pub scheduled_us: i64,
    pub start_us: i64,
    pub end_us: i64,
    pub address: String,
    /// The requests to servers, including hedged and retried ones.
    #[serde(default)]
    pub request_count: u64,
    /// Answers that the client discarded because they did not verify.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub invalid_answers: Vec<InvalidAnswer>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvalidAnswer {
    pub server: ServerIndex,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendEntry {
    #[serde(flatten)]
    pub call: Call,
    /// `None` if the client sent no record.
    pub submission: Option<SubmissionEvidence>,
    pub outcome: SendOutcome,
    /// Present exactly if `outcome` is `saved`.
    pub receipt: Option<ReceiptEvidence>,
    /// What the client learned about an `unknown` outcome after the faults ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolution: Option<Resolution>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmissionEvidence {
    /// When the second step of the send began: at the end of its slot, or of a later upload.
    pub start_us: i64,
    pub log: LogId,
    pub record: Encoded<Record>,
    /// The SHA-256 of the note. `None` for a cover record, which nobody can decrypt.
    pub note_digest: Option<Digest>,
    /// `None` for a record that went straight to the servers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload: Option<UploadEvidence>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UploadEvidence {
    pub slot: u64,
    /// When the first step of the send ended.
    pub end_us: i64,
    /// Whether the sender holds an acceptance. Before version 4, whether the entry mix said that it
    /// had synced the envelope.
    pub is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendOutcome {
    Saved,
    Refused,
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolution {
    pub end_us: i64,
    pub outcome: SendOutcome,
    pub receipt: Option<ReceiptEvidence>,
}

/// A [`SavedProof`] without its checkpoint and record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiptEvidence {
    pub checkpoint: CheckpointId,
    pub log: LogId,
    pub position: u64,
    #[serde(flatten)]
    pub inclusion: InclusionEvidence,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum InclusionEvidence {
    Log { head: Encoded<HeadProof>, path: Encoded<Vec<Digest>> },
    Manifest { manifest: Encoded<Box<ManifestProof>> },
}

/// `call.end_us` is when the last page was verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchEntry {
    #[serde(flatten)]
    pub call: Call,
    pub outcome: FetchOutcome,
    /// Whether no person waited for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_background: bool,
    /// When it was first due, if a relay has deferred it. `call` is then its second connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deferred_us: Option<i64>,
    /// `None` if the fetch failed.
    pub checkpoint: Option<CheckpointId>,
    /// Present exactly if `outcome` is `fresh`.
    pub nonce: Option<Encoded<(Nonce, NonceProof)>>,
    /// Replaces `nonce` if an attestation made the fetch fresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attested_nonce: Option<Encoded<(Nonce, AttestationProof)>>,
    /// One for each period that the checkpoint retains.
    pub ranges: Vec<FetchedRange>,
    pub bytes_received: u64,
    /// Present for a sampled phone, also when the fetch failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inbox: Option<Inbox>,
}

/// What `qcf fetch` printed on a reference phone. `call` spans the life of the process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhoneEntry {
    #[serde(flatten)]
    pub call: Call,
    pub outcome: FetchOutcome,
    pub ranges: Vec<ReadRange>,
    pub messages: Vec<DecryptedMessage>,
    /// Of IP packets in both directions, the lost ones included.
    #[serde(default)]
    pub link_bytes: u64,
    #[serde(default)]
    pub host_lag: HostLag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FetchOutcome {
    Fresh,
    Stale,
    Failed,
}

/// The terms and the padded upload of a sync. `call` spans their connection, and is due with the fetch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadEntry {
    #[serde(flatten)]
    pub call: Call,
    pub outcome: UploadOutcome,
    /// When the terms were verified. `None` if no server gave any.
    pub terms_us: Option<i64>,
    /// Whether the terms offered a slot that a note could have taken.
    pub has_slot: bool,
    pub bytes_received: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UploadOutcome {
    Settled,
    Unsettled,
    /// No server gave the terms, or the one that did gave no answer.
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchedRange {
    pub log: LogId,
    pub head: Encoded<HeadProof>,
    /// The position that the phone asked to start from.
    pub cursor: u64,
    /// The records at `start..end` were delivered. `start` is `cursor` or an aligned position
    /// below.
    pub start: u64,
    pub end: u64,
    /// [`digest_leaves`] of the delivered records.
    pub records_digest: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inbox {
    /// When the last record was trial-decrypted.
    pub end_us: i64,
    /// Every record from the cursor on that decrypted.
    pub messages: Vec<DecryptedMessage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecryptedMessage {
    pub log: LogId,
    pub position: u64,
    pub is_notice: bool,
    /// The SHA-256 of the note, which is empty for a notice.
    pub note_digest: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegisterEntry {
    #[serde(flatten)]
    pub call: Call,
    /// `None` if the registration failed.
    pub credential: Option<CredentialEvidence>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CredentialEvidence {
    pub valid_shares: usize,
    pub rejected_servers: Vec<ServerIndex>,
    /// Each period with its compressed identity key.
    pub keys: Encoded<Vec<(u32, [u8; 96])>>,
    pub notice: Encoded<Record>,
    pub notice_receipt: ReceiptEvidence,
}

/// The summary of one load shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardEntry {
    pub shard: usize,
    /// Each log of this shard with its length at time 0. Records below it may have no send line.
    pub initial_lengths: Vec<(LogId, u64)>,
    pub preloaded_record_count: u64,
    pub preload_ms: u64,
    pub phone_count: usize,
    pub sampled_phone_count: usize,
    /// The CPU time of the shard's process from time 0 until its last operation ended.
    pub cpu_ms: u64,
    pub core_count: usize,
}

impl SendEntry {
    pub fn get_upload(&self) -> Option<UploadEvidence> {
        self.submission.as_ref()?.upload
    }

    pub fn is_accepted(&self) -> bool {
        self.get_upload().is_some_and(|upload| upload.is_acknowledged)
    }

    /// Returns since when the send has waited for more than the end of its slot.
    pub fn get_due_us(&self) -> Option<i64> {
        self.get_upload().and(self.submission.as_ref()).map(|submission| submission.start_us)
    }
}

impl ReceiptEvidence {
    pub fn new(proof: &SavedProof, checkpoint: CheckpointId) -> Self {
        let inclusion = match proof.inclusion.clone() {
            Inclusion::Log { head, path } => {
                InclusionEvidence::Log { head: Encoded(head), path: Encoded(path) }
            }
            Inclusion::Manifest(proof) => InclusionEvidence::Manifest { manifest: Encoded(proof) },
        };
        Self { checkpoint, log: proof.log, position: proof.position, inclusion }
    }

    pub fn to_proof(&self, checkpoint: Checkpoint, record: Record) -> SavedProof {
        let inclusion = match self.inclusion.clone() {
            InclusionEvidence::Log { head, path } => Inclusion::Log { head: head.0, path: path.0 },
            InclusionEvidence::Manifest { manifest } => Inclusion::Manifest(manifest.0),
        };
        SavedProof { checkpoint, log: self.log, position: self.position, record, inclusion }
    }

    /// Returns the head of the record's log, which a proof from a manifest lacks.
    pub fn get_head(&self) -> Option<&Head> {
        match &self.inclusion {
            InclusionEvidence::Log { head, .. } => Some(&head.0.head),
            InclusionEvidence::Manifest { .. } => None,
        }
    }
}

/// Returns the SHA-256 of the concatenated leaf hashes of consecutive records.
pub fn digest_leaves(leaves: &[Digest]) -> Digest {
    hash_parts(&leaves.iter().map(AsRef::as_ref).collect::<Vec<_>>())
}

pub fn digest_note(note: &[u8]) -> Digest {
    hash_parts(&[note])
}
