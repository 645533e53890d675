//! What a server does when blocks stop becoming final in time: smaller blocks, then longer timeouts.
//!
//! Both are local choices that no other server checks. Without them a backlog makes a block that is
//! too large to arrive in time, which leaves the same backlog for the next leader.

use qcf_protocol::constants::MAX_BLOCK_RECORD_COUNT;

/// Always allowed: 3,400 records a second at the default block interval.
const MIN_RECORD_LIMIT: usize = 512;
/// A leader proposes while its parent's finalize votes travel, so the committed view is two behind.
const USUAL_VIEW_GAP: u64 = 2;
const MAX_TIMEOUT_FACTOR: u32 = 16;
/// The commits after which longer timeouts are halved again.
const RECOVERY_COMMIT_COUNT: u32 = 256;

pub struct Congestion {
    /// The size of the largest recently committed block, which decays with each commit.
    proven_record_count: usize,
    timeout_factor: u32,
    /// The commits since `timeout_factor` changed, and the view in which it did.
    commit_count: u32,
    change_view: u64,
}

impl Default for Congestion {
    fn default() -> Self {
        Self { proven_record_count: 0, timeout_factor: 1, commit_count: 0, change_view: 0 }
    }
}

impl Congestion {
    pub fn record_commit(&mut self, record_count: usize) {
        self.proven_record_count = record_count.max(self.proven_record_count * 7 / 8);
        self.commit_count = self.commit_count.saturating_add(1);
    }

    /// Returns how many records to propose `view_gap` views after the committed one: somewhat more than
    /// the network has just carried, halved for each view that it is late.
    pub fn get_record_limit(&self, view_gap: u64) -> usize {
        let late_view_count =
            view_gap.saturating_sub(USUAL_VIEW_GAP).try_into().unwrap_or(u32::MAX);
        let limit = self.proven_record_count * 5 / 4 + MIN_RECORD_LIMIT;
        limit.unbounded_shr(late_view_count).clamp(MIN_RECORD_LIMIT, MAX_BLOCK_RECORD_COUNT)
    }

    pub fn get_timeout_factor(&self) -> u32 {
        self.timeout_factor
    }

    /// Doubles the timeouts once more views in a row have failed than `fault_limit` leaders explain, and
    /// halves them after a long run of commits. Returns whether they changed.
    pub fn adjust_timeouts(&mut self, view: u64, committed_view: u64, fault_limit: usize) -> bool {
        let failed_view_count = view.saturating_sub(committed_view.max(self.change_view));
        // The order is reshuffled, so the faulty leaders can end one rotation and start the next.
        let factor = if failed_view_count > 2 * fault_limit as u64 + 2 * USUAL_VIEW_GAP {
            (2 * self.timeout_factor).min(MAX_TIMEOUT_FACTOR)
        } else if self.commit_count >= RECOVERY_COMMIT_COUNT {
            self.timeout_factor.div_ceil(2)
        } else {
            return false;
        };
        (self.commit_count, self.change_view) = (0, view);
        std::mem::replace(&mut self.timeout_factor, factor) != factor
    }

    /// Views restart at 1 in each epoch.
    pub fn enter_epoch(&mut self) {
        self.change_view = 0;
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

    #[test]
    fn timeouts_grow_only_beyond_what_faulty_leaders_explain_and_shrink_again() {
        let mut congestion = Congestion::default();
        assert!(!congestion.adjust_timeouts(128, 100, 13));
        assert!(congestion.adjust_timeouts(131, 100, 13));
        assert!(!congestion.adjust_timeouts(132, 100, 13));
        assert_eq!(congestion.get_timeout_factor(), 2);
        (0..RECOVERY_COMMIT_COUNT).for_each(|_| congestion.record_commit(0));
        assert!(congestion.adjust_timeouts(400, 398, 13));
        assert_eq!(congestion.get_timeout_factor(), 1);
    }
}
