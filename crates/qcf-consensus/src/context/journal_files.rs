//! The files of the vote journal, in the format that `vote_journal` describes. Every call blocks.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use commonware_formatting::{from_hex, hex};
use commonware_runtime::Error;

use crate::{
    synced_sizes::SyncedSizes,
    vote_journal::{
        Damage, PAGE_SIZE, create_header, measure_file, parse_view, read_file, repair_file,
        report_lost_view,
    },
};

const HEADER_SIZE: u64 = PAGE_SIZE as u64;

pub(super) struct JournalFiles {
    directory: PathBuf,
    /// The [`OpenedFile::lease`] of each file that was opened and not removed.
    leases: HashMap<PathBuf, Weak<()>>,
    unsynced_paths: HashSet<PathBuf>,
    synced_sizes: SyncedSizes,
}

/// Its offsets and sizes do not count the header.
pub(super) struct JournalFile {
    handle: File,
    path: PathBuf,
}

pub(super) struct OpenedFile {
    pub file: Arc<JournalFile>,
    pub size: u64,
    /// The file cannot be opened again until this is dropped.
    pub lease: Arc<()>,
}

impl JournalFiles {
    /// Syncs what an earlier process left in the page cache. The engine sends the votes that it
    /// replays, so they must be durable.
    pub fn open(directory: &Path) -> io::Result<Self> {
        sync_tree(directory)?;
        sync_path(&directory.join(".."))?;
        let (leases, unsynced_paths) = Default::default();
        let synced_sizes = SyncedSizes::load(directory);
        Ok(Self { directory: directory.to_owned(), leases, unsynced_paths, synced_sizes })
    }

    /// Creates the file if needed, and repairs damage that it got since the server started. It is durable with all its content on return.
    pub fn open_file(&mut self, partition: &str, name: &[u8]) -> Result<OpenedFile, Error> {
        let parent = self.directory.join(partition);
        let path = parent.join(hex(name));
        if self.leases.get(&path).is_some_and(|lease| lease.strong_count() > 0) {
            return Err(Error::BlobAlreadyOpen(partition.into(), hex(name)));
        }
        if !parent.is_dir() {
            fs::create_dir(&parent)?;
            sync_path(&self.directory)?;
        }
        repair_file(&path).map_err(io::Error::other)?;
        self.check_size(&path, false)?;
        let handle =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        let file = JournalFile { handle, path };
        let size = file.handle.metadata()?.len().checked_sub(HEADER_SIZE);
        if size.is_none() {
            file.handle.write_all_at(&create_header(), 0)?;
            file.handle.sync_data()?;
            sync_path(&parent)?;
        }
        self.sync_file(&file)?;
        let lease = Arc::new(());
        self.leases.insert(file.path.clone(), Arc::downgrade(&lease));
        Ok(OpenedFile { file: Arc::new(file), size: size.unwrap_or(0), lease })
    }

    /// Removes the whole partition if `name` is `None`.
    pub fn remove_files(&mut self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let parent = self.directory.join(partition);
        if !parent.try_exists()? {
            return Err(Error::PartitionMissing(partition.into()));
        }
        let removed_path = name.map_or(parent.clone(), |name| parent.join(hex(name)));
        self.leases.retain(|path, _| !path.starts_with(&removed_path));
        self.unsynced_paths.retain(|path| !path.starts_with(&removed_path));
        if self.synced_sizes.partition == partition {
            let sizes = &mut self.synced_sizes.sizes;
            sizes.retain(|&view, _| name.is_some() && parse_view(&removed_path) != Some(view));
            self.synced_sizes.save(&self.directory)?;
        }
        let Some(name) = name else {
            fs::remove_dir_all(parent)?;
            return Ok(sync_path(&self.directory)?);
        };
        match fs::remove_file(removed_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(Error::BlobMissing(partition.into(), hex(name)))
            }
            result => Ok(result.and_then(|()| sync_path(&parent))?),
        }
    }

    pub fn list_names(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let entries = match fs::read_dir(self.directory.join(partition)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::PartitionMissing(partition.into()));
            }
            entries => entries?,
        };
        let parse_name = |entry: io::Result<fs::DirEntry>| {
            let name = entry?.file_name().to_str().and_then(from_hex);
            name.ok_or_else(|| Error::PartitionCorrupt(partition.into()))
        };
        entries.map(parse_name).collect()
    }

    pub fn write_file(&mut self, file: &JournalFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.unsynced_paths.insert(file.path.clone());
        file.handle.write_all_at(bytes, HEADER_SIZE + offset)
    }

    pub fn resize_file(&mut self, file: &JournalFile, size: u64) -> io::Result<()> {
        self.unsynced_paths.insert(file.path.clone());
        file.handle.set_len(HEADER_SIZE + size)
    }

    pub fn sync_file(&mut self, file: &JournalFile) -> io::Result<()> {
        if !self.unsynced_paths.remove(&file.path) {
            return Ok(());
        }
        file.handle.sync_data()?;
        self.check_size(&file.path, true)
    }

    /// Records the view of `path` as lost if its file has shrunk, as when it was deleted under this
    /// process. Only a file that `is_synced` may raise the recorded size.
    fn check_size(&mut self, path: &Path, is_synced: bool) -> io::Result<()> {
        let partition = path.parent().and_then(Path::file_name).and_then(|it| it.to_str());
        let Some((partition, view)) = partition.zip(parse_view(path)) else { return Ok(()) };
        let size = measure_file(path).map_err(io::Error::other)?;
        let has_shrunk = size < self.synced_sizes.get_size(partition, view);
        if has_shrunk || (is_synced && !path.try_exists()?) {
            report_lost_view(&Damage { path: path.to_owned(), view, is_correctable: false })?;
        }
        if has_shrunk || is_synced {
            self.synced_sizes.insert(partition, view, size);
            self.synced_sizes.save(&self.directory)?;
        }
        Ok(())
    }
}

impl JournalFile {
    pub fn read_bytes(&self, offset: u64, size: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; size];
        self.handle.read_exact_at(&mut bytes, HEADER_SIZE + offset)?;
        Ok(bytes)
    }
}

fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    } else if parse_view(path).is_some() {
        // After a failed fsync, pages count as clean although they are not on the disk.
        let content = read_file(path).map_err(io::Error::other)?;
        File::options().write(true).open(path)?.write_all_at(&content, 0)?;
    }
    sync_path(path)
}

fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
