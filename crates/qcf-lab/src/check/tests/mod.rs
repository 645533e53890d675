//! Feeds the checker valid histories, and histories with each kind of violation.

mod deliveries;
mod fixture;
mod growth;
mod mixes;
mod phones;
mod stalls;
mod votes;

use qcf_protocol::{Digest, Header, Signers};

use self::fixture::{History, get_status};
use super::verdict::{Promise, Status};
use crate::{history::*, trace::Action};

/// Expects that `edit` makes a valid history violate `promise` with a message that holds `cause`.
#[track_caller]
fn expect_violation(promise: Promise, cause: &str, edit: impl FnOnce(&mut History)) {
    let mut history = History::create_valid();
    edit(&mut history);
    let verdicts = history.check();
    let prefix = format!("{promise:?}:");
    let is_expected = |example: &String| example.starts_with(&prefix) && example.contains(cause);
    assert!(verdicts.list_examples().iter().any(is_expected), "expected {cause:?}:\n{verdicts}");
    assert_eq!(get_status(&verdicts, promise), Status::Violated);
}

#[track_caller]
fn expect_no_violation(edit: impl FnOnce(&mut History)) {
    let mut history = History::create_valid();
    edit(&mut history);
    let verdicts = history.check();
    assert_eq!(verdicts.violations, 0, "{verdicts}");
}

/// Adds a certified header that `edit` derives from the one of the last fetch.
fn add_header(history: &mut History, edit: impl FnOnce(&mut Header)) {
    let mut header = history.checkpoints[&history.fetches[2].checkpoint.unwrap()].header.clone();
    edit(&mut header);
    history.add_checkpoint(history.network.certify(header));
}

fn get_messages(history: &mut History) -> &mut Vec<DecryptedMessage> {
    &mut history.fetches[2].inbox.as_mut().unwrap().messages
}

/// Adds a refused send and a stale fetch.
fn add_failures(history: &mut History) {
    history.add_unsaved_send(SendOutcome::Refused);
    history.add_fetch();
    history.fetches[3].outcome = FetchOutcome::Stale;
}

#[test]
fn valid_history_gets_one_verdict_for_each_promise() {
    use Status::*;
    let verdicts = History::create_valid().check();
    let statuses = Promise::ALL.map(|promise| get_status(&verdicts, promise));
    let expected = [
        Holds,
        Holds,
        NotObservable,
        Holds,
        Holds,
        NotExercised,
        NotObservable,
        Holds,
        Holds,
        Holds,
        NotExercised,
        NotExercised,
    ];
    assert_eq!((statuses, verdicts.violations), (expected, 0), "{verdicts}");
}

#[test]
fn invalid_receipt_violates_p1() {
    expect_violation(Promise::P1, "without a receipt", |history| history.sends[0].receipt = None);
    expect_violation(Promise::P1, "the receipt is invalid", |history| {
        history.sends[0].receipt.as_mut().unwrap().position = 0;
    });
    expect_violation(Promise::P1, "not for mailbox", |history| {
        let network = &history.network.network;
        let layout = network.get_config().parameters.get_layout(0);
        let is_elsewhere = |address: &String| {
            let selector = network.select_mailbox(&qcf_protocol::Address::parse(address).unwrap());
            layout.get_mailbox(&selector) != history.get_log().mailbox
        };
        let address = (1..).map(|user| format!("user{user}@example.org")).find(is_elsewhere);
        history.sends[0].call.address = address.unwrap();
    });
    for (signers, cause) in [(0b0011, "fewer than"), (0b1011, "checkpoint is invalid")] {
        expect_violation(Promise::P1, cause, |history| {
            let id = history.sends[0].receipt.as_ref().unwrap().checkpoint;
            history.checkpoints.get_mut(&id).unwrap().certificate.signers = Signers(signers);
        });
    }
}

#[test]
fn lost_moved_or_duplicated_record_violates_p1() {
    expect_violation(Promise::P1, "lacks 0..4", |history| {
        history.get_records().pop();
        history.dump_logs();
    });
    expect_violation(Promise::P1, "differ from the agreed", |history| {
        history.get_records().swap(1, 2);
        history.dump_logs();
    });
    expect_violation(Promise::P1, "one record at positions [1, 4]", |history| {
        history.get_records().extend_from_within(1..2);
        history.dump_logs();
    });
    expect_violation(Promise::P1, "lost or changed a record between heights", |history| {
        history.get_records().pop();
        history.add_send();
    });
    expect_violation(Promise::P1, "has 0 records", |history| history.logs.clear());
}

#[test]
fn fork_violates_p1() {
    for height_step in [0, 1] {
        expect_violation(Promise::P1, "two forks", |history| {
            add_header(history, |header| {
                (header.height, header.time_ms) = (header.height + height_step, header.time_ms + 1)
            });
        });
    }
}

#[test]
fn honest_server_that_lags_or_diverges_violates_p1() {
    expect_violation(Promise::P1, "server 2", |history| history.logs[2].root = Digest([1; 32]));
    expect_violation(Promise::P1, "holds 0 of the 4", |history| _ = history.logs.remove(2));
    expect_violation(Promise::P1, "did not catch up", |history| history.servers[2].height = None);
    expect_violation(Promise::P1, "no line for it", |history| _ = history.servers.remove(2));
    expect_no_violation(|history| {
        history.logs[2].root = Digest([1; 32]);
        history.servers[2].is_honest = false;
    });
}

#[test]
fn inbox_that_differs_from_the_sends_violates_p1() {
    expect_violation(Promise::P1, "did not decrypt", |history| _ = get_messages(history).remove(1));
    expect_violation(Promise::P1, "twice", |history| {
        get_messages(history).extend_from_within(1..2)
    });
    expect_violation(Promise::P1, "nobody sent", |history| {
        get_messages(history)[1].note_digest = digest_note(b"altered");
    });
    expect_violation(Promise::P1, "nobody sent", |history| _ = history.sends.remove(0));
}

#[test]
fn gap_or_altered_record_violates_p2() {
    expect_violation(Promise::P2, "skips", |history| history.fetches[2].ranges[0].start = 1);
    expect_violation(Promise::P2, "differ from the agreed", |history| {
        history.fetches[2].ranges[0].records_digest = Digest([1; 32]);
    });
    expect_violation(Promise::P2, "heads are invalid", |history| history.fetches[2].ranges.clear());
    expect_violation(Promise::P2, "heads are invalid", |history| {
        history.fetches[2].ranges[0].head = history.fetches[0].ranges[0].head.clone();
    });
    expect_violation(Promise::P2, "ends at 2 of the 4", |history| {
        let head = history.fetches[2].ranges[0].head.clone();
        history.fetches[2].ranges[0] =
            FetchedRange { head, ..history.fetches[0].ranges[0].clone() };
    });
}

#[test]
fn false_freshness_violates_p2() {
    expect_violation(Promise::P2, "without a nonce", |history| history.fetches[2].nonce = None);
    expect_violation(Promise::P2, "nonce proof is invalid", |history| {
        history.fetches[2].nonce.as_mut().unwrap().0.0.0[0] ^= 1;
    });
    expect_violation(Promise::P2, "before it began", |history| {
        history.fetches[0].call = history.fetches[2].call.clone();
    });
    expect_violation(Promise::P2, "reused", |history| history.fetches.extend_from_within(..1));
}

#[test]
fn false_attested_freshness_violates_p2() {
    let attest_fetch = |history: &mut History, index: usize, excess_view_count| {
        let fetch = &mut history.fetches[index];
        let view = history.checkpoints[&fetch.checkpoint.unwrap()].certificate.view;
        let Encoded((nonce, _)) = fetch.nonce.take().unwrap();
        fetch.attested_nonce =
            Some(Encoded((nonce, history.network.attest_nonce(&nonce, view + excess_view_count))));
    };
    expect_no_violation(|history| attest_fetch(history, 2, 0));
    expect_violation(Promise::P2, "attestation is invalid", |history| attest_fetch(history, 2, 1));
    expect_violation(Promise::P2, "before it began", |history| {
        attest_fetch(history, 0, 0);
        history.fetches[0].call = history.fetches[2].call.clone();
    });
}

#[test]
fn wrong_key_or_failed_registration_violates_p4() {
    expect_violation(Promise::P4, "not the address's key", |history| {
        history.get_credential().keys.0[3].1 = history.issue_key(4).1;
    });
    expect_violation(Promise::P4, "on 2 shares", |history| {
        history.get_credential().valid_shares = 2
    });
    expect_violation(Promise::P4, "honest server 3", |history| {
        history.get_credential().rejected_servers.push(3);
    });
    expect_violation(Promise::P4, "failed", |history| history.registrations[0].credential = None);
}

#[test]
fn refused_record_in_a_log_or_unresolved_send_violates_p5() {
    expect_violation(Promise::P5, "refused record is at position 1", |history| {
        history.sends[0].outcome = SendOutcome::Unknown;
        let outcome = SendOutcome::Refused;
        history.sends[0].resolution = Some(Resolution { end_us: 0, outcome, receipt: None });
    });
    expect_violation(Promise::P5, "never resolved", |history| {
        history.add_unsaved_send(SendOutcome::Unknown);
    });
    expect_violation(Promise::P5, "did not resume", |history| {
        history.run.restore_error = Some("no quorum".into());
    });
}

#[test]
fn acknowledged_envelope_must_get_its_receipt_despite_a_fault_of_its_mix() {
    let lose_send = |is_acknowledged: bool, fault_end_ms: u64| {
        move |history: &mut History| {
            history.run.version = 3;
            let fault = MixFaultSpan { start: 0, end: fault_end_ms, mix: None };
            history.run.mix_faults_ms.extend((fault_end_ms > 0).then_some(fault));
            history.add_unsaved_send(SendOutcome::Unknown);
            let send = history.sends.last_mut().unwrap();
            let (submission, end_us) = (send.submission.as_mut().unwrap(), send.call.end_us);
            submission.record.0.0[..4].copy_from_slice(&u32::MAX.to_le_bytes());
            submission.upload = Some(UploadEvidence { slot: 0, end_us, is_acknowledged });
        }
    };
    expect_violation(Promise::P5, "never resolved", lose_send(true, 100_000));
    expect_no_violation(lose_send(false, 100_000));
    expect_violation(Promise::P5, "unknown although", lose_send(false, 0));
}

#[test]
fn failure_with_f_faulty_servers_violates_p5() {
    for cause in ["refused although", "stale although"] {
        expect_violation(Promise::P5, cause, |history| {
            history.add_fault(0, Action::Byzantine, &[3], false);
            add_failures(history);
        });
    }
    expect_violation(Promise::P5, "failed although", |history| {
        history.fetches[2].outcome = FetchOutcome::Failed;
    });
}

#[test]
fn unknown_outcome_violates_p5_only_while_service_is_expected() {
    let resolve_later = |faulty_servers: &'static [usize]| {
        move |history: &mut History| {
            history.add_fault(0, Action::Byzantine, faulty_servers, false);
            let send = &mut history.sends[2];
            let (end_us, receipt) = (send.call.end_us, send.receipt.take());
            send.resolution = Some(Resolution { end_us, outcome: SendOutcome::Saved, receipt });
            send.outcome = SendOutcome::Unknown;
        }
    };
    expect_violation(Promise::P5, "unknown although", resolve_later(&[3]));
    expect_no_violation(resolve_later(&[2, 3]));
}

#[test]
fn failures_are_allowed_until_5_s_after_a_quorum_returns() {
    let pairs = [
        (Action::Kill, Action::Restart),
        (Action::Pause, Action::Resume),
        (Action::Isolate, Action::Heal),
    ];
    for (onset, undo) in pairs {
        let fail_after = |delay_ms: u64| {
            move |history: &mut History| {
                history.add_fault(20_000, onset, &[2, 3], false);
                history.add_fault(30_000, undo, &[2], false);
                history.add_sample(30_001, 2, false);
                history.advance_time(20_000 + delay_ms);
                add_failures(history);
            }
        };
        expect_no_violation(fail_after(4000));
        expect_violation(Promise::P5, "refused although", fail_after(6000));
    }
}

#[test]
fn restarted_server_is_faulty_until_it_answers() {
    expect_no_violation(|history| {
        history.add_fault(0, Action::Byzantine, &[3], false);
        history.add_fault(1, Action::Kill, &[2], false);
        history.add_fault(2, Action::Restart, &[2], false);
        add_failures(history);
    });
}

#[test]
fn wiped_server_is_faulty_until_it_is_active() {
    let fail_during_recovery = |history: &mut History| {
        history.add_fault(0, Action::Byzantine, &[3], false);
        for (at_ms, action) in [(1, Action::Kill), (2, Action::Wipe), (3, Action::Restart)] {
            history.add_fault(at_ms, action, &[2], false);
        }
        add_failures(history);
    };
    expect_no_violation(|history| {
        fail_during_recovery(history);
        history.add_sample(1000, 2, false);
    });
    expect_violation(Promise::P5, "stale although", |history| {
        fail_during_recovery(history);
        history.add_sample(1000, 2, true);
    });
}

#[test]
fn progress_without_a_quorum_violates_p5() {
    for cause in ["saved while no quorum", "fresh while no quorum"] {
        expect_violation(Promise::P5, cause, |history| {
            history.add_fault(0, Action::Isolate, &[2, 3], false);
        });
    }
    expect_no_violation(|history| history.add_fault(0, Action::Isolate, &[1, 2, 3], false));
}

#[test]
fn key_without_a_readable_notice_violates_p8() {
    expect_violation(Promise::P8, "receipt is invalid", |history| {
        history.get_credential().notice.0.0[60] ^= 1;
    });
    expect_violation(Promise::P8, "does not decrypt", |history| {
        let send = history.sends[0].clone();
        history.get_credential().notice = send.submission.unwrap().record;
        history.get_credential().notice_receipt = send.receipt.unwrap();
    });
    expect_violation(Promise::P8, "certificate is invalid", |history| {
        history.add_registration_signed_by(2);
        history.dump_logs();
    });
    expect_violation(Promise::P8, "omits period 9", |history| {
        let key = history.issue_key(9);
        history.get_credential().keys.0.push(key);
    });
    expect_violation(Promise::P8, "differ from the agreed", |history| {
        history.get_records().remove(0);
        history.dump_logs();
    });
}

#[test]
fn time_that_stands_still_or_runs_ahead_is_a_violation() {
    expect_violation(Promise::Time, "did not increase", |history| {
        add_header(history, |header| header.height += 5);
    });
    expect_violation(Promise::Time, "ahead", |history| history.run.start_unix_ms -= 5000);
}

#[test]
fn crash_or_invalid_answer_of_an_honest_server_is_a_violation() {
    expect_violation(Promise::Servers, "server 1 exited", |history| {
        history.others.push(Entry::Crash(CrashEntry {
            server: 1,
            at_us: 0,
            reason: "panic".into(),
        }));
    });
    expect_violation(Promise::Servers, "honest server 1", |history| {
        let answer = InvalidAnswer { server: 1, reason: "wrong proof".into() };
        history.fetches[0].call.invalid_answers.push(answer);
    });
}

#[test]
fn failed_fetch_in_an_outage_with_running_servers_violates_p5() {
    let fetch_during = |action, servers: &'static [usize], outcome| {
        move |history: &mut History| {
            history.add_fault(20_000, action, servers, false);
            history.advance_time(20_000);
            history.add_fetch();
            history.fetches[3].outcome = outcome;
        }
    };
    let (failed, cause) = (FetchOutcome::Failed, "was not stale");
    for action in [Action::Kill, Action::Pause, Action::Isolate] {
        expect_violation(Promise::P5, cause, fetch_during(action, &[2, 3], failed));
        expect_no_violation(fetch_during(action, &[2, 3], FetchOutcome::Stale));
    }
    expect_violation(Promise::P5, cause, fetch_during(Action::Kill, &[1, 2, 3], failed));
    expect_no_violation(fetch_during(Action::Kill, &[0, 1, 2, 3], failed));
    expect_no_violation(fetch_during(Action::Byzantine, &[2, 3], failed));
}

#[test]
fn blame_of_an_honest_server_is_a_violation() {
    let blame_server = |is_honest| {
        move |history: &mut History| {
            history.add_sample(0, 0, true);
            let Some(Entry::Sample(sample)) = history.others.last_mut() else { unreachable!() };
            sample.status.as_mut().unwrap().blamed_servers.push(3);
            history.servers[3].is_honest = is_honest;
        }
    };
    expect_violation(Promise::Servers, "honest server 3 is blamed", blame_server(true));
    expect_no_violation(blame_server(false));
}
