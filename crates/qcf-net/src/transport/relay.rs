//! The transport through the network's relays, with failover between them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use async_trait::async_trait;
use futures::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::{BoxFuture, Either, OptionFuture, select},
};
use qcf_crypto::ed25519;
use qcf_protocol::{
    Descriptor, EpochRange, ReadRequest, RelayEntry, Request, Response, registration::Step,
};
use tokio::time::{sleep, timeout};

use super::{
    ErrorKind, OperationContext, Transport, TransportError, TransportResponse, TransportStream,
    connector::Connector,
    exchange::{Exchange, Traffic},
    health::{self, RelayHealth},
    lag::{MessageLimit, POLL_INTERVAL, wait_until_trickling},
    pool::{Pool, Pooling, RelayConnection},
    selection::Admission,
};

/// One call is sent on this many connections at most, so that overload is not multiplied.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The attempts that an overloaded relay uses up: one more relay is tried, and then the caller
/// backs off.
const REFUSAL_ATTEMPT_COST: usize = 2;
/// The slowest link carries the uploads of this many connections, each at its lowest rate.
const MAX_UPLOADER_COUNT: u32 = 2;
/// After this long in one relay's queue, an operation joins that of the next relay too.
const QUEUE_HEDGE_DELAY: Duration = Duration::from_secs(10);

/// Sends each call through one of several relays, and repeats it through another if that relay is
/// dead, paused, trickling or overloaded, or reports more than f servers as unreachable.
pub struct RelayTransport {
    pool: Pool,
}

impl RelayTransport {
    /// Connections are opened on demand.
    pub fn new(relays: &[RelayEntry], pooling: Pooling) -> Self {
        Self { pool: Pool::new(relays, pooling, None) }
    }

    /// Makes every connection through the proxy at `proxy_address`: `host:port` for SOCKS5, or an
    /// `http` URL. Each operation has its own connections.
    pub fn with_proxy(relays: &[RelayEntry], proxy_address: String) -> Self {
        Self { pool: Pool::new(relays, Pooling::PerOperation, Some(proxy_address)) }
    }

    fn create_call<'a>(&'a self, target: Target<'a>, context: &'a OperationContext) -> Call<'a> {
        let message_limit = match target {
            Target::Read(_) => Some(MessageLimit::Stream),
            Target::Relay => Some(MessageLimit::Transitions),
            Target::Server(_) | Target::Queue => None,
        };
        let connector = Connector::new(&self.pool, context);
        Call { connector, target, message_limit, is_upload: false, traffic: Arc::default() }
    }
}

#[async_trait]
impl Transport for RelayTransport {
    fn get_proxy_address(&self) -> Option<&str> {
        self.pool.proxy_address.as_deref()
    }

    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        let result = Connector::new(&self.pool, context).connect(&mut Vec::new()).await;
        result.map(drop).map_err(ErrorKind::into_unsent_error)
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let mut call = self.create_call(Target::Server(&server.identity_key), context);
        // Other requests can be large, and a ping that waits behind one would look like lag.
        if matches!(
            request,
            Request::Fresh(..) | Request::Head(_) | Request::Submit(_) | Request::Mixing(_)
        ) {
            call.message_limit = Some(MessageLimit::Small);
        }
        call.is_upload =
            matches!(request, Request::Registration(it) if matches!(it.step, Step::RedeemEmail(_)));
        call.get_response(|exchange| exchange.call_gateway(&server.identity_key, request)).await
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        let (server, request) = (&server.identity_key, &Request::Read(request.clone()));
        let call = self.create_call(Target::Read(server), context);
        // A shared connection is warm, and behind a proxy the relay's window is not the limit.
        let is_cold =
            self.pool.pooling == Pooling::PerOperation && self.pool.proxy_address.is_none();
        let open_stream = || {
            call.run_call(|exchange| async move {
            tokio::select! {
                biased;
                never = exchange.fetch_padding(), if is_cold && context.take_padding_request() => match never {},
                result = exchange.open_stream(server, request) => result,
            }
        })
        };
        let connection = call.connector.connect(&mut Vec::new()).await;
        let greeting = connection.map_err(ErrorKind::into_unsent_error)?.get_recent_greeting();
        if greeting.is_some_and(|greeting| greeting.has_queue) {
            call.wait_in_queue().await?;
        }
        let chunks = match open_stream().await {
            // The queue has formed since the greeting.
            Err(error) if error.kind == ErrorKind::RelayOverloaded => {
                call.wait_in_queue().await?;
                open_stream().await?
            }
            result => result?,
        };
        Ok(TransportStream {
            chunks: chunks.map_err(|kind| TransportError { kind, was_sent: true }).boxed(),
            bytes_sent: call.traffic.bytes_sent.load(Relaxed),
            bytes_received: call.traffic.bytes_received.load(Relaxed),
            is_congested: call.traffic.is_congested.load(Relaxed),
        })
    }

    fn set_relays(&self, relays: &[RelayEntry]) {
        self.pool.set_relays(relays);
    }

    fn create_sibling(&self, relays: &[RelayEntry]) -> Option<Arc<dyn Transport>> {
        let pool = Pool::new(relays, Pooling::PerOperation, self.pool.proxy_address.clone());
        Some(Arc::new(Self { pool }))
    }

    async fn check_relays(&self, context: &OperationContext) -> Vec<RelayHealth> {
        health::check_relays(&self.pool, context).await
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let call = self.create_call(Target::Relay, context);
        call.get_response(|exchange| exchange.fetch_transitions(epochs)).await
    }
}

struct Call<'a> {
    connector: Connector<'a>,
    target: Target<'a>,
    /// Present if the call leaves a relay that trickles.
    message_limit: Option<MessageLimit>,
    /// Whether the request holds an email, which may take minutes to upload.
    is_upload: bool,
    traffic: Arc<Traffic>,
}

#[derive(Clone, Copy)]
enum Target<'a> {
    Server(&'a ed25519::PublicKey),
    /// A server, for a stream.
    Read(&'a ed25519::PublicKey),
    Relay,
    /// The relay's queue of reads.
    Queue,
}

impl<'a> Call<'a> {
    /// Returns once a relay has admitted the operation.
    async fn wait_in_queue(&self) -> Result<(), TransportError> {
        let (connector, traffic) = (self.connector, self.traffic.clone());
        let _wait = connector.context.queue_timer.start_wait().await;
        if connector.context.selection.lock().admission == Admission::Admitted {
            return Ok(());
        }
        Call { connector, target: Target::Queue, message_limit: None, is_upload: false, traffic }
            .run_call(Exchange::wait_in_queue)
            .await
    }

    async fn get_response<F: Future<Output = Result<Response, ErrorKind>> + Send>(
        &'a self,
        attempt: impl Fn(Exchange<'a>) -> F + Sync,
    ) -> Result<TransportResponse, TransportError> {
        Ok(TransportResponse {
            response: self.run_call(attempt).await?,
            bytes_sent: self.traffic.bytes_sent.load(Relaxed),
            bytes_received: self.traffic.bytes_received.load(Relaxed),
            is_congested: self.traffic.is_congested.load(Relaxed),
        })
    }

    async fn run_call<T: Send, F: Future<Output = Result<T, ErrorKind>> + Send>(
        &'a self,
        attempt: impl Fn(Exchange<'a>) -> F + Sync,
    ) -> Result<T, TransportError> {
        // The retry of a refused operation ends at its first refusal.
        let is_refused = self.connector.context.selection.lock().admission == Admission::Refused;
        let attempt_count = if is_refused { REFUSAL_ATTEMPT_COST } else { MAX_ATTEMPT_COUNT };
        let result = self.run_attempts(&attempt, Vec::new(), attempt_count).await;
        result
            .map_err(|kind| TransportError { kind, was_sent: self.traffic.was_sent.load(Relaxed) })
    }

    /// Runs `attempt` at the first relay outside `excluded` that connects, and at the next one if
    /// that fails or stalls. A stalled relay may still answer first.
    fn run_attempts<'b, T: Send + 'b, F: Future<Output = Result<T, ErrorKind>> + Send + 'b>(
        &'a self,
        attempt: &'b (impl Fn(Exchange<'a>) -> F + Sync),
        mut excluded: Vec<usize>,
        attempt_count: usize,
    ) -> BoxFuture<'b, Result<T, ErrorKind>>
    where
        'a: 'b,
    {
        async move {
            let (context, traffic) = (self.connector.context, &self.traffic);
            let selection = &context.selection;
            let has_candidate =
                |excluded: &[usize]| !selection.lock().list_candidates(excluded).is_empty();
            let connection = self.connector.connect(&mut excluded).await?;
            let relay_index = connection.relay_index;
            excluded.push(relay_index);
            let exchange = Exchange { connection: connection.clone(), context, traffic };
            if let Target::Read(server) = self.target {
                exchange.check_key_list(server)?;
            }
            // Behind a proxy the circuit may be what stalls, and a new connection has another.
            let has_circuit = self.connector.pool.get_route().has_circuits
                && !matches!(self.target, Target::Queue);
            let can_repeat = attempt_count > 1 && (has_circuit || has_candidate(&excluded));
            let mut exchange = Box::pin(attempt(exchange));
            let result = tokio::select! {
                result = &mut exchange => result,
                // The calls of other emails may go on to a further connection.
                () = self.wait_until_upload_is_excess(&connection), if !can_repeat => {
                    self.connector.record_failure(relay_index);
                    if has_circuit {
                        context.connections.abandon(&connection);
                    }
                    return Err(ErrorKind::RelayUnavailable("the upload has stalled".into()));
                }
                () = self.wait_until_stalled(&connection), if can_repeat => {
                    self.connector.record_failure(relay_index);
                    if has_circuit {
                        context.connections.abandon(&connection);
                        excluded.pop();
                    }
                    let next = self.run_attempts(attempt, excluded, attempt_count - 1);
                    // The bytes of the stalled connection would go on stopping the operation's timeouts.
                    let next = next.inspect_ok(|_| context.connections.abandon(&connection));
                    // A stalled upload may resume, so a further one replaces it.
                    if self.is_at_upload_limit() {
                        drop(exchange);
                        return next.await;
                    }
                    let (first, second) = match select(exchange, next).await {
                        Either::Left((result, next)) => (result, next.left_future()),
                        Either::Right((result, exchange)) => (result, exchange.right_future()),
                    };
                    let Err(error) = first else { return first };
                    return second.await.map_err(|later| self.choose_error(error, later));
                }
            };
            let Err(error) = &result else { return result };
            let Some(attempt_cost) = self.handle_failure(&connection, error) else {
                return result;
            };
            if connection.channel.is_closed() {
                // The relay may have restarted, or the device may have changed networks.
                excluded.pop();
            }
            if attempt_count <= attempt_cost || !has_candidate(&excluded) {
                return result;
            }
            // In an outage, one call waits for a relay that does not connect. The others end with their
            // answers, so that a fetch finds the servers that are left.
            let dial_guard = match self.connector.needs_dial_in_outage(&excluded) {
                true => Some(context.outage_dial.try_lock().map_err(|_| error.clone())?),
                false => None,
            };
            let next = self.run_attempts(attempt, excluded, attempt_count - attempt_cost);
            let next = next.inspect(|_| drop(dial_guard));
            next.await.map_err(|later| self.choose_error(error.clone(), later))
        }
        .boxed()
    }

    /// Returns when the call should go through another connection too.
    async fn wait_until_stalled(&self, connection: &RelayConnection) {
        let (pool, channel) = (self.connector.pool, &connection.channel);
        let delay = if let Target::Queue = self.target { QUEUE_HEDGE_DELAY } else { Duration::MAX };
        // The calls of other operations keep a shared connection busy.
        let limit = self.message_limit.filter(|_| pool.pooling == Pooling::PerOperation);
        let trickle = OptionFuture::from(limit.map(|it| wait_until_trickling(pool, channel, it)));
        tokio::select! {
            _ = timeout(delay, channel.wait_until_silent()) => {}
            Some(()) = trickle => {}
        }
    }

    /// Returns whether the call is an upload, and the link carries no further one.
    fn is_at_upload_limit(&self) -> bool {
        let uploader_count = self.connector.context.get_meter().get_uploader_count();
        self.is_upload && uploader_count >= MAX_UPLOADER_COUNT
    }

    /// Returns when the call is an upload that stalls beside another, and a third connection could start.
    async fn wait_until_upload_is_excess(&self, connection: &RelayConnection) {
        let pool = self.connector.pool;
        let has_third_path =
            pool.get_route().has_circuits || pool.get_relay_count() > MAX_UPLOADER_COUNT as usize;
        if !(self.is_upload && has_third_path) {
            return std::future::pending().await;
        }
        loop {
            self.wait_until_stalled(connection).await;
            if self.is_at_upload_limit() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the error of a call whose attempts have failed with `earlier` and `later`. A relay that
    /// gave no answer says nothing about the destination, so its failure hides no other relay's answer.
    fn choose_error(&self, earlier: ErrorKind, later: ErrorKind) -> ErrorKind {
        let get_rank = |error: &ErrorKind| match error {
            ErrorKind::RelayUnavailable(_)
            | ErrorKind::RelayVersion { .. }
            | ErrorKind::RelayOutdated { .. }
            | ErrorKind::ProxyUnavailable(_)
            | ErrorKind::ProxyClosedRequest(_)
            | ErrorKind::ProxyRefusedCredentials(_)
            | ErrorKind::DialRefused(_) => 0,
            _ => 1,
        };
        if get_rank(&earlier) > get_rank(&later) { earlier } else { later }
    }

    /// Returns the attempts that `error` uses up, or `None` if another relay is no remedy.
    fn handle_failure(&self, connection: &RelayConnection, error: &ErrorKind) -> Option<usize> {
        let (selection, relay_index) = (&self.connector.context.selection, connection.relay_index);
        match error {
            // The read joins the queue of this relay.
            ErrorKind::RelayOverloaded
                if matches!(self.target, Target::Read(_))
                    && selection.lock().admission != Admission::Admitted =>
            {
                return None;
            }
            // The relay does not count as failed: all operations would move at once, and overload
            // the others.
            ErrorKind::RelayOverloaded => {
                let mut selection = selection.lock();
                if selection.admission != Admission::Admitted {
                    selection.admission = Admission::Refused;
                    selection.demote_relay(relay_index);
                }
                return Some(REFUSAL_ATTEMPT_COST);
            }
            ErrorKind::RelayUnavailable(_)
            | ErrorKind::RelayVersion { .. }
            | ErrorKind::RelayOutdated { .. }
            | ErrorKind::ProxyUnavailable(_)
            | ErrorKind::ProxyClosedRequest(_)
            | ErrorKind::ProxyRefusedCredentials(_)
            | ErrorKind::DialRefused(_) => self.connector.record_failure(relay_index),
            ErrorKind::QuorumUnreachable => {
                self.connector.record_failure(relay_index);
                let mut selection = selection.lock();
                selection.record_missing_quorum(relay_index);
                // The next attempt then waits in a relay's queue, which ends as the servers return.
                if matches!(self.target, Target::Read(_)) {
                    selection.admission = Admission::Unknown;
                }
            }
            // A relay can garble a response as well as it can report a server as unreachable.
            ErrorKind::ServerUnreachable
            | ErrorKind::ServerVersion
            | ErrorKind::InvalidResponse(_) => {
                let server = match self.target {
                    Target::Server(server) | Target::Read(server) => server,
                    Target::Relay | Target::Queue => return None,
                };
                selection.lock().record_reachability(relay_index, *server, false);
                self.connector.exclude_if_over_unreachable_limit(connection).then_some(())?;
            }
        }
        Some(1)
    }
}
