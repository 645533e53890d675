//! One batch, from its first envelope to its last slice.

use std::{collections::BTreeSet, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::SLICE_ROW_COUNT;
use qcf_protocol::{
    Digest, Network, ServerIndex, Signers,
    mixing::{BatchId, ENVELOPE_RECORD_COUNT, HopId, MixingSlot, get_threshold},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub slot: MixingSlot,
    pub key_number: u64,
    /// Of the first envelope in the slot's log.
    start_position: u64,
    pub envelope_count: u32,
    /// The agreed time from which it took no envelope.
    pub closing_ms: Option<u64>,
    /// How often its hops were started again.
    attempt: u32,
    /// Those of the committed hops, in order.
    pub authors: Vec<ServerIndex>,
    /// That of the last hop.
    pub output: Option<HopOutput>,
    /// The servers that could not get `output` from any peer.
    pub loss_reporters: Signers,
    pub appended_slices: BTreeSet<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HopOutput {
    pub digest: Digest,
    /// The servers that have synced it.
    pub attesters: Signers,
}

impl Batch {
    pub(super) fn new(slot: MixingSlot, key_number: u64, start_position: u64) -> Self {
        Self {
            slot,
            key_number,
            start_position,
            envelope_count: 0,
            closing_ms: None,
            attempt: 0,
            authors: Vec::new(),
            output: None,
            loss_reporters: Signers::default(),
            appended_slices: BTreeSet::new(),
        }
    }

    /// Returns the hop that reads the latest output. After the last hop, that stands for decryption.
    pub fn get_next_hop(&self, batch: BatchId) -> HopId {
        HopId { batch, attempt: self.attempt, index: self.authors.len() as u16 }
    }

    /// Returns whether f + 1 servers have shuffled it, so that one of them was honest.
    pub fn is_shuffled(&self, network: &Network) -> bool {
        self.authors.len() >= get_threshold(network.get_config().roster.members.len())
    }

    /// Returns the positions of its envelopes in the slot's log.
    pub fn get_positions(&self) -> Range<u64> {
        let record_count = u64::from(self.envelope_count) * ENVELOPE_RECORD_COUNT;
        self.start_position..self.start_position + record_count
    }

    pub fn count_rows(&self) -> usize {
        (self.envelope_count + self.slot.cover_count) as usize
    }

    pub fn count_slices(&self) -> u32 {
        self.count_rows().div_ceil(SLICE_ROW_COUNT) as u32
    }

    /// Returns the rows of the slice `index`, unless it does not exist or has been appended.
    pub fn find_missing_slice(&self, index: u32) -> Option<Range<usize>> {
        let start = index as usize * SLICE_ROW_COUNT;
        (index < self.count_slices() && !self.appended_slices.contains(&index))
            .then(|| start..self.count_rows().min(start + SLICE_ROW_COUNT))
    }

    pub(super) fn add_hop(&mut self, author: ServerIndex, output: HopOutput) {
        self.authors.push(author);
        (self.output, self.loss_reporters) = (Some(output), Signers::default());
    }

    /// Starts again from the same envelopes and cover. New cover would show the real rows, as those that
    /// both attempts decrypt. The records of slices that were appended are skipped as repeats.
    pub(super) fn restart(&mut self) {
        *self = Self {
            envelope_count: self.envelope_count,
            closing_ms: self.closing_ms,
            attempt: self.attempt + 1,
            ..Self::new(self.slot, self.key_number, self.start_position)
        };
    }
}
