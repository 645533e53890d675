//! Drops a sender's envelope, and claims that it is accepted or that its slot has ended. It also offers
//! senders a key that is not the announced one.

use async_trait::async_trait;
use parking_lot::Mutex;
use qcf_protocol::{
    Rejection, Request, Response,
    mixing::{Acceptance, EnvelopeSubmission, MixingResponse, StoredEnvelope},
};

use crate::byzantine::behavior::{Behavior, RoundRobin, Server, get_envelopes};

#[derive(Default)]
pub struct ForgeAcceptance {
    forgeries: RoundRobin,
    forges_key: RoundRobin,
    /// The real acceptance of an earlier sender.
    template: Mutex<Option<Acceptance>>,
}

#[derive(Clone, Copy)]
enum Forgery {
    /// A valid acceptance of another envelope.
    OtherEnvelope,
    /// The same, with this sender's row in its records.
    InsertedRow,
    SlotEnded,
}

const FORGERIES: [Forgery; 3] = [Forgery::OtherEnvelope, Forgery::InsertedRow, Forgery::SlotEnded];

#[async_trait]
impl Behavior for ForgeAcceptance {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        let template = self.template.lock().clone();
        if let Some((submission, template)) = get_envelopes(&request).zip(template) {
            server.record_lie();
            return forge_response(submission, template, self.forgeries.select_variant(&FORGERIES));
        }
        let mut response = server.handler.handle(request).await;
        let Response::Mixing(content) = &mut response else { return response };
        match &mut **content {
            MixingResponse::Accepted(acceptance) => {
                *self.template.lock() = Some(acceptance.clone())
            }
            MixingResponse::Terms(terms) if self.forges_key.select_variant(&[true, false]) => {
                server.record_lie();
                terms.keys.iter_mut().for_each(|key| key.0.reverse());
            }
            _ => {}
        }
        response
    }
}

fn forge_response(
    submission: &EnvelopeSubmission,
    mut acceptance: Acceptance,
    forgery: Forgery,
) -> Response {
    match forgery {
        Forgery::OtherEnvelope => {}
        Forgery::InsertedRow => {
            for (proof, envelope) in acceptance.envelopes.iter_mut().zip(&submission.envelopes) {
                let mut stored =
                    StoredEnvelope::decode(&proof.page.records).expect("the template is real");
                (stored.sealed, stored.batch.slot) = (envelope.sealed.clone(), envelope.slot);
                proof.page.records = stored.encode().into();
            }
        }
        Forgery::SlotEnded => return Response::Rejected(Rejection::Expired),
    }
    Response::Mixing(MixingResponse::Accepted(acceptance).into())
}
