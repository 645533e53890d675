//! The bounds on an honest server's memory and disk.

use super::{expect_no_violation, expect_violation, fixture::History};
use crate::{check::verdict::Promise, history::Entry, trace::Action};

/// Every server starts with this much memory and disk space.
const INITIAL_MIB: u64 = 500;

/// Makes server 3 Byzantine, and `server` grow for one sample.
fn add_growth(history: &mut History, server: usize, memory_mib: u64, disk_mib: u64) {
    history.add_fault(0, Action::Byzantine, &[3], false);
    history.servers[3].is_honest = false;
    for (at_ms, memory_mib, disk_mib) in [(0, 0, 0), (1000, memory_mib, disk_mib), (2000, 0, 0)] {
        history.add_sample(at_ms, server, true);
        let Some(Entry::Sample(sample)) = history.others.last_mut() else { unreachable!() };
        sample.memory_bytes = (INITIAL_MIB + memory_mib) << 20;
        sample.disk_bytes = Some((INITIAL_MIB + disk_mib) << 20);
    }
}

#[test]
fn growth_of_an_honest_server_beyond_a_bound_violates_p6() {
    expect_no_violation(|history| add_growth(history, 1, 208, 72));
    expect_violation(Promise::P6, "memory of honest server 1 grew by 209 MiB", |history| {
        add_growth(history, 1, 209, 0);
    });
    expect_violation(Promise::P6, "disk of honest server 1 grew by 73 MiB", |history| {
        add_growth(history, 1, 0, 73);
    });
}

#[test]
fn audit_cache_has_a_bound_of_its_own() {
    let add_cache = |history: &mut History, cache_mib: u64, disk_mib| {
        add_growth(history, 1, 0, disk_mib);
        for entry in &mut history.others {
            if let Entry::Sample(sample) = entry {
                sample.audit_cache_bytes = Some(if sample.at_us > 0 { cache_mib << 20 } else { 0 });
            }
        }
    };
    expect_no_violation(|history| add_cache(history, 2176, 72));
    expect_violation(Promise::P6, "audit cache of honest server 1 grew by 2177 MiB", |history| {
        add_cache(history, 2177, 0);
    });
    expect_violation(Promise::P6, "disk of honest server 1 grew by 73 MiB", |history| {
        add_cache(history, 1, 73);
    });
}

#[test]
fn start_of_a_process_is_no_growth() {
    expect_no_violation(|history| {
        history.add_sample(-1, 1, false);
        let Some(Entry::Sample(sample)) = history.others.last_mut() else { unreachable!() };
        sample.status = None;
        add_growth(history, 1, 0, 0);
    });
}

#[test]
fn byzantine_server_may_grow() {
    expect_no_violation(|history| add_growth(history, 3, 1000, 1000));
}

#[test]
fn bounds_grow_with_the_committed_records() {
    let add_records = |history: &mut History| {
        let mut record = history.get_records()[0];
        for index in 0..4096_u32 {
            record.0[..4].copy_from_slice(&index.to_le_bytes());
            history.get_records().push(record);
        }
        history.dump_logs();
    };
    expect_no_violation(|history| {
        add_records(history);
        add_growth(history, 1, 210, 76);
    });
    expect_violation(Promise::P6, "the limit is 76 MiB", |history| {
        add_records(history);
        add_growth(history, 1, 210, 77);
    });
}
