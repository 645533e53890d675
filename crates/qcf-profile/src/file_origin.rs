//! Tells the database file from a copy of it, and from an earlier version that has overwritten it.
//!
//! A copy has another creation time or inode, or lacks the attribute that stands for an unknown creation time. A
//! backup that is written over the file has a lower counter than the file's extended attributes. A snapshot of the
//! whole file system has none of these signs.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};

use crate::{FILE_NAME, StorageResult, Transaction};

/// The counter follows. It is in the name, since `cp -a` overwrites the value of an attribute and removes none.
const ATTRIBUTE_PREFIX: &str = "user.counter.";
const FILE_ID_ATTRIBUTE: &str = "user.file_id";
const MAX_ATTRIBUTE_LIST_SIZE: usize = 4096;

/// What the user of the engine stores in a row. Part of the stored format.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FileOrigin {
    inode: u64,
    /// In units of 10 ms, which every file system keeps that has a creation time. Without one, as on Android, it is
    /// the result of [`get_or_create_file_id`].
    creation_time: Option<u64>,
    /// Starts at a random value.
    counter: u64,
}

impl FileOrigin {
    /// FAT renumbers inodes at each mount, and a copy can keep a file id, or on Apple's systems its creation
    /// time.
    fn is_same_file(&self, other: &Self, has_creation_time: bool) -> bool {
        let has_same_time = self.creation_time.zip(other.creation_time).map(|it| it.0 == it.1);
        let needs_inode =
            has_same_time.is_none() || !has_creation_time || cfg!(target_vendor = "apple");
        has_same_time != Some(false) && (!needs_inode || self.inode == other.inode)
    }
}

impl Transaction<'_> {
    /// Returns the origin that replaces `stored`, and whether the content of the database is a copy. Returns
    /// `None` for a profile in memory.
    pub fn advance_file_origin(
        &self,
        stored: Option<&FileOrigin>,
    ) -> StorageResult<Option<(FileOrigin, bool)>> {
        let Some(path) = self.find_database_path() else { return Ok(None) };
        let metadata = fs::metadata(&path)?;
        let creation_time =
            metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(Some(advance_origin(&path, metadata.ino(), creation_time, stored)))
    }

    /// Writes the counter of `origin`, which is committed, to the file's extended attributes.
    pub fn publish_file_origin(&self, origin: &FileOrigin) -> StorageResult<()> {
        let Some(path) = self.find_database_path() else { return Ok(()) };
        let format_name = |counter| format!("{ATTRIBUTE_PREFIX}{counter}");
        setxattr(&path, format_name(origin.counter), &[0], XattrFlags::empty())
            .map_err(std::io::Error::from)?;
        for counter in list_counters(&path).into_iter().filter(|it| *it < origin.counter) {
            // Another process may have removed it.
            let _ = removexattr(&path, format_name(counter));
        }
        Ok(())
    }

    fn find_database_path(&self) -> Option<PathBuf> {
        let directory = self.get_directory();
        (!directory.as_os_str().is_empty()).then(|| directory.join(FILE_NAME))
    }
}

fn advance_origin(
    path: &Path,
    inode: u64,
    creation_time: Option<Duration>,
    stored: Option<&FileOrigin>,
) -> (FileOrigin, bool) {
    let (stored_counter, file_counter) =
        (stored.map(|it| it.counter), list_counters(path).into_iter().max());
    let counter = stored_counter.max(file_counter);
    let origin = FileOrigin {
        inode,
        creation_time: (creation_time.map(|time| (time.as_millis() / 10) as u64))
            .or_else(|| get_or_create_file_id(path)),
        counter: counter.map_or_else(|| rand::random::<u64>() / 2, |it| it.saturating_add(1)),
    };
    let is_other_file = stored.is_some_and(|it| !it.is_same_file(&origin, creation_time.is_some()));
    (origin, stored_counter < file_counter || is_other_file)
}

/// Returns a random number that the file keeps, since a restored file can get the inode of the deleted one.
/// Returns `None` on a file system without extended attributes.
fn get_or_create_file_id(path: &Path) -> Option<u64> {
    let mut id: [u8; 8] = rand::random();
    let _ = setxattr(path, FILE_ID_ATTRIBUTE, &id, XattrFlags::CREATE);
    getxattr(path, FILE_ID_ATTRIBUTE, &mut id[..]).ok().map(|_| u64::from_le_bytes(id))
}

/// Returns none on a file system without extended attributes.
fn list_counters(path: &Path) -> Vec<u64> {
    let mut names = [0; MAX_ATTRIBUTE_LIST_SIZE];
    let size = listxattr(path, &mut names[..]).unwrap_or_default();
    let parse_name = |name| str::from_utf8(name).ok()?.strip_prefix(ATTRIBUTE_PREFIX)?.parse().ok();
    names[..size].split(|byte| *byte == 0).filter_map(parse_name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// journal/bugs/fixed/client/tools-307.md
    #[test]
    fn new_file_with_the_same_inode_is_a_copy_without_a_creation_time() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        fs::write(&path, "original").unwrap();
        let (origin, _) = advance_origin(&path, 7, None, None);
        let is_copy = |inode| advance_origin(&path, inode, None, Some(&origin)).1;
        assert_eq!((is_copy(7), is_copy(8)), (false, true));
        fs::remove_file(&path).unwrap();
        fs::write(&path, "backup").unwrap();
        // A transaction that is rolled back must not end the detection.
        assert_eq!((is_copy(7), is_copy(7)), (true, true));
    }
}
