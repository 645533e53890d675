//! A request and its codename backup are one submission, which a block takes whole or not at all.

use qcf_client::{BackupStatus, Codename, SentNote, core::Refusal};

use super::{outcomes::LostUploads, *};

async fn create_codename(cluster: &mut Cluster, user: &User) -> Codename {
    cluster.run_client(TIMEOUT_MS, user.get_codename()).await.unwrap()
}

/// Returns the requests that `codename` restores on a new device.
async fn restore_notes(cluster: &mut Cluster, codename: &Codename) -> Vec<SentNote> {
    let (device, address) = (cluster.create_user(), get_address());
    cluster.run_client(TIMEOUT_MS, device.restore_requests(&address, codename)).await.unwrap();
    device.get_profile().list_restored_requests().unwrap()
}

#[track_caller]
fn assert_may_be_wiped(user: &User) {
    let unfinished = user.get_profile().list_unfinished_sends().unwrap();
    assert!(unfinished.missing_backup_ids.is_empty(), "{unfinished:?}");
    assert_eq!(unfinished.list_unconfirmed_ids(), []);
}

#[test]
fn a_source_who_wipes_at_accepted_loses_nothing_and_her_codename_restores_the_outcome() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, log) = (create_recipient(cluster).await, Arc::new(RequestLog::default()));
        let source = cluster.create_intercepted_user(log.clone());
        let codename = create_codename(cluster, &source).await;
        let sent = send_without_waiting(cluster, &source, "tip").await;
        assert_eq!((sent.is_accepted, sent.is_backed_up), (true, Some(true)));
        assert_may_be_wiped(&source);
        drop(source);
        let mut uploads = log.0.lock().clone();
        uploads.retain(is_upload);
        uploads.dedup();
        let [Request::Mixing(upload)] = &uploads[..] else { panic!("{uploads:?}") };
        let MixingRequest::Submit(submission) = &**upload else { unreachable!() };
        let [request, backup] = &submission.envelopes[..] else { panic!("{submission:?}") };
        assert_eq!(request.slot, backup.slot);

        cluster.run_for(15_000).await;
        assert_eq!(fetch_notes(cluster, &recipient).await, ["tip"]);
        let [restored] = restore_notes(cluster, &codename).await.try_into().unwrap();
        assert_eq!(
            (Some(restored.id), &*restored.note, restored.is_agreed),
            (sent.id, "tip", true)
        );
    });
}

#[test]
fn one_download_of_the_manifest_saves_a_request_and_its_backup() {
    Setup::for_mixing(4).run(async |cluster| {
        for is_waiting in [true, false] {
            let log = Arc::new(RequestLog::default());
            let source = cluster.create_intercepted_user(log.clone());
            create_codename(cluster, &source).await;
            if is_waiting {
                let report = send_note(cluster, &source, "tip").await;
                assert_eq!(report.backup_status, Some(BackupStatus::Saved));
            } else {
                assert!(send_without_waiting(cluster, &source, "tip").await.is_accepted);
                cluster.run_for(15_000).await;
            }
            assert!(matches!(resolve_only_entry(cluster, &source).await, SendStatus::Saved(_)));
            let status = source.get_profile().get_backup_status(&get_only_entry(&source).get_id());
            assert_eq!(status.unwrap(), Some(BackupStatus::Saved));
            assert_eq!(log.count(|request| matches!(request, Request::Read(_))), 1);
        }
    });
}

#[test]
fn a_refused_request_leaves_no_backup() {
    Setup::for_mixing(4).run(async |cluster| {
        let source = cluster.create_intercepted_user(Arc::new(LostUploads::default()));
        let codename = create_codename(cluster, &source).await;
        let report = send_note(cluster, &source, "lost").await;
        assert!(matches!(report.outcome, Outcome::Refused(Refusal::NotInSlot)), "{report:?}");
        assert_eq!(report.is_backed_up, None);
        assert!(restore_notes(cluster, &codename).await.is_empty());
    });
}

#[test]
fn after_a_kill_at_any_time_the_codename_restores_exactly_the_requests_that_arrive() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, mut source) = (create_recipient(cluster).await, cluster.create_user());
        let codename = create_codename(cluster, &source).await;
        let delays_ms = (50..1500).step_by(100);
        for delay_ms in delays_ms.clone() {
            let (client, draft) = (source.client.clone(), create_draft(&delay_ms.to_string()));
            let send = cluster.spawn_client(async move { client.send_draft(&draft).await });
            cluster.run_for(delay_ms).await;
            send.abort();
            let _ = cluster.run_client(1000, send).await;
            source = cluster.restart_user(source);
        }
        cluster.run_for(15_000).await;
        let mut arrived = fetch_notes(cluster, &recipient).await;
        let restored = restore_notes(cluster, &codename).await;
        assert!(restored.iter().all(|request| request.is_agreed));
        let mut restored = Vec::from_iter(restored.into_iter().map(|request| request.note));
        arrived.sort();
        restored.sort();
        assert_eq!(restored, arrived);
        assert!((1..delays_ms.count()).contains(&arrived.len()), "{arrived:?}");
    });
}

#[test]
fn a_codename_finishes_the_upload_of_a_killed_send_and_sends_no_second_backup() {
    Setup::for_mixing(4).run(async |cluster| {
        let link = Arc::new(LostUploads::default());
        let source = cluster.create_intercepted_user(link.clone());
        let (codename, client) = (create_codename(cluster, &source).await, source.client.clone());
        let send =
            cluster.spawn_client(async move { client.send_draft(&create_draft("tip")).await });
        cluster.wait_until("the upload leaves", 30_000, |_| !link.uploads.lock().is_empty()).await;
        send.abort();
        assert!(cluster.run_client(1000, send).await.is_err());
        assert_eq!(source.get_profile().list_missing_backups().unwrap().len(), 1);

        link.is_healed.store(true, std::sync::atomic::Ordering::Relaxed);
        assert_eq!(cluster.run_client(TIMEOUT_MS, source.back_up_requests()).await.unwrap(), []);
        assert_may_be_wiped(&source);
        assert_eq!(restore_notes(cluster, &codename).await.len(), 1);
        let uploads = link.uploads.lock();
        assert!(uploads.iter().all(|upload| *upload == uploads[0]));
    });
}

#[test]
fn a_later_backup_of_an_accepted_request_restores_its_outcome() {
    Setup::for_mixing(4).run(async |cluster| {
        let source = cluster.create_user();
        assert_eq!(send_without_waiting(cluster, &source, "early").await.is_backed_up, None);
        let codename = create_codename(cluster, &source).await;
        assert_eq!(source.get_profile().list_missing_backups().unwrap().len(), 1);
        assert_eq!(cluster.run_client(TIMEOUT_MS, source.back_up_requests()).await.unwrap(), []);
        let [restored] = restore_notes(cluster, &codename).await.try_into().unwrap();
        assert_eq!((&*restored.note, restored.is_agreed), ("early", true));
    });
}
