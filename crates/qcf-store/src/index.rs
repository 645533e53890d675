//! The in-memory index of a period file: each mailbox's length and extents.

use std::{collections::HashMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{checksum::compute_checksum, layout::EXTENT_RECORD_COUNT, owner_tables::Owners};

/// Takes 4 bytes for each extent of 32 records, and is the only memory that grows with the logs.
#[derive(Default)]
pub(crate) struct Index {
    logs: HashMap<u32, Log>,
    extent_count: u32,
    owner_checksum: u32,
}

#[derive(Default)]
struct Log {
    length: u64,
    extents: Vec<u32>,
}

/// What a snapshot keeps of an [`Index`]. The rest is in the period file's owner tables.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexSnapshot {
    pub extent_count: u32,
    pub owner_checksum: u32,
    /// Pairs of mailbox and length.
    pub lengths: Vec<(u32, u64)>,
}

impl Index {
    /// Rebuilds the index as it was at `snapshot`. Returns `None` if a log's length exceeds its
    /// extents in `owners`.
    pub fn restore(snapshot: &IndexSnapshot, owners: &Owners) -> Option<Self> {
        let create_log = |&(mailbox, length)| (mailbox, Log { length, extents: Vec::new() });
        let mut logs: HashMap<_, _> = snapshot.lengths.iter().map(create_log).collect();
        for (extent, &owner) in (0..).zip(owners) {
            logs.entry(u32::from_le_bytes(owner)).or_default().extents.push(extent);
        }
        if logs.values().any(|log| log.length > log.extents.len() as u64 * EXTENT_RECORD_COUNT) {
            return None;
        }
        let IndexSnapshot { extent_count, owner_checksum, .. } = *snapshot;
        Some(Self { logs, extent_count, owner_checksum })
    }

    pub fn create_snapshot(&self) -> IndexSnapshot {
        let lengths = self.logs.iter().map(|(&mailbox, log)| (mailbox, log.length)).collect();
        IndexSnapshot {
            extent_count: self.extent_count,
            owner_checksum: self.owner_checksum,
            lengths,
        }
    }

    pub fn get_length(&self, mailbox: u32) -> u64 {
        self.logs.get(&mailbox).map_or(0, |log| log.length)
    }

    pub fn set_length(&mut self, mailbox: u32, length: u64) {
        self.logs.entry(mailbox).or_default().length = length;
    }

    pub fn get_extents(&self, mailbox: u32) -> &[u32] {
        self.logs.get(&mailbox).map_or(&[], |log| &log.extents)
    }

    /// Returns the index of `extent` in the log of `mailbox`, if that is its owner.
    pub fn find_extent(&self, mailbox: u32, extent: u32) -> Option<u32> {
        self.get_extents(mailbox).binary_search(&extent).ok().map(|index| index as u32)
    }

    /// Returns the mailbox of each of `extents`, with a search in every log.
    pub fn list_owners(&self, extents: Range<u32>) -> Vec<u32> {
        let mut owners = vec![0; extents.len()];
        for (&mailbox, log) in &self.logs {
            let owned = &log.extents[log.extents.partition_point(|&e| e < extents.start)..];
            for extent in owned.iter().take_while(|&&extent| extent < extents.end) {
                owners[(extent - extents.start) as usize] = mailbox;
            }
        }
        owners
    }

    pub fn get_extent_count(&self) -> u32 {
        self.extent_count
    }

    /// Gives the next extent to `mailbox`. Its owner table entry must already be written.
    pub fn push_extent(&mut self, mailbox: u32) {
        self.logs.entry(mailbox).or_default().extents.push(self.extent_count);
        self.extent_count += 1;
        self.owner_checksum = compute_checksum(self.owner_checksum, &mailbox.to_le_bytes());
    }
}
