//! The disk of a simulated server: a real data directory, and the key directory in memory.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use qcf_store::fault_injection::{FaultyDisk, PowerLoss};
use tempfile::TempDir;

use crate::{keys::KeyFiles, vote_storage::VoteStorage};

pub struct DiskImage {
    pub data: DataDirectory,
    pub votes: VoteStorage,
    pub keys: Arc<Mutex<KeyFiles>>,
}

/// Real files, of which `device` knows what has been synced.
pub struct DataDirectory {
    pub device: Arc<FaultyDisk>,
    directory: TempDir,
}

impl DataDirectory {
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the size in bytes of the files below the subdirectory `name`.
    pub fn get_size(&self, name: &str) -> u64 {
        list_tree(&self.path().join(name)).iter().map(|path| path.metadata().unwrap().len()).sum()
    }

    /// `write_files` fills the directory with files that count as synced.
    fn create(write_files: impl FnOnce(&Path)) -> Self {
        // The disk's latency is simulated, so a file system in memory only saves real time.
        let directory = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        write_files(directory.path());
        Self { device: Arc::new(FaultyDisk::attach(directory.path())), directory }
    }
}

impl DiskImage {
    pub fn create_empty() -> Self {
        let data = DataDirectory::create(|_| ());
        Self { data, votes: VoteStorage::default(), keys: Arc::default() }
    }

    /// Returns a copy that holds only what was synced.
    pub async fn copy_synced(&self) -> Self {
        self.copy_after(PowerLoss::DropAll).await
    }

    /// Returns what `power_loss` would leave. The vote journal always loses its unsynced writes.
    pub async fn copy_after(&self, power_loss: PowerLoss) -> Self {
        let keys = Arc::new(self.keys.lock().clone().into());
        let data = DataDirectory::create(|path| self.data.device.write_image(path, power_loss));
        Self { data, votes: self.votes.copy_synced().await, keys }
    }

    /// Returns the sorted paths of the files in use, relative to the data directory.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let list_directory = |name: &'static str| {
            let entries = fs::read_dir(self.data.path().join(name)).into_iter().flatten();
            entries.map(move |entry| Path::new(name).join(entry.unwrap().file_name()))
        };
        let mut paths: Vec<_> =
            ["blocks", "index", "mailboxes"].into_iter().flat_map(list_directory).collect();
        paths.sort();
        paths
    }

    /// Flips one bit at `offset` modulo the file's size.
    pub fn flip_bit(&self, path: impl AsRef<Path>, offset: usize) {
        self.flip_bits(path, offset, 1);
    }

    /// Like [`Self::flip_bit`], with damage that no checksum corrects.
    pub fn invert_byte(&self, path: impl AsRef<Path>, offset: usize) {
        self.flip_bits(path, offset, u8::MAX);
    }

    fn flip_bits(&self, path: impl AsRef<Path>, offset: usize, mask: u8) {
        let path = self.data.path().join(path);
        let mut content = fs::read(&path).unwrap();
        if let Some(index) = offset.checked_rem(content.len()) {
            content[index] ^= mask;
            fs::write(path, content).unwrap();
        }
    }
}

/// Returns the files at or below `path`.
pub fn list_tree(path: &Path) -> Vec<PathBuf> {
    if path.metadata().is_ok_and(|metadata| metadata.is_dir()) {
        fs::read_dir(path).unwrap().flat_map(|entry| list_tree(&entry.unwrap().path())).collect()
    } else {
        vec![path.to_owned()]
    }
}
