//! The two ways in which bytes from another party can be wrong.

use std::ops::RangeInclusive;

use qcf_crypto::CryptoError;

use crate::{ChangeError, SlotError};

/// Bytes or text that do not follow a format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{size} bytes exceed the limit of {limit} bytes")]
    TooLarge { size: usize, limit: usize },
    #[error("format version {0} is not supported by this release")]
    UnsupportedVersion(u32),
    #[error("malformed encoding: {0}")]
    Malformed(String),
}

/// A well-formed value that breaks a rule of the protocol. Whoever supplied it is at fault.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// Not a fault by itself: the verifier may lack transitions, which a relay supplies.
    #[error("epoch {0} is later than every known configuration")]
    UnknownEpoch(u64),
    #[error("{count} distinct valid signers are fewer than the {required} required")]
    TooFewSigners { count: usize, required: usize },
    #[error("{0}")]
    Crypto(#[from] CryptoError),
    #[error("{0}")]
    Change(#[from] ChangeError),
    #[error("{0}")]
    Slot(#[from] SlotError),
    #[error("{name} is {value}, and must be from {min} to {max}")]
    OutOfRange { name: &'static str, value: u64, min: u64, max: u64 },
    #[error("Merkle proof does not lead to the expected root")]
    InvalidProof,
    #[error("{0}")]
    Invalid(&'static str),
}

/// Returns [`VerifyError::Invalid`] with `reason` unless `condition` holds.
pub fn require(condition: bool, reason: &'static str) -> Result<(), VerifyError> {
    if condition { Ok(()) } else { Err(VerifyError::Invalid(reason)) }
}

/// Returns [`VerifyError::OutOfRange`] unless `range` contains `value`.
pub fn require_range(
    name: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), VerifyError> {
    let (min, max) = (*range.start(), *range.end());
    if range.contains(&value) {
        Ok(())
    } else {
        Err(VerifyError::OutOfRange { name, value, min, max })
    }
}
