//! Kills, outages and lost messages: what a send reports is true, and a later call finishes it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use qcf_client::{SearchResult, WatchEvent, core::Refusal};
use qcf_protocol::{
    Response,
    mixing::{MixingResponse, WORK_LIFETIME_MS},
};

use super::*;

/// Loses every upload, or with `is_forwarded` only its acceptance, until `is_healed`.
#[derive(Default)]
pub(super) struct LostUploads {
    pub is_forwarded: bool,
    pub is_healed: AtomicBool,
    pub uploads: Mutex<Vec<Request>>,
}

impl Interceptor for LostUploads {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        self.uploads.lock().extend(is_upload(request).then(|| request.clone()));
        !is_upload(request) || self.is_forwarded || self.is_healed.load(Relaxed)
    }

    fn alter_response(&self, _: usize, response: Response) -> Option<Response> {
        let is_acceptance = matches!(&response, Response::Mixing(it) if matches!(**it, MixingResponse::Accepted(_)));
        (!is_acceptance || self.is_healed.load(Relaxed)).then_some(response)
    }
}

/// Loses every request for a manifest.
#[derive(Default)]
struct LostManifests {
    has_read_mailbox: AtomicBool,
}

impl Interceptor for LostManifests {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        self.has_read_mailbox
            .fetch_or(matches!(request, Request::Read(ReadRequest::Mailbox(_))), Relaxed);
        !is_manifest_request(request)
    }
}

/// Kills a send 300 ms after its first upload has left, and restarts its sender on a working link.
async fn kill_during_upload(cluster: &mut Cluster, is_forwarded: bool) -> User {
    let link = Arc::new(LostUploads { is_forwarded, ..Default::default() });
    let sender = cluster.create_intercepted_user(link.clone());
    let client = sender.client.clone();
    let send =
        cluster.spawn_client(async move { client.send_draft(&create_draft("killed")).await });
    cluster.wait_until("the upload leaves", 10_000, |_| !link.uploads.lock().is_empty()).await;
    cluster.run_for(300).await;
    send.abort();
    assert!(cluster.run_client(1000, send).await.is_err());
    let sender = cluster.restart_user(sender);
    assert!(matches!(get_only_entry(&sender).status, SendStatus::Uploading(..)));
    sender
}

/// Advances the agreed time without the blocks in between.
pub(super) async fn skip_time(cluster: &mut Cluster, duration_ms: u64) {
    let target_ms = cluster.get_time_ms() + duration_ms;
    for server in cluster.list_members() {
        cluster.set_clock_offset(server, duration_ms as i64);
    }
    let has_arrived =
        |cluster: &Cluster| cluster.get_honest_tip().checkpoint.header.time_ms > target_ms + 5000;
    cluster.wait_until("the agreed time follows the clocks", 120_000, has_arrived).await;
}

#[test]
fn a_send_that_is_killed_at_any_time_arrives_once_or_stays_a_draft() {
    Setup::for_mixing(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        let (mut senders, mut expected) = (Vec::new(), Vec::new());
        for delay_ms in (50..1500).step_by(100).chain([3000, 5000]) {
            let (sender, note) = (cluster.create_user(), format!("killed after {delay_ms} ms"));
            let (client, draft) = (sender.client.clone(), create_draft(&note));
            let send = cluster.spawn_client(async move { client.send_draft(&draft).await });
            cluster.run_for(delay_ms).await;
            send.abort();
            let _ = cluster.run_client(1000, send).await;
            let sender = cluster.restart_user(sender);
            cluster.run_client(TIMEOUT_MS, sender.resolve_outbox()).await.unwrap();
            senders.push((sender, note));
        }
        cluster.run_for(15_000).await;
        for (sender, note) in &senders {
            match &cluster.run_client(TIMEOUT_MS, sender.resolve_outbox()).await.unwrap()[..] {
                [] => assert_eq!(sender.get_profile().list_drafts().unwrap()[0].note, *note),
                [OutboxEntry { status: SendStatus::Saved(_), .. }] => expected.push(note.clone()),
                entries => panic!("{note}: {entries:?}"),
            }
        }
        assert!((1..senders.len()).contains(&expected.len()), "{expected:?}");
        let mut notes = fetch_notes(cluster, &recipient).await;
        notes.sort();
        expected.sort();
        assert_eq!(notes, expected);
    });
}

#[test]
fn without_a_quorum_a_send_is_refused_and_uploads_nothing() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        let log = Arc::new(RequestLog::default());
        let (sender, start_ms) =
            (cluster.create_intercepted_user(log.clone()), cluster.get_time_ms());
        cluster.crash_server(0).await;
        cluster.crash_server(1).await;
        let report = send_note(cluster, &sender, "no quorum").await;
        assert!(matches!(report.outcome, Outcome::Refused(Refusal::NeverSent(_))), "{report:?}");
        assert!(cluster.get_time_ms() < start_ms + 13_000 && !log.0.lock().iter().any(is_upload));
        assert_eq!(sender.get_profile().list_drafts().unwrap().len(), 1);
    });
}

#[test]
fn a_send_whose_quorum_fails_after_its_terms_is_unknown_until_its_slot_proves_it_absent() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, link) = (create_recipient(cluster).await, Arc::new(LostUploads::default()));
        let sender = cluster.create_intercepted_user(link.clone());
        let client = sender.client.clone();
        let send =
            cluster.spawn_client(async move { client.send_draft(&create_draft("late")).await });
        cluster.wait_until("the upload leaves", 10_000, |_| !link.uploads.lock().is_empty()).await;
        cluster.crash_server(0).await;
        cluster.crash_server(1).await;
        link.is_healed.store(true, Relaxed);
        let report = cluster.run_client(TIMEOUT_MS, send).await.unwrap().unwrap();
        assert!(matches!(report.outcome, Outcome::Unknown(_)) && !report.is_accepted, "{report:?}");
        assert!(matches!(resolve_only_entry(cluster, &sender).await, SendStatus::Uploading(..)));

        cluster.start_server(0).await;
        cluster.run_for(10_000).await;
        assert_eq!(resolve_only_entry(cluster, &sender).await, SendStatus::Refused);
        assert_eq!(fetch_notes(cluster, &recipient).await, [""; 0]);
        let uploads = link.uploads.lock();
        assert!(uploads.len() > 4 && uploads.iter().all(|upload| *upload == uploads[0]));
    });
}

#[test]
fn an_envelope_that_misses_its_slot_is_refused_and_its_draft_becomes_a_new_record() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, link) = (create_recipient(cluster).await, Arc::new(LostUploads::default()));
        let (sender, draft) =
            (cluster.create_intercepted_user(link.clone()), create_draft("again"));
        let first = cluster.run_client(TIMEOUT_MS, sender.send_draft(&draft)).await.unwrap();
        assert!(matches!(first.outcome, Outcome::Refused(Refusal::NotInSlot)), "{first:?}");

        link.is_healed.store(true, Relaxed);
        let second = cluster.run_client(TIMEOUT_MS, sender.send_draft(&draft)).await.unwrap();
        assert_ne!(Some(expect_receipt(&second).compute_record_id()), first.id);
        assert_eq!(fetch_notes(cluster, &recipient).await, ["again"]);
    });
}

#[test]
fn a_watch_finishes_the_upload_of_a_killed_send_and_collects_its_receipt() {
    Setup::for_mixing(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        let sender = kill_during_upload(cluster, false).await;
        let client = sender.client.clone();
        let watch = cluster.spawn_client(async move {
            client.watch(std::time::Duration::from_secs(60), |_: WatchEvent| {}).await.is_ok()
        });
        let is_saved = |_: &Cluster| matches!(get_only_entry(&sender).status, SendStatus::Saved(_));
        cluster.wait_until("the watch has the receipt", 30_000, is_saved).await;
        watch.abort();
        assert_eq!(fetch_notes(cluster, &recipient).await, ["killed"]);
    });
}

#[test]
fn a_lost_acceptance_is_asked_for_again_after_the_slot() {
    Setup::for_mixing(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        let sender = kill_during_upload(cluster, true).await;
        cluster.run_for(15_000).await;
        let status = resolve_only_entry(cluster, &sender).await;
        assert!(
            matches!(&status, SendStatus::Saved(proof) if proof.is_transferable()),
            "{status:?}"
        );
        assert_eq!(fetch_notes(cluster, &recipient).await, ["killed"]);
    });
}

#[test]
fn after_the_servers_have_deleted_the_envelopes_the_manifests_tell_each_outcome() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        let (lost, taken) =
            (kill_during_upload(cluster, false).await, kill_during_upload(cluster, true).await);
        cluster.run_for(15_000).await;
        skip_time(cluster, 3 * WORK_LIFETIME_MS).await;
        assert_eq!(resolve_only_entry(cluster, &lost).await, SendStatus::Refused);
        let SendStatus::Saved(listed) = resolve_only_entry(cluster, &taken).await else { panic!() };
        let (network, entry) = (taken.get_core().get_network(), get_only_entry(&taken));
        let file = entry.get_receipt(&network).unwrap().unwrap().to_file(&network);
        assert!(!listed.is_transferable() && file.verify(&network).is_err());

        // Only a search for this entry shows its mailbox, and gives a receipt that others can verify.
        assert_eq!(
            cluster.run_client(TIMEOUT_MS, taken.search_unknown_records()).await.unwrap(),
            []
        );
        let id = entry.get_id();
        let result = cluster.run_client(TIMEOUT_MS, taken.search_unknown_record(&id)).await;
        assert_eq!(result.unwrap(), SearchResult::Resolved);
        let receipt = get_only_entry(&taken).get_receipt(&network).unwrap().unwrap();
        let receipt = receipt.to_file(&network).verify(&network).unwrap();
        assert_eq!(receipt.get_proof().position, listed.position);
    });
}

#[test]
fn an_accepted_send_outlasts_an_outage_beyond_its_expiry_and_no_search_refuses_it() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, log) =
            (create_recipient(cluster).await, Arc::new(LostManifests::default()));
        let sender = cluster.create_intercepted_user(log.clone());
        assert!(send_without_waiting(cluster, &sender, "delayed").await.is_accepted);
        skip_time(cluster, 3 * WORK_LIFETIME_MS).await;
        let results = cluster.run_client(TIMEOUT_MS, sender.search_unknown_records()).await;
        assert!(matches!(results.unwrap()[..], [(_, SearchResult::NotNeeded)]));
        assert!(!log.has_read_mailbox.load(Relaxed));

        cluster.run_for(10_000).await;
        let sender = cluster.restart_user(sender);
        assert!(matches!(resolve_only_entry(cluster, &sender).await, SendStatus::Saved(_)));
        assert_eq!(fetch_notes(cluster, &recipient).await, ["delayed"]);
    });
}

#[test]
fn a_receipt_waits_for_an_acceptance_that_the_servers_still_have() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        let link = Arc::new(LostUploads { is_forwarded: true, ..Default::default() });
        let sender = cluster.create_intercepted_user(link.clone());
        assert!(!send_without_waiting(cluster, &sender, "unconfirmed").await.is_accepted);
        assert!(matches!(resolve_only_entry(cluster, &sender).await, SendStatus::Uploading(..)));

        // Without a fresh checkpoint, the call repeats the upload before it collects.
        link.is_healed.store(true, Relaxed);
        cluster.crash_server(0).await;
        cluster.crash_server(1).await;
        let status = resolve_only_entry(cluster, &sender).await;
        assert!(
            matches!(&status, SendStatus::Saved(proof) if proof.is_transferable()),
            "{status:?}"
        );
    });
}
