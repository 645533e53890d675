use std::collections::{BTreeMap, BTreeSet};

use clap::ValueEnum;

use super::*;
use crate::trace::{Action, Mode, Target};

fn generate_trace(profile: Profile, scale: f64, seed: u64, server_count: usize) -> Trace {
    generate_variant(profile, scale, seed, server_count, Variant::default())
}

fn count_events(trace: &Trace, predicate: impl Fn(&Operation) -> bool) -> usize {
    trace.events.iter().filter(|event| predicate(&event.operation)).count()
}

#[test]
fn every_profile_is_a_valid_trace_that_depends_only_on_its_seed() {
    for profile in Profile::value_variants() {
        for server_count in [4, 7, 40] {
            let trace = generate_trace(*profile, 0.001, 7, server_count);
            let mut bytes = Vec::new();
            trace.write(&mut bytes).unwrap();
            assert_eq!(Trace::parse(bytes.as_slice()).unwrap(), trace);
            assert_eq!(generate_trace(*profile, 0.001, 7, server_count), trace);
            assert_ne!(generate_trace(*profile, 0.001, 8, server_count).events, trace.events);
        }
    }
}

#[test]
fn storm_scales_load_but_not_duration_or_faults() {
    let trace = generate_trace(Profile::Storm, 0.1, 1, 40);
    assert_eq!((trace.header.users, trace.header.count_backlog_records()), (200_000, 180_000));
    assert_eq!(count_events(&trace, |op| matches!(op, Operation::Fetch { .. })), 30_000);
    assert_eq!(count_events(&trace, |op| matches!(op, Operation::Send { .. })), 3_000);
    assert_eq!(count_events(&trace, |op| matches!(op, Operation::Register { .. })), 120);
    assert!((59_900..60_000).contains(&trace.get_duration_ms()));
    let faults = trace.list_faults();
    assert!(matches!(&faults[0].1.nodes, Some(Target::Indexes(list)) if list.len() == 12));
    assert!(matches!(faults[1].1.nodes, Some(Target::Role(_))));

    // Half of the sends go to 750 reporters, whose harmonic number is 7.2: 208 to the first.
    let top_count = count_events(
        &trace,
        |op| matches!(op, Operation::Send { to, .. } if to == "user0@example.org"),
    );
    assert!((160..260).contains(&top_count), "{top_count}");
}

#[test]
fn every_phone_of_a_storm_uploads_unless_no_uploads_is_set() {
    use Profile::*;
    let is_upload = |op: &Operation| matches!(op, Operation::Fetch { has_upload: true, .. });
    let storms =
        [Storm, StormByzantine, StormCold, OutageStorm, Slots, HotSpot, Shutdown, Eviction];
    for (profile, expected) in storms.map(|it| (it, 300)).into_iter().chain([(Alert, 1000)]) {
        assert_eq!(count_events(&generate_trace(profile, 0.001, 1, 4), is_upload), expected);
        let variant = Variant { no_uploads: true, ..Variant::default() };
        assert_eq!(count_events(&generate_variant(profile, 0.001, 1, 4, variant), is_upload), 0);
    }
}

#[test]
fn outage_storm_restarts_28_servers_when_its_phones_begin_to_reconnect() {
    let trace = generate_trace(Profile::OutageStorm, 0.1, 1, 40);
    assert_eq!(trace.header, generate_trace(Profile::Storm, 0.1, 1, 40).header);
    assert_eq!((trace.header.desks.len(), trace.header.reference_phones.unwrap().count), (30, 100));
    let describe_fault = |(at_ms, fault): (u64, crate::trace::Fault)| match fault.nodes {
        Some(Target::Indexes(indexes)) => (at_ms, fault.action, indexes.len()),
        _ => (at_ms, fault.action, 1),
    };
    assert_eq!(
        Vec::from_iter(trace.list_faults().into_iter().map(describe_fault)),
        [(15_000, Action::Kill, 40), (75_000, Action::Restart, 28), (85_000, Action::Kill, 1)]
    );
    let count_fetches = |times_ms: Range<u64>| {
        let events = trace.events.iter().filter(|event| times_ms.contains(&event.at_ms));
        events.filter(|event| matches!(event.operation, Operation::Fetch { .. })).count()
    };
    assert_eq!([10_000..75_000, 75_000..135_000].map(count_fetches), [0, 30_000]);
    assert!((22_000..23_000).contains(&count_fetches(75_000..105_000)));
}

#[test]
fn cold_storm_differs_from_the_storm_only_in_its_start() {
    let mut expected = generate_trace(Profile::Storm, 0.01, 1, 40);
    expected.header.cold_start = true;
    assert_eq!(generate_trace(Profile::StormCold, 0.01, 1, 40), expected);
}

#[test]
fn onboarding_has_13_servers_that_forge_or_delay_shares_from_the_start() {
    let trace = generate_trace(Profile::Onboarding, 1.0, 1, 40);
    assert_eq!(count_events(&trace, |op| matches!(op, Operation::Register { .. })), 6_000);
    assert_eq!(count_events(&trace, |op| matches!(op, Operation::Send { .. })), 30_000);
    let (mut byzantine_servers, mut modes) = (BTreeSet::new(), Vec::new());
    for (at_ms, fault) in trace.list_faults() {
        let Some(Target::Indexes(indexes)) = fault.nodes else { panic!("{fault:?}") };
        modes.push((at_ms, fault.mode.unwrap(), indexes.len()));
        byzantine_servers.extend(indexes);
    }
    assert_eq!(modes, [(0, Mode::ForgeShare, 7), (0, Mode::SlowShare, 6)]);
    assert_eq!(byzantine_servers.len(), 13);
}

#[test]
fn recovery_wipes_one_server_that_holds_the_storm_backlog() {
    let trace = generate_trace(Profile::Recovery, 0.1, 1, 40);
    let storm_header = generate_trace(Profile::Storm, 0.1, 1, 40).header;
    assert_eq!(trace.header, Header { reference_phones: None, ..storm_header });
    assert_eq!(count_events(&trace, |op| matches!(op, Operation::Fetch { .. })), 1_200);
    let faults = trace.list_faults();
    let actions = Vec::from_iter(faults.iter().map(|(_, fault)| fault.action));
    assert_eq!(actions, [Action::Kill, Action::Wipe, Action::Restart]);
    assert!(matches!(&faults[0].1.nodes, Some(Target::Indexes(list)) if list.len() == 1));
    assert!(faults.iter().all(|(_, fault)| fault.nodes == faults[0].1.nodes));
}

#[test]
fn hostile_is_the_peak_with_the_same_13_servers_in_each_mode_and_a_restart_of_all() {
    let mut trace = generate_trace(Profile::Hostile, 0.01, 1, 40);
    let (mut servers_by_mode, mut other_faults) = (BTreeMap::new(), Vec::new());
    for (_, fault) in trace.list_faults() {
        let Some(Target::Indexes(indexes)) = fault.nodes else { panic!("{fault:?}") };
        match fault.mode {
            Some(mode) => servers_by_mode.entry(mode).or_insert(BTreeSet::new()).extend(indexes),
            None => other_faults.push((fault.action, indexes.len())),
        }
    }
    assert_eq!(other_faults, [(Action::Kill, 40), (Action::Restart, 40)]);
    let byzantine_servers = &servers_by_mode[&Mode::Exhaust];
    assert_eq!(byzantine_servers.len(), 13);
    assert_eq!(servers_by_mode, Mode::HOSTILE.map(|mode| (mode, byzantine_servers.clone())).into());
    trace.events.retain(|event| !matches!(event.operation, Operation::Fault(_)));
    assert_eq!(trace.events, generate_trace(Profile::Peak, 0.01, 1, 40).events);
}

#[test]
fn chaos_uses_every_action_and_mode_on_at_most_f_untrusted_servers() {
    for seed in 0..20 {
        let faults = generate_trace(Profile::Chaos, 0.001, seed, 40).list_faults();
        let actions: BTreeSet<_> = faults.iter().map(|(_, fault)| fault.action).collect();
        let modes: BTreeSet<_> = faults.iter().filter_map(|(_, fault)| fault.mode).collect();
        assert_eq!((actions.len(), modes.len()), (9, Mode::IN_PROFILES.len()));
        let mut untrusted = BTreeSet::<usize>::new();
        for (_, fault) in &faults {
            if let (
                Action::Byzantine | Action::Wipe | Action::Rollback,
                Some(Target::Indexes(indexes)),
            ) = (fault.action, &fault.nodes)
            {
                untrusted.extend(indexes);
            }
        }
        assert!(untrusted.len() <= 13);
    }
}
