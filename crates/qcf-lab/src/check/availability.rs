//! P5 and P6: outcomes agree with the faults in force, and a failed leader costs little time.

use anyhow::{Result, bail, ensure};

use super::{
    evidence::{Evidence, Line, get_final_outcome},
    verdict::Findings,
};
use crate::{
    history::{Call, FaultEntry, FetchEntry, FetchOutcome, SendEntry, SendOutcome},
    report::latency::{Span, find_longest_gap_us},
    trace::Action,
};

/// The promise is about a second. Three leave room for a loaded machine and a second failed leader.
const MAX_STALL_ROUND_TRIPS: u64 = 30;
const MIN_ROUND_TRIP_MS: u64 = 100;
/// The stall is measured over the operations that overlap this window around the fault.
const WINDOW_BEFORE_US: i64 = 1_000_000;
/// The window outlasts the limit by this much, so that clipping hides no stall that exceeds the
/// limit.
const WINDOW_MARGIN_US: i64 = 2_000_000;
/// With fewer operations in the window, a gap shows one client's retries and not a stall.
const MIN_OPERATION_COUNT: usize = 100;

pub fn check_outcomes(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    findings.check_lines(&evidence.sends, |send| check_send(evidence, send));
    findings.check_lines(&evidence.fetches, |fetch| check_fetch(evidence, fetch));
    if let Some(error) = &evidence.run.restore_error {
        findings
            .add_result(Err(anyhow::anyhow!("service did not resume after the faults: {error}")));
    }
    if evidence.run.trace.ramp.is_some() {
        findings.notes.push("the trace overloads the servers, so any operation may fail".into());
    }
    findings
}

pub fn check_leader_stalls(evidence: &Evidence) -> Findings {
    let sends = (evidence.sends.iter())
        .map(|Line { entry, .. }| (&entry.call, entry.outcome == SendOutcome::Saved));
    let registrations = (evidence.registrations.iter())
        .map(|Line { entry, .. }| (&entry.call, entry.credential.is_some()));
    let kinds = [("sends", list_spans(sends)), ("registrations", list_spans(registrations))];
    let limit_ms = evidence.run.added_round_trip_ms.max(MIN_ROUND_TRIP_MS) * MAX_STALL_ROUND_TRIPS;

    let mut findings = Findings::default();
    for line in &evidence.faults {
        let FaultEntry { server, applied_us, .. } = line.entry;
        let end_us = applied_us.saturating_add(limit_ms as i64 * 1000 + WINDOW_MARGIN_US);
        if !is_leader_failure(evidence, &line.entry, end_us) {
            continue;
        }
        for (kind, spans) in &kinds {
            let Some(stall_ms) = measure_stall_ms(spans, applied_us, end_us) else { continue };
            let at_ms = applied_us / 1000;
            let text = format!("leader {server} at {at_ms} ms stalled {kind} for {stall_ms} ms");
            if stall_ms > limit_ms {
                let error = anyhow::anyhow!("{text}, and the limit is {limit_ms} ms");
                findings.add_result(line.add_context(Err(error)));
            } else {
                findings.add_result(Ok(()));
                findings.notes.push(text);
            }
        }
    }
    findings
}

/// Returns whether the faults during `call` leave it no excuse to fail.
pub fn is_service_expected(evidence: &Evidence, call: &Call) -> bool {
    evidence.run.trace.ramp.is_none() && evidence.timeline.has_quorum(call.start_us..call.end_us)
}

fn check_send(evidence: &Evidence, send: &SendEntry) -> Result<()> {
    let (Evidence { logs, timeline, .. }, call) = (evidence, &send.call);
    match (get_final_outcome(send).0, &send.submission) {
        (SendOutcome::Refused, Some(submission)) => {
            let log = submission.log;
            if let Some(position) = logs.find_position(log, &submission.record.0.hash_leaf()) {
                bail!("the refused record is at position {position} of {log:?}");
            }
        }
        (SendOutcome::Unknown, submission) => {
            let is_deleted = submission.as_ref().is_some_and(|sent| logs.is_deleted(sent.log));
            ensure!(is_deleted, "the unknown outcome was never resolved");
        }
        _ => {}
    }
    match send.outcome {
        SendOutcome::Saved if timeline.lacks_quorum(call) => {
            bail!("the send was saved while no quorum was connected")
        }
        SendOutcome::Refused if is_service_expected(evidence, call) => {
            bail!("the send was refused although at most f servers were faulty")
        }
        _ => Ok(()),
    }
}

fn check_fetch(evidence: &Evidence, fetch: &FetchEntry) -> Result<()> {
    match fetch.outcome {
        FetchOutcome::Fresh if evidence.timeline.lacks_quorum(&fetch.call) => {
            bail!("the fetch was fresh while no quorum was connected")
        }
        FetchOutcome::Stale if is_service_expected(evidence, &fetch.call) => {
            bail!("the fetch was stale although at most f servers were faulty")
        }
        FetchOutcome::Failed if is_service_expected(evidence, &fetch.call) => {
            bail!("the fetch failed although at most f servers were faulty")
        }
        _ => Ok(()),
    }
}

fn is_leader_failure(evidence: &Evidence, fault: &FaultEntry, end_us: i64) -> bool {
    fault.is_leader
        && matches!(fault.action, Action::Kill | Action::Pause | Action::Isolate)
        && evidence.run.trace.ramp.is_none()
        && evidence.timeline.has_quorum(fault.applied_us..end_us)
}

fn list_spans<'a>(calls: impl Iterator<Item = (&'a Call, bool)>) -> Vec<Span> {
    let spans = calls.filter(|(call, _)| !call.is_setup).map(|(call, is_success)| Span {
        start_us: call.start_us,
        end_us: call.end_us,
        is_success,
    });
    spans.collect()
}

/// Returns the longest time around `fault_us` in which operations were pending and none succeeded.
fn measure_stall_ms(spans: &[Span], fault_us: i64, end_us: i64) -> Option<u64> {
    let window = fault_us.saturating_sub(WINDOW_BEFORE_US)..end_us;
    let overlaps = |span: &Span| span.start_us < window.end && window.start <= span.end_us;
    // A later fault may cause a stall of its own.
    let clip = |span: Span| Span {
        end_us: span.end_us.min(window.end),
        is_success: span.is_success && span.end_us <= window.end,
        ..span
    };
    let spans: Vec<_> = spans.iter().copied().filter(overlaps).map(clip).collect();
    (spans.len() >= MIN_OPERATION_COUNT).then(|| find_longest_gap_us(&spans).0 as u64 / 1000)
}
