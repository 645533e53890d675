//! The records that wait for a block, and the clients that wait for them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use qcf_protocol::{Digest, LogId, Rejection, ServerIndex, Submission, record::compute_record_id};
use tokio::sync::oneshot;

use crate::ledger::{RecordKey, to_record_key};

/// The records of its own clients that a server holds at once. A quorum of servers at this limit
/// fills several blocks, so a longer queue would only add latency.
const MAX_OWN_RECORD_COUNT: usize = 1024;
/// A peer may be a few blocks ahead, and so have replaced records that this server still holds.
const MAX_PEER_RECORD_COUNT: usize = 4 * MAX_OWN_RECORD_COUNT;
const MAX_WAITER_COUNT: usize = 4;

/// Takes the position of a committed record.
pub type PositionReply = oneshot::Sender<Result<u64, Rejection>>;

/// A submission with its hashes. In the mempool its work, if any, is verified.
pub struct Candidate {
    pub submission: Submission,
    pub id: Digest,
    pub leaf: Digest,
}

pub struct Entry {
    pub candidate: Candidate,
    pub arrival_ms: u64,
    /// The peer that sent it, or `None` for this server's own client.
    origin: Option<ServerIndex>,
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
    origin_counts: HashMap<Option<ServerIndex>, Counts>,
    /// The entries without work in each log.
    free_counts: HashMap<LogId, u64>,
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
        Self { id: compute_record_id(submission.log, &leaf), leaf, submission }
    }

    pub fn get_key(&self) -> RecordKey {
        to_record_key(&self.id)
    }
}

impl Entry {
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

    /// Returns the entries in the order in which a block takes them: the oldest of each origin in
    /// turn. One server's flood then takes neither the room nor the free allowance of the
    /// others.
    pub fn list_entries(&self) -> Vec<&Entry> {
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

    pub fn has_room(&self, origin: Option<ServerIndex>) -> bool {
        self.get_counts(origin).all < origin.map_or(MAX_OWN_RECORD_COUNT, |_| MAX_PEER_RECORD_COUNT)
    }

    /// Adds `candidate` as the latest entry. It replaces an entry of the same record, and keeps
    /// that entry's waiters and, if it has none itself, its work.
    pub fn insert(&mut self, mut candidate: Candidate, origin: Option<ServerIndex>, now_ms: u64) {
        let key = candidate.get_key();
        let mut waiters = Vec::new();
        if let Some(replaced) = self.remove(&key) {
            candidate.submission.work =
                candidate.submission.work.or(replaced.candidate.submission.work);
            waiters = replaced.waiters;
        }
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.own_sequences.extend(origin.is_none().then_some(sequence));
        let counts = self.origin_counts.entry(origin).or_default();
        counts.all += 1;
        if candidate.submission.work.is_none() {
            *self.free_counts.entry(candidate.submission.log).or_default() += 1;
            counts.free += 1;
        }
        self.sequences.insert(key, sequence);
        self.entries.insert(sequence, Entry { candidate, arrival_ms: now_ms, origin, waiters });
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

    /// Removes the record with `key` and tells its waiters `outcome`.
    pub fn resolve(&mut self, key: &RecordKey, outcome: Result<u64, Rejection>) {
        for waiter in self.remove(key).into_iter().flat_map(|entry| entry.waiters) {
            let _ = waiter.send(outcome);
        }
    }

    /// Resolves every entry for which `get_outcome` has an outcome.
    pub fn resolve_all(&mut self, get_outcome: impl Fn(&Entry) -> Option<Result<u64, Rejection>>) {
        let outcomes: Vec<_> = self
            .entries
            .values()
            .filter_map(|entry| Some((entry.candidate.get_key(), get_outcome(entry)?)))
            .collect();
        for (key, outcome) in outcomes {
            self.resolve(&key, outcome);
        }
    }

    fn get_counts(&self, origin: Option<ServerIndex>) -> Counts {
        self.origin_counts.get(&origin).copied().unwrap_or_default()
    }

    fn remove(&mut self, key: &RecordKey) -> Option<Entry> {
        let sequence = self.sequences.remove(key)?;
        let entry = self.entries.remove(&sequence)?;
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
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::ibe::G1Bytes;
    use qcf_protocol::Record;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_flood_from_one_peer_comes_before_one_record_of_each_other_origin_at_most() {
        let (mut mempool, mut rng) = (Mempool::default(), StdRng::seed_from_u64(1));
        let log = LogId { period: 0, mailbox: 0 };
        for origin in [Some(1); 100].into_iter().chain([Some(2), None]) {
            let record = Record::create_cover(&G1Bytes([0; 48]), 0, &mut rng);
            mempool.insert(Candidate::new(Submission { log, record, work: None }), origin, 0);
        }
        let origins: Vec<_> = mempool.list_entries().iter().map(|entry| entry.origin).collect();
        assert_eq!(origins[..4], [Some(1), Some(2), None, Some(1)]);
        assert_eq!(mempool.get_free_counts(log), (102, 4));
    }
}
