//! The peers that have provably broken the protocol.
//!
//! The engine's own accusations give no reason, and one of them is unsound: it accuses the leader
//! that this server elected when the block of another is notarized. So a peer is blocked only on
//! the evidence in [`Misbehavior`], which no honest server produces whatever it receives.

use std::{collections::HashMap, sync::Arc, time::SystemTime};

use parking_lot::Mutex;
use qcf_protocol::ServerIndex;

use crate::{BLOCK_DURATION, PeerKey, PeerSender, adapters::GetTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Misbehavior {
    #[error("a message of {size} bytes that does not decode")]
    Malformed { size: usize },
    #[error("a vote under the signer index of another server in view {view}")]
    WrongSigner { view: u64 },
    #[error("conflicting votes in view {view}")]
    ConflictingVotes { view: u64 },
    #[error("a vote with an invalid signature")]
    ForgedVote,
    #[error("a certificate with an invalid signature for view {view}")]
    ForgedCertificate { view: u64 },
}

pub(crate) struct Blocklist {
    /// By roster index.
    keys: Vec<PeerKey>,
    blocked_until: Mutex<HashMap<PeerKey, SystemTime>>,
    peer_sender: Arc<dyn PeerSender>,
    get_time: GetTime,
}

impl Blocklist {
    /// The blocks of `predecessor` stay in force.
    pub(crate) fn new(
        keys: Vec<PeerKey>,
        peer_sender: Arc<dyn PeerSender>,
        get_time: GetTime,
        predecessor: Option<&Self>,
    ) -> Self {
        let mut blocked_until =
            predecessor.map(|list| list.blocked_until.lock().clone()).unwrap_or_default();
        blocked_until.retain(|key, _| keys.contains(key));
        Self { keys, blocked_until: Mutex::new(blocked_until), peer_sender, get_time }
    }

    pub(crate) fn is_blocked(&self, peer: ServerIndex) -> bool {
        let end_time = self.blocked_until.lock().get(&self.keys[usize::from(peer)]).copied();
        end_time.is_some_and(|time| (self.get_time)() < time)
    }

    /// Disconnects `peer`, and ignores its queued and new messages for [`BLOCK_DURATION`].
    pub(crate) fn block_peer(&self, peer: ServerIndex, misbehavior: Misbehavior) {
        if !self.is_blocked(peer) {
            tracing::warn!(peer, "blocked a peer that sent {misbehavior}");
            let key = self.keys[usize::from(peer)];
            self.blocked_until.lock().insert(key, (self.get_time)() + BLOCK_DURATION);
            self.peer_sender.block_peer(&key);
        }
    }
}
