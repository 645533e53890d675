//! Decides whether this server votes for a proposal. The checks run in order of cost: the header,
//! the execution of the block, and last the work of its records, on worker threads.

use std::sync::Arc;

use qcf_consensus::Slot;
use qcf_protocol::{Block, Digest, constants::MAX_CLOCK_LEAD_MS};

use super::{
    chain::{Chain, ChainError},
    costs,
    epoch::Epoch,
    mempool::Mempool,
    time::Time,
};
use crate::ledger::{Executed, Invalid};

/// The records in one job. It bounds the work that is wasted after the engine has left the view.
pub const WORK_CHECK_RECORD_COUNT: usize = 8;
const WORKER_COUNT: usize = 2;

#[derive(Default)]
pub struct Voter {
    /// The latest proposal that passed every check but that of its work.
    proposal: Option<ExecutedProposal>,
    /// The jobs that are running, for that proposal or an earlier one.
    running_count: usize,
    proposal_count: u64,
}

struct ExecutedProposal {
    /// Tells its jobs from those of an earlier request for the same block.
    number: u64,
    executed: Arc<Executed>,
    /// The first submission that is in no job and may have unverified work.
    next_index: usize,
    running_count: usize,
    has_invalid_work: bool,
}

pub enum VoterAction {
    /// Fetch these blocks, of which the first is the proposed one unless that has arrived.
    Fetch(Vec<Digest>),
    /// Run each job on a worker, and pass its result to [`Voter::finish_work_check`].
    CheckWork(Vec<WorkCheck>),
    /// Vote for the block once it is on disk.
    Accept(Arc<Block>),
    Refuse(Refusal),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the leader proposed its parent again, which does not end the epoch")]
    RepeatedParent,
    #[error("the header has view {actual}; expected {expected}")]
    WrongView { expected: u64, actual: u64 },
    #[error("the header has parent {actual}; expected {expected}")]
    WrongParent { expected: Digest, actual: Digest },
    #[error("the change has the format of release 0.1, whose approvals never expire")]
    LegacyChange,
    #[error("the work of a record is invalid")]
    InvalidWork,
    #[error(transparent)]
    InvalidBlock(Invalid),
}

pub struct WorkCheck {
    proposal_number: u64,
    block: Arc<Block>,
    indexes: Vec<usize>,
    difficulty: u32,
}

pub struct WorkCheckResult {
    proposal_number: u64,
    is_valid: bool,
}

impl Voter {
    /// Checks the block `digest`, which the engine wants in `slot`. Returns `None` while workers
    /// verify its work, or its time is too far ahead of the wall clock.
    pub fn check_proposal(
        &mut self,
        (slot, digest): (Slot, Digest),
        epoch: &Epoch,
        chain: &mut Chain,
        mempool: &Mempool,
        time: &Time,
    ) -> Option<VoterAction> {
        let block = chain.get_block(&digest).cloned();
        if let Some(refusal) = block.as_ref().and_then(|block| check_header(block, &slot, digest)) {
            return Some(VoterAction::Refuse(refusal));
        }
        let parent = match chain.execute_branch(&epoch.network, slot.parent) {
            Ok(parent) => parent,
            // The block and its ancestors are fetched at the same time.
            Err(ChainError::Missing(missing)) if block.is_none() => {
                return Some(VoterAction::Fetch(vec![digest, missing]));
            }
            Err(error) => return Some(error.into()),
        };
        if digest == slot.parent {
            return Some(match parent.blocks.last() {
                Some(last) if parent.ends_epoch() => VoterAction::Accept(last.block.clone()),
                _ => VoterAction::Refuse(Refusal::RepeatedParent),
            });
        }
        let Some(block) = block else { return Some(VoterAction::Fetch(vec![digest])) };
        // A faulty leader can put the parent at the limit of the fastest clocks, and time must
        // increase.
        if block.header.time_ms > (parent.ledger.time_ms + 1).max(time.wall_ms + MAX_CLOCK_LEAD_MS)
        {
            return None;
        }
        match chain.execute_branch(&epoch.network, digest).map(|mut branch| branch.blocks.pop()) {
            Ok(Some(executed)) => self.check_work(executed, epoch, mempool),
            // The block is committed already.
            Ok(None) => Some(VoterAction::Accept(block)),
            Err(error) => Some(error.into()),
        }
    }

    pub fn finish_work_check(&mut self, result: WorkCheckResult) {
        assert!(self.running_count > 0, "a work check finished that was not started");
        self.running_count -= 1;
        if let Some(proposal) = &mut self.proposal
            && proposal.number == result.proposal_number
        {
            proposal.running_count -= 1;
            proposal.has_invalid_work |= !result.is_valid;
        }
    }

    fn check_work(
        &mut self,
        executed: Arc<Executed>,
        epoch: &Epoch,
        mempool: &Mempool,
    ) -> Option<VoterAction> {
        self.proposal.take_if(|proposal| proposal.executed.ledger.digest != executed.ledger.digest);
        let proposal = self.proposal.get_or_insert_with(|| {
            self.proposal_count += 1;
            let number = self.proposal_count;
            ExecutedProposal {
                number,
                executed,
                next_index: 0,
                running_count: 0,
                has_invalid_work: false,
            }
        });
        if proposal.has_invalid_work {
            return Some(VoterAction::Refuse(Refusal::InvalidWork));
        }
        let mut checks = Vec::new();
        while self.running_count < WORKER_COUNT && proposal.skip_verified_records(mempool) {
            let mut indexes = Vec::new();
            while indexes.len() < WORK_CHECK_RECORD_COUNT && proposal.skip_verified_records(mempool)
            {
                indexes.push(proposal.next_index);
                proposal.next_index += 1;
            }
            self.running_count += 1;
            proposal.running_count += 1;
            checks.push(WorkCheck {
                proposal_number: proposal.number,
                block: proposal.executed.block.clone(),
                indexes,
                difficulty: epoch.get_record_difficulty(),
            });
        }
        if proposal.running_count == 0 && !proposal.skip_verified_records(mempool) {
            return Some(VoterAction::Accept(proposal.executed.block.clone()));
        }
        (!checks.is_empty()).then_some(VoterAction::CheckWork(checks))
    }
}

impl ExecutedProposal {
    /// Moves `next_index` to the next submission whose work `mempool` has not verified. Returns
    /// whether there is one.
    fn skip_verified_records(&mut self, mempool: &Mempool) -> bool {
        let Executed { block, placements, .. } = &*self.executed;
        while let Some(submission) = block.body.submissions.get(self.next_index) {
            if submission.work.is_some() {
                costs::record_table_accesses(1);
                if !mempool.is_work_verified(&placements[self.next_index].0, submission) {
                    return true;
                }
            }
            self.next_index += 1;
        }
        false
    }
}

impl WorkCheck {
    pub fn run(self) -> WorkCheckResult {
        let is_valid = self.indexes.iter().all(|&index| {
            let submission = &self.block.body.submissions[index];
            submission
                .work
                .is_some_and(|work| work.verify(&submission.compute_id(), self.difficulty))
        });
        WorkCheckResult { proposal_number: self.proposal_number, is_valid }
    }
}

impl From<ChainError> for VoterAction {
    fn from(error: ChainError) -> Self {
        match error {
            ChainError::Missing(missing) => Self::Fetch(vec![missing]),
            ChainError::Invalid(error) => Self::Refuse(Refusal::InvalidBlock(error)),
        }
    }
}

/// The last block of an epoch is proposed again with the header of its first view.
fn check_header(block: &Block, slot: &Slot, digest: Digest) -> Option<Refusal> {
    let header = &block.header;
    if digest == slot.parent {
        None
    } else if header.view != slot.view {
        Some(Refusal::WrongView { expected: slot.view, actual: header.view })
    } else if header.parent != slot.parent {
        Some(Refusal::WrongParent { expected: slot.parent, actual: header.parent })
    } else {
        block
            .body
            .change
            .as_ref()
            .filter(|change| change.is_legacy())
            .map(|_| Refusal::LegacyChange)
    }
}
