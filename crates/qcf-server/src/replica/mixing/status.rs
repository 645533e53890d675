//! What a server reports about mixing. None of it depends on who sent or received an envelope.

use std::collections::BTreeMap;

use qcf_protocol::{
    ServerIndex,
    mixing::{BatchProgress, BatchStage, GrowthReport, MixingReport, ProofKind},
};
use serde::{Deserialize, Serialize};

use crate::replica::{ReplicaHandle, Tip};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MixingStatus {
    pub open_batches: usize,
    pub shuffling_batches: usize,
    /// Those with all their hops, including the ones that wait for an older batch.
    pub decrypting_batches: usize,
    /// In all unfinished batches.
    pub envelopes: u64,
    /// Whether blocks refuse envelopes until a batch is finished.
    #[serde(default)]
    pub is_backlog_full: bool,
    /// These two are 0 unless the next batch to be appended is closed.
    pub oldest_batch_hops: usize,
    pub oldest_batch_age_ms: u64,
    /// These two are absent before the first key.
    pub key_age_ms: Option<u64>,
    pub key_holders: Option<usize>,
    /// The keys in use that have too few holders to decrypt. Blocks take no envelope for them.
    #[serde(default)]
    pub unusable_key_count: usize,
    /// The unfinished ones, oldest first. The metrics omit the lists.
    pub batches: Vec<BatchStatus>,
    /// The servers of the roster whose signature on an invalid proof or a double vote this one has seen.
    pub faults: Vec<FaultStatus>,
    /// The same by `server_INDEX`, which gives each a metric.
    pub is_faulty: BTreeMap<String, bool>,
    /// The length of `is_faulty`.
    #[serde(default)]
    pub faulty_server_count: usize,
    pub invalid_proofs_total: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchStatus {
    pub slot: u64,
    pub index: u16,
    #[serde(flatten)]
    pub progress: BatchProgress,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultStatus {
    pub server: ServerIndex,
    pub proof: ProofKind,
}

impl ReplicaHandle {
    pub fn get_growth_report(&self) -> GrowthReport {
        self.growth.lock().get_report()
    }

    /// Returns a part of the evidence file of `fault`, and the size of that file.
    pub fn read_evidence(
        &self,
        fault: (ServerIndex, ProofKind),
        offset: u64,
    ) -> Option<(Vec<u8>, u64)> {
        self.evidence.read_part(&self.get_tip()?.network, fault, offset)
    }

    /// Returns `None` unless the servers mix.
    pub fn get_mixing_status(&self, tip: &Tip) -> Option<MixingStatus> {
        let (status, report) = (tip.get_mixing_status()?, self.create_mixing_report(tip)?);
        let (batches, faults) = (report.batches.into_iter(), report.faults.into_iter());
        let is_faulty = BTreeMap::from_iter(
            faults.clone().map(|(server, _)| (format!("server_{server}"), true)),
        );
        Some(MixingStatus {
            batches: batches
                .map(|(id, progress)| BatchStatus { slot: id.slot, index: id.index, progress })
                .collect(),
            faulty_server_count: is_faulty.len(),
            is_faulty,
            faults: faults.map(|(server, proof)| FaultStatus { server, proof }).collect(),
            invalid_proofs_total: self.evidence.count_findings(),
            ..status
        })
    }

    /// Returns `None` unless the servers mix.
    pub fn create_mixing_report(&self, tip: &Tip) -> Option<MixingReport> {
        let (mixing, time_ms) = (tip.ledger.get_mixing()?, tip.ledger.time_ms);
        let decryptable = mixing.find_decryptable_batch(&tip.network, time_ms);
        let batches = mixing.batches.iter().map(|(&id, batch)| {
            let stage = match batch.closing_ms {
                None => BatchStage::Open,
                Some(_) if decryptable == Some(id) => BatchStage::Decrypting,
                Some(_) if batch.is_shuffled(&tip.network) => BatchStage::Waiting,
                Some(_) => BatchStage::Shuffling,
            };
            let progress = BatchProgress {
                stage,
                hop_count: batch.authors.len() as u16,
                appended_slice_count: batch.appended_slices.len() as u32,
                slice_count: batch.count_slices(),
                envelope_count: batch.envelope_count,
                age_ms: batch.closing_ms.map_or(0, |closing_ms| time_ms - closing_ms),
                key_number: batch.key_number,
                key_holder_count: (mixing.keys.find_key(batch.key_number))
                    .map_or(0, |key| key.holders.get_count() as u16),
            };
            (id, progress)
        });
        Some(MixingReport {
            batches: batches.collect(),
            key_age_ms: mixing.keys.get_latest_key().map(|key| time_ms - key.activation_ms),
            unusable_keys: mixing.keys.list_unusable_numbers(),
            faults: self.evidence.list_faults(&tip.network),
            growth: self.get_growth_report(),
        })
    }
}

impl Tip {
    /// Returns the summary of the agreed state, or `None` unless the servers mix.
    pub fn get_mixing_status(&self) -> Option<MixingStatus> {
        let (mixing, time_ms) = (self.ledger.get_mixing()?, self.ledger.time_ms);
        let (oldest, key) = (mixing.batches.values().next(), mixing.keys.get_latest_key());
        let mut status = MixingStatus {
            is_backlog_full: mixing.is_backlog_full(&self.network),
            oldest_batch_hops: oldest.map_or(0, |batch| batch.authors.len()),
            oldest_batch_age_ms: oldest
                .and_then(|batch| batch.closing_ms)
                .map_or(0, |closing_ms| time_ms - closing_ms),
            key_age_ms: key.map(|key| time_ms - key.activation_ms),
            key_holders: key.map(|key| key.holders.get_count()),
            unusable_key_count: mixing.keys.list_unusable_numbers().len(),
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
