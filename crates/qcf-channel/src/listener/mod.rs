//! The listening end of a channel.

mod accept;
mod accept_pacer;
mod batched_stream;
mod read_progress;
mod repoll;
mod responder;
mod send_queue;

use std::{
    convert::Infallible,
    future::poll_fn,
    io::{ErrorKind, Write},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use h2::RecvStream;
use http::{Method, Request, StatusCode};
use qcf_crypto::ed25519::SigningKey;
use qcf_io::panics::catch_future_panic;
use serde::Serialize;
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};
use tokio_rustls::{
    LazyConfigAcceptor,
    rustls::{ServerConfig, server::Acceptor},
};

pub use self::responder::{Responder, Segment};
use self::{
    batched_stream::BatchedStream, read_progress::wait_until_stalled, send_queue::SendQueue,
};
use crate::{
    ChannelError, HttpResponse, MAX_HEADER_LIST_BYTES, MAX_ROUND_TRIP, MAX_STREAMS_PER_CONNECTION,
    REQUEST_TIMEOUT, Reservation,
    body::read_body,
    budget::{Account, Budget, QueuedBody},
    greeting::encode_greeting,
    idle::IdleConnections,
    socket, tls,
};

/// The reservation of a request apart from its bodies: its task, stream state and cipher contexts.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;
/// 10 MB/s of requests at a 100 ms round trip, which is 10,000 sends a second on one connection.
const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
/// A dialer's earlier reads extend its stall timeout by this many at most. By default the sum is 60 s,
/// in which the lowest bandwidth drains 240 kB of socket buffers.
const STALL_TIMEOUTS_PER_MAX_EXTENSION: u32 = 5;
/// A connection with no request for this many stall timeouts is closed.
const STALL_TIMEOUTS_PER_IDLE_TIMEOUT: u32 = 12;
/// Behind an anonymity network, a handshake takes two round trips of up to 6 s after the accept.
const STALL_TIMEOUTS_PER_HANDSHAKE_TIMEOUT: u32 = 2;
/// A stall timeout grows by this many times the duration of the connection's handshake, which
/// counts as [`MAX_ROUND_TRIP`] at most.
const HANDSHAKES_PER_STALL_TIMEOUT: u32 = 5;
/// A full listener may close a connection that has sent no request in this fraction of the stall
/// timeout. After a request, it must have been idle for a whole one.
const FIRST_REQUEST_DIVISOR: u32 = 5;
/// A relay's greeting in wire protocol 2: its length, epoch 0 and no keys.
const VERSION_2_GREETING: [u8; 16] = [0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The application behind a listener.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Returns the greeting for a new connection, of at most [`crate::MAX_GREETING_BYTES`].
    fn get_greeting(&self) -> Bytes;

    /// Returns whether the dialers are clients. Those of wire protocol 2 then get status 426, the
    /// only way to make them tell their users to upgrade.
    fn has_client_dialers(&self) -> bool {
        false
    }

    /// Answers a POST request for `path`, which includes any query. An error is a status with an
    /// empty body. The future is dropped if the dialer cancels. The service adds the response body
    /// to `reservation` as soon as it holds it.
    ///
    /// To stream the response, the service passes segments to `responder`. The result then ends it.
    async fn answer_request(
        &self,
        path: &str,
        body: Bytes,
        reservation: &mut Reservation,
        responder: &Responder,
    ) -> Result<HttpResponse, StatusCode>;

    /// Returns how long a canceled request for `path` keeps running.
    fn sample_cancellation_delay(&self, _path: &str) -> Duration {
        Duration::ZERO
    }
}

/// The resource limits of a listener.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Beyond this, a new connection replaces an idle one, or is closed if there is none.
    pub max_connections: usize,
    pub max_request_bytes: usize,
    /// The memory of all requests in progress. Requests beyond it get status 429.
    pub memory_budget_bytes: usize,
    /// The time allowed on a fast link for each 8 kB of a request body, and on average for each 16 kB
    /// of queued responses. A handshake gets twice as long.
    pub stall_timeout: Duration,
}

impl Limits {
    pub const DEFAULT_STALL_TIMEOUT: Duration = Duration::from_secs(10);
}

/// The load of a [`Listener`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ListenerStatus {
    pub connection_count: usize,
    /// The part of the memory budget that is in use.
    pub memory_used_bytes: usize,
    /// How often new connections had to wait for CPU time.
    pub accept_pauses_total: usize,
}

/// What the connections of one listening socket share.
pub struct Listener {
    tls_config: Arc<ServerConfig>,
    limits: Limits,
    budget: Arc<Budget>,
    idle: IdleConnections,
    service: Arc<dyn Service>,
    /// Each connection holds a clone.
    connection_token: Arc<()>,
    accept_pause_count: AtomicUsize,
}

type Http2Connection = h2::server::Connection<BatchedStream<TcpStream>, QueuedBody>;

/// Serves `service` under `key` until the future is dropped, which closes every connection.
pub async fn serve(
    socket: TcpListener,
    key: &SigningKey,
    limits: Limits,
    service: Arc<dyn Service>,
) -> Result<Infallible, ChannelError> {
    Ok(Listener::new(key, limits, service)?.accept_connections(socket).await)
}

impl Listener {
    pub fn new(
        key: &SigningKey,
        limits: Limits,
        service: Arc<dyn Service>,
    ) -> Result<Arc<Self>, ChannelError> {
        Ok(Arc::new(Self {
            tls_config: tls::create_listener_config(key, service.has_client_dialers())?,
            limits,
            budget: Budget::new(limits.memory_budget_bytes),
            idle: IdleConnections::default(),
            service,
            connection_token: Arc::default(),
            accept_pause_count: AtomicUsize::new(0),
        }))
    }

    pub fn get_status(&self) -> ListenerStatus {
        ListenerStatus {
            connection_count: Arc::strong_count(&self.connection_token) - 1,
            memory_used_bytes: self.budget.get_used_bytes(),
            accept_pauses_total: self.accept_pause_count.load(Ordering::Relaxed),
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> Result<(), ChannelError> {
        let _token = self.connection_token.clone();
        let read_bytes = Arc::new(AtomicUsize::new(0));
        let handshake = self.accept_handshake(stream, read_bytes.clone());
        let handshake_timeout = self.limits.stall_timeout * STALL_TIMEOUTS_PER_HANDSHAKE_TIMEOUT;
        let start = Instant::now();
        let account = Account::new(self.budget.clone());
        let mut idle_delay = self.limits.stall_timeout / FIRST_REQUEST_DIVISOR;
        let (mut connection, is_outdated) = tokio::select! {
            connection = timeout(handshake_timeout, handshake) => connection??,
            never = self.idle.mark_idle(idle_delay, &account) => match never {},
        };
        let stall_timeout = self.limits.stall_timeout
            + HANDSHAKES_PER_STALL_TIMEOUT * start.elapsed().min(MAX_ROUND_TRIP);
        let idle_timeout = self.limits.stall_timeout * STALL_TIMEOUTS_PER_IDLE_TIMEOUT;
        let max_extension = self.limits.stall_timeout * STALL_TIMEOUTS_PER_MAX_EXTENSION;
        let mut stalled =
            pin!(wait_until_stalled(&account, &self.budget, stall_timeout, max_extension));
        let queue = Arc::new(SendQueue::default());
        loop {
            let accept_request = poll_fn(|context| {
                let poll = connection.poll_accept(context);
                if poll.is_pending() {
                    read_bytes.store(0, Ordering::Relaxed);
                    queue.release_bodies();
                }
                poll
            });
            let accepted = tokio::select! {
                accepted = timeout(idle_timeout, accept_request) => match accepted {
                    Err(_) if account.is_in_use() => continue,
                    accepted => accepted?,
                },
                () = &mut stalled => return Err(ChannelError::TimedOut),
                never = self.idle.mark_idle(idle_delay, &account) => match never {},
            };
            idle_delay = stall_timeout;
            let Some((request, head_sender)) = accepted.transpose()? else { return Ok(()) };
            let responder = Responder::new(head_sender, queue.clone());
            let mut reservation = account.create_reservation();
            if !is_outdated && reservation.reserve_bytes(REQUEST_OVERHEAD_BYTES).is_ok() {
                let serve =
                    self.clone().serve_request(request, responder, reservation, stall_timeout);
                tokio::spawn(catch_future_panic(serve));
            } else {
                let status = match is_outdated {
                    true => StatusCode::UPGRADE_REQUIRED,
                    false => StatusCode::TOO_MANY_REQUESTS,
                };
                responder.finish_response(HttpResponse::from_status(status), reservation);
            }
        }
    }

    /// Also returns whether the dialer is of wire protocol 2.
    async fn accept_handshake(
        &self,
        stream: TcpStream,
        read_bytes: Arc<AtomicUsize>,
    ) -> Result<(Http2Connection, bool), ChannelError> {
        // A client that has waited in the backlog may have turned to another relay.
        if stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(ChannelError::Io(ErrorKind::ConnectionAborted.into()));
        }
        socket::configure_stream(&stream)?;
        // A route's algorithm overrides the listener's. Any refusal was logged at the start.
        let _ = socket::select_bbr(&stream);
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let is_outdated = !start
            .client_hello()
            .alpn()
            .into_iter()
            .flatten()
            .any(|name| name == tls::APPLICATION_PROTOCOL);
        let greeting = match is_outdated {
            true => VERSION_2_GREETING.to_vec(),
            false => encode_greeting(&self.service.get_greeting())?,
        };
        let mut written = Ok(());
        let handshake = start.into_stream_with(self.tls_config.clone(), |tls| {
            written = tls.writer().write_all(&greeting);
        });
        written?;
        let stream = BatchedStream::new(handshake.await?, read_bytes);
        let connection = h2::server::Builder::new()
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .max_header_list_size(MAX_HEADER_LIST_BYTES)
            .initial_window_size(RECEIVE_WINDOW_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            // Hedging cancels requests in bursts. The default limit would close a pooled
            // connection for that, and the memory budget already bounds the cost of a reset flood.
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .handshake(stream)
            .await?;
        Ok((connection, is_outdated))
    }

    async fn serve_request(
        self: Arc<Self>,
        request: Request<RecvStream>,
        responder: Responder,
        mut reservation: Reservation,
        stall_timeout: Duration,
    ) {
        let uri = request.uri().clone();
        let answer = {
            let mut answering =
                pin!(self.answer_request(request, &mut reservation, &responder, stall_timeout));
            tokio::select! {
                biased;
                () = responder.wait_for_cancellation() => {
                    let delay = self.service.sample_cancellation_delay(uri.path());
                    if !delay.is_zero() {
                        let _ = timeout(delay, answering).await;
                    }
                    return;
                }
                answer = &mut answering => answer.unwrap_or_else(HttpResponse::from_status),
            }
        };
        responder.finish_response(answer, reservation);
    }

    async fn answer_request(
        &self,
        request: Request<RecvStream>,
        reservation: &mut Reservation,
        responder: &Responder,
        stall_timeout: Duration,
    ) -> Result<HttpResponse, StatusCode> {
        let (head, stream) = request.into_parts();
        if head.method != Method::POST {
            return Err(StatusCode::METHOD_NOT_ALLOWED);
        }
        let reading = read_body(
            stream,
            self.limits.max_request_bytes,
            Some(reservation),
            Some(stall_timeout),
        );
        let body = reading.await.map_err(|error| match error {
            ChannelError::TimedOut => StatusCode::REQUEST_TIMEOUT,
            ChannelError::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            ChannelError::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::BAD_REQUEST,
        })?;
        let path = head.uri.path_and_query().ok_or(StatusCode::BAD_REQUEST)?;
        let answer = self.service.answer_request(path.as_str(), body, reservation, responder);
        timeout(REQUEST_TIMEOUT, answer).await.map_err(|_| StatusCode::BAD_GATEWAY)?
    }
}

#[cfg(test)]
mod tests;
