//! The failures of a key directory, an operator's file or a ceremony.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use qcf_io::files::{DocumentError, DurableFileError};
use qcf_protocol::VerifyError;

use crate::progress::Progress;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot access {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    /// `source` is the error of a read from a bad sector.
    #[error("invalid file {path}: {reason}")]
    InvalidFile { path: PathBuf, reason: String, source: Option<io::Error> },
    /// The file is intact, so it must not be treated as damaged.
    #[error(
        "{path} has key file format version {version}, which only a later release of qcf reads"
    )]
    UnsupportedVersion { path: PathBuf, version: u8 },
    /// An argument or a document breaks a rule.
    #[error("{0}")]
    Invalid(String),
    #[error("cannot listen on the ceremony address {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("another process is running this ceremony in {0}")]
    AlreadyRunning(PathBuf),
    /// Joining again resumes the ceremony.
    #[error("the ceremony timed out at {0}")]
    Incomplete(Box<Progress>),
    #[error("internal ceremony error: {0}")]
    Internal(String),
}

impl Error {
    pub(crate) fn wrap_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { path: path.into(), source }
    }

    pub(crate) fn wrap_internal(cause: impl ToString) -> Self {
        Self::Internal(cause.to_string())
    }
}

impl From<VerifyError> for Error {
    fn from(error: VerifyError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<DurableFileError> for Error {
    fn from(error: DurableFileError) -> Self {
        match error {
            DurableFileError::Damaged { path, damage } => Self::InvalidFile {
                path,
                reason: damage.to_string(),
                source: damage.to_read_error(),
            },
            DurableFileError::Inaccessible { path, source } => Self::Io { path, source },
            DurableFileError::UnsupportedVersion { path, version } => {
                Self::UnsupportedVersion { path, version }
            }
        }
    }
}

impl From<DocumentError> for Error {
    fn from(error: DocumentError) -> Self {
        match error {
            DocumentError::Io { path, source } => Self::Io { path, source },
            DocumentError::Invalid { path, reason } => {
                Self::InvalidFile { path, reason, source: None }
            }
        }
    }
}
