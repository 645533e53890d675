//! A call with many mailboxes, in an outage and on the slowest link.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    pair::Pair,
    simulation::{Behavior, Simulation},
    user::{DAY_MS, User, create_note, get_ada, get_bob, list_notes},
};
use crate::{Error, FetchOptions, Freshness};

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

/// Returns a source with 20 unread replies, on a link of 32 kbit/s.
async fn prepare_slow_source() -> User {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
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
