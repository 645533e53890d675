//! The path through two separate mixes: an offer, the work, a reservation and an upload to the entry.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Slot, codec::encode, constants::ENVELOPE_SIZE, envelope::Ticket};
use tokio::time::Instant;

use super::PreparedSend;
use crate::{
    InputError, PrivacyWarning, RecordBuilder, SendOptions, SendProgress,
    core::{
        self, Core, OfferError, Operation, Refusal, SlotSearch, UploadError, WorkSpeed, WorkState,
        pad_preparation_time, resume_work,
    },
    send::{
        status::{EncodedEnvelope, MIX_ENVELOPE_SIZE, MixSecrets, MixSlot, StoredMixReceipt},
        submission::SendContent,
    },
};

const _: () = assert!(MIX_ENVELOPE_SIZE == size_of::<u64>() + ENVELOPE_SIZE);

pub async fn prepare_envelope(
    core: &Core,
    operation: &Operation,
    options: &SendOptions,
    content: SendContent<'_>,
) -> Result<Result<PreparedSend, Refusal>, InputError> {
    let slot_limit = content.get_slot_limit(&operation.get_network());
    let max_end_ms = slot_limit.as_ref().map_or(u64::MAX, |limit| limit.0);
    let mut search = SlotSearch::new(operation).with_max_end_ms(max_end_ms);
    let difficulty = operation.get_network().get_config().parameters.record_difficulty;
    let speed = WorkSpeed::measure(difficulty).await;
    loop {
        options.report_progress(SendProgress::Connecting);
        let found = search.find_offer(|it| speed.estimate_p99_duration(it)).await;
        let (checkpoint, offer) = match (found, &slot_limit) {
            (Ok(found), _) => found,
            (Err(Refusal::NoOffer(OfferError::TooLate { .. })), Some((_, error))) => {
                return Err(error.clone());
            }
            (Err(refusal), _) => return Ok(Err(refusal)),
        };
        let (slot, offer_time) = (*offer.get_slot(), Instant::now());
        if content.get_slot_count() > 1 {
            return Err(InputError::SeveralRecordsUnsupported);
        }
        let builder = RecordBuilder::new(checkpoint.get_network(), &slot);
        let sealed_draft = content.create_records(&[builder])?;
        let (ticket, difficulty) = (Ticket::generate(&mut rand::rng()), slot.record_difficulty);
        let work = resume_work(
            offer.compute_challenge(&ticket),
            difficulty,
            WorkState::default(),
            |state| {
                let percent = state.estimate_percent(difficulty);
                options.report_progress(SendProgress::Working { percent });
            },
        );
        let work = work.await.expect("a valid difficulty has a solution");
        let (log, record) = (sealed_draft.submission.log, &sealed_draft.submission.record);
        let (envelope, answer_key) = offer.seal(&ticket, work, log, record, &mut rand::rng());
        let pending =
            core::PendingReceipt::new(slot, ticket, answer_key, &mut core.create_schedule_rng());
        let deadline = checkpoint.to_instant(slot.get_reservation_deadline_ms());
        pad_preparation_time(offer_time, deadline).await;
        match search.reserve_slot(&slot, &ticket, work).await {
            Ok(true) => {
                return Ok(Ok(PreparedSend {
                    checkpoint,
                    sealed_draft,
                    envelope: EncodedEnvelope(encode(&envelope)),
                    pending: transcode::<StoredMixReceipt>(&pending).into(),
                    privacy_warning: PrivacyWarning::from_slot(&slot),
                    padding_start: Instant::now(),
                }));
            }
            Ok(false) => {}
            Err(refusal) => return Ok(Err(refusal)),
        }
    }
}

pub async fn upload_envelope(
    operation: &Operation,
    envelope: &EncodedEnvelope,
    deadline: Instant,
) -> Result<(), UploadError> {
    let envelope = borsh::from_slice(&envelope.0).expect("it has MIX_ENVELOPE_SIZE bytes");
    operation.upload_envelope(&envelope, deadline).await
}

pub fn load_slot(slot: &MixSlot) -> Slot {
    transcode(slot)
}

pub fn load_pending_receipt(
    slot: &MixSlot,
    due_ms: u64,
    secrets: &MixSecrets,
) -> core::PendingReceipt {
    transcode(&(slot, due_ms, secrets))
}

/// Converts between a type of this path and the profile's copy of it, whose fields are private.
fn transcode<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    borsh::from_slice(&encode(value)).expect("both types have the same encoding")
}
