//! Stores with known content, and damage to their files.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use qcf_protocol::{
    Head, LogId, Record,
    merkle::{PartialTree, compute_root},
};
use qcf_store::{Error, ExtentId, Store, fault_injection::FaultyDisk};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::{TempDir, tempdir};

pub const PERIOD: u32 = 7;
pub const PERIOD_FILE: &str = "period-7";
pub const LOG: LogId = LogId { period: PERIOD, mailbox: 5 };
pub const OWNER_TABLE_SIZE: u64 = 4096;
pub const RECORD_FRAME_SIZE: u64 = 332;
pub const EXTENT_SIZE: u64 = 10_696;

/// A store on a disk of its own.
pub struct Server {
    pub store: Arc<Store>,
    pub disk: FaultyDisk,
    pub directory: TempDir,
}

impl Server {
    /// Takes a snapshot after it has appended `records` to [`LOG`].
    pub fn create(records: &[Record]) -> Self {
        let directory = tempdir().unwrap();
        let disk = FaultyDisk::attach(&directory);
        let (store, _) = Store::open(&directory).unwrap();
        store.append(PERIOD, LOG.mailbox, 0, records).unwrap();
        store.snapshot(0, b"metadata").unwrap();
        Self { store: store.into(), disk, directory }
    }

    /// Closes the store, calls `change` on its directory, and opens it again.
    pub fn restart(self, change: impl FnOnce(&Path)) -> Self {
        let Self { store, disk, directory } = self;
        drop(store);
        change(directory.path());
        let (store, metadata) = Store::open(&directory).unwrap();
        assert_eq!(metadata.unwrap(), b"metadata");
        Self { store: store.into(), disk, directory }
    }

    pub fn get_period_path(&self) -> PathBuf {
        self.directory.path().join(PERIOD_FILE)
    }

    pub fn read_period_file(&self) -> Vec<u8> {
        fs::read(self.get_period_path()).unwrap()
    }

    /// No checksum corrects this damage.
    pub fn invert_byte(&self, offset: u64) {
        flip_bits(&self.get_period_path(), offset, u8::MAX);
    }

    /// Reads the last extent first, and then each one in order.
    pub fn read_log(&self, records: &[Record]) -> Result<(), Error> {
        let length = records.len() as u64;
        let starts = [length - 1].into_iter().chain((0..length).step_by(32));
        let check =
            |start| check_range(&self.store, LOG.mailbox, records, start, length.min(start + 32));
        starts.map(check).fold(Ok(()), Result::and)
    }
}

pub fn create_records(rng: &mut StdRng, count: usize) -> Vec<Record> {
    (0..count).map(|_| Record(rng.random())).collect()
}

pub fn create_log(length: usize) -> Vec<Record> {
    create_records(&mut StdRng::seed_from_u64(1), length)
}

pub fn compute_head(records: &[Record]) -> Head {
    let leaves: Vec<_> = records.iter().map(Record::hash_leaf).collect();
    Head { length: leaves.len() as u64, root: compute_root(&leaves), allowance_full_us: 0 }
}

pub fn get_extent(index: u32) -> ExtentId {
    ExtentId { log: LOG, index }
}

/// Returns the offset of a record in a file that holds one log of under 1,024 extents.
pub fn get_record_offset(position: u64) -> u64 {
    OWNER_TABLE_SIZE + position / 32 * EXTENT_SIZE + position % 32 * RECORD_FRAME_SIZE
}

/// Checks the records, proof and frontier of one range against `log`.
pub fn check_range(
    store: &Store,
    mailbox: u32,
    log: &[Record],
    start: u64,
    end: u64,
) -> Result<(), Error> {
    let size = log.len() as u64;
    let leaves: Vec<_> = log.iter().map(Record::hash_leaf).collect();
    let root = compute_root(&leaves);
    let range = start as usize..end as usize;
    assert_eq!(store.read_records(PERIOD, mailbox, start..end)?.unwrap(), log[range.clone()]);
    let proof = store.prove_range(PERIOD, mailbox, size, start..end)?.unwrap();
    assert_eq!(PartialTree::new(size, start, &leaves[range], &proof).unwrap().compute_root(), root);
    assert_eq!(store.get_frontier(PERIOD, mailbox, size)?.unwrap().compute_root(), root);
    Ok(())
}

pub fn flip_bit(path: &Path, offset: u64) {
    flip_bits(path, offset, 1 << (offset % 8));
}

fn flip_bits(path: &Path, offset: u64, mask: u8) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    overwrite(path, offset, &[byte[0] ^ mask]);
}

pub fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}
