//! Liars and faults at each stage of a batch and of a DKG. No accepted send is lost.

use qcf_lab::{history::Entry, trace::Mode};
use serde_json::{Value, json};

use crate::harness::*;

const SEND_INTERVAL_MS: u64 = 100;

/// Expects that all sends of `times_ms` were accepted and saved, and that each mode was acted on.
fn replay_sends(
    mut header: Value,
    times_ms: std::ops::Range<u64>,
    mut events: Vec<Value>,
) -> Replayed {
    let lab = Lab::create_in_memory();
    let sends = Vec::from_iter(
        times_ms.step_by(SEND_INTERVAL_MS as usize).map(|at_ms| create_send(at_ms, at_ms)),
    );
    let send_count = sends.len();
    events.extend(sends);
    header["users"] = 2_000_000.into();
    lab.write_trace("mixing", header, events);
    let replayed = lab.replay("mixing", "--relay-delay-ms 0");

    expect_holds(&replayed, &["P1", "P5", "P10", "Servers", "Votes"]);
    expect_no_failure(&replayed, &[("accept", send_count), ("send", send_count)]);
    let lies = replayed.report["lies"].as_object().unwrap();
    assert!(lies.values().all(|count| *count != 0), "{lies:?}");
    replayed
}

/// In 7 slots, each of 4 or 7 servers is the first author of a batch.
fn replay_modes(server_count: usize, modes: &[Mode]) -> Replayed {
    let faults =
        modes.iter().zip(0..).map(|(mode, server)| create_mode_fault(0, *mode, json!([server])));
    replay_sends(json!({"nodes": server_count}), 300..7300, faults.collect())
}

#[test]
fn batches_finish_beside_a_silent_and_a_trickling_server() {
    replay_modes(7, &[Mode::WithholdMixing, Mode::TrickleMixing]);
}

#[test]
fn batches_finish_beside_a_lying_attester_and_an_equivocating_author() {
    replay_modes(7, &[Mode::ForgeAttestation, Mode::EquivocateHop]);
}

#[test]
fn lying_authors_are_caught() {
    expect_caught(&replay_modes(7, &[Mode::ForgeHop, Mode::RepeatRow]), 2);
}

#[test]
fn false_shares_and_plaintexts_are_not_appended() {
    expect_caught(&replay_modes(7, &[Mode::ForgeDecryptionShare, Mode::ForgeCheckShare]), 2);
    // The order of combiners is a hash. While slices are held, each server gets its turn.
    let holds = json!([{"stage": "slice", "from_ms": 0, "until_ms": 20_000}]);
    let fault = create_mode_fault(0, Mode::ForgePlaintext, json!([0]));
    replay_sends(json!({"nodes": 4, "holds": holds}), 300..7300, vec![fault]);
}

fn expect_caught(replayed: &Replayed, liar_count: usize) {
    for server in 0..liar_count {
        expect_note(replayed, "Servers", &format!("server {server} was caught"));
    }
}

#[test]
fn senders_believe_no_false_acceptance_and_no_false_manifest() {
    let replayed = replay_modes(7, &[Mode::ForgeAcceptance, Mode::ForgeManifest]);
    assert_ne!(replayed.report["outcomes"]["invalid_answers"], 0);
}

#[test]
fn first_key_is_generated_beside_a_false_complainer_and_a_lying_dealer() {
    let holds = json!([{"stage": "receiver_key", "until_ms": 1000}]);
    let faults = [(Mode::FalseComplaint, 0), (Mode::ForgeDealing, 1)]
        .map(|(mode, server)| create_mode_fault(0, mode, json!([server])));
    replay_sends(json!({"nodes": 7, "holds": holds}), 15_000..18_000, faults.into());
}

/// The sends are accepted before the first fault, so each later stage meets one.
#[test]
fn accepted_sends_survive_a_fault_at_each_stage_of_their_batches() {
    let (mut holds, mut faults) = (Vec::new(), Vec::new());
    for (stage, at_ms, actions, servers) in [
        ("first_hop", 7000, &["kill", "wipe", "restart"][..], &[0][..]),
        ("last_hop", 11_000, &["kill", "restart"], &[0, 1, 2, 3]),
        ("slice", 17_000, &["isolate", "heal"], &[1, 2]),
    ] {
        holds.push(json!({"stage": stage, "from_ms": 0, "until_ms": at_ms + 500}));
        let times_ms = (at_ms..).step_by(600);
        faults.extend(
            actions
                .iter()
                .zip(times_ms)
                .map(|(action, at_ms)| create_fault(at_ms, action, json!(servers))),
        );
    }
    let replayed = replay_sends(json!({"nodes": 4, "holds": holds}), 0..2000, faults);
    for entry in &replayed.entries {
        if let Entry::Send(send) = entry {
            assert!(send.call.end_us > 17_500_000, "a slice was not held: {:?}", send.call);
        }
    }
}
