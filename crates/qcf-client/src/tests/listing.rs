//! Each message is reported by one call, and by another if that one does not show it.

use std::time::Duration;

use futures::poll;
use tokio::time::{sleep, timeout};

use super::{
    pair::Pair,
    simulated_mixing::MixingBehavior,
    user::{create_draft, list_notes},
};
use crate::{FetchOptions, Listing, ProfileSecret, ReportGuard, SendOptions, WatchEvent};

#[tokio::test(start_paused = true)]
async fn sync_that_is_cancelled_during_a_collection_leaves_its_messages_to_the_next_call() {
    let pair = Pair::new();
    let options = SendOptions::default().without_waiting();
    let draft = create_draft("tip");
    let _ = pair.ada.send_with_options(&draft, &options, std::future::pending()).await.unwrap();
    pair.simulation.advance_time(60_000);
    pair.send_to_ada("other tip").await;
    pair.simulation.set_mixing_behavior(MixingBehavior::StallCollection);
    timeout(Duration::from_secs(2), pair.ada.sync(&FetchOptions::default())).await.unwrap_err();
    assert!(pair.ada.get_profile().count_messages().unwrap() > 0);
    assert!(list_notes(&pair.ada.fetch_fresh().await).contains(&"other tip"));
    assert!(pair.ada.fetch_fresh().await.messages.is_empty());
}

#[tokio::test(start_paused = true)]
async fn fetch_that_is_cancelled_after_its_last_commit_leaves_its_messages_to_the_next_call() {
    let pair = Pair::new();
    pair.send_to_ada("tip").await;
    let mut fetch = Box::pin(pair.ada.fetch_fresh());
    while pair.ada.get_profile().count_messages().unwrap() == 0 {
        assert!(poll!(&mut fetch).is_pending());
        // Virtual time advances only once the blocking tasks have ended.
        sleep(Duration::from_millis(1)).await;
    }
    drop(fetch);
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["tip"]);
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_message_goes_to_no_other_call_until_its_listing_ends() {
    let pair = Pair::new();
    for note in ["confirmed", "unconfirmed"] {
        pair.send_to_ada(note).await;
    }
    let other_process = pair.ada.reopen();
    let listing = Listing::new(other_process.get_profile());
    let client = other_process.with_listing(listing.clone());
    let report = client.fetch(&FetchOptions::default()).await.unwrap();
    assert_eq!(list_notes(&report), ["confirmed", "unconfirmed"]);
    assert!(client.fetch(&FetchOptions::default()).await.unwrap().messages.is_empty());
    assert!(pair.ada.fetch_fresh().await.messages.is_empty());
    listing.confirm_messages(&[report.messages[0].id]).unwrap();
    drop((client, listing));
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["unconfirmed"]);
}

#[tokio::test(start_paused = true)]
async fn report_that_does_not_reach_its_caller_is_repeated() {
    let pair = Pair::new();
    pair.send_to_ada("tip").await;
    drop(ReportGuard::new(pair.ada.get_profile(), &pair.ada.fetch_fresh().await.messages));
    let report = pair.ada.fetch_fresh().await;
    assert_eq!(list_notes(&report), ["tip"]);
    ReportGuard::new(pair.ada.get_profile(), &report.messages).keep();
    assert!(pair.ada.fetch_fresh().await.messages.is_empty());
}

#[tokio::test(start_paused = true)]
async fn message_on_which_the_listener_of_a_watch_fails_is_reported_again() {
    let pair = Pair::new();
    pair.send_to_ada("tip").await;
    let client = pair.ada.reopen();
    let on_event = |event| assert!(!matches!(event, WatchEvent::Messages(_)), "the listener fails");
    let watch = tokio::spawn(async move { client.watch(Duration::from_secs(1), on_event).await });
    assert!(watch.await.unwrap_err().is_panic());
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["tip"]);
}

#[tokio::test(start_paused = true)]
async fn claim_of_a_listing_outlasts_a_change_of_the_key() {
    let pair = Pair::new();
    pair.send_to_ada("tip").await;
    let client = pair.ada.clone().with_listing(Listing::new(pair.ada.get_profile()));
    assert_eq!(list_notes(&client.fetch(&FetchOptions::default()).await.unwrap()), ["tip"]);
    pair.ada.get_profile().set_secret(Some(ProfileSecret::Key(&[1; 32]))).unwrap();
    assert!(pair.ada.fetch_fresh().await.messages.is_empty());
    drop(client);
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["tip"]);
}
