//! Pays for the notice of a registration, and posts it.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::multisig;
use qcf_protocol::{
    ReceiptProof, Submission, WorkTerms,
    beacon::Beacon,
    registration::{Notice, PostedNotice},
};

use super::{
    RegisterError,
    exchange::RETRY_BACKOFF,
    session::{Answers, HEDGE_WIDTH, Session},
};
use crate::{
    Outcome,
    core::{FreshCheckpoint, Refusal, UnknownCause, WorkState, resume_work},
};

/// A notice without a receipt. It is stored with each round of its work.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct PendingNotice {
    notice: Notice,
    terms: WorkTerms,
    /// For each of its records.
    work: [WorkState; 2],
    #[borsh(deserialize_with = "read_beacon")]
    beacon: Beacon,
}

impl PendingNotice {
    pub fn is_expired(&self, fresh: &FreshCheckpoint) -> bool {
        fresh.get_time_ms() > u64::from(self.terms.expiry_s) * 1000
    }

    pub fn estimate_work_percent(&self) -> u8 {
        self.work.iter().map(|work| work.estimate_percent(self.terms.difficulty) / 2).sum()
    }
}

pub(super) fn get_notice_terms(fresh: &FreshCheckpoint) -> Result<WorkTerms, RegisterError> {
    fresh.get_network().get_work_terms_at(fresh.get_time_ms()).ok_or(RegisterError::LegacyNetwork)
}

impl Session<'_> {
    /// Returns `None` if the record expired before a block held it.
    pub async fn obtain_notice(
        &self,
        tokens: &mut Answers<multisig::Signature>,
    ) -> Result<Option<PostedNotice>, RegisterError> {
        if let Some(posted) = &self.state.borrow().attempt.notice {
            return Ok(Some(posted.clone()));
        }
        let stored = self.state.borrow().attempt.pending_notice.clone();
        let pending = match stored {
            Some(pending) => pending,
            None => {
                let certificate = self.build_certificate(tokens).await?;
                // The notice is encrypted under the new generation, and must follow its block.
                self.revoke_devices(&certificate).await?;
                let attempt = self.state.borrow().attempt.clone();
                let notice = Notice::new(
                    certificate,
                    &attempt.get_device_key(),
                    attempt.device_name,
                    rand::random(),
                );
                let terms = get_notice_terms(&self.state.borrow().fresh)?;
                let beacon = self.state.borrow().fresh.get_beacon();
                PendingNotice { notice, terms, work: Default::default(), beacon }
            }
        };
        let [submission, archive_submission] = self.solve_notice(pending.clone()).await;
        let receipts = tokio::try_join!(
            self.submit_record(&submission),
            self.submit_record(&archive_submission)
        )?;
        let posted = receipts.0.zip(receipts.1).map(|(receipt, archive_receipt)| PostedNotice {
            notice: pending.notice,
            receipt,
            archive_receipt,
        });
        self.state.send_modify(|state| {
            let attempt = state.edit_attempt();
            (attempt.notice, attempt.pending_notice) = (posted.clone(), None);
        });
        Ok(posted)
    }

    /// Returns `None` if the record expired before a block held it.
    async fn submit_record(
        &self,
        submission: &Submission,
    ) -> Result<Option<ReceiptProof>, RegisterError> {
        let operation = self.operation.with_hedge_width(HEDGE_WIDTH);
        let stopwatch = operation.start_stopwatch();
        let mut backoff = operation.create_backoff(RETRY_BACKOFF);
        loop {
            match operation.submit(submission).await {
                Outcome::Saved(receipt) => return Ok(receipt.get_proof().to_log_proof()),
                // Blocks are full, or the servers are slow. To give up would waste all their work so far.
                Outcome::Unknown(UnknownCause::Timeout(error))
                | Outcome::Refused(Refusal::NeverSent(error)) => {
                    let delay = backoff.draw_delay(&mut rand::rng());
                    // No attempt starts after the step's timeout.
                    let is_timed_out =
                        || self.state.borrow().is_step_timed_out(&operation, stopwatch);
                    if !is_timed_out() {
                        tokio::time::sleep(delay).await;
                    }
                    if is_timed_out() {
                        return Err(error.into());
                    }
                }
                _ => return Ok(None),
            }
        }
    }

    async fn solve_notice(&self, mut pending: PendingNotice) -> [Submission; 2] {
        let terms = pending.terms;
        let mut submissions =
            pending.notice.create_submissions(&self.network, &self.claim.address, &terms);
        for (index, submission) in submissions.iter_mut().enumerate() {
            let work = pending.work[index].clone();
            let challenge = pending.beacon.compute_challenge(submission.compute_id());
            let store_progress = |work: &WorkState| {
                pending.work[index] = work.clone();
                self.state
                    .send_modify(|it| it.edit_attempt().pending_notice = Some(pending.clone()));
            };
            submission.work = resume_work(challenge, terms.difficulty, work, store_progress).await;
        }
        submissions
    }
}

/// A row that was stored before beacons ends without one.
fn read_beacon(reader: &mut impl std::io::Read) -> std::io::Result<Beacon> {
    Ok(Beacon::deserialize_reader(reader).unwrap_or_default())
}
