//! Collects the user's email from the intake servers, so that every server can be shown it.

use qcf_mail::{
    attestation::{prepend_attestations, split_attestations},
    proof::{MAX_PROOF_BYTES, ProofText},
};
use qcf_protocol::{
    ServerIndex,
    registration::{Refusal, RegistrationResponse, Step},
    roster::get_fault_limit,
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
            wait_until(self.state, |state| state.select_poll(index).is_some()).await;
            let Some(step) = self.state.borrow().select_poll(index) else { continue };
            let poll = async {
                let permits = self.acquire_permits(index, &step).await;
                (Instant::now(), self.call_once(index, step.clone(), permits).await)
            };
            let is_outdated = |state: &State| state.select_poll(index).as_ref() != Some(&step);
            // Every answer may be one more copy, behind which the other responses would wait.
            let (call_start, response) = tokio::select! {
                biased;
                () = wait_until(self.state, is_outdated) => continue,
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
                Some(RegistrationResponse::Email(Some(email)))
                    if step != Step::CollectEmail && split_attestations(&email).1.is_empty() =>
                {
                    self.add_email(index, &email);
                    status = IntakeStatus::Silent;
                    continue;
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
            (split_attestations(message).1, self.proof_claim.compute_digest(&self.network).0);
        message.len() <= MAX_PROOF_BYTES
            && ProofText::find_in_subject(message) == Some(ProofText { digest })
    }

    /// Takes the attestation and the message of `email`, either of which may be absent.
    ///
    /// An honest intake attests only a message that needs f + 1 attestations. So one that comes with an
    /// attestation is not queued before there are that many. They hold for any message of the claim.
    fn add_email(&self, index: ServerIndex, email: &[u8]) {
        let (attestations, message) = split_attestations(email);
        let roster = &self.network.get_config().roster;
        let digest = self.proof_claim.compute_digest(&self.network).0;
        let attestation = (attestations.first().copied())
            .filter(|it| it.find_attester(roster, &self.claim.address, &digest) == Some(index));
        self.state.send_modify(|state| {
            let server = &mut state.servers[usize::from(index)];
            (server.attestation, server.intake_refusal) = (attestation, None);
            server.intake_status = IntakeStatus::Received;
            if message.is_empty() {
                server.intake_status = IntakeStatus::Omitted;
            } else if attestation.is_some() {
                server.pending_message = Some(message.to_vec());
            } else {
                state.queue_email(message.to_vec());
            }
            state.queue_attested_messages();
        });
    }
}

impl State {
    /// Queues the pending messages if there are f + 1 attestations. Any more would enlarge each upload.
    fn queue_attested_messages(&mut self) {
        let required_count = get_fault_limit(self.servers.len()) + 1;
        let attestations = self.servers.iter().filter_map(|server| server.attestation);
        let attestations = Vec::from_iter(attestations.take(required_count));
        if attestations.len() < required_count {
            return;
        }
        let messages = self.servers.iter_mut().filter_map(|server| server.pending_message.take());
        for message in Vec::from_iter(messages) {
            self.queue_email(prepend_attestations(&attestations, &message));
        }
    }

    /// Queues `email` for every server, and stores it.
    fn queue_email(&mut self, email: Vec<u8>) {
        let candidates = &mut self.emails.candidates;
        if let Some(candidate) = candidates.iter_mut().find(|it| *it.bytes == *email) {
            candidate.copy_count += 1;
            return;
        }
        let mut candidate = Candidate::new(&email);
        candidate.copy_count = 1;
        candidates.push(candidate);
        // Lying servers can add emails in each call, and a call may end before they are refused.
        if self.attempt.responses.emails.len() < self.servers.len() {
            self.edit_attempt().responses.emails.insert(email);
        }
    }
}
