//! Remembers recently verified checkpoints, so that each certificate costs one pairing check.

use std::collections::VecDeque;

use parking_lot::RwLock;
use qcf_protocol::{Checkpoint, Network, VerifiedCheckpoint, VerifyError};

/// Servers may aggregate different votes for one block, so 40 servers yield up to 40 certificates
/// for each of the few blocks that are current at once.
const CAPACITY: usize = 512;

#[derive(Default)]
pub(super) struct CertificateCache(RwLock<VecDeque<VerifiedCheckpoint>>);

impl CertificateCache {
    pub fn verify(
        &self,
        network: &Network,
        checkpoint: &Checkpoint,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        if let Some(known) = self.0.read().iter().find(|known| known.get_checkpoint() == checkpoint)
        {
            return Ok(known.clone());
        }
        let verified = checkpoint.clone().verify(network)?;
        let mut recent = self.0.write();
        recent.truncate(CAPACITY - 1);
        recent.push_front(verified.clone());
        Ok(verified)
    }
}
