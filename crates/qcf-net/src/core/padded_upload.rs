//! The one upload of a sync. Its times are fixed before it leaves, and no answer changes them.
//!
//! See journal/decisions/scheduled-upload.md.

use std::time::Duration;

use qcf_protocol::{
    Request, VerifyError,
    mixing::{
        Acceptance, MAX_RELEASE_DELAY_MS, MAX_UPLOAD_HOLD_MS, MixingRequest, MixingResponse,
        PaddedUpload, SentSubmission, SlotKey, UploadAnswer,
    },
    note::MAX_PART_COUNT,
};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{
    Core, Fault, FreshTerms, Operation, TimeoutError,
    envelope_upload::{MAX_LEAD_TIMEOUT_COUNT, MIN_SLOT_LEAD, to_mixing_response},
};
use crate::blocking::run_blocking;

/// What the way to the server may take beyond the call for the terms: a lost packet and a late timer.
const RELEASE_MARGIN: Duration = Duration::from_millis(750);
/// The longest planned wait at the server. The rest of its limit is for a link that becomes faster.
const MAX_RELEASE_WAIT: Duration = Duration::from_millis(MAX_RELEASE_DELAY_MS as u64 / 2);
/// Two blocks, and some leaders that fail or omit envelopes.
const MIN_HOLD: Duration = Duration::from_secs(2);
/// If blocks are slow, the hold is this many times the wait of the terms for one.
const HOLD_FACTOR: u32 = 4;
/// What the answer's way may take beyond half of the call for the terms.
const ANSWER_MARGIN: Duration = Duration::from_millis(500);

/// The times of an upload. They follow from the terms and the time budget, and never from a note.
#[derive(Clone, Copy, Debug)]
pub struct UploadSchedule {
    /// When it leaves the device.
    pub start: Instant,
    /// What a slow link adds to the ways of the terms and of the upload.
    excess: Duration,
    /// From then until the server forwards it. It expires if it has not arrived by that time.
    release_wait: Duration,
    /// From then until the server answers.
    hold: Duration,
    /// From then until the connection closes.
    answer_time: Duration,
    /// The end of the time budget.
    deadline: Instant,
}

/// No server has answered a padded upload.
#[derive(Clone, Copy, Debug)]
pub struct PaddedUploadError {
    /// Whether a byte of it may have left the device.
    pub was_sent: bool,
}

impl UploadSchedule {
    /// Returns a schedule that starts now if half of the margin for the way to the server has passed since
    /// `start`, as after a suspension.
    pub fn restart_if_late(self) -> Self {
        let is_late = self.start.elapsed() > self.release_wait / 2;
        Self { start: if is_late { Instant::now() } else { self.start }, ..self }
    }

    fn get_release_time(&self) -> Instant {
        self.start + self.excess + self.release_wait
    }

    fn get_close_time(&self) -> Instant {
        self.deadline.min(self.get_release_time() + self.hold + self.answer_time)
    }
}

impl Operation {
    /// Makes the first check of the dial policy now. That reads the profile, which would delay the dial by a
    /// time that depends on the profile's contents if a commit were running.
    pub async fn prepare_dial(&self) {
        self.get_context().wait_for_dial_verdict().await;
    }

    /// Connects, and names no server.
    pub async fn connect_for_terms(&self) -> Result<(), TimeoutError> {
        self.connect("a fresh checkpoint", self.start_stopwatch()).await
    }

    /// Returns what the measured link adds to the round trip of a fast one.
    pub fn get_excess_round_trip(&self) -> Duration {
        self.read_conditions().excess
    }

    /// Returns the schedule of an upload at `start`. It takes [`Self::get_excess_round_trip`], and waits that
    /// are shortened to fit `max_duration` and `deadline`.
    pub fn schedule_upload(
        &self,
        terms: &FreshTerms,
        start: Instant,
        max_duration: Duration,
        deadline: Instant,
    ) -> UploadSchedule {
        let (call_duration, excess) = (terms.call_duration, self.get_excess_round_trip());
        let block_time = call_duration.saturating_sub(excess);
        let max_hold = Duration::from_millis(MAX_UPLOAD_HOLD_MS.into());
        let waits = [
            (RELEASE_MARGIN + block_time + excess / 2).min(MAX_RELEASE_WAIT),
            (HOLD_FACTOR * block_time).clamp(MIN_HOLD, max_hold),
            ANSWER_MARGIN + call_duration / 2,
        ];
        let max_duration = max_duration.min(deadline - (start + excess));
        let scale = max_duration.div_duration_f64(waits.iter().sum()).min(1.0);
        let [release_wait, hold, answer_time] = waits.map(|it| it.mul_f64(scale));
        UploadSchedule { start, excess, release_wait, hold, answer_time, deadline }
    }

    /// Returns the slots that an upload with `schedule` can take, up to those of the longest note.
    ///
    /// The first depends only on the time of the release, and is that of a direct send on a fast link. A lead
    /// that followed the measured link would let a watcher steer the upload into a slot that nobody else uses.
    pub fn list_upload_slots(&self, terms: &FreshTerms, schedule: &UploadSchedule) -> Vec<SlotKey> {
        let timing = self.get_timing();
        let get_lead = |slot_length: Duration| {
            let lead = (slot_length / 2).min(MAX_LEAD_TIMEOUT_COUNT * timing.timeout);
            lead.max(MIN_SLOT_LEAD.0 * timing.round_trip)
        };
        let slot_keys = terms.list_slots_with_lead(schedule.get_release_time(), get_lead);
        let is_offered = |it: &SlotKey| terms.offer.slots.contains(&it.slot.number);
        slot_keys.take(MAX_PART_COUNT).take_while(is_offered).collect()
    }

    /// Uploads `sent`, or padding, to the server of `terms`, and asks no other. `slot_keys` are those of
    /// [`Self::list_upload_slots`]. It returns at the end of `schedule` whatever the server does, unless the
    /// link is still busy with the answer then. Nothing in the answer is verified.
    pub async fn upload_padded(
        &self,
        terms: &FreshTerms,
        schedule: &UploadSchedule,
        slot_keys: &[SlotKey],
        sent: Option<&SentSubmission>,
    ) -> Result<UploadAnswer, PaddedUploadError> {
        let (stopwatch, now) = (self.start_stopwatch(), Instant::now());
        let release_age = terms.checkpoint.get_age() + (schedule.get_release_time() - now);
        let first_slot = slot_keys.first().map_or(0, |it| it.slot.number);
        let request = Request::Mixing(Box::new(MixingRequest::Upload(PaddedUpload {
            release_ms: terms.offer.clock_ms.saturating_add(release_age.as_millis() as u64),
            hold_ms: schedule.hold.as_millis() as u16,
            epoch: self.get_network().get_config().epoch,
            slots: first_slot..first_slot + slot_keys.len() as u64,
            submission: sent.map(|sent| sent.get_submission().clone()),
        })));
        let call = async {
            match to_mixing_response(self.call(terms.server, &request).await?)? {
                MixingResponse::Uploaded(answer) => Ok(answer),
                _ => Err(Fault::UNEXPECTED_RESPONSE),
            }
        };
        let close_time = schedule.get_close_time();
        let call = self.run_with_timeout(stopwatch, || close_time - now, call);
        let result = timeout_at(schedule.deadline, call).await.ok().flatten();
        sleep_until(close_time).await;
        result.ok_or(PaddedUploadError { was_sent: true })?.map_err(|fault| {
            let was_sent = !matches!(&fault, Fault::Transport(error) if !error.was_sent);
            self.record_fault(terms.server, fault);
            PaddedUploadError { was_sent }
        })
    }
}

impl Core {
    /// Returns `sent` with the `acceptance` of an [`UploadAnswer`]. It makes no call, and runs on another
    /// thread, since this one may be the one that closes the connection.
    pub async fn verify_acceptance(
        &self,
        sent: SentSubmission,
        acceptance: Acceptance,
    ) -> Result<SentSubmission, VerifyError> {
        let network = self.get_network();
        run_blocking(move || {
            let checkpoint = acceptance.checkpoint.clone().verify(&network)?;
            sent.with_acceptance(&network, acceptance, checkpoint)
        })
        .await
    }
}
