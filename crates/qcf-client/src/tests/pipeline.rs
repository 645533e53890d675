//! Decryption during the download, and the commits that follow it.

use std::{fs, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    pair::Pair,
    simulation::Behavior,
    user::{User, block_decryption, create_note, get_ada, get_bob, list_notes},
};
use crate::{
    FetchOptions, Freshness, Listing, Mailbox, Profile,
    read::{QueuedPage, Subscription},
};

/// Returns the number of commits so far, from SQLite's file header.
fn read_commit_count(user: &User) -> u32 {
    let file = fs::read(user.directory.path().join("profile.db")).unwrap();
    u32::from_be_bytes(file[24..28].try_into().unwrap())
}

fn get_cursor(profile: &Profile) -> u64 {
    let subscription = profile.read(|it| it.get::<Subscription>(&Mailbox::Own)).unwrap();
    subscription.unwrap().get_cursor(0)
}

fn add_records(pair: &Pair, count: usize) {
    pair.simulation.add_invalid_records(pair.simulation.get_log(&get_ada()), count);
}

#[tokio::test(start_paused = true)]
async fn fetch_of_a_large_backlog_on_a_phone_link_commits_twice_at_most() {
    let pair = Pair::new();
    pair.ada.fetch_fresh().await;
    add_records(&pair, 969);
    pair.send_to_ada("last").await;
    pair.simulation.lock().bytes_per_s = Some(625_000);
    let commit_count = read_commit_count(&pair.ada);
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["last"]);
    assert!((1..=2).contains(&(read_commit_count(&pair.ada) - commit_count)));
}

#[tokio::test(start_paused = true)]
async fn default_fetch_confirms_its_messages_in_its_last_commit() {
    let pair = Pair::new();
    pair.send_to_ada("tip").await;
    let background = pair.ada.reopen().without_message_reports();
    background.fetch(&FetchOptions::default()).await.unwrap();
    let commit_count = read_commit_count(&pair.ada);
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["tip"]);
    assert_eq!(read_commit_count(&pair.ada), commit_count + 1);
    assert!(pair.ada.fetch_fresh().await.messages.is_empty());
}

#[tokio::test(start_paused = true)]
async fn caller_that_confirms_its_messages_adds_one_commit() {
    let pair = Pair::new();
    pair.ada.fetch_fresh().await;
    add_records(&pair, 969);
    pair.send_to_ada("last").await;
    pair.simulation.lock().bytes_per_s = Some(625_000);
    let commit_count = read_commit_count(&pair.ada);
    let listing = Listing::new(pair.ada.get_profile());
    let client = pair.ada.clone().with_listing(listing.clone());
    let report = client.fetch(&FetchOptions::default()).await.unwrap();
    assert_eq!((report.freshness, list_notes(&report)), (Freshness::Fresh, vec!["last"]));
    let fetched_count = read_commit_count(&pair.ada);
    assert!((1..=2).contains(&(fetched_count - commit_count)));
    listing.confirm_messages(&[report.messages[0].id]).unwrap();
    assert_eq!(read_commit_count(&pair.ada), fetched_count + 1);
}

#[tokio::test(start_paused = true)]
async fn listener_gets_each_reported_message_once_and_early_ones_during_the_download() {
    let pair = Pair::new();
    pair.send_to_ada("unreported").await;
    let background = pair.ada.reopen().without_message_reports();
    background.fetch(&FetchOptions::default()).await.unwrap();
    pair.send_to_ada("first").await;
    add_records(&pair, 1000);
    pair.send_to_ada("last").await;
    pair.simulation.lock().bytes_per_s = Some(100_000);

    let (start, shown) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let log = shown.clone();
    let options = FetchOptions::default().with_message_listener(move |messages| {
        log.lock().extend(messages.into_iter().map(|it| (it.note, start.elapsed().as_secs())));
    });
    let report = pair.ada.fetch(&options).await.unwrap();
    assert_eq!(list_notes(&report), ["unreported", "first", "last"]);
    let expected = [("first", 0), ("last", 3), ("unreported", 3)];
    assert_eq!(*shown.lock(), expected.map(|(note, time_s)| (note.to_owned(), time_s)));
}

#[tokio::test(start_paused = true)]
async fn reply_is_read_although_its_request_was_sent_after_the_keys_were_loaded() {
    let pair = Pair::new();
    // The fetch outlasts two sends.
    pair.simulation.lock().link_delay = Duration::from_secs(6);
    let converse = async {
        sleep(Duration::from_millis(100)).await;
        pair.simulation.lock().link_delay = Duration::ZERO;
        let sent = pair.ada.reopen().send_named(&get_bob(), &create_note("named")).await.unwrap();
        pair.bob.fetch_fresh().await;
        pair.send_reply(&sent.id.unwrap(), "answer").await;
    };
    let (report, ()) = tokio::join!(pair.ada.fetch_fresh(), converse);
    assert_eq!(list_notes(&report), ["answer"]);
}

#[tokio::test(start_paused = true)]
async fn cursor_after_a_cancellation_does_not_depend_on_what_decrypted() {
    let pair = Pair::new();
    let log = pair.simulation.get_log(&get_ada());
    let mut addresses = (0..).map(|index| format!("user{index}@example.org"));
    let address = addresses.find_map(|address| {
        crate::Address::parse(&address).ok().filter(|it| pair.simulation.get_log(it) == log)
    });
    let neighbor = User::register(&pair.simulation, &address.unwrap());
    for _ in 0..10 {
        add_records(&pair, 99);
        pair.send_to_ada("match").await;
    }
    pair.simulation.lock().bytes_per_s = Some(100_000);
    let mut cursors = Vec::new();
    for user in [&pair.ada, &neighbor] {
        timeout(Duration::from_secs(2), user.fetch_fresh()).await.unwrap_err();
        cursors.push(get_cursor(user.get_profile()));
        sleep(Duration::from_secs(60)).await;
    }
    assert!(cursors[0] == cursors[1] && (256..512).contains(&cursors[0]), "{cursors:?}");
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["match"; 10]);
}

/// Runs in real time, because virtual time stops while a blocking task runs.
#[tokio::test]
async fn result_of_a_short_page_does_not_dequeue_a_longer_one() {
    let pair = Pair::new();
    add_records(&pair, 20);
    let client = pair.ada.reopen().with_thread_count(1);
    let (profile, _blocker) = (client.get_profile(), block_decryption(&client));
    let wait_for_commit = async {
        while get_cursor(profile) == 0 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let options = FetchOptions::default();
    tokio::select! {
        result = client.fetch(&options) => panic!("{result:?}"),
        result = timeout(Duration::from_secs(120), wait_for_commit) => result.unwrap(),
    }
    let mut page = profile.read(|it| it.list::<QueuedPage>()).unwrap().remove(0);
    page.records.pop();
    assert!(!profile.write(|transaction| transaction.dequeue_page(&page)).unwrap());
    assert_eq!(profile.get_completeness().unwrap().untried_record_count, 20);
}

#[tokio::test(start_paused = true)]
async fn time_budget_that_ends_before_the_first_answer_is_stale_unless_a_call_has_failed() {
    let pair = Pair::new();
    pair.ada.fetch_fresh().await;
    let options = FetchOptions::default().with_time_budget(Duration::from_secs(1));
    pair.simulation.lock().link_delay = Duration::from_secs(2);
    let report = pair.ada.fetch(&options).await.unwrap();
    assert!(report.freshness == Freshness::Stale && !report.completeness.is_complete());

    pair.simulation.lock().link_delay = Duration::ZERO;
    pair.simulation.set_all(Behavior::Offline);
    assert!(pair.ada.fetch(&options).await.is_err());
    pair.simulation.set_all(Behavior::Silent);
    assert!(pair.ada.fetch(&options.with_time_budget(Duration::from_secs(25))).await.is_err());
}
