//! The durable outbox.

use std::{future::pending, time::Duration};

use qcf_protocol::{Submission, mixing::MixingRequest};
use tokio::time::{Instant, timeout};

use super::{
    sending::{names_a_mailbox, search_status, send_into, send_without_waiting},
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, Call, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_draft, create_note, get_ada},
};
use crate::{
    Draft, DraftStatus, Error, InputError, OutboxEntry, Outcome, Recipient, SendOptions,
    SendStatus, explanation::describe_entry,
};

/// Stores what a release without mixes left of a send that got no receipt.
fn store_unknown_entry(simulation: &Simulation, user: &User) -> Submission {
    let log = simulation.get_log(&get_ada());
    simulation.add_cover(log, 1);
    let record = simulation.lock().ledger.logs.get_mut(&log).unwrap().pop().unwrap();
    let entry = OutboxEntry {
        submission: Submission { log, record, work: None },
        address: Some(get_ada()),
        session_key: None,
        status: SendStatus::Unknown,
        is_resubmitted: false,
    };
    user.get_profile().write(|transaction| transaction.put(&entry)).unwrap();
    entry.submission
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
    let is_terms = |call: &Call| matches!(call.get_mixing_request(), Some(MixingRequest::Terms(_)));
    assert!(simulation.take_calls().iter().all(is_terms));
    assert!(user.get_profile().list_outbox().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn draft_of_a_refused_record_can_be_sent_again_once() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let refused_id = send_into(&simulation, &user, MixingBehavior::OfflineUpload).await.id.unwrap();
    let profile = user.get_profile();
    assert!(profile.list_mailboxes().unwrap().is_empty());
    let draft = profile.get_sent_draft(&refused_id).unwrap().unwrap();
    assert_eq!(draft.note, "in flight");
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
        let submission = store_unknown_entry(&simulation, &user);
        if is_saved {
            simulation.save_record(&submission);
        }
        assert_eq!(user.resolve_outbox().await.unwrap()[0].status, SendStatus::Unknown);
        assert!(simulation.take_calls().is_empty(), "the mailbox is searched without a request");
        simulation.advance_time(DAY_MS);

        // A slice has time for about 500 of the 3,000 records of that time.
        simulation.set_all(Behavior::Honest);
        simulation.lock().bytes_per_s = Some(30_000);
        let mut slice_count = 0;
        let entries = loop {
            slice_count += 1;
            assert!(slice_count < 20, "the search makes no progress");
            let client = user.reopen();
            if let Ok(result) =
                timeout(Duration::from_secs(7), client.search_unknown_records()).await
            {
                result.unwrap();
                break user.get_profile().list_outbox().unwrap();
            }
        };
        match &entries[0].status {
            SendStatus::Saved(proof) => assert_eq!((is_saved, proof.position), (true, 8000)),
            status => assert_eq!((is_saved, status), (false, &SendStatus::Refused)),
        }
        assert!(slice_count > 4);
    }
}

#[tokio::test(start_paused = true)]
async fn search_finds_a_record_whose_batch_was_appended_behind_later_records() {
    let simulation = Simulation::new(4);
    let (user, log) = (User::new(&simulation), simulation.get_log(&get_ada()));
    let submission = store_unknown_entry(&simulation, &user);
    simulation.advance_time(DAY_MS);
    simulation.add_invalid_records(log, 100);
    simulation.save_record(&submission);
    assert!(
        matches!(search_status(&user).await, SendStatus::Saved(proof) if proof.position == 100)
    );
}

#[tokio::test(start_paused = true)]
async fn search_finds_the_receipt_of_an_ambiguous_fingerprint_also_before_the_expiry() {
    for delay_ms in [0, 29 * DAY_MS] {
        let simulation = Simulation::new(4);
        let user = User::new(&simulation);
        let report = send_into(&simulation, &user, MixingBehavior::RepeatFingerprint).await;
        assert!(matches!(report.outcome, Outcome::Unresolvable));
        simulation.advance_time(delay_ms);
        assert!(matches!(search_status(&user).await, SendStatus::Saved(_)), "{delay_ms} ms");
        let entry = user.get_profile().list_outbox().unwrap().remove(0);
        let receipt = entry.get_receipt(&simulation.initial_network).unwrap().unwrap();
        assert_eq!(Some(receipt.compute_record_id()), report.id);
    }
}

#[tokio::test(start_paused = true)]
async fn search_shows_no_mailbox_for_a_receipt_that_is_not_due_or_can_be_collected() {
    let simulation = Simulation::with_slots(4, 600);
    let (user, options) = (User::new(&simulation), SendOptions::default().without_waiting());
    let report = user.send_with_options(&create_draft("note"), &options, pending()).await.unwrap();
    assert!(matches!(search_status(&user).await, SendStatus::Accepted(_)));
    simulation.lock().ledger.time_ms = report.receipt_due_ms.unwrap();
    assert!(matches!(search_status(&user).await, SendStatus::Saved(_)));
    assert!(!names_a_mailbox(&simulation));
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_note_is_found_while_it_has_no_receipt_and_after_its_refusal() {
    let simulation = Simulation::new(4);
    let (source, draft, copy) = (User::new(&simulation), create_draft("tip"), create_draft("tip"));
    let (profile, options) = (source.get_profile(), SendOptions::default().without_waiting());
    simulation.set_mixing_behavior(MixingBehavior::AbandonBatch);
    let report = source.send_with_options(&draft, &options, pending()).await.unwrap();
    let id = report.id.unwrap();
    assert_eq!([&draft, &copy].map(|it| profile.find_unknown_copy(it).unwrap()), [None, Some(id)]);

    simulation.set_mixing_behavior(MixingBehavior::Honest);
    let copy_id = source.send_draft(&copy).await.unwrap().id.unwrap();
    assert_eq!(profile.find_resent_copy(&id).unwrap(), None);
    simulation.advance_time(2 * 3_600_000);
    source.search_unknown_records().await.unwrap();
    assert_eq!(
        [id, copy_id].map(|it| profile.find_resent_copy(&it).unwrap()),
        [Some(copy_id), None]
    );
    assert!(profile.has_saved_copy(&draft).unwrap());
    let explanation = describe_entry(
        profile,
        &profile.get_outbox_entry(&id).unwrap().unwrap(),
        &simulation.initial_network,
    );
    assert!(explanation.unwrap().ends_with("was sent again."));
}

#[tokio::test(start_paused = true)]
async fn refused_resend_of_a_saved_note_is_not_called_safe_to_send_again() {
    let simulation = Simulation::new(4);
    let source = User::new(&simulation);
    let (profile, options) = (source.get_profile(), SendOptions::default().without_waiting());
    let _ = source.send_draft(&create_draft("tip")).await.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::AbandonBatch);
    let report = source.send_with_options(&create_draft("tip"), &options, pending()).await.unwrap();
    simulation.advance_time(2 * 3_600_000);
    source.search_unknown_records().await.unwrap();
    let entry = profile.get_outbox_entry(&report.id.unwrap()).unwrap().unwrap();
    assert_eq!(entry.status, SendStatus::Refused);
    assert!(
        describe_entry(profile, &entry, &simulation.initial_network)
            .unwrap()
            .ends_with("deliver it twice.")
    );
}

#[tokio::test(start_paused = true)]
async fn saved_note_is_kept_while_a_refused_entry_holds_it_too() {
    let simulation = Simulation::new(4);
    let source = User::new(&simulation);
    let (profile, options) = (source.get_profile(), SendOptions::default().without_waiting());
    simulation.set_mixing_behavior(MixingBehavior::AbandonBatch);
    let report = source.send_with_options(&create_draft("tip"), &options, pending()).await.unwrap();
    let id = report.id.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    let copy_id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
    let other_id = source.send_saved(&get_ada(), "other").await.id.unwrap();
    simulation.advance_time(2 * 3_600_000);
    source.search_unknown_records().await.unwrap();
    simulation.advance_time(35 * DAY_MS);
    source.fetch_all().await;
    assert_eq!(profile.get_sent_draft(&other_id).unwrap(), None);
    let explanation = describe_entry(
        profile,
        &profile.get_outbox_entry(&id).unwrap().unwrap(),
        &simulation.initial_network,
    );
    assert_eq!(explanation.unwrap(), "Nothing of this send will arrive. Its note was sent again.");

    profile.delete(&id).unwrap();
    assert_eq!(profile.get_sent_draft(&copy_id).unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn collection_returns_a_failure_that_follows_its_checkpoint() {
    let simulation = Simulation::new(4);
    let (source, options) = (User::new(&simulation), SendOptions::default().without_waiting());
    let _ = source.send_with_options(&create_draft("tip"), &options, pending()).await.unwrap();
    simulation.advance_time(1_200_000);
    simulation.set_mixing_behavior(MixingBehavior::FailCollection);
    assert!(source.collect_receipts().await.unwrap().is_some(), "the failure was not returned");
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    assert!(source.collect_receipts().await.unwrap().is_none());
    assert!(matches!(source.get_profile().list_outbox().unwrap()[0].status, SendStatus::Saved(_)));
}

#[tokio::test(start_paused = true)]
async fn entry_says_that_its_period_is_deleted_once_the_profile_has_fetched() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let id = send_without_waiting(&user).await.id.unwrap();
    let entry = user.get_profile().get_outbox_entry(&id).unwrap().unwrap();
    let describe =
        || describe_entry(user.get_profile(), &entry, &simulation.initial_network).unwrap();
    assert!(describe().contains("Do not send it again"));
    simulation.advance_time(3 * PERIOD_MS);
    user.fetch(&crate::FetchOptions::default()).await.unwrap();
    assert!(describe().starts_with("The servers have deleted"), "{}", describe());
}
