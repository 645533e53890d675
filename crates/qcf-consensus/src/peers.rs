//! The peer network as the replica and the engine see it.

use bytes::Bytes;
use qcf_protocol::Roster;

/// A server's identity key.
pub type PeerKey = qcf_crypto::ed25519::PublicKey;

/// Holds the largest block, or the heads of three periods of the most mailboxes.
pub const MAX_PEER_MESSAGE_SIZE: usize = 5 * 1024 * 1024;

/// Each channel has its own queue and its own rate limit for each peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Votes,
    Certificates,
    /// The engine's requests for certificates that it missed.
    Resolver,
    Proposals,
    /// Records, nonce roots and changes that wait for a block.
    Pending,
    /// Requests and responses for catching up.
    Recovery,
}

/// A message from an authenticated peer.
#[derive(Clone, Debug)]
pub struct Inbound {
    pub channel: Channel,
    pub sender: PeerKey,
    pub bytes: Bytes,
}

/// Sends to peers without waiting. A message to a peer that is down or slow is dropped.
pub trait PeerSender: Send + Sync + 'static {
    /// `bytes` holds [`MAX_PEER_MESSAGE_SIZE`] bytes at most.
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes);

    /// Connects to the members of `roster`, and stays connected to those of the roster before it.
    fn track_roster(&self, roster: &Roster);

    /// Disconnects, for a while, a peer that provably broke the protocol.
    fn block_peer(&self, peer: &PeerKey);
}

impl Channel {
    pub const ALL: [Self; 6] = [
        Self::Votes,
        Self::Certificates,
        Self::Resolver,
        Self::Proposals,
        Self::Pending,
        Self::Recovery,
    ];
}
