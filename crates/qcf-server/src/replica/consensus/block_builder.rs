//! Decides when this server, as leader, proposes, and builds its block.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use qcf_consensus::PeerKey;
use qcf_protocol::{Block, Body, Digest, pass::get_block_quota};

use super::{
    candidate::{Candidate, Payload},
    chain::{Branch, Chain, ChainError},
    engine_supervisor::ProposalRequest,
};
use crate::replica::{
    membership::epoch::Epoch,
    peers::{costs, messages::MAX_COMPACT_SUBMISSION_COUNT},
    pending::{
        mempool::{Mempool, TransactionKind, WORK_QUOTA_FACTOR},
        pending_pool::PendingPool,
    },
    time::{Time, to_ms},
};
use crate::{
    hooks::Hooks,
    ledger::{Executed, Executor, Invalid},
};

/// A leader proposes while its parent's finalize votes travel, so the committed view is two behind.
pub const USUAL_VIEW_GAP: u64 = 2;
/// The payloads of each kind that a block takes however late it is. Four groups are 3,400 records a
/// second at the default block interval.
const MIN_SHARE_SIZE: usize = 4;
/// 13,000 records a second at the default block interval. It leaves over half of a block to envelopes.
const MAX_SLICE_COUNT: usize = 2;
/// How many records with work and envelopes together a block takes of one origin, in base quotas. It bounds
/// the work that a voter verifies for a faulty origin, and leaves envelopes 20 beside any number of records.
const PAID_QUOTA_FACTOR: usize = 36;

pub struct BlockBuilder {
    hooks: Arc<dyn Hooks>,
}

/// The part of a block for one kind of payload. It is a local choice that no voter checks, and
/// depends on nothing that a peer has sent.
#[derive(Clone, Copy)]
struct BlockShare {
    /// Bounds what voters must fetch and verify for an origin that gossips to the leader alone.
    origin_quota: usize,
    /// The same for all kinds of payload that are paid with work.
    paid_quota: usize,
    size: usize,
    /// How many of the block's transactions may be [large](Payload::is_large).
    large_count: usize,
    /// Returns how much of its origin's quota a payload uses.
    get_weight: fn(&Payload) -> usize,
}

/// How many records with work and envelopes a block holds of each origin.
type PaidCounts = HashMap<Option<PeerKey>, usize>;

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
        Self { hooks }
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
            nonce_roots: pending.nonces.take_roots(),
            change: (pending.get_timely_change(epoch, time_ms))
                .filter(|change| executor.check_change(change).is_ok()),
            ..Body::default()
        };
        if !self.hooks.admits_nonces() {
            body.nonce_roots.clear();
        }
        let committed = chain.get_committed();
        let committed_view = if committed.epoch == epoch.number { committed.view } else { 0 };
        let share = BlockShare::new(epoch.get_server_count(), view.saturating_sub(committed_view));
        let is_included = |key: &_, expiry_s| chain.is_included(parent, key, expiry_s);
        let (mempool, paid_counts) = (&pending.mempool, &mut PaidCounts::new());
        body.submissions =
            share.scale_for_work().select_payloads(mempool, paid_counts, |candidate| {
                let Payload::Record(submission) = &candidate.payload else { return None };
                let (key, leaf) = (candidate.get_key(), candidate.hashes[0].leaf);
                let is_added = !is_included(&key, submission.record.get_expiry_s())
                    && self.hooks.admits_submission(submission)
                    && executor.add_record(submission, key, leaf).is_ok();
                is_added.then(|| (**submission).clone())
            });
        body.groups = share.select_payloads(mempool, paid_counts, |candidate| {
            let Payload::Group(group) = &candidate.payload else { return None };
            costs::record_table_accesses(group.records.len());
            let is_added = self.hooks.admits_group(group)
                && executor
                    .add_group(group, candidate.get_key(), &candidate.hashes, is_included)
                    .is_ok();
            is_added.then(|| group.clone())
        });
        // A request for another handover would make the change invalid.
        let ends_roster = body.change.as_ref().is_some_and(|change| change.handover.is_some());
        let mut large_count = 0;
        for kind in TransactionKind::ALL.into_iter().filter(|_| !ends_roster) {
            let transactions =
                share.scale_for(kind).select_payloads(mempool, paid_counts, |candidate| {
                    let Payload::Transaction(transaction) = &candidate.payload else { return None };
                    let find_position =
                        |key: &_, expiry_s| chain.find_position(parent, key, expiry_s);
                    (TransactionKind::from_transaction(transaction) == kind).then_some(())?;
                    let is_large = candidate.payload.is_large();
                    let is_proposable = !is_large
                        || (large_count < share.large_count
                            && pending.proposable_keys.contains(&candidate.get_key()));
                    let is_added = is_proposable
                        && self.hooks.admits_transaction(&epoch.network, transaction)
                        && executor
                            .add_transaction(transaction, candidate.get_key(), find_position)
                            .is_ok();
                    large_count += usize::from(is_added && is_large);
                    is_added.then(|| transaction.clone())
                });
            body.transactions.extend(transactions);
        }
        costs::record_records(body.count_records());
        executor.build_block(body)
    }
}

impl BlockShare {
    /// The share halves with each late view since the committed one. Otherwise a backlog could make
    /// a block that is too large to arrive in time, which leaves the same backlog to the next leader.
    fn new(server_count: usize, view_gap: u64) -> Self {
        let origin_quota = get_block_quota(server_count);
        let late_view_count =
            view_gap.saturating_sub(USUAL_VIEW_GAP).try_into().unwrap_or(u32::MAX);
        let size = (origin_quota * server_count).unbounded_shr(late_view_count).max(MIN_SHARE_SIZE);
        // Faulty servers may have announced large transactions that the honest voters lack.
        let large_count = match late_view_count {
            0 => usize::MAX,
            1 => 1,
            _ => 0,
        };
        let paid_quota = origin_quota * PAID_QUOTA_FACTOR;
        Self { origin_quota, paid_quota, size, large_count, get_weight: |_| 1 }
    }

    fn scale_for_work(self) -> Self {
        let size = (self.size * WORK_QUOTA_FACTOR).min(MAX_COMPACT_SUBMISSION_COUNT);
        Self { origin_quota: self.origin_quota * WORK_QUOTA_FACTOR, size, ..self }
    }

    fn scale_for(self, kind: TransactionKind) -> Self {
        let factor = kind.get_quota_factor();
        let size =
            if kind == TransactionKind::Slice { MAX_SLICE_COUNT } else { self.size * factor };
        // A voter verifies each envelope of a submission.
        let get_weight = |payload: &Payload| match payload {
            Payload::Transaction(transaction) => transaction.list_envelopes().len().max(1),
            _ => 1,
        };
        Self { origin_quota: self.origin_quota * factor, size, get_weight, ..self }
    }

    /// Offers the origins' oldest candidates to `try_add` in turn, each once, and returns what it
    /// took.
    fn select_payloads<T>(
        self,
        mempool: &Mempool,
        paid_counts: &mut PaidCounts,
        mut try_add: impl FnMut(&Candidate) -> Option<T>,
    ) -> Vec<T> {
        let (mut origin_counts, mut offered_keys) = (HashMap::<_, usize>::new(), HashSet::new());
        let selected = mempool.list_entries().filter_map(|(origin, entry)| {
            let Candidate { payload, .. } = &entry.candidate;
            let count = origin_counts.entry(origin).or_default();
            let paid_count =
                payload.is_paid_with_work().then(|| paid_counts.entry(origin).or_default());
            let is_offered = *count < self.origin_quota
                && paid_count.as_deref().is_none_or(|count| *count < self.paid_quota)
                && offered_keys.insert(entry.candidate.get_key());
            let added = is_offered.then(|| try_add(&entry.candidate))??;
            let weight = (self.get_weight)(payload);
            paid_count.into_iter().chain([count]).for_each(|count| *count += weight);
            Some(added)
        });
        selected.take(self.size).collect()
    }
}

#[cfg(test)]
mod tests {
    use qcf_consensus::Slot;
    use qcf_protocol::Submission;

    use super::*;
    use crate::{hooks::NoHooks, replica::testing::Fixture};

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
                pending: PendingPool::new(&fixture.epoch),
                fixture,
                builder: BlockBuilder::new(Arc::new(NoHooks)),
                request,
            }
        }

        fn with_empty_parent() -> Self {
            Self::new(|fixture| fixture.build_branch(1).remove(0))
        }

        /// The four servers are their origins in turn.
        fn add_records(&mut self, count: usize) {
            for index in (0..4).cycle().take(count) {
                let origin = (index > 0).then(|| self.fixture.get_key(index));
                self.pending.mempool.insert(self.fixture.create_candidate(), origin, 0);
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
        scenario.add_records(1);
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
            let submission = repeated.insert(fixture.create_submissions(1).remove(0)).clone();
            fixture.build_block(fixture.chain.get_committed(), 1, vec![submission])
        });
        scenario.pending.mempool.insert(
            scenario.fixture.verify_payload(repeated.unwrap()),
            None,
            0,
        );
        scenario.add_records(2);
        assert_eq!(scenario.build_block().body.submissions.len(), 2);
    }

    #[test]
    fn work_and_groups_each_get_a_quota_for_each_origin_and_less_when_views_are_late() {
        let mut scenario = Scenario::with_empty_parent();
        scenario.add_records(1000);
        for (index, slot) in [(1, 0), (1, 1), (2, 0)].repeat(20) {
            let Scenario { fixture, pending, .. } = &mut scenario;
            let group = fixture.create_groups(slot, 1).remove(0);
            assert!(pending.mempool.insert(
                fixture.verify_payload(group),
                Some(fixture.get_key(index)),
                0
            ));
        }
        for (view, expected) in [(2, [640, 15, 5]), (4, [160, 7, 3]), (20, [64, 3, 1])] {
            scenario.request.slot.view = view;
            let body = &scenario.build_block().body;
            let count_groups = |slot| body.groups.iter().filter(|group| group.slot == slot).count();
            assert_eq!([body.submissions.len(), count_groups(0), count_groups(1)], expected);
        }
    }

    #[test]
    fn a_flood_of_one_origin_takes_only_its_quota_of_records_with_work() {
        let mut scenario = Scenario::with_empty_parent();
        for _ in 0..200 {
            assert!(scenario.pending.mempool.insert(scenario.fixture.create_candidate(), None, 0));
        }
        assert_eq!(scenario.build_block().body.submissions.len(), 16 * get_block_quota(4));
    }

    #[test]
    fn records_that_every_server_holds_get_the_quotas_of_all_origins() {
        let mut scenario = Scenario::with_empty_parent();
        let Scenario { fixture, pending, .. } = &mut scenario;
        for submission in fixture.create_submissions(700) {
            pending.mempool.insert(fixture.verify_payload(submission.clone()), None, 0);
            let gossiped = Candidate::new(submission);
            for peer in fixture.epoch.list_peer_keys() {
                assert!(!pending.precheck_peer_payload(peer, &gossiped, fixture.get_view()));
            }
        }
        let block = scenario.build_block();
        let ids: HashSet<_> = block.body.submissions.iter().map(Submission::compute_id).collect();
        assert_eq!([block.body.submissions.len(), ids.len()], [640; 2]);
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

    #[test]
    fn heavier_payloads_use_more_of_their_origins_quota() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::new(4));
        for submission in fixture.create_submissions(20) {
            assert!(mempool.insert(fixture.verify_payload(submission), None, 0));
        }
        let share = BlockShare::new(4, 0);
        let count_selected = |share: BlockShare| {
            share.select_payloads(&mempool, &mut PaidCounts::new(), |_| Some(())).len()
        };
        assert_eq!(count_selected(share), 10);
        assert_eq!(count_selected(BlockShare { get_weight: |_| 5, ..share }), 2);
    }

    #[test]
    fn the_kinds_of_payload_that_are_paid_with_work_share_one_quota_of_their_origin() {
        let (mut fixture, mut mempool) = (Fixture::new(40), Mempool::new(40));
        for origin in [None, Some(fixture.get_key(1))].repeat(50) {
            assert!(mempool.insert(fixture.create_candidate(), origin, 0));
        }
        let (share, mut paid_counts) = (BlockShare::new(40, 0), PaidCounts::new());
        let counts = [share.scale_for_work(), share.scale_for(TransactionKind::Envelopes)]
            .map(|share| share.select_payloads(&mempool, &mut paid_counts, |_| Some(())).len());
        assert_eq!(counts, [2 * 16, 2 * 20]);
    }

    /// journal/decisions/registration-throughput.md
    #[test]
    fn two_blocks_of_a_bare_quorum_take_the_notices_of_300_registrations() {
        let (mut fixture, mut mempool) = (Fixture::new(40), Mempool::new(40));
        for index in (1..=27).cycle().take(300) {
            assert!(mempool.insert(fixture.create_candidate(), Some(fixture.get_key(index)), 0));
        }
        for view_gap in [USUAL_VIEW_GAP, USUAL_VIEW_GAP + 1] {
            let share = BlockShare::new(40, view_gap).scale_for_work();
            let selected = share.select_payloads(&mempool, &mut PaidCounts::new(), |_| Some(()));
            assert_eq!(selected.len(), 300);
        }
    }
}
