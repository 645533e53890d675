//! Hides the duration of a commit that lies between two steps on the wire. That duration depends on
//! what is stored and on the size of the profile. See journal/bugs/fixed/client/timing-1.md.

use std::{ops::Range, time::Duration};

use tokio::time::{Instant, sleep_until};

use super::PendingReceipt;

/// The padded duration of a commit on a network with slots of 4 s or more.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_secs(1);
/// With shorter slots it is one part in this many of a slot.
const COMMIT_INTERVALS_PER_SLOT: u32 = 4;

/// Returns one interval after `commit_start`, or if that has passed, after 2, 4, 8 or more intervals.
/// It uses at most half of the time that was left until `deadline`, that of the next step.
pub(super) async fn pad_commit(pending: &PendingReceipt, commit_start: Instant, deadline: Instant) {
    let interval = get_commit_interval(pending.get_slot_range_ms());
    let interval_count = commit_start.elapsed().div_duration_f64(interval).ceil() as u32;
    let padded = interval * interval_count.checked_next_power_of_two().unwrap_or(0);
    sleep_until(commit_start + padded.min((deadline - commit_start) / 2)).await;
}

/// Returns the padded duration of a fast commit for the slot that spans `slot_ms`.
pub(super) fn get_commit_interval(slot_ms: Range<u64>) -> Duration {
    let slot_duration = Duration::from_millis(slot_ms.end - slot_ms.start);
    MAX_COMMIT_INTERVAL.min(slot_duration / COMMIT_INTERVALS_PER_SLOT)
}
