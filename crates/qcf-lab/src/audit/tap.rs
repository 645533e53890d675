//! Records one operation of the real client twice: its TCP connections, and its calls in the clear.
//!
//! The recording holds more than any one party sees: the link with its closes, and the opened
//! requests to all servers, with times that no relay delay has blurred. A distinguisher that fails
//! on it fails on the view of a provider, of f servers, of a relay and of a source.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use qcf_client::transport::{
    OperationContext, Pooling, RelayTransport, Transport, TransportError, TransportResponse,
    TransportStream,
};
use qcf_protocol::{
    Descriptor, EpochRange, Network, ReadRequest, Request, Response, ServerIndex,
    mixing::{BatchId, MixingRequest, MixingResponse, StoredEnvelope, TableKind},
};
use tokio::time::Instant;

use super::{
    classifier::summarize,
    link_tap::{LinkTap, LinkView},
    upload_attacks::UploadAttack,
};
use crate::temporary_cluster::SERVER_COUNT;

const KIND_COUNT: usize = 8;

tokio::task_local! {
    static RECORDER: Arc<Recorder>;
}

/// A transport on which [`Self::record_operation`] sees everything.
pub struct Tap {
    /// Carries the calls that are not recorded.
    shared_transport: Arc<RelayTransport>,
    network: Network,
    idle_link_taps: Mutex<Vec<LinkTap>>,
    is_interfering: bool,
}

pub struct View {
    /// In the order of their starts.
    calls: Vec<Call>,
    link: LinkView,
}

struct Recorder {
    /// Connects through a [`LinkTap`], as the shipped client connects to a relay.
    transport: Arc<RelayTransport>,
    calls: Mutex<Vec<Call>>,
    idle_time: Duration,
    /// `idle_time` after the first use of the transport.
    release_time: OnceLock<Instant>,
    lookup_delay: Duration,
    upload_attack: Option<Arc<UploadAttack>>,
}

struct Call {
    server: ServerIndex,
    request: Request,
    request_size: usize,
    start: Instant,
    /// The time and padded size of the response. `None` for a cancelled or failed call.
    response: Option<(Instant, usize)>,
    /// The batch of the first envelope that the response accepts, and its position in its log.
    acceptance: Option<(BatchId, u64)>,
}

impl Tap {
    pub fn new(shared_transport: Arc<RelayTransport>, network: Network) -> Self {
        Self { shared_transport, network, idle_link_taps: Mutex::default(), is_interfering: false }
    }

    /// Also delays and cuts the recorded connections.
    pub fn with_interference(self) -> Self {
        Self { is_interfering: true, ..self }
    }

    /// Runs `operation`, and returns what it did on this transport.
    ///
    /// Its start is held for `idle_time`, as if the user had started later. A nonzero
    /// `lookup_delay` is a positive control: a server that is slower for an address that it finds
    /// in a directory.
    pub async fn record_operation(
        &self,
        idle_time: Duration,
        lookup_delay: Duration,
        operation: impl Future<Output = Result<()>>,
    ) -> Result<View> {
        self.record_under_attack(idle_time, lookup_delay, None, operation).await
    }

    /// Like [`Self::record_operation`], with `upload_attack` between the client and the recording.
    pub async fn record_under_attack(
        &self,
        idle_time: Duration,
        lookup_delay: Duration,
        upload_attack: Option<Arc<UploadAttack>>,
        operation: impl Future<Output = Result<()>>,
    ) -> Result<View> {
        let idle_link_tap = self.idle_link_taps.lock().pop();
        let link_tap = match idle_link_tap {
            Some(link_tap) => link_tap,
            None => LinkTap::start_with(&self.network, self.is_interfering).await?,
        };
        let recorder = Arc::new(Recorder {
            transport: Arc::new(RelayTransport::new(
                link_tap.network.get_relays(),
                Pooling::PerOperation,
            )),
            calls: Mutex::default(),
            idle_time,
            release_time: OnceLock::new(),
            lookup_delay,
            upload_attack,
        });
        RECORDER.scope(recorder.clone(), operation).await?;
        let link = link_tap.take_view().await;
        ensure!(!link.is_empty(), "an operation did not pass the tap");
        self.idle_link_taps.lock().push(link_tap);
        let calls = std::mem::take(&mut *recorder.calls.lock());
        Ok(View { calls, link })
    }

    fn find_server(&self, server: &Descriptor) -> ServerIndex {
        let index = self.network.get_config().roster.find_index(&server.identity_key);
        index.expect("the roster never changes")
    }

    /// Waits until the current operation may start.
    async fn acquire_transport(&self) -> Arc<RelayTransport> {
        let Ok(recorder) = RECORDER.try_with(Arc::clone) else {
            return self.shared_transport.clone();
        };
        let release_time =
            *recorder.release_time.get_or_init(|| Instant::now() + recorder.idle_time);
        if Instant::now() < release_time {
            tokio::time::sleep_until(release_time).await;
        }
        recorder.transport.clone()
    }
}

#[async_trait]
impl Transport for Tap {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        self.acquire_transport().await.connect(context).await
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        let transport = self.acquire_transport().await;
        let Ok(recorder) = RECORDER.try_with(Arc::clone) else {
            return transport.open_stream(server, request, context).await;
        };
        let index =
            recorder.record_request(self.find_server(server), &Request::Read(request.clone()));
        let stream = transport.open_stream(server, request, context).await?;
        let record_chunk = move |(_, size): &(_, u64)| {
            // The recording may have ended.
            if let Some(Call { response, .. }) = recorder.calls.lock().get_mut(index) {
                let earlier_size = response.map_or(0, |(_, size)| size);
                *response = Some((Instant::now(), earlier_size + *size as usize));
            }
        };
        Ok(TransportStream { chunks: stream.chunks.inspect_ok(record_chunk).boxed(), ..stream })
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.acquire_transport().await.fetch_transitions(epochs, context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let (transport, index) = (&self.acquire_transport().await, self.find_server(server));
        let forward = |request: Request| async move {
            record_call(index, &request, transport.call(server, &request, context)).await
        };
        match RECORDER.try_with(|recorder| recorder.upload_attack.clone()) {
            Ok(Some(attack)) => attack.intercept_call(request, forward).await,
            _ => forward(request.clone()).await,
        }
    }
}

impl Recorder {
    /// Returns the index of the new call.
    fn record_request(&self, server: ServerIndex, request: &Request) -> usize {
        let (mut calls, request_size) = (self.calls.lock(), request.encode().len());
        calls.push(Call {
            server,
            request: request.clone(),
            request_size,
            start: Instant::now(),
            response: None,
            acceptance: None,
        });
        calls.len() - 1
    }
}

/// Runs `call` to the server with index `server`, and records it if its operation is recorded.
async fn record_call(
    server: ServerIndex,
    request: &Request,
    call: impl Future<Output = Result<TransportResponse, TransportError>>,
) -> Result<TransportResponse, TransportError> {
    let Ok(recorder) = RECORDER.try_with(Arc::clone) else { return call.await };
    let index = recorder.record_request(server, request);
    let reply = call.await?;
    if !recorder.lookup_delay.is_zero()
        && matches!(request, Request::Mixing(_) | Request::Submit(_) | Request::Registration(_))
    {
        tokio::time::sleep(recorder.lookup_delay).await;
    }
    let call = &mut recorder.calls.lock()[index];
    call.response = Some((Instant::now(), reply.response.encode().len()));
    call.acceptance = decode_acceptance(&reply.response);
    Ok(reply)
}

fn decode_acceptance(response: &Response) -> Option<(BatchId, u64)> {
    let Response::Mixing(response) = response else { return None };
    let MixingResponse::Accepted(acceptance) = &**response else { return None };
    let proof = acceptance.envelopes.first()?;
    Some((StoredEnvelope::decode(&proof.page.records)?.batch, proof.position))
}

impl View {
    /// Returns the link's features, and the counts, sizes, times and servers of the calls. Every view gives
    /// the same number of features, with -1 for an absent one.
    pub fn extract_relay_features(&self) -> Vec<f32> {
        let origin = self.calls.first().map_or_else(Instant::now, |call| call.start);
        let to_seconds = |time: Instant| (time - origin).as_secs_f32();
        let mut features = self.link.extract_features();
        features.push(self.calls.len() as f32);
        for kind in 0..KIND_COUNT {
            let calls = || self.calls.iter().filter(move |call| call.get_kind() == kind);
            let responses = || calls().filter_map(|call| Some((call, call.response?)));
            features.extend(summarize(calls().map(|call| to_seconds(call.start))));
            features.extend(summarize(calls().map(|call| call.request_size as f32)));
            features.extend(summarize(calls().map(|call| self.measure_reaction_time(call))));
            features.extend(summarize(responses().map(|(_, (end, _))| to_seconds(end))));
            features.extend(summarize(responses().map(|(_, (_, size))| size as f32)));
            features.extend(summarize(
                responses().map(|(call, (end, _))| (end - call.start).as_secs_f32()),
            ));
            features.push(calls().next().map_or(-1.0, |call| call.server.into()));
            features.extend(
                (0..SERVER_COUNT as ServerIndex)
                    .map(|server| calls().filter(|call| call.server == server).count() as f32),
            );
        }
        features
    }

    /// Like [`Self::extract_relay_features`], with the positions that the calls read.
    pub fn extract_features(&self) -> Vec<f32> {
        let mut features = self.extract_relay_features();
        let ranges = || {
            self.calls.iter().filter_map(|call| match &call.request {
                Request::Read(ReadRequest::Mailbox(request)) => {
                    Some((request.origin.cursors.values().sum(), 0))
                }
                Request::Read(ReadRequest::Range(range)) => {
                    Some((range.start, range.end - range.start))
                }
                _ => None,
            })
        };
        features.extend(summarize(ranges().map(|(start, _)| start as f32)));
        features.extend(summarize(ranges().map(|(_, count)| count as f32)));
        features
    }

    /// Returns each distinct request size, alone and paired with its response size. A read of the log of
    /// manifests has no pair: its response has an entry for each row of a batch, whoever sent it.
    pub fn list_sizes(&self) -> BTreeSet<(usize, Option<usize>)> {
        let pairs = (self.calls.iter().filter(|call| !call.is_manifest_read()))
            .map(|call| (call.request_size, call.response.map(|(_, size)| size)));
        self.calls.iter().map(|call| (call.request_size, None)).chain(pairs).collect()
    }

    /// Returns the batch of the first accepted envelope, and its position in the log of its slot.
    pub fn find_acceptance(&self) -> Option<(BatchId, u64)> {
        self.calls.iter().find_map(|call| call.acceptance)
    }

    /// Returns the seconds from the latest earlier response to `call`, which is the client's own
    /// time.
    fn measure_reaction_time(&self, call: &Call) -> f32 {
        let ends = self.calls.iter().filter_map(|other| Some(other.response?.0));
        ends.filter(|end| *end <= call.start)
            .max()
            .map_or(-1.0, |end| (call.start - end).as_secs_f32())
    }
}

impl Call {
    fn is_manifest_read(&self) -> bool {
        matches!(&self.request, Request::Read(ReadRequest::Range(range))
            if matches!(TableKind::from_table(range.log.period), TableKind::Manifests { .. }))
    }

    fn get_kind(&self) -> usize {
        match self.request {
            Request::Head(_) => 0,
            Request::Fresh(..) => 1,
            Request::Submit(_) => 2,
            Request::Read(_) => 3,
            Request::Mixing(ref request) => match **request {
                MixingRequest::Submit(_) | MixingRequest::Upload(_) => 5,
                MixingRequest::Terms(_) => 6,
                _ => 7,
            },
            _ => 4,
        }
    }
}
