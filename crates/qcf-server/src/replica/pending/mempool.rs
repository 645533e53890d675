//! The records, groups and transactions that wait for a block, and the clients that wait for them.
//!
//! Each origin, which is a peer or this server's own clients, has one queue for records with work,
//! one for the groups of each exit, and one for each kind of transaction.
//! A payload is stored once, and is in a queue of every origin
//! that sent it. Capacities are fixed, so nothing that one origin or exit does affects another.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use qcf_consensus::PeerKey;
use qcf_crypto::ed25519;
use qcf_protocol::{
    Rejection,
    mixing::Transaction,
    pass::{get_block_quota, get_group_window},
};
use tokio::sync::oneshot;

use super::nonces::MAX_NONCE_COUNT;
use crate::ledger::RecordKey;
use crate::replica::{
    consensus::candidate::{Candidate, Payload, ProofRule},
    peers::costs,
};

/// How many records with work a block takes of one origin, in base quotas. With 27 origins of 40, that is
/// 430 registrations a second even at two blocks a second, since a registration has two.
pub const WORK_QUOTA_FACTOR: usize = 16;
/// This server's queue of records with work holds its quota of this many blocks, which is most of
/// the time that a request waits for its receipt.
const WORK_QUEUE_BLOCK_COUNT: usize = 24;
/// A slice has 340 kB, and its combiner submits it again if it is refused.
const SLICE_QUEUE_CAPACITY: usize = 4;
/// A peer may be a few blocks ahead, and so have replaced payloads that this server still holds.
const PEER_CAPACITY_FACTOR: usize = 2;
/// A relay can repeat the upload of a sync. With a lower limit than that of nonces, which padding needs too,
/// a few copies would make this server refuse only a note.
const MAX_WAITER_COUNT: usize = MAX_NONCE_COUNT;
/// The records in peers' entries that one call of [`Mempool::evict_entries`] examines.
const EVICTION_SCAN_RECORD_COUNT: usize = 4096;

/// The height of a committed block that has every record of a payload, and their positions.
pub type Outcome = Result<(u64, Vec<u64>), Rejection>;
pub type OutcomeReply = oneshot::Sender<Outcome>;

pub struct Entry {
    pub candidate: Candidate,
    /// When this server's client last submitted it, or else when it last entered a peer's queue.
    pub arrival_ms: u64,
    /// How often this server has gossiped it again.
    pub repeat_count: u32,
    kind: QueueKind,
    /// Each origin that sent it, with its sequence number in that origin's queue.
    origins: Vec<(Option<PeerKey>, u64)>,
    waiters: Vec<OutcomeReply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum QueueKind {
    Work,
    Pass { exit: ed25519::PublicKey },
    Transaction(TransactionKind),
}

impl QueueKind {
    pub const ENVELOPES: Self = Self::Transaction(TransactionKind::Envelopes);
}

/// Transactions of very different sizes and rates, which must not delay each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransactionKind {
    /// A hop, a server's statement or a request for a reshare or a handover.
    Step,
    Slice,
    Envelopes,
    /// One proof of work yields many valid ones, of which a block takes one.
    Revocation,
}

/// The origin is a peer, or `None` for this server's own clients.
type QueueId = (Option<PeerKey>, QueueKind);

pub struct Mempool {
    pub server_count: usize,
    /// By entry number, which is the order of arrival.
    entries: BTreeMap<u64, Entry>,
    entry_numbers: HashMap<RecordKey, u64>,
    /// Those of the entries whose payload [is large](Payload::is_large).
    large_numbers: BTreeSet<u64>,
    /// Each maps sequence numbers to entry numbers. None is empty.
    queues: BTreeMap<QueueId, BTreeMap<u64, u64>>,
    /// Shared by all queues. An entry's number is its first sequence number.
    next_sequence: u64,
    /// The entry number at which the next eviction scan starts.
    scan_start: u64,
    /// How often this server's own queue of envelopes was full after an insertion.
    envelope_saturation_count: u64,
}

impl TransactionKind {
    /// In the order in which a block takes them.
    pub const ALL: [Self; 4] = [Self::Step, Self::Revocation, Self::Slice, Self::Envelopes];

    pub fn from_transaction(transaction: &Transaction) -> Self {
        match transaction {
            Transaction::Hop(_)
            | Transaction::Statement(_)
            | Transaction::Handover(_)
            | Transaction::Reshare(_)
            | Transaction::ReshareStep(_) => Self::Step,
            Transaction::Slice(_) => Self::Slice,
            Transaction::Envelopes(_) => Self::Envelopes,
            Transaction::Revocation(_) => Self::Revocation,
        }
    }

    /// Returns how many a block takes of one origin, in base quotas. With 27 origins of 40,
    /// that is 5,800 envelopes a second at the default block interval, and still the peak
    /// rate when a starved server slows the blocks to one in 1.7 s.
    pub fn get_quota_factor(self) -> usize {
        match self {
            Self::Step => 4,
            Self::Slice | Self::Revocation => 1,
            Self::Envelopes => 32,
        }
    }
}

impl Entry {
    pub fn is_own(&self) -> bool {
        self.list_origins().any(|origin| origin.is_none())
    }

    pub fn list_origins(&self) -> impl Iterator<Item = Option<PeerKey>> {
        self.origins.iter().map(|(origin, _)| *origin)
    }
}

impl Mempool {
    pub fn new(server_count: usize) -> Self {
        let (entries, entry_numbers, large_numbers, queues) = Default::default();
        Self {
            server_count,
            entries,
            entry_numbers,
            large_numbers,
            queues,
            next_sequence: 0,
            scan_start: 0,
            envelope_saturation_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn count_records(&self) -> usize {
        self.entries.values().map(|entry| entry.candidate.hashes.len()).sum()
    }

    pub fn get_entry(&self, key: &RecordKey) -> Option<&Entry> {
        self.entries.get(self.entry_numbers.get(key)?)
    }

    /// Returns the entries in the order in which a block takes them: the oldest of each queue in
    /// turn, with the queue's origin. An entry appears once for each origin.
    pub fn list_entries(&self) -> impl Iterator<Item = (Option<PeerKey>, &Entry)> {
        let mut queues = Vec::from_iter(&self.queues);
        queues.sort_by_key(|(_, items)| items.keys().next());
        let mut cursors: VecDeque<_> =
            queues.into_iter().map(|((origin, _), items)| (*origin, items.values())).collect();
        std::iter::from_fn(move || {
            let (origin, mut numbers) = cursors.pop_front()?;
            costs::record_table_accesses(1);
            let entry = &self.entries[numbers.next().expect("no queue is empty")];
            cursors.extend((numbers.len() > 0).then_some((origin, numbers)));
            Some((origin, entry))
        })
    }

    /// Returns them oldest first.
    pub fn list_large_entries(&self) -> impl Iterator<Item = &Entry> {
        self.large_numbers.iter().map(|number| &self.entries[number])
    }

    /// Returns the sequence number after that of the latest entry of this server's clients.
    pub fn get_own_end(&self) -> u64 {
        let last_items = self.list_own_queues().filter_map(BTreeMap::last_key_value);
        last_items.map(|(sequence, _)| sequence + 1).max().unwrap_or(0)
    }

    /// Returns the entries of this server's clients from `first_sequence` on.
    pub fn list_own_entries(&self, first_sequence: u64) -> impl Iterator<Item = &Entry> {
        let items = self.list_own_queues().flat_map(move |items| items.range(first_sequence..));
        items.map(|(_, number)| &self.entries[number])
    }

    pub fn get_envelope_saturation_count(&self) -> u64 {
        self.envelope_saturation_count
    }

    pub fn has_capacity(&self, origin: Option<PeerKey>, kind: QueueKind) -> bool {
        let own_capacity = match kind {
            QueueKind::Work => {
                WORK_QUEUE_BLOCK_COUNT * WORK_QUOTA_FACTOR * get_block_quota(self.server_count)
            }
            QueueKind::Pass { .. } => get_group_window(self.server_count),
            QueueKind::Transaction(TransactionKind::Slice) => SLICE_QUEUE_CAPACITY,
            QueueKind::Transaction(kind) => {
                WORK_QUEUE_BLOCK_COUNT
                    * kind.get_quota_factor()
                    * get_block_quota(self.server_count)
            }
        };
        self.queues.get(&(origin, kind)).map_or(0, BTreeMap::len)
            < own_capacity * origin.map_or(1, |_| PEER_CAPACITY_FACTOR)
    }

    /// Stores `candidate`, whose proof is verified, unless it is here already, and calls
    /// [`Self::enqueue_entry`]. Returns `false` if the queue of `origin` is full.
    pub fn insert(&mut self, candidate: Candidate, origin: Option<PeerKey>, now_ms: u64) -> bool {
        let key = candidate.get_key();
        let rule = candidate.get_verified_rule().expect("an unverified proof entered the mempool");
        let kind = match (&candidate.payload, rule) {
            (Payload::Transaction(transaction), _) => {
                QueueKind::Transaction(TransactionKind::from_transaction(transaction))
            }
            (_, ProofRule::Pass { exit }) => QueueKind::Pass { exit },
            _ => QueueKind::Work,
        };
        if !self.entry_numbers.contains_key(&key) && self.has_capacity(origin, kind) {
            let (origins, waiters) = (Vec::new(), Vec::new());
            self.entry_numbers.insert(key, self.next_sequence);
            self.large_numbers.extend(candidate.payload.is_large().then_some(self.next_sequence));
            let entry =
                Entry { candidate, arrival_ms: now_ms, repeat_count: 0, kind, origins, waiters };
            self.entries.insert(self.next_sequence, entry);
        }
        self.enqueue_entry(&key, origin, now_ms)
    }

    /// Appends the entry with `key` to the queue of `origin`, and returns whether it is in that
    /// queue now. A peer's repeat changes nothing. A client's repeat gets a new sequence number, so
    /// it is gossiped again.
    pub fn enqueue_entry(&mut self, key: &RecordKey, origin: Option<PeerKey>, now_ms: u64) -> bool {
        let Some(&number) = self.entry_numbers.get(key) else { return false };
        let has_capacity = self.has_capacity(origin, self.entries[&number].kind);
        let entry = self.entries.get_mut(&number).expect("each key has an entry");
        let index = entry.origins.iter().position(|(sender, _)| *sender == origin);
        if index.map_or(!has_capacity, |_| origin.is_some()) {
            return index.is_some();
        }
        if origin.is_none() || !entry.is_own() {
            entry.arrival_ms = now_ms;
        }
        let queue = self.queues.entry((origin, entry.kind)).or_default();
        if let Some(index) = index {
            queue.remove(&entry.origins.swap_remove(index).1);
            entry.repeat_count = entry.repeat_count.saturating_add(1);
        }
        queue.insert(self.next_sequence, number);
        entry.origins.push((origin, self.next_sequence));
        self.next_sequence += 1;
        if (origin, entry.kind) == (None, QueueKind::ENVELOPES)
            && !self.has_capacity(None, QueueKind::ENVELOPES)
        {
            self.envelope_saturation_count += 1;
        }
        true
    }

    /// Drops `reply` if the entry is not here or has too many waiters.
    pub fn add_waiter(&mut self, key: &RecordKey, reply: OutcomeReply) {
        if let Some(entry) =
            self.entry_numbers.get(key).and_then(|number| self.entries.get_mut(number))
        {
            entry.waiters.retain(|waiter| !waiter.is_closed());
            if entry.waiters.len() < MAX_WAITER_COUNT {
                entry.waiters.push(reply);
            }
        }
    }

    /// Removes the entry with `key`, if there is one, and sends its outcome to its waiters.
    pub fn resolve_entry(&mut self, key: &RecordKey, get_outcome: impl Fn(&Candidate) -> Outcome) {
        let Some(number) = self.entry_numbers.remove(key) else { return };
        let entry = self.entries.remove(&number).expect("each key has an entry");
        self.large_numbers.remove(&number);
        for (origin, sequence) in entry.origins {
            let queue =
                self.queues.get_mut(&(origin, entry.kind)).expect("each origin has a queue");
            queue.remove(&sequence);
            if queue.is_empty() {
                self.queues.remove(&(origin, entry.kind));
            }
        }
        for waiter in entry.waiters {
            let _ = waiter.send(get_outcome(&entry.candidate));
        }
    }

    /// Resolves the entries for which `get_outcome` has an outcome. It examines every entry of this
    /// server's clients and the next [`EVICTION_SCAN_RECORD_COUNT`] records of all, so a flood does
    /// not raise its cost.
    pub fn evict_entries(&mut self, get_outcome: impl Fn(&Entry) -> Option<Outcome>) {
        let (mut numbers, mut record_count) = (Vec::new(), 0);
        for (&number, entry) in self.entries.range(std::mem::take(&mut self.scan_start)..) {
            if record_count >= EVICTION_SCAN_RECORD_COUNT {
                self.scan_start = number;
                break;
            }
            record_count += entry.candidate.hashes.len().max(1);
            numbers.push(number);
        }
        numbers.extend(self.list_own_queues().flat_map(BTreeMap::values));
        costs::record_table_accesses(numbers.len());
        for number in numbers {
            if let Some(entry) = self.entries.get(&number)
                && let Some(outcome) = get_outcome(entry)
            {
                self.resolve_entry(&entry.candidate.get_key(), |_| outcome.clone());
            }
        }
    }

    /// Evicts every entry whose candidate fails `is_kept`. Their clients retry.
    pub fn retain_entries(&mut self, is_kept: impl Fn(&Candidate) -> bool) {
        let candidates = self.entries.values().map(|entry| &entry.candidate);
        let evicted = candidates.filter(|candidate| !is_kept(candidate));
        for key in evicted.map(Candidate::get_key).collect::<Vec<_>>() {
            self.resolve_entry(&key, |_| Err(Rejection::Unavailable));
        }
    }

    fn list_own_queues(&self) -> impl Iterator<Item = &BTreeMap<u64, u64>> {
        self.queues.iter().take_while(|((origin, _), _)| origin.is_none()).map(|(_, items)| items)
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::constants::MAX_GROUP_RECORD_COUNT;

    use super::*;
    use crate::replica::{pending::upload_batch::EnvelopeQueueState, testing::Fixture};

    #[test]
    fn a_flood_from_one_peer_comes_before_one_record_of_each_other_origin_at_most() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::new(4));
        let [flooder, peer] = [1, 2].map(|index| Some(fixture.get_key(index)));
        for origin in [flooder; 100].into_iter().chain([peer, None]) {
            mempool.insert(fixture.create_candidate(), origin, 0);
        }
        let origins: Vec<_> = mempool.list_entries().map(|(origin, _)| origin).collect();
        assert_eq!(origins[..4], [flooder, peer, None, flooder]);
    }

    #[test]
    fn an_entry_is_queued_once_for_each_origin_and_leaves_all_queues_together() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::new(4));
        let (candidate, peer) = (fixture.create_candidate(), Some(fixture.get_key(1)));
        let key = candidate.get_key();
        mempool.insert(candidate, peer, 0);
        for (origin, expected_end) in [(peer, 0), (None, 2), (None, 3)] {
            assert!(mempool.enqueue_entry(&key, origin, 0));
            assert_eq!(mempool.get_own_end(), expected_end);
        }
        assert_eq!((mempool.count_records(), mempool.list_entries().count()), (1, 2));
        mempool.resolve_entry(&key, |_| Err(Rejection::Expired));
        assert!(mempool.is_empty() && mempool.queues.is_empty());
    }

    #[test]
    fn an_eviction_scan_is_bounded_and_always_covers_the_own_entries() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::new(4));
        let group_count = EVICTION_SCAN_RECORD_COUNT / MAX_GROUP_RECORD_COUNT + 2;
        for group in fixture.create_groups(0, group_count * MAX_GROUP_RECORD_COUNT) {
            mempool.insert(fixture.verify_payload(group), Some(fixture.get_key(1)), 0);
        }
        mempool.insert(fixture.create_candidate(), None, 0);
        mempool.evict_entries(|_| Some(Err(Rejection::NoQuorum)));
        assert_eq!((mempool.entries.len(), mempool.get_own_end()), (2, 0));
        mempool.evict_entries(|_| Some(Err(Rejection::NoQuorum)));
        assert!(mempool.is_empty());
    }

    #[test]
    fn an_envelope_queue_that_fills_and_drains_between_two_reads_is_detected() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::new(40));
        let peer = Some(fixture.get_key(1));
        let read_queue = |mempool: &Mempool| EnvelopeQueueState::new(mempool, 0, 0);
        let (empty_state, mut keys) = (read_queue(&mempool), Vec::new());
        while mempool.has_capacity(None, QueueKind::ENVELOPES) {
            assert!(read_queue(&mempool).has_kept_capacity_since(&empty_state));
            // A record is cheaper to create than envelopes, so its entry gets their kind.
            let candidate = fixture.create_candidate();
            let key = candidate.get_key();
            mempool.insert(candidate, peer, 0);
            mempool.queues.remove(&(peer, QueueKind::Work));
            let entry = mempool.entries.get_mut(&mempool.entry_numbers[&key]).unwrap();
            (entry.kind, entry.origins) = (QueueKind::ENVELOPES, Vec::new());
            assert!(mempool.enqueue_entry(&key, None, 0));
            keys.push(key);
        }
        let full_state = read_queue(&mempool);
        mempool.resolve_entry(&keys[0], |_| Err(Rejection::Expired));
        let drained_state = read_queue(&mempool);
        assert!(!drained_state.has_kept_capacity_since(&empty_state));
        assert!(!drained_state.has_kept_capacity_since(&full_state));
        assert!(read_queue(&mempool).has_kept_capacity_since(&drained_state));
    }

    #[test]
    #[should_panic(expected = "unverified proof")]
    fn a_record_with_unverified_work_cannot_be_inserted() {
        let submission = Fixture::new(4).create_submissions(1).remove(0);
        Mempool::new(4).insert(Candidate::new(submission), None, 0);
    }
}
