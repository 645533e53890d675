//! Counts the CPU time of costly operations at fixed prices, for each thread.
//!
//! The total depends only on the operations, never on the machine or its load, so a simulation can
//! charge it and still replay a seed. The primitives record themselves, so no caller can omit one.

use std::{cell::Cell, time::Duration};

/// In picoseconds.
const NS: u64 = 1000;
const US: u64 = 1000 * NS;

thread_local! {
    static TOTAL_PS: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// One SHA-256 compression.
    HashBlock,
    /// One byte of a message that is encoded or decoded.
    CodecByte,
    /// One byte of an address that is canonicalized, which includes IDNA.
    AddressByte,
    Argon2Evaluation,
    Ed25519Decoding,
    Ed25519Signature,
    Ed25519Verification,
    G1Decompression,
    G1SubgroupCheck,
    /// A decompression with its subgroup check.
    G2Decoding,
    G2Addition,
    BlsSignature,
    /// Hashing the message to the curve, and the pairing check.
    BlsVerification,
    /// Compressing or decompressing one ristretto255 point.
    RistrettoCoding,
    /// The doublings of one multiscalar multiplication on ristretto255, without its terms.
    RistrettoMultiplication,
    /// One term of such a multiplication.
    RistrettoTerm,
}

impl Operation {
    /// Returns what [`record`] adds for `count` operations.
    pub const fn get_cost(self, count: usize) -> Duration {
        Duration::from_nanos(self.get_cost_ps().saturating_mul(count as u64) / NS)
    }

    /// Returns the time on one hardware thread of a busy AMD EPYC, in picoseconds. The example
    /// `operation_costs` of `qcf-protocol` measures it.
    const fn get_cost_ps(self) -> u64 {
        match self {
            Self::HashBlock => 55 * NS,
            Self::CodecByte => 170,
            Self::AddressByte => 80 * NS,
            Self::Argon2Evaluation => 75 * US,
            Self::Ed25519Decoding => 7 * US,
            Self::Ed25519Signature => 28 * US,
            Self::Ed25519Verification => 62 * US,
            Self::G1Decompression => 19 * US,
            Self::G1SubgroupCheck => 58 * US,
            Self::G2Decoding => 110 * US,
            Self::G2Addition => 3 * US,
            Self::BlsSignature => 205 * US,
            Self::BlsVerification => 1400 * US,
            Self::RistrettoCoding => 6 * US,
            Self::RistrettoMultiplication => 32 * US,
            Self::RistrettoTerm => 7 * US,
        }
    }
}

/// Adds `count` times the cost of `operation` to this thread's total.
pub fn record(operation: Operation, count: usize) {
    add_picoseconds(operation.get_cost_ps().wrapping_mul(count as u64));
}

/// Adds the cost of work that calls no primitive, such as a scan of a table.
pub fn add(cost: Duration) {
    add_picoseconds((cost.as_nanos() as u64).wrapping_mul(NS));
}

/// Reads the cost of the operations that its thread has run since its start.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    start_ps: u64,
}

impl Meter {
    pub fn start() -> Self {
        Self { start_ps: TOTAL_PS.get() }
    }

    /// The result is meaningful only on the thread that called [`Self::start`].
    pub fn get_cost(&self) -> Duration {
        Duration::from_nanos(TOTAL_PS.get().wrapping_sub(self.start_ps) / NS)
    }
}

/// Returns the result of `operation` and its cost. Calls may nest.
pub fn measure<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let meter = Meter::start();
    let result = operation();
    (result, meter.get_cost())
}

fn add_picoseconds(cost_ps: u64) {
    TOTAL_PS.set(TOTAL_PS.get().wrapping_add(cost_ps));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digest, work::Work};

    #[test]
    fn an_inner_measurement_hides_no_cost_from_an_outer_one() {
        let declared_cost = Duration::from_micros(3);
        let ((is_valid, inner_cost), outer_cost) = measure(|| {
            add(declared_cost);
            measure(|| Work([0, 1, 2, 3]).verify(&Digest([0; 32]), 1))
        });
        assert!(is_valid);
        assert_eq!(inner_cost, Operation::Argon2Evaluation.get_cost(4));
        assert_eq!(outer_cost, inner_cost + declared_cost);
    }
}
