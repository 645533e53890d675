//! The one error type of the bindings.

use std::fmt::Display;

use qcf_client::{Error, ProfileError, ProfileErrorKind, register::RegisterError};

pub type Result<T> = std::result::Result<T, QcfError>;

/// Why a call failed. A refused or unknown send and a stale fetch are results, not errors.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum QcfError {
    /// An argument is invalid. No record was sent.
    #[error("{0}")]
    InvalidInput(String),
    /// The passphrase or key is missing or wrong, or the profile is not encrypted and one is given.
    #[error("{0}")]
    Passphrase(String),
    /// The profile cannot be read or written.
    #[error("{0}")]
    Storage(String),
    /// No server answered.
    #[error("{0}")]
    Unreachable(String),
    /// The registration needs more of the mailed codes. Those so far are stored.
    #[error("{0}")]
    CodesMissing(String),
    /// The registration failed for another reason. The same call resumes it.
    #[error("{0}")]
    Registration(String),
    /// The receipt does not verify.
    #[error("{0}")]
    InvalidReceipt(String),
    /// The app cancelled all pending calls. A send may have left the device; the outbox tells.
    #[error("the call was cancelled")]
    Cancelled,
    /// A listener threw an exception, or a thread could not be started.
    #[error("{0}")]
    Internal(String),
}

impl QcfError {
    pub(crate) fn from_argument(name: &str, cause: impl Display) -> Self {
        Self::InvalidInput(format!("invalid {name}: {cause}"))
    }
}

impl From<Error> for QcfError {
    fn from(error: Error) -> Self {
        let text = error.to_string();
        match error {
            Error::Profile(error) | Error::Register(RegisterError::Profile(error)) => error.into(),
            Error::Input(_)
            | Error::Register(
                RegisterError::UnlistedDomain(_) | RegisterError::UnconfirmedRevocation,
            ) => Self::InvalidInput(text),
            Error::Timeout(_) | Error::Register(RegisterError::Timeout(_)) => {
                Self::Unreachable(text)
            }
            Error::Register(RegisterError::CodesMissing(_)) => Self::CodesMissing(text),
            Error::Register(_) => Self::Registration(text),
            _ => Self::Internal(text),
        }
    }
}

impl From<ProfileError> for QcfError {
    fn from(error: ProfileError) -> Self {
        match error.kind {
            ProfileErrorKind::PassphraseRequired
            | ProfileErrorKind::WrongPassphrase
            | ProfileErrorKind::WrongKey => Self::Passphrase(error.to_string()),
            ProfileErrorKind::EmptyPassphrase => Self::InvalidInput(error.to_string()),
            _ => Self::Storage(error.to_string()),
        }
    }
}
