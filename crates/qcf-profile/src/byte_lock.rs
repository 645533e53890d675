//! Locks on byte ranges that belong to an open file description, and not to a process.
//!
//! Only Linux and Android have them, and there not every kernel and file system.

use std::{fs::File, io};

#[derive(Clone, Copy)]
pub(crate) enum LockKind {
    Shared,
    Exclusive,
}

/// Fails with [`io::ErrorKind::WouldBlock`] if another description holds a conflicting lock.
pub(crate) fn acquire_lock(file: &File, kind: LockKind, offset: i64, size: i64) -> io::Result<()> {
    system::call_fcntl(file, false, kind, offset, size).map(drop)
}

/// Returns whether another description holds any lock on the byte at `offset`.
pub(crate) fn is_locked(file: &File, offset: i64) -> io::Result<bool> {
    system::call_fcntl(file, true, LockKind::Exclusive, offset, 1)
}

#[cfg(any(target_os = "linux", target_os = "android"))]
mod system {
    use std::{fs::File, io, os::fd::AsRawFd};

    // Bionic passes the structure to the kernel as it is, which reads 64-bit offsets for these commands.
    #[cfg(target_os = "linux")]
    use libc::flock;
    #[cfg(target_os = "android")]
    use libc::flock64 as flock;
    use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, c_int};

    use super::LockKind;

    /// For a query, returns whether a conflicting lock exists.
    #[allow(unsafe_code, reason = "no wrapper takes flock64")]
    pub fn call_fcntl(
        file: &File,
        is_query: bool,
        kind: LockKind,
        offset: i64,
        size: i64,
    ) -> io::Result<bool> {
        let lock_type = match kind {
            LockKind::Shared => F_RDLCK,
            LockKind::Exclusive => F_WRLCK,
        };
        let mut lock = flock {
            l_type: lock_type as _,
            l_whence: SEEK_SET as _,
            l_start: offset as _,
            l_len: size as _,
            l_pid: 0,
        };
        // Where `l_start` has 32 bits, the cast may have set its sign.
        lock.l_start = lock.l_start.saturating_abs();
        let command = if is_query { F_OFD_GETLK } else { F_OFD_SETLK };
        // SAFETY: `file` is open, and both commands access one `flock`, which `lock` is.
        match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(c_int::from(lock.l_type) != F_UNLCK),
        }
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod system {
    use std::{fs::File, io};

    pub fn call_fcntl(_: &File, _: bool, _: super::LockKind, _: i64, _: i64) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
