//! The path through servers that mix: the terms, the work, an acceptance and the manifests.

use std::mem::discriminant;

use qcf_protocol::{codec::encode, envelope::MixRejection, mixing::SentSubmission};
use tokio::time::Instant;

use super::{Collected, Downloads, PreparedSend};
use crate::{
    Client, InputError, PrivacyWarning, RecordBuilder, SendOptions, SendProgress,
    core::{
        Core, MixError, OfferError, Operation, Outcome, Refusal, Resolution, SubmissionShape,
        Traffic, UploadError, draw_first_collection_ms,
    },
    send::{
        commit_padding::get_commit_interval,
        status::{EncodedEnvelope, PathState, PendingReceipt, ServerState},
        submission::SendContent,
    },
};

pub async fn prepare_envelope(
    client: &Client,
    operation: &Operation,
    options: &SendOptions,
    content: SendContent<'_>,
) -> Result<Result<PreparedSend, Refusal>, InputError> {
    options.report_progress(SendProgress::Connecting);
    let slot_limit = content.get_slot_limit(&operation.get_network());
    let (slot_count, has_backup) = (content.get_slot_count(), content.has_note_backup());
    let mut pool = std::mem::take(&mut *client.prepared_work.lock().await);
    let plan = operation.plan_submission(
        SubmissionShape { slot_count, record_count: slot_count + usize::from(has_backup) },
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
    // The time to create a record differs between requests and replies.
    let padding_start = Instant::now();
    let (network, slots) = (plan.get_checkpoint().get_network(), plan.list_slots());
    let builders = slots[..slot_count].iter().map(|it| RecordBuilder::for_mixing_slot(network, it));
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
    Ok(Ok(PreparedSend {
        checkpoint,
        sealed_draft,
        envelope: EncodedEnvelope(Vec::new()),
        pending: create_pending_receipt(&sent, has_backup, due_ms),
        privacy_warning: slots.iter().find_map(PrivacyWarning::from_mixing_slot),
        padding_start,
    }))
}

pub async fn upload_envelope(
    operation: &Operation,
    state: &ServerState,
    due_ms: u64,
    deadline: Instant,
) -> Result<PendingReceipt, UploadError> {
    let cause = MixError::Rejected(MixRejection::Invalid);
    let sent = load_submission(state).ok_or(UploadError { was_sent: true, cause })?;
    let accepted = operation.submit_envelopes(&sent, deadline).await?;
    Ok(create_pending_receipt(&accepted, state.has_backup, due_ms))
}

pub async fn collect_receipt<G>(
    core: &Core,
    state: &ServerState,
    due_ms: u64,
    time_ms: u64,
    (progress, shared): Downloads<'_>,
    guard: G,
) -> Collected {
    let Some(sent) = load_submission(state) else {
        return Collected::new(Outcome::Unresolvable, Traffic::default());
    };
    let Resolution { mut outcomes, accepted, traffic } =
        core.resolve_with_shared(&sent, time_ms, progress, shared, guard).await;
    let backup_outcome = outcomes.pop_if(|_| state.has_backup);
    let is_abandoned = |it: &Outcome| matches!(it, Outcome::Refused(Refusal::BatchAbandoned));
    Collected {
        is_incomplete: outcomes.iter().any(is_abandoned) && !outcomes.iter().all(is_abandoned),
        outcome: combine_outcomes(outcomes),
        accepted: accepted.map(|it| create_pending_receipt(&it, state.has_backup, due_ms)),
        is_backup_saved: matches!(backup_outcome, Some(Outcome::Saved(_))),
        traffic,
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
    PendingReceipt { due_ms, state: PathState::Servers(state) }
}

/// Returns `None` for bytes that this release did not write.
pub fn load_submission(state: &ServerState) -> Option<SentSubmission> {
    borsh::from_slice(&state.submission).ok()
}
