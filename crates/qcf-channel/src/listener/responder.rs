//! Sending the response to one request: whole, or as a stream of segments.

use std::{
    future::poll_fn,
    sync::{Arc, OnceLock},
    task::Poll,
    time::SystemTime,
};

use bytes::Bytes;
use h2::server::SendResponse;
use http::{
    Response, StatusCode,
    header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, DATE},
};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{
    http1::{ResponseBody, ResponseSender},
    send_queue::SendQueue,
};
use crate::{
    HttpResponse, Reservation,
    budget::QueuedBody,
    https::STATUS_HEADER,
    segments::{MIN_SEGMENT_COST_BYTES, PREFIX_BYTES, encode_failure_prefix, encode_length_prefix},
};

/// Sends the segments of a streamed response. After the dialer has canceled, it discards them.
pub struct Responder {
    sink: Sink,
    style: Style,
}

/// The connection's end of a response.
pub(super) enum Sink {
    Http1 {
        /// Taken with the head.
        head_sender: Mutex<Option<(ResponseSender, mpsc::UnboundedReceiver<QueuedBody>)>>,
        bodies: mpsc::UnboundedSender<QueuedBody>,
    },
    Http2 {
        head_sender: Mutex<SendResponse<QueuedBody>>,
        queue: Arc<SendQueue>,
        /// The id in `queue`, once the stream has started.
        stream_id: OnceLock<u32>,
    },
}

/// The header fields of a response.
#[derive(Clone, Copy)]
pub(super) enum Style {
    Gateway,
    Relay,
    Page { is_head_request: bool },
}

/// A segment, or a batch of them, that counts against the memory budget until it is written or
/// dropped.
pub struct Segment {
    /// `None` if `bytes` hold the prefixes.
    prefix: Option<[u8; PREFIX_BYTES]>,
    bytes: Bytes,
    reservation: Reservation,
}

impl Segment {
    /// Charges `bytes` to the connection of `request_reservation`, or returns status 429.
    pub fn new(bytes: Bytes, request_reservation: &Reservation) -> Result<Self, StatusCode> {
        let mut reservation = request_reservation.create_sibling();
        let reserved = reservation.reserve_bytes(bytes.len() + MIN_SEGMENT_COST_BYTES);
        reserved.map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        Ok(Self { prefix: Some(encode_length_prefix(bytes.len())), bytes, reservation })
    }

    /// Like [`Self::new`], for `segments` that share one frame. The dialer gets none of them before
    /// the last has arrived, and both ends use less CPU time.
    pub fn from_batch(
        segments: &[Vec<u8>],
        request_reservation: &Reservation,
    ) -> Result<Self, StatusCode> {
        let size = segments.iter().map(|segment| PREFIX_BYTES + segment.len()).sum();
        let mut bytes = Vec::with_capacity(size);
        for segment in segments {
            bytes.extend(encode_length_prefix(segment.len()));
            bytes.extend(segment);
        }
        Ok(Self { prefix: None, ..Self::new(bytes.into(), request_reservation)? })
    }
}

impl Sink {
    pub fn create_http1(sender: ResponseSender) -> Self {
        let (bodies, receiver) = mpsc::unbounded_channel();
        Self::Http1 { head_sender: Mutex::new(Some((sender, receiver))), bodies }
    }

    pub fn create_http2(head_sender: SendResponse<QueuedBody>, queue: Arc<SendQueue>) -> Self {
        Self::Http2 { head_sender: Mutex::new(head_sender), queue, stream_id: OnceLock::new() }
    }
}

impl Responder {
    pub(super) fn new(sink: Sink, style: Style) -> Self {
        Self { sink, style }
    }

    /// Queues `segment` without waiting, after `status` if it is the first. It gets an HTTP/2 frame
    /// and a TLS record of its own, so the dialer can read it before any later byte arrives.
    pub fn send_segment(
        &self,
        status: StatusCode,
        Segment { prefix, bytes, reservation }: Segment,
    ) {
        self.push_body(status, QueuedBody::new(prefix, bytes, reservation), false);
    }

    /// Returns when the dialer has canceled the request. Only the request's own task may call it.
    pub async fn wait_for_cancellation(&self) {
        match &self.sink {
            Sink::Http1 { head_sender, bodies } => {
                // Until the head is sent, this side holds the receiver of the bodies.
                let has_started = poll_fn(|context| match &mut *head_sender.lock() {
                    Some((sender, _)) => sender.poll_closed(context).map(|()| false),
                    None => Poll::Ready(true),
                });
                tokio::select! {
                    false = has_started => {}
                    () = bodies.closed() => {}
                }
            }
            Sink::Http2 { head_sender, queue, stream_id } => {
                poll_fn(|context| match stream_id.get() {
                    Some(&id) => queue.poll_cancellation(id, context),
                    None => head_sender.lock().poll_reset(context).map(drop),
                })
                .await;
            }
        }
    }

    /// Sends `answer`. After a segment it ends the stream, with its status if that is a failure.
    pub(super) fn finish_response(self, answer: HttpResponse, reservation: Reservation) {
        let HttpResponse { status, mut body } = answer;
        // Even an empty body gets a frame, which holds the reservation until the dialer reads.
        if self.has_started() {
            let prefix = (!status.is_success()).then(|| encode_failure_prefix(status));
            return self.push_body(
                status,
                QueuedBody::new(prefix, Bytes::new(), reservation),
                true,
            );
        }
        let (head, length) = (self.build_head(status, Some(body.len())), body.len() as u64);
        if let Style::Page { is_head_request: true } = self.style {
            body.clear();
        }
        let body = QueuedBody::new(None, body, reservation);
        // An error means that the dialer has canceled the request.
        match &self.sink {
            Sink::Http1 { bodies, .. } => {
                let _ = bodies.send(body);
                self.send_http1_head(head, Some(length));
            }
            Sink::Http2 { head_sender, .. } => {
                let sender = head_sender.lock().send_response(head, false);
                let _ = sender.and_then(|mut sender| sender.send_data(body, true));
            }
        }
    }

    fn has_started(&self) -> bool {
        match &self.sink {
            Sink::Http1 { head_sender, .. } => head_sender.lock().is_none(),
            Sink::Http2 { stream_id, .. } => stream_id.get().is_some(),
        }
    }

    /// Adds `body` to the stream, and starts that with `status` if needed.
    fn push_body(&self, status: StatusCode, body: QueuedBody, is_last: bool) {
        let head = (!self.has_started()).then(|| self.build_head(status, None));
        match &self.sink {
            Sink::Http1 { bodies, .. } => {
                let _ = bodies.send(body);
                head.into_iter().for_each(|head| self.send_http1_head(head, None));
            }
            Sink::Http2 { head_sender, queue, stream_id } => {
                if let Some(Ok(sender)) = head.map(|it| head_sender.lock().send_response(it, false))
                {
                    stream_id.get_or_init(|| queue.add_stream(sender));
                }
                if let Some(&id) = stream_id.get() {
                    queue.push_body(id, body, is_last);
                }
            }
        }
    }

    fn send_http1_head(&self, head: Response<()>, length: Option<u64>) {
        if let Sink::Http1 { head_sender, .. } = &self.sink
            && let Some((sender, bodies)) = head_sender.lock().take()
        {
            let _ = sender.send(head.map(|()| ResponseBody { bodies, length }));
        }
    }

    /// `length` is `None` for a stream.
    fn build_head(&self, status: StatusCode, length: Option<usize>) -> Response<()> {
        let mut head = Response::builder().status(status);
        match self.style {
            Style::Gateway => {}
            Style::Relay => {
                head = head.status(StatusCode::OK).header(STATUS_HEADER, status.as_u16());
                if let Sink::Http1 { .. } = self.sink {
                    // The second field makes nginx forward each segment at once, and write no file.
                    head = head
                        .header(CACHE_CONTROL, "no-store, no-transform")
                        .header("x-accel-buffering", "no");
                }
            }
            Style::Page { .. } => {
                head = head
                    .header(CONTENT_TYPE, "text/html; charset=utf-8")
                    .header(CONTENT_LENGTH, length.unwrap_or_default())
                    .header(DATE, httpdate::fmt_http_date(SystemTime::now()));
            }
        }
        head.body(()).expect("every name and value is valid")
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Sink::Http2 { queue, stream_id, .. } = &self.sink {
            stream_id.get().inspect(|&&id| queue.abort_incomplete_stream(id));
        }
    }
}
