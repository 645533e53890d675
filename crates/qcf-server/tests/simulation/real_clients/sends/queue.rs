//! Real replicas answer the upload of a sync alike, with envelopes and without.

use std::time::Duration;

use futures::future::join_all;
use qcf_client::FetchOptions;
use qcf_protocol::{
    Response,
    constants::{UPLOAD_RESPONSE_SIZE, UPLOAD_SIZE},
    mixing::{EnvelopeSubmission, MixingResponse},
};
use qcf_server::ReplicaHandle;
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::byzantine::OmittedEnvelopes;
use tokio::time::{Instant, sleep};

use super::{long_notes::create_text, *};

/// Records the size of each upload, and the size and the envelope count of each answer.
#[derive(Default)]
struct UploadLog {
    request_sizes: Mutex<Vec<usize>>,
    responses: Mutex<Vec<(usize, usize)>>,
}

impl Interceptor for UploadLog {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        assert!(!is_manifest_request(request));
        if matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::Upload(_))) {
            self.request_sizes.lock().push(request.encode().len());
        }
        true
    }

    fn alter_response(&self, _: usize, response: Response) -> Option<Response> {
        if let Response::Mixing(mixing) = &response
            && let MixingResponse::Uploaded(acceptance) = &**mixing
        {
            self.responses.lock().push((response.encode().len(), acceptance.envelopes.len()));
        }
        Some(response)
    }
}

#[test]
fn the_largest_queued_note_has_the_sizes_of_padding_and_arrives_while_f_servers_are_down() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, log) = (create_recipient(cluster).await, Arc::new(UploadLog::default()));
        let sender = cluster.create_intercepted_user(log.clone());
        cluster.crash_server(0).await;
        cluster.run_client(TIMEOUT_MS, sender.get_codename()).await.unwrap();
        let (draft, options) = (create_draft(&create_text(1500)), FetchOptions::default());
        cluster.run_client(TIMEOUT_MS, sender.sync(&options)).await.unwrap();
        sender.queue_draft(&draft, &SendOptions::default().with_several_records()).unwrap();
        let report = cluster.run_client(TIMEOUT_MS, sender.sync(&options)).await.unwrap();
        assert_eq!(report.upload.unwrap().accepted_ids, [get_only_entry(&sender).get_id()]);

        assert!(log.request_sizes.lock().iter().all(|size| *size == UPLOAD_SIZE));
        assert_eq!(*log.responses.lock(), [(UPLOAD_RESPONSE_SIZE, 0), (UPLOAD_RESPONSE_SIZE, 5)]);
        let mut notes = Vec::new();
        for _ in 0..20 {
            cluster.run_for(3000).await;
            notes = fetch_notes(cluster, &recipient).await;
            if !notes.is_empty() {
                break;
            }
        }
        assert_eq!(notes, [draft.note]);
    });
}

/// With 28 servers and this round trip, the hold is 72 round trips. See journal/bugs/fixed/server/sync-7.md.
#[test]
fn a_large_roster_with_a_short_round_trip_answers_an_upload() {
    Setup { slot_s: 3600, ..Setup::for_mixing(28) }.run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.peers.lock().conditions.delay_ms = 5..=10;
        cluster.servers.iter_mut().for_each(|it| it.round_trip = Duration::from_millis(25));
        cluster.restart_founders(PowerLoss::KeepAll).await;
        cluster.wait_for_members().await;
        let log = Arc::new(UploadLog::default());
        let reader = cluster.create_intercepted_user(log.clone());
        cluster.run_client(TIMEOUT_MS, reader.sync(&FetchOptions::default())).await.unwrap();
        assert_eq!(*log.responses.lock(), [(UPLOAD_RESPONSE_SIZE, 0)]);
    });
}

/// Gives `replica` both `submission` and padding at one instant. Returns whether it answers them at one instant.
async fn has_one_answer_time(replica: ReplicaHandle, submission: EnvelopeSubmission) -> bool {
    let upload = async |submission| {
        let acceptance = replica.answer_upload(submission).await.unwrap();
        (Instant::now(), acceptance.envelopes.len())
    };
    let ((note_time, accepted_count), (padding_time, _)) =
        tokio::join!(upload(Some(submission)), upload(None));
    assert_eq!(accepted_count, 1, "the server has refused the note");
    note_time == padding_time
}

/// Uploads once in each three round trips, for about 12 rotations of the leaders. Two of the seven omit
/// envelopes, and propose as late as they can.
fn upload_under_omitting_leaders(round_trip: Duration) {
    const UPLOAD_COUNT: u32 = 64;
    Setup { slot_s: 3600, ..Setup::for_mixing(7) }.run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start;
        cluster.servers.iter_mut().for_each(|server| server.round_trip = round_trip);
        cluster.restart_founders(PowerLoss::KeepAll).await;
        cluster.wait_for_members().await;
        let attack = OmittedEnvelopes { proposal_delay: round_trip * 3 };
        (0..2).for_each(|server| cluster.add_attack(server, attack));
        let uploads = Vec::from_iter((0..UPLOAD_COUNT).map(|index| {
            let submission = cluster.create_send(&terms, &[slot]).submission;
            let replica = cluster.get_replica(2 + index as usize % 5).unwrap().clone();
            async move {
                sleep(round_trip * 3 * index).await;
                has_one_answer_time(replica, submission).await
            }
        }));
        let results = cluster.run_client(TIMEOUT_MS, join_all(uploads)).await;
        let late_count = results.iter().filter(|is_equal| !**is_equal).count();
        assert_eq!(late_count, 0, "the time of the answer shows the note");
    });
}

/// journal/bugs/fixed/server/sync-3.md
#[test]
fn leaders_that_omit_envelopes_delay_no_answer_to_an_upload() {
    upload_under_omitting_leaders(Duration::from_millis(100));
}

/// An expected failure: see journal/bugs/open/server/sync-6.md.
#[test]
#[should_panic(expected = "the time of the answer shows the note")]
fn leaders_that_omit_envelopes_for_longer_than_the_hold_delay_no_answer() {
    upload_under_omitting_leaders(Duration::from_millis(500));
}

/// journal/bugs/fixed/server/sync-4.md
#[test]
fn server_that_lags_behind_the_terms_accepts_a_note_when_it_answers_padding() {
    Setup { slot_s: 2, ..Setup::for_mixing(4) }.run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.wait_for_members().await;
        let links = (0..3).flat_map(|server| [(server, 3), (3, server)]);
        cluster.peers.lock().conditions.cut_links.extend(links);
        cluster.run_for(3000).await;
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).end - 1;
        let submission = cluster.create_send(&terms, &[slot]).submission;
        let tip = cluster.get_replica(3).unwrap().get_serving_tip().unwrap();
        let open_slots = cluster.network.get_open_slots(tip.checkpoint.header.time_ms);
        assert!(!open_slots.contains(&slot));
        cluster.peers.lock().conditions.cut_links.clear();
        let uploads = has_one_answer_time(cluster.get_replica(3).unwrap().clone(), submission);
        assert!(cluster.run_client(TIMEOUT_MS, uploads).await);
    });
}
