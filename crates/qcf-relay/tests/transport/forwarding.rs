//! A working relay: multiplexing, cancellation, separation of operations, and bad input.

use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use futures::future::{join_all, try_join_all};
use qcf_channel::StatusCode;
use qcf_net::transport::{ErrorKind, Pooling, Transport};
use qcf_protocol::{
    oblivious::{KEY_PATH, MAX_SEALED_SIZE, REQUEST_PATH, Route, STREAM_PATH, SignedGatewayKey},
    testing::TestNetwork,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::harness::{Cluster, SERVER_COUNT, WITHHELD_REQUEST, read_records, wait_until};

#[tokio::test]
async fn concurrent_calls_get_their_own_responses() {
    let mut cluster = Cluster::prepare(2);
    cluster.relay_configs[1].delay_ms = 5;
    cluster.start_all();
    let transport = cluster.create_transport(Pooling::Shared { connections_per_relay: 2 });
    let servers: Vec<_> = (0..SERVER_COUNT).map(|index| cluster.get_server(index)).collect();
    let calls = (1..=257).map(async |count| {
        let (server, context) = (&servers[count % SERVER_COUNT], cluster.create_context());
        read_records(&transport, server, &context, count as u64).await
    });
    try_join_all(calls).await.unwrap();
}

#[tokio::test]
async fn each_operation_has_its_own_connection_unless_pooling_is_shared() {
    let cluster = Cluster::start(1);
    let server = cluster.get_server(0);
    for (pooling, expected_count) in
        [(Pooling::PerOperation, 3), (Pooling::Shared { connections_per_relay: 1 }, 1)]
    {
        let transport = cluster.create_transport(pooling);
        let mut sizes = Vec::new();
        for context in [(); 3].map(|()| cluster.create_context()) {
            for _ in 0..2 {
                sizes.push(
                    read_records(&transport, &server, &context, 1).await.unwrap().bytes_received,
                );
            }
        }
        // Only the first response on a connection includes the greeting.
        let greeting_count = sizes.iter().filter(|&size| size > sizes.last().unwrap()).count();
        assert_eq!(greeting_count, expected_count, "{pooling:?}: {sizes:?}");
    }
}

#[tokio::test]
async fn cancellation_reaches_the_handler_and_spares_other_calls() {
    let cluster = Cluster::start(1);
    let (server, context) = (cluster.get_server(0), cluster.create_context());
    let transport = cluster.create_transport(Pooling::PerOperation);
    let wait_for_withheld = |count| {
        let script = &cluster.script;
        wait_until("the handler holds the expected requests", async move || {
            script.get_withheld_count() == count
        })
    };
    let cancel_calls = async {
        for _ in 0..3 {
            tokio::select! {
                _ = join_all((0..1000).map(|_| transport.call(&server, &WITHHELD_REQUEST, &context))) => panic!("answered"),
                () = wait_for_withheld(1001) => {}
            }
            wait_for_withheld(1).await;
        }
    };
    tokio::select! {
        result = transport.call(&server, &WITHHELD_REQUEST, &context) => panic!("the remaining call ended: {result:?}"),
        () = cancel_calls => {}
    }
    wait_for_withheld(0).await;
}

#[tokio::test]
async fn server_outside_the_roster_is_refused() {
    let cluster = Cluster::start(1);
    let mut unknown_server = cluster.get_server(0);
    unknown_server.identity_key =
        TestNetwork::new(4, 0, 2).servers[0].identity_key.get_public_key();
    let transport = cluster.create_transport(Pooling::PerOperation);
    let error =
        read_records(&transport, &unknown_server, &cluster.create_context(), 1).await.unwrap_err();
    assert_eq!((error.kind, error.was_sent), (ErrorKind::ServerUnreachable, false));
}

#[tokio::test]
async fn malformed_requests_are_refused_and_service_continues() {
    let cluster = Cluster::start(1);
    let server = cluster.get_server(0);
    let connection = cluster.connect_relay().await;
    let response = connection.post(KEY_PATH, server.identity_key.0.to_vec().into()).await.unwrap();
    let route = Route {
        server: server.identity_key,
        key: SignedGatewayKey::decode(&response.body).unwrap().key,
    };

    let mut rng = StdRng::seed_from_u64(1);
    let mut statuses = HashSet::new();
    for size in 0..200 {
        let noise: Vec<u8> = (0..size).map(|_| rng.random()).collect();
        // A valid Oblivious HTTP header takes the noise as far as the decryption.
        let with_header = [&[route.key.key_id, 0, 0x20, 0, 1, 0, 1], &noise[..]].concat();
        for body in [route.prepend_to(&noise), route.prepend_to(&with_header), noise] {
            for path in [REQUEST_PATH, STREAM_PATH, KEY_PATH, "/other"] {
                statuses.insert(connection.post(path, body.clone().into()).await.unwrap().status);
            }
        }
    }
    assert_eq!(
        statuses,
        [StatusCode::BAD_REQUEST, StatusCode::NOT_FOUND, StatusCode::BAD_GATEWAY].into()
    );
    let oversized =
        connection.post(REQUEST_PATH, vec![0; MAX_SEALED_SIZE + 1].into()).await.unwrap();
    assert_eq!(oversized.status, StatusCode::PAYLOAD_TOO_LARGE);
    assert_eq!(cluster.script.read_count.load(SeqCst), 0);
    read_records(
        &cluster.create_transport(Pooling::PerOperation),
        &server,
        &cluster.create_context(),
        1,
    )
    .await
    .unwrap();
}

#[tokio::test]
async fn relay_and_gateway_log_no_client_address() {
    let log_file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter("qcf=trace")
        .with_writer(Arc::new(log_file.reopen().unwrap()))
        .finish();
    tracing::subscriber::set_global_default(subscriber).unwrap();
    let mut cluster = Cluster::start(1);
    let transport = cluster.create_transport(Pooling::PerOperation);
    let server = cluster.get_server(0);
    read_records(&transport, &server, &cluster.create_context(), 1).await.unwrap();
    cluster.connect_relay().await.post(REQUEST_PATH, "noise".into()).await.unwrap();
    cluster.relays[0].kill();

    let log = std::fs::read_to_string(log_file.path()).unwrap();
    assert!(log.contains("connected to a server") && !log.contains("127.0.0.1"), "{log}");
}
