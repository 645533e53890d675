//! Authenticated, encrypted connections between the servers.
//!
//! The handshake and the encryption are Commonware's. Its connection management is not used: it
//! refuses a peer while it dials that peer or holds a dead connection to it.

mod connection;
mod flow_control;
mod fragments;
mod handshakes;
mod listener;
mod peer;
mod send_window;
mod socket;
mod upgrader;
mod versions;

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{Descriptor, Digest, Roster, constants::MAX_SERVER_COUNT};
use tokio::{net::TcpListener, sync::mpsc};
use tokio_util::task::AbortOnDropHandle;

pub use self::{
    flow_control::{BURST_BYTES, MIN_FRAME_COST_BYTES, MessageRateLimiter, get_peer_byte_rate},
    peer::SLOW_FRAME_DURATION,
    send_window::MAX_QUEUE_DELAY,
    socket::SILENCE_TIMEOUT,
};
use self::{fragments::Uplink, peer::Peer, upgrader::Upgrader, versions::PeerVersions};
use crate::{Channel, Inbound, MAX_PEER_MESSAGE_SIZE, PeerKey, PeerSender, ProcessContext};

/// The received messages that wait for the replica. Beyond them, the connections wait in turn.
pub const INBOUND_QUEUE_CAPACITY: usize = 1024;

/// Accepts peers on `listener`. Returns the sending half, whose drop closes every connection, and
/// the received messages. A peer is read only while its messages that have not been dropped are
/// within its budget.
pub fn start_network(
    context: &ProcessContext,
    network_id: &Digest,
    identity: &SigningKey,
    listener: TcpListener,
) -> (Arc<dyn PeerSender>, BoxStream<'static, Inbound>) {
    let (inbound, mut messages) = mpsc::channel(INBOUND_QUEUE_CAPACITY);
    let network = Arc::new(PeerNetwork {
        own_key: identity.get_public_key(),
        upgrader: Upgrader::new(context, network_id, identity),
        peers: Mutex::default(),
        versions: PeerVersions::default(),
        uplink: Uplink::default(),
        inbound,
    });
    let listener_task = tokio::spawn(listener::accept_peers(listener, network.clone()));
    let sender = NetworkSender {
        network,
        rosters: Mutex::default(),
        runtime: tokio::runtime::Handle::current(),
        _listener_task: AbortOnDropHandle::new(listener_task),
    };
    (Arc::new(sender), stream::poll_fn(move |context| messages.poll_recv(context)).boxed())
}

/// Returns the most file descriptors that the peer network holds with `server_count` servers: one
/// for each handshake, and two for each server, which cover crossing dials or a second roster.
pub fn get_max_descriptor_count(server_count: usize) -> usize {
    handshakes::MAX_ANONYMOUS_COUNT + 3 * server_count
}

pub(crate) fn to_engine_key(key: &PeerKey) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::decode(Bytes::copy_from_slice(&key.0)).ok()
}

pub(crate) fn to_peer_key(key: &ed25519::PublicKey) -> PeerKey {
    qcf_crypto::ed25519::PublicKey(key.as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
}

/// A peer with the task that runs its connections.
type RunningPeer = (Arc<Peer>, AbortOnDropHandle<()>);

/// Shared by the listener and the tasks of the peers.
struct PeerNetwork {
    own_key: PeerKey,
    upgrader: Upgrader,
    peers: Mutex<HashMap<PeerKey, RunningPeer>>,
    versions: PeerVersions,
    uplink: Uplink,
    inbound: mpsc::Sender<Inbound>,
}

struct NetworkSender {
    network: Arc<PeerNetwork>,
    rosters: Mutex<Rosters>,
    runtime: tokio::runtime::Handle,
    _listener_task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Rosters {
    current: Vec<Descriptor>,
    previous: Vec<Descriptor>,
    pending: Vec<Descriptor>,
}

impl PeerNetwork {
    fn get_peer(&self, key: &PeerKey) -> Option<Arc<Peer>> {
        self.peers.lock().get(key).map(|(peer, _)| peer.clone())
    }
}

impl NetworkSender {
    fn update_rosters(&self, update: impl FnOnce(&mut Rosters)) {
        let rosters = &mut *self.rosters.lock();
        update(rosters);
        // A later entry replaces the address of an earlier one.
        let descriptors = rosters.previous.iter().chain(&rosters.pending).chain(&rosters.current);
        let mut descriptors: HashMap<_, _> =
            descriptors.map(|descriptor| (descriptor.identity_key, descriptor)).collect();
        descriptors.remove(&self.network.own_key);
        self.network.versions.set_peers(descriptors.values().copied());
        let peers = &mut *self.network.peers.lock();
        peers.retain(|key, _| descriptors.contains_key(key));
        for (key, descriptor) in descriptors {
            let (address, server_count) = (descriptor.peer_address.clone(), rosters.current.len());
            if let Some((peer, _)) = peers.get(&key) {
                peer.update_roster(address, server_count);
            } else {
                let (peer, task) = Peer::new(key, address, server_count, self.network.clone());
                peers.insert(key, (peer, AbortOnDropHandle::new(self.runtime.spawn(task))));
            }
        }
    }
}

impl PeerSender for NetworkSender {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        let size = bytes.len();
        assert!(size <= MAX_PEER_MESSAGE_SIZE, "a message on {channel:?} has {size} bytes");
        for peer in recipients.iter().filter_map(|key| self.network.get_peer(key)) {
            peer.send_message(channel, bytes.clone());
        }
    }

    fn track_roster(&self, roster: &Roster) {
        let descriptors = roster.members.iter().map(|member| member.descriptor.clone()).collect();
        self.update_rosters(|rosters| {
            rosters.previous = std::mem::replace(&mut rosters.current, descriptors);
        });
    }

    fn track_pending_members(&self, descriptors: &[Descriptor]) {
        let descriptors = descriptors.iter().take(MAX_SERVER_COUNT).cloned().collect();
        self.update_rosters(|rosters| rosters.pending = descriptors);
    }

    fn refund_received_bytes(&self, key: &PeerKey, size: usize) {
        if let Some(peer) = self.network.get_peer(key) {
            peer.budget.refund_receive(size);
        }
    }

    fn is_transferring(&self, key: &PeerKey) -> bool {
        self.network.get_peer(key).is_some_and(|peer| peer.is_transferring())
    }

    fn block_peer(&self, key: &PeerKey) {
        if let Some(peer) = self.network.get_peer(key) {
            peer.start_block();
        }
    }

    fn count_version_mismatches(&self) -> usize {
        self.network.versions.count_mismatches()
    }
}

impl Drop for NetworkSender {
    fn drop(&mut self) {
        self.network.peers.lock().clear();
    }
}
