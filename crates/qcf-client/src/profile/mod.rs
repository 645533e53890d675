//! A user's keys, cursors, inbox and outbox on disk.
//!
//! A profile is one SQLite file that only its owner can read. Every change is one transaction, so a
//! kill at any moment loses nothing, and several processes may use a profile at once. A power loss can
//! undo only a commit that the next fetch repeats.

mod answered_reply;
mod credential;
mod deferred;
mod devices;
mod follow_ups;
mod forgeable_follow_ups;
mod ids;
mod inbox;
mod listing;
mod message_store;
mod migration;
mod network;
mod note_parts;
mod outbox;
mod proxy;
mod revocations;
mod revoked_senders;
mod schema;
mod snapshot;
#[cfg(test)]
mod tests;
mod thread;
mod thread_origin;
mod triage;
mod warning;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use qcf_profile::Storage;
pub use qcf_profile::{
    DatabaseFile, LockCancellation, PassphraseCharacterError, ProfileError, ProfileErrorKind,
    ProfileSecret, SecretChange, check_new_passphrase,
};
pub(crate) use qcf_profile::{DirectoryLock, Entry, StorageResult, hash_passphrase};

use self::schema::ProfileSchema;
pub use self::{
    answered_reply::AnsweredReply,
    credential::Credential,
    devices::Device,
    inbox::{DeviceLabel, Message, MessageKind},
    listing::{Listing, ReportGuard},
    thread::{SentNote, ThreadEntry},
    triage::{InboxFilter, InboxSummary},
    warning::{Warning, WarningCause},
};
pub(crate) use self::{
    credential::Identity,
    forgeable_follow_ups::ReplyGeneration,
    inbox::InboxEntry,
    outbox::OpenRequest,
    schema::Transaction,
    snapshot::{Snapshot, SnapshotRows},
    thread::SentRequest,
};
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
    storage: Storage,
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
        Ok(Self {
            storage: Storage::open(directory, secret, has_existed, Arc::new(ProfileSchema))?,
        })
    }

    /// Creates a profile in memory, which ends with its last clone. Only a
    /// [codename](crate::Client::get_codename) can then reach the replies to its requests.
    pub fn open_temporary() -> Result<Self, ProfileError> {
        Ok(Self { storage: Storage::open_in_memory(Arc::new(ProfileSchema))? })
    }

    pub fn is_temporary(&self) -> bool {
        self.storage.is_in_memory()
    }

    /// Returns false only if `directory` certainly holds no profile, so that [`Self::open`] would create
    /// one. If it cannot be read, that call fails with the cause.
    pub fn exists(directory: impl AsRef<Path>) -> bool {
        Storage::exists(directory)
    }

    /// Returns whether the profile is encrypted, with a passphrase or a key.
    pub fn has_passphrase(&self) -> bool {
        self.storage.is_encrypted()
    }

    /// Sets, changes or removes the passphrase, and encrypts everything under a new key.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<(), ProfileError> {
        self.set_secret(passphrase.map(ProfileSecret::Passphrase))
    }

    /// Like [`Self::set_passphrase`], with a passphrase or a key.
    pub fn set_secret(&self, secret: Option<ProfileSecret>) -> Result<(), ProfileError> {
        self.change_secret(secret).map(SecretChange::keep)
    }

    /// Like [`Self::set_secret`], for a result that can be cancelled on its way to the caller.
    /// Keep or drop the result before the next change, which its drop would undo too.
    pub fn change_secret(
        &self,
        secret: Option<ProfileSecret>,
    ) -> Result<SecretChange, ProfileError> {
        self.storage.change_secret(secret)
    }

    /// Fails unless the disk has space for a change of secret and for its undo.
    pub fn check_undo_space(&self) -> Result<(), ProfileError> {
        self.storage.check_undo_space()
    }

    /// Overwrites and removes the profile's files, and `directory` if it holds no others. It needs
    /// no passphrase, and works on a damaged profile. Clients that have it open fail from then on.
    /// A symbolic link to the database or the directory is removed with its target.
    ///
    /// Flash storage, snapshots and backups may keep copies.
    pub fn wipe(directory: impl AsRef<Path>) -> Result<(), ProfileError> {
        Storage::wipe(directory)
    }

    /// Like [`Self::exists`], and also true if only a journal or another file for [`Self::wipe`] is left.
    pub fn has_files(directory: impl AsRef<Path>) -> bool {
        Storage::has_files(directory)
    }

    /// Like [`Self::wipe`] for this profile, between two of its transactions. A temporary one has no files.
    pub fn wipe_files(&self) -> Result<(), ProfileError> {
        self.storage.wipe_files()
    }

    /// Checks the whole file for damage. Every other call checks only the rows that it reads.
    pub fn check_integrity(&self) -> Result<(), ProfileError> {
        self.storage.check_integrity()
    }

    /// Returns a handle whose waits for the profile's lock end with [`ProfileErrorKind::Locked`] once the
    /// second value is dropped.
    pub fn with_lock_cancellation(&self) -> (Self, LockCancellation) {
        let (storage, cancellation) = self.storage.with_lock_cancellation();
        (Self { storage }, cancellation)
    }

    /// Waits for no commit, and sees the last finished one. `body` may run several times.
    pub(crate) fn read<T>(
        &self,
        body: impl Fn(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.storage.read(|it| body(&Transaction(it)))
    }

    /// Returns once the changes of `body` are on disk. If `body` fails, there are none.
    pub(crate) fn write<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        let (result, has_unpublished_origin) = self.storage.write(|it| {
            let transaction = Transaction(it);
            Ok((body(&transaction)?, transaction.get_cache().has_unpublished_origin.take()))
        })?;
        if has_unpublished_origin {
            self.publish_queue_origin();
        }
        Ok(result)
    }

    /// Like [`Self::write`], for changes that the next fetch would make again. A power loss just
    /// afterwards may undo all of them, unless another write has followed.
    pub(crate) fn write_repeatable<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        self.storage.write_repeatable(|it| body(&Transaction(it)))
    }

    /// Returns the space of deleted rows to the file system. If the disk is too full or busy for
    /// that, a later call does it.
    pub(crate) fn release_free_pages(&self) -> Result<(), ProfileError> {
        self.storage.release_free_pages()
    }

    /// Fails every transaction after `write_count` more writes, as if the process had been killed.
    #[cfg(test)]
    pub(crate) fn kill_after_writes(&self, write_count: usize) {
        self.storage.kill_after_writes(write_count);
    }

    /// Blocks every read while `body` runs, as a stalled disk does.
    #[cfg(test)]
    pub(crate) fn block_reads(&self, body: impl FnOnce()) {
        self.storage.block_reads(body);
    }

    /// Makes the file behave as on a disk of `size` bytes.
    #[cfg(test)]
    pub(crate) fn limit_file_size(&self, size: u64) {
        self.storage.limit_file_size(size);
    }

    /// Runs `task` off the async threads. It runs to its end even if the future is dropped.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let profile = self.clone();
        crate::blocking::run_blocking(move || task(&profile)).await
    }

    pub(crate) fn describe_error(&self, kind: ProfileErrorKind) -> ProfileError {
        self.storage.describe_error(kind)
    }
}
