//! The steps of a send on the wire: prepare an envelope, upload it, and collect its receipt.
//!
//! They use no profile, and each may be dropped at any await. The callers own the transactions,
//! cancellation and retries.

use std::{mem::discriminant, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::{
    Network, ServerIndex,
    codec::encode,
    delay::MAX_EXTENDED_PERIOD_COUNT,
    mixing::{ManifestProgress, SentSubmission},
};
use tokio::time::Instant;

use super::{
    OutboxEntry, PrivacyWarning, RecordBuilder, SendOptions, SendProgress, SendStatus,
    commit_padding::get_commit_interval,
    content::SealedDraft,
    lost_notes::is_key_abandoned,
    status::{PendingReceipt, SendEvent, ServerState},
    submission::SendContent,
};
use crate::{
    Address, Client, InputError,
    core::{
        Core, FreshCheckpoint, OfferError, Operation, Outcome, Refusal, Resolution, SendFailure,
        SharedManifests, SubmissionPlan, Traffic, UploadError, draw_first_collection_ms,
    },
};

/// A send waits for a late receipt for one slot length, and this long at least: f + 1 hops, of which f may
/// follow a timeout.
const MIN_OVERDUE_WAIT_MS: u64 = 120_000;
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
    /// See [`SendEvent::PossiblyDropped`]. `outcome` is then [`Outcome::Unresolvable`].
    pub is_possibly_dropped: bool,
    pub traffic: Traffic,
}

/// An envelope of which nothing has left the device.
pub(super) struct PreparedSend {
    pub checkpoint: FreshCheckpoint,
    pub sealed_draft: SealedDraft,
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
    options.report_progress(SendProgress::Connecting);
    let slot_limit = content.get_slot_limit(&operation.get_network());
    let mut pool = std::mem::take(&mut *client.prepared_work.lock().await);
    let plan = operation.plan_submission(
        content.get_shape(),
        slot_limit.as_ref().map_or(u64::MAX, |limit| limit.0),
        &mut pool,
        |slot| get_commit_interval(slot.start_ms..slot.end_ms),
        |percent| options.report_progress(SendProgress::Working { percent }),
    );
    let plan = match (plan.await, slot_limit) {
        (Ok(plan), _) => plan,
        (Err(Refusal::NoOffer(OfferError::TooLate { .. })), Some((_, error))) => return Err(error),
        (Err(refusal), _) => return Ok(Err(refusal)),
    };
    seal_content(client, plan, content).map(Ok)
}

/// Creates the records of `content` for the slots of `plan`, and seals them in their envelopes.
pub(super) fn seal_content(
    client: &Client,
    plan: SubmissionPlan,
    content: SendContent<'_>,
) -> Result<PreparedSend, InputError> {
    let (slot_count, has_backup) = (content.get_slot_count(), content.has_note_backup());
    // The time to create a record differs between requests and replies.
    let padding_start = Instant::now();
    let (network, slots) = (plan.get_checkpoint().get_network(), plan.list_slots());
    let builders = slots[..slot_count]
        .iter()
        .map(|it| RecordBuilder::new(network, plan.get_revocations(), it));
    let builders = Vec::from_iter(builders);
    let sealed_draft = content.create_records(&builders)?;
    // Records are appended in the order of their slots, so a backup that a restore finds follows its note.
    let backup = content.create_note_backup(&sealed_draft, builders[slot_count - 1]);
    let records = sealed_draft.earlier_submissions.iter().chain([&sealed_draft.submission]);
    let (checkpoint, sent) =
        plan.seal(records.chain(&backup).map(|it| (it.log, it.record)).collect());
    let slot = sent.get_last_slot();
    let due_ms = draw_first_collection_ms(
        slot.start_ms..slot.end_ms,
        &mut client.core.create_schedule_rng(),
    );
    Ok(PreparedSend {
        checkpoint,
        sealed_draft,
        pending: create_pending_receipt(&sent, has_backup, due_ms),
        privacy_warning: slots.iter().find_map(PrivacyWarning::from_mixing_slot),
        padding_start,
    })
}

impl Collected {
    /// Returns what the profile does not have yet.
    pub(super) fn list_events(&self) -> Vec<SendEvent> {
        let acknowledgement = self.accepted.clone().map(|it| SendEvent::Acknowledged(Box::new(it)));
        let backup = self.is_backup_saved.then_some(SendEvent::BackupSaved);
        let result = match self.is_incomplete {
            true => Some(SendEvent::PartAbandoned),
            false if self.is_possibly_dropped => Some(SendEvent::PossiblyDropped),
            false => SendEvent::from_outcome(&self.outcome),
        };
        [acknowledgement, backup, result].into_iter().flatten().collect()
    }
}

impl PreparedSend {
    /// Returns the entry that is stored before the upload. `address` is that of the recipient.
    pub fn create_entry(&self, address: Option<Address>) -> OutboxEntry {
        OutboxEntry {
            submission: self.sealed_draft.submission.clone(),
            address,
            session_key: self.sealed_draft.session_key.clone(),
            status: self.to_status(),
            is_resubmitted: false,
        }
    }

    /// Returns the status with which the envelope is stored before its upload.
    pub fn to_status(&self) -> SendStatus {
        SendStatus::Uploading(Box::new(self.pending.clone()))
    }
}

impl PendingReceipt {
    /// Returns what to store once the network has accepted the envelope. A repeat is harmless.
    pub(super) async fn upload_envelope(
        &self,
        operation: &Operation,
        deadline: Instant,
    ) -> Result<Self, UploadError> {
        let cause = SendFailure::Undecodable;
        let sent = self.load_submission().ok_or(UploadError { was_sent: true, cause })?;
        let accepted = Box::pin(operation.submit_envelopes(&sent, deadline)).await?;
        Ok(self.with_submission(&accepted))
    }

    /// `sent` is this receipt's submission, with an acceptance that it lacked.
    pub(super) fn with_submission(&self, sent: &SentSubmission) -> Self {
        create_pending_receipt(sent, self.state.has_backup, self.due_ms)
    }

    /// Asks once, and drops `guard` with the connection. `time_ms` is an agreed time that has passed.
    /// The outcome is [`Outcome::Unknown`] only for reasons that apply to the whole slot.
    pub(crate) async fn collect_receipt<G>(
        &self,
        core: &Core,
        time_ms: u64,
        (progress, shared): Downloads<'_>,
        guard: G,
    ) -> Collected {
        let sent = self.load_submission();
        let Resolution { mut outcomes, accepted, has_deleted_manifest, traffic } = match &sent {
            Some(sent) => {
                Box::pin(core.resolve_with_shared(sent, time_ms, progress, shared, guard)).await
            }
            None => Resolution {
                outcomes: Vec::new(),
                accepted: None,
                has_deleted_manifest: false,
                traffic: Traffic::default(),
            },
        };
        let has_backup = self.has_backup();
        let backup_outcome = outcomes.pop_if(|_| has_backup);
        let is_abandoned = |it: &Outcome| matches!(it, Outcome::Refused(Refusal::BatchAbandoned));
        let is_refused = |it: &Outcome| matches!(it, Outcome::Refused(_));
        let is_partly_refused = outcomes.iter().any(is_refused) && !outcomes.iter().all(is_refused);
        // A block takes all records or none, so a saved one shows that the others were accepted.
        let is_incomplete = is_partly_refused
            && outcomes.iter().any(|it| is_abandoned(it) || matches!(it, Outcome::Saved(_)));
        let outcome = combine_outcomes(outcomes);
        let (network, key_number) =
            (core.get_network(), sent.and_then(|it| it.find_first_key_number()));
        // Only the manifest could tell whether the batch had finished before that. Without an acceptance,
        // the key can be any.
        let is_key_abandoned = is_key_abandoned(&network, key_number.unwrap_or(0));
        Collected {
            is_incomplete,
            is_possibly_dropped: matches!(outcome, Outcome::Unresolvable)
                && (is_partly_refused
                    || has_deleted_manifest && is_key_abandoned
                    || self.can_have_been_dropped(&network, time_ms)),
            outcome,
            accepted: accepted.map(|it| create_pending_receipt(&it, has_backup, self.due_ms)),
            is_backup_saved: matches!(backup_outcome, Some(Outcome::Saved(_))),
            traffic,
        }
    }

    /// Returns the indexes of the servers that signed the envelope's acceptance, in ascending order.
    /// There is none before it.
    pub fn list_signers(&self) -> Option<Vec<ServerIndex>> {
        self.load_submission()?.list_signers()
    }

    /// Returns whether its delivery takes only seconds, so that a person can wait for the receipt.
    pub fn has_short_slot(&self) -> bool {
        let slot_ms = self.get_slot_range_ms();
        slot_ms.end - slot_ms.start <= u64::from(MAX_SHORT_SLOT_S) * 1000
    }

    /// Returns whether the servers can have deleted the batch of its first record unfinished by `time_ms`,
    /// because [`MAX_EXTENDED_PERIOD_COUNT`] later periods were extended. No header says whether they have.
    pub(super) fn can_have_been_dropped(&self, network: &Network, time_ms: u64) -> bool {
        let schedule = network.get_schedule();
        let period = schedule.get_period(self.state.upload_deadline_ms);
        let expired_count = schedule.get_retained_periods(time_ms).start().saturating_sub(period);
        expired_count as usize > MAX_EXTENDED_PERIOD_COUNT
    }

    /// Returns whether the submission holds the backup of its request.
    pub(super) fn has_backup(&self) -> bool {
        self.state.has_backup
    }

    /// Returns how long a send waits for a receipt after it is due.
    pub(super) fn get_overdue_wait_ms(&self) -> u64 {
        let slot_ms = self.get_slot_range_ms();
        (slot_ms.end - slot_ms.start).max(MIN_OVERDUE_WAIT_MS)
    }

    /// Returns the agreed time after which no upload of the envelope can be accepted.
    pub(super) fn get_upload_deadline_ms(&self) -> u64 {
        self.state.upload_deadline_ms
    }

    /// Returns how long to wait after a request at agreed time `time_ms` has brought no outcome.
    pub(super) fn get_collection_interval(&self, time_ms: u64) -> Duration {
        crate::core::get_collection_interval(self.get_slot_range_ms(), time_ms)
    }

    /// Returns `None` for bytes that this release did not write.
    pub(super) fn load_submission(&self) -> Option<SentSubmission> {
        borsh::from_slice(&self.state.submission).ok()
    }
}

/// Returns the outcome of a note's last record if the others have one of the same kind. They differ
/// only after an abandoned batch, an ambiguous fingerprint or the deletion of a period.
fn combine_outcomes(mut outcomes: Vec<Outcome>) -> Outcome {
    let is_uniform = outcomes.windows(2).all(|it| discriminant(&it[0]) == discriminant(&it[1]));
    outcomes.pop().filter(|_| is_uniform).unwrap_or(Outcome::Unresolvable)
}

fn create_pending_receipt(sent: &SentSubmission, has_backup: bool, due_ms: u64) -> PendingReceipt {
    let state = ServerState {
        start_ms: sent.get_last_slot().start_ms,
        end_ms: sent.get_last_slot().end_ms,
        upload_deadline_ms: sent.get_first_slot().end_ms,
        has_backup,
        submission: encode(sent),
    };
    PendingReceipt { due_ms, state }
}
