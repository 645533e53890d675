//! The servers and mixes of the latest verified configuration: the relay's only destinations.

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
    /// A mix counts neither towards the quorum nor in the measurement of congestion.
    pub is_mix: bool,
}

/// The upstream of each destination, by identity key.
#[derive(Clone, Default)]
pub struct UpstreamMap(pub BTreeMap<ed25519::PublicKey, Arc<Upstream>>);

pub fn list_destinations(network: &Network) -> impl Iterator<Item = Destination> {
    let servers = network.get_config().roster.members.iter().map(|member| Destination {
        name: member.descriptor.name.clone(),
        identity_key: member.descriptor.identity_key,
        address: member.descriptor.gateway_address.clone(),
        is_mix: false,
    });
    // Upstreams are found by key. A mix that hid a server could block the change that removes it.
    let mixes = network.get_mixes().iter();
    let mixes =
        mixes.filter(|mix| network.get_config().roster.find_index(&mix.identity_key).is_none());
    servers.chain(mixes.map(|mix| Destination {
        name: mix.name.clone(),
        identity_key: mix.identity_key,
        address: mix.address.clone(),
        is_mix: true,
    }))
}

impl UpstreamMap {
    pub fn list_servers(&self) -> impl Iterator<Item = &Arc<Upstream>> {
        self.0.values().filter(|upstream| !upstream.destination.is_mix)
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

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn mix_with_the_key_of_a_server_does_not_replace_that_server() {
        let mut genesis = TestNetwork::with_mixes(4, 0, 2, 1).network.get_genesis().clone();
        let key = genesis.config.roster.members[0].descriptor.identity_key;
        genesis.config.parameters.mixes[0].identity_key = key;
        let network = Network::new(genesis, Vec::new()).unwrap();
        let destinations = list_destinations(&network).filter(|it| it.identity_key == key);
        assert_eq!(Vec::from_iter(destinations.map(|it| it.is_mix)), [false]);
    }
}
