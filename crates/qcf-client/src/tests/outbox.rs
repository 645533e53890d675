//! The durable outbox.

use std::time::Duration;

use qcf_protocol::Request;
use tokio::time::{Instant, sleep, timeout};

use super::{
    simulation::{Behavior, COMMIT_TIME, ROUND_TRIP, Simulation},
    user::{DAY_MS, User, create_note, get_ada},
};
use crate::{Draft, DraftStatus, Error, InputError, Outcome, Recipient, SendReport, SendStatus};

/// Sends a request, and gives every server `behavior` just before the fresh checkpoint arrives.
pub async fn send_into(simulation: &Simulation, user: &User, behavior: Behavior) -> SendReport {
    let change_behavior = async {
        sleep(COMMIT_TIME - ROUND_TRIP).await;
        simulation.set_all(behavior);
    };
    let (address, note) = (get_ada(), create_note("in flight"));
    let (report, ()) = tokio::join!(user.send(&address, &note), change_behavior);
    report.unwrap()
}

#[tokio::test(start_paused = true)]
async fn send_without_a_quorum_is_refused_and_creates_no_record() {
    let simulation = Simulation::new(40);
    let user = User::new(&simulation);
    simulation.set_all(Behavior::NoQuorum);
    let start = Instant::now();
    let report = user.send(&get_ada(), &create_note("lost")).await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(30));
    assert!(matches!(report.outcome, Outcome::Refused(_)) && report.id.is_none());
    assert!(simulation.take_calls().iter().all(|call| matches!(call.request, Request::Fresh(..))));
    assert!(user.get_profile().list_outbox().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn unknown_outcome_resolves_to_saved_when_the_quorum_returns() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let start = Instant::now();
    assert!(matches!(
        send_into(&simulation, &user, Behavior::NoQuorum).await.outcome,
        Outcome::Unknown(_)
    ));
    assert_eq!(user.reopen().resolve_outbox().await.unwrap()[0].status, SendStatus::Unknown);
    assert!(start.elapsed() < Duration::from_secs(30));

    simulation.set_all(Behavior::Honest);
    let entries = user.reopen().resolve_outbox().await.unwrap();
    assert!(entries[0].get_receipt(&simulation.initial_network).unwrap().is_some());
    assert_eq!(simulation.get_records(simulation.get_log(&get_ada())).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn unknown_outcome_resolves_to_refused_after_the_expiry() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let _ = send_into(&simulation, &user, Behavior::NoQuorum).await;
    assert_eq!(user.get_profile().list_mailboxes().unwrap().len(), 1);
    simulation.set_all(Behavior::Honest);
    simulation.advance_time(DAY_MS);
    assert_eq!(user.resolve_outbox().await.unwrap()[0].status, SendStatus::Refused);
    assert!(user.get_profile().list_mailboxes().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn record_is_in_the_outbox_before_its_first_byte_is_sent() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let wait_for_submission = async {
        while !simulation.take_calls().iter().any(|call| matches!(call.request, Request::Submit(_)))
        {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        _ = send_into(&simulation, &user, Behavior::Honest) => unreachable!(),
        () = wait_for_submission => {}
    }
    assert_eq!(user.reopen().get_profile().list_outbox().unwrap()[0].status, SendStatus::Unknown);
}

#[tokio::test(start_paused = true)]
async fn send_is_not_refused_once_a_concurrent_command_may_have_sent_its_record() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    assert!(matches!(
        send_into(&simulation, &user, Behavior::Offline).await.outcome,
        Outcome::Refused(_)
    ));

    simulation.set_all(Behavior::Honest);
    let resolve_concurrently = async {
        sleep(4 * COMMIT_TIME).await;
        user.reopen().resolve_outbox().await.unwrap()
    };
    let (report, _) =
        tokio::join!(send_into(&simulation, &user, Behavior::Offline), resolve_concurrently);
    assert!(matches!(report.outcome, Outcome::Unknown(_)));
}

#[tokio::test(start_paused = true)]
async fn draft_of_a_record_that_is_refused_later_can_be_sent_again_once() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let refused_id = send_into(&simulation, &user, Behavior::NoQuorum).await.id.unwrap();
    let profile = user.get_profile();
    let draft = profile.get_sent_draft(&refused_id).unwrap().unwrap();
    assert_eq!(draft.note, "in flight");
    assert_eq!(profile.save_draft(&draft).unwrap(), DraftStatus::Sent { record_id: refused_id });

    simulation.set_all(Behavior::Honest);
    simulation.advance_time(DAY_MS);
    assert_eq!(user.resolve_outbox().await.unwrap()[0].status, SendStatus::Refused);
    let status = profile.get_draft_status(&draft.id).unwrap();
    assert_eq!(status, Some(DraftStatus::Unsent(draft.clone())));
    let record_id = user.send_draft(&draft).await.unwrap().id.unwrap();

    profile.delete(&refused_id).unwrap();
    assert_eq!(profile.get_draft_status(&draft.id).unwrap(), Some(DraftStatus::Sent { record_id }));
    profile.delete(&record_id).unwrap();
    assert_eq!(profile.get_sent_draft(&record_id).unwrap(), None);
    assert_eq!(profile.get_draft_status(&draft.id).unwrap(), Some(DraftStatus::Deleted));
}

#[tokio::test(start_paused = true)]
async fn two_processes_that_send_one_draft_deliver_it_once() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let recipient = Recipient::Address { address: get_ada().as_str().to_owned(), is_named: false };
    let draft = Draft::new(recipient, "once");
    user.get_profile().save_draft(&draft).unwrap();
    let other_process = user.reopen();
    let results = tokio::join!(user.send_draft(&draft), other_process.send_draft(&draft));
    let ((Ok(_), Err(error)) | (Err(error), Ok(_))) = results else {
        panic!("expected one send and one error");
    };
    assert!(matches!(error, Error::Input(InputError::DraftBeingSent)), "{error}");
    assert_eq!(simulation.get_records(simulation.get_log(&get_ada())).len(), 1);
    assert_eq!(user.get_profile().list_drafts().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn search_for_an_unknown_outcome_continues_after_each_cancellation() {
    for is_saved in [true, false] {
        let simulation = Simulation::new(4);
        let (user, log) = (User::new(&simulation), simulation.get_log(&get_ada()));
        simulation.add_invalid_records(log, 5000);
        simulation.advance_time(DAY_MS);
        simulation.add_invalid_records(log, 3000);
        let behavior = if is_saved { Behavior::DropReceipt } else { Behavior::NoQuorum };
        assert!(matches!(
            send_into(&simulation, &user, behavior).await.outcome,
            Outcome::Unknown(_)
        ));
        simulation.advance_time(DAY_MS);

        // A slice has time for about 500 of the 3,000 records of that time.
        simulation.set_all(Behavior::Honest);
        simulation.lock().bytes_per_s = Some(30_000);
        let mut slice_count = 0;
        let entries = loop {
            slice_count += 1;
            assert!(slice_count < 20, "the search makes no progress");
            let client = user.reopen();
            if let Ok(entries) = timeout(Duration::from_secs(7), client.resolve_outbox()).await {
                break entries.unwrap();
            }
        };
        match &entries[0].status {
            SendStatus::Saved(proof) => assert_eq!((is_saved, proof.position), (true, 8000)),
            status => assert_eq!((is_saved, status), (false, &SendStatus::Refused)),
        }
        assert!(slice_count > 4);
    }
}
