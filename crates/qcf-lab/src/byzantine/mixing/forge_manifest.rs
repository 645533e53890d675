//! Tells senders that a batch's manifest is empty, lacks a part, or is complete before the batch is
//! finished. A sender who believed it would report `refused` for a record that is delivered.

use async_trait::async_trait;
use qcf_protocol::{
    Request, Response,
    mixing::{ManifestRange, MixingResponse},
};

use crate::byzantine::behavior::{Behavior, RoundRobin, Server};

#[derive(Default)]
pub struct ForgeManifest {
    forgeries: RoundRobin,
}

const FORGERIES: [fn(&mut ManifestRange); 4] = [
    |range| range.end = range.start,
    |range| range.start = range.end,
    |range| range.head = None,
    |range| range.state.view.first_unfinished_batch.slot = u64::MAX,
];

#[async_trait]
impl Behavior for ForgeManifest {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        let mut response = server.handler.handle(request).await;
        if let Response::Mixing(content) = &mut response
            && let MixingResponse::Manifests(range) = &mut **content
        {
            server.record_lie();
            self.forgeries.select_variant(&FORGERIES)(range);
        }
        response
    }
}
