//! The shared handle on an open profile's database.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use rusqlite::TransactionBehavior;

use crate::{
    FILE_NAME, LockCancellation, ProfileError, ProfileErrorKind, ProfileSecret, Schema,
    StorageResult, Transaction,
    database::Database,
    database_file::is_absent,
    encode,
    lock_wait::LockWait,
    unlocked_read::{SharedState, read_without_waiting},
};

/// How long [`Storage::write_or_defer`] waits for the lock. It covers an ordinary commit.
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(500);

/// An open database. Clones share one connection. Every method blocks on the disk.
///
/// A read waits for no lock. A write waits for 20 s or until it is
/// [cancelled](Self::with_lock_cancellation), or is [deferred](Self::write_or_defer).
#[derive(Clone)]
pub struct Storage {
    directory: Arc<PathBuf>,
    pub(crate) database: Arc<Mutex<Database>>,
    pub(crate) shared: Arc<SharedState>,
    lock_wait: Arc<LockWait>,
}

impl Storage {
    /// Creates the profile only if `has_existed` is false.
    pub fn open(
        directory: PathBuf,
        secret: Option<ProfileSecret>,
        has_existed: bool,
        schema: Arc<dyn Schema>,
    ) -> Result<Self, ProfileError> {
        let database = match Database::open(&directory, secret, !has_existed, schema.clone()) {
            // It has overlapped a wipe.
            Err(_) if has_existed && !Self::exists(&directory) => Err(ProfileErrorKind::Removed),
            Err(ProfileErrorKind::Damaged(_) | ProfileErrorKind::Locked)
                if !Self::exists(&directory) =>
            {
                Err(ProfileErrorKind::Removed)
            }
            Err(kind) if kind.is_sqlite_finding() => {
                Database::open(&directory, secret, !has_existed, schema.clone())
            }
            result => result,
        };
        Self::from_database(database, directory)
    }

    pub fn open_in_memory(schema: Arc<dyn Schema>) -> Result<Self, ProfileError> {
        Self::from_database(Database::open_in_memory(schema), PathBuf::from("in memory"))
    }

    pub fn is_in_memory(&self) -> bool {
        self.shared.location.get_file().is_none()
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn from_database(
        database: StorageResult<Database>,
        directory: PathBuf,
    ) -> Result<Self, ProfileError> {
        match database {
            Ok(database) => Ok(Self {
                directory: Arc::new(directory),

                shared: database.shared.clone(),
                lock_wait: Arc::default(),
                database: Arc::new(Mutex::new(database)),
            }),
            Err(kind) => Err(ProfileError { directory, kind }),
        }
    }

    /// Returns false only if `directory` certainly holds no profile. If that cannot be determined,
    /// [`Self::open`] fails with the cause.
    pub fn exists(directory: impl AsRef<Path>) -> bool {
        !is_absent(&directory.as_ref().join(FILE_NAME)).unwrap_or(false)
    }

    pub fn is_encrypted(&self) -> bool {
        self.shared.cipher.lock().is_encrypted()
    }

    /// Checks the whole file for damage. Every other call checks only the rows that it reads.
    pub fn check_integrity(&self) -> Result<(), ProfileError> {
        self.read(|transaction| transaction.check_rows())
    }

    /// Returns a handle whose waits for the lock end with [`ProfileErrorKind::Locked`] once the second
    /// value is dropped.
    pub fn with_lock_cancellation(&self) -> (Self, LockCancellation) {
        let (lock_wait, cancellation) = LockWait::new_cancellable();
        (Self { lock_wait: lock_wait.into(), ..self.clone() }, cancellation)
    }

    /// Returns the result of `body` for the latest finished commit, which no kill can undo. If a commit
    /// changes the file meanwhile, `body` runs again.
    pub fn read<T>(
        &self,
        body: impl Fn(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        let read_locked = || {
            self.with_lock_timeout(Duration::ZERO)
                .run_call(|it| it.run_after_deferred_changes(TransactionBehavior::Deferred, &body))
        };
        read_without_waiting(read_locked, || self.shared.read_unlocked(&body))
            .map_err(|kind| self.describe_error(kind))
    }

    /// Applies `change` through [`Schema::apply_change`], or defers it if the profile stays locked. Like
    /// [`Self::write_repeatable`], it may be undone by a power loss.
    pub fn write_or_defer(&self, change: &impl BorshSerialize) -> Result<(), ProfileError> {
        let apply_change = |it: &Transaction| it.schema.apply_change(it, &encode(change));
        match self.with_lock_timeout(DEFERRAL_TIMEOUT).write_repeatable(apply_change) {
            Err(ProfileError { kind: ProfileErrorKind::Locked, .. }) => self.defer_change(change),
            result => result,
        }
    }

    /// Returns once `change` is on disk, without the lock. The next transaction of any process passes it
    /// to [`Schema::apply_change`].
    pub fn defer_change(&self, change: &impl BorshSerialize) -> Result<(), ProfileError> {
        if self.is_in_memory() {
            // Only this process has its lock, and only for as long as it computes.
            let storage = Self { lock_wait: Arc::default(), ..self.clone() };
            return storage.write(|it| it.schema.apply_change(it, &encode(change)));
        }
        self.shared.write_deferred_file(change).map_err(|kind| self.describe_error(kind))
    }

    /// Returns once the changes of `body` are on disk. If `body` fails, there are none.
    pub fn write<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|it| it.run_after_deferred_changes(TransactionBehavior::Immediate, body))
    }

    /// Like [`Self::write`], for changes that the next fetch would make again. A power loss just
    /// afterwards may undo all of them, unless another write has followed.
    pub fn write_repeatable<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|database| database.run_repeatable_write(body))
    }

    /// Returns the space of deleted rows to the file system. If the disk is too full or busy for
    /// that, a later call does it.
    pub fn release_free_pages(&self) -> Result<(), ProfileError> {
        match self.use_database(Database::release_free_pages) {
            Err(ProfileError {
                kind: ProfileErrorKind::Io(_) | ProfileErrorKind::Locked, ..
            }) => Ok(()),
            result => result,
        }
    }

    /// Fails every transaction after `write_count` more writes, as if the process had been killed.
    #[cfg(feature = "testing")]
    pub fn kill_after_writes(&self, write_count: usize) {
        self.database.lock().remaining_write_count = Some(write_count);
    }

    /// Blocks every read while `body` runs, as a stalled disk does.
    #[cfg(feature = "testing")]
    pub fn block_reads(&self, body: impl FnOnce()) {
        let _guards = (self.database.lock(), self.shared.read_cache.lock());
        body()
    }

    /// Makes the file behave as on a disk of `size` bytes.
    #[cfg(feature = "testing")]
    pub fn limit_file_size(&self, size: u64) {
        self.database.lock().limit_file_size(size);
    }

    pub(crate) fn use_database<T>(
        &self,
        call: impl FnOnce(&mut Database) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.run_call(call).map_err(|kind| self.describe_error(kind))
    }

    fn with_lock_timeout(&self, timeout: Duration) -> Self {
        Self { lock_wait: self.lock_wait.with_timeout(timeout).into(), ..self.clone() }
    }

    fn run_call<T>(
        &self,
        call: impl FnOnce(&mut Database) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let (mut mutex_wait, mut database) =
            (LockWait::clone(&self.lock_wait), self.database.try_lock());
        while database.is_none()
            && let Some(delay) = mutex_wait.take_mutex_delay()
        {
            database = self.database.try_lock_for(delay);
        }
        let mut database = database.ok_or(ProfileErrorKind::Locked)?;
        *database.lock_wait.lock() = LockWait::clone(&self.lock_wait);
        call(&mut database).map_err(|kind| database.confirm_damage(kind))
    }

    pub fn describe_error(&self, kind: ProfileErrorKind) -> ProfileError {
        ProfileError { directory: self.directory.to_path_buf(), kind }
    }
}
