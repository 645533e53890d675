//! Sending through mixes: outcomes, kills, and what the sender's link shows.

mod backups;
mod later_slots;
mod period_end;

use std::{
    future::pending,
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use qcf_crypto::meter::{Meter, Operation::BlsVerification};
use qcf_protocol::{
    Request,
    envelope::{MixRejection, MixRequest},
};
use tokio::time::{Instant, advance, sleep, timeout};

use super::{
    sending::{
        count_saved_records, names_a_mailbox, resolve_status, search_status, send_without_waiting,
    },
    simulated_mixes::MixBehavior,
    simulation::{Behavior, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_draft, create_note, get_ada, list_notes},
};
use crate::{
    DraftStatus, FetchOptions, Outcome, PrivacyWarning, SendOptions, SendProgress, SendReport,
    SendStatus, core::list_probe_slots,
};

const SLOT_S: u32 = 600;

pub fn take_mix_requests(simulation: &Simulation) -> Vec<MixRequest> {
    simulation.lock().mixes.calls.drain(..).map(|call| call.2).collect()
}

#[tokio::test(start_paused = true)]
async fn send_reports_each_step_and_collects_its_receipt_on_a_new_connection_when_it_is_due() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (user, steps) = (User::new(&simulation), Arc::new(Mutex::new(Vec::new())));
    let recorded_steps = steps.clone();
    let options =
        SendOptions::default().with_progress(move |step| recorded_steps.lock().push(step));
    let start = Instant::now();
    let report = user.send_with_options(&create_draft("note"), &options, pending()).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)) && report.privacy_warning.is_none());
    use SendProgress::{Accepted, Connecting, Uploading, Working};
    assert!(matches!(
        steps.lock()[..],
        [Connecting, .., Working { percent: 100 }, Uploading { .. }, Accepted { .. }]
    ));
    let [offer, _, upload, collection] = simulation.lock().mixes.calls.clone().try_into().unwrap();
    assert!(offer.1 == upload.1 && upload.1 != collection.1);
    assert!((642..=679).contains(&(collection.0 - start).as_secs()));
}

#[tokio::test(start_paused = true)]
async fn link_shows_the_same_calls_whatever_the_exit_answers() {
    use MixBehavior::{CorruptAnswer, FalseEpoch, ForgeReceipt, Honest, OmitReceipt};
    let mut observations = Vec::new();
    for behavior in [Honest, OmitReceipt, ForgeReceipt, FalseEpoch, CorruptAnswer] {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let (user, start) = (User::new(&simulation), Instant::now());
        match send_into(&simulation, &user, behavior).await.outcome {
            Outcome::Saved(_) => assert_eq!(behavior, Honest),
            outcome => assert!(matches!(outcome, Outcome::Unresolvable) && behavior != Honest),
        }
        simulation.advance_time(DAY_MS);
        assert!(resolve_status(&user).await.is_final());
        let mut call_times = Vec::new();
        for call in simulation.take_calls() {
            assert!(
                matches!(&call.request, Request::Fresh(_, query) if query.0.is_empty()),
                "{call:?}"
            );
            call_times.push(call.time - start);
        }
        call_times.extend(simulation.lock().mixes.calls.iter().map(|call| call.0 - start));
        observations.push((call_times, user.get_profile().list_mailboxes().unwrap().len()));
    }
    observations.dedup();
    assert_eq!(observations.len(), 1, "{observations:?}");
}

#[tokio::test(start_paused = true)]
async fn envelope_that_may_have_left_is_never_refused_or_sealed_again() {
    use MixRejection::{Closed, Invalid, Overloaded, SlotFull};
    let rejections = [Closed, Invalid, Overloaded, SlotFull].map(MixBehavior::RejectUpload);
    for behavior in
        rejections.into_iter().chain([MixBehavior::StallUpload, MixBehavior::DropEnvelope])
    {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let user = User::new(&simulation);
        let report = send_into(&simulation, &user, behavior).await;
        match report.outcome {
            Outcome::Saved(_) => assert!(rejections.contains(&behavior)),
            Outcome::Unresolvable => assert!(!rejections.contains(&behavior)),
            outcome => panic!("{behavior:?}: {outcome:?}"),
        }
        resolve_status(&user).await;
        let mut requests = take_mix_requests(&simulation);
        requests.dedup();
        use MixRequest::{Collect, Offer, Reserve, Upload};
        assert!(
            matches!(requests[..], [Offer { .. }, Reserve(_), Upload(_), Collect { .. }]),
            "{behavior:?}"
        );
        let draft = user.get_profile().get_sent_draft(&report.id.unwrap()).unwrap();
        assert_eq!(draft.unwrap().note, "in flight");
    }
}

#[tokio::test(start_paused = true)]
async fn send_is_not_refused_once_a_concurrent_command_may_have_uploaded_its_envelope() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let user = User::new(&simulation);
    let resolve_concurrently = async {
        sleep(Duration::from_secs(2)).await;
        resolve_status(&user).await
    };
    let (report, _) = tokio::join!(
        send_into(&simulation, &user, MixBehavior::OfflineUpload),
        resolve_concurrently
    );
    assert!(!matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn interrupted_send_reports_what_is_true_and_a_later_call_finishes_it() {
    let mut observed_states = Vec::new();
    for delay_ms in (5..2500).step_by(45) {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let (user, draft) = (User::new(&simulation), create_draft("note"));
        let stop = sleep(Duration::from_millis(delay_ms));
        let report = user.send_with_options(&draft, &SendOptions::default(), stop).await.unwrap();
        let entries = user.reopen().resolve_outbox().await.unwrap();
        if let Outcome::Refused(_) = report.outcome {
            let status = user.get_profile().get_draft_status(&draft.id).unwrap();
            assert_eq!(
                (status, count_saved_records(&simulation)),
                (Some(DraftStatus::Unsent(draft)), 0)
            );
        } else {
            assert!(matches!(entries[0].status, SendStatus::Saved(_)), "{delay_ms} ms");
            assert_eq!(count_saved_records(&simulation), 1);
        }
        observed_states.push((report.receipt_due_ms.is_some(), report.is_accepted));
    }
    observed_states.dedup();
    assert_eq!(observed_states, [(false, false), (true, false), (true, true), (false, true)]);
}

#[tokio::test(start_paused = true)]
async fn nothing_leaves_before_the_envelope_is_stored_and_no_later_disk_failure_is_an_error() {
    for write_count in 0..4 {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let user = User::new(&simulation);
        let client = user.reopen();
        client.get_profile().kill_after_writes(write_count);
        let result = client.send_draft(&create_draft("note")).await;
        let has_left =
            take_mix_requests(&simulation).iter().any(|it| matches!(it, MixRequest::Upload(_)));
        assert_eq!((result.is_ok(), has_left), (write_count >= 2, write_count >= 2));
        assert!(!has_left || matches!(resolve_status(&user).await, SendStatus::Saved(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn sync_without_a_quorum_leaves_a_receipt_to_the_outbox() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let user = User::new(&simulation);
    let _ = send_without_waiting(&user).await;
    take_mix_requests(&simulation);
    simulation.set_all(Behavior::NoQuorum);
    let _ = user.sync(&FetchOptions::default()).await;
    assert_eq!(take_mix_requests(&simulation), []);
    assert!(matches!(resolve_status(&user).await, SendStatus::Saved(_)));
}

/// A receipt takes longer to open than its absence, and a lying exit chooses between them by mailbox.
#[tokio::test(start_paused = true)]
async fn no_request_for_an_answer_waits_until_another_answer_is_opened_and_stored() {
    const SEND_COUNT: usize = 17;
    let simulation = Simulation::with_mixes(4, 4, 1);
    let user = User::new(&simulation);
    for _ in 0..SEND_COUNT {
        let _ = send_without_waiting(&user).await;
    }
    take_mix_requests(&simulation);
    simulation.advance_time(60_000);
    let count_requests = || simulation.lock().mixes.calls.len();
    let count_requests_with_profile_locked = async {
        while count_requests() == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        let (other_process, (sender, receiver)) = (user.reopen(), mpsc::sync_channel(0));
        std::thread::spawn(move || {
            other_process.get_profile().write(|_| Ok(receiver.iter().count()))
        });
        sender.send(()).unwrap();
        for _ in 0..100 {
            advance(Duration::from_millis(10)).await;
        }
        count_requests()
    };
    let (entries, request_count) =
        tokio::join!(user.resolve_outbox(), count_requests_with_profile_locked);
    assert_eq!(request_count, SEND_COUNT);
    assert!(entries.unwrap().iter().all(|entry| matches!(entry.status, SendStatus::Saved(_))));
}

/// A lying exit chooses the checkpoint by mailbox, and a lying server then presents it in a response.
#[tokio::test(start_paused = true)]
async fn checkpoint_of_an_opened_answer_is_verified_again_when_a_server_sends_it() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let user = User::new(&simulation);
    let outcome = send_into(&simulation, &user, MixBehavior::Honest).await.outcome;
    let Outcome::Saved(receipt) = outcome else { panic!("{outcome:?}") };
    let (operation, meter) = (user.core.start_operation(), Meter::start());
    operation.verify_checkpoint(0, &receipt.get_proof().checkpoint).await.unwrap();
    assert!(meter.get_cost() >= BlsVerification.get_cost(1), "{:?}", meter.get_cost());
}

#[tokio::test(start_paused = true)]
async fn collection_ends_once_no_answer_can_exist() {
    for (behavior, limit_ms) in
        [(MixBehavior::WithholdAnswer, 70 * 60_000), (MixBehavior::Dead, 7 * DAY_MS)]
    {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let user = User::new(&simulation);
        let _ = send_without_waiting(&user).await;
        simulation.set_mix_behavior(behavior);
        simulation.advance_time(limit_ms - 10_000);
        assert!(matches!(resolve_status(&user).await, SendStatus::Accepted(_)));
        simulation.advance_time(20_000);
        assert_eq!(resolve_status(&user).await, SendStatus::Unresolvable);
    }
}

#[tokio::test(start_paused = true)]
async fn relay_that_withholds_the_epoch_of_a_receipt_only_delays_it() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let user = User::new(&simulation);
    let withhold_epoch = async {
        sleep(Duration::from_secs(60)).await;
        simulation.lock().is_relay_withholding_transitions = true;
        simulation.change_parameters(|_| {});
        sleep(Duration::from_secs(660)).await;
        simulation.lock().is_relay_withholding_transitions = false;
    };
    let (report, ()) =
        tokio::join!(send_into(&simulation, &user, MixBehavior::Honest), withhold_epoch);
    assert!(matches!(report.outcome, Outcome::Saved(_)), "{:?}", report.outcome);
}

#[tokio::test(start_paused = true)]
async fn probe_takes_as_long_from_its_offer_to_its_reservation_as_a_send() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let take_preparation_time = || {
        let calls = std::mem::take(&mut simulation.lock().mixes.calls);
        calls[1].0 - calls[0].0
    };
    let _ = send_without_waiting(&User::new(&simulation)).await;
    let expected = take_preparation_time();
    let core = simulation.create_core();
    let checkpoint = core.start_operation().get_fresh_checkpoint().await.unwrap();
    let slots = list_probe_slots(checkpoint.get_network(), checkpoint.get_time_ms());
    core.probe_routes(&checkpoint, &slots[..1]).await;
    assert_eq!(take_preparation_time(), expected);
}

#[tokio::test(start_paused = true)]
async fn network_without_a_working_mix_refuses_and_weak_mixes_cause_a_warning() {
    for (mix_count, expected_cause) in [(0, "lists no mix"), (4, "no mix gave an offer")] {
        let simulation = Simulation::with_mixes(4, mix_count, 1);
        let report = send_into(&simulation, &User::new(&simulation), MixBehavior::Dead).await;
        let Outcome::Refused(refusal) = report.outcome else { panic!("{report:?}") };
        assert!(refusal.to_string().contains(expected_cause), "{refusal}");
    }
    let short_slots = PrivacyWarning::ShortSlots { slot_s: 150, cover_mean: 1.0 };
    for (mix_count, slot_s, expected) in
        [(4, 150, short_slots), (1, SLOT_S, PrivacyWarning::LoneMix)]
    {
        let user = User::new(&Simulation::with_mixes(4, mix_count, slot_s));
        assert_eq!(user.get_privacy_warning(), Some(expected));
        assert_eq!(send_without_waiting(&user).await.privacy_warning, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn entry_that_fails_for_seconds_costs_no_slot_and_a_dead_route_costs_one() {
    for (outage_s, skipped_slot_count) in [(4, 0), (9, 1), (15, 2)] {
        let simulation = Simulation::with_mixes(4, 4, SLOT_S);
        let user = User::new(&simulation);
        simulation.set_mix_behavior(MixBehavior::Dead);
        let recover = async {
            sleep(Duration::from_secs(outage_s)).await;
            simulation.set_mix_behavior(MixBehavior::Honest);
        };
        assert!(tokio::join!(send_without_waiting(&user), recover).0.is_accepted);
        let requests = take_mix_requests(&simulation);
        let [MixRequest::Offer { slot }, .., MixRequest::Upload(envelope)] = &requests[..] else {
            panic!("{requests:?}")
        };
        assert_eq!(envelope.slot - slot, skipped_slot_count, "an outage of {outage_s} s");
        assert!(!requests.contains(&MixRequest::Offer { slot: envelope.slot + 1 }));
    }
}

#[tokio::test(start_paused = true)]
async fn send_whose_calls_each_outlast_a_slot_takes_a_later_one() {
    for delay_ms in [700, 1300, 2500] {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let behavior = MixBehavior::DelayRequests(Duration::from_millis(delay_ms));
        let outcome = send_into(&simulation, &User::new(&simulation), behavior).await.outcome;
        assert!(matches!(outcome, Outcome::Saved(_)), "{delay_ms} ms: {outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unanswered_reservation_is_repeated_so_that_its_short_slot_does_not_wait() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let _ = send_into(&simulation, &User::new(&simulation), MixBehavior::StallOneReservation).await;
    let requests = take_mix_requests(&simulation);
    assert_eq!(requests[1], requests[2]);
    assert!(matches!(requests[3], MixRequest::Upload(_)), "{requests:?}");
}

#[tokio::test(start_paused = true)]
async fn send_without_a_reservation_tries_later_slots_and_uploads_nothing() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let behavior = MixBehavior::RejectReservation(MixRejection::SlotFull);
    let outcome = send_into(&simulation, &User::new(&simulation), behavior).await.outcome;
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    let get_slot = |requests: &[MixRequest]| match requests {
        [MixRequest::Offer { .. }, MixRequest::Reserve(reservation)] => reservation.slot,
        _ => panic!("{requests:?}"),
    };
    let slots = Vec::from_iter(take_mix_requests(&simulation).chunks(2).map(get_slot));
    assert_eq!(slots, Vec::from_iter(slots[0]..slots[0] + 5));
}

#[tokio::test(start_paused = true)]
async fn sync_leaves_the_receipt_of_a_hanging_entry_to_the_next_call() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let user = User::new(&simulation);
    let due_ms = send_without_waiting(&user).await.receipt_due_ms.unwrap();
    simulation.lock().ledger.time_ms = due_ms;
    simulation.set_mix_behavior(MixBehavior::StallCollection);
    let start = Instant::now();
    assert!(user.sync(&FetchOptions::default()).await.unwrap().finished_sends.is_empty());
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    simulation.set_mix_behavior(MixBehavior::Honest);
    assert_eq!(user.sync(&FetchOptions::default()).await.unwrap().finished_sends.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn syncs_leave_an_overdue_receipt_to_the_outbox_after_three_requests() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let user = User::new(&simulation);
    let _ = send_without_waiting(&user).await;
    // A simulated mix releases a record at the first request for its answer.
    let status = user.get_profile().list_outbox().unwrap().remove(0).status;
    status
        .get_pending_receipt()
        .unwrap()
        .collect_receipt(
            &simulation.create_core(),
            0,
            (&Default::default(), &Default::default()),
            (),
        )
        .await;
    take_mix_requests(&simulation);
    simulation.set_mix_behavior(MixBehavior::StallCollection);
    simulation.advance_time(DAY_MS);
    for index in 0..5 {
        let report = user.sync(&FetchOptions::default()).await.unwrap();
        assert_eq!(report.completeness.next_collection_ms.is_some(), index < 2);
    }
    assert_eq!(take_mix_requests(&simulation).len(), 3);
    simulation.set_mix_behavior(MixBehavior::Honest);
    assert!(matches!(resolve_status(&user).await, SendStatus::Saved(_)));
}

/// journal/bug-third-5.md
#[tokio::test(start_paused = true)]
async fn collection_returns_the_failure_of_a_repeated_upload() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (user, draft, options) =
        (User::new(&simulation), create_draft("note"), SendOptions::default());
    simulation.set_mix_behavior(MixBehavior::StallUpload);
    let _ = user.send_with_options(&draft, &options, sleep(Duration::from_secs(5))).await.unwrap();
    take_mix_requests(&simulation);
    let cause = user.collect_receipts().await.unwrap();
    assert!(take_mix_requests(&simulation).iter().any(|it| matches!(it, MixRequest::Upload(_))));
    let status = user.get_profile().list_outbox().unwrap().remove(0).status;
    assert!(matches!(status, SendStatus::Uploading(..)), "{status:?}");
    assert!(cause.is_some(), "the failed upload was not returned");
}

/// Sends a request while the mixes have `behavior`.
pub async fn send_into(simulation: &Simulation, user: &User, behavior: MixBehavior) -> SendReport {
    simulation.set_mix_behavior(behavior);
    let report = user.send(&get_ada(), &create_note("in flight")).await.unwrap();
    simulation.set_mix_behavior(MixBehavior::Honest);
    report
}

#[tokio::test(start_paused = true)]
async fn search_refuses_a_lost_record_only_after_its_expiry_and_while_its_period_is_retained() {
    // The second entry stays pending, since its mix never answers.
    for later_behavior in [MixBehavior::Honest, MixBehavior::Dead] {
        let simulation = Simulation::with_mixes(4, 4, 1);
        let (user, late_user) = (User::new(&simulation), User::new(&simulation));
        simulation.set_mix_behavior(MixBehavior::DropEnvelope);
        let (draft, options) = (create_draft("lost"), SendOptions::default().without_waiting());
        for user in [&user, &late_user] {
            assert!(user.send_with_options(&draft, &options, pending()).await.unwrap().is_accepted);
        }
        simulation.set_mix_behavior(later_behavior);
        let entry = user.get_profile().list_outbox().unwrap().remove(0);
        let expiry_ms = u64::from(entry.submission.record.get_expiry_s()) * 1000;
        simulation.lock().ledger.time_ms = expiry_ms - 1000;
        assert_ne!(search_status(&user).await, SendStatus::Refused);
        simulation.lock().ledger.time_ms = expiry_ms + 1;
        assert_eq!(search_status(&user).await, SendStatus::Refused, "{later_behavior:?}");
        let status = user.get_profile().get_draft_status(&draft.id).unwrap();
        assert_eq!(status, Some(DraftStatus::Unsent(draft)));

        simulation.advance_time(3 * PERIOD_MS);
        simulation.take_calls();
        assert_eq!(search_status(&late_user).await, SendStatus::Unresolvable);
        assert!(!names_a_mailbox(&simulation));
    }
}

#[tokio::test(start_paused = true)]
async fn outbox_finishes_an_interrupted_upload_without_a_quorum() {
    let simulation = Simulation::with_mixes(4, 4, 600);
    let user = User::new(&simulation);
    let send = send_into(&simulation, &user, MixBehavior::StallUpload);
    timeout(Duration::from_secs(10), send).await.unwrap_err();
    simulation.set_mix_behavior(MixBehavior::WithholdAnswer);
    simulation.set_all(Behavior::NoQuorum);
    assert!(matches!(user.resolve_outbox().await.unwrap()[0].status, SendStatus::Accepted(_)));

    simulation.advance_time(1_200_000);
    simulation.set_mix_behavior(MixBehavior::Honest);
    simulation.set_all(Behavior::Honest);
    assert!(matches!(user.resolve_outbox().await.unwrap()[0].status, SendStatus::Saved(_)));
}
