//! Downloads the evidence for the faults that too few servers report.

use std::time::Duration;

use futures::future::join_all;
use qcf_protocol::{
    Request, ServerIndex,
    mixing::{MixingRequest, MixingResponse, ProofKind},
};
use tokio::{task::spawn_blocking, time::timeout};

use super::{Core, FaultyServer, MixingHealth, envelope_upload::to_mixing_response};

/// Holds any evidence but that of a large hop, which f + 1 attesters see anyway.
const MAX_DOWNLOAD_SIZE: usize = 4 << 20;

impl Core {
    /// Adds the faults that one server can prove to `health.faulty_servers`. `verify` returns the index in
    /// the latest roster of the server that a file proves faulty.
    ///
    /// A reporter gets `reporter_timeout` in all, and none after a file that proves nothing. That includes
    /// `verify`, which runs on a blocking thread and may outlast this call.
    pub async fn confirm_faults(
        &self,
        health: &mut MixingHealth,
        reporter_timeout: Duration,
        verify: impl Fn(&[u8]) -> Option<(ServerIndex, ProofKind)> + Clone + Send + 'static,
    ) {
        let check_reporter = async |&reporter: &ServerIndex| {
            let mut proven = Vec::new();
            let check = async {
                for &(_, index, kind) in
                    health.unconfirmed_faults.iter().filter(|it| it.0 == reporter)
                {
                    let Some(file) = self.fetch_evidence(reporter, index, kind).await else {
                        continue;
                    };
                    let verify = verify.clone();
                    if spawn_blocking(move || verify(&file)).await.ok().flatten()
                        != Some((index, kind))
                    {
                        break;
                    }
                    proven.push((index, kind));
                }
            };
            let _ = timeout(reporter_timeout, check).await;
            proven
        };
        let proven = join_all(health.unconfirmed_reporters.iter().map(check_reporter)).await;
        for (index, proof) in proven.into_iter().flatten() {
            let faults = health.unconfirmed_faults.extract_if(.., |it| it.1 == index);
            let mut reporters = Vec::from_iter(faults.map(|(reporter, ..)| reporter));
            reporters.sort_unstable();
            reporters.dedup();
            if !reporters.is_empty() {
                health.faulty_servers.push(FaultyServer {
                    index,
                    reporter_count: reporters.len(),
                    proof,
                });
            }
        }
        health.faulty_servers.sort_by_key(|server| server.index);
        let faults = &health.unconfirmed_faults;
        health.unconfirmed_reporters.retain(|reporter| faults.iter().any(|it| it.0 == *reporter));
    }

    async fn fetch_evidence(
        &self,
        reporter: ServerIndex,
        server: ServerIndex,
        kind: ProofKind,
    ) -> Option<Vec<u8>> {
        let (operation, mut file) = (self.start_operation(), Vec::new());
        loop {
            let request = MixingRequest::Evidence { server, kind, offset: file.len() as u64 };
            let response = operation.call(reporter, &Request::Mixing(Box::new(request))).await;
            let MixingResponse::Evidence { bytes, size } =
                to_mixing_response(response.ok()?).ok()?
            else {
                return None;
            };
            (!bytes.is_empty() && size <= MAX_DOWNLOAD_SIZE as u64).then(|| file.extend(bytes))?;
            if file.len() as u64 >= size {
                return Some(file);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use parking_lot::Mutex;
    use qcf_protocol::{Descriptor, EpochRange, Response, testing::TestNetwork};

    use super::*;
    use crate::{
        core::Timing,
        transport::{OperationContext, Transport, TransportError, TransportResponse},
    };

    /// Every server returns a file of one byte.
    struct EvidenceTransport;

    #[async_trait::async_trait]
    impl Transport for EvidenceTransport {
        async fn connect(&self, _: &OperationContext) -> Result<(), TransportError> {
            Ok(())
        }

        async fn fetch_transitions(
            &self,
            _: EpochRange,
            _: &OperationContext,
        ) -> Result<TransportResponse, TransportError> {
            unreachable!("the network has one epoch")
        }

        async fn call(
            &self,
            _: &Descriptor,
            _: &Request,
            _: &OperationContext,
        ) -> Result<TransportResponse, TransportError> {
            let response =
                Response::Mixing(Box::new(MixingResponse::Evidence { bytes: vec![0], size: 1 }));
            Ok(TransportResponse {
                response,
                bytes_sent: 0,
                bytes_received: 0,
                is_congested: false,
            })
        }
    }

    #[tokio::test]
    async fn timeout_of_a_reporter_includes_the_verification() {
        let network = TestNetwork::new(4, 1, 1).network;
        let core = Core::new(network, Arc::new(EvidenceTransport), Timing::default());
        let mut health = MixingHealth {
            report_count: 4,
            key_age_ms: None,
            unusable_keys: Vec::new(),
            batches: Vec::new(),
            faulty_servers: Vec::new(),
            unconfirmed_reporters: vec![0],
            growth: Default::default(),
            unconfirmed_faults: vec![(0, 1, ProofKind::Hop)],
        };
        let (sender, receiver) = mpsc::channel::<()>();
        let receiver = Arc::new(Mutex::new(receiver));
        // It blocks until `sender` is dropped.
        let verify = move |_: &[u8]| {
            _ = receiver.lock().recv_timeout(Duration::from_secs(20));
            Some((1, ProofKind::Hop))
        };
        core.confirm_faults(&mut health, Duration::from_millis(50), verify.clone()).await;
        assert_eq!(health.unconfirmed_reporters, [0]);
        drop(sender);
        core.confirm_faults(&mut health, Duration::from_secs(60), verify).await;
        assert_eq!(health.faulty_servers.len(), 1);
    }
}
