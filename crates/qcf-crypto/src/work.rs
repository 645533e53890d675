//! Proof of work on Argon2id, whose memory use narrows the advantage of special hardware.

use std::{cell::RefCell, ops::ControlFlow, time::Duration};

use argon2::{Algorithm, Argon2, Block, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest,
    meter::{self, Operation},
};

/// Several easier solutions vary less in total cost than one hard solution.
pub const SOLUTION_COUNT: usize = 4;
const MEMORY_KIB: u32 = 256;

thread_local! {
    /// An allocation for each puzzle would fragment a server's heap: later small allocations pin the
    /// freed blocks.
    static MEMORY: RefCell<Vec<Block>> = RefCell::new(vec![Block::default(); MEMORY_KIB as usize]);
}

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
        let puzzle = Puzzle::new(challenge, difficulty);
        let solutions = (0..=u32::MAX)
            .take_while(|_| poll().is_continue())
            .filter(|&counter| puzzle.is_solution(counter))
            .take(SOLUTION_COUNT);
        solutions.collect::<Vec<_>>().try_into().ok().map(Self)
    }

    #[must_use]
    pub fn verify(&self, challenge: &Digest, difficulty: u32) -> bool {
        let puzzle = Puzzle::new(challenge, difficulty);
        self.0.is_sorted_by(|left, right| left < right)
            && self.0.iter().all(|&counter| puzzle.is_solution(counter))
    }
}

/// Tests counters for one challenge.
pub struct Puzzle<'a> {
    challenge: &'a Digest,
    threshold: u64,
    argon2: Argon2<'static>,
}

impl<'a> Puzzle<'a> {
    pub fn new(challenge: &'a Digest, difficulty: u32) -> Self {
        let params = Params::new(MEMORY_KIB, 1, 1, Some(8))
            .expect("the constants are valid Argon2 parameters");
        Self {
            challenge,
            threshold: u64::MAX / u64::from(difficulty / SOLUTION_COUNT as u32).max(1),
            argon2: Argon2::new(Algorithm::Argon2id, Version::V0x13, params),
        }
    }

    pub fn is_solution(&self, counter: u32) -> bool {
        meter::record(Operation::Argon2Evaluation, 1);
        let mut output = [0; 8];
        let (password, salt) = (counter.to_le_bytes(), &self.challenge.0);
        MEMORY
            .with_borrow_mut(|memory| {
                self.argon2.hash_password_into_with_memory(&password, salt, &mut output, memory)
            })
            .expect("the salt, output and memory have valid sizes");
        u64::from_le_bytes(output) <= self.threshold
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn puzzles_share_the_memory_of_their_thread_without_affecting_each_other() {
        let solve = |byte| Work::solve(&Digest([byte; 32]), 64, || ControlFlow::Continue(()));
        let get_last_block = || MEMORY.with_borrow(|memory| memory[memory.len() - 1]);
        let first_work = solve(1);
        let first_block = get_last_block();
        solve(2);
        assert_ne!(get_last_block().as_ref(), first_block.as_ref());
        assert_eq!(solve(1), first_work);
    }
}
