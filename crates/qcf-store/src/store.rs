//! The mailbox logs of all retained periods, and the snapshots that make them durable.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc};

use parking_lot::{Mutex, RwLock};
use qcf_protocol::{
    Digest, Frontier, Head, LogId, Record, merkle::list_proof_subtrees, mixing::Retention,
};

use crate::{
    damage::{DamageCounts, DamageList, ExtentId},
    deletion_marks::{self, read_retention},
    error::Result,
    file::Directory,
    layout::{EXTENT_RECORD_COUNT, Span},
    period::Period,
    scrubber::SCRUB_NAME,
    snapshot::{SNAPSHOT_NAMES, Snapshot},
};

const PERIOD_PREFIX: &str = "period-";
/// Names the unfinished copy of a period file.
const COPY_PREFIX: &str = ".period-";
/// What the copy of a period file leaves free. A full disk would end the process, which holds the only descriptor.
const COPY_RESERVE_SIZE: u64 = 256 << 20;
/// No log is longer, since extent indexes have 32 bits.
const MAX_LENGTH: u64 = 1 << 37;

/// Append-only Merkle logs, one for each period and mailbox. A log that was never appended to is
/// empty. Reads return `None` only if the period is deleted or the log is shorter than requested.
///
/// A read that meets damage fails with [`crate::Error::Corrupt`] and lists the extent for
/// [`Self::repair_extent`]. The rest of the store stays usable.
pub struct Store {
    pub(crate) directory: Directory,
    pub(crate) damage: Arc<DamageList>,
    /// Never locked during I/O.
    periods: RwLock<Periods>,
    /// Serializes the creation of period files.
    creation_lock: Mutex<()>,
    /// The latest snapshot. The lock serializes snapshots.
    published: Mutex<Snapshot>,
}

#[derive(Clone)]
struct Periods {
    retention: Retention,
    files: BTreeMap<u32, Arc<Period>>,
}

impl Store {
    /// Opens or creates the store in `directory`, as it was at its last snapshot, and returns that
    /// snapshot's metadata. Reads one page for each 32,768 records.
    ///
    /// A damaged snapshot or owner table is restored here, and is an error only if that fails.
    pub fn open(directory: impl AsRef<Path>) -> Result<(Self, Option<Vec<u8>>)> {
        let directory =
            Directory::open(directory.as_ref(), &[SNAPSHOT_NAMES[0], SCRUB_NAME, PERIOD_PREFIX])?;
        let damage = Arc::<DamageList>::default();
        let has_periods = !directory.list_numbers(PERIOD_PREFIX)?.is_empty();
        let snapshot = Snapshot::load(&directory, has_periods, &damage)?;
        let (mut retention, mut files) = (read_retention(directory.list_names()?), BTreeMap::new());
        retention.first_period = retention.first_period.max(snapshot.first_period);
        let retained =
            snapshot.periods.iter().filter(|(number, _)| !retention.is_deleted(**number));
        for (&number, period) in retained {
            let path = directory.get_path(&format_name(number));
            files.insert(number, Arc::new(Period::open(path, number, period, damage.clone())?));
        }
        remove_period_files(&directory, |number| !files.contains_key(&number))?;
        deletion_marks::truncate_marks(&directory)?;
        let metadata = snapshot.metadata.clone();
        let periods = Periods { retention, files }.into();
        let (creation_lock, published) = (().into(), snapshot.into());
        Ok((Self { directory, damage, periods, creation_lock, published }, metadata))
    }

    /// Returns the number of records in a log, which is 0 in a deleted period.
    pub fn get_length(&self, period: u32, mailbox: u32) -> u64 {
        self.get_period(period).map_or(0, |period| period.get_length(mailbox))
    }

    /// Appends `records`, the first of which has `position`, without an fsync.
    ///
    /// Positions that the log already holds are skipped, and so is a deleted period, so replaying
    /// blocks after a restart is safe. A `position` past the log's end is [`crate::Error::Gap`].
    pub fn append(
        &self,
        period: u32,
        mailbox: u32,
        position: u64,
        records: &[Record],
    ) -> Result<()> {
        let hash_leaf = |index: usize| records[index].hash_leaf();
        self.get_or_create_period(period)?
            .map_or(Ok(()), |period| period.append(mailbox, position, records, hash_leaf))
    }

    /// Like [`Self::append`], for a caller that has the leaf hash of each of `records`.
    pub fn append_hashed(
        &self,
        log: LogId,
        position: u64,
        records: &[Record],
        leaves: &[Digest],
    ) -> Result<()> {
        assert_eq!(records.len(), leaves.len(), "each record has one leaf");
        self.get_or_create_period(log.period)?.map_or(Ok(()), |period| {
            period.append(log.mailbox, position, records, |index| leaves[index])
        })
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

    /// Returns the root of the part of `positions` in each extent.
    ///
    /// # Panics
    /// If `positions` starts within an extent.
    pub fn read_extent_roots(
        &self,
        period: u32,
        mailbox: u32,
        positions: Range<u64>,
    ) -> Result<Option<Vec<Digest>>> {
        assert!(
            positions.start.is_multiple_of(EXTENT_RECORD_COUNT),
            "positions {positions:?} start within an extent"
        );
        self.read_log(period, mailbox, positions.end, |log| {
            log.read_roots(mailbox, Span::split_at_extents(positions).collect())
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
    /// `metadata` and deletes the tables that `retention` excludes. Appends and reads
    /// continue meanwhile, so the next [`Self::open`] may also find records that were appended during the
    /// call.
    pub fn snapshot(&self, retention: impl Into<Retention>, metadata: &[u8]) -> Result<()> {
        let (mut published, retention) = (self.published.lock(), retention.into());
        self.close_periods(retention);
        published.metadata = Some(metadata.to_vec());
        self.publish(&mut published)?;
        remove_period_files(&self.directory, |number| retention.is_deleted(number))?;
        deletion_marks::remove_marks(&self.directory, retention)
    }

    /// Durably deletes the tables that `retention` excludes, and needs no free space for that. The
    /// snapshot's metadata may then describe tables that the store lacks. Returns whether it deleted a file.
    pub fn delete_periods(&self, retention: impl Into<Retention>) -> Result<bool> {
        let (_guard, mut has_deleted) = (self.published.lock(), false);
        for (mark_name, retention) in deletion_marks::list_marks(retention.into()) {
            let is_obsolete = |number| retention.is_deleted(number);
            let numbers = self.directory.list_numbers(PERIOD_PREFIX)?;
            let Some(number) = numbers.into_iter().find(|&number| is_obsolete(number)) else {
                continue;
            };
            self.close_periods(retention);
            self.directory.rename_file(&format_name(number), &mark_name)?;
            self.directory.sync()?;
            deletion_marks::truncate_marks(&self.directory)?;
            remove_period_files(&self.directory, is_obsolete)?;
            has_deleted = true;
        }
        Ok(has_deleted)
    }

    /// Repeats the last [`Self::snapshot`], if any, with the current lengths. A state transfer
    /// keeps its progress this way.
    pub fn sync(&self) -> Result<()> {
        self.publish(&mut self.published.lock())
    }

    /// Frees the page cache from the first to the last of the synced records at `positions`.
    pub fn evict_records(&self, log: LogId, positions: Range<u64>) {
        if let Some(period) = self.get_period(log.period)
            && !positions.is_empty()
            && positions.end <= period.get_length(log.mailbox)
        {
            period.evict_records(log.mailbox, positions);
        }
    }

    pub fn list_damaged_extents(&self) -> Vec<ExtentId> {
        self.damage.list_extents()
    }

    pub fn get_damage_counts(&self) -> DamageCounts {
        self.damage.get_counts()
    }

    /// Returns the bytes that the store's file system has left.
    pub fn get_available_size(&self) -> Result<u64> {
        self.directory.get_available_size()
    }

    /// Returns the unverified bytes with which a peer repairs `extent` against a head of `length`
    /// records: at most [`crate::MAX_COPY_SIZE`]. Accepts any arguments, and returns `None` if the
    /// period is absent or `extent` lies outside `length`.
    pub fn read_copy(&self, extent: ExtentId, length: u64) -> Result<Option<Vec<u8>>> {
        let period = self.get_period(extent.log.period);
        let period = period.filter(|_| extent.get_start() < length && length <= MAX_LENGTH);
        period.map(|period| period.read_copy(extent, length)).transpose()
    }

    /// Repairs `extent` from this store's bytes and the `copies` that peers read at the length of
    /// `head`, which is the agreed head of its log. Writes only what verifies against `head`.
    /// Returns whether the extent needs no more repair. The next snapshot syncs the repair.
    pub fn repair_extent(&self, extent: ExtentId, head: &Head, copies: &[Vec<u8>]) -> Result<bool> {
        match self.get_period(extent.log.period) {
            Some(_) if head.length <= extent.get_start() => Ok(false),
            Some(period) => period.repair_extent(extent, head, copies),
            None => {
                self.damage.remove_deleted_periods(self.periods.read().retention);
                Ok(true)
            }
        }
    }

    /// Continues to write a period file that was deleted or replaced while it was open. Returns
    /// whether it wrote anything.
    pub(crate) fn restore_detached_file(&self) -> Result<bool> {
        let mut detached = None;
        for (number, period) in self.list_periods() {
            let file = period.file.get_current();
            if !period.file.is_copying() && !file.is_detached()? {
                continue;
            }
            let required_size = file.get_size()? + COPY_RESERVE_SIZE;
            if self.damage.insert_file(number) {
                tracing::error!(path = %file.get_path().display(), required_size, "a period file was deleted or replaced; keep the server running, and it writes the file again once required_size bytes are free");
            }
            if period.file.is_copying() || self.get_available_size()? >= required_size {
                detached.get_or_insert((number, period));
            }
        }
        let Some((number, period)) = detached else { return Ok(false) };
        let (name, copy_name) = (format_name(number), format!("{COPY_PREFIX}{number}"));
        if period.file.continue_copy(self.directory.get_path(&copy_name))? {
            // No snapshot deletes the period meanwhile.
            let _guard = self.published.lock();
            if !self.is_deleted(number) {
                period.file.adopt_copy(&self.directory, &copy_name, &name)?;
                tracing::info!(name, "restored the period file");
            }
            self.damage.mark_file_restored(number);
        }
        Ok(true)
    }

    pub(crate) fn list_periods(&self) -> BTreeMap<u32, Arc<Period>> {
        self.periods.read().files.clone()
    }

    fn close_periods(&self, retention: Retention) {
        {
            let _guard = self.creation_lock.lock();
            let mut periods = self.periods.write();
            let Retention { first_period, expiry_cutoff_ms } = &mut periods.retention;
            *first_period = retention.first_period.max(*first_period);
            *expiry_cutoff_ms = retention.expiry_cutoff_ms.max(*expiry_cutoff_ms);
            periods.files.retain(|&number, _| !retention.is_deleted(number));
        }
        self.damage.remove_deleted_periods(retention);
    }

    fn publish(&self, snapshot: &mut Snapshot) -> Result<()> {
        let Periods { retention, files } = self.periods.read().clone();
        let periods = files.iter().map(|(&number, period)| Ok((number, period.sync()?)));
        let periods = periods.collect::<Result<_>>()?;
        if files.keys().any(|number| !snapshot.periods.contains_key(number)) {
            self.directory.sync()?;
        }
        (snapshot.first_period, snapshot.periods) = (retention.first_period, periods);
        snapshot.save(&self.directory)
    }

    fn get_period(&self, number: u32) -> Option<Arc<Period>> {
        self.periods.read().files.get(&number).cloned()
    }

    pub fn is_deleted(&self, period: u32) -> bool {
        self.periods.read().retention.is_deleted(period)
    }

    fn get_or_create_period(&self, number: u32) -> Result<Option<Arc<Period>>> {
        let _guard = self.creation_lock.lock();
        let existing = self.get_period(number);
        if existing.is_some() || self.is_deleted(number) {
            return Ok(existing);
        }
        let path = self.directory.get_path(&format_name(number));
        let period = Arc::new(Period::create(path, number, self.damage.clone())?);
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
            Some(log) if length <= log.get_length(mailbox) => read(&log).map(Some),
            None if length == 0 && !self.is_deleted(period) => Ok(Some(T::default())),
            _ => Ok(None),
        }
    }
}

fn remove_period_files(directory: &Directory, is_obsolete: impl Fn(u32) -> bool) -> Result<()> {
    for prefix in [PERIOD_PREFIX, COPY_PREFIX] {
        for number in directory.list_numbers(prefix)?.into_iter().filter(|&n| is_obsolete(n)) {
            directory.remove_file(&format!("{prefix}{number}"))?;
        }
    }
    Ok(())
}

pub(crate) fn format_name(period: u32) -> String {
    format!("{PERIOD_PREFIX}{period}")
}
