//! Marks a piece of work as running, for every process that uses the profile.
//!
//! The mark is a lock on one byte of the profile's directory. A kill therefore ends it without a
//! timeout or a clock, and leaves nothing on disk.

use std::{
    collections::BTreeSet,
    fs::File,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use qcf_crypto::hash::Digest;

use crate::{StorageResult, Transaction};

/// The locks of this process by directory and id. They are the only ones that it sees in a profile
/// without a directory, and on a platform without locks of open file descriptions.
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
        let directory = open_directory(&key.0)?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        directory.iter().try_for_each(|it| byte_lock::acquire_lock(it, &id))?;
        LOCAL_LOCKS.lock().insert(key.clone());
        Ok(DirectoryLock { key, _locked_directory: directory })
    }

    pub fn is_locked(&self, id: &Digest) -> StorageResult<bool> {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        if let Some(directory) = open_directory(self.get_directory())? {
            return Ok(byte_lock::is_locked(&directory, id)?);
        }
        Ok(LOCAL_LOCKS.lock().contains(&(self.get_directory().to_owned(), *id)))
    }
}

fn open_directory(path: &Path) -> std::io::Result<Option<File>> {
    (!path.as_os_str().is_empty()).then(|| File::open(path)).transpose()
}

#[cfg(any(target_os = "linux", target_os = "android"))]
mod byte_lock {
    use std::{fs::File, io};

    use nix::{
        fcntl::{FcntlArg, fcntl},
        libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, c_int, flock, off_t},
    };
    use qcf_crypto::hash::Digest;
    use qcf_crypto::hash::hash_labeled;

    /// A directory cannot be opened for writing, so the lock is a shared one.
    pub fn acquire_lock(directory: &File, id: &Digest) -> io::Result<()> {
        Ok(fcntl(directory, FcntlArg::F_OFD_SETLK(&describe_lock(F_RDLCK, id))).map(drop)?)
    }

    pub fn is_locked(directory: &File, id: &Digest) -> io::Result<bool> {
        let mut lock = describe_lock(F_WRLCK, id);
        fcntl(directory, FcntlArg::F_OFD_GETLK(&mut lock))?;
        Ok(c_int::from(lock.l_type) != F_UNLCK)
    }

    /// Every local user can list the offsets of locks, so none may follow from a record's id.
    fn describe_lock(lock_type: c_int, id: &Digest) -> flock {
        let hash = hash_labeled("qcf-v1-send-lock", id).0;
        let offset = off_t::from_le_bytes(std::array::from_fn(|index| hash[index])) & off_t::MAX;
        flock {
            l_type: lock_type as _,
            l_whence: SEEK_SET as _,
            l_start: offset,
            l_len: 1,
            l_pid: 0,
        }
    }
}
