//! Sends that an earlier release has left in its separate mixes, and networks that have not been upgraded.

use std::future::pending;

use qcf_protocol::Submission;
use tokio::time::Instant;

use crate::{
    DraftStatus, Mailbox, Outcome, PrivacyWarning, SearchResult, SendOptions, SendStatus,
    core::{OfferError, Refusal},
    read::Subscription,
    tests::{
        simulated_mixing::MixingBehavior,
        simulation::{COMMIT_TIME, Simulation},
        thread_order::downgrade_profile,
        user::{DAY_MS, PERIOD_MS, User, create_draft, get_ada, list_notes},
    },
};

const MINUTE_MS: u64 = 60_000;
const SLOT_S: u32 = 600;

/// Returns the record of a pending send of release 0.3, which no log holds yet.
async fn send_into_mix(simulation: &Simulation, source: &User) -> Submission {
    simulation.set_mixing_behavior(MixingBehavior::AbandonBatch);
    let (draft, options) = (create_draft("note"), SendOptions::default().without_waiting());
    let id = source.send_with_options(&draft, &options, pending()).await.unwrap().id.unwrap();
    source.get_profile().forget_outcome(&id).unwrap();
    source.get_profile().get_outbox_entry(&id).unwrap().unwrap().submission
}

async fn search_status(user: &User) -> SendStatus {
    user.search_unknown_records().await.unwrap();
    user.get_profile().list_outbox().unwrap().remove(0).status
}

#[tokio::test(start_paused = true)]
async fn network_before_its_upgrade_refuses_at_once_and_the_draft_leaves_after_it() {
    let simulation = Simulation::before_upgrade(1);
    let (source, draft) = (User::new(&simulation), create_draft("note"));
    assert!(matches!(source.get_privacy_warning(), Some(PrivacyWarning::ShortSlots { .. })));
    assert_eq!(User::new(&Simulation::before_upgrade(SLOT_S)).get_privacy_warning(), None);
    let start = Instant::now();
    let outcome = source.send_draft(&draft).await.unwrap().outcome;
    assert!(
        matches!(outcome, Outcome::Refused(Refusal::NoOffer(OfferError::NoMix))),
        "{outcome:?}"
    );
    assert!(start.elapsed() <= COMMIT_TIME, "{:?}", start.elapsed());
    // Its one request for a fresh checkpoint is hedged to two servers.
    assert_eq!(simulation.take_calls().len(), 2);
    assert_eq!(source.get_profile().list_drafts().unwrap(), std::slice::from_ref(&draft));

    simulation.change_parameters(|it| *it = it.clone().with_server_mixing(it.get_slot_settings()));
    let outcome = source.send_draft(&draft).await.unwrap().outcome;
    assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn search_refuses_a_lost_record_only_after_its_expiry_and_while_its_period_is_retained() {
    let simulation = Simulation::new(4);
    let (user, late_user) = (User::new(&simulation), User::new(&simulation));
    let submission = send_into_mix(&simulation, &user).await;
    send_into_mix(&simulation, &late_user).await;
    simulation.take_calls();
    assert_eq!(user.resolve_outbox().await.unwrap()[0].status, SendStatus::Unresolvable);
    assert!(simulation.take_calls().is_empty());

    let expiry_ms = u64::from(submission.record.get_expiry_s()) * 1000;
    simulation.lock().ledger.time_ms = expiry_ms - 1000;
    assert_eq!(search_status(&user).await, SendStatus::Unresolvable);
    simulation.lock().ledger.time_ms = expiry_ms + 1;
    assert_eq!(search_status(&user).await, SendStatus::Refused);
    let draft = user.get_profile().get_sent_draft(&submission.compute_id()).unwrap().unwrap();
    let status = user.get_profile().get_draft_status(&draft.id).unwrap();
    assert_eq!((&*draft.note, status), ("note", Some(DraftStatus::Unsent(draft.clone()))));

    simulation.advance_time(3 * PERIOD_MS);
    simulation.take_calls();
    assert_eq!(search_status(&late_user).await, SendStatus::Unresolvable);
    assert!(
        simulation.take_calls().iter().all(|call| call.request.is_send()),
        "a mailbox is named"
    );
}

#[tokio::test(start_paused = true)]
async fn record_that_is_released_after_its_expiry_is_neither_called_refused_nor_skipped() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (source, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let end_ms = simulation.initial_network.get_schedule().get_period_end_ms(0);
    simulation.lock().ledger.time_ms = end_ms - 19 * MINUTE_MS;
    let submission = send_into_mix(&simulation, &source).await;
    simulation.advance_time(60 * MINUTE_MS);
    assert!(reporter.fetch_fresh().await.messages.is_empty());
    let expected = SearchResult::NotExpired { expiry_ms: end_ms + 60 * MINUTE_MS };
    assert_eq!(source.search_unknown_record(&submission.compute_id()).await.unwrap(), expected);

    simulation.save_record(&submission);
    assert!(matches!(search_status(&source).await, SendStatus::Saved(_)));
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["note"]);
}

#[tokio::test(start_paused = true)]
async fn upgrade_reads_the_end_of_a_period_that_release_0_2_has_closed_early() {
    assert_eq!(list_notes_after_upgrade(DAY_MS, 100).await, ["note"]);
}

#[tokio::test(start_paused = true)]
async fn upgrade_keeps_a_message_deleted_that_directly_precedes_the_last_hour() {
    for age_ms in [20 * DAY_MS, 80 * MINUTE_MS] {
        assert_eq!(list_notes_after_upgrade(age_ms, 0).await, ["note"], "{age_ms} ms");
    }
}

/// journal/bugs/open/client/vote-1.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a deleted message has returned")]
async fn upgrade_keeps_a_message_of_the_last_hour_deleted() {
    let notes = list_notes_after_upgrade(45 * MINUTE_MS, 0).await;
    assert!(!notes.contains(&"deleted".to_owned()), "a deleted message has returned");
}

/// Returns the notes of the first fetch after an upgrade in the first hour of period 1. Period 0 has a
/// deleted message from `deleted_age_ms` before its end, `other_count` records, and a late "note".
async fn list_notes_after_upgrade(deleted_age_ms: u64, other_count: usize) -> Vec<String> {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (source, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let end_ms = simulation.initial_network.get_schedule().get_period_end_ms(0);
    simulation.lock().ledger.time_ms = end_ms - deleted_age_ms;
    let deleted_id = source.send_saved(&get_ada(), "deleted").await.id.unwrap();
    simulation.add_invalid_records(simulation.get_log(&get_ada()), other_count);
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["deleted"]);
    reporter.get_profile().write(|transaction| transaction.delete_messages(&[deleted_id])).unwrap();
    simulation.lock().ledger.time_ms = end_ms - 19 * MINUTE_MS;
    let submission = send_into_mix(&simulation, &source).await;
    simulation.advance_time(30 * MINUTE_MS);
    reporter.fetch_fresh().await;
    let closed = reporter.get_profile().write(|transaction| {
        let mut own = transaction.get::<Subscription>(&Mailbox::Own)?.unwrap();
        own.first_open_period = 1;
        own.cursors.remove(&0);
        transaction.put(&own)
    });
    closed.unwrap();
    downgrade_profile(&reporter);
    let reporter = User::open(&simulation, reporter.directory);

    simulation.save_record(&submission);
    reporter.fetch_fresh().await.messages.into_iter().map(|message| message.note).collect()
}
