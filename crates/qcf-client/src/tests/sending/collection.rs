//! Later calls that finish a send.

use super::*;
use crate::{
    InputError, WatchEvent,
    explanation::{describe_outcome, get_status_name},
};

#[tokio::test(start_paused = true)]
async fn sync_collects_a_receipt_once_it_is_due_and_says_when_that_is() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let due_ms = send_without_waiting(&user).await.receipt_due_ms.unwrap();
    simulation.take_calls();
    let report = user.sync(&FetchOptions::default()).await.unwrap();
    let mailbox_due_ms = report.completeness.mailboxes[0].due_time_ms.unwrap();
    assert_eq!(report.completeness.next_collection_ms, Some(due_ms));
    assert_eq!(report.completeness.get_next_sync_ms(), Some(due_ms.min(mailbox_due_ms)));
    assert_eq!(take_collection_count(&simulation), 0);

    simulation.lock().ledger.time_ms = due_ms;
    let report = user.sync(&FetchOptions::default()).await.unwrap();
    assert!(matches!(user.get_profile().list_outbox().unwrap()[0].status, SendStatus::Saved(_)));
    assert_eq!((report.finished_sends.len(), report.completeness.next_collection_ms), (1, None));
}

/// journal/bugs/fixed/client/clients-13.md
#[tokio::test(start_paused = true)]
async fn lost_acceptance_of_a_long_note_is_collected_after_its_first_slot() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let draft = create_draft(&crate::tests::note_parts::create_long_text(1000));
    simulation.set_mixing_behavior(MixingBehavior::RejectUpload(Rejection::NoQuorum));
    let (options, stop) =
        (SendOptions::default().with_several_records(), sleep(Duration::from_secs(10)));
    assert!(!user.send_with_options(&draft, &options, stop).await.unwrap().is_accepted);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
    assert!(matches!(resolve_status(&user).await, SendStatus::Accepted(_)));
}

#[tokio::test(start_paused = true)]
async fn sync_without_a_quorum_leaves_a_receipt_to_the_outbox() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let _ = send_without_waiting(&user).await;
    simulation.take_calls();
    simulation.set_all(Behavior::NoQuorum);
    let _ = user.sync(&FetchOptions::default()).await;
    assert_eq!(take_collection_count(&simulation), 0);
    assert!(matches!(resolve_status(&user).await, SendStatus::Saved(_)));
}

#[tokio::test(start_paused = true)]
async fn watch_collects_only_the_receipts_that_no_send_waits_for() {
    let simulation = Simulation::new(4);
    let (user, finished_ids) = (User::new(&simulation), Mutex::new(Vec::new()));
    let other_process = user.reopen();
    let watch = other_process.watch(Duration::from_secs(10), |event| {
        if let WatchEvent::SendFinished(entry) = event {
            finished_ids.lock().push(entry.get_id());
        }
    });
    let send_twice = async {
        let _ = user.send_saved(&get_ada(), "awaited").await;
        let id = send_without_waiting(&user).await.id.unwrap();
        simulation.advance_time(10_000);
        id
    };
    let (id, _) = tokio::join!(send_twice, timeout(Duration::from_secs(30), watch));
    assert_eq!((finished_ids.into_inner(), take_collection_count(&simulation)), (vec![id], 2));
}

#[tokio::test(start_paused = true)]
async fn no_request_for_a_manifest_waits_until_another_is_searched_and_stored() {
    const SEND_COUNT: usize = 17;
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    for _ in 0..SEND_COUNT {
        let _ = send_without_waiting(&user).await;
        simulation.advance_time(1000);
    }
    simulation.take_calls();
    simulation.advance_time(60_000);
    let count_requests = || {
        let calls = simulation.lock().calls.clone().into_iter().filter(Call::is_collection);
        HashSet::<_>::from_iter(calls.map(|call| call.operation)).len()
    };
    let count_requests_with_profile_locked = async {
        while count_requests() == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        let (other_process, (sender, receiver)) = (user.reopen(), mpsc::sync_channel(0));
        std::thread::spawn(move || {
            other_process.get_profile().write(|_| Ok(receiver.iter().count()))
        });
        sender.send(()).unwrap();
        for _ in 0..100 {
            advance(Duration::from_millis(10)).await;
        }
        count_requests()
    };
    let (entries, request_count) =
        tokio::join!(user.resolve_outbox(), count_requests_with_profile_locked);
    assert_eq!(request_count, SEND_COUNT);
    assert!(entries.unwrap().iter().all(|entry| matches!(entry.status, SendStatus::Saved(_))));
}

/// journal/bugs/fixed/client/collect-1.md
#[tokio::test(start_paused = true)]
async fn commit_count_of_a_collection_does_not_grow_with_its_receipts() {
    let mut commit_counts = Vec::new();
    for send_count in [1, 20] {
        let simulation = Simulation::new(4);
        let user = User::new(&simulation);
        for _ in 0..send_count {
            let _ = send_without_waiting(&user).await;
        }
        simulation.advance_time(60_000);
        // Bytes 24 to 27 of an SQLite file count its commits.
        let read_commit_count = || {
            let bytes = std::fs::read(user.directory.path().join("profile.db")).unwrap();
            u32::from_be_bytes(bytes[24..28].try_into().unwrap())
        };
        let start_count = read_commit_count();
        let entries = user.resolve_outbox().await.unwrap();
        assert!(entries.iter().all(|entry| matches!(entry.status, SendStatus::Saved(_))));
        commit_counts.push(read_commit_count() - start_count);
    }
    assert_eq!(commit_counts, [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn watch_starts_collections_at_whole_seconds_however_long_the_last_one_took() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let _ = send_without_waiting(&user).await;
    simulation.set_mixing_behavior(MixingBehavior::StallBatches);
    simulation.take_calls();
    let start = Instant::now();
    let _ = timeout(Duration::from_secs(20), user.watch(Duration::from_secs(60), drop)).await;
    let mut calls = simulation.take_calls();
    calls.retain(|call| call.request.is_send());
    calls.dedup_by_key(|call| call.operation);
    let times = Vec::from_iter(calls.iter().map(|call| call.time - start));
    assert!(times.len() > 2 && times.iter().all(|time| time.subsec_millis() == 0), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn sync_reports_a_receipt_although_another_send_outlasts_its_time_budget() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let first = send_without_waiting(&user).await;
    simulation.lock().ledger.time_ms = first.receipt_due_ms.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    assert!(timeout(Duration::from_secs(5), send_without_waiting(&user)).await.is_err());
    let options = FetchOptions::default().with_time_budget(Duration::from_secs(5));
    let finished_sends = user.sync(&options).await.unwrap().finished_sends;
    assert_eq!(Vec::from_iter(finished_sends.iter().map(|it| it.get_id())), [first.id.unwrap()]);
}

#[tokio::test(start_paused = true)]
async fn sync_leaves_the_receipt_of_silent_servers_to_the_next_call() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let start = Instant::now();
    User::new(&simulation).sync(&FetchOptions::default()).await.unwrap();
    let duration_without_receipt = start.elapsed();
    assert!(duration_without_receipt < Duration::from_millis(7500), "{duration_without_receipt:?}");
    let due_ms = send_without_waiting(&user).await.receipt_due_ms.unwrap();
    simulation.lock().ledger.time_ms = due_ms;
    simulation.set_mixing_behavior(MixingBehavior::StallCollection);
    let start = Instant::now();
    assert!(user.sync(&FetchOptions::default()).await.unwrap().finished_sends.is_empty());
    assert!(start.elapsed() <= duration_without_receipt, "{:?}", start.elapsed());
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    assert_eq!(user.sync(&FetchOptions::default()).await.unwrap().finished_sends.len(), 1);
}

/// journal/bugs/fixed/client/third-5.md
#[tokio::test(start_paused = true)]
async fn collection_returns_the_failure_of_a_repeated_upload() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, draft, options) =
        (User::new(&simulation), create_draft("note"), SendOptions::default());
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    let _ = user.send_with_options(&draft, &options, sleep(Duration::from_secs(5))).await.unwrap();
    simulation.take_calls();
    let cause = user.collect_receipts().await.unwrap();
    assert!(simulation.take_calls().iter().any(Call::is_upload));
    let status = user.get_profile().list_outbox().unwrap().remove(0).status;
    assert!(matches!(status, SendStatus::Uploading(..)), "{status:?}");
    assert!(cause.is_some(), "the failed upload was not returned");
}

/// Returns the calls of each sync until the outcome is final, with the size of the profile before it.
async fn observe_syncs(
    cover_counts: (usize, usize),
    behavior: MixingBehavior,
    has_fetch: bool,
) -> (SendStatus, Vec<(u64, Vec<(Duration, usize)>)>) {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, mut observations) = (User::new(&simulation), Vec::new());
    simulation.lock().mixing.cover_counts = cover_counts;
    simulation.set_mixing_behavior(behavior);
    assert!(send_without_waiting(&user).await.is_accepted);
    simulation.advance_time(DAY_MS);
    simulation.lock().bytes_per_s = Some(32_000 / 8);
    // Each sync must add a chunk of 32 parts.
    let entry_count = cover_counts.0 + cover_counts.1;
    let chunk_count = entry_count.div_ceil(32 * qcf_protocol::mixing::MANIFEST_PART_ENTRY_COUNT);
    loop {
        let status = user.get_profile().list_outbox().unwrap().remove(0).status;
        if status.is_final() {
            return (status, observations);
        }
        assert!(observations.len() < chunk_count, "the download is too slow: {observations:?}");
        let size = std::fs::metadata(user.directory.path().join("profile.db")).unwrap().len();
        simulation.take_calls();
        simulation.lock().clear_downlink();
        let start = Instant::now();
        let (client, no_fetch) = (user.reopen(), async { Err(InputError::NoMailbox.into()) });
        match has_fetch {
            true => drop(client.sync(&FetchOptions::default()).await.unwrap()),
            false => drop(
                client
                    .collect_receipts_during(no_fetch, None, &Default::default(), ())
                    .await
                    .unwrap_err(),
            ),
        }
        let get_position = |call: Call| match call.request {
            Request::Read(ReadRequest::Range(it)) => Some((call.time - start, it.start as usize)),
            _ => None,
        };
        observations
            .push((size, simulation.take_calls().into_iter().filter_map(get_position).collect()));
    }
}

/// The manifest has 244 kB, as on a quiet day, and the link 32 kbit/s.
#[tokio::test(start_paused = true)]
async fn syncs_on_a_slow_link_continue_one_download_wherever_it_lists_the_record() {
    const COVER_COUNT: usize = 16_383;
    let (status, _) = observe_syncs((COVER_COUNT, 0), MixingBehavior::Honest, true).await;
    assert!(matches!(status, SendStatus::Saved(_)), "{status:?}");
    // The order in which a fetch and a collection reach the link varies, so the comparisons have no fetch.
    let (status, expected) = observe_syncs((0, COVER_COUNT), MixingBehavior::Honest, false).await;
    assert!(matches!(status, SendStatus::Saved(_)) && expected.len() > 2, "{expected:?}");
    let (status, observed) = observe_syncs((COVER_COUNT, 0), MixingBehavior::Honest, false).await;
    assert!(matches!(status, SendStatus::Saved(proof) if proof.is_transferable()));
    assert_eq!(observed, expected);
    let (status, observed) =
        observe_syncs((COVER_COUNT, 1), MixingBehavior::AbandonBatch, false).await;
    assert_eq!((status, observed), (SendStatus::Refused, expected));
}

#[tokio::test(start_paused = true)]
async fn syncs_ask_for_a_late_manifest_until_its_period_is_deleted() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let _ = send_without_waiting(&user).await;
    simulation.set_mixing_behavior(MixingBehavior::StallBatches);
    simulation.advance_time(DAY_MS);
    for _ in 0..5 {
        let report = user.sync(&FetchOptions::default()).await.unwrap();
        assert!(report.completeness.next_collection_ms.is_some());
    }
    assert_eq!(take_collection_count(&simulation), 5);
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    simulation.advance_time(3 * PERIOD_MS);
    assert_eq!(resolve_status(&user).await, SendStatus::AcceptedWithoutReceipt);
    let report = user.sync(&FetchOptions::default()).await.unwrap();
    assert_eq!(report.completeness.next_collection_ms, None);
}

#[tokio::test(start_paused = true)]
async fn sync_schedules_a_late_manifest_after_a_sixteenth_of_its_delay_within_72_s_and_an_hour() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let _ = send_without_waiting(&user).await;
    simulation.set_mixing_behavior(MixingBehavior::StallBatches);
    let status = user.get_profile().list_outbox().unwrap().remove(0).status;
    // The latest time of a first request is 13% of a slot after its end.
    let due_ms = status.get_pending_receipt().unwrap().get_slot_range_ms().end + 156_000;
    for (delay_s, expected_interval_s) in [(0, 72), (1600, 100), (16_000, 1000), (160_000, 3600)] {
        simulation.lock().ledger.time_ms = due_ms + delay_s * 1000;
        simulation.take_calls();
        let completeness = user.sync(&FetchOptions::default()).await.unwrap().completeness;
        let next_ms = completeness.next_collection_ms.unwrap();
        let interval_s = (next_ms - completeness.latest_time_ms.unwrap()) / 1000;
        assert_eq!((interval_s, take_collection_count(&simulation)), (expected_interval_s, 1));
        assert!(completeness.get_next_sync_ms().unwrap() <= next_ms);
    }
}

#[tokio::test(start_paused = true)]
async fn sends_of_one_batch_share_one_download() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    for _ in 0..3 {
        let _ = send_without_waiting(&user).await;
    }
    simulation.advance_time(DAY_MS);
    let entries = user.resolve_outbox().await.unwrap();
    assert!(entries.iter().all(|entry| matches!(entry.status, SendStatus::Saved(_))));
    assert_eq!(take_collection_count(&simulation), 1);
}

#[tokio::test(start_paused = true)]
async fn accepted_send_that_shares_its_fingerprint_is_never_called_unknown() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let report = send_into(&simulation, &user, MixingBehavior::RepeatFingerprint).await;
    assert!(describe_outcome(&report, &simulation.initial_network).contains("you are done"));
    assert_eq!(get_status_name(&resolve_status(&user).await, None), "Accepted");
    assert!(user.get_profile().list_unconfirmed_requests().unwrap().is_empty());
    assert!(!names_a_mailbox(&simulation));
}

/// A relay withholds the acceptance, and forges the fingerprints of one mailbox in a later batch. A sender
/// who then stopped asking would show that she has written to that mailbox.
#[tokio::test(start_paused = true)]
async fn forged_fingerprint_in_a_later_batch_changes_neither_the_requests_nor_the_outcome() {
    let overload = MixingBehavior::RejectUpload(qcf_protocol::Rejection::Overloaded);
    for behavior in [overload, MixingBehavior::ForgeFingerprint] {
        let simulation = Simulation::new(4);
        let user = User::new(&simulation);
        simulation.set_mixing_behavior(behavior);
        let _ = send_without_waiting(&user).await;
        simulation.advance_time(60_000);
        for _ in 0..2 {
            simulation.take_calls();
            let status = resolve_status(&user).await;
            assert!(matches!(status, SendStatus::Uploading(..)), "{behavior:?}: {status:?}");
            assert_eq!(take_uploads(&simulation).len(), 1, "{behavior:?}");
        }
        simulation.advance_time(qcf_protocol::mixing::WORK_LIFETIME_MS);
        let SendStatus::Saved(proof) = resolve_status(&user).await else {
            panic!("{behavior:?}: the send has no receipt")
        };
        assert_eq!(proof.position, 0, "{behavior:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unsalted_fingerprint_in_a_busy_mailbox_proves_nothing_without_an_acceptance() {
    let overload = MixingBehavior::RejectUpload(qcf_protocol::Rejection::Overloaded);
    for (behavior, is_unsalted, cover_count, is_saved) in [
        (overload, true, 1000, false),
        (overload, true, 10, true),
        (overload, false, 1000, true),
        (MixingBehavior::Honest, true, 1000, true),
    ] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let user = User::new(&simulation);
        simulation.set_mixing_behavior(behavior);
        let _ = send_without_waiting(&user).await;
        let mailbox = user.get_profile().list_outbox().unwrap()[0].submission.log.mailbox;
        {
            let mixing = &mut simulation.lock().mixing;
            (mixing.cover_counts.0, mixing.cover_mailbox) = (cover_count, mailbox);
            mixing.has_unsalted_manifests = is_unsalted;
        }
        simulation.advance_time(2 * qcf_protocol::mixing::WORK_LIFETIME_MS);
        match resolve_status(&user).await {
            SendStatus::Saved(_) if is_saved => {}
            SendStatus::Unresolvable if !is_saved => {}
            status => panic!("{behavior:?}, {is_unsalted}, {cover_count}: {status:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn relay_that_withholds_the_epoch_of_a_receipt_only_delays_it() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let due_ms = send_without_waiting(&user).await.receipt_due_ms.unwrap();
    simulation.lock().is_relay_withholding_transitions = true;
    simulation.change_parameters(|_| {});
    simulation.lock().ledger.time_ms = due_ms;
    assert!(matches!(resolve_status(&user).await, SendStatus::Accepted(_)));
    simulation.lock().is_relay_withholding_transitions = false;
    assert!(matches!(resolve_status(&user).await, SendStatus::Saved(_)));
}
