//! The listening end of a channel.

mod accept;
mod accept_pacer;
mod batched_stream;
mod bbr_restart;
mod handshake;
mod http1;
mod read_progress;
mod repoll;
mod request;
mod responder;
mod send_queue;
mod skip_writer;
mod website;

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use http::StatusCode;
use qcf_crypto::ed25519::SigningKey;
use serde::Serialize;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};
use tokio_rustls::rustls::ServerConfig;

use self::{
    handshake::{Accepted, Socket},
    http1::SessionAccounts,
    responder::Sink,
    send_queue::SendQueue,
};
pub use self::{
    responder::{Responder, Segment},
    website::Website,
};
use crate::{
    ChannelError, HttpResponse, MAX_ROUND_TRIP, Reservation,
    budget::{Account, Budget},
    https::ROUTE_HEADER,
    idle::IdleConnections,
    socket, tls,
};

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

/// The application behind a listener.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Returns the greeting for a new connection, of at most [`crate::MAX_GREETING_BYTES`].
    fn get_greeting(&self) -> Bytes;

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
    /// At a relay, only for clients of earlier releases.
    pinned_config: Arc<ServerConfig>,
    /// Present at a relay.
    website: Option<Arc<Website>>,
    sessions: SessionAccounts,
    limits: Limits,
    budget: Arc<Budget>,
    idle: IdleConnections,
    service: Arc<dyn Service>,
    /// Each connection holds a clone.
    connection_token: Arc<()>,
    accept_pause_count: AtomicUsize,
}

/// Serves `service` as a gateway under `key` until the future is dropped, which closes every connection.
pub async fn serve(
    socket: TcpListener,
    key: &SigningKey,
    limits: Limits,
    service: Arc<dyn Service>,
) -> Result<Infallible, ChannelError> {
    Ok(Listener::new(key, None, limits, service)?.accept_connections(socket, None).await)
}

/// Like [`serve`], as a relay with a self-signed certificate.
pub async fn serve_https(
    socket: TcpListener,
    key: &SigningKey,
    limits: Limits,
    service: Arc<dyn Service>,
) -> Result<Infallible, ChannelError> {
    let website = Website::new(SigningKey::from_bytes(&key.to_bytes()), None)?;
    Ok(Listener::create_https(website, limits, service)?.accept_connections(socket, None).await)
}

impl Listener {
    /// Returns a relay's listener.
    pub fn create_https(
        website: Arc<Website>,
        limits: Limits,
        service: Arc<dyn Service>,
    ) -> Result<Arc<Self>, ChannelError> {
        Self::new(&website.key, Some(website.clone()), limits, service)
    }

    fn new(
        key: &SigningKey,
        website: Option<Arc<Website>>,
        limits: Limits,
        service: Arc<dyn Service>,
    ) -> Result<Arc<Self>, ChannelError> {
        Ok(Arc::new(Self {
            pinned_config: tls::create_listener_config(key, website.is_some())?,
            website,
            sessions: SessionAccounts::default(),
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

    async fn serve_web_server(self: Arc<Self>, stream: TcpStream) -> Result<(), ChannelError> {
        let _token = self.connection_token.clone();
        socket::configure_stream(&stream)?;
        self.serve_http1(stream).await
    }

    async fn serve_connection(self: Arc<Self>, socket: Socket) -> Result<(), ChannelError> {
        let _token = self.connection_token.clone();
        let read_bytes = Arc::new(AtomicUsize::new(0));
        let handshake = self.accept_handshake(socket, read_bytes.clone());
        let handshake_timeout = self.limits.stall_timeout * STALL_TIMEOUTS_PER_HANDSHAKE_TIMEOUT;
        let start = Instant::now();
        let account = Account::new(self.budget.clone());
        let mut idle_delay = self.get_first_idle_delay();
        let accepted = tokio::select! {
            accepted = timeout(handshake_timeout, handshake) => accepted??,
            never = self.idle.mark_idle(idle_delay, &account) => match never {},
        };
        let (mut connection, dialer) = match accepted {
            Accepted::Http1(stream) => return Box::pin(self.serve_http1(stream)).await,
            Accepted::Http2(connection, dialer) => (connection, dialer),
        };
        let stall_timeout = self.get_stall_timeout(start.elapsed());
        let mut stalled = pin!(self.wait_until_stalled(&account, stall_timeout));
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
                accepted = timeout(self.get_idle_timeout(), accept_request) => match accepted {
                    Err(_) if account.is_in_use() => continue,
                    accepted => accepted?,
                },
                () = &mut stalled => return Err(ChannelError::TimedOut),
                never = self.idle.mark_idle(idle_delay, &account) => match never {},
            };
            let Some((request, head_sender)) = accepted.transpose()? else { return Ok(()) };
            // Neither a greeting nor a page counts as a first request.
            if self.website.is_none() || request.headers().contains_key(ROUTE_HEADER) {
                idle_delay = stall_timeout;
            }
            let sink = Sink::create_http2(head_sender, queue.clone());
            self.start_request(request.map(Into::into), sink, dialer, &account, stall_timeout);
        }
    }

    fn get_first_idle_delay(&self) -> Duration {
        self.limits.stall_timeout / FIRST_REQUEST_DIVISOR
    }

    fn get_idle_timeout(&self) -> Duration {
        self.limits.stall_timeout * STALL_TIMEOUTS_PER_IDLE_TIMEOUT
    }

    fn get_stall_timeout(&self, handshake_time: Duration) -> Duration {
        self.limits.stall_timeout
            + HANDSHAKES_PER_STALL_TIMEOUT * handshake_time.min(MAX_ROUND_TRIP)
    }

    async fn wait_until_stalled(&self, account: &Account, stall_timeout: Duration) {
        let max_extension = self.limits.stall_timeout * STALL_TIMEOUTS_PER_MAX_EXTENSION;
        read_progress::wait_until_stalled(account, &self.budget, stall_timeout, max_extension).await
    }
}

#[cfg(test)]
mod tests;
