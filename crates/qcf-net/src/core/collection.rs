//! When a sender asks for her receipt, and what the answer means. The times follow from the slot
//! alone, and no answer is opened while a connection is.

use std::{ops::Range, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Schedule, Slot,
    constants::{ANSWER_LIFETIME_MS, ANSWER_TRANSFER_DURATION_MS},
    envelope::{AnswerKey, Ticket},
};
use rand::{Rng, RngExt};

use super::{Collection, Core, Outcome, Traffic, UnknownCause};
use crate::blocking::run_blocking;

/// The time from a slot's end to the first request, in slot lengths: 42 to 78 s by default. That
/// leaves time for a full slot's release, and spreads its 300,000 requests. No interval is shorter
/// than this range, so repeated requests arrive no faster than the first.
const FIRST_DELAY_SLOT_FRACTIONS: Range<f64> = 0.07..0.13;
/// With short slots the first intervals are a quarter of the slot, and this at most.
const MAX_FIRST_INTERVAL_MS: u64 = 4000;
/// A later interval is one part in this many of the time since the first requests.
const LATENESS_PER_INTERVAL: u64 = 16;
const MAX_INTERVAL_MS: u64 = 3600 * 1000;

/// What a sender keeps to collect the receipt of one envelope.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PendingReceipt {
    pub slot: Slot,
    /// The agreed time of the first request for it, in Unix milliseconds.
    pub due_ms: u64,
    ticket: Ticket,
    answer_key: AnswerKey,
}

impl PendingReceipt {
    pub fn new(slot: Slot, ticket: Ticket, answer_key: AnswerKey, rng: &mut impl Rng) -> Self {
        Self {
            slot,
            due_ms: draw_first_collection_ms(slot.start_ms..slot.end_ms, rng),
            ticket,
            answer_key,
        }
    }

    /// Returns whether an honest entry has the slot's answers by agreed time `time_ms`, or never will.
    pub fn is_overdue(&self, schedule: &Schedule, time_ms: u64) -> bool {
        time_ms > self.slot.get_release_deadline_ms(schedule) + ANSWER_TRANSFER_DURATION_MS
    }
}

impl Core {
    /// Asks once, on a connection of its own. `time_ms` is an agreed time that has passed.
    ///
    /// The outcome is [`Outcome::Unknown`] only for reasons that apply to the whole slot, so asking
    /// again shows nothing about this record. It is never refused, because a mix may lie.
    pub async fn collect_receipt(
        &self,
        pending: &PendingReceipt,
        time_ms: u64,
    ) -> (Outcome, Traffic) {
        self.collect_receipt_with_guard(pending, time_ms, ()).await
    }

    /// Like [`Self::collect_receipt`]. It drops `guard` with the connection, so whatever waits for
    /// that does not show how long the answer takes to open.
    pub async fn collect_receipt_with_guard<G>(
        &self,
        pending: &PendingReceipt,
        time_ms: u64,
        guard: G,
    ) -> (Outcome, Traffic) {
        let (operation, slot) = (self.start_operation(), &pending.slot);
        let collection = operation.collect_answer(slot.number, &pending.ticket).await;
        let traffic = operation.get_traffic();
        drop((operation, guard));
        let outcome = match collection {
            Ok(Collection::Answer(answer)) => {
                let (answer_key, core) = (pending.answer_key.clone(), self.clone());
                // On another thread, since this one may be the one that closes the connection.
                let receipt = run_blocking(move || {
                    let (proof, network) = (answer_key.open(&answer).ok()??, core.get_network());
                    let checkpoint =
                        core.0.answer_certificates.verify(&network, &proof.checkpoint).ok()?;
                    proof.verify_under(&network, checkpoint).ok()
                });
                receipt.await.map_or(Outcome::Unresolvable, |it| Outcome::Saved(Box::new(it)))
            }
            Ok(Collection::Pending)
                if !pending.is_overdue(self.get_network().get_schedule(), time_ms) =>
            {
                Outcome::Unknown(UnknownCause::SlotUnanswered)
            }
            Err(error) if time_ms <= slot.end_ms + ANSWER_LIFETIME_MS => {
                Outcome::Unknown(UnknownCause::Collection(error))
            }
            Ok(Collection::Pending | Collection::Absent) | Err(_) => Outcome::Unresolvable,
        };
        (outcome, traffic)
    }
}

/// Returns the agreed time at which to ask first for a receipt of the slot that spans `slot_ms`.
pub fn draw_first_collection_ms(slot_ms: Range<u64>, rng: &mut impl Rng) -> u64 {
    add_slot_fraction(&slot_ms, rng.random_range(FIRST_DELAY_SLOT_FRACTIONS))
}

/// Returns how long to wait after a request at agreed time `time_ms` has left that slot unanswered.
pub fn get_collection_interval(slot_ms: Range<u64>, time_ms: u64) -> Duration {
    let Range { start, end } = FIRST_DELAY_SLOT_FRACTIONS;
    let [start_ms, end_ms] = [start, end].map(|fraction| add_slot_fraction(&slot_ms, fraction));
    let first_interval_ms =
        ((slot_ms.end - slot_ms.start) / 4).min(MAX_FIRST_INTERVAL_MS).max(end_ms - start_ms);
    let lateness_ms = time_ms.saturating_sub(end_ms);
    Duration::from_millis(
        (lateness_ms / LATENESS_PER_INTERVAL).max(first_interval_ms).min(MAX_INTERVAL_MS),
    )
}

/// Returns the agreed time that lies `fraction` slot lengths after the end of `slot_ms`.
fn add_slot_fraction(slot_ms: &Range<u64>, fraction: f64) -> u64 {
    slot_ms.end + ((slot_ms.end - slot_ms.start) as f64 * fraction) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use qcf_protocol::testing::TestNetwork;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn full_slot_that_is_answered_after_53_s_is_collected_within_90_s_and_repeats_never_add_up() {
        let slot = TestNetwork::with_mixes(4, 0, 4, 1).network.get_slot(1).unwrap();
        let slot = Slot { end_ms: slot.start_ms + 600_000, ..slot };
        let (mut rng, mut counts_by_second) =
            (StdRng::seed_from_u64(1), BTreeMap::<u64, u32>::new());
        for _ in 0..300_000 {
            let mut time_ms = draw_first_collection_ms(slot.start_ms..slot.end_ms, &mut rng);
            assert!(time_ms < slot.end_ms + 90_000, "{} ms", time_ms - slot.end_ms);
            while time_ms < slot.end_ms + 300_000 {
                *counts_by_second.entry(time_ms / 1000).or_default() += 1;
                let is_early = time_ms < slot.end_ms + 53_000;
                time_ms +=
                    get_collection_interval(slot.start_ms..slot.end_ms, time_ms).as_millis() as u64;
                let delay_ms = time_ms - slot.end_ms;
                assert!(!is_early || delay_ms < 90_000, "{delay_ms} ms");
            }
        }
        let peak_rate = *counts_by_second.values().max().unwrap();
        assert!(peak_rate < 9000, "{peak_rate} requests a second");
    }
}
