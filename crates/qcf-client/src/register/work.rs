//! The proof of work that pays for the challenge mails.

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use qcf_crypto::Digest;
use qcf_protocol::{
    Network,
    registration::{ChallengeWork, Claim},
};

use crate::core::solve_work;

/// A puzzle that is solved from the first wait for it until it is dropped.
pub(super) struct WorkSolver {
    puzzle: Digest,
    difficulty: u32,
    solution: Shared<BoxFuture<'static, Option<ChallengeWork>>>,
}

impl WorkSolver {
    pub fn new(network: &Network, claim: &Claim, time_s: u32) -> Self {
        let puzzle = claim.compute_work_challenge(network, time_s);
        let difficulty = network.get_config().parameters.challenge_difficulty;
        let solution = solve_work(puzzle, difficulty)
            .map(move |work| work.map(|work| ChallengeWork { time_s, work }));
        Self { puzzle, difficulty, solution: solution.boxed().shared() }
    }

    pub fn has_same_puzzle(&self, other: &Self) -> bool {
        (self.puzzle, self.difficulty) == (other.puzzle, other.difficulty)
    }

    /// Returns `None` only while the runtime shuts down. Cancelling the wait loses no progress.
    pub async fn wait_for_solution(&self) -> Option<ChallengeWork> {
        self.solution.clone().await
    }
}
