//! The committed records and envelopes that a later block could hold, so that a replay is recognized.
//! Each `time_ms` here is a ledger's `expiry_cutoff_ms`.

use std::collections::{BTreeMap, HashMap, hash_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Digest, LogId, Network, Record,
    constants::PAGE_RECORD_COUNT,
    mixing::{ENVELOPE_RECORD_COUNT, StoredEnvelope, TableKind},
    record::compute_record_id,
};
use qcf_store::Store;

use super::Ledger;

/// The first half of a record's id. Only a sender can find two records with one key, and loses the
/// second.
pub type RecordKey = [u8; 16];
/// A key with its expiry.
pub type IndexKey = (RecordKey, u32);

pub fn to_record_key(id: &Digest) -> RecordKey {
    *id.0.first_chunk().expect("a digest has 32 bytes")
}

/// Positions by expiry and key. It follows from the logs, and is stored only to spare a start the
/// hashing of every unexpired record.
#[derive(Default)]
pub struct RecordIndex {
    buckets: BTreeMap<u32, Bucket>,
    /// What was inserted since the last [`Self::take_update`].
    unsaved_entries: Vec<IndexEntry>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct IndexEntry {
    key: RecordKey,
    pub expiry_s: u32,
    position: u64,
}

/// What one commit changes in a [`RecordIndex`].
#[derive(Default)]
pub struct IndexUpdate {
    pub entries: Vec<IndexEntry>,
    /// That of the whole index after the commit.
    pub checksum: IndexChecksum,
}

/// A sum over all entries, which shows whether a stored index is complete and undamaged. Nobody
/// chooses which entries a disk loses, so it need not resist collisions.
pub type IndexChecksum = u128;

/// The records of one expiry.
#[derive(Default)]
struct Bucket {
    positions: HashMap<RecordKey, u64>,
    checksum: IndexChecksum,
}

impl RecordIndex {
    /// Returns the index of the stored `entries` at `time_ms`. They may repeat.
    pub fn restore(entries: &[IndexEntry], time_ms: u64) -> Self {
        let runs = entries.chunk_by(|left, right| left.expiry_s == right.expiry_s);
        let mut runs_by_expiry = BTreeMap::<u32, Vec<&[IndexEntry]>>::new();
        for run in runs.filter(|run| !is_expired(run[0].expiry_s, time_ms)) {
            runs_by_expiry.entry(run[0].expiry_s).or_default().push(run);
        }
        let create_bucket = |(expiry_s, runs): (u32, Vec<&[IndexEntry]>)| {
            let mut bucket = Bucket::default();
            bucket.positions.reserve(runs.iter().map(|run| run.len()).sum());
            runs.into_iter().flatten().for_each(|entry| bucket.insert_entry(*entry));
            (expiry_s, bucket)
        };
        Self { buckets: runs_by_expiry.into_iter().map(create_bucket).collect(), ..Self::default() }
    }

    /// Reads the records that `ledger` has beyond `base` and that are unexpired at its time.
    /// Continues after an error, so that the store lists the damage of every log.
    pub fn collect(
        network: &Network,
        store: &Store,
        base: &Ledger,
        ledger: &Ledger,
    ) -> qcf_store::Result<Self> {
        let (mut index, mut result) = (Self::default(), Ok(()));
        let cutoff_ms = ledger.expiry_cutoff_ms;
        // A record that expired this long ago entered its log before every unexpired one.
        let late_expiry_ms = ledger.get_mixing().and_then(|mixing| mixing.find_late_expiry_ms());
        let horizon_ms = (cutoff_ms.min(late_expiry_ms.unwrap_or(u64::MAX)))
            .saturating_sub(network.get_max_record_lifetime_ms());
        for state in &ledger.periods {
            let kind = TableKind::from_table(state.period);
            if matches!(kind, TableKind::Manifests { .. }) {
                continue;
            }
            for (mailbox, contents) in (0..).zip(&state.mailboxes) {
                let log = LogId { period: state.period, mailbox };
                let (first_position, mut end) = (base.get_length(log), contents.head.length);
                while end > first_position {
                    let start =
                        first_position.max((end - 1) / PAGE_RECORD_COUNT * PAGE_RECORD_COUNT);
                    let records = match store.read_records(log.period, mailbox, start..end) {
                        Ok(records) => records.unwrap_or_default(),
                        Err(error) => {
                            result = Err(error);
                            break;
                        }
                    };
                    for (position, record) in (start..).zip(&records) {
                        if let Some((key, expiry_s)) = derive_key(log, position, record, cutoff_ms)
                        {
                            index.insert(key, expiry_s, position);
                        }
                    }
                    let is_past_horizon = kind == TableKind::Mailboxes
                        && records.iter().any(|record| record.is_expired(horizon_ms));
                    end = if is_past_horizon { first_position } else { start };
                }
            }
        }
        result.map(|()| index)
    }

    pub fn has_expiry(&self, expiry_s: u32) -> bool {
        self.buckets.contains_key(&expiry_s)
    }

    pub fn get_position(&self, key: &RecordKey, expiry_s: u32) -> Option<u64> {
        self.buckets.get(&expiry_s)?.positions.get(key).copied()
    }

    pub fn insert(&mut self, key: RecordKey, expiry_s: u32, position: u64) {
        let entry = IndexEntry { key, expiry_s, position };
        self.buckets.entry(expiry_s).or_default().insert_entry(entry);
        self.unsaved_entries.push(entry);
    }

    pub fn merge(&mut self, mut other: Self) {
        self.unsaved_entries.append(&mut other.unsaved_entries);
        for (expiry_s, mut smaller) in other.buckets {
            let larger = self.buckets.entry(expiry_s).or_default();
            if larger.positions.len() < smaller.positions.len() {
                std::mem::swap(larger, &mut smaller);
            }
            for (key, position) in smaller.positions {
                larger.insert_entry(IndexEntry { key, expiry_s, position });
            }
        }
    }

    pub fn remove_expired(&mut self, time_ms: u64) {
        while let Some(first) = self.buckets.first_entry()
            && is_expired(*first.key(), time_ms)
        {
            first.remove();
        }
    }

    pub fn compute_checksum(&self) -> IndexChecksum {
        self.buckets.values().fold(0, |sum, bucket| sum.wrapping_add(bucket.checksum))
    }

    pub fn take_update(&mut self) -> IndexUpdate {
        let entries = std::mem::take(&mut self.unsaved_entries);
        IndexUpdate { entries, checksum: self.compute_checksum() }
    }
}

impl Bucket {
    /// A key keeps its first position.
    fn insert_entry(&mut self, IndexEntry { key, expiry_s, position }: IndexEntry) {
        if let Entry::Vacant(vacant) = self.positions.entry(key) {
            vacant.insert(position);
            // An odd factor keeps every bit of the key.
            let factor = u128::from(position) << 33 | u128::from(expiry_s) << 1 | 1;
            self.checksum =
                self.checksum.wrapping_add(u128::from_le_bytes(key).wrapping_mul(factor));
        }
    }
}

/// Returns `None` for a record that the index omits at `time_ms`.
fn derive_key(log: LogId, position: u64, record: &Record, time_ms: u64) -> Option<IndexKey> {
    match TableKind::from_table(log.period) {
        TableKind::Mailboxes if !record.is_expired(time_ms) => Some((
            to_record_key(&compute_record_id(log, &record.hash_leaf())),
            record.get_expiry_s(),
        )),
        TableKind::Envelopes { expiry_s } if position.is_multiple_of(ENVELOPE_RECORD_COUNT) => {
            Some((to_record_key(&StoredEnvelope::compute_key(record)), expiry_s))
        }
        _ => None,
    }
}

fn is_expired(expiry_s: u32, time_ms: u64) -> bool {
    u64::from(expiry_s) * 1000 < time_ms
}
