//! A server's simulated links to its peers: a constant delay, and isolation.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::RwLock;
use qcf_consensus::{Channel, PeerKey, PeerSender};
use qcf_protocol::{Descriptor, Roster};

use super::control::Control;

/// A full queue drops messages, like a full link.
const MAX_DELAYED_COUNT: usize = 1 << 16;

/// Wraps the real sender. Both ends drop what they send, so isolation holds in both directions.
pub struct SimulatedLinks {
    inner: Arc<dyn PeerSender>,
    control: Arc<Control>,
    /// By server index.
    peer_keys: RwLock<Vec<PeerKey>>,
    queue: SyncSender<DelayedMessage>,
}

struct DelayedMessage {
    due: Instant,
    channel: Channel,
    recipients: Vec<PeerKey>,
    bytes: Bytes,
}

impl SimulatedLinks {
    pub fn new(inner: Arc<dyn PeerSender>, control: Arc<Control>) -> Self {
        let (queue, messages) = sync_channel(MAX_DELAYED_COUNT);
        let peer_sender = inner.clone();
        std::thread::spawn(move || deliver_messages(messages, peer_sender.as_ref()));
        Self { inner, control, peer_keys: RwLock::default(), queue }
    }
}

impl PeerSender for SimulatedLinks {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        let settings = self.control.get_settings();
        let mut recipients = recipients.to_vec();
        for key in settings
            .unreachable
            .iter()
            .filter_map(|index| self.peer_keys.read().get(*index).copied())
        {
            recipients.retain(|recipient| *recipient != key);
        }
        if recipients.is_empty() {
            return;
        }
        if settings.link_delay_us == 0 {
            return self.inner.send(channel, &recipients, bytes);
        }
        let due = Instant::now() + Duration::from_micros(settings.link_delay_us);
        drop(self.queue.try_send(DelayedMessage { due, channel, recipients, bytes }));
    }

    fn track_roster(&self, roster: &Roster) {
        *self.peer_keys.write() =
            roster.members.iter().map(|member| member.descriptor.identity_key).collect();
        self.inner.track_roster(roster);
    }

    fn track_pending_members(&self, descriptors: &[Descriptor]) {
        self.inner.track_pending_members(descriptors);
    }

    fn is_transferring(&self, peer: &PeerKey) -> bool {
        self.inner.is_transferring(peer)
    }

    fn refund_received_bytes(&self, peer: &PeerKey, size: usize) {
        self.inner.refund_received_bytes(peer, size);
    }

    fn block_peer(&self, peer: &PeerKey) {
        self.inner.block_peer(peer);
    }
}

/// The delay is the same for every message, so the queue is in order of due time.
fn deliver_messages(messages: Receiver<DelayedMessage>, peer_sender: &dyn PeerSender) {
    for DelayedMessage { due, channel, recipients, bytes } in messages {
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        peer_sender.send(channel, &recipients, bytes);
    }
}
