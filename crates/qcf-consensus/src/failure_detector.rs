//! Tells which servers are down, soon enough that leaders that crash together cost one timeout.
//!
//! The engine waits longer than any timeout before it takes a leader for dead, because a live
//! server is silent while it waits for a proposal. A heartbeat breaks that silence.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use qcf_protocol::{ServerIndex, roster::get_quorum};

pub(crate) struct FailureDetector {
    silence_timeout: Duration,
    heartbeat_interval: Duration,
    /// By roster index.
    last_received_times: Vec<SystemTime>,
    /// When this server last sent something to everyone.
    broadcast_time: SystemTime,
}

impl FailureDetector {
    /// Every server counts as heard at `now`.
    pub(crate) fn new(
        server_count: usize,
        silence_timeout: Duration,
        heartbeat_interval: Duration,
        now: SystemTime,
    ) -> Self {
        Self {
            silence_timeout,
            heartbeat_interval,
            last_received_times: vec![now; server_count],
            broadcast_time: now,
        }
    }

    pub(crate) fn record_message(&mut self, sender: ServerIndex, now: SystemTime) {
        self.last_received_times[usize::from(sender)] = now;
    }

    /// `peer` counts as silent until its next message.
    pub(crate) fn record_disconnection(&mut self, peer: ServerIndex) {
        self.record_message(peer, UNIX_EPOCH);
    }

    pub(crate) fn record_broadcast(&mut self, now: SystemTime) {
        self.broadcast_time = now;
    }

    pub(crate) fn get_heartbeat_time(&self) -> SystemTime {
        self.broadcast_time + self.heartbeat_interval
    }

    /// Returns whether `peer` is silent while a quorum, counting this server, is not. Without that
    /// quorum, the fault may be here.
    pub(crate) fn is_down(&self, peer: ServerIndex, now: SystemTime) -> bool {
        let oldest_time = now.checked_sub(self.silence_timeout).unwrap_or(UNIX_EPOCH);
        let active_count =
            self.last_received_times.iter().filter(|&&time| time >= oldest_time).count();
        self.last_received_times[usize::from(peer)] < oldest_time
            && active_count + 1 >= get_quorum(self.last_received_times.len())
    }
}
