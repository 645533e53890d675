//! Streamed responses, and reads during an outage.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::try_join_all};
use qcf_net::core::{Core, FetchPlan, Timing};
use qcf_net::transport::{ErrorKind, OperationContext, Pooling, Transport, TransportStream};
use qcf_protocol::{Address, ReadRequest, read::MAX_STREAM_RECORD_COUNT};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, create_range, read_records, wait_until};

/// Opens a stream of the largest size at server 0, which then stalls.
async fn open_stalling_stream(cluster: &Cluster, context: &OperationContext) -> TransportStream {
    cluster.wait_for_complete_greeting().await;
    let request = ReadRequest::Range(create_range(MAX_STREAM_RECORD_COUNT, true));
    let transport = cluster.create_transport(Pooling::PerOperation);
    transport.open_stream(&cluster.get_server(0), &request, context).await.unwrap()
}

#[tokio::test]
async fn chunks_arrive_before_the_end_and_a_stalled_server_is_not_link_time() {
    let mut cluster = Cluster::prepare(1);
    cluster.relay_configs[0].delay_ms = 5;
    cluster.start_all();
    let context = cluster.create_context();
    let mut stream = open_stalling_stream(&cluster, &context).await;
    for _ in 0..64 {
        stream.chunks.next().await.unwrap().unwrap();
    }
    let transfer_time = context.get_meter().get_transfer_time();
    sleep(Duration::from_millis(100)).await;
    assert_eq!(context.get_meter().get_transfer_time(), transfer_time);
}

#[tokio::test]
async fn server_that_withholds_the_end_of_a_stream_does_not_see_the_client_leave() {
    let cluster = Cluster::start(1);
    drop(open_stalling_stream(&cluster, &cluster.create_context()).await);
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    // These pass both of the relay's connections after any cancellation.
    for _ in 0..4 {
        read_records(&transport, &server, &cluster.create_context(), 1).await.unwrap();
    }
    assert_eq!(cluster.script.get_withheld_count(), 1);
}

/// The client reads nothing until the server is dead, so back-pressure would lose most chunks.
#[tokio::test]
async fn relay_takes_a_stream_at_the_pace_of_the_server_and_reports_its_death_after_the_chunks() {
    let mut cluster = Cluster::prepare(1);
    cluster.relay_configs[0].connections_per_server = 1;
    cluster.start_all();
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    let stream = open_stalling_stream(&cluster, &context).await;
    // The gateway writes these streams after the older one.
    for _ in 0..2 {
        read_records(
            &transport,
            &cluster.get_server(0),
            &cluster.create_context(),
            MAX_STREAM_RECORD_COUNT,
        )
        .await
        .unwrap();
    }
    cluster.gateways[0].kill();
    let mut results = stream.chunks.collect::<Vec<_>>().await;
    assert_eq!(results.pop().unwrap().unwrap_err().kind, ErrorKind::ServerUnreachable);
    assert_eq!(results.iter().flatten().count(), 64);
}

#[tokio::test]
async fn stream_ends_with_an_error_if_its_relay_dies() {
    let mut cluster = Cluster::start(1);
    let stream = open_stalling_stream(&cluster, &cluster.create_context()).await;
    cluster.relays[0].kill();
    let error = stream.chunks.collect::<Vec<_>>().await.pop().unwrap().unwrap_err();
    assert!(matches!(error.kind, ErrorKind::RelayUnavailable(_)), "{error:?}");
}

#[tokio::test]
async fn server_that_the_greeting_omits_fails_without_a_round_trip() {
    let mut cluster = Cluster::prepare(1);
    (1..4).for_each(|index| cluster.start_gateway(index));
    cluster.start_relay(0);
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    read_records(&transport, &cluster.get_server(1), &cluster.create_context(), 1).await.unwrap();

    let (context, request) = (cluster.create_context(), ReadRequest::Range(create_range(1, false)));
    transport.connect(&context).await.unwrap();
    let open_without_waiting = || transport.open_stream(&server, &request, &context).now_or_never();
    assert_eq!(open_without_waiting().unwrap().err().unwrap().kind, ErrorKind::ServerUnreachable);
    assert!(open_without_waiting().is_none(), "the second call did not ask the relay");
}

#[tokio::test]
async fn reads_during_an_outage_wait_and_are_each_served_once_when_the_servers_return() {
    let mut cluster = Cluster::prepare(1);
    cluster.start_relay(0);
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    let contexts = [(); 70].map(|()| cluster.create_context());
    let mut reads = pin!(try_join_all(
        contexts.iter().map(|context| read_records(&transport, &server, context, 100))
    ));
    assert!(timeout(Duration::from_millis(300), &mut reads).await.is_err(), "a read did not wait");
    cluster.script.is_serving.store(false, SeqCst);
    (0..3).for_each(|index| cluster.start_gateway(index));
    assert!(timeout(Duration::from_millis(700), &mut reads).await.is_err(), "no server serves yet");
    cluster.script.is_serving.store(true, SeqCst);
    reads.await.unwrap();
    assert_eq!(cluster.script.read_count.load(SeqCst), contexts.len());
}

#[tokio::test]
async fn fetch_does_not_hedge_while_it_waits_in_the_queue() {
    let mut cluster = Cluster::prepare(1);
    cluster.start_relay(0);
    let (network, transport) =
        (cluster.keys.network.clone(), cluster.create_transport(Pooling::PerOperation));
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("ada@news.example").unwrap()));
    let timing = Timing { timeout: Duration::from_secs(1), ..Timing::default() };
    let operation = Core::new(network, Arc::new(transport), timing).start_operation();
    assert!(
        timeout(2 * timing.timeout, operation.fetch(&plan, drop)).await.is_err(),
        "it timed out"
    );
    assert_eq!(operation.get_traffic().call_count, 1);
}

/// The relay holds the read for 6 s. Half of the timeout remains after that, and not all of it.
#[tokio::test]
async fn wait_for_dead_servers_counts_towards_the_timeout_of_a_fetch() {
    let mut cluster = Cluster::prepare(1);
    cluster.start_relay(0);
    let (network, transport) =
        (cluster.keys.network.clone(), cluster.create_transport(Pooling::PerOperation));
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("ada@news.example").unwrap()));
    let timing = Timing { timeout: Duration::from_secs(6), ..Timing::default() };
    let operation = Core::new(network, Arc::new(transport), timing).start_operation();
    let result = timeout(2 * timing.timeout, operation.fetch(&plan, drop)).await;
    let error = result.expect("the fetch outlasted its timeout").unwrap_err();
    assert!(error.to_string().contains("fewer than a quorum"), "{error}");
}

#[tokio::test]
async fn fetch_that_outlasts_the_hold_of_the_relay_waits_in_the_queue_again() {
    let mut cluster = Cluster::prepare(1);
    cluster.start_relay(0);
    let (network, transport) =
        (cluster.keys.network.clone(), cluster.create_transport(Pooling::PerOperation));
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("ada@news.example").unwrap()));
    // With this round trip, no hedge round is due during the test.
    let timing = Timing {
        round_trip: Duration::from_secs(10),
        timeout: Duration::from_secs(120),
        ..Timing::default()
    };
    let operation = Core::new(network, Arc::new(transport), timing).start_operation();
    let wait_after_failure = async {
        wait_until("a call fails", async || !operation.get_traffic().faults.is_empty()).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
    };
    tokio::select! {
        result = operation.fetch(&plan, drop) => panic!("{result:?}"),
        () = wait_after_failure => {}
    }
    let traffic = operation.get_traffic();
    assert_eq!((traffic.call_count, traffic.faults.len()), (2, 1));
}

#[tokio::test]
async fn only_the_first_read_of_an_interactive_operation_gets_padding() {
    let cluster = Cluster::start(1);
    // A read that passes through the queue receives a second greeting.
    wait_until("the relay has no queue", async || {
        !cluster.wait_for_complete_greeting().await.has_queue
    })
    .await;
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    let contexts = [(); 2].map(|()| cluster.create_context());
    contexts[0].set_interactive();
    let mut sizes = Vec::new();
    for context in contexts.iter().cycle().take(4) {
        sizes.push(read_records(&transport, &server, context, 1).await.unwrap().bytes_received);
    }
    assert_eq!([sizes[0] - sizes[1], sizes[2] - sizes[3]], [32 << 10, 0]);
}
