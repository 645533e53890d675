//! How much of each file of the vote journal was synced.
//!
//! A file that is missing or lacks its last write looks like one that a power loss interrupted, unless
//! this record shows otherwise. It is written after each sync and synced only when it is created, so it
//! may be out of date after a power loss, and never overstates.
//! It grows by 16 bytes with each file, which takes 8 KiB. Up to 30 files it fits one sector, which
//! no power loss tears. It exceeds that in an outage, and for some views after a start.
//!
//! So a crash or a full disk can leave it missing, empty, zeroed or, if it exceeds a sector, torn. That
//! can happen on all servers at once, and such a record shows nothing. Any other damage that exceeds
//! one bit is a fault of this disk, which may have lost a vote too.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::Crc32;
use qcf_protocol::codec::encode;

use crate::vote_journal::{PAGE_SIZE, SECTOR_SIZE, parse_epoch};

/// In the journal's directory, beside the partitions.
pub(crate) const FILE_NAME: &str = "synced-sizes";
const TEMPORARY_FILE_NAME: &str = ".synced-sizes.new";
/// The checksum and the size of the content.
const HEADER_SIZE: usize = 8;
/// A media error that lasts longer counts as a bad sector.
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

    /// Repeats a failed read for [`READ_TIMEOUT`]. Fails with `InvalidData` if the record is damaged.
    pub(crate) fn load_with_retries(directory: &Path) -> io::Result<Self> {
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            match Self::try_load(directory) {
                Err(error)
                    if error.kind() != ErrorKind::InvalidData && Instant::now() < deadline =>
                {
                    sleep(READ_RETRY_INTERVAL)
                }
                result => return result,
            }
        }
    }

    pub(crate) fn try_load(directory: &Path) -> io::Result<Self> {
        match fs::read(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            result => Self::decode_file(result?)
                .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the checksum is wrong")),
        }
    }

    /// Corrects one flipped bit in the first page. Returns `None` for damage that no crash explains.
    fn decode_file(mut bytes: Vec<u8>) -> Option<Self> {
        // Zeros are the size and the checksum of an empty content.
        let decode = |bytes: &[u8]| {
            let (checksum, size) = <(u32, u32)>::deserialize(&mut &bytes[..]).ok()?;
            let content = bytes[HEADER_SIZE..].get(..size as usize)?;
            (Crc32::checksum(content) == checksum)
                .then(|| borsh::from_slice(content).unwrap_or_default())
        };
        let record = decode(&bytes).or_else(|| {
            (0..8 * bytes.len().min(PAGE_SIZE)).find_map(|bit| {
                bytes[bit / 8] ^= 1 << (bit % 8);
                let record = decode(&bytes);
                bytes[bit / 8] ^= 1 << (bit % 8);
                record
            })
        });
        record.or_else(|| (bytes.is_empty() || is_multi_sector_record(&bytes)).then(Self::default))
    }

    pub(crate) fn save(&self, directory: &Path) -> io::Result<()> {
        let (content, path) = (encode(self), directory.join(FILE_NAME));
        // A part of an unreadable page cannot be written.
        let mut pages = encode(&(Crc32::checksum(&content), &content));
        pages.resize(pages.len().next_multiple_of(PAGE_SIZE), 0);
        let file = fs::File::options().write(true).create(true).truncate(false).open(&path)?;
        if file.metadata()?.len() == 0 {
            // After a power loss, a block that was never synced may hold a deleted file's data.
            let temporary_path = directory.join(TEMPORARY_FILE_NAME);
            // A crash may have left one with another owner. If it stays, the creation fails.
            let _ = fs::remove_file(&temporary_path);
            let temporary_file = fs::File::create(&temporary_path)?;
            temporary_file.write_all_at(&pages, 0)?;
            temporary_file.sync_all()?;
            return fs::rename(temporary_path, path);
        }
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

/// Returns whether `bytes` start like a record of over one sector, whose two sizes agree.
fn is_multi_sector_record(mut bytes: &[u8]) -> bool {
    <(u32, u32, String, u32)>::deserialize(&mut bytes).is_ok_and(|(_, size, partition, count)| {
        let empty_size = encode(&SyncedSizes { partition, sizes: BTreeMap::new() }).len();
        size as usize == empty_size + count as usize * size_of::<(u64, u64)>()
            && HEADER_SIZE + size as usize > SECTOR_SIZE
    })
}
