//! Authenticated, encrypted connections between the servers.

mod flow_control;
mod handshakes;
mod upgrader;
mod versions;

use std::{
    collections::HashMap,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU32,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519;
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, Blocker, Ingress, Receiver, Recipients,
    Sender,
    authenticated::lookup::{self, Network, Oracle},
};
use commonware_runtime::{Clock, Quota, Spawner, Supervisor};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use qcf_crypto::{ed25519::SigningKey, hash::encode_labeled};
use qcf_protocol::{Descriptor, Digest, Roster, constants::MAX_SERVER_COUNT};

pub use self::flow_control::{BURST_BYTES, MIN_FRAME_COST_BYTES, get_peer_byte_rate};
use self::{flow_control::PeerBudgets, upgrader::LimitedUpgrader, versions::PeerVersions};
use crate::{
    BLOCK_DURATION, Channel, Inbound, MAX_PEER_MESSAGE_SIZE, MESSAGE_BURST_COUNT, PeerKey,
    PeerSender, ProcessContext,
};

/// The inbound connections that have not finished their handshake. It exceeds the limit in
/// `handshakes`, which makes room for new connections, by one for each server of the largest roster.
const MAX_HANDSHAKE_COUNT: u32 = (handshakes::MAX_ANONYMOUS_COUNT + MAX_SERVER_COUNT) as u32;
/// A server with any wrong clock must still connect, to learn that it is wrong. A replayed
/// handshake cannot be completed.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_hours(200 * 365 * 24);
/// The network library refuses a peer's connection while it dials that peer, so two servers that dial
/// each other both fail, again and again. Only the one with the lower key dials, except for a short
/// time after each of these intervals, in case only the other direction works.
const ONE_WAY_DIAL_DURATION: Duration = Duration::from_secs(2);
const TWO_WAY_DIAL_DURATION: Duration = Duration::from_millis(400);
/// The least time between two connections with one peer, and between two looks for peers to dial.
const CONNECTION_COOLDOWN: Duration = Duration::from_millis(250);
/// Shorter messages are not counted against a peer's send budget. Its queue bounds their number.
const MIN_COUNTED_SEND_SIZE: usize = 4 << 10;

/// Listens on `listen_address`. Returns the sending half and the messages of all channels, fairly
/// merged. A peer is read only while its messages that have not been dropped are within its budget.
pub fn start_network(
    context: &ProcessContext,
    network_id: &Digest,
    identity: &SigningKey,
    listen_address: SocketAddr,
) -> (Arc<dyn PeerSender>, BoxStream<'static, Inbound>) {
    let budgets = Arc::new(PeerBudgets::default());
    let versions = Arc::new(PeerVersions::default());
    let config =
        create_config(network_id, identity, listen_address, budgets.clone(), versions.clone());
    let (mut network, oracle) = Network::new(context.child("p2p"), config);
    let (senders, receivers): (Vec<_>, Vec<_>) = Channel::ALL
        .into_iter()
        .map(|channel| {
            let quota = create_quota(channel.get_message_rate_per_s(), MESSAGE_BURST_COUNT);
            let (sender, receiver) = network.register(channel as u64, quota);
            (Mutex::new(sender), into_stream(channel, receiver))
        })
        .unzip();
    network.start();
    let (oracle, tracked) = (Mutex::new(oracle), Mutex::default());
    let own_key = identity.get_public_key();
    let sender = Arc::new(NetworkSender { own_key, senders, oracle, tracked, budgets, versions });
    let weak_sender = Arc::downgrade(&sender);
    context.child("dial_directions").spawn(|context| alternate_dialing(context, weak_sender));
    (sender, futures::stream::select_all(receivers).boxed())
}

/// Returns the most file descriptors that the peer network holds with `server_count` servers: one
/// for each handshake, and one for each member of the current and of one other roster.
pub fn get_max_descriptor_count(server_count: usize) -> usize {
    MAX_HANDSHAKE_COUNT as usize + 2 * server_count
}

pub(crate) fn to_engine_key(key: &PeerKey) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::decode(Bytes::copy_from_slice(&key.0)).ok()
}

pub(crate) fn to_peer_key(key: &ed25519::PublicKey) -> PeerKey {
    qcf_crypto::ed25519::PublicKey(key.as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
}

async fn alternate_dialing<S>(clock: impl Clock, sender: Weak<NetworkSender<S>>) {
    let phases = [(ONE_WAY_DIAL_DURATION, true), (TWO_WAY_DIAL_DURATION, false)];
    for (duration, dials_all_next) in phases.into_iter().cycle() {
        clock.sleep(duration).await;
        let Some(sender) = sender.upgrade() else { return };
        let tracked = &mut *sender.tracked.lock();
        tracked.dials_all = dials_all_next;
        sender.publish_peers(tracked);
    }
}

struct NetworkSender<S> {
    own_key: PeerKey,
    senders: Vec<Mutex<S>>,
    oracle: Mutex<Oracle<ed25519::PublicKey>>,
    tracked: Mutex<TrackedPeers>,
    budgets: Arc<PeerBudgets>,
    versions: Arc<PeerVersions>,
}

#[derive(Default)]
struct TrackedPeers {
    current: Vec<Descriptor>,
    previous: Vec<Descriptor>,
    pending: Vec<Descriptor>,
    update_count: u64,
    dials_all: bool,
    /// Decoding a key costs more than sending a vote, so each tracked key is decoded once.
    peers: HashMap<PeerKey, (ed25519::PublicKey, Address)>,
}

impl<S> NetworkSender<S> {
    fn update_peers(&self, update: impl FnOnce(&mut TrackedPeers)) {
        let tracked = &mut *self.tracked.lock();
        update(tracked);
        // A later entry replaces the address of an earlier one.
        let descriptors = tracked.previous.iter().chain(&tracked.pending).chain(&tracked.current);
        self.versions.set_peers(descriptors.clone());
        tracked.peers = descriptors
            .filter_map(|descriptor| {
                let key = descriptor.identity_key;
                Some((key, (to_engine_key(&key)?, parse_address(&descriptor.peer_address)?)))
            })
            .collect();
        self.budgets.set_peers(tracked.current.len(), |key| tracked.peers.contains_key(key));
        self.publish_peers(tracked);
    }

    /// The library dials its primary peers, and accepts those and the secondary ones.
    fn publish_peers(&self, tracked: &mut TrackedPeers) {
        let select_peers = |is_dialed| {
            let peers = tracked.peers.iter();
            let peers =
                peers.filter(|(key, _)| is_dialed == (tracked.dials_all || key.0 > self.own_key.0));
            Map::from_iter_dedup(peers.map(|(_, peer)| peer.clone()))
        };
        let peers = AddressableTrackedPeers::new(select_peers(true), select_peers(false));
        tracked.update_count += 1;
        self.oracle.lock().track(tracked.update_count, peers);
    }
}

impl<S: Sender<PublicKey = ed25519::PublicKey>> PeerSender for NetworkSender<S> {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        let recipients: Vec<_> = {
            let peers = &self.tracked.lock().peers;
            recipients.iter().filter_map(|key| Some(peers.get(key)?.0.clone())).collect()
        };
        let has_priority = !matches!(channel, Channel::Pending | Channel::Recovery);
        let mut sender = self.senders[channel as usize].lock();
        if bytes.len() < MIN_COUNTED_SEND_SIZE {
            sender.send(Recipients::Some(recipients), bytes, has_priority);
            return;
        }
        for recipient in recipients {
            let budget = self.budgets.get_budget(to_peer_key(&recipient));
            if let Some(bytes) = budget.try_charge_send(bytes.clone(), has_priority) {
                sender.send(Recipients::One(recipient), bytes, has_priority);
            }
        }
    }

    fn track_roster(&self, roster: &Roster) {
        let descriptors = roster.members.iter().map(|member| member.descriptor.clone()).collect();
        self.update_peers(|tracked| {
            tracked.previous = std::mem::replace(&mut tracked.current, descriptors);
        });
    }

    fn track_pending_members(&self, descriptors: &[Descriptor]) {
        let descriptors = descriptors.iter().take(MAX_SERVER_COUNT).cloned().collect();
        self.update_peers(|tracked| tracked.pending = descriptors);
    }

    fn block_peer(&self, peer: &PeerKey) {
        if let Some(key) = to_engine_key(peer) {
            self.oracle.lock().block(key);
        }
    }

    fn count_version_mismatches(&self) -> usize {
        self.versions.count_mismatches()
    }
}

fn create_config(
    network_id: &Digest,
    identity: &SigningKey,
    listen_address: SocketAddr,
    budgets: Arc<PeerBudgets>,
    versions: Arc<PeerVersions>,
) -> lookup::Config<LimitedUpgrader> {
    let seed = Bytes::from_owner(identity.to_bytes());
    let handshake = Sake {
        signer: ed25519::PrivateKey::decode(seed).expect("every 32 bytes are an Ed25519 seed"),
        synchrony_bound: MAX_CLOCK_DIFFERENCE,
        max_handshake_age: MAX_CLOCK_DIFFERENCE,
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        LimitedUpgrader::new(Cups::new(handshake, cups::Version::V1), budgets, versions),
        &encode_labeled("qcf-v1-peers", network_id),
        listen_address,
        // Three rosters, and this server, which may be in none.
        NZUsize!(3 * MAX_SERVER_COUNT + 1),
        MAX_PEER_MESSAGE_SIZE as u32,
        NZUsize!(1024),
    );
    // Peers are known by key; they may connect from another address than the one they listen on.
    config.bypass_ip_check = true;
    // Each handshake can cost a signature check. The bursts admit a whole roster on one host.
    config.allowed_handshake_rate_per_ip = create_quota(32, 256);
    config.allowed_handshake_rate_per_subnet = create_quota(64, 512);
    config.max_concurrent_handshakes = NZU32!(MAX_HANDSHAKE_COUNT);
    // A restarted server dials 39 peers in 0.4 s.
    config.dial_frequency = Duration::from_millis(10);
    config.peer_connection_cooldown = CONNECTION_COOLDOWN;
    config.dial_timeout = Duration::from_secs(2);
    // A connection's reader admits two pings in this interval and blocks on a third, so pings that
    // queue during a pause or partition would prolong it. None queue at over twice the 60 s
    // read timeout. Votes and status queries keep the connections open.
    config.ping_frequency = Duration::from_secs(300);
    config.tracked_peer_sets = NZUsize!(1);
    config.block_duration = BLOCK_DURATION;
    config
}

fn create_quota(rate_per_s: u32, burst_count: u32) -> Quota {
    let to_non_zero = |value| NonZeroU32::new(value).expect("rates and bursts are positive");
    Quota::per_second(to_non_zero(rate_per_s)).allow_burst(to_non_zero(burst_count))
}

fn parse_address(address: &str) -> Option<Address> {
    if let Ok(socket_address) = address.parse() {
        return Some(Address::Symmetric(socket_address));
    }
    let (host, port) = address.rsplit_once(':')?;
    let ingress = Ingress::Dns { host: host.try_into().ok()?, port: port.parse().ok()? };
    Some(Address::Asymmetric { ingress, egress: (Ipv4Addr::UNSPECIFIED, 0).into() })
}

fn into_stream<R: Receiver<PublicKey = ed25519::PublicKey>>(
    channel: Channel,
    receiver: R,
) -> BoxStream<'static, Inbound> {
    let receive_next = move |mut receiver: R| async move {
        let (sender, bytes) = receiver.recv().await.ok()?;
        Some((Inbound { channel, sender: to_peer_key(&sender), bytes: bytes.into() }, receiver))
    };
    futures::stream::unfold(receiver, receive_next).boxed()
}
