//! A queued note whose text is also sent directly. See journal/bugs/fixed/client/last-201.md.

use std::{fs, future::pending, sync::Arc, time::Duration};

use qcf_protocol::Digest;

use super::{
    SLOT_MS, create_simulation, empty_queue, queue, record_sync, run_sync, states::lose_upload,
    sync_later,
};
use crate::{
    Client, Draft, Error, InputError, Outcome, QueueDelay, SendOptions, SendReport, SendStatus,
    tests::{
        simulated_mixing::MixingBehavior,
        simulation::{Behavior, Simulation},
        user::{DAY_MS, User, create_draft, get_ada, list_notes},
    },
};

const TEXT: &str = "once";

/// Returns the recipient, and a source with the queued draft of [`TEXT`].
async fn queue_text(simulation: &Arc<Simulation>, is_uploading: bool) -> (User, User, Digest) {
    let (ada, source) = (User::register(simulation, &get_ada()), User::new(simulation));
    let draft_id = queue(&source, &create_draft(TEXT)).draft_id;
    if is_uploading {
        lose_upload(simulation, &source).await;
    }
    (ada, source, draft_id)
}

/// Sends `draft` under `behavior`, and does not wait for its receipt. With [`MixingBehavior::OfflineUpload`]
/// the device has no link at all, so the send is refused.
pub(super) async fn send_directly(
    simulation: &Simulation,
    source: &Client,
    draft: &Draft,
    behavior: MixingBehavior,
) -> SendReport {
    simulation.set_mixing_behavior(behavior);
    if behavior == MixingBehavior::OfflineUpload {
        simulation.set_all(Behavior::Offline);
    }
    let options = SendOptions::default().with_several_records().without_waiting();
    let stop = tokio::time::sleep(Duration::from_secs(60));
    let report = source.send_with_options(draft, &options, stop).await.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    simulation.set_all(Behavior::Honest);
    report
}

async fn send_text(
    simulation: &Simulation,
    source: &Client,
    behavior: MixingBehavior,
) -> SendReport {
    send_directly(simulation, source, &create_draft(TEXT), behavior).await
}

#[tokio::test(start_paused = true)]
async fn queued_note_arrives_after_a_refused_direct_send_of_its_text_is_deleted() {
    for is_uploading in [true, false] {
        let simulation = create_simulation();
        let (ada, source, _) = queue_text(&simulation, is_uploading).await;
        let report = send_text(&simulation, &source, MixingBehavior::OfflineUpload).await;
        assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
        source.get_profile().delete_draft(&report.draft_id).unwrap();
        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
    }
}

/// journal/bugs/fixed/client/last-202.md
#[tokio::test(start_paused = true)]
async fn text_that_was_sent_directly_during_its_lost_upload_arrives_once_if_queued_again() {
    let simulation = create_simulation();
    let (ada, source, _) = queue_text(&simulation, true).await;
    let _ = source.send_saved(&get_ada(), TEXT).await;
    assert!(queue(&source, &create_draft(TEXT)).is_uploading);
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
}

/// journal/bugs/fixed/client/last-203.md
#[tokio::test(start_paused = true)]
async fn text_that_was_sent_directly_is_no_rejected_draft_in_a_copied_profile() {
    let simulation = create_simulation();
    let (_, source, _) = queue_text(&simulation, true).await;
    let _ = source.send_saved(&get_ada(), TEXT).await;
    let directory = tempfile::tempdir().unwrap();
    // Creation times have a resolution of 10 ms.
    std::thread::sleep(Duration::from_millis(20));
    fs::copy(source.directory.path().join("profile.db"), directory.path().join("profile.db"))
        .unwrap();
    let copy = User::open(&simulation, directory);
    let upload = sync_later(&simulation, &copy).await;
    assert_eq!((upload.queued_count, upload.rejected_drafts), (0, Vec::new()));
    assert!(copy.get_profile().list_drafts().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn sync_in_the_same_slot_repeats_no_upload_whose_text_was_sent_directly() {
    let simulation = create_simulation();
    let (ada, source, _) = queue_text(&simulation, true).await;
    assert!(send_text(&simulation, &source, MixingBehavior::Honest).await.is_accepted);
    let (_, upload) = record_sync(&simulation, &source).await;
    assert!(upload.is_confirmed && upload.possibly_lost_ids.is_empty(), "{upload:?}");
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
}

#[tokio::test(start_paused = true)]
async fn queued_note_waits_for_the_outcome_of_an_unconfirmed_direct_send() {
    // In the open slot a sync repeats the direct upload. After that slot, the manifests refuse it.
    for delay_ms in [0, 3 * SLOT_MS] {
        let simulation = create_simulation();
        let (ada, source, _) = queue_text(&simulation, false).await;
        let report = send_text(&simulation, &source, MixingBehavior::StallUpload).await;
        assert!(matches!(report.outcome, Outcome::Unknown(_)), "{report:?}");
        simulation.advance_time(delay_ms);
        run_sync(&source).await;
        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
    }
}

#[tokio::test(start_paused = true)]
async fn queued_note_is_rejected_if_the_outcome_of_the_direct_send_stays_unknown() {
    for is_deleted in [true, false] {
        let simulation = create_simulation();
        let (_, source, draft_id) = queue_text(&simulation, false).await;
        let report = send_text(&simulation, &source, MixingBehavior::StallUpload).await;
        if is_deleted {
            source.get_profile().delete(&report.id.unwrap()).unwrap();
        }
        simulation.advance_time(100 * DAY_MS);
        let upload = run_sync(&source).await.upload.unwrap();
        let causes =
            Vec::from_iter(upload.rejected_drafts.iter().map(|it| (it.0, it.1.to_string())));
        assert!(matches!(&causes[..], [(id, it)] if *id == draft_id && it.contains("directly")));
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_of_a_queued_note_cancels_the_direct_send_of_its_text_or_is_too_late() {
    let simulation = create_simulation();
    let (_, source, draft_id) = queue_text(&simulation, false).await;
    let claimed = source.claim_draft(create_draft(TEXT)).unwrap();
    assert_eq!(run_sync(&source).await.upload.unwrap().queued_count, 1);
    assert_eq!(run_sync(&source).await.upload.unwrap().delay, Some(QueueDelay::EarlierUpload));
    assert_eq!(source.get_profile().delete(&draft_id).unwrap().cancelled_ids.len(), 2);
    let result = source.send_claimed_draft(claimed, &SendOptions::default(), pending()).await;
    assert!(matches!(result, Err(Error::Input(InputError::DraftDeleted))), "{result:?}");

    let draft_id = queue(&source, &create_draft(TEXT)).draft_id;
    let _ = send_text(&simulation, &source, MixingBehavior::StallUpload).await;
    let deletion = source.get_profile().delete(&draft_id).unwrap();
    assert_eq!((deletion.cancelled_ids.len(), deletion.not_withdrawn_ids), (0, [draft_id].into()));
}

#[tokio::test(start_paused = true)]
async fn only_an_accepted_direct_send_ends_the_report_of_a_lost_note() {
    let simulation = create_simulation();
    let (_, source, _) = queue_text(&simulation, true).await;
    simulation.advance_time(100 * DAY_MS);
    for (behavior, expected_count) in
        [(None, 1), (Some(MixingBehavior::OfflineUpload), 1), (Some(MixingBehavior::Honest), 0)]
    {
        if let Some(behavior) = behavior {
            let _ = send_text(&simulation, &source, behavior).await;
        }
        assert_eq!(run_sync(&source).await.upload.unwrap().possibly_lost_ids.len(), expected_count);
    }
}

/// journal/bugs/fixed/client/last-204.md
#[tokio::test(start_paused = true)]
async fn queued_note_is_not_erased_if_its_accepted_direct_send_is_refused_later() {
    for is_queued_again in [true, false] {
        let simulation = create_simulation();
        let (ada, source, draft_id) = queue_text(&simulation, true).await;
        let draft = create_draft(TEXT);
        let report = send_directly(&simulation, &source, &draft, MixingBehavior::Honest).await;
        assert!(report.is_accepted);
        simulation.abandon_key();
        simulation.advance_time(4 * SLOT_MS);
        source.collect_all_receipts().await.unwrap();
        let entry = source.get_profile().get_outbox_entry(&report.id.unwrap()).unwrap();
        assert_eq!(entry.unwrap().status, SendStatus::Refused);
        if is_queued_again {
            assert!(queue(&source, &draft).is_uploading);
        }
        empty_queue(&simulation, &source).await;
        let rejected_drafts = sync_later(&simulation, &source).await.rejected_drafts;
        let rejected_ids = Vec::from_iter(rejected_drafts.iter().map(|it| it.0));
        let (expected_notes, expected_ids) =
            if is_queued_again { (vec![TEXT], vec![]) } else { (vec![], vec![draft_id]) };
        assert_eq!(list_notes(&ada.fetch_fresh().await), expected_notes);
        assert_eq!(rejected_ids, expected_ids);
    }
}

/// journal/bugs/fixed/client/last-205.md
#[tokio::test(start_paused = true)]
async fn sync_in_the_same_slot_repeats_no_upload_after_an_unconfirmed_direct_send_is_deleted() {
    let simulation = create_simulation();
    let (ada, source, _) = queue_text(&simulation, true).await;
    // The servers store the envelope, and the client gets no acceptance.
    let behavior = MixingBehavior::RejectUpload(qcf_protocol::Rejection::NoQuorum);
    let report = send_text(&simulation, &source, behavior).await;
    assert!(!report.is_accepted, "{report:?}");
    source.get_profile().delete(&report.id.unwrap()).unwrap();
    let (_, upload) = record_sync(&simulation, &source).await;
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
    assert!(upload.is_confirmed && upload.possibly_lost_ids.len() == 1, "{upload:?}");
}

/// journal/bugs/open/client/last-207.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the refused direct send has ended the queued note")]
async fn queued_note_arrives_if_a_direct_send_that_runs_during_its_repeat_is_refused() {
    let simulation = create_simulation();
    let (ada, source, _) = queue_text(&simulation, true).await;
    let claimed = source.claim_draft(create_draft(TEXT)).unwrap();
    let (_, upload) = record_sync(&simulation, &source).await;
    assert!(upload.is_confirmed, "{upload:?}");
    drop(claimed);
    empty_queue(&simulation, &source).await;
    let message = "the refused direct send has ended the queued note";
    assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT], "{message}");
}
