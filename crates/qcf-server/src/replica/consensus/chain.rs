//! The committed state and the tree of blocks that may extend it.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use qcf_protocol::{Block, Digest, Network, error::Field};

use crate::ledger::{
    Executed, IndexUpdate, Invalid, Ledger, RecordIndex, RecordKey, execute_block,
};
use crate::replica::peers::costs;

/// How many committed blocks stay in memory for peers that lag: about 15 s of them.
pub const RETAINED_BLOCK_COUNT: u64 = 96;
/// Past this many blocks, or uncommitted records (70 MB), a proposal is stored only once the engine
/// needs it.
const MAX_BLOCK_COUNT: usize = 512;
const MAX_RECORD_COUNT: usize = 200_000;

pub struct Chain {
    committed: Arc<Ledger>,
    index: RecordIndex,
    /// Each body matches its header, but a block may be invalid.
    blocks: HashMap<Digest, Arc<Block>>,
    /// Valid on their parents, except that their work is not verified here. The `Voter` verifies
    /// it, and every other block that is executed was notarized, so f + 1 honest voters did.
    executed: HashMap<Digest, Arc<Executed>>,
    /// The blocks that are synced in the block log.
    saved: HashSet<Digest>,
}

pub enum ChainError {
    /// This block, the requested one or an ancestor, has not arrived.
    Missing(Digest),
    Invalid(Invalid),
}

/// The executed blocks after the committed one, oldest first, up to some block.
pub struct Branch {
    pub blocks: Vec<Arc<Executed>>,
    /// The state after the last of `blocks`, or the committed state if there is none.
    pub ledger: Arc<Ledger>,
}

impl Chain {
    pub fn new(committed: Arc<Ledger>, index: RecordIndex) -> Self {
        Self {
            committed,
            index,
            blocks: HashMap::new(),
            executed: HashMap::new(),
            saved: HashSet::new(),
        }
    }

    pub fn get_committed(&self) -> &Arc<Ledger> {
        &self.committed
    }

    /// Returns the latest uncommitted block that is here with all its ancestors.
    pub fn get_last_executed_block(&self) -> Option<Digest> {
        let blocks = self.executed.iter().map(|(digest, it)| (it.block.header.view, *digest));
        blocks.max().map(|(_, digest)| digest)
    }

    pub fn get_index(&self) -> &RecordIndex {
        &self.index
    }

    /// Returns what the commits since the last call have changed in the index.
    pub fn take_index_update(&mut self) -> IndexUpdate {
        self.index.take_update()
    }

    pub fn get_block(&self, digest: &Digest) -> Option<&Arc<Block>> {
        self.blocks.get(digest)
    }

    pub fn is_full(&self) -> bool {
        let uncommitted =
            self.blocks.values().filter(|block| block.header.height > self.committed.height);
        self.blocks.len() >= MAX_BLOCK_COUNT
            || uncommitted.map(|block| block.body.count_records()).sum::<usize>()
                >= MAX_RECORD_COUNT
    }

    /// Stores `block` and returns its digest, unless its body differs from the one that its header
    /// names.
    pub fn insert_block(&mut self, block: Arc<Block>) -> Option<Digest> {
        let digest = (block.body.compute_digest() == block.header.body_digest)
            .then(|| block.header.compute_digest())?;
        self.blocks.insert(digest, block);
        Some(digest)
    }

    /// Stores `blocks`, which a peer claims to be the block `digest` and its ancestors, newest
    /// first. A faulty leader chooses `digest`, and so every ancestor. A block stays until its view
    /// is committed, so this stops at the first that is not of `epoch` and in an earlier one of
    /// `views`. Returns `false` if a block differs from the one that its digest names.
    #[must_use]
    pub fn insert_ancestry(
        &mut self,
        mut digest: Digest,
        blocks: Vec<Arc<Block>>,
        epoch: u64,
        mut views: Range<u64>,
    ) -> bool {
        for block in blocks {
            let header = &block.header;
            if header.compute_digest() != digest {
                return false;
            }
            if header.epoch != epoch || !views.contains(&header.view) {
                break;
            }
            let is_known = self.blocks.contains_key(&digest);
            (digest, views.end) = (header.parent, header.view);
            if !is_known && self.insert_block(block).is_none() {
                return false;
            }
        }
        true
    }

    pub fn insert_executed(&mut self, executed: Arc<Executed>) {
        self.blocks.insert(executed.ledger.digest, executed.block.clone());
        self.executed.insert(executed.ledger.digest, executed);
    }

    pub fn mark_saved(&mut self, digest: Digest) {
        self.saved.insert(digest);
    }

    pub fn is_saved(&self, digest: &Digest) -> bool {
        self.saved.contains(digest)
    }

    /// Returns the uncommitted blocks that end at `digest`, oldest first, without executing them.
    pub fn list_ancestry(
        &self,
        mut digest: Digest,
    ) -> Result<Vec<(Digest, Arc<Block>)>, ChainError> {
        let mut ancestry = Vec::new();
        while digest != self.committed.digest {
            let block = self.blocks.get(&digest).ok_or(ChainError::Missing(digest))?;
            if block.header.height <= self.committed.height {
                return Err(ChainError::Invalid(Invalid::NotIncreasing {
                    field: Field::Height,
                    value: block.header.height,
                    previous: self.committed.height,
                }));
            }
            ancestry.push((digest, block.clone()));
            digest = block.header.parent;
        }
        ancestry.reverse();
        Ok(ancestry)
    }

    /// Returns the block `digest` or its newest uncommitted ancestor that has not arrived.
    pub fn find_missing_block(&self, digest: Digest) -> Option<Digest> {
        match self.list_ancestry(digest) {
            Err(ChainError::Missing(missing)) => Some(missing),
            _ => None,
        }
    }

    /// Executes every block up to `digest` that has not been executed.
    pub fn execute_branch(
        &mut self,
        network: &Network,
        digest: Digest,
    ) -> Result<Branch, ChainError> {
        let mut branch = Branch { blocks: Vec::new(), ledger: self.committed.clone() };
        for (digest, block) in self.list_ancestry(digest)? {
            if !self.executed.contains_key(&digest) {
                let find_position =
                    |key: &RecordKey, expiry_s| self.find_position(&branch, key, expiry_s);
                costs::record_records(block.body.count_records());
                let executed = execute_block(network, &branch.ledger, &block, find_position);
                self.executed.insert(digest, Arc::new(executed.map_err(ChainError::Invalid)?));
            }
            branch.ledger = self.executed[&digest].ledger.clone();
            branch.blocks.push(self.executed[&digest].clone());
        }
        Ok(branch)
    }

    /// Returns whether `branch` or the committed chain holds the unexpired record with `key`.
    pub fn is_included(&self, branch: &Branch, key: &RecordKey, expiry_s: u32) -> bool {
        self.find_position(branch, key, expiry_s).is_some()
    }

    /// Returns the position of that record.
    pub fn find_position(&self, branch: &Branch, key: &RecordKey, expiry_s: u32) -> Option<u64> {
        let uncommitted = branch.blocks.iter().find_map(|block| block.keys.get(&(*key, expiry_s)));
        uncommitted.copied().or_else(|| self.index.get_position(key, expiry_s))
    }

    pub fn commit_branch(&mut self, branch: &Branch) {
        let mut parent = self.committed.digest;
        for executed in &branch.blocks {
            assert_eq!(executed.block.header.parent, parent, "the branch forks from the chain");
            parent = executed.ledger.digest;
            for append in executed.list_appends() {
                if let Some((key, expiry_s)) = append.key {
                    self.index.insert(key, expiry_s, append.position);
                }
            }
        }
        self.set_committed(branch.ledger.clone());
    }

    /// Moves to a transferred state, whose new records `index` lists.
    pub fn commit_transfer(&mut self, ledger: Arc<Ledger>, index: RecordIndex) {
        self.index.merge(index);
        self.set_committed(ledger);
    }

    fn set_committed(&mut self, ledger: Arc<Ledger>) {
        let (old_height, new_height) = (self.committed.height, ledger.height);
        assert!(new_height > old_height, "the height went from {old_height} to {new_height}");
        let get_parent = |digest: &Digest| Some(self.blocks.get(digest)?.header.parent);
        let ancestors = std::iter::successors(Some(ledger.digest), get_parent);
        let retained: HashSet<_> = ancestors.take(RETAINED_BLOCK_COUNT as usize).collect();
        self.blocks.retain(|digest, block| {
            (block.header.epoch, block.header.view) > (ledger.epoch, ledger.view)
                || retained.contains(digest)
        });
        self.executed.retain(|digest, executed| {
            executed.ledger.height > ledger.height && self.blocks.contains_key(digest)
        });
        self.saved.retain(|digest| self.blocks.contains_key(digest));
        self.index.remove_expired(ledger.expiry_cutoff_ms);
        self.committed = ledger;
    }
}

impl Branch {
    /// Returns whether the last block holds a change. Such a block is proposed again until it is
    /// final, so that every server starts the next epoch from the same block.
    pub fn ends_epoch(&self) -> bool {
        self.blocks.last().is_some_and(|executed| executed.next_config.is_some())
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::hash::hash_parts;
    use qcf_protocol::{Body, Header};

    use super::*;
    use crate::replica::testing::Fixture;

    #[test]
    fn a_commit_keeps_the_recent_committed_blocks_and_drops_their_twins() {
        let mut fixture = Fixture::new(4);
        let blocks = fixture.build_branch(RETAINED_BLOCK_COUNT as usize + 1);
        let last = blocks.last().unwrap();
        let header = Header { time_ms: 0, ..last.block.header.clone() };
        let twin =
            fixture.chain.insert_block(Arc::new(Block { header, body: last.block.body.clone() }));
        blocks.iter().for_each(|executed| fixture.chain.insert_executed(executed.clone()));
        fixture
            .chain
            .commit_branch(&Branch { blocks: blocks.clone(), ledger: last.ledger.clone() });
        let digests =
            [blocks[0].ledger.digest, blocks[1].ledger.digest, last.ledger.digest, twin.unwrap()];
        assert_eq!(
            digests.map(|digest| fixture.chain.get_block(&digest).is_some()),
            [false, true, true, false]
        );
    }

    #[test]
    fn an_ancestry_is_kept_within_its_views_and_a_substituted_block_is_reported() {
        let mut fixture = Fixture::new(4);
        let blocks: Vec<_> =
            fixture.build_branch(3).iter().rev().map(|executed| executed.block.clone()).collect();
        let digest = blocks[0].header.compute_digest();
        let mut altered = Block::clone(&blocks[0]);
        altered.body.nonce_roots.push(digest);
        assert!(!fixture.chain.insert_ancestry(digest, vec![Arc::new(altered)], 0, 1..9));
        assert!(!fixture.chain.insert_ancestry(digest, blocks[1..].to_vec(), 0, 1..9));
        assert!(fixture.chain.insert_ancestry(digest, blocks.clone(), 1, 1..9));
        assert!(fixture.chain.blocks.is_empty());
        assert!(fixture.chain.insert_ancestry(digest, blocks, 0, 2..9));
        assert_eq!(fixture.chain.blocks.len(), 2);
    }

    #[test]
    fn the_chain_is_full_at_its_block_limit_or_with_too_many_uncommitted_records() {
        let mut fixture = Fixture::new(4);
        let template = fixture.build_branch(1).remove(0).block.header.clone();
        let submission = fixture.create_submissions(1).remove(0);
        let insert_block = |chain: &mut Chain, index: usize, height, record_count| {
            let body =
                Body { submissions: vec![submission.clone(); record_count], ..Body::default() };
            let block = Block { header: Header { height, ..template.clone() }, body };
            chain.blocks.insert(hash_parts(&[&index.to_le_bytes()]), Arc::new(block));
            chain.is_full()
        };
        let chain = &mut fixture.chain;
        // A block at the committed height counts as a block, and its records do not count.
        assert!(!insert_block(chain, 0, 0, 1));
        assert!(!insert_block(chain, 1, 1, MAX_RECORD_COUNT - 1));
        assert!(insert_block(chain, 2, 1, 1));
        chain.blocks.clear();
        let full_index = (0..).find(|&index| insert_block(chain, index, 1, 0));
        assert_eq!(full_index, Some(MAX_BLOCK_COUNT - 1));
    }

    #[test]
    fn a_commit_indexes_its_records_and_keeps_the_state_of_later_views_only() {
        let mut fixture = Fixture::new(4);
        let submissions = fixture.create_submissions(1);
        let expiry_s = submissions[0].record.get_expiry_s();
        let genesis = fixture.chain.get_committed().clone();
        let abandoned = fixture.build_block(&genesis, 1, Vec::new());
        let abandoned_child = fixture.build_block(&abandoned.ledger, 2, Vec::new());
        let committed = fixture.build_block(&genesis, 3, submissions);
        let child = fixture.build_block(&committed.ledger, 4, Vec::new());
        let (chain, blocks) =
            (&mut fixture.chain, [&abandoned, &abandoned_child, &committed, &child]);
        blocks.into_iter().for_each(|executed| chain.insert_executed(executed.clone()));
        let digests = blocks.map(|executed| executed.ledger.digest);
        digests[..3].iter().for_each(|&digest| chain.mark_saved(digest));

        let ledger = committed.ledger.clone();
        chain.commit_branch(&Branch { blocks: vec![committed.clone()], ledger });
        assert_eq!(digests.map(|digest| chain.is_saved(&digest)), [false, false, true, false]);
        assert_eq!(chain.executed.keys().collect::<Vec<_>>(), [&digests[3]]);
        assert_eq!(chain.get_index().get_position(&committed.payload_keys[0], expiry_s), Some(0));
    }

    #[test]
    fn the_records_of_a_transferred_state_count_as_included() {
        let mut fixture = Fixture::new(4);
        let ledger = fixture.build_branch(1).remove(0).ledger.clone();
        let mut index = RecordIndex::default();
        index.insert([1; 16], u32::MAX, 0);
        fixture.chain.commit_transfer(ledger.clone(), index);
        assert_eq!(fixture.chain.get_committed().digest, ledger.digest);
        assert!(fixture.chain.is_included(
            &Branch { blocks: Vec::new(), ledger },
            &[1; 16],
            u32::MAX
        ));
    }
}
