//! The upload of a sync beside servers that refuse it and watchers that delay it.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{
    Rejection,
    mixing::{MixingRequest, PaddedUpload, WORK_LIFETIME_MS},
};
use tokio::time::{Instant, sleep};

use super::{
    commit_timing::{Committer, start_commit, wait_until},
    queue::{
        SLOT_MS, SYNC_INTERVAL_MS, create_costly_simulation, create_simulation, empty_queue, queue,
        record_sync, run_sync, sync_later,
    },
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, Call, Simulation},
    user::{DAY_MS, User, create_draft, get_ada, list_notes},
};
use crate::{
    FetchOptions, QueueDelay, SyncUpload, core::simulate_device_sleep, send::CommitDuration,
};

/// Returns a profile without a note and one with a queued note. Both have synced before.
async fn create_reader_and_source(simulation: &Arc<Simulation>) -> [User; 2] {
    let users = [User::new(simulation), User::new(simulation)];
    for user in &users {
        run_sync(user).await;
    }
    queue(&users[1], &create_draft("once"));
    users
}

/// Returns the last one.
pub(super) fn find_upload(calls: &[Call]) -> &PaddedUpload {
    let upload = calls.iter().rev().find_map(|call| match call.get_mixing_request()? {
        MixingRequest::Upload(upload) => Some(upload),
        _ => None,
    });
    upload.expect("the sync has made no upload")
}

/// journal/bugs/fixed/client/liarsync-1.md
#[tokio::test(start_paused = true)]
async fn no_answer_changes_the_calls_of_a_sync_or_its_end() {
    let mut observations = Vec::new();
    for (behavior, mixing_behavior) in [
        (Behavior::Honest, MixingBehavior::Honest),
        (Behavior::DropNote, MixingBehavior::Honest),
        (Behavior::WithholdUpload, MixingBehavior::Honest),
        (Behavior::Honest, MixingBehavior::RejectUpload(Rejection::Overloaded)),
    ] {
        let simulation = create_simulation();
        let ada = User::register(&simulation, &get_ada());
        let users = create_reader_and_source(&simulation).await;
        simulation.set_all(behavior);
        simulation.set_mixing_behavior(mixing_behavior);
        for user in &users {
            let start = Instant::now();
            let ((calls, _), _) = record_sync(&simulation, user).await;
            observations.push((calls, start.elapsed()));
            assert_eq!(
                observations.last(),
                observations.first(),
                "{behavior:?}, {mixing_behavior:?}"
            );
        }
        simulation.set_all(Behavior::Honest);
        simulation.set_mixing_behavior(MixingBehavior::Honest);
        empty_queue(&simulation, &users[1]).await;
        assert_eq!(list_notes(&ada.fetch_fresh().await), ["once"]);
    }
}

/// An expected failure: see journal/bugs/open/client/liarsync-2.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the next sync shows the note")]
async fn server_that_drops_only_notes_changes_no_later_sync() {
    let simulation = create_simulation();
    let mut observations = Vec::new();
    for user in &create_reader_and_source(&simulation).await {
        simulation.set_all(Behavior::DropNote);
        run_sync(user).await;
        simulation.set_all(Behavior::Honest);
        sync_later(&simulation, user).await;
        observations.push(simulation.take_calls().iter().any(Call::is_collection));
    }
    assert_eq!(observations[0], observations[1], "the next sync shows the note");
}

/// journal/decisions/scheduled-upload.md has the counts.
#[tokio::test(start_paused = true)]
async fn queued_note_leaves_within_a_few_syncs_beside_13_faulty_servers_of_40() {
    const NOTE_COUNT: usize = 30;
    // A lost upload costs two syncs, so the expected mean is 1 + 2 * 13 / 27.
    for (behavior, max_mean) in
        [(Behavior::Silent, 1.0), (Behavior::WithholdUpload, 3.0), (Behavior::DropNote, 3.0)]
    {
        let simulation = Simulation::with_slots(40, (SLOT_MS / 1000) as u32);
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        run_sync(&source).await;
        (0..13).for_each(|server| simulation.set_behavior(server, behavior));
        let notes = Vec::from_iter((0..NOTE_COUNT).map(|index| format!("note {index}")));
        let mut sync_counts = Vec::new();
        for note in &notes {
            queue(&source, &create_draft(note));
            let mut sync_count = 1;
            while sync_later(&simulation, &source).await.queued_count > 0 {
                sync_count += 1;
                assert!(sync_count < 20, "{behavior:?}: {note} does not leave");
            }
            sync_counts.push(sync_count);
        }
        let mean = sync_counts.iter().sum::<usize>() as f64 / NOTE_COUNT as f64;
        assert!(mean <= max_mean, "{behavior:?}: {sync_counts:?}");
        println!("{behavior:?}: a mean of {mean:.2} syncs, {sync_counts:?}");
        simulation.advance_time(SYNC_INTERVAL_MS);
        assert_eq!(list_notes(&ada.fetch_fresh().await), notes);
    }
}

/// Other senders use the current slot until 24 s before its end. See journal/bugs/fixed/server/liar-101.md.
#[tokio::test(start_paused = true)]
async fn slow_link_does_not_move_an_upload_to_a_slot_that_nobody_else_uses() {
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    let slot = {
        let ledger = &mut simulation.lock().ledger;
        let number = ledger.network.get_open_slots(ledger.time_ms).start + 1;
        ledger.time_ms = ledger.network.get_mixing_slot(number).unwrap().end_ms - 40_000;
        number
    };
    simulation.lock().link_delay = Duration::from_millis(1500);
    simulation.take_calls();
    assert_eq!(run_sync(&source).await.upload.unwrap().accepted_ids.len(), 1);
    let calls = simulation.take_calls();
    assert_eq!(find_upload(&calls).submission.as_ref().unwrap().envelopes[0].slot, slot);
}

/// journal/bugs/fixed/client/liar-103.md
#[tokio::test(start_paused = true)]
async fn sync_that_sleeps_beyond_its_slot_does_not_blame_the_storage() {
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    let suspend = async {
        while source.get_profile().list_outbox().unwrap().is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        simulate_device_sleep(Duration::from_millis(2 * SLOT_MS));
        simulation.advance_time(2 * SLOT_MS);
    };
    let (report, ()) = tokio::join!(run_sync(&source), suspend);
    assert_eq!(report.upload.unwrap().delay, Some(QueueDelay::Network));
    assert_eq!(source.get_profile().list_queued_drafts().unwrap().len(), 1);
}

async fn lose_upload(simulation: &Simulation, user: &User) {
    simulation.set_all(Behavior::WithholdUpload);
    run_sync(user).await;
    simulation.set_all(Behavior::Honest);
}

/// journal/bugs/fixed/client/clients-11.md
#[tokio::test(start_paused = true)]
async fn rare_sync_with_a_budget_of_10_s_resolves_a_lost_upload_on_a_long_route() {
    let simulation = create_simulation();
    // The default, whose work window would take the whole budget.
    simulation.change_parameters(|parameters| parameters.record_difficulty = 32_768);
    simulation.advance_time(DAY_MS);
    let user = User::new(&simulation);
    lose_upload(&simulation, &user).await;
    simulation.lock().link_delay = Duration::from_millis(400);
    for is_resolving in [true, false] {
        simulation.advance_time(2 * WORK_LIFETIME_MS);
        simulation.take_calls();
        user.sync(&FetchOptions::default().with_time_budget(Duration::from_secs(10)))
            .await
            .unwrap();
        assert_eq!(simulation.take_calls().iter().any(Call::is_collection), is_resolving);
    }
}

/// journal/bugs/fixed/client/sync-8.md
#[tokio::test(start_paused = true)]
async fn sync_that_resolves_an_upload_ends_one_timeout_after_losing_every_server() {
    let simulation = create_simulation();
    let user = User::new(&simulation);
    lose_upload(&simulation, &user).await;
    simulation.take_calls();
    let stop_servers = async {
        sleep(Duration::from_millis(700)).await;
        simulation.set_all(Behavior::Silent);
        Instant::now()
    };
    let (_, stop_time) = tokio::join!(sync_later(&simulation, &user), stop_servers);
    assert!(simulation.take_calls().iter().any(Call::is_collection));
    // The download starts at the next step.
    let limit = user.get_core().get_timing().timeout + Duration::from_millis(250);
    assert!(stop_time.elapsed() <= limit, "{:?}", stop_time.elapsed());
}

/// Syncs while another commit delays the one before the upload by `delay`.
async fn sync_with_late_commit(
    simulation: &Simulation,
    user: &User,
    delay: Duration,
) -> SyncUpload {
    let delay_commit = async {
        // The read has committed, and the work window is about to end.
        sleep(Duration::from_millis(1240)).await;
        let (_commit, end) = (
            start_commit(user.get_profile(), Committer::ThisProcess).await,
            Instant::now() + delay,
        );
        assert!(wait_until(Duration::from_secs(60), || Instant::now() >= end).await);
    };
    tokio::join!(sync_later(simulation, user), delay_commit).0
}

#[tokio::test(start_paused = true)]
async fn padding_in_place_of_a_late_commit_is_resolved_like_any_lost_upload() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    let [_, source] = create_reader_and_source(&simulation).await;
    simulation.set_all(Behavior::WithholdUpload);
    simulation.take_calls();
    sync_with_late_commit(&simulation, &source, Duration::from_secs(3)).await;
    assert_eq!(find_upload(&simulation.take_calls()).submission, None);
    simulation.set_all(Behavior::Honest);
    sync_later(&simulation, &source).await;
    assert!(simulation.take_calls().iter().any(Call::is_collection));
    empty_queue(&simulation, &source).await;
    assert_eq!(list_notes(&ada.fetch_fresh().await), ["once"]);
}

/// journal/bugs/fixed/client/slowcommit-1.md
#[tokio::test(start_paused = true)]
async fn device_whose_commits_take_3_s_sends_once_a_sync_has_measured_that() {
    const COMMIT_MS: u64 = 3000;
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    for (duration_ms, expected_delay) in [(0, Some(QueueDelay::Storage)), (COMMIT_MS, None)] {
        source.get_profile().write(|it| it.put(&CommitDuration(duration_ms))).unwrap();
        let upload = sync_with_late_commit(&simulation, &source, Duration::from_millis(COMMIT_MS));
        assert_eq!(upload.await.delay, expected_delay);
    }
}

/// journal/bugs/fixed/client/speed-303.md
#[tokio::test(start_paused = true)]
async fn slow_disk_does_not_shorten_the_hold_of_an_upload() {
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    simulation.lock().link_delay = Duration::from_millis(400);
    let mut holds_ms = Vec::new();
    for duration_ms in [0, 2000, 5000] {
        source.get_profile().write(|it| it.put(&CommitDuration(duration_ms))).unwrap();
        sync_later(&simulation, &source).await;
        holds_ms.push(find_upload(&simulation.take_calls()).hold_ms);
    }
    assert_eq!(holds_ms, [holds_ms[0]; 3]);
}

/// journal/bugs/fixed/server/refuse-1.md
#[tokio::test(start_paused = true)]
async fn note_stays_queued_while_the_backlog_is_full_and_needs_no_manifest() {
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    simulation.lock().mixing.first_full_slot = Some(0);
    assert_eq!(run_sync(&source).await.upload.unwrap().delay, Some(QueueDelay::NoSlot));
    assert_eq!(find_upload(&simulation.take_calls()).submission, None);
    simulation.lock().mixing.first_full_slot = None;
    assert_eq!(sync_later(&simulation, &source).await.accepted_ids.len(), 1);
    assert!(!simulation.take_calls().iter().any(Call::is_collection));
}

/// A server would refuse the repeat of a note, and confirm that of padding. See
/// journal/bugs/fixed/client/queue-204.md.
#[tokio::test(start_paused = true)]
async fn lost_upload_is_not_repeated_while_a_later_slot_is_full_or_its_key_is_abandoned() {
    for (user_index, is_abandoned) in [(0, false), (1, false), (0, true), (1, true)] {
        let simulation = create_simulation();
        let user = &create_reader_and_source(&simulation).await[user_index];
        lose_upload(&simulation, user).await;
        let slot = find_upload(&simulation.take_calls()).slots.start;
        match is_abandoned {
            true => simulation.abandon_key(),
            false => simulation.lock().mixing.first_full_slot = Some(slot + 1),
        }
        run_sync(user).await;
        assert_eq!(find_upload(&simulation.take_calls()).submission, None);
        sync_later(&simulation, user).await;
        assert!(simulation.take_calls().iter().any(Call::is_collection));
    }
}

/// journal/bugs/fixed/client/sync-201.md
#[tokio::test(start_paused = true)]
async fn budget_of_10_s_leaves_time_for_the_work_on_a_long_route() {
    let simulation = create_costly_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    simulation.lock().link_delay = Duration::from_millis(600);
    let options = FetchOptions::default().with_time_budget(Duration::from_secs(10));
    for expected_delay in [Some(QueueDelay::Work), None] {
        simulation.advance_time(SYNC_INTERVAL_MS);
        let start = Instant::now();
        assert_eq!(source.sync(&options).await.unwrap().upload.unwrap().delay, expected_delay);
        // The work takes no virtual time.
        assert!(start.elapsed() <= Duration::from_millis(9500), "{:?}", start.elapsed());
    }
}

/// journal/bugs/fixed/client/sync-202.md
#[tokio::test(start_paused = true)]
async fn upload_arrives_before_its_release_at_a_round_trip_of_6_s() {
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    simulation.lock().link_delay = Duration::from_secs(6);
    assert_eq!(run_sync(&source).await.upload.unwrap().accepted_ids.len(), 1);
}

/// journal/bugs/fixed/client/sync-203.md
#[tokio::test(start_paused = true)]
async fn budget_of_25_s_does_not_shorten_the_way_of_an_upload() {
    let simulation = create_simulation();
    let [_, source] = create_reader_and_source(&simulation).await;
    simulation.lock().link_delay = Duration::from_millis(2600);
    let options = FetchOptions::default().with_time_budget(Duration::from_secs(25));
    assert_eq!(source.sync(&options).await.unwrap().upload.unwrap().accepted_ids.len(), 1);
}
