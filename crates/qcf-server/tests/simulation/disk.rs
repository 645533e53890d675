//! The disk of a simulated server: a real data directory, and the key directory in memory.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use qcf_protocol::Link;
use tempfile::TempDir;

use crate::context::VoteStorage;

pub struct DiskImage {
    pub data: TempDir,
    pub votes: VoteStorage,
    pub links: Arc<Mutex<Vec<Link>>>,
}

impl DiskImage {
    pub fn create_empty() -> Self {
        // Simulated time stands still during an fsync, so a file system in memory only saves real
        // time.
        let data = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        Self { data, votes: VoteStorage::default(), links: Arc::default() }
    }

    /// Returns a copy that holds only what was synced, as after a power loss.
    pub async fn copy_synced(&self) -> Self {
        let links = Arc::new(self.links.lock().clone().into());
        let copy = Self { votes: self.votes.copy_synced().await, links, ..Self::create_empty() };
        for path in self.list_files() {
            let mut content = fs::read(self.data.path().join(&path)).unwrap();
            // The mailbox store drops unsynced records itself. A segment names its synced size.
            if path.starts_with("blocks") {
                content.truncate(u64::from_le_bytes(content[8..16].try_into().unwrap()) as usize);
            }
            let target = copy.data.path().join(path);
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            fs::write(target, content).unwrap();
        }
        copy
    }

    /// Returns the sorted paths of the files in use, relative to the data directory.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let list_directory = |name: &'static str| {
            let entries = fs::read_dir(self.data.path().join(name)).into_iter().flatten();
            entries.map(move |entry| Path::new(name).join(entry.unwrap().file_name()))
        };
        let mut paths: Vec<_> =
            ["blocks", "mailboxes"].into_iter().flat_map(list_directory).collect();
        paths.sort();
        paths
    }

    /// Flips one bit at `offset` modulo the file's size.
    pub fn flip_bit(&self, path: impl AsRef<Path>, offset: usize) {
        let path = self.data.path().join(path);
        let mut content = fs::read(&path).unwrap();
        let index = offset % content.len();
        content[index] ^= 1;
        fs::write(path, content).unwrap();
    }
}
