//! Submitting a record, and learning its outcome.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use parking_lot::Mutex;
use qcf_crypto::work::Work;
use qcf_protocol::{
    Receipt, Rejection, Request, Response, ServerIndex, Submission, error::require,
};
use tokio::sync::OnceCell;

use super::{Fault, Operation, Outcome, PositionSearch, Refusal, hedge::COMMIT_DELAY, solve_work};

/// What the attempts at one submission share.
struct Attempts<'a> {
    submission: &'a Submission,
    work: OnceCell<Option<Work>>,
    /// The calls that may have carried the record off the device.
    exposure_count: AtomicUsize,
    /// The servers that claim that the record has expired.
    expiry_witnesses: Mutex<BTreeSet<ServerIndex>>,
}

impl Operation {
    /// Submits a record for the first time, with proof of work if a server asks for it.
    ///
    /// For a record that an earlier call may have sent, use [`Self::resolve`].
    pub async fn submit(&self, submission: &Submission) -> Outcome {
        let attempts = Attempts {
            submission,
            work: OnceCell::new_with(submission.work.map(Some)),
            exposure_count: AtomicUsize::new(0),
            expiry_witnesses: Mutex::default(),
        };
        let attempt = |server| self.request_receipt(server, &attempts);
        match self.run_hedged("a receipt", COMMIT_DELAY, attempt).await {
            Ok((_, Some(receipt))) => Outcome::Saved(Box::new(receipt)),
            Ok((_, None)) => match self.search_log(submission, Default::default(), drop).await {
                Ok(Some(outcome)) => outcome,
                Ok(None) => Outcome::Unknown(self.describe_timeout("a receipt").into()),
                Err(unanswered) => Outcome::Unknown(unanswered.into()),
            },
            Err(unanswered) if attempts.exposure_count.load(Ordering::Relaxed) == 0 => {
                Outcome::Refused(Refusal::NeverSent(unanswered))
            }
            Err(unanswered) => Outcome::Unknown(unanswered.into()),
        }
    }

    /// Resolves an unknown outcome: from the verified log once the record has expired, and by
    /// submitting it again until then.
    pub async fn resolve(&self, submission: &Submission) -> Outcome {
        match self.search_log(submission, PositionSearch::default(), drop).await {
            Ok(Some(outcome)) => outcome,
            Ok(None) => match self.submit(submission).await {
                // Only this call sent nothing.
                Outcome::Refused(Refusal::NeverSent(unanswered)) => {
                    Outcome::Unknown(unanswered.into())
                }
                outcome => outcome,
            },
            Err(unanswered) => Outcome::Unknown(unanswered.into()),
        }
    }

    /// Returns `None` once more servers than can lie have claimed that the record has expired.
    async fn request_receipt(
        &self,
        server: ServerIndex,
        attempts: &Attempts<'_>,
    ) -> Result<Option<Receipt>, Fault> {
        let mut submission = attempts.submission.clone();
        submission.work = attempts.work.get().copied().flatten();
        let mut result = self.call_submit(server, &submission, attempts).await;
        if submission.work.is_none()
            && matches!(result, Err(Fault::Rejected(Rejection::WorkRequired)))
        {
            // The claim may be a lie, so the other attempts and the hedging continue meanwhile.
            let difficulty = self.get_network().get_config().parameters.record_difficulty;
            submission.work = *attempts
                .work
                .get_or_init(|| solve_work(submission.compute_id(), difficulty))
                .await;
            result = self.call_submit(server, &submission, attempts).await;
        }
        if matches!(result, Err(Fault::Rejected(Rejection::Expired))) {
            let mut witnesses = attempts.expiry_witnesses.lock();
            witnesses.insert(server);
            if witnesses.len() > self.get_fault_limit() {
                return Ok(None);
            }
        }
        let Response::Receipt(proof) = result? else { return Err(Fault::UNEXPECTED_RESPONSE) };
        require(
            proof.log == submission.log && proof.record == submission.record,
            "the receipt is for another record",
        )?;
        let checkpoint = self.verify_checkpoint(server, &proof.checkpoint).await?;
        Ok(Some(proof.verify_under(&self.get_network(), checkpoint)?))
    }

    async fn call_submit(
        &self,
        server: ServerIndex,
        submission: &Submission,
        attempts: &Attempts<'_>,
    ) -> Result<Response, Fault> {
        attempts.exposure_count.fetch_add(1, Ordering::Relaxed);
        let result = self.call(server, &Request::Submit(Box::new(submission.clone()))).await;
        if matches!(&result, Err(Fault::Transport(error)) if !error.was_sent) {
            attempts.exposure_count.fetch_sub(1, Ordering::Relaxed);
        }
        result
    }
}
