//! Authenticated, encrypted connections between the servers.

use std::{
    collections::HashMap,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::{
    Address, AddressableManager, Blocker, Ingress, Receiver, Recipients, Sender,
    authenticated::lookup::{self, Network, Oracle},
};
use commonware_runtime::{Quota, Supervisor, tokio::Context};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use qcf_crypto::{ed25519::SigningKey, hash::encode_labeled};
use qcf_protocol::{Digest, Roster, constants::MAX_SERVER_COUNT};

use crate::{Channel, Inbound, MAX_PEER_MESSAGE_SIZE, PeerKey, PeerSender};

/// Listens on `listen_address`. Returns the sending half and the messages of all channels, fairly
/// merged.
pub fn start_network(
    context: &Context,
    network_id: &Digest,
    identity: &SigningKey,
    listen_address: SocketAddr,
) -> (Arc<dyn PeerSender>, BoxStream<'static, Inbound>) {
    let (mut network, oracle) =
        Network::new(context.child("p2p"), create_config(network_id, identity, listen_address));
    let (senders, receivers): (Vec<_>, Vec<_>) = Channel::ALL
        .into_iter()
        .map(|channel| {
            let (sender, receiver) = network.register(channel as u64, get_quota(channel));
            (Mutex::new(sender), into_stream(channel, receiver))
        })
        .unzip();
    network.start();
    let peer_sender =
        NetworkSender { senders, oracle: Mutex::new(oracle), engine_keys: Mutex::default() };
    (Arc::new(peer_sender), futures::stream::select_all(receivers).boxed())
}

pub(crate) fn to_engine_key(key: &PeerKey) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::decode(Bytes::copy_from_slice(&key.0)).ok()
}

pub(crate) fn to_peer_key(key: &ed25519::PublicKey) -> PeerKey {
    qcf_crypto::ed25519::PublicKey(key.as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
}

struct NetworkSender<S> {
    senders: Vec<Mutex<S>>,
    oracle: Mutex<Oracle<ed25519::PublicKey>>,
    /// Decoding a key costs more than sending a vote, so each tracked key is decoded once.
    engine_keys: Mutex<HashMap<PeerKey, ed25519::PublicKey>>,
}

impl<S: Sender<PublicKey = ed25519::PublicKey>> PeerSender for NetworkSender<S> {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        let recipients = {
            let engine_keys = self.engine_keys.lock();
            recipients.iter().filter_map(|key| engine_keys.get(key).cloned()).collect()
        };
        let has_priority = !matches!(channel, Channel::Pending | Channel::Recovery);
        self.senders[channel as usize].lock().send(
            Recipients::Some(recipients),
            bytes,
            has_priority,
        );
    }

    fn track_roster(&self, roster: &Roster) {
        let peers = roster.members.iter().filter_map(|member| {
            let descriptor = &member.descriptor;
            let key = to_engine_key(&descriptor.identity_key)?;
            self.engine_keys.lock().insert(descriptor.identity_key, key.clone());
            Some((key, parse_address(&descriptor.peer_address)?))
        });
        self.oracle.lock().track(roster.version.into(), Map::from_iter_dedup(peers));
    }

    fn block_peer(&self, peer: &PeerKey) {
        if let Some(key) = to_engine_key(peer) {
            self.oracle.lock().block(key);
        }
    }
}

fn create_config(
    network_id: &Digest,
    identity: &SigningKey,
    listen_address: SocketAddr,
) -> lookup::Config<commonware_stream::SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>> {
    let seed = Bytes::from_owner(identity.to_bytes());
    let handshake = Sake {
        signer: ed25519::PrivateKey::decode(seed).expect("every 32 bytes are an Ed25519 seed"),
        // A server with a wrong clock must still connect and follow the log.
        synchrony_bound: Duration::from_secs(3600),
        max_handshake_age: Duration::from_secs(3600),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        Cups::new(handshake, cups::Version::V1),
        &encode_labeled("qcf-v1-peers", network_id),
        listen_address,
        // A server that joins is not yet in the roster that it dials.
        NZUsize!(MAX_SERVER_COUNT + 1),
        MAX_PEER_MESSAGE_SIZE as u32,
        NZUsize!(1024),
    );
    // Peers are known by key; they may connect from another address than the one they listen on.
    config.bypass_ip_check = true;
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(256));
    config.allowed_handshake_rate_per_subnet = Quota::per_second(NZU32!(512));
    // A restarted server reaches 39 peers in 0.4 s.
    config.dial_frequency = Duration::from_millis(10);
    config.peer_connection_cooldown = Duration::from_millis(500);
    config.dial_timeout = Duration::from_secs(2);
    // A connection's reader admits two pings in this interval and blocks on a third, so pings that
    // queue during a pause or partition would prolong it. None queue at over twice the 60 s
    // read timeout. Votes and status queries keep the connections open.
    config.ping_frequency = Duration::from_secs(300);
    config.tracked_peer_sets = NZUsize!(2);
    config.block_duration = Duration::from_secs(30);
    config
}

/// Messages a second from one peer: several times what an honest one sends.
fn get_quota(channel: Channel) -> Quota {
    let rate = match channel {
        Channel::Votes | Channel::Certificates | Channel::Pending => NZU32!(256),
        Channel::Resolver | Channel::Proposals => NZU32!(64),
        Channel::Recovery => NZU32!(512),
    };
    Quota::per_second(rate).allow_burst(NZU32!(64))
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
