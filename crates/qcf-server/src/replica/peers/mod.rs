//! Sending to peers: counted messages, and the queries that wait for their response.

pub(super) mod admission;
pub(super) mod costs;
pub(super) mod inbound;
pub(super) mod jobs;
pub mod messages;
pub(super) mod responder;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use commonware_runtime::Clock;
use parking_lot::Mutex;
use qcf_consensus::{Channel, MAX_PEER_MESSAGE_SIZE, PeerKey, PeerSender};
use qcf_protocol::{Descriptor, Roster, mixing::Transaction};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    Status, Tip,
    time::{RoundTrips, Time, to_ms},
};
use messages::{PendingMessage, Query, QueryKind, QueryResponse, RecoveryMessage, encode_message};

/// After this long, the response to a query of the event loop counts as unsolicited.
const QUERY_TIMEOUT: RoundTrips = RoundTrips(20.0);
/// The `above_height` of a query for one block without its ancestors.
const NO_ANCESTORS: u64 = u64::MAX;
/// A response with blocks that takes longer is too late for any view.
const BLOCKS_RESPONSE_TIME: RoundTrips = RoundTrips(5.0);
/// Bounds how long a peer that is transferring extends a timeout, since it may be faulty. One batch of
/// pages of each of 39 peers arrives in this time on a link of 200 kbit/s.
pub const MAX_TRANSFERRING_WAIT: Duration = Duration::from_secs(600);
/// Bounds the responses that wait in memory for a peer that reads slowly. It admits the largest one.
const MAX_UNSENT_SIZE: usize = MAX_PEER_MESSAGE_SIZE;

/// Shared by the event loop, the engine and the background tasks.
pub struct Peers {
    peer_sender: Arc<dyn PeerSender>,
    /// The (messages, bytes) sent on each channel.
    counters: [(AtomicU64, AtomicU64); Channel::ALL.len()],
    next_query_id: AtomicU64,
    queries: Mutex<HashMap<(PeerKey, u64), PendingQuery>>,
    /// The `sent_ms` of the first query of the event loop that each peer has answered since
    /// [`Self::remove_expired_queries`].
    answered_times: Mutex<HashMap<PeerKey, u64>>,
    unsent_budgets: Mutex<HashMap<PeerKey, Arc<Semaphore>>>,
    /// The peers that were blocked since [`Self::take_blocked_peers`].
    blocked_peers: Mutex<Vec<PeerKey>>,
    /// Those of [`Self::send_to_members`], each with the height at which it was sent.
    guest_transactions: Mutex<Vec<(u64, Arc<Transaction>)>>,
}

pub struct PendingQuery {
    pub query: Query,
    pub requester: Requester,
}

/// Who takes the response to a query.
pub enum Requester {
    /// [`QUERY_TIMEOUT`] counts from `timeout_start_ms`.
    EventLoop {
        sent_ms: u64,
        timeout_start_ms: u64,
    },
    Task(oneshot::Sender<Option<QueryResponse>>),
}

/// An encoded response that holds its share of [`MAX_UNSENT_SIZE`] until the network drops it.
struct UnsentResponse {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for UnsentResponse {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Peers {
    /// Gossips `transaction` for a server that proposes no block. The members that expect it admit it.
    /// It is sent once for each height of `tip`, so not again and again during an outage.
    pub fn send_to_members(&self, tip: &Tip, transaction: Arc<Transaction>) {
        let mut sent = self.guest_transactions.lock();
        sent.retain(|(height, _)| *height == tip.ledger.height);
        if sent.iter().any(|(_, earlier)| *earlier == transaction) {
            return;
        }
        sent.push((tip.ledger.height, transaction.clone()));
        let members = tip.network.get_config().roster.members.iter();
        let recipients = Vec::from_iter(members.map(|member| member.descriptor.identity_key));
        let message =
            PendingMessage { transactions: vec![transaction], ..PendingMessage::default() };
        self.send(Channel::Pending, &recipients, encode_message(&message));
    }

    /// `first_query_id` is random, so that a response to an earlier run of this server matches no
    /// query.
    pub fn new(peer_sender: Arc<dyn PeerSender>, first_query_id: u64) -> Self {
        Self {
            peer_sender,
            counters: Default::default(),
            next_query_id: first_query_id.into(),
            queries: Mutex::default(),
            answered_times: Mutex::default(),
            unsent_budgets: Mutex::default(),
            blocked_peers: Mutex::default(),
            guest_transactions: Mutex::default(),
        }
    }

    /// Sends `query` now. The future yields `None` if `peer` refuses or does not respond within
    /// `timeout`.
    pub fn send_query<C: Clock>(
        self: &Arc<Self>,
        clock: &C,
        peer: PeerKey,
        query: Query,
        timeout: Duration,
    ) -> impl Future<Output = Option<QueryResponse>> + Send + use<C> {
        let (reply, receiver) = oneshot::channel();
        self.register_query(peer, query, Requester::Task(reply));
        let timer = clock.sleep(timeout);
        async move {
            tokio::select! {
                biased;
                response = receiver => response.ok().flatten(),
                () = timer => None,
            }
        }
    }

    /// Sends a query whose response the event loop handles.
    ///
    /// A peer is asked for the ancestors of one block at a time. The missing blocks are mostly of one
    /// chain, so each response would hold the same ancestors again.
    pub fn send_loop_query(&self, peer: PeerKey, mut query: Query, time: &Time) {
        if let Query::Blocks { above_height, .. } = &mut query
            && self.has_ancestor_query(&peer)
        {
            *above_height = NO_ANCESTORS;
        }
        let (sent_ms, timeout_start_ms) = (time.now_ms, time.now_ms);
        self.register_query(peer, query, Requester::EventLoop { sent_ms, timeout_start_ms });
    }

    /// Removes the query `id` to `peer`, and returns it unless its response has another `kind`.
    pub fn claim_query(
        &self,
        peer: PeerKey,
        id: u64,
        kind: Option<QueryKind>,
    ) -> Option<PendingQuery> {
        let pending = self.queries.lock().remove(&(peer, id))?;
        if let Requester::EventLoop { sent_ms, .. } = pending.requester {
            self.answered_times.lock().entry(peer).or_insert(sent_ms);
        }
        kind.is_none_or(|kind| kind == pending.query.get_kind()).then_some(pending)
    }

    /// A server that is catching up on a slow link needs statuses and blocks, however late. Their
    /// timeout restarts while the response may be queued behind others: the peer is transferring, or
    /// has just answered an earlier query.
    pub fn remove_expired_queries(&self, time: &Time) {
        let oldest_ms = time.subtract(QUERY_TIMEOUT);
        let oldest_transfer_ms = time.now_ms.saturating_sub(to_ms(MAX_TRANSFERRING_WAIT));
        let answered_times = std::mem::take(&mut *self.answered_times.lock());
        self.queries.lock().retain(|(peer, _), pending| match &mut pending.requester {
            Requester::EventLoop { sent_ms, timeout_start_ms } => {
                let is_needed =
                    matches!(pending.query.get_kind(), QueryKind::Blocks | QueryKind::Status);
                if is_needed
                    && *sent_ms >= oldest_transfer_ms
                    && (answered_times.get(peer).is_some_and(|answered_ms| answered_ms <= sent_ms)
                        || self.is_transferring(peer))
                {
                    *timeout_start_ms = time.now_ms;
                }
                *timeout_start_ms >= oldest_ms
            }
            Requester::Task(reply) => !reply.is_closed(),
        });
    }

    /// Returns the peers whose response with blocks is late. On a slow link, another query would only
    /// queue the same blocks behind it.
    pub fn list_late_block_senders(&self, time: &Time) -> Vec<PeerKey> {
        self.list_late_senders(QueryKind::Blocks, time)
    }

    /// Returns whether a further query for blocks or payloads would queue behind a late response of that `kind`.
    pub fn is_late_with(&self, peer: &PeerKey, kind: QueryKind, time: &Time) -> bool {
        // The query for payloads may have been lost, and no other peer can answer the next one.
        (kind == QueryKind::Blocks || self.is_transferring(peer))
            && self.list_late_senders(kind, time).contains(peer)
    }

    fn list_late_senders(&self, kind: QueryKind, time: &Time) -> Vec<PeerKey> {
        let is_late = |pending: &PendingQuery| {
            let late_ms = time.subtract(BLOCKS_RESPONSE_TIME);
            pending.query.get_kind() == kind
                && matches!(pending.requester, Requester::EventLoop { sent_ms, .. } if sent_ms < late_ms)
        };
        let queries = self.queries.lock();
        queries.iter().filter(|(_, it)| is_late(it)).map(|((peer, _), _)| *peer).collect()
    }

    /// Returns the encoded size of `response`. Drops it if too many bytes of earlier ones still wait
    /// for `peer`.
    pub fn send_response(&self, peer: PeerKey, id: u64, response: Option<QueryResponse>) -> usize {
        let bytes = encode_message(&RecoveryMessage::Response(id, response));
        let size = bytes.len();
        costs::record_response(size);
        let create_budget = || Arc::new(Semaphore::new(MAX_UNSENT_SIZE));
        let budget = self.unsent_budgets.lock().entry(peer).or_insert_with(create_budget).clone();
        if let Ok(permit) = budget.try_acquire_many_owned(size as u32) {
            let bytes = Bytes::from_owner(UnsentResponse { bytes, _permit: permit });
            self.send(Channel::Recovery, &[peer], bytes);
        }
        size
    }

    /// Returns whether a response to `peer` waits in the send queue.
    pub fn has_unsent_response(&self, peer: &PeerKey) -> bool {
        let budgets = self.unsent_budgets.lock();
        budgets.get(peer).is_some_and(|budget| budget.available_permits() < MAX_UNSENT_SIZE)
    }

    pub fn take_blocked_peers(&self) -> Vec<PeerKey> {
        std::mem::take(&mut self.blocked_peers.lock())
    }

    pub fn write_counters(&self, status: &mut Status) {
        let add_up = |channels: &[Channel]| {
            let counters = channels.iter().map(|&channel| &self.counters[channel as usize]);
            counters.fold((0, 0), |sum, (messages, bytes)| {
                (sum.0 + messages.load(Ordering::Relaxed), sum.1 + bytes.load(Ordering::Relaxed))
            })
        };
        (status.peer_messages_total, status.peer_bytes_total) = add_up(&Channel::ALL);
        (status.agreement_messages_total, status.agreement_bytes_total) =
            add_up(&[Channel::Votes, Channel::Certificates, Channel::Resolver]);
    }

    fn has_ancestor_query(&self, peer: &PeerKey) -> bool {
        self.queries.lock().iter().any(|((recipient, _), pending)| {
            recipient == peer
                && matches!(pending.query, Query::Blocks { above_height, .. } if above_height != NO_ANCESTORS)
        })
    }

    fn register_query(&self, peer: PeerKey, query: Query, requester: Requester) {
        let id = self.next_query_id.fetch_add(1, Ordering::Relaxed);
        let bytes = encode_message(&RecoveryMessage::Query(id, query.clone()));
        self.queries.lock().insert((peer, id), PendingQuery { query, requester });
        self.send(Channel::Recovery, &[peer], bytes);
    }
}

impl PeerSender for Peers {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        let (message_count, byte_count) = &self.counters[channel as usize];
        message_count.fetch_add(recipients.len() as u64, Ordering::Relaxed);
        byte_count.fetch_add((recipients.len() * bytes.len()) as u64, Ordering::Relaxed);
        self.peer_sender.send(channel, recipients, bytes);
    }

    fn track_roster(&self, roster: &Roster) {
        self.peer_sender.track_roster(roster);
    }

    fn track_pending_members(&self, descriptors: &[Descriptor]) {
        self.peer_sender.track_pending_members(descriptors);
    }

    fn is_transferring(&self, peer: &PeerKey) -> bool {
        self.peer_sender.is_transferring(peer)
    }

    fn refund_received_bytes(&self, peer: &PeerKey, size: usize) {
        self.peer_sender.refund_received_bytes(peer, size);
    }

    fn block_peer(&self, peer: &PeerKey) {
        self.blocked_peers.lock().push(*peer);
        self.peer_sender.block_peer(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::{Fixture, RecordingSender};

    const STATUS: Query = Query::Status { epoch: 0 };

    #[test]
    fn a_status_query_outlasts_a_backlog_of_small_responses_and_a_lost_one_expires() {
        let (mut fixture, peers) =
            (Fixture::new(4), Peers::new(Arc::<RecordingSender>::default(), 0));
        let peer = fixture.get_key(1);
        for _ in 0..10 {
            peers.send_loop_query(peer, STATUS, &fixture.time);
            fixture.advance_time(10);
        }
        // The response to query 0 is lost.
        for id in 1..10 {
            fixture.advance_time(1500);
            peers.remove_expired_queries(&fixture.time);
            assert!(peers.claim_query(peer, id, None).is_some(), "query {id} has expired");
            peers.remove_expired_queries(&fixture.time);
        }
        assert!(peers.claim_query(peer, 0, None).is_none());
    }

    #[test]
    fn a_status_query_has_its_whole_timeout_after_the_peer_was_transferring() {
        let (mut fixture, sender) = (Fixture::new(4), Arc::<RecordingSender>::default());
        let peers = Peers::new(sender.clone(), 0);
        let [first, second] = [1, 2].map(|index| fixture.get_key(index));
        peers.send_loop_query(first, STATUS, &fixture.time);
        peers.send_loop_query(second, STATUS, &fixture.time);
        let mut advance_time = |duration_ms, is_transferring| {
            fixture.advance_time(duration_ms);
            sender.is_transferring.store(is_transferring, Ordering::Relaxed);
            peers.remove_expired_queries(&fixture.time);
        };
        advance_time(10_000, true);
        advance_time(2000, false);
        assert!(peers.claim_query(first, 0, None).is_some());
        advance_time(1, false);
        assert!(peers.claim_query(second, 1, None).is_none());
    }
}
