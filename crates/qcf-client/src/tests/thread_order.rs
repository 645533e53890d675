//! The labels, dates and order of a thread, at the end of a period and in any order of arrival.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::LogId;
use tokio::time::timeout;

use super::{
    pair::Pair,
    simulation::{Behavior, Simulation},
    threads::{exchange_note, list_thread_notes},
    user::{DAY_MS, PERIOD_MS, User, get_ada, get_bob},
};
use crate::{
    FetchOptions, Mailbox, Message, WatchEvent,
    read::{QueueCounts, QueuedPage, Subscription},
};

const MINUTE_MS: u64 = 60_000;
const EXPECTED_LABELS: [(&str, bool); 2] = [("tip", false), ("answer", true)];

fn list_labels(messages: &[Message]) -> Vec<(&str, bool)> {
    messages.iter().map(|message| (message.note.as_str(), message.is_follow_up)).collect()
}

/// Makes the next process upgrade the profile of `user` from format version 4.
pub fn downgrade_profile(user: &User) {
    let connection = rusqlite::Connection::open(user.directory.path().join("profile.db"));
    connection.unwrap().execute_batch("DROP TABLE manifest; PRAGMA user_version = 4").unwrap();
}

/// Sends Bob a tip at the end of a log of period 0, and its follow-up in period 1.
async fn send_thread_across_periods(pair: &Pair, record_count: usize) {
    pair.simulation.add_invalid_records(pair.simulation.get_log(&get_bob()), record_count);
    pair.advance_to(0, 29 * DAY_MS);
    let id = pair.ada.send_saved(&get_bob(), "tip").await.id.unwrap();
    pair.bob.fetch_fresh().await;
    let reply = exchange_note(&pair.bob, &id, "question", &pair.ada).await;
    pair.advance_to(1, DAY_MS);
    exchange_note(&pair.ada, &reply.id, "answer", &pair.bob).await;
}

#[tokio::test(start_paused = true)]
async fn listener_and_inbox_get_a_request_before_its_follow_up_of_the_next_period() {
    let pair = Pair::new();
    send_thread_across_periods(&pair, 5000).await;
    for behavior in [Behavior::Honest, Behavior::StallStream, Behavior::SlowPages] {
        pair.simulation.set_behavior(1, behavior);
        for _ in 0..6 {
            let (device, shown) =
                (User::register(&pair.simulation, &get_bob()), Arc::new(Mutex::new(Vec::new())));
            let log = shown.clone();
            let options =
                FetchOptions::default().with_message_listener(move |it| log.lock().extend(it));
            let report = device.fetch(&options).await.unwrap();
            assert_eq!(list_labels(&report.messages), EXPECTED_LABELS, "{behavior:?}");
            assert_eq!(list_labels(&shown.lock()), EXPECTED_LABELS, "{behavior:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn follow_up_that_is_stored_before_its_request_is_proven_by_it() {
    let pair = Pair::new();
    send_thread_across_periods(&pair, 0).await;
    let device = User::register(&pair.simulation, &get_bob());
    for first_period in [1, 0] {
        let subscription = Subscription::new(Mailbox::Own, first_period);
        device.get_profile().write(|transaction| transaction.put(&subscription)).unwrap();
        device.fetch_fresh().await;
    }
    let messages = device.get_profile().list_newest_messages(0, 2).unwrap();
    assert_eq!(list_labels(&messages), EXPECTED_LABELS);
}

#[tokio::test(start_paused = true)]
async fn thread_of_the_last_hour_is_in_order_on_both_sides_and_after_a_restore() {
    for answers_latest_request in [true, false] {
        let pair = Pair::new();
        let (ada, bob, codename) = (&pair.ada, &pair.bob, pair.ada.get_codename().await.unwrap());
        pair.advance_to(0, PERIOD_MS - 40 * MINUTE_MS);
        let id = ada.send_saved(&get_bob(), "tip").await.id.unwrap();
        bob.fetch_fresh().await;
        let mut answered_id = id;
        for round in 1..=3 {
            let reply = exchange_note(bob, &answered_id, &format!("q{round}"), ada).await;
            let follow_up = exchange_note(ada, &reply.id, &format!("a{round}"), bob).await;
            answered_id = if answers_latest_request { follow_up.id } else { id };
        }
        let expected = [">tip", "q1", ">a1", "q2", ">a2", "q3", ">a3"];
        assert_eq!(list_thread_notes(ada, &id), expected);
        assert_eq!(list_thread_notes(bob, &id), ["tip", ">q1", "a1", ">q2", "a2", ">q3", "a3"]);
        if answers_latest_request {
            let device = User::new(&pair.simulation);
            device.restore_requests(&get_bob(), &codename).await.unwrap();
            device.fetch_fresh().await;
            assert_eq!(list_thread_notes(&device, &id), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn request_of_the_slot_that_ends_a_period_is_dated_at_that_slot() {
    let simulation = Simulation::with_slots(4, 600);
    let reporter = User::register(&simulation, &get_ada());
    let start_ms = simulation.initial_network.get_schedule().get_period_end_ms(0) - 10 * MINUTE_MS;
    simulation.lock().ledger.time_ms = start_ms + MINUTE_MS;
    let note = super::user::create_note("tip");
    let (submission, _) = simulation.create_record(|it| it.create_request(&get_ada(), &note));
    assert!(matches!(submission.log, LogId { period: 1, .. }));
    simulation.advance_time(10 * MINUTE_MS);
    simulation.save_record(&submission);
    assert_eq!(reporter.fetch_fresh().await.messages[0].time_ms, Some(start_ms));
}

#[tokio::test(start_paused = true)]
async fn upgrade_corrects_labels_that_an_earlier_release_has_swapped() {
    let pair = Pair::new();
    send_thread_across_periods(&pair, 0).await;
    let profile = pair.bob.get_profile();
    for Message { id, .. } in profile.list_messages().unwrap() {
        profile.write(|it| it.edit_message(&id, |message| message.is_follow_up ^= true)).unwrap();
    }
    downgrade_profile(&pair.bob);
    let messages = pair.bob.reopen().get_profile().list_messages().unwrap();
    assert_eq!(list_labels(&messages), EXPECTED_LABELS);
}

/// Leaves the own mailbox's log of period 0 in the page queue, as a killed fetch does.
fn enqueue_log(user: &User, log: LogId, records: &[qcf_protocol::Record]) {
    let result = user.reopen().get_profile().write(|transaction| {
        for (start, records) in (0..).step_by(32).zip(records.chunks(32).map(<[_]>::to_vec)) {
            transaction.put(&QueuedPage { mailbox: Mailbox::Own, log, start, records })?;
        }
        let count = records.len() as u64;
        transaction.put(&QueueCounts { untried_count: count, backlog_count: count })?;
        let cursors = [(0, count)].into();
        transaction.put(&Subscription { cursors, ..Subscription::new(Mailbox::Own, 0) })
    });
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn watch_lists_no_message_before_those_that_another_process_has_queued() {
    let pair = Pair::new();
    let log = pair.simulation.get_log(&get_bob());
    let mut id = pair.ada.send_saved(&get_bob(), "tip").await.id.unwrap();
    // More pages than one batch of decryptions has.
    pair.simulation.add_invalid_records(log, 3000);
    let queued_records = pair.simulation.get_records(log);
    pair.bob.fetch_fresh().await;
    for _ in 0..4 {
        let reply = exchange_note(&pair.bob, &id, "question", &pair.ada).await;
        id = exchange_note(&pair.ada, &reply.id, "answer", &pair.bob).await.id;
        pair.simulation.add_invalid_records(log, 700);
    }
    let hidden_records = Mutex::new(pair.simulation.lock().ledger.logs.remove(&log));
    let (device, shown) = (User::register(&pair.simulation, &get_bob()), Mutex::new(Vec::new()));
    let watch = device.watch(Duration::from_secs(10), |event| match event {
        WatchEvent::Messages(messages) => shown.lock().extend(messages),
        _ => {
            if let Some(records) = hidden_records.lock().take() {
                pair.simulation.lock().ledger.logs.insert(log, records);
                enqueue_log(&device, log, &queued_records);
            }
        }
    });
    timeout(Duration::from_secs(300), watch).await.unwrap_err();
    let expected = [[("tip", false)].as_slice(), &[("answer", true); 4]].concat();
    assert_eq!(list_labels(&shown.lock()), expected);
}
