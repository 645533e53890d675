//! Stays connected, and sends nothing to peers or clients. Only timeouts reveal it.

use async_trait::async_trait;
use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::{ReadRequest, Request, Response};

use super::behavior::{Behavior, Chunks, Server};

pub struct Withhold;

#[async_trait]
impl Behavior for Withhold {
    fn answer_read(&self, server: &Server, _request: ReadRequest) -> Chunks {
        server.record_lie();
        Box::pin(futures::stream::pending())
    }

    async fn answer_request(&self, server: &Server, _request: Request) -> Response {
        server.withhold_response().await
    }

    fn send_message(&self, server: &Server, _channel: Channel, _peers: &[PeerKey], _bytes: Bytes) {
        server.record_lie();
    }
}
