//! The frames of one established connection.
//!
//! After the version frame, each holds the index of a channel in one byte and a message. An empty
//! frame is a keepalive.

use std::{convert::Infallible, io, time::Duration};

use bytes::Bytes;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_stream::{cups, sake};
use qcf_protocol::version::VersionMismatch;
use tokio::{
    sync::mpsc,
    time::{error::Elapsed, timeout},
};

use super::{
    PeerNetwork,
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
const WRITE_BATCH_SIZE: usize = 64 << 10;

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
}

/// The send queues of a connection: with priority, and without.
#[derive(Clone)]
pub(super) struct Outbox([mpsc::Sender<Message>; 2]);

pub(super) struct OutboxReceiver([mpsc::Receiver<Message>; 2]);

pub(super) fn create_outbox() -> (Outbox, OutboxReceiver) {
    let [urgent, bulk] = [(); 2].map(|()| mpsc::channel(SEND_QUEUE_CAPACITY));
    (Outbox([urgent.0, bulk.0]), OutboxReceiver([urgent.1, bulk.1]))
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
        let send_messages = async {
            loop {
                match timeout(KEEPALIVE_INTERVAL, outbox.receive_frames()).await {
                    Ok(frames) => self.sender.send_many(frames).await?,
                    Err(_) if peer.is_redundant(index) => {}
                    Err(_) => self.sender.send(Bytes::new()).await?,
                }
            }
        };
        tokio::select! {
            result = send_messages => result,
            result = self.receiver.receive_messages(peer, network, index) => result,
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
            network.versions.check_frame(&peer.key, &self.receive_frame(peer).await?)?;
        }
        Ok(())
    }

    async fn receive_messages(
        &mut self,
        peer: &Peer,
        network: &PeerNetwork,
        index: usize,
    ) -> Result<Infallible, ConnectionError> {
        self.check_version(peer, network).await?;
        loop {
            let frame = self.receive_frame(peer).await?;
            peer.record_frame(index, &frame);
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
        let frame = Bytes::from(self.inner.recv().await?.coalesce());
        Ok(peer.budget.charge_receive(frame).await)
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
        let _ = self.0[usize::from(channel.is_bulk())].try_send((channel, bytes));
    }
}

impl OutboxReceiver {
    /// Returns the frames of the next write. It is safe to cancel.
    async fn receive_frames(&mut self) -> Vec<Vec<u8>> {
        let [urgent, bulk] = &mut self.0;
        let mut next = tokio::select! {
            biased;
            Some(message) = urgent.recv() => Some(message),
            Some(message) = bulk.recv() => Some(message),
            else => unreachable!("a peer holds the outbox of its running connection"),
        };
        let (mut frames, mut total_size) = (Vec::new(), 0);
        while let Some((channel, bytes)) = next.take() {
            frames.push([&[channel as u8], &bytes[..]].concat());
            total_size += 1 + bytes.len();
            if total_size < WRITE_BATCH_SIZE {
                next = urgent.try_recv().or_else(|_| bulk.try_recv()).ok();
            }
        }
        frames
    }
}
