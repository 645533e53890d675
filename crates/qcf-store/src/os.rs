//! The operating system's file calls. The feature `fault-injection` intercepts them.

use std::{io, path::Path};

#[cfg(not(feature = "fault-injection"))]
pub(crate) use std::fs::{File, create_dir_all, remove_file, rename};

#[cfg(feature = "fault-injection")]
pub(crate) use crate::fault_injection::calls::{File, create_dir_all, remove_file, rename};

/// The unit in which the kernel reads and writes a file, and so in which a bad sector fails.
pub(crate) const BLOCK_SIZE: u64 = 4096;

/// Opens an existing file for reading and writing.
pub(crate) fn open_file(path: &Path) -> io::Result<File> {
    let file = std::fs::File::options().read(true).write(true).open(path)?;
    #[cfg(feature = "fault-injection")]
    let file = File::wrap(file, path);
    Ok(file)
}

/// Returns whether `buffer` was filled from the page cache. If not, the kernel starts the disk
/// read without waiting for it. Errors are left for the blocking read to report.
#[cfg(target_os = "linux")]
pub(crate) fn read_if_cached(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    use rustix::io::{ReadWriteFlags, preadv2};
    #[cfg(feature = "fault-injection")]
    let Some(file) = file.get_unattached_file() else { return false };
    let size = buffer.len();
    preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) == Ok(size)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_if_cached(_file: &File, _offset: u64, _buffer: &mut [u8]) -> bool {
    false
}
