//! The network file, and the other documents that operators exchange.

use std::{
    io,
    path::{Path, PathBuf},
};

use qcf_protocol::{EpochTransition, Network, NetworkFile, constants::MAX_FILE_SIZE};
use zeroize::Zeroizing;

use super::read_text_file;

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
    read_text_file(path, MAX_FILE_SIZE).map_err(|source| match source.kind() {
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

/// Calls [`NetworkFile::verify`], and names `path` in its error.
pub fn verify_network_file(
    path: &Path,
    file: NetworkFile,
    trusted_transitions: Vec<EpochTransition>,
) -> Result<Network, DocumentError> {
    file.verify(trusted_transitions).map_err(|error| DocumentError::from_reason(path, error))
}
