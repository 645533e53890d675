//! The shared handle on an open profile's database.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rusqlite::TransactionBehavior;

use crate::{
    FILE_NAME, ProfileError, ProfileErrorKind, ProfileSecret, Schema, StorageResult, Transaction,
    database::Database,
};

/// An open database. Clones share one connection. Every method blocks on the disk.
#[derive(Clone)]
pub struct Storage {
    directory: Arc<PathBuf>,
    pub(crate) database: Arc<Mutex<Database>>,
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
        self.database.lock().is_in_memory()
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

                database: Arc::new(Mutex::new(database)),
            }),
            Err(kind) => Err(ProfileError { directory, kind }),
        }
    }

    /// Returns whether `directory` holds a profile, so that [`Self::open`] would not create one.
    pub fn exists(directory: impl AsRef<Path>) -> bool {
        directory.as_ref().join(FILE_NAME).exists()
    }

    pub fn is_encrypted(&self) -> bool {
        self.database.lock().is_encrypted()
    }

    /// Checks the whole file for damage. Every other call checks only the rows that it reads.
    pub fn check_integrity(&self) -> Result<(), ProfileError> {
        self.read(|transaction| transaction.check_rows())
    }

    /// Like [`Self::read`], but returns `None` if another thread keeps the connection for `timeout`.
    pub fn try_read_for<T>(
        &self,
        timeout: Duration,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Option<Result<T, ProfileError>> {
        let mut database = self.database.try_lock_for(timeout)?;
        Some(self.use_locked_database(&mut database, |it| {
            it.run_transaction(TransactionBehavior::Deferred, body)
        }))
    }

    pub fn read<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|database| database.run_transaction(TransactionBehavior::Deferred, body))
    }

    /// Returns once the changes of `body` are on disk. If `body` fails, there are none.
    pub fn write<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|database| database.run_transaction(TransactionBehavior::Immediate, body))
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

    /// Blocks every read while `body` runs, as the commit of another process does.
    #[cfg(feature = "testing")]
    pub fn block_reads(&self, body: impl FnOnce()) {
        let _database = self.database.lock();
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
        self.use_locked_database(&mut self.database.lock(), call)
    }

    fn use_locked_database<T>(
        &self,
        database: &mut Database,
        call: impl FnOnce(&mut Database) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        let result = call(database);
        database.zero_if_wiped();
        result.map_err(|kind| self.describe_error(database.confirm_damage(kind)))
    }

    pub fn describe_error(&self, kind: ProfileErrorKind) -> ProfileError {
        ProfileError { directory: self.directory.to_path_buf(), kind }
    }
}
