//! The wire protocol versions of the peers.
//!
//! The first encrypted frame in each direction holds the sender's version. A peer of another version
//! is disconnected before any message of it is read, so it is never taken for a faulty one.

use std::collections::HashMap;

use parking_lot::Mutex;
use qcf_protocol::{
    Descriptor,
    version::{VersionMismatch, WIRE_VERSION, check_wire_version},
};

use crate::PeerKey;

/// No other frame of any version starts with this.
const FRAME_PREFIX: &[u8] = b"qcf";
/// The last version that sent no version frame.
const IMPLICIT_VERSION: u16 = 2;

#[derive(Default)]
pub(super) struct PeerVersions(Mutex<HashMap<PeerKey, Peer>>);

struct Peer {
    name: String,
    /// The result of the last connection.
    is_mismatched: bool,
}

pub(super) fn encode_version_frame() -> Vec<u8> {
    [FRAME_PREFIX, &WIRE_VERSION.to_be_bytes()].concat()
}

impl PeerVersions {
    pub(super) fn set_peers<'a>(&self, descriptors: impl Iterator<Item = &'a Descriptor>) {
        let peers = &mut *self.0.lock();
        let create_entry = |Descriptor { identity_key, name, .. }: &Descriptor| {
            let is_mismatched = peers.get(identity_key).is_some_and(|peer| peer.is_mismatched);
            (*identity_key, Peer { name: name.clone(), is_mismatched })
        };
        *peers = descriptors.map(create_entry).collect();
    }

    pub(super) fn count_mismatches(&self) -> usize {
        self.0.lock().values().filter(|peer| peer.is_mismatched).count()
    }

    /// Checks the first frame from `key`. A mismatch is logged once, until the versions match again.
    pub(super) fn check_frame(&self, key: &PeerKey, frame: &[u8]) -> Result<(), VersionMismatch> {
        let version = frame.strip_prefix(FRAME_PREFIX).and_then(<[u8]>::first_chunk).copied();
        let result = check_wire_version(version.map_or(IMPLICIT_VERSION, u16::from_be_bytes));
        if let Some(peer) = self.0.lock().get_mut(key)
            && !std::mem::replace(&mut peer.is_mismatched, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(server = peer.name, "cannot connect to a peer: {error}");
        }
        result
    }
}
