//! Pays for the notice of a registration, and posts it.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::multisig;
use qcf_protocol::{
    Submission, WorkTerms,
    registration::{Notice, PostedNotice},
};

use super::{
    RegisterError,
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
    work: WorkState,
}

impl PendingNotice {
    pub fn is_expired(&self, fresh: &FreshCheckpoint) -> bool {
        fresh.get_time_ms() > u64::from(self.terms.expiry_s) * 1000
    }

    pub fn estimate_work_percent(&self) -> u8 {
        self.work.estimate_percent(self.terms.difficulty)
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
                let notice = Notice {
                    certificate: self.build_certificate(tokens).await?,
                    seed: rand::random(),
                };
                let terms = get_notice_terms(&self.state.borrow().fresh)?;
                PendingNotice { notice, terms, work: WorkState::default() }
            }
        };
        let submission = self.solve_notice(&pending).await;
        let posted = match self.operation.with_hedge_width(HEDGE_WIDTH).submit(&submission).await {
            Outcome::Saved(receipt) => {
                Some(PostedNotice { notice: pending.notice, receipt: receipt.get_proof().clone() })
            }
            Outcome::Unknown(UnknownCause::Timeout(error))
            | Outcome::Refused(Refusal::NeverSent(error)) => return Err(error.into()),
            _ => None,
        };
        self.state.send_modify(|state| {
            let attempt = state.edit_attempt();
            (attempt.notice, attempt.pending_notice) = (posted.clone(), None);
        });
        Ok(posted)
    }

    async fn solve_notice(&self, pending: &PendingNotice) -> Submission {
        let WorkTerms { period, expiry_s, difficulty, .. } = pending.terms;
        let submission =
            pending.notice.create_submission(&self.network, &self.claim.address, period, expiry_s);
        let store_progress = |work: &WorkState| {
            let pending = PendingNotice { work: work.clone(), ..pending.clone() };
            self.state.send_modify(|state| state.edit_attempt().pending_notice = Some(pending));
        };
        let work =
            resume_work(submission.compute_id(), difficulty, pending.work.clone(), store_progress)
                .await;
        Submission { work, ..submission }
    }
}
