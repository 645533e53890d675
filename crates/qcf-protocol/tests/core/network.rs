use std::collections::BTreeSet;

use proptest::prelude::*;
use qcf_protocol::{
    Change, Digest, Layout, Link, Network, Parameters, Proposal, Schedule, VerifyError,
    change::APPROVAL_LABEL, parameters::get_default_mailbox_bits, testing::TestNetwork,
};

use crate::{create_receipt, get_address};

fn create_change(test: &TestNetwork, parameters: Parameters, approval_count: usize) -> Change {
    let proposal = Proposal {
        network_id: *test.network.get_id(),
        epoch: 1,
        attempt: Digest([0; 32]),
        parameters,
        descriptors: None,
    };
    let approvals = test.servers[..approval_count]
        .iter()
        .map(|server| server.operator_key.sign(APPROVAL_LABEL, &proposal.compute_digest()));
    Change { approvals: (0..).zip(approvals).collect(), proposal, handover: None }
}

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
        Network::parse(&text.replacen("version = 1", "version = 2", 1))
            .unwrap_err()
            .to_string()
            .contains("version 2")
    );
}

#[test]
fn a_change_needs_a_quorum_of_operators_and_a_link_needs_its_checkpoint() {
    let (test, receipt) = create_receipt();
    let parameters = Parameters { record_difficulty: 1, ..Parameters::new(3) };
    assert_eq!(
        create_change(&test, parameters.clone(), 4).verify(&test.network),
        Err(VerifyError::TooFewSigners { count: 4, required: 5 })
    );
    let mut change = create_change(&test, parameters, 5);
    let config = change.verify(&test.network).unwrap();
    change.proposal.parameters.record_difficulty = 2;
    assert!(change.verify(&test.network).is_err());

    let mut network = test.network.clone();
    assert!(
        network
            .add_link(Link { checkpoint: receipt.checkpoint.clone(), config: config.clone() })
            .is_err()
    );
    let mut header = receipt.checkpoint.header.clone();
    header.config_digest = config.compute_digest();
    network.add_link(Link { checkpoint: test.certify(header), config: config.clone() }).unwrap();
    let network = Network::parse(&network.to_toml()).unwrap();
    assert_eq!(network.get_config(), &config);
    receipt.verify(&network).unwrap();
}

#[test]
fn a_layout_changes_only_for_a_later_period() {
    let test = TestNetwork::new(4, 3, 1);
    let mut parameters = Parameters::new(3);
    parameters.layouts.push(Layout {
        first_period: 1,
        mailbox_bits: 4,
        desks: BTreeSet::from([get_address()]),
    });
    let selector = test.network.select_mailbox(&get_address());
    assert!(parameters.get_layout(0).get_mailbox(&selector) < 8);
    assert_eq!(parameters.get_layout(1).get_mailbox(&selector), 16);
    let (proposal, start_ms) = (
        create_change(&test, parameters, 3).proposal,
        test.network.get_schedule().get_period_start_ms(1),
    );
    assert_eq!(proposal.check_layouts(&test.network, start_ms - 1), Ok(()));
    assert!(proposal.check_layouts(&test.network, start_ms).is_err());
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
