//! Sending to peers: counted messages, and queries that wait for their answer.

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
use qcf_protocol::Roster;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    Status,
    messages::{Answer, Query, RecoveryMessage, encode_message},
};

type AnswerReply = oneshot::Sender<Option<Answer>>;

/// Bounds the answers that wait in memory for a peer that reads slowly. It admits the largest one.
const MAX_UNSENT_SIZE: usize = MAX_PEER_MESSAGE_SIZE;

/// An encoded answer that holds its share of [`MAX_UNSENT_SIZE`] until the network drops it.
struct UnsentAnswer {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for UnsentAnswer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub struct Peers {
    peer_sender: Arc<dyn PeerSender>,
    /// The (messages, bytes) sent on each channel.
    counters: [(AtomicU64, AtomicU64); Channel::ALL.len()],
    next_query_id: AtomicU64,
    queries: Mutex<HashMap<(PeerKey, u64), AnswerReply>>,
    unsent_budgets: Mutex<HashMap<PeerKey, Arc<Semaphore>>>,
}

impl Peers {
    /// `first_query_id` is random, so that an answer to an earlier run of this server matches no
    /// query.
    pub fn new(peer_sender: Arc<dyn PeerSender>, first_query_id: u64) -> Self {
        Self {
            peer_sender,
            counters: Default::default(),
            next_query_id: first_query_id.into(),
            queries: Mutex::default(),
            unsent_budgets: Mutex::default(),
        }
    }

    /// Sends `query` now. The future yields `None` if `peer` has no answer or gives none within
    /// `timeout`.
    pub fn send_query<C: Clock>(
        self: &Arc<Self>,
        clock: &C,
        peer: PeerKey,
        query: Query,
        timeout: Duration,
    ) -> impl Future<Output = Option<Answer>> + Send + use<C> {
        let id = self.next_query_id.fetch_add(1, Ordering::Relaxed);
        let (reply, receiver) = oneshot::channel();
        {
            let mut queries = self.queries.lock();
            queries.retain(|_, reply| !reply.is_closed());
            queries.insert((peer, id), reply);
        }
        self.send(Channel::Recovery, &[peer], encode_message(&RecoveryMessage::Query(id, query)));
        let timer = clock.sleep(timeout);
        async move {
            tokio::select! {
                biased;
                answer = receiver => answer.ok().flatten(),
                () = timer => None,
            }
        }
    }

    /// Drops `answer` if too many bytes of earlier ones still wait for `peer`.
    pub fn send_answer(&self, peer: PeerKey, id: u64, answer: Option<Answer>) {
        let bytes = encode_message(&RecoveryMessage::Answer(id, answer));
        let create_budget = || Arc::new(Semaphore::new(MAX_UNSENT_SIZE));
        let budget = self.unsent_budgets.lock().entry(peer).or_insert_with(create_budget).clone();
        if let Ok(permit) = budget.try_acquire_many_owned(bytes.len() as u32) {
            self.send(
                Channel::Recovery,
                &[peer],
                Bytes::from_owner(UnsentAnswer { bytes, _permit: permit }),
            );
        }
    }

    pub fn deliver_answer(&self, peer: PeerKey, id: u64, answer: Option<Answer>) {
        if let Some(reply) = self.queries.lock().remove(&(peer, id)) {
            let _ = reply.send(answer);
        }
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

    fn block_peer(&self, peer: &PeerKey) {
        self.peer_sender.block_peer(peer);
    }
}
