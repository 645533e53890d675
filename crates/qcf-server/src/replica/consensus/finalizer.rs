//! Holds the verified finalizations, and commits their blocks to the chain in order.

use std::collections::BTreeMap;

use anyhow::bail;
use qcf_protocol::{Certificate, Checkpoint, Digest};

use super::chain::{Branch, Chain, ChainError};
use crate::replica::{
    membership::epoch::Epoch,
    time::{RoundTrips, Time},
};

/// Without a commit for this long, the network or this server is stalled.
pub const STALL_DURATION: RoundTrips = RoundTrips(10.0);
/// The finalizations that wait for their blocks. A later one commits what an earlier one would
/// have.
const MAX_FINALIZATION_COUNT: usize = 256;

pub struct Finalizer {
    /// The checkpoint of the committed state.
    checkpoint: Option<Checkpoint>,
    /// The highest checkpoint that was added, committed or not.
    latest_checkpoint: Option<Checkpoint>,
    /// The highest (epoch, view) of an added finalization that this server has signed.
    signed_round: (u64, u64),
    /// When `checkpoint` was committed, or the server started.
    commit_ms: u64,
    /// The finalizations that are not committed, by (epoch, view).
    finalizations: BTreeMap<(u64, u64), (Digest, Certificate)>,
}

pub enum FinalizerAction {
    /// Finalized blocks, or ancestors of them, that have not arrived.
    Fetch(Vec<Digest>),
    /// The chain has committed the branch, which is not empty and ends at the checkpoint.
    Committed(Branch, Box<Checkpoint>),
}

impl Finalizer {
    pub fn new(time: &Time) -> Self {
        Self {
            checkpoint: None,
            latest_checkpoint: None,
            signed_round: (0, 0),
            commit_ms: time.now_ms,
            finalizations: BTreeMap::new(),
        }
    }

    pub fn get_checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }

    /// Returns the highest verified checkpoint, which may be uncommitted. A faulty server can show a
    /// checkpoint to this one alone, and then only this one can tell the holders of its blocks.
    pub fn get_latest_checkpoint(&self) -> Option<&Checkpoint> {
        self.latest_checkpoint.iter().chain(&self.checkpoint).max_by_key(|it| it.header.height)
    }

    /// Returns the certificate of the committed state, unless that is of an earlier epoch.
    pub fn get_certificate(&self, epoch: &Epoch) -> Option<&Certificate> {
        let checkpoint = self.checkpoint.as_ref()?;
        (checkpoint.header.epoch == epoch.number).then_some(&checkpoint.certificate)
    }

    /// Returns the view of [`Self::get_certificate`], or 0.
    pub fn get_committed_view(&self, epoch: &Epoch) -> u64 {
        self.get_certificate(epoch).map_or(0, |certificate| certificate.view)
    }

    /// Returns the highest view of `epoch` that is known to be final, or 0.
    pub fn get_finalized_view(&self, epoch: &Epoch) -> u64 {
        let last = self.finalizations.range(..=(epoch.number, u64::MAX)).next_back();
        last.map_or(0, |(&(_, view), _)| view).max(self.get_committed_view(epoch))
    }

    /// Returns the highest view of `epoch` whose finalization is known to hold this server's vote, or 0.
    pub fn get_signed_view(&self, epoch: &Epoch) -> u64 {
        let committed = self.get_certificate(epoch).filter(|it| has_signed(epoch, it));
        let added_view = if self.signed_round.0 == epoch.number { self.signed_round.1 } else { 0 };
        committed.map_or(0, |certificate| certificate.view).max(added_view)
    }

    pub fn has_uncommitted_finalization(&self) -> bool {
        !self.finalizations.is_empty()
    }

    pub fn is_stalled(&self, time: &Time) -> bool {
        self.commit_ms < time.subtract(STALL_DURATION)
    }

    pub fn enter_epoch(&mut self, epoch: &Epoch) {
        self.finalizations.retain(|&(number, _), _| number >= epoch.number);
    }

    /// `certificate` is verified, and finalizes `block` in the epoch `block_epoch`.
    pub fn add_finalization(
        &mut self,
        epoch: &Epoch,
        block_epoch: u64,
        block: Digest,
        certificate: Certificate,
    ) {
        let key = (block_epoch, certificate.view);
        if block_epoch == epoch.number && has_signed(epoch, &certificate) {
            self.signed_round = self.signed_round.max(key);
        }
        if key > (epoch.number, self.get_committed_view(epoch)) {
            self.finalizations.insert(key, (block, certificate));
        }
        if self.finalizations.len() > MAX_FINALIZATION_COUNT {
            self.finalizations.pop_first();
        }
    }

    /// `checkpoint` is verified.
    pub fn add_checkpoint(&mut self, epoch: &Epoch, checkpoint: Checkpoint) {
        if self.get_latest_checkpoint().is_none_or(|it| it.header.height < checkpoint.header.height)
        {
            self.latest_checkpoint = Some(checkpoint.clone());
        }
        let Checkpoint { header, certificate } = checkpoint;
        self.add_finalization(epoch, header.epoch, header.compute_digest(), certificate);
    }

    /// Records that the chain is at `checkpoint`, as after a start or a state transfer.
    pub fn set_checkpoint(&mut self, checkpoint: Checkpoint, chain: &Chain, time: &Time) {
        let (height, committed) = (checkpoint.header.height, chain.get_committed());
        assert_eq!(
            checkpoint.header.compute_digest(),
            committed.digest,
            "the checkpoint at height {height} is not that of the committed state"
        );
        self.checkpoint = Some(checkpoint);
        self.commit_ms = time.now_ms;
    }

    /// Commits the earliest finalized block, if it is here with all its ancestors. Fails if it is
    /// invalid, which takes more than f faulty servers or a damaged state.
    pub fn commit_next_branch(
        &mut self,
        epoch: &Epoch,
        chain: &mut Chain,
        time: &Time,
    ) -> anyhow::Result<Option<FinalizerAction>> {
        let committed_view = self.get_committed_view(epoch);
        while let Some(first) =
            self.finalizations.first_entry().filter(|first| first.key().0 == epoch.number)
        {
            let (view, digest) = (first.key().1, first.get().0);
            if view <= committed_view || digest == chain.get_committed().digest {
                first.remove();
                continue;
            }
            let branch = match chain.execute_branch(&epoch.network, digest) {
                Ok(branch) => branch,
                Err(ChainError::Missing(missing)) => {
                    let digests = [Some(missing), self.find_last_missing_block(epoch, chain)];
                    return Ok(Some(FinalizerAction::Fetch(
                        digests.into_iter().flatten().collect(),
                    )));
                }
                Err(ChainError::Invalid(error)) => {
                    bail!("the block finalized in view {view} is invalid here: {error}")
                }
            };
            let header =
                branch.blocks.last().expect("the block is uncommitted").block.header.clone();
            let checkpoint = Checkpoint { header, certificate: first.remove().1 };
            chain.commit_branch(&branch);
            self.set_checkpoint(checkpoint.clone(), chain, time);
            return Ok(Some(FinalizerAction::Committed(branch, Box::new(checkpoint))));
        }
        Ok(None)
    }

    /// Looks below the latest finalization, whose ancestors include every other finalized block.
    fn find_last_missing_block(&self, epoch: &Epoch, chain: &Chain) -> Option<Digest> {
        let (_, (digest, _)) = self.finalizations.range(..=(epoch.number, u64::MAX)).next_back()?;
        chain.find_missing_block(*digest)
    }
}

fn has_signed(epoch: &Epoch, certificate: &Certificate) -> bool {
    epoch.index.is_some_and(|index| certificate.signers.contains(index))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qcf_protocol::{Block, Header};

    use super::*;
    use crate::replica::testing::Fixture;

    fn add_finalization(finalizer: &mut Finalizer, fixture: &Fixture, header: &Header) {
        finalizer.add_checkpoint(&fixture.epoch, fixture.test.certify(header.clone()));
    }

    fn commit_next_branch(
        finalizer: &mut Finalizer,
        fixture: &mut Fixture,
    ) -> anyhow::Result<Option<FinalizerAction>> {
        finalizer.commit_next_branch(&fixture.epoch, &mut fixture.chain, &fixture.time)
    }

    #[test]
    fn finalized_blocks_are_fetched_and_then_committed_in_order_with_their_ancestors() {
        let mut fixture = Fixture::new(4);
        let (mut finalizer, blocks) = (Finalizer::new(&fixture.time), fixture.build_branch(3));
        add_finalization(&mut finalizer, &fixture, &blocks[2].block.header);
        add_finalization(&mut finalizer, &fixture, &blocks[1].block.header);
        fixture.chain.insert_block(blocks[1].block.clone());
        let Ok(Some(FinalizerAction::Fetch(digests))) =
            commit_next_branch(&mut finalizer, &mut fixture)
        else {
            panic!("no block was fetched");
        };
        assert_eq!(digests, [blocks[0].ledger.digest, blocks[2].ledger.digest]);
        fixture.advance_time(1001);
        assert!(finalizer.is_stalled(&fixture.time));

        fixture.chain.insert_block(blocks[0].block.clone());
        fixture.chain.insert_block(blocks[2].block.clone());
        let mut commits = Vec::new();
        while let Some(FinalizerAction::Committed(branch, checkpoint)) =
            commit_next_branch(&mut finalizer, &mut fixture).unwrap()
        {
            commits.push((branch.blocks.len(), checkpoint.header.height));
        }
        assert_eq!(commits, [(2, 2), (1, 3)]);
        assert!(!finalizer.is_stalled(&fixture.time));
        add_finalization(&mut finalizer, &fixture, &blocks[0].block.header);
        assert!(!finalizer.has_uncommitted_finalization());
    }

    #[test]
    fn a_finalized_block_that_is_invalid_here_is_an_error() {
        let mut fixture = Fixture::new(4);
        let mut block = Block::clone(&fixture.build_branch(1)[0].block);
        block.header.control_digest = Digest([1; 32]);
        let mut finalizer = Finalizer::new(&fixture.time);
        add_finalization(&mut finalizer, &fixture, &block.header);
        fixture.chain.insert_block(Arc::new(block));
        assert!(commit_next_branch(&mut finalizer, &mut fixture).is_err());
        assert_eq!(fixture.chain.get_committed().height, 0);
    }
}
