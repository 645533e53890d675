//! The read-only VFS through which SQLite reads a [`FinishedCommit`].

#![allow(unsafe_code, reason = "rusqlite has no wrapper for a VFS")]

use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_void},
    sync::Once,
};

use rusqlite::{
    Connection,
    ffi::{
        self, SQLITE_CANTOPEN, SQLITE_IOERR_FSTAT, SQLITE_IOERR_READ, SQLITE_NOTFOUND, SQLITE_OK,
        SQLITE_READONLY, sqlite3_file, sqlite3_io_methods, sqlite3_vfs,
    },
};

use crate::{StorageResult, finished_commit::FinishedCommit};

pub(crate) const VFS_NAME: &CStr = c"qcf-finished-commit";

thread_local! {
    /// Passes the argument of [`connect_to_commit`] to [`open_file`], which SQLite calls on that thread.
    static PENDING_COMMIT: Cell<Option<Box<FinishedCommit>>> = const { Cell::new(None) };
}

/// SQLite allocates it, and passes it to each method as its first field.
#[repr(C)]
struct VfsFile {
    base: sqlite3_file,
    commit: *mut FinishedCommit,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xFileSize: Some(get_file_size),
    xWrite: Some(refuse_write),
    xTruncate: Some(refuse_change::<i64>),
    xSync: Some(refuse_change::<c_int>),
    xLock: Some(refuse_change::<c_int>),
    xUnlock: Some(refuse_change::<c_int>),
    xCheckReservedLock: Some(refuse_change::<*mut c_int>),
    xFileControl: Some(refuse_control),
    xSectorSize: Some(get_default_property),
    xDeviceCharacteristics: Some(get_default_property),
    // SAFETY: the other fields are optional function pointers, which version 1 does not have.
    ..unsafe { std::mem::zeroed() }
};

/// `open_read_only` must open an immutable connection with the VFS [`VFS_NAME`].
pub(crate) fn connect_to_commit(
    commit: FinishedCommit,
    open_read_only: impl FnOnce() -> StorageResult<Connection>,
) -> StorageResult<Connection> {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(register_vfs);
    PENDING_COMMIT.set(Some(Box::new(commit)));
    let connection = open_read_only();
    PENDING_COMMIT.take();
    connection
}

/// After a failure, a connection fails with "no such vfs".
fn register_vfs() {
    // SAFETY: the built-in VFS lasts as long as the process, and so does the leaked copy. SQLite calls only
    // its methods for paths, time and randomness, since an immutable database has no journal.
    unsafe {
        let Some(unix) = ffi::sqlite3_vfs_find(c"unix".as_ptr()).as_ref() else { return };
        let vfs = sqlite3_vfs {
            szOsFile: size_of::<VfsFile>() as c_int,
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            ..*unix
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    }
}

unsafe extern "C" fn open_file(
    _: *mut sqlite3_vfs,
    _: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    let Some(commit) = PENDING_COMMIT.take() else {
        // SAFETY: SQLite has allocated `file`, and closes none without methods.
        unsafe { (*file).pMethods = std::ptr::null() };
        return SQLITE_CANTOPEN;
    };
    let base = sqlite3_file { pMethods: &raw const METHODS };
    // SAFETY: `file` has `szOsFile` bytes with an alignment of 8, and `output_flags` is null or valid.
    unsafe {
        file.cast::<VfsFile>().write(VfsFile { base, commit: Box::into_raw(commit) });
        output_flags.as_mut().into_iter().for_each(|output| *output = flags);
    }
    SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `open_file` has initialized `file`, and this is the last call for it.
    drop(unsafe { Box::from_raw((*file.cast::<VfsFile>()).commit) });
    SQLITE_OK
}

/// A profile has no page beyond the end of its file, so a short read is an error too.
unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `open_file` has initialized `file`, and `buffer` has `size` writable bytes.
    let (commit, buffer) = unsafe {
        buffer.cast::<u8>().write_bytes(0, size as usize);
        let buffer = std::slice::from_raw_parts_mut(buffer.cast(), size as usize);
        (&*(*file.cast::<VfsFile>()).commit, buffer)
    };
    commit.read_exact_at(buffer, offset as u64).map_or(SQLITE_IOERR_READ, |()| SQLITE_OK)
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, output: *mut i64) -> c_int {
    // SAFETY: `open_file` has initialized `file`, and `output` is writable.
    unsafe {
        let Ok(size) = (*(*file.cast::<VfsFile>()).commit).get_size() else {
            return SQLITE_IOERR_FSTAT;
        };
        output.write(size as i64);
    }
    SQLITE_OK
}

extern "C" fn refuse_write(_: *mut sqlite3_file, _: *const c_void, _: c_int, _: i64) -> c_int {
    SQLITE_READONLY
}

extern "C" fn refuse_change<T>(_: *mut sqlite3_file, _: T) -> c_int {
    SQLITE_READONLY
}

extern "C" fn refuse_control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    SQLITE_NOTFOUND
}

extern "C" fn get_default_property(_: *mut sqlite3_file) -> c_int {
    0
}
