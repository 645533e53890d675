//! The operating system's file calls. The feature `fault-injection` intercepts them.

use std::{fs::OpenOptions, io, ops::Range, path::Path};

pub use qcf_io::files::is_media_error;

#[cfg(not(feature = "fault-injection"))]
pub(crate) use std::fs::{File, create_dir_all, remove_file, rename};

#[cfg(feature = "fault-injection")]
pub(crate) use crate::fault_injection::calls::{File, create_dir_all, remove_file, rename};

/// The unit in which the kernel reads and writes a file, and so in which a bad sector fails.
pub(crate) const BLOCK_SIZE: u64 = 4096;

/// Opens an existing file for reading and writing.
pub(crate) fn open_file(path: &Path) -> io::Result<File> {
    open_with(OpenOptions::new().read(true).write(true), path)
}

/// Opens a file for reads that bypass the page cache. Their offsets, sizes and buffers are
/// multiples of [`BLOCK_SIZE`].
#[cfg(target_os = "linux")]
pub(crate) fn open_uncached(path: &Path) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let flags = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    open_with(OpenOptions::new().read(true).custom_flags(flags), path)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn open_uncached(_path: &Path) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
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

#[cfg(target_os = "linux")]
pub(crate) fn disable_readahead(file: &File) {
    #[cfg(feature = "fault-injection")]
    let Some(file) = file.get_unattached_file() else { return };
    // A failure only costs speed.
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn disable_readahead(_file: &File) {}

/// Removes the clean pages within `offsets` from the page cache.
#[cfg(target_os = "linux")]
pub(crate) fn evict_range(file: &File, offsets: Range<u64>) {
    #[cfg(feature = "fault-injection")]
    let Some(file) = file.get_unattached_file() else { return };
    let size = (offsets.end - offsets.start).try_into().ok();
    let _ = rustix::fs::fadvise(file, offsets.start, size, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn evict_range(_file: &File, _offsets: Range<u64>) {}

fn open_with(options: &OpenOptions, path: &Path) -> io::Result<File> {
    let file = options.open(path)?;
    #[cfg(feature = "fault-injection")]
    let file = File::wrap(file, path);
    Ok(file)
}
