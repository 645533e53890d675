//! Calls that another process's lock must neither delay nor make lose anything.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;

use super::{
    commit_timing::{Committer, start_commit, wait_until},
    simulation::Simulation,
    user::{User, get_ada},
};
use crate::{Draft, FetchOptions, Freshness, Listing, Profile, Recipient, SendOptions};

/// In real time. Only a failing test waits this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(15);

#[tokio::test(start_paused = true)]
async fn fetch_and_sync_end_at_their_budget_while_the_profile_is_locked() {
    let time_budget = Duration::from_secs(3);
    for (committer, is_sync) in [
        (Committer::OtherProcess, true),
        (Committer::OtherProcess, false),
        (Committer::ThisProcess, true),
    ] {
        let simulation = Simulation::new(4);
        let reporter = User::register(&simulation, &get_ada());
        let _ = User::new(&simulation).send_saved(&get_ada(), "tip").await;
        let commit = start_commit(reporter.get_profile(), committer).await;
        let options = FetchOptions::default().with_time_budget(time_budget);
        let call = if is_sync {
            reporter.sync(&options).boxed_local()
        } else {
            reporter.fetch(&options).boxed_local()
        };
        // The clock stops just after the call must have given up, so its last read cannot time out.
        let end_time = Instant::now() + time_budget + Duration::from_millis(2100);
        let run_clock = async {
            wait_until(WAIT_TIMEOUT, || Instant::now() >= end_time).await;
            let (_sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv_timeout(WAIT_TIMEOUT)).await
        };
        let report = tokio::select! {
            biased;
            report = call => report.unwrap(),
            _ = run_clock => panic!("the call has overrun its budget"),
        };
        assert_eq!((report.freshness, report.messages.len()), (Freshness::Stale, 0));
        drop(commit);
        assert_eq!(reporter.fetch_fresh().await.messages.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_during_a_lock_keeps_the_message_from_the_next_fetch() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    let _ = User::new(&simulation).send_saved(&get_ada(), "tip").await;
    let listing = Listing::new(reporter.get_profile());
    let client = (*reporter).clone().with_listing(listing.clone());
    let id = client.fetch(&FetchOptions::default()).await.unwrap().messages[0].id;
    let commit = start_commit(reporter.get_profile(), Committer::OtherProcess).await;
    listing.confirm_messages(&[id]).unwrap();
    drop((client, listing, commit));
    assert!(reporter.fetch_fresh().await.messages.is_empty());
}

#[test]
fn deferred_draft_overwrites_no_text_and_revives_no_deleted_draft() {
    let directory = tempfile::tempdir().unwrap();
    let profile = Profile::open(&directory, None).unwrap();
    let recipient = Recipient::Address { address: "ada@news.example".into(), is_named: false };
    let [new, same, edited, deleted] =
        ["new", "same", "stored", "deleted"].map(|note| Draft::new(recipient.clone(), note));
    for draft in [&same, &edited, &deleted] {
        profile.defer_edit(draft, None).unwrap();
    }
    profile.delete(&deleted.id).unwrap();
    let edited = Draft { note: "edited".into(), ..edited };
    for draft in [&new, &same, &edited, &edited, &deleted] {
        // The edit started from a version that another editor has replaced.
        let base = if *draft == edited { &new } else { draft };
        profile.defer_edit(draft, Some(base.get_version())).unwrap();
    }
    let drafts = Profile::open(&directory, None).unwrap().list_drafts().unwrap();
    assert_eq!(
        Vec::from_iter(drafts.iter().map(|it| &it.note)),
        ["same", "stored", "new", "edited"]
    );
}

#[tokio::test(start_paused = true)]
async fn send_that_waits_for_the_lock_is_cancelled_only_by_its_own_deletion() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let recipient = Recipient::Address { address: "ada@news.example".into(), is_named: false };
    let [first, waiting, deleted] = [(); 3].map(|()| Draft::new(recipient.clone(), "note"));
    let commit = start_commit(user.get_profile(), Committer::OtherProcess).await;
    for draft in [&waiting, &deleted] {
        assert!(user.try_claim_draft(draft, &SendOptions::default()).unwrap().is_none());
    }
    drop(commit);
    user.get_profile().delete(&deleted.id).unwrap();
    let _first_claim = user.claim_draft(first).unwrap();
    assert!(user.claim_draft(waiting).is_ok());
    assert!(user.claim_draft(deleted).is_err());
}
