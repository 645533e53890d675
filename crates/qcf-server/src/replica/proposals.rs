//! Sends a leader's block to the voters, and rebuilds it there from the records that they hold.

use std::{collections::HashMap, sync::Arc};

use qcf_consensus::{Channel, Dissemination, PeerSender, Runtime};
use qcf_protocol::{
    Block, Body, Digest, Header, ServerIndex, Submission, constants::MAX_BLOCK_RECORD_COUNT,
};

use super::{
    Replica,
    dissemination::LOOKAHEAD_VIEW_COUNT,
    mempool::Mempool,
    messages::{CompactBlock, ProposalMessage, Query, encode_message},
};
use crate::ledger::Executed;

impl<E: Runtime> Replica<E> {
    pub(super) fn send_proposal(&mut self, executed: &Executed) {
        let Block { header, body } = &*executed.block;
        let message = match self.tuning.dissemination {
            Dissemination::WholeBlocks => ProposalMessage::Whole(executed.block.clone()),
            Dissemination::Gossip => ProposalMessage::Compact(Box::new(CompactBlock {
                header: header.clone(),
                records: executed
                    .placements
                    .iter()
                    .zip(&body.submissions)
                    .map(|((key, _), submission)| (*key, submission.work))
                    .collect(),
                nonce_roots: body.nonce_roots.clone(),
                change: body.change.clone(),
            })),
        };
        // This server's latest records are in the block, so they must not arrive after it.
        self.next_flush_ms = 0;
        self.flush_pending();
        self.peers.send(Channel::Proposals, &self.epoch.list_peer_keys(), encode_message(&message));
        self.epoch.proposals.insert(header.view, None);
    }

    pub(super) fn handle_proposal_message(
        &mut self,
        sender: ServerIndex,
        message: ProposalMessage,
    ) {
        match message {
            ProposalMessage::Whole(block) if self.expects_proposal(sender, &block.header) => {
                self.epoch.proposals.insert(block.header.view, None);
                self.chain.insert_block(block);
            }
            // A few bytes name a record, so a longer list would rebuild into a block of many
            // megabytes.
            ProposalMessage::Compact(block)
                if block.records.len() <= MAX_BLOCK_RECORD_COUNT
                    && self.expects_proposal(sender, &block.header) =>
            {
                self.epoch.proposals.insert(block.header.view, Some(block));
                self.complete_proposals();
            }
            _ => {}
        }
    }

    /// Rebuilds each compact block whose records have all arrived.
    pub(super) fn complete_proposals(&mut self) {
        for proposal in self.epoch.proposals.values_mut() {
            // The latest records are the ones that may be missing.
            let is_complete = |compact: &mut Box<CompactBlock>| {
                compact.records.iter().rev().all(|(key, _)| self.mempool.get_entry(key).is_some())
            };
            if let Some(block) = proposal
                .take_if(is_complete)
                .and_then(|compact| rebuild_block(&compact, &self.mempool, &HashMap::new()))
            {
                self.chain.insert_block(block);
            }
        }
    }

    /// Returns the query for what this server lacks of the proposed block `digest`.
    pub(super) fn create_proposal_query(&self, digest: Digest) -> Query {
        let Some(compact) = self.find_incomplete_proposal(&digest) else {
            return Query::Blocks { digest, above_height: u64::MAX };
        };
        let missing = (0..)
            .zip(&compact.records)
            .filter(|(_, (key, _))| self.mempool.get_entry(key).is_none());
        Query::Records { digest, indexes: missing.map(|(index, _)| index).collect() }
    }

    /// Rebuilds the proposed block `digest` with the submissions that its leader supplied, by
    /// index.
    pub(super) fn supply_records(&mut self, digest: &Digest, supplied: HashMap<u32, Submission>) {
        if let Some(block) = self
            .find_incomplete_proposal(digest)
            .and_then(|compact| rebuild_block(compact, &self.mempool, &supplied))
        {
            self.epoch.proposals.insert(block.header.view, None);
            self.chain.insert_block(block);
        }
    }

    fn find_incomplete_proposal(&self, digest: &Digest) -> Option<&CompactBlock> {
        self.epoch
            .proposals
            .values()
            .flatten()
            .map(Box::as_ref)
            .find(|compact| compact.header.compute_digest() == *digest)
    }

    /// A proposal that is not kept is fetched if the engine asks about it.
    fn expects_proposal(&self, sender: ServerIndex, header: &Header) -> bool {
        header.epoch == self.network.get_config().epoch
            && header.view.abs_diff(self.epoch.view) <= LOOKAHEAD_VIEW_COUNT
            && !self.epoch.proposals.contains_key(&header.view)
            && !self.chain.is_full()
            && self.engine.as_ref().is_some_and(|engine| engine.get_leader(header.view) == sender)
    }
}

/// The result may differ from what the header commits to, which the chain checks.
fn rebuild_block(
    compact: &CompactBlock,
    mempool: &Mempool,
    supplied: &HashMap<u32, Submission>,
) -> Option<Arc<Block>> {
    let find_submission = |(index, (key, work)): (u32, &(_, _))| {
        let submission =
            supplied.get(&index).or_else(|| Some(&mempool.get_entry(key)?.candidate.submission))?;
        Some(Submission { work: *work, ..*submission })
    };
    let body = Body {
        submissions: (0..).zip(&compact.records).map(find_submission).collect::<Option<_>>()?,
        nonce_roots: compact.nonce_roots.clone(),
        change: compact.change.clone(),
    };
    Some(Arc::new(Block { header: compact.header.clone(), body }))
}
