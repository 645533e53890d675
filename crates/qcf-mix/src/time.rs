//! Agreed time as a mix knows it, and the deadlines of a slot.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{Network, Slot, constants::ANSWER_TRANSFER_DURATION_MS, envelope::MixRejection};

use crate::error::{Result, require};

/// A mix whose latest fresh checkpoint is older makes no offer and takes no batch.
pub(crate) const MAX_CHECKPOINT_AGE_MS: u64 = 30_000;
/// An exit needs this long to retry every record at honest servers. With a single attempt, a lying
/// server could drop one mailbox's records, and the sender's reaction would show the mailbox.
const MIN_RELEASE_DURATION_MS: u64 = 5 * 60_000;

/// What the caller of the entry or the exit knows of the network. Times are Unix milliseconds.
#[derive(Clone)]
pub struct AgreedTime {
    /// It knows the epoch of the checkpoint.
    pub network: Arc<Network>,
    /// The time of the latest fresh checkpoint.
    pub checkpoint_ms: u64,
    /// A checkpoint's time plus the monotonic time since its arrival.
    pub now_ms: u64,
}

impl AgreedTime {
    /// Returns zero if `time_ms` has passed.
    pub(crate) fn get_duration_until(&self, time_ms: u64) -> Duration {
        Duration::from_millis(time_ms.saturating_sub(self.now_ms))
    }

    pub(crate) fn get_checkpoint_age_ms(&self) -> u64 {
        self.now_ms.saturating_sub(self.checkpoint_ms)
    }

    pub(crate) fn require_recent_checkpoint(&self) -> Result<()> {
        require(self.get_checkpoint_age_ms() <= MAX_CHECKPOINT_AGE_MS, MixRejection::NoCheckpoint)
    }

    /// Fails unless a mix may hand out its key for `slot`. No change of the configuration can alter
    /// such a slot.
    pub(crate) fn require_offerable(&self, slot: &Slot) -> Result<()> {
        self.require_recent_checkpoint()?;
        require(self.now_ms < slot.end_ms, MixRejection::Closed)?;
        let horizon_ms = self.network.get_offer_horizon_ms(self.checkpoint_ms);
        require(slot.end_ms <= horizon_ms, MixRejection::UnknownSlot)
    }

    pub(crate) fn get_release_deadline_ms(&self, slot: &Slot) -> u64 {
        slot.get_release_deadline_ms(self.network.get_schedule())
    }

    /// Returns the last time at which the exit takes the batch of `slot`.
    pub(crate) fn get_batch_deadline_ms(&self, slot: &Slot) -> u64 {
        let deadline_ms = self.get_release_deadline_ms(slot);
        deadline_ms - MIN_RELEASE_DURATION_MS.min(deadline_ms.saturating_sub(slot.end_ms) / 3)
    }

    /// Returns when both mixes erase everything of `slot` but the answers at the entry.
    pub(crate) fn get_erasure_time_ms(&self, slot: &Slot) -> u64 {
        self.get_release_deadline_ms(slot) + ANSWER_TRANSFER_DURATION_MS
    }
}
