//! What a server reports about mixing. All of it is agreed state, and so public.

use serde::{Deserialize, Serialize};

use crate::replica::Tip;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MixingStatus {
    pub open_batches: usize,
    pub shuffling_batches: usize,
    /// Those with all their hops, including the ones that wait for an older batch.
    pub decrypting_batches: usize,
    /// In all unfinished batches.
    pub envelopes: u64,
    /// These two are 0 unless the next batch to be appended is closed.
    pub oldest_batch_hops: usize,
    pub oldest_batch_age_ms: u64,
    /// These two are absent before the first key.
    pub key_age_ms: Option<u64>,
    pub key_holders: Option<usize>,
}

impl Tip {
    /// Returns `None` unless the servers mix.
    pub fn get_mixing_status(&self) -> Option<MixingStatus> {
        let (mixing, time_ms) = (self.ledger.get_mixing()?, self.ledger.time_ms);
        let (oldest, key) = (mixing.batches.values().next(), mixing.keys.get_latest_key());
        let mut status = MixingStatus {
            oldest_batch_hops: oldest.map_or(0, |batch| batch.authors.len()),
            oldest_batch_age_ms: oldest
                .and_then(|batch| batch.closing_ms)
                .map_or(0, |closing_ms| time_ms - closing_ms),
            key_age_ms: key.map(|key| time_ms - key.activation_ms),
            key_holders: key.map(|key| key.holders.get_count()),
            ..MixingStatus::default()
        };
        for batch in mixing.batches.values() {
            status.envelopes += u64::from(batch.envelope_count);
            match batch.closing_ms {
                None => status.open_batches += 1,
                Some(_) if batch.is_shuffled(&self.network) => status.decrypting_batches += 1,
                Some(_) => status.shuffling_batches += 1,
            }
        }
        Some(status)
    }
}
