//! Bounded reads of the files that people hand to qcf, atomic writes, and checksummed files. Any file may hold a secret.

#[cfg(unix)]
mod durable;
#[cfg(unix)]
mod erase;
mod home;
mod kind;
mod network;
mod parity;
#[cfg(unix)]
mod write;

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use zeroize::Zeroizing;

#[cfg(unix)]
pub use self::durable::{Damage, DurableFile, DurableFileError, correct_bit, is_media_error};
#[cfg(unix)]
pub use self::erase::erase_path;
pub use self::home::expand_home;
pub use self::kind::PathKind;
pub use self::network::{
    DocumentError, read_document, read_network_file, read_receipt_file, restore_network_file,
    verify_network_file,
};
#[cfg(unix)]
pub use self::write::{check_parent_is_writable, create_atomically, sync_parent, write_atomically};

/// The limit of a configuration, key, password or certificate file, in bytes.
pub const MAX_SETTINGS_FILE_SIZE: usize = 1024 * 1024;
/// Input up to this size is read without a reallocation, which would leave a copy in memory.
const INITIAL_CAPACITY: usize = 64 * 1024;

/// Turns `NotFound`, and no other error, into `None`.
pub fn omit_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the sorted paths of the entries of `directory`. A missing directory has none.
pub fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let list = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect();
    let mut paths: Vec<_> = omit_missing(list())?.unwrap_or_default();
    paths.sort_unstable();
    Ok(paths)
}

/// Reads `source` to its end. Fails as soon as it has more than `max_size` bytes.
pub fn read_bytes(source: impl Read, max_size: usize) -> io::Result<Zeroizing<Vec<u8>>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(max_size.min(INITIAL_CAPACITY)));
    source.take(max_size as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > max_size {
        let cause = format!("it is too long, at more than {max_size} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, cause));
    }
    Ok(bytes)
}

/// Reads UTF-8 without its byte order mark. Unlike [`read_text`], it accepts every character.
pub fn read_utf8(source: impl Read, max_size: usize) -> io::Result<Zeroizing<String>> {
    let bytes = read_bytes(source, max_size)?;
    let text = str::from_utf8(&bytes).map_err(|_| create_encoding_error())?;
    Ok(Zeroizing::new(text.strip_prefix('\u{feff}').unwrap_or(text).to_owned()))
}

/// Reads UTF-8 text without its byte order mark.
pub fn read_text(source: impl Read, max_size: usize) -> io::Result<Zeroizing<String>> {
    let text = read_utf8(source, max_size)?;
    check_text(&text)?;
    Ok(text)
}

pub fn read_text_file(path: &Path, max_size: usize) -> io::Result<Zeroizing<String>> {
    read_text(File::open(path)?, max_size)
}

/// Refuses U+0000 to U+0006. Nobody types them, and they are every second byte of Latin, Greek,
/// Cyrillic, Hebrew or Arabic text in UTF-16, which is often valid as UTF-8.
pub fn check_text(text: &str) -> io::Result<()> {
    if text.bytes().any(|byte| byte <= 6) { Err(create_encoding_error()) } else { Ok(()) }
}

fn create_encoding_error() -> io::Error {
    let cause = "it is not UTF-8 text; save it as UTF-8, not as UTF-16 or in a Windows code page";
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utf16_is_refused_with_or_without_a_byte_order_mark() {
        for text in ["note", "Привет", "שלום", "\u{feff}note"] {
            for encode in [u16::to_le_bytes, u16::to_be_bytes] {
                let bytes: Vec<u8> = text.encode_utf16().flat_map(encode).collect();
                let error = read_text(bytes.as_slice(), 100).unwrap_err();
                assert!(error.to_string().contains("UTF-16"), "{text}: {error}");
            }
        }
    }

    #[test]
    fn utf8_loses_only_its_byte_order_mark() {
        let text = read_text("\u{feff}a\té\r\n".as_bytes(), 9).unwrap();
        assert_eq!(text.as_str(), "a\té\r\n");
    }

    #[test]
    fn endless_input_is_refused_at_the_limit() {
        let error = read_text(io::repeat(b'a'), 9).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::FileTooLarge);
    }
}
