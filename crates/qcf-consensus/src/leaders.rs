//! Who proposes in each view, and how a server that wastes its turn loses the next ones.
//!
//! The penalties follow from the finalized chain alone: a view counts against its leader only if
//! the chain skips it. While honest servers reach each other within `round_trip_ms`, the timeouts
//! cover every delay that Byzantine servers can add (`docs/development/architecture.md`), so an honest leader's view is not
//! skipped. On a slower network it may be, so at most f servers are ever excluded. Servers that
//! disagree on a leader lose that view and nothing else.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{Digest, ServerIndex, roster::get_fault_limit};

/// A penalty starts this many views after the block that records it, when every server has
/// finalized that block.
const ACTIVATION_DELAY_VIEWS: u64 = 4;
/// The first penalty lasts about 50 s at 40 servers; each further one lasts four times as long.
const FIRST_PENALTY_ROTATIONS: u64 = 8;
const MAX_STRIKE_COUNT: u8 = 5;

/// The part of the agreed state that shapes the schedule. It starts empty in each epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Penalties(BTreeMap<ServerIndex, Penalty>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Penalty {
    strike_count: u8,
    start_view: u64,
    end_view: u64,
}

/// The leader order of one epoch.
#[derive(Clone, Copy, Debug)]
pub struct LeaderSchedule {
    /// The digest of the epoch's configuration.
    pub seed: Digest,
    pub server_count: usize,
}

impl LeaderSchedule {
    /// Every server leads once in each rotation, in an order that changes with each rotation. A
    /// server without a penalty takes the turn of one that has a penalty.
    pub fn get_leader(&self, penalties: &Penalties, view: u64) -> ServerIndex {
        let (rotation, slot) = (view / self.server_count as u64, view as usize % self.server_count);
        let servers = 0..self.server_count as ServerIndex;
        let mut order: Vec<_> = servers
            .clone()
            .map(|server| (self.draw("qcf-v1-leader", rotation, server), server))
            .collect();
        let (_, scheduled) = *order.select_nth_unstable(slot).1;
        if !penalties.excludes(scheduled, view) {
            return scheduled;
        }
        let eligible = servers.filter(|&server| !penalties.excludes(server, view));
        eligible
            .min_by_key(|&server| self.draw("qcf-v1-substitute", view, server))
            .unwrap_or(scheduled)
    }

    /// Returns the penalties after a block in `view` whose parent is in `parent_view`.
    pub fn record_block(&self, penalties: &Penalties, parent_view: u64, view: u64) -> Penalties {
        let mut next = penalties.clone();
        if let Some(penalty) = next.0.get_mut(&self.get_leader(penalties, view)) {
            penalty.strike_count = penalty.strike_count.saturating_sub(1);
        }
        let start_view = view + ACTIVATION_DELAY_VIEWS;
        for skipped_view in
            (parent_view + 1).max(view.saturating_sub(self.server_count as u64))..view
        {
            let penalty = next.0.entry(self.get_leader(penalties, skipped_view)).or_default();
            if penalty.end_view <= skipped_view {
                let rotation_count = FIRST_PENALTY_ROTATIONS << (2 * penalty.strike_count);
                let end_view = start_view + rotation_count * self.server_count as u64;
                *penalty = Penalty {
                    strike_count: (penalty.strike_count + 1).min(MAX_STRIKE_COUNT),
                    start_view,
                    end_view,
                };
            }
        }
        // At most f servers are excluded, so most leaders are honest whoever was penalized. Beyond
        // f, some of them work, most likely those that failed longest ago.
        let mut active: Vec<_> =
            next.0.values_mut().filter(|penalty| penalty.end_view > start_view).collect();
        active.sort_by_key(|penalty| std::cmp::Reverse(penalty.start_view));
        active
            .into_iter()
            .skip(get_fault_limit(self.server_count))
            .for_each(|penalty| penalty.end_view = start_view);
        next
    }

    fn draw(&self, label: &str, counter: u64, server: ServerIndex) -> Digest {
        hash_labeled(label, &(self.seed, counter, server))
    }
}

impl Penalties {
    pub fn excludes(&self, server: ServerIndex, view: u64) -> bool {
        self.0
            .get(&server)
            .is_some_and(|penalty| (penalty.start_view..penalty.end_view).contains(&view))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SCHEDULE: LeaderSchedule = LeaderSchedule { seed: Digest([7; 32]), server_count: 40 };

    /// Runs `view_count` views in which `is_skipped` decides by leader, and calls `inspect` before
    /// each.
    fn run_views(
        view_count: u64,
        is_skipped: impl Fn(ServerIndex, u64) -> bool,
        mut inspect: impl FnMut(&Penalties, u64),
    ) {
        let (mut penalties, mut parent_view) = (Penalties::default(), 0);
        for view in 1..=view_count {
            inspect(&penalties, view);
            if !is_skipped(SCHEDULE.get_leader(&penalties, view), view) {
                penalties = SCHEDULE.record_block(&penalties, parent_view, view);
                parent_view = view;
            }
        }
    }

    #[test]
    fn every_server_leads_once_in_a_rotation() {
        let leaders: BTreeSet<_> =
            (40..80).map(|view| SCHEDULE.get_leader(&Penalties::default(), view)).collect();
        assert_eq!(leaders.len(), 40);
    }

    #[test]
    fn silent_servers_lose_their_turns_and_no_other_server_does() {
        let mut wasted_count = 0;
        run_views(
            4000,
            |leader, _| leader < 13,
            |penalties, view| {
                wasted_count += usize::from(SCHEDULE.get_leader(penalties, view) < 13);
                assert!((13..40).all(|server| !penalties.excludes(server, view)));
            },
        );
        // Without penalties, 1,300 of the 4,000 views are wasted.
        assert!((13..=60).contains(&wasted_count), "{wasted_count} views were wasted");
    }

    #[test]
    fn old_penalties_are_evicted_for_servers_that_fail_later() {
        const CHANGE_VIEW: u64 = 600;
        let is_down = |server, view| server / 13 == ServerIndex::from(view >= CHANGE_VIEW);
        run_views(CHANGE_VIEW + 200, is_down, |penalties, view| {
            if view > CHANGE_VIEW + 50 {
                assert!((13..26).all(|server| penalties.excludes(server, view)), "view {view}");
            }
        });
    }

    #[test]
    fn at_most_f_servers_are_excluded() {
        let mut highest_count = 0;
        run_views(
            2000,
            |_, view| view % 3 != 0,
            |penalties, view| {
                highest_count = highest_count
                    .max((0..40).filter(|&server| penalties.excludes(server, view)).count());
            },
        );
        assert_eq!(highest_count, 13);
    }
}
