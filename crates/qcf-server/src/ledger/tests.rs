use std::{collections::HashMap, sync::Arc};

use qcf_consensus::leaders::LeaderSchedule;
use qcf_crypto::{ibe::G1Bytes, work::Work};
use qcf_protocol::{
    Block, Body, Change, ChangeError, Digest, EpochTransition, LogId, Parameters, Proposal, Record,
    Schedule, SlotSettings, Submission,
    archive::get_archive,
    assert_refused,
    codec::{decode, encode},
    constants::MAX_BLOCK_RECORD_COUNT,
    error::Field,
    testing::{START_MS, TestNetwork, create_mixes},
};
use qcf_store::Store;
use rand::{SeedableRng, rngs::StdRng};

use super::*;

const PERIOD_MS: u64 = 3_600_000;
pub const LOG: LogId = LogId { period: 0, mailbox: 1 };

/// A chain of blocks in one view each.
pub struct TestChain {
    pub test: TestNetwork,
    pub ledger: Arc<Ledger>,
    keys: HashMap<IndexKey, u64>,
    rng: StdRng,
}

impl TestChain {
    /// Has one mix, and slots of 1 s and 100 passes.
    pub fn new() -> Self {
        let settings = SlotSettings { pass_limit_per_s: 100, ..SlotSettings::LOCAL };
        Self::with_parameters(Parameters::new(2).with_mixes(create_mixes(1), settings))
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        let test = TestNetwork::with_parameters(
            4,
            parameters,
            Schedule { start_ms: START_MS, period_ms: PERIOD_MS },
            1,
        );
        Self {
            ledger: Arc::new(Ledger::create_genesis(&test.network)),
            test,
            keys: HashMap::new(),
            rng: StdRng::seed_from_u64(2),
        }
    }

    /// The record has work unless the network has allowances. The executor leaves work to the voter.
    pub fn create_submission(&mut self, log: LogId, time_ms: u64) -> Submission {
        let (expiry_s, work) = match self.test.network.get_work_terms_at(time_ms) {
            Some(terms) => (terms.expiry_s, Some(Work([0; 4]))),
            None => (self.test.network.get_schedule().choose_expiry_s(time_ms), None),
        };
        Submission {
            log,
            record: Record::create_cover(&G1Bytes([0; 48]), expiry_s, &mut self.rng),
            work,
        }
    }

    fn build_block(&self, time_ms: u64, submissions: &[Submission]) -> Result<Executed, Invalid> {
        let body = Body { submissions: submissions.to_vec(), ..Body::default() };
        self.build_from_body(self.ledger.view + 1, time_ms, body)
    }

    fn build_from_body(&self, view: u64, time_ms: u64, body: Body) -> Result<Executed, Invalid> {
        let mut executor = Executor::new(&self.test.network, &self.ledger, view, time_ms)?;
        for submission in &body.submissions {
            let hashes = RecordHashes::new(submission.log, &submission.record);
            executor.add_record(submission, hashes.get_key(), hashes.leaf)?;
        }
        for group in &body.groups {
            let (id, hashes) = hash_group(group);
            executor.add_group(group, to_record_key(&id), &hashes, |key, expiry_s| {
                self.keys.contains_key(&(*key, expiry_s))
            })?;
        }
        for transaction in &body.transactions {
            let key = to_record_key(&transaction.compute_id());
            executor.add_transaction(transaction, key, |_, _| None)?;
        }
        executor.build_block(body)
    }

    /// Returns a body whose change of the parameters `approver_count` operators have approved.
    fn create_change_body(&self, approver_count: usize, expiry_ms: u64) -> Body {
        let network = &self.test.network;
        let proposal = Proposal {
            network_id: *network.get_id(),
            epoch: network.get_config().epoch + 1,
            attempt: Digest([0; 32]),
            expiry_ms: Some(expiry_ms),
            parameters: network.get_config().parameters.clone(),
            descriptors: None,
        };
        let change = Change::create_approved(proposal, &self.test.servers[..approver_count]);
        Body { change: Some(Box::new(change)), ..Body::default() }
    }

    fn verify_block(&self, block: &Block) -> Result<Executed, Invalid> {
        let block = decode(&encode(block), usize::MAX).unwrap();
        execute_block(&self.test.network, &self.ledger, &block, |key, expiry_s| {
            self.keys.get(&(*key, expiry_s)).copied()
        })
    }

    pub fn append_block(
        &mut self,
        time_ms: u64,
        submissions: &[Submission],
    ) -> Result<Executed, Invalid> {
        self.append_body(time_ms, Body { submissions: submissions.to_vec(), ..Body::default() })
    }

    pub fn append_body(&mut self, time_ms: u64, body: Body) -> Result<Executed, Invalid> {
        let built = self.build_from_body(self.ledger.view + 1, time_ms, body)?;
        let executed = self.verify_block(&built.block)?;
        self.ledger = executed.ledger.clone();
        self.keys.extend(&executed.keys);
        Ok(executed)
    }
}

#[test]
fn state_roots_match_an_independent_computation() {
    let mut chain = TestChain::new();
    for (time_ms, record_count) in [(START_MS + 1, 3), (START_MS + 2, 0), (START_MS + 3, 6)] {
        let submissions: Vec<_> =
            (0..record_count).map(|_| chain.create_submission(LOG, time_ms)).collect();
        chain
            .test
            .logs
            .entry(LOG)
            .or_default()
            .extend(submissions.iter().map(|submission| submission.record));
        let executed = chain.append_block(time_ms, &submissions).unwrap();
        let checkpoint =
            chain.test.certify(executed.block.header.clone()).verify(&chain.test.network).unwrap();
        let head = chain
            .ledger
            .prove_head(LOG)
            .unwrap()
            .verify(&chain.test.network, &checkpoint, LOG)
            .unwrap();
        let length = chain.test.logs[&LOG].len() as u64;
        head.verify_page(0..length, chain.test.create_page(LOG, length, 0..length)).unwrap();
    }
}

#[test]
fn a_changed_header_field_is_refused() {
    let mut chain = TestChain::new();
    let submission = chain.create_submission(LOG, START_MS + 1);
    let block = chain.build_block(START_MS + 1, &[submission]).unwrap().block;
    let mutations: [fn(&mut Block); 8] = [
        |block| block.header.height += 1,
        |block| block.header.epoch += 1,
        |block| block.header.parent = Digest([1; 32]),
        |block| block.header.config_digest = Digest([1; 32]),
        |block| block.header.nonce_root = Digest([1; 32]),
        |block| block.header.control_digest = Digest([1; 32]),
        |block| block.header.period_roots[0] = Digest([1; 32]),
        |block| block.body.submissions[0].log.mailbox = 2,
    ];
    for mutate in mutations {
        let mut changed = Block::clone(&block);
        mutate(&mut changed);
        assert_refused!(
            chain.verify_block(&changed),
            Invalid::DigestMismatch { field: Field::HeaderDigest, .. }
        );
    }
}

#[test]
fn time_strictly_increases() {
    let mut chain = TestChain::new();
    chain.append_block(START_MS + 5, &[]).unwrap();
    assert_refused!(
        chain.append_block(START_MS + 5, &[]),
        Invalid::NotIncreasing { field: Field::BlockTime, .. }
    );
}

#[test]
fn the_view_strictly_increases_and_a_skipped_one_penalizes_its_leader() {
    let mut chain = TestChain::new();
    chain.append_block(START_MS + 1, &[]).unwrap();
    assert_refused!(
        chain.build_from_body(1, START_MS + 2, Body::default()),
        Invalid::NotIncreasing { field: Field::View, value: 1, previous: 1 },
    );
    let list_excluded = |view| {
        let ledger = chain.build_from_body(view, START_MS + 2, Body::default()).unwrap().ledger;
        (0..4).filter(|&server| ledger.get_penalties().excludes(server, 10)).collect::<Vec<_>>()
    };
    let schedule = LeaderSchedule { seed: chain.ledger.config_digest, server_count: 4 };
    assert_eq!(list_excluded(2), [0u16; 0]);
    assert_eq!(list_excluded(3), [schedule.get_leader(&Penalties::default(), 2)]);
}

#[test]
fn a_block_holds_a_limited_number_of_records_and_nonce_roots() {
    let (mut chain, time_ms) = (TestChain::new(), START_MS + 1);
    // The executor leaves the work to the voter.
    let submissions: Vec<_> = (0..=MAX_BLOCK_RECORD_COUNT)
        .map(|_| Submission { work: Some(Work([0; 4])), ..chain.create_submission(LOG, time_ms) })
        .collect();
    assert_refused!(
        chain.build_block(time_ms, &submissions),
        Invalid::OutOfRange { field: Field::BlockRecordCount, .. }
    );
    chain.build_block(time_ms, &submissions[1..]).unwrap();

    let create_body = |count| Body { nonce_roots: vec![Digest([1; 32]); count], ..Body::default() };
    assert_refused!(
        chain.build_from_body(1, time_ms, create_body(5)),
        Invalid::OutOfRange { field: Field::NonceRootCount, value: 5, max: 4, .. }
    );
    chain.build_from_body(1, time_ms, create_body(4)).unwrap();
}

#[test]
fn a_record_needs_a_mailbox_that_exists() {
    let mut chain = TestChain::new();
    let mailbox_count =
        chain.test.network.get_config().parameters.get_layout(0).get_mailbox_count();
    let [last, unknown] = [mailbox_count - 1, mailbox_count]
        .map(|mailbox| chain.create_submission(LogId { period: 0, mailbox }, START_MS + 1));
    assert_refused!(chain.build_block(START_MS + 1, &[unknown]), Invalid::UnknownMailbox { .. });
    chain.append_block(START_MS + 1, &[last]).unwrap();
    assert_eq!(chain.ledger.get_length(LOG), 0);
    assert_eq!(chain.ledger.count_logs(), 2 * mailbox_count as usize);
}

#[test]
fn a_change_needs_a_quorum_of_unexpired_approvals() {
    let (chain, expiry_ms) = (TestChain::new(), START_MS + 1000);
    let build = |time_ms, approver_count| {
        chain.build_from_body(1, time_ms, chain.create_change_body(approver_count, expiry_ms))
    };
    assert_eq!(
        build(expiry_ms - 1, 2).err(),
        Some(Invalid::TooFewSigners { count: 2, required: 3 })
    );
    assert_refused!(build(expiry_ms + 1, 3), Invalid::Change(ChangeError::Expired { .. }));
    assert_eq!(build(expiry_ms - 1, 3).unwrap().next_config.unwrap().epoch, 1);
}

#[test]
fn an_unapproved_change_without_layouts_is_refused() {
    let chain = TestChain::new();
    let mut block = Block::clone(&chain.build_block(START_MS + 1, &[]).unwrap().block);
    block.body = chain.create_change_body(0, u64::MAX);
    block.body.change.as_mut().unwrap().proposal.parameters.layouts.clear();
    assert_refused!(chain.verify_block(&block), Invalid::OutOfRange { .. });
}

#[test]
fn a_change_ends_its_epoch_and_the_next_starts_at_view_1_without_penalties() {
    let mut chain = TestChain::new();
    let last =
        chain.build_from_body(5, START_MS + 1, chain.create_change_body(3, u64::MAX)).unwrap();
    chain.ledger = last.ledger;
    assert_eq!(*chain.ledger.get_penalties(), Penalties::default());
    assert_refused!(
        chain.build_block(START_MS + 2, &[]),
        Invalid::ParentEndsEpoch { epoch: 0, .. }
    );

    let checkpoint = chain.test.certify(last.block.header.clone());
    chain
        .test
        .network
        .add_transition(EpochTransition { checkpoint, config: last.next_config.unwrap() })
        .unwrap();
    let first = chain.build_from_body(1, START_MS + 2, Body::default()).unwrap();
    assert_eq!((first.block.header.epoch, first.block.header.height), (1, 2));
}

#[test]
fn the_index_keeps_each_record_up_to_its_expiry() {
    let (mut index, mut other) = (RecordIndex::default(), RecordIndex::default());
    index.insert([1; 16], 30, 1);
    other.insert([2; 16], 30, 2);
    other.insert([3; 16], 60, 3);
    index.merge(other);
    for (time_ms, expected) in
        [(30_000, [Some(1), Some(2), Some(3)]), (30_001, [None, None, Some(3)])]
    {
        index.remove_expired(time_ms);
        let keys = [([1; 16], 30), ([2; 16], 30), ([3; 16], 60)];
        assert_eq!(keys.map(|(key, expiry_s)| index.get_position(&key, expiry_s)), expected);
    }
}

#[test]
fn a_summary_is_refused_if_any_part_differs_from_its_certified_header() {
    let mut chain = TestChain::new();
    let submission = chain.create_submission(LOG, START_MS + PERIOD_MS - 1);
    let header =
        chain.append_block(START_MS + PERIOD_MS, &[submission]).unwrap().block.header.clone();
    let (network, checkpoint) = (&chain.test.network, chain.test.certify(header));
    let summary = Summary::new(&checkpoint, &chain.ledger);
    summary.verify(network).unwrap();
    assert_eq!(summary.list_heads(network).count(), chain.ledger.count_logs());
    for (log, head) in summary.list_heads(network) {
        assert_eq!(Some(head), chain.ledger.get_head(log));
        assert_eq!(Some(head), summary.get_head(network, log));
    }

    let mut forged_checkpoint = checkpoint.clone();
    forged_checkpoint.header.height += 1;
    let mut other_control = Ledger::clone(&chain.ledger);
    other_control.control.add_passes(0, 1);
    let other_heads =
        Ledger { periods: chain.ledger.periods[1..].to_vec(), ..Ledger::clone(&chain.ledger) };
    let verify = |checkpoint, ledger| Summary::new(checkpoint, ledger).verify(network);
    assert_refused!(verify(&forged_checkpoint, &chain.ledger), Invalid::Crypto(_));
    assert_refused!(
        verify(&checkpoint, &other_control),
        Invalid::DigestMismatch { field: Field::ControlDigest, .. }
    );
    assert_refused!(
        verify(&checkpoint, &other_heads),
        Invalid::Mismatch { field: Field::PeriodRootCount, .. }
    );
    let mut other_head = Ledger::clone(&chain.ledger);
    Arc::make_mut(&mut Arc::make_mut(&mut other_head.periods[0]).mailboxes[0]).head.length += 1;
    assert_refused!(
        verify(&checkpoint, &other_head),
        Invalid::DigestMismatch { field: Field::PeriodRoot, .. }
    );
}

#[test]
fn a_ledger_is_not_restored_from_a_log_with_another_record() {
    let (mut chain, directory) = (TestChain::new(), tempfile::tempdir().unwrap());
    let (store, _) = Store::open(directory.path()).unwrap();
    let [committed, stored] = [(); 2].map(|()| chain.create_submission(LOG, START_MS + 1));
    let header = chain.append_block(START_MS + 1, &[committed]).unwrap().block.header.clone();
    store.append(LOG.period, LOG.mailbox, 0, &[stored.record]).unwrap();
    let summary = Summary::new(&chain.test.certify(header), &chain.ledger);
    let genesis = Ledger::create_genesis(&chain.test.network);
    let error = summary.read_ledger(&chain.test.network, &store, &genesis).unwrap_err();
    assert_eq!(error.to_string(), "a log of period 0 differs from the checkpoint");
}

#[test]
fn a_record_is_held_once_and_only_up_to_its_expiry() {
    let mut chain = TestChain::new();
    let submission = chain.create_submission(LOG, START_MS + 600_000);
    let (once, expiry_ms) =
        ([submission.clone()], u64::from(submission.record.get_expiry_s()) * 1000);
    assert_refused!(chain.build_block(START_MS + 1, &once), Invalid::RecordNotOpen { .. });
    assert_refused!(chain.build_block(expiry_ms + 1, &once), Invalid::RecordNotOpen { .. });
    assert_refused!(
        chain.build_block(expiry_ms, &[submission.clone(), submission]),
        Invalid::Duplicate(Field::Record)
    );
    let block = chain.build_block(expiry_ms, &once).unwrap().block;
    assert_refused!(
        execute_block(&chain.test.network, &chain.ledger, &block, |_, _| Some(0)),
        Invalid::ReplayedRecord,
    );
}

#[test]
fn a_log_takes_records_in_flight_and_stays_a_whole_period_after_it_closes() {
    let (mut chain, boundary_ms) = (TestChain::new(), START_MS + PERIOD_MS);
    let in_flight = chain.create_submission(LOG, boundary_ms - 1);
    chain.append_block(boundary_ms + 60_000, &[in_flight]).unwrap();
    let late = chain.create_submission(LOG, boundary_ms + 90_000);
    assert_refused!(
        chain.build_block(boundary_ms + 90_000, &[late]),
        Invalid::NoSlotForRecord { .. }
    );

    let closing_ms = chain.test.network.get_schedule().get_last_expiry_ms(0);
    chain.append_block(closing_ms + PERIOD_MS, &[]).unwrap();
    assert_eq!(chain.ledger.get_length(LOG), 1);
    chain.append_block(closing_ms + PERIOD_MS + 1, &[]).unwrap();
    assert_eq!(chain.ledger.list_periods().collect::<Vec<_>>(), [1, 2]);
}

#[test]
fn an_archive_takes_the_records_of_8_periods_and_stays_as_long_as_their_keys() {
    let (mut chain, log) = (TestChain::new(), LogId { period: get_archive(0), ..LOG });
    for (period, is_accepted) in [(0, true), (7, true), (8, false)] {
        let time_ms = START_MS + period * PERIOD_MS + 600_000;
        let submission = chain.create_submission(log, time_ms);
        assert_eq!(chain.append_block(time_ms, &[submission]).is_ok(), is_accepted, "{period}");
    }
    // A registration of period 7 gets the keys up to period 12.
    let deletion_ms = chain.test.network.get_schedule().get_last_expiry_ms(12) + PERIOD_MS;
    chain.append_block(deletion_ms, &[]).unwrap();
    assert_eq!(chain.ledger.get_length(log), 2);
    chain.append_block(deletion_ms + 1, &[]).unwrap();
    assert_eq!(chain.ledger.list_tables(true).collect::<Vec<_>>(), [get_archive(8)]);
}

#[test]
fn a_summary_and_the_logs_restore_the_ledger_and_the_unexpired_records() {
    let (mut chain, directory) = (TestChain::new(), tempfile::tempdir().unwrap());
    let (store, _) = Store::open(directory.path()).unwrap();
    let (mut submissions, mut last_header) = (Vec::new(), None);
    for position in 0..600 {
        let time_ms = START_MS + 1 + position * 1000;
        submissions.push(chain.create_submission(LOG, time_ms));
        last_header = Some(
            chain
                .append_block(time_ms, &submissions[position as usize..])
                .unwrap()
                .block
                .header
                .clone(),
        );
        store
            .append(LOG.period, LOG.mailbox, position, &[submissions[position as usize].record])
            .unwrap();
    }
    let network = &chain.test.network;
    let summary = Summary::new(&chain.test.certify(last_header.unwrap()), &chain.ledger);
    summary.verify(network).unwrap();
    assert!(
        Summary::new(&summary.checkpoint, &Ledger::create_genesis(network))
            .verify(network)
            .is_err()
    );

    let restored = summary.read_ledger(network, &store, &Ledger::create_genesis(network)).unwrap();
    assert!(summary.restore_ledger(network, &restored.list_peaks()[1..]).is_err());
    let restored = summary.restore_ledger(network, &restored.list_peaks()).unwrap();
    let index =
        RecordIndex::collect(network, &store, &Ledger::create_genesis(network), &restored).unwrap();
    for (position, submission) in (0..).zip(&submissions) {
        let expected = (!submission.record.is_expired(restored.time_ms)).then_some(position);
        assert_eq!(
            index.get_position(
                &to_record_key(&submission.compute_id()),
                submission.record.get_expiry_s()
            ),
            expected
        );
    }
    let next = chain.create_submission(LOG, restored.time_ms);
    let block = chain.build_block(restored.time_ms + 1000, &[next]).unwrap().block;
    chain.ledger = Arc::new(restored);
    chain.verify_block(&block).unwrap();
}

/// The block is in view 3, so it also gives the leaders of views 1 and 2 a penalty.
fn build_first_beacon_block(chain: &TestChain, has_change: bool) -> Executed {
    let time_ms = START_MS + PERIOD_MS + 1;
    let body = if has_change { chain.create_change_body(3, u64::MAX) } else { Body::default() };
    let built = chain.build_from_body(3, time_ms, body).unwrap();
    assert!(chain.ledger.beacon_proof.is_none() && built.ledger.beacon_proof.is_some());
    built
}

#[test]
fn the_block_that_adds_the_first_beacon_may_hold_a_change_and_penalties() {
    let chain = TestChain::new();
    for has_change in [false, true] {
        let built = build_first_beacon_block(&chain, has_change);
        let executed = chain.verify_block(&built.block).unwrap();
        assert_eq!(executed.ledger.control, built.ledger.control);
    }
}

#[test]
fn only_the_first_beacon_may_be_omitted() {
    let omit_beacon = |parent: &Ledger, built: &Executed| {
        let (mut block, mut control) = (Block::clone(&built.block), built.ledger.control.clone());
        control.beacons = parent.control.beacons.clone();
        block.header.control_digest = control.compute_digest();
        assert_ne!(block.header, built.block.header);
        (block, control)
    };
    let mut chain = TestChain::new();
    for has_change in [false, true] {
        let built = build_first_beacon_block(&chain, has_change);
        let (block, control) = omit_beacon(&chain.ledger, &built);
        assert_eq!(chain.verify_block(&block).unwrap().ledger.control, control);
    }
    chain.ledger = build_first_beacon_block(&chain, false).ledger;
    let built = chain.build_block(chain.ledger.time_ms + PERIOD_MS, &[]).unwrap();
    assert!(chain.verify_block(&omit_beacon(&chain.ledger, &built).0).is_err());
}

#[test]
fn a_stored_block_may_drop_pass_counts_early_with_or_without_a_first_beacon_or_a_change() {
    let mut chain = TestChain::new();
    let time_ms = chain.test.network.get_schedule().get_last_expiry_ms(0) + 1;
    Arc::make_mut(&mut chain.ledger).control.add_passes(3000, 1);
    for body in [Body::default(), chain.create_change_body(3, time_ms)] {
        // The skipped views add penalties, which a change resets.
        let built = chain.build_from_body(3, time_ms, body).unwrap();
        for (drops_counts, omits_beacon) in [(false, false), (true, false), (true, true)] {
            let (mut block, mut control) =
                (Block::clone(&built.block), built.ledger.control.clone());
            assert_eq!(
                control.remove_expired_slots(&chain.test.network, |_| drops_counts),
                drops_counts
            );
            if omits_beacon {
                control.beacons = Default::default();
            }
            block.header.control_digest = control.compute_digest();
            let executed = chain.verify_block(&block).unwrap();
            assert_eq!(
                (&executed.ledger.control, executed.has_legacy_pass_expiry),
                (&control, drops_counts)
            );
        }
    }
}
