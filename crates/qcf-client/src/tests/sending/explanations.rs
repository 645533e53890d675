//! What a sender is told, and whether that is true.

use qcf_protocol::mixing::get_manifest_log;

use super::*;
use crate::{
    explanation::{
        describe_empty_restore, describe_outcome, describe_resend, describe_status, get_status_name,
    },
    tests::note_parts::create_long_text,
};

const SLOT_MS: u64 = SLOT_S as u64 * 1000;

#[tokio::test(start_paused = true)]
async fn note_with_an_abandoned_part_is_incomplete_and_can_be_sent_again() {
    for abandoned_indexes in [0..1, 1..4] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let (user, draft) = (User::new(&simulation), create_draft(&create_long_text(1000)));
        let options = SendOptions::default().with_several_records();
        let abandon_batches = async {
            sleep(Duration::from_secs(60)).await;
            simulation.advance_time(5 * SLOT_MS);
            let mut state = simulation.lock();
            state.finish_batches();
            let manifests = state.ledger.logs.get_mut(&get_manifest_log(0)).unwrap();
            assert_eq!(manifests.len(), 4);
            manifests.drain(abandoned_indexes);
        };
        let (report, ()) =
            tokio::join!(user.send_with_options(&draft, &options, pending()), abandon_batches);
        let report = report.unwrap();

        let explanation = describe_outcome(&report, &simulation.initial_network);
        assert!(explanation.ends_with("Send the note again."), "{explanation}");
        assert!(report.is_incomplete && !report.is_accepted);
        assert_eq!(get_status_name(&search_status(&user).await, None), "Incomplete");
        assert!(!names_a_mailbox(&simulation));
        let copy = user.get_profile().begin_resend(&report.id.unwrap()).unwrap();
        let report = user.send_with_options(&copy, &options, pending()).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Saved(_)), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn restore_does_not_call_a_request_accepted_that_an_abandoned_key_may_have_cut() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, draft) = (User::new(&simulation), create_draft(&create_long_text(1000)));
    let codename = user.get_codename().await.unwrap();
    let options = SendOptions::default().with_several_records().without_waiting();
    assert!(user.send_with_options(&draft, &options, pending()).await.unwrap().is_accepted);
    simulation.change_parameters(|_| {});
    simulation.change_parameters(|parameters| parameters.min_key_number = 1);
    simulation.advance_time(6 * SLOT_MS);
    let _ = user.send_saved(&get_ada(), "later").await;
    simulation.change_parameters(|_| {});

    let device = User::new(&simulation);
    device.restore_requests(&get_ada(), &codename).await.unwrap();
    let requests = device.get_profile().list_restored_requests().unwrap();
    assert_eq!(Vec::from_iter(requests.iter().map(|it| it.is_agreed)), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn both_sides_date_a_long_note_by_its_send_also_after_a_late_receipt() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let (draft, start_ms) =
        (create_draft(&create_long_text(1000)), simulation.lock().ledger.time_ms);
    let options = SendOptions::default().with_several_records().without_waiting();
    let id = user.send_with_options(&draft, &options, pending()).await.unwrap().id.unwrap();
    let get_sent_time_ms = || {
        let thread_id = user.get_profile().get_thread_id(&id).unwrap().unwrap();
        match &user.get_profile().list_thread(&thread_id).unwrap()[..] {
            [crate::ThreadEntry::Sent(sent)] => sent.time_ms,
            entries => panic!("{entries:?}"),
        }
    };
    let pending_time_ms = get_sent_time_ms();
    simulation.advance_time(DAY_MS);
    assert!(matches!(resolve_status(&user).await, SendStatus::Saved(_)));
    let received_time_ms = reporter.fetch_fresh().await.messages.pop().unwrap().time_ms;
    let delays_ms = [pending_time_ms, get_sent_time_ms(), received_time_ms]
        .map(|time_ms| time_ms.unwrap().abs_diff(start_ms));
    assert!(delays_ms.iter().all(|delay_ms| *delay_ms <= SLOT_MS), "{delays_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn empty_restore_names_a_wait_that_covers_the_longest_note() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let codename = user.get_codename().await.unwrap();
    let (draft, start_ms) =
        (create_draft(&create_long_text(1000)), simulation.lock().ledger.time_ms);
    let options = SendOptions::default().with_several_records().without_waiting();
    let report = user.send_with_options(&draft, &options, pending()).await.unwrap();

    let advice = describe_empty_restore(&simulation.initial_network);
    let minutes: u64 = advice.split(' ').find_map(|word| word.parse().ok()).unwrap();
    assert!(minutes * 60_000 <= 5 * SLOT_MS, "{advice}");
    simulation.lock().ledger.time_ms = start_ms + minutes * 60_000;
    let restored = User::new(&simulation).restore_requests(&get_ada(), &codename).await.unwrap();
    assert_eq!(restored.request_ids, [report.id.unwrap()], "{advice}");
}

/// journal/bugs/fixed/client/restore-pending-1.md
#[tokio::test(start_paused = true)]
async fn restore_is_complete_only_until_a_time_before_each_undelivered_backup() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, device) = (User::new(&simulation), User::new(&simulation));
    let codename = user.get_codename().await.unwrap();
    let options = SendOptions::default().with_several_records().without_waiting();
    let draft = create_draft(&create_long_text(1000));
    let id = user.send_with_options(&draft, &options, pending()).await.unwrap().id.unwrap();
    let (acceptance_ms, mut results) = (simulation.lock().ledger.time_ms, Vec::new());
    for _ in 0..10 {
        let report = device.restore_requests(&get_ada(), &codename).await.unwrap();
        results.push((report.request_ids == [id], report.complete_until_ms >= acceptance_ms));
        simulation.advance_time(SLOT_MS);
    }
    results.dedup();
    assert_eq!(results, [(false, false), (true, false), (true, true)]);
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_note_that_awaits_its_manifest_is_offered_no_search() {
    let overload = MixingBehavior::RejectUpload(Rejection::Overloaded);
    for (behavior, expected) in [(MixingBehavior::Honest, "twice"), (overload, "may still arrive")]
    {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let user = User::new(&simulation);
        simulation.set_mixing_behavior(behavior);
        let _ = send_without_waiting(&user).await;
        let status = user.get_profile().list_outbox().unwrap().remove(0).status;
        let text = describe_resend(&status, "Press Search.", &simulation.initial_network);
        assert!(text.contains(expected) && !text.to_lowercase().contains("search"), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_request_is_not_described_as_lacking_only_its_backup() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    user.get_codename().await.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    let (draft, stop) = (create_draft("note"), sleep(Duration::from_secs(30)));
    let report = user.send_with_options(&draft, &SendOptions::default(), stop).await.unwrap();
    let text = describe_outcome(&report, &simulation.initial_network);
    assert!(text.contains("may or may not arrive") && !text.contains("backup"), "{text}");
}

/// journal/bugs/fixed/client/due-1.md
#[tokio::test(start_paused = true)]
async fn accepted_entry_promises_no_delivery_at_a_time_that_has_passed() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let id = send_without_waiting(&user).await.id.unwrap();
    let status = user.get_profile().get_outbox_entry(&id).unwrap().unwrap().status;
    let SendStatus::Accepted(mut pending) = status else { panic!("{status:?}") };
    for (due_ms, expected) in [(u64::MAX, "will deliver it at"), (0, "was due at")] {
        pending.due_ms = due_ms;
        let status = SendStatus::Accepted(pending.clone());
        let text = describe_status(&status, None, &simulation.initial_network);
        assert!(text.contains(expected) && text.contains("Do not send it again"), "{text}");
    }
}
