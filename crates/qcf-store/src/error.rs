//! Storage failures. Absent data is never an error, and an error is never reported as absent data.

use std::{
    io,
    path::{Path, PathBuf},
};

/// The result of a storage operation.
pub type Result<T> = std::result::Result<T, Error>;

/// A storage failure. No variant names a record's content.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Synced data is missing, unreadable or fails its checksum. Peers can supply it again.
    #[error("{} is corrupt: {reason}", path.display())]
    Corrupt { path: PathBuf, reason: String },
    /// A write found no space. Nothing that was synced is affected.
    #[error("the disk is full: cannot write {}: {cause}; free some space and start the process again", path.display())]
    DiskFull { path: PathBuf, cause: io::Error },
    /// The operating system refused an operation for another reason.
    #[error("I/O error on {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// An intact file has a format that this release does not read.
    #[error("{} has format version {version}, which this release does not read", path.display())]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// Another process has the directory open.
    #[error("{} is in use by another process", path.display())]
    Locked { path: PathBuf },
    /// The caller appended past the end of a mailbox log.
    #[error("append at position {position} leaves a gap after the log's {length} records")]
    Gap { position: u64, length: u64 },
}

impl Error {
    /// Returns whether stored data is damaged, as opposed to inaccessible.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub(crate) fn corrupt(path: &Path, reason: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.into() }
    }
}

/// Attaches the file's path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Error::DiskFull { path: path.to_owned(), cause }
            }
            _ => Error::Io { path: path.to_owned(), cause },
        })
    }
}
