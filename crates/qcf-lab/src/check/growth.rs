//! P6: Byzantine servers make no honest server's memory or disk grow beyond a bound.

use anyhow::ensure;

use super::{
    evidence::{Evidence, Line},
    verdict::Findings,
};
use crate::{history::SampleEntry, trace::Action};

const MIB: u64 = 1 << 20;

/// The growth that one resource is allowed, in bytes.
struct Bound {
    name: &'static str,
    get_bytes: fn(&SampleEntry) -> Option<u64>,
    base: u64,
    per_byzantine_server: u64,
    per_new_record: u64,
    per_log: u64,
}

const BOUNDS: [Bound; 3] = [
    // The base covers a state transfer's window and the uncommitted blocks. A Byzantine server may
    // have three of the largest messages queued. A record is in the recent blocks and the index.
    Bound {
        name: "memory",
        get_bytes: |sample| Some(sample.memory_bytes),
        base: 192 * MIB,
        per_byzantine_server: 16 * MIB,
        per_new_record: 512,
        per_log: 0,
    },
    // The base covers the open segments of the block log and the vote journal. Until the next
    // snapshot, the block log holds a Byzantine leader's skipped blocks, and each record a second
    // time. A log's last extent is partly filled.
    Bound {
        name: "disk",
        get_bytes: |sample| sample.disk_bytes,
        base: 64 * MIB,
        per_byzantine_server: 8 * MIB,
        per_new_record: 1024,
        per_log: 16 * 1024,
    },
    // A server limits its content to 2 GiB. The rest covers the last block of each of 4,096 files, and
    // a file that is replaced during a sample.
    Bound {
        name: "audit cache",
        get_bytes: |sample| sample.audit_cache_bytes,
        base: (2048 + 128) * MIB,
        per_byzantine_server: 0,
        per_new_record: 0,
        per_log: 0,
    },
];

pub fn check_growth(evidence: &Evidence, findings: &mut Findings) {
    let has_fault = |server: &usize| {
        let mut faults = evidence.faults.iter().map(|line| &line.entry);
        faults.any(|fault| (fault.server, fault.action) == (*server, Action::Byzantine))
    };
    let roster = &evidence.network.get_config().roster;
    let byzantine_count = (0..roster.members.len()).filter(has_fault).count();
    if !(1..=roster.get_fault_limit()).contains(&byzantine_count)
        || evidence.run.trace.ramp.is_some()
    {
        return;
    }
    let logs = evidence.logs.list_logs();
    let new_record_count: u64 = (logs.iter())
        .map(|(id, log)| {
            log.get_length()
                .saturating_sub(evidence.initial_lengths.get(id).map_or(0, |length| *length))
        })
        .sum();
    for bound in BOUNDS {
        let limit_bytes = bound.base
            + bound.per_byzantine_server * byzantine_count as u64
            + bound.per_new_record * new_record_count
            + bound.per_log * logs.len() as u64;
        check_resource(evidence, &bound, limit_bytes, findings);
    }
}

fn check_resource(evidence: &Evidence, bound: &Bound, limit_bytes: u64, findings: &mut Findings) {
    let get_bytes = |line: &Line<SampleEntry>| (bound.get_bytes)(&line.entry);
    // A server that starts with an empty disk grows to the size of the others, and one that does not
    // answer yet has not read its state.
    let first_samples = evidence.samples.values().filter_map(|lines| {
        lines.iter().filter(|line| line.entry.status.is_some()).min_by_key(|line| line.entry.at_us)
    });
    let Some(initial_bytes) = first_samples.filter_map(get_bytes).max() else { return };
    let honest = evidence.samples.iter().filter(|(server, _)| evidence.is_honest(**server));
    let peaks: Vec<_> =
        honest.filter_map(|(_, lines)| lines.iter().max_by_key(|line| get_bytes(line))).collect();
    let get_growth_bytes =
        |sample: &SampleEntry| (bound.get_bytes)(sample).unwrap_or(0).saturating_sub(initial_bytes);
    let (name, limit_mib) = (bound.name, limit_bytes / MIB);
    findings.check_lines(peaks.iter().copied(), |sample| {
        ensure!(
            get_growth_bytes(sample) <= limit_bytes,
            "the {name} of honest server {} grew by {} MiB, and the limit is {limit_mib} MiB",
            sample.index,
            get_growth_bytes(sample) / MIB
        );
        Ok(())
    });
    let growth_mib = peaks.iter().map(|line| get_growth_bytes(&line.entry) / MIB).max();
    findings.notes.extend(growth_mib.map(|growth_mib| {
        format!("the {name} of an honest server grew by {growth_mib} of {limit_mib} MiB at most")
    }));
}
