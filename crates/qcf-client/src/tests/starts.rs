//! Where a subscription starts, and what it calls checked.

use std::{future::pending, sync::Arc};

use super::{
    queue::{SLOT_MS, create_long_note, create_simulation, run_sync},
    simulation::{Behavior, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_draft, create_note, get_ada, list_notes},
};
use crate::{
    FetchOptions, FetchReport, Freshness, Mailbox, SendOptions, WarningCause, profile::OpenRequest,
    read::Subscription,
};

fn set_time(simulation: &Simulation, time_ms: u64) {
    simulation.lock().ledger.time_ms = time_ms;
}

fn get_period_end_ms(simulation: &Simulation) -> u64 {
    simulation.initial_network.get_schedule().get_period_end_ms(0)
}

async fn send_without_waiting(source: &User, note: &str) {
    let options = SendOptions::default().with_several_records().without_waiting();
    let report = source.send_with_options(&create_draft(note), &options, pending()).await;
    assert!(report.unwrap().is_accepted);
}

/// A sync that collects a receipt advances the simulated time to its slot, so these tests give it no answer.
async fn sync_without_receipts(simulation: &Simulation, source: &User) -> FetchReport {
    simulation.set_mixing_behavior(super::simulated_mixing::MixingBehavior::FailCollection);
    let report = run_sync(source).await;
    simulation.set_mixing_behavior(Default::default());
    report
}

/// Returns a source whose long request ends in period 1, and whose short one has a reply in period 0.
async fn create_answered_source(simulation: &Arc<Simulation>) -> User {
    let (ada, source) = (User::register(simulation, &get_ada()), User::new(simulation));
    set_time(simulation, get_period_end_ms(simulation) - 7 * SLOT_MS / 2);
    send_without_waiting(&source, &create_long_note()).await;
    for _ in 0..2 {
        assert_eq!(sync_without_receipts(simulation, &source).await.freshness, Freshness::Fresh);
    }
    let request_id = source.send_saved(&get_ada(), "short").await.id.unwrap();
    assert!(matches!(source.get_profile().list_mailboxes().unwrap()[..], [Mailbox::Random(_)]));
    ada.fetch_fresh().await;
    let reply_id = ada.reply(&request_id, &create_note("reply")).await.unwrap().id.unwrap();
    let reply = ada.get_profile().get_outbox_entry(&reply_id).unwrap().unwrap();
    assert_eq!(reply.get_log().period, 0);
    source
}

/// Replaces the subscription of `source` with `edit` of one that starts at its first request.
fn store_released_adoption(source: &User, edit: impl Fn(Subscription) -> Subscription) {
    let store_subscription = |transaction: &crate::profile::Transaction| {
        let request = transaction.list::<OpenRequest>()?.remove(0);
        let capability = request.key.get_capability();
        let period = transaction.get::<crate::OutboxEntry>(&request.id)?.unwrap().get_log().period;
        transaction.put(&edit(Subscription {
            checked_time_ms: Some(capability.get_polling_window().start),
            ..Subscription::new(request.mailbox, period)
        }))
    };
    source.get_profile().write(store_subscription).unwrap();
}

/// journal/bugs/fixed/client/clients-1.md
#[tokio::test(start_paused = true)]
async fn reply_in_the_period_before_that_of_the_adopted_request_is_read() {
    let simulation = create_simulation();
    let source = create_answered_source(&simulation).await;
    simulation.advance_time(DAY_MS);
    assert_eq!(list_notes(&source.fetch_fresh().await), ["reply"]);
}

#[tokio::test(start_paused = true)]
async fn stored_subscription_that_skipped_a_period_reads_it_or_warns() {
    for is_deleted in [false, true] {
        let simulation = create_simulation();
        let source = create_answered_source(&simulation).await;
        simulation.advance_time(DAY_MS);
        // This stores the time of a checkpoint, and no record.
        let time_ms = simulation.lock().ledger.time_ms;
        let profile = source.get_profile();
        let advance_time = |it: &crate::profile::Transaction| {
            let mut time = it.get_agreed_time()?.unwrap();
            time.time_ms = time_ms;
            it.put(&time)
        };
        profile.write(advance_time).unwrap();
        store_released_adoption(&source, |it| Subscription {
            cursors: [(1, 0)].into(),
            checked_time_ms: Some(time_ms),
            due_time_ms: Some(time_ms + SLOT_MS),
            ..it
        });
        assert!(!profile.get_completeness().unwrap().is_complete());

        simulation.advance_time(if is_deleted { PERIOD_MS } else { 0 });
        let report = source.fetch_fresh().await;
        let warnings = report.completeness.warnings.iter();
        let warnings = Vec::from_iter(warnings.map(|it| (it.cause, it.periods.clone())));
        match is_deleted {
            true => assert_eq!(warnings, [(WarningCause::Deleted, 0..1)]),
            false => assert_eq!((list_notes(&report), warnings), (vec!["reply"], Vec::new())),
        }
        assert!(source.fetch_fresh().await.messages.is_empty());
    }
}

/// journal/bugs/fixed/client/clients-12.md
#[tokio::test(start_paused = true)]
async fn adopted_mailbox_is_checked_only_up_to_its_latest_checkpoint() {
    for is_stored in [false, true] {
        let simulation = create_simulation();
        let source = User::new(&simulation);
        let midnight_ms = (get_period_end_ms(&simulation) - 9 * DAY_MS).next_multiple_of(DAY_MS);
        set_time(&simulation, midnight_ms - 5 * SLOT_MS / 2);
        send_without_waiting(&source, &create_long_note()).await;
        simulation.set_all(Behavior::Offline);
        source.sync(&FetchOptions::default()).await.unwrap_err();
        if is_stored {
            store_released_adoption(&source, |it| it);
        }
        assert_eq!(source.get_profile().get_completeness().unwrap().get_checked_time_ms(), None);
        simulation.set_all(Behavior::Honest);
        let report = source.fetch_fresh().await;
        assert!(report.time_ms < midnight_ms);
        assert_eq!(report.completeness.get_checked_time_ms(), Some(report.time_ms));
    }
}

/// journal/bugs/fixed/client/history-106.md
#[tokio::test(start_paused = true)]
async fn stored_subscription_warns_of_an_extended_period_whose_key_it_has() {
    let simulation = create_simulation();
    simulation.advance_time(3 * PERIOD_MS + DAY_MS);
    let (ada, mut credential) = (User::new(&simulation), simulation.issue_credential(&get_ada()));
    credential.keys.insert(0, simulation.lock().ledger.extract_key(0, &get_ada()));
    ada.store_credential(&credential);
    let subscription =
        Subscription { first_promised_period: 2, ..Subscription::new(Mailbox::Own, 0) };
    ada.get_profile().write(|transaction| transaction.put(&subscription)).unwrap();
    assert_eq!(ada.fetch_fresh().await.completeness.list_missed_periods(), [0, 1]);
}
