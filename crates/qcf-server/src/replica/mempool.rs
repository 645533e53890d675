//! The records that wait for a block, and the clients that wait for them.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use hashlink::LinkedHashMap;
use qcf_consensus::PeerKey;
use qcf_crypto::meter;
use qcf_protocol::{Digest, LogId, Rejection, Submission, record::compute_record_id};
use tokio::sync::oneshot;

use super::costs;
use crate::ledger::{RecordKey, to_record_key};

/// The records of its own clients that a server holds at once. A quorum of servers at this limit
/// fills several blocks, so a longer queue would only add latency.
pub const MAX_OWN_RECORD_COUNT: usize = 1024;
/// A peer may be a few blocks ahead, and so have replaced records that this server still holds.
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
    pub arrival_ms: u64,
    /// The peer in whose turn a block takes it, or `None` for this server's own client.
    origin: Option<PeerKey>,
    /// The peer that was charged for it.
    pub payer: Option<PeerKey>,
    /// The entries of `origin` that came before it when it was appended.
    initial_rank: usize,
    waiters: Vec<PositionReply>,
}

#[derive(Default)]
pub struct Mempool {
    /// By sequence number, which is the order of arrival.
    entries: BTreeMap<u64, Entry>,
    sequences: HashMap<RecordKey, u64>,
    next_sequence: u64,
    /// The sequence numbers of the entries of this server's clients.
    own_sequences: BTreeSet<u64>,
    origin_counts: HashMap<Option<PeerKey>, Counts>,
    /// The entries without work in each log.
    free_counts: HashMap<LogId, u64>,
    /// The sequence number at which the next eviction scan starts.
    scan_sequence: u64,
    /// Oldest first. Another server may propose a record just after this one has evicted it.
    evicted: LinkedHashMap<RecordKey, Submission>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    all: usize,
    /// The entries without work.
    free: u64,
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
}

impl Entry {
    pub fn get_origin(&self) -> Option<PeerKey> {
        self.origin
    }

    pub fn is_own(&self) -> bool {
        self.origin.is_none()
    }
}

impl Mempool {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, key: &RecordKey) -> Option<&Entry> {
        self.entries.get(self.sequences.get(key)?)
    }

    /// Also finds a record that was recently evicted.
    pub fn find_submission(&self, key: &RecordKey) -> Option<&Submission> {
        self.get_entry(key).map(|entry| &entry.candidate.submission).or(self.evicted.get(key))
    }

    /// Returns the entries in the order in which a block takes them: the oldest of each origin in
    /// turn. One server's flood then takes neither the room nor the free allowance of the
    /// others.
    pub fn list_entries(&self) -> Vec<&Entry> {
        costs::record_table_accesses(self.entries.len());
        let mut ranks = HashMap::<_, usize>::new();
        let mut take_rank =
            |origin| *ranks.entry(origin).and_modify(|rank| *rank += 1).or_default();
        let mut ranked: Vec<_> =
            self.entries.values().map(|entry| (take_rank(entry.origin), entry)).collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, entry)| entry).collect()
    }

    /// Returns the sequence number after that of the latest entry of this server's clients.
    pub fn get_own_end(&self) -> u64 {
        self.own_sequences.last().map_or(0, |sequence| sequence + 1)
    }

    /// Returns the submissions of this server's clients from `first_sequence` on.
    pub fn list_own_submissions(&self, first_sequence: u64) -> Vec<Submission> {
        self.own_sequences
            .range(first_sequence..)
            .map(|sequence| self.entries[sequence].candidate.submission.clone())
            .collect()
    }

    /// Returns how many entries without work are in `log`, and how many in all come before the next
    /// one of this server's clients.
    pub fn get_free_counts(&self, log: LogId) -> (u64, u64) {
        let turn_count = self.get_counts(None).free + 1;
        let overall_count =
            self.origin_counts.values().map(|counts| counts.free.min(turn_count)).sum();
        (self.free_counts.get(&log).copied().unwrap_or(0), overall_count)
    }

    pub fn is_work_verified(&self, key: &RecordKey, submission: &Submission) -> bool {
        self.get_entry(key).is_some_and(|entry| entry.candidate.submission == *submission)
    }

    /// Returns whether `peer` has more records here than an honest server has waiting, with those
    /// of a block that it has committed first.
    pub fn has_excess_records(&self, peer: PeerKey) -> bool {
        self.get_counts(Some(peer)).all >= MAX_OWN_RECORD_COUNT * 3 / 2
    }

    pub fn has_capacity(&self, origin: Option<PeerKey>) -> bool {
        self.get_counts(origin).all < origin.map_or(MAX_OWN_RECORD_COUNT, |_| MAX_PEER_RECORD_COUNT)
    }

    /// Adds `candidate` as the latest entry of `origin`.
    ///
    /// If the record is here already, its entry gains the work that it lacked. It moves only if
    /// `origin` is this server's own client, so no peer can put a record behind its flood.
    pub fn insert(&mut self, candidate: Candidate, origin: Option<PeerKey>, now_ms: u64) {
        assert!(candidate.is_verified(0), "a record with unverified work entered the mempool");
        assert!(self.has_capacity(origin), "the mempool is full for origin {origin:?}");
        let key = candidate.get_key();
        let Some((sequence, mut entry)) = self.remove(&key) else {
            let (payer, waiters) = (origin, Vec::new());
            let entry =
                Entry { candidate, arrival_ms: now_ms, origin, payer, initial_rank: 0, waiters };
            return self.append_entry(entry, origin, now_ms);
        };
        if entry.candidate.submission.work.is_none() && candidate.submission.work.is_some() {
            (entry.candidate, entry.payer) = (candidate, origin);
        }
        match origin {
            None => self.append_entry(entry, None, now_ms),
            Some(_) => self.insert_entry(sequence, entry),
        }
    }

    /// `peer` has sent the record with `key` too. Its entry moves to `peer` if that more than halves
    /// its rank, so a record that a faulty server put behind its flood is not delayed once an honest
    /// one has it. Each move lowers the bound on its rank, so faulty servers gain little by moves.
    pub fn promote_entry(&mut self, key: &RecordKey, peer: PeerKey, now_ms: u64) {
        let is_promoted = self.get_entry(key).is_some_and(|entry| {
            !entry.is_own()
                && entry.origin != Some(peer)
                && 2 * self.get_counts(Some(peer)).all < entry.initial_rank
        });
        if is_promoted {
            self.move_entry(key, peer, now_ms);
        }
    }

    /// Makes the record with `key` the latest entry of `peer`, if that has capacity.
    pub fn move_entry(&mut self, key: &RecordKey, peer: PeerKey, now_ms: u64) {
        if self.has_capacity(Some(peer))
            && let Some((_, entry)) = self.remove(key)
        {
            self.append_entry(entry, Some(peer), now_ms);
        }
    }

    /// Drops `reply` if the record is not here or has too many waiters.
    pub fn add_waiter(&mut self, key: &RecordKey, reply: PositionReply) {
        if let Some(entry) =
            self.sequences.get(key).and_then(|sequence| self.entries.get_mut(sequence))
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
        let (_, mut entry) = self.remove(key)?;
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
        let mut remaining = self.entries.range(self.scan_sequence..).map(|(sequence, _)| *sequence);
        let mut sequences: Vec<_> = remaining.by_ref().take(EVICTION_SCAN_COUNT).collect();
        self.scan_sequence = remaining.next().unwrap_or(0);
        sequences.extend(&self.own_sequences);
        costs::record_table_accesses(sequences.len());
        for sequence in sequences {
            if let Some(entry) = self.entries.get(&sequence)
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

    fn get_counts(&self, origin: Option<PeerKey>) -> Counts {
        self.origin_counts.get(&origin).copied().unwrap_or_default()
    }

    fn append_entry(&mut self, entry: Entry, origin: Option<PeerKey>, now_ms: u64) {
        let initial_rank = self.get_counts(origin).all;
        self.insert_entry(
            self.next_sequence,
            Entry { arrival_ms: now_ms, origin, initial_rank, ..entry },
        );
        self.next_sequence += 1;
    }

    fn insert_entry(&mut self, sequence: u64, entry: Entry) {
        self.own_sequences.extend(entry.is_own().then_some(sequence));
        let counts = self.origin_counts.entry(entry.origin).or_default();
        counts.all += 1;
        if entry.candidate.submission.work.is_none() {
            *self.free_counts.entry(entry.candidate.submission.log).or_default() += 1;
            counts.free += 1;
        }
        self.sequences.insert(entry.candidate.get_key(), sequence);
        self.entries.insert(sequence, entry);
    }

    /// Returns the entry with its sequence number.
    fn remove(&mut self, key: &RecordKey) -> Option<(u64, Entry)> {
        let sequence = self.sequences.remove(key)?;
        let entry = self.entries.remove(&sequence).expect("each key has an entry");
        self.own_sequences.remove(&sequence);
        let counts = self.origin_counts.entry(entry.origin).or_default();
        counts.all -= 1;
        let Submission { log, work, .. } = &entry.candidate.submission;
        if work.is_none() {
            counts.free -= 1;
            match self.free_counts.remove(log) {
                Some(count) if count > 1 => drop(self.free_counts.insert(*log, count - 1)),
                _ => {}
            }
        }
        Some((sequence, entry))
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
        let origins: Vec<_> = mempool.list_entries().iter().map(|entry| entry.origin).collect();
        assert_eq!(origins[..4], [flooder, peer, None, flooder]);
        assert_eq!(mempool.get_free_counts(LogId { period: 0, mailbox: 0 }), (102, 4));
    }

    #[test]
    fn a_flooding_peer_delays_no_record_that_an_honest_one_has_sent_too() {
        let (mut fixture, mut mempool) = (Fixture::new(4), Mempool::default());
        let [flooder, peer] = [1, 2].map(|index| fixture.get_key(index));
        (0..100).for_each(|_| mempool.insert(fixture.create_candidate(None), Some(flooder), 0));
        let find_index = |mempool: &Mempool, key| {
            mempool.list_entries().iter().position(|entry| entry.candidate.get_key() == key)
        };
        let candidate = fixture.create_candidate(None);
        let (key, submission) = (candidate.get_key(), candidate.submission.clone());
        mempool.insert(candidate, Some(flooder), 0);
        assert_eq!(find_index(&mempool, key), Some(100));
        mempool.promote_entry(&key, peer, 0);
        assert_eq!(find_index(&mempool, key), Some(1));

        mempool.promote_entry(&key, flooder, 0);
        let paid = Submission { work: Some(TRIVIAL_WORK), ..submission };
        mempool.insert(verify_submission(paid.clone()), Some(flooder), 0);
        assert_eq!(find_index(&mempool, key), Some(1));
        assert!(mempool.is_work_verified(&key, &paid));
        assert_eq!(mempool.get_free_counts(paid.log).0, 100);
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
