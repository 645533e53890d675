//! Each rule of verification by itself: the input is otherwise valid, and signed where it must be.

use std::fmt::Debug;

use qcf_crypto::CryptoError;
use qcf_protocol::{
    Change, Config, Digest, EpochTransition, Genesis, Header, LogId, MailboxQuery, Network,
    PageRequest, Proposal, Record, Roster, Signers, VerifyError,
    constants::{MAX_MAILBOX_BITS, MIN_PERIOD_MS},
    error::Field,
    testing::TestNetwork,
};

use crate::{create_filled_network, create_receipt};

/// A change of a valid value, and the error with which the result is refused.
type Case<T> = (fn(&mut T), VerifyError);

const TOO_FEW_SERVERS: VerifyError =
    VerifyError::OutOfRange { field: Field::ServerCount, value: 3, min: 4, max: 128 };

#[test]
fn a_page_with_a_valid_proof_for_another_number_of_records_is_refused() {
    let (test, head) = create_filled_network(40);
    for end in [31, 33] {
        let page = test.create_page(head.get_log(), 40, 0..end);
        assert!(head.verify_page(0..end, page.clone()).is_ok());
        assert_refused(
            head.verify_page(0..32, page),
            VerifyError::Mismatch { field: Field::PageRecordCount, actual: end, expected: 32 },
        );
    }
}

#[test]
fn a_verified_page_holds_its_records_at_their_positions() {
    let (test, head) = create_filled_network(40);
    let page = head.verify_page(5..12, test.create_page(head.get_log(), 40, 5..12)).unwrap();
    let records = &test.logs[&head.get_log()][5..12];
    assert_eq!(page.get_positions(), 5..12);
    assert!(page.get_records() == records);
    assert_eq!(page.get_leaves(), records.iter().map(Record::hash_leaf).collect::<Vec<_>>());
}

#[test]
fn a_page_request_is_for_a_nonempty_range_within_its_length_and_one_page() {
    let cases = [
        (0, 256, 256, true),
        (255, 256, 300, true),
        (256, 300, 300, true),
        (600, 700, 700, true),
        (5, 5, 300, false),
        (0, 0, 300, false),
        (256, 301, 300, false),
        (255, 257, 300, false),
        (0, 257, 300, false),
    ];
    for (start, end, length, expected) in cases {
        let request = PageRequest { log: LogId { period: 0, mailbox: 0 }, length, start, end };
        assert_eq!(request.is_valid(), expected, "{request:?}");
    }
}

#[test]
fn a_query_names_the_mailbox_of_the_latest_layout_that_has_begun() {
    let query =
        MailboxQuery(vec![LogId { period: 2, mailbox: 7 }, LogId { period: 4, mailbox: 9 }]);
    assert_eq!([1, 3, 4, 5].map(|period| query.get_mailbox(period)), [7, 7, 9, 9].map(Some));
}

#[test]
fn a_certified_header_of_another_protocol_version_is_refused() {
    let (test, proof) = create_receipt();
    let header =
        Header { version: qcf_protocol::constants::HEADER_VERSION + 1, ..proof.checkpoint.header };
    assert_refused(
        test.certify(header).verify(&test.network),
        VerifyError::OutOfRange { field: Field::HeaderVersion, value: 3, min: 1, max: 2 },
    );
}

#[test]
fn a_receipt_holds_the_checkpoint_that_it_is_verified_under() {
    let (test, mut proof) = create_receipt();
    let checkpoint = proof.checkpoint.clone().verify(&test.network).unwrap();
    assert!(proof.clone().verify_under(&test.network, checkpoint.clone()).is_ok());
    let expected_view = proof.checkpoint.certificate.view;
    proof.checkpoint.certificate.view += 1;
    assert_refused(
        proof.verify_under(&test.network, checkpoint),
        VerifyError::ReceiptForAnotherCheckpoint { actual_view: expected_view + 1, expected_view },
    );
}

#[test]
fn a_receipt_file_holds_each_transition_once() {
    let (test, proof) = create_receipt();
    let transition = create_transition(&test, &proof.checkpoint.header, |_| ());
    let mut file = proof.verify(&test.network).unwrap().to_file(&test.network);
    assert!(file.clone().verify(&test.network).is_ok());
    file.transitions.extend([transition.clone().into(), transition.into()]);
    assert_refused(
        file.verify(&test.network),
        VerifyError::NotIncreasing { field: Field::Epoch, value: 1, previous: 1 },
    );
}

#[test]
fn a_certified_transition_to_an_invalid_configuration_is_refused() {
    let (test, proof) = create_receipt();
    let cases: [Case<Config>; 3] = [
        (
            |config| config.epoch += 1,
            VerifyError::Mismatch { field: Field::Epoch, actual: 2, expected: 1 },
        ),
        (|config| config.roster.members.truncate(3), TOO_FEW_SERVERS),
        (|config| config.roster.polynomial.swap(0, 1), VerifyError::MasterKeyChanged { epoch: 1 }),
    ];
    for (change, expected) in cases {
        let transition = create_transition(&test, &proof.checkpoint.header, change);
        assert_refused(test.network.clone().add_transition(transition), expected);
    }
}

/// The servers of a retired roster may all be faulty.
#[test]
fn a_transition_that_an_earlier_epoch_certified_is_refused() {
    let (mut test, proof) = create_receipt();
    let old_header = proof.checkpoint.header;
    test.network.add_transition(create_transition(&test, &old_header, |_| ())).unwrap();
    let stale_transition = create_transition(&test, &old_header, |_| ());
    assert_refused(
        test.network.add_transition(stale_transition),
        VerifyError::Mismatch { field: Field::HeaderEpoch, actual: 0, expected: 1 },
    );
    let transition = create_transition(&test, &Header { epoch: 1, ..old_header }, |_| ());
    test.network.add_transition(transition).unwrap();
    assert_eq!(test.network.get_config().epoch, 2);
}

#[test]
fn a_genesis_is_refused_just_beyond_its_limits() {
    let mut genesis = TestNetwork::new(4, 3, 1).network.get_genesis().clone();
    (genesis.max_mailbox_bits, genesis.schedule.period_ms) = (MAX_MAILBOX_BITS, MIN_PERIOD_MS);
    assert!(Network::new(genesis.clone(), Vec::new()).is_ok());
    let cases: [Case<Genesis>; 2] = [
        (
            |genesis| genesis.max_mailbox_bits += 1,
            VerifyError::OutOfRange { field: Field::MaxMailboxBits, value: 16, min: 0, max: 15 },
        ),
        (
            |genesis| genesis.schedule.period_ms -= 1,
            VerifyError::OutOfRange {
                field: Field::PeriodLength,
                value: 999,
                min: 1000,
                max: u64::MAX,
            },
        ),
    ];
    for (change, expected) in cases {
        let mut genesis = genesis.clone();
        change(&mut genesis);
        assert_refused(Network::new(genesis, Vec::new()).map(drop), expected);
    }
}

#[test]
fn a_roster_is_refused_for_each_invalid_part() {
    let roster = TestNetwork::new(4, 3, 1).network.get_config().roster.clone();
    assert_eq!(roster.validate(), Ok(()));
    let cases: [Case<Roster>; 11] = [
        (|roster| roster.members.truncate(3), TOO_FEW_SERVERS),
        (
            |roster| roster.members[0].descriptor.name.clear(),
            VerifyError::InvalidName { field: Field::ServerName, size: 0 },
        ),
        (
            |roster| roster.members[0].descriptor.name = "a\n".into(),
            VerifyError::InvalidName { field: Field::ServerName, size: 2 },
        ),
        (
            |roster| roster.members[0].descriptor.name = "a".repeat(65),
            VerifyError::InvalidName { field: Field::ServerName, size: 65 },
        ),
        (
            |roster| roster.members[0].descriptor.gateway_address = "host".into(),
            VerifyError::InvalidEndpoint { field: Field::ServerAddress, address: "host".into() },
        ),
        (
            |Roster { members, .. }| {
                members[0].descriptor.operator_key = members[1].descriptor.identity_key
            },
            VerifyError::Duplicate(Field::ServerKey),
        ),
        (
            |roster| roster.polynomial.truncate(2),
            VerifyError::Mismatch { field: Field::CommitmentCount, actual: 2, expected: 3 },
        ),
        (|roster| roster.polynomial[1].0 = [0; 48], VerifyError::Crypto(CryptoError::InvalidPoint)),
        (
            |Roster { members, .. }| {
                members[0].signing_key = members[1].signing_key;
                members[0].proof_of_possession = members[1].proof_of_possession;
            },
            VerifyError::Duplicate(Field::SigningKey),
        ),
        (
            |Roster { members, .. }| members[0].share_index = members[1].share_index,
            VerifyError::Duplicate(Field::ShareIndex),
        ),
        (
            |Roster { members, .. }| {
                members[0].proof_of_possession = members[1].proof_of_possession
            },
            VerifyError::Crypto(CryptoError::InvalidSignature),
        ),
    ];
    for (change, expected) in cases {
        let mut roster = roster.clone();
        change(&mut roster);
        assert_refused(roster.validate(), expected);
    }
}

/// A key without a valid proof could cancel the other keys in a certificate.
#[test]
fn an_approved_and_endorsed_roster_needs_its_proofs_of_possession_each_time() {
    let test = TestNetwork::new(4, 3, 1);
    let config = test.network.get_config();
    let mut roster = Roster { version: 1, ..config.roster.clone() };
    let proposal = Proposal {
        network_id: *test.network.get_id(),
        epoch: 1,
        attempt: Digest([0; 32]),
        expiry_ms: Some(u64::MAX),
        parameters: config.parameters.clone(),
        descriptors: Some(roster.members.iter().map(|member| member.descriptor.clone()).collect()),
    };
    let verify = |roster: &Roster| {
        let mut change = Change::create_approved(proposal.clone(), &test.servers);
        change.add_handover(roster.clone(), &test.servers);
        change.verify_authorization(&test.network)
    };
    assert!(verify(&roster).is_ok());
    roster.members[0].proof_of_possession = roster.members[1].proof_of_possession;
    for _ in 0..2 {
        assert_refused(verify(&roster), VerifyError::Crypto(CryptoError::InvalidSignature));
    }
}

#[test]
fn a_receipt_lists_the_signers_of_its_certificate() {
    let (test, proof) = create_receipt();
    assert_eq!(proof.verify(&test.network).unwrap().list_signers(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_signer_index_is_below_128() {
    assert_eq!(Signers::try_from(vec![127]), Ok(Signers(1 << 127)));
    assert_refused(
        Signers::try_from(vec![128]),
        VerifyError::OutOfRange { field: Field::SignerIndex, value: 128, min: 0, max: 127 },
    );
}

/// Returns a transition whose checkpoint is `header`, made to commit to the next configuration after
/// `change`.
fn create_transition(
    test: &TestNetwork,
    header: &Header,
    change: fn(&mut Config),
) -> EpochTransition {
    let mut config = test.network.get_config().clone();
    config.epoch += 1;
    change(&mut config);
    let header = Header { config_digest: config.compute_digest(), ..header.clone() };
    EpochTransition { checkpoint: test.certify(header), config }
}

#[track_caller]
fn assert_refused(result: Result<impl Debug, VerifyError>, expected: VerifyError) {
    assert_eq!(result.unwrap_err(), expected);
}
