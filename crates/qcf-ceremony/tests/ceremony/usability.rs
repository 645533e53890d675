//! Foundings and proposals that blocks would accept, and that would strand the network.

use std::fs;

use qcf_ceremony::*;
use qcf_protocol::{
    Address, Config, Handover, Layout, Network, Nonce, Parameters, SlotSettings,
    change::readiness::{MemberState, Readiness, ReadinessSubject},
    codec,
    constants::MAX_CHANGE_SIZE,
    testing::create_mixes,
};

use crate::{fixture::*, reshare::run_reshare};

fn propose_parameters(network: &Network, parameters: Parameters) -> Result<ChangeFile, Error> {
    let expiry_ms = compute_expiry_ms(DEFAULT_PROPOSAL_LIFETIME);
    ChangeFile::propose(network, expiry_ms, parameters, None, Vec::new())
}

#[test]
fn network_with_the_parameters_of_an_earlier_release_keeps_its_founding_file_and_takes_changes() {
    let settings = SlotSettings { pass_limit_per_s: 150, ..SlotSettings::LOCAL };
    let (servers, mut parameters) =
        (create_servers(4), Parameters::new(11).with_mixes(create_mixes(2), settings));
    parameters.layouts.push(Layout { first_period: 2027, ..parameters.layouts[0].clone() });
    parameters.dkim_domains.extend(["b\u{fc}cher.example".into()]);
    let mut genesis = run_founding(&servers).get_genesis().clone();
    genesis.max_mailbox_bits = 12;
    genesis.config = Config::create_genesis(parameters.clone(), genesis.config.roster);
    let network = Network::new(genesis, Vec::new()).unwrap();
    let propose_edit = |edit: fn(&mut Parameters)| {
        let mut parameters = parameters.clone();
        edit(&mut parameters);
        propose_parameters(&network, parameters)
    };
    propose_edit(|it| it.mixes.truncate(1)).unwrap();
    propose_roster(&network, &servers).unwrap();

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("founding.toml");
    let founding = Founding { parameters, max_mailbox_bits: 12, ..assemble_founding(&servers) };
    founding.save(&path).unwrap();
    let founding = Founding::load(&path).unwrap();
    let options = JoinOptions { timeout: Some(Default::default()), ..servers[0].get_options() };
    assert_error(founding.join(&servers[0].keys, options), "a layout starts in period 2027");
}

#[test]
fn parameters_that_fit_a_change_and_not_its_transition_are_refused() {
    let network = run_founding(&create_servers(4));
    let mut parameters = network.get_config().parameters.clone();
    let create_desk = |index| Address::parse(&format!("{index:060}@news.example")).unwrap();
    let desk_count = (MAX_CHANGE_SIZE - 1000) / codec::encode(&create_desk(0)).len();
    parameters.layouts[0].desks = (0..desk_count).map(create_desk).collect();
    assert!(codec::encode(&parameters).len() < MAX_CHANGE_SIZE - 800);
    assert_error(propose_parameters(&network, parameters), "the configuration with its roster has");
}

#[test]
fn largest_accepted_list_of_desks_leaves_room_for_a_reshare_and_for_its_removal() {
    let mut servers = create_servers(4);
    let create_founding = |desk_count: usize| {
        let mut founding = assemble_founding(&servers);
        let create_desk = |index| Address::parse(&format!("{index:060}@news.example")).unwrap();
        founding.parameters.layouts[0].desks = (0..desk_count).map(create_desk).collect();
        founding
    };
    let desk_count = Vec::from_iter(1..3000)
        .partition_point(|&count| create_founding(count).check_usability().is_ok());
    let (founding, larger) = (create_founding(desk_count), create_founding(desk_count + 1));
    assert_error(larger.check_usability(), "no room for a reshare");
    let join = |server: &Server| {
        let (network, linger) = founding.join(&server.keys, server.get_options()).unwrap();
        linger.wait_for_peers();
        network
    };
    let network = run_concurrently(&servers, join).remove(0);
    assert_error(propose_parameters(&network, larger.parameters), "no room for a reshare");
    let mut parameters = founding.parameters.clone();
    parameters.dkim_domains.extend((0..8).map(|index| format!("{index:040}.example")));
    propose_parameters(&network, parameters).unwrap();
    let mut parameters = founding.parameters.clone();
    let layout =
        Layout { first_period: 9, desks: Default::default(), ..parameters.layouts[0].clone() };
    parameters.layouts.push(layout);
    propose_parameters(&network, parameters).unwrap();
    servers.extend((4..12).map(|index| Server::create(&format!("server-{index}"))));
    assert_error(propose_roster(&network, &servers), "no room for a reshare");
    servers.truncate(4);

    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers);
    let roster = run_reshare(&network, &file, &servers);
    let mut change = file.build_change(&network).unwrap();
    change.handover = Some(Handover { roster, endorsements: Vec::new() });
    let state = MemberState::Ready { time_ms: 0, run_nonce: Nonce([0; 32]) };
    let readiness = Readiness { state, signature: change.approvals[&0] };
    change.readiness = (0..4).map(|index| (index, readiness)).collect();
    let size = codec::encode(&change).len();
    assert!((MAX_CHANGE_SIZE - 2048..=MAX_CHANGE_SIZE).contains(&size), "{size} bytes");
}

#[test]
fn reshare_is_accepted_exactly_if_its_handover_fits() {
    let servers = create_servers(4);
    let mut genesis = run_founding(&servers).get_genesis().clone();
    let mut parameters = genesis.config.parameters.clone();
    let create_desk = |index| Address::parse(&format!("{index:060}@news.example")).unwrap();
    let desk_count = (MAX_CHANGE_SIZE - 6000) / codec::encode(&create_desk(0)).len();
    parameters.layouts[0].desks = (0..desk_count).map(create_desk).collect();
    genesis.config = Config::create_genesis(parameters.clone(), genesis.config.roster);
    let network = Network::new(genesis, Vec::new()).unwrap();
    let descriptors = Vec::from_iter(servers.iter().map(|it| it.descriptor.descriptor.clone()));
    // Each increment of `padding_size` adds one byte to one of the domains.
    let propose_reshare = |padding_size: usize| {
        let create_domain =
            |index| format!("{index:02}{}.example", "a".repeat((padding_size + index) / 60));
        let mut parameters = parameters.clone();
        parameters.dkim_domains.extend((0..60).map(create_domain));
        let expiry_ms = compute_expiry_ms(DEFAULT_PROPOSAL_LIFETIME);
        ChangeFile::propose(&network, expiry_ms, parameters, Some(descriptors.clone()), Vec::new())
    };
    let padding_size = Vec::from_iter(1..3600).partition_point(|&it| propose_reshare(it).is_ok());
    assert_error(propose_reshare(padding_size + 1), "the handover would have 196609 bytes");

    let mut file = propose_reshare(padding_size).unwrap();
    add_approvals(&mut file, &network, &servers);
    let roster = run_reshare(&network, &file, &servers);
    let mut change = file.build_change(&network).unwrap();
    change.handover = Some(Handover { roster: roster.clone(), endorsements: Vec::new() });
    let subject = ReadinessSubject::new(change.proposal.compute_digest(), &roster);
    let state = MemberState::Ready { time_ms: 0, run_nonce: Nonce([0; 32]) };
    let sign_statement = |it: &Server| subject.sign(&it.keys.load_identity().unwrap(), state);
    change.readiness = (0..).zip(servers.iter().map(sign_statement)).collect();
    assert!(change.verify(&network).is_err());
    remove_surplus_signatures(&mut change, &network.get_config().roster);
    assert_eq!(codec::encode(&change).len(), MAX_CHANGE_SIZE);
    change.verify(&network).unwrap();
}

#[test]
fn key_directory_that_has_served_one_network_founds_no_other() {
    let servers = create_servers(4);
    run_founding(&servers);
    let (server, mut founding) = (&servers[0], assemble_founding(&servers));
    fs::create_dir(server.keys.get_vote_directory()).unwrap();
    founding.check_key_directory(&server.keys).unwrap();
    founding.schedule.start_ms += 1;
    let options = JoinOptions { timeout: Some(Default::default()), ..server.get_options() };
    assert_error(founding.join(&server.keys, options), "belongs to another network");

    // Each file alone would mark the server as restored, and the new network would never start.
    fs::remove_dir(server.keys.get_vote_directory()).unwrap();
    for name in ["keys/votes.sequence", "keys/restore"] {
        fs::write(server.get_path(name), []).unwrap();
        assert_error(founding.check_key_directory(&server.keys), "belongs to another network");
        fs::remove_file(server.get_path(name)).unwrap();
        founding.check_key_directory(&server.keys).unwrap();
    }
}

#[test]
fn founding_that_starts_in_the_future_is_refused() {
    let servers = create_servers(4);
    let mut founding = assemble_founding(&servers);
    founding.schedule.start_ms = compute_expiry_ms(std::time::Duration::from_secs(7200));
    let options = JoinOptions { timeout: Some(Default::default()), ..servers[0].get_options() };
    assert_error(founding.join(&servers[0].keys, options), "ahead of this machine's clock");
}

#[test]
fn edited_layout_period_or_domain_is_refused() {
    let network = run_founding(&create_servers(4));
    let propose_edit = |edit: fn(&mut Parameters)| {
        let mut parameters = network.get_config().parameters.clone();
        edit(&mut parameters);
        propose_parameters(&network, parameters)
    };
    assert_error(propose_edit(|it| it.layouts[0].first_period = 1 << 31), "period 2147483648");
    let add_layout = |parameters: &mut Parameters| {
        let layout = Layout { first_period: 20_270_109, ..parameters.layouts[0].clone() };
        parameters.layouts.push(layout);
    };
    assert_error(propose_edit(add_layout), "period 20270109");
    let add_domain = |it: &mut Parameters| it.dkim_domains.extend(["a.example\nmix 0".into()]);
    assert_error(propose_edit(add_domain), "invalid DKIM domain");
}

#[test]
fn key_directory_is_refused_unless_it_is_empty_or_has_keys_of_the_network() {
    let (servers, spare) = (create_servers(4), Server::create("spare"));
    let (network, keys) = (run_founding(&servers), &servers[0].keys);
    let other = qcf_protocol::testing::TestNetwork::new(4, 2, 1).network;
    let mut genesis = other.get_genesis().clone();
    genesis.config.roster.polynomial = network.get_config().roster.polynomial.clone();
    for foreign in [other, Network::new(genesis, Vec::new()).unwrap()] {
        assert_error(keys.check_network(&foreign), "rosters belongs to another network");
        spare.keys.check_network(&foreign).unwrap();
    }
    keys.check_network(&network).unwrap();

    // The keys of an earlier founding remain until the first snapshot.
    let mut founding = assemble_founding(&servers);
    founding.schedule.start_ms += 1;
    let join = |server: &Server| {
        let (network, linger) = founding.join(&server.keys, server.get_options()).unwrap();
        linger.wait_for_peers();
        network
    };
    let second = run_concurrently(&servers, join).remove(0);
    keys.check_network(&second).unwrap();
    save_network(&servers[0].get_path("keys/network.toml"), &second).unwrap();
    assert_error(keys.check_network(&network), "network.toml belongs to another network");
}
