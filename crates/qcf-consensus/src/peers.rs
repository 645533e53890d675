//! The peer network as the replica and the engine see it.

use std::time::Duration;

use bytes::Bytes;
use qcf_protocol::{Descriptor, Roster};

/// A server's identity key.
pub type PeerKey = qcf_crypto::ed25519::PublicKey;

/// Holds the largest block, or the heads of three periods of the most mailboxes.
pub const MAX_PEER_MESSAGE_SIZE: usize = 5 * 1024 * 1024;
/// No vote, certificate or resolver message is larger.
pub const MAX_ENGINE_MESSAGE_SIZE: usize = 256;
/// The size from which a bulk message is [paced](Channel::is_paced). No response to a status query of a
/// current server is this large.
pub const MIN_PACED_SIZE: usize = 16 << 10;
/// How many messages a peer may send on one channel at once, ahead of the channel's rate.
pub const MESSAGE_BURST_COUNT: u32 = 64;
/// How long [`PeerSender::block_peer`] disconnects a peer.
pub const BLOCK_DURATION: Duration = Duration::from_secs(30);

/// Each channel has its own rate limit for each peer.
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

    /// Also connects to `descriptors`, the servers that a change is about to add. Each call
    /// replaces the last.
    fn track_pending_members(&self, _descriptors: &[Descriptor]) {}

    /// Exempts `size` bytes that `peer` has sent from the rate at which it is read. The caller had
    /// asked for them, and has verified them.
    fn refund_received_bytes(&self, _peer: &PeerKey, _size: usize) {}

    /// Returns whether `peer` is sending much data: a message that takes over a second is on its way,
    /// or that or part of a paced message has just arrived. A response of `peer` may be queued behind it.
    fn is_transferring(&self, _peer: &PeerKey) -> bool {
        false
    }

    /// Disconnects, for [`BLOCK_DURATION`], a peer that provably broke the protocol.
    fn block_peer(&self, peer: &PeerKey);

    /// Returns how many peers had another wire protocol version at their last connection.
    fn count_version_mismatches(&self) -> usize {
        0
    }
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

    /// Returns whether its messages are sent after the waiting ones of the other channels.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Pending | Self::Recovery)
    }

    /// Returns whether a message of `size` bytes is sent in fragments, at a rate that delays no other message
    /// by much. Smaller messages overtake it.
    pub fn is_paced(self, size: usize) -> bool {
        self.is_bulk() && size >= MIN_PACED_SIZE
    }

    /// Returns 0 for an urgent message of `size` bytes, 1 for a small bulk one and 2 for a paced one.
    /// A lower one has priority.
    pub fn get_queue_index(self, size: usize) -> usize {
        usize::from(self.is_bulk()) + usize::from(self.is_paced(size))
    }

    /// Returns the messages a second that are read from one peer: several times what an honest one
    /// sends. Beyond that rate, the sender drops messages and the receiver stops reading.
    pub fn get_message_rate_per_s(self) -> u32 {
        match self {
            Self::Votes | Self::Certificates | Self::Pending => 256,
            Self::Resolver | Self::Proposals => 64,
            Self::Recovery => 512,
        }
    }
}
