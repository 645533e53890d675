//! The frames of one established connection.
//!
//! After the version frame, each holds the index of a channel in one byte and a message. An empty
//! frame is a keepalive. The frame of a large bulk message is sent in [fragments](super::fragments).

use std::{convert::Infallible, io, time::Duration};

use bytes::Bytes;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_stream::{cups, sake};
use parking_lot::Mutex;
use qcf_protocol::version::VersionMismatch;
use tokio::{
    sync::{Notify, mpsc},
    time::{error::Elapsed, timeout},
};

use super::{
    PeerNetwork,
    fragments::{Fragments, Uplink, decode_acknowledgement, is_fragment},
    peer::Peer,
    socket::{SocketReader, SocketWriter},
};
use crate::{Channel, Inbound, MAX_PEER_MESSAGE_SIZE};

pub(super) const MAX_FRAME_SIZE: u32 = 1 + MAX_PEER_MESSAGE_SIZE as u32;
/// A fifth of the time after which the peer closes a silent connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The messages of each priority that may wait to be sent.
const SEND_QUEUE_CAPACITY: usize = 1024;
/// Waiting messages share a write until it has this many bytes.
const WRITE_BATCH_SIZE: usize = 16 << 10;

type Message = (Channel, Bytes);

pub(super) struct Connection {
    pub(super) sender: cups::Sender<ChaCha20Poly1305, SocketWriter>,
    pub(super) receiver: FrameReceiver,
}

pub(super) struct FrameReceiver {
    inner: cups::Receiver<ChaCha20Poly1305, SocketReader>,
    has_read_version: bool,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Handshake(#[from] sake::Error),
    #[error("the dial or the handshake timed out")]
    Timeout(#[from] Elapsed),
    #[error("the peer's key is invalid, unknown or blocked")]
    UnacceptablePeer,
    #[error("a newer handshake displaced this one")]
    Displaced,
    #[error(transparent)]
    Frame(#[from] cups::Error),
    #[error(transparent)]
    Version(#[from] VersionMismatch),
    #[error("a frame names the unknown channel {0}")]
    UnknownChannel(u8),
    #[error("the peer has acknowledged {0} fragments, which is none or more than were sent")]
    WrongAcknowledgement(usize),
    #[error("the fragments of a frame exceed {MAX_FRAME_SIZE} bytes")]
    OversizedFragments,
}

/// The send queues of a connection, by priority: urgent messages, small bulk messages, paced gossip and
/// paced responses.
#[derive(Clone)]
pub(super) struct Outbox([mpsc::Sender<Message>; 4]);

pub(super) struct OutboxReceiver([mpsc::Receiver<Message>; 4]);

/// Shared by the sending and the receiving half of a connection.
struct SharedFragments {
    state: Mutex<Fragments>,
    /// An acknowledgement has arrived or is due.
    change: Notify,
}

pub(super) fn create_outbox() -> (Outbox, OutboxReceiver) {
    let queues = [(); 4].map(|()| mpsc::channel(SEND_QUEUE_CAPACITY));
    let senders = queues.each_ref().map(|(sender, _)| sender.clone());
    (Outbox(senders), OutboxReceiver(queues.map(|(_, receiver)| receiver)))
}

impl Connection {
    /// Runs until the connection fails. `index` is its index among those of `peer`.
    pub(super) async fn exchange_messages(
        mut self,
        peer: &Peer,
        network: &PeerNetwork,
        mut outbox: OutboxReceiver,
        index: usize,
    ) -> Result<Infallible, ConnectionError> {
        let shared = SharedFragments { state: Mutex::new(Fragments::new()), change: Notify::new() };
        let send_messages = async {
            loop {
                let frames = outbox.receive_frames(&shared, &network.uplink);
                match timeout(KEEPALIVE_INTERVAL, frames).await {
                    Ok(frames) => self.sender.send_many(frames).await?,
                    Err(_) if peer.is_redundant(index) => {}
                    Err(_) => self.sender.send(Bytes::new()).await?,
                }
            }
        };
        tokio::select! {
            result = send_messages => result,
            result = self.receiver.receive_messages(peer, network, &shared, index) => result,
        }
    }
}

impl FrameReceiver {
    pub(super) fn new(inner: cups::Receiver<ChaCha20Poly1305, SocketReader>) -> Self {
        Self { inner, has_read_version: false }
    }

    /// Reads the version frame of `peer`, unless an earlier call has.
    pub(super) async fn check_version(
        &mut self,
        peer: &Peer,
        network: &PeerNetwork,
    ) -> Result<(), ConnectionError> {
        if !std::mem::replace(&mut self.has_read_version, true) {
            let frame = self.receive_frame(peer).await?;
            peer.budget.charge_frame(frame.len());
            network.versions.check_frame(&peer.key, &frame)?;
        }
        Ok(())
    }

    async fn receive_messages(
        &mut self,
        peer: &Peer,
        network: &PeerNetwork,
        fragments: &SharedFragments,
        index: usize,
    ) -> Result<Infallible, ConnectionError> {
        self.check_version(peer, network).await?;
        loop {
            let mut frame = self.receive_frame(peer).await?;
            peer.record_frame(index, is_fragment(&frame));
            // Acknowledgements are not charged, since this server's own fragments bound their number.
            if let Some(count) = decode_acknowledgement(&frame) {
                fragments.state.lock().receive_acknowledgement(count)?;
                fragments.change.notify_one();
                continue;
            }
            peer.budget.charge_frame(frame.len());
            if is_fragment(&frame) {
                let joined = fragments.state.lock().receive_fragment(&frame)?;
                fragments.change.notify_one();
                frame = joined.unwrap_or_default();
            }
            let frame = peer.budget.hold_frame(frame).await;
            let Some(&tag) = frame.first() else { continue };
            let channel = Channel::ALL.get(usize::from(tag));
            let channel = *channel.ok_or(ConnectionError::UnknownChannel(tag))?;
            peer.budget.wait_for_message_token(channel).await;
            let message = Inbound { channel, sender: peer.key, bytes: frame.slice(1..) };
            // The receiver is gone only while the process stops.
            let _ = network.inbound.send(message).await;
        }
    }

    async fn receive_frame(&mut self, peer: &Peer) -> Result<Bytes, cups::Error> {
        // Waiting comes first, so that a new connection reads nothing while the peer is in debt.
        peer.budget.wait_for_balance().await;
        Ok(Bytes::from(self.inner.recv().await?.coalesce()))
    }
}

impl Outbox {
    pub(super) fn is_open(&self) -> bool {
        !self.0[0].is_closed()
    }

    pub(super) async fn wait_until_closed(&self) {
        self.0[0].closed().await
    }

    /// Drops `bytes` if its queue is full.
    pub(super) fn push_message(&self, channel: Channel, bytes: Bytes) {
        // A peer that downloads a hop would otherwise get each slice long after the blocks' other voters.
        let is_paced_response = channel == Channel::Recovery && channel.is_paced(bytes.len());
        let index = channel.get_queue_index(bytes.len()) + usize::from(is_paced_response);
        let _ = self.0[index].try_send((channel, bytes));
    }
}

impl OutboxReceiver {
    /// Returns the frames of the next write. It is safe to cancel.
    async fn receive_frames(&mut self, shared: &SharedFragments, uplink: &Uplink) -> Vec<Vec<u8>> {
        let [urgent, small, gossip, responses] = &mut self.0;
        let mut next = None;
        loop {
            let mut frames = Vec::from_iter(shared.state.lock().take_acknowledgement());
            let mut total_size = 0;
            while total_size < WRITE_BATCH_SIZE
                && let Some((channel, bytes)) =
                    next.take().or_else(|| urgent.try_recv().or_else(|_| small.try_recv()).ok())
            {
                frames.push([&[channel as u8], &bytes[..]].concat());
                total_size += 1 + bytes.len();
            }
            let has_message = {
                let mut fragments = shared.state.lock();
                if !fragments.has_outgoing_message()
                    && let Ok((channel, bytes)) =
                        gossip.try_recv().or_else(|_| responses.try_recv())
                {
                    fragments.start_message(channel, bytes, uplink);
                }
                frames.extend(fragments.take_fragment());
                fragments.has_outgoing_message()
            };
            if !frames.is_empty() {
                return frames;
            }
            tokio::select! {
                biased;
                Some(message) = urgent.recv() => next = Some(message),
                Some(message) = small.recv() => next = Some(message),
                Some((channel, bytes)) = gossip.recv(), if !has_message => {
                    shared.state.lock().start_message(channel, bytes, uplink);
                }
                Some((channel, bytes)) = responses.recv(), if !has_message => {
                    shared.state.lock().start_message(channel, bytes, uplink);
                }
                () = shared.change.notified() => {}
            }
        }
    }
}
