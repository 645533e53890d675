//! Relays and circuits that stay connected, and delay an operation without failing it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use qcf_channel::{HttpResponse, Limits, Reservation, Responder, Service, StatusCode};
use qcf_crypto::ed25519::SigningKey;
use qcf_net::{
    core::{Core, Timing},
    transport::{Pooling, RelayTransport, Transport},
};
use qcf_protocol::{
    MailboxQuery, Nonce, RelayEntry, Request, codec,
    oblivious::{MAX_SEALED_SIZE, RelayGreeting},
    registration::{Claim, RegistrationRequest, Step},
};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, timeout},
};

use crate::{
    harness::{Cluster, read_records},
    node::Node,
    socks5::serve_socks5,
};

/// Enough operations that the healthy relay is the last choice of one.
const OPERATION_COUNT: usize = 24;
const WAIT_NOTICE: [u8; 3] = [0x16, 3, 3];
/// Holds a relay's handshake and greeting, and no response.
const HANDSHAKE_BYTES: u64 = 3000;

/// Greets like a real relay, and answers every request with 240 kB of zeros.
struct JunkRelay(RelayGreeting);

#[async_trait]
impl Service for JunkRelay {
    fn get_greeting(&self) -> Bytes {
        codec::encode(&self.0).into()
    }

    async fn answer_request(
        &self,
        _: &str,
        _: Bytes,
        _: &mut Reservation,
        _: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        Ok(HttpResponse::from_body(vec![0; 240_000]))
    }
}

async fn send_wait_notices(listener: TcpListener) -> io::Result<()> {
    let mut sockets = Vec::new();
    loop {
        let (mut socket, _) = listener.accept().await?;
        socket.write_all(&WAIT_NOTICE).await?;
        sockets.push(socket);
    }
}

/// Forwards connections to `relay`. After the handshake, `byte_count` bytes from the relay pass in each
/// `interval`.
async fn throttle_relay(
    listener: TcpListener,
    relay: SocketAddr,
    byte_count: u64,
    interval: Duration,
) -> io::Result<()> {
    loop {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_relay, mut to_relay) = TcpStream::connect(relay).await?.into_split();
        tokio::spawn(async move { io::copy(&mut from_client, &mut to_relay).await });
        tokio::spawn(async move {
            io::copy(&mut (&mut from_relay).take(HANDSHAKE_BYTES), &mut to_client).await?;
            sleep(interval).await;
            while io::copy(&mut (&mut from_relay).take(byte_count), &mut to_client).await? > 0 {
                sleep(interval).await;
            }
            io::Result::Ok(())
        });
    }
}

/// Returns the entries of the cluster's relay, and of `nodes` under its key.
fn list_relays(cluster: &Cluster, nodes: &[Node]) -> Vec<RelayEntry> {
    let relay = &cluster.relay_entries[0];
    let to_entry =
        |node: &Node| RelayEntry { address: node.get_address().to_string(), key: relay.key };
    nodes.iter().map(to_entry).chain([relay.clone()]).collect()
}

/// Fails if one of [`OPERATION_COUNT`] runs of `operation` takes over `limit`.
async fn expect_each_within(limit: Duration, operation: impl AsyncFn()) {
    let operations = join_all((0..OPERATION_COUNT).map(|_| operation()));
    timeout(limit, operations).await.expect("an operation stays with a relay that stalls");
}

#[tokio::test]
async fn two_relays_that_send_a_wait_notice_and_stall_delay_no_dial_of_the_third() {
    let (cluster, mut nodes) = (Cluster::start(1), [(); 2].map(|()| Node::reserve_port()));
    nodes.iter_mut().for_each(|node| node.start(send_wait_notices));
    cluster.wait_for_complete_greeting().await;
    expect_each_within(Duration::from_secs(20), async || {
        let transport = RelayTransport::new(&list_relays(&cluster, &nodes), Pooling::PerOperation);
        transport.connect(&cluster.create_context()).await.unwrap();
    })
    .await;
}

/// A response would take five minutes, and the connection is never silent.
#[tokio::test]
async fn relay_that_trickles_holds_neither_a_send_nor_a_read() {
    let (cluster, mut nodes) = (Cluster::start(1), [Node::reserve_port()]);
    let (relay, interval) = (cluster.relays[0].get_address(), Duration::from_millis(100));
    nodes[0].start(|listener| throttle_relay(listener, relay, 1, interval));
    cluster.wait_for_complete_greeting().await;
    let (server, request) =
        (cluster.get_server(0), Request::Fresh(Nonce([1; 32]), MailboxQuery(Vec::new())));
    let create_transport =
        || RelayTransport::new(&list_relays(&cluster, &nodes), Pooling::PerOperation);
    let send = expect_each_within(Duration::from_secs(30), async || {
        create_transport().call(&server, &request, &cluster.create_context()).await.unwrap();
    });
    let read = expect_each_within(Duration::from_secs(30), async || {
        read_records(&create_transport(), &server, &cluster.create_context(), 32).await.unwrap();
    });
    tokio::join!(send, read);
}

/// At 80 kbit/s, all of the response's 24 s would count as the time of a slow link.
#[tokio::test]
async fn relay_that_sends_junk_at_the_rate_of_a_slow_link_does_not_hold_a_send() {
    let (cluster, [mut junk, mut throttle]) =
        (Cluster::start(1), [(); 2].map(|()| Node::reserve_port()));
    let service = Arc::new(JunkRelay(cluster.wait_for_complete_greeting().await));
    let (key, junk_address) = (SigningKey::from_bytes(&[9; 32]), junk.get_address());
    let entry =
        RelayEntry { address: throttle.get_address().to_string(), key: key.get_public_key() };
    let limits = Limits {
        max_connections: OPERATION_COUNT,
        max_request_bytes: MAX_SEALED_SIZE,
        memory_budget_bytes: 1 << 26,
        stall_timeout: Duration::from_secs(60),
    };
    junk.start(|listener| async move {
        qcf_channel::serve_https(listener, &key, limits, service).await
    });
    throttle.start(|it| throttle_relay(it, junk_address, 1000, Duration::from_millis(100)));
    let (relays, server) = ([entry, cluster.relay_entries[0].clone()], cluster.get_server(0));
    let request = Request::Fresh(Nonce([1; 32]), MailboxQuery(Vec::new()));
    expect_each_within(Duration::from_secs(20), async || {
        let transport = RelayTransport::new(&relays, Pooling::PerOperation);
        transport.call(&server, &request, &cluster.create_context()).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn circuit_to_the_only_relay_that_goes_silent_is_replaced() {
    let (cluster, [mut circuit, mut proxy]) =
        (Cluster::start(1), [(); 2].map(|()| Node::reserve_port()));
    let relay = cluster.relays[0].get_address();
    circuit.start(|listener| throttle_relay(listener, relay, 1, Duration::from_secs(3600)));
    let (sender, _reports) = tokio::sync::mpsc::unbounded_channel();
    proxy.start(|listener| serve_socks5(listener, vec![circuit.get_address(), relay], sender));
    cluster.wait_for_complete_greeting().await;

    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let core = Core::new(cluster.keys.network.clone(), Arc::new(transport), Timing::default());
    let start = Instant::now();
    core.start_operation().get_fresh_checkpoint().await.unwrap();
    assert!(start.elapsed() > Duration::from_secs(4), "the first circuit has answered");
}

#[tokio::test]
async fn timeout_names_the_link_if_every_circuit_goes_silent() {
    let (cluster, [mut circuit, mut proxy]) =
        (Cluster::start(1), [(); 2].map(|()| Node::reserve_port()));
    let relay = cluster.relays[0].get_address();
    circuit.start(|listener| throttle_relay(listener, relay, 1, Duration::from_secs(3600)));
    let (sender, reports) = tokio::sync::mpsc::unbounded_channel();
    proxy.start(|listener| serve_socks5(listener, vec![circuit.get_address()], sender));
    cluster.wait_for_complete_greeting().await;

    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let core = Core::new(cluster.keys.network.clone(), Arc::new(transport), Timing::default());
    let error = core.start_operation().get_fresh_checkpoint().await.unwrap_err();
    assert!(reports.len() > 1, "the first circuit was not replaced");
    assert!(error.is_link_failure(), "{error}");
}

/// Each stalled circuit may resume, and three uploads would overload the slowest link.
#[tokio::test]
async fn email_is_uploaded_on_two_circuits_at_most() {
    assert_eq!(list_uploads_after_stalls(false).await, (false, true));
}

/// The repeats of younger calls would otherwise upload on a third circuit: journal/bugs/fixed/transport/upload-3.md.
#[tokio::test]
async fn last_attempt_of_an_upload_is_cancelled_if_it_stalls_beside_another() {
    assert_eq!(
        list_uploads_after_stalls(true).await,
        (false, false),
        "a stalled attempt still uploads"
    );
}

/// Returns whether the second and the third circuit of an email still upload once the first has resumed.
/// If `is_third_silent`, that is checked after the client has found the third one silent.
async fn list_uploads_after_stalls(is_third_silent: bool) -> (bool, bool) {
    let (cluster, mut proxy) = (Cluster::start(1), Node::reserve_port());
    let circuits = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (sender, _reports) = tokio::sync::mpsc::unbounded_channel();
    let targets = vec![circuits.local_addr().unwrap()];
    proxy.start(|listener| serve_socks5(listener, targets, sender));
    cluster.wait_for_complete_greeting().await;
    // Returns the client's socket within the first round of slices, which has 10 kB.
    let stall_circuit = async || {
        let (mut client, _) = circuits.accept().await.unwrap();
        let mut relay = TcpStream::connect(cluster.relays[0].get_address()).await.unwrap();
        let ((from_client, mut to_client), (mut from_relay, mut to_relay)) =
            (client.split(), relay.split());
        let mut first_bytes = from_client.take(5000);
        tokio::select! {
            _ = io::copy(&mut first_bytes, &mut to_relay) => {}
            _ = io::copy(&mut from_relay, &mut to_client) => {}
        }
        client
    };
    let is_uploading = async |socket: &mut TcpStream| {
        let _ = timeout(Duration::from_secs(1), io::copy(socket, &mut io::sink())).await;
        let mut slice = [0; 2000];
        matches!(timeout(Duration::from_secs(5), socket.read_exact(&mut slice)).await, Ok(Ok(_)))
    };
    let list_uploads = async {
        let (mut first, mut second) = (stall_circuit().await, stall_circuit().await);
        // The first circuit resumes, with a TLS record of 4,096 bytes that takes an hour.
        tokio::spawn(async move {
            first.write_all(&[0x17, 3, 3, 0x10, 0]).await.unwrap();
            while first.write_all(&[0]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        let mut third = stall_circuit().await;
        if is_third_silent {
            // The client finds it silent after 9 s, and would close it after 19 s.
            sleep(Duration::from_secs(12)).await;
        }
        tokio::join!(is_uploading(&mut second), is_uploading(&mut third))
    };
    let (server, context) = (cluster.get_server(0), cluster.create_context());
    let claim = Claim {
        scope: Default::default(),
        address: "ada@news.example".parse().unwrap(),
        device_key: server.identity_key,
        time_s: 0,
    };
    let step = Step::RedeemEmail(vec![0; 200_000]);
    let request = Request::Registration(Box::new(RegistrationRequest {
        epoch: 0,
        claim,
        step,
        delegation: None,
    }));
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    tokio::select! {
        result = transport.call(&server, &request, &context) => panic!("the call ended: {:?}", result.err()),
        uploads = list_uploads => uploads,
    }
}
