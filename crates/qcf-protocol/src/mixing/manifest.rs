//! Manifests: where each record of a batch was appended.
//!
//! A sender downloads all of her batch's manifest and searches it locally, so no server learns her
//! mailbox. The manifests of a period are one log, in the order of their batches.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;

use super::BatchId;
use crate::{Record, constants::RECORD_SIZE};

const HEADER_SIZE: usize = 8;
/// A sender without an acceptance takes a match for her record. Even among the 270,000 records that one
/// mailbox can get in a slot, another matches for only one such sender in 7 * 10^13.
const FINGERPRINT_SIZE: usize = 8;
const ENTRY_SIZE: usize = size_of::<u16>() + size_of::<u32>() + FINGERPRINT_SIZE;
/// The entries in one record of the log.
pub const MANIFEST_PART_ENTRY_COUNT: usize = (RECORD_SIZE - HEADER_SIZE) / ENTRY_SIZE;
/// Fills the last part of a batch. No period has this many mailboxes.
const UNUSED_MAILBOX: u16 = u16::MAX;

/// The first bytes of a record's id.
pub type Fingerprint = [u8; FINGERPRINT_SIZE];

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestEntry {
    pub mailbox: u16,
    pub position: u32,
    pub fingerprint: Fingerprint,
}

/// One record of the log of manifests. Zeros follow its entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestPart {
    pub batch: BatchId,
    /// [`MANIFEST_PART_ENTRY_COUNT`] at most.
    pub entries: Vec<ManifestEntry>,
}

impl ManifestEntry {
    pub fn new(mailbox: u32, position: u64, record_id: &Digest) -> Self {
        Self {
            mailbox: mailbox.try_into().expect("a period has at most 2^15 + 1 mailboxes"),
            // A log of 2^32 records has 1.4 TB.
            position: position.try_into().unwrap_or(u32::MAX),
            fingerprint: *record_id.0.first_chunk().expect("a digest has 32 bytes"),
        }
    }

    /// Also true for one in 2^64 other records of `mailbox`.
    pub fn matches(&self, mailbox: u32, record_id: &Digest) -> bool {
        u32::from(self.mailbox) == mailbox && record_id.0.starts_with(&self.fingerprint)
    }
}

impl ManifestPart {
    pub fn encode(&self) -> Record {
        let unused = ManifestEntry { mailbox: UNUSED_MAILBOX, position: 0, fingerprint: [0; _] };
        let entries: [_; MANIFEST_PART_ENTRY_COUNT] =
            std::array::from_fn(|index| self.entries.get(index).copied().unwrap_or(unused));
        let (mut bytes, header) =
            ([0; RECORD_SIZE], self.batch.slot << u16::BITS | u64::from(self.batch.index));
        borsh::to_writer(&mut bytes[..], &(header, entries)).expect("a part fits in one record");
        Record(bytes)
    }

    pub fn decode(record: &Record) -> Self {
        let (header, entries): (u64, [ManifestEntry; MANIFEST_PART_ENTRY_COUNT]) =
            BorshDeserialize::deserialize(&mut &record.0[..]).expect("every record is a part");
        Self {
            batch: BatchId { slot: header >> u16::BITS, index: header as u16 },
            entries: entries.into_iter().filter(|entry| entry.mailbox != UNUSED_MAILBOX).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::{LogId, record::compute_record_id};

    fn compute_numbered_id(number: u32) -> Digest {
        let mut bytes = [0; RECORD_SIZE];
        bytes[..4].copy_from_slice(&number.to_le_bytes());
        compute_record_id(LogId { period: 0, mailbox: 0 }, &Record(bytes).hash_leaf())
    }

    /// With 4 bytes, these records would have about 8 collisions.
    #[test]
    fn records_of_ten_full_batches_in_one_mailbox_have_distinct_fingerprints() {
        let mut numbers = HashMap::new();
        for number in 0..270_000 {
            let entry = ManifestEntry::new(0, number.into(), &compute_numbered_id(number));
            assert_eq!(numbers.insert(entry.fingerprint, number), None, "record {number}");
        }
    }

    #[test]
    fn full_and_partial_parts_decode_to_their_entries() {
        for entry_count in [0, 1, MANIFEST_PART_ENTRY_COUNT as u32] {
            let create_entry = |it| ManifestEntry::new(it, it.into(), &compute_numbered_id(it));
            let entries = (0..entry_count).map(create_entry).collect();
            let part = ManifestPart { batch: BatchId { slot: 7, index: 3 }, entries };
            assert_eq!(ManifestPart::decode(&part.encode()), part);
        }
    }
}
