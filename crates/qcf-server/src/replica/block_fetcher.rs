//! Decides which peers are asked, and when, for the blocks that this server lacks.

use std::collections::BTreeMap;

use qcf_consensus::PeerKey;
use qcf_protocol::Digest;
use rand::{Rng, seq::IndexedRandom};

use super::{
    assembler::ProposalAssembler,
    chain::Chain,
    messages::Query,
    time::{RoundTrips, Time},
};

/// The random peers asked at once after the first query has failed. A third of them may be faulty.
const RETRY_PEER_COUNT: usize = 3;
/// A block often arrives just after the vote that names it, so it is fetched only after this long.
const FETCH_DELAY: RoundTrips = RoundTrips(0.15);
/// While a proposer may still supply the missing records, nobody is asked for the whole block.
const RECORDS_TIMEOUT: RoundTrips = RoundTrips(1.25);
const RETRY_INTERVAL: RoundTrips = RoundTrips(2.0);

#[derive(Default)]
pub struct BlockFetcher {
    fetches: BTreeMap<Digest, Fetch>,
}

/// Who has a block, unless they are faulty.
#[derive(Clone, Copy, Debug)]
pub enum Holders<'a> {
    Unknown,
    /// The leader that proposes it now. It is asked only for the records that are missing.
    Proposer(PeerKey),
    /// Each is asked for the whole block: a faulty proposer may have listed wrong records.
    Voters(&'a [PeerKey]),
}

#[derive(Default)]
struct Fetch {
    proposer: Option<PeerKey>,
    /// Each with whether it was asked for the whole block.
    holders: Vec<(PeerKey, bool)>,
    has_sent_query: bool,
    due_ms: u64,
    /// The end of the wait for the proposer's records.
    records_deadline_ms: u64,
    /// When the block was last requested.
    request_ms: u64,
}

impl BlockFetcher {
    /// Requests the block `digest`. The request lapses unless it is repeated within
    /// [`RETRY_INTERVAL`]. A new holder is asked without waiting for earlier queries to time out.
    pub fn request_block(&mut self, digest: Digest, holders: Holders, time: &Time) {
        let due_ms = time.add(FETCH_DELAY);
        let fetch = self.fetches.entry(digest).or_insert(Fetch { due_ms, ..Fetch::default() });
        fetch.request_ms = time.now_ms;
        let holders = match &holders {
            Holders::Unknown => &[],
            Holders::Proposer(proposer) => {
                fetch.proposer = Some(*proposer);
                std::slice::from_ref(proposer)
            }
            Holders::Voters(voters) => *voters,
        };
        for &holder in holders {
            if fetch.holders.iter().all(|&(known, _)| known != holder) {
                fetch.holders.push((holder, false));
                fetch.due_ms = fetch.due_ms.min(due_ms).max(fetch.records_deadline_ms);
            }
        }
    }

    /// Returns when [`Self::take_due_queries`] next has a query.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.fetches.values().map(|fetch| fetch.due_ms).min()
    }

    /// Returns the queries to send now, each with its recipient.
    pub fn take_due_queries(
        &mut self,
        chain: &Chain,
        assembler: &mut ProposalAssembler,
        list_connected_peers: impl Fn() -> Vec<PeerKey>,
        rng: &mut impl Rng,
        time: &Time,
    ) -> Vec<(PeerKey, Query)> {
        let oldest_ms = time.subtract(RETRY_INTERVAL);
        self.fetches.retain(|digest, fetch| {
            fetch.request_ms >= oldest_ms && chain.get_block(digest).is_none()
        });
        let mut queries = Vec::new();
        for (&digest, fetch) in &mut self.fetches {
            if fetch.due_ms > time.now_ms {
                continue;
            }
            let is_retry = std::mem::replace(&mut fetch.has_sent_query, true);
            if let Some(proposer) = fetch.proposer
                && let Some(indexes) = assembler.request_missing_records(&digest)
            {
                assert!(!indexes.is_empty(), "a complete proposal was not rebuilt");
                queries.push((proposer, Query::Records { digest, indexes }));
                fetch.holders.iter_mut().for_each(|(key, is_asked)| *is_asked |= *key == proposer);
                fetch.records_deadline_ms = time.add(RECORDS_TIMEOUT);
                let has_other_holder = fetch.holders.iter().any(|(_, is_asked)| !is_asked);
                fetch.due_ms =
                    time.add(if has_other_holder { RECORDS_TIMEOUT } else { RETRY_INTERVAL });
                continue;
            }
            fetch.due_ms = time.add(RETRY_INTERVAL);
            let holders = fetch.take_unasked_holders();
            let (peers, above_height) = if holders.is_empty() {
                let peer_count = if is_retry { RETRY_PEER_COUNT } else { 1 };
                let mut peers: Vec<_> =
                    list_connected_peers().sample(rng, peer_count).copied().collect();
                // Until the block is notarized, its proposer may be the only server that has it.
                peers.extend(fetch.proposer.filter(|proposer| !peers.contains(proposer)));
                (peers, chain.get_committed().height)
            } else {
                // This block is all that a server lacks, unless it is behind as well.
                (holders, u64::MAX)
            };
            queries.extend(
                peers.into_iter().map(|peer| (peer, Query::Blocks { digest, above_height })),
            );
        }
        queries
    }
}

impl Fetch {
    fn take_unasked_holders(&mut self) -> Vec<PeerKey> {
        let take_holder = |(holder, is_asked): &mut (PeerKey, bool)| {
            (!std::mem::replace(is_asked, true)).then_some(*holder)
        };
        self.holders.iter_mut().filter_map(take_holder).collect()
    }
}
