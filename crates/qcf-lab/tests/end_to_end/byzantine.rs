//! One replay for each mode: the lie is told, it is caught, and no promise is violated.

use qcf_lab::{
    history::{Call, CommitEntry, Entry},
    trace::Mode,
};
use serde_json::{Value, json};

use crate::harness::*;

/// The time by which every server has read its mode.
const FIRST_OPERATION_MS: u64 = 300;

/// A client draws its first server at random. All of 60 calls miss one of four with probability
/// 3e-8.
const CALL_COUNT: u64 = 60;

/// Sends and fetches for two users, for 4 s.
fn create_traffic() -> Vec<Value> {
    let create_pair = |index| {
        let at_ms = FIRST_OPERATION_MS + index * 4000 / CALL_COUNT;
        [create_send(at_ms, index % 2), create_fetch(at_ms, index % 2, 100)]
    };
    (0..CALL_COUNT).flat_map(create_pair).collect()
}

fn create_registrations(count: u64) -> Vec<Value> {
    (0..count).map(|index| create_register(FIRST_OPERATION_MS + index * 200, 10 + index)).collect()
}

/// Expects that the server lied in `mode`, that every operation succeeded, no violation, and that
/// each promise about the kinds of operation in `events` was exercised.
fn replay_with_header(mode: Mode, nodes: Value, header: Value, mut events: Vec<Value>) -> Replayed {
    let lab = Lab::create();
    let mut promises = vec!["P1", "P6", "Time", "Servers", "Votes"];
    promises.extend(events.iter().flat_map(|event| match event["op"].as_str() {
        Some("send") => &["P5", "P10"][..],
        Some("fetch") => &["P2", "P5"],
        Some("register") => &["P4", "P8"],
        _ => &[],
    }));
    events.push(create_mode_fault(0, mode, nodes));
    lab.write_trace("lie", header, events);
    let replayed = lab.replay("lie", "--relay-delay-ms 0");

    assert_eq!(replayed.report["violations"], 0);
    expect_holds(&replayed, &promises);
    assert_eq!(replayed.report["crashes"], json!([]));
    for operation in ["send", "fetch", "inbox", "register"] {
        assert_eq!(replayed.report[operation]["failed"], 0, "{operation}");
    }
    for entry in &replayed.entries {
        if let Entry::Server(server) = entry {
            let expected_modes = Vec::from_iter(
                (server.server == usize::from(get_byzantine_server(&replayed))).then_some(&mode),
            );
            assert!(
                server.height.is_none_or(|height| height >= replayed.run.final_height),
                "{server:?}"
            );
            assert_eq!(Vec::from_iter(server.lie_counts.keys()), expected_modes, "{server:?}");
        }
    }
    replayed
}

fn replay_with_mode(mode: Mode, server_count: usize, events: Vec<Value>) -> Replayed {
    // 2,000 users have two mailboxes.
    let header = json!({"nodes": server_count, "users": 2000, "history_s": 10, "history_rate": 4});
    // The Byzantine server is about to lead, so that it has a turn within the trace.
    replay_with_header(mode, json!("leader"), header, events)
}

/// Wipes a server twice: when it can fetch the blocks, and when it must transfer the state.
fn replay_recovery(mode: Mode) {
    let mut events: Vec<_> = (0..120).map(|index| create_send(index * 150, index)).collect();
    for at_ms in [2000, 16_000] {
        let actions = ["kill", "wipe", "restart"].into_iter().zip(at_ms..);
        events.extend(actions.map(|(action, at_ms)| create_fault(at_ms, action, json!([0]))));
    }
    // A transfer may end before every peer has connected. For the second one, the Byzantine server is at first
    // the only peer, so that it is certainly asked.
    events.push(create_fault(15_900, "isolate", json!([0, 1])));
    events.push(create_fault(20_000, "heal", json!([0, 1])));
    let header = json!({"nodes": 7, "users": 2_000_000, "history_s": 100, "history_rate": 20});
    replay_with_header(mode, json!([1]), header, events);
}

fn get_byzantine_server(replayed: &Replayed) -> u16 {
    let faults = replayed.report["faults"].as_array().unwrap();
    let fault = faults.iter().find(|fault| fault["action"] == "byzantine").unwrap();
    fault["server"].as_u64().unwrap() as u16
}

fn list_calls(replayed: &Replayed) -> impl Iterator<Item = &Call> {
    replayed.entries.iter().filter_map(|entry| match entry {
        Entry::Send(send) => Some(&send.call),
        Entry::Fetch(fetch) => Some(&fetch.call),
        Entry::Register(register) => Some(&register.call),
        _ => None,
    })
}

/// Expects that clients discarded answers of the Byzantine server for each of `expected_reasons`.
fn expect_caught(replayed: &Replayed, expected_reasons: &[&str]) {
    let answers: Vec<_> = list_calls(replayed).flat_map(|call| &call.invalid_answers).collect();
    for reason in expected_reasons {
        let is_caught = answers.iter().any(|answer| {
            answer.server == get_byzantine_server(replayed) && answer.reason.contains(reason)
        });
        assert!(is_caught, "no answer was discarded for {reason:?}: {answers:?}");
    }
}

/// Expects a view of the Byzantine server that ended without a block, so that the next leader took over.
fn expect_skipped_view(replayed: &Replayed) {
    let commits = replayed.list_commits();
    let has_skip = |[earlier, later]: &[&CommitEntry; 2]| {
        (earlier.server, earlier.epoch) == (later.server, later.epoch)
            && later.view - earlier.view > later.height - earlier.height
            && later.leaders[..later.leaders.len() - 1].contains(&get_byzantine_server(replayed))
    };
    assert!(commits.array_windows().any(has_skip), "{commits:?}");
}

#[test]
fn equivocation_forks_no_log() {
    // With four servers the twin gets a quorum; with seven, neither block does.
    let replayed = replay_with_mode(Mode::Equivocate, 4, create_traffic());
    expect_note(
        &replayed,
        "Votes",
        &format!("server {} signed twice", get_byzantine_server(&replayed)),
    );
    // The voter that got both versions.
    assert!(count_disconnections(&replayed, 0..4) > 0);
    expect_skipped_view(&replay_with_mode(Mode::Equivocate, 7, create_traffic()));
}

#[test]
fn withholding_server_is_passed_over() {
    let events = [create_traffic(), create_registrations(2)].concat();
    expect_skipped_view(&replay_with_mode(Mode::Withhold, 4, events));
}

#[test]
fn stalling_leader_loses_its_view() {
    expect_skipped_view(&replay_with_mode(Mode::Stall, 4, create_traffic()));
}

#[test]
fn later_leader_commits_censored_records_and_nonces() {
    replay_with_mode(Mode::Censor, 4, [create_traffic(), create_registrations(2)].concat());
}

#[test]
fn forged_share_is_rejected_and_its_server_named() {
    let replayed = replay_with_mode(Mode::ForgeShare, 4, create_registrations(12));
    let is_named = |entry: &Entry| {
        matches!(entry, Entry::Register(registration)
            if registration.credential.as_ref().unwrap().rejected_servers == [get_byzantine_server(&replayed)])
    };
    assert!(replayed.entries.iter().any(is_named));
}

#[test]
fn registration_does_not_wait_for_a_slow_share() {
    let replayed = replay_with_mode(Mode::SlowShare, 4, create_registrations(6));
    assert!(replayed.report["register"]["max_ms"].as_f64().unwrap() < 60_000.0);
}

#[test]
fn stale_state_is_not_accepted_as_fresh() {
    expect_caught(&replay_with_mode(Mode::StaleRead, 4, create_traffic()), &["proof"]);
}

#[test]
fn truncated_page_is_discarded() {
    let replayed = replay_with_mode(Mode::TruncateRead, 4, create_traffic());
    expect_caught(&replayed, &["the number of records", "proof"]);
}

#[test]
fn forged_receipt_is_discarded() {
    // Only a notice's receipt comes straight from a server. A notice goes to f + 1 of the 4 at first,
    // so fewer than 4 of 40, one for each forgery, reach the Byzantine one with probability 1e-8.
    let events = [create_traffic(), create_registrations(40)].concat();
    let replayed = replay_with_mode(Mode::ForgeReceipt, 4, events);
    expect_caught(&replayed, &["signature", "signers", "proof"]);
}

#[test]
fn falsely_refused_record_is_saved_once() {
    replay_with_mode(Mode::FalseRefusal, 4, create_traffic());
}

/// The trace has no fetch, so the Byzantine server can only have truncated what it sent to the wiped server.
#[test]
fn wiped_server_recovers_while_a_peer_truncates_pages() {
    replay_recovery(Mode::TruncateRead);
}

#[test]
fn wiped_server_recovers_while_a_peer_serves_old_state() {
    replay_recovery(Mode::StaleRead);
}

#[test]
fn service_continues_while_a_peer_floods_every_channel() {
    // With many mailboxes, the phones do not spend the test on decrypting the flood.
    let header = json!({"nodes": 4, "users": 2_000_000});
    replay_with_header(Mode::Flood, json!("leader"), header, create_traffic());
}

#[test]
fn service_continues_while_a_peer_sends_garbage_on_every_channel() {
    replay_with_mode(Mode::Garbage, 4, create_traffic());
}
