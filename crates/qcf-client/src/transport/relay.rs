//! The transport through the network's relays, with failover between them.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{BoxFuture, select_ok},
    stream::FuturesUnordered,
};
use qcf_channel::{Answer, CONGESTED_STATUS, StatusCode};
use qcf_protocol::{
    Descriptor, RelayEntry, Request, Response,
    oblivious::{KEY_PATH, RequestClass, Route, VerifiedGatewayKey},
};
use tokio::time::timeout;

use super::{
    ErrorKind, LinkId, Reply, Transport, TransportError,
    pool::{Pool, Pooling, RelayConnection},
};

/// A handshake takes two round trips. After this long, the next relay is dialed as well.
const DIAL_STAGGER: Duration = Duration::from_millis(400);
/// One call is sent on this many connections at most, so that overload is not multiplied.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The attempts that an overloaded relay uses up: one more relay is tried, and then the caller
/// backs off.
const REFUSAL_ATTEMPT_COST: usize = 2;

/// Sends each call through one of several relays, and repeats it through another if that relay is
/// dead, paused, overloaded or cut off from the servers.
pub struct RelayTransport {
    pool: Pool,
}

impl RelayTransport {
    /// Connections are opened on demand.
    pub fn new(relays: &[RelayEntry], pooling: Pooling) -> Self {
        Self { pool: Pool::new(relays, pooling) }
    }
}

#[async_trait]
impl Transport for RelayTransport {
    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        link: LinkId,
    ) -> Result<Reply, TransportError> {
        let call = Call { pool: &self.pool, server, request, link, traffic: Traffic::default() };
        // The retry of a refused operation ends at its first refusal.
        let attempt_count =
            if self.pool.is_refused(link) { REFUSAL_ATTEMPT_COST } else { MAX_ATTEMPT_COUNT };
        let result = call.run_attempts(self.pool.order_relays(link).into(), attempt_count).await;
        let Traffic { was_sent, bytes_sent, bytes_received, is_congested } = call.traffic;
        match result {
            Ok(response) => Ok(Reply {
                response,
                bytes_sent: bytes_sent.into_inner(),
                bytes_received: bytes_received.into_inner(),
                is_congested: is_congested.into_inner(),
            }),
            Err(kind) => Err(TransportError { kind, was_sent: was_sent.into_inner() }),
        }
    }
}

struct Call<'a> {
    pool: &'a Pool,
    server: &'a Descriptor,
    request: &'a Request,
    link: LinkId,
    traffic: Traffic,
}

/// The totals of a call's attempts, which may overlap.
#[derive(Default)]
struct Traffic {
    was_sent: AtomicBool,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
    is_congested: AtomicBool,
}

impl Call<'_> {
    /// Sends the request through the first of `relays` that connects, and through the next one if
    /// that fails or becomes silent. A silent relay may still answer first.
    fn run_attempts(
        &self,
        mut relays: VecDeque<usize>,
        attempt_count: usize,
    ) -> BoxFuture<'_, Result<Response, ErrorKind>> {
        async move {
            let (relay_index, connection) = self.connect_any(&mut relays).await?;
            let mut exchange = pin!(self.exchange(&connection).inspect_ok(|_| {
                self.pool.record_admission(relay_index, self.link);
            }));
            let result = tokio::select! {
                result = &mut exchange => result,
                () = connection.channel.wait_until_silent(), if attempt_count > 1 && !relays.is_empty() => {
                    self.pool.record_failure(relay_index);
                    let attempts = [exchange.left_future(), self.run_attempts(relays, attempt_count - 1).right_future()];
                    return select_ok(attempts).await.map(|(response, _)| response);
                }
            };
            let attempt_cost = match result {
                Err(ErrorKind::RelayOverloaded) => {
                    self.pool.record_refusal(relay_index, self.link);
                    REFUSAL_ATTEMPT_COST
                }
                Err(ErrorKind::RelayUnavailable(_)) => {
                    self.pool.record_failure(relay_index);
                    if connection.channel.is_closed() {
                        // The relay may have restarted, or the device may have changed networks.
                        relays.push_back(relay_index);
                    }
                    1
                }
                _ => return result,
            };
            if attempt_count <= attempt_cost || relays.is_empty() {
                return result;
            }
            self.run_attempts(relays, attempt_count - attempt_cost).await
        }
        .boxed()
    }

    /// Dials `relays` in order, staggered, and returns the first connection. Removes from `relays`
    /// that relay and those that failed.
    async fn connect_any(
        &self,
        relays: &mut VecDeque<usize>,
    ) -> Result<(usize, Arc<RelayConnection>), ErrorKind> {
        let mut undialed = relays.clone();
        let mut dials = FuturesUnordered::new();
        let mut last_error = ErrorKind::RelayUnavailable("the network file lists no relay".into());
        loop {
            let dialed_index = undialed.pop_front();
            if let Some(index) = dialed_index {
                dials.push(
                    self.pool.connect_relay(index, self.link).map(move |result| (index, result)),
                );
            }
            match timeout(DIAL_STAGGER, dials.next()).await {
                Ok(Some((index, result))) => {
                    relays.retain(|&other_index| other_index != index);
                    match result {
                        Ok(connection) => return Ok((index, connection)),
                        Err(error) => last_error = error,
                    }
                }
                Ok(None) => return Err(last_error),
                Err(_) => {
                    dialed_index.into_iter().for_each(|index| self.pool.record_failure(index))
                }
            }
        }
    }

    async fn exchange(&self, connection: &RelayConnection) -> Result<Response, ErrorKind> {
        let mut key = self.get_key(connection).await?;
        let class = RequestClass {
            is_first: !self.pool.is_admitted(self.link),
            is_send: self.request.is_send(),
        };
        // The relay refuses an outdated key and returns the current one.
        for _ in 0..2 {
            let (sealed, opener) = key.seal_request(self.request)?;
            let route = Route { server: self.server.identity_key, key: key.get_signed_key().key };
            self.traffic.was_sent.store(true, Relaxed);
            let answer = self.post(connection, class.to_path(), route.prepend_to(&sealed)).await?;
            if answer.status.is_success() {
                self.traffic.is_congested.fetch_or(answer.status == CONGESTED_STATUS, Relaxed);
                return Ok(opener.open_response(&answer.body)?);
            }
            key = self.store_key(connection, &answer.body)?;
        }
        Err(ErrorKind::ServerUnreachable)
    }

    async fn get_key(&self, connection: &RelayConnection) -> Result<VerifiedGatewayKey, ErrorKind> {
        let identity_key = self.server.identity_key;
        if let Some(key) = connection.verified_keys.lock().get(&identity_key) {
            return Ok(*key);
        }
        if let Some(key) = connection.listed_keys.find_key(&identity_key) {
            return Ok(*connection.verified_keys.lock().entry(identity_key).or_insert(key));
        }
        let answer = self.post(connection, KEY_PATH, identity_key.0.into()).await?;
        self.store_key(connection, &answer.body)
    }

    fn store_key(
        &self,
        connection: &RelayConnection,
        bytes: &[u8],
    ) -> Result<VerifiedGatewayKey, ErrorKind> {
        // A relay verifies each key before it serves it, so a bad one is the relay's fault.
        let key = VerifiedGatewayKey::decode(bytes, &self.server.identity_key)
            .map_err(|error| ErrorKind::RelayUnavailable(error.to_string()))?;
        connection.verified_keys.lock().insert(self.server.identity_key, key);
        Ok(key)
    }

    /// Returns an answer with status 200, 203 or 409.
    async fn post(
        &self,
        connection: &RelayConnection,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Answer, ErrorKind> {
        self.traffic.bytes_sent.fetch_add(body.len() as u64, Relaxed);
        let answer = connection.channel.post(path, body.into()).await;
        let answer = answer.map_err(|error| ErrorKind::RelayUnavailable(error.to_string()))?;
        self.traffic.bytes_received.fetch_add(answer.body.len() as u64, Relaxed);
        let cause = match answer.status {
            StatusCode::OK | CONGESTED_STATUS | StatusCode::CONFLICT => {
                self.traffic
                    .bytes_received
                    .fetch_add(connection.unreported_bytes.swap(0, Relaxed), Relaxed);
                return Ok(answer);
            }
            StatusCode::BAD_GATEWAY | StatusCode::NOT_FOUND => {
                return Err(ErrorKind::ServerUnreachable);
            }
            StatusCode::TOO_MANY_REQUESTS => return Err(ErrorKind::RelayOverloaded),
            StatusCode::SERVICE_UNAVAILABLE => {
                "the relay cannot reach a quorum of the servers".into()
            }
            status => format!("the relay answered with status {status}"),
        };
        Err(ErrorKind::RelayUnavailable(cause))
    }
}
