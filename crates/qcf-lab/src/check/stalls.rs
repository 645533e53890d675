//! P6: with f faulty servers at most, sends and registrations never stall for long.

use std::ops::Range;

use anyhow::anyhow;

use super::{
    availability::overlaps_mix_fault,
    evidence::{Evidence, Line},
    verdict::Findings,
};
use crate::{
    history::{Call, SendOutcome},
    report::latency::{Span, list_gaps_us},
};

/// The promise is 3 s at the reference round trip.
const MAX_STALL_ROUND_TRIPS: u64 = 30;
const MIN_ROUND_TRIP_MS: u64 = 100;
/// With fewer operations pending, a gap may be the latency of single clients, whose work, mail and
/// retries the promise does not limit.
const MIN_OPERATION_COUNT: usize = 10;

pub fn check_stalls(evidence: &Evidence, findings: &mut Findings) {
    let first_fault_us = evidence.faults.iter().map(|line| line.entry.applied_us).min();
    let Some(first_fault_us) = first_fault_us.filter(|_| evidence.run.trace.ramp.is_none()) else {
        return;
    };
    // Both steps of a send are measured, and the wait for its slot's end between them is not.
    let sends = (evidence.sends.iter().map(|line| &line.entry))
        .filter(|send| !send.call.is_setup && !overlaps_mix_fault(evidence, &send.call));
    let uploads = sends.clone().filter_map(|send| match send.get_upload() {
        Some(upload) => {
            Some(Span { end_us: upload.end_us, ..create_span(&send.call, upload.is_acknowledged) })
        }
        None => send.submission.is_none().then(|| create_span(&send.call, false)),
    });
    // After a longer slot, clients spread their first requests for receipts over a long time.
    let receipts =
        sends.filter(|_| evidence.run.trace.slot_s.is_none_or(|slot_s| slot_s == 1)).map(|send| {
            let span = create_span(&send.call, send.outcome == SendOutcome::Saved);
            Span { start_us: send.get_due_us().unwrap_or(span.start_us), ..span }
        });
    let registrations = (evidence.registrations.iter().filter(|line| !line.entry.call.is_setup))
        .map(|Line { entry, .. }| create_span(&entry.call, entry.credential.is_some()));
    let limit_ms = evidence.run.added_round_trip_ms.max(MIN_ROUND_TRIP_MS) * MAX_STALL_ROUND_TRIPS;
    let meter = StallMeter { commits_us: &evidence.commits_us, limit_us: limit_ms as i64 * 1000 };
    for (kind, spans) in [
        ("uploads", Vec::from_iter(uploads)),
        ("sends", receipts.collect()),
        ("registrations", registrations.collect()),
    ] {
        for window in evidence.timeline.list_service_windows() {
            let Some(stall) = meter.find_longest_stall(&spans, window, first_fault_us) else {
                continue;
            };
            let (stall_ms, start_ms) = ((stall.end - stall.start) / 1000, stall.start / 1000);
            let text = format!("{kind} stalled for {stall_ms} ms from {start_ms} ms");
            if stall.end - stall.start > meter.limit_us {
                findings.add_result(Err(anyhow!("{text}, and the limit is {limit_ms} ms")));
            } else {
                findings.add_result(Ok(()));
                findings.notes.push(text);
            }
        }
    }
}

struct StallMeter<'a> {
    commits_us: &'a [i64],
    limit_us: i64,
}

impl StallMeter<'_> {
    /// Returns the longest time after `first_fault_us` in which operations that began in `window`
    /// were pending and none succeeded, or `None` if `window` could not show a stall.
    fn find_longest_stall(
        &self,
        spans: &[Span],
        window: Range<i64>,
        first_fault_us: i64,
    ) -> Option<Range<i64>> {
        // An operation that began earlier may fail, so only its success counts.
        let restrict = |span: &Span| match window.contains(&span.start_us) {
            true => Some(*span),
            false => span.is_success.then_some(Span { start_us: span.end_us, ..*span }),
        };
        let spans: Vec<_> = spans.iter().filter_map(restrict).collect();
        let times = window.start.max(first_fault_us)..window.end;
        let min_count = if self.commits_us.is_empty() { MIN_OPERATION_COUNT } else { 1 };
        if times.end.saturating_sub(times.start) <= self.limit_us
            || count_pending(&spans, &times) < min_count
        {
            return None;
        }
        let clip = |gap: Range<i64>| gap.start.max(times.start)..gap.end.min(times.end);
        let gaps = list_gaps_us(&spans).into_iter().map(clip).filter(|gap| !gap.is_empty());
        let is_stall = |gap: &Range<i64>| {
            gap.end - gap.start <= self.limit_us
                || count_pending(&spans, gap) >= MIN_OPERATION_COUNT
                || self.has_stalled_chain(gap)
        };
        gaps.filter(is_stall).max_by_key(|gap| gap.end - gap.start)
    }

    /// Returns whether no server committed a block for longer than the limit within `gap`.
    fn has_stalled_chain(&self, gap: &Range<i64>) -> bool {
        let commits_us = self.commits_us.iter().copied().filter(|time_us| gap.contains(time_us));
        let times_us = Vec::from_iter([gap.start].into_iter().chain(commits_us).chain([gap.end]));
        !self.commits_us.is_empty()
            && times_us.array_windows().any(|[earlier, later]| later - earlier > self.limit_us)
    }
}

fn create_span(call: &Call, is_success: bool) -> Span {
    Span { start_us: call.start_us, end_us: call.end_us, is_success }
}

fn count_pending(spans: &[Span], times: &Range<i64>) -> usize {
    spans.iter().filter(|span| span.start_us < span.end_us && span.overlaps(times)).count()
}
