//! The steps of a send on the wire: prepare an envelope, upload it, and collect its receipt.
//!
//! A path uses no profile, and each of its steps may be dropped at any await. The callers own the
//! transactions, cancellation and retries, and see nothing of a path but this file. The network selects
//! the path of a new envelope, and the stored [`PathState`] that of every later step.

mod mix;
mod servers;

use std::time::Duration;

use parking_lot::Mutex;
use qcf_protocol::{Schedule, ServerIndex, mixing::ManifestProgress};
use tokio::time::Instant;

use super::{
    PrivacyWarning, SendOptions, SendStatus,
    content::SealedDraft,
    status::{EncodedEnvelope, PathState, PendingReceipt, SendEvent},
    submission::SendContent,
};
use crate::{
    Client, InputError,
    core::{
        Core, FreshCheckpoint, Operation, Outcome, Refusal, SharedManifests, Traffic, UploadError,
    },
};

/// A send waits for a late receipt for one slot length, and this long at least.
const MIN_MIX_WAIT_MS: u64 = 20_000;
/// The same if the servers mix: f + 1 hops, of which f may follow a timeout.
const MIN_SERVER_WAIT_MS: u64 = 120_000;
/// With longer slots, a person is not kept waiting for the receipt of what the servers have accepted.
pub const MAX_SHORT_SLOT_S: u32 = 30;

/// What has been downloaded of one record's manifests, which stays valid if the request is dropped, and
/// what the concurrent requests of the call download.
pub(crate) type Downloads<'a> = (&'a Mutex<ManifestProgress>, &'a SharedManifests);

/// The result of one request for a receipt.
pub(crate) struct Collected {
    pub outcome: Outcome,
    /// What to store if only this request has shown that the envelope is accepted.
    pub accepted: Option<PendingReceipt>,
    /// Whether the submission has a backup, which is saved.
    pub is_backup_saved: bool,
    /// See [`SendStatus::Incomplete`]. `outcome` is then [`Outcome::Unresolvable`].
    pub is_incomplete: bool,
    pub traffic: Traffic,
}

/// An envelope of which nothing has left the device.
pub(super) struct PreparedSend {
    pub checkpoint: FreshCheckpoint,
    pub sealed_draft: SealedDraft,
    pub envelope: EncodedEnvelope,
    pub pending: PendingReceipt,
    /// That of the envelope's slot.
    pub privacy_warning: Option<PrivacyWarning>,
    /// The time from which the upload's [padding](super::commit_padding) counts.
    pub padding_start: Instant,
}

/// Selects the slots, does the work, and seals `content`. It reports the steps up to
/// [`SendProgress::Working`](super::SendProgress) to `options`.
pub(super) async fn prepare_envelope(
    client: &Client,
    operation: &Operation,
    options: &SendOptions,
    content: SendContent<'_>,
) -> Result<Result<PreparedSend, Refusal>, InputError> {
    // The client may learn only during the call that the servers have started to mix.
    let mut network = client.core.subscribe_to_network();
    let switch =
        async { drop(network.wait_for(|it| it.get_config().parameters.has_server_mixing).await) };
    let prepare = mix::prepare_envelope(&client.core, operation, options, content);
    tokio::select! {
        biased;
        () = switch => {}
        result = Box::pin(prepare) => return result,
    }
    Box::pin(servers::prepare_envelope(client, operation, options, content)).await
}

impl Collected {
    fn new(outcome: Outcome, traffic: Traffic) -> Self {
        Self { outcome, accepted: None, is_backup_saved: false, is_incomplete: false, traffic }
    }

    /// Returns what the profile does not have yet.
    pub(super) fn list_events(&self) -> Vec<SendEvent> {
        let acknowledgement = self.accepted.clone().map(|it| SendEvent::Acknowledged(Box::new(it)));
        let backup = self.is_backup_saved.then_some(SendEvent::BackupSaved);
        let result = match self.is_incomplete {
            true => Some(SendEvent::PartAbandoned),
            false => SendEvent::from_outcome(&self.outcome),
        };
        [acknowledgement, backup, result].into_iter().flatten().collect()
    }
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
            PathState::Servers(state) => {
                Box::pin(servers::upload_envelope(operation, state, self.due_ms, deadline)).await
            }
        }
    }

    /// Asks once, and drops `guard` with the connection. `time_ms` is an agreed time that has passed.
    /// The outcome is [`Outcome::Unknown`] only for reasons that apply to the whole slot.
    pub(crate) async fn collect_receipt<G>(
        &self,
        core: &Core,
        time_ms: u64,
        downloads: Downloads<'_>,
        guard: G,
    ) -> Collected {
        match &self.state {
            PathState::Mix(slot, secrets) => {
                let pending = mix::load_pending_receipt(slot, self.due_ms, secrets);
                let (outcome, traffic) =
                    core.collect_receipt_with_guard(&pending, time_ms, guard).await;
                Collected::new(outcome, traffic)
            }
            PathState::Servers(state) => {
                let due_ms = self.due_ms;
                Box::pin(servers::collect_receipt(core, state, due_ms, time_ms, downloads, guard))
                    .await
            }
        }
    }

    /// Returns the indexes of the servers that signed the envelope's acceptance, in ascending order.
    /// There is none before it, and none from a separate mix.
    pub fn list_signers(&self) -> Option<Vec<ServerIndex>> {
        match &self.state {
            PathState::Mix(..) => None,
            PathState::Servers(state) => servers::load_submission(state)?.list_signers(),
        }
    }

    /// Returns whether its slot's manifests will prove the record saved or refused.
    pub(crate) fn has_manifest(&self) -> bool {
        matches!(self.state, PathState::Servers(_))
    }

    /// Returns whether its delivery takes only seconds, so that a person can wait for the receipt.
    pub fn has_short_slot(&self) -> bool {
        let slot_ms = self.get_slot_range_ms();
        slot_ms.end - slot_ms.start <= u64::from(MAX_SHORT_SLOT_S) * 1000
    }

    /// Returns whether the submission holds the backup of its request.
    pub(super) fn has_backup(&self) -> bool {
        matches!(&self.state, PathState::Servers(state) if state.has_backup)
    }

    /// Returns how long a send waits for a receipt after it is due.
    pub(super) fn get_overdue_wait_ms(&self) -> u64 {
        let slot_ms = self.get_slot_range_ms();
        (slot_ms.end - slot_ms.start).max(match &self.state {
            PathState::Mix(..) => MIN_MIX_WAIT_MS,
            PathState::Servers(_) => MIN_SERVER_WAIT_MS,
        })
    }

    /// Returns the agreed time after which no upload of the envelope can be accepted.
    pub(super) fn get_upload_deadline_ms(&self) -> u64 {
        match &self.state {
            PathState::Mix(slot, _) => mix::load_slot(slot).get_upload_deadline_ms(),
            PathState::Servers(state) => state.upload_deadline_ms,
        }
    }

    /// Returns how long to wait after a request at agreed time `time_ms` has brought no outcome.
    pub(super) fn get_collection_interval(&self, time_ms: u64) -> Duration {
        crate::core::get_collection_interval(self.get_slot_range_ms(), time_ms)
    }

    /// Returns whether an honest entry mix has the receipt by agreed time `time_ms`, or never will. No f
    /// servers can withhold a manifest, so its requests need no limit.
    pub(super) fn is_overdue(&self, schedule: &Schedule, time_ms: u64) -> bool {
        match &self.state {
            PathState::Mix(slot, secrets) => {
                mix::load_pending_receipt(slot, self.due_ms, secrets).is_overdue(schedule, time_ms)
            }
            PathState::Servers(_) => false,
        }
    }
}
