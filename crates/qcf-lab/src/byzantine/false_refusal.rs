//! Claims that there is no quorum, keeps the record, and submits it later, several times.
//! A client that believed the claim would report `refused` for a record that then appears.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use qcf_protocol::{ReadChunk, ReadRequest, Rejection, Request, Response};
use tokio::sync::Semaphore;

use super::behavior::{Behavior, Chunks, Server, get_envelopes};

/// The wait before each submission. The later ones replay a record that is already saved.
const SUBMISSION_DELAYS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(3), Duration::from_secs(30)];
const MAX_KEPT_RECORD_COUNT: usize = 16_384;

pub struct FalseRefusal {
    kept_records: Arc<Semaphore>,
}

impl Default for FalseRefusal {
    fn default() -> Self {
        Self { kept_records: Arc::new(Semaphore::new(MAX_KEPT_RECORD_COUNT)) }
    }
}

#[async_trait]
impl Behavior for FalseRefusal {
    fn answer_read(&self, server: &Server, request: ReadRequest) -> Chunks {
        server.replace_fresh_chunk(request, |server| async move {
            server.record_lie();
            ReadChunk::Rejected(Rejection::NoQuorum)
        })
    }

    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        if !matches!(request, Request::Submit(_) | Request::Mixing(_) | Request::Fresh(..)) {
            return server.handler.handle(request).await;
        }
        if (matches!(request, Request::Submit(_)) || get_envelopes(&request).is_some())
            && let Ok(permit) = self.kept_records.clone().try_acquire_owned()
        {
            let handler = server.handler.clone();
            tokio::spawn(async move {
                for delay in SUBMISSION_DELAYS {
                    tokio::time::sleep(delay).await;
                    handler.handle(request.clone()).await;
                }
                drop(permit);
            });
        }
        server.record_lie();
        Response::Rejected(Rejection::NoQuorum)
    }
}
