//! The records that wait for a block, and the clients that wait for them.
//!
//! Each server that sends records, this one included, has two queues here: one for those with work
//! and one for those without. A record is stored once, and is in a queue of every server that sent
//! it.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use hashlink::LinkedHashMap;
use qcf_consensus::PeerKey;
use qcf_crypto::meter;
use qcf_protocol::{Digest, LogId, Rejection, Submission, record::compute_record_id};
use tokio::sync::oneshot;

use super::costs;
use crate::ledger::{RecordKey, to_record_key};

/// The capacity of each queue of this server's own clients. A quorum of servers at this limit
/// fills several blocks, so a longer queue would only add latency.
pub const MAX_OWN_RECORD_COUNT: usize = 1024;
/// The capacity of each queue of a peer, which may be a few blocks ahead, and so have replaced
/// records that this server still holds.
const MAX_PEER_RECORD_COUNT: usize = 4 * MAX_OWN_RECORD_COUNT;
const MAX_WAITER_COUNT: usize = 4;
/// The evicted records that stay available for rebuilding a proposal: two of the largest blocks.
const MAX_EVICTED_RECORD_COUNT: usize = 16_384;
/// The entries of peers that one call of [`Mempool::evict_entries`] examines.
const EVICTION_SCAN_COUNT: usize = 2048;

/// Takes the position of a committed record.
pub type PositionReply = oneshot::Sender<Result<u64, Rejection>>;

/// A submission with its hashes.
pub struct Candidate {
    pub submission: Submission,
    pub id: Digest,
    pub leaf: Digest,
    /// The difficulty at which its work was verified, and what that cost.
    verification: Option<(u32, Duration)>,
}

pub struct Entry {
    pub candidate: Candidate,
    /// When this server's client last submitted it, or else when it last entered a peer's queue.
    pub arrival_ms: u64,
    /// The peer that was charged for it.
    pub payer: Option<PeerKey>,
    /// The queues that hold it, one of each origin at most, with its sequence number in each.
    queue_items: Vec<(QueueId, u64)>,
    waiters: Vec<PositionReply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId {
    /// The peer that sent the records, or `None` for this server's own clients.
    origin: Option<PeerKey>,
    /// Whether `origin` sent them with work.
    is_paid: bool,
}

#[derive(Default)]
pub struct Mempool {
    /// By entry number, which is the order of arrival.
    entries: BTreeMap<u64, Entry>,
    entry_numbers: HashMap<RecordKey, u64>,
    /// Each maps sequence numbers to entry numbers. None is empty.
    queues: BTreeMap<QueueId, BTreeMap<u64, u64>>,
    /// Shared by all queues. An entry's number is its first sequence number.
    next_sequence: u64,
    /// The entries without work in each log.
    free_counts: HashMap<LogId, u64>,
    /// The entry number at which the next eviction scan starts.
    scan_start: u64,
    /// Oldest first. Another server may propose a record just after this one has evicted it.
    evicted: LinkedHashMap<RecordKey, Submission>,
}

impl Candidate {
    pub fn new(submission: Submission) -> Self {
        let leaf = submission.record.hash_leaf();
        Self { id: compute_record_id(submission.log, &leaf), leaf, submission, verification: None }
    }

    /// Returns `false` if the submission has work that does not meet `difficulty`.
    #[must_use]
    pub fn verify_work(&mut self, difficulty: u32) -> bool {
        let Some(work) = self.submission.work else { return true };
        let (is_valid, cost) = meter::measure(|| work.verify(&self.id, difficulty));
        self.verification = is_valid.then_some((difficulty, cost));
        is_valid
    }

    /// Returns whether the submission has no work, or work that was verified at `difficulty` or
    /// above.
    pub fn is_verified(&self, difficulty: u32) -> bool {
        self.submission.work.is_none()
            || self.verification.is_some_and(|(verified, _)| verified >= difficulty)
    }

    pub fn get_verification_cost(&self) -> Duration {
        self.verification.map_or(Duration::ZERO, |(_, cost)| cost)
    }

    pub fn get_key(&self) -> RecordKey {
        to_record_key(&self.id)
    }

    /// Returns the queue that it enters when `origin` sends it.
    pub fn select_queue(&self, origin: Option<PeerKey>) -> QueueId {
        QueueId { origin, is_paid: self.submission.work.is_some() }
    }
}

impl Entry {
    pub fn is_own(&self) -> bool {
        self.has_origin(None)
    }

    fn has_origin(&self, origin: Option<PeerKey>) -> bool {
        self.queue_items.iter().any(|(queue, _)| queue.origin == origin)
    }
}

impl Mempool {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, key: &RecordKey) -> Option<&Entry> {
        self.entries.get(self.entry_numbers.get(key)?)
    }

    /// Also finds a record that was recently evicted.
    pub fn find_submission(&self, key: &RecordKey) -> Option<&Submission> {
        self.get_entry(key).map(|entry| &entry.candidate.submission).or(self.evicted.get(key))
    }

    /// Returns the entries in the order in which a block takes them: the oldest of each queue in
    /// turn, with the queue's origin. An entry appears once for each origin. One server's flood then
    /// takes neither the capacity nor the free allowance of the others, and delays no record that
    /// another has sent too.
    pub fn list_entries(&self) -> impl Iterator<Item = (Option<PeerKey>, &Entry)> {
        let mut queues = Vec::from_iter(&self.queues);
        queues.sort_by_key(|(_, items)| items.keys().next());
        let mut cursors: VecDeque<_> =
            queues.into_iter().map(|(queue, items)| (queue.origin, items.values())).collect();
        std::iter::from_fn(move || {
            let (origin, mut numbers) = cursors.pop_front()?;
            costs::record_table_accesses(1);
            let entry = &self.entries[numbers.next().expect("no queue is empty")];
            cursors.extend((numbers.len() > 0).then_some((origin, numbers)));
            Some((origin, entry))
        })
    }

    /// Returns the sequence number after that of the latest entry of this server's clients.
    pub fn get_own_end(&self) -> u64 {
        let last_items = self.list_own_queues().filter_map(BTreeMap::last_key_value);
        last_items.map(|(sequence, _)| sequence + 1).max().unwrap_or(0)
    }

    /// Returns the submissions of this server's clients from `first_sequence` on.
    pub fn list_own_submissions(&self, first_sequence: u64) -> Vec<Submission> {
        (self.list_own_queues().flat_map(|items| items.range(first_sequence..)))
            .map(|(_, number)| self.entries[number].candidate.submission.clone())
            .collect()
    }

    /// Returns how many entries without work are in `log`, and how many at most come before the
    /// next one of this server's clients.
    pub fn get_free_counts(&self, log: LogId) -> (u64, u64) {
        let turn_count = self.get_length(QueueId { origin: None, is_paid: false }) + 1;
        let free_queues = self.queues.iter().filter(|(queue, _)| !queue.is_paid);
        let item_count: usize = free_queues.map(|(_, items)| items.len().min(turn_count)).sum();
        (self.free_counts.get(&log).copied().unwrap_or(0), item_count.min(self.get_count()) as u64)
    }

    pub fn is_work_verified(&self, key: &RecordKey, submission: &Submission) -> bool {
        self.get_entry(key).is_some_and(|entry| entry.candidate.submission == *submission)
    }

    /// Returns whether a peer's `queue` has more records than an honest server has waiting, with
    /// those of a block that it has committed first.
    pub fn has_excess_records(&self, queue: QueueId) -> bool {
        self.get_length(queue) >= MAX_OWN_RECORD_COUNT * 3 / 2
    }

    pub fn has_capacity(&self, queue: QueueId) -> bool {
        self.get_length(queue)
            < queue.origin.map_or(MAX_OWN_RECORD_COUNT, |_| MAX_PEER_RECORD_COUNT)
    }

    /// Stores `candidate`, and calls [`Self::enqueue_entry`] for `origin`. If the record is here
    /// already, its entry gains the work that it lacked.
    pub fn insert(&mut self, candidate: Candidate, origin: Option<PeerKey>, now_ms: u64) {
        let (key, queue) = (candidate.get_key(), candidate.select_queue(origin));
        assert!(candidate.is_verified(0), "a record with unverified work entered the mempool");
        assert!(self.has_capacity(queue), "{queue:?} is full");
        let log = candidate.submission.log;
        let number = *self.entry_numbers.entry(key).or_insert(self.next_sequence);
        match self.entries.get_mut(&number) {
            None => {
                if !queue.is_paid {
                    *self.free_counts.entry(log).or_default() += 1;
                }
                let (payer, queue_items, waiters) = (origin, Vec::new(), Vec::new());
                let entry = Entry { candidate, arrival_ms: now_ms, payer, queue_items, waiters };
                self.entries.insert(number, entry);
            }
            Some(entry) if queue.is_paid && entry.candidate.submission.work.is_none() => {
                (entry.candidate, entry.payer) = (candidate, origin);
                self.decrement_free_count(log);
            }
            Some(_) => {}
        }
        self.enqueue_entry(&key, queue, now_ms);
    }

    /// Appends the entry with `key`, if there is one, to `queue`, unless that is full. A peer's
    /// repeat changes nothing. A client's repeat gets a new sequence number, so it is gossiped again.
    pub fn enqueue_entry(&mut self, key: &RecordKey, queue: QueueId, now_ms: u64) {
        let Some(&number) = self.entry_numbers.get(key).filter(|_| self.has_capacity(queue)) else {
            return;
        };
        let entry = self.entries.get_mut(&number).expect("each key has an entry");
        if queue.origin.is_some() && entry.has_origin(queue.origin) {
            return;
        }
        if queue.origin.is_none() || !entry.is_own() {
            entry.arrival_ms = now_ms;
        }
        let replaced =
            entry.queue_items.extract_if(.., |item| item.0.origin == queue.origin).next();
        entry.queue_items.reserve_exact(1);
        entry.queue_items.push((queue, self.next_sequence));
        self.queues.entry(queue).or_default().insert(self.next_sequence, number);
        self.next_sequence += 1;
        replaced.into_iter().for_each(|item| self.remove_queue_item(item));
    }

    /// Drops `reply` if the record is not here or has too many waiters.
    pub fn add_waiter(&mut self, key: &RecordKey, reply: PositionReply) {
        if let Some(entry) =
            self.entry_numbers.get(key).and_then(|number| self.entries.get_mut(number))
        {
            entry.waiters.retain(|waiter| !waiter.is_closed());
            if entry.waiters.len() < MAX_WAITER_COUNT {
                entry.waiters.push(reply);
            }
        }
    }

    /// Removes and returns the entry with `key`, and sends `outcome` to its waiters.
    pub fn resolve_entry(
        &mut self,
        key: &RecordKey,
        outcome: Result<u64, Rejection>,
    ) -> Option<Entry> {
        let mut entry = self.remove(key)?;
        for waiter in entry.waiters.drain(..) {
            let _ = waiter.send(outcome);
        }
        if outcome.is_err() {
            self.evicted.insert(*key, entry.candidate.submission.clone());
            if self.evicted.len() > MAX_EVICTED_RECORD_COUNT {
                self.evicted.pop_front();
            }
        }
        Some(entry)
    }

    /// Resolves the entries for which `get_outcome` has an outcome. It examines every entry of this
    /// server's clients and the next [`EVICTION_SCAN_COUNT`] of all, so a flood does not raise its
    /// cost.
    pub fn evict_entries(
        &mut self,
        mut get_outcome: impl FnMut(&Entry) -> Option<Result<u64, Rejection>>,
    ) {
        let mut remaining = self.entries.range(self.scan_start..).map(|(number, _)| *number);
        let mut numbers: Vec<_> = remaining.by_ref().take(EVICTION_SCAN_COUNT).collect();
        self.scan_start = remaining.next().unwrap_or(0);
        numbers.extend(self.list_own_queues().flat_map(BTreeMap::values));
        costs::record_table_accesses(numbers.len());
        for number in numbers {
            if let Some(entry) = self.entries.get(&number)
                && let Some(outcome) = get_outcome(entry)
            {
                self.resolve_entry(&entry.candidate.get_key(), outcome);
            }
        }
    }

    /// Evicts the entries whose work was verified below `difficulty`. Their clients retry.
    pub fn evict_underpaid_entries(&mut self, difficulty: u32) {
        let candidates = self.entries.values().map(|entry| &entry.candidate);
        let underpaid = candidates.filter(|candidate| !candidate.is_verified(difficulty));
        for key in underpaid.map(Candidate::get_key).collect::<Vec<_>>() {
            self.resolve_entry(&key, Err(Rejection::Unavailable));
        }
    }

    fn get_length(&self, queue: QueueId) -> usize {
        self.queues.get(&queue).map_or(0, BTreeMap::len)
    }

    fn list_own_queues(&self) -> impl Iterator<Item = &BTreeMap<u64, u64>> {
        self.queues.iter().take_while(|(queue, _)| queue.origin.is_none()).map(|(_, items)| items)
    }

    fn remove(&mut self, key: &RecordKey) -> Option<Entry> {
        let number = self.entry_numbers.remove(key)?;
        let entry = self.entries.remove(&number).expect("each key has an entry");
        entry.queue_items.iter().for_each(|&item| self.remove_queue_item(item));
        if entry.candidate.submission.work.is_none() {
            self.decrement_free_count(entry.candidate.submission.log);
        }
        Some(entry)
    }

    fn remove_queue_item(&mut self, (queue, sequence): (QueueId, u64)) {
        let items = self.queues.get_mut(&queue).expect("each item has a queue");
        items.remove(&sequence);
        if items.is_empty() {
            self.queues.remove(&queue);
        }
    }

    fn decrement_free_count(&mut self, log: LogId) {
        if let Some(count @ 2..) = self.free_counts.remove(&log) {
            self.free_counts.insert(log, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::{Fixture, TRIVIAL_WORK, verify_submission};

    #[test]
    fn a_flood_from_one_peer_comes_before_one_record_of_each_other_origin_at_most() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::default());
        let [flooder, peer] = [1, 2].map(|index| Some(fixture.get_key(index)));
        for origin in [flooder; 100].into_iter().chain([peer, None]) {
            mempool.insert(fixture.create_candidate(None), origin, 0);
        }
        let origins: Vec<_> = mempool.list_entries().map(|(origin, _)| origin).collect();
        assert_eq!(origins[..4], [flooder, peer, None, flooder]);
        assert_eq!(mempool.get_free_counts(LogId { period: 0, mailbox: 0 }), (102, 4));
    }

    #[test]
    fn a_flooding_peer_delays_no_record_that_an_honest_one_has_sent_too() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::default());
        let [flooder, peer] = [1, 2].map(|index| fixture.get_key(index));
        (0..100).for_each(|_| mempool.insert(fixture.create_candidate(None), Some(flooder), 0));
        let find_index = |mempool: &Mempool, key| {
            mempool.list_entries().position(|(_, entry)| entry.candidate.get_key() == key)
        };
        let candidate = fixture.create_candidate(None);
        let (key, submission) = (candidate.get_key(), candidate.submission.clone());
        mempool.insert(candidate, Some(flooder), 0);
        assert_eq!(find_index(&mempool, key), Some(100));
        mempool.insert(Candidate::new(submission.clone()), Some(peer), 0);
        assert_eq!(find_index(&mempool, key), Some(1));

        let paid = Submission { work: Some(TRIVIAL_WORK), ..submission };
        mempool.insert(verify_submission(paid.clone()), Some(flooder), 0);
        assert_eq!(find_index(&mempool, key), Some(1));
        assert!(mempool.is_work_verified(&key, &paid));
        assert_eq!(mempool.get_free_counts(paid.log).0, 100);
        assert_eq!(mempool.list_entries().count(), 102);
        mempool.resolve_entry(&key, Ok(0));
        assert_eq!(mempool.list_entries().count(), 100);
    }

    #[test]
    fn a_repeat_of_a_client_is_listed_for_gossip_again_and_queued_once() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::default());
        let submissions = fixture.create_submissions(1, None);
        for _ in 0..2 {
            let own_end = mempool.get_own_end();
            mempool.insert(Candidate::new(submissions[0].clone()), None, 0);
            assert_eq!(mempool.list_own_submissions(own_end), submissions);
            assert_eq!(mempool.list_entries().count(), 1);
        }
    }

    #[test]
    fn an_eviction_scan_is_bounded_and_always_covers_the_own_records() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::default());
        let origins =
            [Some(fixture.get_key(1)); EVICTION_SCAN_COUNT + 10].into_iter().chain([None]);
        origins.for_each(|origin| mempool.insert(fixture.create_candidate(None), origin, 0));
        mempool.evict_entries(|_| Some(Err(Rejection::NoQuorum)));
        assert_eq!((mempool.get_count(), mempool.get_own_end()), (10, 0));
        mempool.evict_entries(|_| Some(Err(Rejection::NoQuorum)));
        assert_eq!(mempool.get_count(), 0);
    }

    #[test]
    fn an_evicted_record_can_rebuild_a_proposal_but_its_work_counts_as_unverified() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::default());
        let candidate = fixture.create_candidate(Some(TRIVIAL_WORK));
        let (key, submission) = (candidate.get_key(), candidate.submission.clone());
        mempool.insert(candidate, None, 0);
        mempool.evict_underpaid_entries(4);
        assert!(mempool.is_work_verified(&key, &submission));
        mempool.evict_underpaid_entries(5);
        assert!(!mempool.is_work_verified(&key, &submission));
        assert_eq!(mempool.find_submission(&key), Some(&submission));
    }

    #[test]
    #[should_panic(expected = "unverified work")]
    fn a_record_with_unverified_work_cannot_be_inserted() {
        let submission = Fixture::new(4).create_submissions(1, Some(TRIVIAL_WORK)).remove(0);
        Mempool::default().insert(Candidate::new(submission), None, 0);
    }
}
