//! Zeroes the pages of a commit that has outlasted the lock timeout of a wipe.
//!
//! The wipe removes the file, marks it, and zeroes it again. Each client looks for the mark after its
//! transaction. A write therefore precedes either the wipe's second pass or its own client's check.
//! The mark is a mode, which no commit overwrites.

use std::{
    fs::{File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
};

use super::overwrite_open_file;
use crate::connection::Location;

const WIPED_MODE: u32 = 0o200;

/// Zeroes the file when it is dropped, if a wipe has marked it since its creation.
pub(crate) struct LateWriteGuard<'a>(Option<&'a File>);

impl<'a> LateWriteGuard<'a> {
    pub fn new(location: &'a Location) -> Self {
        // A hard link keeps the mark, and may hold a restored profile later.
        let is_restored = |file: &File| is_marked(file) && location.check_identity().is_ok();
        Self(location.get_file().map(|it| it.get_descriptor()).filter(|file| !is_restored(file)))
    }
}

impl Drop for LateWriteGuard<'_> {
    fn drop(&mut self) {
        if let Some(file) = self.0.filter(|file| is_marked(file)) {
            // The transaction reports the wipe, and nobody could repair a failure here.
            let _ = overwrite_open_file(file);
        }
    }
}

/// `file` is a database that a wipe has zeroed and removed without its lock.
pub(super) fn mark_and_zero_file(file: &File) -> io::Result<()> {
    // A file system without modes refuses this.
    let _ = file.set_permissions(Permissions::from_mode(WIPED_MODE));
    overwrite_open_file(file)
}

fn is_marked(file: &File) -> bool {
    file.metadata().is_ok_and(|metadata| metadata.mode() & 0o7777 == WIPED_MODE)
}
