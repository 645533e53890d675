//! What the calls of one operation share.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use qcf_channel::LinkMeter;
use qcf_protocol::Network;
use tokio::sync::watch;

use super::{
    dial_policy::{DialGuard, DialPolicy},
    pool::Connections,
    queue::QueueTimer,
    selection::{EpochClaim, RelaySelection},
};

/// With a longer round trip, the server answers before the relay's window has grown, and the records
/// would queue behind the padding.
const MAX_PADDED_ROUND_TRIP: Duration = Duration::from_millis(400);

/// Distinguishes one operation from the others. The value is random, and is never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OperationId(pub(super) u64);

/// The relay that an operation has tried first.
#[derive(Clone, Copy, Debug)]
pub struct FirstRelay {
    pub relay_index: usize,
    /// The number of relays from which it was chosen.
    pub relay_count: usize,
}

/// The connections of one operation, its choice of relay and the measurement of its link. Dropping
/// it closes the connections.
///
/// Calls with different contexts share no connection and no proxy credentials, except under
/// [`Pooling::Shared`](super::Pooling::Shared). A context belongs to one transport.
pub struct OperationContext {
    id: OperationId,
    network: watch::Receiver<Arc<Network>>,
    meter: Arc<LinkMeter>,
    needs_padding: AtomicBool,
    first_relay: OnceLock<FirstRelay>,
    /// Whether a relay's greeting has reported congestion.
    pub(super) is_congested: AtomicBool,
    is_deferred: AtomicBool,
    pub(super) queue_timer: QueueTimer,
    pub(super) selection: Mutex<RelaySelection>,
    pub(super) connections: Connections,
    pub(super) dial_guard: Option<DialGuard>,
    /// Held by the one call that waits for a further relay during an outage.
    pub(super) outage_dial: tokio::sync::Mutex<()>,
}

impl OperationContext {
    /// `network` supplies the latest verified roster.
    pub fn new(network: watch::Receiver<Arc<Network>>) -> Self {
        Self {
            id: OperationId(rand::random()),
            network,
            meter: Arc::default(),
            needs_padding: AtomicBool::new(false),
            first_relay: OnceLock::new(),
            is_congested: AtomicBool::new(false),
            is_deferred: AtomicBool::new(false),
            queue_timer: QueueTimer::default(),
            selection: Mutex::default(),
            connections: Connections::default(),
            dial_guard: None,
            outage_dial: tokio::sync::Mutex::default(),
        }
    }

    /// Makes every connection of the operation subject to `policy`.
    pub(crate) fn with_dial_policy(self, policy: Option<Arc<dyn DialPolicy>>) -> Self {
        Self { dial_guard: policy.map(DialGuard::new), ..self }
    }

    /// Later dials take the latest verdict without waiting, and report a refusal.
    pub(crate) async fn wait_for_dial_verdict(&self) {
        if let Some(guard) = &self.dial_guard {
            let _ = guard.check_dial().await;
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

    /// Only the first call has an effect.
    pub fn record_first_relay(&self, relay: FirstRelay) {
        let _ = self.first_relay.set(relay);
    }

    pub fn get_first_relay(&self) -> Option<FirstRelay> {
        self.first_relay.get().copied()
    }

    /// Returns the time spent receiving responses and waiting in relays' queues.
    pub(crate) fn get_link_time(&self) -> Duration {
        self.meter.get_transfer_time() + self.get_queue_time()
    }

    /// See [`RelaySelection::take_dial_wait_time`].
    pub(crate) fn take_dial_wait_time(&self) -> Duration {
        self.selection.lock().take_dial_wait_time()
    }

    pub(crate) fn get_queue_time(&self) -> Duration {
        self.queue_timer.get_total_time()
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.is_congested.load(Relaxed)
    }

    /// Records a relay's request that background reads come back later.
    pub fn record_deferral(&self) {
        self.is_deferred.store(true, Relaxed);
    }

    pub(crate) fn is_deferred(&self) -> bool {
        self.is_deferred.load(Relaxed)
    }

    /// Returns whether the relays that answer reach no quorum, also before a call has ended with that.
    pub(crate) fn is_quorum_unreachable(&self) -> bool {
        self.selection.lock().is_quorum_unreachable()
    }

    /// Says that a person waits for this operation's read. The relay then sends padding while the
    /// first request is under way, which takes the connection through most of TCP's slow start.
    pub fn set_interactive(&self) {
        self.needs_padding.store(true, Relaxed);
    }

    /// Returns true once after [`Self::set_interactive`], unless the padding would delay the records.
    pub(super) fn take_padding_request(&self) -> bool {
        self.needs_padding.swap(false, Relaxed)
            && self.meter.get_round_trip() <= MAX_PADDED_ROUND_TRIP
    }

    /// Records the unverified claim that `epoch` has started, for a transport with a single relay.
    pub fn record_relay_epoch(&self, epoch: u64) {
        self.selection.lock().record_epoch_claim(EpochClaim { relay_index: 0, epoch });
    }

    /// Returns the latest epoch that the current relay has claimed since the last call.
    pub(crate) fn take_epoch_claim(&self) -> Option<EpochClaim> {
        self.selection.lock().take_epoch_claim()
    }

    /// Makes the next call choose anew among the transport's relays, whose list has changed.
    pub(crate) fn reset_relays(&self) {
        *self.selection.lock() = RelaySelection::default();
    }

    /// Leaves the relay that made `claim`.
    pub(crate) fn reject_epoch_claim(&self, claim: EpochClaim) {
        self.selection.lock().exclude_relay(claim.relay_index);
    }

    /// Sends later calls through another relay, because the current one withholds responses.
    pub(crate) fn exclude_relay(&self) {
        self.selection.lock().exclude_current_relay();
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

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn link_with_a_long_round_trip_gets_no_padding() {
        let (_, network) = watch::channel(Arc::new(TestNetwork::new(4, 0, 0).network));
        for (round_trip_ms, is_padded) in [(100, true), (600, false)] {
            let context = OperationContext::new(network.clone());
            context.get_meter().record_round_trip(Duration::from_millis(round_trip_ms));
            context.set_interactive();
            assert_eq!(context.take_padding_request(), is_padded);
        }
    }
}
