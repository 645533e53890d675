//! Reads that wait for no lock.
//!
//! A commit takes longer if it stores messages, so a connection that waited for it would show what
//! decrypts. A writer may also be suspended for hours. But the journal hides the pages of an unfinished
//! commit, and the manifest ties every row to one commit. So a read that ignores the lock sees the last
//! finished commit, or fails and is repeated.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{
    ProfileErrorKind, Schema, StorageResult, Transaction, cipher::Cipher, connection::Location,
    database::read_header, lock_wait::LockWait, manifest::read_manifest_version,
    transaction::Cache,
};

/// The part of an open profile that can be used while another thread has its connection.
pub(crate) struct SharedState {
    pub location: Location,
    pub schema: Arc<dyn Schema>,
    /// It is replaced after the commit of a new secret.
    pub cipher: Mutex<Cipher>,
    /// That of the last unlocked read.
    pub read_cache: Mutex<Cache>,
    /// The simulated size of the disk, which SQLite keeps for each connection. Zero for no limit.
    #[cfg(feature = "testing")]
    pub max_page_count: Mutex<i64>,
}

impl SharedState {
    /// Returns the result of `body` for a finished commit that was the latest from its start to its end.
    pub fn read_unlocked<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let (connection, cipher) =
            (self.location.connect_without_lock()?, self.cipher.lock().clone());
        let mut cache = std::mem::take(&mut *self.read_cache.lock());
        if cache.get_manifest_version() != Some(read_manifest_version(&connection)?) {
            cache = Cache::default();
        }
        let (directory, schema) = (self.location.get_directory(), &*self.schema);
        let transaction =
            Transaction { inner: &connection, cipher: &cipher, directory, schema, cache };
        #[cfg(feature = "testing")]
        connection.pragma_update(None, "max_page_count", *self.max_page_count.lock())?;
        connection.execute_batch("BEGIN")?;
        // Under another key, this fails.
        transaction.load_manifest()?;
        let result = body(&transaction)?;
        // `body` may have compared the rows with a directory lock, which a later commit has preceded. Or
        // `connection` was opened before the journal of an unfinished commit, and has read that one.
        let latest_version = read_manifest_version(&self.location.connect_without_lock()?)?;
        self.location.check_identity()?;
        if transaction.cache.get_manifest_version() != Some(latest_version) {
            return Err(ProfileErrorKind::Locked);
        }
        *self.read_cache.lock() = transaction.cache;
        Ok(result)
    }

    /// Fails if the profile has another key by now, or will have after the running commit.
    pub fn check_key(&self, cipher: &Cipher) -> StorageResult<()> {
        let read_unlocked = || read_header(&self.location.connect_without_journal()?);
        let header = read_without_waiting(
            || self.location.check_identity().and(Err(ProfileErrorKind::Locked)),
            read_unlocked,
        )?;
        header.has_same_key(&cipher.header).then_some(()).ok_or(ProfileErrorKind::PassphraseChanged)
    }
}

/// Returns the result of `read_locked`, which must not wait, or else that of `read_unlocked`. A failure
/// of the latter proves nothing, so both are then repeated.
pub(crate) fn read_without_waiting<T>(
    mut read_locked: impl FnMut() -> StorageResult<T>,
    mut read_unlocked: impl FnMut() -> StorageResult<T>,
) -> StorageResult<T> {
    let mut lock_wait = LockWait::default();
    loop {
        match read_locked() {
            Err(ProfileErrorKind::Locked) => {}
            result => return result,
        }
        match read_unlocked() {
            Ok(value) => return Ok(value),
            Err(_) if lock_wait.sleep_until_retry() => {}
            Err(_) => return Err(ProfileErrorKind::Locked),
        }
    }
}
