//! Finds a slot whose entry waits for a sender's envelope. Until then nothing of the record leaves
//! the device, so a slow link, a full slot or a failing mix only leads to a later slot.

use std::time::Duration;

use qcf_crypto::{ed25519::PublicKey, work::Work};
use qcf_protocol::{
    Slot, SlotError,
    constants::OFFER_LEAD_SLOT_COUNT,
    envelope::{
        MixRejection::{Closed, DiskFull, ExitUnavailable, SlotFull, UnknownSlot},
        Ticket, VerifiedOffer,
    },
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    FreshCheckpoint, MixError, Operation, Refusal, hedge::COMMIT_DELAY,
    picker::create_retry_backoff, suspension::SuspensionWatch,
};

/// A slot must leave this many measured round trips for the offer, the reservation and their retries.
const LINK_ROUND_TRIP_COUNT: u32 = 8;
/// And this many of `Timing::round_trip` for the way from the relay to the mixes.
const BACKBONE_ROUND_TRIP_COUNT: u32 = 4;
/// Passing over a slot delays the receipt by a whole slot. So its entry is asked again for one part
/// in this many of its length, up to [`MAX_RETRY_DURATION`].
const RETRY_DURATION_DIVISOR: u32 = 20;
const MAX_RETRY_DURATION: Duration = Duration::from_secs(7);
/// Each reservation costs the work of an envelope.
const MAX_RESERVATION_COUNT: u32 = 5;
/// The entry may have taken such a reservation, and a late batch would wait 10 s for its envelope.
const UNANSWERED_RESERVATION_RETRY_COUNT: u32 = 2;

/// Why there is no offer. Nothing of the request has left the device.
#[derive(Clone, Debug, thiserror::Error)]
pub enum OfferError {
    #[error("{}", SlotError::NoMix)]
    NoMix,
    #[error("the servers have not finished generating their mixing key")]
    NoKey,
    #[error(
        "the network offers no slot that leaves the {lead:.1?} which this link and device need"
    )]
    TooSlow { lead: Duration },
    #[error("the next slot ends at {end_ms} ms, after the record's limit of {max_end_ms} ms")]
    TooLate { end_ms: u64, max_end_ms: u64 },
    #[error("no mix gave an offer within {elapsed:.0?} (last failure, for slot {slot}: {cause})")]
    Unavailable { elapsed: Duration, slot: u64, cause: Box<MixError> },
    #[error("{MAX_RESERVATION_COUNT} reservations failed (the last, for slot {slot}: {cause})")]
    NotReserved { slot: u64, cause: Box<MixError> },
}

/// The caller repeats [`Self::find_offer`], the work and [`Self::reserve_slot`] until that succeeds.
pub struct SlotSearch<'a> {
    operation: &'a Operation,
    checkpoint: Option<FreshCheckpoint>,
    /// The slot after that of the last failed reservation.
    min_number: u64,
    max_end_ms: u64,
    /// When the entry of the current slot was first asked for its offer.
    attempt_start: Instant,
    /// The total duration of the attempts that found their slot closed.
    late_duration: Duration,
    reservation_count: u32,
    /// Started with the search for the last offer.
    suspension: SuspensionWatch<'a>,
}

/// The slots whose entries gave no offer in one round, in order.
type Failures = Vec<(Slot, MixError)>;

impl<'a> SlotSearch<'a> {
    pub fn new(operation: &'a Operation) -> Self {
        Self {
            operation,
            checkpoint: None,
            min_number: 0,
            max_end_ms: u64::MAX,
            attempt_start: Instant::now(),
            late_duration: Duration::ZERO,
            reservation_count: 0,
            suspension: operation.state.suspension.start_watch(),
        }
    }

    /// Asks for no slot that ends after agreed time `max_end_ms`.
    pub fn with_max_end_ms(self, max_end_ms: u64) -> Self {
        Self { max_end_ms, ..self }
    }

    /// Returns the offer of the first slot that has one and leaves time for the work and the
    /// reservation. `estimate_work` returns the p99 duration of work of a difficulty.
    pub async fn find_offer(
        &mut self,
        estimate_work: impl Fn(u32) -> Duration,
    ) -> Result<(FreshCheckpoint, VerifiedOffer), Refusal> {
        let operation = self.operation;
        self.suspension = operation.state.suspension.start_watch();
        let mut checkpoint = self.get_checkpoint(operation.get_timeout()).await?;
        let (mut stopwatch, mut backoff) =
            (operation.start_stopwatch(), create_retry_backoff(operation));
        let (mut failures, mut last_error, mut wait_count) = (Failures::new(), None, 0);
        loop {
            let max_age = operation.get_delay(COMMIT_DELAY);
            let slots = match self.list_usable_slots(&checkpoint, &estimate_work) {
                Ok(slots) => slots,
                // The offer horizon has moved since.
                Err(OfferError::TooSlow { .. }) if checkpoint.get_age() > max_age => {
                    checkpoint = self.get_checkpoint(max_age).await?;
                    continue;
                }
                Err(error) => return Err(Refusal::NoOffer(last_error.unwrap_or(error))),
            };
            for slot in slots {
                let Some(last_start) = self.find_last_start(&checkpoint, &slot, &estimate_work)
                else {
                    continue;
                };
                if failures.iter().any(|(failed, cause)| cause.applies_to(failed, &slot)) {
                    continue;
                }
                self.attempt_start = Instant::now();
                let deadline = last_start.min(self.attempt_start + get_retry_duration(&slot));
                let cause = match self.retry_call(deadline, || operation.request_offer(&slot)).await
                {
                    Ok(offer) => return Ok((checkpoint, offer)),
                    Err(cause) => cause,
                };
                failures.push((slot, cause.clone()));
                let timeout = operation.get_timeout() + 2 * get_retry_duration(&slot);
                let (elapsed, slot) = (stopwatch.get_elapsed_time(), slot.number);
                let error = OfferError::Unavailable { elapsed, slot, cause: Box::new(cause) };
                if operation.has_expired(stopwatch, timeout)
                    && !self.has_bypass_slot(&checkpoint, &failures, &estimate_work)
                {
                    return Err(Refusal::NoOffer(error));
                }
                last_error = Some(error);
            }
            if wait_count < OFFER_LEAD_SLOT_COUNT
                && self.has_bypass_slot(&checkpoint, &failures, &estimate_work)
                && let Ok(current) = checkpoint.get_network().get_slot_at(checkpoint.get_time_ms())
            {
                // That slot lies beyond the offer horizon, which moves at the end of the current one.
                sleep_until(checkpoint.to_instant(current.end_ms)).await;
                (self.checkpoint, stopwatch) = (None, operation.start_stopwatch());
                wait_count += 1;
            } else {
                failures.clear();
                sleep(backoff.draw_delay(&mut operation.core.create_schedule_rng())).await;
            }
            checkpoint = self.get_checkpoint(operation.get_timeout()).await?;
        }
    }

    /// Returns whether the entry of `slot`, that of the last offer, waits for the envelope with
    /// `ticket`.
    pub async fn reserve_slot(
        &mut self,
        slot: &Slot,
        ticket: &Ticket,
        work: Work,
    ) -> Result<bool, Refusal> {
        let operation = self.operation;
        let request = || operation.request_reservation(slot, ticket, work);
        let deadline = Instant::now() + get_retry_duration(slot);
        let mut result = self.retry_call(deadline, request).await;
        let mut backoff = create_retry_backoff(operation);
        for _ in 0..UNANSWERED_RESERVATION_RETRY_COUNT {
            match &result {
                Err(MixError::TimedOut(_)) => {}
                Err(MixError::Transport(error)) if error.was_sent => {}
                _ => break,
            }
            sleep(backoff.draw_delay(&mut operation.core.create_schedule_rng())).await;
            result = self.retry_call(deadline, request).await;
        }
        let upload_deadline =
            self.checkpoint.as_ref().map(|it| it.to_instant(slot.get_upload_deadline_ms()));
        let cause = match result {
            Ok(()) if upload_deadline.is_some_and(|it| operation.is_late_after_suspension(it)) => {
                Closed.into()
            }
            Ok(()) => return Ok(true),
            Err(cause) => cause,
        };
        self.min_number = slot.number + 1;
        // A suspension says nothing about the network or the device's speed.
        self.reservation_count += u32::from(!self.suspension.was_suspended());
        if self.reservation_count < MAX_RESERVATION_COUNT {
            return Ok(false);
        }
        Err(Refusal::NoOffer(OfferError::NotReserved { slot: slot.number, cause: Box::new(cause) }))
    }

    /// Returns the last checkpoint, or a new one if that is older than `max_age`.
    async fn get_checkpoint(&mut self, max_age: Duration) -> Result<FreshCheckpoint, Refusal> {
        let checkpoint = match self.checkpoint.take().filter(|it| it.get_age() < max_age) {
            Some(checkpoint) => checkpoint,
            None => self.operation.get_fresh_checkpoint().await.map_err(Refusal::NeverSent)?,
        };
        Ok(self.checkpoint.insert(checkpoint).clone())
    }

    /// Returns whether one faulty mix explains `failures`, and a usable slot behind them avoids that
    /// mix. With three mixes, one is on the routes of four slots in a row.
    fn has_bypass_slot(
        &self,
        checkpoint: &FreshCheckpoint,
        failures: &Failures,
        estimate_work: impl Fn(u32) -> Duration,
    ) -> bool {
        let faults = Vec::from_iter(failures.iter().filter(|(_, cause)| !cause.is_about_slot()));
        let (Some((first, _)), Some((last, _))) = (faults.first(), failures.last()) else {
            return false;
        };
        let mut suspects = vec![first.entry, first.exit];
        suspects.retain(|mix| faults.iter().all(|(slot, cause)| cause.may_be_fault_of(mix, slot)));
        let is_bypass = |slot: Slot| {
            suspects.iter().any(|mix| ![slot.entry, slot.exit].contains(mix))
                && !failures.iter().any(|(failed, cause)| cause.applies_to(failed, &slot))
                && slot.end_ms <= self.max_end_ms
                && self.find_last_start(checkpoint, &slot, &estimate_work).is_some()
        };
        let numbers = last.number + 1..=first.number + OFFER_LEAD_SLOT_COUNT;
        numbers.filter_map(|number| checkpoint.get_network().get_slot(number).ok()).any(is_bypass)
    }

    /// Repeats `call` after a failure that may pass, but not after `deadline`.
    async fn retry_call<T, F: Future<Output = Result<T, MixError>>>(
        &mut self,
        deadline: Instant,
        call: impl Fn() -> F,
    ) -> Result<T, MixError> {
        let mut backoff = create_retry_backoff(self.operation);
        loop {
            // A new connection, as on another circuit, may take longer than the timeout of a call.
            let result = match self.operation.try_connect().await {
                Ok(()) => call().await,
                Err(kind) => Err(kind.into_unsent_error().into()),
            };
            match result {
                Ok(_) | Err(MixError::Rejected(DiskFull | SlotFull)) => return result,
                Err(MixError::Rejected(Closed)) => {
                    self.late_duration += self.attempt_start.elapsed();
                    return result;
                }
                // The relay may be saturated, or withholding the call.
                Err(MixError::TimedOut(_)) => self.operation.get_context().exclude_relay(),
                Err(_) => {}
            }
            let rng = &mut self.operation.core.create_schedule_rng();
            let retry_time = Instant::now() + backoff.draw_delay(rng);
            if retry_time > deadline {
                return result;
            }
            sleep_until(retry_time).await;
        }
    }

    /// Returns the slots from the first that ends late enough, up to the last that no change since
    /// `checkpoint` can have altered. There is one at least.
    fn list_usable_slots(
        &self,
        checkpoint: &FreshCheckpoint,
        estimate_work: &impl Fn(u32) -> Duration,
    ) -> Result<Vec<Slot>, OfferError> {
        let (network, max_end_ms) = (checkpoint.get_network(), self.max_end_ms);
        let current =
            network.get_slot_at(checkpoint.get_time_ms()).map_err(|_| OfferError::NoMix)?;
        let horizon_ms = network.get_offer_horizon_ms(checkpoint.get_time_ms());
        let mut slots =
            std::iter::successors(Some(current), |slot| network.get_slot(slot.number + 1).ok())
                .take_while(move |slot| slot.end_ms <= horizon_ms);
        let is_usable = |slot: &Slot| {
            slot.number >= self.min_number
                && self.find_last_start(checkpoint, slot, estimate_work).is_some()
        };
        match slots.find(is_usable) {
            None => Err(OfferError::TooSlow { lead: self.compute_lead(&current, estimate_work) }),
            Some(Slot { end_ms, .. }) if end_ms > max_end_ms => {
                Err(OfferError::TooLate { end_ms, max_end_ms })
            }
            first => Ok(first
                .into_iter()
                .chain(slots.filter(move |it| it.end_ms <= max_end_ms))
                .collect()),
        }
    }

    /// Returns the last time at which to ask for the offer of `slot`, unless it has passed.
    fn find_last_start(
        &self,
        checkpoint: &FreshCheckpoint,
        slot: &Slot,
        estimate_work: impl Fn(u32) -> Duration,
    ) -> Option<Instant> {
        let deadline = checkpoint.to_instant(slot.get_reservation_deadline_ms());
        deadline
            .checked_sub(self.compute_lead(slot, estimate_work))
            .filter(|time| *time >= Instant::now())
    }

    /// The measured link excludes the queues of the relay and the entry, which only a late attempt
    /// shows. A suspension or a lying entry lengthens an attempt too, so it counts for a timeout at most.
    fn compute_lead(&self, slot: &Slot, estimate_work: impl Fn(u32) -> Duration) -> Duration {
        let link_time = LINK_ROUND_TRIP_COUNT
            * self.operation.get_context().get_meter().get_round_trip()
            + BACKBONE_ROUND_TRIP_COUNT * self.operation.get_timing().round_trip;
        link_time.max(self.late_duration.min(self.operation.get_timeout()))
            + estimate_work(slot.record_difficulty)
    }
}

impl MixError {
    /// Returns whether working mixes give this answer for some slots.
    fn is_about_slot(&self) -> bool {
        matches!(self, Self::Rejected(Closed | SlotFull | UnknownSlot))
    }

    /// Returns whether a fault of `mix` would explain this failure of an offer for `slot`.
    fn may_be_fault_of(&self, mix: &PublicKey, slot: &Slot) -> bool {
        let is_exit_suspect = matches!(self, Self::Rejected(ExitUnavailable));
        !self.is_link_failure() && (*mix == slot.entry || (is_exit_suspect && *mix == slot.exit))
    }

    /// Returns whether this failure of an offer for `failed` would repeat for `other`.
    fn applies_to(&self, failed: &Slot, other: &Slot) -> bool {
        match self {
            Self::Rejected(Closed | SlotFull) => false,
            Self::Rejected(ExitUnavailable) => {
                (failed.entry, failed.exit) == (other.entry, other.exit)
            }
            error => error.is_link_failure() || failed.entry == other.entry,
        }
    }
}

fn get_retry_duration(slot: &Slot) -> Duration {
    (Duration::from_millis(slot.end_ms - slot.start_ms) / RETRY_DURATION_DIVISOR)
        .min(MAX_RETRY_DURATION)
}
