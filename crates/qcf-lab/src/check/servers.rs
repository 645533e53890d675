//! The rules that every promise rests on: agreed time, and the conduct of honest servers.

use std::collections::BTreeSet;

use anyhow::{anyhow, bail, ensure};
use qcf_protocol::constants::MAX_CLOCK_LEAD_MS;

use super::{
    evidence::{Evidence, Line},
    timeline::SKEW_MARGIN_US,
    verdict::Findings,
};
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
    let samples =
        evidence.samples.values().flatten().filter(|line| evidence.is_honest(line.entry.index));
    let mut blamed_servers = BTreeSet::new();
    for line @ Line { entry, .. } in samples {
        for &server in entry.status.iter().flat_map(|status| &status.blamed_servers) {
            if !blamed_servers.insert(server) {
                continue;
            } else if evidence.is_honest(server.into()) {
                let error = anyhow!("honest server {server} is blamed for an invalid proof");
                findings.add_result(line.add_context(Err(error)));
            } else {
                findings.notes.push(format!("server {server} was caught with an invalid proof"));
            }
        }
    }
    for entry in evidence.servers.values().filter(|entry| !entry.is_honest) {
        findings.notes.push(format!("server {} lied: {:?}", entry.server, entry.lie_counts));
    }
    findings
}
