//! Decides which peers are asked, and when, for the blocks that this server lacks.

use std::collections::BTreeMap;

use qcf_consensus::PeerKey;
use qcf_protocol::Digest;
use rand::{Rng, seq::IndexedRandom};

use crate::replica::{
    consensus::{assembler::ProposalAssembler, chain::Chain},
    peers::messages::Query,
    time::{RoundTrips, Time},
};

/// The random peers asked at once after the first query has failed. A third of them may be faulty.
const RETRY_PEER_COUNT: usize = 3;
/// A block often arrives just after the vote that names it, so it is fetched only after this long.
const FETCH_DELAY: RoundTrips = RoundTrips(0.15);
/// While a proposer may still supply the missing payloads, nobody is asked for the whole block.
const PAYLOADS_TIMEOUT: RoundTrips = RoundTrips(1.25);
const RETRY_INTERVAL: RoundTrips = RoundTrips(2.0);

#[derive(Default)]
pub struct BlockFetcher {
    fetches: BTreeMap<Digest, Fetch>,
}

/// Who has a block, unless they are faulty.
#[derive(Clone, Copy, Debug)]
pub enum Holders<'a> {
    Unknown,
    /// The leader that proposes it now. It is asked only for the payloads that are missing.
    Proposer(PeerKey),
    /// Each is asked for the whole block: a faulty proposer may have listed wrong payloads.
    Voters(&'a [PeerKey]),
}

#[derive(Default)]
struct Fetch {
    proposer: Option<PeerKey>,
    /// Each with whether it was asked for the whole block.
    holders: Vec<(PeerKey, bool)>,
    has_sent_query: bool,
    /// Whether it was requested as more than the latest proposal.
    is_required: bool,
    due_ms: u64,
    /// The end of the wait for the proposer's payloads.
    payloads_deadline_ms: u64,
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
        fetch.is_required |= !matches!(holders, Holders::Proposer(_));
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
                fetch.due_ms = fetch.due_ms.min(due_ms).max(fetch.payloads_deadline_ms);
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
        is_transferring: impl Fn(&PeerKey) -> bool,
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
                && let Some(query) = assembler.request_missing_payloads(digest)
            {
                queries.push((proposer, query));
                fetch.holders.iter_mut().for_each(|(key, is_asked)| *is_asked |= *key == proposer);
                fetch.payloads_deadline_ms = time.add(PAYLOADS_TIMEOUT);
                let has_other_holder = fetch.holders.iter().any(|(_, is_asked)| !is_asked);
                fetch.due_ms =
                    time.add(if has_other_holder { PAYLOADS_TIMEOUT } else { RETRY_INTERVAL });
                continue;
            }
            // On a slow link, whole blocks would only queue behind the proposer's response.
            if is_retry
                && !fetch.is_required
                && fetch.proposer.as_ref().is_some_and(&is_transferring)
            {
                fetch.due_ms = time.add(FETCH_DELAY);
                continue;
            }
            fetch.due_ms = time.add(RETRY_INTERVAL);
            let mut peers = fetch.take_unasked_holders();
            if peers.is_empty() {
                let peer_count = if is_retry { RETRY_PEER_COUNT } else { 1 };
                peers.extend(list_connected_peers().sample(rng, peer_count));
                // Until the block is notarized, its proposer may be the only server that has it.
                peers.extend(fetch.proposer.filter(|proposer| !peers.contains(proposer)));
            }
            // Consecutive faulty leaders may have withheld every uncommitted ancestor too.
            let above_height = chain.get_committed().height;
            let known_block = chain.get_last_executed_block();
            let query = Query::Blocks { digest, above_height, known_block };
            queries.extend(peers.into_iter().map(|peer| (peer, query.clone())));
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qcf_protocol::Body;

    use super::*;
    use crate::{
        ledger::Executed,
        replica::{
            consensus::assembler::create_compact_block, pending::mempool::Mempool, testing::Fixture,
        },
    };

    struct Scenario {
        fixture: Fixture,
        executed: Arc<Executed>,
        assembler: ProposalAssembler,
        fetcher: BlockFetcher,
        is_transferring: bool,
    }

    impl Scenario {
        /// The proposal of a block has arrived, and its one group has not.
        fn new() -> Self {
            let (mut fixture, mut assembler) = (Fixture::new(7), ProposalAssembler::default());
            let body = Body { groups: fixture.create_groups(0, 1), ..Body::default() };
            let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
            assembler.claim_view(1);
            assembler.insert_proposal(Box::new(create_compact_block(&executed)), &Mempool::new(4));
            Self {
                fixture,
                executed,
                assembler,
                fetcher: BlockFetcher::default(),
                is_transferring: false,
            }
        }

        /// Requests the block, and returns the queries that are due `delay_ms` later.
        fn request_block(&mut self, holders: Holders, delay_ms: u64) -> Vec<(PeerKey, Query)> {
            self.fetcher.request_block(self.executed.ledger.digest, holders, &self.fixture.time);
            self.fixture.advance_time(delay_ms);
            let Fixture { epoch, chain, rng, time, .. } = &mut self.fixture;
            let list_peers = || epoch.list_peer_keys().split_off(2);
            self.fetcher.take_due_queries(
                chain,
                &mut self.assembler,
                list_peers,
                |_| self.is_transferring,
                rng,
                time,
            )
        }
    }

    #[test]
    fn the_proposer_is_asked_for_the_missing_payloads_and_again_with_others_for_the_block() {
        let mut scenario = Scenario::new();
        let (proposer, digest) = (scenario.fixture.get_key(1), scenario.executed.ledger.digest);
        assert_eq!(scenario.request_block(Holders::Proposer(proposer), 14), []);
        let expected = [(proposer, Query::Payloads { digest, indexes: vec![0] })];
        assert_eq!(scenario.request_block(Holders::Proposer(proposer), 1), expected);
        assert_eq!(scenario.request_block(Holders::Proposer(proposer), 199), []);
        let retries = scenario.request_block(Holders::Proposer(proposer), 1);
        assert_eq!(retries.len(), RETRY_PEER_COUNT + 1);
        assert!(
            retries.contains(&(
                proposer,
                Query::Blocks { digest, above_height: 0, known_block: None }
            ))
        );
    }

    #[test]
    fn while_the_proposer_is_transferring_only_a_notarized_block_is_asked_of_others() {
        let mut scenario = Scenario { is_transferring: true, ..Scenario::new() };
        let holders = Holders::Proposer(scenario.fixture.get_key(1));
        assert_eq!([15, 200, 200].map(|it| scenario.request_block(holders, it).len()), [1, 0, 0]);
        assert_eq!(scenario.request_block(Holders::Unknown, 15).len(), RETRY_PEER_COUNT + 1);
    }

    #[test]
    fn voters_are_asked_for_the_whole_block_once_the_proposer_had_time_to_respond() {
        let mut scenario = Scenario::new();
        let [proposer, voter] = [1, 2].map(|index| scenario.fixture.get_key(index));
        assert_eq!(scenario.request_block(Holders::Proposer(proposer), 15).len(), 1);
        assert_eq!(scenario.request_block(Holders::Voters(&[voter]), 124), []);
        let query = Query::Blocks {
            digest: scenario.executed.ledger.digest,
            above_height: 0,
            known_block: None,
        };
        assert_eq!(scenario.request_block(Holders::Voters(&[voter]), 1), [(voter, query)]);
    }

    #[test]
    fn a_fetch_ends_when_the_block_arrives_or_nobody_requests_it() {
        let mut scenario = Scenario::new();
        assert_eq!(scenario.request_block(Holders::Unknown, 201), []);
        assert_eq!(scenario.fetcher.get_deadline_ms(), None);
        assert_eq!(scenario.request_block(Holders::Unknown, 15).len(), 1);
        scenario.fixture.chain.insert_executed(scenario.executed.clone());
        assert_eq!(scenario.request_block(Holders::Unknown, 200), []);
        assert_eq!(scenario.fetcher.get_deadline_ms(), None);
    }
}
