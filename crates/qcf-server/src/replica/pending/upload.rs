//! Forwards and answers the upload of a sync at the times that it names, with a verdict that does not depend
//! on whether it has envelopes.
//!
//! See journal/decisions/scheduled-upload.md.

use std::time::Duration;

use borsh::BorshDeserialize;
use qcf_protocol::{
    Nonce, Rejection,
    mixing::{
        Envelope, EnvelopeSubmission, MAX_RELEASE_DELAY_MS, MAX_SUBMISSION_ENVELOPE_COUNT,
        MAX_UPLOAD_HOLD_MS, PaddedUpload, Transaction, UploadAnswer, UploadOffer,
    },
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::mempool::{Mempool, QueueKind, TransactionKind};
use crate::replica::{ReplicaHandle, Tip, handle::Command, time::to_ms};

/// The submissions of this server's clients that wait for a block, at one instant of the event loop.
pub struct EnvelopeQueueState {
    now_ms: u64,
    committed_height: u64,
    oldest_arrival_ms: Option<u64>,
    has_capacity: bool,
}

impl EnvelopeQueueState {
    pub fn new(mempool: &Mempool, committed_height: u64, now_ms: u64) -> Self {
        let submissions =
            mempool.list_own_entries(0).filter(|it| it.candidate.payload.has_envelopes());
        let oldest_arrival_ms = submissions.map(|entry| entry.arrival_ms).min();
        let has_capacity =
            mempool.has_capacity(None, QueueKind::Transaction(TransactionKind::Envelopes));
        Self { now_ms, committed_height, oldest_arrival_ms, has_capacity }
    }
}

impl ReplicaHandle {
    /// Forwards the submission of `upload` at its `release_ms`, and returns `hold_ms` later. If `release_ms` has
    /// passed or either exceeds its limit, it returns at once without looking at the submission.
    pub async fn answer_upload(&self, mut upload: PaddedUpload) -> UploadAnswer {
        let mut answer = UploadAnswer::default();
        let Some(release_time) = self.find_release_time(&upload) else { return answer };
        let answer_time = release_time + Duration::from_millis(upload.hold_ms.into());
        sleep_until(release_time).await;

        // It is queued before the proofs of the submission are verified.
        let first_commit = self.commit_nonce(Nonce(rand::random()));
        let submission = upload.submission.take();
        let submit = async {
            let Some(submission) = submission else { return };
            answer.acceptance = self.submit_envelopes(submission).await.ok();
        };
        let settle = async {
            answer.is_settled = tokio::select! {
                biased;
                _ = self.wait_for_tip(|tip| !tip.takes_upload(&upload)) => false,
                result = self.wait_for_queued_envelopes(first_commit) => result.is_ok(),
            };
        };
        // `submit` goes first, so that `settle` finds the submission in the queue.
        let _ = timeout_at(answer_time, async { tokio::join!(biased; submit, settle) }).await;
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

    /// Returns once two blocks in a row have taken a nonce of this server, the first being `first_commit`, and
    /// the tip has every submission that its clients have queued by now. Honest leaders take those sooner than
    /// the nonces. Leaders that omit one delay all uploads that wait here, whichever of them has held it.
    async fn wait_for_queued_envelopes<T>(
        &self,
        first_commit: impl Future<Output = Result<T, Rejection>>,
    ) -> Result<(), Rejection> {
        let EnvelopeQueueState { now_ms: start_ms, has_capacity, .. } =
            self.read_envelope_queue().await?;
        has_capacity.then_some(()).ok_or(Rejection::Overloaded)?;
        first_commit.await?;
        self.send_command(Command::RepeatEnvelopes(start_ms))?;
        self.commit_nonce(Nonce(rand::random())).await?;
        loop {
            let queue = self.read_envelope_queue().await?;
            if queue.oldest_arrival_ms.is_none_or(|arrival_ms| arrival_ms > start_ms) {
                let tip = self.wait_for_tip(|tip| tip.ledger.height >= queue.committed_height);
                return tip.await.map(drop);
            }
            sleep(self.get_round_trip()).await;
        }
    }

    async fn read_envelope_queue(&self) -> Result<EnvelopeQueueState, Rejection> {
        let (reply, receiver) = oneshot::channel();
        self.send_command(Command::ReadEnvelopeQueue(reply))?;
        receiver.await.map_err(|_| Rejection::Overloaded)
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
