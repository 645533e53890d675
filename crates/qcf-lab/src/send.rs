//! A send through the mixes without a profile, by the client's own calls and schedule.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use qcf_client::core::{
    Core, FreshCheckpoint, OfferError, Operation, Outcome, PendingReceipt, Refusal, SlotSearch,
    UploadError, draw_first_collection_ms, get_collection_interval, solve_work,
};
use qcf_crypto::{
    ibe::{Ephemeral, G1Bytes},
    work::Work,
};
use qcf_protocol::{
    LogId, Receipt, Record, Slot, SlotSettings,
    constants::UPLOAD_GRACE_MS,
    envelope::{Envelope, Ticket, VerifiedOffer},
};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, sleep_until};

use crate::trace::FREE_RECORD_DIFFICULTY;

/// A real sender brings her own cores. Byzantine servers get the work of many.
pub const FREE_SETTINGS: SlotSettings =
    SlotSettings { record_difficulty: FREE_RECORD_DIFFICULTY, ..SlotSettings::LOCAL };
pub const FREE_WORK: Work = Work([0, 1, 2, 3]);
const POINT_COUNT: usize = 256;

/// A sealed record, and what collects its receipt.
pub struct SealedSend {
    pending: PendingReceipt,
    envelope: Envelope,
    slot_end: Instant,
}

/// Valid ephemeral points, for records that cost the servers and the phones as much as real ones,
/// and the lab almost nothing. A phone pairs each record's point, whether or not it repeats.
pub struct CoverPool(Vec<G1Bytes>);

/// A slot whose entry waits for the envelope with `ticket`.
pub struct ReservedSlot {
    checkpoint: FreshCheckpoint,
    pub offer: VerifiedOffer,
    ticket: Ticket,
    work: Work,
}

/// The first steps of a send.
pub async fn reserve_slot(operation: &Operation) -> Result<ReservedSlot> {
    let mut search = SlotSearch::new(operation);
    loop {
        let (checkpoint, offer) =
            search.find_offer(|_| Duration::ZERO).await.map_err(summarize_refusal)?;
        let (slot, ticket) = (offer.get_slot(), Ticket::generate(&mut rand::rng()));
        let work = match slot.record_difficulty {
            FREE_RECORD_DIFFICULTY => Some(FREE_WORK),
            difficulty => solve_work(offer.compute_challenge(&ticket), difficulty).await,
        };
        let work = work.context("the puzzle has no solution")?;
        if search.reserve_slot(slot, &ticket, work).await.map_err(summarize_refusal)? {
            return Ok(ReservedSlot { checkpoint, offer, ticket, work });
        }
    }
}

/// For a flooder, who uploads without reservations.
pub async fn get_offer(operation: &Operation) -> Result<(FreshCheckpoint, VerifiedOffer)> {
    Ok(SlotSearch::new(operation).find_offer(|_| Duration::ZERO).await?)
}

/// The text names no server or slot, so that reports can count equal ones.
fn summarize_refusal(refusal: Refusal) -> anyhow::Error {
    match refusal {
        Refusal::NeverSent(error) => anyhow!("no server gave {}", error.subject),
        Refusal::NoOffer(OfferError::NotReserved { .. }) => {
            anyhow!(refusal).context("no mix took a reservation")
        }
        _ => anyhow!(refusal).context("no mix gave an offer"),
    }
}

impl ReservedSlot {
    pub fn seal_record(self, record: (LogId, Record)) -> SealedSend {
        SealedSend::with_work(&self.checkpoint, &self.offer, record, self.ticket, self.work)
    }
}

impl SealedSend {
    /// For a network with [`FREE_SETTINGS`].
    pub fn new(
        checkpoint: &FreshCheckpoint,
        offer: &VerifiedOffer,
        record: (LogId, Record),
    ) -> Self {
        Self::with_work(checkpoint, offer, record, Ticket::generate(&mut rand::rng()), FREE_WORK)
    }

    pub fn with_work(
        checkpoint: &FreshCheckpoint,
        offer: &VerifiedOffer,
        (log, record): (LogId, Record),
        ticket: Ticket,
        work: Work,
    ) -> Self {
        let (slot, (envelope, key)) =
            (*offer.get_slot(), offer.seal(&ticket, work, log, &record, &mut rand::rng()));
        let pending = PendingReceipt::new(slot, ticket, key, &mut rand::rng());
        Self { pending, envelope, slot_end: checkpoint.to_instant(slot.end_ms) }
    }

    /// Makes this send collect its receipt as if its slot had the default length.
    pub fn use_default_schedule(&mut self) {
        let slot = &mut self.pending.slot;
        slot.start_ms = slot.end_ms - u64::from(SlotSettings::DEFAULT.slot_s) * 1000;
        self.pending.due_ms =
            draw_first_collection_ms(slot.start_ms..slot.end_ms, &mut rand::rng());
    }

    pub async fn upload(&self, operation: &Operation) -> Result<(), UploadError> {
        let slot = &self.pending.slot;
        let deadline =
            self.slot_end + Duration::from_millis(slot.get_upload_deadline_ms() - slot.end_ms);
        operation.upload_envelope(&self.envelope, deadline).await
    }

    /// Returns when a sender stops waiting, and reports an unknown outcome.
    pub fn get_deadline(&self, core: &Core) -> Instant {
        let slot_length_ms = self.pending.slot.end_ms - self.pending.slot.start_ms;
        self.slot_end
            + Duration::from_millis(UPLOAD_GRACE_MS + slot_length_ms / 4)
            + core.get_timing().timeout
    }

    /// Asks while the slot is unanswered, however long that takes. `count_call` runs before each call.
    pub async fn collect_receipt(
        &self,
        core: &Core,
        mut count_call: impl FnMut(),
    ) -> Result<Receipt> {
        let slot = &self.pending.slot;
        sleep_until(self.slot_end + Duration::from_millis(self.pending.due_ms - slot.end_ms)).await;
        loop {
            count_call();
            let now_ms = slot.end_ms + self.slot_end.elapsed().as_millis() as u64;
            // Boxed, because a whole slot's sends wait in this function at once.
            match Box::pin(core.collect_receipt(&self.pending, now_ms)).await.0 {
                Outcome::Saved(receipt) => return Ok(*receipt),
                Outcome::Unknown(_) => {
                    sleep(get_collection_interval(slot.start_ms..slot.end_ms, now_ms)).await
                }
                _ => bail!("the mixes returned no valid receipt"),
            }
        }
    }
}

impl CoverPool {
    pub fn generate() -> Self {
        Self((0..POINT_COUNT).map(|_| Ephemeral::generate(&mut rand::rng()).get_point()).collect())
    }

    pub fn create_record(&self, slot: &Slot, mailbox: u32) -> (LogId, Record) {
        let rng = &mut rand::rng();
        let point = self.0.choose(rng).expect("the pool is not empty");
        (LogId { period: slot.period, mailbox }, Record::create_cover(point, slot.expiry_s, rng))
    }
}
