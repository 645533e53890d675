//! A queued note whose text is also sent directly. See journal/decisions/one-sender-for-a-text.md.

use std::{fs, future::pending, sync::Arc, time::Duration};

use qcf_protocol::{Digest, Rejection};

use super::{
    SLOT_MS, create_simulation, empty_queue, queue, record_sync, run_sync, states::lose_upload,
    sync_later,
};
use crate::{
    Client, Draft, Error, InputError, Outcome, SendOptions, SendReport, SendStatus, SyncUpload,
    explanation::{describe_entry, describe_outcome},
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

/// Returns the ids of the rejected drafts, which a direct send must have taken out of the queue.
fn list_rejected_ids(upload: &SyncUpload) -> Vec<Digest> {
    let drafts = &upload.rejected_drafts;
    assert!(drafts.iter().all(|it| it.1 == InputError::DirectSendFailed), "{upload:?}");
    drafts.iter().map(|it| it.0).collect()
}

/// journal/bugs/fixed/client/last-207.md
#[tokio::test(start_paused = true)]
async fn direct_send_does_not_start_while_a_sync_has_an_unresolved_upload_of_its_text() {
    let behaviors =
        [MixingBehavior::StallUpload, MixingBehavior::RejectUpload(Rejection::NoQuorum)];
    // In the open slot a sync repeats the upload. After that slot, the manifests resolve it.
    for (behavior, delay_ms) in behaviors.into_iter().flat_map(|it| [(it, 0), (it, 3 * SLOT_MS)]) {
        let simulation = create_simulation();
        let (ada, source, _) = queue_text(&simulation, false).await;
        simulation.set_mixing_behavior(behavior);
        assert!(!run_sync(&source).await.upload.unwrap().is_confirmed);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        let error = source.claim_draft(create_draft(TEXT)).err();
        assert!(matches!(error, Some(Error::Input(InputError::NoteBeingSent))), "{error:?}");
        assert!(queue(&source, &create_draft(TEXT)).is_uploading);
        simulation.advance_time(delay_ms);
        let (_, upload) = record_sync(&simulation, &source).await;
        assert!(upload.possibly_lost_ids.is_empty(), "{upload:?}");
        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
        assert!(source.get_profile().list_drafts().unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn text_is_not_queued_while_its_direct_send_is_running_or_unconfirmed() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    let assert_refusal = || {
        let result = source.queue_draft(&create_draft(TEXT), &SendOptions::default());
        assert!(matches!(result, Err(Error::Input(InputError::NoteBeingSent))), "{result:?}");
    };
    let claimed = source.claim_draft(create_draft(TEXT)).unwrap();
    assert_refusal();
    drop(claimed);
    let _ = send_text(&simulation, &source, MixingBehavior::StallUpload).await;
    assert_refusal();
    simulation.advance_time(3 * SLOT_MS);
    run_sync(&source).await;
    queue(&source, &create_draft(TEXT));
}

#[tokio::test(start_paused = true)]
async fn syncs_report_a_note_whose_direct_send_has_taken_it_from_the_queue_and_failed() {
    for (is_killed, has_same_id) in [(false, false), (false, true), (true, false), (true, true)] {
        let simulation = create_simulation();
        let (ada, source, queued_id) = queue_text(&simulation, false).await;
        let id = if has_same_id { queued_id } else { Draft::generate_id() };
        let draft = Draft { id, ..create_draft(TEXT) };
        if is_killed {
            let _claimed = source.claim_draft(draft).unwrap();
            let upload = run_sync(&source).await.upload.unwrap();
            assert_eq!((upload.queued_count, list_rejected_ids(&upload)), (0, vec![]));
        } else {
            let behavior = MixingBehavior::OfflineUpload;
            let report = send_directly(&simulation, &source, &draft, behavior).await;
            assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
        }
        for _ in 0..2 {
            let upload = sync_later(&simulation, &source).await;
            assert_eq!((upload.queued_count, list_rejected_ids(&upload)), (0, vec![id]));
        }
        assert!(ada.fetch_fresh().await.messages.is_empty());
        queue(&source, &create_draft(TEXT));
        empty_queue(&simulation, &source).await;
        assert_eq!(list_rejected_ids(&sync_later(&simulation, &source).await), []);
        assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
    }
}

/// journal/bugs/fixed/client/direct-301.md
#[tokio::test(start_paused = true)]
async fn draft_that_awaits_a_confirmation_is_not_sent_after_a_sync_has_sent_its_text() {
    for is_uploading in [false, true] {
        let simulation = create_simulation();
        let (ada, source, _) = queue_text(&simulation, is_uploading).await;
        let draft = create_draft(TEXT);
        source.get_profile().save_draft(&draft).unwrap();
        empty_queue(&simulation, &source).await;
        let result = source.send_draft(&draft).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT], "{result:?}");
        let result = source.get_profile().delete(&draft.id);
        let is_too_late = matches!(result, Err(Error::Input(InputError::DraftAlreadySent { .. })));
        assert!(is_too_late, "{result:?}");
    }
}

/// journal/bugs/fixed/client/last-203.md
#[tokio::test(start_paused = true)]
async fn text_that_was_sent_directly_is_no_rejected_draft_in_a_copied_profile() {
    let simulation = create_simulation();
    let (ada, source, _) = queue_text(&simulation, false).await;
    let _ = source.send_saved(&get_ada(), TEXT).await;
    let directory = tempfile::tempdir().unwrap();
    // Creation times have a resolution of 10 ms.
    std::thread::sleep(Duration::from_millis(20));
    fs::copy(source.directory.path().join("profile.db"), directory.path().join("profile.db"))
        .unwrap();
    for user in [User::open(&simulation, directory), source] {
        let upload = sync_later(&simulation, &user).await;
        assert!(upload.possibly_lost_ids.is_empty());
        assert_eq!((upload.queued_count, upload.rejected_drafts), (0, Vec::new()));
        assert!(user.get_profile().list_drafts().unwrap().is_empty());
    }
    assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_direct_send_of_a_queued_text_arrives_once_or_is_reported() {
    // In the open slot a sync repeats the direct upload. Later, the manifests refuse it or are deleted.
    for (delay_ms, is_lost) in [(0, false), (3 * SLOT_MS, true), (100 * DAY_MS, true)] {
        let simulation = create_simulation();
        let (ada, source, _) = queue_text(&simulation, false).await;
        let report = send_text(&simulation, &source, MixingBehavior::StallUpload).await;
        assert!(matches!(report.outcome, Outcome::Unknown(_)), "{report:?}");
        simulation.advance_time(delay_ms);
        run_sync(&source).await;
        empty_queue(&simulation, &source).await;
        let lost_ids = run_sync(&source).await.upload.unwrap().possibly_lost_ids;
        assert_eq!(lost_ids, Vec::from_iter(report.id.filter(|_| is_lost)));
        let expected_notes = if is_lost { vec![] } else { vec![TEXT] };
        assert_eq!(list_notes(&ada.fetch_fresh().await), expected_notes);
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_of_a_queued_note_cancels_the_direct_send_of_its_text_or_is_too_late() {
    let simulation = create_simulation();
    let (_, source, draft_id) = queue_text(&simulation, false).await;
    let draft = create_draft(TEXT);
    let claimed = source.claim_draft(draft.clone()).unwrap();
    assert_eq!(source.get_profile().delete(&draft_id).unwrap().cancelled_ids, [draft.id].into());
    let result = source.send_claimed_draft(claimed, &SendOptions::default(), pending()).await;
    assert!(matches!(result, Err(Error::Input(InputError::DraftDeleted))), "{result:?}");

    let draft_id = queue(&source, &create_draft(TEXT)).draft_id;
    let _ = send_text(&simulation, &source, MixingBehavior::StallUpload).await;
    let result = source.get_profile().delete(&draft_id);
    assert!(matches!(result, Err(Error::Input(InputError::DraftAlreadySent { .. }))), "{result:?}");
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
async fn queued_note_is_reported_if_its_accepted_direct_send_is_refused_later() {
    let simulation = create_simulation();
    let (ada, source, _) = queue_text(&simulation, false).await;
    let id = send_text(&simulation, &source, MixingBehavior::Honest).await.id.unwrap();
    assert!(run_sync(&source).await.upload.unwrap().possibly_lost_ids.is_empty());
    simulation.abandon_key();
    simulation.advance_time(4 * SLOT_MS);
    assert_eq!(run_sync(&source).await.upload.unwrap().possibly_lost_ids, [id]);
    let entry = source.get_profile().get_outbox_entry(&id).unwrap();
    assert_eq!(entry.unwrap().status, SendStatus::Refused);
    queue(&source, &source.get_profile().begin_resend(&id).unwrap());
    empty_queue(&simulation, &source).await;
    assert!(run_sync(&source).await.upload.unwrap().possibly_lost_ids.is_empty());
    assert_eq!(list_notes(&ada.fetch_fresh().await), [TEXT]);
}

/// journal/bugs/fixed/client/direct-304.md
#[tokio::test(start_paused = true)]
async fn refusal_does_not_advise_sending_a_text_again_that_is_queued() {
    let simulation = create_simulation();
    let (source, draft) = (User::new(&simulation), create_draft(TEXT));
    let queue_after_acceptance = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        queue(&source, &create_draft(TEXT));
        simulation.abandon_key();
    };
    let report = tokio::join!(source.send_draft(&draft), queue_after_acceptance).0.unwrap();
    assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
    let (profile, network) = (source.get_profile(), &simulation.initial_network);
    let entry = profile.get_outbox_entry(&report.id.unwrap()).unwrap().unwrap();
    for text in
        [describe_outcome(&report, network), describe_entry(profile, &entry, network).unwrap()]
    {
        assert!(text.contains("is queued") && !text.contains("safe"), "{text}");
    }
}
