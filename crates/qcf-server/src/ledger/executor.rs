//! The validity rules of a block. A leader builds with them and a voter checks with them.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use qcf_consensus::leaders::{LeaderSchedule, Penalties};
use qcf_protocol::{
    Block, Body, Config, Digest, Header, LogId, Network, Submission, VerifyError,
    constants::{MAX_BLOCK_RECORD_COUNT, PROTOCOL_VERSION},
    error::require,
    record::compute_record_id,
};

use super::{Ledger, PeriodState, RecordKey, get_allowances, to_record_key};

/// Why a block, or one record of it, is not valid on its parent.
pub type Invalid = VerifyError;

/// A valid block with the state after it.
pub struct Executed {
    pub block: Arc<Block>,
    pub ledger: Arc<Ledger>,
    /// The key and position of each of the block's submissions.
    pub placements: Vec<(RecordKey, u64)>,
    /// Each key with its expiry, as in the `RecordIndex`, so that a commit changes no verdict on
    /// two records with one key.
    pub keys: HashSet<(RecordKey, u32)>,
    /// The configuration that the block's change leads to.
    pub next_config: Option<Config>,
}

/// Applies one block's records to a copy of its parent's state.
pub struct Executor<'a> {
    network: &'a Network,
    parent_digest: Digest,
    ledger: Ledger,
    placements: Vec<(RecordKey, u64)>,
    keys: HashSet<(RecordKey, u32)>,
    changed_logs: BTreeSet<LogId>,
}

/// Checks `block` against `parent`, in the latest epoch of `network`.
///
/// `is_included` says whether an ancestor holds a record. The records' work is costly, and does not
/// depend on the state, so a voter verifies it afterwards.
pub fn execute_block(
    network: &Network,
    parent: &Ledger,
    block: &Arc<Block>,
    is_included: impl Fn(&RecordKey, u32) -> bool,
) -> Result<Executed, Invalid> {
    let mut executor = Executor::new(network, parent, block.header.view, block.header.time_ms)?;
    for submission in &block.body.submissions {
        let leaf = submission.record.hash_leaf();
        let key = to_record_key(&compute_record_id(submission.log, &leaf));
        require(
            !is_included(&key, submission.record.get_expiry_s()),
            "an earlier block holds the record",
        )?;
        executor.add_record(submission, key, leaf)?;
    }
    let (header, next_config) = executor.create_header(&block.body)?;
    require(header == block.header, "the header does not match the state after the block")?;
    Ok(executor.finish(block.clone(), next_config))
}

impl<'a> Executor<'a> {
    /// Starts a block of the latest epoch of `network`.
    pub fn new(
        network: &'a Network,
        parent: &Ledger,
        view: u64,
        time_ms: u64,
    ) -> Result<Self, Invalid> {
        let config = network.get_config();
        let parent_view = if parent.epoch == config.epoch { parent.view } else { 0 };
        require(parent.config_digest == config.compute_digest(), "the parent ends the epoch")?;
        require(view > parent_view, "the view does not increase")?;
        require(time_ms > parent.time_ms, "the time does not increase")?;
        let get_state = |period| {
            let create_state = || {
                Arc::new(PeriodState::create_empty(period, config.parameters.get_layout(period)))
            };
            parent.get_period(period).cloned().unwrap_or_else(create_state)
        };
        let periods = network.get_schedule().get_retained_periods(time_ms).map(get_state).collect();
        let mut ledger = Ledger {
            epoch: config.epoch,
            view,
            height: parent.height + 1,
            time_ms,
            periods,
            ..parent.clone()
        };
        let schedule = LeaderSchedule {
            seed: parent.config_digest,
            server_count: config.roster.members.len(),
        };
        ledger.control.penalties = schedule.record_block(parent.get_penalties(), parent_view, view);
        Ok(Self {
            network,
            parent_digest: parent.digest,
            ledger,
            placements: Vec::new(),
            keys: HashSet::new(),
            changed_logs: BTreeSet::new(),
        })
    }

    /// Appends a record that no ancestor holds and whose work, if it has any, the caller checks. An
    /// error changes nothing.
    pub fn add_record(
        &mut self,
        submission: &Submission,
        key: RecordKey,
        leaf: Digest,
    ) -> Result<(), Invalid> {
        let (log, time_ms) = (submission.log, self.ledger.time_ms);
        let expiry_s = submission.record.get_expiry_s();
        require(self.placements.len() < MAX_BLOCK_RECORD_COUNT, "the block has too many records")?;
        require(!self.keys.contains(&(key, expiry_s)), "the block holds a record twice")?;
        let is_admitted = self.network.get_schedule().admits_record(time_ms, log.period, expiry_s);
        require(is_admitted, "the record's period or expiry is not open")?;
        let unknown_mailbox = Invalid::Invalid("the mailbox does not exist");
        let mut mailbox_full_us =
            self.ledger.get_head(log).ok_or(unknown_mailbox)?.allowance_full_us;
        if submission.work.is_none() {
            let (overall, mailbox) = get_allowances(&self.network.get_config().parameters, log);
            let overall_full_us = &mut self.ledger.control.overall_allowance_full_us;
            let states = overall
                .take_tokens(*overall_full_us, time_ms, 1)
                .zip(mailbox.take_tokens(mailbox_full_us, time_ms, 1));
            (*overall_full_us, mailbox_full_us) =
                states.ok_or(Invalid::Invalid("the record exceeds the free allowance"))?;
        }
        let state = self
            .ledger
            .periods
            .iter_mut()
            .find(|state| state.period == log.period)
            .expect("the log has a head");
        let mailbox = Arc::make_mut(&mut Arc::make_mut(state).mailboxes[log.mailbox as usize]);
        self.placements.push((key, mailbox.frontier.get_length()));
        mailbox.frontier.push(leaf);
        mailbox.head.allowance_full_us = mailbox_full_us;
        self.keys.insert((key, expiry_s));
        self.changed_logs.insert(log);
        Ok(())
    }

    /// Ends a block whose `body` holds the added records, and returns it.
    pub fn build_block(mut self, body: Body) -> Result<Executed, Invalid> {
        let (header, next_config) = self.create_header(&body)?;
        Ok(self.finish(Arc::new(Block { header, body }), next_config))
    }

    fn create_header(&mut self, body: &Body) -> Result<(Header, Option<Config>), Invalid> {
        let server_count = self.network.get_config().roster.members.len();
        require(
            body.nonce_roots.len() <= server_count,
            "the block has more nonce roots than servers",
        )?;
        let mut next_config = None;
        if let Some(change) = &body.change {
            let config = change.apply(self.network, self.ledger.time_ms)?;
            self.ledger.config_digest = next_config.insert(config).compute_digest();
            self.ledger.control.penalties = Penalties::default();
        }
        self.update_tables();
        let ledger = &self.ledger;
        let header = Header {
            version: PROTOCOL_VERSION,
            epoch: ledger.epoch,
            view: ledger.view,
            height: ledger.height,
            time_ms: ledger.time_ms,
            parent: self.parent_digest,
            body_digest: body.compute_digest(),
            config_digest: ledger.config_digest,
            nonce_root: body.build_nonce_tree().get_root(),
            control_digest: ledger.control.compute_digest(),
            period_roots: ledger.periods.iter().map(|state| state.table.get_root()).collect(),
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
        let ledger = Arc::new(Ledger { digest: block.header.compute_digest(), ..self.ledger });
        Executed { block, ledger, placements: self.placements, keys: self.keys, next_config }
    }
}
