//! A relay follows verified roster changes, and only those.

use std::sync::atomic::Ordering::SeqCst;

use qcf_client::transport::Pooling;
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{Link, MailboxQuery, Nonce};
use qcf_server::gateway;

use crate::{
    harness::{Cluster, ROUND_TRIP, fetch_page, wait_until},
    node::Node,
};

#[tokio::test]
async fn relay_follows_a_replacement_and_remembers_it() {
    let mut cluster = Cluster::start(1);
    let (mut replacement, key) = (Node::reserve_port(), SigningKey::from_bytes(&[7; 32]));
    let mut config = cluster.keys.network.get_config().clone();
    config.epoch = 1;
    let new_server = &mut config.roster.members[3].descriptor;
    new_server.identity_key = key.get_public_key();
    new_server.gateway_address = replacement.get_address().to_string();
    let (new_server, old_server) = (new_server.clone(), cluster.get_server(3));
    replacement.start(|listener| {
        gateway::serve(listener, key, cluster.script.clone(), ROUND_TRIP, gateway::KEY_LIFETIME)
    });

    let transport = cluster.create_transport(Pooling::PerOperation);
    let context = cluster.create_context();
    let is_served = async |server| fetch_page(&transport, server, &context, 1).await.is_ok();

    // This checkpoint is authentic, but commits to the old configuration.
    let query = MailboxQuery(vec![qcf_protocol::LogId { period: 0, mailbox: 0 }]);
    let checkpoint = cluster.keys.create_heads(&Nonce([0; 32]), &query).0.checkpoint;
    *cluster.script.links.lock() =
        vec![Link { checkpoint: checkpoint.clone(), config: config.clone() }];
    let request_count = cluster.script.link_request_count.load(SeqCst);
    wait_until("the relay has judged the link", async || {
        cluster.script.link_request_count.load(SeqCst) >= request_count + 2
    })
    .await;
    assert!(is_served(&old_server).await && !is_served(&new_server).await);

    let mut header = checkpoint.header;
    header.config_digest = config.compute_digest();
    *cluster.script.links.lock() = vec![Link { checkpoint: cluster.keys.certify(header), config }];
    wait_until("the new server is served", async || is_served(&new_server).await).await;
    assert!(!is_served(&old_server).await);

    wait_until("the state file exists", async || {
        cluster.relay_configs[0].get_state_file().exists()
    })
    .await;
    cluster.script.links.lock().clear();
    cluster.start_relay(0);
    assert!(is_served(&new_server).await);
}
