//! Gives its token at once, so that the client counts on it, and its valid share a minute later.

use std::time::Duration;

use async_trait::async_trait;
use qcf_protocol::{Request, Response, registration::Step};

use super::behavior::{Behavior, Server};

const SHARE_DELAY: Duration = Duration::from_secs(60);

pub struct SlowShare;

#[async_trait]
impl Behavior for SlowShare {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        if let Request::Registration(registration) = &request
            && matches!(registration.step, Step::CollectShares(_))
        {
            server.record_lie();
            tokio::time::sleep(SHARE_DELAY).await;
        }
        server.handler.handle(request).await
    }
}
