//! Divides a sync's time budget among the work window, the commit and the upload.

use std::time::Duration;

use qcf_protocol::mixing::{MixingSlot, SlotKey, compute_work_expiry_ms};
use tokio::time::Instant;

use super::{QueueDelay, sync_store::LastBeacon};
use crate::{
    core::{FreshTerms, Operation, UploadSchedule},
    read::has_slow_link,
};

/// The time that every sync leaves for sealing a note, and for its own commit and that of its read.
const MIN_COMMIT_TIME: Duration = Duration::from_secs(2);
/// On a slow disk it is this many times the last measured one: for the read's commit and the note's, which is larger.
const COMMIT_TIME_FACTOR: u32 = 4;
const MAX_COMMIT_TIME: Duration = Duration::from_secs(20);
/// An upload gets half of the time after the commit. The work window leaves it that within these bounds, and a
/// slow link's round trip.
const RESERVED_UPLOAD_TIME: [Duration; 2] =
    [Duration::from_millis(2400), Duration::from_millis(3200)];
/// An upload that the time budget leaves less than this, beside that round trip, is padding.
const MIN_NOTE_TIME: Duration = Duration::from_secs(2);
/// The work window for each unit of difficulty: 13 s by default, or three times what a server core needs.
const WORK_TIME_PER_EVALUATION: Duration = Duration::from_micros(400);
/// Every sync has a work window if one of this length suffices, as on a local cluster.
const MIN_WORK_WINDOW: Duration = Duration::from_millis(500);

/// What decides the pauses before an upload. None of it depends on the queue.
#[derive(Default)]
pub(super) struct PauseInputs {
    pub last_beacon: Option<LastBeacon>,
    pub commit_duration: Duration,
    /// Whether this sync downloads the manifests of an earlier upload, and so seals no note.
    pub is_resolving: bool,
}

pub(super) struct UploadPlan {
    pub slot_keys: Vec<SlotKey>,
    pub work_end: Instant,
    pub schedule: UploadSchedule,
    /// Why there is no slot. The upload is then padding that leaves without a pause.
    pub delay: Option<QueueDelay>,
}

impl PauseInputs {
    /// `terms` arrived at `terms_time`. The pauses begin at `start`, and the budget ends at `deadline`.
    pub fn plan_upload(
        self,
        operation: &Operation,
        terms: &FreshTerms,
        terms_time: Instant,
        start: Instant,
        deadline: Instant,
    ) -> UploadPlan {
        let Self { last_beacon, commit_duration, is_resolving } = self;
        let excess = operation.get_excess_round_trip();
        let total_time = deadline - (start + MIN_COMMIT_TIME + excess);
        let has_time = total_time >= MIN_NOTE_TIME;
        let reserved_time =
            (total_time / 2).clamp(RESERVED_UPLOAD_TIME[0], RESERVED_UPLOAD_TIME[1]);
        let spare_time = total_time.saturating_sub(reserved_time);
        let commit_time = (COMMIT_TIME_FACTOR * commit_duration).min(MAX_COMMIT_TIME);
        let extra_commit_time = commit_time.saturating_sub(MIN_COMMIT_TIME).min(spare_time);
        let spare_time = spare_time - extra_commit_time;
        let commit_time = MIN_COMMIT_TIME + extra_commit_time;
        let create_schedule = |upload_time: Instant| {
            // A work window, or a slow link's downloads, would use up the step's whole timeout. A slow
            // disk's pause does not count either.
            let has_long_pause =
                upload_time > start + MIN_WORK_WINDOW + commit_time || has_slow_link(operation);
            let step_start =
                if has_long_pause { upload_time } else { terms_time + extra_commit_time };
            let step_end = step_start + operation.get_timeout();
            // The other half of the budget is for manifests and work.
            let wait_start = upload_time + excess;
            let duration = ((deadline - wait_start) / 2).min(step_end - wait_start);
            operation.schedule_upload(terms, upload_time, duration.max(reserved_time), deadline)
        };
        let list_slots =
            |work_end| operation.list_upload_slots(terms, &create_schedule(work_end + commit_time));
        let window = list_slots(start).first().map(|it| select_work_window(&it.slot, last_beacon));
        let work_end = start + window.filter(|_| !is_resolving).unwrap_or_default().min(spare_time);
        let mut slot_keys = list_slots(work_end);
        slot_keys.retain(|_| has_time);
        let delay = if has_time { QueueDelay::NoSlot } else { QueueDelay::TimeBudget };
        let delay = slot_keys.is_empty().then_some(delay);
        let schedule =
            create_schedule(if slot_keys.is_empty() { start } else { work_end + commit_time });
        UploadPlan { slot_keys, work_end, schedule, delay }
    }
}

/// Returns the time that the downloads leave for the commit and the upload.
pub(super) fn get_reserved_time(operation: &Operation) -> Duration {
    MIN_COMMIT_TIME + operation.get_excess_round_trip() + RESERVED_UPLOAD_TIME[1]
}

/// Returns how long a sync waits for work before its upload, with a queued note or without. A device that
/// syncs too rarely for its work to last until the next sync could otherwise never send.
fn select_work_window(slot: &MixingSlot, last_beacon: Option<LastBeacon>) -> Duration {
    let window = WORK_TIME_PER_EVALUATION * slot.record_difficulty;
    match last_beacon {
        _ if window <= MIN_WORK_WINDOW => MIN_WORK_WINDOW,
        Some(LastBeacon(number)) if compute_work_expiry_ms(number) < slot.end_ms => window,
        _ => Duration::ZERO,
    }
}
