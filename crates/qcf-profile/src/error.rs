//! Why a profile cannot be used.

use std::{io, path::PathBuf};

use rusqlite::ErrorCode;

use crate::disk_error::find_failed_read;

const SQLITE_FINDING_PREFIX: &str = "SQLite: ";

/// A failure of the profile in `directory`.
#[derive(Debug, thiserror::Error)]
#[error("profile {}: {kind}", directory.display())]
pub struct ProfileError {
    pub directory: PathBuf,
    pub kind: ProfileErrorKind,
}

/// The cause of a [`ProfileError`].
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ProfileErrorKind {
    #[error("profile.db is damaged ({0}); restore it from a backup or use a new profile directory")]
    Damaged(String),
    #[error("format version {found} is not supported; this release reads 1 to {supported}")]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error(
        "a new profile needs a directory with mode 0700, and this one has mode {mode:04o} and other \
         files or users; name a new directory, which may be inside it"
    )]
    SharedDirectory { mode: u32 },
    #[error("it is encrypted, and no passphrase was given")]
    PassphraseRequired,
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    #[error("it is encrypted with an app's key, and that key is missing or wrong")]
    WrongKey,
    #[error("a passphrase must not be empty")]
    EmptyPassphrase,
    #[error("another process changed the passphrase; open the profile again")]
    PassphraseChanged,
    #[error("it has been wiped, moved or replaced since it was opened")]
    Removed,
    #[error("it belongs to another network than the one in the network file")]
    WrongNetwork,
    #[error(
        "it uses a proxy, and this client was opened without one or with another; open the profile again"
    )]
    ProxyRequired,
    #[error("another process holds its lock")]
    Locked,
    #[error("{0}")]
    Io(#[from] io::Error),
}

/// The cause of the only [`ProfileErrorKind::Io`] after which a transaction stands.
#[derive(Debug, thiserror::Error)]
#[error("the disk fails to sync; the last change has taken effect, and a power loss may undo it")]
pub(crate) struct NotDurable;

impl ProfileError {
    pub fn has_taken_effect(&self) -> bool {
        self.kind.has_cause::<NotDurable>()
    }

    pub fn is_io_error(&self) -> bool {
        matches!(self.kind, ProfileErrorKind::Io(_))
    }
}

impl ProfileErrorKind {
    /// A call that overlaps a wipe finds zeros, ends its wait for the lock, or misses a file.
    pub(crate) fn can_result_from_wipe(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Locked) || self.has_cause::<rusqlite::Error>()
    }

    fn has_cause<E: std::error::Error + 'static>(&self) -> bool {
        matches!(self, Self::Io(error) if error.get_ref().is_some_and(|cause| cause.is::<E>()))
    }

    pub(crate) fn from_sqlite_finding(finding: &str) -> Self {
        Self::Damaged(format!("{SQLITE_FINDING_PREFIX}{finding}"))
    }

    /// SQLite reports a read that fails with EIO as damage, so its findings need a second read.
    pub(crate) fn is_sqlite_finding(&self) -> bool {
        matches!(self, Self::Damaged(cause) if cause.starts_with(SQLITE_FINDING_PREFIX))
    }
}

impl From<rusqlite::Error> for ProfileErrorKind {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => Self::Locked,
            Some(
                ErrorCode::DiskFull
                | ErrorCode::SystemIoFailure
                | ErrorCode::CannotOpen
                | ErrorCode::ReadOnly
                | ErrorCode::PermissionDenied
                | ErrorCode::OutOfMemory,
            ) => Self::Io(io::Error::other(error)),
            Some(ErrorCode::DatabaseCorrupt) => {
                find_failed_read().unwrap_or_else(|| Self::from_sqlite_finding(&error.to_string()))
            }
            // The statements are constant, so any other failure means that the file has changed.
            _ => Self::from_sqlite_finding(&error.to_string()),
        }
    }
}
