//! Routing to mixes.

use std::fs;

use qcf_channel::gateway::KEY_LIFETIME;
use qcf_crypto::ed25519::{PublicKey, SigningKey};
use qcf_net::transport::{ErrorKind, Pooling, Transport};
use qcf_protocol::{MixDescriptor, Network, Request, SlotSettings};

use crate::{
    harness::{Cluster, ROUND_TRIP, wait_until},
    node::Node,
};

/// Starts a mix that only relay 0 knows, and no server.
fn start_mix(relay_count: usize) -> (Cluster, Node, PublicKey) {
    let (mut cluster, mut mix) = (Cluster::prepare(relay_count), Node::reserve_port());
    let key = SigningKey::from_bytes(&[7; 32]);
    let (identity_key, address) = (key.get_public_key(), mix.get_address().to_string());
    let mut genesis = cluster.keys.network.get_genesis().clone();
    let mixes = vec![MixDescriptor { name: "mix".into(), identity_key, address }];
    genesis.config.parameters = genesis.config.parameters.with_mixes(mixes, SlotSettings::LOCAL);
    let network_file = &mut cluster.relay_configs[0].network_file;
    network_file.set_file_name("mixes.toml");
    fs::write(network_file, Network::new(genesis, Vec::new()).unwrap().to_toml()).unwrap();
    let handler = cluster.script.clone();
    mix.start(|listener| {
        qcf_channel::gateway::serve(listener, key, handler, ROUND_TRIP, KEY_LIFETIME)
    });
    (0..relay_count).for_each(|index| cluster.start_relay(index));
    (cluster, mix, identity_key)
}

#[tokio::test]
async fn repeated_call_to_a_mix_tries_the_relays_that_the_last_one_left_out() {
    let (cluster, _mix, identity_key) = start_mix(6);
    for _ in 0..16 {
        let (transport, context) =
            (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
        wait_until("a call reaches the mix", async || {
            transport.call_mix(&identity_key, &Request::Transitions(1), &context).await.is_ok()
        })
        .await;
    }
}

#[tokio::test]
async fn mix_is_reached_through_the_one_relay_that_lists_it_although_no_server_runs() {
    let (cluster, mut mix, identity_key) = start_mix(3);
    let transport = cluster.create_transport(Pooling::PerOperation);
    let call_mix = async || {
        transport.call_mix(&identity_key, &Request::Transitions(1), &cluster.create_context()).await
    };
    for _ in 0..16 {
        call_mix().await.unwrap();
    }
    mix.kill();
    assert_eq!(call_mix().await.unwrap_err().kind, ErrorKind::MixUnreachable);
}
