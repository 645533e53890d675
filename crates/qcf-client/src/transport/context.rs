//! What the calls of one operation share.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use qcf_channel::LinkMeter;
use qcf_protocol::Network;
use tokio::sync::watch;

use super::{Socks5Dialer, pool::Connections, selection::RelaySelection};

/// Distinguishes one operation from the others. The value is random, and is never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OperationId(pub(super) u64);

/// The connections of one operation, its choice of relay and the measurement of its link. Dropping
/// it closes the connections.
///
/// Calls with different contexts share no connection and no proxy credentials, except under
/// [`Pooling::Shared`](super::Pooling::Shared). A context belongs to one transport.
pub struct OperationContext {
    id: OperationId,
    network: watch::Receiver<Arc<Network>>,
    meter: Arc<LinkMeter>,
    /// The latest epoch that a relay has claimed since [`Self::take_relay_epoch`].
    relay_epoch: AtomicU64,
    pub(super) selection: Mutex<RelaySelection>,
    pub(super) connections: Connections,
    pub(super) proxy: OnceLock<Socks5Dialer>,
}

impl OperationContext {
    /// `network` supplies the latest verified roster.
    pub fn new(network: watch::Receiver<Arc<Network>>) -> Self {
        Self {
            id: OperationId(rand::random()),
            network,
            meter: Arc::default(),
            relay_epoch: AtomicU64::new(0),
            selection: Mutex::default(),
            connections: Connections::default(),
            proxy: OnceLock::new(),
        }
    }

    pub fn get_id(&self) -> OperationId {
        self.id
    }

    pub fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    /// Returns the measurement from which the operation's timeouts derive. The transport feeds it.
    pub fn get_meter(&self) -> &Arc<LinkMeter> {
        &self.meter
    }

    /// Records a relay's unverified claim that `epoch` has started.
    pub fn record_relay_epoch(&self, epoch: u64) {
        self.relay_epoch.fetch_max(epoch, Relaxed);
    }

    pub(crate) fn take_relay_epoch(&self) -> u64 {
        self.relay_epoch.swap(0, Relaxed)
    }

    /// Sends later calls through another relay, because the current one withholds responses.
    pub(crate) fn leave_relay(&self) {
        self.selection.lock().leave_current_relay();
    }

    /// Returns the number of relays that the operation has left, or `None` if it has no further
    /// relay to go to.
    pub(crate) fn get_relay_generation(&self) -> Option<usize> {
        self.selection.lock().get_generation()
    }

    /// Returns whether the operation has connections, and each is silent despite a ping.
    pub(crate) fn is_link_silent(&self) -> bool {
        self.connections.are_all_silent()
    }
}
