//! The transport through the network's relays, with failover between them.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use async_trait::async_trait;
use futures::{
    FutureExt,
    future::{BoxFuture, select_ok},
};
use qcf_channel::{CONGESTED_STATUS, HttpResponse, StatusCode};
use qcf_crypto::ed25519;
use qcf_protocol::{
    Descriptor, EpochRange, RelayEntry, Request, Response, codec,
    constants::MAX_MESSAGE_SIZE,
    oblivious::{KEY_PATH, RequestClass, Route, TRANSITIONS_PATH, VerifiedGatewayKey},
};

use super::{
    ErrorKind, OperationContext, Transport, TransportError, TransportResponse,
    connector::Connector,
    pool::{Pool, Pooling, RelayConnection},
    selection::{Admission, EpochClaim},
};

/// One call is sent on this many connections at most, so that overload is not multiplied.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The attempts that an overloaded relay uses up: one more relay is tried, and then the caller
/// backs off.
const REFUSAL_ATTEMPT_COST: usize = 2;

/// Sends each call through one of several relays, and repeats it through another if that relay is
/// dead, paused or overloaded, or reports more than f servers as unreachable.
pub struct RelayTransport {
    pool: Pool,
}

impl RelayTransport {
    /// Connections are opened on demand.
    pub fn new(relays: &[RelayEntry], pooling: Pooling) -> Self {
        Self { pool: Pool::new(relays, pooling, None) }
    }

    /// Makes every connection through the SOCKS5 proxy at `proxy_address`, which has the form
    /// `host:port`. Each operation has its own connection and its own proxy credentials.
    pub fn with_proxy(relays: &[RelayEntry], proxy_address: String) -> Self {
        Self { pool: Pool::new(relays, Pooling::PerOperation, Some(proxy_address)) }
    }

    async fn run_call(
        &self,
        target: Target<'_>,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let connector = Connector::new(&self.pool, context);
        let call = Call { connector, target, traffic: Traffic::default() };
        // The retry of a refused operation ends at its first refusal.
        let is_refused = context.selection.lock().admission == Admission::Refused;
        let attempt_count = if is_refused { REFUSAL_ATTEMPT_COST } else { MAX_ATTEMPT_COUNT };
        let result = call.run_attempts(Vec::new(), attempt_count).await;
        let Traffic { was_sent, bytes_sent, bytes_received, is_congested } = call.traffic;
        match result {
            Ok(response) => Ok(TransportResponse {
                response,
                bytes_sent: bytes_sent.into_inner(),
                bytes_received: bytes_received.into_inner(),
                is_congested: is_congested.into_inner(),
            }),
            Err(kind) => Err(TransportError { kind, was_sent: was_sent.into_inner() }),
        }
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
        self.run_call(Target::Server(&server.identity_key, request), context).await
    }

    async fn call_mix(
        &self,
        mix: &ed25519::PublicKey,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.run_call(Target::Mix(mix, request), context).await.map_err(|error| match error.kind {
            ErrorKind::ServerUnreachable => {
                TransportError { kind: ErrorKind::MixUnreachable, ..error }
            }
            _ => error,
        })
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.run_call(Target::Transitions(epochs), context).await
    }
}

struct Call<'a> {
    connector: Connector<'a>,
    target: Target<'a>,
    traffic: Traffic,
}

#[derive(Clone, Copy)]
enum Target<'a> {
    Server(&'a ed25519::PublicKey, &'a Request),
    Mix(&'a ed25519::PublicKey, &'a Request),
    /// The relay answers this itself.
    Transitions(EpochRange),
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
    /// Sends the request through the first relay outside `excluded` that connects, and through the
    /// next one if that fails or becomes silent. A silent relay may still answer first.
    fn run_attempts(
        &self,
        mut excluded: Vec<usize>,
        attempt_count: usize,
    ) -> BoxFuture<'_, Result<Response, ErrorKind>> {
        async move {
            let selection = &self.connector.context.selection;
            let has_candidate =
                |excluded: &[usize]| !selection.lock().list_candidates(excluded).is_empty();
            let connection = self.connector.connect(&mut excluded).await?;
            let relay_index = connection.relay_index;
            excluded.push(relay_index);
            let mut exchange = pin!(self.exchange(&connection));
            let result = tokio::select! {
                result = &mut exchange => result,
                () = connection.channel.wait_until_silent(), if attempt_count > 1 && has_candidate(&excluded) => {
                    self.connector.record_failure(relay_index);
                    let attempts = [exchange.left_future(), self.run_attempts(excluded, attempt_count - 1).right_future()];
                    return select_ok(attempts).await.map(|(response, _)| response);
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
            self.run_attempts(excluded, attempt_count - attempt_cost).await
        }
        .boxed()
    }

    /// Returns the attempts that `error` uses up, or `None` if another relay is no remedy.
    fn handle_failure(&self, connection: &RelayConnection, error: &ErrorKind) -> Option<usize> {
        let (selection, relay_index) = (&self.connector.context.selection, connection.relay_index);
        match error {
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
            | ErrorKind::ProxyUnavailable(_) => self.connector.record_failure(relay_index),
            ErrorKind::QuorumUnreachable => {
                self.connector.record_failure(relay_index);
                selection.lock().exclude_relay(relay_index);
            }
            // A relay can garble a response as well as it can report a server as unreachable.
            ErrorKind::ServerUnreachable
            | ErrorKind::MixUnreachable
            | ErrorKind::ServerVersion
            | ErrorKind::InvalidResponse(_) => {
                let server = match self.target {
                    Target::Server(server, _) => server,
                    // No other mix can take the call, so one relay must not be able to block it.
                    Target::Mix(..) => return Some(1),
                    Target::Transitions(_) => return None,
                };
                selection.lock().record_reachability(relay_index, *server, false);
                self.connector.exclude_if_over_unreachable_limit(connection).then_some(())?;
            }
        }
        Some(1)
    }

    async fn exchange(&self, connection: &RelayConnection) -> Result<Response, ErrorKind> {
        match self.target {
            Target::Server(server, request) | Target::Mix(server, request) => {
                let response = self.call_server(connection, server, request).await?;
                let mut selection = self.connector.context.selection.lock();
                selection.admission = Admission::Admitted;
                selection.promote_relay(connection.relay_index);
                selection.record_reachability(connection.relay_index, *server, true);
                Ok(response)
            }
            Target::Transitions(epochs) => {
                let response =
                    self.post(connection, TRANSITIONS_PATH, codec::encode(&epochs)).await?;
                let links = codec::decode(&response.body, MAX_MESSAGE_SIZE).map_err(blame_relay)?;
                Ok(Response::Transitions(links))
            }
        }
    }

    async fn call_server(
        &self,
        connection: &RelayConnection,
        server: &ed25519::PublicKey,
        request: &Request,
    ) -> Result<Response, ErrorKind> {
        let mut key = self.get_key(connection, server).await?;
        let is_first = self.connector.context.selection.lock().admission != Admission::Admitted;
        let class = RequestClass { is_first, is_send: request.is_send() };
        // The relay refuses an outdated key and returns the current one.
        for _ in 0..2 {
            let (sealed, opener) = key.seal_request(request)?;
            let route = Route { server: *server, key: key.get_signed_key().key };
            self.traffic.was_sent.store(true, Relaxed);
            let response =
                self.post(connection, class.to_path(), route.prepend_to(&sealed)).await?;
            if response.status.is_success() {
                self.traffic.is_congested.fetch_or(response.status == CONGESTED_STATUS, Relaxed);
                return Ok(opener.open_response(&response.body)?);
            }
            key = store_key(connection, server, &response.body)?;
        }
        Err(ErrorKind::ServerUnreachable)
    }

    async fn get_key(
        &self,
        connection: &RelayConnection,
        server: &ed25519::PublicKey,
    ) -> Result<VerifiedGatewayKey, ErrorKind> {
        let identity_key = *server;
        if let Some(key) = connection.verified_keys.lock().get(&identity_key) {
            return Ok(*key);
        }
        if let Some(key) = connection.greeting.keys.find_key(&identity_key) {
            return Ok(*connection.verified_keys.lock().entry(identity_key).or_insert(key));
        }
        let response = self.post(connection, KEY_PATH, identity_key.0.into()).await?;
        store_key(connection, server, &response.body)
    }

    /// Returns a response with status 200, 203 or 409.
    async fn post(
        &self,
        connection: &RelayConnection,
        path: &str,
        body: Vec<u8>,
    ) -> Result<HttpResponse, ErrorKind> {
        self.traffic.bytes_sent.fetch_add(body.len() as u64, Relaxed);
        let response = connection.channel.post(path, body.into()).await.map_err(blame_relay)?;
        self.traffic.bytes_received.fetch_add(response.body.len() as u64, Relaxed);
        match response.status {
            StatusCode::OK | CONGESTED_STATUS | StatusCode::CONFLICT => {
                self.traffic
                    .bytes_received
                    .fetch_add(connection.unreported_bytes.swap(0, Relaxed), Relaxed);
                Ok(response)
            }
            StatusCode::NOT_FOUND => {
                // The roster may have changed since the greeting.
                let context = self.connector.context;
                let epoch = context.get_network().get_config().epoch + 1;
                let claim = EpochClaim { relay_index: connection.relay_index, epoch };
                context.selection.lock().record_epoch_claim(claim);
                Err(ErrorKind::ServerUnreachable)
            }
            StatusCode::BAD_GATEWAY => Err(ErrorKind::ServerUnreachable),
            StatusCode::HTTP_VERSION_NOT_SUPPORTED => Err(ErrorKind::ServerVersion),
            StatusCode::TOO_MANY_REQUESTS => Err(ErrorKind::RelayOverloaded),
            StatusCode::SERVICE_UNAVAILABLE => Err(ErrorKind::QuorumUnreachable),
            status => Err(blame_relay(format_args!("the relay answered with status {status}"))),
        }
    }
}

fn store_key(
    connection: &RelayConnection,
    server: &ed25519::PublicKey,
    bytes: &[u8],
) -> Result<VerifiedGatewayKey, ErrorKind> {
    // A relay verifies each key before it serves it, so a bad one is the relay's fault.
    let key = VerifiedGatewayKey::decode(bytes, server).map_err(blame_relay)?;
    connection.verified_keys.lock().insert(*server, key);
    Ok(key)
}

fn blame_relay(cause: impl ToString) -> ErrorKind {
    ErrorKind::RelayUnavailable(cause.to_string())
}
