//! Fetches the blocks that the engine names and this server lacks.

use std::{collections::BTreeMap, sync::Arc};

use qcf_consensus::{PeerKey, Runtime};
use qcf_protocol::{Block, Digest};
use rand::seq::IndexedRandom;

use super::{Replica, chain::ChainError, dissemination::LOOKAHEAD_VIEW_COUNT, messages::Query};

/// The random peers asked at once after the first query has failed. A third of them may be faulty.
const RETRY_PEER_COUNT: usize = 3;

// The following times are in round trips.
/// A block often arrives just after the vote that names it, so it is fetched only after this long.
const FETCH_DELAY: f64 = 0.15;
const RETRY_INTERVAL: f64 = 2.0;

#[derive(Default)]
pub struct BlockFetches(BTreeMap<Digest, Fetch>);

#[derive(Default)]
struct Fetch {
    /// The peers that have the block unless they lie, each with whether it was asked.
    holders: Vec<(PeerKey, bool)>,
    is_retry: bool,
    due_ms: u64,
    /// When the block was last found missing.
    needed_ms: u64,
}

impl<E: Runtime> Replica<E> {
    /// Notes that the block `digest` is needed. Each of `holders` is asked once, without waiting
    /// for earlier queries. Random peers are asked otherwise.
    pub(super) fn fetch_block(&mut self, digest: Digest, holders: &[PeerKey]) {
        let due_ms = self.add_round_trips(FETCH_DELAY);
        let fetch =
            self.block_fetches.0.entry(digest).or_insert(Fetch { due_ms, ..Fetch::default() });
        fetch.needed_ms = self.now_ms;
        for &holder in holders {
            if fetch.holders.iter().all(|&(known, _)| known != holder) {
                fetch.holders.push((holder, false));
                fetch.due_ms = fetch.due_ms.min(due_ms);
            }
        }
    }

    /// Fetches below the latest finalization, whose ancestors include every other finalized block.
    pub(super) fn fetch_last_finalized_block(&mut self) {
        let epoch = self.network.get_config().epoch;
        if let Some((_, (digest, _))) = self.finalizations.range(..=(epoch, u64::MAX)).next_back()
            && let Err(ChainError::Missing(missing)) = self.chain.list_ancestry(*digest)
        {
            self.fetch_block(missing, &[]);
        }
    }

    /// Sends the block queries that are due. Returns when the next one is.
    pub(super) fn send_block_queries(&mut self) -> Option<u64> {
        let oldest_ms = self.subtract_round_trips(RETRY_INTERVAL);
        self.block_fetches.0.retain(|digest, fetch| {
            fetch.needed_ms >= oldest_ms && self.chain.get_block(digest).is_none()
        });
        if self.recovery.is_transferring() {
            return None;
        }
        let mut fetches = std::mem::take(&mut self.block_fetches.0);
        for (&digest, fetch) in &mut fetches {
            if fetch.due_ms <= self.now_ms {
                self.send_block_query(digest, fetch);
            }
        }
        self.block_fetches.0 = fetches;
        self.block_fetches.0.values().map(|fetch| fetch.due_ms).min()
    }

    /// A faulty leader chooses `digest`, and so every ancestor. The chain keeps a block until its
    /// view is committed, so it takes one at most for each view that has begun.
    pub(super) fn insert_ancestry(&mut self, mut digest: Digest, blocks: Vec<Arc<Block>>) {
        let epoch = self.network.get_config().epoch;
        let finalized = self.finalizations.range(..=(epoch, u64::MAX)).next_back();
        let last_view = finalized.map_or(0, |(&(_, view), _)| view).max(self.epoch.view);
        let mut views = self.get_committed_view() + 1..last_view + LOOKAHEAD_VIEW_COUNT;
        for block in blocks {
            let header = &block.header;
            if header.epoch != epoch
                || !views.contains(&header.view)
                || header.compute_digest() != digest
            {
                break;
            }
            (digest, views.end) = (header.parent, header.view);
            if self.chain.insert_block(block).is_none() {
                break;
            }
        }
    }

    fn send_block_query(&mut self, digest: Digest, fetch: &mut Fetch) {
        let mut peers = Vec::new();
        for (holder, is_asked) in &mut fetch.holders {
            peers.extend((!std::mem::replace(is_asked, true)).then_some(*holder));
        }
        let query = if peers.is_empty() {
            let peer_count = if fetch.is_retry { RETRY_PEER_COUNT } else { 1 };
            peers.extend(self.list_live_peers().sample(&mut self.context, peer_count));
            Query::Blocks { digest, above_height: self.chain.get_committed().height }
        } else {
            // This block is all that a server lacks, unless it is behind as well.
            self.create_proposal_query(digest)
        };
        (fetch.due_ms, fetch.is_retry) = (self.add_round_trips(RETRY_INTERVAL), true);
        for peer in peers {
            self.status.block_fetches_total += 1;
            self.send_query(peer, query.clone());
        }
    }
}
