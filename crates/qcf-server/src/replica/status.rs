//! What the replica reports about itself.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use qcf_consensus::{Runtime, VoteRouting};
use qcf_protocol::ServerIndex;
use serde::{Deserialize, Serialize};

use super::{
    Mode, Replica, StorageStatus,
    event_loop::TICK_INTERVAL,
    recovery::clock_monitor::ClockReport,
    storage::disk::STALL_TIMEOUT_MS,
    time::{Time, to_unix_ms},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Votes and answers.
    Active,
    /// Catches up, waits until it is safe to sign, has no keys in the roster, has a wrong clock or
    /// a stalled disk, or follows the chain without a connection to a quorum.
    #[default]
    Recovering,
}

/// Refreshed several times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// Whether the server answers clients. A recovering server does during a stall, unless it is
    /// copying a later state.
    pub is_serving: bool,
    pub index: Option<ServerIndex>,
    pub epoch: u64,
    pub height: u64,
    pub view: u64,
    /// The leader of the first view whose proposal this server has not seen.
    pub leader: Option<ServerIndex>,
    pub agreed_time_ms: u64,
    /// How far the system clock is ahead of (or, if negative, behind) those of more than f peers.
    pub clock_offset_ms: i64,
    /// Whether that offset exceeds the 3 s that voters tolerate.
    pub is_clock_wrong: bool,
    /// The peers that sent a message in the last 20 round trips.
    pub peers_heard: u64,
    /// The peers that this server is blocking now.
    #[serde(default)]
    pub peers_blocked: u64,
    /// Whether this server reports its readiness for a reshare that its operator has joined.
    pub is_handover_pending: bool,
    /// Whether the key directory's reshares are unreadable. The log names the cause.
    pub has_handover_error: bool,
    /// Of the running state transfer, or 0. Both include what the logs held before it.
    pub transfer_copied_records: u64,
    pub transfer_target_records: u64,
    pub pending_records: u64,
    /// The size of the admitted peer messages that wait in their work classes.
    pub queued_peer_bytes: u64,
    /// The multiple of `round_trip_ms` that the consensus timeouts derive from.
    pub timeout_factor: u32,
    /// How late the event loop's ticks have been lately. A server that lags passes reads and sends on.
    #[serde(default)]
    pub loop_lag_ms: f64,
    pub blocks_total: u64,
    pub records_total: u64,
    pub block_fetches_total: u64,
    pub state_transfers_total: u64,
    /// The peer messages that were unsolicited, came from a blocked peer or overflowed a queue.
    pub dropped_peer_messages_total: u64,
    /// How often a peer was blocked for breaking the protocol.
    pub blocked_peers_total: u64,
    /// Votes, certificates and the engine's requests, once for each recipient.
    pub agreement_messages_total: u64,
    pub agreement_bytes_total: u64,
    /// Every message to a peer, once for each recipient.
    pub peer_messages_total: u64,
    pub peer_bytes_total: u64,
    #[serde(default)]
    pub storage: StorageStatus,
}

/// Expires while the event loop is blocked, as by a read of a stalled key directory. The last status
/// would otherwise stay `active`.
pub(super) struct StatusTimer {
    read_clock_ms: Box<dyn Fn() -> u64 + Send + Sync>,
    deadline_ms: AtomicU64,
}

impl StatusTimer {
    pub fn new(context: &impl Runtime) -> Self {
        let clock = context.child("status_timer");
        Self { read_clock_ms: Box::new(move || to_unix_ms(clock.current())), deadline_ms: 0.into() }
    }

    pub fn has_expired(&self) -> bool {
        (self.read_clock_ms)() > self.deadline_ms.load(Relaxed)
    }

    fn restart(&self, time: &Time) {
        self.deadline_ms.store(time.add(TICK_INTERVAL) + STALL_TIMEOUT_MS, Relaxed);
    }
}

impl Status {
    /// Moves `loop_lag_ms` towards the delay of one tick. A pause counts as one late tick among others.
    pub(super) fn record_tick_delay(&mut self, delay_ms: u64) {
        const MAX_DELAY_MS: u64 = 50;
        const WEIGHT: f64 = 1.0 / 16.0;
        self.loop_lag_ms += (delay_ms.min(MAX_DELAY_MS) as f64 - self.loop_lag_ms) * WEIGHT;
    }
}

impl<E: Runtime> Replica<E> {
    pub(super) fn publish_status(&mut self) {
        let clock = self.clock_monitor.compare_clocks(self.epoch.get_fault_limit(), &self.time);
        if clock.has_changed {
            log_clock_report(&clock);
        }
        let is_voting =
            self.get_mode() == Mode::Voting && self.finalizer.get_checkpoint().is_some();
        let (committed, view) = (self.chain.get_committed(), self.supervisor.get_view());
        let engine = self.supervisor.get_engine(&self.epoch);
        let (transfer_copied_records, transfer_target_records) = self.transfer.get_record_counts();
        let peers_heard = self.admission.list_connected_peers(&self.epoch, &self.time).len();
        // One peer can supply every block, while the others get no vote of this server. With
        // collectors, most servers never hear each other.
        let is_cut_off = peers_heard + 1 < self.epoch.network.get_config().roster.get_quorum()
            && !self.is_network_stalled()
            && self.tuning.vote_routing != VoteRouting::Collectors;
        let is_active = is_voting && !clock.is_wrong && !is_cut_off && !self.is_disk_stalled();
        self.status = Status {
            state: if is_active { State::Active } else { State::Recovering },
            // Without a quorum the fence may stand for long, and stale reads are better than none.
            is_serving: is_voting
                || self.is_network_stalled()
                || (self.is_member_stalled() && self.handle.get_tip().is_some()),
            index: self.epoch.index,
            epoch: self.epoch.number,
            height: committed.height,
            view,
            leader: engine.map(|engine| engine.get_leader(self.assembler.get_open_view(view))),
            agreed_time_ms: committed.time_ms,
            clock_offset_ms: clock.offset_ms,
            is_clock_wrong: clock.is_wrong,
            peers_heard: peers_heard as u64,
            peers_blocked: self.admission.count_blocked_peers(&self.time) as u64,
            transfer_copied_records,
            transfer_target_records,
            pending_records: self.pending.mempool.count_records() as u64,
            queued_peer_bytes: self.admission.get_queued_size() as u64,
            timeout_factor: self.supervisor.get_timeout_factor(),
            dropped_peer_messages_total: self.admission.get_dropped_message_count(),
            storage: self.disk.get_status(),
            ..self.status
        };
        self.peers.write_counters(&mut self.status);
        self.status_sender.send_replace(self.status.clone());
        self.handle.status_timer.restart(&self.time);
    }
}

fn log_clock_report(&ClockReport { offset_ms, is_wrong, .. }: &ClockReport) {
    match (is_wrong, offset_ms > 0) {
        (false, _) => {
            tracing::info!(offset_ms, "the system clock agrees with the peers' clocks again")
        }
        (true, true) => tracing::error!(
            offset_ms,
            "the system clock is ahead of the peers' clocks, so they refuse this server's blocks, and \
             beyond about 6.5 s it no longer votes for theirs; correct it, for example with NTP"
        ),
        (true, false) => tracing::error!(
            offset_ms,
            "the system clock is behind the peers' clocks, so this server cannot vote for their \
             blocks; correct it, for example with NTP"
        ),
    }
}
