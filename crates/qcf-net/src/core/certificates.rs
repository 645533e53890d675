//! Remembers recently verified checkpoints and attestations, so that each is verified once.

use std::collections::VecDeque;

use parking_lot::RwLock;
use qcf_protocol::{
    Checkpoint, Network, VerifiedCheckpoint, VerifyError,
    attestation::{Attestation, VerifiedAttestation},
};

/// Servers may aggregate different votes for one block, so 40 servers yield up to 40 certificates
/// for each of the few blocks that are current at once, and about as many attestations.
const CAPACITY: usize = 512;

/// Holds public checkpoints and attestations only, and nothing of the requests that showed them.
#[derive(Default)]
pub struct CertificateCache {
    checkpoints: RwLock<VecDeque<VerifiedCheckpoint>>,
    attestations: RwLock<VecDeque<VerifiedAttestation>>,
}

impl CertificateCache {
    pub fn verify(
        &self,
        network: &Network,
        checkpoint: &Checkpoint,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        let is_same = |known: &VerifiedCheckpoint| known.get_checkpoint() == checkpoint;
        find_or_verify(&self.checkpoints, is_same, || checkpoint.clone().verify(network))
    }

    /// Returns a verified checkpoint with the header of `checkpoint`. It may have another
    /// certificate, since each server aggregates the votes that reached it first.
    pub fn verify_header(
        &self,
        network: &Network,
        checkpoint: &Checkpoint,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        let has_header = |known: &VerifiedCheckpoint| *known.get_header() == checkpoint.header;
        find_or_verify(&self.checkpoints, has_header, || checkpoint.clone().verify(network))
    }

    pub fn verify_attestation(
        &self,
        network: &Network,
        attestation: &Attestation,
    ) -> Result<VerifiedAttestation, VerifyError> {
        let is_same = |known: &VerifiedAttestation| known.get_attestation() == attestation;
        find_or_verify(&self.attestations, is_same, || attestation.clone().verify(network))
    }
}

fn find_or_verify<T: Clone>(
    recent: &RwLock<VecDeque<T>>,
    is_same: impl Fn(&T) -> bool,
    verify: impl FnOnce() -> Result<T, VerifyError>,
) -> Result<T, VerifyError> {
    if let Some(known) = recent.read().iter().find(|known| is_same(known)) {
        return Ok(known.clone());
    }
    let verified = verify()?;
    let mut recent = recent.write();
    recent.truncate(CAPACITY - 1);
    recent.push_front(verified.clone());
    Ok(verified)
}
