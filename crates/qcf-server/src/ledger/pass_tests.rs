//! The rules for groups, and the change from allowances to slots.

use qcf_protocol::{
    Body, Parameters, RecordGroup, SlotSettings, assert_refused,
    codec::{decode, encode},
    constants::MAX_BLOCK_GROUP_COUNT,
    error::Field,
    testing::{START_MS, create_mix_key, create_mixes},
};

use super::{
    tests::{LOG, TestChain},
    *,
};

/// The end of slot 0.
const END_MS: u64 = START_MS + 1000;

impl TestChain {
    fn create_group(&mut self, slot: u64, record_count: usize) -> RecordGroup {
        let submissions =
            (0..record_count).map(|_| self.create_submission(LOG, START_MS + 1000 * slot));
        let records = submissions.map(|submission| (submission.log, submission.record)).collect();
        RecordGroup::sign(&self.test.network, slot, records, &create_mix_key(0))
    }

    fn append_groups(&mut self, time_ms: u64, groups: &[RecordGroup]) -> Result<Executed, Invalid> {
        let groups = groups.iter().cloned().map(Arc::new).collect();
        self.append_body(time_ms, Body { groups, ..Body::default() })
    }
}

#[test]
fn a_group_counts_from_the_end_of_its_slot_to_its_expiry() {
    let mut chain = TestChain::new();
    let groups = [chain.create_group(0, 1)];
    let expiry_ms = chain.test.network.get_slot(0).unwrap().get_expiry_ms();
    assert_refused!(chain.append_groups(END_MS - 1, &groups), Invalid::SlotNotEnded { .. });
    assert_refused!(chain.append_groups(expiry_ms + 1, &groups), Invalid::SlotExpired { .. });
    chain.append_groups(END_MS, &groups).unwrap();
    let groups = [chain.create_group(0, 1)];
    chain.append_groups(expiry_ms, &groups).unwrap();
    assert_eq!(chain.ledger.control.get_pass_count(0), 2);
    chain.append_block(expiry_ms + 1, &[]).unwrap();
    let mut control = chain.ledger.control.clone();
    control.beacons = Default::default();
    assert_eq!(control, Control::default());
}

#[test]
fn no_group_counts_once_the_servers_mix() {
    let mut chain = TestChain::new();
    let groups = [chain.create_group(0, 1)];
    let parameters = chain.test.network.get_config().parameters.clone();
    let settings = parameters.get_slot_settings();
    chain.test.change_parameters(parameters.with_server_mixing(settings)).unwrap();
    Arc::make_mut(&mut chain.ledger).config_digest =
        chain.test.network.get_config().compute_digest();
    assert_refused!(chain.append_groups(END_MS, &groups), Invalid::ObsoletePass);
}

#[test]
fn a_rebuilt_index_holds_the_records_with_a_last_expiry_until_their_period_closes() {
    let (mut chain, directory) = (TestChain::new(), tempfile::tempdir().unwrap());
    let (store, _) = qcf_store::Store::open(directory.path()).unwrap();
    let (group, network) = (chain.create_group(3000, 1), chain.test.network.clone());
    let (record, closing_ms) = (group.records[0].1, network.get_schedule().get_closing_time_ms(0));
    store.append(LOG.period, LOG.mailbox, 0, &[record]).unwrap();
    chain.append_groups(START_MS + 80 * 60_000, &[group]).unwrap();
    for (time_ms, expected) in [(closing_ms, true), (closing_ms + 1, false)] {
        chain.append_block(time_ms, &[]).unwrap();
        let index = RecordIndex::collect(
            &network,
            &store,
            &Ledger::create_genesis(&network),
            &chain.ledger,
        );
        assert_eq!(index.unwrap().has_expiry(record.get_expiry_s()), expected);
    }
}

#[test]
fn a_group_holds_only_records_of_its_slot() {
    let mut chain = TestChain::new();
    let [mut mailbox, mut period, mut expiry] = [(); 3].map(|()| chain.create_group(0, 2));
    mailbox.records[1].0.mailbox = 5;
    period.records[1].0.period = 1;
    expiry.slot = 1;
    let mut append = |group| chain.append_groups(END_MS + 1000, &[group]);
    assert_refused!(append(mailbox), Invalid::UnknownMailbox { .. });
    assert_refused!(append(period), Invalid::Mismatch { field: Field::RecordPeriod, .. });
    assert_refused!(append(expiry), Invalid::Mismatch { field: Field::RecordExpiry, .. });
    let groups = Vec::from_iter((0..=MAX_BLOCK_GROUP_COUNT).map(|_| chain.create_group(0, 1)));
    assert_refused!(
        chain.append_groups(END_MS, &groups),
        Invalid::OutOfRange { field: Field::GroupCount, .. }
    );
}

#[test]
fn the_pass_limit_holds_across_blocks_and_for_each_slot_alone() {
    let mut chain = TestChain::new();
    let [first, excess, last, other] =
        [(0, 60), (0, 41), (0, 40), (1, 100)].map(|(slot, count)| chain.create_group(slot, count));
    chain.append_groups(END_MS, &[first]).unwrap();
    assert_refused!(chain.append_groups(END_MS + 1, &[excess]), Invalid::PassLimitExceeded { .. });
    chain.append_groups(END_MS + 1000, &[other, last]).unwrap();
    assert_eq!(chain.ledger.get_length(LOG), 200);
}

#[test]
fn a_group_skips_its_repeats_and_needs_one_new_record() {
    let mut chain = TestChain::new();
    let paid = chain.create_submission(LOG, START_MS);
    chain.append_block(START_MS + 1, std::slice::from_ref(&paid)).unwrap();
    let mut group = chain.create_group(0, 1);
    group.records.extend([(paid.log, paid.record), group.records[0]]);
    let groups = [group.clone(), group];
    assert_refused!(chain.append_groups(END_MS, &groups), Invalid::ReplayedGroup { slot: 0 });
    let executed = chain.append_groups(END_MS, &groups[1..]).unwrap();
    let placed = executed.list_appends().map(|append| (append.record, append.position));
    assert_eq!(Vec::from_iter(placed), [(groups[0].records[0].1, 1)]);
    assert_refused!(
        chain.append_groups(END_MS + 1, &groups[1..]),
        Invalid::ReplayedGroup { slot: 0 }
    );
    assert_eq!(chain.ledger.get_length(LOG), 2);
}

#[test]
fn a_summary_holds_the_pass_counts_of_an_hour_of_the_shortest_slots() {
    let mut chain = TestChain::new();
    let header = chain.append_block(END_MS, &[]).unwrap().block.header.clone();
    let mut ledger = Ledger::clone(&chain.ledger);
    (0..3602).for_each(|slot| ledger.control.add_passes(slot, 1));
    let header = qcf_protocol::Header { control_digest: ledger.control.compute_digest(), ..header };
    let bytes = encode(&Summary::new(&chain.test.certify(header), &ledger));
    decode::<Summary>(&bytes, usize::MAX).unwrap().verify(&chain.test.network).unwrap();
}

#[test]
fn allowances_hold_until_the_epoch_that_has_slots() {
    let legacy =
        Parameters { layouts: Parameters::new(2).layouts, ..Parameters::create_legacy(2, 1, 64) };
    let (mut chain, time_ms) = (TestChain::with_parameters(legacy.clone()), START_MS + 1);
    let mut submissions: Vec<_> = (0..11).map(|_| chain.create_submission(LOG, time_ms)).collect();
    assert_refused!(chain.append_block(time_ms, &submissions), Invalid::AllowanceExceeded { .. });
    submissions[10].work = Some(qcf_crypto::work::Work([0; 4]));
    chain.append_block(time_ms, &submissions).unwrap();
    let others: Vec<_> = (0..12)
        .map(|index| chain.create_submission(LogId { period: 0, mailbox: 2 + index % 2 }, time_ms))
        .collect();
    assert_refused!(
        chain.append_block(time_ms + 1, &others[1..]),
        Invalid::AllowanceExceeded { .. }
    );
    chain.append_block(time_ms + 1000, &others[1..]).unwrap();

    chain.test.change_parameters(legacy.with_mixes(create_mixes(1), SlotSettings::LOCAL)).unwrap();
    Arc::make_mut(&mut chain.ledger).config_digest =
        chain.test.network.get_config().compute_digest();
    assert_refused!(chain.append_block(time_ms + 60_000, &others[..1]), Invalid::MissingWork);
    let groups = [chain.create_group(0, 30)];
    chain.append_groups(time_ms + 60_000, &groups).unwrap();
    assert_eq!(chain.ledger.get_length(LOG), 41);
}
