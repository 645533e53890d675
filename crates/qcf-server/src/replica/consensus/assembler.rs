//! Rebuilds each leader's block from the payloads that this server holds.
//!
//! A compact block takes these payloads when it arrives, so the mempool may evict them afterwards.
//! One that arrives later costs one lookup for each incomplete proposal.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use qcf_protocol::{Block, Body, Digest};

use super::candidate::{Candidate, Payload};
use crate::ledger::Executed;
use crate::replica::{
    peers::{
        costs,
        messages::{CompactBlock, Query, RecordKey},
    },
    pending::mempool::Mempool,
};

/// How far from this server's view a proposal is kept, or a leader is looked for.
pub const LOOKAHEAD_VIEW_COUNT: u64 = 8;

#[derive(Default)]
pub struct ProposalAssembler {
    /// The views whose leader has sent a proposal.
    views: BTreeSet<u64>,
    /// By view.
    incomplete: BTreeMap<u64, Assembly>,
}

struct Assembly {
    digest: Digest,
    compact: Box<CompactBlock>,
    /// The submissions, the groups, and then the transactions.
    payloads: Vec<Option<Payload>>,
    /// The index of each payload that has not arrived.
    missing: HashMap<RecordKey, usize>,
    is_requested: bool,
}

impl ProposalAssembler {
    /// Returns the first view from `engine_view` on whose proposal has not arrived.
    pub fn get_open_view(&self, engine_view: u64) -> u64 {
        engine_view + u64::from(self.views.contains(&engine_view))
    }

    /// Returns whether a proposal for `view` would be kept. Any other is fetched if the engine asks
    /// about it.
    pub fn expects_proposal(&self, view: u64, engine_view: u64) -> bool {
        view.abs_diff(engine_view) <= LOOKAHEAD_VIEW_COUNT && !self.views.contains(&view)
    }

    /// Records that the leader of `view` has sent its one proposal.
    pub fn claim_view(&mut self, view: u64) {
        self.views.insert(view);
    }

    /// Returns the block if `mempool` holds all its payloads. Like every rebuilt block, it may differ
    /// from what its header commits to, which the chain checks.
    pub fn insert_proposal(
        &mut self,
        compact: Box<CompactBlock>,
        mempool: &Mempool,
    ) -> Option<Arc<Block>> {
        let (view, digest) = (compact.header.view, compact.header.compute_digest());
        self.views.get(&view)?;
        let CompactBlock { submissions, groups, transactions, .. } = &*compact;
        let payload_count = submissions.len() + groups.len() + transactions.len();
        costs::record_records(payload_count);
        let keys = (submissions.iter().map(|(key, _)| key))
            .chain(groups.iter().map(|(key, _)| key))
            .chain(transactions);
        let missing: HashMap<_, _> = keys.copied().zip(0..).collect();
        // A block that holds a payload twice is invalid.
        if missing.len() < payload_count {
            return None;
        }
        let entries = Vec::from_iter(missing.keys().filter_map(|key| mempool.get_entry(key)));
        let payloads = vec![None; payload_count];
        let mut assembly = Assembly { digest, compact, payloads, missing, is_requested: false };
        entries.into_iter().for_each(|entry| assembly.fill_payload(&entry.candidate));
        self.incomplete.insert(view, assembly);
        self.take_complete_blocks().pop()
    }

    /// Returns the block of `view` if `candidates` complete it. Their proofs need not be verified.
    pub fn complete_proposal<'a>(
        &mut self,
        view: u64,
        candidates: impl Iterator<Item = &'a Candidate>,
    ) -> Option<Arc<Block>> {
        let assembly = self.incomplete.get_mut(&view)?;
        for candidate in candidates {
            costs::record_table_accesses(1);
            assembly.fill_payload(candidate);
        }
        self.take_complete_blocks().pop()
    }

    /// Returns the blocks that `candidates` complete. Their proofs need not be verified.
    pub fn offer_candidates(&mut self, candidates: &[Candidate]) -> Vec<Arc<Block>> {
        costs::record_table_accesses(self.incomplete.len() * candidates.len());
        for assembly in self.incomplete.values_mut() {
            candidates.iter().for_each(|candidate| assembly.fill_payload(candidate));
        }
        self.take_complete_blocks()
    }

    /// Returns the query for the payloads that the proposed block `digest` lacks, unless it is not being
    /// rebuilt or was asked for before.
    pub fn request_missing_payloads(&mut self, digest: Digest) -> Option<Query> {
        let mut assemblies = self.incomplete.values_mut();
        let assembly =
            assemblies.find(|assembly| assembly.digest == digest && !assembly.is_requested)?;
        assembly.is_requested = true;
        let missing = (0..).zip(&assembly.payloads).filter(|(_, payload)| payload.is_none());
        Some(Query::Payloads { digest, indexes: missing.map(|(index, _)| index).collect() })
    }

    pub fn remove_old_views(&mut self, engine_view: u64) {
        let oldest_view = engine_view.saturating_sub(LOOKAHEAD_VIEW_COUNT);
        self.views.retain(|&view| view >= oldest_view);
        self.incomplete.retain(|&view, _| view >= oldest_view);
    }

    fn take_complete_blocks(&mut self) -> Vec<Arc<Block>> {
        let complete = self.incomplete.extract_if(.., |_, assembly| assembly.missing.is_empty());
        complete.map(|(_, assembly)| assembly.into_block()).collect()
    }
}

impl Assembly {
    fn fill_payload(&mut self, candidate: &Candidate) {
        let Some(index) = self.missing.remove(&candidate.get_key()) else { return };
        let CompactBlock { submissions, groups, .. } = &*self.compact;
        // A record can have several valid solutions, and a group several valid passes.
        match self.payloads[index].insert(candidate.payload.clone()) {
            Payload::Record(submission) => {
                submission.work = submissions.get(index).and_then(|(_, work)| *work);
            }
            Payload::Group(group) => {
                let named = index.checked_sub(submissions.len()).and_then(|it| groups.get(it));
                if let Some(&(_, pass)) = named.filter(|(_, pass)| *pass != group.pass) {
                    Arc::make_mut(group).pass = pass;
                }
            }
            Payload::Transaction(_) => {}
        }
    }

    fn into_block(self) -> Arc<Block> {
        let CompactBlock { header, change, nonce_roots, .. } = *self.compact;
        let body = Payload::split_list(self.payloads.into_iter().flatten());
        Arc::new(Block { header, body: Body { nonce_roots, change, ..body } })
    }
}

pub fn create_compact_block(executed: &Executed) -> CompactBlock {
    let Block { header, body } = &*executed.block;
    let (submission_keys, other_keys) = executed.payload_keys.split_at(body.submissions.len());
    let (group_keys, transaction_keys) = other_keys.split_at(body.groups.len());
    let submissions = submission_keys.iter().zip(&body.submissions);
    let groups = group_keys.iter().zip(&body.groups);
    CompactBlock {
        header: header.clone(),
        change: body.change.clone(),
        submissions: submissions.map(|(key, submission)| (*key, submission.work)).collect(),
        groups: groups.map(|(key, group)| (*key, group.pass)).collect(),
        transactions: transaction_keys.to_vec(),
        nonce_roots: body.nonce_roots.clone(),
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{RecordGroup, Submission};

    use qcf_crypto::{ed25519::Signature, meter::Meter};

    use super::*;
    use crate::replica::testing::{Fixture, INVALID_WORK};

    /// Returns a block of one submission and `group_count` groups, and an assembler that has received
    /// its proposal while the mempool held only the submission and the first `held_count` groups. The
    /// mempool is gone afterwards.
    fn start_assembly(group_count: usize, held_count: usize) -> (Arc<Block>, ProposalAssembler) {
        let mut fixture = Fixture::new(4);
        let groups = Vec::from_iter((0..group_count).flat_map(|_| fixture.create_groups(0, 1)));
        let mut mempool = Mempool::new(4);
        for group in &groups[..held_count] {
            assert!(mempool.insert(fixture.verify_payload(group.clone()), None, 0));
        }
        let submissions = fixture.create_submissions(1);
        assert!(mempool.insert(fixture.verify_payload(submissions[0].clone()), None, 0));
        let body = Body { submissions, groups, ..Body::default() };
        let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
        let mut assembler = ProposalAssembler::default();
        assembler.claim_view(1);
        let compact = Box::new(create_compact_block(&executed));
        assert_eq!(assembler.insert_proposal(compact, &mempool), None);
        (executed.block.clone(), assembler)
    }

    fn offer_group(assembler: &mut ProposalAssembler, group: &Arc<RecordGroup>) -> Vec<Arc<Block>> {
        assembler.offer_candidates(&[Candidate::new(group.clone())])
    }

    #[test]
    fn a_block_is_rebuilt_from_evicted_late_and_fetched_payloads() {
        let (block, mut assembler) = start_assembly(4, 2);
        let (digest, groups) = (block.header.compute_digest(), &block.body.groups);
        assert_eq!(offer_group(&mut assembler, &groups[3]), []);
        assert_eq!(
            assembler.request_missing_payloads(digest),
            Some(Query::Payloads { digest, indexes: vec![3] })
        );
        assert_eq!(assembler.request_missing_payloads(digest), None);
        assert_eq!(offer_group(&mut assembler, &groups[2]), std::slice::from_ref(&block));
    }

    #[test]
    fn a_missing_record_is_requested_and_gets_the_work_that_its_leader_names() {
        let (block, mut assembler) = start_assembly(1, 0);
        let (digest, compact) =
            (block.header.compute_digest(), assembler.incomplete[&1].compact.clone());
        assert_eq!(assembler.insert_proposal(compact, &Mempool::new(4)), None);
        let expected = Query::Payloads { digest, indexes: vec![0, 1] };
        assert_eq!(assembler.request_missing_payloads(digest), Some(expected));
        assert_eq!(offer_group(&mut assembler, &block.body.groups[0]), []);
        let submission =
            Submission { work: Some(INVALID_WORK), ..block.body.submissions[0].clone() };
        assert_eq!(assembler.offer_candidates(&[Candidate::new(submission)]), [block]);
    }

    #[test]
    fn a_block_gets_the_pass_that_its_leader_names() {
        let (block, mut assembler) = start_assembly(1, 0);
        let group =
            RecordGroup { pass: Signature([0; 64]), ..RecordGroup::clone(&block.body.groups[0]) };
        assert_eq!(offer_group(&mut assembler, &Arc::new(group)), [block]);
    }

    #[test]
    fn the_cost_of_gossip_does_not_depend_on_the_size_of_an_incomplete_proposal() {
        let measure_offer = |group_count| {
            let (block, mut assembler) = start_assembly(group_count, group_count - 1);
            let meter = Meter::start();
            assert_eq!(assembler.offer_candidates(&[]), []);
            assert_eq!(offer_group(&mut assembler, &block.body.groups[0]), []);
            meter.get_cost()
        };
        assert_eq!(measure_offer(2), measure_offer(40));
    }

    #[test]
    fn each_nearby_view_takes_one_proposal_until_it_is_old() {
        let (block, mut assembler) = start_assembly(1, 0);
        assert_eq!(
            [1, 2, 9, 10].map(|view| assembler.expects_proposal(view, 1)),
            [false, true, true, false]
        );
        assert_eq!(assembler.get_open_view(1), 2);
        assembler.remove_old_views(2 + LOOKAHEAD_VIEW_COUNT);
        assert_eq!(offer_group(&mut assembler, &block.body.groups[0]), []);
    }

    #[test]
    fn a_proposal_that_names_a_missing_group_twice_is_dropped() {
        let (block, mut assembler) = start_assembly(1, 0);
        let mut compact = assembler.incomplete.remove(&1).unwrap().compact;
        compact.groups.push(compact.groups[0]);
        assert_eq!(assembler.insert_proposal(compact, &Mempool::new(4)), None);
        assert_eq!(offer_group(&mut assembler, &block.body.groups[0]), []);
    }
}
