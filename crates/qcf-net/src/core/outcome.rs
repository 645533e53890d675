//! What is known of a record that was to be saved.

use qcf_protocol::Receipt;

use super::{MailboxHeads, MixError, OfferError, TimeoutError, UploadError};

#[derive(Clone, Debug)]
pub enum Outcome {
    /// A quorum has agreed on the record.
    Saved(Box<Receipt>),
    /// The record will never appear.
    Refused(Refusal),
    /// The record may or may not appear, and a later call may tell.
    Unknown(UnknownCause),
    /// The record may or may not have appeared, and the network will give no receipt. Only a search of its
    /// log can tell, while that is retained.
    Unresolvable,
}

/// The proof that a record will never appear.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Refusal {
    #[error("the record never left this device: {0}")]
    NeverSent(TimeoutError),
    #[error("the record never left this device: {0}")]
    NoOffer(OfferError),
    #[error("the record never left this device: {0}")]
    NotUploaded(MixError),
    #[error("the send was interrupted before the record left this device")]
    Interrupted,
    /// The checkpoint is past the record's expiry, and the log under it lacks the record.
    #[error("the record has expired, and the verified mailbox log lacks it")]
    Expired(Box<MailboxHeads>),
    /// Every batch that could hold the envelope is finished, and their verified manifests lack the record.
    #[error("the envelope missed its slot, whose verified manifest lacks the record")]
    NotInSlot,
    /// A quorum accepted the envelope, and the verified manifest of its finished batch lacks the record.
    #[error(
        "the operators have abandoned the envelope's batch, whose verified manifest lacks the record"
    )]
    BatchAbandoned,
}

/// Why there is no receipt yet.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum UnknownCause {
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
    #[error("the call ended before the receipt came")]
    NotAwaited,
    #[error("the disk fails to sync, so the upload is left to a later call")]
    SyncFailed,
    #[error(transparent)]
    Upload(#[from] UploadError),
    #[error("the mixes have not answered the record's slot yet")]
    SlotUnanswered,
    #[error("the servers have not finished mixing the record's batch")]
    BatchUnfinished,
    #[error("cannot collect the receipt: {0}")]
    Collection(MixError),
}
