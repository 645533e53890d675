//! Proposes on time, but omits every nonce and the records of the even mailboxes with their groups,
//! and ignores registrations.

use std::sync::Arc;

use async_trait::async_trait;
use qcf_protocol::{
    ReadRequest, RecordGroup, Request, Response, Submission,
    registration::{RegistrationResponse, Step},
};

use super::behavior::{Behavior, Chunks, Server};

pub struct Censor;

#[async_trait]
impl Behavior for Censor {
    fn answer_read(&self, server: &Server, request: ReadRequest) -> Chunks {
        server
            .replace_fresh_chunk(request, |server| async move { server.withhold_response().await })
    }

    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        match &request {
            Request::Registration(request) if matches!(request.step, Step::Challenge(_)) => {
                // The client now waits for a mail that is never sent.
                server.record_lie();
                Response::Registration(RegistrationResponse::Accepted)
            }
            Request::SubmitGroup(_) | Request::Registration(_) | Request::Fresh(..) => {
                server.withhold_response().await
            }
            Request::Submit(record) if is_censored(record) => server.withhold_response().await,
            _ => server.handler.handle(request).await,
        }
    }

    fn admits_submission(&self, server: &Server, submission: &Submission) -> bool {
        if is_censored(submission) {
            server.record_lie();
        }
        !is_censored(submission)
    }

    fn admits_group(&self, server: &Server, group: &Arc<RecordGroup>) -> bool {
        let mut records = group.records.iter();
        records.all(|&(log, record)| {
            self.admits_submission(server, &Submission { log, record, work: None })
        })
    }

    fn admits_nonces(&self, server: &Server) -> bool {
        server.record_lie();
        false
    }
}

fn is_censored(submission: &Submission) -> bool {
    submission.log.mailbox.is_multiple_of(2)
}
