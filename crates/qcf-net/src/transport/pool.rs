//! The connections to the relays, and which relays have failed.

use std::{
    collections::HashMap,
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use parking_lot::Mutex;
use qcf_channel::{
    ChannelError, Connection, ConnectionOptions, HttpsHandshake, LinkMeter, MAX_GREETING_BYTES,
    connect_tcp,
};
use qcf_crypto::ed25519;
use qcf_protocol::{
    RelayEntry, VerifyError, codec,
    oblivious::{MAX_SEALED_SIZE, RelayGreeting, VerifiedGatewayKey},
};
use rand::seq::SliceRandom;
use tokio::time::Instant;
use tokio_util::io::InspectReader;

use super::{
    ErrorKind, OperationContext, ProxyDialer, ProxyError,
    dial::{DialProgress, Route, Stage},
    proxy::select_route,
};

/// Once one connection has stalled, another that lags this long does not show a working link.
const STALL_LAG: Duration = Duration::from_secs(2);
/// Under [`Pooling::Shared`], the interval between attempts to use a failed relay again.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Under [`Pooling::PerOperation`], how long a failed relay is tried last. A probe would be a
/// connection outside any operation.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);
const GREETING_LIFETIME: Duration = Duration::from_secs(1);

/// Which calls may share a connection to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pooling {
    /// Each [`OperationContext`] owns its connection, so that a connection links no two operations.
    PerOperation,
    /// All operations share a fixed set of connections. This saves the two round trips and the key
    /// list of each handshake (`journal/decisions/transport.md`), but lets the relay link every call. It is
    /// for load generators and cover traffic, which have no user to protect. Their link is not
    /// measured.
    Shared { connections_per_relay: usize },
}

/// A connection to a relay, with the gateway keys learned on it. Keys are never used on another
/// connection, where they could link the two.
pub struct RelayConnection {
    pub relay_index: usize,
    pub channel: Connection,
    /// The latest one, with the time of its arrival.
    greeting: Mutex<(Arc<RelayGreeting>, Instant)>,
    pub verified_keys: Mutex<HashMap<ed25519::PublicKey, VerifiedGatewayKey>>,
    /// The size of the greeting, until a response has reported it.
    pub unreported_bytes: AtomicU64,
    /// Until then, `channel` counts as responsive even if it has been silent since the handshake.
    silence_deadline: Instant,
}

type DialResult = Result<Arc<RelayConnection>, ErrorKind>;
type Dial = Shared<BoxFuture<'static, DialResult>>;

#[derive(Default)]
struct RelayTable {
    /// By relay index. A relay that a change removes keeps its index, which operations may hold.
    relays: Vec<Arc<Relay>>,
    listed_indexes: Vec<usize>,
}

pub struct Pool {
    relays: Mutex<RelayTable>,
    pub pooling: Pooling,
    pub proxy_address: Option<String>,
    proxy: Option<ProxyDialer>,
    /// The total of all connections, which share the device's link.
    pub received_bytes: Arc<AtomicU64>,
    /// By relay index and connection index. Each dial runs as a task, so it outlives a call.
    shared_dials: Mutex<HashMap<(usize, u64), Dial>>,
}

/// The connections that one operation owns, by relay index.
#[derive(Default)]
pub struct Connections {
    states: Mutex<HashMap<usize, ConnectionState>>,
    /// Whether one has been abandoned.
    has_abandoned: AtomicBool,
    has_detached_dial: AtomicBool,
}

enum ConnectionState {
    /// The dial ends with the last call that waits for it.
    Dialing(WeakShared<BoxFuture<'static, DialResult>>, DialProgress),
    Open(Arc<RelayConnection>),
}

struct Relay {
    index: usize,
    entry: RelayEntry,
    /// That of [`Pool::received_bytes`].
    received_bytes: Arc<AtomicU64>,
    /// Set while the relay counts as failed: the time of the failure or of the last probe.
    failure_time: Mutex<Option<Instant>>,
}

/// The parameters of one dial.
struct DialOptions {
    route: Route,
    proxy: Option<ProxyDialer>,
    meter: Arc<LinkMeter>,
    progress: DialProgress,
}

impl Pool {
    pub fn new(entries: &[RelayEntry], pooling: Pooling, proxy_address: Option<String>) -> Self {
        let pool = Self {
            relays: Mutex::default(),
            pooling,
            proxy: proxy_address.clone().map(ProxyDialer::new),
            proxy_address,
            received_bytes: Arc::default(),
            shared_dials: Mutex::default(),
        };
        pool.set_relays(entries);
        pool
    }

    pub fn set_relays(&self, entries: &[RelayEntry]) {
        let RelayTable { relays, listed_indexes } = &mut *self.relays.lock();
        let find_or_add = |entry: &RelayEntry| {
            relays.iter().position(|relay| relay.entry == *entry).unwrap_or_else(|| {
                let (index, entry) = (relays.len(), entry.clone());
                let (received_bytes, failure_time) = (self.received_bytes.clone(), None.into());
                relays.push(Arc::new(Relay { index, entry, received_bytes, failure_time }));
                index
            })
        };
        *listed_indexes = entries.iter().map(find_or_add).collect();
    }

    pub fn get_route(&self) -> Route {
        select_route(self.proxy_address.as_deref())
    }

    pub fn list_relay_indexes(&self) -> Vec<usize> {
        self.relays.lock().listed_indexes.clone()
    }

    fn get_relay(&self, relay_index: usize) -> Arc<Relay> {
        self.relays.lock().relays[relay_index].clone()
    }

    /// Returns the relay indexes in the order in which an operation tries them, with failed relays
    /// last, and the number of relays from which the first was drawn.
    pub fn order_relays(&self, context: &OperationContext) -> (Vec<usize>, usize) {
        let (mut order, mut failed): (Vec<_>, Vec<_>) = self
            .list_relay_indexes()
            .into_iter()
            .partition(|&index| self.check_health(index, context));
        for indexes in [&mut order, &mut failed] {
            indexes.shuffle(&mut rand::rng());
        }
        let choice_count = if order.is_empty() { failed.len() } else { order.len() };
        order.extend(failed);
        (order, choice_count)
    }

    pub fn get_relay_address(&self, relay_index: usize) -> String {
        self.get_relay(relay_index).entry.address.clone()
    }

    pub fn get_relay_count(&self) -> usize {
        self.relays.lock().listed_indexes.len()
    }

    pub fn record_failure(&self, relay_index: usize) {
        self.get_relay(relay_index).record_failure();
    }

    /// Returns the operation's connection to a relay, and dials it if there is none. `on_stage` follows
    /// that dial.
    pub async fn connect_relay(
        &self,
        relay_index: usize,
        context: &OperationContext,
        on_stage: impl Fn(Stage),
    ) -> DialResult {
        if let Some(guard) = &context.dial_guard {
            guard.check_dial().await?;
        }
        if let Some(dial) = self.get_shared_dial(relay_index, context) {
            return dial.await;
        }
        let (dial, progress) = {
            let mut states = context.connections.states.lock();
            let running_dial = match states.get(&relay_index) {
                Some(ConnectionState::Open(connection)) if !connection.channel.is_closed() => {
                    return Ok(connection.clone());
                }
                Some(ConnectionState::Dialing(dial, progress)) => {
                    dial.upgrade().zip(Some(progress.clone()))
                }
                _ => None,
            };
            running_dial.unwrap_or_else(|| {
                let (dial, progress) = self.create_dial(relay_index, context.get_meter().clone());
                let state =
                    dial.downgrade().map(|it| ConnectionState::Dialing(it, progress.clone()));
                states.extend(state.map(|state| (relay_index, state)));
                (dial, progress)
            })
        };
        let connection = progress.follow_dial(dial, on_stage).await?;
        if let Some(guard) = &context.dial_guard {
            guard.close_on_refusal(&connection.channel);
        }
        context
            .connections
            .states
            .lock()
            .insert(relay_index, ConnectionState::Open(connection.clone()));
        Ok(connection)
    }

    fn create_dial(&self, relay_index: usize, meter: Arc<LinkMeter>) -> (Dial, DialProgress) {
        let proxy = self.proxy.clone();
        let progress = DialProgress::default();
        let options =
            DialOptions { route: self.get_route(), proxy, meter, progress: progress.clone() };
        (self.get_relay(relay_index).dial(options).boxed().shared(), progress)
    }

    /// Returns `None` under [`Pooling::PerOperation`].
    fn get_shared_dial(&self, relay_index: usize, context: &OperationContext) -> Option<Dial> {
        let Pooling::Shared { connections_per_relay } = self.pooling else { return None };
        let key = (relay_index, context.get_id().0 % connections_per_relay.max(1) as u64);
        let is_usable = |dial: &&Dial| match dial.peek() {
            Some(result) => result.as_ref().is_ok_and(|connection| !connection.channel.is_closed()),
            None => true,
        };
        let mut dials = self.shared_dials.lock();
        dials.get(&key).filter(is_usable).cloned().or_else(|| {
            let (dial, _) = self.create_dial(relay_index, Arc::default());
            tokio::spawn(dial.clone());
            dials.insert(key, dial.clone());
            Some(dial)
        })
    }

    /// Returns whether a relay counts as healthy, and probes a failed one without waiting for it.
    fn check_health(&self, relay_index: usize, context: &OperationContext) -> bool {
        let relay = self.get_relay(relay_index);
        let mut failure_time = relay.failure_time.lock();
        let Some(age) = failure_time.map(|time| time.elapsed()) else { return true };
        if age >= PROBE_INTERVAL {
            match self.get_shared_dial(relay_index, context) {
                Some(dial) => {
                    let has_recovered = matches!(dial.peek(), Some(Ok(connection)) if connection.channel.is_responsive());
                    *failure_time = (!has_recovered).then(Instant::now);
                }
                None => drop(failure_time.take_if(|_| age >= FAILURE_LIFETIME)),
            }
        }
        failure_time.is_none()
    }
}

impl RelayConnection {
    pub fn get_greeting(&self) -> Arc<RelayGreeting> {
        self.greeting.lock().0.clone()
    }

    /// Returns the greeting while it still describes the relay's load and its reachable servers.
    pub fn get_recent_greeting(&self) -> Option<Arc<RelayGreeting>> {
        let (greeting, arrival_time) = &*self.greeting.lock();
        (arrival_time.elapsed() < GREETING_LIFETIME).then(|| greeting.clone())
    }

    pub fn replace_greeting(&self, greeting: RelayGreeting) {
        *self.greeting.lock() = (Arc::new(greeting), Instant::now());
    }

    /// Returns whether the connection is too new to be found silent, or lags.
    fn may_be_stalled(&self) -> bool {
        Instant::now() < self.silence_deadline || self.channel.get_lag().duration >= STALL_LAG
    }
}

impl Connections {
    /// Makes later calls to its relay dial again. `connection` closes when its last call has ended.
    pub fn abandon(&self, connection: &Arc<RelayConnection>) {
        let is_it = |state: &ConnectionState| matches!(state, ConnectionState::Open(it) if Arc::ptr_eq(it, connection));
        self.states.lock().retain(|_, state| !is_it(state));
        self.has_abandoned.store(true, Relaxed);
    }

    pub fn is_open(&self, relay_index: usize) -> bool {
        let states = self.states.lock();
        matches!(states.get(&relay_index), Some(ConnectionState::Open(it)) if !it.channel.is_closed())
    }

    /// Makes the next call to the relay start a dial beside the running one. Only the first call of this
    /// method has an effect, so concurrent calls share the second dial.
    pub fn detach_dial(&self, relay_index: usize) {
        let mut states = self.states.lock();
        if matches!(states.get(&relay_index), Some(ConnectionState::Dialing(..)))
            && !self.has_detached_dial.swap(true, Relaxed)
        {
            states.remove(&relay_index);
        }
    }

    pub fn are_all_silent(&self) -> bool {
        let (states, has_abandoned) = (self.states.lock(), self.has_abandoned.load(Relaxed));
        let is_silent = states.values().filter_map(|state| match state {
            ConnectionState::Open(connection) => Some(
                !connection.channel.is_responsive()
                    || (has_abandoned && connection.may_be_stalled()),
            ),
            ConnectionState::Dialing(..) => None,
        });
        is_silent.reduce(|left, right| left && right).unwrap_or(has_abandoned)
    }
}

impl Relay {
    fn record_failure(&self) {
        self.failure_time.lock().get_or_insert_with(Instant::now);
    }

    async fn dial(self: Arc<Self>, options: DialOptions) -> DialResult {
        let result = self.establish_connection(options).await;
        match result {
            Ok(_) => *self.failure_time.lock() = None,
            Err(
                ErrorKind::ProxyUnavailable(_)
                | ErrorKind::ProxyClosedRequest(_)
                | ErrorKind::ProxyRefusedCredentials(_),
            ) => {}
            Err(_) => self.record_failure(),
        }
        result.map(Arc::new)
    }

    async fn establish_connection(
        &self,
        options: DialOptions,
    ) -> Result<RelayConnection, ErrorKind> {
        let DialOptions { route, proxy, meter, progress } = options;
        let Route { silence_timeout, stream_window_bytes, .. } = route;
        if let Err(error @ VerifyError::InvalidRelayAddress(_)) = self.entry.validate() {
            return Err(self.describe_failure(error));
        }
        let address = &self.entry.get_endpoint();
        let stream = match proxy {
            None => self.check_stage(progress.run_stage(Stage::Tcp, connect_tcp(address)).await)?,
            Some(proxy) => {
                proxy.open_tunnel(address, &progress).await.map_err(|error| match error {
                    ProxyError::Proxy(cause) => ErrorKind::ProxyUnavailable(cause),
                    ProxyError::Credentials(cause) => ErrorKind::ProxyRefusedCredentials(cause),
                    error @ ProxyError::Closed(_) => ErrorKind::ProxyClosedRequest(format!(
                        "cannot connect to {}: {error}",
                        self.entry.address
                    )),
                    error @ ProxyError::Target(_) => self.describe_failure(error),
                })?
            }
        };
        let received_bytes = self.received_bytes.clone();
        let stream = InspectReader::new(stream, move |bytes: &[u8]| {
            received_bytes.fetch_add(bytes.len() as u64, Relaxed);
        });
        let (mut options, notices) =
            (ConnectionOptions::new(MAX_SEALED_SIZE, silence_timeout), meter.clone());
        options.stream_window_bytes = stream_window_bytes.unwrap_or(options.stream_window_bytes);
        let mut handshake = HttpsHandshake::start(stream, &self.entry, meter).boxed();
        let mut result = progress.run_stage(Stage::Handshake, &mut handshake).await;
        if result.is_err() && notices.get_wait_notice_count() > 0 {
            result = progress.run_stage(Stage::Queue, handshake).await;
        }
        let greeting = self.check_stage(result)?.finish(options);
        let channel = self.check_stage(progress.run_stage(Stage::Greeting, greeting).await)?;
        let greeting = codec::decode(channel.get_greeting(), MAX_GREETING_BYTES)
            .map_err(|error| self.describe_failure(error))?;
        Ok(RelayConnection {
            relay_index: self.index,
            greeting: Mutex::new((Arc::new(greeting), Instant::now())),
            verified_keys: Mutex::default(),
            unreported_bytes: AtomicU64::new(channel.get_greeting().len() as u64),
            silence_deadline: Instant::now() + silence_timeout + 2 * channel.get_handshake_time(),
            channel,
        })
    }

    fn check_stage<T>(
        &self,
        result: Result<Result<T, impl Into<ChannelError>>, impl Display>,
    ) -> Result<T, ErrorKind> {
        let result = result.map_err(|timeout| self.describe_failure(timeout))?;
        result.map_err(|error| match error.into() {
            ChannelError::Version(mismatch) => {
                ErrorKind::RelayVersion { address: self.entry.address.clone(), mismatch }
            }
            ChannelError::OutdatedRelay => {
                ErrorKind::RelayOutdated { address: self.entry.address.clone() }
            }
            error => self.describe_failure(error),
        })
    }

    fn describe_failure(&self, cause: impl Display) -> ErrorKind {
        ErrorKind::RelayUnavailable(format!("cannot connect to {}: {cause}", self.entry.address))
    }
}
