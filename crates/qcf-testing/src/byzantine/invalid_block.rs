//! Blocks that break one validity rule each.
//!
//! Wherever it can, the header is the one that a voter without that rule would compute, so that no
//! other rule refuses the block in its place.

use std::sync::Arc;

use qcf_crypto::work::Work;
use qcf_protocol::{
    Block, Body, Digest, Header, Network, RecordGroup, Submission,
    constants::{
        MAX_BLOCK_GROUP_COUNT, MAX_BLOCK_RECORD_COUNT, MAX_CLOCK_LEAD_MS, MAX_GROUP_RECORD_COUNT,
    },
    mixing::Transaction,
    testing::find_mix_key,
};
use qcf_server::{Executor, Ledger, hash_group, replica::messages::to_record_key};
use rand::RngExt;

use crate::cluster::Cluster;

/// What a valid block for the leader's view is built from.
pub struct BlockDraft {
    network: Network,
    parent: Ledger,
    /// `None` if the leader did not get the parent as a proposal.
    pub parent_header: Option<Header>,
    view: u64,
    time_ms: u64,
    /// Each with the submission that the executor checks in its place.
    submissions: Vec<(Submission, Submission)>,
    /// Likewise.
    groups: Vec<(RecordGroup, RecordGroup)>,
    pub transactions: Vec<Arc<Transaction>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    LaterView,
    /// It extends the committed block, while a later one is notarized.
    OtherParent,
    /// The parent itself, which ends no epoch.
    RepeatedParent,
    TimeOfParent,
    TimeAheadOfClocks,
    RecordOfCommittedBlock,
    RepeatedRecord,
    ExpiredRecord,
    DistantExpiry,
    UnopenedPeriod,
    UnknownMailbox,
    PassOfEntry,
    GroupOfCurrentSlot,
    GroupWithOtherExpiry,
    /// It needs a pass limit below the size of a group.
    ExceededPassLimit,
    MissingWork,
    InvalidWork,
    TooManyRecords,
    TooManyNonceRoots,
    UnapprovedChange,
    OtherBody,
    WrongVersion,
    WrongEpoch,
    WrongHeight,
    WrongConfigDigest,
    WrongNonceRoot,
    WrongControlDigest,
    WrongPeriodRoot,
}

impl BlockDraft {
    pub fn new(cluster: &Cluster, parent: Arc<Ledger>, proposal: &Header) -> Self {
        let (network, parent) = (cluster.network.clone(), Ledger::clone(&parent));
        Self {
            network,
            parent,
            parent_header: None,
            view: proposal.view,
            time_ms: proposal.time_ms,
            submissions: vec![],
            groups: vec![],
            transactions: vec![],
        }
    }

    /// Returns the epoch and the view.
    pub fn get_round(&self) -> (u64, u64) {
        (self.network.get_config().epoch, self.view)
    }

    pub fn add_submission(&mut self, submission: Submission) {
        self.submissions.push((submission.clone(), submission));
    }

    /// Fills the block with new records with valid work.
    pub fn fill_with_paid_records(&mut self, cluster: &mut Cluster) {
        while self.submissions.len() < MAX_BLOCK_RECORD_COUNT {
            self.add_submission(cluster.create_submission());
        }
    }

    pub fn fill_with_groups(&mut self, cluster: &mut Cluster) {
        let slot = self.network.get_slot_at(self.time_ms - 1000).unwrap();
        while self.groups.len() < MAX_BLOCK_GROUP_COUNT {
            let group = cluster.create_group(&slot, MAX_GROUP_RECORD_COUNT);
            self.groups.push((group.clone(), group));
        }
    }

    /// Returns `None` if the draft belongs to an epoch that has ended, or the executor refuses it.
    pub fn build_block(self) -> Option<Block> {
        let mut executor =
            Executor::new(&self.network, &self.parent, self.view, self.time_ms).ok()?;
        for (submission, substitute) in &self.submissions {
            let key = to_record_key(&substitute.compute_id());
            executor.add_record(substitute, key, submission.record.hash_leaf()).ok()?;
        }
        for (group, substitute) in &self.groups {
            let (id, hashes) = hash_group(group);
            executor.add_group(substitute, to_record_key(&id), &hashes, |_, _| false).ok()?;
        }
        for transaction in &self.transactions {
            let key = to_record_key(&transaction.compute_id());
            executor.add_transaction(transaction, key, |_, _| None).ok()?;
        }
        let groups = self.groups.into_iter().map(|(group, _)| group.into()).collect();
        let submissions = self.submissions.into_iter().map(|(submission, _)| submission).collect();
        let body = Body { submissions, groups, transactions: self.transactions, ..Body::default() };
        let executed = executor.build_block(body).ok()?;
        Some(Block::clone(&executed.block))
    }
}

impl Violation {
    pub const ALL: [Self; 28] = [
        Self::LaterView,
        Self::OtherParent,
        Self::RepeatedParent,
        Self::TimeOfParent,
        Self::TimeAheadOfClocks,
        Self::RecordOfCommittedBlock,
        Self::RepeatedRecord,
        Self::ExpiredRecord,
        Self::DistantExpiry,
        Self::UnopenedPeriod,
        Self::UnknownMailbox,
        Self::PassOfEntry,
        Self::GroupOfCurrentSlot,
        Self::GroupWithOtherExpiry,
        Self::ExceededPassLimit,
        Self::MissingWork,
        Self::InvalidWork,
        Self::TooManyRecords,
        Self::TooManyNonceRoots,
        Self::UnapprovedChange,
        Self::OtherBody,
        Self::WrongVersion,
        Self::WrongEpoch,
        Self::WrongHeight,
        Self::WrongConfigDigest,
        Self::WrongNonceRoot,
        Self::WrongControlDigest,
        Self::WrongPeriodRoot,
    ];

    /// Returns `None` if this view gives no occasion for the violation.
    pub fn create_block(self, cluster: &mut Cluster, mut draft: BlockDraft) -> Option<Block> {
        if self == Self::RepeatedParent {
            return Some(Block { header: draft.parent_header?, body: Body::default() });
        }
        self.alter_draft(cluster, &mut draft)?;
        let mut block = draft.build_block()?;
        self.alter_block(cluster, &mut block);
        Some(block)
    }

    fn alter_draft(self, cluster: &mut Cluster, draft: &mut BlockDraft) -> Option<()> {
        let substitute = cluster.create_submission();
        let mut submission = substitute.clone();
        let mut set_expiry_s = |expiry_s: u32| {
            submission.record.0[..4].copy_from_slice(&expiry_s.to_le_bytes());
        };
        match self {
            Self::LaterView => draft.view += 1,
            Self::OtherParent => {
                let tips = cluster.list_honest_members().into_iter();
                let tips = tips.filter_map(|server| cluster.get_replica(server)?.get_tip());
                let committed = tips.max_by_key(|tip| tip.checkpoint.header.height)?;
                (committed.get_ledger().digest != draft.parent.digest).then_some(())?;
                draft.parent = Ledger::clone(committed.get_ledger());
            }
            Self::TimeOfParent => {
                draft.time_ms = draft.parent.time_ms;
                draft.parent.time_ms -= 1;
                return Some(());
            }
            Self::TimeAheadOfClocks => {
                draft.time_ms += MAX_CLOCK_LEAD_MS + 2000;
                return Some(());
            }
            Self::RecordOfCommittedBlock => {
                draft.add_submission(cluster.clients.find_saved_submission(&cluster.history)?);
            }
            Self::RepeatedRecord => {
                submission = Submission { log: substitute.log, ..cluster.create_submission() };
                draft.add_submission(cluster.add_work(submission.clone()));
            }
            Self::ExpiredRecord => set_expiry_s((draft.time_ms / 1000) as u32 - 1),
            Self::DistantExpiry => set_expiry_s(substitute.record.get_expiry_s() + 60),
            Self::UnopenedPeriod => submission.log.period += 1,
            Self::UnknownMailbox => submission.log.mailbox = u32::MAX,
            Self::PassOfEntry
            | Self::GroupOfCurrentSlot
            | Self::GroupWithOtherExpiry
            | Self::ExceededPassLimit => return self.add_invalid_group(cluster, draft),
            Self::TooManyRecords => {
                while draft.submissions.len() < MAX_BLOCK_RECORD_COUNT - 1 {
                    draft.add_submission(cluster.create_submission());
                }
            }
            _ => {}
        }
        submission.work = match self {
            Self::MissingWork => None,
            Self::InvalidWork => Some(Work([0; 4])),
            _ => cluster.add_work(submission.clone()).work,
        };
        draft.submissions.push((submission, substitute));
        Some(())
    }

    fn add_invalid_group(self, cluster: &mut Cluster, draft: &mut BlockDraft) -> Option<()> {
        let [slot, current] =
            [1000, 0].map(|age_ms| draft.network.get_slot_at(draft.time_ms - age_ms).unwrap());
        let mut substitute = cluster.create_group(&slot, 1);
        let mut records = substitute.records.clone();
        let group = match self {
            Self::PassOfEntry => {
                RecordGroup::sign(&draft.network, slot.number, records, &find_mix_key(&slot.entry))
            }
            Self::GroupWithOtherExpiry => {
                records[0].1.0[..4].copy_from_slice(&(slot.expiry_s - 1).to_le_bytes());
                cluster.sign_group(&slot, records)
            }
            Self::GroupOfCurrentSlot => {
                // `alter_block` moves the time back by 1 ms.
                (draft.time_ms, substitute) = (current.end_ms, cluster.create_group(&current, 1));
                substitute.clone()
            }
            _ => {
                let record_count = Some(slot.pass_limit as usize + 1)
                    .filter(|&count| count <= MAX_GROUP_RECORD_COUNT)?;
                substitute = cluster.create_group(&slot, record_count);
                // `alter_block` restores the digest of the configuration.
                let mut genesis = draft.network.get_genesis().clone();
                genesis.config.parameters.pass_limit_per_s *= 2;
                draft.parent.config_digest = genesis.config.compute_digest();
                draft.network = Network::new(genesis, Vec::new()).unwrap();
                substitute.clone()
            }
        };
        draft.groups.push((group, substitute));
        Some(())
    }

    fn alter_block(self, cluster: &mut Cluster, Block { header, body }: &mut Block) {
        let digest = Digest(cluster.rng.random());
        match self {
            Self::TooManyRecords => body.submissions.push(cluster.create_submission()),
            Self::TooManyNonceRoots => {
                body.nonce_roots = vec![digest; cluster.list_members().len() + 1];
                header.nonce_root = body.build_nonce_tree().get_root();
            }
            Self::UnapprovedChange => {
                let mut change = cluster.create_change(None);
                let config = change.apply(&cluster.network, header.time_ms);
                header.config_digest = config.map_or(digest, |config| config.compute_digest());
                change.approvals.split_off(&1);
                body.change = Some(Box::new(change));
            }
            Self::OtherBody => return body.submissions.clear(),
            Self::GroupOfCurrentSlot => header.time_ms -= 1,
            Self::ExceededPassLimit => {
                header.config_digest = cluster.network.get_config().compute_digest()
            }
            Self::WrongVersion => header.version += 1,
            Self::WrongEpoch => header.epoch += 1,
            Self::WrongHeight => header.height += 1,
            Self::WrongConfigDigest => header.config_digest = digest,
            Self::WrongNonceRoot => header.nonce_root = digest,
            Self::WrongControlDigest => header.control_digest = digest,
            Self::WrongPeriodRoot => header.period_roots[0] = digest,
            _ => {}
        }
        header.body_digest = body.compute_digest();
    }
}
