//! Disk faults for tests: power loss, a device that fails, bad sectors and a full disk.
//!
//! The files are real. A [`FaultyDisk`] intercepts this crate's system calls below a directory, and
//! keeps the earlier state of whatever no fsync has covered. It sits below every call of `fsync`, so
//! a missing one loses data here as it would on a real disk. Changes through `std::fs`, such as a
//! test's bit flip, count as synced.

pub(crate) mod calls;
mod unsynced;

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::io::Errno;

use self::unsynced::UnsyncedChanges;
use crate::os::BLOCK_SIZE;

/// The root directory and the device of each [`FaultyDisk`].
static DEVICES: Mutex<Vec<(PathBuf, Arc<Mutex<Device>>)>> = Mutex::new(Vec::new());

/// Intercepts the files that this crate opens below one directory, until it is dropped.
pub struct FaultyDisk {
    root: PathBuf,
    device: Arc<Mutex<Device>>,
}

/// What becomes of the changes that no fsync has covered.
#[derive(Clone, Copy, Debug)]
pub enum PowerLoss {
    DropAll,
    /// Each 512-byte sector, file size and directory entry independently gets one of the values
    /// that it has had since its last sync. Equal seeds give equal results.
    Tear {
        seed: u64,
    },
    /// As when only the process ends.
    KeepAll,
}

/// Totals since [`FaultyDisk::attach`]. Sizes are in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub sync_count: u64,
    pub read_count: u64,
    pub write_count: u64,
    pub read_size: u64,
    pub written_size: u64,
}

#[derive(Default)]
struct Device {
    unsynced: UnsyncedChanges,
    /// How many more changes and syncs succeed. `None` is no limit.
    remaining_call_count: Option<u64>,
    has_failed: bool,
    is_full: bool,
    is_copy_on_write: bool,
    are_reads_failing: bool,
    /// How many more reads and writes fail with `EIO`.
    transient_error_count: u64,
    /// The path and block index of each unreadable block.
    bad_blocks: BTreeSet<(PathBuf, u64)>,
    counters: Counters,
}

impl FaultyDisk {
    /// Call this before a store opens below `root`. Existing content counts as synced.
    pub fn attach(root: impl AsRef<Path>) -> Self {
        let root = std::path::absolute(root).expect("root is a valid path");
        let device = Arc::<Mutex<Device>>::default();
        DEVICES.lock().push((root.clone(), device.clone()));
        Self { root, device }
    }

    /// Writes into the empty directory `target` what a power loss would leave now.
    pub fn write_image(&self, target: impl AsRef<Path>, power_loss: PowerLoss) {
        let mut choose_version: Box<dyn FnMut(u64) -> u64> = match power_loss {
            PowerLoss::DropAll => Box::new(|_| 0),
            PowerLoss::Tear { seed } => {
                let mut rng = StdRng::seed_from_u64(seed);
                Box::new(move |latest| rng.random_range(0..=latest))
            }
            PowerLoss::KeepAll => Box::new(|latest| latest),
        };
        let (unsynced, target) = (&self.device.lock().unsynced, target.as_ref());
        if let Err(error) = unsynced.copy_directory(&self.root, target, &mut choose_version) {
            panic!("cannot copy {} to {}: {error}", self.root.display(), target.display());
        }
    }

    /// Lets `call_count` more writes, syncs and directory changes succeed, and fails every later one
    /// with `EIO`. This stops the store in the middle of an operation.
    pub fn fail_after(&self, call_count: u64) {
        self.device.lock().remaining_call_count = Some(call_count);
    }

    /// Returns whether [`Self::fail_after`] has failed a call.
    pub fn has_failed(&self) -> bool {
        self.device.lock().has_failed
    }

    /// While `is_full`, creating or extending a file fails with `ENOSPC`.
    pub fn set_full(&self, is_full: bool) {
        self.device.lock().is_full = is_full;
    }

    /// Makes overwriting need space too, as on btrfs and ZFS.
    pub fn enable_copy_on_write(&self) {
        self.device.lock().is_copy_on_write = true;
    }

    /// While `are_reads_failing`, reads fail with `ENXIO`, which is not a sign of damage.
    pub fn set_reads_failing(&self, are_reads_failing: bool) {
        self.device.lock().are_reads_failing = are_reads_failing;
    }

    /// Fails the next `error_count` reads and writes with `EIO`, although no block is bad.
    pub fn add_transient_errors(&self, error_count: u64) {
        self.device.lock().transient_error_count += error_count;
    }

    /// Makes the 4,096-byte blocks that overlap `offsets` unreadable in the file at `path`, which is
    /// relative to the root. As with a bad sector under a page cache, a read, a partial write or a
    /// partial truncation of such a block fails with `EIO`, and a write of all its bytes restores it.
    pub fn add_bad_range(&self, path: impl AsRef<Path>, offsets: Range<u64>) {
        let blocks = list_blocks(&offsets).map(|block| (self.root.join(&path), block));
        self.device.lock().bad_blocks.extend(blocks);
    }

    pub fn count_bad_blocks(&self) -> usize {
        self.device.lock().bad_blocks.len()
    }

    pub fn get_counters(&self) -> Counters {
        self.device.lock().counters
    }
}

impl Drop for FaultyDisk {
    fn drop(&mut self) {
        DEVICES.lock().retain(|(_, device)| !Arc::ptr_eq(device, &self.device));
    }
}

impl Device {
    /// Returns the device that holds `path`, and the absolute form of `path`.
    fn find(path: &Path) -> Option<(Arc<Mutex<Self>>, PathBuf)> {
        let (path, devices) = (std::path::absolute(path).ok()?, DEVICES.lock());
        let (_, device) = devices.iter().rfind(|(root, _)| path.starts_with(root))?;
        Some((device.clone(), path))
    }

    /// Counts a call that changes the disk, or fails it.
    fn admit_call(&mut self, needs_space: bool) -> io::Result<()> {
        match &mut self.remaining_call_count {
            Some(0) => {
                self.has_failed = true;
                return Err(Errno::IO.into());
            }
            Some(count) => *count -= 1,
            None => {}
        }
        if needs_space && self.is_full { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn admit_transfer(&mut self) -> io::Result<()> {
        let Some(count) = self.transient_error_count.checked_sub(1) else { return Ok(()) };
        self.transient_error_count = count;
        Err(Errno::IO.into())
    }

    fn admit_read(&mut self, path: &Path, offsets: &Range<u64>) -> io::Result<()> {
        self.admit_transfer()?;
        if self.are_reads_failing {
            Err(Errno::NXIO.into())
        } else {
            self.check_blocks(path, offsets)
        }
    }

    fn check_blocks(&self, path: &Path, offsets: &Range<u64>) -> io::Result<()> {
        let blocks = list_blocks(offsets);
        let keys = (path.to_owned(), blocks.start)..(path.to_owned(), blocks.end);
        if self.bad_blocks.range(keys).next().is_some() { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn admit_write(&mut self, path: &Path, offsets: &Range<u64>, file_size: u64) -> io::Result<()> {
        self.admit_transfer()?;
        self.admit_call(offsets.end > file_size || self.is_copy_on_write)?;
        for block in list_blocks(offsets) {
            if offsets.start <= block * BLOCK_SIZE && (block + 1) * BLOCK_SIZE <= offsets.end {
                self.bad_blocks.remove(&(path.to_owned(), block));
            }
        }
        self.check_blocks(path, offsets)
    }

    /// The kernel reads the last kept block to clear its end.
    fn admit_resize(&mut self, path: &Path, kept_size: u64) -> io::Result<()> {
        self.admit_call(false)?;
        self.check_blocks(path, &(kept_size..kept_size))?;
        self.bad_blocks
            .retain(|(bad_path, block)| bad_path != path || block * BLOCK_SIZE < kept_size);
        Ok(())
    }
}

fn list_blocks(offsets: &Range<u64>) -> Range<u64> {
    offsets.start / BLOCK_SIZE..offsets.end.div_ceil(BLOCK_SIZE)
}
