//! What servers can see of a client.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use parking_lot::Mutex;
use qcf_protocol::{Nonce, ReadRequest, Request, read::MailboxRequest};
use tokio::time::{Instant, sleep, timeout};

use super::{
    simulation::{Behavior, Simulation},
    user::{User, block_decryption, create_note, get_ada},
};
use crate::{
    Address, Client, Error, FetchOptions, Mailbox, ProfileError, ProfileErrorKind, WatchEvent,
    read::Subscription,
};

/// Returns the requests of two fetches with their times, without nonces and servers, which are
/// random.
async fn observe_fetches(
    simulation: &Simulation,
    user: &User,
) -> (Vec<(Duration, Request)>, usize) {
    simulation.take_calls();
    let start = Instant::now();
    let message_count =
        user.fetch_fresh().await.messages.len() + user.fetch_fresh().await.messages.len();
    sleep(Duration::from_secs(3600)).await;
    let requests = simulation.take_calls().into_iter().map(|call| match call.request {
        Request::Fresh(_, query) => (call.time - start, Request::Fresh(Nonce([0; 32]), query)),
        Request::Read(ReadRequest::Mailbox(request)) => {
            let request = MailboxRequest { nonce: Nonce([0; 32]), ..request };
            (call.time - start, Request::Read(ReadRequest::Mailbox(request)))
        }
        request => (call.time - start, request),
    });
    (requests.collect(), message_count)
}

#[tokio::test(start_paused = true)]
async fn calls_are_the_same_whether_or_not_anything_decrypts() {
    let simulation = Simulation::new(40);
    let log = simulation.get_log(&get_ada());
    let mut addresses =
        (0..).map(|index| Address::parse(&format!("user{index}@example.org")).unwrap());
    let neighbour = User::register(
        &simulation,
        &addresses.find(|address| simulation.get_log(address) == log).unwrap(),
    );
    let reporter = User::register(&simulation, &get_ada());
    let sender = User::register(&simulation, &addresses.next().unwrap());
    for _ in 0..3 {
        simulation.add_cover(log, 200);
        let _ = sender.send(&get_ada(), &create_note("anonymous")).await.unwrap();
        let _ = sender.send_named(&get_ada(), &create_note("named")).await.unwrap();
        simulation.post_notice(&get_ada(), &simulation.issue_credential(&get_ada()));
    }
    let (reporter_requests, reporter_count) = observe_fetches(&simulation, &reporter).await;
    let (neighbour_requests, neighbour_count) = observe_fetches(&simulation, &neighbour).await;
    assert_eq!((reporter_count, neighbour_count), (9, 0));
    assert_eq!(reporter_requests, neighbour_requests);
}

/// Runs in real time, because virtual time stops while a blocking task runs.
#[tokio::test]
async fn download_and_cursor_finish_while_decryption_is_blocked() {
    let simulation = Simulation::new(4);
    simulation.add_cover(simulation.get_log(&get_ada()), 12_000);
    let reporter = User::register(&simulation, &get_ada());
    let client = reporter.reopen().with_thread_count(1);
    let release_sender = block_decryption(&client);

    let get_cursor = || {
        let subscription =
            client.get_profile().read(|transaction| transaction.get::<Subscription>(&Mailbox::Own));
        subscription.unwrap().unwrap().cursors.get(&0).copied()
    };
    let wait_for_cursor = async {
        while get_cursor() != Some(12_000) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let options = FetchOptions::default();
    tokio::select! {
        result = client.fetch(&options) => panic!("{result:?}"),
        result = timeout(Duration::from_secs(120), wait_for_cursor) => result.unwrap(),
    }
    drop(release_sender);
}

#[tokio::test(start_paused = true)]
async fn fetch_starts_at_an_aligned_position_even_with_nothing_new() {
    let simulation = Simulation::new(4);
    simulation.add_cover(simulation.get_log(&get_ada()), 45);
    let reporter = User::register(&simulation, &get_ada());
    let (requests, _) = observe_fetches(&simulation, &reporter).await;
    let cursors = requests.into_iter().map(|(_, request)| match request {
        Request::Read(ReadRequest::Mailbox(request)) => Vec::from_iter(request.origin.cursors),
        request => panic!("unexpected {request:?}"),
    });
    assert_eq!(cursors.collect::<Vec<_>>(), [vec![], vec![(0, 32)]]);
}

/// Each of the 7 servers expects 100 of the first picks, with a standard deviation of 9.3.
#[tokio::test(start_paused = true)]
async fn server_choice_is_uniform_and_remembers_no_failure() {
    let simulation = Simulation::new(7);
    simulation.set_behavior(2, Behavior::Dead);
    let core = simulation.create_core();
    let mut pick_counts = [0; 7];
    for _ in 0..700 {
        core.start_operation().get_fresh_checkpoint().await.unwrap();
        pick_counts[usize::from(simulation.take_calls()[0].server)] += 1;
    }
    assert!(pick_counts.iter().all(|count| (45..=165).contains(count)), "{pick_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn watch_polls_each_mailbox_on_its_own_link_answered_or_not() {
    const MEAN_INTERVAL: Duration = Duration::from_secs(10);
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let answered_id = source.send_saved(&get_ada(), "a").await.id.unwrap();
    reporter.fetch_fresh().await;
    let _ = reporter.reply(&answered_id, &create_note("answer")).await.unwrap();

    let (notes, polls) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let watch = source.watch(MEAN_INTERVAL, |event| match event {
        WatchEvent::Messages(messages) => {
            notes.lock().extend(messages.into_iter().map(|message| message.note))
        }
        WatchEvent::Fetched(report) => polls.lock().push(report.mailbox),
        event => panic!("{event:?}"),
    });
    let add_request_and_wait = async {
        sleep(MEAN_INTERVAL).await;
        let unanswered_id = source.send_saved(&get_ada(), "b").await.id.unwrap();
        let count_polls =
            |id| polls.lock().iter().filter(|mailbox| **mailbox == Mailbox::Reply(id)).count();
        while count_polls(answered_id).min(count_polls(unanswered_id)) < 4 {
            sleep(MEAN_INTERVAL).await;
        }
    };
    simulation.take_calls();
    tokio::select! {
        Err(error) = watch => panic!("{error}"),
        result = timeout(100 * MEAN_INTERVAL, add_request_and_wait) => result.unwrap(),
    }
    assert_eq!(*notes.lock(), ["answer"]);
    let calls = simulation.take_calls();
    let nonces: Vec<_> = calls
        .iter()
        .filter_map(
            |call| if let Request::Fresh(nonce, _) = call.request { Some(nonce) } else { None },
        )
        .collect();
    assert_eq!(BTreeSet::from_iter(&nonces).len(), nonces.len());
    assert!(
        calls.iter().map(|call| call.operation).collect::<HashSet<_>>().len() > polls.lock().len()
    );
}

#[tokio::test(start_paused = true)]
async fn direct_client_stops_connecting_once_its_profile_has_a_proxy() {
    let simulation = Simulation::new(4);
    let user = User::register(&simulation, &get_ada());
    user.reopen().get_profile().set_proxy_address(Some("proxy.invalid:9050")).unwrap();
    let errors = [
        user.fetch(&FetchOptions::default()).await.err(),
        timeout(Duration::from_secs(60), user.watch(Duration::from_secs(1), drop))
            .await
            .unwrap()
            .err(),
        user.send(&get_ada(), &create_note("direct")).await.err(),
        user.resolve_outbox().await.err(),
        Client::new(simulation.create_core(), user.get_profile().clone()).err(),
    ];
    for error in errors {
        let Some(Error::Profile(ProfileError { kind: ProfileErrorKind::ProxyRequired, .. })) =
            error
        else {
            panic!("{error:?}");
        };
    }
    assert!(simulation.take_calls().is_empty());
}
