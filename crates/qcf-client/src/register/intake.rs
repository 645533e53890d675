//! Collects the user's email from the intake servers, so that every server can be shown it.

use qcf_mail::{
    attestation::{prepend_attestations, split_attestations},
    proof::{MAX_PROOF_BYTES, ProofText},
};
use qcf_protocol::{
    ServerIndex,
    registration::{Refusal, RegistrationResponse, Step},
};
use tokio::time::{Instant, sleep};

use super::{
    emails::Candidate,
    exchange::RETRY_BACKOFF,
    session::Session,
    state::{IntakeStatus, State, wait_until},
};
use crate::core::RoundTrips;

/// The interval between polls is a tenth of the wait so far, within these limits.
const POLL_INTERVAL_LIMITS: [RoundTrips; 2] = [RoundTrips(2), RoundTrips(20)];

impl Session<'_> {
    /// Polls the server at `index` until it hands over one email, or says that it receives none.
    ///
    /// Its email may be false, so the other intake servers are polled until an honest server has accepted
    /// one. A refusal ends nothing, because any server knows the claim and can mail a message that names it.
    pub async fn poll_intake(&self, index: ServerIndex) {
        let start = Instant::now();
        let mut backoff = self.operation.create_backoff(RETRY_BACKOFF);
        let mut status = IntakeStatus::Silent;
        loop {
            wait_until(self.state, State::needs_email).await;
            let poll = async {
                let permits = self.acquire_permits(index, &Step::CollectEmail).await;
                (Instant::now(), self.call_once(index, Step::CollectEmail, permits).await)
            };
            // Every answer may be one more copy, behind which the other responses would wait.
            let (call_start, response) = tokio::select! {
                biased;
                () = wait_until(self.state, |state| !state.needs_email()) => continue,
                result = poll => result,
            };
            let [minimum, maximum] =
                POLL_INTERVAL_LIMITS.map(|limit| self.operation.get_delay(limit));
            let mut delay = (start.elapsed() / 10).max(minimum).min(maximum);
            match response {
                None => delay = backoff.draw_delay(&mut rand::rng()),
                Some(RegistrationResponse::Email(None)) => status = IntakeStatus::AwaitingEmail,
                Some(RegistrationResponse::Email(Some(message))) if self.names_claim(&message) => {
                    return self.add_email(index, &message);
                }
                Some(RegistrationResponse::Refused(Refusal::Email(reason))) => {
                    status = IntakeStatus::AwaitingEmail;
                    self.edit_server(index, |server| server.intake_refusal = Some(reason));
                }
                Some(_) => {
                    return self
                        .edit_server(index, |server| server.intake_status = IntakeStatus::Absent);
                }
            }
            self.edit_server(index, |server| server.intake_status = status);
            // On a slow link, polls then take half of the time at most.
            sleep(delay.max(call_start.elapsed())).await;
        }
    }

    /// Returns whether `message` could be a proof of the claim.
    fn names_claim(&self, message: &[u8]) -> bool {
        let (message, digest) =
            (split_attestations(message).1, self.claim.compute_digest(&self.network).0);
        message.len() <= MAX_PROOF_BYTES
            && ProofText::find_in_subject(message) == Some(ProofText { digest })
    }

    /// Queues `message` for every server, with the attestations of all intake servers so far. It
    /// replaces the copies with fewer attestations, each of which would be another upload.
    ///
    /// An honest intake attests only a message that needs f + 1 attestations. So one that comes with an
    /// attestation is not queued before there are that many.
    fn add_email(&self, index: ServerIndex, message: &[u8]) {
        let (attestations, message) = split_attestations(message);
        self.state.send_modify(|state| {
            let server = &mut state.servers[usize::from(index)];
            (server.intake_status, server.intake_refusal) = (IntakeStatus::Received, None);
            server.attestation = attestations.first().copied();
            if server.attestation.is_some() && state.lacks_attestations() {
                return;
            }
            let attestations: Vec<_> =
                state.servers.iter().filter_map(|server| server.attestation).collect();
            let email = prepend_attestations(&attestations, message);
            // A copy from an earlier session may have attestations that no intake holds any more.
            let is_superseded = |queued: &[u8]| {
                let (queued_attestations, queued_message) = split_attestations(queued);
                queued_message == message
                    && queued_attestations.iter().all(|it| attestations.contains(it))
            };
            let candidates = &mut state.emails.candidates;
            if candidates.iter().any(|it| *it.bytes == *email) {
                return;
            }
            let is_first = candidates.is_empty();
            let superseded = candidates.extract_if(.., |it| is_superseded(&it.bytes));
            let acceptance_count = superseded.map(|it| it.acceptance_count).sum();
            candidates.push(Candidate { acceptance_count, is_first, ..Candidate::new(&email) });
            // Lying servers can add emails in each call, and a call may end before they are refused.
            let max_stored_count = state.servers.len();
            let stored_emails = &mut state.edit_attempt().responses.emails;
            stored_emails.retain(|stored| !is_superseded(stored));
            if stored_emails.len() < max_stored_count {
                stored_emails.insert(email);
            }
        });
    }
}
