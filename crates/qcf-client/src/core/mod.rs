//! The protocol client without storage: fresh checkpoints, submissions and verified pages.
//!
//! One [`Core`] serves any number of concurrent [`Operation`]s. It shares only verified public
//! facts between them (configurations and certificates), and never which servers answered: a client
//! that remembered that would be recognizable by its choice of servers.

mod certificates;
mod change;
mod download;
mod fetch;
mod heads;
mod health;
mod operation;
mod picker;
mod race;
mod records;
mod search;
mod snapshots;
mod sources;
mod submit;

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, RwLock};
use qcf_protocol::{Link, Network, VerifyError};
use rand::{SeedableRng, rngs::StdRng};

use self::certificates::CertificateCache;
pub use self::{
    fetch::{FetchEvent, FetchPlan, Fetched, Freshness, LogRange},
    heads::{FreshCheckpoint, Snapshot},
    health::{HealthState, NetworkHealth, ServerHealth},
    operation::{Fault, Operation, Traffic, Unanswered},
    records::Note,
    search::PositionSearch,
    submit::{Outcome, Refusal, solve_work},
};
use crate::transport::{Pooling, RelayTransport, Socks5Transport, Transport};

/// A typical round trip to a server over Tor.
const SOCKS5_ROUND_TRIP: Duration = Duration::from_millis(600);

/// How long a client waits, and how many servers it asks at once.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The expected round trip to a server through the transport. Every hedging delay derives from
    /// it.
    pub round_trip: Duration,
    /// How long one step may go without a verified answer. A send has two steps.
    pub timeout: Duration,
    /// The number of servers that get a small request at once, and again after each hedging delay.
    pub hedge_width: usize,
}

/// A handle on one network. Clones share their state.
#[derive(Clone)]
pub struct Core(Arc<State>);

struct State {
    network: RwLock<Arc<Network>>,
    transport: Arc<dyn Transport>,
    timing: Timing,
    certificates: CertificateCache,
    /// Seeds the choice of servers and delays. Keys and nonces never come from it.
    schedule_rng: Mutex<StdRng>,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            round_trip: Duration::from_millis(100),
            // Two steps end within the 30 s that a phone gives a background task.
            timeout: Duration::from_secs(12),
            // With a third of the servers silent, one pair in ten is; four in a row, one in 130.
            hedge_width: 2,
        }
    }
}

impl Core {
    /// Does no I/O.
    pub fn new(network: Network, transport: Arc<dyn Transport>, timing: Timing) -> Self {
        let network = RwLock::new(Arc::new(network));
        Self(Arc::new(State {
            network,
            transport,
            timing,
            certificates: CertificateCache::default(),
            schedule_rng: Mutex::new(StdRng::from_rng(&mut rand::rng())),
        }))
    }

    /// Uses the SOCKS5 proxy at `proxy_address`, or else the network's relays. `round_trip`
    /// replaces the default of that transport. Does no I/O.
    pub fn with_standard_transport(
        network: Network,
        proxy_address: Option<String>,
        round_trip: Option<Duration>,
    ) -> Self {
        let (transport, default_round_trip): (Arc<dyn Transport>, _) = match proxy_address {
            Some(address) => (Arc::new(Socks5Transport::new(address)), SOCKS5_ROUND_TRIP),
            None => (
                Arc::new(RelayTransport::new(network.get_relays(), Pooling::PerLink)),
                Timing::default().round_trip,
            ),
        };
        let round_trip = round_trip.unwrap_or(default_round_trip);
        Self::new(network, transport, Timing { round_trip, ..Timing::default() })
    }

    /// Starts a group of calls that share one connection, and so are linkable by the relay.
    pub fn start_operation(&self) -> Operation {
        Operation::new(self.clone())
    }

    /// Returns the network with every configuration that has been verified so far.
    pub fn get_network(&self) -> Arc<Network> {
        self.0.network.read().clone()
    }

    /// Verifies and adopts the link to the next epoch. A link to a known epoch changes nothing.
    pub fn add_link(&self, link: Link) -> Result<(), VerifyError> {
        // Verification runs outside the lock, so a forged link delays no other operation.
        let mut extended = Network::clone(&self.get_network());
        extended.add_link(link)?;
        let mut network = self.0.network.write();
        if extended.get_config().epoch > network.get_config().epoch {
            *network = Arc::new(extended);
        }
        Ok(())
    }

    pub fn get_timing(&self) -> &Timing {
        &self.0.timing
    }

    /// Returns an independent generator for the choice of servers and delays.
    pub(crate) fn create_schedule_rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.0.schedule_rng.lock())
    }

    /// Makes the choice of servers and delays reproducible.
    #[cfg(test)]
    pub(crate) fn seed_schedule(&self, seed: u64) {
        *self.0.schedule_rng.lock() = StdRng::seed_from_u64(seed);
    }
}
