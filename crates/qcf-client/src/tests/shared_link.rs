//! A call with many mailboxes, in an outage and on the slowest link.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    task::spawn_blocking,
    time::{Instant, advance, sleep},
};

use super::{
    pair::Pair,
    simulation::{Behavior, Simulation},
    user::{DAY_MS, User, create_draft, create_note, get_ada, get_bob, list_notes},
};
use crate::{Error, FetchOptions, Freshness, SendOptions, WatchEvent};

/// The timeout, the window in which downloads start, and a round trip.
const MAX_OUTAGE_TIME: Duration = Duration::from_millis(15_500);

#[tokio::test(start_paused = true)]
async fn sync_of_a_source_without_a_quorum_is_stale_unless_no_server_answers() {
    let simulation = Simulation::new(4);
    let source = User::new(&simulation);
    let _ = source.send_saved(&get_bob(), "tip").await;
    source.fetch_fresh().await;
    simulation.set_all(Behavior::NoQuorum);
    let start = Instant::now();
    assert_eq!(source.sync(&FetchOptions::default()).await.unwrap().freshness, Freshness::Stale);
    assert!(start.elapsed() < MAX_OUTAGE_TIME, "{:?}", start.elapsed());
    for behavior in [Behavior::Silent, Behavior::Dead] {
        simulation.set_all(behavior);
        assert!(matches!(source.sync(&FetchOptions::default()).await, Err(Error::Timeout(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn missing_quorum_costs_one_timeout_for_any_number_of_mailboxes() {
    let pair = Pair::new();
    pair.send_requests(40).await;
    pair.ada.fetch_fresh().await;
    pair.simulation.advance_time(2 * DAY_MS);
    pair.simulation.set_all(Behavior::NoQuorum);
    let options = FetchOptions::default();
    for is_sync in [true, false] {
        let start = Instant::now();
        let report =
            if is_sync { pair.ada.sync(&options).await } else { pair.ada.fetch(&options).await };
        assert_eq!(report.unwrap().freshness, Freshness::Stale);
        assert!(start.elapsed() < MAX_OUTAGE_TIME, "{is_sync}: {:?}", start.elapsed());
    }
}

async fn prepare_slow_source() -> User {
    prepare_slow_source_in(&Simulation::new(4)).await
}

/// Returns a source with 20 unread replies, on a link of 32 kbit/s.
async fn prepare_slow_source_in(simulation: &Arc<Simulation>) -> User {
    let (reporter, source) = (User::register(simulation, &get_ada()), User::new(simulation));
    for _ in 0..20 {
        let _ = source.send_saved(&get_ada(), "tip").await;
    }
    for request in reporter.fetch_fresh().await.messages {
        let _ = reporter.reply(&request.id, &create_note("answer")).await.unwrap();
    }
    simulation.lock().bytes_per_s = Some(4000);
    simulation.lock().handshake_size = 2900;
    source
}

#[tokio::test(start_paused = true)]
async fn fetch_of_many_mailboxes_is_fresh_at_32_kbit_per_s() {
    let report = prepare_slow_source().await.fetch_fresh().await;
    assert_eq!((list_notes(&report), report.reads.len()), (vec!["answer"; 20], 20));
}

#[tokio::test(start_paused = true)]
async fn fetches_with_a_time_budget_reach_every_mailbox_at_32_kbit_per_s() {
    let source = prepare_slow_source().await;
    let (options, mut reply_count) =
        (FetchOptions::default().with_time_budget(Duration::from_secs(25)), 0);
    for _ in 0..80 {
        reply_count += source.fetch(&options).await.map_or(0, |report| report.messages.len());
        if reply_count == 20 {
            return;
        }
        tokio::time::sleep(Duration::from_secs(1800)).await;
    }
    panic!("only {reply_count} of 20 replies have arrived");
}

#[tokio::test(start_paused = true)]
async fn watch_reads_every_mailbox_at_32_kbit_per_s_and_speeds_up_with_the_link() {
    let simulation = Simulation::new(4);
    let (source, polls) = (prepare_slow_source_in(&simulation).await, Mutex::new(Vec::new()));
    let watch = source.watch(Duration::from_secs(10), |event| {
        if let WatchEvent::Fetched(report) = event {
            polls.lock().push((report.mailbox, report.freshness));
        }
    });
    let take_polls = async |duration_s| {
        polls.lock().clear();
        sleep(Duration::from_secs(duration_s)).await;
        std::mem::take(&mut *polls.lock())
    };
    let check_polls = async {
        take_polls(300).await;
        assert_eq!(source.get_profile().count_messages().unwrap(), 20);
        let slow_polls = take_polls(600).await;
        assert!(slow_polls.iter().all(|(_, it)| *it == Freshness::Fresh), "{slow_polls:?}");
        // A fixed order would link the mailboxes.
        let pairs = BTreeSet::from_iter(slow_polls.windows(2).map(|it| (it[0].0, it[1].0)));
        assert!(pairs.len() > 30, "{} pairs in {} polls", pairs.len(), slow_polls.len());

        simulation.lock().bytes_per_s = None;
        let poll_count = take_polls(100).await.len();
        assert!(poll_count > 100, "{poll_count} polls; the schedules have 200");
    };
    tokio::select! {
        Err(error) = watch => panic!("{error}"),
        () = check_polls => {}
    }
}

#[tokio::test(start_paused = true)]
async fn watch_keeps_its_schedules_although_one_relay_is_slow() {
    let simulation = Simulation::new(4);
    let (source, poll_count) = (prepare_slow_source_in(&simulation).await, Mutex::new(0));
    simulation.lock().bytes_per_s = None;
    simulation.lock().slow_relay_index = Some(0);
    let watch = source.watch(Duration::from_secs(10), |event| {
        *poll_count.lock() += usize::from(matches!(event, WatchEvent::Fetched(_)));
    });
    tokio::select! {
        Err(error) = watch => panic!("{error}"),
        () = sleep(Duration::from_secs(100)) => {}
    }
    let poll_count = *poll_count.lock();
    assert!(poll_count > 120, "{poll_count} polls; the schedules have about 165");
}

/// A poll that was admitted before its wait would stop counting as running after a minute of it.
#[tokio::test(start_paused = true)]
async fn poll_that_waits_for_the_profile_does_not_count_as_running_on_a_slow_link() {
    let simulation = Simulation::new(4);
    let source = prepare_slow_source_in(&simulation).await;
    let watch = source.watch(Duration::from_secs(10), |_| {});
    let find_overlap = async {
        sleep(Duration::from_secs(300)).await;
        hold_profile_lock(&simulation, &source, 200).await;
        let mut calls = Vec::new();
        while calls.is_empty() {
            sleep(Duration::from_millis(100)).await;
            calls = simulation.take_calls();
        }
        sleep(Duration::from_secs(1)).await;
        calls.extend(simulation.take_calls());
        calls.iter().any(|call| call.operation != calls[0].operation)
    };
    tokio::select! {
        Err(error) = watch => panic!("{error}"),
        has_overlap = find_overlap => assert!(!has_overlap, "several polls run at once"),
    }
}

/// Holds the lock of the profile of `user` for `duration_s`, and discards the calls until then.
async fn hold_profile_lock(simulation: &Simulation, user: &User, duration_s: u32) {
    let (locked_sender, locked_receiver) = oneshot::channel();
    let (release_sender, release_receiver) = oneshot::channel::<()>();
    let profile = user.get_profile().clone();
    let hold_lock = || {
        locked_sender.send(()).unwrap();
        let _ = release_receiver.blocking_recv();
    };
    let holder = spawn_blocking(move || profile.block_reads(hold_lock));
    locked_receiver.await.unwrap();
    // The paused clock does not advance by itself while a blocking task runs.
    for _ in 0..100 * duration_s {
        advance(Duration::from_millis(10)).await;
    }
    simulation.take_calls();
    drop(release_sender);
    holder.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sync_collects_every_due_receipt_at_32_kbit_per_s() {
    check_receipt_collection(12, 4000).await;
}

#[tokio::test(start_paused = true)]
async fn sync_collects_every_due_receipt_on_a_link_that_just_counts_as_fast() {
    for bytes_per_s in [13_000, 16_000] {
        check_receipt_collection(16, bytes_per_s).await;
    }
}

async fn check_receipt_collection(request_count: usize, bytes_per_s: u64) {
    let simulation = Simulation::new(4);
    let (source, options) = (User::new(&simulation), SendOptions::default().without_waiting());
    for _ in 0..request_count {
        let report = source.send_with_options(&create_draft("tip"), &options, pending()).await;
        assert!(report.unwrap().is_accepted);
    }
    source.fetch_fresh().await;
    simulation.advance_time(60_000);
    simulation.lock().bytes_per_s = Some(bytes_per_s);
    simulation.lock().handshake_size = 2900;
    let report = source.sync(&FetchOptions::default()).await.unwrap();
    assert_eq!(report.finished_sends.len(), request_count, "{bytes_per_s} bytes/s");
}
