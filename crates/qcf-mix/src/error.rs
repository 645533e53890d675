//! The two ways in which a step of the entry or the exit fails.

use qcf_protocol::{SlotError, VerifyError, envelope::MixRejection};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The response to the request. Nothing has changed.
    #[error(transparent)]
    Rejected(#[from] MixRejection),
    /// It ends the process. Whatever was acknowledged is on disk.
    #[error(transparent)]
    Storage(#[from] qcf_store::Error),
}

impl From<VerifyError> for Error {
    fn from(_: VerifyError) -> Self {
        MixRejection::Invalid.into()
    }
}

impl From<SlotError> for Error {
    fn from(_: SlotError) -> Self {
        MixRejection::UnknownSlot.into()
    }
}

/// Returns `rejection` unless `condition` holds.
pub(crate) fn require(condition: bool, rejection: MixRejection) -> Result<()> {
    if condition { Ok(()) } else { Err(rejection.into()) }
}
