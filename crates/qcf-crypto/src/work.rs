//! Proof of work on Argon2id, whose memory use narrows the advantage of special hardware.

use std::{cell::RefCell, ops::ControlFlow, time::Duration};

use argon2_rust::{
    Algorithm, Argon2, Hasher, Params, Version,
    params::{Memory, TagLen},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest,
    meter::{self, Operation},
};

/// Several easier solutions vary less in total cost than one hard solution.
pub const SOLUTION_COUNT: usize = 4;
const MEMORY_KIB: u64 = 256;

thread_local! {
    /// It keeps its memory. An allocation for each puzzle would fragment a server's heap: later small
    /// allocations pin the freed blocks.
    static HASHER: RefCell<Hasher> = RefCell::new(create_hasher());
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

    /// Returns the hash of the first counter as a fraction of the largest that solves the puzzle. For
    /// valid work it is uniform from 0 to 1, and another draw costs another solution.
    pub fn compute_rank(&self, challenge: &Digest, difficulty: u32) -> f64 {
        let hash = u64::from_le_bytes(hash_counter(challenge, self.0[0]));
        hash as f64 / Puzzle::new(challenge, difficulty).threshold as f64
    }
}

/// Tests counters for one challenge.
pub struct Puzzle<'a> {
    challenge: &'a Digest,
    threshold: u64,
}

impl<'a> Puzzle<'a> {
    pub fn new(challenge: &'a Digest, difficulty: u32) -> Self {
        Self {
            challenge,
            threshold: u64::MAX / u64::from(difficulty / SOLUTION_COUNT as u32).max(1),
        }
    }

    pub fn is_solution(&self, counter: u32) -> bool {
        u64::from_le_bytes(hash_counter(self.challenge, counter)) <= self.threshold
    }
}

fn hash_counter(challenge: &Digest, counter: u32) -> [u8; 8] {
    meter::record(Operation::Argon2Evaluation, 1);
    let (password, mut output) = (counter.to_le_bytes(), [0; 8]);
    HASHER
        .with_borrow_mut(|hasher| hasher.hash_into(&password, &challenge.0, &mut output))
        .expect("the salt and the output have valid sizes");
    output
}

/// This library has vector code, and takes half the time of the one that derives keys from passphrases. No
/// secret reaches it. See journal/decisions/argon2-library.md.
fn create_hasher() -> Hasher {
    let builder = Params::builder().memory(Memory::kib(MEMORY_KIB)).passes(1).lanes(1);
    let params = builder.tag_len(TagLen::bytes(8)).build();
    let params = params.expect("the constants are valid Argon2 parameters");
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params).hasher()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn hashes_in_reused_memory_equal_those_of_another_library() {
        let params = argon2::Params::new(256, 1, 1, Some(8)).unwrap();
        let reference =
            argon2::Argon2::new(argon2::Algorithm::Argon2id, argon2::Version::V0x13, params);
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let (challenge, counter, mut expected) = (Digest(rng.random()), rng.random(), [0; 8]);
            let password = u32::to_le_bytes(counter);
            reference.hash_password_into(&password, &challenge.0, &mut expected).unwrap();
            assert_eq!(hash_counter(&challenge, counter), expected);
        }
        assert_eq!(HASHER.with_borrow(Hasher::reserved_blocks), 256);
    }
}
