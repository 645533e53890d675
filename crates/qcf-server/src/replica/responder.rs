//! Answers the queries of peers that catch up, within a share of bytes for each.

use std::sync::Arc;

use futures::FutureExt;
use qcf_consensus::{MAX_PEER_MESSAGE_SIZE, PeerKey, Runtime};
use qcf_protocol::{Block, Digest, Head, PageRequest, Submission, constants::RECORD_SIZE};

use super::{
    Completion, Replica,
    disk::{read_page, run_blocking},
    messages::{Answer, PeerStatus, Query},
    transfer::{MAX_BATCH_PAGE_COUNT, MAX_BATCH_RECORD_COUNT},
};
use crate::ledger::Summary;

/// The disk reads of one page cost about as much as sending this many bytes.
const PAGE_OVERHEAD_SIZE: usize = 2 * 1024;

impl<E: Runtime> Replica<E> {
    pub(super) fn answer_query(&mut self, peer: PeerKey, id: u64, query: Query) {
        let answer = match query {
            Query::Status { epoch } => self
                .charge_peer(peer, 0)
                .then(|| Answer::Status(Box::new(self.create_status(peer, epoch)))),
            Query::Blocks { digest, above_height } => {
                let blocks = self.list_blocks(peer, digest, above_height);
                (!blocks.is_empty()).then_some(Answer::Blocks(blocks))
            }
            Query::Summary => self.create_summary(peer).map(Answer::Summary),
            Query::Pages(requests) if self.admits_pages_query(peer, &requests) => {
                return self.answer_pages_query(peer, id, requests);
            }
            Query::Pages(_) => None,
            Query::Records { digest, indexes } => {
                self.list_records(peer, &digest, &indexes).map(Answer::Records)
            }
        };
        self.peers.send_answer(peer, id, answer);
    }

    fn create_status(&self, peer: PeerKey, peer_epoch: u64) -> PeerStatus {
        let held_votes = self
            .engine
            .as_ref()
            .zip(self.epoch.indexes.get(&peer))
            .map(|(engine, &index)| engine.list_held_votes(index));
        PeerStatus {
            epoch: self.network.get_config().epoch,
            checkpoint: self.checkpoint.clone(),
            link: self.network.get_link(peer_epoch.saturating_add(1)),
            held_votes: held_votes.unwrap_or_default(),
        }
    }

    /// Returns the block `digest` and its ancestors above `above_height`, as many as `peer` may be
    /// sent.
    fn list_blocks(
        &mut self,
        peer: PeerKey,
        mut digest: Digest,
        above_height: u64,
    ) -> Vec<Arc<Block>> {
        let (mut blocks, mut total_size) = (Vec::new(), 0);
        while let Some(block) = self
            .chain
            .get_block(&digest)
            .filter(|block| blocks.is_empty() || block.header.height > above_height)
            .cloned()
        {
            let size = borsh::object_length(&block).unwrap_or(usize::MAX);
            if size > MAX_PEER_MESSAGE_SIZE - 1024 - total_size || !self.charge_peer(peer, size) {
                break;
            }
            (digest, total_size) = (block.header.parent, total_size + size);
            blocks.push(block);
        }
        blocks
    }

    fn list_records(
        &mut self,
        peer: PeerKey,
        digest: &Digest,
        indexes: &[u32],
    ) -> Option<Vec<Submission>> {
        let block = self.chain.get_block(digest)?.clone();
        let submissions = &block.body.submissions;
        if indexes.len() > submissions.len() || !self.charge_peer(peer, indexes.len() * RECORD_SIZE)
        {
            return None;
        }
        indexes.iter().map(|&index| submissions.get(index as usize).cloned()).collect()
    }

    fn create_summary(&mut self, peer: PeerKey) -> Option<Box<Summary>> {
        let tip = self.handle.get_tip()?;
        let is_admitted = self.charge_peer(peer, tip.ledger.count_logs() * size_of::<Head>());
        is_admitted.then(|| Box::new(tip.create_summary()))
    }

    fn admits_pages_query(&mut self, peer: PeerKey, requests: &[PageRequest]) -> bool {
        if requests.len() > MAX_BATCH_PAGE_COUNT || !requests.iter().all(PageRequest::is_valid) {
            return false;
        }
        let record_count: u64 = requests.iter().map(|request| request.end - request.start).sum();
        let size = record_count as usize * RECORD_SIZE + requests.len() * PAGE_OVERHEAD_SIZE;
        record_count <= MAX_BATCH_RECORD_COUNT && self.charge_peer(peer, size)
    }

    fn answer_pages_query(&mut self, peer: PeerKey, id: u64, requests: Vec<PageRequest>) {
        let (store, peers) = (self.disk.store.clone(), self.peers.clone());
        let answer = move || {
            let pages = requests.iter().map(|request| read_page(&store, request));
            let answer = pages.collect::<Result<Option<_>, _>>()?.map(Answer::Pages);
            peers.send_answer(peer, id, answer);
            Ok(Completion::Nothing)
        };
        self.tasks.push(run_blocking(&self.context, answer).boxed());
    }

    fn charge_peer(&mut self, peer: PeerKey, size: usize) -> bool {
        self.quotas.admit_answer(peer, size, self.epoch.peers.len(), self.now_ms)
    }
}
