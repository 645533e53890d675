//! A relay follows verified roster changes, and only those.

use std::{
    fs,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use qcf_crypto::ed25519::SigningKey;
use qcf_net::{
    core::{Core, Timing},
    transport::{Pooling, RelayTransport},
};
use qcf_protocol::{CompactTransition, Config, EpochTransition, Network, Nonce, RelayEntry};

use crate::{
    harness::{Cluster, ROUND_TRIP, SERVER_COUNT, create_query, read_records, wait_until},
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
        qcf_channel::gateway::serve(
            listener,
            key,
            cluster.script.clone(),
            ROUND_TRIP,
            qcf_channel::gateway::KEY_LIFETIME,
        )
    });

    let transport = cluster.create_transport(Pooling::PerOperation);
    let context = cluster.create_context();
    let is_served = async |server| read_records(&transport, server, &context, 1).await.is_ok();

    // This checkpoint is authentic, but commits to the old configuration.
    let checkpoint = cluster.keys.create_heads(&Nonce([0; 32]), &create_query()).0.checkpoint;
    *cluster.script.transitions.lock() = vec![CompactTransition::new(
        checkpoint.clone(),
        cluster.keys.network.get_config(),
        &config,
    )];
    let request_count = cluster.script.transition_request_count.load(SeqCst);
    wait_until("the relay has judged the transition", async || {
        cluster.script.transition_request_count.load(SeqCst) >= request_count + 2
    })
    .await;
    assert!(is_served(&old_server).await && !is_served(&new_server).await);

    let mut header = checkpoint.header;
    header.config_digest = config.compute_digest();
    *cluster.script.transitions.lock() = vec![CompactTransition::new(
        cluster.keys.certify(header),
        cluster.keys.network.get_config(),
        &config,
    )];
    wait_until("the new server is served", async || is_served(&new_server).await).await;
    assert!(!is_served(&old_server).await);

    wait_until("the state file exists", async || {
        cluster.relay_configs[0].get_state_file().try_exists().unwrap()
    })
    .await;
    cluster.script.transitions.lock().clear();
    cluster.start_relay(0);
    assert!(is_served(&new_server).await);
}

#[tokio::test]
async fn inaccessible_state_file_fails_the_start_and_a_damaged_one_is_ignored() {
    let cluster = Cluster::prepare(1);
    let (config, path) = (&cluster.relay_configs[0], cluster.relay_configs[0].get_state_file());
    // A symbolic link to itself is inaccessible even to root.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let error = qcf_relay::Relay::open(config.clone()).err().expect("the relay ignored the file");
    assert!(format!("{error:#}").contains(path.to_str().unwrap()), "{error:#}");
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, [0xa5; 100]).unwrap();
    qcf_relay::Relay::open(config.clone()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_relay_and_founding_file_follow_200_epochs_to_a_wholly_new_roster() {
    const LAST_EPOCH: u64 = 200;
    let mut cluster = Cluster::prepare(2);
    cluster.list_relays_in_network_file();
    (0..SERVER_COUNT).for_each(|index| cluster.start_gateway(index));
    cluster.start_relay(0);
    let founding_network = cluster.keys.network.clone();

    let mut new_gateways: Vec<_> = (0..SERVER_COUNT).map(|_| Node::reserve_port()).collect();
    let mut network = founding_network.clone();
    let mut header =
        cluster.keys.create_heads(&Nonce([0; 32]), &create_query()).0.checkpoint.header;
    for epoch in 1..=LAST_EPOCH {
        let mut config = Config { epoch, ..network.get_config().clone() };
        // One server is replaced in each of the last four epochs.
        if let Some(gateway) = new_gateways.get_mut((LAST_EPOCH - epoch) as usize) {
            let key = SigningKey::from_bytes(&[epoch as u8; 32]);
            let server = &mut config.roster.members[(LAST_EPOCH - epoch) as usize].descriptor;
            server.identity_key = key.get_public_key();
            server.gateway_address = gateway.get_address().to_string();
            let script = cluster.script.clone();
            gateway.start(|listener| {
                qcf_channel::gateway::serve(
                    listener,
                    key,
                    script,
                    ROUND_TRIP,
                    qcf_channel::gateway::KEY_LIFETIME,
                )
            });
        }
        (header.epoch, header.config_digest) = (epoch - 1, config.compute_digest());
        network
            .add_transition(EpochTransition {
                checkpoint: cluster.keys.certify(header.clone()),
                config,
            })
            .unwrap();
    }
    cluster.script.ledger.lock().network = network;

    let reaches_new_roster = async |relay: &RelayEntry| {
        let transport = RelayTransport::new(std::slice::from_ref(relay), Pooling::PerOperation);
        let timing = Timing { timeout: Duration::from_secs(2), ..Timing::default() };
        let core = Core::new(founding_network.clone(), Arc::new(transport), timing);
        let checkpoint = core.start_operation().get_fresh_checkpoint().await;
        checkpoint.is_ok_and(|fresh| fresh.get_network().get_config().epoch == LAST_EPOCH)
    };
    let relays = cluster.relay_entries.clone();
    wait_until("relay 0 has followed", async || reaches_new_roster(&relays[0]).await).await;
    cluster.gateways.iter_mut().for_each(Node::kill);
    assert!(reaches_new_roster(&relays[0]).await);
    cluster.start_relay(1);
    wait_until("relay 1 has caught up", async || reaches_new_roster(&relays[1]).await).await;
}

/// Returns `network` after a change that lists only `relay`.
fn replace_relays(cluster: &mut Cluster, mut network: Network, relay: &RelayEntry) -> Network {
    let mut config = network.get_config().clone();
    let mut header =
        cluster.keys.create_heads(&Nonce([0; 32]), &create_query()).0.checkpoint.header;
    (header.epoch, config.epoch) = (config.epoch, config.epoch + 1);
    config.parameters.relays = vec![relay.clone()];
    header.config_digest = config.compute_digest();
    let checkpoint = cluster.keys.certify(header);
    network.add_transition(EpochTransition { checkpoint, config }).unwrap();
    network
}

async fn wait_for_epoch(cluster: &Cluster, epoch: u64) {
    wait_until("relay 0 has followed", async || {
        cluster.wait_for_complete_greeting().await.epoch == epoch
    })
    .await;
}

#[tokio::test]
async fn client_whose_latest_relay_is_lost_learns_the_next_from_the_relay_of_its_file() {
    let mut cluster = Cluster::start(3);
    let [first, lost, last] = cluster.relay_entries.clone().try_into().unwrap();
    let file = Network::new(cluster.keys.network.get_genesis().clone(), vec![first]).unwrap();
    let known_network = replace_relays(&mut cluster, file, &lost);
    let latest_network = replace_relays(&mut cluster, known_network.clone(), &last);
    cluster.script.ledger.lock().network = latest_network;
    cluster.relays[1].kill();
    wait_for_epoch(&cluster, 2).await;

    let core = Core::with_standard_transport(known_network, None, None);
    core.start_operation().get_fresh_checkpoint().await.unwrap();
    assert_eq!(core.get_network().get_relays(), [last]);
}

#[tokio::test]
async fn relay_whose_servers_withhold_a_change_gets_it_from_another_relay() {
    let mut cluster = Cluster::prepare(2);
    cluster.list_relays_in_network_file();
    let (network, relay) = (cluster.keys.network.clone(), cluster.relay_entries[1].clone());
    let network = replace_relays(&mut cluster, network, &relay);
    fs::write(cluster.relay_configs[1].get_state_file(), network.to_toml()).unwrap();
    cluster.start_all();
    wait_for_epoch(&cluster, 1).await;
}
