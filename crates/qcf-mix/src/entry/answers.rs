//! The answers that wait for their senders: one table for each slot, sorted by the ticket's hash.
//! A collection erases nothing, since its response may be lost.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_crypto::Digest;
use qcf_protocol::{
    Slot,
    constants::{ANSWER_LIFETIME_MS, ANSWER_SIZE},
    envelope::{MixRejection, SealedAnswer},
};

use crate::{
    error::{Result, require},
    files::{ANSWERS, SlotFiles},
    table::{Row, Table},
};

/// The durable slots that keep their [`IndexedAnswers`]. Nearly all requests are for these.
const INDEXED_SLOT_COUNT: usize = 2;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredAnswer {
    pub ticket_hash: Digest,
    pub answer: SealedAnswer,
}

impl Row for StoredAnswer {
    const SIZE: usize = 32 + ANSWER_SIZE;
    /// The latest epoch of the slot's receipts.
    type Header = u64;
}

/// An open table with its keys, so that a request takes one read.
pub(super) struct IndexedAnswers {
    pub table: Table<StoredAnswer>,
    /// That of each row.
    pub ticket_hashes: Vec<Digest>,
    pub epoch: AtomicU64,
}

#[derive(Default)]
pub(super) struct AnswerStore {
    /// By number.
    slots: Mutex<BTreeMap<u64, AnsweredSlot>>,
    /// The durable slots that may have an index, newest first.
    indexed_numbers: Mutex<VecDeque<u64>>,
}

struct AnsweredSlot {
    /// The only access to answers that are not durable yet.
    index: Option<Arc<IndexedAnswers>>,
    erasure_time_ms: u64,
}

impl IndexedAnswers {
    pub fn get_epoch(&self) -> u64 {
        self.epoch.load(Relaxed)
    }
}

impl AnswerStore {
    pub fn add_slot(&self, slot: &Slot, index: Option<Arc<IndexedAnswers>>) {
        let answered = AnsweredSlot { index, erasure_time_ms: slot.end_ms + ANSWER_LIFETIME_MS };
        self.slots.lock().insert(slot.number, answered);
    }

    /// Notes that slot `number` can do without its index, and drops the oldest such index.
    pub fn mark_durable(&self, number: u64) {
        let mut numbers = self.indexed_numbers.lock();
        numbers.push_front(number);
        if let Some(oldest) = numbers.remove(INDEXED_SLOT_COUNT) {
            self.slots.lock().entry(oldest).and_modify(|slot| slot.index = None);
        }
    }

    pub fn has_slot(&self, number: u64) -> bool {
        self.slots.lock().contains_key(&number)
    }

    pub fn count_slots(&self) -> usize {
        self.slots.lock().len()
    }

    /// Returns the epoch of the slot's receipts and the answer.
    pub fn collect(
        &self,
        files: &SlotFiles,
        slot: u64,
        ticket_hash: Digest,
    ) -> Result<Option<(u64, SealedAnswer)>> {
        let index = self.slots.lock().get(&slot).and_then(|answered| answered.index.clone());
        let (epoch, answer) = if let Some(index) = index {
            let Ok(row) = index.ticket_hashes.binary_search(&ticket_hash) else { return Ok(None) };
            (index.get_epoch(), find_answer(&index.table, row..row + 1, &ticket_hash)?)
        } else {
            let Some(table) = files.open_table::<StoredAnswer>(ANSWERS, slot)? else {
                return Ok(None);
            };
            (*table.get_header(), find_answer(&table, 0..table.count_rows()?, &ticket_hash)?)
        };
        Ok(answer.map(|answer| (epoch, answer)))
    }

    /// Removes the slots whose time has passed.
    pub fn erase_expired(&self, files: &SlotFiles, now_ms: u64) -> Result<()> {
        let is_expired = |_: &u64, slot: &mut AnsweredSlot| slot.erasure_time_ms <= now_ms;
        let expired = Vec::from_iter(self.slots.lock().extract_if(.., is_expired));
        Ok(expired.into_iter().try_for_each(|(slot, _)| files.remove(ANSWERS, slot))?)
    }
}

/// A binary search that steps over damaged rows. Such a row may hold the answer and be readable
/// later, so the sender is then told to ask again.
fn find_answer(
    table: &Table<StoredAnswer>,
    mut candidates: Range<usize>,
    ticket_hash: &Digest,
) -> Result<Option<SealedAnswer>> {
    let mut has_met_damage = false;
    'search: while !candidates.is_empty() {
        let middle = candidates.start.midpoint(candidates.end);
        for index in middle..candidates.end {
            let Some(row) = table.read_rows(index..index + 1)?.pop().flatten() else {
                table.report_damaged_row(index);
                has_met_damage = true;
                continue;
            };
            match row.ticket_hash.cmp(ticket_hash) {
                Ordering::Equal => return Ok(Some(row.answer)),
                Ordering::Greater => break,
                Ordering::Less => candidates.start = index + 1,
            }
            continue 'search;
        }
        candidates.end = middle;
    }
    require(!has_met_damage, MixRejection::Overloaded).map(|()| None)
}
