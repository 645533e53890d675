//! The work for an envelope, and the choice of its slot. Nothing of the record leaves the device here.

use std::time::Duration;

use qcf_crypto::work::Work;
use qcf_protocol::{
    LogId, Record,
    mixing::{
        BEACON_INTERVAL_MS, EnvelopeContent, MixingSlot, SealingSecret, SentEnvelope, SlotKey,
        WORK_LIFETIME_MS, WorkBeacon,
    },
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    FreshCheckpoint, OfferError, Operation, Refusal, WorkState, envelope_upload::FreshTerms,
    mix::MIN_PREPARATION_TIME, picker::create_retry_backoff, resume_work,
};

/// The terms that one preparation takes, the waits for a first key aside.
const MAX_TERMS_COUNT: usize = 5;
/// Work is done again unless it stays valid for this long, in which an upload can be repeated.
const MIN_REMAINING_WORK_LIFETIME_MS: u64 = WORK_LIFETIME_MS / 2;

/// A slot that is open for long enough, with the work for one envelope of it.
pub struct EnvelopePlan {
    checkpoint: FreshCheckpoint,
    slot_key: SlotKey,
    work: EnvelopeWork,
    /// When [`Self::seal`] returns.
    end_time: Instant,
}

struct EnvelopeWork {
    secret: SealingSecret,
    beacon: WorkBeacon,
    difficulty: u32,
    work: Work,
}

impl Operation {
    /// Gets the terms, does the work, and selects a slot that ends by agreed time `max_end_ms`. The
    /// caller needs `get_delay(slot)` between [`EnvelopePlan::seal`] and the upload. `on_progress` gets
    /// the percentage of the work.
    pub async fn plan_envelope(
        &self,
        max_end_ms: u64,
        get_delay: impl Fn(&MixingSlot) -> Duration,
        on_progress: impl Fn(u8),
    ) -> Result<EnvelopePlan, Refusal> {
        let (mut stored_work, mut lead) = (None::<EnvelopeWork>, Duration::ZERO);
        for _ in 0..MAX_TERMS_COUNT {
            let (terms, start) = (self.wait_for_keys().await?, Instant::now());
            let Some(first) = terms.select_slot(self, start).map(|it| it.slot) else {
                lead = terms.compute_lead(self, Duration::ZERO);
                continue;
            };
            check_slot_end(&first, max_end_ms)?;
            let work = match stored_work.take().filter(|it| it.is_valid(&terms, &first)) {
                Some(work) => work,
                None => EnvelopeWork::solve(&terms, &first, &on_progress).await,
            };
            // The work shows how many evaluations it took, so an exact duration would give the device's
            // speed. The time to create a record differs between requests and replies.
            let padded_ms = (start.elapsed() + MIN_PREPARATION_TIME).as_millis() as u64;
            let end_time = match self.was_suspended() {
                true => Instant::now() + 2 * MIN_PREPARATION_TIME,
                false => start + Duration::from_millis(padded_ms.next_power_of_two()),
            };
            match terms.select_slot(self, end_time + get_delay(&first)) {
                Some(slot_key) if work.is_valid(&terms, &slot_key.slot) => {
                    check_slot_end(&slot_key.slot, max_end_ms)?;
                    return Ok(EnvelopePlan {
                        checkpoint: terms.checkpoint,
                        slot_key,
                        work,
                        end_time,
                    });
                }
                _ => (stored_work, lead) = (Some(work), end_time - start),
            }
            sleep_until(end_time).await;
        }
        Err(Refusal::NoOffer(OfferError::TooSlow { lead }))
    }

    /// Returns terms with a key. The first one of a network, or of a roster, takes a few seconds.
    async fn wait_for_keys(&self) -> Result<FreshTerms, Refusal> {
        let (stopwatch, mut backoff) = (self.start_stopwatch(), create_retry_backoff(self));
        loop {
            let terms = self.get_send_terms().await.map_err(Refusal::NeverSent)?;
            if terms.has_key() {
                return Ok(terms);
            } else if self.has_expired(stopwatch, self.get_timeout()) {
                return Err(Refusal::NoOffer(OfferError::NoKey));
            }
            sleep(backoff.draw_delay(&mut self.core.create_schedule_rng())).await;
        }
    }
}

impl EnvelopePlan {
    pub fn get_checkpoint(&self) -> &FreshCheckpoint {
        &self.checkpoint
    }

    pub fn get_slot(&self) -> &MixingSlot {
        &self.slot_key.slot
    }

    /// Seals `record`, which has the slot's period and expiry, and has been in no other envelope.
    pub async fn seal(self, log: LogId, record: Record) -> (FreshCheckpoint, SentEnvelope) {
        let Self { checkpoint, slot_key, work, end_time } = self;
        let EnvelopeWork { secret, beacon, work, .. } = work;
        let content = EnvelopeContent { slot_key, secret, work, mailbox: log.mailbox, record };
        let envelope =
            SentEnvelope::seal(checkpoint.get_network(), beacon.number, content, &mut rand::rng());
        sleep_until(end_time).await;
        (
            checkpoint,
            envelope.expect("the record is of the slot, and a quorum has agreed on the key"),
        )
    }
}

impl EnvelopeWork {
    async fn solve(terms: &FreshTerms, slot: &MixingSlot, on_progress: impl Fn(u8)) -> Self {
        let secret = SealingSecret::generate(&mut rand::rng());
        let (beacon, difficulty) = (terms.get_beacon(), slot.record_difficulty);
        let challenge = beacon.compute_challenge(&secret.get_point());
        let report_state = |state: &WorkState| on_progress(state.estimate_percent(difficulty));
        let work = resume_work(challenge, difficulty, WorkState::default(), report_state).await;
        Self { secret, beacon, difficulty, work: work.expect("a valid difficulty has a solution") }
    }

    fn is_valid(&self, terms: &FreshTerms, slot: &MixingSlot) -> bool {
        let expiry_ms = u64::from(self.beacon.number) * BEACON_INTERVAL_MS + WORK_LIFETIME_MS;
        self.difficulty == slot.record_difficulty
            && terms.checkpoint.estimate_time_ms() + MIN_REMAINING_WORK_LIFETIME_MS < expiry_ms
    }
}

fn check_slot_end(slot: &MixingSlot, max_end_ms: u64) -> Result<(), Refusal> {
    match slot.end_ms <= max_end_ms {
        true => Ok(()),
        false => Err(Refusal::NoOffer(OfferError::TooLate { end_ms: slot.end_ms, max_end_ms })),
    }
}
