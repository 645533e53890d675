//! The connections to one peer: when it is dialed, and which connection carries a message.
//!
//! A server dials whenever it has no connection, and accepts the peer at any time. It holds one
//! connection in each direction at most, and reads both, so two dials that cross need no arbitration.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_io::retry::Backoff;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, sleep_until},
};

use super::{
    PeerNetwork,
    connection::{Connection, Outbox, create_outbox},
    flow_control::PeerBudget,
};
use crate::{BLOCK_DURATION, Channel, PeerKey};

/// A peer that starts dials this server, so these delay a connection only after a network fault.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REDIAL_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two accepted connections. Each can make this server read one unfinished
/// frame, which is not charged.
const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(250);
/// The index of the connection that the server with the lower key has dialed.
const PREFERRED_INDEX: usize = 0;
/// Longer than the interval of keepalives. A connection without a byte is soon closed, so an open one
/// without a frame for this long is in the middle of one.
pub const SLOW_FRAME_DURATION: Duration = Duration::from_millis(1500);

pub(super) struct Peer {
    pub(super) key: PeerKey,
    pub(super) budget: PeerBudget,
    address: Mutex<String>,
    /// Of the last connection in each direction. It is closed once that connection has ended.
    outboxes: Mutex<[Option<Outbox>; 2]>,
    /// The connection that carries new messages while it is open.
    active_index: AtomicUsize,
    accepted_connections: mpsc::Sender<Connection>,
    block_end_time: Mutex<Instant>,
    block_start: Notify,
    /// When the last frame arrived, or the last connection began.
    frame_time: Mutex<Instant>,
    /// When the last slow frame or fragment arrived.
    transfer_time: Mutex<Option<Instant>>,
}

impl Peer {
    /// Also returns the task that runs the peer's connections, and never ends.
    pub(super) fn new(
        key: PeerKey,
        address: String,
        server_count: usize,
        network: Arc<PeerNetwork>,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (accepted_connections, connections) = mpsc::channel(1);
        let peer = Arc::new(Self {
            key,
            budget: PeerBudget::new(server_count),
            address: Mutex::new(address),
            outboxes: Mutex::default(),
            active_index: AtomicUsize::default(),
            accepted_connections,
            block_end_time: Mutex::new(Instant::now()),
            block_start: Notify::new(),
            frame_time: Mutex::new(Instant::now()),
            transfer_time: Mutex::default(),
        });
        (peer.clone(), async move { peer.run_connections(&network, connections).await })
    }

    /// `address` applies from the next dial.
    pub(super) fn update_roster(&self, address: String, server_count: usize) {
        *self.address.lock() = address;
        self.budget.set_server_count(server_count);
    }

    /// Drops `bytes` if no connection is open, or the peer's budget or queue is full.
    pub(super) fn send_message(&self, channel: Channel, bytes: Bytes) {
        let (outboxes, index) = (self.outboxes.lock(), self.active_index.load(Relaxed));
        let mut outboxes = outboxes[index].iter().chain(&outboxes[1 - index]);
        if let Some(outbox) = outboxes.find(|outbox| outbox.is_open())
            && let Some(bytes) = self.budget.try_charge_send(channel, bytes)
        {
            outbox.push_message(channel, bytes);
        }
    }

    /// Closes `connection` if another one already waits for [`MIN_ACCEPT_INTERVAL`].
    pub(super) fn accept_connection(&self, connection: Connection) {
        let _ = self.accepted_connections.try_send(connection);
    }

    /// A frame has arrived on the connection `index`. If that is the preferred one, it works, so both
    /// servers end up sending on it.
    pub(super) fn record_frame(&self, index: usize, is_fragment: bool) {
        if index == PREFERRED_INDEX {
            self.active_index.store(index, Relaxed);
        }
        let now = Instant::now();
        let duration = now - std::mem::replace(&mut *self.frame_time.lock(), now);
        if duration > SLOW_FRAME_DURATION || is_fragment {
            *self.transfer_time.lock() = Some(now);
        }
    }

    pub(super) fn is_transferring(&self) -> bool {
        let is_open = (0..2).any(|index| self.get_open_outbox(index).is_some());
        let is_recent = |time: Instant| time.elapsed() <= SLOW_FRAME_DURATION;
        is_open
            && (!is_recent(*self.frame_time.lock())
                || self.transfer_time.lock().is_some_and(is_recent))
    }

    /// Returns whether the preferred connection has replaced the connection `index`, which then gets
    /// no keepalive and times out after the peer has stopped using it.
    pub(super) fn is_redundant(&self, index: usize) -> bool {
        index != PREFERRED_INDEX
            && self.active_index.load(Relaxed) == PREFERRED_INDEX
            && self.get_open_outbox(PREFERRED_INDEX).is_some()
    }

    pub(super) fn start_block(&self) {
        *self.block_end_time.lock() = Instant::now() + BLOCK_DURATION;
        self.block_start.notify_one();
    }

    pub(super) fn is_blocked(&self) -> bool {
        Instant::now() < *self.block_end_time.lock()
    }

    async fn run_connections(
        &self,
        network: &PeerNetwork,
        mut accepted: mpsc::Receiver<Connection>,
    ) {
        loop {
            tokio::select! {
                () = self.run_dialed_connections(network) => {}
                () = self.run_accepted_connections(network, &mut accepted) => {}
                () = self.block_start.notified() => {}
            }
            while self.is_blocked() {
                let end_time = *self.block_end_time.lock();
                sleep_until(end_time).await;
            }
        }
    }

    async fn run_dialed_connections(&self, network: &PeerNetwork) {
        let create_backoff = || Backoff::new(MIN_REDIAL_INTERVAL, MAX_REDIAL_INTERVAL);
        let (index, mut backoff) = (self.get_dialed_index(network), create_backoff());
        loop {
            while let Some(outbox) = self.get_open_outbox(1 - index) {
                outbox.wait_until_closed().await;
            }
            let (start_time, address) = (Instant::now(), self.address.lock().clone());
            match network.upgrader.dial_peer(&self.key, &address).await {
                Ok(connection) => self.run_connection(network, connection, index).await,
                Err(error) => tracing::debug!(address, %error, "cannot connect to a peer"),
            }
            if start_time.elapsed() > MAX_REDIAL_INTERVAL {
                backoff = create_backoff();
            }
            sleep_until(start_time + backoff.take_ceiling()).await;
        }
    }

    /// A new connection replaces the open one, since the peer dials only after it has lost that.
    async fn run_accepted_connections(
        &self,
        network: &PeerNetwork,
        accepted: &mut mpsc::Receiver<Connection>,
    ) {
        let (index, mut next) = (1 - self.get_dialed_index(network), accepted.recv().await);
        while let Some(connection) = next {
            let mut receive_next = std::pin::pin!(async {
                sleep(MIN_ACCEPT_INTERVAL).await;
                accepted.recv().await
            });
            next = tokio::select! {
                biased;
                next = &mut receive_next => next,
                () = self.run_connection(network, connection, index) => receive_next.await,
            };
        }
    }

    /// The newest connection becomes the active one, since the other may lead to a host that has
    /// lost power.
    async fn run_connection(&self, network: &PeerNetwork, connection: Connection, index: usize) {
        let (outbox, messages) = create_outbox();
        *self.frame_time.lock() = Instant::now();
        self.outboxes.lock()[index] = Some(outbox);
        self.active_index.store(index, Relaxed);
        let Err(error) = connection.exchange_messages(self, network, messages, index).await;
        tracing::debug!(address = *self.address.lock(), %error, "lost a connection to a peer");
    }

    fn get_dialed_index(&self, network: &PeerNetwork) -> usize {
        if network.own_key.0 < self.key.0 { PREFERRED_INDEX } else { 1 - PREFERRED_INDEX }
    }

    fn get_open_outbox(&self, index: usize) -> Option<Outbox> {
        self.outboxes.lock()[index].clone().filter(Outbox::is_open)
    }
}
