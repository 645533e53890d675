//! Connections during a commit, which takes longer if it stores messages.

use std::{
    collections::HashSet,
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    task::spawn_blocking,
    time::{Instant, advance, sleep, timeout},
};

use super::{
    sending::{SLOT_S, send_without_waiting},
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, COMMIT_TIME, Call, Simulation},
    user::{DAY_MS, User, create_draft, get_ada, get_bob},
};
use crate::{
    Error, Freshness, Mailbox, Profile, ProfileErrorKind, SendOptions, SendProgress, WatchEvent,
};

const MEAN_INTERVAL: Duration = Duration::from_secs(2);
/// In real time. Only a failing test waits this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) enum Committer {
    ThisProcess,
    OtherProcess,
}

/// Keeps a commit open until the result is dropped, or for longer than any test waits.
pub(super) async fn start_commit(profile: &Profile, committer: Committer) -> mpsc::Sender<()> {
    let (started_sender, started_receiver) = oneshot::channel();
    let (release_sender, release_receiver) = mpsc::channel();
    let wait_for_release = move || {
        started_sender.send(()).unwrap();
        let _ = release_receiver.recv_timeout(4 * WAIT_TIMEOUT);
    };
    let profile = profile.clone();
    spawn_blocking(move || match committer {
        Committer::ThisProcess => profile
            .write_repeatable(|_| {
                wait_for_release();
                Ok(())
            })
            .unwrap(),
        Committer::OtherProcess => {
            let path = profile.read(|it| Ok(it.get_directory().join("profile.db"))).unwrap();
            let connection = rusqlite::Connection::open(path).unwrap();
            connection.busy_timeout(WAIT_TIMEOUT).unwrap();
            // A commit holds this lock from the first sync of its journal.
            connection.execute_batch("BEGIN EXCLUSIVE").unwrap();
            wait_for_release()
        }
    });
    started_receiver.await.unwrap();
    release_sender
}

/// Advances the paused clock, which stands still while a blocking task runs.
pub(super) async fn wait_until(
    real_timeout: Duration,
    mut predicate: impl FnMut() -> bool,
) -> bool {
    let start = std::time::Instant::now();
    while start.elapsed() < real_timeout {
        if predicate() {
            return true;
        }
        advance(Duration::from_millis(10)).await;
        std::thread::sleep(Duration::from_micros(200));
    }
    false
}

/// Returns whether `expected_count` operations have called a server from now on.
async fn wait_for_operations(
    simulation: &Simulation,
    expected_count: usize,
    real_timeout: Duration,
) -> bool {
    let mut operations = HashSet::new();
    simulation.take_calls();
    let has_operations = || {
        operations.extend(simulation.take_calls().iter().map(|it| it.operation));
        operations.len() >= expected_count
    };
    wait_until(real_timeout, has_operations).await
}

async fn run_during_watch(
    user: &User,
    on_event: impl Fn(WatchEvent) + Sync,
    test: impl Future<Output = ()>,
) {
    let run_test = async {
        sleep(10 * MEAN_INTERVAL).await;
        test.await
    };
    tokio::select! {
        Err(error) = user.watch(MEAN_INTERVAL, on_event) => panic!("{error}"),
        () = run_test => {}
    }
}

#[tokio::test(start_paused = true)]
async fn watch_polls_while_a_commit_holds_the_profile() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let (notes, reports) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let on_event = |event| match event {
        WatchEvent::Messages(messages) => {
            notes.lock().extend(messages.into_iter().map(|it| it.note))
        }
        WatchEvent::Fetched(report) => reports.lock().push(report),
        event => panic!("{event:?}"),
    };
    // The records wait outside the log until the commit has started.
    for note in ["first", "second"] {
        let _ = source.send_saved(&get_ada(), note).await;
    }
    let log = simulation.get_log(&get_ada());
    let records = simulation.lock().ledger.logs.remove(&log).unwrap();
    let test = async {
        let commit = start_commit(reporter.get_profile(), Committer::ThisProcess).await;
        for record in records {
            simulation.add_invalid_records(log, 40);
            simulation.lock().ledger.logs.entry(log).or_default().push(record);
            let has_polled = wait_for_operations(&simulation, 4, WAIT_TIMEOUT).await;
            assert!(has_polled, "no poll has started");
        }
        reports.lock().clear();
        drop(commit);
        sleep(10 * MEAN_INTERVAL).await;
    };
    run_during_watch(&reporter, on_event, test).await;
    assert_eq!(Vec::from_iter(notes.lock().iter().map(|it| it.as_str())), ["first", "second"]);
    let reports = reports.lock();
    assert!(!reports.is_empty());
    for report in reports.iter() {
        assert_eq!(report.freshness, Freshness::Fresh);
        // The first report is that of the last poll during the commit, which repeats no record.
        assert!(report.logs.iter().all(|range| range.positions == (82..82)), "{:?}", report.logs);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_poll_invalidates_the_uncommitted_check_of_its_predecessor() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    let complete_flags = Mutex::new(Vec::new());
    let on_event = |event| {
        if let WatchEvent::Unreachable(..) = event {
            let completeness = reporter.get_profile().get_completeness().unwrap();
            complete_flags.lock().push(completeness.is_complete());
        }
    };
    let test = async {
        let commit = start_commit(reporter.get_profile(), Committer::ThisProcess).await;
        for behavior in [Behavior::Honest, Behavior::Dead] {
            simulation.set_all(behavior);
            assert!(wait_for_operations(&simulation, 4, WAIT_TIMEOUT).await);
        }
        drop(commit);
        sleep(10 * MEAN_INTERVAL).await;
    };
    run_during_watch(&reporter, on_event, test).await;
    let complete_flags = complete_flags.lock();
    assert!(!complete_flags.is_empty() && !complete_flags.contains(&true), "{complete_flags:?}");
}

#[tokio::test(start_paused = true)]
async fn watch_leaves_the_lock_to_other_processes_after_a_slow_commit() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    let report_times = Mutex::new(Vec::new());
    let test = async {
        // The watch's next commit lasts as long as this one, and further polls end meanwhile.
        let commit = start_commit(reporter.get_profile(), Committer::ThisProcess).await;
        assert!(wait_for_operations(&simulation, 3, WAIT_TIMEOUT).await);
        let end_time = Instant::now() + MEAN_INTERVAL;
        assert!(wait_until(WAIT_TIMEOUT, || Instant::now() >= end_time).await);
        assert!(wait_for_operations(&simulation, 3, WAIT_TIMEOUT).await);
        report_times.lock().clear();
        drop(commit);
        sleep(MEAN_INTERVAL).await;
    };
    run_during_watch(&reporter, |_| report_times.lock().push(Instant::now()), test).await;
    let report_times = report_times.lock();
    // Another process tries the lock every 100 ms.
    let pause = report_times[1] - report_times[0];
    assert!((200..500).contains(&pause.as_millis()), "{pause:?}");
}

#[tokio::test(start_paused = true)]
async fn watch_polls_while_another_process_commits() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    let test = async {
        let _commit = start_commit(reporter.get_profile(), Committer::OtherProcess).await;
        let has_polled = wait_for_operations(&simulation, 3, WAIT_TIMEOUT).await;
        assert!(has_polled, "no poll has started");
    };
    run_during_watch(&reporter, drop, test).await;
}

/// Returns a source with an accepted request.
async fn prepare_pending_receipt(simulation: &Arc<Simulation>) -> User {
    let source = User::new(simulation);
    assert!(send_without_waiting(&source).await.is_accepted);
    source
}

/// Fails unless a watch or a sync makes a call that `is_expected` while a commit holds the profile.
async fn check_call_during_commit(
    simulation: &Simulation,
    source: &User,
    is_watch: bool,
    is_expected: fn(&Call) -> bool,
) {
    let _commit = start_commit(source.get_profile(), Committer::ThisProcess).await;
    simulation.take_calls();
    let collect = async {
        match is_watch {
            true => match source.collect_receipts_on_schedule(drop).await {},
            false => source.sync(&Default::default()).await,
        }
    };
    let has_call = wait_until(WAIT_TIMEOUT, || simulation.take_calls().iter().any(is_expected));
    tokio::select! {
        has_call = has_call => assert!(has_call, "no call has started"),
        _ = collect => panic!("the call has ended without its commit"),
    }
}

/// journal/bugs/fixed/client/store-2.md
#[tokio::test(start_paused = true)]
async fn due_and_overdue_receipts_are_collected_while_a_commit_holds_the_profile() {
    for (is_watch, delay_ms) in [(true, 0), (false, 0), (true, DAY_MS), (false, DAY_MS)] {
        let simulation = Simulation::new(4);
        let source = prepare_pending_receipt(&simulation).await;
        let status = source.get_profile().list_outbox().unwrap().remove(0).status;
        simulation.lock().ledger.time_ms = status.get_pending_receipt().unwrap().due_ms + delay_ms;
        check_call_during_commit(&simulation, &source, is_watch, Call::is_collection).await;
    }
}

/// journal/bugs/fixed/client/store-2.md
#[tokio::test(start_paused = true)]
async fn interrupted_upload_is_repeated_while_a_commit_holds_the_profile() {
    for is_watch in [true, false] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let source = User::new(&simulation);
        simulation.set_mixing_behavior(MixingBehavior::StallUpload);
        timeout(Duration::from_secs(5), send_without_waiting(&source)).await.unwrap_err();
        check_call_during_commit(&simulation, &source, is_watch, Call::is_upload).await;
        // The call was dropped before any commit of its own, so the next transaction applies its mark.
        let other_process = source.reopen();
        other_process.get_profile().write(|_| Ok(())).unwrap();
        assert!(other_process.get_profile().list_outbox().unwrap()[0].is_resubmitted);
    }
}

/// journal/bugs/fixed/client/store-2.md
#[tokio::test(start_paused = true)]
async fn outbox_leaves_the_upload_to_a_running_send_and_so_waits_for_no_commit() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let source = User::new(&simulation);
    simulation.set_mixing_behavior(MixingBehavior::StallUpload);
    let mut send = std::pin::pin!(send_without_waiting(&source));
    timeout(Duration::from_secs(5), &mut send).await.unwrap_err();
    simulation.take_calls();
    source.reopen().resolve_outbox().await.unwrap();
    assert!(!simulation.take_calls().iter().any(Call::is_upload));
    assert!(!source.get_profile().list_outbox().unwrap()[0].is_resubmitted);
}

/// journal/bugs/fixed/client/store-2.md
#[tokio::test(start_paused = true)]
async fn watch_starts_a_collection_while_the_last_receipt_waits_for_its_commit() {
    let simulation = Simulation::new(4);
    let source = prepare_pending_receipt(&simulation).await;
    simulation.advance_time(60_000);
    assert!(send_without_waiting(&source).await.is_accepted);
    let _commit = start_commit(source.get_profile(), Committer::ThisProcess).await;
    let mut operations = HashSet::new();
    let has_both_collections = wait_until(WAIT_TIMEOUT, || {
        let calls = simulation.take_calls().into_iter().filter(Call::is_collection);
        operations.extend(calls.map(|call| call.operation));
        if operations.len() == 1 {
            // The second receipt becomes due only now.
            simulation.advance_time(10);
        }
        operations.len() == 2
    });
    tokio::select! {
        has_both = has_both_collections => assert!(has_both, "no second collection has started"),
        never = source.collect_receipts_on_schedule(drop) => match never {},
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_note_fails_no_write_and_no_collection_that_does_not_read_it() {
    let simulation = Simulation::new(4);
    let source = prepare_pending_receipt(&simulation).await;
    let connection = rusqlite::Connection::open(source.directory.path().join("profile.db"));
    let statement = "UPDATE entry SET value = zeroblob(length(value)) WHERE kind = 'sent_draft'";
    assert_eq!(connection.unwrap().execute(statement, []).unwrap(), 1);
    let commit = start_commit(source.get_profile(), Committer::ThisProcess).await;
    source.get_profile().get_snapshot().unwrap();
    drop(commit);
    simulation.advance_time(DAY_MS);
    assert!(source.resolve_outbox().await.unwrap()[0].status.is_final());
}

/// Returns a source with one request, whose profile has cached a snapshot.
async fn prepare_source(simulation: &Arc<Simulation>) -> User {
    let source = User::new(simulation);
    let _ = source.send_saved(&get_bob(), "tip").await;
    source.fetch_fresh().await;
    source
}

#[tokio::test]
async fn dial_check_during_a_commit_sees_the_proxy_of_any_process() {
    let simulation = Simulation::new(4);
    let source = User::new(&simulation);
    let (profile, other_process) = (source.get_profile(), source.reopen());
    let policy = source.get_core().get_dial_policy().unwrap();
    for setter in [profile, other_process.get_profile()] {
        for address in [Some("127.0.0.1:9"), None] {
            setter.set_proxy_address(address).unwrap();
            let _commit = start_commit(profile, Committer::ThisProcess).await;
            let result = timeout(WAIT_TIMEOUT, policy.check_dial()).await.unwrap();
            assert_eq!(result.err().map(|refusal| refusal.is_definite), address.map(|_| true));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn snapshot_has_no_request_that_any_process_has_deleted() {
    for committer in [Committer::ThisProcess, Committer::OtherProcess] {
        let simulation = Simulation::new(4);
        let source = prepare_source(&simulation).await;
        let (profile, other_process) = (source.get_profile(), source.reopen());
        let [Mailbox::Reply(id)] = profile.list_mailboxes().unwrap()[..] else { panic!() };
        match committer {
            Committer::ThisProcess => profile.delete(&id).unwrap(),
            Committer::OtherProcess => other_process.get_profile().delete(&id).unwrap(),
        };
        let _commit = start_commit(profile, Committer::ThisProcess).await;
        let rows = profile.get_snapshot().unwrap().rows;
        assert_eq!((rows.subscriptions.len(), rows.requests.len()), (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn plan_during_a_commit_fails_once_another_process_has_set_a_proxy() {
    let simulation = Simulation::new(4);
    let source = prepare_source(&simulation).await;
    source.reopen().get_profile().set_proxy_address(Some("127.0.0.1:9")).unwrap();
    let _commit = start_commit(source.get_profile(), Committer::ThisProcess).await;
    let Err(Error::Profile(error)) = source.fetch(&Default::default()).await else { panic!() };
    assert!(matches!(error.kind, ProfileErrorKind::ProxyRequired), "{error}");
}

#[tokio::test(start_paused = true)]
async fn damaged_request_fails_no_write_that_does_not_read_it() {
    let simulation = Simulation::new(4);
    let source = prepare_source(&simulation).await;
    let connection = rusqlite::Connection::open(source.directory.path().join("profile.db"));
    let statement = "UPDATE entry SET value = zeroblob(length(value)) WHERE kind = 'request'";
    assert_eq!(connection.unwrap().execute(statement, []).unwrap(), 1);
    let profile = source.get_profile();
    profile.set_proxy_address(Some("127.0.0.1:9")).unwrap();
    profile.write_repeatable(|_| Ok(())).unwrap();
    assert!(profile.get_proxy_address().unwrap().is_some());
    assert!(
        profile.get_snapshot().is_err_and(|it| matches!(it.kind, ProfileErrorKind::Damaged(_)))
    );
}

/// Returns the time from a send's request for its terms to its upload, if its commit ends after
/// `commit_duration`.
async fn measure_upload_delay(commit_duration: Duration) -> Duration {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let user = User::new(&simulation);
    let find_terms_time = || simulation.find_call_time(|_| true);
    let (percent_sender, mut percent) = tokio::sync::watch::channel(0);
    let options = SendOptions::default().without_waiting().with_progress(move |step| {
        if let SendProgress::Working { percent } = step {
            percent_sender.send_replace(percent);
        }
    });
    let delay_commit = async {
        while find_terms_time().is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(COMMIT_TIME - Duration::from_millis(2)).await;
        let _commit = start_commit(user.get_profile(), Committer::ThisProcess).await;
        // The clock stands still during the work, whose duration depends on the host.
        advance(Duration::from_millis(2)).await;
        percent.wait_for(|percent| *percent == 100).await.unwrap();
        let end = Instant::now() + commit_duration;
        assert!(wait_until(WAIT_TIMEOUT, || Instant::now() >= end).await);
    };
    let draft = create_draft("note");
    let send = user.send_with_options(&draft, &options, std::future::pending());
    let _ = tokio::join!(send, delay_commit);
    simulation.find_call_time(Call::is_upload).unwrap() - find_terms_time().unwrap()
}

/// See journal/bugs/fixed/client/timing-1.md.
#[tokio::test(start_paused = true)]
async fn upload_starts_at_the_same_time_after_a_short_and_a_long_commit() {
    let short_delay = measure_upload_delay(Duration::ZERO).await;
    let long_delay = measure_upload_delay(Duration::from_millis(800)).await;
    assert!(
        long_delay < short_delay + Duration::from_millis(100),
        "the upload shows the commit's duration: {short_delay:?} and {long_delay:?}"
    );
}
