//! The earlier versions of every sector, file size and directory entry that has changed since its
//! last sync. The latest version is the one in the real file system.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

const SECTOR_SIZE: usize = 512;

/// Given the index of the latest version, returns that of the version which survives. The synced
/// version has index 0.
type ChooseVersion<'a> = &'a mut dyn FnMut(u64) -> u64;

#[derive(Default)]
pub(super) struct UnsyncedChanges {
    /// By inode number.
    files: BTreeMap<u64, FileVersions>,
    entries: BTreeMap<PathBuf, Vec<Entry>>,
}

struct FileVersions {
    /// Keeps the inode number from being reused.
    handle: File,
    synced_size: u64,
    sectors: BTreeMap<usize, Vec<[u8; SECTOR_SIZE]>>,
}

enum Entry {
    Absent,
    Directory,
    /// The handle keeps the content of a removed file.
    File(File),
}

impl UnsyncedChanges {
    /// Call this before `offsets` of `file`, or its size, change.
    pub fn save_content(&mut self, file: &File, offsets: Range<u64>) -> io::Result<()> {
        let metadata = file.metadata()?;
        let versions = match self.files.entry(metadata.ino()) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => entry.insert(FileVersions {
                handle: file.try_clone()?,
                synced_size: metadata.len(),
                sectors: BTreeMap::new(),
            }),
        };
        let sectors =
            offsets.start as usize / SECTOR_SIZE..(offsets.end as usize).div_ceil(SECTOR_SIZE);
        let mut content = vec![0; sectors.len() * SECTOR_SIZE];
        // Bytes past the end of the file stay zero.
        let _read_size = file.read_at(&mut content, (sectors.start * SECTOR_SIZE) as u64)?;
        for (sector, &bytes) in sectors.zip(content.as_chunks().0) {
            versions.sectors.entry(sector).or_default().push(bytes);
        }
        Ok(())
    }

    /// Call this before the directory entry at `path` changes.
    pub fn save_entry(&mut self, path: PathBuf) -> io::Result<()> {
        let entry = Entry::read(&path)?;
        self.entries.entry(path).or_default().push(entry);
        Ok(())
    }

    /// A file's sync covers its content and not its name. A directory's covers its own entries.
    pub fn mark_synced(&mut self, file: &File, path: &Path) -> io::Result<()> {
        self.files.remove(&file.metadata()?.ino());
        self.entries.retain(|entry_path, _| entry_path.parent() != Some(path));
        if self.entries.is_empty() {
            self.files.retain(|_, file| file.handle.metadata().is_ok_and(|m| m.nlink() > 0));
        }
        Ok(())
    }

    pub fn copy_directory(
        &self,
        source: &Path,
        target: &Path,
        choose_version: ChooseVersion,
    ) -> io::Result<()> {
        let paths = fs::read_dir(source)?.map(|entry| Ok(entry?.path()));
        let mut paths = paths.collect::<io::Result<BTreeSet<_>>>()?;
        paths.extend(self.entries.keys().filter(|path| path.parent() == Some(source)).cloned());
        for path in paths {
            let target = target.join(path.file_name().expect("a directory entry has a name"));
            let (earlier, latest) = (self.entries.get(&path), Entry::read(&path)?);
            let earlier =
                earlier.and_then(|all| all.get(choose_version(all.len() as u64) as usize));
            match earlier.unwrap_or(&latest) {
                Entry::Absent => {}
                Entry::Directory => {
                    fs::create_dir(&target)?;
                    self.copy_directory(&path, &target, choose_version)?;
                }
                Entry::File(file) => fs::write(target, self.read_file(file, choose_version)?)?,
            }
        }
        Ok(())
    }

    fn read_file(&self, file: &File, choose_version: ChooseVersion) -> io::Result<Vec<u8>> {
        let metadata = file.metadata()?;
        let mut content = vec![0; metadata.len() as usize];
        file.read_exact_at(&mut content, 0)?;
        let Some(FileVersions { synced_size, sectors, .. }) = self.files.get(&metadata.ino())
        else {
            return Ok(content);
        };
        let change = choose_version(metadata.len().abs_diff(*synced_size));
        let size =
            if metadata.len() > *synced_size { synced_size + change } else { synced_size - change };
        content.resize(size as usize, 0);
        for (index, sector) in content.chunks_mut(SECTOR_SIZE).enumerate() {
            if let Some(versions) = sectors.get(&index)
                && let Some(version) = versions.get(choose_version(versions.len() as u64) as usize)
            {
                sector.copy_from_slice(&version[..sector.len()]);
            }
        }
        Ok(content)
    }
}

impl Entry {
    fn read(path: &Path) -> io::Result<Self> {
        match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::Absent),
            Ok(file) if file.metadata()?.is_dir() => Ok(Self::Directory),
            file => file.map(Self::File),
        }
    }
}
