//! Decides when this server, as leader, proposes, and builds its block.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use qcf_crypto::work::Work;
use qcf_protocol::{Block, Body, Digest};

use super::{
    assembler::RecordCounts,
    block_size_limiter::BlockSizeLimiter,
    chain::{Branch, Chain, ChainError},
    costs,
    engine_supervisor::ProposalRequest,
    epoch::Epoch,
    pending_pool::PendingPool,
    time::{Time, to_ms},
};
use crate::{
    hooks::Hooks,
    ledger::{Executed, Executor, Invalid},
};

/// Always allowed in a block: 3,400 records a second at the default block interval.
const MIN_RECORD_LIMIT: usize = 512;
/// The CPU time for the work that a block may hold beyond what the voters have recently held. A
/// voter that lacks these records verifies them within the view.
const UNPROVEN_WORK_COST: Duration = Duration::from_millis(25);
/// The CPU time for all the work of a block, of which each origin gets an equal part. Committed work
/// is refunded to its sender, so this part is what limits a peer that has work to spare.
const MAX_WORK_COST: Duration = Duration::from_millis(100);

pub struct BlockBuilder {
    hooks: Arc<dyn Hooks>,
    record_limiter: BlockSizeLimiter,
    /// For the records that carry work.
    paid_record_limiter: BlockSizeLimiter,
}

pub enum BuilderAction {
    /// Call again at this time, or when a record, nonce or change arrives.
    WaitUntil(u64),
    /// The parent or this ancestor of it has not arrived.
    Fetch(Digest),
    Propose(Arc<Executed>),
    /// The parent ends the epoch, and is proposed again until it has a certificate of its own.
    RepeatParent(Arc<Block>),
    Abstain(Invalid),
}

impl BlockBuilder {
    pub fn new(hooks: Arc<dyn Hooks>) -> Self {
        Self {
            hooks,
            record_limiter: BlockSizeLimiter::new(MIN_RECORD_LIMIT),
            paid_record_limiter: BlockSizeLimiter::new(count_verifications(UNPROVEN_WORK_COST)),
        }
    }

    /// This server `held` some of a committed block's records without fetching them.
    pub fn record_commit(&mut self, total: RecordCounts, held: RecordCounts) {
        self.record_limiter.record_commit(total.record_count, held.record_count);
        self.paid_record_limiter.record_commit(total.paid_record_count, held.paid_record_count);
    }

    pub fn prepare_proposal(
        &self,
        request: &ProposalRequest,
        epoch: &Epoch,
        chain: &mut Chain,
        pending: &mut PendingPool,
        time: &Time,
    ) -> BuilderAction {
        let parent = match chain.execute_branch(&epoch.network, request.slot.parent) {
            Ok(parent) => parent,
            Err(ChainError::Missing(missing)) => return BuilderAction::Fetch(missing),
            Err(ChainError::Invalid(error)) => return BuilderAction::Abstain(error),
        };
        if let Some(last) = parent.blocks.last().filter(|_| parent.ends_epoch()) {
            return BuilderAction::RepeatParent(last.block.clone());
        }
        let due_ms = self.get_proposal_time_ms(request, &parent, pending.is_empty(), time);
        if time.now_ms < due_ms {
            return BuilderAction::WaitUntil(due_ms);
        }
        match self.build_block(request.slot.view, &parent, epoch, chain, pending, time) {
            Ok(executed) => {
                assert_eq!(executed.block.header.parent, request.slot.parent);
                BuilderAction::Propose(Arc::new(executed))
            }
            Err(error) => BuilderAction::Abstain(error),
        }
    }

    fn get_proposal_time_ms(
        &self,
        request: &ProposalRequest,
        parent: &Branch,
        is_idle: bool,
        time: &Time,
    ) -> u64 {
        let ProposalRequest { request_ms, parent_arrival_ms, .. } = *request;
        // The parent's time comes from another clock, which may be ahead. By this clock, the parent
        // took about as long to arrive as its votes did afterwards.
        let vote_delay_ms = request_ms.saturating_sub(parent_arrival_ms);
        let parent_ms = (time.convert_wall_time(parent.ledger.time_ms))
            .min(request_ms.saturating_sub(2 * vote_delay_ms));
        let paced_ms = match is_idle {
            true => request_ms + to_ms(time.timeouts.get_idle_wait()),
            false => parent_ms + to_ms(time.timeouts.get_block_interval()),
        };
        paced_ms.max(request_ms.saturating_add(to_ms(self.hooks.get_proposal_delay())))
    }

    fn build_block(
        &self,
        view: u64,
        parent: &Branch,
        epoch: &Epoch,
        chain: &Chain,
        pending: &mut PendingPool,
        time: &Time,
    ) -> Result<Executed, Invalid> {
        self.hooks.observe_proposal_parent(&parent.ledger);
        let time_ms = time.wall_ms.max(parent.ledger.time_ms + 1);
        let mut executor = Executor::new(&epoch.network, &parent.ledger, view, time_ms)?;
        let mut body = Body {
            submissions: Vec::new(),
            nonce_roots: pending.nonces.take_roots(),
            change: pending.get_timely_change(epoch, time_ms),
        };
        if !self.hooks.admits_nonces() {
            body.nonce_roots.clear();
        }
        let committed = chain.get_committed();
        let committed_view = if committed.epoch == epoch.number { committed.view } else { 0 };
        let view_gap = view.saturating_sub(committed_view);
        let record_limit = self.record_limiter.get_record_limit(view_gap, MIN_RECORD_LIMIT);
        // The oldest record of each origin always fits.
        let server_count = epoch.get_server_count();
        let mut paid_capacity = self.paid_record_limiter.get_record_limit(view_gap, server_count);
        let origin_paid_limit = (count_verifications(MAX_WORK_COST) / server_count).max(1);
        let mut origin_paid_counts = HashMap::<_, usize>::new();
        let mut examined_keys = HashSet::new();
        for (origin, entry) in pending.list_proposable_records() {
            let candidate = &entry.candidate;
            let (submission, key) = (&candidate.submission, candidate.get_key());
            if body.submissions.len() == record_limit {
                break;
            }
            costs::record_table_accesses(1);
            let paid_count = usize::from(submission.work.is_some());
            let origin_paid_count = origin_paid_counts.entry(origin).or_default();
            if paid_count <= paid_capacity.min(origin_paid_limit - *origin_paid_count)
                && examined_keys.insert(key)
                && !chain.is_included(parent, &key, submission.record.get_expiry_s())
                && self.hooks.admits_submission(submission)
                && executor.add_record(submission, key, candidate.leaf).is_ok()
            {
                assert!(
                    candidate.is_verified(epoch.get_record_difficulty()),
                    "the mempool holds work that is below the difficulty of epoch {}",
                    epoch.number
                );
                paid_capacity -= paid_count;
                *origin_paid_count += paid_count;
                body.submissions.push(submission.clone());
            }
        }
        costs::record_records(body.submissions.len());
        executor.build_block(body)
    }
}

/// Returns the number of records whose work takes `cpu_time` to verify.
fn count_verifications(cpu_time: Duration) -> usize {
    cpu_time.div_duration_f64(Work::VERIFICATION_COST) as usize
}

#[cfg(test)]
mod tests {
    use qcf_consensus::Slot;
    use qcf_protocol::Submission;

    use super::*;
    use crate::{
        hooks::NoHooks,
        replica::{
            mempool::Candidate,
            testing::{Fixture, TRIVIAL_WORK},
        },
    };

    struct Scenario {
        fixture: Fixture,
        pending: PendingPool,
        builder: BlockBuilder,
        request: ProposalRequest,
    }

    impl Scenario {
        /// The parent was proposed 100 ms before the request, and arrived after 50 ms.
        fn new(build_parent: impl FnOnce(&mut Fixture) -> Arc<Executed>) -> Self {
            let mut fixture = Fixture::new(4);
            let parent = build_parent(&mut fixture);
            fixture.chain.insert_executed(parent.clone());
            fixture.advance_time(100);
            let slot = Slot { view: 2, leader: fixture.get_key(0), parent: parent.ledger.digest };
            let request_ms = fixture.time.now_ms;
            let request = ProposalRequest { slot, request_ms, parent_arrival_ms: request_ms - 50 };
            Self {
                fixture,
                pending: PendingPool::default(),
                builder: BlockBuilder::new(Arc::new(NoHooks)),
                request,
            }
        }

        fn with_empty_parent() -> Self {
            Self::new(|fixture| fixture.build_branch(1).remove(0))
        }

        /// The four servers are their origins in turn.
        fn add_records(&mut self, count: usize, work: Option<Work>) {
            for index in (0..4).cycle().take(count) {
                let origin = (index > 0).then(|| self.fixture.get_key(index));
                self.pending.mempool.insert(self.fixture.create_candidate(work), origin, 0);
            }
        }

        fn prepare_proposal(&mut self) -> BuilderAction {
            let Fixture { epoch, chain, time, .. } = &mut self.fixture;
            self.builder.prepare_proposal(&self.request, epoch, chain, &mut self.pending, time)
        }

        fn get_delay_ms(&mut self) -> u64 {
            let BuilderAction::WaitUntil(due_ms) = self.prepare_proposal() else {
                panic!("the leader does not wait")
            };
            due_ms - self.request.request_ms
        }

        fn build_block(&mut self) -> Arc<Block> {
            self.fixture.advance_time(300);
            let BuilderAction::Propose(executed) = self.prepare_proposal() else {
                panic!("the leader does not propose")
            };
            executed.block.clone()
        }
    }

    #[test]
    fn a_leader_waits_longer_while_idle_and_no_longer_after_its_wall_clock_steps_back() {
        let mut scenario = Scenario::with_empty_parent();
        assert_eq!(scenario.get_delay_ms(), 260);
        scenario.add_records(1, None);
        assert_eq!(scenario.get_delay_ms(), 50);
        let parent_ms = scenario.fixture.time.wall_ms - 100;
        scenario.fixture.time.wall_ms -= 60_000;
        assert_eq!(scenario.get_delay_ms(), 50);
        assert_eq!(scenario.build_block().header.time_ms, parent_ms + 1);
    }

    #[test]
    fn a_block_omits_the_records_of_its_uncommitted_parent() {
        let mut repeated = None;
        let mut scenario = Scenario::new(|fixture| {
            let submission = repeated.insert(fixture.create_candidate(None)).submission.clone();
            fixture.build_block(fixture.chain.get_committed(), 1, vec![submission])
        });
        scenario.pending.mempool.insert(repeated.unwrap(), None, 0);
        scenario.add_records(2, None);
        assert_eq!(scenario.build_block().body.submissions.len(), 2);
    }

    #[test]
    fn a_block_holds_only_as_much_work_as_voters_held_before_or_can_verify_in_time() {
        let mut scenario = Scenario::with_empty_parent();
        let paid_limit = scenario.builder.paid_record_limiter.get_record_limit(2, 0);
        assert!(Work::VERIFICATION_COST * paid_limit as u32 <= UNPROVEN_WORK_COST);
        scenario.add_records(paid_limit + 30, Some(TRIVIAL_WORK));
        scenario.add_records(10, None);
        assert_eq!(scenario.build_block().body.submissions.len(), paid_limit + 10);
        let counts = RecordCounts { record_count: 20, paid_record_count: 20 };
        scenario.builder.record_commit(counts, counts);
        assert_eq!(scenario.build_block().body.submissions.len(), paid_limit + 25 + 10);
        scenario.request.slot.view = 20;
        assert_eq!(scenario.build_block().body.submissions.len(), 4 + 10);
    }

    #[test]
    fn no_history_lets_one_origin_have_more_than_its_part_of_the_work_of_a_block() {
        let mut scenario = Scenario::with_empty_parent();
        let counts = RecordCounts { record_count: 8192, paid_record_count: 8192 };
        (0..100).for_each(|_| scenario.builder.record_commit(counts, counts));
        for _ in 0..1000 {
            let candidate = scenario.fixture.create_candidate(Some(TRIVIAL_WORK));
            scenario.pending.mempool.insert(candidate, None, 0);
        }
        let record_count = scenario.build_block().body.submissions.len();
        let server_count = scenario.fixture.epoch.get_server_count();
        assert_eq!(record_count, count_verifications(MAX_WORK_COST) / server_count);
    }

    #[test]
    fn records_that_every_server_holds_get_the_parts_of_all_origins() {
        let mut scenario = Scenario::with_empty_parent();
        let counts = RecordCounts { record_count: 8192, paid_record_count: 8192 };
        (0..100).for_each(|_| scenario.builder.record_commit(counts, counts));
        let Scenario { fixture, pending, .. } = &mut scenario;
        for _ in 0..200 {
            let candidate = fixture.create_candidate(Some(TRIVIAL_WORK));
            let gossiped = Candidate::new(candidate.submission.clone());
            pending.mempool.insert(candidate, None, 0);
            for peer in fixture.epoch.list_peer_keys() {
                assert!(!pending.precheck_peer_record(peer, &gossiped, fixture.get_view()));
            }
        }
        let block = scenario.build_block();
        let ids: HashSet<_> = block.body.submissions.iter().map(Submission::compute_id).collect();
        let expected_count = count_verifications(MAX_WORK_COST) / 4 * 4;
        assert_eq!([block.body.submissions.len(), ids.len()], [expected_count; 2]);
    }

    #[test]
    fn a_missing_parent_is_fetched_and_one_that_ends_the_epoch_is_repeated() {
        let mut scenario =
            Scenario::new(|fixture| fixture.build_last_block(fixture.get_parameters()));
        assert!(matches!(scenario.prepare_proposal(), BuilderAction::RepeatParent(_)));
        scenario.request.slot.parent = Digest([1; 32]);
        assert!(
            matches!(scenario.prepare_proposal(), BuilderAction::Fetch(digest) if digest == Digest([1; 32]))
        );
    }
}
