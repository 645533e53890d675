//! Manifests: where each record of a batch was appended.
//!
//! A sender downloads all of her batch's manifest and searches it locally, so no server learns her
//! mailbox. The manifests of a period are one log, in the order of their batches.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;

use super::BatchId;
use crate::{Record, constants::RECORD_SIZE};

const HEADER_SIZE: usize = 8;
const ENTRY_SIZE: usize = 10;
/// The entries in one record of the log.
pub const MANIFEST_PART_ENTRY_COUNT: usize = (RECORD_SIZE - HEADER_SIZE) / ENTRY_SIZE;
/// Fills the last part of a batch. No period has this many mailboxes.
const UNUSED_MAILBOX: u16 = u16::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestEntry {
    pub mailbox: u16,
    pub position: u32,
    /// The first bytes of the record's id.
    pub fingerprint: [u8; 4],
}

/// One record of the log of manifests.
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

    /// Also true for one in 2^32 other records of `mailbox`.
    pub fn matches(&self, mailbox: u32, record_id: &Digest) -> bool {
        u32::from(self.mailbox) == mailbox && record_id.0.starts_with(&self.fingerprint)
    }
}

impl ManifestPart {
    pub fn encode(&self) -> Record {
        let unused = ManifestEntry { mailbox: UNUSED_MAILBOX, position: 0, fingerprint: [0; 4] };
        let entries: [_; MANIFEST_PART_ENTRY_COUNT] =
            std::array::from_fn(|index| self.entries.get(index).copied().unwrap_or(unused));
        let (mut bytes, header) =
            ([0; RECORD_SIZE], self.batch.slot << u16::BITS | u64::from(self.batch.index));
        borsh::to_writer(&mut bytes[..], &(header, entries)).expect("a part fills one record");
        Record(bytes)
    }

    pub fn decode(record: &Record) -> Self {
        let (header, entries): (u64, [ManifestEntry; MANIFEST_PART_ENTRY_COUNT]) =
            borsh::from_slice(&record.0).expect("every record is a part");
        Self {
            batch: BatchId { slot: header >> u16::BITS, index: header as u16 },
            entries: entries.into_iter().filter(|entry| entry.mailbox != UNUSED_MAILBOX).collect(),
        }
    }
}
