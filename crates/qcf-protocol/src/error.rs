//! The two ways in which bytes from another party can be wrong.

use std::{collections::HashSet, hash::Hash, ops::RangeInclusive};

use qcf_crypto::CryptoError;

pub use crate::field::Field;
use crate::{ChangeError, Digest, ServerIndex, SlotError, mixing::MixingError};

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
///
/// A variant carries the values that broke the rule, except user data: no address, mailbox, record or
/// position in a log.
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
    #[error("{0}")]
    Stream(#[from] StreamError),
    #[error("{0}")]
    Mixing(#[from] MixingError),
    #[error("{0}")]
    MixingProof(#[from] qcf_mixnet::MixnetError),

    // Rules for one field.
    #[error("{field} is {actual}, and must be {expected}")]
    Mismatch { field: Field, actual: u64, expected: u64 },
    #[error("{field} is {actual}, and must be {expected}")]
    DigestMismatch { field: Field, actual: Digest, expected: Digest },
    #[error("{field} is {value}, and must be {}", describe_range(*.min, *.max))]
    OutOfRange { field: Field, value: u64, min: u64, max: u64 },
    #[error("{field} is {value}, and must exceed the previous one, {previous}")]
    NotIncreasing { field: Field, value: u64, previous: u64 },
    #[error("{0} appears twice")]
    Duplicate(Field),
    #[error("{field} needs 1 to 64 bytes without control characters, and has {size} bytes")]
    InvalidName { field: Field, size: usize },
    #[error("{field} must have the form HOST:PORT, and is {address:?}")]
    InvalidEndpoint { field: Field, address: String },
    #[error("a relay address must have the form HOST:PORT or https://HOST/PATH, and is {0:?}")]
    InvalidRelayAddress(String),
    #[error("the encoding of the {0:?} is malformed")]
    Malformed(Encoding),

    // Configurations.
    #[error("it belongs to another network, {actual}, and not to {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error("server {index} is not in the roster of {server_count} servers")]
    UnknownServer { index: ServerIndex, server_count: usize },
    #[error("the ownership certificate names the unknown roster version {roster_version}")]
    UnknownRoster { roster_version: u32 },
    #[error("the polynomial is empty")]
    EmptyPolynomial,
    #[error("the master public key changed in epoch {epoch}")]
    MasterKeyChanged { epoch: u64 },
    #[error("epoch {epoch} has parameters of version 1, after a configuration with slots")]
    LegacyAfterSlots { epoch: u64 },
    #[error("slot_s is {slot_s}, which is longer than a period of {period_ms} ms")]
    SlotTooLong { slot_s: u32, period_ms: u64 },

    // Responses of servers.
    #[error("the response is of another kind")]
    UnexpectedResponse,
    #[error("Merkle proof does not lead to the expected root")]
    InvalidProof,
    #[error("the key share does not match the roster's public share {share_index}")]
    InvalidKeyShare { share_index: u32 },
    #[error("the checkpoint at {time_ms} ms does not retain period {period}")]
    PeriodNotRetained { period: u32, time_ms: u64 },
    #[error(
        "the attestation of epoch {attested_epoch} with view bound {view_bound} allows a later \
        block than the checkpoint of epoch {epoch}, view {view}"
    )]
    StaleCheckpoint { epoch: u64, view: u64, attested_epoch: u64, view_bound: u64 },
    #[error("the checkpoint at {time_ms} ms comes without the proof of its beacon")]
    MissingBeacon { time_ms: u64 },
    #[error("the receipt is for another record")]
    ReceiptForAnotherRecord,
    #[error(
        "the receipt's checkpoint, of view {actual_view}, is not the verified one, of view \
        {expected_view}"
    )]
    ReceiptForAnotherCheckpoint { actual_view: u64, expected_view: u64 },

    // Envelopes.
    #[error("the envelope's work does not solve its challenge at difficulty {difficulty}")]
    InvalidWork { difficulty: u32 },

    // Records, groups and blocks.
    #[error("the record has neither work nor a pass")]
    MissingWork,
    #[error("the mailbox is not among the {mailbox_count} of its period")]
    UnknownMailbox { mailbox_count: u32 },
    #[error("no slot has period {period} and expiry_s {expiry_s}")]
    NoSlotForRecord { period: u32, expiry_s: u32 },
    #[error("period {period} or expiry_s {expiry_s} of the record is not open at {time_ms} ms")]
    RecordNotOpen { period: u32, expiry_s: u32, time_ms: u64 },
    #[error(
        "the record exceeds the free allowance of {overall_per_s} a second overall, or of \
        {mailbox_per_s} for its mailbox"
    )]
    AllowanceExceeded { overall_per_s: u32, mailbox_per_s: u32 },
    #[error("an earlier block holds the record")]
    ReplayedRecord,
    #[error("the chain holds every record of the group of slot {slot}")]
    ReplayedGroup { slot: u64 },
    #[error("the servers mix, so no pass of a separate mix counts")]
    ObsoletePass,
    #[error("slot {slot} ends at {end_ms} ms, and the agreed time is {time_ms} ms")]
    SlotNotEnded { slot: u64, end_ms: u64, time_ms: u64 },
    #[error("slot {slot} expired at {expiry_ms} ms, and the agreed time is {time_ms} ms")]
    SlotExpired { slot: u64, expiry_ms: u64, time_ms: u64 },
    #[error("a group of {record_count} records takes slot {slot} over its pass limit of {limit}")]
    PassLimitExceeded { slot: u64, record_count: usize, limit: u64 },
    #[error("the parent, at height {parent_height}, ends epoch {epoch}")]
    ParentEndsEpoch { epoch: u64, parent_height: u64 },
}

/// A read stream that breaks a rule. The variants carry no position, which would identify the mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    #[error("the stream starts at no chunk of the log")]
    MisalignedStart,
    #[error("the stream starts too early")]
    EarlyStart,
    #[error("the stream starts too late")]
    LateStart,
    #[error("the stream ends early")]
    EarlyEnd,
    #[error("the stream's chunks are out of order")]
    OutOfOrder,
    #[error("the range does not consist of chunks under the head")]
    InvalidRange,
    #[error("the range has no chunk at this position")]
    UnknownChunk,
}

/// A format that only decryption reveals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Answer,
    ConfigDelta,
    DeviceName,
    NamedRequest,
    OwnershipCertificate,
}

/// Returns `error` unless `condition` holds.
pub fn require(condition: bool, error: impl Into<VerifyError>) -> Result<(), VerifyError> {
    if condition { Ok(()) } else { Err(error.into()) }
}

/// Returns [`VerifyError::Mismatch`] unless `actual` equals `expected`.
pub fn require_equal<T: TryInto<u64>>(
    field: Field,
    actual: T,
    expected: T,
) -> Result<(), VerifyError> {
    let [actual, expected] = [actual, expected].map(to_u64);
    require(actual == expected, VerifyError::Mismatch { field, actual, expected })
}

/// Returns [`VerifyError::DigestMismatch`] unless `actual` equals `expected`.
pub fn require_digest(field: Field, actual: Digest, expected: Digest) -> Result<(), VerifyError> {
    require(actual == expected, VerifyError::DigestMismatch { field, actual, expected })
}

/// Returns [`VerifyError::OutOfRange`] unless `range` contains `value`.
pub fn require_range<T: TryInto<u64>>(
    field: Field,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), VerifyError> {
    let (min, max) = range.into_inner();
    let [value, min, max] = [value, min, max].map(to_u64);
    require((min..=max).contains(&value), VerifyError::OutOfRange { field, value, min, max })
}

/// Returns [`VerifyError::NotIncreasing`] unless `value` exceeds `previous`.
pub fn require_increase<T: TryInto<u64>>(
    field: Field,
    value: T,
    previous: T,
) -> Result<(), VerifyError> {
    let [value, previous] = [value, previous].map(to_u64);
    require(value > previous, VerifyError::NotIncreasing { field, value, previous })
}

/// Returns [`VerifyError::Duplicate`] if two of `values` are equal.
pub fn require_distinct<T: Eq + Hash>(
    field: Field,
    values: impl IntoIterator<Item = T>,
) -> Result<(), VerifyError> {
    let mut seen = HashSet::new();
    require(values.into_iter().all(|value| seen.insert(value)), VerifyError::Duplicate(field))
}

/// `usize` has no `Into<u64>`.
fn to_u64(value: impl TryInto<u64>) -> u64 {
    value.try_into().ok().expect("a field is an unsigned integer of at most 64 bits")
}

fn describe_range(min: u64, max: u64) -> String {
    if max == u64::MAX { format!("{min} or more") } else { format!("from {min} to {max}") }
}
