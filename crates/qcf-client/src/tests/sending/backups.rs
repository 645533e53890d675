//! A request with a codename is accepted together with its backup.

use super::*;
use crate::{BackupStatus, Codename, Recipient};

async fn create_source(simulation: &Arc<Simulation>) -> (User, Codename) {
    let source = User::new(simulation);
    let codename = source.get_codename().await.unwrap();
    (source, codename)
}

#[tokio::test(start_paused = true)]
async fn interrupted_send_is_accepted_together_with_its_backup() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (source, _) = create_source(&simulation).await;
    let mut states = Vec::new();
    for delay_ms in (5..2500).step_by(90) {
        let (draft, options) = (create_draft("note"), SendOptions::default());
        let stop = sleep(Duration::from_millis(delay_ms));
        let report = source.send_with_options(&draft, &options, stop).await.unwrap();
        let uploads = take_uploads(&simulation).into_iter();
        let envelope_counts = Vec::from_iter(uploads.map(|it| it.envelopes.len()));
        states.push((envelope_counts, report.is_accepted, report.is_backed_up == Some(true)));
    }
    states.dedup();
    assert_eq!(states, [(vec![], false, false), (vec![2], false, false), (vec![2], true, true)]);
}

#[tokio::test(start_paused = true)]
async fn backup_with_long_slots_returns_at_its_acceptance_and_the_profile_may_be_wiped() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let source = User::new(&simulation);
    let id = send_without_waiting(&source).await.id.unwrap();
    let (codename, start) = (source.get_codename().await.unwrap(), Instant::now());
    assert_eq!(source.back_up_requests().await.unwrap(), []);
    assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
    assert_eq!(source.get_profile().list_unfinished_sends().unwrap().list_unconfirmed_ids(), []);
    drop(source);
    simulation.advance_time(u64::from(SLOT_S) * 1000);
    let report = User::new(&simulation).restore_requests(&get_ada(), &codename).await.unwrap();
    assert_eq!(report.request_ids, [id]);
}

#[tokio::test(start_paused = true)]
async fn later_backup_whose_batch_is_abandoned_is_sent_again_only_on_request() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let source = User::new(&simulation);
    let id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
    source.get_codename().await.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::AbandonBatch);
    assert_eq!(source.back_up_requests().await.unwrap(), []);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    simulation.advance_time(DAY_MS);
    source.resolve_outbox().await.unwrap();
    assert_eq!(source.get_profile().list_missing_backups().unwrap(), [id]);
    assert_eq!(take_uploads(&simulation).len(), 2);

    simulation.set_all(Behavior::NoQuorum);
    assert_eq!(source.back_up_requests().await.unwrap(), [id]);
    simulation.set_all(Behavior::Honest);
    assert_eq!(source.back_up_requests().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn every_later_call_collects_the_receipt_of_a_backup_and_sends_no_second_one() {
    for caller in ["outbox", "sync", "watch"] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let (source, _) = create_source(&simulation).await;
        let id = send_without_waiting(&source).await.id.unwrap();
        simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
        let client = source.reopen();
        match caller {
            "outbox" => drop(client.resolve_outbox().await.unwrap()),
            "sync" => drop(client.sync(&FetchOptions::default()).await.unwrap()),
            _ => {
                let watch = client.watch(Duration::from_secs(10), drop);
                timeout(Duration::from_secs(5), watch).await.unwrap_err();
            }
        }
        let status = client.get_profile().get_backup_status(&id).unwrap();
        assert_eq!(status, Some(BackupStatus::Saved), "{caller}");
        assert_eq!(client.back_up_requests().await.unwrap(), []);
        assert_eq!(take_uploads(&simulation).len(), 1, "{caller}");
    }
}

#[tokio::test(start_paused = true)]
async fn interrupted_upload_without_a_backup_is_unconfirmed_until_it_is_finished() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let reporter = User::register(&simulation, &get_ada());
    let source = User::register(&simulation, &get_bob());
    source.get_codename().await.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    let (mut draft, options) = (create_draft("tip"), SendOptions::default());
    draft.recipient = Recipient::Address { address: get_ada().as_str().into(), is_named: true };
    let stop = sleep(Duration::from_secs(3));
    let _ = source.send_with_options(&draft, &options, stop).await.unwrap();
    assert_eq!(source.get_profile().list_unconfirmed_requests().unwrap().len(), 1);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    assert_eq!(source.reopen().back_up_requests().await.unwrap(), []);
    assert!(source.get_profile().list_unconfirmed_requests().unwrap().is_empty());
    simulation.advance_time(u64::from(SLOT_S) * 1000);
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["tip"]);
}

#[tokio::test(start_paused = true)]
async fn request_whose_upload_was_interrupted_is_accepted_with_its_backup_or_refused() {
    for is_slot_open in [true, false] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let reporter = User::register(&simulation, &get_ada());
        let (source, _) = create_source(&simulation).await;
        simulation.set_mixing_behavior(MixingBehavior::StallUpload);
        let (draft, options) = (create_draft("tip"), SendOptions::default());
        let stop = sleep(Duration::from_secs(3));
        let id = source.send_with_options(&draft, &options, stop).await.unwrap().id.unwrap();
        let list_unconfirmed_ids = || {
            let entries = source.get_profile().list_unconfirmed_requests().unwrap();
            Vec::from_iter(entries.iter().map(|entry| entry.get_id()))
        };
        assert_eq!(list_unconfirmed_ids(), [id]);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        if !is_slot_open {
            simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
        }
        assert_eq!(source.reopen().back_up_requests().await.unwrap(), []);
        assert_eq!(list_unconfirmed_ids(), []);
        let status = source.get_profile().get_outbox_entry(&id).unwrap().unwrap().status;
        assert_eq!(
            (status.is_accepted(), status == SendStatus::Refused),
            (is_slot_open, !is_slot_open)
        );
        simulation.advance_time(u64::from(SLOT_S) * 1000);
        assert_eq!(reporter.fetch_fresh().await.messages.len(), usize::from(is_slot_open));
        assert_eq!(take_uploads(&simulation).len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_another_codename_restored_is_backed_up_under_the_own_one() {
    // The records of a period's last hour and of the next one's first minutes have close expiries.
    for send_time_ms in [DAY_MS, PERIOD_MS - 120_000, PERIOD_MS + 1000] {
        let simulation = Simulation::new(4);
        let reporter = User::register(&simulation, &get_ada());
        let start_ms = simulation.initial_network.get_schedule().start_ms;
        simulation.lock().ledger.time_ms = start_ms + send_time_ms;
        let (source, first_codename) = create_source(&simulation).await;
        let id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
        simulation.advance_time(DAY_MS);

        let (device, codename) = create_source(&simulation).await;
        device.restore_requests(&get_ada(), &first_codename).await.unwrap();
        assert_eq!(device.get_profile().list_missing_backups().unwrap(), [id]);
        assert_eq!(device.back_up_requests().await.unwrap(), []);
        reporter.fetch_fresh().await;
        let _ = reporter.reply(&id, &create_note("who?")).await.unwrap();

        let last_device = User::new(&simulation);
        let report = last_device.restore_requests(&get_ada(), &codename).await.unwrap();
        assert_eq!(report.request_ids, [id]);
        assert_eq!(list_notes(&last_device.fetch_fresh().await), ["who?"]);
        assert_eq!(last_device.get_profile().list_missing_backups().unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn reply_that_ends_unknown_stays_unconfirmed() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (source, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let request_id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
    reporter.fetch_fresh().await;
    let id = reporter.reply(&request_id, &create_note("answer")).await.unwrap().id.unwrap();
    let profile = reporter.get_profile();
    assert!(profile.list_unconfirmed_requests().unwrap().is_empty());
    let stored = profile.write(|transaction| {
        let mut entry = transaction.get::<crate::OutboxEntry>(&id)?.unwrap();
        entry.status = crate::SendStatus::Unknown;
        transaction.put(&entry)
    });
    stored.unwrap();
    assert_eq!(profile.list_unconfirmed_requests().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn backup_that_is_being_prepared_does_not_leave_after_the_deletion_of_its_request() {
    let simulation = Simulation::new(4);
    let source = User::new(&simulation);
    let deleted_id = source.send_saved(&get_ada(), "deleted").await.id.unwrap();
    let kept_id = source.send_saved(&get_ada(), "kept").await.id.unwrap();
    let codename = source.get_codename().await.unwrap();
    let mut backup = pin!(source.back_up_requests());
    timeout(Duration::from_millis(5), &mut backup).await.unwrap_err();
    source.get_profile().delete(&deleted_id).unwrap();
    assert_eq!(backup.await.unwrap(), []);
    let report = User::new(&simulation).restore_requests(&get_ada(), &codename).await.unwrap();
    assert_eq!(report.request_ids, [kept_id]);
}

#[tokio::test(start_paused = true)]
async fn entry_of_a_suspended_send_that_never_left_gets_no_backup() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let ((source, codename), draft) = (create_source(&simulation).await, create_draft("note"));
    simulation.set_mixing_behavior(MixingBehavior::OfflineUpload);
    let mut send = pin!(source.send_draft(&draft));
    timeout(Duration::from_secs(10), &mut send).await.unwrap_err();
    simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
    advance(Duration::from_secs(2 * u64::from(SLOT_S))).await;
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    source.reopen().back_up_requests().await.unwrap();
    assert!(matches!(send.await.unwrap().outcome, Outcome::Refused(_)));
    let id = source.send_draft(&draft).await.unwrap().id.unwrap();
    let report = User::new(&simulation).restore_requests(&get_ada(), &codename).await.unwrap();
    assert_eq!(report.request_ids, [id]);
}

/// journal/bugs/fixed/client/wipebackup-1.md
#[tokio::test(start_paused = true)]
async fn backup_that_has_connected_does_not_leave_after_a_wipe() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let source = User::new(&simulation);
    let _ = source.send_saved(&get_ada(), "tip").await;
    source.get_codename().await.unwrap();
    simulation.take_calls();
    let wipe_profile = async {
        while simulation.find_call_time(|_| true).is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        crate::Profile::wipe(source.directory.path()).unwrap();
    };
    let _ = tokio::join!(source.back_up_requests(), wipe_profile);
    assert_eq!(take_uploads(&simulation).len(), 0);
}

/// journal/bugs/fixed/client/codename-1.md
#[tokio::test(start_paused = true)]
async fn failed_draft_and_refused_entry_are_unfinished_until_their_note_is_sent() {
    for has_entry in [false, true] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let ((source, _), draft) = (create_source(&simulation).await, create_draft("tip"));
        match has_entry {
            true => simulation.set_mixing_behavior(MixingBehavior::AbandonBatch),
            false => simulation.set_all(Behavior::Offline),
        }
        let report = source.send_draft(&draft).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Refused(_)) && report.id.is_some() == has_entry);
        let list_ids = || source.get_profile().list_unfinished_sends().unwrap().failed_draft_ids;
        assert_eq!(list_ids(), [draft.id]);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        simulation.set_all(Behavior::Honest);
        let _ = source.send_saved(&get_ada(), "tip").await;
        assert_eq!(list_ids(), []);
    }
}
