//! Sends random bytes and damaged copies of its real messages on every channel.

use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

use bytes::Bytes;
use qcf_consensus::{Channel, MAX_PEER_MESSAGE_SIZE, PeerKey};
use qcf_protocol::constants::PROTOCOL_VERSION;
use rand::{Rng, RngExt};

use super::behavior::{Behavior, Server};

/// A peer disconnects the sender of a malformed engine message. So the other channels come first,
/// and after this long each peer gets garbage on one of the engine's.
const ENGINE_CHANNEL_DELAY: Duration = Duration::from_secs(3);
const ENGINE_CHANNELS: [Channel; 3] = [Channel::Votes, Channel::Certificates, Channel::Resolver];

#[derive(Default)]
pub struct Garbage {
    start: OnceLock<Instant>,
}

impl Behavior for Garbage {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        let mut targets = self.list_targets(server, channel);
        targets.retain(|target| peers.contains(target));
        send_garbage(server, channel, &targets, damage_message(bytes.to_vec()));
        server.peer_sender.send(channel, peers, bytes);
    }

    fn send_unsolicited(&self, server: &Server) {
        let epoch = server.replica.get_status().epoch.to_le_bytes();
        for channel in Channel::ALL {
            let is_engine_channel = ENGINE_CHANNELS.contains(&channel);
            let prefix = if is_engine_channel { &epoch[..] } else { &[PROTOCOL_VERSION] };
            let bytes = generate_message(prefix);
            send_garbage(server, channel, &self.list_targets(server, channel), bytes);
        }
    }
}

impl Garbage {
    fn list_targets(&self, server: &Server, channel: Channel) -> Vec<PeerKey> {
        let is_due = self.start.get_or_init(Instant::now).elapsed() >= ENGINE_CHANNEL_DELAY;
        let peers = server.list_peers().into_iter();
        match ENGINE_CHANNELS.iter().position(|engine_channel| *engine_channel == channel) {
            Some(offset) if is_due => peers.skip(offset).step_by(ENGINE_CHANNELS.len()).collect(),
            Some(_) => Vec::new(),
            None => peers.collect(),
        }
    }
}

fn send_garbage(server: &Server, channel: Channel, targets: &[PeerKey], bytes: Vec<u8>) {
    if !targets.is_empty() {
        server.record_lie();
        server.peer_sender.send(channel, targets, bytes.into());
    }
}

/// Returns random bytes. Most start with `prefix` and a valid tag, and so get past the first check.
fn generate_message(prefix: &[u8]) -> Vec<u8> {
    let mut rng = rand::rng();
    let size = match rng.random_range(0..100) {
        0 => MAX_PEER_MESSAGE_SIZE,
        1..20 => rng.random_range(0..12),
        _ => rng.random_range(12..2048),
    };
    let mut bytes = vec![0; size];
    rng.fill_bytes(&mut bytes);
    if size > prefix.len() && rng.random_ratio(3, 4) {
        bytes[..prefix.len()].copy_from_slice(prefix);
        bytes[prefix.len()] %= 3;
    }
    bytes
}

/// Flips a bit, truncates, or sets what may be a length or a number to its maximum.
fn damage_message(mut bytes: Vec<u8>) -> Vec<u8> {
    let mut rng = rand::rng();
    let offset = rng.random_range(0..=bytes.len().saturating_sub(1));
    let tail = bytes.iter_mut().skip(offset);
    match rng.random_range(0..3) {
        0 => tail.take(1).for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        1 => tail.take(8).for_each(|byte| *byte = u8::MAX),
        _ => bytes.truncate(offset),
    }
    bytes
}
