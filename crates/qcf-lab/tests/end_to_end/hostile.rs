//! The modes that try to stall the honest servers. Their servers withhold their votes, so the
//! network needs every honest one.

use std::collections::BTreeSet;

use qcf_lab::{
    history::{BlockDefect, Entry},
    trace::Mode,
};
use serde_json::{Value, json};

use crate::harness::*;

const SEND_INTERVAL_MS: u64 = 100;

/// Sends for `duration_s` while `servers` have `mode`. Expects that each of them lied, and that
/// the promises about sends were exercised and hold.
fn replay_mode(
    mode: Mode,
    (servers, server_count): (&[usize], usize),
    duration_s: u64,
    mut events: Vec<Value>,
) -> Replayed {
    let has_restart = events.iter().any(|event| event["action"] == "restart");
    let lab = if has_restart { Lab::create_in_memory() } else { Lab::create() };
    let send_count = duration_s * 1000 / SEND_INTERVAL_MS;
    events.extend((0..send_count).map(|user| create_send(user * SEND_INTERVAL_MS, user)));
    events.push(create_mode_fault(0, mode, json!(servers)));
    let header = json!({"nodes": server_count, "users": 2_000_000});
    lab.write_trace("hostile", header, events);
    let replayed = lab.replay("hostile", "--rtt-ms 100 --relay-delay-ms 0");

    expect_holds(&replayed, &["P1", "P5", "P6", "P10", "Time", "Servers", "Votes"]);
    for resource in ["memory", "disk"] {
        expect_note(&replayed, "P6", resource);
    }
    assert_eq!(replayed.report["crashes"], json!([]));
    assert_eq!(replayed.list_servers_that_lied(mode), servers);
    replayed
}

/// Server 0 gets the quota, and must not disconnect the peer, which would then cost it nothing.
/// Server 1 gets far more from 4 s on.
#[test]
fn service_continues_while_a_peer_sends_the_costliest_messages() {
    let replayed = replay_mode(Mode::Exhaust, (&[3], 4), 9, Vec::new());
    assert_eq!(count_disconnections(&replayed, 0..1), 0);
    assert_eq!(count_disconnections(&replayed, 1..2), 1);
    assert_eq!(count_disconnections(&replayed, 3..4), 0, "the mode blocked an honest peer");
}

#[test]
fn service_resumes_after_a_restart_of_all_while_two_peers_forge_certificates() {
    let faults = [(0, "kill"), (300, "restart")];
    let faults =
        faults.map(|(at_ms, action)| create_fault(at_ms, action, json!([0, 1, 2, 3, 4, 5, 6])));
    let replayed = replay_mode(Mode::ForgeCertificate, (&[5, 6], 7), 12, faults.into());
    assert!(count_disconnections(&replayed, 0..5) > 0);
    assert!(
        replayed.report["outages"][0]["recovery_ms"].is_i64(),
        "{}",
        replayed.report["outages"]
    );
}

/// In the second of the three phases, each peer gets records of its own.
#[test]
fn service_continues_while_two_peers_flood_valid_records() {
    let replayed = replay_mode(Mode::FloodRecords, (&[5, 6], 7), 13, Vec::new());
    assert_eq!(count_disconnections(&replayed, 0..5), 0);
    let lengths = replayed.entries.iter().filter_map(|entry| match entry {
        Entry::Log(log) if log.server == 0 => Some(log.length),
        _ => None,
    });
    // Blocks took records of the flood, so those were valid. The trace has 130 sends.
    assert!(lengths.sum::<u64>() > 1000);
}

#[test]
fn no_honest_server_votes_for_an_invalid_block() {
    let replayed = replay_mode(Mode::InvalidBlock, (&[5, 6], 7), 6, Vec::new());
    let defects = BTreeSet::from_iter(replayed.entries.iter().filter_map(|entry| match entry {
        Entry::InvalidBlock(block) => Some(block.defect),
        _ => None,
    }));
    // One turn of each leader shows these.
    for defect in [
        BlockDefect::InvalidLastWork,
        BlockDefect::WrongView,
        BlockDefect::WrongParent,
        BlockDefect::InvalidWork,
    ] {
        assert!(defects.contains(&defect), "{defect:?} is not in {defects:?}");
    }
}
