//! How much of each file of the vote journal was synced.
//!
//! A file that is missing or lacks its last write looks like one that a power loss interrupted, unless
//! this record shows otherwise. It is written after each sync and never synced itself, so it may be out
//! of date after a power loss, and never overstates. While views are finalized it fits one sector,
//! which no power loss tears. Otherwise it grows by 16 bytes with each file, which takes 8 KiB.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::FileExt,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::Crc32;
use qcf_protocol::codec::encode;

use crate::vote_journal::{PAGE_SIZE, parse_epoch};

/// In the journal's directory, beside the partitions.
const FILE_NAME: &str = "synced-sizes";
/// A read error that lasts longer counts as a bad sector, which only the next write repairs.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SyncedSizes {
    /// The partition of the latest epoch that an engine with a signer has synced.
    pub(crate) partition: String,
    /// The bytes of entries in the file of each of its unpruned views.
    pub(crate) sizes: BTreeMap<u64, u64>,
}

impl SyncedSizes {
    /// A record that is missing, unreadable or damaged shows nothing.
    pub(crate) fn load(directory: &Path) -> Self {
        Self::try_load(directory).unwrap_or_default()
    }

    /// Like [`Self::load`], and repeats a failed read for [`READ_TIMEOUT`].
    pub(crate) fn load_with_retries(directory: &Path) -> Self {
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            match Self::try_load(directory) {
                Ok(record) => return record,
                Err(_) if Instant::now() < deadline => sleep(READ_RETRY_INTERVAL),
                Err(error) => {
                    tracing::error!(%error, "cannot read {FILE_NAME} of the vote journal, so a lost file may go unnoticed; check the disk");
                    return Self::default();
                }
            }
        }
    }

    fn try_load(directory: &Path) -> io::Result<Self> {
        let decode = |bytes: Vec<u8>| {
            let (checksum, content) = <(u32, Vec<u8>)>::deserialize(&mut &bytes[..]).ok()?;
            borsh::from_slice(&content).ok().filter(|_| Crc32::checksum(&content) == checksum)
        };
        match fs::read(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => Ok(decode(result?).unwrap_or_default()),
        }
    }

    pub(crate) fn save(&self, directory: &Path) -> io::Result<()> {
        let (content, path) = (encode(self), directory.join(FILE_NAME));
        let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
        // A part of an unreadable page cannot be written.
        let mut pages = encode(&(Crc32::checksum(&content), &content));
        pages.resize(pages.len().next_multiple_of(PAGE_SIZE), 0);
        file.write_all_at(&pages, 0)?;
        if file.metadata()?.len() > pages.len() as u64 {
            file.set_len(pages.len() as u64)?;
        }
        Ok(())
    }

    /// Returns 0 for a file that is not recorded.
    pub(crate) fn get_size(&self, partition: &str, view: u64) -> u64 {
        self.sizes.get(&view).copied().filter(|_| self.partition == partition).unwrap_or(0)
    }

    /// Ignores a `partition` of an earlier epoch than the recorded one, since that epoch has ended.
    pub(crate) fn insert(&mut self, partition: &str, view: u64, size: u64) {
        if parse_epoch(Path::new(partition)) < parse_epoch(Path::new(&self.partition)) {
            return;
        }
        if self.partition != partition {
            *self = Self { partition: partition.to_owned(), sizes: BTreeMap::new() };
        }
        self.sizes.insert(view, size);
    }
}
