//! How many records a leader proposes: fewer when blocks stop becoming final in time.
//!
//! This is a local choice that no other server checks. Without it a backlog makes a block that is
//! too large to arrive in time, which leaves the same backlog for the next leader.

use qcf_protocol::constants::MAX_BLOCK_RECORD_COUNT;

/// Always allowed: 3,400 records a second at the default block interval.
const MIN_RECORD_LIMIT: usize = 512;
/// A leader proposes while its parent's finalize votes travel, so the committed view is two behind.
pub const USUAL_VIEW_GAP: u64 = 2;

#[derive(Default)]
pub struct Congestion {
    /// The size of the largest recently committed block, which decays with each commit.
    proven_record_count: usize,
}

impl Congestion {
    pub fn record_commit(&mut self, record_count: usize) {
        self.proven_record_count = record_count.max(self.proven_record_count * 7 / 8);
    }

    /// Returns how many records to propose `view_gap` views after the committed one: somewhat more
    /// than the network has just carried, halved for each view that it is late.
    pub fn get_record_limit(&self, view_gap: u64) -> usize {
        let late_view_count =
            view_gap.saturating_sub(USUAL_VIEW_GAP).try_into().unwrap_or(u32::MAX);
        let limit = self.proven_record_count * 5 / 4 + MIN_RECORD_LIMIT;
        limit.unbounded_shr(late_view_count).clamp(MIN_RECORD_LIMIT, MAX_BLOCK_RECORD_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_limit_grows_with_commits_and_halves_with_each_late_view() {
        let mut congestion = Congestion::default();
        for _ in 0..10 {
            congestion.record_commit(congestion.get_record_limit(2));
        }
        assert_eq!(
            [2, 3, 4, 100].map(|gap| congestion.get_record_limit(gap)),
            [8192, 5376, 2688, 512]
        );
    }
}
