//! Operations on directory trees.

use qcf_io::files::PathKind;
use std::{
    fs::{self, DirBuilder, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::Path,
};

/// Copies the tree at `source` to `destination`, readable by its owner only.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), &target)?;
            fs::set_permissions(&target, Permissions::from_mode(0o600))?;
        }
    }
    Ok(())
}

/// Removes the tree at `path` if it exists.
pub fn remove_directory(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Returns the disk space of the tree at `path`. Files that vanish meanwhile count as empty.
pub fn measure_disk_bytes(path: &Path) -> u64 {
    measure_disk_bytes_without(path, None)
}

/// Like [`measure_disk_bytes`], without the tree at `excluded_path`.
pub fn measure_disk_bytes_without(path: &Path, excluded_path: Option<&Path>) -> u64 {
    if Some(path) == excluded_path {
        return 0;
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let own_bytes = fs::symlink_metadata(path).map_or(0, |metadata| metadata.blocks() * 512);
    own_bytes
        + entries.map(|entry| measure_disk_bytes_without(&entry.path(), excluded_path)).sum::<u64>()
}

/// Drops every file of the tree at `path` from the page cache. It has no effect on a tmpfs, or on
/// a system other than Linux. Files may vanish meanwhile.
pub fn evict_from_page_cache(path: &Path) -> io::Result<()> {
    if path.try_is_dir()? {
        return fs::read_dir(path)?.try_for_each(|entry| evict_from_page_cache(&entry?.path()));
    }
    let file = match fs::File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    // The kernel keeps dirty pages.
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}
