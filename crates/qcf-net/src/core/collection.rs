//! When a sender asks for the manifests of her slot.

use std::{ops::Range, time::Duration};

use rand::{Rng, RngExt};

/// The time from a slot's end to the first request, in slot lengths: 42 to 78 s by default. That
/// leaves time for a full slot's release, and spreads its 300,000 requests. No interval is shorter
/// than this range, so repeated requests arrive no faster than the first.
const FIRST_DELAY_SLOT_FRACTIONS: Range<f64> = 0.07..0.13;
/// With short slots the first intervals are a quarter of the slot, and this at most.
const MAX_FIRST_INTERVAL_MS: u64 = 4000;
/// A later interval is one part in this many of the time since the first requests.
const LATENESS_PER_INTERVAL: u64 = 16;
const MAX_INTERVAL_MS: u64 = 3600 * 1000;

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

    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn full_slot_that_is_answered_after_53_s_is_collected_within_90_s_and_repeats_never_add_up() {
        let slot_ms = 600_000..1_200_000;
        let (mut rng, mut counts_by_second) =
            (StdRng::seed_from_u64(1), BTreeMap::<u64, u32>::new());
        for _ in 0..300_000 {
            let mut time_ms = draw_first_collection_ms(slot_ms.clone(), &mut rng);
            assert!(time_ms < slot_ms.end + 90_000, "{} ms", time_ms - slot_ms.end);
            while time_ms < slot_ms.end + 300_000 {
                *counts_by_second.entry(time_ms / 1000).or_default() += 1;
                let is_early = time_ms < slot_ms.end + 53_000;
                time_ms += get_collection_interval(slot_ms.clone(), time_ms).as_millis() as u64;
                let delay_ms = time_ms - slot_ms.end;
                assert!(!is_early || delay_ms < 90_000, "{delay_ms} ms");
            }
        }
        let peak_rate = *counts_by_second.values().max().unwrap();
        assert!(peak_rate < 9000, "{peak_rate} requests a second");
    }
}
