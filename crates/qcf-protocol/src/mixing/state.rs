//! The part of the agreed mixing state that clients read, with its proof under a checkpoint.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled};

use super::{BatchId, TableKind, WorkBeacon};
use crate::{
    HeadProof, LogId, VerifiedCheckpoint, VerifiedHead, VerifyError,
    beacon::BeaconProof,
    error::{Field, require_digest},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingView {
    /// The latest one.
    pub beacon: WorkBeacon,
    /// The keys of the open slots, oldest first. Empty until the first one is generated.
    pub keys: Vec<KeyAnnouncement>,
    /// Every earlier batch has its whole manifest, and no block starts another earlier one.
    pub first_unfinished_batch: BatchId,
    /// Each table of envelopes or manifests with its root, in ascending order.
    pub tables: Vec<(u32, Digest)>,
    /// The digest of the state that only servers use.
    pub server_state_digest: Digest,
}

/// A key applies from `first_slot` until the first slot of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyAnnouncement {
    pub number: u64,
    pub first_slot: u64,
    /// From [`Self::hash_key`].
    pub key_digest: Digest,
}

/// Leads from a view to a header's `control_digest`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingProof {
    /// The latest [beacon of records](crate::beacon), if there is one.
    pub record_beacon: Option<Digest>,
    pub view: MixingView,
}

/// A view that a checkpoint commits to.
#[derive(Clone, Debug)]
pub struct VerifiedMixingView {
    checkpoint: VerifiedCheckpoint,
    proof: MixingProof,
}

impl MixingView {
    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v3-mixing-view", self)
    }
}

impl KeyAnnouncement {
    pub fn hash_key(key: &qcf_mixnet::EncryptionKey) -> Digest {
        hash_labeled("qcf-v3-encryption-key", key)
    }
}

impl MixingProof {
    pub fn verify(self, checkpoint: VerifiedCheckpoint) -> Result<VerifiedMixingView, VerifyError> {
        let state_digest = self.view.compute_digest();
        let control_digest = self.record_beacon.map_or(state_digest, |beacon| {
            BeaconProof { beacon, state_digest }.compute_control_digest()
        });
        let expected = checkpoint.get_header().control_digest;
        require_digest(Field::ControlDigest, control_digest, expected)?;
        Ok(VerifiedMixingView { checkpoint, proof: self })
    }
}

impl VerifiedMixingView {
    pub fn get_checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    pub fn get_proof(&self) -> &MixingProof {
        &self.proof
    }

    pub fn get_view(&self) -> &MixingView {
        &self.proof.view
    }

    /// Verifies the head of a log of envelopes or manifests.
    pub fn verify_head(&self, log: LogId, proof: HeadProof) -> Result<VerifiedHead, VerifyError> {
        let table = self.get_view().tables.iter().find(|(table, _)| *table == log.period);
        let time_ms = self.checkpoint.get_header().time_ms;
        let ((_, root), log_count) = (table.zip(TableKind::from_table(log.period).get_log_count()))
            .ok_or(VerifyError::PeriodNotRetained { period: log.period, time_ms })?;
        proof.verify_in_table(&self.checkpoint, log, root, log_count)
    }
}
