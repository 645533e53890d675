//! Tells a disk that fails from a file that is damaged.
//!
//! SQLite returns its code for a malformed file after a read that fails with `EIO`, and its integrity
//! check lists any failed read as a finding. Only the `errno` that it keeps shows the difference.

use std::{ffi::c_int, io};

use rusqlite::{Connection, ffi};

use crate::ProfileErrorKind;

/// Returns `kind`, or an I/O error in place of damage if the disk has failed a call of `connection`.
pub(crate) fn attribute_error(connection: &Connection, kind: ProfileErrorKind) -> ProfileErrorKind {
    match (kind, get_last_errno(connection)) {
        (ProfileErrorKind::Damaged(_), errno @ 1..) => {
            describe_disk_error(io::Error::from_raw_os_error(errno))
        }
        (kind, _) => kind,
    }
}

/// Returns an I/O error if the last failed system call of this thread gave `EIO`. Call it directly after
/// SQLite has reported a malformed file, since SQLite keeps no `errno` for a rollback journal.
pub(crate) fn find_failed_read() -> Option<ProfileErrorKind> {
    const EIO: c_int = 5;
    (cfg!(unix) && io::Error::last_os_error().raw_os_error() == Some(EIO))
        .then(|| describe_disk_error(io::Error::from_raw_os_error(EIO)))
}

pub(crate) fn describe_disk_error(cause: io::Error) -> ProfileErrorKind {
    io::Error::other(format!(
        "disk I/O error: {cause}; the profile may be intact, so keep its files, check the disk and try again"
    ))
    .into()
}

/// Returns the `errno` of the last failed system call on the database file, or 0 without one.
#[allow(unsafe_code, reason = "rusqlite has no wrapper for SQLITE_FCNTL_LAST_ERRNO")]
fn get_last_errno(connection: &Connection) -> c_int {
    let mut errno: c_int = 0;
    // SAFETY: `connection` is open and is not `Sync`, so no other thread uses its handle. The opcode
    // writes one `int` to its argument, or nothing for a database in memory.
    unsafe {
        ffi::sqlite3_file_control(
            connection.handle(),
            c"main".as_ptr(),
            ffi::SQLITE_FCNTL_LAST_ERRNO,
            (&raw mut errno).cast(),
        );
    }
    errno
}
