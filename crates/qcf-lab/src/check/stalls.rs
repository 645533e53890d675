//! P6: with f faulty servers at most, sends and registrations never stall for long.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Result, ensure};

use super::{
    availability::get_collection_delay_us,
    delivery_times::check_delivery_times,
    evidence::{Evidence, Line},
    verdict::Findings,
};
use crate::{
    history::{Call, SendEntry, SendOutcome},
    replay::convert_ms_to_us,
    report::latency::{Span, list_gaps_us},
};

/// The promise is 3 s at the reference round trip.
const MAX_STALL_ROUND_TRIPS: u64 = 30;
const MIN_ROUND_TRIP_MS: u64 = 100;
/// With fewer operations pending, a gap may be the latency of single clients, which must first get
/// past the silent servers that they have asked.
const MIN_OPERATION_COUNT: usize = 10;
/// The multiple of the limit for such a gap, and for one slot, whose exit is a single client.
const SINGLE_CLIENT_LIMIT_FACTOR: i64 = 2;
/// docs/users/client.md: the timeout of the search for an offer, in which it passes over a stopped mix.
const OFFER_TIMEOUT_US: i64 = 12_000_000;
/// In release 0.3, it also asks again for a twentieth of each of two slots, and this long at most.
const MAX_OFFER_RETRY_US: i64 = 7_000_000;

pub fn check_stalls(evidence: &Evidence, findings: &mut Findings) {
    if evidence.run.trace.ramp.is_some() {
        return;
    }
    let round_trip_ms = evidence.run.added_round_trip_ms.max(MIN_ROUND_TRIP_MS);
    if evidence.run.has_server_mixing() {
        check_delivery_times(evidence, round_trip_ms, findings);
    }
    // A send is pending until its acceptance. With separate mixes both of its steps are measured, and the
    // wait for its slot's end between them is not.
    let sends = evidence.sends.iter().map(|line| &line.entry).filter(|send| !send.call.is_setup);
    let uploads = sends.clone().filter_map(|send| create_upload_span(evidence, send));
    let mut receipts_by_slot = BTreeMap::<_, Vec<_>>::new();
    let has_second_step = |send: &&SendEntry| {
        !evidence.run.has_server_mixing()
            || send.get_upload().is_none() && send.submission.is_some()
    };
    for send in sends.filter(has_second_step) {
        let slot = send.get_upload().filter(|it| it.is_acknowledged).map(|upload| upload.slot);
        receipts_by_slot.entry(slot).or_default().push(create_receipt_span(evidence, send));
    }
    let registrations = (evidence.registrations.iter().filter(|line| !line.entry.call.is_setup))
        .map(|Line { entry, .. }| create_span(&entry.call, entry.credential.is_some()));
    let limit_us = convert_ms_to_us(round_trip_ms * MAX_STALL_ROUND_TRIPS);
    let single_client_limit_us = SINGLE_CLIENT_LIMIT_FACTOR * limit_us;
    let meter = StallMeter { commits_us: &evidence.commits_us, limit_us, single_client_limit_us };
    let first_fault_us = (evidence.faults.iter().map(|line| line.entry.applied_us))
        .chain(evidence.run.mix_faults_ms.iter().map(|fault| convert_ms_to_us(fault.start)))
        .min();
    for (kind, spans) in [
        ("uploads", Vec::from_iter(uploads)),
        ("sends", receipts_by_slot.values().flatten().copied().collect()),
        ("registrations", registrations.collect()),
    ] {
        for window in evidence.timeline.list_service_windows() {
            if let Err(error) = meter.check_window(kind, &spans, window.clone()) {
                findings.add_result(Err(error));
            // Only operations after a fault exercise the promise.
            } else if let Some(stall) =
                first_fault_us.and_then(|from_us| meter.find_longest_stall(&spans, window, from_us))
            {
                findings.add_result(Ok(()));
                findings.notes.push(describe_stall(kind, &stall));
            }
        }
    }
    // Later slots can overtake a stalled one, and their receipts would hide it.
    let meter = StallMeter { limit_us: single_client_limit_us, ..meter };
    for (slot, spans) in receipts_by_slot.iter().filter_map(|(slot, spans)| slot.zip(Some(spans))) {
        for window in evidence.timeline.list_service_windows() {
            if let Err(error) = meter.check_window(&format!("slot {slot}"), spans, window) {
                findings.add_result(Err(error));
            }
        }
    }
}

/// Returns the first step of `send`, from when no stopped mix explains its wait.
fn create_upload_span(evidence: &Evidence, send: &SendEntry) -> Option<Span> {
    let mut span = match send.get_upload() {
        Some(upload) => {
            Span { end_us: upload.end_us, ..create_span(&send.call, upload.is_acknowledged) }
        }
        None => send.submission.is_none().then(|| create_span(&send.call, false))?,
    };
    let (mixes, times) = (&evidence.mix_timeline, span.start_us..span.end_us);
    if mixes.has_two_stopped_mixes(&times) {
        span = postpone_span(span, Some(span.end_us));
    } else if mixes.has_stopped_mix(&times) {
        let slot_us = i64::from(evidence.run.trace.get_slot_settings().slot_s) * 1_000_000;
        let search_us = OFFER_TIMEOUT_US + 2 * (slot_us / 20).min(MAX_OFFER_RETRY_US);
        span = postpone_span(span, Some(span.start_us + search_us));
    }
    let slot = evidence.find_slot(send);
    Some(postpone_span(span, slot.and_then(|slot| mixes.find_recovery_us(&[slot.entry], &times))))
}

/// Returns the second step of `send`, from when neither the sender's schedule nor a stopped mix of
/// its route explains its wait.
fn create_receipt_span(evidence: &Evidence, send: &SendEntry) -> Span {
    let span = create_span(&send.call, send.outcome == SendOutcome::Saved);
    let Some(slot_end_us) = send.get_due_us() else {
        return create_upload_span(evidence, send).unwrap_or(span);
    };
    let recovery_us = evidence.find_slot(send).and_then(|slot| {
        let (route, times) = ([slot.entry, slot.exit], slot_end_us..span.end_us);
        let recovery_us = evidence.mix_timeline.find_recovery_us(&route, &times)?;
        // A restarted entry keeps its late batch open until the deadline of uploads.
        let is_late = send.get_upload()?.end_us >= slot_end_us;
        let deadline_ms = slot.get_upload_deadline_ms().saturating_sub(evidence.run.start_unix_ms);
        Some(if is_late { recovery_us.max(convert_ms_to_us(deadline_ms)) } else { recovery_us })
    });
    let ready_us = recovery_us.unwrap_or(slot_end_us);
    postpone_span(span, Some(ready_us.saturating_add(get_collection_delay_us(evidence))))
}

fn postpone_span(span: Span, due_us: Option<i64>) -> Span {
    let start_us = due_us.map_or(span.start_us, |due_us| due_us.min(span.end_us));
    Span { start_us: start_us.max(span.start_us), ..span }
}

fn describe_stall(kind: &str, stall: &Range<i64>) -> String {
    let (stall_ms, start_ms) = ((stall.end - stall.start) / 1000, stall.start / 1000);
    format!("{kind} stalled for {stall_ms} ms from {start_ms} ms")
}

struct StallMeter<'a> {
    commits_us: &'a [i64],
    limit_us: i64,
    /// Applies however few operations are pending.
    single_client_limit_us: i64,
}

impl StallMeter<'_> {
    fn check_window(&self, kind: &str, spans: &[Span], window: Range<i64>) -> Result<()> {
        let Some(stall) = self.find_longest_stall(spans, window, 0) else { return Ok(()) };
        ensure!(
            stall.end - stall.start <= self.limit_us,
            "{}, and the limit is {} ms",
            describe_stall(kind, &stall),
            self.limit_us / 1000
        );
        Ok(())
    }

    /// Returns the longest time after `from_us` in which operations that began in `window` were
    /// pending and none succeeded, or `None` if `window` could not show a stall.
    fn find_longest_stall(
        &self,
        spans: &[Span],
        window: Range<i64>,
        from_us: i64,
    ) -> Option<Range<i64>> {
        // An operation that began earlier may fail, so only its success counts.
        let restrict = |span: &Span| match window.contains(&span.start_us) {
            true => Some(*span),
            false => span.is_success.then_some(Span { start_us: span.end_us, ..*span }),
        };
        let spans: Vec<_> = spans.iter().filter_map(restrict).collect();
        let times = window.start.max(from_us)..window.end;
        if times.end.saturating_sub(times.start) <= self.limit_us {
            return None;
        }
        let clip = |gap: Range<i64>| gap.start.max(times.start)..gap.end.min(times.end);
        let gaps = list_gaps_us(&spans).into_iter().map(clip).filter(|gap| !gap.is_empty());
        let is_measurable =
            !self.commits_us.is_empty() || count_pending(&spans, &times) >= MIN_OPERATION_COUNT;
        let is_stall = |gap: &Range<i64>| {
            (is_measurable && gap.end - gap.start <= self.limit_us)
                || gap.end - gap.start > self.single_client_limit_us
                || count_pending(&spans, gap) >= MIN_OPERATION_COUNT
                || self.has_stalled_chain(gap)
        };
        // Operations that all succeed before they are due leave no gap.
        let success_count =
            spans.iter().filter(|it| it.is_success && times.contains(&it.end_us)).count();
        let empty_gap = (success_count >= MIN_OPERATION_COUNT).then_some(times.start..times.start);
        let gaps = Vec::from_iter(gaps);
        if gaps.is_empty() {
            return empty_gap;
        }
        gaps.into_iter().filter(is_stall).max_by_key(|gap| gap.end - gap.start)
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
