//! Rebuilds each leader's block from the records that this server holds.
//!
//! A compact block copies its records when it arrives, so the mempool may evict them afterwards. A
//! record that arrives later costs one lookup for each incomplete proposal.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use qcf_protocol::{Block, Body, Digest, RecordGroup, Submission};

use super::{
    candidate::{Candidate, Payload},
    costs,
    mempool::Mempool,
    messages::{CompactBlock, RecordKey},
};
use crate::ledger::Executed;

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
    /// By index in the block.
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

    /// Returns the block if `mempool` holds all its records. Like every rebuilt block, it may differ
    /// from what its header commits to, which the chain checks.
    pub fn insert_proposal(
        &mut self,
        compact: Box<CompactBlock>,
        mempool: &Mempool,
    ) -> Option<Arc<Block>> {
        let (view, digest) = (compact.header.view, compact.header.compute_digest());
        self.views.get(&view)?;
        let payload_count = compact.records.len() + compact.groups.len();
        costs::record_records(payload_count);
        let (mut missing, mut payloads) = (HashMap::new(), Vec::with_capacity(payload_count));
        let record_keys = compact.records.iter().map(|(key, _)| key);
        for (index, key) in record_keys.chain(compact.groups.iter().map(|(key, _)| key)).enumerate()
        {
            let entry = mempool.get_entry(key);
            let payload =
                entry.and_then(|entry| attach_proof(&compact, index, &entry.candidate.payload));
            // A block that holds a payload twice is invalid.
            if payload.is_none() && missing.insert(*key, index).is_some() {
                return None;
            }
            payloads.push(payload);
        }
        let assembly = Assembly { digest, compact, payloads, missing, is_requested: false };
        self.incomplete.insert(view, assembly);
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

    /// Returns the indexes of the records that the proposed block `digest` lacks, unless it is not
    /// being rebuilt or they were requested before.
    pub fn request_missing_records(&mut self, digest: &Digest) -> Option<Vec<u32>> {
        let mut assemblies = self.incomplete.values_mut();
        let assembly =
            assemblies.find(|assembly| assembly.digest == *digest && !assembly.is_requested)?;
        assembly.is_requested = true;
        let payloads = (0..).zip(&assembly.payloads);
        Some(payloads.filter(|(_, payload)| payload.is_none()).map(|(index, _)| index).collect())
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
        if let Some(&index) = self.missing.get(&candidate.get_key())
            && let Some(payload) = attach_proof(&self.compact, index, &candidate.payload)
        {
            self.missing.remove(&candidate.get_key());
            self.payloads[index] = Some(payload);
        }
    }

    fn into_block(self) -> Arc<Block> {
        let CompactBlock { header, change, nonce_roots, .. } = *self.compact;
        let payloads = self.payloads.into_iter().map(|payload| payload.expect("none is missing"));
        let (submissions, groups) = Payload::split_list(payloads);
        Arc::new(Block { header, body: Body { submissions, groups, nonce_roots, change } })
    }
}

pub fn create_compact_block(executed: &Executed) -> CompactBlock {
    let Block { header, body } = &*executed.block;
    let (record_keys, group_keys) = executed.payload_keys.split_at(body.submissions.len());
    let records = record_keys.iter().zip(&body.submissions);
    CompactBlock {
        header: header.clone(),
        change: body.change.clone(),
        records: records.map(|(key, submission)| (*key, submission.work)).collect(),
        groups: group_keys
            .iter()
            .zip(&body.groups)
            .map(|(key, group)| (*key, group.pass))
            .collect(),
        nonce_roots: body.nonce_roots.clone(),
    }
}

/// Returns `held` with the proof that `compact` has at `index`, since a payload can have several
/// valid proofs. Returns `None` if `compact` has the other kind of payload there.
fn attach_proof(compact: &CompactBlock, index: usize, held: &Payload) -> Option<Payload> {
    Some(match held {
        Payload::Record(submission) => {
            Submission { work: compact.records.get(index)?.1, ..**submission }.into()
        }
        Payload::Group(group) => match compact.groups[index.checked_sub(compact.records.len())?] {
            (_, pass) if pass == group.pass => held.clone(),
            (_, pass) => Arc::new(RecordGroup { pass, ..RecordGroup::clone(group) }).into(),
        },
    })
}

#[cfg(test)]
mod tests {
    use qcf_crypto::{ed25519::Signature, meter::Meter};

    use super::*;
    use crate::replica::testing::{Fixture, INVALID_WORK};

    /// Returns a block of `record_count` records, and an assembler that has received its proposal
    /// while the mempool held the first `held_count`. The mempool is gone afterwards.
    fn start_assembly(record_count: usize, held_count: usize) -> (Arc<Block>, ProposalAssembler) {
        let mut fixture = Fixture::new(4);
        let submissions = fixture.create_submissions(record_count);
        let mut mempool = Mempool::new(4);
        for submission in &submissions[..held_count] {
            assert!(mempool.insert(fixture.verify_payload(submission.clone()), None, 0));
        }
        let executed = fixture.build_block(fixture.chain.get_committed(), 1, submissions);
        let mut assembler = ProposalAssembler::default();
        assembler.claim_view(1);
        let compact = Box::new(create_compact_block(&executed));
        assert_eq!(assembler.insert_proposal(compact, &mempool), None);
        (executed.block.clone(), assembler)
    }

    fn offer_record(assembler: &mut ProposalAssembler, submission: &Submission) -> Vec<Arc<Block>> {
        assembler.offer_candidates(&[Candidate::new(submission.clone())])
    }

    #[test]
    fn a_block_is_rebuilt_from_evicted_late_and_fetched_records() {
        let (block, mut assembler) = start_assembly(4, 2);
        let (digest, submissions) = (block.header.compute_digest(), &block.body.submissions);
        assert_eq!(offer_record(&mut assembler, &submissions[3]), []);
        assert_eq!(assembler.request_missing_records(&digest), Some(vec![2]));
        assert_eq!(assembler.request_missing_records(&digest), None);
        assert_eq!(offer_record(&mut assembler, &submissions[2]), std::slice::from_ref(&block));
    }

    #[test]
    fn a_block_gets_the_proofs_that_its_leader_names_and_no_payload_of_the_other_kind() {
        let mut fixture = Fixture::new(4);
        let body = Body {
            submissions: fixture.create_submissions(1),
            groups: fixture.create_groups(0, 3),
            ..Body::default()
        };
        let group = RecordGroup { pass: Signature([0; 64]), ..RecordGroup::clone(&body.groups[0]) };
        let submission = Submission { work: Some(INVALID_WORK), ..body.submissions[0] };
        let candidates = [Candidate::new(Arc::new(group)), Candidate::new(submission)];
        let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
        let (compact, mut swapped) =
            (create_compact_block(&executed), create_compact_block(&executed));
        std::mem::swap(&mut swapped.records[0].0, &mut swapped.groups[0].0);
        for (compact, expected) in [(compact, vec![executed.block.clone()]), (swapped, Vec::new())]
        {
            let mut assembler = ProposalAssembler::default();
            assembler.claim_view(1);
            assert_eq!(assembler.insert_proposal(compact.into(), &Mempool::new(4)), None);
            assert_eq!(assembler.offer_candidates(&candidates), expected);
        }
    }

    #[test]
    fn the_cost_of_gossip_does_not_depend_on_the_size_of_an_incomplete_proposal() {
        let measure_offer = |record_count| {
            let (block, mut assembler) = start_assembly(record_count, record_count - 1);
            let meter = Meter::start();
            assert_eq!(assembler.offer_candidates(&[]), []);
            assert_eq!(offer_record(&mut assembler, &block.body.submissions[0]), []);
            meter.get_cost()
        };
        assert_eq!(measure_offer(2), measure_offer(240));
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
        assert_eq!(offer_record(&mut assembler, &block.body.submissions[0]), []);
    }

    #[test]
    fn a_proposal_that_names_a_missing_record_twice_is_dropped() {
        let (block, mut assembler) = start_assembly(1, 0);
        let mut compact = assembler.incomplete.remove(&1).unwrap().compact;
        compact.records.push(compact.records[0]);
        assert_eq!(assembler.insert_proposal(compact, &Mempool::new(4)), None);
        assert_eq!(offer_record(&mut assembler, &block.body.submissions[0]), []);
    }
}
