//! The servers and mixes of the latest verified configuration: the relay's only destinations.

use std::{collections::BTreeMap, sync::Arc};

use qcf_crypto::ed25519;
use qcf_protocol::{Network, roster::get_quorum};

use crate::upstream::{Session, Upstream};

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
    servers.chain(network.get_mixes().iter().map(|mix| Destination {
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

    /// Returns whether a quorum of the servers have a session.
    pub fn reaches_quorum(&self) -> bool {
        self.list_server_sessions().count() >= get_quorum(self.list_servers().count())
    }
}
