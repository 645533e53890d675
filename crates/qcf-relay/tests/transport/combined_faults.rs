//! A dead or paused relay together with a fault behind the other relays.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use qcf_net::{
    core::{Core, FetchPlan, Timing},
    transport::{ErrorKind, Pooling, RelayTransport, Transport},
};
use qcf_protocol::{Address, Request};
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

use crate::{
    harness::{Cluster, SERVER_COUNT},
    node::Node,
    socks5::serve_socks5,
};

/// Enough operations that the dead relay is the last choice of one.
const OPERATION_COUNT: usize = 32;

/// Starts two of three relays, and no server.
fn start_with_dead_relay() -> Cluster {
    let mut cluster = Cluster::prepare(3);
    (1..3).for_each(|index| cluster.start_relay(index));
    cluster
}

/// A watch takes its link for slow if the only relay that it can choose is.
#[tokio::test]
async fn failed_relay_is_not_counted_among_an_operations_choices() {
    let cluster = start_with_dead_relay();
    let (transport, mut counts) = (cluster.create_transport(Pooling::PerOperation), Vec::new());
    for _ in 0..2 * OPERATION_COUNT {
        let context = cluster.create_context();
        transport.connect(&context).await.unwrap();
        counts.push(context.get_first_relay().unwrap().relay_count);
    }
    assert!(counts[0] == 3 && counts.contains(&2), "{counts:?}");
}

#[tokio::test]
async fn dead_relay_is_not_blamed_for_an_unreachable_server() {
    let cluster = start_with_dead_relay();
    let request = Request::Transitions(1);
    for _ in 0..OPERATION_COUNT {
        let transport = cluster.create_transport(Pooling::PerOperation);
        let context = cluster.create_context();
        let result = transport.call(&cluster.get_server(0), &request, &context).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::QuorumUnreachable);
    }
}

/// A relay holds a read for 6 s while no server serves, and each further call would wait again.
#[tokio::test]
async fn fetch_in_an_outage_ends_in_time_and_blames_the_servers_although_a_relay_is_dead() {
    let cluster = start_with_dead_relay();
    let network = cluster.keys.network.clone();
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("a@news.example").unwrap()));
    let transport = Arc::new(cluster.create_transport(Pooling::PerOperation));
    let operation = Core::new(network, transport, Timing::default()).start_operation();
    let result = timeout(Duration::from_secs(25), operation.fetch(&plan, drop)).await;
    let error = result.expect("the fetch outlasts twice its timeout").unwrap_err();
    assert!(!error.is_link_failure(), "{error}");
}

/// A fetch gets its stale result only if it passes over the dead servers quickly.
#[tokio::test]
async fn paused_relay_holds_one_call_at_most_in_an_outage() {
    let mut cluster = Cluster::prepare(2);
    (0..2).for_each(|index| cluster.start_relay(index));
    let _pause = cluster.relays[1].pause().await;
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    transport.connect(&context).await.unwrap();
    let (server, request) = (cluster.get_server(0), Request::Transitions(1));
    let calls = FuturesUnordered::from_iter(
        (0..SERVER_COUNT).map(|_| transport.call(&server, &request, &context)),
    );
    // The handshake with the paused relay fails after 12 s.
    let results = timeout(Duration::from_secs(10), calls.take(SERVER_COUNT - 1).count()).await;
    results.expect("several calls wait for the paused relay");
}

/// The search for a relay that reaches a quorum takes 3 s, which are part of the timeout of 12 s.
#[tokio::test]
async fn paused_relay_does_not_extend_the_timeout_of_a_fetch_in_an_outage() {
    let mut cluster = Cluster::prepare(2);
    (0..2).for_each(|index| cluster.start_relay(index));
    let _pause = cluster.relays[1].pause().await;
    let network = cluster.keys.network.clone();
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("a@news.example").unwrap()));
    let transport = Arc::new(cluster.create_transport(Pooling::PerOperation));
    let operation = Core::new(network, transport, Timing::default()).start_operation();
    let result = timeout(Duration::from_millis(14_900), operation.fetch(&plan, drop)).await;
    result.expect("the wait for the paused relay extends the timeout").unwrap_err();
}

/// One fetch in four dials the running relay last, after 2.8 s.
#[tokio::test]
async fn paused_relays_that_are_dialed_first_do_not_extend_the_timeout_of_a_fetch() {
    let mut cluster = Cluster::prepare(4);
    (0..4).for_each(|index| cluster.start_relay(index));
    let _pauses = join_all(cluster.relays[1..].iter().map(|relay| relay.pause())).await;
    let network = &cluster.keys.network;
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("a@news.example").unwrap()));
    let run_fetch = async |_| {
        let transport = Arc::new(cluster.create_transport(Pooling::PerOperation));
        let operation = Core::new(network.clone(), transport, Timing::default()).start_operation();
        let result = timeout(Duration::from_millis(14_700), operation.fetch(&plan, drop)).await;
        result.expect("the dials of the paused relays extend the timeout").unwrap_err();
    };
    join_all((0..OPERATION_COUNT).map(run_fetch)).await;
}

/// Fails if a fetch through `transport` outlasts `limit`. No server of `cluster` runs.
async fn expect_fetch_error_within(limit: Duration, cluster: &Cluster, transport: RelayTransport) {
    let network = cluster.keys.network.clone();
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("a@news.example").unwrap()));
    let operation = Core::new(network, Arc::new(transport), Timing::default()).start_operation();
    let result = timeout(limit, operation.fetch(&plan, drop)).await;
    result.expect("the dials of the paused relays extend the timeout").unwrap_err();
}

/// journal/bugs/open/transport/dial-1.md. One fetch in five dials the running relay last, after 4.4 s.
#[tokio::test]
async fn four_paused_relays_do_not_extend_the_timeout_of_a_fetch() {
    let mut cluster = Cluster::prepare(5);
    (0..5).for_each(|index| cluster.start_relay(index));
    let _pauses = join_all(cluster.relays[1..].iter().map(|relay| relay.pause())).await;
    let run_fetch = |_| {
        let transport = cluster.create_transport(Pooling::PerOperation);
        expect_fetch_error_within(Duration::from_millis(14_700), &cluster, transport)
    };
    join_all((0..3 * OPERATION_COUNT).map(run_fetch)).await;
}

/// journal/bugs/open/transport/dial-1.md. The second dial starts after 2 s.
#[tokio::test]
async fn paused_relay_behind_a_proxy_does_not_extend_the_timeout_of_a_fetch() {
    fetch_behind_paused_relays(1, Duration::from_millis(13_900)).await;
}

/// journal/bugs/open/transport/dial-1.md. The fourth dial starts after 6 s.
#[tokio::test]
async fn three_paused_relays_behind_a_proxy_do_not_extend_the_timeout_of_a_fetch() {
    fetch_behind_paused_relays(3, Duration::from_millis(12_900)).await;
}

/// An expected failure: see journal/bugs/open/transport/dial-1.md. The fetch ends after 14 s.
#[tokio::test]
#[should_panic(expected = "the dials of the paused relays extend the timeout")]
async fn four_paused_relays_behind_a_proxy_do_not_extend_the_timeout_of_a_fetch() {
    fetch_behind_paused_relays(4, Duration::from_millis(12_900)).await;
}

async fn fetch_behind_paused_relays(paused_count: usize, limit: Duration) {
    let (mut cluster, mut proxy) = (Cluster::prepare(paused_count + 1), Node::reserve_port());
    cluster.start_relay(0);
    // The proxy chooses the targets, so all entries need the key of the running relay.
    let key = cluster.relay_entries[0].key;
    cluster.relay_entries.iter_mut().for_each(|entry| entry.key = key);
    let paused_relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut targets = vec![paused_relay.local_addr().unwrap(); paused_count];
    targets.push(cluster.relays[0].get_address());
    let (sender, _reports) = mpsc::unbounded_channel();
    proxy.start(|listener| serve_socks5(listener, targets, sender));
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    expect_fetch_error_within(limit, &cluster, transport).await;
}
