//! The transport of the lab's clients, which share their connections to the relays.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use parking_lot::Mutex;
use qcf_client::transport::{
    OperationContext, Pooling, RelayTransport, Transport, TransportError, TransportResponse,
    TransportStream,
};
use qcf_protocol::{Descriptor, Digest, EpochRange, Network, ReadRequest, Request};
use tokio::time::Instant;

/// One connection is served by one task at each end, so a busy process needs several.
const CONNECTIONS_PER_RELAY: usize = 8;

/// Notes the records that are submitted with proof of work.
pub struct WorkTap {
    inner: Arc<dyn Transport>,
    /// Delays each paid record, in place of the time that a higher difficulty would take.
    solve_time: Duration,
    /// The time from which each paid record is sent.
    paid_records: Mutex<HashMap<Digest, Instant>>,
}

pub fn create_relay_transport(network: &Network) -> RelayTransport {
    let pooling = Pooling::Shared { connections_per_relay: CONNECTIONS_PER_RELAY };
    RelayTransport::new(network.get_relays(), pooling)
}

impl WorkTap {
    pub fn new(inner: Arc<dyn Transport>) -> Self {
        Self::with_solve_time(inner, Duration::ZERO)
    }

    pub fn with_solve_time(inner: Arc<dyn Transport>, solve_time: Duration) -> Self {
        Self { inner, solve_time, paid_records: Mutex::default() }
    }

    pub fn list_paid_ids(&self) -> HashSet<Digest> {
        self.paid_records.lock().keys().copied().collect()
    }
}

#[async_trait]
impl Transport for WorkTap {
    async fn call_mix(
        &self,
        mix: &qcf_crypto::ed25519::PublicKey,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.inner.call_mix(mix, request, context).await
    }

    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        self.inner.connect(context).await
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        self.inner.open_stream(server, request, context).await
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.inner.fetch_transitions(epochs, context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        if let Request::Submit(submission) = request
            && submission.work.is_some()
        {
            let solved = Instant::now() + self.solve_time;
            let solved = *self.paid_records.lock().entry(submission.compute_id()).or_insert(solved);
            tokio::time::sleep_until(solved).await;
        }
        self.inner.call(server, request, context).await
    }
}
