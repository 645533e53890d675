//! The rules that every promise rests on: agreed time, and the conduct of honest servers.

use anyhow::{bail, ensure};
use qcf_protocol::constants::MAX_CLOCK_LEAD_MS;

use super::{evidence::Evidence, timeline::SKEW_MARGIN_US, verdict::Findings};
use crate::history::{Call, InvalidAnswer};

pub fn check_agreed_time(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    let mut headers = evidence.list_headers();
    headers.dedup_by_key(|(_, header)| header.height);
    findings.check_items(headers.windows(2), |pair| {
        let ((earlier_line, earlier), (later_line, later)) = (pair[0], pair[1]);
        ensure!(
            earlier.time_ms < later.time_ms,
            "lines {earlier_line} and {later_line}: agreed time did not increase with the height"
        );
        Ok(())
    });
    let limit_ms = MAX_CLOCK_LEAD_MS + SKEW_MARGIN_US as u64 / 1000;
    findings.check_items(evidence.list_observations(), |observation| {
        let clock_ms = evidence.run.start_unix_ms.saturating_add_signed(observation.at_us / 1000);
        let lead_ms = observation.header.time_ms.saturating_sub(clock_ms);
        ensure!(
            lead_ms <= limit_ms,
            "line {}: agreed time is {lead_ms} ms ahead of the client's clock",
            observation.line_number
        );
        Ok(())
    });
    findings
}

pub fn check_honest_servers(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    let crashes = evidence.crashes.iter().filter(|line| evidence.is_honest(line.entry.server));
    findings
        .check_lines(crashes, |crash| bail!("server {} exited: {}", crash.server, crash.reason));
    let check_answers = |call: &Call| {
        for InvalidAnswer { server, reason } in &call.invalid_answers {
            let is_honest = evidence.is_honest(usize::from(*server));
            ensure!(!is_honest, "honest server {server} gave an invalid answer: {reason}");
        }
        Ok(())
    };
    findings.check_lines(&evidence.sends, |send| check_answers(&send.call));
    findings.check_lines(&evidence.fetches, |fetch| check_answers(&fetch.call));
    findings.check_lines(&evidence.registrations, |entry| check_answers(&entry.call));
    for entry in evidence.servers.values().filter(|entry| !entry.is_honest) {
        findings.notes.push(format!("server {} lied: {:?}", entry.server, entry.lie_counts));
    }
    findings
}
