//! The write-ahead log of blocks and certificates, in segment files that are pruned whole.

mod segment;

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;

use self::segment::{SEGMENT_HEADER_SIZE, SEGMENT_PREFIX, Segment, format_name, sync_segment};
use crate::{
    error::{Result, WithPath},
    file::Directory,
};

/// An append-only log of opaque entries, each labeled with a block height.
pub struct BlockLog {
    directory: Directory,
    active: Mutex<Segment>,
    /// The number and highest height of each earlier segment. The lock serializes pruning.
    sealed: Mutex<Vec<(u32, u64)>>,
    /// How much of the active segment is synced. The lock serializes syncs.
    synced_size: Mutex<u64>,
    damage_count: u64,
    /// A segment whose tail a full disk kept [`Self::open`] from syncing.
    unsynced_path: Option<PathBuf>,
}

impl BlockLog {
    /// Opens or creates the log in `directory`, and returns its entries in order, all durable.
    ///
    /// A torn tail is dropped. An entry with one flipped bit is corrected, and one with more damage
    /// is left out. See [`Self::get_damage_count`].
    ///
    /// If the disk is too full to make the last entries durable, the log still opens, so that the caller
    /// can free space. Every change and sync then fails with [`crate::Error::DiskFull`].
    pub fn open(directory: impl AsRef<Path>) -> Result<(Self, Vec<Vec<u8>>)> {
        let directory = Directory::open(directory.as_ref(), &[SEGMENT_PREFIX])?;
        let (mut entries, mut segments) = (Vec::new(), Vec::new());
        for number in directory.list_numbers(SEGMENT_PREFIX)? {
            segments.push(Segment::open(&directory, number, &mut entries)?);
        }
        let unsynced = segments.iter().find(|segment| segment.has_unsynced_tail);
        let unsynced_path = unsynced.map(|segment| segment.file.get_path().to_owned());
        let next_number = segments.last().map_or(0, |segment| segment.number + 1);
        let active = segments.pop_if(|segment| segment.damage_count == 0);
        let active = active.map_or_else(|| Segment::create(&directory, next_number), Ok)?;
        let sealed = segments.iter().map(|segment| (segment.number, segment.highest_height));
        let log = Self {
            directory,
            sealed: Mutex::new(sealed.collect()),
            synced_size: active.size.into(),
            active: active.into(),
            damage_count: segments.iter().map(|segment| segment.damage_count).sum(),
            unsynced_path,
        };
        Ok((log, entries))
    }

    /// Returns how much damage [`Self::open`] found. Unless that is 0, the caller must verify the
    /// entries itself: a correction may be wrong, and the search for the entry after a damaged one
    /// may have matched bytes inside a payload.
    pub fn get_damage_count(&self) -> u64 {
        self.damage_count
    }

    /// Appends an entry, which is durable after the next [`Self::sync`]. Heights may repeat or
    /// decrease.
    pub fn append(&self, height: u64, payload: &[u8]) -> Result<()> {
        self.check_writable()?;
        self.active.lock().append(height, payload)
    }

    /// Returns the bytes appended since the last [`Self::prune`].
    pub fn get_active_size(&self) -> u64 {
        self.active.lock().size - SEGMENT_HEADER_SIZE
    }

    /// Makes every append that finished before the call durable. Concurrent calls share an fsync.
    pub fn sync(&self) -> Result<()> {
        self.check_writable()?;
        let mut synced_size = self.synced_size.lock();
        let (file, size) = {
            let active = self.active.lock();
            (active.file.clone(), active.size)
        };
        if size > *synced_size {
            sync_segment(&file, size)?;
            *synced_size = size;
        }
        Ok(())
    }

    /// Seals the active segment, and deletes each segment whose entries are all at or below
    /// `height`.
    pub fn prune(&self, height: u64) -> Result<()> {
        self.check_writable()?;
        let mut sealed = self.sealed.lock();
        if self.get_active_size() > 0 {
            let Segment { number, highest_height, .. } = self.start_segment()?;
            sealed.push((number, highest_height));
        }
        let mut pruned = sealed.extract_if(.., |&mut (_, highest)| highest <= height);
        pruned.try_for_each(|(number, _)| self.directory.remove_file(&format_name(number)))
    }

    fn check_writable(&self) -> Result<()> {
        let Some(path) = &self.unsynced_path else { return Ok(()) };
        Err(std::io::Error::from(ErrorKind::StorageFull)).with_path(path)
    }

    /// Replaces the active segment and returns it. Appends and syncs wait for one fsync at most,
    /// which on a voter covers only the entries since its last vote.
    fn start_segment(&self) -> Result<Segment> {
        let number = self.active.lock().number + 1;
        let next = Segment::create(&self.directory, number)?;
        let (mut synced_size, mut active) = (self.synced_size.lock(), self.active.lock());
        // Later syncs cover only the next segment.
        if active.size > *synced_size {
            sync_segment(&active.file, active.size)?;
        }
        *synced_size = next.size;
        Ok(std::mem::replace(&mut active, next))
    }
}
