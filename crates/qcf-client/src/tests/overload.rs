//! Backing off from overloaded relays, and not from servers that only claim overload.

use std::{pin::pin, time::Duration};

use futures::poll;
use qcf_protocol::Rejection;
use tokio::time::{Instant, advance, sleep, timeout};

use super::{
    fetch::{create_simulation, fetch_records},
    simulation::{Behavior, COMMIT_TIME, ROUND_TRIP, Simulation},
    user::{User, create_draft},
};
use crate::{
    Freshness, Outcome, Timing,
    core::{OfferError, Refusal},
};

#[tokio::test(start_paused = true)]
async fn refused_operations_make_few_calls_and_end_in_time() {
    let (simulation, plan) = create_simulation(40, 100);
    simulation.set_all(Behavior::RelayOverloaded);
    let (operation, start) = (simulation.create_core().start_operation(), Instant::now());
    let error = operation.fetch(&plan, drop).await.unwrap_err();
    assert!(error.to_string().contains("overloaded"), "{error}");
    assert_eq!(start.elapsed(), Timing::default().timeout * 3 / 2);
    let call_count = simulation.take_calls().len();
    assert!(call_count <= 15, "{call_count} calls for a fetch");

    simulation.create_core().start_operation().get_fresh_checkpoint().await.unwrap_err();
    let call_count = simulation.take_calls().len();
    assert!(call_count <= 12, "{call_count} calls for a send");
}

#[tokio::test(start_paused = true)]
async fn fetch_that_is_admitted_late_is_fresh_and_asks_few_servers() {
    let (simulation, plan) = create_simulation(40, 100);
    for overload_ms in (500..12_000).step_by(250) {
        simulation.set_all(Behavior::RelayOverloaded);
        let end_overload = async {
            sleep(Duration::from_millis(overload_ms)).await;
            simulation.set_all(Behavior::Honest);
            simulation.take_calls();
        };
        let ((fetched, ..), ()) = tokio::join!(fetch_records(&simulation, &plan), end_overload);
        assert_eq!(fetched.freshness, Freshness::Fresh, "{overload_ms} ms");
        let call_count = simulation.take_calls().len();
        assert!(call_count <= 5, "{call_count} calls after {overload_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn queueing_that_the_relay_reports_causes_no_hedging_after_the_first_answer() {
    let (simulation, _) = create_simulation(40, 0);
    simulation.set_all(Behavior::Queued);
    let operation = simulation.create_core().start_operation();
    operation.get_fresh_checkpoint().await.unwrap();
    let submission = simulation.create_paid_cover(0);
    simulation.take_calls();
    operation.submit(&submission).await;
    assert_eq!(simulation.take_calls().len(), Timing::default().hedge_width);
}

/// journal/bugs/fixed/mixing/backlog-1.md
#[tokio::test(start_paused = true)]
async fn full_backlog_refuses_a_send_before_its_upload_and_thirteen_liars_refuse_none() {
    let simulation = Simulation::new(40);
    let (source, draft) = (User::new(&simulation), create_draft("note"));
    simulation.lock().mixing.first_full_slot = Some(0);
    let start = Instant::now();
    let outcome = source.send_draft(&draft).await.unwrap().outcome;
    assert!(
        matches!(outcome, Outcome::Refused(Refusal::NoOffer(OfferError::BacklogFull))),
        "{outcome:?}"
    );
    assert!(start.elapsed() <= 10 * COMMIT_TIME, "{:?}", start.elapsed());
    assert_eq!(source.get_profile().list_drafts().unwrap(), std::slice::from_ref(&draft));

    simulation.lock().mixing.first_full_slot = None;
    simulation.set_behavior(13, Behavior::FalseBacklog);
    for index in 0..20 {
        let outcome = source.send_draft(&create_draft(&index.to_string())).await.unwrap().outcome;
        assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
    }
}

/// The third round starts after 1.4 s at the latest, and the fourth after 2.4 s at the earliest.
#[tokio::test(start_paused = true)]
async fn a_wide_first_round_does_not_widen_the_later_ones() {
    let (simulation, _) = create_simulation(40, 0);
    simulation.set_all(Behavior::Silent);
    let operation = simulation.create_core().start_operation().with_hedge_width(5);
    let request = operation.get_fresh_checkpoint();
    assert!(tokio::time::timeout(std::time::Duration::from_millis(2000), request).await.is_err());
    assert_eq!(simulation.take_calls().len(), 5 + 3 + 2);
}

/// Each false claim costs the round trip in which it arrives, as a dead server does.
#[tokio::test(start_paused = true)]
async fn false_claims_of_overload_cause_no_backoff() {
    let (simulation, plan) = create_simulation(13, 100);
    simulation.set_behavior(4, Behavior::Reject(Rejection::Overloaded));
    for _ in 0..200 {
        let (_, _, elapsed) = fetch_records(&simulation, &plan).await;
        let calls = simulation.take_calls();
        let lie_count = calls.iter().filter(|call| call.server < 4).count() as u32;
        assert!(elapsed <= COMMIT_TIME + lie_count * ROUND_TRIP, "{elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn timer_that_fires_late_causes_no_hedging() {
    let (simulation, _) = create_simulation(40, 0);
    simulation.set_all(Behavior::Silent);
    let operation = simulation.create_core().start_operation();
    let mut request = pin!(operation.get_fresh_checkpoint());
    assert!(poll!(&mut request).is_pending());
    // The process does not run for 4 round trips beyond the hedging delay.
    advance(10 * ROUND_TRIP).await;
    timeout(ROUND_TRIP, request).await.unwrap_err();
    assert_eq!(simulation.take_calls().len(), Timing::default().hedge_width);
}

#[tokio::test(start_paused = true)]
async fn second_hedge_round_of_a_send_is_wider_unless_there_is_congestion() {
    // The second round starts after 6 round trips, or after 18 under congestion.
    for (is_congested, round_trip_count, expected_count) in [(false, 8, 2 + 3), (true, 24, 2 + 2)] {
        let (simulation, _) = create_simulation(40, 0);
        let operation = simulation.create_core().start_operation();
        operation.get_fresh_checkpoint().await.unwrap();
        let submission = simulation.create_paid_cover(0);
        if is_congested {
            operation.record_congestion();
        }
        simulation.set_all(Behavior::Silent);
        simulation.take_calls();
        let duration = round_trip_count * ROUND_TRIP;
        assert!(timeout(duration, operation.submit(&submission)).await.is_err());
        assert_eq!(simulation.take_calls().len(), expected_count);
        assert!(timeout(duration, operation.get_fresh_checkpoint()).await.is_err());
        assert_eq!(simulation.take_calls().len(), expected_count);
    }
}

/// journal/bugs/fixed/mixing/batch-5.md
#[tokio::test(start_paused = true)]
async fn congestion_does_not_postpone_the_slot_of_a_send_whose_terms_came_in_time() {
    let simulation = Simulation::with_slots(4, 1);
    let operation = simulation.create_core().start_operation();
    let terms = operation.get_send_terms().await.unwrap();
    let select_slot = || terms.select_slots(&operation, Instant::now(), 1).unwrap()[0].slot.number;
    let expected_slot = select_slot();
    operation.record_congestion();
    assert_eq!(select_slot(), expected_slot);
}

/// journal/bugs/fixed/transport/upload-5.md
#[tokio::test(start_paused = true)]
async fn overloaded_relays_are_not_described_as_a_fault_of_the_device() {
    let (simulation, _) = create_simulation(4, 0);
    simulation.set_all(Behavior::RelayOverloaded);
    let error =
        simulation.create_core().start_operation().get_fresh_checkpoint().await.unwrap_err();
    let text = crate::explanation::describe_outage(&error);
    assert!(text.contains("overloaded"), "{text}");
    let refusal = Refusal::NotUploaded(error.into());
    assert_eq!(crate::explanation::describe_refusal(&refusal), text);
}
