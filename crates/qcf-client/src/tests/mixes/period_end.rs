//! A send of a period's last hour that its mixes release after the record's expiry.

use super::*;
use crate::{
    Mailbox, SearchResult,
    read::Subscription,
    tests::{thread_order::downgrade_profile, user::DAY_MS},
};

const MINUTE_MS: u64 = 60_000;

#[tokio::test(start_paused = true)]
async fn record_that_is_released_after_its_expiry_is_neither_called_refused_nor_skipped() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (source, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let end_ms = simulation.initial_network.get_schedule().get_period_end_ms(0);
    simulation.lock().ledger.time_ms = end_ms - 19 * MINUTE_MS;
    let id = send_without_waiting(&source).await.id.unwrap();
    simulation.set_mix_behavior(MixBehavior::WithholdAnswer);
    simulation.advance_time(60 * MINUTE_MS);
    assert!(reporter.fetch_fresh().await.messages.is_empty());
    let expected = SearchResult::NotExpired { expiry_ms: end_ms + 60 * MINUTE_MS };
    assert_eq!(source.search_unknown_record(&id).await.unwrap(), expected);

    simulation.set_mix_behavior(MixBehavior::Honest);
    assert!(matches!(resolve_status(&source).await, SendStatus::Saved(_)));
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

/// journal/bug-vote-1.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a deleted message has returned")]
async fn upgrade_keeps_a_message_of_the_last_hour_deleted() {
    let notes = list_notes_after_upgrade(45 * MINUTE_MS, 0).await;
    assert!(!notes.contains(&"deleted".to_owned()), "a deleted message has returned");
}

/// Returns the notes of the first fetch after an upgrade in the first hour of period 1. Period 0 has a
/// deleted message from `deleted_age_ms` before its end, `other_count` records, and a late "note".
async fn list_notes_after_upgrade(deleted_age_ms: u64, other_count: usize) -> Vec<String> {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (source, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let end_ms = simulation.initial_network.get_schedule().get_period_end_ms(0);
    simulation.lock().ledger.time_ms = end_ms - deleted_age_ms;
    let deleted_id = source.send_saved(&get_ada(), "deleted").await.id.unwrap();
    simulation.add_invalid_records(simulation.get_log(&get_ada()), other_count);
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["deleted"]);
    reporter.get_profile().write(|transaction| transaction.delete_messages(&[deleted_id])).unwrap();
    simulation.lock().ledger.time_ms = end_ms - 19 * MINUTE_MS;
    assert!(send_without_waiting(&source).await.id.is_some());
    simulation.set_mix_behavior(MixBehavior::WithholdAnswer);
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

    simulation.set_mix_behavior(MixBehavior::Honest);
    assert!(matches!(resolve_status(&source).await, SendStatus::Saved(_)));
    reporter.fetch_fresh().await.messages.into_iter().map(|message| message.note).collect()
}
