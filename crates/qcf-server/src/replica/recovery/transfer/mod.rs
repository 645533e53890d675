//! Decides when fetching blocks is not enough, so that the logs are copied from the peers instead.

mod download;
mod window;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use qcf_protocol::Checkpoint;

use self::download::Progress;
pub use self::{
    download::{Download, Transferred},
    window::{MAX_BATCH_PAGE_COUNT, MAX_BATCH_RECORD_COUNT},
};
use crate::ledger::Summary;
use crate::replica::{
    consensus::{chain::RETAINED_BLOCK_COUNT, finalizer::STALL_DURATION},
    time::Time,
};

/// A server further behind transfers the state, since its peers are about to drop the blocks.
pub const MAX_FETCHED_BLOCK_COUNT: u64 = RETAINED_BLOCK_COUNT * 2 / 3;
/// The peer that showed `known_height` may be this many blocks ahead of the others.
const HEIGHT_TOLERANCE: u64 = 8;

#[derive(Default)]
pub struct StateTransfer {
    /// The height of the latest verified checkpoint that a peer has shown.
    known_height: u64,
    /// The committed height at the last poll.
    committed_height: u64,
    /// When the committed height last grew or was at `known_height`, or a transfer ended.
    progress_ms: u64,
    is_running: bool,
    /// The arguments of the last [`Self::record_sources`].
    sources: (u64, bool),
    /// The state of this server's snapshot, while damage keeps it from being read. Transfers then
    /// follow each other without a pause, so that no earlier state is ever committed or served.
    stored_summary: Option<Arc<Summary>>,
    /// Of the running transfer, or zero.
    progress: Arc<Progress>,
}

pub struct TransferConditions {
    pub committed_height: u64,
    pub is_in_latest_epoch: bool,
    /// Whether some peer is connected, and the committer has capacity for the result.
    pub can_start: bool,
}

/// Asks for a [`Download`], which must end in one call of [`StateTransfer::finish_transfer`].
#[derive(Debug, PartialEq, Eq)]
pub struct StartTransfer {
    pub min_height: u64,
}

impl StateTransfer {
    pub fn new(stored_summary: Option<Arc<Summary>>) -> Self {
        let known_height = stored_summary.as_ref().map_or(0, |s| s.checkpoint.header.height);
        Self { known_height, stored_summary, ..Self::default() }
    }

    pub fn get_stored_summary(&self) -> Option<&Arc<Summary>> {
        self.stored_summary.as_ref()
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns whether a transfer runs and has found a peer's state to copy.
    pub fn is_copying(&self) -> bool {
        self.progress.has_summary.load(Relaxed)
    }

    /// Ends the search of a running transfer if the next one would know more: a new `epoch`, or more than
    /// f connected peers, of which one is honest. A query to a peer without a connection is lost.
    pub fn record_sources(&mut self, epoch: u64, has_honest_peer: bool) {
        let previous = std::mem::replace(&mut self.sources, (epoch, has_honest_peer));
        if self.sources > previous && self.is_running {
            self.progress.search_restart.notify_one();
        }
    }

    /// Returns the counters for the [`Download`] that was just requested.
    pub fn get_progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// Returns the copied and the total records of the running transfer.
    pub fn get_record_counts(&self) -> (u64, u64) {
        let Progress { copied_record_count, total_record_count, .. } = &*self.progress;
        (copied_record_count.load(Relaxed), total_record_count.load(Relaxed))
    }

    /// Returns the verified checkpoint that the running transfer copies, once.
    pub fn take_checkpoint(&self) -> Option<Checkpoint> {
        self.progress.checkpoint.lock().take()
    }

    pub fn get_known_height(&self) -> u64 {
        self.known_height
    }

    /// `height` is that of a verified checkpoint.
    pub fn record_checkpoint(&mut self, height: u64) {
        self.known_height = self.known_height.max(height);
    }

    pub fn poll_transfer(
        &mut self,
        conditions: TransferConditions,
        time: &Time,
    ) -> Option<StartTransfer> {
        let TransferConditions { committed_height, is_in_latest_epoch, can_start } = conditions;
        assert!(committed_height >= self.committed_height, "the committed height decreased");
        let gap = self.known_height.saturating_sub(committed_height);
        if gap == 0 || committed_height > self.committed_height {
            self.progress_ms = time.now_ms;
        }
        self.committed_height = committed_height;
        let is_stalled = self.progress_ms < time.subtract(STALL_DURATION);
        let is_needed = gap > MAX_FETCHED_BLOCK_COUNT || is_stalled || !is_in_latest_epoch;
        let stored_height = self.stored_summary.as_ref().map_or(0, |s| s.checkpoint.header.height);
        let is_restoring = committed_height < stored_height;
        self.stored_summary.take_if(|_| !is_restoring);
        if self.is_running || !(is_restoring || (is_needed && can_start)) {
            return None;
        }
        self.is_running = true;
        let min_height = self.known_height.saturating_sub(HEIGHT_TOLERANCE);
        Some(StartTransfer { min_height: min_height.max(committed_height + 1).max(stored_height) })
    }

    pub fn finish_transfer(&mut self, time: &Time) {
        assert!(self.is_running, "a transfer finished that was not started");
        self.is_running = false;
        self.progress = Arc::default();
        self.progress_ms = time.now_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::Fixture;

    fn create_conditions(committed_height: u64) -> TransferConditions {
        TransferConditions { committed_height, is_in_latest_epoch: true, can_start: true }
    }

    #[test]
    fn a_large_gap_starts_one_transfer_at_a_time() {
        let (time, mut transfer) = (Fixture::new(4).time, StateTransfer::default());
        transfer.record_checkpoint(100);
        let blocked = TransferConditions { can_start: false, ..create_conditions(1) };
        assert_eq!(transfer.poll_transfer(blocked, &time), None);
        let expected = Some(StartTransfer { min_height: 100 - HEIGHT_TOLERANCE });
        assert_eq!(transfer.poll_transfer(create_conditions(1), &time), expected);
        assert_eq!(transfer.poll_transfer(create_conditions(1), &time), None);
        transfer.finish_transfer(&time);
        assert_eq!(transfer.poll_transfer(create_conditions(1), &time), expected);
    }

    #[test]
    fn a_small_gap_starts_a_transfer_only_when_fetching_blocks_makes_no_progress() {
        let (mut fixture, mut transfer) = (Fixture::new(4), StateTransfer::default());
        transfer.record_checkpoint(10);
        for height in 1..=5 {
            fixture.advance_time(900);
            assert_eq!(transfer.poll_transfer(create_conditions(height), &fixture.time), None);
        }
        fixture.advance_time(1001);
        let action = transfer.poll_transfer(create_conditions(5), &fixture.time);
        assert_eq!(action, Some(StartTransfer { min_height: 6 }));
    }

    #[test]
    fn a_state_of_an_earlier_epoch_starts_a_transfer_without_a_known_gap() {
        let conditions = TransferConditions { is_in_latest_epoch: false, ..create_conditions(0) };
        let action = StateTransfer::default().poll_transfer(conditions, &Fixture::new(4).time);
        assert_eq!(action, Some(StartTransfer { min_height: 1 }));
    }
}
