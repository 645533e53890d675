//! Opens SQLite connections to a profile, with or without its lock.

use std::{ffi::CStr, os::unix::ffi::OsStrExt, path::Path, sync::Arc};

use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags};

use crate::{
    DatabaseFile, ProfileErrorKind, StorageResult,
    finished_commit::FinishedCommit,
    lock_wait::LockWait,
    vfs::{VFS_NAME, connect_to_commit},
};

/// A write-ahead log would keep deleted rows in a second file, so the profile uses a rollback
/// journal. A transaction whose changes exceed the cache of 16 MiB costs further syncs.
pub(crate) const SETTINGS: &str = "
    PRAGMA journal_mode = DELETE; PRAGMA synchronous = EXTRA;
    PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -16384;";
/// These need no lock, and apply to the rollback of a journal too. On Apple systems, only `fullfsync`
/// makes a sync reach the drive's stable storage.
const SAFETY_SETTINGS: &str =
    "PRAGMA cell_size_check = ON; PRAGMA trusted_schema = OFF; PRAGMA fullfsync = ON;";

/// Where a database is. It must outlive its connections.
#[derive(Clone)]
pub(crate) enum Location {
    File(Arc<DatabaseFile>),
    /// With the random name by which the connections of this process find it.
    Memory(u128),
}

impl Location {
    pub fn get_file(&self) -> Option<&DatabaseFile> {
        match self {
            Self::File(file) => Some(file),
            Self::Memory(_) => None,
        }
    }

    /// Returns an absolute path, or an empty one for a profile in memory.
    pub fn get_directory(&self) -> &Path {
        self.get_file().map_or(Path::new(""), DatabaseFile::get_directory)
    }

    /// Call it before each use of a connection. SQLite finds the journal by its path, so it would
    /// take that of a later profile in the directory for its own, and delete it.
    pub fn check_identity(&self) -> StorageResult<()> {
        self.get_file().map_or(Ok(()), DatabaseFile::check_identity)
    }

    /// Each call of the connection waits for a lock as `lock_wait` says at that time, and only while
    /// the path leads to this file.
    pub fn connect(&self, lock_wait: Arc<Mutex<LockWait>>) -> StorageResult<Connection> {
        let mut connection = open_connection(self.format_uri(), OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        let location = self.clone();
        connection.busy_handler(Some(move |retry_count| {
            let mut lock_wait = lock_wait.lock();
            if retry_count == 0 {
                lock_wait.restart();
            }
            lock_wait.sleep_until_retry()
                && !matches!(location.check_identity(), Err(ProfileErrorKind::Removed))
        }))?;
        Ok(connection)
    }

    /// Returns a connection that takes no lock, and keeps each page as it first read it. It sees the last
    /// finished commit, and any pages that a commit journals later. So a value is that of a finished commit
    /// if a later connection reads it too.
    pub fn connect_without_lock(&self) -> StorageResult<Connection> {
        let Self::File(file) = self else { return self.connect_without_journal() };
        connect_to_commit(FinishedCommit::open(file.clone())?, || {
            let uri = format_file_uri(file.get_path(), VFS_NAME) + "&immutable=1";
            open_connection(uri, OpenFlags::SQLITE_OPEN_READ_ONLY)
        })
    }

    /// Like [`Self::connect_without_lock`], but it sees every page that a running commit has written.
    pub fn connect_without_journal(&self) -> StorageResult<Connection> {
        open_connection(self.format_uri() + "&immutable=1", OpenFlags::SQLITE_OPEN_READ_ONLY)
    }

    fn format_uri(&self) -> String {
        match self {
            Self::File(file) => format_file_uri(file.get_path(), c"unix"),
            Self::Memory(name) => format!("file:/{name:x}?vfs=memdb"),
        }
    }
}

/// Connects to a file that no other process knows.
pub(crate) fn connect_to_new_file(absolute_path: &Path) -> StorageResult<Connection> {
    open_connection(format_file_uri(absolute_path, c"unix"), OpenFlags::SQLITE_OPEN_READ_WRITE)
}

fn format_file_uri(absolute_path: &Path, vfs_name: &CStr) -> String {
    let bytes = absolute_path.as_os_str().as_bytes();
    let path = String::from_iter(bytes.iter().map(|it| format!("%{it:02x}")));
    format!("file:{path}?vfs={}", vfs_name.to_string_lossy())
}

fn open_connection(uri: String, access: OpenFlags) -> StorageResult<Connection> {
    let flags = access | OpenFlags::SQLITE_OPEN_URI | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(uri, flags)?;
    connection.execute_batch(SAFETY_SETTINGS)?;
    Ok(connection)
}
