//! The relay's pooled connections to the gateway of one server.

use std::{
    convert::Infallible,
    io,
    mem::discriminant,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::{
    Stream, TryFutureExt,
    future::{select_all, try_join_all},
    stream,
};
use parking_lot::Mutex;
use qcf_channel::{
    ChannelError, Connection, ConnectionOptions, Reservation, Responder, StatusCode,
    StreamResponse, connect_tcp,
};
use qcf_protocol::oblivious::{
    KEY_PATH, MAX_SEALED_SIZE, MAX_SEALED_STREAM_SIZE, PADDING_PATH, PROBE_PATH, REQUEST_PATH,
    STREAM_PATH, SendBacklog, SignedGatewayKey, VerifiedGatewayKey,
};
use tokio::{
    net::TcpStream,
    sync::{Notify, Semaphore, SemaphorePermit, watch},
    time::{Instant, sleep, timeout},
};

use crate::{delay::DelayEstimate, destinations::Destination};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The mean pause between connection attempts. It bounds how long a restarted server stays unused.
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A host that is down may drop packets, and the kernel repeats a SYN only after a second or more.
const REDIAL_INTERVAL: Duration = Duration::from_millis(400);
/// The reads that waited for a server go before the padding that warms its connections.
const WARM_UP_DELAY: Duration = Duration::from_secs(1);
/// A link that takes longer for one connection's padding gains nothing from it, and needs its bandwidth.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// After that timeout, new sessions fetch no padding for this long. A canceled one still arrives in
/// part, which can close its session.
const WARM_UP_BACKOFF: Duration = Duration::from_secs(600);
/// Picks up a rotated key.
const KEY_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// While no client uses the relay, probes measure the lowest round trip and detect a silent server.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Reads may be waiting for a server that does not serve yet.
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_millis(50);
pub const CONNECTION_OPTIONS: ConnectionOptions = ConnectionOptions {
    // `h2` sends a window update once a third of the window is used, so no stream causes one.
    stream_window_bytes: 4 * MAX_SEALED_STREAM_SIZE as u32,
    ..ConnectionOptions::new(MAX_SEALED_SIZE, Duration::from_secs(2))
};
/// Keeps 13 servers that withhold responses from holding over half of the default memory budget.
const MAX_PENDING_REQUEST_COUNT: usize = 2048;

pub struct Upstream {
    pub destination: Destination,
    state: watch::Sender<State>,
}

enum State {
    Starting,
    Connected(Arc<Session>),
    Disconnected,
    /// The server has another wire protocol version.
    Mismatched,
}

/// A set of connections to one run of a server. If one closes, all are replaced.
pub struct Session {
    /// `None` until a probe shows that the server answers clients, and while it catches up.
    serving_since: Mutex<Option<Instant>>,
    connections: Vec<Connection>,
    next_index: AtomicUsize,
    key: Mutex<VerifiedGatewayKey>,
    pending_requests: Semaphore,
    delay: Mutex<DelayEstimate>,
    send_backlog: Mutex<SendBacklog>,
    probe_request: Notify,
}

impl Upstream {
    pub fn new(destination: Destination) -> Self {
        Self { destination, state: watch::Sender::new(State::Starting) }
    }

    /// Returns the session, unless the server is disconnected or silent.
    pub fn get_session(&self) -> Option<Arc<Session>> {
        match &*self.state.borrow() {
            State::Connected(session)
                if session.connections.iter().any(Connection::is_responsive) =>
            {
                Some(session.clone())
            }
            _ => None,
        }
    }

    pub fn has_other_version(&self) -> bool {
        matches!(*self.state.borrow(), State::Mismatched)
    }

    /// Returns once the first connection attempt has succeeded or failed.
    pub async fn wait_for_first_attempt(&self) {
        let mut state = self.state.subscribe();
        // The timeout covers a server that leaves the roster during the attempt.
        let _ = timeout(CONNECT_TIMEOUT, state.wait_for(|state| !matches!(state, State::Starting)))
            .await;
    }

    /// Keeps a session of `connection_count` connections open.
    pub async fn maintain_session(self: Arc<Self>, connection_count: usize) -> Infallible {
        let name = &self.destination.name;
        let mut warm_up_time = Instant::now();
        loop {
            let error = match Session::open(&self.destination, connection_count).await {
                Ok(session) => {
                    tracing::info!(name, "connected to a server");
                    self.state.send_replace(State::Connected(session.clone()));
                    let Err(error) =
                        session.monitor_server(&self.destination, &mut warm_up_time).await;
                    error
                }
                Err(error) => error,
            };
            let state = match error.downcast_ref() {
                Some(ChannelError::Version(_)) => State::Mismatched,
                _ => State::Disconnected,
            };
            if discriminant(&state) != discriminant(&self.state.send_replace(state)) {
                tracing::warn!(name, "a server is unreachable: {error:#}");
            }
            sleep(RECONNECT_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }
}

impl Session {
    pub fn get_key(&self) -> VerifiedGatewayKey {
        *self.key.lock()
    }

    pub fn get_serving_since(&self) -> Option<Instant> {
        *self.serving_since.lock()
    }

    /// Returns the queueing delay on the path to the server.
    pub fn get_delay(&self) -> Duration {
        self.delay.lock().get_delay()
    }

    /// See [`DelayEstimate::get_steady_delay`].
    pub fn get_steady_delay(&self) -> Option<Duration> {
        self.delay.lock().get_steady_delay()
    }

    /// See [`DelayEstimate::reset_base`].
    pub fn reset_delay_base(&self) {
        self.delay.lock().reset_base();
    }

    /// Returns the server's claim in its last answer to a probe.
    pub fn get_send_backlog(&self) -> SendBacklog {
        *self.send_backlog.lock()
    }

    /// Measures the delay again, unless a probe is in flight.
    pub fn request_probe(&self) {
        self.probe_request.notify_waiters();
    }

    /// Returns the sealed response, or the status for the client. Every failure of the server has
    /// one status, so that the server cannot make a client change relays.
    pub async fn send_request(
        &self,
        sealed_request: Bytes,
        reservation: Option<&mut Reservation>,
    ) -> Result<Bytes, StatusCode> {
        let (connection, _permit) = self.start_request()?;
        let request = connection.post_with_reservation(REQUEST_PATH, sealed_request, reservation);
        let response = wait_for_server(connection, request).await?;
        (response.status == StatusCode::OK).then_some(response.body).ok_or(StatusCode::BAD_GATEWAY)
    }

    /// Like [`Self::send_request`], for the segments that answer a read. `reservation` holds the
    /// bytes of an incomplete one, until the client of `responder` cancels.
    pub fn open_stream(
        &self,
        sealed_request: Bytes,
        reservation: Reservation,
        responder: &Responder,
    ) -> impl Stream<Item = Result<Bytes, StatusCode>> {
        let open = async move {
            let (connection, permit) = self.start_request()?;
            let request = connection.open_stream(STREAM_PATH, sealed_request);
            let StreamResponse::Opened(_, mut receiver) =
                wait_for_server(connection, request).await?
            else {
                return Err(StatusCode::BAD_GATEWAY);
            };
            receiver.set_reservation(reservation);
            Ok(stream::try_unfold((receiver, permit), move |(mut receiver, permit)| async move {
                let read = receiver.read_segment_until(responder.wait_for_cancellation());
                let segment = wait_for_server(connection, read).await?;
                Ok(segment.map(|segment| (segment, (receiver, permit))))
            }))
        };
        open.try_flatten_stream()
    }

    fn start_request(&self) -> Result<(&Connection, SemaphorePermit<'_>), StatusCode> {
        let permit = self.pending_requests.try_acquire().ok();
        self.choose_connection().zip(permit).ok_or(StatusCode::BAD_GATEWAY)
    }

    /// Takes the responsive connections in turn, so that the choice says nothing about the client.
    fn choose_connection(&self) -> Option<&Connection> {
        let first_index = self.next_index.fetch_add(1, Ordering::Relaxed) % self.connections.len();
        let (before, after) = self.connections.split_at(first_index);
        after.iter().chain(before).find(|connection| connection.is_responsive())
    }

    async fn open(server: &Destination, connection_count: usize) -> anyhow::Result<Arc<Self>> {
        let dials = (0..connection_count).map(|_| async {
            let stream = connect_with_redials(&server.address).await?;
            Connection::establish(stream, &server.identity_key, CONNECTION_OPTIONS).await
        });
        let connections = timeout(CONNECT_TIMEOUT, try_join_all(dials))
            .await
            .context("the handshake timed out")??;
        Ok(Arc::new(Self {
            key: VerifiedGatewayKey::decode(connections[0].get_greeting(), &server.identity_key)?
                .into(),
            serving_since: Mutex::default(),
            connections,
            next_index: AtomicUsize::new(0),
            pending_requests: Semaphore::new(MAX_PENDING_REQUEST_COUNT),
            delay: Mutex::default(),
            send_backlog: Mutex::default(),
            probe_request: Notify::new(),
        }))
    }

    /// Follows the server's key and load until a connection fails. Before `warm_up_time` it fetches no
    /// padding.
    async fn monitor_server(
        &self,
        server: &Destination,
        warm_up_time: &mut Instant,
    ) -> anyhow::Result<Infallible> {
        let closes =
            self.connections.iter().map(|connection| Box::pin(connection.wait_until_closed()));
        let needs_warm_up = Instant::now() >= *warm_up_time;
        tokio::select! {
            _ = select_all(closes) => Err(anyhow!("the connection closed")),
            result = self.poll_key(server) => result,
            result = self.send_probes() => result,
            Err(error) = self.warm_connections(warm_up_time), if needs_warm_up => Err(error.into()),
        }
    }

    /// Takes each connection through TCP's slow start, so that no client's read has to.
    async fn warm_connections(&self, warm_up_time: &mut Instant) -> Result<(), ChannelError> {
        sleep(WARM_UP_DELAY).await;
        for connection in &self.connections {
            match timeout(WARM_UP_TIMEOUT, connection.post(PADDING_PATH, Bytes::new())).await {
                Ok(response) => drop(response?),
                Err(_) => {
                    *warm_up_time = Instant::now() + WARM_UP_BACKOFF;
                    break;
                }
            }
        }
        Ok(())
    }

    async fn poll_key(&self, server: &Destination) -> anyhow::Result<Infallible> {
        loop {
            sleep(KEY_POLL_INTERVAL).await;
            let Some(connection) = self.choose_connection() else { continue };
            let response = connection.post(KEY_PATH, Bytes::new()).await?;
            if response.status == StatusCode::OK {
                let key = SignedGatewayKey::decode(&response.body)?;
                if key != *self.get_key().get_signed_key() {
                    *self.key.lock() = key.verify(&server.identity_key)?;
                }
            }
        }
    }

    async fn send_probes(&self) -> anyhow::Result<Infallible> {
        loop {
            self.delay.lock().start_probe();
            // Every connection is used, so that none reaches its idle timeout.
            let probes =
                self.connections.iter().map(|connection| connection.post(PROBE_PATH, Bytes::new()));
            let responses = try_join_all(probes).await?;
            self.delay.lock().finish_probe();
            // A gateway whose memory budget is exhausted answers with an empty body.
            if let Some(backlog) =
                responses.iter().find_map(|response| SendBacklog::decode(&response.body).ok())
            {
                *self.send_backlog.lock() = backlog;
            }
            let is_serving =
                responses.iter().all(|response| response.status != StatusCode::SERVICE_UNAVAILABLE);
            let serving_since = self.get_serving_since().unwrap_or_else(Instant::now);
            *self.serving_since.lock() = is_serving.then_some(serving_since);
            let interval = if is_serving { IDLE_PROBE_INTERVAL } else { RECOVERY_PROBE_INTERVAL };
            let _ = timeout(interval, self.probe_request.notified()).await;
        }
    }
}

/// Beside one attempt without a timeout, makes a new one every [`REDIAL_INTERVAL`].
async fn connect_with_redials(address: &str) -> io::Result<TcpStream> {
    let redial = async {
        sleep(REDIAL_INTERVAL).await;
        loop {
            if let Ok(result) = timeout(REDIAL_INTERVAL, connect_tcp(address)).await {
                return result;
            }
        }
    };
    tokio::select! {
        result = connect_tcp(address) => result,
        result = redial => result,
    }
}

/// Returns the result of `step`, or the status for the client if it fails or the server is silent.
async fn wait_for_server<T>(
    connection: &Connection,
    step: impl Future<Output = Result<T, ChannelError>>,
) -> Result<T, StatusCode> {
    tokio::select! {
        biased;
        result = step => result.map_err(|error| match error {
            ChannelError::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::BAD_GATEWAY,
        }),
        () = connection.wait_until_silent() => Err(StatusCode::BAD_GATEWAY),
    }
}
