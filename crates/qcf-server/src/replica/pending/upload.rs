//! Forwards and answers the upload of a sync at the times that it names, with a verdict that does not depend
//! on whether it has envelopes.
//!
//! See journal/decisions/scheduled-upload.md.

use std::time::Duration;

use borsh::BorshDeserialize;
use qcf_protocol::mixing::{
    Envelope, EnvelopeSubmission, MAX_RELEASE_DELAY_MS, MAX_SUBMISSION_ENVELOPE_COUNT,
    MAX_UPLOAD_HOLD_MS, PaddedUpload, Transaction, UploadAnswer, UploadOffer,
};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::upload_batch::BatchMember;
use crate::replica::{ReplicaHandle, Tip, time::to_ms};

impl ReplicaHandle {
    /// Forwards the submission of `upload` with the first batch from its `release_ms` on, and returns `hold_ms`
    /// after `release_ms`. If that has passed or either exceeds its limit, it returns at once without looking at
    /// the submission.
    pub async fn answer_upload(&self, mut upload: PaddedUpload) -> UploadAnswer {
        let mut answer = UploadAnswer::default();
        let Some(release_time) = self.find_release_time(&upload) else { return answer };
        let answer_time = release_time + Duration::from_millis(upload.hold_ms.into());
        let BatchMember { start, verdict, submission_guard } = self.join_batch(upload.release_ms);
        sleep_until(start).await;

        // Padding needs the permit too, or only a note would fail without it.
        let Ok(permit) = self.acquire_submission_permit() else {
            drop((verdict, submission_guard));
            sleep_until(answer_time).await;
            return answer;
        };
        let submission = upload.submission.take();
        let settle = async {
            answer.is_settled = tokio::select! {
                biased;
                _ = self.wait_for_tip(|tip| !tip.takes_upload(&upload)) => false,
                result = verdict => result.is_ok(),
            };
        };
        let submit = async {
            let Some(submission) = submission else { return };
            answer.acceptance = self.submit_permitted_envelopes(permit, submission).await.ok();
        };
        // The first poll of `settle` queues the batch's nonce before any proof is verified, and that of `submit`
        // queues the submission before the guard is dropped.
        let steps =
            async { tokio::join!(biased; settle, submit, async { drop(submission_guard) }) };
        let _ = timeout_at(answer_time, steps).await;
        sleep_until(answer_time).await;
        answer
    }

    pub(in crate::replica) fn create_upload_offer(&self, tip: &Tip) -> UploadOffer {
        let mut runs = tip.get_upload_slots().chunk_by(|slot, next| slot + 1 == *next);
        let slots = runs.next().map_or(0..0, |run| run[0]..run[0] + run.len() as u64);
        let is_backlog_full = slots.is_empty()
            && tip.ledger.get_mixing().is_some_and(|it| it.is_backlog_full(&tip.network));
        UploadOffer { clock_ms: to_ms(self.clock_origin.elapsed()), slots, is_backlog_full }
    }

    fn find_release_time(&self, upload: &PaddedUpload) -> Option<Instant> {
        let delay_ms = upload.release_ms.checked_sub(to_ms(self.clock_origin.elapsed()))?;
        (delay_ms <= u64::from(MAX_RELEASE_DELAY_MS) && upload.hold_ms <= MAX_UPLOAD_HOLD_MS)
            .then(|| self.clock_origin + Duration::from_millis(upload.release_ms))
    }
}

impl Tip {
    /// Returns whether the rules permit any note that `upload` may hold. A new epoch evicts it.
    fn takes_upload(&self, upload: &PaddedUpload) -> bool {
        let mut slots = upload.slots.clone().take(MAX_SUBMISSION_ENVELOPE_COUNT);
        self.network.get_config().epoch == upload.epoch
            && self.is_in_latest_epoch()
            && slots.all(|slot| self.get_upload_slots().binary_search(&slot).is_ok())
    }

    /// Returns the slots that take the largest submission, in order. All syncs share one check of each.
    fn get_upload_slots(&self) -> &[u64] {
        self.upload_slots.get_or_init(|| {
            let open_slots = self.network.get_open_slots(self.ledger.time_ms);
            open_slots.filter(|&slot| self.takes_largest_submission(slot)).collect()
        })
    }

    /// Applies the rules to envelopes without proofs, so that padding meets every limit that a note does.
    fn takes_largest_submission(&self, slot: u64) -> bool {
        let Some(proof) = &self.ledger.mixing_proof else { return false };
        let create_envelope = |index| {
            let envelope = Envelope::deserialize_reader(&mut std::io::repeat(index));
            Envelope { slot, ..envelope.expect("an envelope decodes from any bytes") }
        };
        self.takes_transaction(&Transaction::Envelopes(EnvelopeSubmission {
            beacon_number: proof.view.beacon.number,
            envelopes: (0..MAX_SUBMISSION_ENVELOPE_COUNT as u8).map(create_envelope).collect(),
        }))
    }
}
