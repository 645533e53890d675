//! What is known of a record that was to be saved.

use std::time::Duration;

use qcf_protocol::{Receipt, SlotError};

use super::{MailboxHeads, TimeoutError};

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
    NotUploaded(SendFailure),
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
    #[error("the servers have not finished mixing the record's batch")]
    BatchUnfinished,
    #[error("cannot collect the receipt: {0}")]
    Collection(SendFailure),
}

/// Why no slot takes an envelope. Nothing of the request has left the device.
#[derive(Clone, Debug, thiserror::Error)]
pub enum OfferError {
    #[error("{}", SlotError::NoMix)]
    NoMix,
    #[error("the servers have not finished generating their mixing key")]
    NoKey,
    #[error("the network is overloaded: its backlog of envelopes to mix is full")]
    BacklogFull,
    #[error(
        "the network offers no slot that leaves the {lead:.1?} which this link and device need"
    )]
    TooSlow { lead: Duration },
    #[error("the next slot ends at {end_ms} ms, after the record's limit of {max_end_ms} ms")]
    TooLate { end_ms: u64, max_end_ms: u64 },
}

/// No quorum of servers has accepted an envelope.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the network did not acknowledge the envelope: {cause}")]
pub struct UploadError {
    /// False only if no byte of the envelope left the device in this call.
    pub was_sent: bool,
    pub cause: SendFailure,
}

/// Why a call got no acceptance or manifest. None of these shows that the envelope will not be delivered.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SendFailure {
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
    #[error("the slot is closed")]
    SlotClosed,
    #[error("the stored envelope cannot be decoded")]
    Undecodable,
}

impl UploadError {
    /// Returns whether the slot closed before any byte left, so that the record may take a later one.
    pub fn has_missed_slot(&self) -> bool {
        !self.was_sent && matches!(self.cause, SendFailure::SlotClosed)
    }
}
