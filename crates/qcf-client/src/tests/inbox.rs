//! Cursors, periods and keys of a registered profile.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::{Record, constants::RECORD_SIZE};
use tokio::time::{sleep, timeout};

use super::{
    simulation::{Behavior, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_note, get_ada, list_notes},
};
use crate::{
    Address, Client, Error, FetchOptions, Freshness, Profile, ProfileError, ProfileErrorKind,
    WatchEvent,
};

fn create_users() -> (Arc<Simulation>, User, User) {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    (simulation, reporter, source)
}

#[tokio::test(start_paused = true)]
async fn each_request_is_listed_once_whatever_surrounds_it() {
    let (simulation, reporter, source) = create_users();
    let log = simulation.get_log(&get_ada());
    let mut identity_point = Record([0; RECORD_SIZE]);
    identity_point.0[4] = 0xc0;
    simulation.lock().ledger.logs.insert(log, vec![identity_point, Record([0xff; RECORD_SIZE])]);
    simulation.add_cover(log, 38);
    let sent = source.send_saved(&get_ada(), "first").await;

    let report = reporter.fetch_fresh().await;
    assert_eq!((list_notes(&report), report.logs[0].positions.clone()), (vec!["first"], 0..41));
    assert_eq!((Some(report.messages[0].id), report.messages[0].position), (sent.id, 40));
    let _ = source.send_saved(&get_ada(), "second").await;
    let report = reporter.fetch_fresh().await;
    assert_eq!((list_notes(&report), report.logs[0].positions.clone()), (vec!["second"], 41..42));
    assert_eq!(reporter.reopen().get_profile().list_messages().unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn old_checkpoint_never_moves_the_cursor_back() {
    let (simulation, reporter, source) = create_users();
    simulation.add_cover(simulation.get_log(&get_ada()), 59);
    let _ = source.send_saved(&get_ada(), "once").await;
    reporter.fetch_fresh().await;
    simulation.set_all(Behavior::StaleRead);
    let report = reporter.fetch(&FetchOptions::default()).await.unwrap();
    assert_eq!((report.freshness, report.logs[0].positions.clone()), (Freshness::Stale, 60..60));
    simulation.set_all(Behavior::Honest);
    assert!(reporter.fetch_fresh().await.messages.is_empty());
}

#[tokio::test(start_paused = true)]
async fn fetch_resumes_after_its_time_budget_and_after_cancellation() {
    let (simulation, reporter, source) = create_users();
    for index in 0..4 {
        simulation.add_cover(simulation.get_log(&get_ada()), 255);
        let _ = source.send_saved(&get_ada(), &index.to_string()).await;
    }
    simulation.lock().bytes_per_s = Some(300_000);
    let report = reporter
        .fetch(&FetchOptions::default().with_time_budget(Duration::from_millis(600)))
        .await
        .unwrap();
    assert_eq!((report.freshness, report.logs[0].positions.clone()), (Freshness::Stale, 0..416));

    let budget_end = report.logs[0].positions.end;
    simulation.lock().bytes_per_s = Some(50_000);
    tokio::time::timeout(Duration::from_secs(3), reporter.fetch_fresh()).await.unwrap_err();
    let report = reporter.fetch_fresh().await;
    assert!(report.logs[0].positions.start > budget_end);
    let notes: Vec<_> = reporter
        .get_profile()
        .list_messages()
        .unwrap()
        .into_iter()
        .map(|message| message.note)
        .collect();
    assert_eq!(notes, ["0", "1", "2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_fetches_list_each_message_once() {
    let (simulation, reporter, source) = create_users();
    for index in 0..3 {
        simulation.add_cover(simulation.get_log(&get_ada()), 150);
        let _ = source.send_saved(&get_ada(), &index.to_string()).await;
    }
    let clients = [reporter.reopen(), reporter.reopen(), reporter.reopen()];
    let options = FetchOptions::default();
    let reports =
        futures::future::try_join_all(clients.iter().map(|client| client.fetch(&options)))
            .await
            .unwrap();
    let mut notes: Vec<_> = reports.iter().flat_map(list_notes).collect();
    notes.sort();
    assert_eq!(notes, ["0", "1", "2"]);
}

#[tokio::test(start_paused = true)]
async fn foreign_notice_is_listed_beside_any_page_also_after_it_is_deleted() {
    let (simulation, reporter, source) = create_users();
    simulation.post_notice(&get_ada(), &simulation.issue_credential(&get_ada()));
    for text in ["first", "second", "third"] {
        let _ = source.send_saved(&get_ada(), text).await;
    }
    reporter.fetch_fresh().await;
    let profile = reporter.get_profile();
    let page = profile.list_newest_messages(1, 2).unwrap();
    assert_eq!(page.iter().map(|message| &message.note).collect::<Vec<_>>(), ["second", "first"]);
    assert_eq!(profile.count_messages().unwrap(), 4);

    let notices = profile.list_foreign_registrations().unwrap();
    assert_eq!(notices.len(), 1);
    assert_eq!(notices, profile.list_newest_messages(3, 50).unwrap());
    profile.delete(&notices[0].id).unwrap();
    let [notice] = profile.list_foreign_registrations().unwrap().try_into().unwrap();
    assert_eq!((notice.kind, notice.device), (notices[0].kind.clone(), notices[0].device.clone()));
}

#[tokio::test(start_paused = true)]
async fn deleted_message_does_not_return() {
    let (_, reporter, source) = create_users();
    let id = source.send_saved(&get_ada(), "burn this").await.id.unwrap();
    reporter.fetch_fresh().await;
    let profile = reporter.get_profile();
    profile.delete(&profile.find_id(&id.to_string()[..8].to_uppercase()).unwrap()).unwrap();
    assert!(reporter.fetch_fresh().await.messages.is_empty());
    assert!(profile.list_messages().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn period_is_read_until_it_has_closed() {
    let (simulation, reporter, source) = create_users();
    simulation.advance_time(PERIOD_MS - 2000);
    let (late, _) = simulation
        .create_record(|builder| builder.create_request(&get_ada(), &create_note("late")));
    simulation.advance_time(3000);
    assert_eq!(reporter.fetch_fresh().await.logs.len(), 2);

    simulation.save_record(&late);
    let _ = source.send_saved(&get_ada(), "next").await;
    simulation.advance_time(DAY_MS);
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["late", "next"]);
    assert_eq!(reporter.fetch_fresh().await.logs.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn progress_ends_at_the_number_of_records() {
    let (simulation, reporter, _) = create_users();
    simulation.add_cover(simulation.get_log(&get_ada()), 300);
    let last = Arc::new(Mutex::new(None));
    let shared = last.clone();
    reporter
        .fetch(
            &FetchOptions::default().with_progress(move |progress| *shared.lock() = Some(progress)),
        )
        .await
        .unwrap();
    let progress = last.lock().unwrap();
    assert_eq!(
        (progress.total_count, progress.downloaded_count, progress.decrypted_count),
        (300, 300, 300)
    );
}

#[tokio::test(start_paused = true)]
async fn profile_keeps_to_its_network_address_and_configurations() {
    let (simulation, reporter, _) = create_users();
    let other_address = simulation.issue_credential(&Address::parse("bob@news.example").unwrap());
    assert!(
        reporter
            .get_profile()
            .store_credential(&simulation.initial_network, &other_address)
            .is_err()
    );
    let other_network = Client::new(
        Simulation::new(7).create_core(),
        Profile::open(&reporter.directory, None).unwrap(),
    );
    assert!(matches!(
        other_network,
        Err(Error::Profile(ProfileError { kind: ProfileErrorKind::WrongNetwork, .. }))
    ));

    simulation.change_parameters(|parameters| parameters.record_difficulty += 1);
    reporter.fetch_fresh().await;
    assert_eq!(reporter.reopen().get_core().get_network().get_config().epoch, 1);
}

#[tokio::test(start_paused = true)]
async fn watch_continues_after_the_profile_was_locked() {
    let (_, reporter, source) = create_users();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let watch = reporter.watch(Duration::from_secs(5), |event| {
        if let WatchEvent::Messages(messages) = event {
            messages.into_iter().for_each(|message| sender.send(message.note).unwrap());
        }
    });
    let lock_and_receive = async {
        sleep(Duration::from_secs(10)).await;
        // Every transaction now fails as it does after the lock's timeout.
        reporter.get_profile().kill_after_writes(0);
        let _ = source.send_saved(&get_ada(), "while locked").await;
        sleep(Duration::from_secs(30)).await;
        reporter.get_profile().kill_after_writes(usize::MAX);
        timeout(Duration::from_secs(300), receiver.recv()).await.unwrap().unwrap()
    };
    tokio::select! {
        Err(error) = watch => panic!("{error}"),
        note = lock_and_receive => assert_eq!(note, "while locked"),
    }
}
