//! P6: with f faulty servers at most, a batch finishes within the timeouts of its turns.

use std::collections::BTreeMap;

use anyhow::anyhow;
use qcf_protocol::mixing::get_threshold;

use super::{
    evidence::{Evidence, Line},
    verdict::Findings,
};
use crate::{history::SendEntry, replay::convert_ms_to_us};

/// docs/reference/mixing.md, "Turns": the expected duration of a hop.
const STEP_ROUND_TRIPS: u64 = 10;
const ROW_MS: u64 = 1;
/// The timeout of a turn, in expected durations, while hops take as long as expected.
const HONEST_TURN_FACTOR: u64 = 3;
/// The longest timeout, to which slow authors can raise it.
const FAULTY_TURN_FACTOR: u64 = 12;

/// Limits the time from each slot's end to the receipts of its accepted sends, including the wait behind
/// earlier batches. The time counts while service is expected, and after the trace's holds.
pub fn check_delivery_times(evidence: &Evidence, round_trip_ms: u64, findings: &mut Findings) {
    let mut sends_by_slot = BTreeMap::<u64, Vec<_>>::new();
    for line in evidence.sends.iter().filter(|line| !line.entry.call.is_setup) {
        if let Some(upload) = line.entry.get_upload().filter(|upload| upload.is_acknowledged) {
            sends_by_slot.entry(upload.slot).or_default().push(line);
        }
    }
    let windows = Vec::from_iter(evidence.timeline.list_service_windows());
    // A batch waits for all earlier ones, so the largest so far sets its limit.
    let mut max_row_count = 0;
    for (slot, sends) in sends_by_slot {
        let cover_count = evidence.network.get_mixing_slot(slot).map_or(0, |it| it.cover_count);
        max_row_count = max_row_count.max(u64::from(cover_count) + sends.len() as u64);
        let limit_ms = compute_limit_ms(evidence.run.trace.nodes, round_trip_ms, max_row_count);
        let measure_wait_us = |Line { entry, .. }: &&Line<SendEntry>| {
            let end_us = entry.call.end_us;
            let start_us = entry.get_due_us()?.max(find_hold_end_us(evidence, end_us));
            let waits_us = (windows.iter())
                .map(|window| end_us.min(window.end).saturating_sub(start_us.max(window.start)));
            waits_us.max()
        };
        let wait_us = sends.iter().filter_map(measure_wait_us).max().unwrap_or(0);
        if wait_us > convert_ms_to_us(limit_ms) {
            findings.add_result(Err(anyhow!(
                "the delivery of slot {slot} took {} ms, and the limit is {limit_ms} ms",
                wait_us / 1000
            )));
        }
    }
}

/// Allows one timeout for each of the f + 1 hops and for the slices, and the longest timeout for each of f
/// faulty servers.
fn compute_limit_ms(server_count: usize, round_trip_ms: u64, row_count: u64) -> u64 {
    let hop_count = get_threshold(server_count) as u64;
    let factor = (hop_count + 1) * HONEST_TURN_FACTOR + (hop_count - 1) * FAULTY_TURN_FACTOR;
    factor * (STEP_ROUND_TRIPS * round_trip_ms + ROW_MS * row_count)
}

/// Returns the latest end of a hold that began before `time_us`.
fn find_hold_end_us(evidence: &Evidence, time_us: i64) -> i64 {
    (evidence.run.trace.holds.iter())
        .filter(|hold| convert_ms_to_us(hold.from_ms.unwrap_or(0)) < time_us)
        .map(|hold| convert_ms_to_us(hold.until_ms))
        .fold(i64::MIN, i64::max)
}
