//! Which periods the blocks retain around an outage, once the servers mix.

use qcf_protocol::{
    Body, Change, ChangeError, Digest, Header, Layout, Parameters, Proposal, Schedule,
    SlotSettings,
    archive::get_archive,
    assert_refused,
    codec::encode,
    delay::{MAX_EXTENDED_PERIOD_COUNT, MAX_PERIOD_COUNT},
    mixing::Transaction,
    registration::{AddressDigests, Claim, ClaimScope, Revocation, RevocationHead, to_seconds},
    testing::START_MS,
};

use super::{Invalid, Summary, tests::TestChain};
use crate::replica::messages::MAX_HEADER_SIZE;

const MINUTE_MS: u64 = 60_000;
const PERIOD_MS: u64 = 60 * MINUTE_MS;
const SCHEDULE: Schedule = Schedule { start_ms: START_MS, period_ms: PERIOD_MS };

/// Returns a chain that has had a block each minute for `minute_count` minutes.
fn create_chain(minute_count: u64) -> TestChain {
    let parameters = Parameters::new(2).with_server_mixing(SlotSettings::LOCAL);
    let mut chain = TestChain::with_parameters(parameters);
    run_for_minutes(&mut chain, minute_count);
    chain
}

fn append_block_after(chain: &mut TestChain, duration_ms: u64) -> Header {
    let time_ms = chain.ledger.time_ms + duration_ms;
    let header = chain.append_block(time_ms, &[]).unwrap().block.header.clone();
    let tables = chain.ledger.list_periods().chain(chain.ledger.list_tables(true));
    assert_eq!(header.list_tables(&SCHEDULE), Vec::from_iter(tables));
    header
}

fn run_for_minutes(chain: &mut TestChain, minute_count: u64) -> Header {
    (0..minute_count).map(|_| append_block_after(chain, MINUTE_MS)).last().unwrap()
}

#[test]
fn a_revocation_is_in_the_summary_and_ends_with_the_last_period_of_the_old_keys() {
    let mut chain = create_chain(1);
    let (network, time_ms) = (chain.test.network.clone(), chain.ledger.time_ms + 1);
    let claim = Claim {
        address: qcf_protocol::Address::parse("ada@news.example").unwrap(),
        device_key: qcf_crypto::ed25519::PublicKey([1; 32]),
        time_s: to_seconds(time_ms),
        scope: ClaimScope { extended_period: None, generation: None, is_revoking: true },
    };
    // The executor leaves the proofs to the voter.
    let revocation = Revocation {
        digests: AddressDigests::new(&network, &claim.address),
        listing_index: None,
        certificate: chain.test.certify_claim(&claim, &[]),
        difficulty: u32::MAX,
        work: qcf_crypto::work::Work([0; 4]),
    };
    let create_body = |address_bytes: &[u8]| {
        let create_transaction = |byte: &u8| {
            let mut revocation = Box::new(revocation.clone());
            revocation.digests.address.0[0] ^= byte;
            Transaction::Revocation(revocation).into()
        };
        Body {
            transactions: address_bytes.iter().map(create_transaction).collect(),
            ..Body::default()
        }
    };
    for address_bytes in [vec![0, 0], Vec::from_iter(0..17)] {
        assert!(chain.append_body(time_ms, create_body(&address_bytes)).is_err());
    }
    let executed = chain.append_body(time_ms, create_body(&Vec::from_iter(0..16))).unwrap();
    let header = executed.block.header.clone();
    assert!(chain.append_body(time_ms + 1, create_body(&[0])).is_err());

    let summary = encode(&Summary::new(&chain.test.certify(header), &chain.ledger));
    let verify_summary =
        |bytes: &[u8]| borsh::from_slice::<Summary>(bytes).unwrap().verify(&network);
    verify_summary(&summary).unwrap();
    let (mut altered, list) = (summary.clone(), encode(&chain.ledger.get_revocations()));
    altered[summary.windows(list.len()).position(|it| it == list).unwrap() + 8] ^= 1;
    assert!(verify_summary(&altered).is_err());

    let last_period = claim.get_key_generation().unwrap().get_last_period(&SCHEDULE);
    while chain.ledger.list_periods().next() <= Some(last_period) {
        assert_eq!(chain.ledger.get_revocations().get_entries().len(), 16);
        append_block_after(&mut chain, 10 * MINUTE_MS);
    }
    let list = chain.ledger.get_revocations();
    assert_eq!((list.get_count(), list.get_entries().len()), (16, 0));
}

#[test]
fn without_an_outage_every_header_follows_the_schedule() {
    let mut chain = create_chain(1);
    for _ in 0..40 {
        assert_eq!(append_block_after(&mut chain, 7 * MINUTE_MS).delay, None);
    }
    for period in 0..3 {
        let time_ms = SCHEDULE.get_deletion_time_ms(period);
        let first_periods =
            [time_ms - 1, time_ms].map(|it| *SCHEDULE.get_retained_periods(it).start());
        assert_eq!(first_periods, [period, period + 1]);
    }
}

#[test]
fn an_outage_uses_up_no_retention() {
    // Period 0 has 43 minutes left.
    let mut chain = create_chain(80);
    let header = append_block_after(&mut chain, 100 * PERIOD_MS);
    assert_eq!(header.list_periods(&SCHEDULE), [0, 1, 100, 101]);
    assert_eq!(header.get_extended_tables(), [0, 1, get_archive(0)]);
    assert_eq!(
        header.delay.as_ref().unwrap().deletion_time_ms,
        header.time_ms + 43 * MINUTE_MS + 1
    );

    let network = &chain.test.network;
    let summary = Summary::new(&chain.test.certify(header), &chain.ledger);
    summary.verify(network).unwrap();
    chain.ledger = summary.restore_ledger(network, &chain.ledger.list_peaks()).unwrap().into();

    assert_eq!(run_for_minutes(&mut chain, 43).list_periods(&SCHEDULE), [0, 1, 100, 101, 102]);
    assert_eq!(run_for_minutes(&mut chain, 1).list_periods(&SCHEDULE), [1, 100, 101, 102]);
    assert_eq!(run_for_minutes(&mut chain, 15).get_first_period(&SCHEDULE), 1);
    assert_eq!(run_for_minutes(&mut chain, 1).delay, None);
}

#[test]
fn repeated_outages_retain_a_bounded_number_of_tables() {
    let mut chain = create_chain(1);
    for _ in 0..20 {
        // Each block has three periods and two archives, which no other has.
        let period = SCHEDULE.get_period(chain.ledger.time_ms) / 8 * 8 + 32;
        let duration_ms = SCHEDULE.get_period_start_ms(period) - chain.ledger.time_ms;
        let header = append_block_after(&mut chain, duration_ms);
        assert!(header.list_periods(&SCHEDULE).len() <= MAX_PERIOD_COUNT);
        let revocations = Some(RevocationHead { count: 1, digest: Digest([0; 32]) });
        assert!(encode(&Header { revocations, ..header }).len() <= MAX_HEADER_SIZE);
    }
    assert_eq!(chain.ledger.list_periods().count(), MAX_EXTENDED_PERIOD_COUNT + 3);
    assert_eq!(chain.ledger.list_tables(true).count(), 6);
}

#[test]
fn a_change_keeps_the_layout_of_an_extended_period() {
    let mut chain = create_chain(1);
    let time_ms = append_block_after(&mut chain, 10 * PERIOD_MS).time_ms + 1;
    let network = &chain.test.network;
    let mut parameters = network.get_config().parameters.clone();
    let layout = parameters.layouts[0].clone();
    parameters.layouts =
        vec![Layout { mailbox_bits: 1, ..layout.clone() }, Layout { first_period: 5, ..layout }];
    let proposal = Proposal {
        network_id: *network.get_id(),
        epoch: 1,
        attempt: Digest([0; 32]),
        expiry_ms: Some(time_ms + 1000),
        parameters,
        descriptors: None,
    };
    proposal.check_time(network, time_ms).unwrap();
    let change = Some(Box::new(Change::create_approved(proposal, &chain.test.servers)));
    assert_refused!(
        chain.append_body(time_ms, Body { change, ..Body::default() }),
        Invalid::Change(ChangeError::PeriodStarted { period: 0 })
    );
}
