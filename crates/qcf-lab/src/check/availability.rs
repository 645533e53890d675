//! P5: outcomes agree with the faults in force.

use anyhow::{Result, bail, ensure};

use super::{
    evidence::{Evidence, get_final_outcome},
    verdict::Findings,
};
use crate::history::{Call, FetchOutcome, SendEntry, SendOutcome};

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

pub fn overlaps_mix_fault(evidence: &Evidence, call: &Call) -> bool {
    let (start_ms, end_ms) = (call.start_us / 1000, call.end_us / 1000);
    let mut faults_ms = evidence.run.mix_faults_ms.iter();
    faults_ms.any(|fault| start_ms <= fault.end as i64 && fault.start as i64 <= end_ms)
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
            // An exit gets no receipt for a record that expires during an outage.
            let restore_ms =
                evidence.run.start_unix_ms.saturating_add_signed(evidence.run.restore_us / 1000);
            let may_stay_unknown = submission.as_ref().is_some_and(|sent| match sent.upload {
                Some(upload) => !upload.is_acknowledged || sent.record.0.is_expired(restore_ms),
                None => logs.is_deleted(sent.log),
            });
            ensure!(may_stay_unknown, "the unknown outcome was never resolved");
        }
        _ => {}
    }
    let is_expected = is_service_expected(evidence, call) && !overlaps_mix_fault(evidence, call);
    match send.outcome {
        SendOutcome::Saved if timeline.lacks_quorum(call) => {
            bail!("the send was saved while no quorum was connected")
        }
        SendOutcome::Refused if is_expected => {
            bail!("the send was refused although at most f servers were faulty")
        }
        SendOutcome::Unknown if is_expected => {
            bail!("the outcome was unknown although at most f servers were faulty")
        }
        _ => Ok(()),
    }
}

fn check_fetch(evidence: &Evidence, call: &Call, outcome: FetchOutcome) -> Result<()> {
    match outcome {
        FetchOutcome::Fresh if evidence.timeline.lacks_quorum(call) => {
            bail!("the fetch was fresh while no quorum was connected")
        }
        FetchOutcome::Stale if is_service_expected(evidence, call) => {
            bail!("the fetch was stale although at most f servers were faulty")
        }
        FetchOutcome::Failed if is_service_expected(evidence, call) => {
            bail!("the fetch failed although at most f servers were faulty")
        }
        _ => Ok(()),
    }
}
