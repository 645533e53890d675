//! Slots whose envelopes the servers mix, and their batches.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MAX_BATCH_ROW_COUNT, tables::get_envelope_log};
use crate::{LogId, SlotSettings};

/// A batch closes once it has this many envelopes for each row of cover.
const ENVELOPES_PER_COVER_ROW: u32 = 4;
/// Smaller batches would spend more on their certificates than on their rows.
const MIN_BATCH_CAPACITY: u32 = 1024;

/// An interval of agreed time whose envelopes are mixed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingSlot {
    pub number: u64,
    pub start_ms: u64,
    /// The first time at which no block takes an envelope of this slot.
    pub end_ms: u64,
    /// The period of `end_ms`, and of every record of the slot.
    pub period: u32,
    /// The expiry of every record of the slot. It is no deadline for the slot's batches.
    pub expiry_s: u32,
    /// The price of an envelope.
    pub record_difficulty: u32,
    /// The number of logs of `period`, the desk mailbox included.
    pub mailbox_count: u32,
    /// The rows of cover in each batch.
    pub cover_count: u32,
}

/// Names a batch. Records are appended in this order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct BatchId {
    pub slot: u64,
    /// Counted from 0 in each slot.
    pub index: u16,
}

impl MixingSlot {
    /// Returns the number of envelopes at which a batch closes before the slot's end.
    pub fn get_batch_capacity(&self) -> u32 {
        (ENVELOPES_PER_COVER_ROW * self.cover_count)
            .clamp(MIN_BATCH_CAPACITY, MAX_BATCH_ROW_COUNT - self.cover_count)
    }

    /// Returns the log that holds the slot's envelopes, after those of earlier slots.
    pub fn get_envelope_log(&self) -> LogId {
        get_envelope_log(self.number, self.end_ms)
    }
}

impl std::fmt::Display for BatchId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}", self.slot, self.index)
    }
}

/// Returns the rows of cover that give `mailbox_count` logs their rate for one slot.
pub fn compute_cover_count(settings: &SlotSettings, mailbox_count: u32) -> u64 {
    let rate = u64::from(settings.cover_per_mailbox_per_hour) * u64::from(mailbox_count);
    rate.saturating_mul(settings.slot_s.into()).div_ceil(3600)
}
