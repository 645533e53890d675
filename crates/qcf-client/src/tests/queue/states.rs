//! What deletions, backups, copies and abandoned keys do to a queued note.

use std::{fs, time::Duration};

use qcf_protocol::Rejection;
use rustix::fs::{XattrFlags, listxattr, removexattr, setxattr};
use tokio::time::sleep;

use super::{
    SLOT_MS, SYNC_INTERVAL_MS, count_envelope_uploads, create_costly_simulation, create_long_note,
    create_simulation, empty_queue, queue, record_sync, run_sync, sync_later,
};
use crate::{
    Client, Draft, Error, InputError, Profile, QueueDelay, QueueState, Recipient, SendOptions,
    SendStatus,
    profile::OpenRequest,
    tests::{
        simulated_mixing::MixingBehavior,
        simulation::{Call, Simulation},
        user::{DAY_MS, User, create_draft, create_note, get_ada, list_notes},
    },
};

/// Leaves the first queued note sealed, and lets no server get it.
pub(super) async fn lose_upload(simulation: &Simulation, client: &Client) {
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    assert!(!run_sync(client).await.upload.unwrap().is_confirmed);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
}

/// journal/bugs/fixed/client/clients-2.md
#[tokio::test(start_paused = true)]
async fn queued_follow_up_outlasts_its_reply_and_its_request() {
    for (deletes_request, is_uploading) in [(false, false), (true, false), (false, true)] {
        let simulation = create_simulation();
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        let request_id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
        ada.fetch_fresh().await;
        let _ = ada.reply(&request_id, &create_note("When?")).await.unwrap();
        let reply_id = run_sync(&source).await.messages[0].id;
        queue(&source, &Draft::new(Recipient::SenderOf { request_id: reply_id }, "Friday"));
        if is_uploading {
            lose_upload(&simulation, &source).await;
        }
        source.get_profile().delete(if deletes_request { &request_id } else { &reply_id }).unwrap();
        empty_queue(&simulation, &source).await;
        let report = ada.fetch_fresh().await;
        assert_eq!(list_notes(&report), ["Friday"]);
        assert!(report.messages[0].is_follow_up);
    }
}

/// journal/bugs/fixed/client/clients-7.md
#[tokio::test(start_paused = true)]
async fn no_backup_leaves_for_a_note_that_may_return_to_the_queue() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    let codename = source.get_codename().await.unwrap();
    let draft = create_draft("cancelled");
    queue(&source, &draft);
    lose_upload(&simulation, &source).await;
    assert_eq!(source.back_up_requests().await.unwrap().len(), 1);
    assert!(!simulation.take_calls().iter().any(Call::is_upload));
    sync_later(&simulation, &source).await;
    assert_eq!(source.get_profile().delete(&draft.id).unwrap().cancelled_ids, [draft.id].into());
    let restored = User::new(&simulation);
    restored.restore_requests(&get_ada(), &codename).await.unwrap();
    assert!(restored.get_profile().list_restored_requests().unwrap().is_empty());
}

/// journal/bugs/fixed/page/page-102.md
#[tokio::test(start_paused = true)]
async fn each_id_of_a_text_that_was_queued_twice_cancels_it_or_is_too_late() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    let profile = source.get_profile();
    let drafts = ["twice"; 3].map(create_draft);
    drafts.iter().for_each(|draft| drop(queue(&source, draft)));
    assert_eq!(profile.delete_draft(&drafts[0].id).unwrap().cancelled_ids, [drafts[2].id].into());
    assert_eq!(profile.count_queued_notes().unwrap(), 0);

    let drafts = ["uploading"; 2].map(create_draft);
    queue(&source, &drafts[0]);
    lose_upload(&simulation, &source).await;
    let report = queue(&source, &drafts[1]);
    assert_eq!(report.draft_id, drafts[0].id);
    assert!(report.is_uploading && !report.needs_extra_mailbox);
    let result = profile.delete(&drafts[1].id);
    assert!(matches!(result, Err(Error::Input(InputError::DraftAlreadySent { .. }))), "{result:?}");
    assert_eq!(profile.count_queued_notes().unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn every_sync_reports_a_rejected_note_until_the_user_acts() {
    let simulation = create_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let request_id = source.send_saved(&get_ada(), "old").await.id.unwrap();
    ada.fetch_fresh().await;
    let reply = Draft::new(Recipient::SenderOf { request_id }, "late");
    queue(&ada, &reply);
    simulation.advance_time(32 * DAY_MS);
    for _ in 0..2 {
        let upload = sync_later(&simulation, &ada).await;
        assert_eq!(upload.rejected_drafts, [(reply.id, InputError::ReplyTooLate)]);
    }
    let result = ada.queue_draft(&reply, &SendOptions::default());
    assert!(matches!(result, Err(Error::Input(InputError::ReplyTooLate))), "{result:?}");
    ada.get_profile().delete(&reply.id).unwrap();
    assert_eq!(sync_later(&simulation, &ada).await.rejected_drafts, []);
}

/// journal/bugs/fixed/client/abandon-1.md
#[tokio::test(start_paused = true)]
async fn syncs_of_the_usual_shape_report_the_note_of_an_abandoned_batch() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    let (reader, source) = (User::new(&simulation), User::new(&simulation));
    queue(&source, &create_draft("delivered"));
    empty_queue(&simulation, &source).await;
    queue(&source, &create_draft("lost"));
    run_sync(&reader).await;
    let lost_ids = run_sync(&source).await.upload.unwrap().accepted_ids;
    simulation.abandon_key();
    for _ in 0..2 {
        simulation.advance_time(SYNC_INTERVAL_MS);
        let ((expected_calls, _), _) = record_sync(&simulation, &reader).await;
        let ((calls, _), upload) = record_sync(&simulation, &source).await;
        assert_eq!((calls, &upload.possibly_lost_ids), (expected_calls, &lost_ids));
    }
    let entries = source.get_profile().list_outbox().unwrap();
    assert!(entries[0].status.is_accepted() && !entries[1].status.is_accepted());

    queue(&source, &source.get_profile().begin_resend(&lost_ids[0]).unwrap());
    empty_queue(&simulation, &source).await;
    assert!(sync_later(&simulation, &source).await.possibly_lost_ids.is_empty());
    assert_eq!(list_notes(&ada.fetch_fresh().await), ["delivered", "lost"]);
    source.collect_all_receipts().await.unwrap();
    assert_eq!(source.get_profile().list_outbox().unwrap()[1].status, SendStatus::Refused);
}

#[tokio::test(start_paused = true)]
async fn sync_reports_an_upload_whose_manifests_are_deleted() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    queue(&source, &create_draft("lost"));
    lose_upload(&simulation, &source).await;
    simulation.advance_time(100 * DAY_MS);
    let upload = run_sync(&source).await.upload.unwrap();
    assert_eq!((upload.queued_count, upload.possibly_lost_ids.len()), (0, 1));
}

/// journal/bugs/fixed/client/resend-301.md
#[tokio::test(start_paused = true)]
async fn lost_follow_up_can_be_sent_again_after_its_reply_is_deleted() {
    for (is_deleted_early, loss_count) in [(true, 1), (false, 1), (true, 3)] {
        let simulation = create_simulation();
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        let profile = source.get_profile();
        let request_id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
        ada.fetch_fresh().await;
        let _ = ada.reply(&request_id, &create_note("When?")).await.unwrap();
        let reply_id = run_sync(&source).await.messages[0].id;
        queue(&source, &Draft::new(Recipient::SenderOf { request_id: reply_id }, "Friday"));
        if is_deleted_early {
            profile.delete(&reply_id).unwrap();
        }
        let mut lost_id = run_sync(&source).await.upload.unwrap().accepted_ids[0];
        profile.delete_existing_messages(&[reply_id]).unwrap();
        for index in 0..loss_count {
            if index > 0 {
                lost_id = sync_later(&simulation, &source).await.accepted_ids[0];
            }
            simulation.abandon_key();
            assert_eq!(sync_later(&simulation, &source).await.possibly_lost_ids, [lost_id]);
            queue(&source, &profile.begin_resend(&lost_id).unwrap());
        }
        profile.delete(&lost_id).unwrap();
        empty_queue(&simulation, &source).await;
        let report = ada.fetch_fresh().await;
        assert_eq!(list_notes(&report), ["Friday"]);
        assert!(report.messages[0].is_follow_up);
        assert_eq!(report.messages[0].answered_reply, Some(crate::AnsweredReply::Own(reply_id)));
    }
}

/// journal/bugs/fixed/client/resend-302.md
#[tokio::test(start_paused = true)]
async fn resend_leaves_the_queue_once_its_original_is_found_saved() {
    for is_uploading in [false, true] {
        let simulation = create_simulation();
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        queue(&source, &create_draft("once"));
        let id = run_sync(&source).await.upload.unwrap().accepted_ids[0];
        simulation.abandon_batches(0);
        assert_eq!(sync_later(&simulation, &source).await.possibly_lost_ids, [id]);
        queue(&source, &source.get_profile().begin_resend(&id).unwrap());
        if is_uploading {
            lose_upload(&simulation, &source).await;
        }
        simulation.advance_time(4 * SLOT_MS);
        source.collect_all_receipts().await.unwrap();
        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), ["once"]);
    }
}

/// journal/bugs/fixed/client/growth-301.md
#[tokio::test(start_paused = true)]
async fn named_note_that_a_renewal_makes_longer_needs_a_new_confirmation() {
    let simulation = create_simulation();
    let (ada, long_note) = (User::register(&simulation, &get_ada()), create_long_note());
    let recipient = Recipient::Address { address: "bob@news.example".into(), is_named: true };
    let count_records =
        |draft: &Draft| ada.get_profile().measure_draft(draft).unwrap().record_count;
    let drafts = (1..).map(|length| Draft::new(recipient.clone(), &long_note[..length]));
    let draft = drafts.take_while(|it| count_records(it) == Some(1)).last().unwrap();
    queue(&ada, &draft);
    simulation.advance_time(DAY_MS);
    let mut credential = simulation.issue_credential(&get_ada());
    // A larger roster has a longer bitmap of signers.
    credential.certificate.signers = (0..40).collect();
    ada.store_credential(&credential);
    assert_eq!(count_records(&draft), Some(2));

    let upload = sync_later(&simulation, &ada).await;
    let is_rejected =
        matches!(upload.rejected_drafts[..], [(_, InputError::SeveralRecordsUnconfirmed(_))]);
    assert!(is_rejected && upload.accepted_ids.is_empty(), "{upload:?}");
    queue(&ada, &draft);
    assert_eq!(sync_later(&simulation, &ada).await.accepted_ids.len(), 1);
}

/// journal/bugs/fixed/client/queue-206.md
#[tokio::test(start_paused = true)]
async fn shortened_note_does_not_count_as_slow() {
    let simulation = create_costly_simulation();
    let (source, draft) = (User::new(&simulation), create_draft(&create_long_note()));
    queue(&source, &draft);
    for _ in 0..7 {
        sync_later(&simulation, &source).await;
        source.get_profile().erase_stored_work();
    }
    queue(&source, &Draft { note: "short".into(), ..draft });
    assert_eq!(sync_later(&simulation, &source).await.delay, Some(QueueDelay::Work));
}

#[tokio::test(start_paused = true)]
async fn long_queue_sends_a_note_in_each_sync() {
    let simulation = create_costly_simulation();
    let source = User::new(&simulation);
    (0..6).for_each(|index| drop(queue(&source, &create_draft(&index.to_string()))));
    for expected_count in (0..=6).rev() {
        assert_eq!(sync_later(&simulation, &source).await.queued_count, expected_count);
    }
}

/// journal/bugs/fixed/client/queue-203.md
#[tokio::test(start_paused = true)]
async fn unconfirmed_note_whose_first_batch_is_abandoned_does_not_return_to_the_queue() {
    let simulation = create_simulation();
    let (source, draft) = (User::new(&simulation), create_draft(&create_long_note()));
    queue(&source, &draft);
    simulation.set_mixing_behavior(MixingBehavior::RejectUpload(Rejection::NoQuorum));
    assert!(!run_sync(&source).await.upload.unwrap().is_confirmed);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    simulation.abandon_batches(1);
    let upload = sync_later(&simulation, &source).await;
    assert_eq!((upload.queued_count, upload.possibly_lost_ids.len()), (0, 1));
    let result = source.get_profile().delete(&draft.id);
    assert!(matches!(result, Err(Error::Input(InputError::DraftAlreadySent { .. }))), "{result:?}");
}

/// journal/bugs/fixed/client/upgrade-201.md
#[tokio::test(start_paused = true)]
async fn sync_trusts_no_unsalted_fingerprint_in_a_busy_mailbox() {
    for (cover_count, expected_counts) in [(20, (1, 0)), (400, (0, 1))] {
        let simulation = create_simulation();
        let source = User::new(&simulation);
        queue(&source, &create_draft("unanswered"));
        simulation.set_mixing_behavior(MixingBehavior::RejectUpload(Rejection::NoQuorum));
        assert!(!run_sync(&source).await.upload.unwrap().is_confirmed);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        let mailbox = simulation.get_log(&get_ada()).mailbox;
        {
            let mixing = &mut simulation.lock().mixing;
            (mixing.cover_counts.0, mixing.cover_mailbox) = (cover_count, mailbox);
            mixing.has_unsalted_manifests = true;
        }
        let upload = sync_later(&simulation, &source).await;
        assert_eq!((upload.accepted_ids.len(), upload.possibly_lost_ids.len()), expected_counts);
        assert_eq!(upload.queued_count, 0);
    }
}

/// journal/bugs/fixed/client/copy-1.md
#[tokio::test(start_paused = true)]
async fn copy_of_a_profile_uses_neither_the_queue_nor_the_work_of_the_original() {
    let simulation = create_costly_simulation();
    let source = User::new(&simulation);
    let draft = create_draft("once");
    queue(&source, &draft);
    assert_eq!(sync_later(&simulation, &source).await.delay, Some(QueueDelay::Work));
    let directory = tempfile::tempdir().unwrap();
    // Creation times have a resolution of 10 ms.
    std::thread::sleep(Duration::from_millis(20));
    fs::copy(source.directory.path().join("profile.db"), directory.path().join("profile.db"))
        .unwrap();
    assert_eq!(run_sync(&source).await.upload.unwrap().accepted_ids.len(), 1);

    let copy = User::open(&simulation, directory);
    queue(&copy, &create_draft("new"));
    simulation.take_calls();
    let upload = run_sync(&copy).await.upload.unwrap();
    assert_eq!(upload.rejected_drafts, [(draft.id, InputError::ProfileCopied)]);
    assert_eq!(count_envelope_uploads(&simulation.take_calls()), 0);
    let upload = run_sync(&copy).await.upload.unwrap();
    assert_eq!((upload.accepted_ids.len(), upload.queued_count), (1, 0));
}

/// journal/bugs/fixed/client/tools-306.md
#[tokio::test(start_paused = true)]
async fn restored_profile_does_not_name_the_mailbox_that_the_original_has_named() {
    for (is_queued, is_overwritten) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let simulation = create_simulation();
        let source = User::new(&simulation);
        run_sync(&source).await;
        let path = source.directory.path().join("profile.db");
        let backup = fs::read(&path).unwrap();
        let _ = source.send_saved(&get_ada(), "first").await;
        let [named_mailbox] = source.get_profile().list_mailboxes().unwrap()[..] else {
            panic!("the request has not named the random mailbox");
        };
        if !is_overwritten || setxattr(&path, "user.probe", &[0], XattrFlags::empty()).is_err() {
            fs::rename(&path, path.with_extension("old")).unwrap();
        }
        fs::write(&path, backup).unwrap();

        let copy = source.reopen();
        let recipient = Recipient::Address { address: "bob@news.example".into(), is_named: false };
        let draft = Draft::new(recipient, "second");
        if is_queued {
            queue(&copy, &draft);
            empty_queue(&simulation, &copy).await;
        } else {
            let _ = copy.send_draft(&draft).await.unwrap();
        }
        let requests = copy.get_profile().read(|it| it.list::<OpenRequest>()).unwrap();
        assert_eq!(requests.len(), 1);
        assert_ne!(requests[0].mailbox, named_mailbox);
    }
}

/// journal/bugs/fixed/client/tools-310.md
#[tokio::test(start_paused = true)]
async fn deletion_in_a_restored_profile_does_not_call_a_queued_note_cancelled() {
    let simulation = create_simulation();
    let (source, draft) = (User::new(&simulation), create_draft("sent"));
    let path = source.directory.path().join("profile.db");
    queue(&source, &draft);
    let backup = fs::read(&path).unwrap();
    empty_queue(&simulation, &source).await;
    fs::rename(&path, path.with_extension("old")).unwrap();
    fs::write(&path, backup).unwrap();
    let deletion = source.reopen().get_profile().delete(&draft.id).unwrap();
    assert!(deletion.cancelled_ids.is_empty(), "{deletion:?}");
    assert_eq!(deletion.possibly_sent_ids, [draft.id].into());
}

/// Queues a note, cancels it, and overwrites the profile with its state in between. Returns the number of
/// notes that the next sync sends. `is_snapshot` restores the extended attributes too.
async fn count_sends_after_restore(is_snapshot: bool) -> usize {
    let simulation = create_simulation();
    let (source, draft) = (User::new(&simulation), create_draft("cancelled"));
    let path = source.directory.path().join("profile.db");
    queue(&source, &draft);
    let backup = fs::read(&path).unwrap();
    source.get_profile().delete(&draft.id).unwrap();
    let mut names = [0; 1024];
    let size = listxattr(&path, &mut names[..]).unwrap_or_default();
    if is_snapshot {
        names[..size].split(|byte| *byte == 0).for_each(|name| _ = removexattr(&path, name));
    } else if setxattr(&path, "user.probe", &[0], XattrFlags::empty()).is_err() {
        // Without extended attributes, only a new file is recognized.
        fs::rename(&path, path.with_extension("old")).unwrap();
    }
    fs::write(&path, backup).unwrap();
    run_sync(&source.reopen()).await.upload.unwrap().accepted_ids.len()
}

/// journal/bugs/fixed/client/queue-201.md
#[tokio::test(start_paused = true)]
async fn backup_from_before_a_cancellation_sends_nothing() {
    assert_eq!(count_sends_after_restore(false).await, 0);
}

/// journal/bugs/open/client/copy-2.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the snapshot has sent its note")]
async fn snapshot_of_the_file_system_sends_nothing() {
    assert_eq!(count_sends_after_restore(true).await, 0, "the snapshot has sent its note");
}

/// journal/bugs/fixed/client/clients-5.md
#[tokio::test(start_paused = true)]
async fn note_whose_work_never_finishes_is_reported_and_holds_up_no_other() {
    let simulation = create_costly_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    // The work takes no virtual time, so a slow device is one that loses it.
    let sync_without_work = async || {
        source.get_profile().erase_stored_work();
        simulation.advance_time(SLOT_MS / 4);
        sync_later(&simulation, &source).await
    };
    let long_draft = create_draft(&create_long_note());
    queue(&source, &long_draft);
    let mut delays = Vec::new();
    for _ in 0..6 {
        delays.extend(sync_without_work().await.delay);
    }
    assert_eq!(delays[4..], [QueueDelay::Work, QueueDelay::SlowWork]);
    assert_eq!(
        source.get_profile().get_queue_state(&long_draft.id).unwrap(),
        Some(QueueState::Waiting)
    );

    queue(&source, &create_draft("short"));
    assert_eq!(
        sync_without_work().await.rejected_drafts,
        [(long_draft.id, InputError::WorkTooSlow)]
    );
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), ["short"]);
}

/// journal/bugs/fixed/client/clients-6.md
#[tokio::test(start_paused = true)]
async fn each_sync_after_the_first_sends_a_note() {
    // Whether old work suffices depends on when in a slot the syncs run.
    for quarter_count in 0..4 {
        let simulation = create_costly_simulation();
        simulation.advance_time(quarter_count * SLOT_MS / 4);
        let source = User::new(&simulation);
        (0..3).for_each(|index| drop(queue(&source, &create_draft(&index.to_string()))));
        for expected_count in (0..=3).rev() {
            simulation.advance_time(SYNC_INTERVAL_MS - 60_000);
            assert_eq!(run_sync(&source).await.upload.unwrap().queued_count, expected_count);
            simulation.advance_time(if expected_count == 2 { 180_000 } else { 0 });
        }
    }
}

/// journal/bugs/fixed/client/clients-9.md
#[tokio::test(start_paused = true)]
async fn sync_of_a_profile_in_memory_holds_up_no_other() {
    let simulation = create_simulation();
    let open_client = || Client::new(simulation.create_core(), Profile::open_temporary().unwrap());
    let (reader, source) = (open_client().unwrap(), open_client().unwrap());
    queue(&source, &create_draft("tip"));
    let sync_source = async {
        sleep(Duration::from_secs(1)).await;
        run_sync(&source).await.upload.unwrap()
    };
    let (_, upload) = tokio::join!(run_sync(&reader), sync_source);
    assert_eq!(upload.accepted_ids.len(), 1);
}
