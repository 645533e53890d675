//! The mailbox logs of all retained periods, and the snapshots that make them durable.

use std::{collections::BTreeMap, fs, io, ops::Range, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use qcf_protocol::{Digest, Frontier, Record, merkle::list_proof_subtrees};

use crate::{
    checksum::Format,
    error::{Error, Result, WithPath},
    file::Directory,
    period::{Period, PeriodSnapshot},
};

const SNAPSHOT_NAME: &str = "snapshot";
/// Exists once a read has found corruption.
const CORRUPTION_MARKER_NAME: &str = "corrupt";
const PERIOD_PREFIX: &str = "period-";
/// The version covers the period files too.
const FORMAT: Format = Format { magic: *b"qcfS", version: 1 };

/// Append-only Merkle logs, one for each period and mailbox. A log that was never appended to is
/// empty. Reads return `None` only if the period is deleted or the log is shorter than requested.
pub struct Store {
    directory: Directory,
    /// Never locked during I/O.
    periods: RwLock<Periods>,
    /// Serializes the creation of period files.
    creation_lock: Mutex<()>,
    /// The latest snapshot. The lock serializes snapshots.
    published: Mutex<Snapshot>,
}

#[derive(Clone)]
struct Periods {
    /// Earlier periods are deleted.
    first: u32,
    files: BTreeMap<u32, Arc<Period>>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Snapshot {
    first_period: u32,
    periods: BTreeMap<u32, PeriodSnapshot>,
    metadata: Option<Vec<u8>>,
}

impl Store {
    /// Opens or creates the store in `directory`, as it was at its last snapshot, and returns that
    /// snapshot's metadata. Reads one page for each 32,768 records.
    ///
    /// Once any read has returned [`Error::Corrupt`], so does this, although it reads no record.
    pub fn open(directory: impl AsRef<Path>) -> Result<(Self, Option<Vec<u8>>)> {
        let directory = Directory::open(directory.as_ref())?;
        let marker = directory.get_path(CORRUPTION_MARKER_NAME);
        if marker.exists() {
            return Err(Error::corrupt(&marker, "an earlier read found a checksum mismatch"));
        }
        directory.remove_temporary_files(SNAPSHOT_NAME)?;
        let snapshot = load_snapshot(&directory)?;
        let mut files = BTreeMap::new();
        for (&number, period) in &snapshot.periods {
            let path = directory.get_path(&format_name(number));
            files.insert(number, Arc::new(Period::open(path, number, period)?));
        }
        remove_period_files(&directory, |number| !files.contains_key(&number))?;
        let metadata = snapshot.metadata.clone();
        let periods = Periods { first: snapshot.first_period, files }.into();
        Ok((
            Self { directory, periods, creation_lock: ().into(), published: snapshot.into() },
            metadata,
        ))
    }

    /// Returns the number of records in a log, which is 0 in a deleted period.
    pub fn get_length(&self, period: u32, mailbox: u32) -> u64 {
        self.get_period(period).map_or(0, |period| period.get_length(mailbox))
    }

    /// Appends `records`, the first of which has `position`, without an fsync.
    ///
    /// Positions that the log already holds are skipped, and so is a deleted period, so replaying
    /// blocks after a restart is safe. A `position` past the log's end is [`Error::Gap`].
    pub fn append(
        &self,
        period: u32,
        mailbox: u32,
        position: u64,
        records: &[Record],
    ) -> Result<()> {
        match self.get_or_create_period(period)? {
            Some(period) => self.mark_corruption(period.append(mailbox, position, records)),
            None => Ok(()),
        }
    }

    /// Returns the records at `positions`.
    ///
    /// # Panics
    /// If `positions` ends before it starts.
    pub fn read_records(
        &self,
        period: u32,
        mailbox: u32,
        positions: Range<u64>,
    ) -> Result<Option<Vec<Record>>> {
        assert!(positions.start <= positions.end, "positions {positions:?} are reversed");
        self.read_log(period, mailbox, positions.end, |log| log.read_records(mailbox, positions))
    }

    /// Returns the proof of `positions` in the log as it was at `tree_size` records.
    ///
    /// # Panics
    /// If `positions` is empty or ends after `tree_size`.
    pub fn prove_range(
        &self,
        period: u32,
        mailbox: u32,
        tree_size: u64,
        positions: Range<u64>,
    ) -> Result<Option<Vec<Digest>>> {
        assert!(
            !positions.is_empty() && positions.end <= tree_size,
            "positions {positions:?} are not in a tree of size {tree_size}"
        );
        self.read_log(period, mailbox, tree_size, |log| {
            log.read_roots(mailbox, list_proof_subtrees(tree_size, &positions))
        })
    }

    /// Returns the frontier of the log as it was at `length` records.
    pub fn get_frontier(&self, period: u32, mailbox: u32, length: u64) -> Result<Option<Frontier>> {
        self.read_log(period, mailbox, length, |log| {
            let mut roots = log.read_roots(mailbox, Frontier::list_subtrees(length))?.into_iter();
            Frontier::build(length, |_| Ok(roots.next().expect("each peak has a root")))
        })
    }

    /// Syncs every append that finished before the call, then atomically publishes the lengths with
    /// `metadata` and deletes the periods before `first_period`. Appends and reads continue
    /// meanwhile, so the next [`Self::open`] may also find records that were appended during the
    /// call.
    pub fn snapshot(&self, first_period: u32, metadata: &[u8]) -> Result<()> {
        let mut published = self.published.lock();
        {
            let _guard = self.creation_lock.lock();
            let mut periods = self.periods.write();
            periods.first = periods.first.max(first_period);
            periods.files.retain(|&number, _| number >= first_period);
        }
        published.metadata = Some(metadata.to_vec());
        self.publish(&mut published)?;
        remove_period_files(&self.directory, |number| number < first_period)
    }

    /// Repeats the last [`Self::snapshot`], if any, with the current lengths. A state transfer
    /// keeps its progress this way.
    pub fn sync(&self) -> Result<()> {
        self.publish(&mut self.published.lock())
    }

    fn publish(&self, snapshot: &mut Snapshot) -> Result<()> {
        let Periods { first, files } = self.periods.read().clone();
        let periods = files.iter().map(|(&number, period)| Ok((number, period.sync()?)));
        let periods = periods.collect::<Result<_>>()?;
        if files.keys().any(|number| !snapshot.periods.contains_key(number)) {
            self.directory.sync()?;
        }
        (snapshot.first_period, snapshot.periods) = (first, periods);
        self.directory.replace_file(SNAPSHOT_NAME, &FORMAT.encode(snapshot))
    }

    /// If the marker cannot be written, the next read of the same frame finds the corruption again.
    fn mark_corruption<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(Error::is_corrupt) {
            let _ = fs::write(self.directory.get_path(CORRUPTION_MARKER_NAME), []);
        }
        result
    }

    fn get_period(&self, number: u32) -> Option<Arc<Period>> {
        self.periods.read().files.get(&number).cloned()
    }

    fn is_deleted(&self, period: u32) -> bool {
        period < self.periods.read().first
    }

    fn get_or_create_period(&self, number: u32) -> Result<Option<Arc<Period>>> {
        let _guard = self.creation_lock.lock();
        let existing = self.get_period(number);
        if existing.is_some() || self.is_deleted(number) {
            return Ok(existing);
        }
        let path = self.directory.get_path(&format_name(number));
        let period = Arc::new(Period::create(path, number)?);
        self.periods.write().files.insert(number, period.clone());
        Ok(Some(period))
    }

    /// Calls `read` if the log holds at least `length` records.
    fn read_log<T: Default>(
        &self,
        period: u32,
        mailbox: u32,
        length: u64,
        read: impl FnOnce(&Period) -> Result<T>,
    ) -> Result<Option<T>> {
        match self.get_period(period) {
            Some(log) if length <= log.get_length(mailbox) => {
                self.mark_corruption(read(&log)).map(Some)
            }
            None if length == 0 && !self.is_deleted(period) => Ok(Some(T::default())),
            _ => Ok(None),
        }
    }
}

/// Reads the snapshot file. A new store gets an empty one before any period file, so that a lost
/// snapshot is not mistaken for a new store.
fn load_snapshot(directory: &Directory) -> Result<Snapshot> {
    let path = directory.get_path(SNAPSHOT_NAME);
    match fs::read(&path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
            if !directory.list_numbers(PERIOD_PREFIX)?.is_empty() {
                return Err(Error::corrupt(&path, "the file is missing"));
            }
            directory.replace_file(SNAPSHOT_NAME, &FORMAT.encode(&Snapshot::default()))?;
            Ok(Snapshot::default())
        }
        bytes => {
            // After a process crash the file's latest rename may exist only in the page cache.
            directory.sync()?;
            FORMAT.decode(&path, &bytes.with_path(&path)?)
        }
    }
}

fn remove_period_files(directory: &Directory, is_obsolete: impl Fn(u32) -> bool) -> Result<()> {
    let numbers = directory.list_numbers(PERIOD_PREFIX)?.into_iter();
    numbers.filter(|&n| is_obsolete(n)).try_for_each(|n| directory.remove_file(&format_name(n)))
}

fn format_name(period: u32) -> String {
    format!("{PERIOD_PREFIX}{period}")
}
