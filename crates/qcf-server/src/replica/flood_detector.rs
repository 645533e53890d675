//! Finds the peers that were blocked or whose gossip mostly never enters a block, so that a leader leaves their records
//! out. Each voter holds another part of such a flood, and would have to fetch the rest within the
//! view.
//!
//! This is a local choice, and no proof of a fault. A client of such a peer retries elsewhere, and
//! at most f peers are left out, so a wrong verdict costs no more than one more faulty gateway.

use std::{cmp::Reverse, collections::BTreeMap};

use qcf_consensus::{BLOCK_DURATION, PeerKey};

use super::{
    admission::{Budget, Rate},
    time::Time,
};

/// In records. An honest server wastes only those that it took at the same time as other servers
/// did, for an allowance that covered one of them.
const WASTE_RATE: Rate = Rate { amount_per_s: 100, burst: 256 };
/// A peer that stops flooding is left out for 30 s more at most.
const MAX_DEBT: u64 = WASTE_RATE.burst + 30 * WASTE_RATE.amount_per_s;

#[derive(Default)]
pub struct FloodDetector {
    budgets: BTreeMap<PeerKey, Budget>,
    flooders: Vec<PeerKey>,
}

impl FloodDetector {
    /// A record of `peer` was evicted although blocks were committed, or exceeded what an honest
    /// server has waiting.
    pub fn record_waste(&mut self, peer: PeerKey, time: &Time) {
        let budget = self.budgets.entry(peer).or_default();
        if budget.get_debt(WASTE_RATE, time.now_ms) < MAX_DEBT {
            budget.charge(WASTE_RATE, 1, time.now_ms);
        }
    }

    /// `peer` was blocked, so it is faulty. It is left out until well after its block has ended.
    pub fn record_block(&mut self, peer: PeerKey, time: &Time) {
        let mut budget = Budget::default();
        let block_debt = BLOCK_DURATION.as_secs() * WASTE_RATE.amount_per_s;
        budget.charge(WASTE_RATE, MAX_DEBT + block_debt, time.now_ms);
        self.budgets.insert(peer, budget);
    }

    /// `peer` has sent more work than its budget verifies, so each voter dropped another part.
    pub fn record_max_waste(&mut self, peer: PeerKey, time: &Time) {
        let budget = self.budgets.entry(peer).or_default();
        let debt = budget.get_debt(WASTE_RATE, time.now_ms);
        budget.charge(WASTE_RATE, MAX_DEBT.saturating_sub(debt), time.now_ms);
    }

    /// Selects the peers that have exceeded [`WASTE_RATE`] the most, `fault_limit` at most.
    pub fn update_flooders(&mut self, fault_limit: usize, time: &Time) {
        let get_debt = |budget: &Budget| budget.get_debt(WASTE_RATE, time.now_ms);
        self.budgets.retain(|_, budget| get_debt(budget) > 0);
        let mut debts: Vec<_> = (self.budgets.iter())
            .map(|(&peer, budget)| (Reverse(get_debt(budget)), peer))
            .filter(|(debt, _)| debt.0 > WASTE_RATE.burst)
            .collect();
        debts.sort_unstable();
        self.flooders = debts.into_iter().take(fault_limit).map(|(_, peer)| peer).collect();
    }

    pub fn is_flooder(&self, peer: &PeerKey) -> bool {
        self.flooders.contains(peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::Fixture;

    #[test]
    fn the_f_most_wasteful_peers_are_left_out_for_a_bounded_time() {
        let (mut fixture, mut detector) = (Fixture::new(7), FloodDetector::default());
        for (index, waste_count) in [(1, 256), (2, 1000), (3, 2000), (4, 100_000)] {
            (0..waste_count)
                .for_each(|_| detector.record_waste(fixture.get_key(index), &fixture.time));
        }
        let mut list_flooders = |delay_ms, fault_limit| {
            fixture.advance_time(delay_ms);
            detector.update_flooders(fault_limit, &fixture.time);
            Vec::from_iter((1..7).filter(|&index| detector.is_flooder(&fixture.get_key(index))))
        };
        assert_eq!(list_flooders(0, 6), [2, 3, 4]);
        assert_eq!(list_flooders(0, 2), [3, 4]);
        assert_eq!(list_flooders(29_000, 2), [4]);
        assert_eq!(list_flooders(1000, 2), [0; 0]);
    }
}
