//! Rotation and distribution of gateway keys.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use qcf_channel::StatusCode;
use qcf_net::transport::Pooling;
use qcf_protocol::oblivious::{KEY_PATH, REQUEST_PATH, Route, VerifiedGatewayKey};

use crate::harness::{Cluster, WITHHELD_REQUEST, read_records, wait_until};

#[tokio::test]
async fn replaced_key_is_never_forwarded_and_the_client_adopts_its_successor() {
    let mut cluster = Cluster::prepare(1);
    cluster.key_lifetime = Duration::from_secs(4);
    cluster.start_all();
    let (server, context) = (cluster.get_server(0), cluster.create_context());
    let transport = cluster.create_transport(Pooling::PerOperation);
    let first_reply = read_records(&transport, &server, &context, 1).await.unwrap();

    let connection = cluster.connect_relay().await;
    let fetch_key = async || {
        let response =
            connection.post(KEY_PATH, server.identity_key.0.to_vec().into()).await.unwrap();
        VerifiedGatewayKey::decode(&response.body, &server.identity_key).unwrap()
    };
    let old_key = fetch_key().await;
    wait_until("the relay has a new key", async || fetch_key().await != old_key).await;

    // The gateway still holds the old key, and would not answer this request.
    let (sealed, _) = old_key.seal_request(&WITHHELD_REQUEST).unwrap();
    let route = Route { server: server.identity_key, key: old_key.get_signed_key().key };
    let response = connection.post(REQUEST_PATH, route.prepend_to(&sealed).into()).await.unwrap();
    assert_eq!(response.status, StatusCode::CONFLICT);

    let second_reply = read_records(&transport, &server, &context, 1).await.unwrap();
    assert!(second_reply.bytes_sent > first_reply.bytes_sent, "the request is sealed twice");
    assert_eq!(cluster.script.read_count.load(SeqCst), 2);
}
