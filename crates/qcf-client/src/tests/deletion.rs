//! Deleting and cancelling what the user wrote.

use std::{fs, time::Duration};

use tokio::time::{Instant, sleep, timeout};

use super::{
    sending::send_into,
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, Simulation},
    user::{DAY_MS, User, create_draft, create_note, get_ada},
};
use crate::{Draft, DraftStatus, Error, InputError, Outcome, Recipient};

/// Returns the notes of the drafts, and then those of the outbox.
fn list_written_notes(user: &User) -> Vec<String> {
    let profile = user.get_profile();
    let entries = profile.list_outbox().unwrap().into_iter();
    let sent_drafts = entries.filter_map(|entry| profile.get_sent_draft(&entry.get_id()).unwrap());
    profile.list_drafts().unwrap().into_iter().chain(sent_drafts).map(|it| it.note).collect()
}

#[tokio::test(start_paused = true)]
async fn deletion_at_any_time_cancels_the_send_or_reports_that_it_is_too_late() {
    let mut cancellation_results = Vec::new();
    for delay_ms in (10..1200).step_by(35) {
        let simulation = Simulation::new(4);
        let (user, draft) = (User::new(&simulation), create_draft("regretted"));
        let delete_draft = async {
            sleep(Duration::from_millis(delay_ms)).await;
            user.reopen().get_profile().delete_draft(&draft.id)
        };
        let results = tokio::join!(user.send_draft(&draft), delete_draft);
        let has_left = simulation.take_calls().iter().any(|call| call.is_upload());
        match results {
            (Err(Error::Input(InputError::DraftDeleted)), Ok(deletion)) => {
                assert_eq!(deletion.cancelled_ids, [draft.id].into());
                assert!(!has_left && list_written_notes(&user).is_empty());
            }
            (Ok(report), Err(Error::Input(InputError::DraftAlreadySent { record_id }))) => {
                assert_eq!(report.id, Some(record_id));
            }
            results => panic!("after {delay_ms} ms: {results:?}"),
        }
        cancellation_results.push(!has_left);
    }
    cancellation_results.dedup();
    assert_eq!(cancellation_results, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn draft_is_sending_during_an_outage_until_the_call_is_dropped_or_the_draft_deleted() {
    let simulation = Simulation::new(4);
    let (user, draft) = (User::new(&simulation), create_draft("waiting"));
    let other_process = user.reopen();
    let get_status = || other_process.get_profile().get_draft_status(&draft.id).unwrap().unwrap();
    simulation.set_all(Behavior::NoQuorum);

    let mut send = Box::pin(user.send_draft(&draft));
    timeout(Duration::from_secs(1), &mut send).await.unwrap_err();
    assert_eq!(get_status(), DraftStatus::Sending(draft.clone()));
    drop(send);
    assert_eq!(get_status(), DraftStatus::Unsent(draft.clone()));

    let mut send = Box::pin(user.send_draft(&draft));
    timeout(Duration::from_secs(1), &mut send).await.unwrap_err();
    other_process.get_profile().delete(&draft.id).unwrap();
    let start = Instant::now();
    assert!(matches!(send.await, Err(Error::Input(InputError::DraftDeleted))));
    assert!(start.elapsed() < Duration::from_secs(1));
    assert_eq!(fs::read_dir(&user.directory).unwrap().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn deleting_an_entry_deletes_its_refused_versions_and_bars_a_second_delivery() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let refused = send_into(&simulation, &user, MixingBehavior::OfflineUpload).await;
    assert!(matches!(refused.outcome, Outcome::Refused(_)));
    let draft = Draft { id: refused.draft_id, ..create_draft("edited") };
    let record_id = user.send_draft(&draft).await.unwrap().id.unwrap();
    assert_eq!(list_written_notes(&user), ["in flight", "edited"]);

    let deletion = user.get_profile().delete(&record_id).unwrap();
    assert_eq!(deletion.not_withdrawn_ids, [record_id].into());
    assert_eq!(user.get_profile().save_draft(&draft).unwrap(), DraftStatus::Deleted);
    let result = user.reopen().send_draft(&draft).await;
    assert!(matches!(result, Err(Error::Input(InputError::DraftDeleted))));
    assert!(list_written_notes(&user).is_empty());
    assert_eq!(simulation.get_records(simulation.get_log(&get_ada())).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn refused_note_is_kept_once_until_it_is_sent() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    simulation.set_all(Behavior::NoQuorum);
    for note in ["first", "second", "first"] {
        let _ = user.send(&get_ada(), &create_note(note)).await.unwrap();
    }
    assert_eq!(list_written_notes(&user), ["second", "first"]);
    simulation.set_all(Behavior::Honest);
    user.get_profile().delete(&user.send_saved(&get_ada(), "first").await.id.unwrap()).unwrap();
    assert_eq!(list_written_notes(&user), ["second"]);
}

#[tokio::test(start_paused = true)]
async fn deleting_a_received_request_deletes_its_replies_and_reply_drafts() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let mut request_ids = Vec::new();
    for name in ["deleted", "kept"] {
        let request_id = source.send_saved(&get_ada(), name).await.id.unwrap();
        reporter.fetch_fresh().await;
        let _ = reporter.reply(&request_id, &create_note(&format!("{name} reply"))).await.unwrap();
        let draft = Draft::new(Recipient::SenderOf { request_id }, format!("{name} draft"));
        reporter.get_profile().save_draft(&draft).unwrap();
        request_ids.push(request_id);
    }
    reporter.get_profile().delete(&request_ids[0]).unwrap();
    assert_eq!(list_written_notes(&reporter), ["kept draft", "kept reply"]);
    assert_eq!(reporter.get_profile().count_outbox_entries().unwrap(), 1);

    simulation.advance_time(32 * DAY_MS);
    reporter.fetch_fresh().await;
    assert_eq!(list_written_notes(&reporter), ["kept draft"]);
    reporter.get_profile().delete(&request_ids[1]).unwrap();
    assert_eq!(reporter.get_profile().count_outbox_entries().unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn deleting_a_received_reply_keeps_the_follow_up_draft_and_the_running_send() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let tip_id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
    reporter.fetch_fresh().await;
    let request_id = reporter.reply(&tip_id, &create_note("reply")).await.unwrap().id.unwrap();
    source.fetch_fresh().await;
    let [draft, running] =
        ["draft", "running"].map(|note| Draft::new(Recipient::SenderOf { request_id }, note));
    source.get_profile().save_draft(&draft).unwrap();
    let delete_reply = async {
        sleep(Duration::from_millis(1)).await;
        let status = source.get_profile().get_draft_status(&running.id).unwrap();
        assert!(matches!(status, Some(DraftStatus::Sending(_))));
        source.get_profile().delete(&request_id).unwrap()
    };
    let (report, deletion) = tokio::join!(source.send_draft(&running), delete_reply);
    assert_eq!(deletion.deleted_ids, [request_id].into());
    assert!(matches!(report.unwrap().outcome, Outcome::Saved(_)));
    assert_eq!(list_written_notes(&source), ["draft", "tip", "running"]);
}

#[tokio::test(start_paused = true)]
async fn only_saved_notes_expire() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let _ = send_into(&simulation, &user, MixingBehavior::OfflineUpload).await;
    let _ = user.send_saved(&get_ada(), "saved").await;
    simulation.advance_time(29 * DAY_MS);
    user.fetch_fresh().await;
    assert_eq!(list_written_notes(&user), ["in flight", "saved"]);
    // Polling ends at a day boundary, so the last fetch can be less than 31 days after the receipt.
    simulation.advance_time(2 * DAY_MS - 60_000);
    assert!(user.fetch_fresh().await.completeness.mailboxes.is_empty());
    assert_eq!(list_written_notes(&user), ["in flight"]);
    assert_eq!(user.get_profile().count_outbox_entries().unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn note_of_a_refused_entry_is_on_one_list_of_drafts_until_it_is_sent() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let profile = user.get_profile();
    let list_drafts = || (profile.list_refused_drafts().unwrap(), profile.list_drafts().unwrap());
    let id = send_into(&simulation, &user, MixingBehavior::OfflineUpload).await.draft_id;
    assert_eq!(list_drafts(), (vec![Draft { id, ..create_draft("in flight") }], vec![]));
    let edited = Draft { id, ..create_draft("edited") };
    profile.save_draft(&edited).unwrap();
    assert_eq!(list_drafts(), (vec![], vec![edited.clone()]));
    let _ = user.send_draft(&edited).await.unwrap();
    assert_eq!(list_drafts(), (vec![], vec![]));
}

#[tokio::test(start_paused = true)]
async fn late_search_keeps_no_saved_note_from_expiring() {
    for is_searched_after_polling in [false, true] {
        let simulation = Simulation::new(4);
        let user = User::new(&simulation);
        let _ = send_into(&simulation, &user, MixingBehavior::RepeatFingerprint).await;
        let _ = user.send_saved(&get_ada(), "saved").await;
        simulation.advance_time(9 * DAY_MS);
        if !is_searched_after_polling {
            user.search_unknown_records().await.unwrap();
        }
        simulation.advance_time(24 * DAY_MS);
        assert!(user.fetch_fresh().await.completeness.mailboxes.is_empty());
        if is_searched_after_polling {
            assert_eq!(list_written_notes(&user), ["in flight"]);
            user.search_unknown_records().await.unwrap();
            let result = user.fetch(&Default::default()).await;
            assert!(matches!(result, Err(Error::Input(InputError::NoMailbox))));
        }
        assert_eq!(list_written_notes(&user), [""; 0], "{is_searched_after_polling}");
    }
}
