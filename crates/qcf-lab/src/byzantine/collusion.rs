//! What the Byzantine servers of one trace agree on. Each knows the others from its settings.

use std::time::Duration;

use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey, votes::decode_vote};
use qcf_server::replica::messages::{QueryResponse, RecoveryMessage, decode_message};

use super::behavior::Server;
use crate::serve::get_leader_schedule;

/// The part of a channel's message quota that a mode uses. The peer network drops what exceeds the
/// quota, and the server's own messages must still pass.
const QUOTA_SHARE: f64 = 0.9;

impl Server {
    /// Returns the messages a second that a mode may add to `channel`.
    pub fn get_spare_message_rate(channel: Channel) -> f64 {
        QUOTA_SHARE * f64::from(channel.get_message_rate_per_s())
    }

    /// Returns how many times `phase_duration` has passed since the server got its mode or started.
    pub fn count_phases(&self, phase_duration: Duration) -> usize {
        self.control.get_mode_age().div_duration_f64(phase_duration) as usize
    }

    /// Returns the number of Byzantine servers with a lower index than this one.
    pub fn get_byzantine_rank(&self) -> usize {
        let own_index = self.replica.get_status().index.map_or(0, usize::from);
        self.control.get_settings().byzantine_servers.range(..own_index).count()
    }

    /// Returns the members of the roster that have no mode, in its order.
    pub fn list_honest_peers(&self) -> Vec<PeerKey> {
        let Some(tip) = self.replica.get_tip() else { return Vec::new() };
        let settings = self.control.get_settings();
        let members = tip.network.get_config().roster.members.iter().enumerate();
        let honest = members.filter(|(index, _)| !settings.byzantine_servers.contains(index));
        honest.map(|(_, member)| member.descriptor.identity_key).collect()
    }

    /// Returns as many honest servers as must fail to leave no quorum of honest votes. They differ
    /// from one `round` to the next, since a target may disconnect this server. The first honest
    /// server is never one.
    pub fn list_targets(&self, round: usize) -> Vec<PeerKey> {
        let Some(tip) = self.replica.get_tip() else { return Vec::new() };
        let peers = self.list_honest_peers();
        let count = peers.len().saturating_sub(tip.network.get_config().roster.get_quorum()) + 1;
        peers.into_iter().skip(1).cycle().skip(round * count).take(count).collect()
    }

    pub fn is_own_view(&self, view: u64) -> bool {
        self.get_leader(view) == self.replica.get_status().index.map(usize::from)
    }

    pub fn find_leader_key(&self, view: u64) -> Option<PeerKey> {
        let tip = self.replica.get_tip()?;
        let member = tip.network.get_config().roster.members.get(self.get_leader(view)?)?;
        Some(member.descriptor.identity_key)
    }

    pub fn has_byzantine_leader(&self, view: u64) -> bool {
        let settings = self.control.get_settings();
        self.get_leader(view).is_some_and(|leader| settings.byzantine_servers.contains(&leader))
    }

    /// Returns whether `bytes` is a vote in the view of an honest leader, or signs a root of nonces.
    /// When f servers withhold those, one slow honest server stalls the network.
    pub fn is_signature_for_honest_server(&self, channel: Channel, bytes: &Bytes) -> bool {
        match channel {
            Channel::Votes => {
                decode_vote(bytes).is_some_and(|vote| !self.has_byzantine_leader(vote.view))
            }
            Channel::Recovery => matches!(
                decode_message(bytes),
                Some(RecoveryMessage::Response(_, Some(QueryResponse::Attestation { .. })))
            ),
            _ => false,
        }
    }

    /// Shows `peers` that this server is up, so that they wait for its turns.
    pub fn send_heartbeat(&self, peers: &[PeerKey]) {
        let epoch = self.replica.get_status().epoch;
        self.peer_sender.send(Channel::Certificates, peers, epoch.to_le_bytes().to_vec().into());
    }

    fn get_leader(&self, view: u64) -> Option<usize> {
        let tip = self.replica.get_tip()?;
        let schedule = get_leader_schedule(tip.network.get_config());
        Some(schedule.get_leader(tip.get_penalties(), view).into())
    }
}
