//! Collects the user's email from the intake servers, so that every server can be shown it.

use std::sync::Arc;

use qcf_mail::proof::MAX_PROOF_BYTES;
use qcf_protocol::{
    ServerIndex,
    registration::{Refusal, RegistrationResponse, Step},
};
use tokio::time::{Instant, sleep};

use super::{session::Session, state::IntakeStatus};

/// The interval between polls is a tenth of the wait so far, within these limits.
const MIN_POLL_ROUND_TRIPS: u32 = 2;
const MAX_POLL_ROUND_TRIPS: u32 = 20;

impl Session<'_> {
    /// Polls the server at `index` until it hands over one email, or says that it receives none.
    ///
    /// Its email or refusal may be false. The other intake servers are polled regardless.
    pub async fn poll_intake(&self, index: ServerIndex) {
        let (start, round_trip) = (Instant::now(), self.operation.get_timing().round_trip);
        let mut backoff = self.create_backoff();
        let mut status = IntakeStatus::Absent;
        loop {
            let mut delay = (start.elapsed() / 10)
                .clamp(MIN_POLL_ROUND_TRIPS * round_trip, MAX_POLL_ROUND_TRIPS * round_trip);
            match self.call_once(index, Step::CollectEmail).await {
                None => delay = backoff.draw_delay(&mut rand::rng()),
                Some(RegistrationResponse::Email(None)) if status == IntakeStatus::Received => {}
                Some(RegistrationResponse::Email(None)) => status = IntakeStatus::AwaitingEmail,
                Some(RegistrationResponse::Email(Some(message)))
                    if message.len() <= MAX_PROOF_BYTES =>
                {
                    return self.add_email(index, message.into());
                }
                Some(RegistrationResponse::Refused(Refusal::Email(reason))) => {
                    status = IntakeStatus::Received;
                    self.state.send_modify(|state| state.email_refusal = Some(reason));
                }
                Some(_) => {
                    return self
                        .edit_server(index, |server| server.intake_status = IntakeStatus::Absent);
                }
            }
            self.edit_server(index, |server| server.intake_status = status);
            sleep(delay).await;
        }
    }

    fn add_email(&self, index: ServerIndex, message: Arc<[u8]>) {
        self.state.send_modify(|state| {
            state.servers[usize::from(index)].intake_status = IntakeStatus::Received;
            for server in
                state.servers.iter_mut().filter(|server| !server.emails.contains(&message))
            {
                server.emails.push_back(message.clone());
            }
        });
    }
}
