//! How many records a leader proposes: somewhat more than the voters have recently held in advance,
//! and fewer when blocks stop becoming final in time.
//!
//! This is a local choice that no other server checks. Without it a backlog makes a block that is
//! too large to arrive in time, which leaves the same backlog for the next leader. Records that a
//! voter had to fetch lower the limit, so a server that gossips to the leader alone cannot
//! fill a large block with them.

use qcf_protocol::constants::MAX_BLOCK_RECORD_COUNT;

/// A leader proposes while its parent's finalize votes travel, so the committed view is two behind.
pub const USUAL_VIEW_GAP: u64 = 2;

pub struct BlockSizeLimiter {
    /// Allowed beyond what the voters have held, while no view is late.
    unproven_record_count: usize,
    /// The most records that this server held of a recently committed block, less those that it
    /// fetched. It decays with each commit.
    proven_record_count: usize,
}

impl BlockSizeLimiter {
    pub fn new(unproven_record_count: usize) -> Self {
        Self { unproven_record_count, proven_record_count: 0 }
    }

    /// This server held `held_count` of the `total_count` records of a committed block without
    /// fetching them. A faulty leader chooses both counts for its own block, so one commit raises
    /// the limit no more than an honest leader's can.
    pub fn record_commit(&mut self, total_count: usize, held_count: usize) {
        let held_count = held_count.min(total_count);
        let net_count = (held_count.saturating_sub(total_count - held_count))
            .min(self.get_record_limit(USUAL_VIEW_GAP, 0));
        self.proven_record_count = net_count.max(self.proven_record_count * 7 / 8);
    }

    /// Returns how many records to propose `view_gap` views after the committed one: `min_count` at
    /// least.
    pub fn get_record_limit(&self, view_gap: u64, min_count: usize) -> usize {
        let late_view_count =
            view_gap.saturating_sub(USUAL_VIEW_GAP).try_into().unwrap_or(u32::MAX);
        let limit = self.proven_record_count * 5 / 4 + self.unproven_record_count;
        limit.unbounded_shr(late_view_count).clamp(min_count, MAX_BLOCK_RECORD_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_limit_grows_with_commits_and_halves_with_each_late_view() {
        let mut limiter = BlockSizeLimiter::new(512);
        for _ in 0..10 {
            let record_count = limiter.get_record_limit(2, 512);
            limiter.record_commit(record_count, record_count);
        }
        assert_eq!(
            [2, 3, 4, 100].map(|gap| limiter.get_record_limit(gap, 512)),
            [8192, 5376, 2688, 512]
        );
    }

    #[test]
    fn one_block_of_a_faulty_leader_raises_the_limit_by_one_step_at_most() {
        for (total_count, expected) in [(0, 512), (MAX_BLOCK_RECORD_COUNT, 640 + 512)] {
            let mut limiter = BlockSizeLimiter::new(512);
            limiter.record_commit(total_count, MAX_BLOCK_RECORD_COUNT);
            assert_eq!(limiter.get_record_limit(2, 512), expected);
        }
    }

    #[test]
    fn blocks_stay_small_while_a_third_of_their_records_are_fetched() {
        let mut limiter = BlockSizeLimiter::new(512);
        for _ in 0..100 {
            let record_count = limiter.get_record_limit(2, 512);
            limiter.record_commit(record_count, record_count * 2 / 3);
        }
        assert!(limiter.get_record_limit(2, 512) < 2 * 512);
    }
}
