//! Decides whether this server votes for a proposal. The checks run in order of cost: the header,
//! the execution of the block, and last its proofs, on worker threads.
//!
//! A block is *endorsed* once f + 1 servers have voted for it. The first honest one among them has
//! verified every proof, so the later ones skip those of records and envelopes. A bare quorum then waits
//! for the proof checks of its fastest f + 1 servers, and not for those of its slowest.

use std::sync::Arc;

use qcf_consensus::Slot;
use qcf_protocol::{
    Block, Digest, Network,
    constants::{HEADER_VERSION, MAX_CLOCK_LEAD_MS},
};

use super::{
    candidate::{Candidate, Payload},
    chain::{Chain, ChainError},
    proof_cache::ProofCache,
};
use crate::ledger::{Executed, Invalid};
use crate::replica::{
    membership::epoch::Epoch,
    peers::costs,
    pending::mempool::Mempool,
    time::{Time, to_ms},
};

/// The proofs in one job. It bounds the work that is wasted after the engine has left the view.
pub const PROOF_CHECK_SIZE: usize = 8;
/// For each [`ProofClass`].
const WORKER_COUNT: usize = 2;
/// The difference between two clocks that are both within `MAX_CLOCK_LEAD_MS` of the true time.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 2 * MAX_CLOCK_LEAD_MS;

#[derive(Default)]
pub struct Voter {
    /// The latest proposal that passed every check but that of its proofs.
    proposal: Option<ExecutedProposal>,
    /// The jobs of each class that are running, for that proposal or an earlier one.
    running_counts: [usize; 2],
    proposal_count: u64,
    /// That of the engine's timeouts. Zero counts as one.
    timeout_factor: u32,
}

struct ExecutedProposal {
    /// Tells its jobs from those of an earlier request for the same block.
    number: u64,
    executed: Arc<Executed>,
    /// The first payload of each class that is in no job and may have an unverified proof.
    next_indexes: [usize; 2],
    running_counts: [usize; 2],
    has_invalid_proof: bool,
}

/// Each class has its own jobs and workers, so an endorsed vote waits for no check of work.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ProofClass {
    /// It guards keys or addresses, which f + 1 liars must not control either.
    Required,
    /// That of a record or of envelopes, which an endorsement replaces.
    Paid,
}

/// Tells which proofs of a block need no check by this server.
#[derive(Clone, Copy)]
pub struct KnownProofs<'a> {
    pub mempool: &'a Mempool,
    pub is_endorsed: bool,
}

pub enum VoterAction {
    /// Fetch these blocks, of which the first is the proposed one unless that has arrived.
    Fetch(Vec<Digest>),
    /// Run each job on a worker, and pass its result to [`Voter::finish_proof_check`].
    CheckProofs(Vec<ProofCheck>),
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
    #[error("the block drops a slot's pass count before its release deadline")]
    LegacyPassExpiry,
    #[error("the block's header has version {version}, and new blocks have {HEADER_VERSION}")]
    LegacyHeader { version: u8 },
    #[error("a record's work, a group's pass or a transaction's proof is invalid")]
    InvalidProof,
    #[error(transparent)]
    InvalidBlock(Invalid),
}

pub struct ProofCheck {
    proposal_number: u64,
    executed: Arc<Executed>,
    indexes: Vec<usize>,
    class: ProofClass,
    network: Arc<Network>,
}

pub struct ProofCheckResult {
    proposal_number: u64,
    class: ProofClass,
    is_valid: bool,
}

impl Voter {
    /// Checks the block `digest`, which the engine wants in `slot`. Returns `None` while workers
    /// verify its proofs, or its time is too far from the wall clock.
    pub fn check_proposal(
        &mut self,
        (slot, digest): (Slot, Digest),
        epoch: &Epoch,
        chain: &mut Chain,
        known: KnownProofs,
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
        // Clients take the time of a block that holds their nonce for the current time. After an
        // outage, the parent's time is no bound on that.
        if block.header.time_ms < time.wall_ms.saturating_sub(self.get_max_block_age_ms(time)) {
            return None;
        }
        match chain.execute_branch(&epoch.network, digest).map(|mut branch| branch.blocks.pop()) {
            Ok(Some(executed)) if executed.has_legacy_pass_expiry => {
                Some(VoterAction::Refuse(Refusal::LegacyPassExpiry))
            }
            Ok(Some(_)) if block.header.version < HEADER_VERSION => {
                Some(VoterAction::Refuse(Refusal::LegacyHeader { version: block.header.version }))
            }
            Ok(Some(executed)) => self.check_proofs(executed, epoch, known),
            // The block is committed already.
            Ok(None) => Some(VoterAction::Accept(block)),
            Err(error) => Some(error.into()),
        }
    }

    pub fn set_timeout_factor(&mut self, timeout_factor: u32) {
        self.timeout_factor = timeout_factor;
    }

    pub fn is_checking_proofs(&self) -> bool {
        self.running_counts != [0; 2]
    }

    pub fn finish_proof_check(&mut self, result: ProofCheckResult) {
        let class = result.class as usize;
        assert!(self.running_counts[class] > 0, "a proof check finished that was not started");
        self.running_counts[class] -= 1;
        if let Some(proposal) = &mut self.proposal
            && proposal.number == result.proposal_number
        {
            proposal.running_counts[class] -= 1;
            proposal.has_invalid_proof |= !result.is_valid;
        }
    }

    /// An honest leader's block is verified before its view times out.
    fn get_max_block_age_ms(&self, time: &Time) -> u64 {
        let view_timeout = time.timeouts.get_certification_timeout() * self.timeout_factor.max(1);
        MAX_CLOCK_DIFFERENCE_MS + to_ms(view_timeout)
    }

    fn check_proofs(
        &mut self,
        executed: Arc<Executed>,
        epoch: &Epoch,
        known: KnownProofs,
    ) -> Option<VoterAction> {
        self.proposal.take_if(|proposal| proposal.executed.ledger.digest != executed.ledger.digest);
        let proposal = self.proposal.get_or_insert_with(|| {
            self.proposal_count += 1;
            let number = self.proposal_count;
            ExecutedProposal {
                number,
                executed,
                next_indexes: [0; 2],
                running_counts: [0; 2],
                has_invalid_proof: false,
            }
        });
        if proposal.has_invalid_proof {
            return Some(VoterAction::Refuse(Refusal::InvalidProof));
        }
        let (mut checks, mut is_complete) = (Vec::new(), true);
        let paid_class = (!known.is_endorsed).then_some(ProofClass::Paid);
        for class in [ProofClass::Required].into_iter().chain(paid_class) {
            let running_count = &mut self.running_counts[class as usize];
            while *running_count < WORKER_COUNT
                && proposal.skip_verified_payloads(class, known.mempool)
            {
                let mut indexes = Vec::new();
                while indexes.len() < PROOF_CHECK_SIZE
                    && proposal.skip_verified_payloads(class, known.mempool)
                {
                    indexes.push(proposal.next_indexes[class as usize]);
                    proposal.next_indexes[class as usize] += 1;
                }
                *running_count += 1;
                proposal.running_counts[class as usize] += 1;
                checks.push(ProofCheck {
                    proposal_number: proposal.number,
                    executed: proposal.executed.clone(),
                    indexes,
                    class,
                    network: epoch.network.clone(),
                });
            }
            is_complete &= proposal.running_counts[class as usize] == 0
                && !proposal.skip_verified_payloads(class, known.mempool);
        }
        if is_complete {
            return Some(VoterAction::Accept(proposal.executed.block.clone()));
        }
        (!checks.is_empty()).then_some(VoterAction::CheckProofs(checks))
    }
}

impl ExecutedProposal {
    /// Moves the index of `class` to its next payload that `mempool` lacks. Returns whether there is one.
    fn skip_verified_payloads(&mut self, class: ProofClass, mempool: &Mempool) -> bool {
        let Executed { block, payload_keys, .. } = &*self.executed;
        let index = &mut self.next_indexes[class as usize];
        while let Some(payload) = Payload::from_body(&block.body, *index) {
            if payload.is_paid_with_work() == (class == ProofClass::Paid) {
                costs::record_table_accesses(1);
                let entry = mempool.get_entry(&payload_keys[*index]);
                if entry.is_none_or(|entry| entry.candidate.payload != payload) {
                    return true;
                }
            }
            *index += 1;
        }
        false
    }
}

impl ProofCheck {
    /// Returns whether the vote waits for this check even after an endorsement.
    pub fn is_required(&self) -> bool {
        self.class == ProofClass::Required
    }

    pub fn run(self, cache: &ProofCache) -> ProofCheckResult {
        let is_valid = self.indexes.iter().all(|&index| {
            let body = &self.executed.block.body;
            Payload::from_body(body, index).map(Candidate::new).is_some_and(|mut candidate| {
                if let Some(index) = index.checked_sub(body.submissions.len() + body.groups.len()) {
                    candidate.attach_context(self.executed.proof_contexts[index].clone());
                }
                candidate.attach_beacon(&self.network, &self.executed.ledger)
                    && candidate.verify_proof(&self.network, cache)
            })
        });
        ProofCheckResult { proposal_number: self.proposal_number, class: self.class, is_valid }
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

#[cfg(test)]
mod tests {
    use qcf_crypto::{meter::Meter, work::Work};
    use qcf_protocol::{Body, Submission, testing::START_MS};

    use super::*;
    use crate::replica::testing::{Fixture, INVALID_WORK};

    struct Scenario {
        fixture: Fixture,
        mempool: Mempool,
        voter: Voter,
        is_endorsed: bool,
    }

    impl Scenario {
        fn new() -> Self {
            let (fixture, mempool) = (Fixture::new(4), Mempool::new(4));
            Self { fixture, mempool, voter: Voter::default(), is_endorsed: false }
        }

        /// Stores a block of `submissions` after the committed one, and returns the engine's request.
        fn propose_block(&mut self, view: u64, submissions: Vec<Submission>) -> (Slot, Digest) {
            let executed =
                self.fixture.build_block(self.fixture.chain.get_committed(), view, submissions);
            self.store_block(&executed)
        }

        fn store_block(&mut self, executed: &Executed) -> (Slot, Digest) {
            (
                self.fixture.create_slot(executed),
                self.fixture.chain.insert_block(executed.block.clone()).unwrap(),
            )
        }

        fn check_proposal(&mut self, request: (Slot, Digest)) -> Option<VoterAction> {
            let Fixture { epoch, chain, time, .. } = &mut self.fixture;
            let known = KnownProofs { mempool: &self.mempool, is_endorsed: self.is_endorsed };
            self.voter.check_proposal(request, epoch, chain, known, time)
        }

        /// Runs every work check. Returns the number of records in them, and the verdict.
        fn decide_vote(&mut self, request: (Slot, Digest)) -> (usize, Result<(), Refusal>) {
            let mut checked_count = 0;
            loop {
                match self.check_proposal(request).expect("the voter waits") {
                    VoterAction::CheckProofs(checks) => {
                        for check in checks {
                            checked_count += check.indexes.len();
                            self.voter.finish_proof_check(check.run(&ProofCache::default()));
                        }
                    }
                    VoterAction::Accept(_) => return (checked_count, Ok(())),
                    VoterAction::Refuse(refusal) => return (checked_count, Err(refusal)),
                    VoterAction::Fetch(_) => panic!("a block is missing"),
                }
            }
        }
    }

    #[test]
    fn workers_verify_exactly_the_work_that_the_mempool_has_not() {
        let mut scenario = Scenario::new();
        let mut submissions = scenario.fixture.create_submissions(30);
        for submission in &submissions[..10] {
            scenario.mempool.insert(scenario.fixture.verify_payload(submission.clone()), None, 0);
        }
        let request = scenario.propose_block(1, submissions.clone());
        assert_eq!(scenario.decide_vote(request), (20, Ok(())));

        // The mempool holds this record with other work.
        submissions[9].work = Some(INVALID_WORK);
        let request = scenario.propose_block(2, submissions);
        assert_eq!(scenario.decide_vote(request).1, Err(Refusal::InvalidProof));
    }

    #[test]
    fn a_pass_is_verified_unless_the_mempool_holds_its_group_with_that_pass() {
        let mut scenario = Scenario::new();
        let mut groups = scenario.fixture.create_groups(0, 300);
        scenario.mempool.insert(scenario.fixture.verify_payload(groups[0].clone()), None, 0);
        for (view, expected) in [(1, (2, Ok(()))), (2, (3, Err(Refusal::InvalidProof)))] {
            let (fixture, body) =
                (&scenario.fixture, Body { groups: groups.clone(), ..Body::default() });
            let executed = fixture.build_block_with_body(fixture.chain.get_committed(), view, body);
            let request = scenario.store_block(&executed);
            assert_eq!(scenario.decide_vote(request), expected);
            Arc::make_mut(&mut groups[0]).pass = groups[1].pass;
        }
    }

    #[test]
    fn an_endorsement_ends_the_checks_of_work() {
        let mut scenario = Scenario::new();
        let submissions = scenario.fixture.create_submissions(100);
        let request = scenario.propose_block(1, submissions);
        let Some(VoterAction::CheckProofs(checks)) = scenario.check_proposal(request) else {
            panic!("no work was checked");
        };
        assert!(scenario.check_proposal(request).is_none());
        scenario.is_endorsed = true;
        assert_eq!(scenario.decide_vote(request), (0, Ok(())));
        checks
            .into_iter()
            .for_each(|check| scenario.voter.finish_proof_check(check.run(&ProofCache::default())));
    }

    /// journal/decisions/weak-quorum.md
    #[test]
    fn an_endorsed_vote_waits_for_no_check_of_work_that_precedes_a_required_proof() {
        let mut scenario = Scenario::new();
        let fixture = &mut scenario.fixture;
        let (submissions, groups) = (fixture.create_submissions(100), fixture.create_groups(0, 1));
        let body = Body { submissions, groups, ..Body::default() };
        let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
        let request = scenario.store_block(&executed);
        let Some(VoterAction::CheckProofs(checks)) = scenario.check_proposal(request) else {
            panic!("no proof was checked");
        };
        scenario.is_endorsed = true;
        assert!(scenario.check_proposal(request).is_none());
        let pass_check = checks.into_iter().find(|check| check.indexes == [100]);
        let pass_check = pass_check.expect("the pass waits behind the records");
        scenario.voter.finish_proof_check(pass_check.run(&ProofCache::default()));
        assert_eq!(scenario.decide_vote(request), (0, Ok(())));
    }

    #[test]
    fn an_endorsement_replaces_no_other_proof() {
        let mut scenario = Scenario { is_endorsed: true, ..Scenario::new() };
        let fixture = &mut scenario.fixture;
        let mut groups = fixture.create_groups(0, 200);
        Arc::make_mut(&mut groups[0]).pass = groups[1].pass;
        let body = Body { groups, ..Body::default() };
        let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
        let request = scenario.store_block(&executed);
        assert_eq!(scenario.decide_vote(request), (2, Err(Refusal::InvalidProof)));
    }

    #[test]
    fn invalid_work_in_the_last_record_is_found() {
        let mut scenario = Scenario::new();
        let mut submissions = scenario.fixture.create_submissions(40);
        submissions[39].work = Some(INVALID_WORK);
        let request = scenario.propose_block(1, submissions);
        assert_eq!(scenario.decide_vote(request), (40, Err(Refusal::InvalidProof)));
    }

    #[test]
    fn a_block_with_a_wrong_header_is_refused_before_any_work_is_verified() {
        let mut scenario = Scenario::new();
        let submissions = scenario.fixture.create_submissions(1000);
        let (slot, digest) = scenario.propose_block(1, submissions);
        let mut twin = Block::clone(scenario.fixture.chain.get_block(&digest).unwrap());
        twin.header.control_digest = Digest([1; 32]);
        let twin_digest = scenario.fixture.chain.insert_block(Arc::new(twin)).unwrap();
        let meter = Meter::start();
        assert!(matches!(
            scenario.decide_vote((slot, twin_digest)),
            (0, Err(Refusal::InvalidBlock(_)))
        ));
        assert!(meter.get_cost() < 100 * Work::VERIFICATION_COST);
    }

    #[test]
    fn a_block_of_header_version_1_is_executed_and_gets_no_vote() {
        let mut scenario = Scenario::new();
        let (slot, digest) = scenario.propose_block(1, Vec::new());
        let mut legacy_block = Block::clone(scenario.fixture.chain.get_block(&digest).unwrap());
        legacy_block.header.version = 1;
        let legacy_digest = scenario.fixture.chain.insert_block(Arc::new(legacy_block)).unwrap();
        let expected = Err(Refusal::LegacyHeader { version: 1 });
        assert_eq!(scenario.decide_vote((slot, legacy_digest)).1, expected);
        let Fixture { chain, epoch, .. } = &mut scenario.fixture;
        assert!(chain.execute_branch(&epoch.network, legacy_digest).is_ok());
    }

    #[test]
    fn a_block_that_drops_a_pass_count_like_release_0_2_is_executed_and_gets_no_vote() {
        let mut scenario = Scenario::new();
        let fixture = &mut scenario.fixture;
        fixture.time.wall_ms = START_MS + 61 * 60_000;
        let parents = [fixture.create_groups(3000, 1), Vec::new()].map(|groups| {
            let body = Body { groups, ..Body::default() };
            fixture.build_block_with_body(fixture.chain.get_committed(), 1, body)
        });
        fixture.advance_time(5 * 60_000);
        let [child, child_without_count] =
            parents.each_ref().map(|parent| fixture.build_block(&parent.ledger, 2, Vec::new()));
        let mut legacy_block = Block::clone(&child.block);
        legacy_block.header.control_digest = child_without_count.block.header.control_digest;
        let legacy_digest = fixture.chain.insert_block(Arc::new(legacy_block)).unwrap();
        scenario.store_block(&parents[0]);
        let (slot, digest) = scenario.store_block(&child);
        assert_eq!(scenario.decide_vote((slot, digest)).1, Ok(()));
        assert_eq!(scenario.decide_vote((slot, legacy_digest)).1, Err(Refusal::LegacyPassExpiry));
        let Fixture { chain, epoch, .. } = &mut scenario.fixture;
        assert!(chain.execute_branch(&epoch.network, legacy_digest).is_ok());
    }

    #[test]
    fn a_block_for_another_view_or_parent_is_refused() {
        let mut scenario = Scenario::new();
        let (slot, digest) = scenario.propose_block(2, Vec::new());
        let (_, sibling) = scenario.propose_block(1, Vec::new());
        let refusal = Refusal::WrongView { expected: 3, actual: 2 };
        assert_eq!(scenario.decide_vote((Slot { view: 3, ..slot }, digest)).1, Err(refusal));
        let refusal = Refusal::WrongParent { expected: sibling, actual: slot.parent };
        assert_eq!(
            scenario.decide_vote((Slot { parent: sibling, ..slot }, digest)).1,
            Err(refusal)
        );
    }

    #[test]
    fn a_record_that_the_parent_holds_is_refused() {
        let mut scenario = Scenario::new();
        let submissions = scenario.fixture.create_submissions(1);
        let parent = scenario.fixture.build_block(
            scenario.fixture.chain.get_committed(),
            1,
            submissions.clone(),
        );
        let request =
            scenario.store_block(&scenario.fixture.build_block(&parent.ledger, 2, submissions));
        let Some(VoterAction::Fetch(digests)) = scenario.check_proposal(request) else {
            panic!("the parent was not fetched");
        };
        assert_eq!(digests, [parent.ledger.digest]);
        scenario.store_block(&parent);
        assert!(matches!(scenario.decide_vote(request).1, Err(Refusal::InvalidBlock(_))));
    }

    #[test]
    fn only_the_last_block_of_an_epoch_is_proposed_again() {
        let mut scenario = Scenario::new();
        let last_block = scenario.fixture.build_last_block(scenario.fixture.get_parameters());
        let ordinary = scenario.fixture.build_branch(1).remove(0);
        for (executed, expected) in [(last_block, Ok(())), (ordinary, Err(Refusal::RepeatedParent))]
        {
            let (slot, digest) = scenario.store_block(&executed);
            assert_eq!(
                scenario.decide_vote((Slot { view: 2, parent: digest, ..slot }, digest)).1,
                expected
            );
        }
    }

    #[test]
    fn a_missing_block_and_its_missing_parent_are_fetched_together() {
        let mut scenario = Scenario::new();
        let blocks = scenario.fixture.build_branch(2);
        let digests = [blocks[1].ledger.digest, blocks[0].ledger.digest];
        let request = (scenario.fixture.create_slot(&blocks[1]), digests[0]);
        let action = scenario.check_proposal(request);
        assert!(matches!(action, Some(VoterAction::Fetch(missing)) if missing == digests));
    }

    #[test]
    fn the_earliest_time_after_a_parent_from_the_future_needs_no_wait() {
        let mut scenario = Scenario::new();
        let blocks = scenario.fixture.build_branch(2);
        scenario.fixture.time.wall_ms -= 2 * MAX_CLOCK_LEAD_MS;
        scenario.store_block(&blocks[0]);
        let request = scenario.store_block(&blocks[1]);
        assert_eq!(scenario.decide_vote(request), (0, Ok(())));
    }

    #[test]
    fn the_voter_is_checking_work_until_its_last_job_has_finished() {
        let mut scenario = Scenario::new();
        let submissions = scenario.fixture.create_submissions(PROOF_CHECK_SIZE + 1);
        let request = scenario.propose_block(1, submissions);
        let Some(VoterAction::CheckProofs(checks)) = scenario.check_proposal(request) else {
            panic!("no work is checked");
        };
        let record_counts: Vec<_> = checks.iter().map(|check| check.indexes.len()).collect();
        assert_eq!(record_counts, [PROOF_CHECK_SIZE, 1]);
        for check in checks {
            assert!(scenario.voter.is_checking_proofs());
            scenario.voter.finish_proof_check(check.run(&ProofCache::default()));
        }
        assert!(!scenario.voter.is_checking_proofs());
    }

    #[test]
    fn a_change_without_an_expiry_is_refused() {
        let mut scenario = Scenario::new();
        let fixture = &scenario.fixture;
        let change = Some(fixture.create_change(fixture.get_parameters(), None));
        let executed = fixture.build_block_with_body(
            fixture.chain.get_committed(),
            1,
            Body { change, ..Body::default() },
        );
        let request = scenario.store_block(&executed);
        assert_eq!(scenario.decide_vote(request).1, Err(Refusal::LegacyChange));
    }

    #[test]
    fn a_block_from_the_future_waits_for_the_wall_clock() {
        let mut scenario = Scenario::new();
        let request = scenario.propose_block(1, Vec::new());
        scenario.fixture.time.wall_ms -= MAX_CLOCK_LEAD_MS + 1;
        assert!(scenario.check_proposal(request).is_none());
        scenario.fixture.time.wall_ms += 1;
        assert_eq!(scenario.decide_vote(request), (0, Ok(())));
    }

    #[test]
    fn a_block_older_than_the_clock_difference_and_the_view_timeout_gets_no_vote() {
        let mut scenario = Scenario::new();
        let request = scenario.propose_block(1, Vec::new());
        scenario.fixture.time.wall_ms += 6550;
        assert_eq!(scenario.decide_vote(request), (0, Ok(())));
        scenario.fixture.time.wall_ms += 1;
        assert!(scenario.check_proposal(request).is_none());
        scenario.voter.set_timeout_factor(2);
        assert_eq!(scenario.decide_vote(request), (0, Ok(())));
    }

    #[test]
    fn the_jobs_of_an_abandoned_proposal_occupy_the_workers_and_decide_nothing() {
        let mut scenario = Scenario::new();
        let mut invalid = scenario.fixture.create_submissions(100);
        invalid.iter_mut().for_each(|submission| submission.work = Some(INVALID_WORK));
        let abandoned = scenario.propose_block(1, invalid);
        let Some(VoterAction::CheckProofs(checks)) = scenario.check_proposal(abandoned) else {
            panic!("no work was checked");
        };
        assert_eq!(checks.len(), WORKER_COUNT);
        let valid = scenario.fixture.create_submissions(3);
        let request = scenario.propose_block(2, valid);
        assert!(scenario.check_proposal(request).is_none());
        checks
            .into_iter()
            .for_each(|check| scenario.voter.finish_proof_check(check.run(&ProofCache::default())));
        assert_eq!(scenario.decide_vote(request), (3, Ok(())));
    }
}
