//! A user's keys, cursors, inbox and outbox on disk.
//!
//! A profile is one SQLite file that only its owner can read. Every change is one transaction, so a
//! kill at any moment loses nothing, and several processes may use a profile at once. A power loss can
//! undo only a commit that the next fetch repeats.

mod blocks;
mod cipher;
mod credential;
mod database;
mod devices;
mod directory_lock;
mod disk_error;
mod error;
mod follow_ups;
mod ids;
mod inbox;
mod listing;
mod manifest;
mod message_store;
mod migration;
mod network;
mod outbox;
mod passphrase;
mod proxy;
mod reencryption;
mod snapshot;
#[cfg(test)]
mod tests;
mod thread;
mod triage;
mod vault;
mod warning;
mod wipe;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rusqlite::TransactionBehavior;

pub use self::{
    cipher::ProfileSecret,
    credential::Credential,
    devices::Device,
    error::{ProfileError, ProfileErrorKind},
    inbox::{DeviceLabel, Message, MessageKind},
    listing::{Listing, ReportGuard},
    passphrase::{PassphraseCharacterError, check_new_passphrase},
    reencryption::SecretChange,
    thread::{SentNote, ThreadEntry},
    triage::{InboxFilter, InboxSummary},
    warning::{Warning, WarningCause},
};
pub(crate) use self::{
    cipher::hash_passphrase,
    credential::Identity,
    database::{Entry, StorageResult, Transaction},
    directory_lock::DirectoryLock,
    inbox::InboxEntry,
    outbox::OpenRequest,
    snapshot::{Snapshot, SnapshotRows},
    thread::SentRequest,
};
use self::{database::Database, snapshot::SnapshotSlot};
use crate::read::{Mailbox, Subscription};

/// An open profile. Clones share one connection. Every method blocks on the disk.
///
/// ```
/// use qcf_client::{Draft, Profile, Recipient};
///
/// let directory = tempfile::tempdir()?;
/// let recipient = Recipient::Address { address: "ada@news.example".into(), is_named: false };
/// let draft = Draft::new(recipient, "I have the documents.");
/// Profile::open(directory.path(), None)?.save_draft(&draft)?;
///
/// assert_eq!(Profile::open(directory.path(), None)?.list_drafts()?, [draft]);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Profile {
    directory: Arc<PathBuf>,
    database: Arc<Mutex<Database>>,
    snapshot_slot: Arc<SnapshotSlot>,
}

impl Profile {
    /// Opens the profile in `directory`, or creates it, encrypted if there is a `passphrase`.
    ///
    /// A profile that was created without a passphrase ignores `passphrase`. A new profile needs a
    /// `directory` that is missing or empty, or has mode 0700.
    pub fn open(
        directory: impl AsRef<Path>,
        passphrase: Option<&str>,
    ) -> Result<Self, ProfileError> {
        Self::open_with_secret(directory, passphrase.map(ProfileSecret::Passphrase))
    }

    /// Like [`Self::open`], with a passphrase or a key.
    pub fn open_with_secret(
        directory: impl AsRef<Path>,
        secret: Option<ProfileSecret>,
    ) -> Result<Self, ProfileError> {
        let directory = directory.as_ref().to_path_buf();
        let has_existed = Self::exists(&directory);
        Self::open_directory(directory, secret, has_existed)
    }

    /// Like [`Self::open`], but creates nothing. Fails with [`ProfileErrorKind::Removed`] if `directory`
    /// holds no profile, as when a wipe has followed a call of [`Self::exists`].
    pub fn open_existing(
        directory: impl AsRef<Path>,
        passphrase: Option<&str>,
    ) -> Result<Self, ProfileError> {
        let secret = passphrase.map(ProfileSecret::Passphrase);
        Self::open_directory(directory.as_ref().to_path_buf(), secret, true)
    }

    /// Creates the profile only if `has_existed` is false.
    fn open_directory(
        directory: PathBuf,
        secret: Option<ProfileSecret>,
        has_existed: bool,
    ) -> Result<Self, ProfileError> {
        let database = match Database::open(&directory, secret, !has_existed) {
            // It has overlapped a wipe.
            Err(_) if has_existed && !Self::exists(&directory) => Err(ProfileErrorKind::Removed),
            Err(ProfileErrorKind::Damaged(_) | ProfileErrorKind::Locked)
                if !Self::exists(&directory) =>
            {
                Err(ProfileErrorKind::Removed)
            }
            Err(kind) if kind.is_sqlite_finding() => {
                Database::open(&directory, secret, !has_existed)
            }
            result => result,
        };
        Self::from_database(database, directory)
    }

    /// Creates a profile in memory, which ends with its last clone. Only a
    /// [codename](crate::Client::get_codename) can then reach the replies to its requests.
    pub fn open_temporary() -> Result<Self, ProfileError> {
        Self::from_database(Database::open_in_memory(), PathBuf::from("in memory"))
    }

    pub fn is_temporary(&self) -> bool {
        self.database.lock().is_in_memory()
    }

    fn from_database(
        database: StorageResult<Database>,
        directory: PathBuf,
    ) -> Result<Self, ProfileError> {
        match database {
            Ok(database) => Ok(Self {
                directory: Arc::new(directory),
                snapshot_slot: database.snapshot_slot.clone(),
                database: Arc::new(Mutex::new(database)),
            }),
            Err(kind) => Err(ProfileError { directory, kind }),
        }
    }

    /// Returns whether `directory` holds a profile, so that [`Self::open`] would not create one.
    pub fn exists(directory: impl AsRef<Path>) -> bool {
        directory.as_ref().join(database::FILE_NAME).exists()
    }

    /// Returns whether the profile is encrypted, with a passphrase or a key.
    pub fn has_passphrase(&self) -> bool {
        self.database.lock().is_encrypted()
    }

    /// Sets, changes or removes the passphrase, and encrypts everything under a new key.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<(), ProfileError> {
        self.set_secret(passphrase.map(ProfileSecret::Passphrase))
    }

    /// Like [`Self::set_passphrase`], with a passphrase or a key.
    pub fn set_secret(&self, secret: Option<ProfileSecret>) -> Result<(), ProfileError> {
        self.change_secret(secret).map(SecretChange::keep)
    }

    /// Checks the whole file for damage. Every other call checks only the rows that it reads.
    pub fn check_integrity(&self) -> Result<(), ProfileError> {
        self.read(|transaction| transaction.check_rows())
    }

    pub(crate) fn read<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|database| database.run_transaction(TransactionBehavior::Deferred, body))
    }

    /// Returns once the changes of `body` are on disk. If `body` fails, there are none.
    pub(crate) fn write<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|database| database.run_transaction(TransactionBehavior::Immediate, body))
    }

    /// Like [`Self::write`], for changes that the next fetch would make again. A power loss just
    /// afterwards may undo all of them, unless another write has followed.
    pub(crate) fn write_repeatable<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.use_database(|database| database.run_repeatable_write(body))
    }

    /// Returns the space of deleted rows to the file system. If the disk is too full or busy for
    /// that, a later call does it.
    pub(crate) fn release_free_pages(&self) -> Result<(), ProfileError> {
        match self.use_database(Database::release_free_pages) {
            Err(ProfileError {
                kind: ProfileErrorKind::Io(_) | ProfileErrorKind::Locked, ..
            }) => Ok(()),
            result => result,
        }
    }

    /// Fails every transaction after `write_count` more writes, as if the process had been killed.
    #[cfg(test)]
    pub(crate) fn kill_after_writes(&self, write_count: usize) {
        self.database.lock().remaining_write_count = Some(write_count);
    }

    /// Blocks every read while `body` runs, as the commit of another process does.
    #[cfg(test)]
    pub(crate) fn block_reads(&self, body: impl FnOnce()) {
        let _database = self.database.lock();
        body()
    }

    /// Makes the file behave as on a disk of `size` bytes.
    #[cfg(test)]
    pub(crate) fn limit_file_size(&self, size: u64) {
        self.database.lock().limit_file_size(size);
    }

    /// Runs `task` off the async threads. It runs to its end even if the future is dropped.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let profile = self.clone();
        crate::blocking::run_blocking(move || task(&profile)).await
    }

    fn use_database<T>(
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

    fn describe_error(&self, kind: ProfileErrorKind) -> ProfileError {
        ProfileError { directory: self.directory.to_path_buf(), kind }
    }
}
