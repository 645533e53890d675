//! The in-memory index of a period file: each mailbox's length and extents.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    checksum::compute_checksum,
    error::{Error, Result},
    file::DataFile,
    layout::{EXTENT_RECORD_COUNT, GROUP_EXTENT_COUNT, OWNER_SIZE, get_owner_offset},
};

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
    extent_count: u32,
    owner_checksum: u32,
    /// Pairs of mailbox and length.
    lengths: Vec<(u32, u64)>,
}

impl Index {
    /// Rebuilds the index of `file` as it was at `snapshot`.
    pub fn load(file: &DataFile, snapshot: &IndexSnapshot) -> Result<Self> {
        if get_owner_offset(snapshot.extent_count.saturating_sub(1)) > file.get_size()? {
            return Err(Error::corrupt(file.get_path(), "extent_count exceeds the file"));
        }
        let mut owners = vec![0; snapshot.extent_count as usize * OWNER_SIZE];
        let offsets = (0..).step_by(GROUP_EXTENT_COUNT as usize).map(get_owner_offset);
        let tables = owners.chunks_mut(GROUP_EXTENT_COUNT as usize * OWNER_SIZE);
        file.read_batch(offsets.zip(tables).collect())?;
        if compute_checksum(0, &owners) != snapshot.owner_checksum {
            return Err(Error::corrupt(file.get_path(), "checksum mismatch in the owner tables"));
        }
        let create_log = |&(mailbox, length)| (mailbox, Log { length, extents: Vec::new() });
        let mut logs: HashMap<_, _> = snapshot.lengths.iter().map(create_log).collect();
        for (extent, &owner) in (0..).zip(owners.as_chunks().0) {
            logs.entry(u32::from_le_bytes(owner)).or_default().extents.push(extent);
        }
        if logs.values().any(|log| log.length > log.extents.len() as u64 * EXTENT_RECORD_COUNT) {
            return Err(Error::corrupt(file.get_path(), "a log's length exceeds its extents"));
        }
        let IndexSnapshot { extent_count, owner_checksum, .. } = *snapshot;
        Ok(Self { logs, extent_count, owner_checksum })
    }

    pub fn create_snapshot(&self) -> IndexSnapshot {
        IndexSnapshot {
            extent_count: self.extent_count,
            owner_checksum: self.owner_checksum,
            lengths: self.logs.iter().map(|(&mailbox, log)| (mailbox, log.length)).collect(),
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
