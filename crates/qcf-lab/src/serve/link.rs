//! A server's simulated links to its peers: a constant delay for each, and isolation.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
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
        let mut recipients_by_delay_us = BTreeMap::<u64, Vec<PeerKey>>::new();
        for recipient in recipients {
            let index = self.peer_keys.read().iter().position(|key| key == recipient);
            if !index.is_some_and(|index| settings.unreachable.contains(&index)) {
                let delay_us = index.and_then(|index| settings.peer_delays_us.get(index));
                let delay_us = *delay_us.unwrap_or(&settings.link_delay_us);
                recipients_by_delay_us.entry(delay_us).or_default().push(*recipient);
            }
        }
        for (delay_us, recipients) in recipients_by_delay_us {
            let (due, bytes) = (Instant::now() + Duration::from_micros(delay_us), bytes.clone());
            match delay_us {
                0 => self.inner.send(channel, &recipients, bytes),
                _ => drop(self.queue.try_send(DelayedMessage { due, channel, recipients, bytes })),
            }
        }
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

/// Sends each message when it is due, so a distant peer's message does not delay a near one's.
fn deliver_messages(messages: Receiver<DelayedMessage>, peer_sender: &dyn PeerSender) {
    let mut pending = BTreeMap::<(Instant, u64), DelayedMessage>::new();
    for sequence_number in 0.. {
        while let Some(entry) =
            pending.first_entry().filter(|entry| entry.key().0 <= Instant::now())
        {
            let DelayedMessage { channel, recipients, bytes, .. } = entry.remove();
            peer_sender.send(channel, &recipients, bytes);
        }
        let timeout = pending.keys().next().map_or(Duration::MAX, |(due, _)| *due - Instant::now());
        match messages.recv_timeout(timeout) {
            Ok(message) if pending.len() < MAX_DELAYED_COUNT => {
                pending.insert((message.due, sequence_number), message);
            }
            Ok(_) | Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
