//! Which mailboxes a fetch and a sync read, and when.

mod deferral;

use std::{collections::HashSet, time::Duration};

use qcf_protocol::LogId;
use tokio::time::{Instant, sleep};

use super::{
    pair::Pair,
    simulation::Behavior,
    user::{DAY_MS, PERIOD_MS, User, get_ada, get_bob, list_notes},
};
use crate::{Error, FetchOptions, FetchReport, Freshness, InputError, Mailbox, MailboxState};

const HOUR_MS: u64 = DAY_MS / 24;

fn list_read_mailboxes(report: &FetchReport) -> Vec<Mailbox> {
    report.reads.iter().map(|read| read.mailbox).collect()
}

async fn sync_fresh(user: &User) -> FetchReport {
    let report = user.sync(&FetchOptions::default()).await.unwrap();
    assert_eq!(report.freshness, Freshness::Fresh);
    report
}

#[tokio::test(start_paused = true)]
async fn reporter_with_an_open_request_loses_nothing_by_fetching_every_30_days() {
    let pair = Pair::new();
    pair.advance_to(0, 29 * DAY_MS);
    for _ in 0..4 {
        pair.send_requests(1).await;
        pair.send_to_ada("tip").await;
        let takeover = pair.simulation.issue_credential(&get_ada());
        pair.simulation.post_notice(&get_ada(), &takeover);
        pair.simulation.advance_time(PERIOD_MS);
        let report = pair.ada.fetch_fresh().await;
        assert_eq!(list_notes(&report), ["tip", ""]);
        assert!(report.messages[1].is_foreign_registration() && report.completeness.is_complete());
        assert!(report.completeness.get_deadline_ms() >= Some(report.time_ms + PERIOD_MS));
    }
}

#[tokio::test(start_paused = true)]
async fn one_fetch_reads_20_reply_mailboxes_on_their_own_connections_at_different_times() {
    let pair = Pair::new();
    for id in pair.send_requests(20).await {
        pair.send_reply(&id, "answer").await;
    }
    pair.simulation.take_calls();
    let start = Instant::now();
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["answer"; 20]);

    let (mut calls, mut operations) = (pair.simulation.take_calls(), HashSet::new());
    calls.retain(|call| operations.insert(call.operation));
    let delays: Vec<_> = calls.iter().map(|call| (call.time - start).as_secs_f64()).collect();
    assert_eq!((delays.len(), delays[0]), (21, 0.0));
    assert!(delays[1] > 0.0 && delays[1] < 1.0 && (2.0..=3.0).contains(&delays[20]), "{delays:?}");
}

#[tokio::test(start_paused = true)]
async fn least_recently_checked_reply_mailbox_is_read_first() {
    let pair = Pair::new();
    let mailboxes: Vec<_> = pair.send_requests(3).await.into_iter().map(Mailbox::Reply).collect();
    for index in [1, 0] {
        pair.ada.fetch(&FetchOptions::default().with_mailbox(mailboxes[index])).await.unwrap();
    }
    let expected = [Mailbox::Own, mailboxes[2], mailboxes[1], mailboxes[0]];
    assert_eq!(list_read_mailboxes(&pair.ada.fetch_fresh().await), expected);
}

#[tokio::test(start_paused = true)]
async fn earlier_check_does_not_make_a_fetch_fresh() {
    let pair = Pair::new();
    pair.send_requests(6).await;
    pair.ada.fetch_fresh().await;
    let disconnect = async {
        sleep(Duration::from_secs(1)).await;
        pair.simulation.set_all(Behavior::Offline);
    };
    let (report, ()) = tokio::join!(pair.ada.fetch_all(), disconnect);
    assert_eq!(report.freshness, Freshness::Stale);
    assert!(report.reads[0].failure.is_none() && report.reads[6].failure.is_some());

    pair.simulation.set_all(Behavior::Honest);
    let options = FetchOptions::default().with_time_budget(Duration::ZERO);
    assert!(sync_fresh(&pair.ada).await.completeness.is_complete());
    assert_eq!(pair.ada.fetch(&options).await.unwrap().freshness, Freshness::Stale);
}

#[tokio::test(start_paused = true)]
async fn unreachable_network_costs_one_timeout_for_any_number_of_mailboxes() {
    let pair = Pair::new();
    pair.send_requests(40).await;
    pair.simulation.set_all(Behavior::Silent);
    let start = Instant::now();
    assert!(matches!(pair.ada.fetch(&FetchOptions::default()).await, Err(Error::Timeout(_))));
    assert!(start.elapsed() < Duration::from_secs(24), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn flood_of_the_own_mailbox_leaves_room_for_replies() {
    let pair = Pair::new();
    let ids = pair.send_requests(16).await;
    pair.ada.fetch_fresh().await;
    let own_log = pair.simulation.get_log(&get_ada());
    let other_log = LogId { mailbox: 1 - own_log.mailbox, ..own_log };
    pair.simulation.add_invalid_records(own_log, 60_000);
    pair.simulation.add_invalid_records(other_log, 300);
    for id in &ids {
        pair.send_reply(id, "answer").await;
    }
    // A window holds 51,150 records.
    pair.ada.get_profile().limit_file_size(80 << 20);
    let report = pair.ada.fetch_all().await;
    let own_count = report.logs[0].positions.end - report.logs[0].positions.start;
    assert!((40_000..45_000).contains(&own_count), "{own_count}");
    assert!(report.freshness == Freshness::Stale && !report.messages.is_empty());
}

#[tokio::test(start_paused = true)]
async fn sync_reads_the_own_mailbox_each_time_and_a_reply_mailbox_when_it_is_due() {
    let pair = Pair::new();
    let id = pair.send_requests(1).await[0];
    let mut completeness = sync_fresh(&pair.ada).await.completeness;
    pair.send_reply(&id, "answer").await;
    let mut reply_read_count = 0;
    for _ in 0..96 {
        pair.simulation.advance_time(HOUR_MS / 2);
        let report = sync_fresh(&pair.ada).await;
        let is_due = completeness.mailboxes[1].due_time_ms <= Some(report.time_ms);
        let expected = &[Mailbox::Own, Mailbox::Reply(id)][..1 + usize::from(is_due)];
        assert_eq!(list_read_mailboxes(&report), expected);
        reply_read_count += usize::from(is_due);
        completeness = report.completeness;
        assert!(
            completeness.is_complete() && completeness.get_next_sync_ms() > Some(report.time_ms)
        );
    }
    assert!((4..24).contains(&reply_read_count), "{reply_read_count} reads in 2 days");
    assert_eq!(pair.ada.get_profile().count_messages().unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn sync_of_an_unregistered_source_learns_the_time_from_the_servers() {
    let pair = Pair::new();
    let source = User::new(&pair.simulation);
    let result = source.fetch(&FetchOptions::default()).await;
    assert!(matches!(result, Err(Error::Input(InputError::NoMailbox))));
    assert_eq!(sync_fresh(&source).await.reads.len(), 1);
    // The first recipient takes the random mailbox, so the second gets one that is read when it is due.
    let _ = source.send_saved(&get_ada(), "request").await;
    let id = source.send_saved(&get_bob(), "request").await.id.unwrap();
    assert_eq!(sync_fresh(&source).await.reads.len(), 2);
    pair.bob.fetch_fresh().await;
    pair.send_reply(&id, "answer").await;

    let report = sync_fresh(&source).await;
    assert!(report.reads.len() == 1 && report.messages.is_empty());
    let due_time_ms = report.completeness.mailboxes[1].due_time_ms.unwrap();
    pair.simulation.advance_time(due_time_ms - report.time_ms);
    assert_eq!(list_notes(&sync_fresh(&source).await), ["answer"]);
    pair.simulation.set_all(Behavior::Offline);
    assert!(matches!(source.sync(&FetchOptions::default()).await, Err(Error::Timeout(_))));
}

#[tokio::test(start_paused = true)]
async fn live_view_expires_checks_before_they_are_due() {
    let pair = Pair::new();
    pair.send_requests(1).await;
    pair.ada.fetch_fresh().await;
    pair.simulation.advance_time(HOUR_MS / 6);
    let mut completeness = sync_fresh(&pair.ada).await.completeness;
    completeness.expire_checks(Duration::from_secs(120));
    let states: Vec<_> = completeness.mailboxes.iter().map(|status| status.state).collect();
    assert_eq!(states, [MailboxState::Checked, MailboxState::Due]);
}

#[tokio::test(start_paused = true)]
async fn fetch_reports_what_a_background_client_has_decrypted_even_after_polling_has_ended() {
    let pair = Pair::new();
    let source = User::new(&pair.simulation);
    let id = source.send_saved(&get_bob(), "request").await.id.unwrap();
    pair.bob.fetch_fresh().await;
    for note in ["deleted", "kept"] {
        pair.send_reply(&id, note).await;
    }
    pair.simulation.advance_time(32 * DAY_MS);
    let background = source.reopen().without_message_reports();
    assert!(background.fetch(&FetchOptions::default()).await.unwrap().messages.is_empty());
    let profile = source.get_profile();
    profile.delete(&profile.list_messages().unwrap()[0].id).unwrap();
    assert_eq!(list_notes(&source.fetch_fresh().await), ["kept"]);
}
