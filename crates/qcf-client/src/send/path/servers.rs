//! The path through servers that mix: the terms, the work, an acceptance and a manifest.

use qcf_protocol::{codec::encode, envelope::MixRejection, mixing::SentEnvelope};
use tokio::time::Instant;

use super::{Collected, PreparedSend};
use crate::{
    InputError, PrivacyWarning, RecordBuilder, SendOptions, SendProgress,
    core::{
        Core, MixError, OfferError, Operation, Outcome, Refusal, Resolution, Traffic, UploadError,
        draw_first_collection_ms,
    },
    send::{
        commit_padding::get_commit_interval,
        content::SealedDraft,
        status::{EncodedEnvelope, PathState, PendingReceipt, ServerState},
    },
};

pub async fn prepare_envelope(
    core: &Core,
    operation: &Operation,
    options: &SendOptions,
    slot_limit: Option<(u64, InputError)>,
    create_record: impl Fn(RecordBuilder) -> Result<SealedDraft, InputError>,
) -> Result<Result<PreparedSend, Refusal>, InputError> {
    options.report_progress(SendProgress::Connecting);
    let plan = operation.plan_envelope(
        slot_limit.as_ref().map_or(u64::MAX, |limit| limit.0),
        |slot| get_commit_interval(slot.start_ms..slot.end_ms),
        |percent| options.report_progress(SendProgress::Working { percent }),
    );
    let plan = match (plan.await, slot_limit) {
        (Ok(plan), _) => plan,
        (Err(Refusal::NoOffer(OfferError::TooLate { .. })), Some((_, error))) => return Err(error),
        (Err(refusal), _) => return Ok(Err(refusal)),
    };
    let (network, slot) = (plan.get_checkpoint().get_network(), *plan.get_slot());
    let sealed_draft = create_record(RecordBuilder::for_mixing_slot(network, &slot))?;
    let submission = &sealed_draft.submission;
    let (checkpoint, envelope) = plan.seal(submission.log, submission.record).await;
    let due_ms =
        draw_first_collection_ms(slot.start_ms..slot.end_ms, &mut core.create_schedule_rng());
    Ok(Ok(PreparedSend {
        checkpoint,
        sealed_draft,
        envelope: EncodedEnvelope(Vec::new()),
        pending: create_pending_receipt(&envelope, due_ms),
        privacy_warning: PrivacyWarning::from_mixing_slot(&slot),
    }))
}

pub async fn upload_envelope(
    operation: &Operation,
    state: &ServerState,
    due_ms: u64,
    deadline: Instant,
) -> Result<PendingReceipt, UploadError> {
    let cause = MixError::Rejected(MixRejection::Invalid);
    let envelope = load_envelope(state).ok_or(UploadError { was_sent: true, cause })?;
    Ok(create_pending_receipt(&operation.submit_envelope(&envelope, deadline).await?, due_ms))
}

pub async fn collect_receipt<G>(
    core: &Core,
    state: &ServerState,
    due_ms: u64,
    time_ms: u64,
    guard: G,
) -> Collected {
    let Some(envelope) = load_envelope(state) else {
        return Collected {
            outcome: Outcome::Unresolvable,
            accepted: None,
            traffic: Traffic::default(),
        };
    };
    let Resolution { outcome, accepted, traffic } =
        core.resolve_envelope(&envelope, time_ms, guard).await;
    Collected { outcome, accepted: accepted.map(|it| create_pending_receipt(&it, due_ms)), traffic }
}

fn create_pending_receipt(envelope: &SentEnvelope, due_ms: u64) -> PendingReceipt {
    let slot = envelope.get_slot();
    let state =
        ServerState { start_ms: slot.start_ms, end_ms: slot.end_ms, envelope: encode(envelope) };
    PendingReceipt { due_ms, state: PathState::Servers(state) }
}

/// Returns `None` for bytes that this release did not write.
pub fn load_envelope(state: &ServerState) -> Option<SentEnvelope> {
    borsh::from_slice(&state.envelope).ok()
}
