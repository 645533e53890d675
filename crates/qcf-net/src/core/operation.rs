//! Single calls to servers, and the account of what they cost and how they failed.

use std::{
    fmt,
    ops::AddAssign,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use qcf_protocol::{
    Descriptor, Network, ReadChunk, ReadRequest, Rejection, Request, Response, ServerIndex,
    VerifyError,
};

use super::{Core, Timing, epochs::EpochWitnesses, suspension::SuspensionMeter};
use crate::transport::{
    ErrorKind, FirstRelay, OperationContext, TransportError, TransportResponse, TransportStream,
};

/// [`Traffic::faults`] keeps this many.
const MAX_FAULT_COUNT: usize = 256;

/// The calls of one send, fetch or registration. Dropping a method's future cancels its calls.
///
/// Dropping the operation closes its connections. Drop it as soon as its last call has ended: the
/// time of any work in between shows on the link.
pub struct Operation {
    pub(super) core: Core,
    timing: Timing,
    pub(super) state: Arc<State>,
}

/// What the handles on one operation share.
pub(super) struct State {
    context: OperationContext,
    pub suspension: SuspensionMeter,
    pub has_asked_former_relays: AtomicBool,
    traffic: Mutex<Traffic>,
    last_fault: Mutex<Option<LastFault>>,
    /// The time that connecting and downloading transitions have taken.
    setup_time: Mutex<Duration>,
    /// Locked while transitions are downloaded, so that concurrent calls download them once.
    pub epoch_witnesses: tokio::sync::Mutex<EpochWitnesses>,
}

/// What an [`Operation`] has done on the network.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// Includes calls that failed or were cancelled.
    pub call_count: u64,
    /// The bytes of completed calls and of received chunks, as the transport counts them.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Whether there was a sign of overload that the faulty servers cannot give by themselves.
    pub is_congested: bool,
    /// The first 256 responses that were passed over.
    pub faults: Vec<(ServerIndex, Fault)>,
}

/// Why one server's response was passed over.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Transport(#[from] TransportError),
    /// The server's own claim, which proves nothing.
    #[error("{0}")]
    Rejected(#[from] Rejection),
    /// The server misbehaved.
    #[error("invalid answer: {0}")]
    Invalid(#[from] VerifyError),
}

/// No verifiable response came within the timeout.
#[derive(Clone, Debug, thiserror::Error)]
pub struct TimeoutError {
    /// What was asked for.
    pub subject: &'static str,
    pub timeout: Duration,
    pub last_fault: Option<LastFault>,
}

/// The last failure of an operation, by the party at fault.
#[derive(Clone, Debug)]
pub enum LastFault {
    /// The device's link, the proxy or the relays failed, and no server has answered since.
    Link(ErrorKind),
    Server(ServerIndex, Fault),
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.call_count += other.call_count;
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
        self.is_congested |= other.is_congested;
        self.faults.extend(other.faults);
        self.faults.truncate(MAX_FAULT_COUNT);
    }
}

impl Fault {
    /// The fault of a server that answers with a response to another kind of request.
    pub const UNEXPECTED_RESPONSE: Self = Self::Invalid(VerifyError::UnexpectedResponse);

    pub(super) fn is_relay_overload(&self) -> bool {
        matches!(self, Self::Transport(error) if error.kind == ErrorKind::RelayOverloaded)
    }
}

impl TimeoutError {
    /// Returns whether the device's link, the proxy or the relays are at fault, and not the servers.
    pub fn is_link_failure(&self) -> bool {
        matches!(self.last_fault, Some(LastFault::Link(_)))
    }
}

impl fmt::Display for TimeoutError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (subject, timeout) = (self.subject, self.timeout);
        match &self.last_fault {
            Some(LastFault::Link(error)) => write!(formatter, "cannot get {subject}: {error}"),
            Some(LastFault::Server(server, fault)) => write!(
                formatter,
                "no server gave {subject} within {timeout:.0?} (last failure, at server {server}: \
                 {fault})"
            ),
            None => write!(formatter, "no server gave {subject} within {timeout:.0?}"),
        }
    }
}

impl Operation {
    pub(super) fn new(core: Core) -> Self {
        let state = State {
            context: OperationContext::new(core.subscribe_to_network())
                .with_dial_policy(core.get_dial_policy()),
            suspension: SuspensionMeter::default(),
            has_asked_former_relays: AtomicBool::new(false),
            traffic: Mutex::default(),
            last_fault: Mutex::default(),
            setup_time: Mutex::default(),
            epoch_witnesses: Default::default(),
        };
        Self { timing: *core.get_timing(), core, state: Arc::new(state) }
    }

    /// Returns a handle on this operation that asks `hedge_width` servers at once.
    pub fn with_hedge_width(&self, hedge_width: usize) -> Self {
        self.with_timing(Timing { hedge_width, ..self.timing })
    }

    pub(super) fn with_timing(&self, timing: Timing) -> Self {
        Self { core: self.core.clone(), timing, state: self.state.clone() }
    }

    pub fn get_core(&self) -> &Core {
        &self.core
    }

    /// Returns the network with every configuration that has been verified so far.
    pub fn get_network(&self) -> Arc<Network> {
        self.core.get_network()
    }

    /// See [`OperationContext::set_interactive`].
    pub fn set_interactive(&self) {
        self.get_context().set_interactive();
    }

    /// Returns `None` before the first connection attempt, and for a transport without relays.
    pub fn get_first_relay(&self) -> Option<FirstRelay> {
        self.get_context().get_first_relay()
    }

    pub fn get_timing(&self) -> &Timing {
        &self.timing
    }

    pub fn get_traffic(&self) -> Traffic {
        self.state.traffic.lock().clone()
    }

    /// Calls one server of the latest known roster, without a timeout. The response is not
    /// verified, and is never [`Response::Rejected`].
    pub async fn call(&self, server: ServerIndex, request: &Request) -> Result<Response, Fault> {
        let descriptor = self.find_descriptor(server).await?;
        let call = self.core.0.transport.call(&descriptor, request, self.get_context());
        match self.count_call(call).await? {
            Response::Rejected(rejection) => Err(rejection.into()),
            response => Ok(response),
        }
    }

    /// Like [`Self::call`], for a read. The chunks are not verified, and dropping them cancels it.
    pub async fn open_stream(
        &self,
        server: ServerIndex,
        request: &ReadRequest,
    ) -> Result<BoxStream<'_, Result<ReadChunk, Fault>>, Fault> {
        let descriptor = self.find_descriptor(server).await?;
        let call = self.core.0.transport.open_stream(&descriptor, request, self.get_context());
        let TransportStream { chunks, bytes_sent, bytes_received, is_congested } =
            self.track_call(call).await?;
        self.add_traffic(bytes_sent, bytes_received, is_congested);
        let count_chunk = |result: Result<_, TransportError>| {
            let (chunk, size) = result?;
            self.add_traffic(0, size, false);
            Ok(chunk)
        };
        Ok(chunks.map(count_chunk).boxed())
    }

    pub(super) async fn count_call(
        &self,
        call: impl Future<Output = Result<TransportResponse, TransportError>>,
    ) -> Result<Response, TransportError> {
        let TransportResponse { response, bytes_sent, bytes_received, is_congested } =
            self.track_call(call).await?;
        self.add_traffic(bytes_sent, bytes_received, is_congested);
        Ok(response)
    }

    async fn find_descriptor(&self, server: ServerIndex) -> Result<Descriptor, Rejection> {
        // After a failure, the call goes through another relay.
        let _ = self.follow_relay_epoch().await;
        let network = self.get_network();
        let member = network.get_config().roster.members.get(usize::from(server));
        Ok(member.ok_or(Rejection::Unavailable)?.descriptor.clone())
    }

    /// Counts `call`, and records whether the link has failed.
    async fn track_call<T>(
        &self,
        call: impl Future<Output = Result<T, TransportError>>,
    ) -> Result<T, TransportError> {
        self.state.traffic.lock().call_count += 1;
        let result = call.await;
        match &result {
            Err(error) if error.kind.is_link_failure() => {
                self.record_link_failure(error.kind.clone())
            }
            _ => drop(
                self.state.last_fault.lock().take_if(|last| matches!(last, LastFault::Link(_))),
            ),
        }
        result
    }

    fn add_traffic(&self, bytes_sent: u64, bytes_received: u64, is_congested: bool) {
        let mut traffic = self.state.traffic.lock();
        traffic.bytes_sent += bytes_sent;
        traffic.bytes_received += bytes_received;
        traffic.is_congested |= is_congested;
    }

    pub(super) fn get_context(&self) -> &OperationContext {
        &self.state.context
    }

    pub(super) fn get_fault_limit(&self) -> usize {
        self.get_network().get_config().roster.get_fault_limit()
    }

    pub(super) fn get_link_time(&self) -> Duration {
        *self.state.setup_time.lock()
            + self.get_context().get_link_time()
            + self.state.suspension.get_suspended_time()
    }

    pub(super) fn add_link_time(&self, duration: Duration) {
        *self.state.setup_time.lock() += duration;
    }

    pub(super) fn is_congested(&self) -> bool {
        self.state.traffic.lock().is_congested || self.get_context().is_congested()
    }

    /// Returns whether a relay has said that it reaches no quorum.
    pub(super) fn has_seen_outage(&self) -> bool {
        let is_report = |(_, fault): &(_, Fault)| matches!(fault, Fault::Transport(error) if error.kind == ErrorKind::QuorumUnreachable);
        self.get_context().is_quorum_unreachable()
            || self.state.traffic.lock().faults.iter().any(is_report)
    }

    /// Returns whether the link or the relays have failed, or a relay reaches no quorum.
    pub fn has_seen_failure(&self) -> bool {
        let has_link_failed = matches!(*self.state.last_fault.lock(), Some(LastFault::Link(_)));
        has_link_failed || self.has_seen_outage()
    }

    pub fn record_congestion(&self) {
        self.state.traffic.lock().is_congested = true;
    }

    pub(super) fn record_link_failure(&self, error: ErrorKind) {
        *self.state.last_fault.lock() = Some(LastFault::Link(error));
    }

    pub(super) fn record_fault(&self, server: ServerIndex, fault: Fault) {
        if !matches!(&fault, Fault::Transport(error) if error.kind.is_link_failure()) {
            *self.state.last_fault.lock() = Some(LastFault::Server(server, fault.clone()));
        }
        let mut traffic = self.state.traffic.lock();
        if traffic.faults.len() < MAX_FAULT_COUNT {
            traffic.faults.push((server, fault));
        }
    }

    pub fn describe_timeout(&self, subject: &'static str) -> TimeoutError {
        let last_fault = match self.state.last_fault.lock().clone() {
            None | Some(LastFault::Server(..)) if self.get_context().is_link_silent() => {
                let cause = "the connection to the relay is silent or closed".into();
                Some(LastFault::Link(ErrorKind::RelayUnavailable(cause)))
            }
            last_fault => last_fault,
        };
        TimeoutError { subject, timeout: self.get_timeout(), last_fault }
    }
}
