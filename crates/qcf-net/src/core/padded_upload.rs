//! The one upload of a sync, which looks the same with envelopes and without.

use std::time::Duration;

use qcf_protocol::{
    Rejection, Request,
    constants::MAX_UPLOAD_HOLD_MS,
    mixing::{MixingRequest, MixingResponse, SentSubmission},
};
use tokio::time::{Instant, sleep_until};

use super::{
    Fault, Operation, RoundTrips, TimeoutError, Timing, envelope_upload::to_mixing_response,
    submit::Attempts,
};

/// Leaves one server the time for a block and its hold.
const MIN_TIMEOUT: Duration = Duration::from_millis(2 * MAX_UPLOAD_HOLD_MS);
/// The time from a response to the return, which hides how many proofs have been verified.
const VERIFICATION_TIME: RoundTrips = RoundTrips(2);

/// No server has answered a padded upload.
#[derive(Clone, Debug)]
pub struct PaddedUploadError {
    /// Whether a byte of it may have left the device.
    pub was_sent: bool,
    pub cause: TimeoutError,
}

impl Operation {
    /// The hedging delay. A server answers after one block and its hold, and nobody waits for a sync's upload.
    pub const PADDED_UPLOAD_DELAY: RoundTrips = RoundTrips(32);

    /// Makes the first check of the dial policy now. That reads the profile, which would delay the dial by a
    /// time that depends on the profile's contents if a commit were running.
    pub async fn prepare_dial(&self) {
        self.get_context().wait_for_dial_verdict().await;
    }

    /// Connects, and names no server.
    pub async fn connect_for_terms(&self) -> Result<(), TimeoutError> {
        self.connect("a fresh checkpoint", self.start_stopwatch()).await
    }

    /// Uploads `sent`, and returns it with its acceptance. Without `sent` it uploads padding, with the same
    /// sizes, times and choice of servers. Tries until one timeout after `step_start`, so that the pause before an
    /// upload does not lengthen a sync in an outage.
    ///
    /// `is_late` says whether the slot may have ended. Honest servers then refuse `sent` and not padding, so a
    /// refusal ends the upload too, and the result is `None`.
    pub async fn upload_padded(
        &self,
        sent: Option<&SentSubmission>,
        step_start: Instant,
        is_late: &(impl Fn() -> bool + Sync),
    ) -> Result<Option<SentSubmission>, PaddedUploadError> {
        let submission = sent.map(|sent| sent.get_submission().clone());
        let request = &Request::Mixing(Box::new(MixingRequest::Upload(submission)));
        let attempts = &Attempts::default();
        let attempt = |server| async move {
            let response = self.call_with_expiry(server, request, attempts).await?;
            let (arrival_time, response) = (Instant::now(), response.ok_or(Rejection::Expired)?);
            let MixingResponse::Uploaded(acceptance) = to_mixing_response(response)? else {
                return Err(Fault::UNEXPECTED_RESPONSE);
            };
            let checkpoint = self.verify_checkpoint(server, &acceptance.checkpoint).await?;
            let accepted = match sent {
                Some(_) if acceptance.envelopes.is_empty() && is_late() => None,
                Some(_) if acceptance.envelopes.is_empty() => Err(Rejection::Unavailable)?,
                Some(sent) => {
                    Some(sent.with_acceptance(&self.get_network(), acceptance, checkpoint)?)
                }
                None => None,
            };
            Ok((arrival_time, accepted))
        };
        let timing = *self.get_timing();
        let timeout = timing.timeout.saturating_sub(step_start.elapsed());
        let timeout = timeout.max(MIN_TIMEOUT.min(timing.timeout));
        let operation = self.with_timing(Timing { timeout, ..timing });
        let result = operation
            .run_hedged("the answer to an upload", Self::PADDED_UPLOAD_DELAY, attempt)
            .await;
        let (_, (arrival_time, accepted)) =
            result.map_err(|cause| PaddedUploadError { was_sent: attempts.was_sent(), cause })?;
        sleep_until(arrival_time + timing.round_trip * VERIFICATION_TIME.0).await;
        Ok(accepted)
    }
}
