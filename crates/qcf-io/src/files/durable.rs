//! A private file with a checksum: `magic || version || borsh(value) || SHA-256 of those`, and
//! optionally [parity](super::parity).

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_parts;
use rustix::io::Errno;
use zeroize::Zeroizing;

use super::{
    MAX_SETTINGS_FILE_SIZE, create_atomically, erase::erase_file, parity, read_bytes, sync_parent,
    write_atomically,
};

const FORMAT_VERSION: u8 = 1;
const MAGIC: &[u8; 4] = b"QCFK";
const CHECKSUM_SIZE: usize = 32;
const FILE_MODE: u32 = 0o600;
/// The search for a flipped bit checks the content once for each bit. The keys of the largest roster fit.
const MAX_CORRECTED_SIZE: usize = 96 << 10;

/// The file may hold a secret: only its owner can read it, and no buffer keeps a copy of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DurableFile {
    path: PathBuf,
    max_size: usize,
    has_parity: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum DurableFileError {
    /// The content is lost.
    #[error("invalid file {path}: {damage}")]
    Damaged { path: PathBuf, damage: Damage },
    /// The content may be intact.
    #[error("cannot access {path}: {source}")]
    Inaccessible { path: PathBuf, source: io::Error },
    /// The content is intact.
    #[error("{path} has format version {version}, which only a later release of qcf reads")]
    UnsupportedVersion { path: PathBuf, version: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("the checksum does not match")]
    Checksum,
    /// A later read may succeed.
    #[error("the disk cannot read it: {}", io::Error::from_raw_os_error(*errno))]
    BadSector { errno: i32 },
    #[error("it holds another kind of value")]
    Content,
}

impl Damage {
    /// Returns the error of the system, if a read failed.
    pub fn to_read_error(self) -> Option<io::Error> {
        let Self::BadSector { errno } = self else { return None };
        Some(io::Error::from_raw_os_error(errno))
    }
}

type Result<T> = std::result::Result<T, DurableFileError>;

impl DurableFile {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), max_size: MAX_SETTINGS_FILE_SIZE, has_parity: false }
    }

    /// A larger file cannot be written, and reads as damaged. The default is 1 MiB.
    pub fn with_max_size(self, max_size: usize) -> Self {
        Self { max_size, ..self }
    }

    /// Selects the format that ends with parity, which locates a flipped bit in linear time. Without it
    /// the search is quadratic, and skips a file of over 96 KiB.
    pub fn with_parity(self) -> Self {
        Self { has_parity: true, ..self }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Corrects one flipped bit in memory. Returns `None` only if the file does not exist.
    pub fn read<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        let Some(mut bytes) = self.read_content()? else { return Ok(None) };
        if !self.is_intact(&bytes) && !self.correct_bit(&mut bytes) {
            return Err(self.to_damage_error(Damage::Checksum));
        }
        match bytes[..bytes.len() - self.get_trailer_size()].strip_prefix(MAGIC) {
            Some([FORMAT_VERSION, encoded @ ..]) => borsh::from_slice(encoded)
                .map(Some)
                .map_err(|_| self.to_damage_error(Damage::Content)),
            Some(&[version, ..]) => {
                Err(DurableFileError::UnsupportedVersion { path: self.path.clone(), version })
            }
            _ => Err(self.to_damage_error(Damage::Content)),
        }
    }

    /// Replaces the file atomically, and syncs it. The replaced content is not overwritten, so call
    /// [`Self::erase`] first if that is another secret.
    pub fn write(&self, value: &impl BorshSerialize) -> Result<()> {
        let bytes = self.encode(value)?;
        // A rename would free the first copy of the same secret unerased.
        let result = match self.read_content() {
            Ok(Some(stored)) if stored == bytes => sync_parent(&self.path),
            _ => write_atomically(&self.path, &bytes, FILE_MODE),
        };
        result.map_err(|source| self.to_access_error(source))
    }

    /// Like [`Self::write`], and fails if the file exists.
    pub fn create(&self, value: &impl BorshSerialize) -> Result<()> {
        create_atomically(&self.path, &self.encode(value)?, FILE_MODE)
            .map_err(|source| self.to_access_error(source))
    }

    /// Like [`Self::write`], in place and with one sync. A power loss meanwhile can damage the file.
    pub fn overwrite(&self, value: &impl BorshSerialize) -> Result<()> {
        self.write_in_place(value, File::sync_data)
    }

    /// Like [`Self::overwrite`]. After a power loss the file may hold an earlier value.
    pub fn overwrite_without_sync(&self, value: &impl BorshSerialize) -> Result<()> {
        self.write_in_place(value, |_| Ok(()))
    }

    /// Returns whether the file exists, and has a bad sector or fails its checksum by one bit or more.
    pub fn is_damaged(&self) -> Result<bool> {
        match self.read_content() {
            Err(DurableFileError::Damaged { .. }) => Ok(true),
            result => Ok(result?.is_some_and(|bytes| !self.is_intact(&bytes))),
        }
    }

    /// Corrects the file if it has one flipped bit, and returns whether it had. It writes in place, since
    /// a rename would free a copy of the secret that no erasure overwrites.
    pub fn repair(&self) -> Result<bool> {
        let original = match self.read_content() {
            Ok(None) | Err(DurableFileError::Damaged { .. }) => return Ok(false),
            result => result?.unwrap_or_default(),
        };
        let mut bytes = original.clone();
        if self.is_intact(&bytes) || !self.correct_bit(&mut bytes) {
            return Ok(false);
        }
        let write = || {
            // The operator may have made it read-only.
            fs::set_permissions(&self.path, Permissions::from_mode(FILE_MODE))?;
            let file = File::options().read(true).write(true).open(&self.path)?;
            // Another process may have replaced or erased it during the search.
            if read_bytes(&file, self.max_size)? == original {
                overwrite_content(&file, &bytes)?;
            }
            file.sync_all().map(|()| true)
        };
        write().map_err(|source| self.to_access_error(source))
    }

    /// Overwrites the file with zeros and removes it durably, if it exists. If it is a symbolic link,
    /// the same happens to the target.
    pub fn erase(&self) -> Result<()> {
        erase_file(&self.path).map_err(|source| self.to_access_error(source))
    }

    fn write_in_place(
        &self,
        value: &impl BorshSerialize,
        sync: fn(&File) -> io::Result<()>,
    ) -> Result<()> {
        let bytes = self.encode(value)?;
        let result = match File::options().write(true).open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                write_atomically(&self.path, &bytes, FILE_MODE)
            }
            opened => {
                opened.and_then(|file| overwrite_content(&file, &bytes).and_then(|()| sync(&file)))
            }
        };
        result.map_err(|source| self.to_access_error(source))
    }

    fn encode(&self, value: &impl BorshSerialize) -> Result<Zeroizing<Vec<u8>>> {
        let content = (MAGIC, FORMAT_VERSION, value);
        let encode = || {
            let size = borsh::object_length(&content)? + self.get_trailer_size();
            if size > self.max_size {
                let cause = format!("{size} bytes exceed its limit of {}", self.max_size);
                return Err(io::Error::new(ErrorKind::FileTooLarge, cause));
            }
            // Growing the vector would leave copies of the secret in freed memory.
            let mut bytes = Zeroizing::new(Vec::with_capacity(size));
            content.serialize(&mut *bytes)?;
            let checksum = hash_parts(&[&bytes]);
            bytes.extend_from_slice(&checksum.0);
            if self.has_parity {
                parity::append_parity(&mut bytes);
            }
            Ok(bytes)
        };
        encode().map_err(|source| self.to_access_error(source))
    }

    fn get_trailer_size(&self) -> usize {
        CHECKSUM_SIZE + if self.has_parity { parity::PARITY_SIZE } else { 0 }
    }

    fn is_intact(&self, bytes: &[u8]) -> bool {
        let bytes = if self.has_parity { parity::strip_parity(bytes) } else { Some(bytes) };
        bytes.is_some_and(has_valid_checksum)
    }

    /// Returns whether `bytes` are intact afterwards.
    fn correct_bit(&self, bytes: &mut [u8]) -> bool {
        if !self.has_parity {
            return correct_bit(bytes, has_valid_checksum);
        }
        parity::correct_bit(bytes);
        self.is_intact(bytes)
    }

    fn read_content(&self) -> Result<Option<Zeroizing<Vec<u8>>>> {
        match File::open(&self.path).and_then(|file| read_bytes(file, self.max_size)) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(error) => match error.kind() {
                ErrorKind::NotFound => Ok(None),
                ErrorKind::FileTooLarge => Err(self.to_damage_error(Damage::Checksum)),
                _ if let Some(errno) = error.raw_os_error().filter(|_| is_media_error(&error)) => {
                    Err(self.to_damage_error(Damage::BadSector { errno }))
                }
                _ => Err(self.to_access_error(error)),
            },
        }
    }

    fn to_damage_error(&self, damage: Damage) -> DurableFileError {
        DurableFileError::Damaged { path: self.path.clone(), damage }
    }

    fn to_access_error(&self, source: io::Error) -> DurableFileError {
        DurableFileError::Inaccessible { path: self.path.clone(), source }
    }
}

/// Flips the one bit after which `is_valid` accepts `bytes`, and returns whether there is one.
pub fn correct_bit(bytes: &mut [u8], is_valid: impl Fn(&[u8]) -> bool) -> bool {
    let bit_count = if bytes.len() <= MAX_CORRECTED_SIZE { 8 * bytes.len() } else { 0 };
    let try_bit = |index: usize| {
        bytes[index / 8] ^= 1 << (index % 8);
        let is_corrected = is_valid(bytes);
        bytes[index / 8] ^= u8::from(!is_corrected) << (index % 8);
        is_corrected
    };
    (0..bit_count).any(try_bit)
}

/// Returns whether `error` reports a bad sector, or a bad checksum of the file system.
pub fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

fn overwrite_content(file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    Ok(())
}

fn has_valid_checksum(bytes: &[u8]) -> bool {
    (bytes.split_last_chunk::<CHECKSUM_SIZE>())
        .is_some_and(|(content, checksum)| hash_parts(&[content]).0 == *checksum)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn get_damage(file: &DurableFile) -> Option<Damage> {
        match file.read::<u8>() {
            Err(DurableFileError::Damaged { damage, .. }) => Some(damage),
            _ => None,
        }
    }

    #[test]
    fn absent_damaged_and_inaccessible_files_differ() {
        let directory = tempfile::tempdir().unwrap();
        let file = DurableFile::new(directory.path().join("file"));
        assert!(file.read::<u8>().unwrap().is_none() && !file.is_damaged().unwrap());
        file.write(&7u16).unwrap();
        assert_eq!(get_damage(&file), Some(Damage::Content));
        fs::write(file.get_path(), "").unwrap();
        assert_eq!(get_damage(&file), Some(Damage::Checksum));
        fs::remove_file(file.get_path()).unwrap();
        // A symbolic link to itself is inaccessible even to root.
        symlink(file.get_path(), file.get_path()).unwrap();
        assert!(matches!(file.read::<u8>(), Err(DurableFileError::Inaccessible { .. })));
        assert!(file.is_damaged().is_err());
    }

    #[test]
    fn every_flipped_bit_is_corrected() {
        let directory = tempfile::tempdir().unwrap();
        let file = DurableFile::new(directory.path().join("file"));
        for file in [file.clone(), file.with_parity()] {
            file.write(&7u8).unwrap();
            let original = fs::read(file.get_path()).unwrap();
            for index in 0..8 * original.len() {
                let mut content = original.clone();
                content[index / 8] ^= 1 << (index % 8);
                fs::write(file.get_path(), content).unwrap();
                assert!(
                    file.read().unwrap() == Some(7u8) && file.is_damaged().unwrap(),
                    "bit {index}"
                );
            }
        }
    }

    #[test]
    fn overwrite_creates_extends_and_shortens_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let file = DurableFile::new(directory.path().join("file"));
        for value in [vec![1u8; 10], vec![2; 9000], vec![3; 5]] {
            file.overwrite(&value).unwrap();
            assert_eq!(file.read().unwrap(), Some(value));
        }
        assert!(file.with_max_size(50).overwrite(&[0u8; 32]).is_err());
    }

    #[test]
    fn file_over_the_size_limit_is_damaged_and_a_write_replaces_it() {
        let directory = tempfile::tempdir().unwrap();
        let file = DurableFile::new(directory.path().join("network-id"));
        fs::write(file.get_path(), vec![0; MAX_SETTINGS_FILE_SIZE + 1]).unwrap();
        assert!(get_damage(&file).is_some());
        assert!(file.is_damaged().unwrap() && !file.repair().unwrap());
        file.write(&7u8).unwrap();
        assert_eq!(file.read().unwrap(), Some(7u8));
    }

    #[test]
    fn erasure_overwrites_the_first_copy_after_a_repair_or_a_repeated_write() {
        for is_damaged in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let (file, secret) = (DurableFile::new(directory.path().join("roster.key")), [7u8; 32]);
            file.write(&secret).unwrap();
            let first_copy = File::options().read(true).write(true).open(file.get_path()).unwrap();
            if is_damaged {
                first_copy.write_all_at(&[MAGIC[0] ^ 1], 0).unwrap();
                assert!(file.repair().unwrap());
            } else {
                file.write(&secret).unwrap();
            }
            assert!(!file.is_damaged().unwrap());
            file.erase().unwrap();
            let content = read_bytes(first_copy, MAX_SETTINGS_FILE_SIZE).unwrap();
            assert!(content.iter().all(|&byte| byte == 0), "is_damaged: {is_damaged}");
        }
    }

    #[test]
    fn erasure_overwrites_the_target_of_a_linked_file() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["share", "roster.key"].map(|name| directory.path().join(name));
        fs::write(&target, b"secret").unwrap();
        symlink(&target, &link).unwrap();
        let handle = File::open(&target).unwrap();
        DurableFile::new(link).erase().unwrap();
        assert!(read_bytes(handle, 4096).unwrap().iter().all(|&byte| byte == 0));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
