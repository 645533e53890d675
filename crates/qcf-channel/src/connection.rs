//! The dialing end of a channel.

use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use h2::{Ping, PingPong, client::SendRequest};
use http::Request;
use qcf_crypto::ed25519::PublicKey;
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    sync::{Notify, Semaphore, watch},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};
use tokio_util::io::InspectReader;

use crate::{
    ChannelError, HttpResponse, LinkMeter, MAX_FRAME_BYTES, MAX_HEADER_LIST_BYTES,
    MAX_STREAMS_PER_CONNECTION, Reservation, body::read_body, greeting::read_greeting, tls,
};

/// 160 MB/s at a 100 ms round trip, so TCP limits a connection before HTTP/2 does.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// rustls reads 4 kB at a time, which without a buffer is 21 system calls for a page.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// Further requests wait. The listener's limit is twice this, because it counts a canceled stream
/// for longer than the dialer does and would refuse the stream that replaces it.
const MAX_OPEN_STREAM_COUNT: usize = MAX_STREAMS_PER_CONNECTION as usize / 2;
const MONITOR_INTERVAL: Duration = Duration::from_millis(200);
/// An unresponsive connection is closed after this further silence.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the listener's idle timeout, so that a new request never races with its close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A last resort for a listener that answers pings only. Callers cancel earlier, except on the
/// slowest links.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

/// The parameters of a [`Connection`].
#[derive(Clone, Copy, Debug)]
pub struct ConnectionOptions {
    pub max_response_bytes: usize,
    /// The silence, beyond two round trips, after which a listener that owes a response or a ping
    /// acknowledgement is unresponsive.
    pub silence_timeout: Duration,
}

/// A connection that multiplexes requests and monitors the listener. Dropping it closes it.
pub struct Connection {
    sender: SendRequest<Bytes>,
    open_streams: Semaphore,
    greeting: Bytes,
    max_response_bytes: usize,
    activity: Arc<Activity>,
    /// The driver task holds the sender, and drops it when the connection closes.
    is_responsive: watch::Receiver<bool>,
    driver: AbortHandle,
}

impl Connection {
    /// Completes the handshake on `stream` with the holder of `pinned_key`, in one round trip. The
    /// caller sets the timeout.
    pub async fn establish(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        pinned_key: &PublicKey,
        options: ConnectionOptions,
    ) -> Result<Self, ChannelError> {
        Self::establish_with_meter(stream, pinned_key, options, Arc::default()).await
    }

    /// Like [`Self::establish`], and records the handshake, the pings and the reads in `meter`.
    pub async fn establish_with_meter(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        pinned_key: &PublicKey,
        options: ConnectionOptions,
        meter: Arc<LinkMeter>,
    ) -> Result<Self, ChannelError> {
        let start = Instant::now();
        let activity = Arc::new(Activity { meter, ..Activity::default() });
        let reader_activity = activity.clone();
        let stream = InspectReader::new(stream, move |bytes| reader_activity.record_read(bytes));
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        // The name is neither sent nor verified.
        let mut stream = tls::create_connector(pinned_key)?
            .connect(Ipv4Addr::UNSPECIFIED.into(), stream)
            .await?;
        tls::check_application_protocol(stream.get_ref().1.alpn_protocol())?;
        let greeting = read_greeting(&mut stream).await?;
        activity.meter.record_round_trip(start.elapsed());
        activity.meter.record_response();
        let (sender, mut connection) = h2::client::Builder::new()
            .enable_push(false)
            .max_frame_size(MAX_FRAME_BYTES)
            .max_header_list_size(MAX_HEADER_LIST_BYTES)
            .initial_window_size(
                u32::try_from(options.max_response_bytes).unwrap_or(CONNECTION_WINDOW_BYTES),
            )
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(MAX_OPEN_STREAM_COUNT)
            // Responses to canceled requests are routine. By default, 1,024 late ones close the
            // connection.
            .max_local_error_reset_streams(None)
            .handshake(stream)
            .await?;

        let ping_pong =
            connection.ping_pong().expect("the ping handle of a new connection is available");
        let (responsive_sender, is_responsive) = watch::channel(true);
        let monitor = Monitor {
            activity: activity.clone(),
            is_responsive: responsive_sender,
            silence_timeout: options.silence_timeout,
            ping_request: Notify::new(),
        };
        let driver = tokio::spawn(async move {
            // The socket is polled first, so that a stall of this process does not look like
            // silence.
            tokio::select! {
                biased;
                _ = connection => {}
                () = monitor.wait_until_expired() => {}
                _ = monitor.send_pings(ping_pong) => {}
            }
        });
        let max_response_bytes = options.max_response_bytes;
        Ok(Self {
            sender,
            open_streams: Semaphore::new(MAX_OPEN_STREAM_COUNT),
            greeting,
            max_response_bytes,
            activity,
            is_responsive,
            driver: driver.abort_handle(),
        })
    }

    pub fn get_greeting(&self) -> &Bytes {
        &self.greeting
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
        let _pending = PendingRequest::new(&self.activity);
        let uri =
            http::Uri::builder().scheme("https").authority("qcf").path_and_query(path).build()?;
        let request = Request::post(uri).body(())?;
        timeout(REQUEST_TIMEOUT, async {
            let _permit = self.open_streams.acquire().await;
            let (response, mut stream) =
                self.sender.clone().ready().await?.send_request(request, false)?;
            // If this fails, the listener has already answered or reset, and `response` reports it.
            let _ = stream.send_data(body, true);
            let (head, stream) = response.await?.into_parts();
            let body = read_body(stream, self.max_response_bytes, reservation).await?;
            self.activity.meter.record_response();
            Ok(HttpResponse { status: head.status, body })
        })
        .await?
    }

    pub fn is_closed(&self) -> bool {
        self.is_responsive.has_changed().is_err()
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

#[derive(Default)]
struct Activity {
    /// The requests and pings that await an answer.
    pending_count: AtomicUsize,
    /// Whether a byte has arrived in this monitor interval.
    has_read: AtomicBool,
    meter: Arc<LinkMeter>,
}

impl Activity {
    fn record_read(&self, bytes: &[u8]) {
        self.has_read.fetch_or(!bytes.is_empty(), Relaxed);
        self.meter.record_read(bytes.len());
    }
}

struct PendingRequest<'a>(&'a Activity);

impl<'a> PendingRequest<'a> {
    fn new(activity: &'a Activity) -> Self {
        activity.pending_count.fetch_add(1, Relaxed);
        Self(activity)
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.0.pending_count.fetch_sub(1, Relaxed);
    }
}

/// Distinguishes a slow request from a silent listener, by pinging while a request waits.
struct Monitor {
    activity: Arc<Activity>,
    is_responsive: watch::Sender<bool>,
    silence_timeout: Duration,
    ping_request: Notify,
}

impl Monitor {
    /// Returns when the connection has been idle or silent for too long. Durations are counted in
    /// intervals, so that time during which this process did not run is excluded.
    async fn wait_until_expired(&self) {
        let (mut silence, mut idleness) = (Duration::ZERO, Duration::ZERO);
        while silence < self.get_silence_limit() + CLOSE_TIMEOUT && idleness < IDLE_TIMEOUT {
            sleep(MONITOR_INTERVAL).await;
            if self.activity.has_read.swap(false, Relaxed) {
                (silence, idleness) = (Duration::ZERO, Duration::ZERO);
            } else if self.activity.pending_count.load(Relaxed) == 0 {
                idleness += MONITOR_INTERVAL;
            } else {
                silence += MONITOR_INTERVAL;
                self.ping_request.notify_waiters();
            }
            let is_responsive = silence < self.get_silence_limit();
            self.is_responsive
                .send_if_modified(|value| std::mem::replace(value, is_responsive) != is_responsive);
        }
    }

    fn get_silence_limit(&self) -> Duration {
        self.silence_timeout + 2 * self.activity.meter.get_round_trip()
    }

    async fn send_pings(&self, mut ping_pong: PingPong) -> Result<(), h2::Error> {
        loop {
            self.ping_request.notified().await;
            let _pending = PendingRequest::new(&self.activity);
            let meter = &self.activity.meter;
            let (start, transfer_time_before) = (Instant::now(), meter.get_transfer_time());
            ping_pong.ping(Ping::opaque()).await?;
            // The acknowledgement may have waited behind responses.
            let transfer_time = meter.get_transfer_time() - transfer_time_before;
            meter.record_round_trip(start.elapsed().saturating_sub(transfer_time));
        }
    }
}
