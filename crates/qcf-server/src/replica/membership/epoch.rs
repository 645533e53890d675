//! The latest known epoch and this server's part in it. The value never changes; the next epoch
//! replaces it, and so does a later read of missing keys.

use std::{collections::HashMap, sync::Arc};

use qcf_ceremony::RosterKeys;
use qcf_consensus::PeerKey;
use qcf_protocol::{Digest, Network, ServerIndex};

pub struct Epoch {
    pub network: Arc<Network>,
    pub number: u64,
    pub config_digest: Digest,
    /// This server's index in the roster.
    pub index: Option<ServerIndex>,
    pub keys: Option<Arc<RosterKeys>>,
    /// By roster index.
    member_keys: Vec<PeerKey>,
    indexes: HashMap<PeerKey, ServerIndex>,
}

impl Epoch {
    pub fn new(network: Network, identity_key: &PeerKey, keys: Option<RosterKeys>) -> Self {
        let config = network.get_config();
        let member_keys: Vec<_> =
            config.roster.members.iter().map(|member| member.descriptor.identity_key).collect();
        Self {
            number: config.epoch,
            config_digest: config.compute_digest(),
            index: config.roster.find_index(identity_key),
            keys: keys.map(Arc::new),
            indexes: member_keys.iter().copied().zip(0..).collect(),
            member_keys,
            network: Arc::new(network),
        }
    }

    pub fn get_membership(&self) -> Option<(ServerIndex, Arc<RosterKeys>)> {
        self.index.zip(self.keys.clone())
    }

    pub fn get_server_count(&self) -> usize {
        self.member_keys.len()
    }

    pub fn get_fault_limit(&self) -> usize {
        self.network.get_config().roster.get_fault_limit()
    }

    pub fn find_index(&self, key: &PeerKey) -> Option<ServerIndex> {
        self.indexes.get(key).copied()
    }

    /// Returns the other members of the roster.
    pub fn list_peers(&self) -> impl Iterator<Item = (ServerIndex, PeerKey)> {
        (0..).zip(self.member_keys.iter().copied()).filter(|(index, _)| Some(*index) != self.index)
    }

    pub fn list_peer_keys(&self) -> Vec<PeerKey> {
        self.list_peers().map(|(_, key)| key).collect()
    }

    /// Returns the members of the latest earlier roster that are not in this one.
    pub fn list_replaced_servers(&self) -> Vec<PeerKey> {
        let version = self.network.get_config().roster.version;
        let mut rosters =
            (0..self.number).rev().filter_map(|epoch| self.network.get_roster(epoch).ok());
        let previous = rosters.find(|roster| roster.version != version);
        let members = previous.into_iter().flat_map(|roster| &roster.members);
        let keys = members.map(|member| member.descriptor.identity_key);
        keys.filter(|key| !self.indexes.contains_key(key)).collect()
    }

    pub fn log_membership(&self) {
        let epoch = self.number;
        match (self.index, &self.keys) {
            (Some(index), Some(_)) => tracing::info!(epoch, index, "entered an epoch"),
            (Some(index), None) => {
                tracing::warn!(epoch, index, "no keys for this roster; following without voting")
            }
            (None, _) => tracing::warn!(epoch, "not in this roster; following without voting"),
        }
    }
}
