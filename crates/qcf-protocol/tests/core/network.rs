use proptest::prelude::*;
use qcf_protocol::{
    Network, NetworkFile, Parameters, RelayEntry, Schedule, parameters::get_default_mailbox_bits,
    testing::TestNetwork,
};

#[test]
fn a_network_file_survives_an_editor_but_not_a_changed_key() {
    let network = TestNetwork::new(4, 3, 1).network;
    let text = network.to_toml();
    for saved in [text.clone(), text.replace('\n', "\r\n"), format!("\u{feff}{text}")] {
        assert_eq!(Network::parse(&saved).unwrap().get_id(), network.get_id());
    }
    let keys: Vec<_> = network
        .get_config()
        .roster
        .members
        .iter()
        .map(|member| member.signing_key.to_string())
        .collect();
    let error = Network::parse(&text.replace(&keys[0], &keys[1])).unwrap_err();
    assert!(error.to_string().contains("does not hash to network_id"), "{error}");
    assert!(
        Network::parse(&text.replacen("version = 2", "version = 4", 1))
            .unwrap_err()
            .to_string()
            .contains("version 4")
    );
}

#[test]
fn the_later_of_a_network_file_and_a_change_of_relays_applies() {
    let mut test_network = TestNetwork::new(4, 3, 1);
    let config = test_network.network.get_config().clone();
    let key = config.roster.members[0].descriptor.identity_key;
    let list_relay = |address: &str| vec![RelayEntry { address: address.into(), key }];
    let genesis_file = test_network.network.to_toml();
    let parameters = Parameters { relays: list_relay("agreed:1"), ..config.parameters };
    assert_eq!(
        borsh::from_slice::<Parameters>(&borsh::to_vec(&parameters).unwrap()).unwrap(),
        parameters
    );
    for relays in [list_relay("no port"), [list_relay("a:1"), list_relay("a:1")].concat()] {
        assert!(
            test_network.change_parameters(Parameters { relays, ..parameters.clone() }).is_err()
        );
    }
    test_network.change_parameters(parameters.clone()).unwrap();
    let edited_file = test_network.network.to_toml().replacen("agreed:1", "own:1", 1);
    test_network.change_parameters(Parameters { challenge_difficulty: 7, ..parameters }).unwrap();

    for (file, expected) in [(genesis_file, "agreed:1"), (edited_file, "own:1")] {
        let network =
            NetworkFile::parse(&file).unwrap().verify(test_network.network.list_transitions());
        let saved = Network::parse(&network.unwrap().to_toml()).unwrap();
        assert_eq!(saved.get_relays(), list_relay(expected));
    }
}

#[test]
fn the_default_mailbox_size_keeps_900_users() {
    assert_eq!(
        [0, 1799, 1800, 2_000_000, 20_000_000].map(get_default_mailbox_bits),
        [0, 0, 1, 11, 14]
    );
}

proptest! {
    #![proptest_config(crate::get_seeded_config())]

    #[test]
    fn a_chosen_expiry_is_admitted_until_it_passes(period_s in prop_oneof![6..400u64, 400..3_000_000u64], elapsed_ms in 0..10_000_000_000u64) {
        let schedule = Schedule { start_ms: 1_800_000_000_123, period_ms: period_s * 1000 };
        let time_ms = schedule.start_ms + elapsed_ms;
        let (period, expiry_s) = (schedule.get_period(time_ms), schedule.choose_expiry_s(time_ms));
        let expiry_ms = u64::from(expiry_s) * 1000;
        prop_assert!(schedule.admits_record(time_ms, period, expiry_s));
        prop_assert!(schedule.admits_record(expiry_ms, period, expiry_s));
        prop_assert!(!schedule.admits_record(expiry_ms + 1, period, expiry_s));
        prop_assert!(expiry_ms - time_ms <= 150_000);
    }
}
