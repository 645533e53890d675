//! The order in which the streamed responses of one connection are written: oldest first.
//!
//! HTTP/2 would take them in turn. Each would then finish as late as the last, and a hedged
//! duplicate would take half of a client's link.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Buf;
use h2::SendStream;
use parking_lot::Mutex;

use crate::budget::QueuedBody;

/// HTTP/2 holds this many segments at most. Those of records then fill one write of 64 KiB.
const MAX_RELEASED_COUNT: usize = 6;

#[derive(Default)]
pub struct SendQueue {
    /// By HTTP/2 stream id, which grows with each request.
    streams: Mutex<BTreeMap<u32, QueuedStream>>,
    /// Each segment that HTTP/2 holds has a clone.
    released: Arc<()>,
}

struct QueuedStream {
    sender: SendStream<QueuedBody>,
    bodies: VecDeque<QueuedBody>,
    /// Whether the last of `bodies` ends the response.
    is_complete: bool,
}

impl SendQueue {
    /// Returns the stream's id.
    pub fn add_stream(&self, sender: SendStream<QueuedBody>) -> u32 {
        let id = sender.stream_id().as_u32();
        let stream = QueuedStream { sender, bodies: VecDeque::new(), is_complete: false };
        self.streams.lock().insert(id, stream);
        id
    }

    pub fn push_body(&self, id: u32, body: QueuedBody, is_last: bool) {
        if let Some(stream) = self.streams.lock().get_mut(&id) {
            stream.bodies.push_back(body);
            stream.is_complete = is_last;
        }
        self.release_bodies();
    }

    pub fn poll_cancellation(&self, id: u32, context: &mut Context<'_>) -> Poll<()> {
        let streams = &mut *self.streams.lock();
        streams
            .get_mut(&id)
            .map_or(Poll::Ready(()), |stream| stream.sender.poll_reset(context).map(drop))
    }

    /// Resets the stream, unless its last body has been pushed.
    pub fn abort_incomplete_stream(&self, id: u32) {
        let streams = &mut *self.streams.lock();
        if streams.get(&id).is_some_and(|stream| !stream.is_complete) {
            streams.remove(&id);
        }
    }

    /// Passes bodies to HTTP/2. Call it after each poll of the connection, which may have written
    /// some or received a window update. A stream without window delays no other.
    pub fn release_bodies(&self) {
        let has_room = || Arc::strong_count(&self.released) <= MAX_RELEASED_COUNT;
        if !has_room() {
            return;
        }
        self.streams.lock().retain(|_, QueuedStream { sender, bodies, is_complete }| {
            while let Some(mut body) = bodies.pop_front_if(|body| {
                has_room() && {
                    sender.reserve_capacity(body.remaining());
                    sender.capacity() >= body.remaining()
                }
            }) {
                body.hold_reference(self.released.clone());
                // An error means that the dialer has canceled the request.
                let _ = sender.send_data(body, *is_complete && bodies.is_empty());
            }
            // The request's task sees the cancellation of an incomplete stream.
            let context = &mut Context::from_waker(Waker::noop());
            !*is_complete || (!bodies.is_empty() && sender.poll_reset(context).is_pending())
        });
    }
}
