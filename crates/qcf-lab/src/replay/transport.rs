//! The simulated clients of the lab, on the real relay transport.

use std::{sync::Arc, time::Duration};

use qcf_client::{
    core::{Core, Timing},
    transport::{Pooling, RelayTransport},
};
use qcf_protocol::Network;

use super::Host;
use crate::transport::create_relay_transport;

impl Host {
    /// Returns the core that the senders and registrations of a shard share.
    pub(super) fn create_phone_core(&self, network: &Network) -> Core {
        Core::new(network.clone(), Arc::new(create_relay_transport(network)), self.get_timing())
    }

    /// Returns the core of the simulated phones. Each fetch opens a connection of its own.
    pub(super) fn create_fetch_core(&self, network: &Network) -> Core {
        let transport = RelayTransport::new(network.get_relays(), Pooling::PerOperation);
        Core::new(network.clone(), Arc::new(transport), self.get_timing())
    }

    /// Returns a core for the lab's own calls, which has no added delay and hedges late.
    pub(super) fn create_setup_core(&self, network: &Network) -> Core {
        let timing = self.get_timing();
        let timing = Timing { hedge_width: 1, round_trip: timing.round_trip * 4, ..timing };
        Core::new(network.clone(), Arc::new(create_relay_transport(network)), timing)
    }

    fn get_timing(&self) -> Timing {
        let round_trip = Duration::from_millis(self.estimate_round_trip_ms());
        Timing { round_trip, ..Timing::default() }
    }
}
