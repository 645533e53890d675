//! Dead, paused and isolated relays and servers.

use std::sync::atomic::Ordering::SeqCst;

use futures::future::try_join_all;
use qcf_net::transport::{ErrorKind, OperationContext, Pooling, RelayTransport, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    harness::{Cluster, WITHHELD_REQUEST, read_records, wait_until},
    node::Node,
};

/// Enough operations that each of three relays is the first choice of one.
fn create_contexts(cluster: &Cluster) -> [OperationContext; 48] {
    [(); 48].map(|()| cluster.create_context())
}

async fn fetch_in_each(
    cluster: &Cluster,
    transport: &RelayTransport,
    contexts: &[OperationContext],
) {
    let server = cluster.get_server(0);
    try_join_all(contexts.iter().map(|context| read_records(transport, &server, context, 1)))
        .await
        .unwrap();
}

#[tokio::test]
async fn dead_and_paused_relays_stop_neither_new_nor_open_connections() {
    for pooling in [Pooling::PerOperation, Pooling::Shared { connections_per_relay: 2 }] {
        let mut cluster = Cluster::start(3);
        let (transport, contexts) = (cluster.create_transport(pooling), create_contexts(&cluster));
        fetch_in_each(&cluster, &transport, &contexts).await;
        cluster.relays[0].kill();
        let pause = cluster.relays[1].pause().await;
        fetch_in_each(&cluster, &transport, &contexts).await;
        fetch_in_each(&cluster, &cluster.create_transport(pooling), &create_contexts(&cluster))
            .await;

        drop(pause);
        cluster.relays[2].kill();
        fetch_in_each(&cluster, &transport, &contexts).await;
    }
}

#[tokio::test]
async fn only_relay_is_used_again_after_its_restart() {
    let mut cluster = Cluster::start(1);
    let (transport, contexts) =
        (cluster.create_transport(Pooling::PerOperation), create_contexts(&cluster));
    fetch_in_each(&cluster, &transport, &contexts).await;
    cluster.start_relay(0);
    fetch_in_each(&cluster, &transport, &contexts).await;
}

#[tokio::test]
async fn relay_that_reaches_no_server_is_passed_over() {
    let mut cluster = Cluster::prepare(2);
    let closed_port = Node::reserve_port();
    cluster.redirect_gateways(|_| closed_port.get_address());
    cluster.start_all();
    fetch_in_each(
        &cluster,
        &cluster.create_transport(Pooling::PerOperation),
        &create_contexts(&cluster),
    )
    .await;
}

#[tokio::test]
async fn request_is_unsent_if_no_relay_connects() {
    let mut cluster = Cluster::start(2);
    cluster.relays[0].kill();
    cluster.relay_entries[1].key = cluster.relay_entries[0].key;
    for entries in [&cluster.relay_entries[..], &[]] {
        let transport = RelayTransport::new(entries, Pooling::PerOperation);
        let error = read_records(&transport, &cluster.get_server(0), &cluster.create_context(), 1)
            .await
            .unwrap_err();
        assert!(
            matches!(error.kind, ErrorKind::RelayUnavailable(_)) && !error.was_sent,
            "{error:?}"
        );
    }
    assert_eq!(cluster.script.read_count.load(SeqCst), 0);
}

#[tokio::test]
async fn request_is_sent_if_the_relay_dies_while_it_waits() {
    let mut cluster = Cluster::start(1);
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    let context = cluster.create_context();
    let kill_relay = async {
        wait_until("the request arrives", async || cluster.script.get_withheld_count() == 1).await;
        cluster.relays[0].kill();
    };
    let (result, ()) =
        tokio::join!(transport.call(&server, &WITHHELD_REQUEST, &context), kill_relay);
    assert!(result.unwrap_err().was_sent);
}

#[tokio::test]
async fn dead_or_paused_server_is_reported_and_used_again_when_it_returns() {
    let mut cluster = Cluster::start(1);
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    let context = cluster.create_context();
    let fetch = async || read_records(&transport, &server, &context, 1).await;
    for index in 0..cluster.gateways.len() {
        read_records(&transport, &cluster.get_server(index), &context, 1).await.unwrap();
    }

    let pause = cluster.gateways[0].pause().await;
    assert_eq!(fetch().await.unwrap_err().kind, ErrorKind::ServerUnreachable);
    drop(pause);
    wait_until("the resumed server answers", async || fetch().await.is_ok()).await;

    cluster.gateways[0].kill();
    assert_eq!(fetch().await.unwrap_err().kind, ErrorKind::ServerUnreachable);
    cluster.start_gateway(0);
    wait_until("the restarted server answers under its new key", async || fetch().await.is_ok())
        .await;
}

#[tokio::test]
async fn captive_portal_is_named_as_the_cause() {
    let mut cluster = Cluster::prepare(1);
    cluster.relays[0].start(async |listener| {
        let (mut socket, _) = listener.accept().await?;
        socket.write_all(b"HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n").await?;
        socket.read_to_end(&mut Vec::new()).await
    });
    let transport = cluster.create_transport(Pooling::PerOperation);
    let error = transport.connect(&cluster.create_context()).await.unwrap_err();
    assert!(error.to_string().contains("captive portal"), "{error}");
}
