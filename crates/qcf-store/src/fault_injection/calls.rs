//! Replacements for the calls of `std::fs` that this crate uses, with the same names. Outside the
//! root of a [`super::FaultyDisk`] they only forward.

use std::{
    fs::{self, Metadata, TryLockError},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use super::Device;

pub(crate) struct File {
    inner: fs::File,
    /// The device and the absolute path.
    location: Option<(Arc<Mutex<Device>>, PathBuf)>,
}

impl File {
    pub fn wrap(inner: fs::File, path: &Path) -> Self {
        Self { inner, location: Device::find(path) }
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self::wrap(fs::File::open(path)?, path))
    }

    pub fn create_new(path: &Path) -> io::Result<Self> {
        Ok(Self::wrap(change_entries(&[path], true, || fs::File::create_new(path))?, path))
    }

    #[cfg(target_os = "linux")]
    pub fn get_unattached_file(&self) -> Option<&fs::File> {
        self.location.is_none().then_some(&self.inner)
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.inner.metadata()
    }

    pub fn try_lock(&self) -> Result<(), TryLockError> {
        self.inner.try_lock()
    }

    pub fn set_len(&self, size: u64) -> io::Result<()> {
        let Some((device, path)) = &self.location else { return self.inner.set_len(size) };
        let mut device = device.lock();
        device.admit_resize(path, size.min(self.metadata()?.len()))?;
        device.unsynced.save_content(&self.inner, size..self.metadata()?.len())?;
        self.inner.set_len(size)
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.sync_with(fs::File::sync_all)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sync_with(fs::File::sync_data)
    }

    /// An attached device needs no real sync, since only its image shows what is durable.
    fn sync_with(&self, sync: fn(&fs::File) -> io::Result<()>) -> io::Result<()> {
        let Some((device, path)) = &self.location else { return sync(&self.inner) };
        let mut device = device.lock();
        device.admit_call(false)?;
        device.counters.sync_count += 1;
        device.unsynced.mark_synced(&self.inner, path)
    }
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if let Some((device, path)) = &self.location {
            let mut device = device.lock();
            device.admit_read(path, &(offset..offset + buffer.len() as u64))?;
            device.counters.read_count += 1;
            device.counters.read_size += buffer.len() as u64;
        }
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let Some((device, path)) = &self.location else {
            return self.inner.write_at(bytes, offset);
        };
        let (mut device, offsets) = (device.lock(), offset..offset + bytes.len() as u64);
        device.admit_write(path, &offsets, self.metadata()?.len())?;
        device.counters.write_count += 1;
        device.counters.written_size += bytes.len() as u64;
        device.unsynced.save_content(&self.inner, offsets)?;
        self.inner.write_at(bytes, offset)
    }
}

/// The parent of `path` exists.
pub(crate) fn create_dir_all(path: &Path) -> io::Result<()> {
    change_entries(&[path], true, || fs::create_dir_all(path))
}

pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    change_entries(&[path], false, || fs::remove_file(path))
}

pub(crate) fn rename(source: &Path, target: &Path) -> io::Result<()> {
    change_entries(&[source, target], false, || fs::rename(source, target))
}

/// Calls `change`, which changes the directory entries at `paths`, all on one device.
fn change_entries<T>(
    paths: &[&Path],
    needs_space: bool,
    change: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let Some((device, _)) = Device::find(paths[0]) else { return change() };
    let mut device = device.lock();
    device.admit_call(needs_space)?;
    for path in paths {
        let path = std::path::absolute(path)?;
        device.bad_blocks.retain(|(bad_path, _)| *bad_path != path);
        device.unsynced.save_entry(path)?;
    }
    change()
}
