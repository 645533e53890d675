//! The validity rules of a block. A leader builds with them and a voter checks with them.

mod transactions;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use qcf_consensus::leaders::{LeaderSchedule, Penalties};
use qcf_protocol::{
    Block, Body, Config, Digest, Header, LogId, Network, Record, RecordGroup, ServerIndex,
    Submission, VerifyError,
    archive::is_archive,
    constants::{HEADER_VERSION, MAX_BLOCK_GROUP_COUNT, MAX_BLOCK_RECORD_COUNT},
    error::{Field, require, require_digest, require_increase, require_range},
    parameters::LegacyAllowances,
    pass::compute_group_id,
    record::compute_record_id,
};

use super::{
    IndexKey, Ledger, Mailbox, PeriodState, ProofContext, RecordKey, allowance::take_token,
    to_record_key,
};

/// Why a block, or one record of it, is not valid on its parent.
pub type Invalid = VerifyError;

/// A valid block with the state after it.
pub struct Executed {
    pub block: Arc<Block>,
    pub ledger: Arc<Ledger>,
    /// The key of each of the block's submissions, groups and transactions, in that order.
    pub payload_keys: Vec<RecordKey>,
    /// The key and position of each record of the body. A group's record has none if it is a repeat.
    pub placements: Vec<Option<(RecordKey, u64)>>,
    /// What the transactions append.
    pub derived_appends: Vec<Append>,
    /// What the proofs of each transaction must be verified against.
    pub proof_contexts: Vec<ProofContext>,
    /// The positions by key and expiry, as in the `RecordIndex`, so that a commit changes no verdict
    /// on two records with one key.
    pub keys: HashMap<IndexKey, u64>,
    /// The configuration that the block's change leads to.
    pub next_config: Option<Config>,
    /// Whether the block drops pass counts before their release deadline, as release 0.2 did.
    pub has_legacy_pass_expiry: bool,
}

/// One record that a block adds to a log.
#[derive(Clone, Copy)]
pub struct Append {
    pub log: LogId,
    pub record: Record,
    pub position: u64,
    /// `None` for a record that the `RecordIndex` omits.
    pub key: Option<IndexKey>,
}

#[derive(Clone, Copy)]
pub struct RecordHashes {
    pub id: Digest,
    pub leaf: Digest,
}

/// Applies one block's records to a copy of its parent's state.
pub struct Executor<'a> {
    network: &'a Network,
    parent_digest: Digest,
    ledger: Ledger,
    payload_keys: Vec<RecordKey>,
    group_count: usize,
    placements: Vec<Option<(RecordKey, u64)>>,
    derived_appends: Vec<Append>,
    proof_contexts: Vec<ProofContext>,
    transactions_size: usize,
    revocation_count: u32,
    share_reporters: BTreeSet<(ServerIndex, u64)>,
    keys: HashMap<IndexKey, u64>,
    changed_logs: BTreeSet<LogId>,
}

/// Checks `block` against `parent`, in the latest epoch of `network`.
///
/// `find_position` returns that of a record in an ancestor. Work, passes and the proofs of
/// transactions are costly, so a voter verifies them afterwards.
pub fn execute_block(
    network: &Network,
    parent: &Ledger,
    block: &Arc<Block>,
    find_position: impl Fn(&RecordKey, u32) -> Option<u64>,
) -> Result<Executed, Invalid> {
    let is_included = |key: &RecordKey, expiry_s| find_position(key, expiry_s).is_some();
    let Header { version, view, time_ms, .. } = block.header;
    let mut executor = Executor::with_version(network, parent, version, view, time_ms)?;
    for submission in &block.body.submissions {
        let RecordHashes { id, leaf } = RecordHashes::new(submission.log, &submission.record);
        let key = to_record_key(&id);
        require(!is_included(&key, submission.record.get_expiry_s()), VerifyError::ReplayedRecord)?;
        executor.add_record(submission, key, leaf)?;
    }
    for group in &block.body.groups {
        let (id, hashes) = hash_group(group);
        executor.add_group(group, to_record_key(&id), &hashes, is_included)?;
    }
    for transaction in &block.body.transactions {
        executor.add_transaction(
            transaction,
            to_record_key(&transaction.compute_id()),
            &find_position,
        )?;
    }
    let (mut header, next_config) = executor.create_header(&block.body)?;
    // A block log may be older than release deadlines. No honest server votes for such a block.
    let control = &mut executor.ledger.control;
    let has_legacy_pass_expiry = header.control_digest != block.header.control_digest
        && control.remove_expired_slots(network, |slot| slot.get_expiry_ms() < time_ms);
    if has_legacy_pass_expiry {
        header.control_digest = control.compute_digest();
    }
    // A block log may be older than beacons. No work is valid until a block adds the first one.
    if parent.beacon_proof.is_none() && header.control_digest != block.header.control_digest {
        executor.ledger.control.beacons = parent.control.beacons.clone();
        header.control_digest = executor.ledger.control.compute_digest();
    }
    require_digest(Field::HeaderDigest, block.header.compute_digest(), header.compute_digest())?;
    Ok(Executed { has_legacy_pass_expiry, ..executor.finish(block.clone(), next_config) })
}

/// Returns the id of `group` and the hashes of its records.
pub fn hash_group(group: &RecordGroup) -> (Digest, Vec<RecordHashes>) {
    let hashes =
        Vec::from_iter(group.records.iter().map(|(log, record)| RecordHashes::new(*log, record)));
    (compute_group_id(group.slot, &Vec::from_iter(hashes.iter().map(|hashes| hashes.id))), hashes)
}

impl RecordHashes {
    pub fn new(log: LogId, record: &Record) -> Self {
        let leaf = record.hash_leaf();
        Self { id: compute_record_id(log, &leaf), leaf }
    }

    pub fn get_key(&self) -> RecordKey {
        to_record_key(&self.id)
    }
}

impl Executed {
    /// Returns each record that the block appends, in order.
    pub fn list_appends(&self) -> impl Iterator<Item = Append> {
        let records = self.block.body.list_records().zip(&self.placements);
        let placed = records.filter_map(|((log, &record), placement)| {
            let (key, position) = (*placement)?;
            Some(Append { log, record, position, key: Some((key, record.get_expiry_s())) })
        });
        placed.chain(self.derived_appends.iter().copied())
    }
}

impl<'a> Executor<'a> {
    /// Starts a block of the latest epoch of `network`.
    pub fn new(
        network: &'a Network,
        parent: &Ledger,
        view: u64,
        time_ms: u64,
    ) -> Result<Self, Invalid> {
        Self::with_version(network, parent, HEADER_VERSION, view, time_ms)
    }

    /// Like [`Self::new`], under the rules of the header version `version`.
    pub fn with_version(
        network: &'a Network,
        parent: &Ledger,
        version: u8,
        view: u64,
        time_ms: u64,
    ) -> Result<Self, Invalid> {
        let config = network.get_config();
        require_range(Field::HeaderVersion, version, 1..=HEADER_VERSION)?;
        let parent_view = if parent.epoch == config.epoch { parent.view } else { 0 };
        require(
            parent.config_digest == config.compute_digest(),
            VerifyError::ParentEndsEpoch { epoch: config.epoch, parent_height: parent.height },
        )?;
        require_increase(Field::View, view, parent_view)?;
        require_increase(Field::BlockTime, time_ms, parent.time_ms)?;
        let get_state = |period| {
            let create_state = || {
                let mailbox_count = network.get_latest_layout(period).get_mailbox_count();
                Arc::new(PeriodState::create_empty(period, mailbox_count))
            };
            parent.get_period(period).cloned().unwrap_or_else(create_state)
        };
        let mut ledger = Ledger {
            version,
            epoch: config.epoch,
            view,
            height: parent.height + 1,
            time_ms,
            ..parent.clone()
        };
        let mut tables = BTreeSet::from_iter(network.get_schedule().list_tables(time_ms));
        if config.parameters.has_server_mixing {
            let mixing = ledger.control.mixing.get_or_insert_default();
            tables.extend(mixing.extend_retention(network.get_schedule(), parent, time_ms));
        }
        let has_table = |period: &u32| !(is_archive(*period) && config.parameters.is_legacy());
        let mixing_tables = parent.periods.iter().filter(|state| !state.holds_mailboxes()).cloned();
        ledger.periods =
            tables.into_iter().filter(has_table).map(get_state).chain(mixing_tables).collect();
        let schedule = LeaderSchedule {
            seed: parent.config_digest,
            server_count: config.roster.members.len(),
        };
        ledger.control.penalties = schedule.record_block(parent.get_penalties(), parent_view, view);
        ledger.control.remove_expired_slots(network, |slot| {
            slot.get_release_deadline_ms(network.get_schedule()) < time_ms
        });
        if let Some(terms) = network.get_work_terms_at(time_ms) {
            ledger.control.beacons.add_missing_beacon(
                network.get_schedule(),
                &terms,
                parent.digest,
            );
        }
        if config.parameters.has_server_mixing {
            ledger.control.mixing.get_or_insert_default().advance_time(
                network,
                version,
                time_ms,
                parent.digest,
            );
        }
        ledger.control.reshares.advance_time(network, time_ms);
        Ok(Self {
            network,
            parent_digest: parent.digest,
            ledger,
            payload_keys: Vec::new(),
            group_count: 0,
            placements: Vec::new(),
            derived_appends: Vec::new(),
            proof_contexts: Vec::new(),
            transactions_size: 0,
            revocation_count: 0,
            share_reporters: BTreeSet::new(),
            keys: HashMap::new(),
            changed_logs: BTreeSet::new(),
        })
    }

    /// Appends a record that no ancestor holds and whose work the caller checks. An error changes
    /// nothing.
    pub fn add_record(
        &mut self,
        submission: &Submission,
        key: RecordKey,
        leaf: Digest,
    ) -> Result<(), Invalid> {
        assert_eq!(self.group_count, 0, "a submission follows a group");
        let (log, time_ms) = (submission.log, self.ledger.time_ms);
        let expiry_s = submission.record.get_expiry_s();
        self.check_capacity(1)?;
        require(!self.keys.contains_key(&(key, expiry_s)), VerifyError::Duplicate(Field::Record))?;
        if let Some(allowances) = self.network.get_config().parameters.legacy_allowances {
            self.charge_legacy_record(submission, allowances)?;
        } else {
            let is_open = submission.find_terms(self.network)?.start_ms <= time_ms
                && !submission.record.is_expired(time_ms)
                && self.ledger.get_head(log).is_some();
            require(is_open, VerifyError::RecordNotOpen { period: log.period, expiry_s, time_ms })?;
        }
        self.payload_keys.push(key);
        self.append_record(log, key, expiry_s, leaf);
        Ok(())
    }

    /// Appends the records of a group whose pass the caller checks, except those that this block or,
    /// by `is_included`, an ancestor holds. Whoever knows a record can save it first with work, so a
    /// repeat must not void its group. An error changes nothing.
    pub fn add_group(
        &mut self,
        group: &RecordGroup,
        key: RecordKey,
        hashes: &[RecordHashes],
        is_included: impl Fn(&RecordKey, u32) -> bool,
    ) -> Result<(), Invalid> {
        let (record_count, time_ms) = (group.records.len(), self.ledger.time_ms);
        require_range(Field::GroupCount, self.group_count + 1, 0..=MAX_BLOCK_GROUP_COUNT)?;
        self.check_capacity(record_count)?;
        let slot = group.check_records(self.network)?;
        require(
            time_ms >= slot.end_ms,
            VerifyError::SlotNotEnded { slot: slot.number, end_ms: slot.end_ms, time_ms },
        )?;
        let expiry_ms = slot.get_release_deadline_ms(self.network.get_schedule());
        let is_open = time_ms <= expiry_ms && self.ledger.get_period(slot.period).is_some();
        require(is_open, VerifyError::SlotExpired { slot: slot.number, expiry_ms, time_ms })?;
        require(
            self.ledger.has_pass_capacity(&slot, record_count),
            VerifyError::PassLimitExceeded {
                slot: slot.number,
                record_count,
                limit: slot.pass_limit,
            },
        )?;
        let is_new = |executor: &Self, key| {
            !executor.keys.contains_key(&(key, slot.expiry_s)) && !is_included(&key, slot.expiry_s)
        };
        // Otherwise a leader could use up the slot's pass limit by repeating one group.
        let has_new_record = hashes.iter().any(|hashes| is_new(self, hashes.get_key()));
        require(has_new_record, VerifyError::ReplayedGroup { slot: slot.number })?;
        self.ledger.control.add_passes(slot.number, record_count as u64);
        self.payload_keys.push(key);
        self.group_count += 1;
        for ((log, _), hashes) in group.records.iter().zip(hashes) {
            match is_new(self, hashes.get_key()) {
                true => self.append_record(*log, hashes.get_key(), slot.expiry_s, hashes.leaf),
                false => self.placements.push(None),
            }
        }
        Ok(())
    }

    /// Ends a block whose `body` holds the added records, and returns it.
    pub fn build_block(mut self, body: Body) -> Result<Executed, Invalid> {
        let (header, next_config) = self.create_header(&body)?;
        Ok(self.finish(Arc::new(Block { header, body }), next_config))
    }

    fn check_capacity(&self, record_count: usize) -> Result<(), Invalid> {
        require_range(
            Field::BlockRecordCount,
            self.placements.len() + record_count,
            0..=MAX_BLOCK_RECORD_COUNT,
        )
    }

    /// Applies the rules of parameters of version 1: a record without work takes a token from two
    /// buckets.
    fn charge_legacy_record(
        &mut self,
        submission: &Submission,
        allowances: LegacyAllowances,
    ) -> Result<(), Invalid> {
        let (Submission { log, record, work }, time_ms) = (submission, self.ledger.time_ms);
        let expiry_s = record.get_expiry_s();
        let is_admitted = self.network.get_schedule().admits_record(time_ms, log.period, expiry_s);
        require(is_admitted, VerifyError::RecordNotOpen { period: log.period, expiry_s, time_ms })?;
        let layout = self.network.get_config().parameters.get_layout(log.period);
        let head = self
            .ledger
            .get_head(*log)
            .ok_or(VerifyError::UnknownMailbox { mailbox_count: layout.get_mailbox_count() })?;
        if work.is_none() {
            let is_desk = log.mailbox == layout.get_desk_mailbox();
            let mailbox_per_s =
                if is_desk { allowances.overall_per_s } else { allowances.mailbox_per_s };
            let overall_full_us = self.ledger.control.overall_allowance_full_us;
            let states = take_token(allowances.overall_per_s, overall_full_us, time_ms)
                .zip(take_token(mailbox_per_s, head.allowance_full_us, time_ms));
            let (overall_full_us, mailbox_full_us) =
                states.ok_or(VerifyError::AllowanceExceeded {
                    overall_per_s: allowances.overall_per_s,
                    mailbox_per_s: allowances.mailbox_per_s,
                })?;
            self.ledger.control.overall_allowance_full_us = overall_full_us;
            self.get_mailbox_mut(*log).head.allowance_full_us = mailbox_full_us;
        }
        Ok(())
    }

    fn append_record(&mut self, log: LogId, key: RecordKey, expiry_s: u32, leaf: Digest) {
        let position = self.push_leaf(log, leaf, Some((key, expiry_s)));
        self.placements.push(Some((key, position)));
    }

    /// Returns the position of `leaf`.
    fn push_leaf(&mut self, log: LogId, leaf: Digest, key: Option<IndexKey>) -> u64 {
        let frontier = &mut self.get_mailbox_mut(log).frontier;
        let position = frontier.get_length();
        frontier.push(leaf);
        self.keys.extend(key.zip(Some(position)));
        self.changed_logs.insert(log);
        position
    }

    fn get_mailbox_mut(&mut self, log: LogId) -> &mut Mailbox {
        let state = self.ledger.periods.iter_mut().find(|state| state.period == log.period);
        let state = Arc::make_mut(state.expect("the log has a head"));
        Arc::make_mut(&mut state.mailboxes[log.mailbox as usize])
    }

    fn create_header(&mut self, body: &Body) -> Result<(Header, Option<Config>), Invalid> {
        let server_count = self.network.get_config().roster.members.len();
        require_range(Field::NonceRootCount, body.nonce_roots.len(), 0..=server_count)?;
        let mut next_config = None;
        if let Some(change) = &body.change {
            let config = change.apply(self.network, self.ledger.time_ms)?;
            self.check_change(change)?;
            if let Some(mixing) = &mut self.ledger.control.mixing {
                mixing.apply_change(change, self.ledger.time_ms);
            }
            self.ledger.control.reshares.apply_change(change);
            self.ledger.config_digest = next_config.insert(config).compute_digest();
            self.ledger.control.penalties = Penalties::default();
        }
        self.update_tables();
        self.ledger.update_mixing_tables(self.network);
        let ledger = &self.ledger;
        let header = Header {
            version: ledger.version,
            epoch: ledger.epoch,
            view: ledger.view,
            height: ledger.height,
            time_ms: ledger.time_ms,
            parent: self.parent_digest,
            body_digest: body.compute_digest(),
            config_digest: ledger.config_digest,
            nonce_root: body.build_nonce_tree().get_root(),
            control_digest: ledger.control.compute_digest(),
            period_roots: (ledger.periods.iter().filter(|state| state.holds_mailboxes()))
                .map(|state| state.table.get_root())
                .collect(),
            delay: ledger.create_delay(self.network.get_schedule()),
            revocations: ledger.get_revocations().get_head(),
        };
        Ok((header, next_config))
    }

    fn update_tables(&mut self) {
        for state in &mut self.ledger.periods {
            let period = state.period;
            let mut logs = self.changed_logs.iter().filter(|log| log.period == period).peekable();
            if logs.peek().is_none() {
                continue;
            }
            let PeriodState { mailboxes, table, .. } = Arc::make_mut(state);
            table.update(logs.map(|log| {
                let mailbox = Arc::make_mut(&mut mailboxes[log.mailbox as usize]);
                (mailbox.head.length, mailbox.head.root) =
                    (mailbox.frontier.get_length(), mailbox.frontier.compute_root());
                (log.mailbox as usize, mailbox.head.hash_leaf())
            }));
        }
    }

    fn finish(self, block: Arc<Block>, next_config: Option<Config>) -> Executed {
        let (digest, (beacon_proof, mixing_proof)) =
            (block.header.compute_digest(), self.ledger.control.create_proofs());
        let ledger = Arc::new(Ledger { digest, beacon_proof, mixing_proof, ..self.ledger });
        let Self { payload_keys, placements, derived_appends, proof_contexts, keys, .. } = self;
        Executed {
            block,
            ledger,
            payload_keys,
            placements,
            derived_appends,
            proof_contexts,
            keys,
            next_config,
            has_legacy_pass_expiry: false,
        }
    }
}
