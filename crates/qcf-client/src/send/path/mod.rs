//! The steps of a send on the wire: prepare an envelope, upload it, and collect its receipt.
//!
//! A path uses no profile, and each of its steps may be dropped at any await. The callers own the
//! transactions, cancellation and retries, and see nothing of a path but this file. The network selects
//! the path of a new envelope, and the stored [`PathState`] that of every later step.

mod mix;

use std::time::Duration;

use qcf_protocol::Schedule;
use tokio::time::Instant;

use super::{
    PrivacyWarning, RecordBuilder, SendOptions, SendStatus,
    content::SealedDraft,
    status::{EncodedEnvelope, PathState, PendingReceipt},
};
use crate::{
    InputError,
    core::{Core, FreshCheckpoint, Operation, Outcome, Refusal, Traffic, UploadError},
};

/// An envelope of which nothing has left the device.
pub(super) struct PreparedSend {
    pub checkpoint: FreshCheckpoint,
    pub sealed_draft: SealedDraft,
    pub envelope: EncodedEnvelope,
    pub pending: PendingReceipt,
    /// That of the envelope's slot.
    pub privacy_warning: Option<PrivacyWarning>,
}

/// Selects a slot, does the work, and seals the result of `create_record`. It reports the steps up to
/// [`SendProgress::Working`](super::SendProgress) to `options`. For `slot_limit`, see
/// [`CheckedDraft::get_slot_limit`](super::content::CheckedDraft::get_slot_limit).
pub(super) async fn prepare_envelope(
    core: &Core,
    operation: &Operation,
    options: &SendOptions,
    slot_limit: Option<(u64, InputError)>,
    create_record: impl Fn(RecordBuilder) -> Result<SealedDraft, InputError>,
) -> Result<Result<PreparedSend, Refusal>, InputError> {
    mix::prepare_envelope(core, operation, options, slot_limit, create_record).await
}

impl PreparedSend {
    /// Returns the status with which the envelope is stored before its upload.
    pub fn to_status(&self) -> SendStatus {
        SendStatus::Uploading(Box::new(self.pending.clone()), self.envelope.clone())
    }
}

impl PendingReceipt {
    /// Returns what to store once the network has accepted `envelope`. A repeat is harmless.
    pub(super) async fn upload_envelope(
        &self,
        operation: &Operation,
        envelope: &EncodedEnvelope,
        deadline: Instant,
    ) -> Result<Self, UploadError> {
        match &self.state {
            PathState::Mix(..) => {
                mix::upload_envelope(operation, envelope, deadline).await.map(|()| self.clone())
            }
        }
    }

    /// Asks once, and drops `guard` with the connection. `time_ms` is an agreed time that has passed.
    /// The outcome is [`Outcome::Unknown`] only for reasons that apply to the whole slot.
    pub(crate) async fn collect_receipt<G>(
        &self,
        core: &Core,
        time_ms: u64,
        guard: G,
    ) -> (Outcome, Traffic) {
        match &self.state {
            PathState::Mix(slot, secrets) => {
                let pending = mix::load_pending_receipt(slot, self.due_ms, secrets);
                core.collect_receipt_with_guard(&pending, time_ms, guard).await
            }
        }
    }

    /// Returns the agreed time after which no upload of the envelope can be accepted.
    pub(super) fn get_upload_deadline_ms(&self) -> u64 {
        match &self.state {
            PathState::Mix(slot, _) => mix::load_slot(slot).get_upload_deadline_ms(),
        }
    }

    /// Returns how long to wait after a request at agreed time `time_ms` has brought no outcome.
    pub(super) fn get_collection_interval(&self, time_ms: u64) -> Duration {
        match &self.state {
            PathState::Mix(slot, _) => {
                crate::core::get_collection_interval(&mix::load_slot(slot), time_ms)
            }
        }
    }

    /// Returns whether an honest network has the receipt by agreed time `time_ms`, or never will.
    pub(super) fn is_overdue(&self, schedule: &Schedule, time_ms: u64) -> bool {
        match &self.state {
            PathState::Mix(slot, secrets) => {
                mix::load_pending_receipt(slot, self.due_ms, secrets).is_overdue(schedule, time_ms)
            }
        }
    }
}
