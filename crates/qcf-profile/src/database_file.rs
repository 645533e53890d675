//! A descriptor of `profile.db` beside those of SQLite.
//!
//! Closing any descriptor of a file releases every POSIX lock that the process holds on it, SQLite's
//! too. So the descriptors of a file are closed together, after its last connection.

use std::{
    collections::BTreeMap,
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use crate::{ProfileErrorKind, StorageResult};

pub const FILE_NAME: &str = "profile.db";

/// The device and the inode of a file.
type FileId = (u64, u64);

static OPEN_FILES: Mutex<BTreeMap<FileId, OpenFile>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct OpenFile {
    /// There are several only if the path was replaced while it was being opened.
    descriptors: Vec<Arc<File>>,
    handle_count: usize,
}

/// The database file that a directory held at one time. No later file can get its identity while
/// this exists.
pub struct DatabaseFile {
    path: PathBuf,
    id: FileId,
    /// `None` only during the drop.
    descriptor: Option<Arc<File>>,
}

impl DatabaseFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = std::path::absolute(directory.join(FILE_NAME))?;
        let mut id = get_file_id(&fs::metadata(&path)?);
        let mut descriptor = None;
        loop {
            let mut open_files = OPEN_FILES.lock();
            if descriptor.is_some() || open_files.contains_key(&id) {
                let open_file = open_files.entry(id).or_default();
                open_file.descriptors.extend(descriptor);
                open_file.handle_count += 1;
                return Ok(Self { path, id, descriptor: open_file.descriptors.first().cloned() });
            }
            // A stalled disk must not hold up the profiles on other disks.
            drop(open_files);
            // A profile on a read-only disk can be listed.
            let file = File::options()
                .read(true)
                .write(true)
                .open(&path)
                .or_else(|_| File::open(&path))?;
            id = get_file_id(&file.metadata()?);
            descriptor = Some(Arc::new(file));
        }
    }

    /// Fails with [`ProfileErrorKind::Removed`] if the path no longer leads to this file.
    pub fn check_identity(&self) -> StorageResult<()> {
        match fs::metadata(&self.path) {
            Ok(metadata) if get_file_id(&metadata) == self.id => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Err(ProfileErrorKind::Removed),
        }
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn get_directory(&self) -> &Path {
        self.path.parent().expect("the path ends with FILE_NAME")
    }

    pub(crate) fn get_descriptor(&self) -> &File {
        self.descriptor.as_ref().expect("only the drop takes the descriptor")
    }
}

impl Drop for DatabaseFile {
    fn drop(&mut self) {
        let mut open_files = OPEN_FILES.lock();
        self.descriptor = None;
        let open_file = open_files.entry(self.id).or_default();
        open_file.handle_count -= 1;
        if open_file.handle_count == 0 {
            open_files.remove(&self.id);
        }
    }
}

/// Returns whether nothing has the name `path`. A symbolic link without a target, at `path` or above
/// it, is an error: it may lead to a disk that is not mounted.
pub(crate) fn is_absent(path: &Path) -> io::Result<bool> {
    for (depth, ancestor) in std::path::absolute(path)?.ancestors().enumerate() {
        match ancestor.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
            Ok(metadata) if metadata.is_symlink() && !ancestor.try_exists()? => {
                let text = format!("the symbolic link {} has no target", ancestor.display());
                return Err(io::Error::other(text));
            }
            Ok(_) => return Ok(depth > 0),
        }
    }
    Ok(true)
}

fn get_file_id(metadata: &Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}
