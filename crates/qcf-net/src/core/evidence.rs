//! Downloads the evidence for the faults that too few servers report.

use std::time::Duration;

use futures::future::join_all;
use qcf_protocol::{
    Request, ServerIndex,
    mixing::{MixingRequest, MixingResponse, ProofKind},
};
use tokio::time::timeout;

use super::{Core, FaultyServer, MixingHealth, envelope_upload::to_mixing_response};

/// Holds any evidence but that of a large hop, which f + 1 attesters see anyway.
const MAX_DOWNLOAD_SIZE: usize = 4 << 20;

impl Core {
    /// Adds the faults that one server can prove to `health.faulty_servers`. `verify` returns the index in
    /// the latest roster of the server that a file proves faulty.
    ///
    /// A reporter gets `reporter_timeout` in all, and none after a file that proves nothing.
    pub async fn confirm_faults(
        &self,
        health: &mut MixingHealth,
        reporter_timeout: Duration,
        verify: impl Fn(&[u8]) -> Option<(ServerIndex, ProofKind)>,
    ) {
        let check_reporter = async |&reporter: &ServerIndex| {
            let mut proven = Vec::new();
            let check = async {
                for &(_, index, kind) in
                    health.unconfirmed_faults.iter().filter(|it| it.0 == reporter)
                {
                    match self.fetch_evidence(reporter, index, kind).await.map(|it| verify(&it)) {
                        Some(verdict) if verdict == Some((index, kind)) => {
                            proven.push((index, kind))
                        }
                        Some(_) => break,
                        None => {}
                    }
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
