//! P5: outcomes agree with the faults in force.

use anyhow::{Result, bail, ensure};

use super::{
    evidence::{Evidence, get_final_outcome},
    timeline::RESUME_TIMEOUT_US,
    verdict::Findings,
};
use crate::{
    history::{Call, FetchOutcome, SendEntry, SendOutcome},
    replay::convert_ms_to_us,
    trace::FULL_SLOT_S,
};

/// docs/reference/sending.md: the first request comes within 13% of a slot, and the next 6% later.
const COLLECTION_DELAY_SLOT_PERCENT: i64 = 19;
/// In release 0.3, an exit takes no batch in the last third of its lifetime, and this long at most.
const MAX_BATCH_MARGIN_US: i64 = 300_000_000;

pub fn check_outcomes(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    findings.check_lines(&evidence.sends, |send| check_send(evidence, send));
    findings
        .check_lines(&evidence.fetches, |fetch| check_fetch(evidence, &fetch.call, fetch.outcome));
    findings
        .check_lines(&evidence.phones, |phone| check_fetch(evidence, &phone.call, phone.outcome));
    if let Some(error) = &evidence.run.restore_error {
        findings
            .add_result(Err(anyhow::anyhow!("service did not resume after the faults: {error}")));
    }
    if evidence.run.trace.ramp.is_some() {
        findings.notes.push("the trace overloads the servers, so any operation may fail".into());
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
            if let [position, ..] = logs.find_positions(log, &submission.record.0.hash_leaf()) {
                bail!("the refused record is at position {position} of {log:?}");
            }
        }
        (SendOutcome::Unknown, _) => {
            ensure!(may_stay_unknown(evidence, send), "the unknown outcome was never resolved");
        }
        _ => {}
    }
    if let Some(upload) = send.get_upload() {
        ensure!(
            !timeline.lacks_quorum(call.start_us..upload.end_us),
            "the record left while no quorum was connected"
        );
    }
    let is_expected = is_service_expected(evidence, call)
        && !evidence.mix_timeline.has_two_stopped_mixes(&(call.start_us..call.end_us));
    match send.outcome {
        SendOutcome::Saved if timeline.lacks_quorum(call.start_us..call.end_us) => {
            bail!("the send was saved while no quorum was connected")
        }
        SendOutcome::Refused if is_expected => {
            bail!("the send was refused although at most f servers were faulty")
        }
        SendOutcome::Unknown if is_expected && !is_delayed_by_route(evidence, send) => {
            bail!("the outcome was unknown although at most f servers were faulty")
        }
        _ => Ok(()),
    }
}

/// Returns whether the log of `send` is deleted. With separate mixes, also whether its envelope never
/// reached its entry, or expired because of a fault.
fn may_stay_unknown(evidence: &Evidence, send: &SendEntry) -> bool {
    let Evidence { run, logs, timeline, mix_timeline, .. } = evidence;
    let Some(submission) = &send.submission else { return false };
    let upload = submission.upload.filter(|_| !run.has_server_mixing());
    let Some(upload) = upload else { return logs.is_deleted(submission.log) };
    let record = &submission.record.0;
    if !upload.is_acknowledged
        && logs.find_positions(submission.log, &record.hash_leaf()).is_empty()
    {
        return true;
    }
    let Some(slot) = evidence.find_slot(send) else { return false };
    let deadline_ms = slot.get_release_deadline_ms(evidence.network.get_schedule());
    let deadline_us = convert_ms_to_us(deadline_ms.saturating_sub(run.start_unix_ms));
    let margin_us = convert_ms_to_us((deadline_ms - slot.end_ms) / 3).min(MAX_BATCH_MARGIN_US);
    let margin = deadline_us - margin_us..deadline_us;
    margin.start <= run.restore_us.saturating_add(RESUME_TIMEOUT_US)
        && (run.trace.ramp.is_some()
            || mix_timeline.find_recovery_us(&[slot.entry, slot.exit], &margin).is_some()
            || !timeline.has_quorum(margin))
}

/// Returns whether the entry of `send` was stopped during an upload that it did not acknowledge, or
/// a mix of its route when it last asked for its receipt.
fn is_delayed_by_route(evidence: &Evidence, send: &SendEntry) -> bool {
    let Some((upload, slot)) = send.get_upload().zip(evidence.find_slot(send)) else {
        return false;
    };
    let Call { start_us, end_us, .. } = send.call;
    let is_stopped =
        |mixes: &[_], times| evidence.mix_timeline.find_recovery_us(mixes, &times).is_some();
    (!upload.is_acknowledged && is_stopped(&[slot.entry], start_us..upload.end_us))
        || is_stopped(&[slot.entry, slot.exit], end_us - get_collection_delay_us(evidence)..end_us)
}

/// Returns the time after a slot's end within which each sender has asked twice for her receipt.
/// With slots of 1 s, the entry holds her first request instead.
pub fn get_collection_delay_us(evidence: &Evidence) -> i64 {
    let slot_s = match evidence.run.trace.compressed_slot {
        true => FULL_SLOT_S,
        false => evidence.run.trace.slot_s.filter(|slot_s| *slot_s > 1).unwrap_or(0),
    };
    i64::from(slot_s) * 1_000_000 * COLLECTION_DELAY_SLOT_PERCENT / 100
}

fn check_fetch(evidence: &Evidence, call: &Call, outcome: FetchOutcome) -> Result<()> {
    let is_answer_expected = evidence.run.trace.ramp.is_none()
        && evidence.timeline.has_readable_server(call.start_us..call.end_us);
    match outcome {
        FetchOutcome::Fresh if evidence.timeline.lacks_quorum(call.start_us..call.end_us) => {
            bail!("the fetch was fresh while no quorum was connected")
        }
        FetchOutcome::Stale if is_service_expected(evidence, call) => {
            bail!("the fetch was stale although at most f servers were faulty")
        }
        FetchOutcome::Failed if is_service_expected(evidence, call) => {
            bail!("the fetch failed although at most f servers were faulty")
        }
        FetchOutcome::Failed if is_answer_expected => {
            bail!("the fetch failed, and was not stale, although an honest server could answer")
        }
        _ => Ok(()),
    }
}
