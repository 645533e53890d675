//! Liars and faults at each stage of a batch and of a DKG. No accepted send is lost.

use qcf_lab::{
    history::{Entry, SendOutcome},
    trace::Mode,
};
use serde_json::{Value, json};

use crate::harness::*;

const SEND_INTERVAL_MS: u64 = 100;

/// Expects that the promises held for the sends of `times_ms`, and that each mode was acted on.
fn replay_trace(
    mut header: Value,
    times_ms: std::ops::Range<u64>,
    mut events: Vec<Value>,
) -> Replayed {
    let lab = Lab::create_in_memory();
    let sends = Vec::from_iter(
        times_ms.step_by(SEND_INTERVAL_MS as usize).map(|at_ms| create_send(at_ms, at_ms)),
    );
    events.extend(sends);
    header["users"] = 2_000_000.into();
    lab.write_trace("mixing", header, events);
    let replayed = lab.replay("mixing", "--relay-delay-ms 0");

    expect_holds(&replayed, &["P1", "P5", "P10", "Servers", "Votes"]);
    let lies = replayed.report["lies"].as_object().unwrap();
    assert!(lies.values().all(|count| *count != 0), "{lies:?}");
    replayed
}

/// Like [`replay_trace`], and also expects that all sends were accepted and saved.
fn replay_sends(header: Value, times_ms: std::ops::Range<u64>, events: Vec<Value>) -> Replayed {
    let send_count = times_ms.clone().step_by(SEND_INTERVAL_MS as usize).count();
    let replayed = replay_trace(header, times_ms, events);
    expect_no_failure(&replayed, &[("accept", send_count), ("send", send_count)]);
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
    // The order of combiners is a hash, and each asks only the next few servers. While slices are held,
    // each server gets its turn, so an honest one asks each liar.
    let holds = json!([{"stage": "slice", "from_ms": 0, "until_ms": 20_000}]);
    let faults = [(Mode::ForgeDecryptionShare, 0), (Mode::ForgeCheckShare, 1)]
        .map(|(mode, server)| create_mode_fault(0, mode, json!([server])));
    expect_caught(&replay_sends(json!({"nodes": 7, "holds": holds}), 300..7300, faults.into()), 2);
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

/// Sends continue through the faults. The first are accepted before any, so each later stage meets one.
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
    let replayed = replay_trace(json!({"nodes": 4, "holds": holds}), 0..20_000, faults);
    expect_no_failure(&replayed, &[]);
    let mut accepted_times_ms = Vec::new();
    for entry in &replayed.entries {
        let Entry::Send(send) = entry else { continue };
        // The last two faults leave no quorum, so an envelope may miss its slot. P5 limits when.
        if send.get_upload().is_some_and(|upload| upload.is_acknowledged) {
            assert_eq!(send.outcome, SendOutcome::Saved, "{:?}", send.call);
            assert!(send.call.end_us > 17_500_000, "a slice was not held: {:?}", send.call);
            accepted_times_ms.push(send.call.scheduled_us / 1000);
        }
    }
    let count_accepted = |times_ms: std::ops::Range<i64>| {
        accepted_times_ms.iter().filter(|time_ms| times_ms.contains(time_ms)).count()
    };
    // One faulty server is no reason to refuse a send.
    assert_eq!(count_accepted(0..9000), 90);
    for times_ms in [11_000..17_000, 17_000..20_000] {
        assert_ne!(count_accepted(times_ms.clone()), 0, "no send of {times_ms:?} was accepted");
    }
}
