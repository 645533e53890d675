//! One Simplex instance: the consensus of one epoch.

mod own_votes;
mod start;

use std::{sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{Epochable, simplex::types::Certificate as EngineCertificate};
use commonware_cryptography::{certificate::Scheme as _, sha256};
use commonware_runtime::{Clock, Handle, Metrics, Spawner, Storage};
use parking_lot::Mutex;
use qcf_protocol::{Certificate, Digest, ServerIndex, Signers};
use rand::CryptoRng;
use tokio::sync::{mpsc, oneshot};

pub use self::{own_votes::JournalState, start::EngineConfig};
use crate::{
    Channel, MAX_ENGINE_MESSAGE_SIZE, PeerKey,
    blocklist::{Blocklist, Misbehavior},
    held_votes::HeldVotes,
    inbox::InboxSender,
    leaders::Penalties,
    router::Router,
    scheme::Scheme,
    votes::{
        DoubleVote, EngineVote, encode_activity_marker, get_attestation, split_epoch,
        summarize_vote, to_finalization,
    },
};

/// Older votes are dropped. After a jump, the engine would allocate state for any view that it
/// skipped and that a vote names.
const MAX_VOTE_AGE_VIEWS: u64 = 64;

/// The tokio runtime of a server, or the deterministic one of a simulation.
pub trait Runtime: Clock + CryptoRng + Spawner + Storage + Metrics {}

impl<E: Clock + CryptoRng + Spawner + Storage + Metrics> Runtime for E {}

/// Where a block goes in the chain.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    pub view: u64,
    pub leader: PeerKey,
    pub parent: Digest,
}

/// Takes the digest of a block that is on disk. Dropping it gives up the view.
pub struct BlockReply(pub(crate) oneshot::Sender<sha256::Digest>);

pub enum EngineEvent {
    /// This server leads the view.
    Propose {
        slot: Slot,
        reply: BlockReply,
    },
    /// The reply is `true` once the block is valid and on disk, and `false` if it can never be
    /// valid.
    Verify {
        slot: Slot,
        block: Digest,
        reply: oneshot::Sender<bool>,
    },
    /// `signers` have `block` and its ancestors, unless they lie.
    Notarized {
        view: u64,
        block: Digest,
        signers: Signers,
    },
    Nullified {
        view: u64,
    },
    /// The certificate is verified and in the vote journal.
    Finalized {
        block: Digest,
        certificate: Certificate,
    },
}

/// A running engine. It stops when dropped.
pub struct Engine {
    scheme: Scheme,
    router: Arc<Mutex<Router>>,
    /// By channel.
    inboxes: Vec<InboxSender>,
    blocklist: Arc<Blocklist>,
    events: mpsc::Receiver<EngineEvent>,
    /// By roster index.
    held_votes: Vec<HeldVotes>,
    double_vote: Option<DoubleVote>,
    task: Handle<()>,
}

impl BlockReply {
    pub fn send(self, block: Digest) {
        let _ = self.0.send(sha256::Digest(block.0));
    }

    /// Returns whether the engine has left the view.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

impl Engine {
    /// Returns `None` if the engine has stopped, as after an error of its journal.
    pub async fn receive_event(&mut self) -> Option<EngineEvent> {
        tokio::select! {
            biased;
            event = self.events.recv() => event,
            _ = &mut self.task => None,
        }
    }

    /// Passes on a message of the vote, certificate or resolver channel from a member of the
    /// roster. One without content is a heartbeat. It verifies no signature.
    pub fn deliver(
        &mut self,
        channel: Channel,
        sender: ServerIndex,
        bytes: &Bytes,
        now: SystemTime,
    ) {
        let Some((epoch, content)) = split_epoch(bytes) else { return };
        if epoch != self.scheme.get_epoch() || self.blocklist.is_blocked(sender) {
            return;
        }
        self.router.lock().record_peer_message(sender, now);
        let is_needed = match channel {
            _ if bytes.len() > MAX_ENGINE_MESSAGE_SIZE => {
                Err(Misbehavior::Malformed { size: content.len() })
            }
            _ if content.is_empty() => {
                self.enqueue(Channel::Votes, sender, encode_activity_marker(&self.scheme, sender));
                Ok(false)
            }
            Channel::Votes => self.record_vote(sender, &content),
            _ => Ok(true),
        };
        match is_needed {
            Ok(true) => self.enqueue(channel, sender, content),
            Ok(false) => {}
            Err(misbehavior) => self.blocklist.block_peer(sender, misbehavior),
        }
    }

    /// Returns the votes for which [`Self::deliver`] has just blocked their sender.
    pub fn take_double_vote(&mut self) -> Option<DoubleVote> {
        self.double_vote.take()
    }

    /// Moves the engine past a checkpoint of its epoch that `sender` supplied outside the engine.
    pub fn deliver_finalization(
        &self,
        sender: ServerIndex,
        block: &Digest,
        certificate: &Certificate,
    ) {
        let finalization = to_finalization(self.scheme.get_epoch(), block, certificate);
        self.enqueue(
            Channel::Certificates,
            sender,
            EngineCertificate::Finalization(finalization).encode(),
        );
    }

    /// Sends the heartbeat, and the votes and certificates that the router held back. Returns when
    /// to call this again.
    pub fn flush_deferred(&self, now: SystemTime) -> Option<SystemTime> {
        self.router.lock().flush_deferred(now)
    }

    /// `penalties` are those of the committed state.
    pub fn set_penalties(&self, penalties: &Penalties) {
        self.router.lock().penalties.clone_from(penalties);
    }

    pub fn get_leader(&self, view: u64) -> ServerIndex {
        self.router.lock().get_leader(view)
    }

    /// Returns whether the engine would skip a view of `peer` at `now`, since it is silent.
    pub fn is_peer_down(&self, peer: ServerIndex, now: SystemTime) -> bool {
        self.router.lock().is_peer_down(peer, now)
    }

    pub fn list_down_peers(&self, now: SystemTime) -> Signers {
        let servers = 0..self.scheme.participants().len() as ServerIndex;
        servers.filter(|&peer| self.is_peer_down(peer, now)).collect()
    }

    /// Counts the peers whose own connections have brought a vote to notarize `block` in `view`.
    pub fn count_block_voters(&self, view: u64, block: &Digest) -> usize {
        self.held_votes.iter().filter(|votes| votes.has_voted_for(view, block)).count()
    }

    /// Returns the latest votes that `server` sent here.
    pub fn list_held_votes(&self, server: ServerIndex) -> Vec<Vec<u8>> {
        self.held_votes[usize::from(server)].list_votes()
    }

    /// Returns whether the engine needs the vote in `content`.
    fn record_vote(&mut self, sender: ServerIndex, content: &Bytes) -> Result<bool, Misbehavior> {
        let epoch = self.scheme.get_epoch();
        let vote = EngineVote::decode(content.clone())
            .ok()
            .filter(|vote| vote.epoch().get() == epoch)
            .ok_or(Misbehavior::Malformed { size: content.len() })?;
        let summary = summarize_vote(epoch, &vote);
        if self.scheme.get_index(get_attestation(&vote).signer) != Some(sender) {
            return Err(Misbehavior::WrongSigner { view: summary.view });
        }
        let earlier_votes = self.held_votes[usize::from(sender)].clone();
        (self.held_votes[usize::from(sender)].insert(&summary, content)).inspect_err(|_| {
            self.double_vote = earlier_votes.find_conflict(sender, &summary, content)
        })?;
        let mut router = self.router.lock();
        router.record_peer_vote(sender, &summary);
        Ok(summary.view >= router.entered_view.saturating_sub(MAX_VOTE_AGE_VIEWS))
    }

    fn enqueue(&self, channel: Channel, sender: ServerIndex, content: Bytes) {
        if let Some(inbox) = self.inboxes.get(channel as usize) {
            inbox.enqueue(sender, content);
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.task.abort();
    }
}
