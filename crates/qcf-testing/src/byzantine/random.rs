//! Draws the attacks of a Byzantine server in a seeded run.

use rand::{RngExt, seq::IndexedRandom};

use super::{
    CostlyResponses, Equivocation, Flood, FloodKind, RandomDelays, Replay, TwinLeader, Violation,
    WithheldVotes,
    mixing::{
        AuthorFault, DealerFault, FalseLossReports, FaultyAuthor, FaultyCombiner, FaultyDealer,
        FaultyResponder, ResponseFault,
    },
};
use crate::cluster::Cluster;

impl Cluster {
    /// Gives `server` a random way to deal, to shuffle and to answer jobs, and makes it a faulty combiner
    /// that reports false losses.
    pub fn add_random_mixing_attacks(&mut self, server: usize) {
        let rng = &mut self.rng;
        let author_fault = *AuthorFault::ALL.choose(rng).unwrap();
        let response_fault = *ResponseFault::ALL.choose(rng).unwrap();
        // A faulty dealer has no shares, and so cannot be a faulty share provider.
        let dealer_fault = DealerFault::ALL.choose(rng).copied().filter(|_| rng.random());
        println!(
            "Byzantine server {server}: {author_fault:?}, {response_fault:?}, {dealer_fault:?}"
        );
        self.add_attack(server, FaultyAuthor::new(author_fault));
        self.add_attack(server, FaultyCombiner::default());
        self.add_attack(server, FalseLossReports::default());
        self.add_attack(server, FaultyResponder::new(response_fault));
        dealer_fault.into_iter().for_each(|it| self.add_attack(server, FaultyDealer::new(it)));
    }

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
