//! Atomic and durable replacement of a file.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use tempfile::NamedTempFile;

/// Replaces `path` with a synced file that has the permissions `mode`, less the umask. After a
/// crash or a concurrent call, `path` has one complete content.
pub fn write_atomically(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    write_temporary_file(path, bytes, mode)?.persist(path)?;
    sync_parent(path)
}

/// Like [`write_atomically`], and fails if `path` exists.
pub fn create_atomically(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    write_temporary_file(path, bytes, mode)?.persist_noclobber(path)?;
    sync_parent(path)
}

/// Checks that [`write_atomically`] can create a file beside `path`, and leaves none.
pub fn check_parent_is_writable(path: &Path) -> io::Result<()> {
    create_temporary_file(path, 0o600).map(drop)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

fn write_temporary_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let file = create_temporary_file(path, mode)?;
    file.as_file().write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    tempfile::Builder::new()
        .prefix(".qcf-")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(get_parent(path))
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::{fs, thread};

    use super::*;

    #[test]
    fn concurrent_writes_leave_one_complete_private_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("file");
        fs::write(path, "public").unwrap();
        let contents = &[vec![1; 100_000], vec![2; 50_000]];
        thread::scope(|scope| {
            for content in contents {
                scope.spawn(move || {
                    for _ in 0..10 {
                        write_atomically(path, content, 0o600).unwrap();
                        assert!(contents.contains(&fs::read(path).unwrap()));
                    }
                });
            }
        });
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
