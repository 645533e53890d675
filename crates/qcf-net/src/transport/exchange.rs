//! One attempt of a call, on one connection to a relay: keys, sealing and statuses.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use qcf_channel::{
    CONGESTED_STATUS, ChannelError, HttpResponse, MAX_GREETING_BYTES, OVERDUE_TIME,
    SegmentReceiver, StatusCode, StreamResponse,
};
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{
    EpochRange, ReadChunk, Request, Response, codec,
    constants::MAX_MESSAGE_SIZE,
    oblivious::{
        KEY_PATH, PADDING_PATH, QUEUE_PATH, RequestClass, RequestKind, ResponseOpener, Route,
        SealError, TRANSITIONS_PATH, VerifiedGatewayKey,
    },
};

use super::{
    ErrorKind, OperationContext,
    pool::RelayConnection,
    selection::{Admission, EpochClaim},
};

/// The relay refuses an outdated key and returns the current one, so the second attempt has that.
const KEY_ATTEMPT_COUNT: usize = 2;
/// Few reads are answered sooner: they take two round trips of 100 ms and the relay's two delays. Padding
/// that arrives in this time delays no chunk, so it must not delay the hedging either.
const FREE_PADDING_DURATION: Duration = Duration::from_millis(230);

pub type Chunks = BoxStream<'static, Result<(ReadChunk, u64), ErrorKind>>;

pub struct Exchange<'a> {
    pub connection: Arc<RelayConnection>,
    pub context: &'a OperationContext,
    pub traffic: &'a Traffic,
}

/// The totals of a call's attempts, which may overlap.
#[derive(Default)]
pub struct Traffic {
    pub was_sent: AtomicBool,
    pub bytes_sent: AtomicU64,
    pub bytes_received: AtomicU64,
    pub is_congested: AtomicBool,
}

struct SealedRequest {
    path: &'static str,
    body: Vec<u8>,
    opener: ResponseOpener,
}

struct ChunkReceiver {
    segments: SegmentReceiver,
    opener: ResponseOpener,
    /// A dial of the same relay may replace it in its pool.
    connection: Arc<RelayConnection>,
}

impl Exchange<'_> {
    /// `gateway` is the identity key of a server.
    pub async fn call_gateway(
        self,
        gateway: &PublicKey,
        request: &Request,
    ) -> Result<Response, ErrorKind> {
        let kind = match request {
            _ if request.is_send() => RequestKind::Send,
            _ if request.is_sync_upload() => RequestKind::Upload,
            _ => RequestKind::Other,
        };
        for _ in 0..KEY_ATTEMPT_COUNT {
            let SealedRequest { path, body, opener } =
                self.seal_request(gateway, request, kind).await?;
            let response = self.post(path, body).await?;
            if response.status.is_success() {
                return Ok(opener
                    .open_response(&response.body)
                    .inspect(|_| self.record_answer(gateway))?);
            }
            self.store_key(gateway, &response.body)?;
        }
        Err(ErrorKind::ServerUnreachable)
    }

    /// Returns once the first chunk has arrived. `request` is a [`Request::Read`].
    pub async fn open_stream(
        &self,
        server: &PublicKey,
        request: &Request,
    ) -> Result<Chunks, ErrorKind> {
        for _ in 0..KEY_ATTEMPT_COUNT {
            let SealedRequest { path, body, opener } =
                self.seal_request(server, request, RequestKind::Stream).await?;
            self.traffic.bytes_sent.fetch_add(body.len() as u64, Relaxed);
            match self
                .connection
                .channel
                .open_stream(path, body.into())
                .await
                .map_err(blame_relay)?
            {
                StreamResponse::Opened(status, segments) => {
                    self.check_response(HttpResponse::from_status(status))?;
                    let mut receiver =
                        ChunkReceiver { segments, opener, connection: self.connection.clone() };
                    let first_chunk =
                        receiver.receive_chunk().await?.ok_or(SealError::Truncated)?;
                    self.record_answer(server);
                    return Ok(stream::iter([Ok(first_chunk)])
                        .chain(receiver.into_stream())
                        .boxed());
                }
                StreamResponse::Refused(response) => {
                    self.store_key(server, &self.check_response(response)?.body)?;
                }
            }
        }
        Err(ErrorKind::ServerUnreachable)
    }

    /// Returns once the relay has admitted the operation.
    pub async fn wait_in_queue(self) -> Result<(), ErrorKind> {
        let is_overdue = self.context.get_queue_time() >= OVERDUE_TIME;
        let response = self.post(QUEUE_PATH, codec::encode(&is_overdue)).await?;
        self.connection.replace_greeting(
            codec::decode(&response.body, MAX_GREETING_BYTES).map_err(blame_relay)?,
        );
        self.context.selection.lock().record_admission(self.connection.relay_index);
        Ok(())
    }

    /// Runs beside a request, which reports any failure.
    pub async fn fetch_padding(&self) -> Infallible {
        self.context.get_meter().pause_transfer_time(FREE_PADDING_DURATION);
        let _ = self.post(PADDING_PATH, Vec::new()).await;
        std::future::pending().await
    }

    /// The relay answers this itself.
    pub async fn fetch_transitions(self, epochs: EpochRange) -> Result<Response, ErrorKind> {
        let response = self.post(TRANSITIONS_PATH, codec::encode(&epochs)).await?;
        codec::decode(&response.body, MAX_MESSAGE_SIZE)
            .map(Response::Transitions)
            .map_err(blame_relay)
    }

    /// Fails if asking the relay for `server` would only cost a round trip: its greeting has just
    /// listed other servers, and not this one. A second call does ask.
    pub fn check_key_list(&self, server: &PublicKey) -> Result<(), ErrorKind> {
        let Some(greeting) = self.connection.get_recent_greeting() else { return Ok(()) };
        let relay_index = self.connection.relay_index;
        let (network, mut selection) = (self.context.get_network(), self.context.selection.lock());
        let mut members = network.get_config().roster.members.iter();
        if !greeting.keys.has_entry(server)
            && members.any(|member| greeting.keys.has_entry(&member.descriptor.identity_key))
            && !selection.has_called(relay_index, *server)
        {
            selection.record_reachability(relay_index, *server, false);
            return Err(ErrorKind::ServerUnreachable);
        }
        Ok(())
    }

    async fn seal_request(
        &self,
        gateway: &PublicKey,
        request: &Request,
        kind: RequestKind,
    ) -> Result<SealedRequest, ErrorKind> {
        let key = self.get_key(gateway).await?;
        let (sealed, opener) = key.seal_request(request)?;
        let body = Route { server: *gateway, key: key.get_signed_key().key }.prepend_to(&sealed);
        let is_first = self.context.selection.lock().admission != Admission::Admitted;
        self.traffic.was_sent.store(true, Relaxed);
        Ok(SealedRequest { path: RequestClass { is_first, kind }.to_path(), body, opener })
    }

    async fn get_key(&self, gateway: &PublicKey) -> Result<VerifiedGatewayKey, ErrorKind> {
        let verified_keys = &self.connection.verified_keys;
        if let Some(key) = verified_keys.lock().get(gateway) {
            return Ok(*key);
        }
        if let Some(key) = self.connection.get_greeting().keys.find_key(gateway) {
            return Ok(*verified_keys.lock().entry(*gateway).or_insert(key));
        }
        self.store_key(gateway, &self.post(KEY_PATH, gateway.0.into()).await?.body)
    }

    fn store_key(
        &self,
        gateway: &PublicKey,
        bytes: &[u8],
    ) -> Result<VerifiedGatewayKey, ErrorKind> {
        // A relay verifies each key before it serves it, so a bad one is the relay's fault.
        let key = VerifiedGatewayKey::decode(bytes, gateway).map_err(blame_relay)?;
        self.connection.verified_keys.lock().insert(*gateway, key);
        Ok(key)
    }

    fn record_answer(&self, gateway: &PublicKey) {
        let (mut selection, relay_index) =
            (self.context.selection.lock(), self.connection.relay_index);
        selection.record_admission(relay_index);
        selection.record_reachability(relay_index, *gateway, true);
    }

    async fn post(&self, path: &str, body: Vec<u8>) -> Result<HttpResponse, ErrorKind> {
        self.traffic.bytes_sent.fetch_add(body.len() as u64, Relaxed);
        let response =
            self.connection.channel.post(path, body.into()).await.map_err(blame_relay)?;
        self.connection.channel.reset_lag();
        self.check_response(response)
    }

    /// Counts `response`, and returns it if its status is 200, 203 or 409.
    fn check_response(&self, response: HttpResponse) -> Result<HttpResponse, ErrorKind> {
        if response.status == StatusCode::NOT_FOUND {
            // The roster may have changed since the greeting.
            let epoch = self.context.get_network().get_config().epoch + 1;
            let claim = EpochClaim { relay_index: self.connection.relay_index, epoch };
            self.context.selection.lock().record_epoch_claim(claim);
        }
        if !matches!(response.status, StatusCode::OK | CONGESTED_STATUS | StatusCode::CONFLICT) {
            return Err(describe_status(response.status));
        }
        let greeting_bytes = self.connection.unreported_bytes.swap(0, Relaxed);
        self.traffic.bytes_received.fetch_add(greeting_bytes + response.body.len() as u64, Relaxed);
        self.traffic.is_congested.fetch_or(response.status == CONGESTED_STATUS, Relaxed);
        Ok(response)
    }
}

impl ChunkReceiver {
    /// Returns the next chunk with its sealed size, or `None` after the server's final one.
    async fn receive_chunk(&mut self) -> Result<Option<(ReadChunk, u64)>, ErrorKind> {
        let segment = self.segments.read_segment().await.map_err(|error| match error {
            ChannelError::Aborted { status } => describe_status(status),
            error => blame_relay(error),
        });
        let segment = segment?.ok_or(SealError::Truncated)?;
        self.connection.channel.reset_lag();
        let Some(message) = self.opener.open_segment(&segment)? else { return Ok(None) };
        Ok(Some((ReadChunk::decode(&message).map_err(SealError::from)?, segment.len() as u64)))
    }

    fn into_stream(self) -> Chunks {
        let receive_next = |mut receiver: Self| async move {
            Ok(receiver.receive_chunk().await?.map(|chunk| (chunk, receiver)))
        };
        stream::try_unfold(self, receive_next).boxed()
    }
}

fn describe_status(status: StatusCode) -> ErrorKind {
    match status {
        StatusCode::NOT_FOUND | StatusCode::BAD_GATEWAY => ErrorKind::ServerUnreachable,
        StatusCode::HTTP_VERSION_NOT_SUPPORTED => ErrorKind::ServerVersion,
        StatusCode::TOO_MANY_REQUESTS => ErrorKind::RelayOverloaded,
        StatusCode::SERVICE_UNAVAILABLE => ErrorKind::QuorumUnreachable,
        status => blame_relay(format_args!("the relay answered with status {status}")),
    }
}

fn blame_relay(cause: impl ToString) -> ErrorKind {
    ErrorKind::RelayUnavailable(cause.to_string())
}
