//! The download, without a profile.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{Layout, Record, Request, constants::RECORD_SIZE};
use tokio::time::Instant;

use super::{
    simulation::{Behavior, COMMIT_TIME, Call, LIES, ROUND_TRIP, Simulation},
    user::{DAY_MS, PERIOD_MS, get_ada},
};
use crate::{
    Freshness, Timing,
    core::{FetchEvent, FetchPlan, Fetched},
};

pub fn create_simulation(server_count: usize, record_count: usize) -> (Arc<Simulation>, FetchPlan) {
    let simulation = Simulation::new(server_count);
    simulation.add_cover(simulation.get_log(&get_ada()), record_count);
    let plan = FetchPlan::new(simulation.initial_network.select_mailbox(&get_ada()));
    (simulation, plan)
}

pub async fn fetch_records(
    simulation: &Arc<Simulation>,
    plan: &FetchPlan,
) -> (Fetched, Vec<Record>, Duration) {
    let (mut records, start) = (Vec::new(), Instant::now());
    let operation = simulation.create_core().start_operation();
    let fetched = operation.fetch(plan, |event| {
        if let FetchEvent::Page(page) = event {
            records.extend(page.get_records());
        }
    });
    (fetched.await.unwrap(), records, start.elapsed())
}

#[tokio::test(start_paused = true)]
async fn download_overlaps_the_wait_for_the_fresh_checkpoint() {
    let (simulation, plan) = create_simulation(40, 5500);
    let (fetched, records, elapsed) = fetch_records(&simulation, &plan).await;
    assert_eq!(fetched.freshness, Freshness::Fresh);
    assert_eq!(records, simulation.get_records(fetched.logs[0].log));
    assert!(elapsed < COMMIT_TIME + ROUND_TRIP / 2, "{elapsed:?}");
    assert!(simulation.lock().response_bytes < (5500 * RECORD_SIZE) as u64 * 11 / 10 + 16_000);
}

#[tokio::test(start_paused = true)]
async fn records_that_arrive_before_the_fresh_checkpoint_are_included() {
    let (simulation, plan) = create_simulation(4, 300);
    let add_records = async {
        tokio::time::sleep(3 * ROUND_TRIP).await;
        simulation.add_cover(simulation.get_log(&get_ada()), 3);
    };
    let ((fetched, records, _), ()) = tokio::join!(fetch_records(&simulation, &plan), add_records);
    assert_eq!(fetched.logs[0].positions, 0..303);
    assert_eq!(records, simulation.get_records(fetched.logs[0].log));
}

#[tokio::test(start_paused = true)]
async fn no_lie_of_13_servers_makes_a_fetch_stale_wrong_or_slow() {
    const RUN_COUNT: usize = 20;
    let (simulation, plan) = create_simulation(40, 2600);
    let expected_records = simulation.get_records(simulation.get_log(&get_ada()));
    for lie in LIES {
        simulation.set_behavior(13, lie);
        let mut durations = Vec::new();
        for _ in 0..RUN_COUNT {
            let (fetched, records, elapsed) = fetch_records(&simulation, &plan).await;
            assert_eq!(fetched.freshness, Freshness::Fresh, "{lie:?}");
            assert!(records == expected_records, "{lie:?}");
            durations.push(elapsed);
        }
        durations.sort();
        assert!(durations[RUN_COUNT / 2] < 12 * ROUND_TRIP, "{lie:?}: {durations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_honest_server_among_14_suffices() {
    let (simulation, plan) = create_simulation(14, 600);
    for lie in LIES {
        simulation.set_behavior(13, lie);
        let (fetched, records, _) = fetch_records(&simulation, &plan).await;
        assert_eq!((fetched.freshness, records.len()), (Freshness::Fresh, 600), "{lie:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_link_is_not_mistaken_for_slow_servers() {
    const RECORD_COUNT: usize = 11_000;
    let (simulation, plan) = create_simulation(40, RECORD_COUNT);
    for bytes_per_s in [625_000, 125_000] {
        simulation.lock().bytes_per_s = Some(bytes_per_s);
        simulation.lock().response_bytes = 0;
        let (fetched, _, _) = fetch_records(&simulation, &plan).await;
        let ratio = simulation.lock().response_bytes as f64 / (RECORD_COUNT * RECORD_SIZE) as f64;
        assert_eq!(fetched.freshness, Freshness::Fresh);
        assert!(ratio < 1.15, "{ratio} times the records at {bytes_per_s} bytes/s");
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_quorum_the_highest_checkpoint_is_stale() {
    let (simulation, plan) = create_simulation(40, 100);
    simulation.set_behavior(13, Behavior::StaleRead);
    simulation.lock().behaviors[13..].fill(Behavior::Dead);
    simulation.lock().behaviors[39] = Behavior::NoQuorum;
    let (fetched, records, elapsed) = fetch_records(&simulation, &plan).await;
    assert_eq!((fetched.freshness, records.len()), (Freshness::Stale, 100));
    assert_eq!(elapsed, Timing::default().timeout);
}

#[tokio::test(start_paused = true)]
async fn fresh_checkpoint_without_its_pages_is_stale() {
    let (simulation, plan) = create_simulation(4, 100);
    simulation.set_all(Behavior::WithholdPages);
    let (fetched, _, elapsed) = fetch_records(&simulation, &plan).await;
    assert_eq!((fetched.freshness, fetched.logs[0].positions.clone()), (Freshness::Stale, 0..0));
    assert!(elapsed < Duration::from_secs(30));
}

#[tokio::test(start_paused = true)]
async fn unreachable_network_is_an_error_after_few_calls() {
    let (simulation, plan) = create_simulation(40, 0);
    simulation.set_all(Behavior::Dead);
    let error = simulation.create_core().start_operation().fetch(&plan, drop).await.unwrap_err();
    assert!(error.to_string().contains("unreachable"), "{error}");
    assert!(simulation.take_calls().len() < 250);
}

#[tokio::test(start_paused = true)]
async fn fetch_follows_a_change_of_the_mailbox_layout() {
    let (simulation, plan) = create_simulation(4, 5);
    simulation.change_parameters(|parameters| parameters.record_difficulty += 1);
    simulation.change_parameters(|parameters| {
        parameters.layouts.push(Layout {
            first_period: 1,
            mailbox_bits: 5,
            desks: Default::default(),
        })
    });
    simulation.advance_time(PERIOD_MS);
    let new_log = simulation.get_log(&get_ada());
    simulation.add_cover(new_log, 7);
    let (fetched, records, _) = fetch_records(&simulation, &plan).await;
    assert_eq!(
        (fetched.freshness, records.len(), fetched.logs[1].log),
        (Freshness::Fresh, 12, new_log)
    );
}

#[tokio::test(start_paused = true)]
async fn position_of_a_time_is_aligned_and_skips_no_later_record() {
    let (simulation, plan) = create_simulation(4, 1000);
    simulation.advance_time(DAY_MS);
    let time_ms = simulation.lock().ledger.time_ms;
    simulation.add_cover(simulation.get_log(&get_ada()), 700);
    let operation = simulation.create_core().start_operation();
    let search = operation.find_position(&plan.selector, 0, time_ms, Default::default(), |_, _| {});
    assert_eq!(search.await.unwrap(), 992);
    let is_single_record =
        |call: &Call| !matches!(call.request, Request::Page(page) if page.end - page.start > 1);
    assert!(simulation.take_calls().iter().all(is_single_record));
}

#[tokio::test(start_paused = true)]
async fn congested_network_gets_few_more_calls() {
    let (simulation, plan) = create_simulation(40, 100);
    simulation.set_all(Behavior::Congested);
    let (fetched, _, _) = fetch_records(&simulation, &plan).await;
    assert_eq!(fetched.freshness, Freshness::Fresh);
    let call_count = simulation.take_calls().len();
    assert!(call_count <= 19, "{call_count} calls; an idle network gets 5");
}

#[tokio::test(start_paused = true)]
async fn forging_server_gets_one_page_of_a_small_fetch() {
    let (simulation, plan) = create_simulation(4, 1500);
    simulation.set_behavior(1, Behavior::Forge);
    let mut forged_counts = Vec::new();
    for _ in 0..40 {
        fetch_records(&simulation, &plan).await;
        let is_forged = |call: &Call| call.server == 0 && matches!(call.request, Request::Page(_));
        forged_counts.push(simulation.take_calls().into_iter().filter(is_forged).count());
    }
    assert_eq!(forged_counts.into_iter().max(), Some(1));
}
