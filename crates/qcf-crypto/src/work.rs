//! Proof of work on Argon2id, whose memory use narrows the advantage of special hardware.

use std::{ops::ControlFlow, time::Duration};

use argon2::{Algorithm, Argon2, Block, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest,
    meter::{self, Operation},
};

/// Several easier solutions vary less in total cost than one hard solution.
pub const SOLUTION_COUNT: usize = 4;
const MEMORY_KIB: u32 = 256;

/// Strictly increasing counters, each of which solves the puzzle of one challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Work(pub [u32; SOLUTION_COUNT]);

impl Work {
    /// What `meter` records for a successful [`Self::verify`].
    pub const VERIFICATION_COST: Duration = Operation::Argon2Evaluation.get_cost(SOLUTION_COUNT);

    /// Solves `challenge` in a mean of `difficulty` Argon2id evaluations.
    ///
    /// `poll` runs before each evaluation; the result is `None` once it breaks.
    pub fn solve(
        challenge: &Digest,
        difficulty: u32,
        mut poll: impl FnMut() -> ControlFlow<()>,
    ) -> Option<Self> {
        let mut puzzle = Puzzle::new(challenge, difficulty);
        let solutions = (0..=u32::MAX)
            .take_while(|_| poll().is_continue())
            .filter(|&counter| puzzle.is_solution(counter))
            .take(SOLUTION_COUNT);
        solutions.collect::<Vec<_>>().try_into().ok().map(Self)
    }

    #[must_use]
    pub fn verify(&self, challenge: &Digest, difficulty: u32) -> bool {
        let mut puzzle = Puzzle::new(challenge, difficulty);
        self.0.is_sorted_by(|left, right| left < right)
            && self.0.iter().all(|&counter| puzzle.is_solution(counter))
    }
}

/// Tests counters for one challenge, in memory that it reuses.
pub struct Puzzle<'a> {
    challenge: &'a Digest,
    threshold: u64,
    argon2: Argon2<'static>,
    memory: Vec<Block>,
}

impl<'a> Puzzle<'a> {
    pub fn new(challenge: &'a Digest, difficulty: u32) -> Self {
        let params = Params::new(MEMORY_KIB, 1, 1, Some(8))
            .expect("the constants are valid Argon2 parameters");
        Self {
            challenge,
            threshold: u64::MAX / u64::from(difficulty / SOLUTION_COUNT as u32).max(1),
            memory: vec![Block::default(); params.block_count()],
            argon2: Argon2::new(Algorithm::Argon2id, Version::V0x13, params),
        }
    }

    pub fn is_solution(&mut self, counter: u32) -> bool {
        meter::record(Operation::Argon2Evaluation, 1);
        let mut output = [0; 8];
        self.argon2
            .hash_password_into_with_memory(
                &counter.to_le_bytes(),
                &self.challenge.0,
                &mut output,
                &mut self.memory,
            )
            .expect("the salt, output and memory have valid sizes");
        u64::from_le_bytes(output) <= self.threshold
    }
}
