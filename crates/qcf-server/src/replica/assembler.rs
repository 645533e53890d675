//! Rebuilds each leader's block from the records that this server holds.
//!
//! A compact block copies its records when it arrives, so the mempool may evict them afterwards. A
//! record that arrives later costs one lookup for each incomplete proposal.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use qcf_protocol::{Block, Body, Digest, Submission};

use super::{
    costs,
    mempool::{Candidate, Mempool},
    messages::{CompactBlock, RecordKey},
};
use crate::ledger::Executed;

/// How far from this server's view a proposal is kept, or a leader is looked for.
pub const LOOKAHEAD_VIEW_COUNT: u64 = 8;

#[derive(Default)]
pub struct ProposalAssembler {
    /// The views whose leader has sent a proposal, each with its digest and the records of it that
    /// this server held before it asked for any. Work counts as held only if it was verified.
    views: BTreeMap<u64, (Option<Digest>, RecordCounts)>,
    /// By view.
    incomplete: BTreeMap<u64, Assembly>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordCounts {
    pub record_count: usize,
    /// Those of them that carry work.
    pub paid_record_count: usize,
}

struct Assembly {
    digest: Digest,
    compact: Box<CompactBlock>,
    /// By index in the block.
    submissions: Vec<Option<Submission>>,
    /// The index of each record that has not arrived.
    missing: HashMap<RecordKey, u32>,
    is_requested: bool,
}

impl RecordCounts {
    pub fn count_block(block: &Block) -> Self {
        let mut counts = Self::default();
        block
            .body
            .submissions
            .iter()
            .for_each(|submission| counts.add_record(submission.work.is_some()));
        counts
    }

    fn add_record(&mut self, is_paid: bool) {
        self.record_count += 1;
        self.paid_record_count += usize::from(is_paid);
    }
}

impl ProposalAssembler {
    /// Returns the first view from `engine_view` on whose proposal has not arrived.
    pub fn get_open_view(&self, engine_view: u64) -> u64 {
        engine_view + u64::from(self.views.contains_key(&engine_view))
    }

    /// Returns whether a proposal for `view` would be kept. Any other is fetched if the engine asks
    /// about it.
    pub fn expects_proposal(&self, view: u64, engine_view: u64) -> bool {
        view.abs_diff(engine_view) <= LOOKAHEAD_VIEW_COUNT && !self.views.contains_key(&view)
    }

    /// Records that the leader of `view` has sent its one proposal.
    pub fn claim_view(&mut self, view: u64) {
        self.views.entry(view).or_default();
    }

    /// Returns nothing for a block that this server proposed or fetched, since that shows nothing
    /// about the voters' mempools.
    pub fn get_held_counts(&self, view: u64, digest: &Digest) -> RecordCounts {
        let proposal = self.views.get(&view).filter(|(proposed, _)| *proposed == Some(*digest));
        proposal.map(|(_, held)| *held).unwrap_or_default()
    }

    /// Counts every record of `block` as held, for a network whose leaders send whole blocks.
    pub fn count_whole_block(&mut self, block: &Block) {
        if let Some(held) = self.views.get_mut(&block.header.view) {
            *held = (Some(block.header.compute_digest()), RecordCounts::count_block(block));
        }
    }

    /// Returns the block if `mempool` holds all its records. Like every rebuilt block, it may differ
    /// from what its header commits to, which the chain checks.
    pub fn insert_proposal(
        &mut self,
        compact: Box<CompactBlock>,
        mempool: &Mempool,
    ) -> Option<Arc<Block>> {
        let (view, digest) = (compact.header.view, compact.header.compute_digest());
        let (proposed, held) = self.views.get_mut(&view)?;
        *proposed = Some(digest);
        costs::record_records(compact.records.len());
        let mut missing = HashMap::new();
        let mut submissions = Vec::with_capacity(compact.records.len());
        for (index, &(key, work)) in (0..).zip(&compact.records) {
            let submission = mempool.find_submission(&key).map(|held| Submission { work, ..*held });
            match &submission {
                Some(submission) => {
                    held.add_record(work.is_some() && mempool.is_work_verified(&key, submission))
                }
                // A block that holds a record twice is invalid.
                None if missing.insert(key, index).is_some() => return None,
                None => {}
            }
            submissions.push(submission);
        }
        let assembly = Assembly { digest, compact, submissions, missing, is_requested: false };
        self.incomplete.insert(view, assembly);
        self.take_complete_blocks().pop()
    }

    /// Returns the blocks that `candidates` complete. Their work need not be verified.
    pub fn offer_records(&mut self, candidates: &[Candidate]) -> Vec<Arc<Block>> {
        costs::record_table_accesses(self.incomplete.len() * candidates.len());
        for (view, assembly) in &mut self.incomplete {
            let (_, held) =
                self.views.get_mut(view).expect("an incomplete proposal's view is claimed");
            let is_requested = assembly.is_requested;
            for candidate in candidates {
                if let Some(submission) = assembly.fill_record(candidate).filter(|_| !is_requested)
                {
                    let is_verified =
                        *submission == candidate.submission && candidate.is_verified(0);
                    held.add_record(submission.work.is_some() && is_verified);
                }
            }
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
        let slots = (0..).zip(&assembly.submissions);
        Some(slots.filter(|(_, submission)| submission.is_none()).map(|(index, _)| index).collect())
    }

    pub fn remove_old_views(&mut self, engine_view: u64) {
        let oldest_view = engine_view.saturating_sub(LOOKAHEAD_VIEW_COUNT);
        self.views.retain(|&view, _| view >= oldest_view);
        self.incomplete.retain(|&view, _| view >= oldest_view);
    }

    fn take_complete_blocks(&mut self) -> Vec<Arc<Block>> {
        let complete = self.incomplete.extract_if(.., |_, assembly| assembly.missing.is_empty());
        complete.map(|(_, assembly)| assembly.into_block()).collect()
    }
}

impl Assembly {
    /// Returns the submission as the block holds it, if it was missing.
    fn fill_record(&mut self, candidate: &Candidate) -> Option<&Submission> {
        let index = self.missing.remove(&candidate.get_key())? as usize;
        let (_, work) = self.compact.records[index];
        Some(self.submissions[index].insert(Submission { work, ..candidate.submission }))
    }

    fn into_block(self) -> Arc<Block> {
        let CompactBlock { header, change, nonce_roots, .. } = *self.compact;
        let submissions = self.submissions.into_iter().collect::<Option<_>>();
        let submissions = submissions.expect("no record is missing");
        Arc::new(Block { header, body: Body { submissions, nonce_roots, change } })
    }
}

pub fn create_compact_block(executed: &Executed) -> CompactBlock {
    let Block { header, body } = &*executed.block;
    let records = executed.placements.iter().zip(&body.submissions);
    CompactBlock {
        header: header.clone(),
        change: body.change.clone(),
        records: records.map(|((key, _), submission)| (*key, submission.work)).collect(),
        nonce_roots: body.nonce_roots.clone(),
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::meter::Meter;

    use super::*;
    use crate::replica::testing::{Fixture, TRIVIAL_WORK, verify_submission};

    /// Returns a block of `record_count` records, and an assembler that has received its proposal
    /// while the mempool held the first `held_count`. The mempool is gone afterwards.
    fn start_assembly(record_count: usize, held_count: usize) -> (Arc<Block>, ProposalAssembler) {
        let mut fixture = Fixture::new(4);
        let submissions = fixture.create_submissions(record_count, Some(TRIVIAL_WORK));
        let mut mempool = Mempool::default();
        for submission in &submissions[..held_count] {
            mempool.insert(verify_submission(Submission { work: None, ..*submission }), None, 0);
        }
        let executed = fixture.build_block(fixture.chain.get_committed(), 1, submissions);
        let mut assembler = ProposalAssembler::default();
        assembler.claim_view(1);
        let compact = Box::new(create_compact_block(&executed));
        assert_eq!(assembler.insert_proposal(compact, &mempool), None);
        (executed.block.clone(), assembler)
    }

    fn offer_record(assembler: &mut ProposalAssembler, submission: &Submission) -> Vec<Arc<Block>> {
        assembler.offer_records(&[Candidate::new(submission.clone())])
    }

    #[test]
    fn a_block_is_rebuilt_from_evicted_late_and_fetched_records_and_the_last_do_not_count_as_held()
    {
        let (block, mut assembler) = start_assembly(4, 2);
        let (digest, submissions) = (block.header.compute_digest(), &block.body.submissions);
        assert_eq!(offer_record(&mut assembler, &submissions[3]), []);
        assert_eq!(assembler.request_missing_records(&digest), Some(vec![2]));
        assert_eq!(assembler.request_missing_records(&digest), None);
        assert_eq!(offer_record(&mut assembler, &submissions[2]), std::slice::from_ref(&block));
        assert_eq!(
            assembler.get_held_counts(1, &digest),
            RecordCounts { record_count: 3, paid_record_count: 0 }
        );
    }

    #[test]
    fn only_verified_work_of_the_proposed_block_counts_as_held() {
        let (block, mut assembler) = start_assembly(3, 1);
        offer_record(&mut assembler, &block.body.submissions[1]);
        assembler.offer_records(&[verify_submission(block.body.submissions[2].clone())]);
        let held = assembler.get_held_counts(1, &block.header.compute_digest());
        assert_eq!(held, RecordCounts { record_count: 3, paid_record_count: 1 });
        assert_eq!(assembler.get_held_counts(1, &block.header.parent), RecordCounts::default());
    }

    #[test]
    fn the_cost_of_gossip_does_not_depend_on_the_size_of_an_incomplete_proposal() {
        let measure_offer = |record_count| {
            let (block, mut assembler) = start_assembly(record_count, record_count - 1);
            let meter = Meter::start();
            assert_eq!(assembler.offer_records(&[]), []);
            assert_eq!(offer_record(&mut assembler, &block.body.submissions[0]), []);
            meter.get_cost()
        };
        assert_eq!(measure_offer(2), measure_offer(1000));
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
        assert_eq!(assembler.insert_proposal(compact, &Mempool::default()), None);
        assert_eq!(offer_record(&mut assembler, &block.body.submissions[0]), []);
    }
}
