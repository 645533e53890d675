//! The files of the vote journal, in the format that `vote_journal` describes. Every call blocks.

use std::{
    collections::{HashMap, VecDeque},
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use commonware_formatting::{from_hex, hex};
use commonware_runtime::Error;

use crate::{
    synced_sizes::{self, SyncedSizes},
    vote_journal::{
        Damage, FOLLOWER_SUFFIX, PAGE_SIZE, create_header, get_partition, measure_file,
        parse_epoch, parse_view, read_file, repair_file, report_lost_view, report_missing_writes,
    },
};

const HEADER_SIZE: u64 = PAGE_SIZE as u64;
/// The engine keeps the file of every view since its last finalization, and no limit bounds those.
const MAX_DESCRIPTOR_COUNT: usize = 32;

pub(super) struct JournalFiles {
    directory: PathBuf,
    /// The [`OpenedFile::lease`] of each file that was opened and not removed.
    leases: HashMap<PathBuf, Weak<()>>,
    /// The least recently used comes first.
    descriptors: VecDeque<Descriptor>,
    synced_sizes: SyncedSizes,
    has_synced_earlier_writes: bool,
    /// Why the record could not be loaded for an engine with a signer. The next start handles it.
    record_error: Option<String>,
}

/// Its offsets and sizes do not count the header.
pub(super) struct JournalFile {
    path: PathBuf,
}

/// It is synced before it is closed, since a later descriptor may not report a failed write.
struct Descriptor {
    handle: File,
    path: PathBuf,
    is_synced: bool,
}

pub(super) struct OpenedFile {
    pub file: Arc<JournalFile>,
    pub size: u64,
    /// The file cannot be opened again until this is dropped.
    pub lease: Arc<()>,
}

impl JournalFiles {
    /// Writes nothing, so that a server can start on a full disk to delete its expired periods.
    pub fn new(directory: &Path) -> Self {
        let (leases, descriptors, has_synced_earlier_writes) = Default::default();
        let (directory, synced_sizes) = (directory.to_owned(), SyncedSizes::load(directory));
        Self {
            directory,
            leases,
            descriptors,
            synced_sizes,
            has_synced_earlier_writes,
            record_error: None,
        }
    }

    /// Creates the file if needed, and repairs damage that it got since the server started. It is durable with all its content on return.
    pub fn open_file(&mut self, partition: &str, name: &[u8]) -> Result<OpenedFile, Error> {
        self.sync_earlier_writes()?;
        let path = self.directory.join(partition).join(hex(name));
        if self.leases.get(&path).is_some_and(|lease| lease.strong_count() > 0) {
            return Err(Error::BlobAlreadyOpen(partition.into(), hex(name)));
        }
        self.close_descriptor(&path)?;
        repair_file(&path).map_err(io::Error::other)?;
        self.check_size(&path, false)?;
        let size = create_file(&path)?.metadata()?.len() - HEADER_SIZE;
        let lease = Arc::new(());
        self.leases.insert(path.clone(), Arc::downgrade(&lease));
        Ok(OpenedFile { file: Arc::new(JournalFile { path }), size, lease })
    }

    /// Removes the whole partition if `name` is `None`.
    pub fn remove_files(&mut self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.sync_earlier_writes()?;
        let parent = self.directory.join(partition);
        if !parent.try_exists()? {
            return Err(Error::PartitionMissing(partition.into()));
        }
        let removed_path = name.map_or(parent.clone(), |name| parent.join(hex(name)));
        self.leases.retain(|path, _| !path.starts_with(&removed_path));
        self.descriptors.retain(|descriptor| !descriptor.path.starts_with(&removed_path));
        if self.synced_sizes.partition == partition {
            let sizes = &mut self.synced_sizes.sizes;
            // The engine prunes the oldest file first, so an earlier view has no file either.
            let removed_view = parse_view(&removed_path);
            sizes.retain(|&view, _| name.is_some() && Some(view) > removed_view);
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

    /// First records the views of missing files as lost, since an engine opens only the listed files.
    pub fn list_names(&mut self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        // A read error at the start may have been transient.
        if self.synced_sizes.partition.is_empty() && self.record_error.is_none() {
            // The first sync of an engine with a signer replaces the record.
            let epoch = parse_epoch(Path::new(partition));
            if epoch.is_some_and(|epoch| partition == get_partition(epoch, true)) {
                match SyncedSizes::load_with_retries(&self.directory) {
                    Ok(record) => self.synced_sizes = record,
                    Err(error) => self.record_error = Some(error.to_string()),
                }
            } else {
                self.synced_sizes = SyncedSizes::load(&self.directory);
            }
        }
        if let Some(error) = &self.record_error {
            let message = format!("cannot read {}: {error}", synced_sizes::FILE_NAME);
            return Err(io::Error::other(message).into());
        }
        if self.synced_sizes.partition == partition {
            report_missing_writes(&self.directory, &mut self.synced_sizes)
                .map_err(io::Error::other)?;
        }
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

    pub fn read_bytes(
        &mut self,
        file: &JournalFile,
        offset: u64,
        size: usize,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; size];
        self.get_descriptor(file)?.handle.read_exact_at(&mut bytes, HEADER_SIZE + offset)?;
        Ok(bytes)
    }

    pub fn write_file(&mut self, file: &JournalFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let descriptor = self.get_descriptor(file)?;
        descriptor.is_synced = false;
        descriptor.handle.write_all_at(bytes, HEADER_SIZE + offset)
    }

    pub fn resize_file(&mut self, file: &JournalFile, size: u64) -> io::Result<()> {
        let descriptor = self.get_descriptor(file)?;
        descriptor.is_synced = false;
        descriptor.handle.set_len(HEADER_SIZE + size)
    }

    pub fn sync_file(&mut self, file: &JournalFile) -> io::Result<()> {
        self.sync_descriptor(&file.path)
    }

    /// Syncs, once, what an earlier process left in the page cache. The engine sends the votes that it
    /// replays, so they must be durable.
    fn sync_earlier_writes(&mut self) -> io::Result<()> {
        if !self.has_synced_earlier_writes {
            sync_tree(&self.directory)?;
            sync_path(&self.directory.join(".."))?;
            self.has_synced_earlier_writes = true;
        }
        Ok(())
    }

    fn get_descriptor(
        &mut self,
        JournalFile { path }: &JournalFile,
    ) -> io::Result<&mut Descriptor> {
        let index = self.descriptors.iter().position(|descriptor| descriptor.path == *path);
        let descriptor = match index.and_then(|index| self.descriptors.remove(index)) {
            Some(descriptor) => descriptor,
            None => {
                if self.descriptors.len() == MAX_DESCRIPTOR_COUNT {
                    self.close_descriptor(&self.descriptors[0].path.clone())?;
                }
                if let Some(view) = parse_view(path)
                    && !path.try_exists()?
                {
                    report_lost_view(&Damage { path: path.clone(), view, is_correctable: false })?;
                }
                Descriptor { handle: create_file(path)?, path: path.clone(), is_synced: true }
            }
        };
        self.descriptors.push_back(descriptor);
        Ok(self.descriptors.back_mut().expect("a descriptor was just added"))
    }

    fn sync_descriptor(&mut self, path: &Path) -> io::Result<()> {
        let unsynced = self.descriptors.iter_mut().find(|it| it.path == path && !it.is_synced);
        let Some(descriptor) = unsynced else { return Ok(()) };
        descriptor.handle.sync_data()?;
        descriptor.is_synced = true;
        self.check_size(path, true)
    }

    fn close_descriptor(&mut self, path: &Path) -> io::Result<()> {
        self.sync_descriptor(path)?;
        self.descriptors.retain(|descriptor| descriptor.path != path);
        Ok(())
    }

    /// Records the view of `path` as lost if its file has shrunk, as when it was deleted under this
    /// process. Only a file that `is_synced` may raise the recorded size.
    fn check_size(&mut self, path: &Path, is_synced: bool) -> io::Result<()> {
        let partition = path.parent().and_then(Path::file_name).and_then(|it| it.to_str());
        // A follower's partition has no votes, and its sizes would replace those of the one that has.
        let partition = partition.filter(|name| !name.ends_with(FOLLOWER_SUFFIX));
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

/// Opens `path`, after durably creating its partition and its header if they are missing.
fn create_file(path: &Path) -> io::Result<File> {
    let partition = path.parent().ok_or(ErrorKind::InvalidInput)?;
    if !partition.is_dir() {
        fs::create_dir(partition)?;
        sync_path(&partition.join(".."))?;
    }
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    if file.metadata()?.len() < HEADER_SIZE {
        file.write_all_at(&create_header(), 0)?;
        file.sync_data()?;
        sync_path(partition)?;
    }
    Ok(file)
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
