//! Proposes on time, but omits every nonce, every transaction and the records of the even mailboxes,
//! and ignores registrations and envelopes.

use async_trait::async_trait;
use qcf_protocol::{
    ReadRequest, Request, Response, Submission,
    mixing::Transaction,
    registration::{RegistrationResponse, Step},
};

use super::behavior::{Behavior, Chunks, Server, get_envelopes};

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
            Request::Registration(_) | Request::Fresh(..) => server.withhold_response().await,
            _ if get_envelopes(&request).is_some() => server.withhold_response().await,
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

    fn admits_transaction(&self, server: &Server, _transaction: &Transaction) -> bool {
        server.record_lie();
        false
    }

    fn admits_nonces(&self, server: &Server) -> bool {
        server.record_lie();
        false
    }
}

fn is_censored(submission: &Submission) -> bool {
    submission.log.mailbox.is_multiple_of(2)
}
