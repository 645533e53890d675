//! The clients of the lab: the real relay transport, behind a simulated link.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use qcf_client::{
    core::{Core, Timing},
    transport::{
        OperationContext, Pooling, RelayTransport, Transport, TransportError, TransportResponse,
        TransportStream,
    },
};
use qcf_protocol::{
    Descriptor, EpochRange, Network, ReadRequest, Request, read::MAX_STREAM_CHUNK_COUNT,
};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use super::Host;
use crate::transport::create_relay_transport;

/// Adds half of a round trip before each call and half after it.
struct DelayedTransport {
    inner: RelayTransport,
    one_way_delay: Duration,
}

#[async_trait]
impl Transport for DelayedTransport {
    async fn call_mix(
        &self,
        mix: &qcf_crypto::ed25519::PublicKey,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.delay_call(self.inner.call_mix(mix, request, context)).await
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
        tokio::time::sleep(self.one_way_delay).await;
        let result = self.inner.open_stream(server, request, context).await.map(|stream| {
            TransportStream { chunks: delay_stream(stream.chunks, self.one_way_delay), ..stream }
        });
        tokio::time::sleep(self.one_way_delay).await;
        result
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
        self.delay_call(self.inner.call(server, request, context)).await
    }
}

impl DelayedTransport {
    async fn delay_call<T>(&self, call: impl Future<Output = T>) -> T {
        tokio::time::sleep(self.one_way_delay).await;
        let result = call.await;
        tokio::time::sleep(self.one_way_delay).await;
        result
    }
}

/// Yields each of `chunks` once `delay` has passed since its arrival.
fn delay_stream<T: Send + 'static>(
    mut chunks: BoxStream<'static, T>,
    delay: Duration,
) -> BoxStream<'static, T> {
    let ((sender, receiver), mut task) = (mpsc::channel(MAX_STREAM_CHUNK_COUNT), JoinSet::new());
    task.spawn(async move {
        while let Some(chunk) = chunks.next().await {
            let _ = sender.send((Instant::now() + delay, chunk)).await;
        }
    });
    stream::unfold((receiver, task), |(mut receiver, task)| async move {
        let (due, chunk) = receiver.recv().await?;
        if due > Instant::now() {
            tokio::time::sleep_until(due).await;
        }
        Some((chunk, (receiver, task)))
    })
    .boxed()
}

impl Host {
    /// Returns the core that the senders and registrations of a shard share.
    pub(super) fn create_phone_core(&self, network: &Network) -> Core {
        let transport = self.add_delay(create_relay_transport(network));
        Core::new(network.clone(), transport, self.get_timing())
    }

    /// Returns the core of the simulated phones. Each fetch opens a connection of its own.
    pub(super) fn create_fetch_core(&self, network: &Network) -> Core {
        let transport = RelayTransport::new(network.get_relays(), Pooling::PerOperation);
        Core::new(network.clone(), self.add_delay(transport), self.get_timing())
    }

    /// Returns a core for the lab's own calls, which has no added delay and hedges late.
    pub(super) fn create_setup_core(&self, network: &Network) -> Core {
        let timing = self.get_timing();
        let timing = Timing { hedge_width: 1, round_trip: timing.round_trip * 4, ..timing };
        Core::new(network.clone(), Arc::new(create_relay_transport(network)), timing)
    }

    fn add_delay(&self, inner: RelayTransport) -> Arc<dyn Transport> {
        match Duration::from_millis(self.options.delays.added_round_trip_ms) / 2 {
            Duration::ZERO => Arc::new(inner),
            one_way_delay => Arc::new(DelayedTransport { inner, one_way_delay }),
        }
    }

    fn get_timing(&self) -> Timing {
        let round_trip =
            Duration::from_millis(self.plan.estimate_round_trip_ms(&self.options.delays));
        Timing { round_trip, ..Timing::default() }
    }
}
