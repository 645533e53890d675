//! The extents that wait for a repair, and the counts of all damage in a store.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_protocol::LogId;
use qcf_protocol::mixing::Retention;

use crate::layout::EXTENT_RECORD_COUNT;

/// Bounds the list at about 400 kB. A later read or scrub reports a dropped extent again.
const MAX_EXTENT_COUNT: usize = 16_384;

/// One extent of a log: 32 consecutive records, and the tree nodes that are stored with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ExtentId {
    pub log: LogId,
    pub index: u32,
}

/// The damage that a store has found since it was opened. An extent, an owner table, a period file
/// and a copy of the snapshot each count once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DamageCounts {
    /// The extents that are damaged now, and the period files that are missing.
    pub pending: u64,
    pub found: u64,
    pub repaired: u64,
}

#[derive(Default)]
pub(crate) struct DamageList(Mutex<State>);

#[derive(Default)]
struct State {
    extents: BTreeSet<ExtentId>,
    /// The periods whose files were deleted or replaced.
    files: BTreeSet<u32>,
    found_count: u64,
    repaired_count: u64,
}

impl ExtentId {
    /// Returns the position of the extent's first record.
    pub fn get_start(&self) -> u64 {
        u64::from(self.index) * EXTENT_RECORD_COUNT
    }
}

impl DamageList {
    /// Returns whether `extent` is new in the list.
    pub fn insert(&self, extent: ExtentId) -> bool {
        let mut state = self.0.lock();
        let is_new = state.extents.len() < MAX_EXTENT_COUNT && state.extents.insert(extent);
        state.found_count += u64::from(is_new);
        is_new
    }

    pub fn mark_repaired(&self, extent: ExtentId) {
        let mut state = self.0.lock();
        state.repaired_count += u64::from(state.extents.remove(&extent));
    }

    /// Returns whether `period` is new in the list.
    pub fn insert_file(&self, period: u32) -> bool {
        let mut state = self.0.lock();
        let is_new = state.files.insert(period);
        state.found_count += u64::from(is_new);
        is_new
    }

    pub fn mark_file_restored(&self, period: u32) {
        let mut state = self.0.lock();
        state.repaired_count += u64::from(state.files.remove(&period));
    }

    /// Counts damage that was repaired as soon as it was found, without a peer.
    pub fn count_local_repair(&self) {
        let mut state = self.0.lock();
        state.found_count += 1;
        state.repaired_count += 1;
    }

    pub fn remove_deleted_periods(&self, retention: Retention) {
        let mut state = self.0.lock();
        state.files.retain(|&period| !retention.is_deleted(period));
        state.extents.retain(|extent| !retention.is_deleted(extent.log.period));
    }

    pub fn list_extents(&self) -> Vec<ExtentId> {
        self.0.lock().extents.iter().copied().collect()
    }

    pub fn get_counts(&self) -> DamageCounts {
        let state = self.0.lock();
        let pending = (state.extents.len() + state.files.len()) as u64;
        DamageCounts { pending, found: state.found_count, repaired: state.repaired_count }
    }
}
