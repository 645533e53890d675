use qcf_protocol::{
    Body, Change, ChangeError, Digest, EpochTransition, Layout, Network, Parameters, Proposal,
    VerifyError,
    change::readiness::{MemberState, READINESS_LIFETIME_MS, ReadinessSubject},
    codec::{decode, encode},
    constants::MIN_OFFER_LEAD_MS,
    testing::{START_MS, TestNetwork, TestServer},
};

use crate::{create_receipt, get_address};

const EXPIRY_MS: u64 = START_MS + 1_000_000;

fn create_proposal(test: &TestNetwork) -> Proposal {
    Proposal {
        network_id: *test.network.get_id(),
        epoch: 1,
        attempt: Digest([0; 32]),
        expiry_ms: Some(EXPIRY_MS),
        parameters: Parameters { record_difficulty: 1, ..Parameters::new(3) },
        descriptors: None,
    }
}

fn approve_proposal(test: &TestNetwork, proposal: Proposal, approval_count: usize) -> Change {
    Change::create_approved(proposal, &test.servers[..approval_count])
}

/// Returns a change of 7 servers that replaces server 6, and the servers of the new roster.
fn create_replacement() -> (Network, Change, Vec<TestServer>) {
    let (mut test, mut other) = (TestNetwork::new(7, 3, 1), TestNetwork::new(7, 3, 2));
    let mut roster = test.network.get_config().roster.clone();
    roster.version = 1;
    roster.members[6] = other.network.get_config().roster.members[6].clone();
    let descriptors = roster.members.iter().map(|member| member.descriptor.clone()).collect();
    let proposal = Proposal { descriptors: Some(descriptors), ..create_proposal(&test) };
    let mut change = approve_proposal(&test, proposal, 5);
    test.servers[6] = other.servers.remove(6);
    change.add_handover(roster, &test.servers);
    change.add_readiness(START_MS, &test.servers);
    (test.network, change, test.servers)
}

#[test]
fn handover_needs_every_new_member_and_a_quorum_to_be_ready() {
    let (network, change, servers) = create_replacement();
    let verify_without = |indexes: &[u16]| {
        let mut change = change.clone();
        change.readiness.retain(|index, _| !indexes.contains(index));
        change.verify(&network)
    };
    assert_eq!(verify_without(&[0, 1]), Ok(()));
    assert_eq!(verify_without(&[6]), Err(ChangeError::NotReady { index: 6 }.into()));
    let expected = ChangeError::TooFewReady { count: 4, required: 5 };
    assert_eq!(verify_without(&[0, 1, 2]), Err(expected.into()));

    let roster = &change.handover.as_ref().unwrap().roster;
    let subject = ReadinessSubject::new(change.proposal.compute_digest(), roster);
    let state = MemberState::CatchingUp { copied_record_count: 1, total_record_count: 2 };
    for index in [0, 6] {
        let mut change = change.clone();
        let readiness = subject.sign(&servers[usize::from(index)].identity_key, state);
        change.readiness.insert(index, readiness);
        assert_eq!(change.verify(&network), Err(ChangeError::NotReady { index }.into()));
    }
}

#[test]
fn readiness_covers_its_signer_proposal_and_roster_and_expires() {
    let (network, mut change, servers) = create_replacement();
    let (digest, roster) =
        (change.proposal.compute_digest(), change.handover.clone().unwrap().roster);
    let mut other_roster = roster.clone();
    other_roster.polynomial.swap(1, 2);
    for (subject, signer) in [
        (ReadinessSubject::new(digest, &roster), 5),
        (ReadinessSubject::new(Digest([0; 32]), &roster), 6),
        (ReadinessSubject::new(digest, &other_roster), 6),
    ] {
        let mut change = change.clone();
        let readiness = subject.sign(&servers[signer].identity_key, change.readiness[&6].state);
        change.readiness.insert(6, readiness);
        assert!(matches!(change.verify(&network), Err(VerifyError::Crypto(_))));
    }

    let oldest = change.readiness[&6];
    change.add_readiness(START_MS + 5000, &servers);
    change.readiness.insert(6, oldest);
    let deadline_ms = START_MS + READINESS_LIFETIME_MS;
    assert_eq!(change.check_time(&network, deadline_ms), Ok(()));
    let expected = ChangeError::ReadinessExpired { deadline_ms, time_ms: deadline_ms + 1 };
    assert_eq!(change.check_time(&network, deadline_ms + 1), Err(expected.into()));
    let bytes = encode(&change);
    assert_eq!(decode::<Change>(&bytes, bytes.len()), Ok(change));
}

#[test]
fn change_needs_a_quorum_of_operators_and_a_transition_needs_its_checkpoint() {
    let (test, receipt) = create_receipt();
    assert_eq!(
        approve_proposal(&test, create_proposal(&test), 4).verify(&test.network),
        Err(VerifyError::TooFewSigners { count: 4, required: 5 })
    );
    let config =
        approve_proposal(&test, create_proposal(&test), 5).apply(&test.network, START_MS).unwrap();

    let mut network = test.network.clone();
    let transition =
        EpochTransition { checkpoint: receipt.checkpoint.clone(), config: config.clone() };
    assert!(network.add_transition(transition).is_err());
    let mut header = receipt.checkpoint.header.clone();
    header.config_digest = config.compute_digest();
    network
        .add_transition(EpochTransition {
            checkpoint: test.certify(header),
            config: config.clone(),
        })
        .unwrap();
    let network = Network::parse(&network.to_toml()).unwrap();
    assert_eq!(network.get_config(), &config);
    receipt.verify(&network).unwrap();

    let replayed = approve_proposal(&test, create_proposal(&test), 5).verify(&network);
    assert_eq!(replayed, Err(ChangeError::WrongEpoch { proposed: 1, current: 1 }.into()));
}

#[test]
fn approvals_cover_every_field_of_the_proposal() {
    let test = TestNetwork::new(4, 3, 1);
    let change = approve_proposal(&test, create_proposal(&test), 3);
    let edits: [fn(&mut Proposal); 4] = [
        |proposal| proposal.parameters.record_difficulty = 2,
        |proposal| proposal.attempt = Digest([1; 32]),
        |proposal| proposal.expiry_ms = Some(EXPIRY_MS + 1),
        |proposal| proposal.expiry_ms = None,
    ];
    for edit in edits {
        let mut edited = change.clone();
        edit(&mut edited.proposal);
        assert!(matches!(edited.verify(&test.network), Err(VerifyError::Crypto(_))));
    }

    // The same seed gives the same operator keys.
    let other = TestNetwork::new(4, 4, 1).network;
    assert!(change.verify(&other).is_err());
    let mut moved = change;
    moved.proposal.network_id = *other.get_id();
    assert!(matches!(moved.verify(&other), Err(VerifyError::Crypto(_))));
}

#[test]
fn change_expires_in_agreed_time() {
    let test = TestNetwork::new(4, 3, 1);
    let change = approve_proposal(&test, create_proposal(&test), 3);
    assert_eq!(change.check_time(&test.network, EXPIRY_MS), Ok(()));
    assert_eq!(
        change.check_time(&test.network, EXPIRY_MS + 1),
        Err(ChangeError::Expired { expiry_ms: EXPIRY_MS, time_ms: EXPIRY_MS + 1 }.into())
    );
}

#[test]
fn layout_changes_only_for_a_later_period() {
    let test = TestNetwork::new(4, 3, 1);
    let mut proposal = Proposal { expiry_ms: Some(u64::MAX), ..create_proposal(&test) };
    let desks = [get_address()].into_iter().collect();
    proposal.parameters.layouts.push(Layout { first_period: 1, mailbox_bits: 4, desks });
    let selector = test.network.select_mailbox(&get_address());
    assert!(proposal.parameters.get_layout(0).get_mailbox(&selector) < 8);
    assert_eq!(proposal.parameters.get_layout(1).get_mailbox(&selector), 16);
    let start_ms = test.network.get_schedule().get_period_start_ms(1);
    assert_eq!(proposal.check_time(&test.network, start_ms - MIN_OFFER_LEAD_MS - 1), Ok(()));
    assert_eq!(
        proposal.check_time(&test.network, start_ms),
        Err(ChangeError::PeriodStarted { period: 1 }.into())
    );
}

#[test]
fn block_names_the_version_of_its_change() {
    let test = TestNetwork::new(4, 3, 1);
    // Two empty lists precede the change.
    let version_offset = 8;
    for (expiry_ms, version) in [(None, 1), (Some(EXPIRY_MS), 2)] {
        let change = approve_proposal(&test, Proposal { expiry_ms, ..create_proposal(&test) }, 3);
        assert_eq!(change.is_legacy(), version == 1);
        let body = Body { change: Some(Box::new(change)), ..Body::default() };
        let mut bytes = encode(&body);
        assert_eq!(bytes[version_offset], version);
        assert_eq!(decode::<Body>(&bytes, bytes.len()), Ok(body));
        bytes[version_offset] = 3;
        let error = decode::<Body>(&bytes, bytes.len()).unwrap_err();
        assert!(error.to_string().contains("change version 3"), "{error}");
    }
}
