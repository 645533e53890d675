//! The transport of the lab's clients, which share their connections to the relays.

use qcf_client::transport::{Pooling, RelayTransport};
use qcf_protocol::Network;

/// One connection is served by one task at each end, so a busy process needs several.
const CONNECTIONS_PER_RELAY: usize = 8;

pub fn create_relay_transport(network: &Network) -> RelayTransport {
    let pooling = Pooling::Shared { connections_per_relay: CONNECTIONS_PER_RELAY };
    RelayTransport::new(network.get_relays(), pooling)
}
