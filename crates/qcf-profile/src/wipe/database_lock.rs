//! SQLite's exclusive lock, taken without SQLite, which would delete a journal without overwriting
//! it and would refuse a damaged file.

use std::{
    fs::File,
    io,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use crate::byte_lock::{LockKind, acquire_lock};

/// A process that is stopped in a transaction must not prevent a wipe.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// The offsets and sizes of SQLite's reserved, pending and shared locks. In another order, the wait
/// could keep a writer from finishing.
const LOCK_RANGES: [(i64, i64); 3] = [(0x4000_0001, 1), (0x4000_0000, 1), (0x4000_0002, 510)];

pub(super) struct DatabaseLock {
    pub file: File,
    /// False after an error or a timeout. `file` then holds the locks that it got.
    pub is_exclusive: bool,
}

/// Waits for the running transactions on `path`, also those of this process, and keeps others from
/// starting until the result is dropped.
pub(super) fn lock_database(path: &Path) -> Option<DatabaseLock> {
    let file =
        path.metadata().ok()?.is_file().then(|| File::options().write(true).open(path))?.ok()?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    let mut is_exclusive = true;
    for (offset, size) in LOCK_RANGES {
        is_exclusive &= loop {
            match acquire_lock(&file, LockKind::Exclusive, offset, size) {
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock && Instant::now() < deadline =>
                {
                    sleep(RETRY_INTERVAL)
                }
                result => break result.is_ok(),
            }
        };
    }
    Some(DatabaseLock { file, is_exclusive })
}
