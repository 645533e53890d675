//! The transport of the lab's clients, which share their connections to the relays.

use std::{collections::HashSet, sync::Arc};

use async_trait::async_trait;
use parking_lot::Mutex;
use qcf_client::transport::{LinkId, Pooling, RelayTransport, Reply, Transport, TransportError};
use qcf_protocol::{Descriptor, Digest, Network, Request};

/// One connection is served by one task at each end, so a busy process needs several.
const CONNECTIONS_PER_RELAY: usize = 8;

/// Notes the records that are submitted with proof of work.
pub struct WorkTap {
    inner: Arc<dyn Transport>,
    paid_ids: Mutex<HashSet<Digest>>,
}

pub fn create_relay_transport(network: &Network) -> RelayTransport {
    let pooling = Pooling::Shared { connections_per_relay: CONNECTIONS_PER_RELAY };
    RelayTransport::new(network.get_relays(), pooling)
}

impl WorkTap {
    pub fn new(inner: Arc<dyn Transport>) -> Self {
        Self { inner, paid_ids: Mutex::default() }
    }

    pub fn list_paid_ids(&self) -> HashSet<Digest> {
        self.paid_ids.lock().clone()
    }
}

#[async_trait]
impl Transport for WorkTap {
    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        link: LinkId,
    ) -> Result<Reply, TransportError> {
        if let Request::Submit(submission) = request
            && submission.work.is_some()
        {
            self.paid_ids.lock().insert(submission.compute_id());
        }
        self.inner.call(server, request, link).await
    }
}
