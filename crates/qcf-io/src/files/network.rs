//! The network file, and the other documents that operators exchange.

use std::{
    fs::File,
    io::{self, Read, Seek},
    path::{Path, PathBuf},
};

use qcf_protocol::{Network, NetworkFile, Transition, constants::MAX_FILE_SIZE, receipt};
use zeroize::Zeroizing;

use super::{read_bytes, read_text};

/// The start of a file, in which its marker must be.
const MARKER_SEARCH_SIZE: u64 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum DocumentError {
    #[error("cannot access {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("invalid file {path}: {reason}")]
    Invalid { path: PathBuf, reason: String },
}

impl DocumentError {
    fn from_reason(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.into(), reason: reason.to_string() }
    }
}

pub fn read_document(path: &Path) -> Result<Zeroizing<String>, DocumentError> {
    let read = |mut file: File| {
        let max_size = get_size_limit(&mut file, b"network_id")?;
        read_text(file, max_size)
    };
    File::open(path).and_then(read).map_err(|source| match source.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::FileTooLarge => {
            DocumentError::from_reason(path, source)
        }
        _ => DocumentError::Io { path: path.into(), source },
    })
}

pub fn read_network_file(path: &Path) -> Result<NetworkFile, DocumentError> {
    NetworkFile::parse(&read_document(path)?)
        .map_err(|error| DocumentError::from_reason(path, error))
}

/// Calls [`NetworkFile::restore`] for a file that this program has written.
pub fn restore_network_file(path: &Path) -> Result<Network, DocumentError> {
    read_network_file(path)?.restore().map_err(|error| DocumentError::from_reason(path, error))
}

pub fn read_receipt_file(mut file: File) -> io::Result<Zeroizing<Vec<u8>>> {
    let max_size = get_size_limit(&mut file, receipt::FILE_MAGIC)?;
    read_bytes(file, max_size)
}

/// Calls [`NetworkFile::verify`], and names `path` in its error.
pub fn verify_network_file(
    path: &Path,
    file: NetworkFile,
    trusted_transitions: Vec<Transition>,
) -> Result<Network, DocumentError> {
    file.verify(trusted_transitions).map_err(|error| DocumentError::from_reason(path, error))
}

/// [`MAX_FILE_SIZE`] stops the read of a wrong file or of an endless stream. A chain of changes grows
/// without a bound, so a file with `marker` near its start may have any size.
fn get_size_limit(file: &mut File, marker: &[u8]) -> io::Result<usize> {
    let size = usize::try_from(file.metadata()?.len()).unwrap_or(0);
    if size <= MAX_FILE_SIZE {
        return Ok(MAX_FILE_SIZE);
    }
    let mut start = Vec::new();
    Read::by_ref(file).take(MARKER_SEARCH_SIZE).read_to_end(&mut start)?;
    file.rewind()?;
    Ok(if start.windows(marker.len()).any(|window| window == marker) {
        size
    } else {
        MAX_FILE_SIZE
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_a_network_file_or_receipt_may_exceed_the_size_limit() {
        let directory = tempfile::tempdir().unwrap();
        let (path, padding) = (directory.path().join("file"), "\n".repeat(MAX_FILE_SIZE));
        let text = include_str!("../../../../vectors/network.toml");
        fs::write(&path, [text, &padding].concat()).unwrap();
        assert_eq!(restore_network_file(&path).unwrap().get_config().epoch, 2);
        assert!(read_receipt_file(File::open(&path).unwrap()).is_err());
        fs::write(&path, ["qcf-receipt", &padding].concat()).unwrap();
        assert!(read_receipt_file(File::open(&path).unwrap()).unwrap().len() > MAX_FILE_SIZE);
        assert!(read_document(&path).unwrap_err().to_string().contains("too long"));
    }
}
