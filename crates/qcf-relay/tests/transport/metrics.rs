//! The relay's admin endpoint.

use std::net::SocketAddr;

use qcf_net::transport::{Pooling, Transport};
use qcf_protocol::{Request, mixing::MixingRequest};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    certificates::{AUTHORITY, prepare_cluster},
    harness::{Cluster, WITHHELD_REQUEST, read_records, wait_until},
    node::Node,
};

const ALERT_RULES: &str = include_str!("../../../../packaging/relay-alerts.example.yml");

async fn fetch_metrics(address: SocketAddr) -> String {
    let (mut socket, mut text) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut text).await.unwrap();
    text
}

#[tokio::test]
async fn metrics_follow_requests_and_servers_and_cover_the_example_alerts() {
    let mut cluster = prepare_cluster(&AUTHORITY.issue_certificate("localhost", 3000));
    let admin_port = Node::reserve_port();
    let address = admin_port.get_address();
    cluster.relay_configs[0].admin_listen = Some(address);
    cluster.start_all();
    cluster.wait_for_complete_greeting().await;
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    // At a relay that has just started, the first read may also wait in the queue.
    read_records(&transport, &cluster.get_server(0), &context, 100).await.unwrap();
    let metrics = fetch_metrics(address).await;
    let has_count =
        |count: &u32| metrics.contains(&format!("\nqcf_relay_requests_total {count}\n"));
    let initial_count = (1..=2).find(has_count).expect(&metrics);
    read_records(&transport, &cluster.get_server(0), &context, 100).await.unwrap();
    cluster.gateways[0].kill();
    read_records(&transport, &cluster.get_server(0), &context, 100).await.unwrap_err();

    for expected in [
        "servers_reachable 3",
        &format!("requests_total {}", initial_count + 2),
        "failed_requests_total 1",
        "connection_count 1",
        "memory_used_bytes 0",
    ] {
        let line = format!("\nqcf_relay_{expected}\n");
        wait_until(expected, async || fetch_metrics(address).await.contains(&line)).await;
    }
    let metrics = fetch_metrics(address).await;
    let words =
        ALERT_RULES.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("qcf_")) {
        assert!(metrics.contains(&format!("\n{name} ")), "no metric {name} in\n{metrics}");
    }
}

/// Admission control limits the requests in progress.
#[tokio::test]
async fn held_upload_is_no_request_in_progress() {
    let (mut cluster, admin_port) = (Cluster::prepare(1), Node::reserve_port());
    let address = admin_port.get_address();
    cluster.relay_configs[0].admin_listen = Some(address);
    cluster.start_all();
    cluster.wait_for_complete_greeting().await;
    let (transport, server) =
        (cluster.create_transport(Pooling::PerOperation), cluster.get_server(0));
    let call = async |request| transport.call(&server, &request, &cluster.create_context()).await;
    let upload = Request::Mixing(Box::new(MixingRequest::Upload(Default::default())));
    let read_metrics = async {
        wait_until("both requests wait", async || cluster.script.get_withheld_count() == 2).await;
        fetch_metrics(address).await
    };
    tokio::select! {
        metrics = read_metrics => assert!(metrics.contains("\nqcf_relay_requests_in_progress 1\n"), "{metrics}"),
        _ = async { tokio::join!(call(upload), call(WITHHELD_REQUEST)) } => panic!("the requests have ended"),
    }
}
