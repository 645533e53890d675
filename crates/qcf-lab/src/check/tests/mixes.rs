//! What a stopped mix, a long slot and an expiry excuse in a history of version 3, and what they do not.

use super::{fixture::History, stalls::add_slow_sends};
use crate::{
    check::verdict::Promise,
    history::{
        MixFaultSpan,
        MixRole::{self, Entry, Exit},
        Resolution, SendEntry, SendOutcome, UploadEvidence,
    },
    trace::Action,
};

/// The slot of time 0, whose mixes the faults name.
const FAULTY_SLOT: u64 = 0;
/// Its route has the other two mixes.
const HEALTHY_SLOT: u64 = 2;

#[track_caller]
pub fn expect_violation(promise: Promise, cause: &str, edit: impl FnOnce(&mut History)) {
    super::expect_violation(promise, cause, |history| {
        history.run.version = 3;
        edit(history)
    });
}

#[track_caller]
pub fn expect_no_violation(edit: impl FnOnce(&mut History)) {
    super::expect_no_violation(|history| {
        history.run.version = 3;
        edit(history)
    });
}

fn stop_mix(history: &mut History, role: MixRole, end_ms: u64) {
    history.run.mix_faults_ms.push(MixFaultSpan { start: 9000, end: end_ms, mix: Some(role) });
}

/// Makes `send` upload to `slot` at its start.
fn set_upload(send: &mut SendEntry, slot: u64, is_acknowledged: bool) {
    let (submission, end_us) = (send.submission.as_mut().unwrap(), send.call.start_us);
    submission.upload = Some(UploadEvidence { slot, end_us, is_acknowledged });
    submission.start_us = end_us;
}

/// Adds 10 sends of `slot` that wait `duration_ms` for their receipts.
fn add_slow_slot(history: &mut History, slot: u64, duration_ms: u64) {
    add_slow_sends(history, 10, duration_ms);
    history.sends.iter_mut().rev().take(10).for_each(|send| set_upload(send, slot, true));
}

#[test]
fn refusal_violates_p5_unless_two_mixes_are_stopped() {
    let refuse_without = |roles: &'static [MixRole]| {
        move |history: &mut History| {
            roles.iter().for_each(|role| stop_mix(history, *role, 100_000));
            history.add_unsaved_send(SendOutcome::Refused);
        }
    };
    expect_violation(Promise::P5, "refused although", refuse_without(&[Entry]));
    expect_violation(Promise::P5, "refused although", refuse_without(&[Exit, Exit]));
    expect_no_violation(refuse_without(&[Entry, Exit]));
}

#[test]
fn late_receipt_is_allowed_only_while_a_mix_of_its_route_is_stopped() {
    let resolve_later = |slot, fault_end_ms| {
        move |history: &mut History| {
            stop_mix(history, Exit, fault_end_ms);
            add_slow_sends(history, 1, 22_000);
            let send = history.sends.last_mut().unwrap();
            set_upload(send, slot, true);
            let (end_us, receipt) = (send.call.end_us, send.receipt.take());
            send.resolution = Some(Resolution { end_us, outcome: SendOutcome::Saved, receipt });
            send.outcome = SendOutcome::Unknown;
        }
    };
    expect_no_violation(resolve_later(FAULTY_SLOT, 30_000));
    expect_violation(Promise::P5, "unknown although", resolve_later(FAULTY_SLOT, 20_000));
    expect_violation(Promise::P5, "unknown although", resolve_later(HEALTHY_SLOT, 30_000));
}

#[test]
fn expiry_excuses_a_lost_send_only_after_a_fault_that_lasts_until_near_it() {
    // The send starts at 10 s, and its slot expires at 3,601 s.
    let lose_send = |history: &mut History| {
        history.add_unsaved_send(SendOutcome::Unknown);
        let send = history.sends.last_mut().unwrap();
        set_upload(send, FAULTY_SLOT, true);
        history.run.restore_us = 4_000_000_000;
    };
    let lose_in_outage = |end_ms| {
        move |history: &mut History| {
            lose_send(history);
            history.add_fault(10_500, Action::Pause, &[2, 3], false);
            history.add_fault(end_ms, Action::Resume, &[2, 3], false);
        }
    };
    let lose_without_exit = |end_ms| {
        move |history: &mut History| {
            lose_send(history);
            stop_mix(history, Exit, end_ms);
        }
    };
    expect_violation(Promise::P5, "never resolved", lose_send);
    expect_violation(Promise::P5, "never resolved", lose_in_outage(3_200_000));
    expect_violation(Promise::P5, "never resolved", lose_without_exit(3_200_000));
    expect_no_violation(lose_in_outage(3_400_000));
    expect_no_violation(lose_without_exit(3_400_000));
}

#[test]
fn unacknowledged_envelope_that_is_in_a_log_must_get_its_receipt() {
    expect_violation(Promise::P5, "never resolved", |history| {
        stop_mix(history, Entry, 100_000);
        let send = &mut history.sends[0];
        set_upload(send, FAULTY_SLOT, false);
        (send.outcome, send.receipt) = (SendOutcome::Unknown, None);
    });
}

#[test]
fn upload_within_an_outage_violates_p5() {
    expect_violation(Promise::P5, "left while no quorum", |history| {
        history.add_fault(20_000, Action::Kill, &[2, 3], false);
        history.advance_time(20_000);
        history.add_unsaved_send(SendOutcome::Unknown);
        set_upload(history.sends.last_mut().unwrap(), HEALTHY_SLOT, false);
    });
}

#[test]
fn stopped_mix_excuses_only_the_stall_of_its_own_slots_until_it_has_recovered() {
    let stall_for = |slot, duration_ms| {
        move |history: &mut History| {
            stop_mix(history, Exit, 15_000);
            add_slow_slot(history, slot, duration_ms);
        }
    };
    expect_violation(Promise::P6, "sends stalled for 40", stall_for(HEALTHY_SLOT, 4000));
    expect_no_violation(stall_for(FAULTY_SLOT, 12_000));
    expect_violation(Promise::P6, "from 20000 ms", stall_for(FAULTY_SLOT, 14_000));
}

#[test]
fn uploads_must_pass_over_a_stopped_mix_within_the_timeout_of_an_offer() {
    let upload_after = |duration_ms| {
        move |history: &mut History| {
            stop_mix(history, Entry, 100_000);
            add_slow_slot(history, HEALTHY_SLOT, duration_ms);
            for send in history.sends.iter_mut().rev().take(10) {
                let submission = send.submission.as_mut().unwrap();
                submission.start_us = send.call.end_us;
                submission.upload.as_mut().unwrap().end_us = send.call.end_us;
            }
        }
    };
    expect_no_violation(upload_after(12_000));
    expect_violation(Promise::P6, "uploads stalled", upload_after(16_000));
}

#[test]
fn receipts_of_a_long_slot_can_stall() {
    let collect_after = |slot_s, duration_ms| {
        move |history: &mut History| {
            (history.run.trace.slot_s, history.run.trace.compressed_slot) =
                (Some(slot_s), slot_s < 600);
            history.add_fault(0, Action::Kill, &[3], false);
            add_slow_slot(history, HEALTHY_SLOT, duration_ms);
        }
    };
    for slot_s in [600, 120] {
        expect_no_violation(collect_after(slot_s, 114_000));
        expect_violation(Promise::P6, "sends stalled for 40", collect_after(slot_s, 118_000));
    }
}

#[test]
fn receipts_of_later_slots_do_not_hide_a_stalled_slot() {
    expect_violation(Promise::P6, "slot 2 stalled for 100", |history| {
        history.add_fault(0, Action::Kill, &[3], false);
        let start_us = history.get_time_ms() * 1000;
        (0..4).for_each(|_| add_slow_sends(history, 1, 2500));
        let send = history.sends.last_mut().unwrap();
        send.call.start_us = start_us;
        set_upload(send, HEALTHY_SLOT, true);
    });
}
