//! The outcomes of a submission, without a profile.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{LogId, Rejection, Submission};

use super::{
    simulation::{Behavior, LIES, Simulation},
    user::{DAY_MS, PERIOD_MS},
};
use crate::{
    Outcome,
    core::{HealthState, NetworkHealth, Operation, Refusal},
};

const LOG: LogId = LogId { period: 0, mailbox: 1 };

async fn prepare_submission(simulation: &Arc<Simulation>) -> (Operation, Submission) {
    let operation = simulation.create_core().start_operation();
    operation.get_fresh_checkpoint().await.unwrap();
    let submission = simulation.create_paid_cover(LOG.mailbox);
    (operation, submission)
}

async fn search_log(operation: &Operation, submission: &Submission) -> Outcome {
    operation.search_log(submission, Default::default(), drop).await.unwrap().unwrap()
}

#[track_caller]
fn expect_position(outcome: Outcome) -> u64 {
    let Outcome::Saved(receipt) = outcome else { panic!("{outcome:?}") };
    receipt.get_proof().position
}

#[tokio::test(start_paused = true)]
async fn no_lie_prevents_a_receipt_or_saves_a_record_twice() {
    for (server_count, byzantine_server_count) in [(40, 13), (4, 1)] {
        let simulation = Simulation::new(server_count);
        for (lie, expected_position) in LIES.into_iter().cycle().zip(0..48) {
            simulation.set_behavior(byzantine_server_count, lie);
            let (operation, submission) = prepare_submission(&simulation).await;
            assert_eq!(
                expect_position(operation.submit(&submission).await),
                expected_position,
                "{lie:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn word_of_every_server_is_no_refusal() {
    let simulation = Simulation::new(4);
    let (operation, submission) = prepare_submission(&simulation).await;
    for behavior in
        [Behavior::Dead, Behavior::Reject(Rejection::Expired), Behavior::Reject(Rejection::Invalid)]
    {
        simulation.set_all(behavior);
        assert!(matches!(operation.submit(&submission).await, Outcome::Unknown(_)), "{behavior:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn submission_that_never_left_is_refused() {
    let simulation = Simulation::new(4);
    let (operation, submission) = prepare_submission(&simulation).await;
    simulation.set_all(Behavior::Offline);
    assert!(matches!(operation.submit(&submission).await, Outcome::Refused(Refusal::NeverSent(_))));
}

#[tokio::test(start_paused = true)]
async fn overload_does_not_multiply_the_calls() {
    let simulation = Simulation::new(40);
    let (operation, submission) = prepare_submission(&simulation).await;
    simulation.set_all(Behavior::Reject(Rejection::Overloaded));
    simulation.take_calls();
    let _ = tokio::time::timeout(std::time::Duration::from_secs(2), operation.submit(&submission))
        .await;
    assert!(simulation.take_calls().len() <= 12);
}

#[tokio::test(start_paused = true)]
async fn expired_record_resolves_from_the_part_of_the_log_that_can_hold_it() {
    let simulation = Simulation::new(4);
    simulation.add_cover(LOG, 20_000);
    simulation.advance_time(DAY_MS);
    simulation.add_cover(LOG, 300);
    let (operation, saved) = prepare_submission(&simulation).await;
    let (_, lost) = prepare_submission(&simulation).await;
    simulation.set_all(Behavior::DropReceipt);
    assert!(matches!(operation.submit(&saved).await, Outcome::Unknown(_)));
    simulation.advance_time(DAY_MS);
    simulation.add_cover(LOG, 20_000);

    simulation.set_behavior(1, Behavior::Forge);
    assert_eq!(expect_position(search_log(&operation, &saved).await), 20_300);
    let operation = simulation.create_core().start_operation();
    assert!(matches!(search_log(&operation, &lost).await, Outcome::Refused(Refusal::Expired(_))));
    assert!(operation.get_traffic().bytes_received < 3_000_000, "the log has 13 MB");
}

#[tokio::test(start_paused = true)]
async fn record_that_expires_in_flight_is_refused_by_the_log() {
    let simulation = Simulation::new(4);
    let (operation, submission) = prepare_submission(&simulation).await;
    simulation.advance_time(DAY_MS);
    assert!(matches!(operation.submit(&submission).await, Outcome::Refused(Refusal::Expired(_))));
    simulation.advance_time(3 * PERIOD_MS);
    assert!(matches!(search_log(&operation, &submission).await, Outcome::Unresolvable));
}

#[tokio::test(start_paused = true)]
async fn health_check_names_wrong_shares_and_forged_or_missing_receipts() {
    use HealthState::*;
    let (simulation, timeout) = (Simulation::new(7), Duration::from_secs(8));
    simulation.lock().ledger.servers[2].share[31] ^= 1;
    // The work of the probe needs a beacon from then on.
    simulation.advance_time(3_600_000);
    let list_states =
        |health: &NetworkHealth| Vec::from_iter(health.servers.iter().map(|server| server.state));
    let core = simulation.create_core();
    let health = core.check_health(timeout).await;
    assert_eq!(list_states(&health), [Active, Active, Invalid, Active, Active, Active, Active]);

    simulation.lock().behaviors[..2].copy_from_slice(&[Behavior::Forge, Behavior::DropReceipt]);
    let health = core.check_receipts(health, timeout).await;
    assert_eq!(list_states(&health), [Invalid, Stale, Invalid, Active, Active, Active, Active]);
    assert_eq!(health.active_count, 4);
    assert_eq!(simulation.lock().ledger.logs.values().flatten().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn health_check_fails_if_the_quorum_or_the_link_is_lost_before_the_receipts() {
    for behavior in [Behavior::NoQuorum, Behavior::Offline] {
        let (simulation, timeout) = (Simulation::new(4), Duration::from_secs(8));
        let core = simulation.create_core();
        let health = core.check_health(timeout).await;
        assert_eq!(health.active_count, 4);

        simulation.lock().behaviors.fill(behavior);
        let health = core.check_receipts(health, timeout).await;
        assert_eq!((health.active_count, health.tolerated_failures), (0, None));
        assert_eq!(health.servers[0].is_link_failure, matches!(behavior, Behavior::Offline));
    }
}
