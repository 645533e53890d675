//! Which attestations make a download fresh.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use qcf_protocol::{
    AttestationProof, Descriptor, EpochRange, FreshnessProof, Nonce, ReadChunk, ReadRequest,
    Request, testing::TestNetwork,
};

use super::{Simulation, create_simulation};
use crate::{
    Core, Freshness, Timing,
    transport::{OperationContext, Transport, TransportError, TransportResponse, TransportStream},
};

/// Takes the client's nonce and the view of the checkpoint.
type CreateProof = fn(&TestNetwork, &Nonce, u64) -> AttestationProof;

/// Servers that finalize no block for a nonce, and answer each stream with `create_proof`.
struct AttestingServers {
    simulation: Arc<Simulation>,
    create_proof: CreateProof,
}

#[tokio::test(start_paused = true)]
async fn attestation_makes_a_fetch_fresh_without_a_block() {
    assert_eq!(fetch_with_proof(TestNetwork::attest_nonce).await, Freshness::Fresh);
}

#[tokio::test(start_paused = true)]
async fn attestation_of_another_nonce_a_later_view_or_no_quorum_leaves_a_fetch_stale() {
    let cases: [(&str, CreateProof); 4] = [
        ("another nonce", |servers, _, view| servers.attest_nonce(&Nonce([0; 32]), view)),
        ("a later view", |servers, nonce, view| servers.attest_nonce(nonce, view + 1)),
        ("a later view, without its signer", |servers, nonce, view| {
            let mut proof = servers.attest_nonce(nonce, view + 1);
            proof.attestation.parts.pop();
            proof
        }),
        ("a later view, with a forged bound", |servers, nonce, view| {
            let mut proof = servers.attest_nonce(nonce, view + 1);
            proof.attestation.parts[1].view_bound = view;
            proof
        }),
    ];
    for (name, create_proof) in cases {
        assert_eq!(fetch_with_proof(create_proof).await, Freshness::Stale, "{name}");
    }
}

async fn fetch_with_proof(create_proof: CreateProof) -> Freshness {
    let (simulation, plan) = create_simulation(4, 50);
    let network = simulation.initial_network.clone();
    let servers = Arc::new(AttestingServers { simulation, create_proof });
    let operation = Core::new(network, servers, Timing::default()).start_operation();
    let fetched = operation.fetch(&plan, drop).await.unwrap();
    assert_eq!(fetched.logs[0].positions, 0..50);
    fetched.freshness
}

#[async_trait]
impl Transport for AttestingServers {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        self.simulation.connect(context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        match request {
            Request::Fresh(..) => std::future::pending().await,
            _ => self.simulation.call(server, request, context).await,
        }
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        let stream = self.simulation.open_stream(server, request, context).await?;
        let ReadRequest::Mailbox(request) = request else { return Ok(stream) };
        let (simulation, create_proof, nonce) =
            (self.simulation.clone(), self.create_proof, request.nonce);
        let replace_proof = move |(mut chunk, size)| {
            if let ReadChunk::Fresh(heads, proof) = &mut chunk {
                let view = heads.checkpoint.certificate.view;
                *proof =
                    FreshnessProof::Attested(create_proof(&simulation.lock().ledger, &nonce, view));
            }
            (chunk, size)
        };
        Ok(TransportStream { chunks: stream.chunks.map_ok(replace_proof).boxed(), ..stream })
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.simulation.fetch_transitions(epochs, context).await
    }
}
