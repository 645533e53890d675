//! The queue, and the one shape of a sync.

mod direct_copies;
mod lost_batches;
mod model;
mod spellings;
mod states;

use std::{sync::Arc, time::Duration};

use qcf_protocol::{
    Request,
    constants::UPLOAD_SIZE,
    mixing::{MixingRequest, PaddedUpload, WORK_LIFETIME_MS},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep, timeout};

use super::{
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, Call, ROUND_TRIP, Simulation},
    sync_uploads::find_upload,
    user::{DAY_MS, User, create_draft, create_note, get_ada, get_bob, list_notes},
};
use crate::{
    Client, Draft, FetchOptions, FetchReport, Freshness, InputError, Mailbox, Profile, QueueDelay,
    QueueReport, Recipient, SendOptions, SendStatus, SyncDifference, SyncUpload,
    transport::{DialPolicy, DialRefusal},
};

pub(super) const SLOT_MS: u64 = 20 * 60 * 1000;
pub(super) const SYNC_INTERVAL_MS: u64 = 30 * 60 * 1000;
/// Its work window is longer than the shortest, as on a real network.
const COSTLY_DIFFICULTY: u32 = 1300;

/// What a relay sees of a call: its time, the index of its connection, its server and its size.
pub(super) type CallShape = (Duration, usize, u16, usize);

pub(super) fn create_simulation() -> Arc<Simulation> {
    Simulation::with_slots(4, (SLOT_MS / 1000) as u32)
}

pub(super) fn create_costly_simulation() -> Arc<Simulation> {
    let simulation = create_simulation();
    simulation.change_parameters(|parameters| parameters.record_difficulty = COSTLY_DIFFICULTY);
    simulation.advance_time(DAY_MS);
    simulation
}

pub(super) fn create_long_note() -> String {
    let mut rng = StdRng::seed_from_u64(1);
    (0..1100).map(|_| char::from(rng.sample(rand::distr::Alphanumeric))).collect()
}

pub(super) fn queue(client: &Client, draft: &Draft) -> QueueReport {
    client.queue_draft(draft, &SendOptions::default().with_several_records()).unwrap()
}

pub(super) async fn run_sync(client: &Client) -> FetchReport {
    client.sync(&FetchOptions::default()).await.unwrap()
}

/// Syncs half an hour after the last one.
pub(super) async fn sync_later(simulation: &Simulation, client: &Client) -> SyncUpload {
    simulation.advance_time(SYNC_INTERVAL_MS);
    run_sync(client).await.upload.unwrap()
}

pub(super) async fn empty_queue(simulation: &Simulation, client: &Client) {
    for _ in 0..8 {
        if sync_later(simulation, client).await.queued_count == 0 {
            return simulation.advance_time(5 * SLOT_MS);
        }
    }
    panic!("8 syncs have not emptied the queue");
}

/// Returns what a relay sees of one sync with fixed random choices, and the bytes of its responses.
pub(super) async fn record_sync(
    simulation: &Simulation,
    client: &Client,
) -> ((Vec<CallShape>, u64), SyncUpload) {
    client.get_core().seed_schedule(7);
    simulation.take_calls();
    let (start, start_bytes) = (Instant::now(), simulation.lock().response_bytes);
    let upload = run_sync(client).await.upload.unwrap();
    let calls = simulation.take_calls();
    let to_shape = |call: &Call| {
        let connection_index = calls.iter().position(|it| it.operation == call.operation).unwrap();
        (call.time - start, connection_index, call.server, call.request.encode().len())
    };
    // The two connections start at one instant, in either order, and each draws its own servers.
    let mut shapes = Vec::from_iter(calls.iter().map(to_shape));
    let read_index = calls.iter().position(|it| matches!(it.request, Request::Read(_))).unwrap();
    for shape in &mut shapes {
        *shape = (shape.0, usize::from(shape.1 == read_index), 0, shape.3);
    }
    shapes.sort_unstable();
    let response_bytes = simulation.lock().response_bytes - start_bytes;
    ((shapes, response_bytes), upload)
}

fn count_envelope_uploads(calls: &[Call]) -> usize {
    let has_envelope = |it: &&Call| matches!(it.get_mixing_request(), Some(MixingRequest::Upload(it)) if it.submission.is_some());
    calls.iter().filter(has_envelope).count()
}

#[tokio::test(start_paused = true)]
async fn conversation_through_the_queue_uses_one_mailbox_and_no_manifest() {
    let simulation = create_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let long_note = create_long_note();
    let report = queue(&source, &create_draft(&long_note));
    assert_eq!((report.record_count, report.needs_extra_mailbox), (4, false));
    assert!(simulation.take_calls().is_empty());

    empty_queue(&simulation, &source).await;
    let request = ada.fetch_fresh().await.messages.remove(0);
    assert_eq!(request.note, long_note);
    queue(&ada, &Draft::new(Recipient::SenderOf { request_id: request.id }, "Tell me more"));
    empty_queue(&simulation, &ada).await;
    let report = run_sync(&source).await;
    assert_eq!((list_notes(&report), report.freshness), (vec!["Tell me more"], Freshness::Fresh));

    let reply_id = report.messages[0].id;
    queue(&source, &Draft::new(Recipient::SenderOf { request_id: reply_id }, "On Friday"));
    empty_queue(&simulation, &source).await;
    let follow_up = ada.fetch_fresh().await.messages.remove(0);
    assert!(follow_up.is_follow_up);
    assert!(!simulation.take_calls().iter().any(Call::is_collection));
    let _ = ada.reply(&follow_up.id, &create_note("Agreed")).await.unwrap();
    let report = run_sync(&source).await;
    assert_eq!((list_notes(&report), report.reads.len()), (vec!["Agreed"], 1));
    assert_eq!(report.upload.unwrap().differences, []);

    simulation.take_calls();
    let entries = source.resolve_outbox().await.unwrap();
    assert!(simulation.take_calls().is_empty() && entries.iter().all(|it| it.status.is_accepted()));
    source.collect_all_receipts().await.unwrap();
    let entries = source.get_profile().list_outbox().unwrap();
    assert!(
        entries.len() == 2 && entries.iter().all(|it| matches!(it.status, SendStatus::Saved(_)))
    );
}

#[tokio::test(start_paused = true)]
async fn syncs_have_one_shape_while_a_note_waits_leaves_and_awaits_its_reply() {
    let simulation = create_costly_simulation();
    let (reader, source) = (User::new(&simulation), User::new(&simulation));
    for user in [&reader, &source] {
        sync_later(&simulation, user).await;
    }
    source.get_codename().await.unwrap();
    queue(&source, &create_draft(&create_long_note()));
    for (expected_delay, accepted_count) in [(Some(QueueDelay::Work), 0), (None, 1), (None, 0)] {
        simulation.advance_time(SYNC_INTERVAL_MS);
        // Both mailboxes then have records, whichever the profiles have drawn.
        for mailbox in 0..2 {
            let log = qcf_protocol::LogId { mailbox, ..simulation.get_log(&get_ada()) };
            simulation.add_invalid_records(log, 2);
        }
        let (expected_shape, _) = record_sync(&simulation, &reader).await;
        let (shape, upload) = record_sync(&simulation, &source).await;
        assert_eq!((upload.delay, upload.accepted_ids.len()), (expected_delay, accepted_count));
        assert_eq!(shape, expected_shape);
        assert_eq!(Vec::from_iter(shape.0.iter().map(|it| it.3)), [384, 384, UPLOAD_SIZE]);
    }
}

/// Any step that takes a few milliseconds longer stands for the work that a profile's contents cause.
#[tokio::test(start_paused = true)]
async fn steps_of_a_sync_start_at_fixed_times_after_its_first_connection() {
    let simulation = create_simulation();
    let user = User::new(&simulation);
    let mut step_times = Vec::new();
    for delay_ms in [1, 7, 13] {
        simulation.lock().link_delay = Duration::from_millis(delay_ms);
        let ((calls, _), _) = record_sync(&simulation, &user).await;
        step_times.push(Vec::from_iter(calls.iter().map(|call| call.0 - calls[0].0)));
    }
    assert_eq!(step_times[0].len(), 3);
    assert!(step_times.iter().all(|times| *times == step_times[0]), "{step_times:?}");
}

/// A check that ran between the two connections would compete with the read's first commit.
#[tokio::test(start_paused = true)]
async fn dial_of_the_upload_is_checked_before_the_first_connection() {
    const CHECK_TIME: Duration = Duration::from_secs(1);
    struct SlowPolicy;

    #[async_trait::async_trait]
    impl DialPolicy for SlowPolicy {
        async fn check_dial(&self) -> Result<(), DialRefusal> {
            sleep(CHECK_TIME).await;
            Ok(())
        }
    }

    let simulation = create_simulation();
    let core =
        User::new(&simulation).get_core().clone().with_dial_policy(Some(Arc::new(SlowPolicy)));
    let client = Client::new(core, Profile::open_temporary().unwrap()).unwrap();
    let ((calls, _), _) = record_sync(&simulation, &client).await;
    assert_eq!(calls[0].0, CHECK_TIME);
}

#[tokio::test(start_paused = true)]
async fn device_that_syncs_rarely_sends_in_the_work_window_that_every_profile_waits() {
    let simulation = create_costly_simulation();
    let (reader, source) = (User::new(&simulation), User::new(&simulation));
    for user in [&reader, &source] {
        run_sync(user).await;
    }
    queue(&source, &create_draft("rare"));
    simulation.advance_time(WORK_LIFETIME_MS);
    let ((expected_calls, _), _) = record_sync(&simulation, &reader).await;
    let ((calls, _), upload) = record_sync(&simulation, &source).await;
    assert_eq!((calls, upload.accepted_ids.len()), (expected_calls, 1));
}

#[tokio::test(start_paused = true)]
async fn lost_upload_is_resolved_alike_for_a_note_and_for_padding() {
    for (behavior, expected_count) in [
        (MixingBehavior::StallUpload, 0),
        (MixingBehavior::RejectUpload(qcf_protocol::Rejection::NoQuorum), 1),
    ] {
        let simulation = create_simulation();
        let ada = User::register(&simulation, &get_ada());
        let (reader, source) = (User::new(&simulation), User::new(&simulation));
        for user in [&reader, &source] {
            run_sync(user).await;
        }
        queue(&source, &create_draft("once"));
        simulation.set_mixing_behavior(behavior);
        for user in [&reader, &source] {
            assert!(!run_sync(user).await.upload.unwrap().is_confirmed);
        }
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        simulation.advance_time(SYNC_INTERVAL_MS);
        let ((expected_calls, _), _) = record_sync(&simulation, &reader).await;
        let ((calls, _), upload) = record_sync(&simulation, &source).await;
        assert_eq!((&calls, upload.accepted_ids.len()), (&expected_calls, expected_count));
        assert!(calls.len() > 3, "no manifest was requested: {calls:?}");

        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), ["once"]);
        assert_eq!(source.get_profile().list_outbox().unwrap().len(), 1);
        assert_eq!(source.get_profile().list_mailboxes().unwrap().len(), 1);
    }
}

/// journal/bugs/fixed/client/sync-1.md
#[tokio::test(start_paused = true)]
async fn upload_that_a_relay_delays_beyond_its_slot_ends_alike_for_a_note_and_for_padding() {
    const DELAY_MS: u64 = 120_000;
    for is_slot_open in [false, true] {
        let simulation = create_simulation();
        let ada = User::register(&simulation, &get_ada());
        let (reader, source) = (User::new(&simulation), User::new(&simulation));
        for user in [&reader, &source] {
            run_sync(user).await;
        }
        queue(&source, &create_draft("once"));
        let mut observations = Vec::new();
        for user in [&reader, &source] {
            {
                let ledger = &mut simulation.lock().ledger;
                let number = ledger.network.get_open_slots(ledger.time_ms).start + 1;
                let end_ms = ledger.network.get_mixing_slot(number).unwrap().end_ms;
                ledger.time_ms = end_ms - DELAY_MS / 2;
            }
            // Its bytes stop the client's timeouts.
            simulation.lock().is_relay_trickling = true;
            // The connections measure their round trips before the delay starts.
            simulation.lock().link_delay = Duration::from_millis(1);
            let delay_upload = async {
                sleep(Duration::from_secs(1)).await;
                simulation.lock().link_delay = Duration::from_millis(DELAY_MS);
                simulation.advance_time(if is_slot_open { 0 } else { DELAY_MS });
                sleep(Duration::from_millis(DELAY_MS / 2)).await;
                simulation.lock().link_delay = Duration::ZERO;
            };
            let (((calls, _), upload), ()) =
                tokio::join!(record_sync(&simulation, user), delay_upload);
            simulation.lock().is_relay_trickling = false;
            simulation.advance_time(SYNC_INTERVAL_MS);
            run_sync(user).await;
            let has_manifest_request = simulation.take_calls().iter().any(Call::is_collection);
            observations.push(((calls, has_manifest_request), upload.accepted_ids.len()));
        }
        assert_eq!(observations[1].0, observations[0].0, "is_slot_open: {is_slot_open}");
        assert_eq!(observations[1].1, 0, "the upload has not expired");

        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), ["once"]);
    }
}

/// The upload is in time for its release, and the relay withholds its answer until the slot has ended.
#[tokio::test(start_paused = true)]
async fn late_acceptance_ends_alike_for_a_note_and_for_padding() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    let (reader, source) = (User::new(&simulation), User::new(&simulation));
    for user in [&reader, &source] {
        run_sync(user).await;
    }
    queue(&source, &create_draft("once"));
    let mut observations = Vec::new();
    for (user, accepted_count) in [(&reader, 0), (&source, 1)] {
        simulation.advance_time(SYNC_INTERVAL_MS);
        // Its bytes stop the client's timeouts.
        simulation.lock().is_relay_trickling = true;
        let delay_answer = async {
            while simulation.find_call_time(Call::is_sync_upload).is_none() {
                sleep(Duration::from_millis(1)).await;
            }
            // The downlink is busy for 20 s, and then so fast that the answer's size does not matter.
            simulation.lock().bytes_per_s = Some(1);
            simulation.lock().transmit(20);
            simulation.lock().bytes_per_s = Some(100_000_000);
            sleep(Duration::from_secs(10)).await;
            simulation.advance_time(2 * SLOT_MS);
            Instant::now()
        };
        let sync = async { (record_sync(&simulation, user).await, Instant::now()) };
        let ((((calls, _), upload), end), slot_end) = tokio::join!(biased; sync, delay_answer);
        assert!(end > slot_end, "the answer has arrived before the end of its slot");
        assert_eq!((upload.is_confirmed, upload.accepted_ids.len()), (true, accepted_count));
        simulation.lock().bytes_per_s = None;
        simulation.lock().is_relay_trickling = false;
        sync_later(&simulation, user).await;
        let has_manifest_request = simulation.take_calls().iter().any(Call::is_collection);
        observations.push((calls, end - slot_end, has_manifest_request));
    }
    assert_eq!(observations[1], observations[0]);
    assert_eq!(list_notes(&ada.fetch_fresh().await), ["once"]);
}

#[tokio::test(start_paused = true)]
async fn sync_ends_one_timeout_after_its_terms_if_no_server_answers_its_upload() {
    let simulation = create_simulation();
    let (reader, source) = (User::new(&simulation), User::new(&simulation));
    run_sync(&source).await;
    queue(&source, &create_draft("unanswered"));
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    for user in [&reader, &source] {
        let start = Instant::now();
        let ((calls, _), upload) = record_sync(&simulation, user).await;
        // The terms wait for a block.
        let duration = start.elapsed() - (calls[1].0 + 5 * ROUND_TRIP);
        assert!(!upload.is_confirmed);
        assert!(duration <= user.get_core().get_timing().timeout, "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_upload_is_repeated_while_its_slot_is_open() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    run_sync(&source).await;
    queue(&source, &create_draft("repeated"));
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    assert_eq!(run_sync(&source).await.upload.unwrap().delay, Some(QueueDelay::Network));
    let first_upload = find_upload(&simulation.take_calls()).clone();
    assert!(first_upload.submission.is_some());
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    assert_eq!(run_sync(&source).await.upload.unwrap().accepted_ids.len(), 1);
    let repeat = find_upload(&simulation.take_calls()).clone();
    // Each upload names its own release, by the server's clock.
    assert!(repeat.release_ms > first_upload.release_ms);
    assert_eq!(PaddedUpload { release_ms: first_upload.release_ms, ..repeat }, first_upload);
}

#[tokio::test(start_paused = true)]
async fn killed_cancelled_and_concurrent_syncs_send_each_note_once() {
    const NOTES: [&str; 3] = ["first", "second", "third"];
    for seed in 0..6 {
        let (simulation, mut rng) = (create_simulation(), StdRng::seed_from_u64(seed));
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        NOTES.iter().for_each(|note| drop(queue(&source, &create_draft(note))));
        for _ in 0..12 {
            simulation.advance_time(rng.random_range(0..SYNC_INTERVAL_MS));
            let (clients, options) = ([source.reopen(), source.reopen()], FetchOptions::default());
            clients[0].get_profile().kill_after_writes(rng.random_range(0..5));
            let mut run_until_killed = |client| {
                timeout(
                    Duration::from_millis(rng.random_range(0..4500)),
                    Client::sync(client, &options),
                )
            };
            let _ = tokio::join!(run_until_killed(&clients[0]), run_until_killed(&clients[1]));
        }
        empty_queue(&simulation, &source).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), NOTES, "seed {seed}");
        assert_eq!(source.get_profile().list_mailboxes().unwrap().len(), 1, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn note_waits_through_an_outage_and_passes_faulty_servers() {
    let simulation = create_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    queue(&source, &create_draft("patient"));
    simulation.set_all(Behavior::Offline);
    source.sync(&FetchOptions::default()).await.unwrap_err();
    assert_eq!(source.get_profile().list_queued_drafts().unwrap().len(), 1);
    simulation.set_behavior(1, Behavior::Silent);
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), ["patient"]);
}

#[tokio::test(start_paused = true)]
async fn deleted_edited_or_directly_sent_draft_leaves_the_queue() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    let drafts = ["deleted", "edited", "refused"].map(create_draft);
    drafts.iter().for_each(|draft| drop(queue(&source, draft)));
    let profile = source.get_profile();
    assert_eq!(profile.list_queued_drafts().unwrap(), drafts);
    profile.delete_draft(&drafts[0].id).unwrap();
    profile.save_draft(&Draft { note: "half a sent".into(), ..drafts[1].clone() }).unwrap();
    simulation.set_all(Behavior::Offline);
    let _ = source.send_draft(&drafts[2]).await.unwrap();
    simulation.set_all(Behavior::Honest);
    for _ in 0..2 {
        assert_eq!(sync_later(&simulation, &source).await.queued_count, 0);
    }
    assert_eq!(count_envelope_uploads(&simulation.take_calls()), 0);
    assert_eq!(profile.list_drafts().unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn reply_that_is_too_late_leaves_the_queue_and_holds_up_no_other_note() {
    let simulation = create_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let request_id = source.send_saved(&get_ada(), "old").await.id.unwrap();
    ada.fetch_fresh().await;
    let reply = Draft::new(Recipient::SenderOf { request_id }, "late");
    queue(&ada, &reply);
    let request = Draft::new(
        Recipient::Address { address: get_bob().as_str().into(), is_named: true },
        "new",
    );
    assert!(!queue(&ada, &request).needs_extra_mailbox);
    simulation.advance_time(32 * DAY_MS);
    let upload = sync_later(&simulation, &ada).await;
    assert_eq!(upload.rejected_drafts, [(reply.id, InputError::ReplyTooLate)]);
    assert_eq!(upload.accepted_ids.len(), 1);
    assert_eq!(ada.get_profile().list_failed_drafts().unwrap(), [reply]);
}

#[tokio::test(start_paused = true)]
async fn second_recipient_and_anonymous_request_of_a_registered_profile_stand_out() {
    let simulation = create_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let create_for_bob = |note| {
        Draft::new(Recipient::Address { address: get_bob().as_str().into(), is_named: false }, note)
    };
    for (user, draft, needs_extra_mailbox) in [
        (&source, create_draft("first"), false),
        (&source, create_for_bob("second"), true),
        (&source, create_draft("third"), false),
        (&ada, create_for_bob("anonymous"), true),
    ] {
        assert_eq!(queue(user, &draft).needs_extra_mailbox, needs_extra_mailbox, "{}", draft.note);
    }
    for user in [&source, &ada] {
        empty_queue(&simulation, user).await;
        assert_eq!(
            sync_later(&simulation, user).await.differences,
            [SyncDifference::ExtraMailboxes(1)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn mailbox_that_a_recipient_knows_is_replaced_when_its_requests_end() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    let list_mailboxes = || source.get_profile().list_mailboxes().unwrap();
    for is_deleted in [true, false] {
        queue(&source, &create_draft("tip"));
        empty_queue(&simulation, &source).await;
        let (known_mailboxes, entry) =
            (list_mailboxes(), source.get_profile().list_outbox().unwrap().remove(0));
        match is_deleted {
            true => drop(source.get_profile().delete(&entry.get_id()).unwrap()),
            false => simulation.advance_time(32 * DAY_MS),
        }
        let report = run_sync(&source).await;
        assert!(report.freshness == Freshness::Fresh && report.completeness.is_complete());
        assert!(matches!(list_mailboxes()[..], [Mailbox::Random(_)]));
        assert_ne!(list_mailboxes(), known_mailboxes);
    }
    simulation.advance_time(100 * DAY_MS);
    assert!(run_sync(&source).await.completeness.is_complete(), "no reply can have been missed");
    source.store_credential(&simulation.issue_credential(&get_bob()));
    run_sync(&source).await;
    assert_eq!(list_mailboxes(), [Mailbox::Own]);
}

#[tokio::test(start_paused = true)]
async fn replies_that_the_servers_have_deleted_unread_give_a_warning() {
    let simulation = create_simulation();
    let source = User::new(&simulation);
    queue(&source, &create_draft("tip"));
    empty_queue(&simulation, &source).await;
    simulation.advance_time(100 * DAY_MS);
    let warnings = run_sync(&source).await.completeness.warnings;
    assert!(matches!(&warnings[..], [warning] if matches!(warning.mailbox, Mailbox::Random(_))));
}

#[tokio::test(start_paused = true)]
async fn profile_that_has_written_before_its_first_sync_keeps_that_one_mailbox() {
    let simulation = create_simulation();
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let first_id = source.send_saved(&get_ada(), "direct").await.id.unwrap();
    ada.fetch_fresh().await;
    let _ = ada.reply(&first_id, &create_note("first reply")).await.unwrap();
    assert_eq!(list_notes(&run_sync(&source).await), ["first reply"]);
    let second_id = source.send_saved(&get_ada(), "direct again").await.id.unwrap();
    ada.fetch_fresh().await;
    let _ = ada.reply(&second_id, &create_note("second reply")).await.unwrap();
    let options = FetchOptions::default().with_mailbox(Mailbox::Reply(second_id));
    assert_eq!(list_notes(&source.fetch(&options).await.unwrap()), ["second reply"]);
    assert!(matches!(source.get_profile().list_mailboxes().unwrap()[..], [Mailbox::Random(_)]));
}

#[tokio::test(start_paused = true)]
async fn codename_restores_a_request_that_has_named_its_mailbox() {
    let simulation = create_simulation();
    simulation.change_parameters(|parameters| {
        let layout = qcf_protocol::Layout {
            first_period: 2,
            mailbox_bits: 8,
            ..parameters.layouts[0].clone()
        };
        parameters.layouts.push(layout);
    });
    simulation.advance_time(61 * DAY_MS);
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let codename = source.get_codename().await.unwrap();
    queue(&source, &create_draft("tip"));
    empty_queue(&simulation, &source).await;
    let request_id = ada.fetch_fresh().await.messages[0].id;
    let _ = ada.reply(&request_id, &create_note("restored")).await.unwrap();
    let restored = User::new(&simulation);
    restored.restore_requests(&get_ada(), &codename).await.unwrap();
    assert_eq!(list_notes(&restored.fetch_fresh().await), ["restored"]);
}
