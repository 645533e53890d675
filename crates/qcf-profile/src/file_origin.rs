//! Tells the database file from a copy of it, and from an earlier version that has overwritten it.
//!
//! A copy has another creation time or inode. A backup that is written over the file has a lower counter than
//! the file's extended attributes. A snapshot of the whole file system has neither sign.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{XattrFlags, listxattr, removexattr, setxattr};

use crate::{FILE_NAME, StorageResult, Transaction};

/// The counter follows. It is in the name, since `cp -a` overwrites the value of an attribute and removes none.
const ATTRIBUTE_PREFIX: &str = "user.counter.";
const MAX_ATTRIBUTE_LIST_SIZE: usize = 4096;

/// What the user of the engine stores in a row. Part of the stored format.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FileOrigin {
    inode: u64,
    /// In units of 10 ms, which every file system keeps that has a creation time.
    creation_time: Option<u64>,
    /// Starts at a random value.
    counter: u64,
}

impl FileOrigin {
    /// FAT renumbers inodes at each mount, and a copy on Apple's systems keeps its creation time.
    fn is_same_file(&self, other: &Self) -> bool {
        let has_same_time = self.creation_time.zip(other.creation_time).map(|it| it.0 == it.1);
        let needs_inode = has_same_time.is_none() || cfg!(target_vendor = "apple");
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
        let (stored_counter, file_counter) =
            (stored.map(|it| it.counter), list_counters(&path).into_iter().max());
        let counter = stored_counter.max(file_counter);
        let origin = FileOrigin {
            inode: metadata.ino(),
            creation_time: creation_time.map(|time| (time.as_millis() / 10) as u64),
            counter: counter.map_or_else(|| rand::random::<u64>() / 2, |it| it.saturating_add(1)),
        };
        let is_copy =
            stored_counter < file_counter || stored.is_some_and(|it| !it.is_same_file(&origin));
        Ok(Some((origin, is_copy)))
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

/// Returns none on a file system without extended attributes.
fn list_counters(path: &Path) -> Vec<u64> {
    let mut names = [0; MAX_ATTRIBUTE_LIST_SIZE];
    let size = listxattr(path, &mut names[..]).unwrap_or_default();
    let parse_name = |name| str::from_utf8(name).ok()?.strip_prefix(ATTRIBUTE_PREFIX)?.parse().ok();
    names[..size].split(|byte| *byte == 0).filter_map(parse_name).collect()
}
