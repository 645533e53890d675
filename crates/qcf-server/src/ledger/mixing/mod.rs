//! The agreed state of mixing: keys, unfinished batches, and the rules for transactions.
//!
//! It holds no row. Envelopes and manifests are logs of the ledger, and the output of a hop is with the
//! servers that attested it.

mod batch;
mod dkg;
mod hashed;
mod keys;
mod proofs;
mod retention;
mod rules;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    Change, Digest, Network,
    mixing::{
        BEACON_INTERVAL_MS, BatchId, KeyAnnouncement, MixingView, WORK_LIFETIME_MS, WorkBeacon,
    },
    registration::RevocationList,
};

pub use self::{
    batch::{Batch, HopOutput},
    dkg::Dkg,
    hashed::Hashed,
    keys::{Keys, MixingKey, compute_grace_ms},
    proofs::ProofContext,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingState {
    /// The unexpired ones, oldest first.
    beacons: Vec<WorkBeacon>,
    /// The slot that contains the agreed time.
    current_slot: u64,
    pub keys: Keys,
    /// The unfinished ones.
    pub batches: BTreeMap<BatchId, Batch>,
    last_finished_batch: Option<BatchId>,
    late_append: Option<LateAppend>,
    deletion_times: retention::DeletionTimes,
    /// The root of each table of envelopes or manifests.
    pub(super) tables: BTreeMap<u32, Digest>,
    /// The header commits to it, and the view does not.
    pub(super) revocations: RevocationList,
}

/// Records that were appended after their expiry, as after a long outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LateAppend {
    /// The earliest of them.
    expiry_ms: u64,
    /// No record that precedes them in a log expires later.
    end_ms: u64,
}

impl MixingState {
    /// Applies the rules that depend only on the time of a new block.
    pub(super) fn advance_time(
        &mut self,
        network: &Network,
        header_version: u8,
        time_ms: u64,
        parent_digest: Digest,
    ) {
        let number = (time_ms / BEACON_INTERVAL_MS) as u32;
        if self.beacons.last().is_none_or(|beacon| beacon.number != number) {
            self.beacons.push(WorkBeacon { number, digest: parent_digest });
        }
        self.beacons.retain(|beacon| {
            time_ms < u64::from(beacon.number) * BEACON_INTERVAL_MS + WORK_LIFETIME_MS
        });
        let open_slots = network.get_open_slots(time_ms);
        self.current_slot = open_slots.start;
        for batch in self.batches.values_mut().filter(|batch| batch.slot.end_ms <= time_ms) {
            batch.closing_ms.get_or_insert(time_ms);
        }
        let cutoff_ms = network
            .get_schedule()
            .get_expiry_cutoff_ms(time_ms)
            .min(self.find_first_expiry_ms().unwrap_or(u64::MAX));
        self.late_append.take_if(|late| late.end_ms < cutoff_ms);
        self.remove_abandoned_batches();
        let batch_key_numbers = self.batches.values().map(|batch| batch.key_number).collect();
        self.keys.remove_unused(self.current_slot, &batch_key_numbers);
        self.keys.advance_time(network, header_version, time_ms, &open_slots);
        let decrypting = self.find_decryptable_batch(network, time_ms);
        let mut decrypting = decrypting.and_then(|id| self.batches.get_mut(&id));
        let is_stuck =
            |batch: &mut &mut Batch| self.keys.has_overdue_repair(batch.key_number, time_ms);
        if let Some(batch) = decrypting.take_if(is_stuck) {
            batch.restart();
        }
        self.keys.apply_repairs(decrypting.map(|batch| batch.key_number));
    }

    /// A batch without a key ends in its turn like any other, so no id is used twice, and its manifest
    /// lists exactly the records that were appended.
    fn remove_abandoned_batches(&mut self) {
        while let Some(first) = self.batches.first_entry()
            && first.key().slot <= self.current_slot
            && self.keys.find_key(first.get().key_number).is_none()
        {
            self.last_finished_batch = Some(first.remove_entry().0);
        }
    }

    /// Applies the last block of an epoch, which holds `change`.
    pub(super) fn apply_change(&mut self, change: &Change, time_ms: u64) {
        if change.handover.is_some() {
            self.keys.finish_handover();
            // Indexes and thresholds change, and the servers that hold an output may leave.
            self.batches.values_mut().for_each(Batch::restart);
        } else if self.keys.find_next_roster().is_some() {
            self.keys.cancel_reshares();
        }
        let min_number = change.proposal.parameters.min_key_number.into();
        self.keys.abandon_keys(min_number, self.current_slot);
        for batch in self.batches.values_mut().filter(|batch| batch.key_number < min_number) {
            batch.restart();
            batch.closing_ms.get_or_insert(time_ms);
        }
    }

    /// Returns the earliest expiry of a record that follows an unexpired one in its log although it had
    /// expired when it was appended.
    pub(super) fn find_late_expiry_ms(&self) -> Option<u64> {
        self.late_append.map(|late| late.expiry_ms)
    }

    /// Returns the earliest expiry of a record that an unfinished batch appends.
    pub(super) fn find_first_expiry_ms(&self) -> Option<u64> {
        self.batches.values().next().map(|batch| u64::from(batch.slot.expiry_s) * 1000)
    }

    /// Returns the batch whose records are appended next, once its hops are done and its slot and
    /// period have begun.
    pub fn find_decryptable_batch(&self, network: &Network, time_ms: u64) -> Option<BatchId> {
        let (&id, batch) = self.batches.first_key_value()?;
        let is_due = id.slot <= self.current_slot
            && batch.slot.period <= network.get_schedule().get_period(time_ms);
        (is_due && batch.is_shuffled(network)).then_some(id)
    }

    /// `control_digest` covers the rest of the control state.
    pub(super) fn create_view(&self, control_digest: Digest) -> MixingView {
        let Self {
            beacons,
            current_slot,
            keys,
            batches,
            last_finished_batch,
            late_append,
            deletion_times,
            tables,
            revocations: _,
        } = self;
        let server_state = (
            control_digest,
            beacons,
            current_slot,
            batches,
            last_finished_batch,
            late_append,
            deletion_times,
        );
        let announce_key = |key: &MixingKey| KeyAnnouncement {
            number: key.number,
            first_slot: key.first_slot,
            key_digest: KeyAnnouncement::hash_key(&key.encryption_key),
        };
        MixingView {
            // A peer's summary is hashed before it is known to be valid.
            beacon: beacons
                .last()
                .copied()
                .unwrap_or(WorkBeacon { number: 0, digest: control_digest }),
            keys: self.list_open_keys().map(announce_key).collect(),
            first_unfinished_batch: self.get_first_unfinished_batch(),
            tables: tables.iter().map(|(&table, &root)| (table, root)).collect(),
            server_state_digest: hash_labeled(
                "qcf-v3-mixing-state",
                &(server_state, keys.compute_digest()),
            ),
        }
    }

    /// Returns the keys of the open slots, oldest first.
    pub fn list_open_keys(&self) -> impl Iterator<Item = &MixingKey> {
        self.keys.list_from_slot(self.current_slot)
    }

    pub fn get_first_unfinished_batch(&self) -> BatchId {
        let next = self.get_open_batch(self.current_slot);
        self.batches.keys().next().map_or(next, |&first| first.min(next))
    }

    /// Returns the batch that takes the next envelope of `slot`. It may not exist yet.
    fn get_open_batch(&self, slot: u64) -> BatchId {
        let first = BatchId { slot, index: 0 };
        let last = self.batches.range(first..=BatchId { slot, index: u16::MAX }).next_back();
        let last_closed = match last {
            Some((&id, batch)) if batch.closing_ms.is_none() => return id,
            Some((&id, _)) => Some(id),
            None => self.last_finished_batch.filter(|id| id.slot == slot),
        };
        last_closed.map_or(first, |id| BatchId { slot, index: id.index.saturating_add(1) })
    }
}
