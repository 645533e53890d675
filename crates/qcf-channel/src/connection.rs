//! The dialing end of a channel.

use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use h2::{RecvStream, client::SendRequest};
use http::{HeaderValue, Request, StatusCode, Uri, header::CONTENT_LENGTH, response::Parts};
use qcf_crypto::ed25519::PublicKey;
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    task::AbortHandle,
    time::{Instant, timeout},
};
use tokio_util::io::InspectReader;

use crate::{
    ChannelError, HttpResponse, MAX_HEADER_LIST_BYTES, MAX_STREAMS_PER_CONNECTION, REQUEST_TIMEOUT,
    Reservation, SegmentReceiver,
    body::read_body,
    greeting::read_greeting,
    https::{ROUTE_HEADER, SESSION_HEADER, STATUS_HEADER},
    monitor::{Activity, Lag, Monitor, PendingRequest},
    tls,
    upload::SLICE_BYTES,
};

/// Holds a gateway's batch of segments.
pub const MAX_FRAME_BYTES: usize = 64 << 10;
/// A refusal holds a key at most, and is not charged to any budget.
const MAX_REFUSAL_BYTES: usize = 1 << 10;
/// 160 MB/s at a 100 ms round trip, so TCP limits a connection before HTTP/2 does.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// rustls reads 4 kB at a time, which without a buffer is 80 system calls for 1,000 records.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// Further requests wait. The listener's limit is twice this, because it counts a canceled stream
/// for longer than the dialer does and would refuse the stream that replaces it.
const MAX_OPEN_STREAM_COUNT: usize = MAX_STREAMS_PER_CONNECTION as usize / 2;

/// The parameters of a [`Connection`].
#[derive(Clone, Copy, Debug)]
pub struct ConnectionOptions {
    pub max_response_bytes: usize,
    /// The silence, beyond two round trips, after which a listener that owes a response or a ping
    /// acknowledgement is unresponsive.
    pub silence_timeout: Duration,
    /// What a listener may send of one response before the dialer reads it.
    pub stream_window_bytes: u32,
}

impl ConnectionOptions {
    pub const fn new(max_response_bytes: usize, silence_timeout: Duration) -> Self {
        // 1,100 records fit, so most reads wait for no window update, and a forged stream wastes no
        // more than that.
        Self { max_response_bytes, silence_timeout, stream_window_bytes: 384 << 10 }
    }
}

/// A connection that multiplexes requests and monitors the listener. Dropping it closes it.
pub struct Connection {
    sender: SendRequest<Bytes>,
    target: Target,
    open_streams: Arc<Semaphore>,
    greeting: Bytes,
    handshake_time: Duration,
    max_response_bytes: usize,
    activity: Arc<Activity>,
    /// Whether the listener takes no further request, as a web server that reloads.
    is_draining: AtomicBool,
    /// The driver task holds the sender, and drops it when the connection closes.
    is_responsive: watch::Receiver<bool>,
    driver: AbortHandle,
}

/// The start of the response to [`Connection::open_stream`].
pub enum StreamResponse {
    Opened(StatusCode, SegmentReceiver),
    Refused(HttpResponse),
}

/// What a request holds until its response has been read.
pub struct OpenRequest {
    _pending: PendingRequest,
    _permit: OwnedSemaphorePermit,
}

/// Where the requests of a connection go.
pub enum Target {
    Gateway,
    Relay { uri: Uri, session: HeaderValue },
}

/// The result of a handshake.
pub struct Handshake {
    pub target: Target,
    pub greeting: Bytes,
    /// One round trip, with the transfer of the listener's first flight.
    pub duration: Duration,
    pub activity: Arc<Activity>,
}

impl Target {
    /// At a relay, a request without `path` asks for the greeting.
    pub fn build_request(
        &self,
        path: Option<&str>,
        body_bytes: usize,
    ) -> Result<Request<()>, ChannelError> {
        let request = match self {
            Self::Gateway => Request::post(format!("https://qcf{}", path.unwrap_or("/"))),
            Self::Relay { uri, session } => {
                let request = Request::post(uri)
                    .header(SESSION_HEADER, session)
                    .header(CONTENT_LENGTH, body_bytes);
                path.into_iter().fold(request, |request, path| request.header(ROUTE_HEADER, path))
            }
        };
        Ok(request.body(())?)
    }

    pub fn read_status(&self, head: &Parts) -> Result<StatusCode, ChannelError> {
        let Self::Relay { .. } = self else { return Ok(head.status) };
        let status = head.headers.get(STATUS_HEADER).filter(|_| head.status == StatusCode::OK);
        status
            .and_then(|status| StatusCode::from_bytes(status.as_bytes()).ok())
            .ok_or(ChannelError::WebServer { status: head.status })
    }
}

/// Reports the reads of `stream` to `activity`.
pub fn observe_stream<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    activity: &Arc<Activity>,
) -> impl AsyncRead + AsyncWrite + Unpin + use<S> {
    let stream = InspectReader::new(stream, activity.clone().create_read_observer());
    BufReader::with_capacity(READ_BUFFER_BYTES, stream)
}

pub fn create_http2_builder(options: ConnectionOptions) -> h2::client::Builder {
    let mut builder = h2::client::Builder::new();
    builder
        .enable_push(false)
        .max_header_list_size(MAX_HEADER_LIST_BYTES)
        .max_frame_size(MAX_FRAME_BYTES as u32)
        .initial_window_size(options.stream_window_bytes)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_max_send_streams(MAX_OPEN_STREAM_COUNT)
        // Responses to canceled requests are routine. By default, 1,024 late ones close the connection.
        .max_local_error_reset_streams(None);
    builder
}

impl Connection {
    /// Completes the handshake on `stream` with the gateway that holds `pinned_key`, in one round trip.
    /// The caller sets the timeout. [`crate::HttpsHandshake`] connects to a relay.
    pub async fn establish(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        pinned_key: &PublicKey,
        options: ConnectionOptions,
    ) -> Result<Self, ChannelError> {
        let (start, activity) = (Instant::now(), Activity::new(Arc::default()));
        // The name is neither sent nor verified.
        let mut stream = tls::create_connector(pinned_key)?
            .connect(Ipv4Addr::UNSPECIFIED.into(), observe_stream(stream, &activity))
            .await
            .map_err(|error| match error.downcast::<tokio_rustls::rustls::Error>() {
                Ok(error) => ChannelError::WrongListener(format!("TLS: {error}")),
                Err(error) => ChannelError::Io(error),
            })?;
        tls::check_application_protocol(stream.get_ref().1.alpn_protocol())?;
        let greeting = read_greeting(&mut stream).await?;
        let handshake =
            Handshake { target: Target::Gateway, greeting, duration: start.elapsed(), activity };
        let (sender, connection) = create_http2_builder(options).handshake(stream).await?;
        Ok(Self::start(handshake, sender, connection, options))
    }

    /// Spawns the task that drives and monitors `connection`.
    pub(crate) fn start(
        Handshake { target, greeting, duration: handshake_time, activity }: Handshake,
        sender: SendRequest<Bytes>,
        mut connection: h2::client::Connection<
            impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        >,
        options: ConnectionOptions,
    ) -> Self {
        // After a wait notice, the handshake's duration is mostly that of a queue.
        if activity.meter.get_wait_notice_count() == 0 {
            activity.meter.record_round_trip(handshake_time);
        }
        activity.reset_lag();
        let ping_pong =
            connection.ping_pong().expect("the ping handle of a new connection is available");
        let (monitor, is_responsive) = Monitor::new(activity.clone(), options.silence_timeout);
        let driver = tokio::spawn(async move {
            // The socket is polled first, so that a stall of this process does not look like
            // silence.
            tokio::select! {
                biased;
                _ = connection => {}
                () = monitor.wait_until_expired() => {}
                _ = monitor.send_pings(ping_pong, handshake_time) => {}
            }
        });
        let max_response_bytes = options.max_response_bytes;
        Self {
            sender,
            target,
            open_streams: Arc::new(Semaphore::new(MAX_OPEN_STREAM_COUNT)),
            greeting,
            handshake_time,
            max_response_bytes,
            activity,
            is_draining: AtomicBool::new(false),
            is_responsive,
            driver: driver.abort_handle(),
        }
    }

    pub fn get_greeting(&self) -> &Bytes {
        &self.greeting
    }

    pub fn get_handshake_time(&self) -> Duration {
        self.handshake_time
    }

    /// Returns the lag since the handshake or the last [`Self::reset_lag`].
    pub fn get_lag(&self) -> Lag {
        self.activity.get_lag()
    }

    /// Records that a whole message has arrived.
    pub fn reset_lag(&self) {
        self.activity.reset_lag();
    }

    /// Sends a POST request and reads the whole response. Dropping the future cancels the request.
    pub async fn post(&self, path: &str, body: Bytes) -> Result<HttpResponse, ChannelError> {
        self.post_with_reservation(path, body, None).await
    }

    /// Like [`Self::post`], and adds the response body to `reservation` as it arrives.
    pub async fn post_with_reservation(
        &self,
        path: &str,
        body: Bytes,
        reservation: Option<&mut Reservation>,
    ) -> Result<HttpResponse, ChannelError> {
        timeout(REQUEST_TIMEOUT, async {
            let (status, stream, _request) = self.send_request(path, body).await?;
            Ok(HttpResponse {
                status,
                body: read_body(stream.into(), self.max_response_bytes, reservation, None).await?,
            })
        })
        .await?
    }

    /// Sends a POST request whose response is streamed if it succeeds. The caller sets the timeout.
    pub async fn open_stream(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<StreamResponse, ChannelError> {
        let (status, stream, request) = self.send_request(path, body).await?;
        Ok(match status.is_success() {
            true => StreamResponse::Opened(status, SegmentReceiver::new(stream, request)),
            false => {
                let body = read_body(stream.into(), MAX_REFUSAL_BYTES, None, None).await?;
                StreamResponse::Refused(HttpResponse { status, body })
            }
        })
    }

    async fn send_request(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<(StatusCode, RecvStream, OpenRequest), ChannelError> {
        let _pending = PendingRequest::new(&self.activity);
        self.activity.reset_ping_backoff();
        let request = self.target.build_request(Some(path), body.len())?;
        let _permit =
            self.open_streams.clone().acquire_owned().await.expect("the semaphore is never closed");
        let pacer = &self.activity.pacer;
        let is_paced = matches!(self.target, Target::Relay { .. }) && body.len() > SLICE_BYTES;
        let turn = if is_paced { Some(pacer.join_queue(&body).await) } else { None };
        let check_error =
            |error: &h2::Error| _ = self.is_draining.fetch_or(error.is_go_away(), Relaxed);
        let sender = self.sender.clone().ready().await;
        let (response, mut stream) = sender
            .and_then(|mut sender| sender.send_request(request, false))
            .inspect_err(check_error)?;
        // If this fails, the listener has already answered or reset, and `response` reports it.
        let send_body = async {
            match turn {
                Some(_turn) => pacer.send_body(&mut stream, body).await,
                None => drop(stream.send_data(body, true)),
            }
            std::future::pending().await
        };
        let response = tokio::select! {
            biased;
            response = send_body => response,
            response = response => response,
        };
        let (head, stream) = response.inspect_err(check_error)?.into_parts();
        Ok((self.target.read_status(&head)?, stream, OpenRequest { _pending, _permit }))
    }

    /// Closes the connection, with its requests in progress, once `signal` has ended.
    pub fn close_after(&self, signal: impl Future<Output = ()> + Send + 'static) {
        let (driver, mut is_responsive) = (self.driver.clone(), self.is_responsive.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = signal => driver.abort(),
                _ = is_responsive.wait_for(|_| false) => {}
            }
        });
    }

    /// Returns whether the connection takes no further request.
    pub fn is_closed(&self) -> bool {
        self.is_draining.load(Relaxed) || self.is_responsive.has_changed().is_err()
    }

    /// Returns false if the connection is closed or the listener is silent, as a paused process is.
    /// Requests in progress continue, and the next received byte makes it responsive again.
    pub fn is_responsive(&self) -> bool {
        !self.is_closed() && *self.is_responsive.borrow()
    }

    /// Returns when the listener is silent. Never returns for a connection that closes first.
    pub async fn wait_until_silent(&self) {
        if self.is_responsive.clone().wait_for(|is_responsive| !is_responsive).await.is_err() {
            std::future::pending().await
        }
    }

    pub async fn wait_until_closed(&self) {
        let _ = self.is_responsive.clone().wait_for(|_| false).await;
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}
