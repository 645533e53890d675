//! Zeroes the pages of a commit that has outlasted the lock timeout of a wipe.
//!
//! The wipe removes the file, marks it, and zeroes it again. Each client looks for the mark after a
//! transaction. A write therefore precedes either the wipe's second pass or its own client's check.
//! The mark is a mode, which no commit overwrites, and which only a file without a name gets.

use std::{
    fs::{File, Metadata, Permissions},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use nix::libc::O_PATH;

use super::{overwrite_file, overwrite_open_file};

const WIPED_MODE: u32 = 0o200;

/// Refers to a client's database file until it has zeroed it. A drop calls [`Self::zero_if_wiped`].
pub(crate) struct WipeGuard(Option<File>);

impl WipeGuard {
    pub fn open(path: &Path) -> Self {
        // Closing a descriptor without `O_PATH` would release the SQLite locks of the whole process.
        Self(File::options().read(true).custom_flags(O_PATH).open(path).ok())
    }

    /// Call it between transactions. After an I/O error, the next call tries again.
    pub fn zero_if_wiped(&mut self) {
        self.0.take_if(|file| {
            file.metadata().is_ok_and(|metadata| is_marked(&metadata))
                && overwrite_file(&get_descriptor_path(file)).is_ok()
        });
    }
}

impl Drop for WipeGuard {
    fn drop(&mut self) {
        self.zero_if_wiped();
    }
}

/// `file` is a database that a wipe has zeroed and removed without its lock.
pub(super) fn mark_and_zero_file(file: &File) -> io::Result<()> {
    // A hard link may hold a restored profile later.
    if file.metadata()?.nlink() == 0 {
        // A file system without modes refuses this.
        let _ = file.set_permissions(Permissions::from_mode(WIPED_MODE));
        overwrite_open_file(file)?;
    }
    Ok(())
}

fn is_marked(metadata: &Metadata) -> bool {
    metadata.nlink() == 0 && metadata.mode() & 0o7777 == WIPED_MODE
}

fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}
