//! Fetches that a small disk or a short time budget cuts into parts.

use std::{fs, ops::Range, sync::Arc, time::Duration};

use qcf_protocol::{LogId, ReadRequest, Request};
use tokio::time::{sleep, timeout};

use super::{
    simulation::{Call, Simulation},
    user::{DAY_MS, User, block_decryption, create_note, get_ada, list_notes},
};
use crate::{
    Client, FetchOptions, FetchReport, Freshness, Mailbox, MailboxState, read::Subscription,
};

const DISK_SIZE: u64 = 3 << 20;
/// 5.2 MB.
const RECORD_COUNT: u64 = 16_000;

/// Returns a mailbox that is larger than the disk, and whose last record is a request.
async fn create_large_mailbox() -> Arc<Simulation> {
    let simulation = Simulation::new(4);
    simulation.add_invalid_records(simulation.get_log(&get_ada()), RECORD_COUNT as usize - 1);
    let _ = User::new(&simulation).send_saved(&get_ada(), "last").await;
    simulation
}

fn get_file_size(user: &User) -> u64 {
    fs::metadata(user.directory.path().join("profile.db")).unwrap().len()
}

fn open_on_small_disk(user: &User) -> Client {
    let client = user.reopen().with_thread_count(1);
    client.get_profile().limit_file_size(DISK_SIZE);
    client
}

async fn fetch_positions(client: &Client, options: &FetchOptions) -> Range<u64> {
    client.fetch(options).await.unwrap().logs[0].positions.clone()
}

/// Runs a fetch whose decryption never advances, and cancels it after its download.
pub async fn download_without_decryption(client: &Client, options: &FetchOptions) {
    let client = client.clone().with_thread_count(1);
    let _blocker = block_decryption(&client);
    let wait_for_download = async {
        let list_mailboxes = || client.get_profile().get_completeness().unwrap().mailboxes;
        while list_mailboxes().iter().any(|status| status.state == MailboxState::Due) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        result = client.fetch(options) => panic!("{result:?}"),
        result = timeout(Duration::from_secs(120), wait_for_download) => result.unwrap(),
    }
    // The blocked batch must not commit once it is released.
    client.get_profile().kill_after_writes(0);
}

#[tokio::test(start_paused = true)]
async fn mailbox_larger_than_the_disk_is_read_in_parts() {
    let simulation = create_large_mailbox().await;
    for options in
        [FetchOptions::default(), FetchOptions::default().with_time_budget(Duration::from_secs(30))]
    {
        let reporter = User::register(&simulation, &get_ada());
        let (client, mut position) = (open_on_small_disk(&reporter), 0);
        let report: FetchReport = loop {
            let report = client.fetch(&options).await.unwrap();
            let Range { start, end } = report.logs[0].positions;
            assert!(start == position && end > start && end - start < 2000, "{start}..{end}");
            position = end;
            if report.freshness == Freshness::Fresh {
                break report;
            }
        };
        assert_eq!((position, list_notes(&report)), (RECORD_COUNT, vec!["last"]));
    }
}

#[tokio::test(start_paused = true)]
async fn archive_that_needs_no_read_takes_no_share_of_the_window() {
    let simulation = Simulation::new(4);
    let (reporter, credential) = (User::new(&simulation), simulation.issue_credential(&get_ada()));
    let (profile, network) = (reporter.get_profile(), &simulation.initial_network);
    profile.store_registration(network, &credential, Some("phone")).unwrap();
    assert_eq!(reporter.fetch_fresh().await.reads.len(), 2);
    simulation.add_invalid_records(simulation.get_log(&get_ada()), 2000);
    let client = open_on_small_disk(&reporter);
    assert_eq!(fetch_positions(&client, &FetchOptions::default()).await, 0..1536);
}

#[tokio::test(start_paused = true)]
async fn disk_that_holds_less_than_it_reports_does_not_end_the_fetch() {
    let simulation = create_large_mailbox().await;
    let reporter = User::register(&simulation, &get_ada());
    let profile = reporter.get_profile().clone();
    // The limit comes after the allowance is set, and is below one batch of pages.
    let options = FetchOptions::default().with_progress(move |_| profile.limit_file_size(200_000));
    let report = reporter.fetch(&options).await.unwrap();
    assert_eq!((report.freshness, list_notes(&report)), (Freshness::Fresh, vec!["last"]));
}

/// Runs in real time, because virtual time stops while a blocking task runs.
#[tokio::test]
async fn next_download_is_the_same_however_far_decryption_came() {
    let simulation = create_large_mailbox().await;
    // 1,000 records are assured in this time, and a window holds 1,598.
    let budgeted = FetchOptions::default().with_time_budget(Duration::from_secs(15));
    for (options, expected) in [(FetchOptions::default(), 1536..3072), (budgeted, 1536..2560)] {
        let [fast, slow] = [(); 2].map(|()| User::register(&simulation, &get_ada()));
        fetch_positions(&open_on_small_disk(&fast), &options).await;
        download_without_decryption(&open_on_small_disk(&slow), &options).await;
        assert_eq!(slow.get_profile().get_completeness().unwrap().untried_record_count, 1536);
        for user in [fast, slow] {
            assert_eq!(fetch_positions(&open_on_small_disk(&user), &options).await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn window_is_the_same_however_many_messages_are_stored() {
    let simulation = Simulation::new(4);
    let [holder, neighbor] = [(); 2].map(|()| User::register(&simulation, &get_ada()));
    let note = create_note(&"x".repeat(256));
    for _ in 0..400 {
        simulation
            .save_record(&simulation.create_record(|it| it.create_request(&get_ada(), &note).0));
    }
    holder.fetch_fresh().await;
    let ids = Vec::from_iter(neighbor.fetch_fresh().await.messages.iter().map(|it| it.id));
    neighbor.get_profile().delete_all(&ids).unwrap();
    simulation.add_invalid_records(simulation.get_log(&get_ada()), 4000);
    let mut ranges = Vec::new();
    for user in [holder, neighbor] {
        user.get_profile().limit_file_size((2 << 20) + 150_000);
        ranges.push(fetch_positions(&user, &FetchOptions::default()).await);
    }
    assert_eq!(ranges[0], ranges[1]);
}

/// A known issue: a full page queue takes no more pages, so after two killed fetches the third shows
/// whether decryption had kept up. Runs in real time.
#[tokio::test]
#[should_panic(expected = "the download depends on decryption")]
async fn download_after_repeated_kills_is_the_same_however_far_decryption_came() {
    let (simulation, options) = (create_large_mailbox().await, FetchOptions::default());
    let [fast, slow] = [(); 2].map(|()| User::register(&simulation, &get_ada()));
    for _ in 0..2 {
        fetch_positions(&open_on_small_disk(&fast), &options).await;
        let subscription = slow.get_profile().read(|it| it.get::<Subscription>(&Mailbox::Own));
        let subscription = Subscription { is_unfinished: false, ..subscription.unwrap().unwrap() };
        slow.get_profile().write(|transaction| transaction.put(&subscription)).unwrap();
        download_without_decryption(&open_on_small_disk(&slow), &options).await;
    }
    let expected = fetch_positions(&open_on_small_disk(&fast), &options).await;
    let positions = fetch_positions(&open_on_small_disk(&slow), &options).await;
    assert_eq!(positions, expected, "the download depends on decryption");
}

#[tokio::test]
async fn file_shrinks_once_its_page_queue_is_decrypted() {
    let simulation = create_large_mailbox().await;
    let reporter = User::register(&simulation, &get_ada());
    download_without_decryption(&reporter.reopen(), &FetchOptions::default()).await;
    let completeness = reporter.get_profile().get_completeness().unwrap();
    assert_eq!(completeness.untried_record_count, RECORD_COUNT);
    assert!(!completeness.is_complete() && get_file_size(&reporter) > 5_000_000);

    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["last"]);
    assert!(get_file_size(&reporter) < 100_000, "{} bytes", get_file_size(&reporter));
}

#[tokio::test]
async fn key_of_a_finished_request_stays_until_the_page_queue_is_empty() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let id = source.send_saved(&get_ada(), "hello").await.id.unwrap();
    reporter.fetch_fresh().await;
    for mailbox in 0..2 {
        simulation.add_invalid_records(LogId { period: 0, mailbox }, 2000);
    }
    let _ = reporter.reply(&id, &create_note("answer")).await.unwrap();
    simulation.advance_time(32 * DAY_MS);
    download_without_decryption(&source.reopen(), &FetchOptions::default()).await;

    let options = FetchOptions::default().with_time_budget(Duration::ZERO);
    let report = source.reopen().with_thread_count(1).fetch(&options).await.unwrap();
    assert_eq!((report.freshness, report.messages.len()), (Freshness::Stale, 0));
    assert!(report.completeness.mailboxes.is_empty() && !report.completeness.is_complete());
    assert_eq!(list_notes(&source.fetch_fresh().await), ["answer"]);
}

#[tokio::test(start_paused = true)]
async fn reply_mailbox_starts_at_its_day_in_one_stream_and_names_that_day_once() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    for mailbox in 0..2 {
        simulation.add_invalid_records(LogId { period: 0, mailbox }, 20_000);
    }
    simulation.advance_time(2 * DAY_MS);
    let id = source.send_saved(&get_ada(), "hello").await.id.unwrap();
    reporter.fetch_fresh().await;
    let _ = reporter.reply(&id, &create_note("answer")).await.unwrap();

    for (expected_start, expected_notes, has_time) in
        [(19_968, vec!["answer"], true), (20_001, vec![], false)]
    {
        simulation.take_calls();
        let report = source.fetch_fresh().await;
        // The request itself may share the reply's mailbox.
        assert!((expected_start..=expected_start + 1).contains(&report.logs[0].positions.start));
        assert_eq!(list_notes(&report), expected_notes);
        let calls = simulation.take_calls();
        let [Call { request: Request::Read(ReadRequest::Mailbox(request)), .. }] = &calls[..]
        else {
            panic!("expected one stream, not {calls:?}");
        };
        assert_eq!(request.origin.time_ms.is_some(), has_time);
    }
}
