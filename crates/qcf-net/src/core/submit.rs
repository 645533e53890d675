//! Submitting a notice or a server's cover, and learning its outcome.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use parking_lot::Mutex;
use qcf_protocol::{
    Receipt, Rejection, Request, Response, ServerIndex, Submission, VerifyError, error::require,
};

use super::{Fault, Operation, Outcome, Refusal, hedge::COMMIT_DELAY};

/// What the attempts at one submission share.
#[derive(Default)]
pub(super) struct Attempts {
    /// The calls that may have carried it off the device.
    exposure_count: AtomicUsize,
    /// The servers that claim that it has expired.
    expiry_witnesses: Mutex<BTreeSet<ServerIndex>>,
}

impl Attempts {
    pub fn was_sent(&self) -> bool {
        self.exposure_count.load(Ordering::Relaxed) > 0
    }
}

impl Operation {
    /// Submits a record with its work straight to the servers. [`Refusal::NeverSent`] speaks only of
    /// this call.
    pub async fn submit(&self, submission: &Submission) -> Outcome {
        let attempts = Attempts::default();
        let attempt = |server| self.request_receipt(server, submission, &attempts);
        match self.run_hedged("a receipt", COMMIT_DELAY, attempt).await {
            Ok((_, Some(receipt))) => Outcome::Saved(Box::new(receipt)),
            Ok((_, None)) => match self.search_log(submission, Default::default(), drop).await {
                Ok(Some(outcome)) => outcome,
                Ok(None) => Outcome::Unknown(self.describe_timeout("a receipt").into()),
                Err(timeout_error) => Outcome::Unknown(timeout_error.into()),
            },
            Err(timeout_error) if !attempts.was_sent() => {
                Outcome::Refused(Refusal::NeverSent(timeout_error))
            }
            Err(timeout_error) => Outcome::Unknown(timeout_error.into()),
        }
    }

    /// Returns `None` once more servers than can lie have claimed that the record has expired.
    async fn request_receipt(
        &self,
        server: ServerIndex,
        submission: &Submission,
        attempts: &Attempts,
    ) -> Result<Option<Receipt>, Fault> {
        let request = Request::Submit(Box::new(submission.clone()));
        match self.call_with_expiry(server, &request, attempts).await? {
            Some(response) => self.verify_receipt(server, submission, response).await.map(Some),
            None => Ok(None),
        }
    }

    /// Verifies that the `response` of `server` is a receipt of `submission`.
    pub(super) async fn verify_receipt(
        &self,
        server: ServerIndex,
        submission: &Submission,
        response: Response,
    ) -> Result<Receipt, Fault> {
        let Response::Receipt(proof) = response else { return Err(Fault::UNEXPECTED_RESPONSE) };
        require(
            proof.log == submission.log && proof.record == submission.record,
            VerifyError::ReceiptForAnotherRecord,
        )?;
        let checkpoint = self.verify_checkpoint(server, &proof.checkpoint).await?;
        Ok(proof.verify_under(&self.get_network(), checkpoint)?)
    }

    /// Returns `None` once more servers than can lie have claimed that the request has expired.
    pub(super) async fn call_with_expiry(
        &self,
        server: ServerIndex,
        request: &Request,
        attempts: &Attempts,
    ) -> Result<Option<Response>, Fault> {
        attempts.exposure_count.fetch_add(1, Ordering::Relaxed);
        let result = self.call(server, request).await;
        match &result {
            Err(Fault::Transport(error)) if !error.was_sent => {
                attempts.exposure_count.fetch_sub(1, Ordering::Relaxed);
            }
            Err(Fault::Rejected(Rejection::Expired)) => {
                let mut witnesses = attempts.expiry_witnesses.lock();
                witnesses.insert(server);
                if witnesses.len() > self.get_fault_limit() {
                    return Ok(None);
                }
            }
            _ => {}
        }
        result.map(Some)
    }
}
