//! The version of what clients, relays and servers send each other.

/// The release of qcf.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Both ends of a connection must have the same. Raise it in each release that changes a message, a
/// route or a validity rule. Stored formats have versions of their own.
pub const WIRE_VERSION: u16 = 6;

/// The authenticated other end of a connection has another wire protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "version mismatch: it uses wire protocol {remote_version}, and this qcf {RELEASE} uses \
     {WIRE_VERSION}; {}",
    if *remote_version > WIRE_VERSION { "upgrade this qcf" } else { "its operator must upgrade it" }
)]
pub struct VersionMismatch {
    pub remote_version: u16,
}

pub fn check_wire_version(remote_version: u16) -> Result<(), VersionMismatch> {
    if remote_version == WIRE_VERSION { Ok(()) } else { Err(VersionMismatch { remote_version }) }
}
