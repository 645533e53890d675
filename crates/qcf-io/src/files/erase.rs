//! The erasure of files that hold secrets.

use std::{
    fs::{self, OpenOptions, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use super::PathKind;
use super::{list_directory, omit_missing, sync_parent};

/// Overwrites with zeros and removes the file or directory tree at `path`, if it exists. It follows
/// no symbolic link.
pub fn erase_path(path: &Path) -> io::Result<()> {
    omit_missing(erase_existing_path(path)).map(drop)
}

/// Like [`erase_path`], and first erases the regular file that `path` links to.
pub(super) fn erase_file(path: &Path) -> io::Result<()> {
    if let Some(target) = omit_missing(path.canonicalize())?
        && path.try_is_symlink()?
        && grant_owner_access(&target)?.is_file()
    {
        overwrite_with_zeros(&target)?;
        // Its directory may belong to another user, and zeros are no secret.
        let _ = fs::remove_file(target);
    }
    erase_path(path)
}

fn erase_existing_path(path: &Path) -> io::Result<()> {
    let metadata = grant_owner_access(path)?;
    // The removal writes to the parent.
    let _ = path.parent().map(|parent| grant_owner_access(&parent.canonicalize()?));
    if metadata.is_dir() {
        for entry in list_directory(path)? {
            let name_entry = |error| io::Error::other(format!("{}: {error}", entry.display()));
            erase_path(&entry).map_err(name_entry)?;
        }
        fs::remove_dir(path)?;
    } else {
        if metadata.is_file() {
            overwrite_with_zeros(path)?;
        }
        fs::remove_file(path)?;
    }
    sync_parent(path)
}

fn overwrite_with_zeros(path: &Path) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).open(path)?;
    // The kernel would first read a page that is written in part, which fails on a bad sector.
    file.write_all(&vec![0; file.metadata()?.len().next_multiple_of(4096) as usize])?;
    file.sync_all()
}

fn grant_owner_access(path: &Path) -> io::Result<fs::Metadata> {
    let metadata = fs::symlink_metadata(path)?;
    let mode = if metadata.is_dir() { 0o700 } else { 0o600 };
    if !metadata.is_symlink() && metadata.permissions().mode() & mode != mode {
        // The operator may have made it read-only. If it has another owner, the erasure decides.
        let _ = fs::set_permissions(path, Permissions::from_mode(mode));
    }
    Ok(metadata)
}

#[cfg(test)]
mod tests {
    use std::{fs::File, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn erasure_of_a_directory_follows_no_link() {
        let root = tempfile::tempdir().unwrap();
        let [directory, target] = ["roster", "other"].map(|name| root.path().join(name));
        fs::create_dir(&directory).unwrap();
        fs::write(&target, b"kept").unwrap();
        symlink(&target, directory.join("link")).unwrap();
        erase_path(&directory).unwrap();
        assert_eq!(list_directory(root.path()).unwrap(), std::slice::from_ref(&target));
        assert_eq!(fs::read(target).unwrap(), b"kept");
    }

    #[test]
    fn erasure_of_one_file_makes_its_directory_writable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("endorsements");
        fs::write(&path, b"secret").unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o500)).unwrap();
        erase_path(&path).unwrap();
        assert!(!path.try_exists().unwrap());
        // Root may write regardless of the mode.
        assert_eq!(fs::metadata(&directory).unwrap().permissions().mode() & 0o777, 0o700);
    }

    #[test]
    fn read_only_file_in_a_read_only_directory_is_erased() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("roster");
        let path = directory.join("roster.key");
        fs::create_dir(&directory).unwrap();
        fs::write(&path, b"secret").unwrap();
        let handles = [(&path, 0o400), (&directory, 0o500)].map(|(path, mode)| {
            fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
            File::open(path).unwrap()
        });
        erase_path(&directory).unwrap();
        assert!(!directory.try_exists().unwrap());
        assert!(io::read_to_string(&handles[0]).unwrap().bytes().all(|byte| byte == 0));
        // Root may write regardless of the mode.
        let modes = handles.map(|handle| handle.metadata().unwrap().permissions().mode() & 0o777);
        assert_eq!(modes, [0o600, 0o700]);
    }
}
