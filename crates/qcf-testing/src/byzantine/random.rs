//! Draws the attacks of a Byzantine server in a seeded run.

use rand::{RngExt, seq::IndexedRandom};

use super::{
    CostlyResponses, Equivocation, Flood, FloodKind, RandomDelays, Replay, TwinLeader, Violation,
    WithheldVotes,
};
use crate::cluster::Cluster;

impl Cluster {
    /// Gives `server` a random way to lead, to vote and to respond, and sometimes a flood.
    pub fn add_random_attacks(&mut self, server: usize) {
        let victims: Vec<_> = (0..self.servers.len()).filter(|_| self.rng.random()).collect();
        let (is_twin_valid, is_equivocating, is_withholding, has_costly_responses): (
            bool,
            bool,
            bool,
            bool,
        ) = self.rng.random();
        let is_replaying = self.rng.random_ratio(1, 4);
        let is_delaying = self.rng.random_ratio(1, 3);
        let flood = FloodKind::ALL.choose(&mut self.rng).copied().filter(|_| self.rng.random());
        println!(
            "Byzantine server {server}: victims {victims:?}, is_twin_valid {is_twin_valid}, \
             is_equivocating {is_equivocating}, is_withholding {is_withholding}, \
             has_costly_responses {has_costly_responses}, is_replaying {is_replaying}, \
             is_delaying {is_delaying}, flood {flood:?}"
        );
        let leader = TwinLeader::new(victims, move |cluster, mut draft| {
            if is_twin_valid {
                draft.add_submission(cluster.create_submission());
                return draft.build_block();
            }
            let violation = *Violation::ALL.choose(&mut cluster.rng)?;
            let round = draft.get_round();
            let block = violation.create_block(cluster, draft)?;
            // Voters accept these two in some views: at an epoch's end, and once time has passed.
            if !matches!(violation, Violation::RepeatedParent | Violation::TimeAheadOfClocks) {
                cluster.history.invalid_blocks.insert((round, block.header.compute_digest()));
            }
            Some(block)
        });
        self.add_attack(server, leader);
        if is_withholding {
            self.add_attack(server, WithheldVotes::default());
        }
        if is_equivocating {
            self.add_attack(server, Equivocation);
        }
        if has_costly_responses {
            self.add_attack(server, CostlyResponses);
        }
        if is_replaying {
            self.add_attack(server, Replay::default());
        }
        flood.into_iter().for_each(|kind| self.add_attack(server, Flood::new(kind)));
        if is_delaying {
            self.add_attack(server, RandomDelays::default());
        }
    }
}
