//! Remembers which recent blocks are final, so that the notices of one block cost one pairing
//! check.

use std::collections::VecDeque;

use parking_lot::Mutex;
use qcf_protocol::{Checkpoint, Network, VerifiedCheckpoint, VerifyError};

/// About ten seconds of blocks. A client asks for shares one round trip after its receipt.
const CAPACITY: usize = 64;

/// Holds public checkpoints only, and nothing of the requests that showed them.
#[derive(Default)]
pub(super) struct CheckpointCache(Mutex<VecDeque<VerifiedCheckpoint>>);

impl CheckpointCache {
    /// Returns a verified checkpoint with the header of `checkpoint`. It may have another
    /// certificate, since each server aggregates the votes that reached it first.
    pub fn verify_header(
        &self,
        network: &Network,
        checkpoint: &Checkpoint,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        let has_header = |known: &&VerifiedCheckpoint| *known.get_header() == checkpoint.header;
        if let Some(known) = self.0.lock().iter().find(has_header) {
            return Ok(known.clone());
        }
        let verified = checkpoint.clone().verify(network)?;
        let mut recent = self.0.lock();
        recent.truncate(CAPACITY - 1);
        recent.push_front(verified.clone());
        Ok(verified)
    }
}
