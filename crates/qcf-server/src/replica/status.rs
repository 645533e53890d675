//! What the replica reports about itself.

use qcf_consensus::Runtime;
use qcf_protocol::ServerIndex;
use serde::{Deserialize, Serialize};

use super::Replica;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Votes and answers.
    Active,
    /// Catches up, waits until it is safe to sign, or has no keys in the roster.
    #[default]
    Recovering,
}

/// Refreshed several times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// Whether the server answers clients. A recovering server does once no peer shows a later
    /// checkpoint.
    pub is_serving: bool,
    pub index: Option<ServerIndex>,
    pub epoch: u64,
    pub height: u64,
    pub view: u64,
    /// The leader of the first view whose proposal this server has not seen.
    pub leader: Option<ServerIndex>,
    pub agreed_time_ms: u64,
    /// The peers that sent a message in the last 20 round trips.
    pub peers_heard: u64,
    pub pending_records: u64,
    /// The multiple of `round_trip_ms` that the consensus timeouts derive from.
    pub timeout_factor: u32,
    pub blocks_total: u64,
    pub records_total: u64,
    pub block_fetches_total: u64,
    pub state_transfers_total: u64,
    /// Votes, certificates and the engine's requests, once for each recipient.
    pub agreement_messages_total: u64,
    pub agreement_bytes_total: u64,
    /// Every message to a peer, once for each recipient.
    pub peer_messages_total: u64,
    pub peer_bytes_total: u64,
}

impl<E: Runtime> Replica<E> {
    pub(super) fn publish_status(&mut self) {
        let is_current = self.is_in_latest_epoch() && !self.recovery.is_transferring();
        let is_active = is_current
            && self.fence.is_lifted()
            && self.epoch.keys.is_some()
            && self.checkpoint.is_some();
        let committed = self.chain.get_committed();
        self.status = Status {
            state: if is_active { State::Active } else { State::Recovering },
            // Without a quorum the fence may stand for long, and stale reads are better than none.
            is_serving: is_active || (is_current && self.is_stalled() && !self.is_behind()),
            index: self.epoch.index,
            epoch: self.network.get_config().epoch,
            height: committed.height,
            view: self.epoch.view,
            leader: self
                .engine
                .as_ref()
                .map(|engine| engine.get_leader(self.epoch.get_open_view())),
            agreed_time_ms: committed.time_ms,
            peers_heard: self.list_live_peers().len() as u64,
            pending_records: self.mempool.get_count() as u64,
            timeout_factor: self.backoff.get_factor(),
            ..self.status
        };
        self.peers.write_counters(&mut self.status);
        self.status_sender.send_replace(self.status.clone());
    }
}
