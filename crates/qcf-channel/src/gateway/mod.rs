//! The Oblivious HTTP gateway: opens sealed requests, passes them to the handler, and seals the
//! responses. Every server runs one.

mod backlog;
mod keys;
mod replay_filter;
mod worker_pool;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use crate::{
    HttpResponse, Limits, MAX_FRAME_BYTES, Reservation, Responder, Segment, Service, StatusCode,
};
use async_trait::async_trait;
use backlog::WaitingSends;
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use keys::KeyRing;
use qcf_crypto::ed25519;
use qcf_protocol::{
    ReadChunk, ReadRequest, Rejection, Request, Response, codec,
    constants::{REGISTRATION_REQUEST_SIZE, UPLOAD_SIZE},
    oblivious::{KEY_PATH, MAX_SEALED_SIZE, PADDING_PATH, PROBE_PATH, REQUEST_PATH, STREAM_PATH},
    read::MAX_CHUNK_SIZE,
};
use replay_filter::{ReplayFilter, RequestId};
use tokio::net::TcpListener;
pub use worker_pool::WorkerPool;

/// Whoever seizes a running server can open the recorded requests of this long at most.
pub const KEY_LIFETIME: Duration = Duration::from_secs(3600);

/// Fewer if the limit of open files requires it.
pub const MAX_CONNECTION_COUNT: usize = 4096;
/// Of a request on the stream path. Decoding this much takes under a millisecond.
const MAX_FAST_REQUEST_SIZE: usize = 2 * REGISTRATION_REQUEST_SIZE;
/// After this much, the congestion window lets a read of 800 records leave in one round trip.
static PADDING: LazyLock<Bytes> = LazyLock::new(|| vec![0; MAX_SEALED_SIZE].into());

/// The chunks that are ready share one frame, up to this many.
const BATCH_CHUNK_COUNT: usize = MAX_FRAME_BYTES / MAX_CHUNK_SIZE;

const LIMITS: Limits = Limits {
    max_connections: MAX_CONNECTION_COUNT,
    max_request_bytes: MAX_SEALED_SIZE,
    // 16,000 waiting requests, or 800 reads of 1,000 records.
    memory_budget_bytes: 256 << 20,
    stall_timeout: Limits::DEFAULT_STALL_TIMEOUT,
};

/// Answers opened requests. The future is dropped if the client cancels.
#[async_trait]
pub trait Handler: Send + Sync {
    async fn handle(&self, request: Request) -> Response;

    /// Returns false while every request would be rejected. Relays hold reads until servers serve.
    fn is_serving(&self) -> bool {
        true
    }

    /// Returns the chunks that answer a read. Each is sent as soon as it is ready.
    fn read(self: Arc<Self>, _request: ReadRequest) -> BoxStream<'static, ReadChunk> {
        reject_read()
    }
}

/// Serves `handler` on `listener` until the future is dropped. `round_trip` is that between
/// servers, and a new gateway key is generated every `key_lifetime`.
pub async fn serve(
    listener: TcpListener,
    identity_key: ed25519::SigningKey,
    handler: Arc<dyn Handler>,
    round_trip: Duration,
    key_lifetime: Duration,
) -> anyhow::Result<()> {
    serve_limited(listener, identity_key, handler, round_trip, key_lifetime, MAX_CONNECTION_COUNT)
        .await
}

/// Like [`serve`], with at most `max_connections`.
pub async fn serve_limited(
    listener: TcpListener,
    identity_key: ed25519::SigningKey,
    handler: Arc<dyn Handler>,
    round_trip: Duration,
    key_lifetime: Duration,
    max_connections: usize,
) -> anyhow::Result<()> {
    let limits = Limits { max_connections, ..LIMITS };
    let (keys, sends) = (KeyRing::generate(&identity_key), WaitingSends::new(round_trip));
    let gateway = Arc::new(Gateway {
        keys,
        worker_pool: WorkerPool::start(worker_pool::MAX_QUEUED_COUNT)?,
        dispatcher: Dispatcher { sends: Arc::new(sends), uploads: Arc::default(), handler },
    });
    tokio::select! {
        result = crate::serve(listener, &identity_key, limits, gateway.clone()) => match result? {},
        never = gateway.keys.rotate_keys(&identity_key, key_lifetime) => match never {},
    }
}

struct Gateway {
    keys: KeyRing,
    worker_pool: WorkerPool,
    dispatcher: Dispatcher,
}

#[derive(Clone)]
struct Dispatcher {
    sends: Arc<WaitingSends>,
    uploads: Arc<ReplayFilter>,
    handler: Arc<dyn Handler>,
}

impl Dispatcher {
    async fn dispatch_request(self, id: RequestId, content: impl AsRef<[u8]>) -> Response {
        // Only uploads have this size. Envelopes would take longer to decode than padding.
        if content.as_ref().len() == UPLOAD_SIZE && !self.uploads.insert_request(id) {
            return Response::Rejected(Rejection::Unavailable);
        }
        let Ok(request) = Request::decode(content.as_ref()) else {
            return Response::Rejected(Rejection::Invalid);
        };
        drop(content);
        let _waiting = request.is_send().then(|| self.sends.track_request());
        self.handler.handle(request).await
    }
}

impl Gateway {
    async fn answer_sealed_request(
        &self,
        sealed: Bytes,
        reservation: &mut Reservation,
    ) -> Result<HttpResponse, StatusCode> {
        let secret = self.keys.find_secret(&sealed).ok_or(StatusCode::UNPROCESSABLE_ENTITY)?;
        let (content, sealer) =
            secret.open_content(&sealed).map_err(|_| StatusCode::UNPROCESSABLE_ENTITY)?;
        let id = RequestId::from_sealed(&sealed).ok_or(StatusCode::UNPROCESSABLE_ENTITY)?;
        // A waiting request must not delay the erasure of a replaced key.
        drop((secret, sealed));
        let is_costly = Request::is_costly(&content);
        let response = self.dispatcher.clone().dispatch_request(id, content);
        let response = match is_costly {
            true => self
                .worker_pool
                .run(response)
                .await
                .unwrap_or(Response::Rejected(Rejection::Overloaded)),
            false => response.await,
        };
        let sealed =
            sealer.seal_response(&response).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
        reservation.reserve_bytes(sealed.len()).map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        Ok(HttpResponse::from_body(sealed))
    }

    async fn answer_sealed_read(
        &self,
        sealed: Bytes,
        reservation: &Reservation,
        responder: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        if sealed.len() > MAX_FAST_REQUEST_SIZE {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        let opened =
            self.keys.find_secret(&sealed).and_then(|secret| secret.open_request(&sealed).ok());
        let (request, mut sealer) = opened.ok_or(StatusCode::UNPROCESSABLE_ENTITY)?;
        let chunks = match request {
            Ok(Request::Read(request)) => self.dispatcher.handler.clone().read(request),
            _ => reject_read(),
        };
        let send_batch = |batch: Vec<Result<Vec<u8>, _>>| {
            let batch: Result<Vec<_>, _> = batch.into_iter().collect();
            let batch = batch.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
            Segment::from_batch(&batch, reservation)
                .map(|batch| responder.send_segment(StatusCode::OK, batch))
        };
        let mut batches = chunks
            .map(|chunk| sealer.seal_segment(&chunk.encode()))
            .ready_chunks(BATCH_CHUNK_COUNT);
        while let Some(batch) = batches.next().await {
            send_batch(batch)?;
        }
        send_batch(vec![sealer.finish_stream()])?;
        Ok(HttpResponse::from_status(StatusCode::OK))
    }
}

#[async_trait]
impl Service for Gateway {
    fn get_greeting(&self) -> Bytes {
        codec::encode(&self.keys.get_signed_key()).into()
    }

    async fn answer_request(
        &self,
        path: &str,
        body: Bytes,
        reservation: &mut Reservation,
        responder: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        match path {
            STREAM_PATH => self.answer_sealed_read(body, reservation, responder).await,
            REQUEST_PATH => self.answer_sealed_request(body, reservation).await,
            KEY_PATH => Ok(HttpResponse::from_body(self.get_greeting())),
            PADDING_PATH => Ok(HttpResponse::from_body(PADDING.clone())),
            PROBE_PATH if !self.dispatcher.handler.is_serving() => {
                Err(StatusCode::SERVICE_UNAVAILABLE)
            }
            PROBE_PATH => {
                Ok(HttpResponse::from_body(codec::encode(&self.dispatcher.sends.get_backlog())))
            }
            _ => Err(StatusCode::BAD_REQUEST),
        }
    }
}

fn reject_read() -> BoxStream<'static, ReadChunk> {
    stream::iter([ReadChunk::Rejected(Rejection::Invalid)]).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    struct UnreachableHandler;

    #[async_trait]
    impl Handler for UnreachableHandler {
        async fn handle(&self, _: Request) -> Response {
            unreachable!("the request is malformed")
        }
    }

    /// journal/bugs/fixed/client/sync-2.md
    #[tokio::test]
    async fn copy_of_an_upload_is_rejected_before_it_is_decoded() {
        let dispatcher = Dispatcher {
            sends: Arc::new(WaitingSends::new(Duration::from_millis(100))),
            uploads: Arc::default(),
            handler: Arc::new(UnreachableHandler),
        };
        let content = [u8::MAX; UPLOAD_SIZE];
        let id = RequestId::from_sealed(&content).unwrap();
        for expected in [Rejection::Invalid, Rejection::Unavailable] {
            let response = dispatcher.clone().dispatch_request(id, content).await;
            assert_eq!(response, Response::Rejected(expected));
        }
    }
}
