//! Marks a piece of work as running, for every process that uses the profile.
//!
//! The mark is a lock on one byte of the profile's directory. A kill therefore ends it without a
//! timeout or a clock, and leaves nothing on disk. It only avoids duplicate work: where other processes
//! cannot see it, transactions still keep them from sending one draft twice.

use std::{
    collections::BTreeSet,
    fs::File,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use qcf_crypto::hash::{Digest, hash_labeled};

use crate::{
    StorageResult, Transaction,
    byte_lock::{self, LockKind},
};

/// The locks of this process by directory and id. They are the only ones that it sees in a profile
/// without a directory, and where the system refuses [`byte_lock`].
static LOCAL_LOCKS: Mutex<BTreeSet<(PathBuf, Digest)>> = Mutex::new(BTreeSet::new());

/// Is released when it is dropped.
pub struct DirectoryLock {
    key: (PathBuf, Digest),
    _locked_directory: Option<File>,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        LOCAL_LOCKS.lock().remove(&self.key);
    }
}

impl Transaction<'_> {
    /// The caller has checked, in this write transaction, that `id` is not locked.
    pub fn acquire_lock(&self, id: Digest) -> StorageResult<DirectoryLock> {
        let key = (self.get_directory().to_owned(), id);
        // A directory cannot be opened for writing, so the lock is a shared one.
        let directory = open_directory(&key.0)?.filter(|it| {
            byte_lock::acquire_lock(it, LockKind::Shared, derive_offset(&id), 1).is_ok()
        });
        LOCAL_LOCKS.lock().insert(key.clone());
        Ok(DirectoryLock { key, _locked_directory: directory })
    }

    pub fn is_locked(&self, id: &Digest) -> StorageResult<bool> {
        let is_locked =
            |directory| byte_lock::is_locked(&directory, derive_offset(id)).unwrap_or(false);
        let is_local = LOCAL_LOCKS.lock().contains(&(self.get_directory().to_owned(), *id));
        Ok(is_local || open_directory(self.get_directory())?.is_some_and(is_locked))
    }
}

fn open_directory(path: &Path) -> std::io::Result<Option<File>> {
    (!path.as_os_str().is_empty()).then(|| File::open(path)).transpose()
}

/// Every local user can list the offsets of locks, so none may follow from a record's id.
fn derive_offset(id: &Digest) -> i64 {
    let hash = hash_labeled("qcf-v1-send-lock", id).0;
    i64::from_le_bytes(std::array::from_fn(|index| hash[index])) & i64::MAX
}
