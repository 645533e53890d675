//! Real replicas answer the upload of a sync alike, with envelopes and without.

use std::time::Duration;

use futures::future::join_all;
use qcf_client::FetchOptions;
use qcf_protocol::{
    Nonce, Response,
    constants::{UPLOAD_RESPONSE_SIZE, UPLOAD_SIZE},
    mixing::{
        EnvelopeSubmission, MixingResponse, PaddedUpload, SendTerms, TermsRequest, UploadAnswer,
    },
};
use qcf_server::ReplicaHandle;
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::byzantine::OmittedEnvelopes;
use tokio::time::{Instant, sleep};

use super::{long_notes::create_text, *};

const RELEASE_DELAY: Duration = Duration::from_millis(1500);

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
            && let MixingResponse::Uploaded(answer) = &**mixing
        {
            assert!(answer.is_settled);
            let envelope_count = answer.acceptance.as_ref().map_or(0, |it| it.envelopes.len());
            self.responses.lock().push((response.encode().len(), envelope_count));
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

/// With this round trip, the hold is 80 round trips. See journal/bugs/fixed/server/sync-7.md.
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

async fn get_terms(replica: &ReplicaHandle) -> SendTerms {
    let request =
        TermsRequest { nonce: Nonce([7; 32]), revocation_start: 0, max_revocation_count: 0 };
    replica.get_send_terms(request).await.unwrap()
}

/// Returns an upload of `submission` with the usual schedule, from new terms of `replica`.
async fn schedule_upload(replica: &ReplicaHandle, submission: EnvelopeSubmission) -> PaddedUpload {
    let terms = get_terms(replica).await;
    let slot = submission.envelopes[0].slot;
    PaddedUpload {
        release_ms: terms.offer.clock_ms + RELEASE_DELAY.as_millis() as u64,
        hold_ms: 2000,
        epoch: terms.checkpoint.header.epoch,
        slots: slot..slot + 1,
        submission: Some(submission),
    }
}

/// Gives `replica` both `upload` and padding at one instant. Returns the answer to `upload`, after checking
/// that padding has got the same verdict at the same time.
async fn upload_beside_padding(replica: &ReplicaHandle, upload: PaddedUpload) -> UploadAnswer {
    let padding = PaddedUpload { submission: None, ..upload.clone() };
    let run_upload = async |upload| (replica.answer_upload(upload).await, Instant::now());
    let ((answer, note_time), (padding_answer, padding_time)) =
        tokio::join!(run_upload(upload), run_upload(padding));
    assert_eq!(note_time, padding_time, "the time of the answer shows the note");
    assert_eq!(answer.is_settled, padding_answer.is_settled, "the verdict shows the note");
    assert!(answer.acceptance.is_some() || !answer.is_settled, "only a note is unresolved");
    answer
}

/// Uploads once in each three round trips, for about 12 rotations of the leaders. Two of the seven omit
/// envelopes, and propose as late as they can. Each answer must come at the time that its upload has named.
///
/// Returns the number of notes that are not accepted by then, and of those beside which padding is settled at a
/// server that gets no notes.
fn upload_under_omitting_leaders(round_trip: Duration) -> (usize, usize) {
    const UPLOAD_COUNT: u32 = 64;
    let counts = Mutex::new((0, 0));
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
            let replica = cluster.get_replica(2 + index as usize % 4).unwrap().clone();
            let quiet_replica = cluster.get_replica(6).unwrap().clone();
            async move {
                sleep(round_trip * 3 * index).await;
                let padding = async {
                    let upload = schedule_upload(&quiet_replica, submission.clone()).await;
                    quiet_replica.answer_upload(PaddedUpload { submission: None, ..upload }).await
                };
                let note = async {
                    let upload = schedule_upload(&replica, submission.clone()).await;
                    let end = Instant::now()
                        + RELEASE_DELAY
                        + Duration::from_millis(upload.hold_ms.into());
                    let answer = upload_beside_padding(&replica, upload).await;
                    assert_eq!(Instant::now(), end, "the time of the answer shows the note");
                    answer.acceptance.is_none()
                };
                let (is_late, padding_answer) = tokio::join!(note, padding);
                (is_late, is_late && padding_answer.is_settled)
            }
        }));
        let results = cluster.run_client(TIMEOUT_MS, join_all(uploads)).await;
        *counts.lock() =
            (results.iter().filter(|it| it.0).count(), results.iter().filter(|it| it.1).count());
    });
    counts.into_inner()
}

/// journal/bugs/fixed/server/sync-3.md
#[test]
fn leaders_that_omit_envelopes_delay_no_answer_to_an_upload() {
    assert_eq!(upload_under_omitting_leaders(Duration::from_millis(100)), (0, 0));
}

/// journal/bugs/fixed/server/omit-1.md
#[test]
fn leaders_that_omit_envelopes_for_longer_than_the_hold_delay_no_answer() {
    let (late_count, _) = upload_under_omitting_leaders(Duration::from_millis(500));
    assert!(late_count > 0, "the leaders have kept no note out for the whole hold");
}

/// An expected failure: see journal/bugs/open/server/omit-2.md.
#[test]
#[should_panic(expected = "only the note's server leaves its uploads unsettled")]
fn leaders_that_omit_envelopes_for_longer_than_the_hold_unsettle_padding_at_every_server() {
    let (_, shown_count) = upload_under_omitting_leaders(Duration::from_millis(250));
    assert_eq!(shown_count, 0, "only the note's server leaves its uploads unsettled");
}

/// journal/bugs/fixed/server/sync-4.md
#[test]
fn server_that_lags_answers_a_note_like_padding_and_accepts_it_after_its_own_terms() {
    Setup { slot_s: 2, ..Setup::for_mixing(4) }.run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.wait_for_members().await;
        let replica = cluster.get_replica(3).unwrap().clone();
        let get_clock = async { (get_terms(&replica).await.offer.clock_ms, Instant::now()) };
        let (clock_ms, clock_time) = cluster.run_client(TIMEOUT_MS, get_clock).await;
        let links = (0..3).flat_map(|server| [(server, 3), (3, server)]);
        cluster.peers.lock().conditions.cut_links.extend(links);
        cluster.run_for(3000).await;
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).end - 1;
        let submission = cluster.create_send(&terms, &[slot]).submission;
        let time_ms = replica.get_serving_tip().unwrap().checkpoint.header.time_ms;
        assert!(!cluster.network.get_open_slots(time_ms).contains(&slot));
        let (peers, epoch) = (cluster.peers.clone(), cluster.network.get_config().epoch);
        let upload = async {
            // A client sends no upload to a server that lags behind its terms, and it would show nothing.
            let upload = PaddedUpload {
                release_ms: clock_ms + clock_time.elapsed().as_millis() as u64 + 10,
                hold_ms: 2000,
                epoch,
                slots: slot..slot + 1,
                submission: Some(submission.clone()),
            };
            assert!(!upload_beside_padding(&replica, upload).await.is_settled);
            // The request for the terms reaches the server while it lags.
            let heal_links = async {
                sleep(Duration::from_millis(500)).await;
                peers.lock().conditions.cut_links.clear();
            };
            let (terms, ()) = tokio::join!(get_terms(&replica), heal_links);
            assert!(terms.offer.slots.contains(&slot));
            upload_beside_padding(&replica, schedule_upload(&replica, submission).await).await
        };
        assert!(cluster.run_client(TIMEOUT_MS, upload).await.is_settled);
    });
}

/// journal/bugs/fixed/server/liar-101.md
#[test]
fn held_upload_enters_a_block_at_its_own_time_or_never() {
    Setup { slot_s: 3600, ..Setup::for_mixing(4) }.run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start;
        let log = cluster.network.get_mixing_slot(slot).unwrap().get_envelope_log();
        let replica = cluster.get_replica(0).unwrap().clone();
        let get_length = || replica.get_tip().unwrap().get_ledger().get_length(log);
        for (delay_ms, is_on_time) in [(0, true), (1400, true), (1600, false), (23_000, false)] {
            let (submission, start_length) =
                (cluster.create_send(&terms, &[slot]).submission, get_length());
            let hold_upload = async {
                let upload = schedule_upload(&replica, submission).await;
                let forward = async {
                    sleep(Duration::from_millis(delay_ms)).await;
                    upload_beside_padding(&replica, upload).await
                };
                let observe = async {
                    sleep(RELEASE_DELAY).await;
                    get_length()
                };
                let result = tokio::join!(forward, observe);
                sleep(Duration::from_secs(5)).await;
                result
            };
            let (answer, early_length) = cluster.run_client(TIMEOUT_MS, hold_upload).await;
            assert_eq!(early_length, start_length, "delay_ms: {delay_ms}");
            let outcome = (answer.is_settled, get_length() > start_length);
            assert_eq!(outcome, (is_on_time, is_on_time), "delay_ms: {delay_ms}");
        }
    });
}

/// journal/bugs/fixed/server/refuse-1.md
#[test]
fn rules_that_refuse_a_note_leave_padding_unsettled_too() {
    Setup { slot_s: 2, ..Setup::for_mixing(4) }.run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let open_slots = terms.get_open_slots(&cluster.network);
        let replica = cluster.get_replica(0).unwrap().clone();
        cluster.run_for(4000).await;
        // A slot that has closed, and an epoch whose acceptance the sender could not verify.
        for (slot, epoch_offset) in [(open_slots.start + 1, 0), (open_slots.end - 1, 1)] {
            let submission = cluster.create_send(&terms, &[slot]).submission;
            let upload = async {
                let mut upload = schedule_upload(&replica, submission).await;
                upload.epoch += epoch_offset;
                upload_beside_padding(&replica, upload).await
            };
            assert!(!cluster.run_client(TIMEOUT_MS, upload).await.is_settled, "slot {slot}");
        }
    });
}

/// See journal/bugs/fixed/server/sync-204.md. With 16 servers, one seldom leads within a hold.
#[test]
fn note_whose_gossip_is_lost_is_accepted_when_padding_is_settled() {
    Setup { slot_s: 3600, ..Setup::for_mixing(16) }.run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start;
        cluster.peers.lock().conditions.delay_ms = 40..=50;
        for server in 0..6 {
            let replica = cluster.get_replica(server).unwrap().clone();
            let other_replica = cluster.get_replica(server + 1).unwrap().clone();
            let (submission, peers) =
                (cluster.create_send(&terms, &[slot]).submission, cluster.peers.clone());
            let upload = async {
                let upload = schedule_upload(&replica, submission).await;
                let cut_links = async {
                    sleep(RELEASE_DELAY - Duration::from_millis(50)).await;
                    peers.lock().conditions.cut_links.extend((0..16).map(|peer| (server, peer)));
                    sleep(Duration::from_millis(100)).await;
                    peers.lock().conditions.cut_links.clear();
                    // A reader of another server ends the idle view.
                    other_replica.commit_nonce(Nonce([8; 32])).await.unwrap();
                };
                tokio::join!(upload_beside_padding(&replica, upload), cut_links).0
            };
            assert!(cluster.run_client(TIMEOUT_MS, upload).await.is_settled, "server {server}");
        }
    });
}
