//! The connections of a ceremony: one for each pair of members, dialed by the lower identity key.
//!
//! Each connection replays the peer's whole outbox, so a member that was killed or cut off needs
//! no record of what it had received.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use qcf_crypto::Digest;
use qcf_io::retry::Backoff;
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};
use zeroize::Zeroizing;

use crate::{
    channel::{Channel, FrameReceiver, FrameSender},
    message::{Message, Step},
    progress::Fault,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(20);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);
/// Unauthenticated connections allowed beyond one for each member. The oldest is dropped first.
const SPARE_HANDSHAKE_COUNT: usize = 64;

/// What the connections report about a peer.
pub(crate) enum Event {
    Connected,
    Disconnected,
    Message(Message),
    Status(Status),
    Fault(Fault),
    /// Both sides have sent [`Message::Complete`].
    Finished,
}

/// The heartbeat: the step that the sender is at, and the members that it waits for.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Status {
    pub step: Step,
    pub waiting_for: Vec<usize>,
}

/// What every connection task shares. The vectors are indexed by member.
pub(crate) struct Connections {
    pub ceremony_id: Digest,
    pub identity: PrivateKey,
    pub own_index: usize,
    pub identity_keys: Vec<PublicKey>,
    pub addresses: Vec<String>,
    pub outboxes: Vec<watch::Receiver<Vec<Message>>>,
    pub status: watch::Receiver<Status>,
    pub events: mpsc::Sender<(usize, Event)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Frame {
    CeremonyId(Digest),
    Status(Status),
    Message(Message),
}

impl Connections {
    /// Keeps a connection to every peer until the future is dropped.
    pub async fn run(self, listener: TcpListener) {
        let connections = Arc::new(self);
        let mut dialers = JoinSet::new();
        for (peer, key) in connections.identity_keys.iter().enumerate() {
            if *key > connections.identity_keys[connections.own_index] {
                dialers.spawn(connections.clone().dial_peer(peer));
            }
        }
        connections.accept_peers(listener).await;
    }

    async fn dial_peer(self: Arc<Self>, peer: usize) {
        let mut backoff = Backoff::new(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY);
        loop {
            let connect = async {
                let stream = qcf_io::dial::connect_endpoint(&self.addresses[peer]).await?;
                Channel::dial(stream, &self.identity, &self.identity_keys[peer]).await
            };
            if let Ok(Ok(channel)) = timeout(HANDSHAKE_TIMEOUT, connect).await
                && self.clone().serve_peer(peer, channel).await
            {
                return;
            }
            let delay = backoff.draw_upper_half_delay(&mut rand::rng());
            sleep(delay).await;
        }
    }

    async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        let member_count = self.identity_keys.len();
        let mut handshakes = JoinSet::new();
        let mut handshake_handles: Vec<AbortHandle> = Vec::new();
        let mut sessions = JoinSet::new();
        let mut session_handles: Vec<Option<AbortHandle>> = vec![None; member_count];
        loop {
            tokio::select! {
                accepted = listener.accept() => {
                    let Ok((stream, _)) = accepted else {
                        sleep(MIN_REDIAL_DELAY).await;
                        continue;
                    };
                    handshake_handles.retain(|handle| !handle.is_finished());
                    if handshake_handles.len() >= member_count + SPARE_HANDSHAKE_COUNT {
                        handshake_handles.remove(0).abort();
                    }
                    let connections = self.clone();
                    handshake_handles.push(handshakes.spawn(timeout(HANDSHAKE_TIMEOUT, async move {
                        Channel::accept(stream, &connections.identity, &connections.identity_keys).await
                    })));
                }
                Some(handshake) = handshakes.join_next() => {
                    if let Ok(Ok(Ok((peer, channel)))) = handshake {
                        let session = sessions.spawn(self.clone().serve_peer(peer, channel));
                        if let Some(previous) = session_handles[peer].replace(session) {
                            previous.abort();
                        }
                    }
                }
                Some(_) = sessions.join_next() => {}
            }
        }
    }

    /// Returns true if both sides completed, and false if the connection failed before that.
    async fn serve_peer(self: Arc<Self>, peer: usize, channel: Channel) -> bool {
        let Channel { mut sender, mut receiver } = channel;
        let exchange = async {
            send_frame(&mut sender, &Frame::CeremonyId(self.ceremony_id)).await?;
            match self.receive_frame(peer, &mut receiver).await? {
                Frame::CeremonyId(id) if id == self.ceremony_id => {}
                _ => return Err(self.report_fault(peer, Fault::DifferentCeremony).await),
            }
            self.report_event(peer, Event::Connected).await;
            tokio::try_join!(
                self.send_outbox(peer, &mut sender),
                self.receive_messages(peer, &mut receiver)
            )
        };
        let is_finished = exchange.await.is_ok();
        let event = if is_finished { Event::Finished } else { Event::Disconnected };
        self.report_event(peer, event).await;
        is_finished
    }

    async fn send_outbox(&self, peer: usize, sender: &mut FrameSender) -> io::Result<()> {
        let mut outbox = self.outboxes[peer].clone();
        let mut sent_count = 0;
        loop {
            let next_message = outbox.borrow_and_update().get(sent_count).cloned();
            if let Some(message) = next_message {
                let step = message.get_step();
                send_frame(sender, &Frame::Message(message)).await?;
                if step == Step::Complete {
                    return Ok(());
                }
                sent_count += 1;
            } else if let Ok(changed) = timeout(HEARTBEAT_INTERVAL, outbox.changed()).await {
                changed.map_err(io::Error::other)?;
            } else {
                let status = self.status.borrow().clone();
                send_frame(sender, &Frame::Status(status)).await?;
            }
        }
    }

    async fn receive_messages(&self, peer: usize, receiver: &mut FrameReceiver) -> io::Result<()> {
        loop {
            match self.receive_frame(peer, receiver).await? {
                Frame::Message(message) => {
                    let step = message.get_step();
                    self.report_event(peer, Event::Message(message)).await;
                    if step == Step::Complete {
                        return Ok(());
                    }
                }
                Frame::Status(status) => self.report_event(peer, Event::Status(status)).await,
                Frame::CeremonyId(_) => {
                    return Err(self.report_fault(peer, Fault::MalformedMessage).await);
                }
            }
        }
    }

    async fn receive_frame(&self, peer: usize, receiver: &mut FrameReceiver) -> io::Result<Frame> {
        let bytes = timeout(IDLE_TIMEOUT, receiver.receive_frame()).await??;
        match borsh::from_slice(&bytes) {
            Ok(frame) => Ok(frame),
            Err(_) => Err(self.report_fault(peer, Fault::MalformedMessage).await),
        }
    }

    /// Reports `fault` and returns the error that closes the connection.
    async fn report_fault(&self, peer: usize, fault: Fault) -> io::Error {
        self.report_event(peer, Event::Fault(fault.clone())).await;
        io::Error::other(fault)
    }

    async fn report_event(&self, peer: usize, event: Event) {
        // The receiver is gone only while the driver shuts down.
        let _ = self.events.send((peer, event)).await;
    }
}

async fn send_frame(sender: &mut FrameSender, frame: &Frame) -> io::Result<()> {
    sender.send_frame(&Zeroizing::new(borsh::to_vec(frame)?)).await
}
