//! The one upload of a sync, which looks the same with envelopes and without.

use qcf_protocol::{
    Rejection, Request,
    mixing::{MixingRequest, MixingResponse, SentSubmission},
};
use tokio::time::{Instant, sleep_until};

use super::{
    Fault, Operation, RoundTrips, TimeoutError, envelope_upload::to_mixing_response,
    submit::Attempts,
};

/// The hedging delay. A server answers after two blocks, and nobody waits for a sync's upload.
const UPLOAD_DELAY: RoundTrips = RoundTrips(20);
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
    /// Uploads `sent`, and returns it with its acceptance. Without `sent` it uploads padding, with the same
    /// sizes, times and choice of servers. Tries for one timeout.
    ///
    /// `is_late` says whether the slot may have ended. Honest servers then refuse `sent` and not padding, so a
    /// refusal ends the upload too, and the result is `None`.
    pub async fn upload_padded(
        &self,
        sent: Option<&SentSubmission>,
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
        let result = self.run_hedged("the answer to an upload", UPLOAD_DELAY, attempt).await;
        let (_, (arrival_time, accepted)) =
            result.map_err(|cause| PaddedUploadError { was_sent: attempts.was_sent(), cause })?;
        sleep_until(arrival_time + self.get_timing().round_trip * VERIFICATION_TIME.0).await;
        Ok(accepted)
    }
}
