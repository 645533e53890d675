//! What the admin endpoint shows. Every value is a total over all mailboxes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use qcf_protocol::Slot;
use serde::Serialize;

use super::Service;

#[derive(Default, Serialize)]
pub(super) struct Counters {
    pub envelopes_total: Counter,
    pub refused_envelopes_total: Counter,
    pub refused_offers_total: Counter,
    pub refused_reservations_total: Counter,
    pub answered_batches_total: Counter,
    pub lost_batches_total: Counter,
    /// Answered batches in which a cover record of this entry got no receipt.
    pub incomplete_batches_total: Counter,
    /// From the end of the latest answered slot to its answers.
    pub last_answer_delay_ms: Counter,
    pub releases_total: Counter,
    pub saved_records_total: Counter,
    pub expired_records_total: Counter,
}

#[derive(Default, Serialize)]
pub(super) struct Counter(AtomicU64);

#[derive(Serialize)]
struct Status<'a> {
    version: &'static str,
    state: &'static str,
    /// Whether the parameters list this mix. A draining one is not listed.
    is_listed: bool,
    /// Whether stopping this mix for good loses nothing.
    is_drained: bool,
    epoch: u64,
    checkpoint_age_ms: Option<u64>,
    /// The time since the end of the oldest slot that waits here, as a batch or as a release.
    backlog_age_ms: u64,
    /// The exits with which this entry offers no slot, because their links pass only small calls.
    blocked_exits: usize,
    pending_envelopes: usize,
    pending_records: usize,
    answered_slots: usize,
    available_bytes: Option<u64>,
    #[serde(flatten)]
    counters: &'a Counters,
}

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }
}

impl Service {
    /// Logs how long after its end `slot` has reached `stage`.
    pub(super) fn log_stage(&self, slot: &Slot, stage: &str) {
        let delay_ms = self.clock.get_time().map(|time| time.now_ms.saturating_sub(slot.end_ms));
        tracing::debug!(
            slot = slot.get_base_number(),
            stage,
            delay_ms,
            "a slot has reached a stage"
        );
    }

    /// Returns whether no slot that has yet to end has this mix on its route, and it holds no slot.
    fn is_drained(&self, time: &crate::AgreedTime) -> bool {
        let (network, own_key) = (&time.network, self.identity_key.get_public_key());
        let config = network.get_config();
        time.require_recent_checkpoint().is_ok()
            && config.parameters.mixes.iter().all(|mix| mix.identity_key != own_key)
            && !network.has_remaining_slot(&own_key, time.checkpoint_ms)
            && self.exit.is_empty()
            && self.entry.list_unanswered_slots().is_empty()
            && self.entry.count_answered_slots() == 0
    }

    pub(super) fn get_status(&self) -> serde_json::Value {
        let (time, network) = (self.clock.get_time(), self.core.get_network());
        let (config, own_key) = (network.get_config(), self.identity_key.get_public_key());
        let state = match &time {
            _ if self.stall_detector.is_stalled() => "stalled",
            Some(time) if time.require_recent_checkpoint().is_ok() => {
                if self.submitter.get_reach().is_blocked() {
                    "blocked"
                } else if self.require_space_for_new_slot(time).is_ok() {
                    "active"
                } else {
                    "full"
                }
            }
            _ => "stale",
        };
        let releases = self.exit.list_releases().into_iter().map(|release| *release.get_slot());
        let oldest_end_ms =
            releases.chain(self.entry.list_unanswered_slots()).map(|slot| slot.end_ms).min();
        let get_age_ms =
            |(time, end_ms): (&crate::AgreedTime, u64)| time.now_ms.saturating_sub(end_ms);
        let status = Status {
            version: qcf_protocol::version::RELEASE,
            state,
            is_listed: config.parameters.mixes.iter().any(|mix| mix.identity_key == own_key),
            is_drained: time.as_ref().is_some_and(|time| self.is_drained(time)),
            epoch: config.epoch,
            checkpoint_age_ms: time.as_ref().map(|time| time.get_checkpoint_age_ms()),
            backlog_age_ms: time.as_ref().zip(oldest_end_ms).map_or(0, get_age_ms),
            blocked_exits: self.list_blocked_links().len(),
            pending_envelopes: self.entry.count_envelopes(),
            pending_records: self.exit.sum_room(),
            answered_slots: self.entry.count_answered_slots() + self.exit.count_answered_slots(),
            available_bytes: self.entry.get_available_size().ok(),
            counters: &self.counters,
        };
        serde_json::to_value(status).expect("every field has a JSON form")
    }
}
