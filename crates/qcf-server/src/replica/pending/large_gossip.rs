//! Spreads the large transactions, such as slices, which may need many views to cross a link.
//!
//! Each server announces the ones that it holds. An origin sends a copy only to a peer that lacks one, and a
//! leader proposes only those that a quorum holds. So no copy waits behind another, and no vote behind a copy.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use qcf_consensus::{Dissemination, PeerKey};

use super::{
    gossip::FLUSH_INTERVAL,
    mempool::Entry,
    pending_pool::{ChainView, PendingPool},
};
use crate::ledger::RecordKey;
use crate::replica::{
    consensus::candidate::Payload,
    peers::{
        costs,
        messages::{MAX_HELD_KEY_COUNT, PendingMessage, encode_message},
    },
    time::{RoundTrips, Time},
};

/// An announcement is repeated in case it was lost.
const ANNOUNCEMENT_INTERVAL: RoundTrips = RoundTrips(10.0);
/// A peer that has restarted announces nothing, and has lost what it held.
const ANNOUNCEMENT_LIFETIME: RoundTrips = RoundTrips(30.0);
/// A leader waits for the connected peers beyond a quorum, each of which would fetch further copies and
/// commit nothing meanwhile. On slow links that is this multiple of what the quorum took beyond the minimum.
const STRAGGLER_FACTOR: u64 = 8;
const MIN_STRAGGLER_DELAY: RoundTrips = RoundTrips(5.0);
const MAX_STRAGGLER_DELAY: RoundTrips = RoundTrips(300.0);

pub struct LargeGossip {
    dissemination: Dissemination,
    /// The latest of each member.
    announcements: BTreeMap<PeerKey, Announcement>,
    /// When the wait for stragglers ends, for each transaction that a quorum has held.
    straggler_deadlines_ms: BTreeMap<RecordKey, u64>,
    announced_keys: HashSet<RecordKey>,
    next_announcement_ms: u64,
    /// The latest copy of each own transaction for each peer.
    copies: BTreeMap<(RecordKey, PeerKey), SentCopy>,
    next_flush_ms: u64,
}

#[derive(Default)]
struct Announcement {
    arrival_ms: u64,
    /// When the member first announced each key.
    start_times_ms: HashMap<RecordKey, u64>,
}

struct SentCopy {
    /// It has an owner until the copy has left the send queue.
    queue_token: Weak<()>,
    /// When it was last seen in that queue.
    queued_ms: u64,
    repeat_count: u32,
}

struct QueuedBytes {
    bytes: Bytes,
    _token: Arc<()>,
}

impl LargeGossip {
    pub fn new(dissemination: Dissemination) -> Self {
        let (announcements, straggler_deadlines_ms, announced_keys, copies) = Default::default();
        Self {
            dissemination,
            announcements,
            straggler_deadlines_ms,
            announced_keys,
            next_announcement_ms: 0,
            copies,
            next_flush_ms: 0,
        }
    }

    pub fn record_announcement(&mut self, member: PeerKey, keys: Vec<RecordKey>, time: &Time) {
        costs::record_table_accesses(keys.len());
        if !keys.is_empty() {
            let announcement = self.announcements.entry(member).or_default();
            let add_time =
                |key| (key, announcement.start_times_ms.get(&key).copied().unwrap_or(time.now_ms));
            let start_times_ms = keys.into_iter().map(add_time).collect();
            *announcement = Announcement { arrival_ms: time.now_ms, start_times_ms };
        }
    }

    /// Returns when [`Self::flush_messages`] is next due, if it has work.
    pub fn get_deadline_ms(&self, pending: &PendingPool) -> Option<u64> {
        let has_state = !self.announced_keys.is_empty();
        (has_state || pending.mempool.list_large_entries().next().is_some())
            .then_some(self.next_flush_ms)
    }

    /// Returns the messages for `Channel::Pending` with their recipients, and sets the transactions of
    /// `pending` that a leader may propose.
    pub fn flush_messages(
        &mut self,
        pending: &mut PendingPool,
        connected_peers: &[PeerKey],
        view: ChainView,
    ) -> Vec<(Vec<PeerKey>, Bytes)> {
        let ChainView { epoch, time, .. } = view;
        self.next_flush_ms = time.add(FLUSH_INTERVAL);
        let oldest_ms = time.subtract(ANNOUNCEMENT_LIFETIME);
        self.announcements.retain(|peer, announcement| {
            announcement.arrival_ms >= oldest_ms && epoch.find_index(peer).is_some()
        });
        self.copies.retain(|(key, _), _| pending.mempool.get_entry(key).is_some());
        self.straggler_deadlines_ms.retain(|key, _| pending.mempool.get_entry(key).is_some());
        let entries = select_announced_entries(pending, epoch.get_server_count());
        costs::record_table_accesses(entries.len() * epoch.get_server_count());
        let keys = Vec::from_iter(entries.iter().map(|entry| entry.candidate.get_key()));
        // The leader sends whole blocks, and `Gossip` sends it their transactions.
        if self.dissemination == Dissemination::WholeBlocks {
            pending.proposable_keys = keys.into_iter().collect();
            return Vec::new();
        }
        let mut messages = Vec::from_iter(
            self.take_announcement(&keys, time).map(|bytes| (epoch.list_peer_keys(), bytes)),
        );
        let (quorum, mut proposable_keys) =
            (epoch.network.get_config().roster.get_quorum(), BTreeSet::new());
        for (entry, key) in entries.into_iter().zip(keys) {
            let find_start_ms = |it: &Announcement| it.start_times_ms.get(&key).copied();
            let is_holder = |peer| self.announcements.get(peer).and_then(find_start_ms).is_some();
            let stragglers = Vec::from_iter(connected_peers.iter().filter(|it| !is_holder(*it)));
            let start_times_ms =
                Vec::from_iter(self.announcements.values().filter_map(find_start_ms));
            if 1 + start_times_ms.len() >= quorum {
                let deadline_ms = *self.straggler_deadlines_ms.entry(key).or_insert_with(|| {
                    let start_ms = start_times_ms.into_iter().fold(entry.arrival_ms, u64::min);
                    let excess_ms = time.subtract(MIN_STRAGGLER_DELAY).saturating_sub(start_ms);
                    (time.now_ms + STRAGGLER_FACTOR * excess_ms)
                        .clamp(time.add(MIN_STRAGGLER_DELAY), time.add(MAX_STRAGGLER_DELAY))
                });
                if stragglers.is_empty() || time.now_ms >= deadline_ms {
                    proposable_keys.insert(key);
                }
            }
            let mut encoded = None;
            for &peer in stragglers.into_iter().filter(|_| entry.is_own()) {
                if let Some(token) = self.start_copy((key, peer), pending, time) {
                    let bytes = encoded.get_or_insert_with(|| encode_entry(entry)).clone();
                    let bytes = Bytes::from_owner(QueuedBytes { bytes, _token: token });
                    messages.push((vec![peer], bytes));
                }
            }
        }
        pending.proposable_keys = proposable_keys;
        messages
    }

    fn take_announcement(&mut self, keys: &[RecordKey], time: &Time) -> Option<Bytes> {
        let has_new_key = keys.iter().any(|key| !self.announced_keys.contains(key));
        self.announced_keys = keys.iter().copied().collect();
        if !has_new_key && (keys.is_empty() || time.now_ms < self.next_announcement_ms) {
            return None;
        }
        self.next_announcement_ms = time.add(ANNOUNCEMENT_INTERVAL);
        Some(encode_message(&PendingMessage { held_keys: keys.to_vec(), ..Default::default() }))
    }

    /// Returns the queue token of a new copy, if one is due.
    fn start_copy(
        &mut self,
        id: (RecordKey, PeerKey),
        pending: &PendingPool,
        time: &Time,
    ) -> Option<Arc<()>> {
        let mut repeat_count = 0;
        if let Some(copy) = self.copies.get_mut(&id) {
            if copy.queue_token.strong_count() > 0 {
                copy.queued_ms = time.now_ms;
            }
            if !pending.is_repeat_due(copy.queued_ms, copy.repeat_count, time) {
                return None;
            }
            repeat_count = copy.repeat_count.saturating_add(1);
        }
        let token = Arc::new(());
        let queue_token = Arc::downgrade(&token);
        self.copies.insert(id, SentCopy { queue_token, queued_ms: time.now_ms, repeat_count });
        Some(token)
    }
}

impl AsRef<[u8]> for QueuedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns the oldest large entries of each origin, so that faulty ones cannot fill an announcement.
fn select_announced_entries(pending: &PendingPool, server_count: usize) -> Vec<&Entry> {
    let mut origin_counts = BTreeMap::<_, usize>::new();
    let is_within_quota = |entry: &&Entry| {
        costs::record_table_accesses(1);
        let counts = entry.list_origins().map(|origin| {
            let count = origin_counts.entry(origin).or_default();
            std::mem::replace(count, *count + 1)
        });
        counts.min().is_some_and(|count| count < MAX_HELD_KEY_COUNT / server_count)
    };
    pending.mempool.list_large_entries().filter(is_within_quota).take(MAX_HELD_KEY_COUNT).collect()
}

fn encode_entry(entry: &Entry) -> Bytes {
    let transactions = Payload::split_list([entry.candidate.payload.clone()]).transactions;
    encode_message(&PendingMessage { transactions, ..PendingMessage::default() })
}
