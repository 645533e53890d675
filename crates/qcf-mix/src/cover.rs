//! The cover that each mix of a route adds, and the room that it takes under a slot's limit.
//!
//! Nothing about one cover record is logged: a seized log would let it be subtracted.

use std::time::Duration;

use qcf_crypto::ibe::Ephemeral;
use qcf_net::retry::draw_poisson_interval;
use qcf_protocol::{
    LogId, Record, Slot,
    parameters::compute_cover_limit,
    slot::{compute_min_pass_limit, get_max_batch_count},
};
use rand::{CryptoRng, Rng, RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;

/// Returns a Poisson number of records for every mailbox of `slot`, in random order. They depend on
/// `rng` alone.
pub fn create_cover(slot: &Slot, rng: &mut impl CryptoRng) -> Vec<(LogId, Record)> {
    let create_record = |(mailbox, seed)| {
        let rng = &mut StdRng::from_seed(seed);
        let record =
            Record::create_cover(&Ephemeral::generate(rng).get_point(), slot.expiry_s, rng);
        (LogId { period: slot.period, mailbox }, record)
    };
    let inputs = draw_mailboxes(slot, rng).into_iter().map(|mailbox| (mailbox, rng.random()));
    Vec::from_iter(inputs).into_par_iter().map(create_record).collect()
}

/// Returns whether `slot` is short and its pass limit holds the cover of a second batch. An earlier
/// release accepted lower limits. Such a slot waits for its reserved envelopes.
pub(crate) fn allows_late_batch(slot: &Slot) -> bool {
    let length_ms = slot.end_ms - slot.start_ms;
    get_max_batch_count(length_ms) > 1
        && slot.pass_limit >= compute_min_pass_limit(length_ms, get_cover_limit(slot))
}

/// Returns how many envelopes the entry takes from clients.
pub(crate) fn get_envelope_limit(slot: &Slot) -> usize {
    subtract_covers(slot, 2 * (1 + usize::from(allows_late_batch(slot))))
}

/// Returns how many envelopes the exit takes from the entry, in the batch `slot` and any before it.
pub(crate) fn get_batch_limit(slot: &Slot) -> usize {
    subtract_covers(slot, 1 + usize::from(slot.is_late_batch()))
}

pub(crate) fn get_cover_limit(slot: &Slot) -> usize {
    compute_cover_limit(compute_mean_count(slot))
}

/// Returns what `cover_count` covers leave of the pass limit of `slot`.
fn subtract_covers(slot: &Slot, cover_count: usize) -> usize {
    (slot.pass_limit.min(u32::MAX.into()) as usize)
        .saturating_sub(cover_count * get_cover_limit(slot))
}

fn compute_mean_count(slot: &Slot) -> f64 {
    let length_h = (slot.end_ms - slot.start_ms) as f64 / 3_600_000.0;
    length_h * f64::from(slot.cover_per_mailbox_per_hour) * f64::from(slot.mailbox_count)
}

/// The events of a Poisson process, each in a uniform mailbox, give every mailbox an independent
/// Poisson count.
fn draw_mailboxes(slot: &Slot, rng: &mut impl Rng) -> Vec<u32> {
    let mut remaining = Duration::from_secs_f64(compute_mean_count(slot));
    let draw_event = || {
        remaining = remaining.checked_sub(draw_poisson_interval(Duration::from_secs(1), rng))?;
        Some(rng.random_range(0..slot.mailbox_count))
    };
    std::iter::from_fn(draw_event).collect()
}

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::TestNetwork;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn every_mailbox_gets_a_poisson_count_with_mean_4_in_a_default_slot() {
        let slot = TestNetwork::with_mixes(4, 3, 2, 1).network.get_slot(0).unwrap();
        let slot = Slot { end_ms: slot.start_ms + 600_000, ..slot };
        let mut rng = StdRng::seed_from_u64(1);
        let draws = Vec::from_iter((0..10_000).map(|_| draw_mailboxes(&slot, &mut rng)));
        assert!(draws.iter().all(|mailboxes| mailboxes.len() <= get_cover_limit(&slot)));
        // Mailbox 8 is the desk mailbox.
        for mailbox in 0..=8 {
            let count_records = |draw: &Vec<u32>| draw.iter().filter(|&&m| m == mailbox).count();
            let mut probability = f64::exp(-4.0);
            for count in 0..10 {
                let draw_count = draws.iter().filter(|draw| count_records(draw) == count).count();
                let error = draw_count as f64 / draws.len() as f64 - probability;
                assert!(error.abs() < 0.015, "mailbox {mailbox}, count {count}: error {error}");
                probability *= 4.0 / (count + 1) as f64;
            }
        }
    }
}
