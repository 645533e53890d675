//! The protocol client without storage: fresh checkpoints, submissions and verified pages.
//!
//! One [`Core`] serves any number of concurrent [`Operation`]s. It shares only verified public
//! facts between them (configurations and certificates), and never which servers answered: a client
//! that remembered that would be recognizable by its choice of servers.

mod certificates;
mod change;
mod collection;
mod conditions;
mod device_sleep;
mod envelope_preparation;
mod envelope_upload;
mod epochs;
mod evidence;
mod gateway_transitions;
mod heads;
mod health;
mod hedge;
mod hedged_call;
mod manifests;
mod mixing_health;
mod operation;
mod outcome;
mod padded_upload;
mod picker;
mod read;
mod revocation_pages;
mod revocations;
mod submit;
mod suspension;
mod timing;
mod work;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::{Network, Transition, VerifyError};
use rand::{SeedableRng, rngs::StdRng};
use tokio::sync::watch;

pub use self::certificates::CertificateCache;
use self::conditions::Conditions;
#[cfg(feature = "testing")]
pub use self::device_sleep::simulate_device_sleep;
pub use self::{
    collection::{draw_first_collection_ms, get_collection_interval},
    envelope_preparation::{SubmissionPlan, SubmissionShape, WorkPool},
    envelope_upload::FreshTerms,
    heads::{FreshCheckpoint, MailboxHeads},
    health::{HealthState, NetworkHealth, ServerHealth},
    manifests::{Resolution, SharedManifests},
    mixing_health::{BatchHealth, FaultyServer, MixingHealth},
    operation::{Fault, LastFault, Operation, TimeoutError, Traffic},
    outcome::{OfferError, Outcome, Refusal, SendFailure, UnknownCause, UploadError},
    padded_upload::{PaddedUploadError, UploadSchedule},
    read::{FetchEvent, FetchPlan, Fetched, Freshness, LogRange},
    timing::{MAX_CALL_DURATION, RoundTrips, Stopwatch, Timing},
    work::{WorkState, resume_work, solve_work},
};
use crate::transport::{DialPolicy, Pooling, RelayTransport, Transport};

/// A handle on one network. Clones share their state.
#[derive(Clone)]
pub struct Core(Arc<State>, Option<Arc<dyn DialPolicy>>);

struct State {
    network: watch::Sender<Arc<Network>>,
    transport: Arc<dyn Transport>,
    timing: Timing,
    certificates: CertificateCache,
    revocations: revocations::RevocationCache,
    /// Seeds the choice of servers and delays. Keys and nonces never come from it.
    schedule_rng: Mutex<StdRng>,
}

impl Core {
    /// Does no I/O.
    pub fn new(network: Network, transport: Arc<dyn Transport>, timing: Timing) -> Self {
        let network = watch::Sender::new(Arc::new(network));
        Self(
            Arc::new(State {
                network,
                transport,
                timing,
                certificates: CertificateCache::default(),
                revocations: Default::default(),
                schedule_rng: Mutex::new(StdRng::from_rng(&mut rand::rng())),
            }),
            None,
        )
    }

    /// Uses the network's relays, through the proxy at `proxy_address` if there is one.
    /// `round_trip` replaces the default of [`Timing::round_trip`]. Does no I/O.
    pub fn with_standard_transport(
        network: Network,
        proxy_address: Option<String>,
        round_trip: Option<Duration>,
    ) -> Self {
        let transport = match proxy_address {
            Some(address) => RelayTransport::with_proxy(network.get_relays(), address),
            None => RelayTransport::new(network.get_relays(), Pooling::PerOperation),
        };
        let timing = Timing::default();
        let round_trip = round_trip.unwrap_or(timing.round_trip);
        Self::new(network, Arc::new(transport), Timing { round_trip, ..timing })
    }

    /// Returns a handle whose operations connect only while `policy` allows it.
    pub fn with_dial_policy(self, policy: Option<Arc<dyn DialPolicy>>) -> Self {
        Self(self.0, policy)
    }

    pub fn get_dial_policy(&self) -> Option<Arc<dyn DialPolicy>> {
        self.1.clone()
    }

    /// Starts a group of calls that share one connection, and so are linkable by the relay.
    pub fn start_operation(&self) -> Operation {
        Operation::new(self.clone())
    }

    /// Returns the network with every configuration that has been verified so far.
    pub fn get_network(&self) -> Arc<Network> {
        self.0.network.borrow().clone()
    }

    /// Returns a receiver that is notified whenever transitions have been verified.
    pub fn subscribe_to_network(&self) -> watch::Receiver<Arc<Network>> {
        self.0.network.subscribe()
    }

    /// Verifies and adopts the transition to the next epoch. A transition to a known epoch changes nothing.
    pub fn add_transition(&self, transition: impl Into<Transition>) -> Result<(), VerifyError> {
        self.add_transitions([transition])
    }

    /// Like [`Self::add_transition`] for each of `transitions`. Those before an invalid one are adopted.
    pub fn add_transitions(
        &self,
        transitions: impl IntoIterator<Item: Into<Transition>>,
    ) -> Result<(), VerifyError> {
        // Verification runs outside the lock, so a forged transition delays no other operation.
        let mut extended = Network::clone(&self.get_network());
        let result =
            transitions.into_iter().try_for_each(|transition| extended.add_transition(transition));
        self.adopt_network(extended);
        result
    }

    /// Adopts the later epochs of `other`, as [`Network::extend_from`] does.
    pub fn extend_network(&self, other: &Network) -> Result<(), VerifyError> {
        let mut extended = Network::clone(&self.get_network());
        extended.extend_from(other).map(|()| self.adopt_network(extended))
    }

    /// Adopts transitions from this party's own storage, as [`Network::restore_transitions`] does.
    pub fn restore_transitions(&self, transitions: Vec<Transition>) -> Result<(), VerifyError> {
        let mut extended = Network::clone(&self.get_network());
        extended.restore_transitions(transitions).map(|()| self.adopt_network(extended))
    }

    /// Replaces the network with `extended`, which has been verified from it, if that has a later epoch.
    fn adopt_network(&self, extended: Network) {
        self.0.network.send_if_modified(|network| {
            let is_later = extended.get_config().epoch > network.get_config().epoch;
            if is_later {
                if extended.get_relays() != network.get_relays() {
                    self.0.transport.set_relays(extended.get_relays());
                }
                *network = Arc::new(extended);
            }
            is_later
        });
    }

    pub fn get_proxy_address(&self) -> Option<&str> {
        self.0.transport.get_proxy_address()
    }

    pub fn get_timing(&self) -> &Timing {
        &self.0.timing
    }

    /// Returns an independent generator for the choice of servers and delays.
    pub fn create_schedule_rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.0.schedule_rng.lock())
    }

    /// Makes the choice of servers and delays reproducible.
    #[cfg(any(test, feature = "testing"))]
    pub fn seed_schedule(&self, seed: u64) {
        *self.0.schedule_rng.lock() = StdRng::seed_from_u64(seed);
    }
}
