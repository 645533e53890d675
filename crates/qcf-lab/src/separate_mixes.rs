//! A send without a profile through the separate mixes, for `load` on a network that still has them.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use qcf_client::core::{
    Core, FreshCheckpoint, OfferError, Operation, Outcome, PendingReceipt, Refusal, SlotSearch,
    UploadError, get_collection_interval, solve_work,
};
use qcf_crypto::work::Work;
use qcf_protocol::{
    LogId, Receipt, Record,
    envelope::{Envelope, Ticket, VerifiedOffer},
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{send::FREE_WORK, trace::FREE_RECORD_DIFFICULTY};

/// A sealed record, and what collects its receipt.
pub struct SealedSend {
    pending: PendingReceipt,
    envelope: Envelope,
    slot_end: Instant,
}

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
    fn with_work(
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

    pub async fn upload(&self, operation: &Operation) -> Result<(), UploadError> {
        let slot = &self.pending.slot;
        let deadline =
            self.slot_end + Duration::from_millis(slot.get_upload_deadline_ms() - slot.end_ms);
        operation.upload_envelope(&self.envelope, deadline).await
    }

    /// Asks while the slot is unanswered, however long that takes.
    pub async fn collect_receipt(&self, core: &Core) -> Result<Receipt> {
        let slot = &self.pending.slot;
        sleep_until(self.slot_end + Duration::from_millis(self.pending.due_ms - slot.end_ms)).await;
        loop {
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
