//! What a sender is told of a batch that the servers have deleted or abandoned.

use qcf_protocol::Rejection;

use super::{
    SLOT_MS, create_long_note, create_simulation, direct_copies::send_directly, empty_queue, queue,
    run_sync, states::lose_upload, sync_later,
};
use crate::{
    SendStatus,
    tests::{
        simulated_mixing::MixingBehavior,
        simulation::Simulation,
        user::{DAY_MS, User, create_draft, get_ada, list_notes},
    },
};

fn list_statuses(user: &User) -> Vec<SendStatus> {
    user.get_profile().list_outbox().unwrap().into_iter().map(|entry| entry.status).collect()
}

/// Goes to the start of the last but two slots that end in the period, all of which have one expiry.
fn advance_to_last_hour(simulation: &Simulation) {
    let ledger = &mut simulation.lock().ledger;
    let schedule = ledger.network.get_schedule();
    let end_ms = schedule.get_period_end_ms(schedule.get_period(ledger.time_ms));
    let slot = ledger.network.get_open_slots(end_ms - 1).start - 2;
    ledger.time_ms = ledger.network.get_mixing_slot(slot).unwrap().start_ms;
}

/// journal/bugs/fixed/mixing/extend-1.md
#[tokio::test(start_paused = true)]
async fn note_is_not_called_accepted_once_its_period_may_have_been_deleted_unfinished() {
    for (day_count, is_reported) in [(200, false), (280, true)] {
        let simulation = create_simulation();
        let [source, direct_source, early_source] = [(); 3].map(|()| User::new(&simulation));
        for user in [&early_source, &source] {
            sync_later(&simulation, &early_source).await;
            queue(user, &create_draft("queued"));
            assert_eq!(run_sync(user).await.upload.unwrap().accepted_ids.len(), 1);
        }
        let draft = create_draft("direct");
        let _ = send_directly(&simulation, &direct_source, &draft, MixingBehavior::Honest).await;
        simulation.advance_time(day_count * DAY_MS);

        let lost_ids = run_sync(&source).await.upload.unwrap().possibly_lost_ids;
        assert_eq!(lost_ids.len(), usize::from(is_reported));
        // A sync has seen the batch of `early_source` finished.
        for (user, is_accepted) in
            [(source, !is_reported), (direct_source, !is_reported), (early_source, true)]
        {
            user.collect_all_receipts().await.unwrap();
            let expected_status = match is_accepted {
                true => SendStatus::AcceptedWithoutReceipt,
                false => SendStatus::Unresolvable,
            };
            assert_eq!(list_statuses(&user), [expected_status]);
        }
    }
}

/// journal/bugs/fixed/mixing/extend-1.md
#[tokio::test(start_paused = true)]
async fn late_sync_reports_no_note_whose_period_is_retained() {
    for (period_offset, is_reported) in [(0, false), (1, true)] {
        let simulation = create_simulation();
        let source = User::new(&simulation);
        queue(&source, &create_draft("queued"));
        let id = run_sync(&source).await.upload.unwrap().accepted_ids[0];
        let period = source.get_profile().get_outbox_entry(&id).unwrap().unwrap().get_log().period;
        simulation.advance_time(280 * DAY_MS);
        simulation.lock().mixing.extended_period = Some(period + period_offset);
        let upload = run_sync(&source).await.upload.unwrap();
        assert!(upload.is_confirmed, "{upload:?}");
        assert_eq!(upload.possibly_lost_ids.len(), usize::from(is_reported));
        assert_eq!(list_statuses(&source)[0].awaits_manifest(), !is_reported);
    }
}

/// journal/bugs/fixed/mixing/abandon-2.md
#[tokio::test(start_paused = true)]
async fn record_of_an_abandoned_batch_is_refused_only_if_no_later_batch_has_it() {
    let mut queries = Vec::new();
    for slot_offset in [None, Some(0), Some(1)] {
        let simulation = create_simulation();
        advance_to_last_hour(&simulation);
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        let draft = create_draft("tip");
        assert!(
            send_directly(&simulation, &source, &draft, MixingBehavior::Honest).await.is_accepted
        );
        simulation.abandon_key();
        slot_offset.inspect(|offset| simulation.resubmit_records(*offset));
        simulation.advance_time(4 * SLOT_MS);
        simulation.take_calls();
        source.collect_all_receipts().await.unwrap();
        let calls = simulation.take_calls();
        queries
            .push(Vec::from_iter(calls.iter().filter_map(|it| it.get_mixing_request().cloned())));
        assert_eq!(queries.last(), queries.first(), "the queries depend on a manifest");
        let (expected_status, expected_notes) = match slot_offset {
            None => (SendStatus::Refused, vec![]),
            Some(_) => (SendStatus::AcceptedWithoutReceipt, vec!["tip"]),
        };
        assert_eq!(list_notes(&ada.fetch_fresh().await), expected_notes);
        let cause = slot_offset.map_or("no batch has it", |_| "a later batch has the record");
        assert_eq!(list_statuses(&source), [expected_status], "{cause}");
    }
}

/// journal/bugs/fixed/mixing/abandon-2.md
#[tokio::test(start_paused = true)]
async fn unconfirmed_note_that_a_later_slot_may_deliver_does_not_return_to_the_queue() {
    let simulation = create_simulation();
    advance_to_last_hour(&simulation);
    let source = User::new(&simulation);
    queue(&source, &create_draft("tip"));
    simulation.set_mixing_behavior(MixingBehavior::RejectUpload(Rejection::NoQuorum));
    assert!(!run_sync(&source).await.upload.unwrap().is_confirmed);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    simulation.abandon_key();
    simulation.resubmit_records(1);
    let upload = sync_later(&simulation, &source).await;
    let counts = (upload.queued_count, upload.possibly_lost_ids.len());
    assert_eq!(counts, (0, 1), "a later batch has the record");
}

/// journal/bugs/fixed/client/history-301.md
#[tokio::test(start_paused = true)]
async fn lost_upload_under_a_later_key_than_the_abandoned_one_returns_to_the_queue() {
    let simulation = create_simulation();
    simulation.abandon_key();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    queue(&source, &create_draft(&create_long_note()));
    lose_upload(&simulation, &source).await;
    simulation.advance_time(6 * SLOT_MS);
    assert_eq!(run_sync(&source).await.upload.unwrap().possibly_lost_ids, []);
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), [create_long_note()]);
}

/// journal/bugs/fixed/client/history-302.md
#[tokio::test(start_paused = true)]
async fn direct_send_under_an_abandoned_key_is_not_called_accepted_after_its_period_is_deleted() {
    let simulation = create_simulation();
    let [source, later_source] = [(); 2].map(|()| User::new(&simulation));
    let draft = create_draft("tip");
    let _ = send_directly(&simulation, &source, &draft, MixingBehavior::Honest).await;
    simulation.abandon_key();
    let _ = send_directly(&simulation, &later_source, &draft, MixingBehavior::Honest).await;
    simulation.advance_time(100 * DAY_MS);
    for (user, expected_status) in
        [(source, SendStatus::Unresolvable), (later_source, SendStatus::AcceptedWithoutReceipt)]
    {
        user.resolve_outbox().await.unwrap();
        assert_eq!(list_statuses(&user), [expected_status]);
    }
}

/// journal/bugs/fixed/client/history-303.md
#[tokio::test(start_paused = true)]
async fn note_that_has_lost_a_part_is_incomplete_although_its_sync_stored_no_acceptance() {
    for is_resolved_early in [true, false] {
        let simulation = create_simulation();
        let source = User::new(&simulation);
        queue(&source, &create_draft(&create_long_note()));
        simulation.set_mixing_behavior(MixingBehavior::RejectUpload(Rejection::NoQuorum));
        assert!(!run_sync(&source).await.upload.unwrap().is_confirmed);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        simulation.advance_time(2 * SLOT_MS);
        simulation.lock().finish_batches();
        if is_resolved_early {
            assert_eq!(run_sync(&source).await.upload.unwrap().accepted_ids.len(), 1);
        }
        simulation.abandon_key();
        simulation.advance_time(DAY_MS);
        let upload = run_sync(&source).await.upload.unwrap();
        assert_eq!((upload.accepted_ids.len(), upload.possibly_lost_ids.len()), (0, 1));
        source.collect_all_receipts().await.unwrap();
        assert_eq!(list_statuses(&source), [SendStatus::Incomplete]);
    }
}
