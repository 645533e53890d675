//! The servers of the latest verified configuration: the relay's only destinations.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use qcf_crypto::ed25519;
use qcf_protocol::{Network, roster::get_quorum};

use crate::upstream::{Session, Upstream};

/// While servers start to serve this often, they are returning from an outage.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq)]
pub struct Destination {
    pub name: String,
    pub identity_key: ed25519::PublicKey,
    pub address: String,
}

/// The upstream of each destination, by identity key.
#[derive(Clone, Default)]
pub struct UpstreamMap(pub BTreeMap<ed25519::PublicKey, Arc<Upstream>>);

pub fn list_destinations(network: &Network) -> impl Iterator<Item = Destination> {
    network.get_config().roster.members.iter().map(|member| Destination {
        name: member.descriptor.name.clone(),
        identity_key: member.descriptor.identity_key,
        address: member.descriptor.gateway_address.clone(),
    })
}

impl UpstreamMap {
    pub fn list_servers(&self) -> impl Iterator<Item = &Arc<Upstream>> {
        self.0.values()
    }

    pub fn list_server_sessions(&self) -> impl Iterator<Item = Arc<Session>> {
        self.list_servers().filter_map(|upstream| upstream.get_session())
    }

    /// Returns whether reads should wait: no server serves, or a quorum is about to. With some
    /// servers left, a read gets a stale result without a wait.
    pub fn is_awaiting_servers(&self) -> bool {
        let start_times = Vec::from_iter(
            self.list_server_sessions().filter_map(|session| session.get_serving_since()),
        );
        let has_quorum = start_times.len() >= get_quorum(self.list_servers().count());
        start_times
            .iter()
            .max()
            .is_none_or(|time| !has_quorum && time.elapsed() < RECOVERY_INTERVAL)
    }

    /// Returns whether a quorum of the servers have a session.
    pub fn reaches_quorum(&self) -> bool {
        self.list_server_sessions().count() >= get_quorum(self.list_servers().count())
    }
}
