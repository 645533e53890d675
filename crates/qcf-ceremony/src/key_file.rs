//! The format of a key file: `magic || version || borsh(value) || SHA-256 of those`.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, PermissionsExt},
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_parts;
use qcf_io::files::{MAX_SETTINGS_FILE_SIZE, read_bytes, sync_parent, write_atomically};
use qcf_store::is_media_error;
use zeroize::Zeroizing;

use crate::Error;

const FORMAT_VERSION: u8 = 1;
const MAGIC: &[u8; 4] = b"QCFK";
const CHECKSUM_BYTES: usize = 32;
/// The search for a flipped bit hashes the file once for each bit. The keys of the largest roster fit.
const MAX_CORRECTED_SIZE: usize = 96 << 10;

/// Writes the file durably and atomically, readable by the owner only.
pub(crate) fn write_private(path: &Path, value: &impl BorshSerialize) -> Result<(), Error> {
    let write = || {
        let content = (MAGIC, FORMAT_VERSION, value);
        // Growing the vector would leave copies of the secret in freed memory.
        let capacity = borsh::object_length(&content)? + CHECKSUM_BYTES;
        let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
        content.serialize(&mut *bytes)?;
        let checksum = hash_parts(&[&bytes]);
        bytes.extend_from_slice(&checksum.0);
        // A repeated ceremony stores the same keys. A rename would free the first copy unerased.
        if read_content(path).is_ok_and(|stored| stored == bytes) {
            return sync_parent(path);
        }
        write_atomically(path, &bytes, 0o600)
    };
    write().map_err(Error::wrap_io(path))
}

/// Reads a file of [`write_private`], and corrects one flipped bit in memory. Returns `None` only if
/// the file does not exist.
pub(crate) fn read_private<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, Error> {
    read_file(path)?.map(|bytes| decode_private(path, bytes)).transpose()
}

/// Like [`read_private`], for a file that nothing replaces. A missing or unreadable one is [`Error::Io`].
pub(crate) fn read_required<T: BorshDeserialize>(path: &Path) -> Result<T, Error> {
    let content = read_content(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => io::Error::new(error.kind(), "no such key file"),
        _ => error,
    });
    decode_private(path, content.map_err(Error::wrap_io(path))?)
}

fn decode_private<T: BorshDeserialize>(
    path: &Path,
    mut bytes: Zeroizing<Vec<u8>>,
) -> Result<T, Error> {
    let invalid = |reason: &str| Error::InvalidFile { path: path.into(), reason: reason.into() };
    if !is_intact(&bytes) && !correct_bit(&mut bytes) {
        return Err(invalid("the checksum does not match, or the disk cannot read it"));
    }
    match bytes[..bytes.len() - CHECKSUM_BYTES].strip_prefix(MAGIC) {
        Some([FORMAT_VERSION, encoded @ ..]) => {
            borsh::from_slice(encoded).map_err(|_| invalid("it holds another kind of key"))
        }
        Some(&[version, ..]) => Err(Error::UnsupportedVersion { path: path.into(), version }),
        _ => Err(invalid("it is not a key file")),
    }
}

/// Returns whether the file exists, and is unreadable or fails its checksum.
pub(crate) fn is_damaged(path: &Path) -> Result<bool, Error> {
    Ok(read_file(path)?.is_some_and(|bytes| !is_intact(&bytes)))
}

/// Corrects the file if it has one flipped bit, and returns whether it had. It writes in place, since
/// a rename would free a copy of the secret that no erasure overwrites.
pub(crate) fn repair_file(path: &Path) -> Result<bool, Error> {
    let Some(original) = read_file(path)? else { return Ok(false) };
    let mut bytes = original.clone();
    if is_intact(&bytes) || !correct_bit(&mut bytes) {
        return Ok(false);
    }
    let write = || {
        // The operator may have made it read-only.
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        let file = File::options().read(true).write(true).open(path)?;
        // Another process may have replaced or erased it during the search.
        if read_bytes(&file, MAX_SETTINGS_FILE_SIZE)? == original {
            file.write_all_at(&bytes, 0)?;
        }
        file.sync_all()
    };
    write().map(|()| true).map_err(Error::wrap_io(path))
}

/// A file on a bad sector or over the size limit reads as empty, and so as damaged.
fn read_file(path: &Path) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
    match read_content(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) if is_media_error(&error) || error.kind() == io::ErrorKind::FileTooLarge => {
            tracing::debug!(path = %path.display(), %error, "a key file is unreadable");
            Ok(Some(Zeroizing::default()))
        }
        result => result.map(Some).map_err(Error::wrap_io(path)),
    }
}

fn read_content(path: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    read_bytes(File::open(path)?, MAX_SETTINGS_FILE_SIZE)
}

fn is_intact(bytes: &[u8]) -> bool {
    (bytes.split_last_chunk::<CHECKSUM_BYTES>())
        .is_some_and(|(content, checksum)| hash_parts(&[content]).0 == *checksum)
}

/// Flips the one bit that makes `bytes` intact, and returns whether there is one.
fn correct_bit(bytes: &mut [u8]) -> bool {
    let bit_count = if bytes.len() <= MAX_CORRECTED_SIZE { 8 * bytes.len() } else { 0 };
    let try_bit = |index: usize| {
        bytes[index / 8] ^= 1 << (index % 8);
        let is_corrected = is_intact(bytes);
        bytes[index / 8] ^= u8::from(!is_corrected) << (index % 8);
        is_corrected
    };
    (0..bit_count).any(try_bit)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::erase_path;

    #[test]
    fn file_over_the_size_limit_is_damaged_and_a_write_replaces_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("network-id");
        fs::write(&path, vec![0; MAX_SETTINGS_FILE_SIZE + 1]).unwrap();
        assert!(matches!(read_private::<u8>(&path), Err(Error::InvalidFile { .. })));
        assert!(is_damaged(&path).unwrap() && !repair_file(&path).unwrap());
        write_private(&path, &7u8).unwrap();
        assert_eq!(read_private(&path).unwrap(), Some(7u8));
    }

    #[test]
    fn erasure_overwrites_the_first_copy_after_a_repair_or_a_repeated_write() {
        for is_damaged in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let (path, secret) = (directory.path().join("roster.key"), [7u8; 32]);
            write_private(&path, &secret).unwrap();
            let first_copy = File::options().read(true).write(true).open(&path).unwrap();
            if is_damaged {
                first_copy.write_all_at(&[MAGIC[0] ^ 1], 0).unwrap();
                assert!(repair_file(&path).unwrap());
            } else {
                write_private(&path, &secret).unwrap();
            }
            assert!(is_intact(&read_content(&path).unwrap()));
            erase_path(&path).unwrap();
            let content = read_bytes(first_copy, MAX_SETTINGS_FILE_SIZE).unwrap();
            assert!(content.iter().all(|&byte| byte == 0), "is_damaged: {is_damaged}");
        }
    }
}
