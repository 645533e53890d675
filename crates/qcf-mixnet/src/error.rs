//! Why an input was refused.

use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MixnetError {
    #[error("bytes are not the encoding of a ristretto255 point")]
    InvalidPoint,
    #[error("a public key or an ephemeral point is the identity")]
    IdentityPoint,
    #[error("scalar is not below the group order")]
    InvalidScalar,
    #[error("U is not a point of G1, or is the identity")]
    InvalidRecordPoint,
    #[error("proof does not verify")]
    InvalidProof,
    #[error("{name} is {actual}, expected {expected}")]
    WrongCount { name: &'static str, actual: usize, expected: usize },
    #[error("{name} is {actual}, expected {min} to {max}")]
    OutOfRange { name: &'static str, actual: usize, min: usize, max: usize },
    #[error("{size} bytes are not the size of a {name} for any row count")]
    WrongSize { name: &'static str, size: usize },
    #[error("server {server} appears twice")]
    DuplicateServer { server: u16 },
    #[error("server {server} has no receiver key in this DKG")]
    AbsentReceiver { server: u16 },
    #[error("{name} belongs to another key, DKG, batch or slice")]
    WrongContext { name: &'static str },
    #[error("check share of server {server} does not verify")]
    InvalidCheckShare { server: u16 },
    #[error("check shares show that the claimed plaintexts are not the slice's decryption")]
    WrongPlaintexts,
    #[error("complaint opens shares that match the dealing's commitments")]
    FalseComplaint,
}

pub(crate) type Result<T, E = MixnetError> = std::result::Result<T, E>;

pub(crate) fn require(condition: bool, error: MixnetError) -> Result<()> {
    if condition { Ok(()) } else { Err(error) }
}

pub(crate) fn require_count(name: &'static str, actual: usize, expected: usize) -> Result<()> {
    require(actual == expected, MixnetError::WrongCount { name, actual, expected })
}

pub(crate) fn require_range<T: Into<usize> + Copy>(
    name: &'static str,
    actual: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    let (actual, min, max) = (actual.into(), (*range.start()).into(), (*range.end()).into());
    require((min..=max).contains(&actual), MixnetError::OutOfRange { name, actual, min, max })
}

pub(crate) fn require_context(name: &'static str, is_equal: bool) -> Result<()> {
    require(is_equal, MixnetError::WrongContext { name })
}

/// Checks that `servers` are distinct and below `server_count`, which is not zero.
pub(crate) fn require_servers(
    servers: impl IntoIterator<Item = u16>,
    server_count: u16,
) -> Result<()> {
    let mut seen = std::collections::BTreeSet::new();
    servers.into_iter().try_for_each(|server| {
        require_range("server index", server, 0..=server_count - 1)?;
        require(seen.insert(server), MixnetError::DuplicateServer { server })
    })
}
