//! Slow links, old network files, and the deadlines of calls.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{Request, constants::RECORD_SIZE};
use tokio::time::{Instant, sleep, timeout};

use super::{
    fetch::{create_simulation, fetch_records},
    pair::Pair,
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, LIES, ROUND_TRIP, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_note, get_ada, list_notes},
};
use crate::{FetchOptions, Freshness, Outcome, SendStatus, core::MAX_CALL_DURATION};

const SLOWEST_ROUND_TRIP: Duration = Duration::from_secs(6);
/// What a phone gives a background task.
const SLICE: Duration = Duration::from_secs(30);
const STEP_TIMEOUT: Duration = Duration::from_secs(12);

#[tokio::test(start_paused = true)]
async fn outage_on_a_slow_link_repeats_no_download() {
    let pair = Pair::new();
    pair.send_requests(6).await;
    pair.ada.fetch_fresh().await;
    pair.simulation.set_all(Behavior::CommitTimeout);
    pair.simulation.lock().bytes_per_s = Some(8000);
    pair.simulation.lock().handshake_size = 2900;
    let start = Instant::now();
    let report = pair.ada.fetch(&FetchOptions::default()).await.unwrap();
    assert_eq!(report.freshness, Freshness::Stale);
    // One timeout and the link time take about 28 s, and two repeats 90 s more.
    assert!(start.elapsed() < 4 * STEP_TIMEOUT, "{:?}", start.elapsed());
}

fn add_epochs(simulation: &Simulation, count: u32) {
    for difficulty in 1..=count {
        simulation.change_parameters(|parameters| parameters.record_difficulty = difficulty);
    }
}

fn get_stored_epoch(user: &User) -> u64 {
    user.reopen().get_core().get_network().get_config().epoch
}

#[tokio::test(start_paused = true)]
async fn no_lie_stops_a_send_a_fetch_or_a_reply_on_the_slowest_link() {
    let simulation = Simulation::new(7);
    simulation.lock().link_delay = SLOWEST_ROUND_TRIP;
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    for lie in LIES {
        simulation.set_behavior(2, lie);
        let id = source.send_saved(&get_ada(), "request").await.id.unwrap();
        assert_eq!(list_notes(&reporter.fetch_fresh().await), ["request"], "{lie:?}");
        let report = reporter.reply(&id, &create_note("reply")).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Saved(_)), "{lie:?}: {report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_link_causes_no_further_calls() {
    let (simulation, plan) = create_simulation(40, 600);
    let mut call_counts = Vec::new();
    for link_delay_ms in [0, 600, 1200, 4000, 6000] {
        simulation.lock().link_delay = Duration::from_millis(link_delay_ms);
        assert_eq!(fetch_records(&simulation, &plan).await.0.freshness, Freshness::Fresh);
        simulation.create_core().start_operation().get_fresh_checkpoint().await.unwrap();
        call_counts.push(simulation.take_calls().len());
    }
    // One stream; then 2 servers for the send's checkpoint.
    assert_eq!(call_counts, [3; 5]);
}

#[tokio::test(start_paused = true)]
async fn page_that_takes_longer_than_the_timeout_is_requested_once() {
    const RECORD_COUNT: usize = 768;
    let (simulation, plan) = create_simulation(40, RECORD_COUNT);
    simulation.lock().bytes_per_s = Some(4000);
    simulation.lock().link_delay = Duration::from_millis(1500);
    let (fetched, records, _) = fetch_records(&simulation, &plan).await;
    assert_eq!((fetched.freshness, records.len()), (Freshness::Fresh, RECORD_COUNT));
    let ratio = simulation.lock().response_bytes as f64 / (RECORD_COUNT * RECORD_SIZE) as f64;
    assert!(ratio < 1.15, "{ratio} times the records");
}

#[tokio::test(start_paused = true)]
async fn founding_file_works_after_200_epochs_in_one_send_on_the_slowest_link() {
    let simulation = Simulation::new(7);
    add_epochs(&simulation, 200);
    simulation.lock().link_delay = SLOWEST_ROUND_TRIP;
    let (source, start) = (User::new(&simulation), Instant::now());
    let _ = source.send_saved(&get_ada(), "note").await;
    // Two round trips connect, and one each gets the transitions and the terms.
    let upload_delay = simulation.find_call_time(|call| call.is_upload()).unwrap() - start;
    assert!(upload_delay < 5 * SLOWEST_ROUND_TRIP, "{upload_delay:?}");
    assert_eq!(get_stored_epoch(&source), 200);
}

#[tokio::test(start_paused = true)]
async fn every_slice_of_a_send_or_a_fetch_stores_further_transitions() {
    let simulation = Simulation::new(7);
    let user = User::register(&simulation, &get_ada());
    add_epochs(&simulation, 1000);
    simulation.lock().link_delay = Duration::from_secs(2);
    simulation.lock().bytes_per_s = Some(4000);
    let mut epochs = vec![0];
    while epochs.last() != Some(&1000) {
        let client = user.reopen();
        // The link drops what a killed process had asked for.
        simulation.lock().clear_downlink();
        match epochs.len() % 2 {
            0 => drop(timeout(SLICE, client.send(&get_ada(), &create_note("note"))).await),
            _ => drop(timeout(SLICE, client.fetch(&FetchOptions::default())).await),
        }
        epochs.push(get_stored_epoch(&user));
        assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "{epochs:?}");
    }
    assert!(epochs.len() > 3, "the transitions fit in two slices: {epochs:?}");
}

#[tokio::test(start_paused = true)]
async fn no_server_is_asked_for_transitions_after_a_false_or_a_true_new_epoch() {
    let simulation = Simulation::new(4);
    simulation.set_behavior(1, Behavior::FalseEpoch);
    for _ in 0..10 {
        let operation = simulation.create_core().start_operation();
        operation.get_fresh_checkpoint().await.unwrap();
        let submission = simulation.create_paid_cover(0);
        let change_epoch = async {
            sleep(ROUND_TRIP).await;
            add_epochs(&simulation, 1);
        };
        let (outcome, ()) = tokio::join!(operation.submit(&submission), change_epoch);
        assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
    }
    assert!(simulation.take_calls().iter().all(|call| call.request.is_send()));
}

#[tokio::test(start_paused = true)]
async fn valid_head_of_a_deleted_period_costs_no_freshness() {
    let (simulation, mut plan) = create_simulation(40, 1000);
    simulation.advance_time(2 * PERIOD_MS + DAY_MS);
    simulation.add_cover(simulation.get_log(&get_ada()), 50);
    simulation.set_behavior(13, Behavior::StaleRead);
    // The deleted records would use up this limit.
    plan.max_record_count = 512;
    for _ in 0..30 {
        let (fetched, records, elapsed) = fetch_records(&simulation, &plan).await;
        assert_eq!((fetched.freshness, records.len()), (Freshness::Fresh, 50));
        assert!(elapsed < 20 * ROUND_TRIP, "{elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn fetch_is_stale_one_timeout_after_every_server_stops() {
    for behavior in [Behavior::Dead, Behavior::Silent] {
        let (simulation, plan) = create_simulation(7, 20_000);
        let stop_servers = async {
            sleep(ROUND_TRIP + ROUND_TRIP / 2).await;
            simulation.set_all(behavior);
            Instant::now()
        };
        let ((fetched, ..), stop_time) =
            tokio::join!(fetch_records(&simulation, &plan), stop_servers);
        assert_eq!(fetched.freshness, Freshness::Stale);
        assert!(stop_time.elapsed() <= STEP_TIMEOUT + ROUND_TRIP, "{:?}", stop_time.elapsed());
    }
}

/// Returns a send's outcome and duration if its checkpoint comes late and its receipt never.
async fn send_without_receipt(simulation: &Arc<Simulation>, source: &User) -> (Outcome, Duration) {
    simulation.set_all(Behavior::Dead);
    let (start, recipient, note) = (Instant::now(), get_ada(), create_note("note"));
    let answer_one_step = async {
        sleep(STEP_TIMEOUT * 3 / 4).await;
        simulation.set_all(Behavior::Honest);
        simulation.set_mixing_behavior(MixingBehavior::StallBatches);
    };
    let (report, ()) = tokio::join!(source.send(&recipient, &note), answer_one_step);
    (report.unwrap().outcome, start.elapsed())
}

#[tokio::test(start_paused = true)]
async fn send_and_outbox_end_by_their_documented_deadlines() {
    // The outbox takes one step for a checkpoint and one for the manifest. A send takes one step, the wait
    // for its slot and 2 minutes.
    for (link_delay, timeout_s, deadline_s) in
        [(Duration::ZERO, 12 + 12, 12 + 5 + 120), (SLOWEST_ROUND_TRIP, 72 + 72, 147 + 100)]
    {
        let simulation = Simulation::new(4);
        simulation.lock().link_delay = link_delay;
        let source = User::new(&simulation);
        let (outcome, elapsed) = send_without_receipt(&simulation, &source).await;
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
        assert!(elapsed <= Duration::from_secs(deadline_s), "{elapsed:?}");

        simulation.set_all(Behavior::Silent);
        let start = Instant::now();
        assert!(!source.resolve_outbox().await.unwrap()[0].status.is_final());
        assert!(start.elapsed() <= Duration::from_secs(timeout_s), "{:?}", start.elapsed());

        simulation.set_all(Behavior::Honest);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        assert!(matches!(source.resolve_outbox().await.unwrap()[0].status, SendStatus::Saved(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn endless_transfer_extends_a_step_by_five_minutes_at_most() {
    let simulation = Simulation::new(4);
    simulation.set_all(Behavior::Silent);
    simulation.lock().is_relay_trickling = true;
    let (source, start) = (User::new(&simulation), Instant::now());
    let report = source.send(&get_ada(), &create_note("note")).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
    assert_eq!(start.elapsed().as_secs(), 5 * 60 + 12);
}

#[tokio::test(start_paused = true)]
async fn fetch_that_keeps_making_progress_ends_at_the_overall_deadline() {
    let (simulation, plan) = create_simulation(4, 20_000);
    simulation.lock().bytes_per_s = Some(5000);
    let (fetched, records, elapsed) = fetch_records(&simulation, &plan).await;
    assert_eq!((fetched.freshness, elapsed), (Freshness::Stale, MAX_CALL_DURATION));
    assert!(records.len() > 10_000, "{}", records.len());
    let stream_count = simulation
        .take_calls()
        .iter()
        .filter(|call| matches!(call.request, Request::Read(_)))
        .count();
    assert!(stream_count < 9, "{stream_count} streams were requested");
}

#[tokio::test(start_paused = true)]
async fn error_blames_the_servers_only_if_the_relay_is_reached() {
    let (simulation, plan) = create_simulation(4, 0);
    for (behavior, expected) in [
        (Behavior::Offline, "cannot get a checkpoint: no relay is available: offline"),
        (Behavior::RelayOverloaded, "cannot get a checkpoint: the relays are overloaded"),
        (Behavior::Silent, "no server gave a checkpoint within 12s"),
    ] {
        simulation.set_all(behavior);
        let error = simulation.create_core().start_operation().fetch(&plan, drop).await;
        assert_eq!(error.unwrap_err().to_string(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn start_verifies_only_the_transitions_that_are_new_to_the_profile() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    let founding_text = simulation.initial_network.to_toml();
    add_epochs(&simulation, 2);
    reporter.fetch_fresh().await;
    let known_text = simulation.lock().ledger.network.to_toml();
    add_epochs(&simulation, 1);
    let latest_text = simulation.lock().ledger.network.to_toml();
    // Returns the latest epoch, and the cost of the public-key operations.
    let open_network = |text: &str| {
        let file = crate::NetworkFile::parse(text).unwrap();
        let transitions =
            reporter.get_profile().list_verified_transitions(file.get_claimed_id()).unwrap();
        qcf_crypto::meter::measure(|| file.verify(transitions).ok().map(|it| it.get_config().epoch))
    };
    let genesis_cost = qcf_crypto::meter::measure(|| crate::Network::parse(&founding_text)).1;
    let (_, known_cost) = open_network(&known_text);
    for text in [&founding_text, &known_text] {
        assert_eq!(open_network(text), (Some(2), known_cost));
    }
    // A known transition costs only the decoding of its Ed25519 keys.
    let (epoch, latest_cost) = open_network(&latest_text);
    assert!(epoch == Some(3) && latest_cost - known_cost > 10 * (known_cost - genesis_cost));
    assert_eq!(open_network(&Simulation::new(7).initial_network.to_toml()).0, Some(0));
    for mut text in [known_text, latest_text] {
        text.insert(text.rfind("name = \"").unwrap() + "name = \"".len(), 'x');
        assert_eq!(open_network(&text).0, None);
    }
}
