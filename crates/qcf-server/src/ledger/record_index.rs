//! The committed records that have not expired, so that a replay is recognized.

use std::collections::{BTreeMap, HashMap};

use qcf_protocol::{
    Digest, LogId, Network, constants::PAGE_RECORD_COUNT, record::compute_record_id,
};
use qcf_store::Store;

use super::Ledger;

/// The first half of a record's id. Only a sender can find two records with one key, and loses the
/// second.
pub type RecordKey = [u8; 16];

pub fn to_record_key(id: &Digest) -> RecordKey {
    *id.0.first_chunk().expect("a digest has 32 bytes")
}

/// Positions by expiry and key. It follows from the logs, so it is neither stored nor transferred.
#[derive(Default)]
pub struct RecordIndex(BTreeMap<u32, HashMap<RecordKey, u64>>);

impl RecordIndex {
    /// Reads the records that `ledger` has beyond `base` and that are unexpired at its time.
    /// Continues after an error, so that the store lists the damage of every log.
    pub fn collect(
        network: &Network,
        store: &Store,
        base: &Ledger,
        ledger: &Ledger,
    ) -> qcf_store::Result<Self> {
        let (mut index, mut result) = (Self::default(), Ok(()));
        // A record that expired this long ago entered its log before every unexpired one.
        let horizon_ms =
            ledger.time_ms.saturating_sub(network.get_schedule().get_max_lifetime_ms());
        for state in &ledger.periods {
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
                    for (position, record) in (start..)
                        .zip(&records)
                        .filter(|(_, record)| !record.is_expired(ledger.time_ms))
                    {
                        index.insert(
                            to_record_key(&compute_record_id(log, &record.hash_leaf())),
                            record.get_expiry_s(),
                            position,
                        );
                    }
                    end = if records.iter().any(|record| record.is_expired(horizon_ms)) {
                        first_position
                    } else {
                        start
                    };
                }
            }
        }
        result.map(|()| index)
    }

    pub fn get_position(&self, key: &RecordKey, expiry_s: u32) -> Option<u64> {
        self.0.get(&expiry_s)?.get(key).copied()
    }

    pub fn insert(&mut self, key: RecordKey, expiry_s: u32, position: u64) {
        self.0.entry(expiry_s).or_default().insert(key, position);
    }

    pub fn merge(&mut self, other: Self) {
        for (expiry_s, positions) in other.0 {
            self.0.entry(expiry_s).or_default().extend(positions);
        }
    }

    pub fn remove_expired(&mut self, time_ms: u64) {
        self.0.retain(|&expiry_s, _| u64::from(expiry_s) * 1000 >= time_ms);
    }
}
