//! The upload of a sync. Its sender fixes when the server forwards it and when the server answers.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Acceptance, EnvelopeSubmission};

/// A server waits this long at most for [`PaddedUpload::release_ms`].
pub const MAX_RELEASE_DELAY_MS: u16 = 12_000;
/// The largest [`PaddedUpload::hold_ms`].
pub const MAX_UPLOAD_HOLD_MS: u16 = 8000;

/// What a server's terms say about an upload to that server. Nothing proves it: a false offer only delays a
/// note, which that server can do anyway.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadOffer {
    /// The server's monotonic clock when it sent the terms.
    pub clock_ms: u64,
    /// The slots in which blocks take the largest submission.
    pub slots: Range<u64>,
    /// Whether `slots` is empty because too many envelopes wait to be mixed.
    pub is_backlog_full: bool,
}

/// Only `submission` depends on whether the sync has a note.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaddedUpload {
    /// When the server forwards `submission`, by the clock of its [`UploadOffer`]. It drops an upload that
    /// arrives later, so a delay on the way cannot change when a block takes the envelopes.
    pub release_ms: u64,
    /// The time from `release_ms` to the answer.
    pub hold_ms: u16,
    /// The latest epoch whose checkpoints the sender can verify.
    pub epoch: u64,
    /// The slots that the longest note would take.
    pub slots: Range<u64>,
    /// `None` for padding.
    pub submission: Option<EnvelopeSubmission>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadAnswer {
    /// Whether a block has taken every valid submission that the upload could have held. An honest server
    /// decides that without looking at [`PaddedUpload::submission`].
    pub is_settled: bool,
    pub acceptance: Option<Acceptance>,
}
