//! Stalls that violate P6, and gaps that it allows.

use super::{
    expect_no_violation, expect_violation,
    fixture::{History, get_status},
    mixes,
};
use crate::{
    check::verdict::{Promise, Status},
    history::*,
    holds::{Hold, Stage},
    trace::Action,
};

/// Adds `send_count` sends that start now and are saved after `duration_ms`.
pub fn add_slow_sends(history: &mut History, send_count: usize, duration_ms: u64) {
    let (start_us, first_index) = (history.get_time_ms() * 1000, history.sends.len());
    history.advance_time(duration_ms);
    (0..send_count).for_each(|_| history.add_send());
    history.sends[first_index..].iter_mut().for_each(|send| send.call.start_us = start_us);
    history.dump_logs();
}

fn add_commit(history: &mut History, at_ms: i64) {
    let (unix_ms, height) = (history.run.start_unix_ms + at_ms as u64, at_ms as u64);
    history.others.push(Entry::Commit(CommitEntry {
        server: 0,
        unix_ms,
        epoch: 0,
        view: height,
        height,
        time_ms: unix_ms,
        leaders: Vec::new(),
        excluded_leaders: Vec::new(),
    }));
}

#[test]
fn stall_of_over_3_s_under_any_one_fault_violates_p6() {
    let faults = [
        (Action::Kill, true),
        (Action::Kill, false),
        (Action::Pause, false),
        (Action::Isolate, false),
        (Action::Byzantine, false),
    ];
    for (action, is_leader) in faults {
        // The stall begins long after the fault.
        let stall_for = |stall_ms| {
            move |history: &mut History| {
                history.add_fault(0, action, &[3], is_leader);
                add_slow_sends(history, 10, stall_ms);
            }
        };
        let mut history = History::create_valid();
        stall_for(2900)(&mut history);
        assert_eq!(get_status(&history.check(), Promise::P6), Status::Holds);
        expect_violation(Promise::P6, "sends stalled for 31", stall_for(3100));
    }
}

#[test]
fn receipts_that_all_come_before_they_are_due_exercise_p6() {
    let mut history = History::create_valid();
    history.add_fault(0, Action::Kill, &[3], false);
    history.advance_time(4000);
    add_slow_sends(&mut history, 10, 0);
    history.sends.iter_mut().for_each(|send| send.call.start_us = send.call.end_us);
    history.registrations.iter_mut().for_each(|it| it.call.start_us = it.call.end_us);
    assert_eq!(get_status(&history.check(), Promise::P6), Status::Holds);
}

#[test]
fn acceptances_can_stall_and_so_can_the_receipts_of_separate_mixes() {
    let upload_until = |upload_ms: i64, slot_end_ms: i64| {
        move |history: &mut History| {
            history.add_fault(0, Action::Kill, &[3], false);
            add_slow_sends(history, 10, 6000);
            for send in history.sends.iter_mut().rev().take(10) {
                let (submission, end_us) =
                    (send.submission.as_mut().unwrap(), send.call.start_us + upload_ms * 1000);
                submission.upload = Some(UploadEvidence { slot: 0, end_us, is_acknowledged: true });
                submission.start_us = send.call.start_us + slot_end_ms * 1000;
            }
        }
    };
    expect_violation(Promise::P6, "uploads stalled for 4000", upload_until(4000, 5000));
    let mut history = History::create_valid();
    upload_until(500, 2000)(&mut history);
    assert_eq!(get_status(&history.check(), Promise::P6), Status::Holds);
    mixes::expect_no_violation(upload_until(500, 5000));
    mixes::expect_violation(Promise::P6, "uploads stalled for 4000", upload_until(4000, 5000));
    mixes::expect_violation(Promise::P6, "sends stalled for 40", upload_until(500, 2000));
}

/// Adds 10 accepted sends, whose slot ends at once and whose receipts come after `duration_ms`.
fn add_slow_deliveries(history: &mut History, duration_ms: u64) {
    add_slow_sends(history, 10, duration_ms);
    for send in history.sends.iter_mut().rev().take(10) {
        let (submission, end_us) = (send.submission.as_mut().unwrap(), send.call.start_us);
        submission.upload = Some(UploadEvidence { slot: 0, end_us, is_acknowledged: true });
        submission.start_us = end_us;
    }
}

/// Returns whether P6 is violated by a delivery that takes `duration_ms` from about 10 s.
fn is_delivery_late(duration_ms: u64, edit_history: impl FnOnce(&mut History)) -> bool {
    let mut history = History::create_valid();
    add_slow_deliveries(&mut history, duration_ms);
    edit_history(&mut history);
    let is_expected = |example: &String| example.starts_with("P6:") && example.contains("delivery");
    history.check().list_examples().iter().any(is_expected)
}

#[test]
fn delivery_beyond_the_timeouts_of_its_turns_violates_p6() {
    // Two hops and the slices have 3 s each, and the one faulty server has 12 s.
    assert!(!is_delivery_late(21_000, |_| {}));
    assert!(is_delivery_late(21_500, |_| {}));
    let double_round_trip = |history: &mut History| history.run.added_round_trip_ms = 200;
    assert!(!is_delivery_late(42_000, double_round_trip));
    assert!(is_delivery_late(42_500, double_round_trip));
}

#[test]
fn delivery_limit_starts_again_after_a_hold_or_an_outage() {
    let add_hold = |history: &mut History| {
        history.run.trace.holds =
            vec![Hold { stage: Stage::Slice, from_ms: Some(0), until_ms: 30_000 }];
    };
    let add_outage = |history: &mut History| {
        history.add_fault(12_000, Action::Pause, &[2, 3], false);
        history.add_fault(25_000, Action::Resume, &[2, 3], false);
    };
    for edit_history in [add_hold as fn(&mut History), add_outage] {
        assert!(!is_delivery_late(40_500, edit_history));
        assert!(is_delivery_late(41_500, edit_history));
    }
}

#[test]
fn stall_before_the_first_success_violates_p6() {
    expect_violation(Promise::P6, "sends stalled for 40", |history| {
        *history = History::new();
        history.add_fault(0, Action::Byzantine, &[3], false);
        add_slow_sends(history, 10, 4000);
    });
}

#[test]
fn stall_of_registrations_violates_p6() {
    expect_violation(Promise::P6, "registrations stalled for 40", |history| {
        history.add_fault(0, Action::Byzantine, &[3], false);
        let start_us = history.get_time_ms() * 1000;
        history.advance_time(4000);
        (0..10).for_each(|_| history.add_registration());
        history.registrations[1..].iter_mut().for_each(|entry| entry.call.start_us = start_us);
        history.dump_logs();
    });
}

#[test]
fn one_slow_send_violates_p6_if_no_block_is_committed_or_at_twice_the_limit() {
    let commit_every = |interval_ms, duration_ms| {
        move |history: &mut History| {
            history.add_fault(0, Action::Byzantine, &[3], false);
            (0..20_000).step_by(interval_ms).for_each(|at_ms| add_commit(history, at_ms));
            add_slow_sends(history, 1, duration_ms);
        }
    };
    expect_no_violation(commit_every(2900, 5900));
    expect_violation(Promise::P6, "sends stalled for 61", commit_every(2900, 6100));
    expect_violation(Promise::P6, "sends stalled for 59", commit_every(3100, 5900));
}

#[test]
fn stall_without_a_fault_or_across_the_first_violates_p6() {
    for servers in [&[][..], &[3]] {
        expect_violation(Promise::P6, "sends stalled for 40", |history| {
            history.add_fault(12_000, Action::Kill, servers, false);
            add_slow_sends(history, 10, 4000);
        });
    }
}

#[test]
fn stall_with_more_than_f_faulty_servers_is_allowed_until_service_is_expected_again() {
    let send_after_outage = |start_ms: i64| {
        move |history: &mut History| {
            history.add_fault(11_500, Action::Byzantine, &[3], false);
            history.add_fault(11_500, Action::Pause, &[2], false);
            history.add_fault(20_000, Action::Resume, &[2], false);
            history.advance_time((start_ms - history.get_time_ms()) as u64);
            add_slow_sends(history, 10, 15_000);
        }
    };
    expect_no_violation(send_after_outage(12_000));
    expect_no_violation(send_after_outage(24_000));
    expect_violation(Promise::P6, "from 26000 ms", send_after_outage(26_000));
}

#[test]
fn stall_limit_follows_the_round_trip() {
    expect_no_violation(|history| {
        history.run.added_round_trip_ms = 200;
        history.add_fault(0, Action::Kill, &[3], true);
        add_slow_sends(history, 10, 5900);
    });
}

#[test]
fn fault_without_operations_does_not_exercise_p6() {
    let mut history = History::create_valid();
    history.add_fault(20_000, Action::Kill, &[3], true);
    assert_eq!(get_status(&history.check(), Promise::P6), Status::NotExercised);
}
