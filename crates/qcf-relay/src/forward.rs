//! What the relay does with a client's request.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use qcf_channel::{
    CONGESTED_STATUS, HttpResponse, ListenerStatus, Reservation, Responder, Segment, Service,
    StatusCode,
};
use qcf_crypto::ed25519;
use qcf_io::retry::draw_poisson_interval;
use qcf_protocol::{
    EpochRange, Network, codec,
    oblivious::{
        KEY_PATH, KeyList, PADDING_PATH, QUEUE_PATH, RelayGreeting, RequestClass, RequestKind,
        Route, STREAM_PATH, TRANSITIONS_PATH,
    },
    version::{RELEASE, WIRE_VERSION},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    certificate::CertificateStatus,
    congestion::CongestionControl,
    roster::Upstreams,
    status::{DestinationStatus, RelayStatus, RequestCounters},
    stream_delay::forward_with_delay,
    upstream::Session,
};

/// A phone receives this while its read is on the way to the server and back.
static PADDING: [u8; 32 << 10] = [0; _];

/// An honest server ends a stream within 50 of its round trips, or 5 s by default.
const STREAM_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Forwarder {
    upstreams: Upstreams,
    network: watch::Receiver<Arc<Network>>,
    mean_delay: Duration,
    congestion: CongestionControl,
    requests: RequestCounters,
}

impl Forwarder {
    pub fn new(
        upstreams: Upstreams,
        network: watch::Receiver<Arc<Network>>,
        mean_delay: Duration,
    ) -> Self {
        Self {
            upstreams,
            network,
            mean_delay,
            congestion: CongestionControl::new(),
            requests: RequestCounters::default(),
        }
    }

    pub fn get_status(
        &self,
        listener: ListenerStatus,
        certificate: Option<CertificateStatus>,
    ) -> RelayStatus<'_> {
        let network = self.network.borrow().clone();
        RelayStatus {
            version: RELEASE,
            wire_version: WIRE_VERSION,
            destinations: DestinationStatus::new(&network, &self.upstreams.borrow()),
            listener,
            certificate,
            requests: &self.requests,
            requests_in_progress: self.congestion.get_request_count(),
            waiting_reads: self.congestion.get_queue_length(),
            is_limiting_operations: self.congestion.is_congested(RequestKind::Other),
            is_deferring_syncs: self.congestion.is_deferring_syncs(),
            is_limiting_sends: self.congestion.is_congested(RequestKind::Send),
        }
    }

    /// Adjusts the admission of new operations until the future is dropped.
    pub async fn monitor_delays(&self) -> Infallible {
        self.congestion.monitor_delays(&self.upstreams).await
    }

    async fn forward_request(
        &self,
        class: RequestClass,
        body: Bytes,
        reservation: &mut Reservation,
        responder: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        let route = Route::decode_prefix(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        // A refusal needs no deliberate delay, because no server sees the request.
        let permits = self
            .congestion
            .admit_request(class, reservation)
            .ok_or(StatusCode::TOO_MANY_REQUESTS)?;
        let session = self.find_session(&route.server).await?;
        let key = *session.get_key().get_signed_key();
        if route.key != key.key {
            // Every forwarded request uses the one current key. Otherwise a server could issue keys
            // in quick succession and recognize a client by the key that it holds.
            return Ok(HttpResponse {
                status: StatusCode::CONFLICT,
                body: codec::encode(&key).into(),
            });
        }
        let get_status = || match class.is_first && self.congestion.is_congested(class.kind) {
            true => CONGESTED_STATUS,
            false => StatusCode::OK,
        };
        let sealed_request = body.slice(Route::SIZE..);
        if class.kind == RequestKind::Stream {
            let segments =
                session.open_stream(sealed_request, reservation.create_sibling(), responder);
            let segments = segments.map(|bytes| Segment::new(bytes?, reservation));
            self.forward_stream(segments, permits, responder, get_status).await?;
            return Ok(HttpResponse::from_status(StatusCode::OK));
        }
        self.wait_for_delay().await;
        // The hold of an upload is no load, and would keep new operations out for seconds under a limit.
        let _permits = (class.kind != RequestKind::Upload).then_some(permits);
        let response = session.send_request(sealed_request, Some(reservation)).await;
        self.wait_for_delay().await;
        Ok(HttpResponse { status: get_status(), body: response? })
    }

    /// Once the request has left, the stream runs to its end or to [`STREAM_TIMEOUT`] whatever the
    /// client does. A server that withholds the end would otherwise see when the client has received
    /// the rest, and so the speed of its link.
    async fn forward_stream(
        &self,
        segments: impl Stream<Item = Result<Segment, StatusCode>>,
        permits: impl Send,
        responder: &Responder,
        get_status: impl Fn() -> StatusCode,
    ) -> Result<(), StatusCode> {
        tokio::select! {
            biased;
            () = responder.wait_for_cancellation() => return Ok(()),
            () = self.wait_for_delay() => {}
        }
        let (permits, status) = (Mutex::new(Some(permits)), get_status());
        let release_permits = || drop(permits.lock().take());
        let send_segment = |segment| {
            // The records follow the first chunk at once, and the wait for a block is no load.
            release_permits();
            responder.send_segment(status, segment);
        };
        let delay = draw_poisson_interval(self.mean_delay, &mut rand::rng());
        let forwarding = forward_with_delay(segments, delay, send_segment);
        let mut forwarding = pin!(timeout(STREAM_TIMEOUT, forwarding));
        let result = tokio::select! {
            biased;
            result = &mut forwarding => result,
            () = responder.wait_for_cancellation() => {
                release_permits();
                forwarding.await
            }
        };
        result.unwrap_or(Err(StatusCode::BAD_GATEWAY))
    }

    async fn look_up_key(&self, body: &[u8]) -> Result<HttpResponse, StatusCode> {
        let server = ed25519::PublicKey(body.try_into().map_err(|_| StatusCode::BAD_REQUEST)?);
        Ok(HttpResponse::from_body(codec::encode(
            self.find_session(&server).await?.get_key().get_signed_key(),
        )))
    }

    fn get_padding(&self) -> &'static [u8] {
        if self.congestion.is_congested(RequestKind::Stream) { &[] } else { &PADDING }
    }

    fn look_up_transitions(
        &self,
        body: &[u8],
        reservation: &mut Reservation,
    ) -> Result<HttpResponse, StatusCode> {
        let epochs: EpochRange =
            codec::decode(body, size_of::<EpochRange>()).map_err(|_| StatusCode::BAD_REQUEST)?;
        let network = self.network.borrow().clone();
        let transitions = codec::encode(&epochs.collect_transitions(&network));
        reservation.reserve_bytes(transitions.len()).map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        Ok(HttpResponse::from_body(transitions))
    }

    async fn find_session(&self, server: &ed25519::PublicKey) -> Result<Arc<Session>, StatusCode> {
        let upstream =
            self.upstreams.borrow().0.get(server).cloned().ok_or(StatusCode::NOT_FOUND)?;
        upstream.wait_for_first_attempt().await;
        upstream.get_session().ok_or_else(|| {
            // Without a quorum the fault may be this relay's, so the client tries another.
            match self.upstreams.borrow().reaches_quorum() {
                _ if upstream.has_other_version() => StatusCode::HTTP_VERSION_NOT_SUPPORTED,
                true => StatusCode::BAD_GATEWAY,
                false => StatusCode::SERVICE_UNAVAILABLE,
            }
        })
    }

    async fn wait_in_queue(
        &self,
        body: &[u8],
        reservation: &mut Reservation,
    ) -> Result<HttpResponse, StatusCode> {
        let is_overdue = codec::decode(body, 1).map_err(|_| StatusCode::BAD_REQUEST)?;
        if !self.congestion.wait_in_queue(&self.upstreams, reservation, is_overdue).await {
            return Err(StatusCode::TOO_MANY_REQUESTS);
        }
        let greeting = self.get_greeting();
        reservation.reserve_bytes(greeting.len()).map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        Ok(HttpResponse::from_body(greeting))
    }

    async fn wait_for_delay(&self) {
        // A timer of zero would still wait for the next millisecond.
        if !self.mean_delay.is_zero() {
            let delay = draw_poisson_interval(self.mean_delay, &mut rand::rng());
            sleep(delay).await;
        }
    }
}

#[async_trait]
impl Service for Forwarder {
    fn get_greeting(&self) -> Bytes {
        let mut keys = KeyList::default();
        for (server, upstream) in self.upstreams.borrow().0.iter() {
            if let Some(session) = upstream.get_session() {
                keys.add_key(server, &session.get_key());
            }
        }
        let epoch = self.network.borrow().get_config().epoch;
        let is_congested = self.congestion.is_congested(RequestKind::Stream);
        let has_queue =
            self.congestion.get_queue_length() > 0 || self.upstreams.borrow().is_awaiting_servers();
        let is_deferring_syncs = self.congestion.is_deferring_syncs();
        codec::encode(&RelayGreeting { epoch, is_congested, has_queue, is_deferring_syncs, keys })
            .into()
    }

    async fn answer_request(
        &self,
        path: &str,
        body: Bytes,
        reservation: &mut Reservation,
        responder: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        self.requests.count_request();
        let result = match RequestClass::from_path(path) {
            Some(class) => self.forward_request(class, body, reservation, responder).await,
            None if path == KEY_PATH => self.look_up_key(&body).await,
            None if path == QUEUE_PATH => self.wait_in_queue(&body, reservation).await,
            None if path == PADDING_PATH => Ok(HttpResponse::from_body(self.get_padding())),
            None if path == TRANSITIONS_PATH => self.look_up_transitions(&body, reservation),
            None => Err(StatusCode::BAD_REQUEST),
        };
        result.inspect_err(|status| self.requests.count_error(*status))
    }

    /// A client cancels all its hedged requests at one instant, which would link them.
    fn sample_cancellation_delay(&self, path: &str) -> Duration {
        match path {
            // `forward_stream` handles it.
            STREAM_PATH => Duration::MAX,
            _ => draw_poisson_interval(self.mean_delay, &mut rand::rng()),
        }
    }
}
