//! The mix process: gives the entry and the exit their time, their requests and their peers.

mod clock;
mod coalescer;
mod deliveries;
mod exit_reach;
mod gateways;
mod handler;
mod lane;
mod link_window;
mod recovered_keys;
mod releases;
mod server_picker;
mod server_reach;
mod stall;
mod status;
mod submitter;
mod transfer;

use std::{
    collections::HashMap, convert::Infallible, fs::DirBuilder, ops::Deref,
    os::unix::fs::DirBuilderExt, sync::Arc, time::Duration,
};

use anyhow::{Context, anyhow, bail};
use parking_lot::Mutex;
use qcf_channel::gateway::Handler;
use qcf_crypto::ed25519::{PublicKey, SigningKey};
use qcf_net::{
    blocking::run_blocking,
    core::{Core, Timing},
    transport::{Pooling, RelayTransport},
};
use qcf_protocol::{
    Network,
    constants::{MAX_MIX_COUNT, MAX_SERVER_COUNT},
};
use tokio::{
    sync::{Notify, SetOnce},
    task::JoinSet,
    time::sleep,
};

pub use self::submitter::Submitter;
use self::{
    clock::Clock, gateways::Gateways, handler::ClientLimits, stall::StallDetector,
    status::Counters, transfer::ExitLink,
};
use crate::{Entry, Error, Exit, MixConfig, Result, counts::CountLog};

const ERASURE_INTERVAL: Duration = Duration::from_secs(10);
/// A file is open for each slot that takes envelopes or answers, and for each step on a thread. The
/// runtime and the listening sockets take the rest.
const FILE_DESCRIPTOR_COUNT: usize = 512;

/// A mix whose data directory has been read.
pub struct Mix {
    config: MixConfig,
    service: Service,
}

/// A handle on what the tasks of a mix share.
#[derive(Clone)]
struct Service(Arc<State>);

struct State {
    identity_key: SigningKey,
    core: Core,
    clock: Clock,
    entry: Entry,
    exit: Exit,
    counts: CountLog,
    submitter: Submitter,
    exits: Gateways,
    /// By exit.
    deliveries: Mutex<HashMap<PublicKey, Arc<ExitLink>>>,
    limits: ClientLimits,
    stall_detector: StallDetector,
    counters: Counters,
    new_slot: Notify,
    new_release: Notify,
    /// Wakes every request that waits for a slot's answers, at the entry or the exit.
    new_answers: Notify,
    storage_failure: SetOnce<String>,
}

impl Mix {
    /// Recovers the slots in the data directory. The key and the network are those of `config`.
    pub fn open(
        config: MixConfig,
        identity_key: SigningKey,
        network: Network,
    ) -> anyhow::Result<Self> {
        let directory = &config.data_directory;
        let core = create_core(&config, network);
        (DirBuilder::new().recursive(true).mode(0o700).create(directory))
            .and_then(|()| qcf_io::files::sync_parent(directory))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let network = core.get_network();
        let open_roles = || {
            let entry = Entry::open(&directory.join("entry"), &network, identity_key.clone())?;
            Ok((entry, Exit::open(&directory.join("exit"), &network, identity_key.clone())?))
        };
        let (entry, exit) = match open_roles() {
            Err(Error::Rejected(_)) => bail!(
                "data_directory {} holds slots of another identity key than {}, or of another network",
                directory.display(),
                identity_key.get_public_key()
            ),
            result => result?,
        };
        let state = State {
            entry,
            exit,
            counts: CountLog::open(directory)?,
            submitter: Submitter::new(core.clone(), identity_key.clone()),
            identity_key,
            core,
            clock: Clock::default(),
            exits: Gateways::default(),
            deliveries: Mutex::default(),
            limits: ClientLimits::default(),
            stall_detector: StallDetector::default(),
            counters: Counters::default(),
            new_slot: Notify::new(),
            new_release: Notify::new(),
            new_answers: Notify::new(),
            storage_failure: SetOnce::new(),
        };
        Ok(Self { config, service: Service(Arc::new(state)) })
    }

    /// Returns `network` with every later configuration, once the servers give a fresh checkpoint. A
    /// mix that [has lost](MixConfig::load_state) those needs them to recover its slots.
    pub async fn fetch_network(config: &MixConfig, network: Network) -> Network {
        let core = create_core(config, network);
        while let Err(error) = core.start_operation().get_fresh_checkpoint().await {
            tracing::warn!("cannot fetch the network's configurations: {error}");
            core.fetch_transitions_from_gateways().await;
            sleep(core.get_timing().round_trip).await;
        }
        Network::clone(&core.get_network())
    }

    /// Listens on the configured addresses until the future is dropped or the disk fails. It may be
    /// dropped at any time.
    pub async fn serve(self) -> anyhow::Result<Infallible> {
        self.serve_with(|handler| handler).await
    }

    /// Like [`Self::serve`], with the handler that `wrap_handler` returns. A test of a lying mix
    /// alters requests and responses there.
    pub async fn serve_with(
        self,
        wrap_handler: impl FnOnce(Arc<dyn Handler>) -> Arc<dyn Handler>,
    ) -> anyhow::Result<Infallible> {
        let Self { config, service } = self;
        let max_connections = get_connection_limit(&service.core.get_network())?;
        let [listener, admin_listener] = [config.listen, config.admin_listen].map(|address| {
            qcf_channel::bind_listener(address)
                .with_context(|| format!("cannot listen on {address}"))
        });
        let (listener, admin_listener) = (listener?, admin_listener?);
        let (identity_key, status_source) = (service.identity_key.clone(), service.clone());
        let (address, key, version) =
            (config.listen, identity_key.get_public_key(), qcf_protocol::version::RELEASE);
        tracing::info!(%address, %key, version, "mix started");
        let round_trip = service.core.get_timing().round_trip;
        let handler = wrap_handler(Arc::new(service.clone()));
        let gateway = qcf_channel::gateway::serve_limited(
            listener,
            identity_key,
            handler,
            round_trip,
            qcf_channel::gateway::KEY_LIFETIME,
            max_connections,
        );
        let admin = qcf_channel::admin::serve(admin_listener, "qcf_mix", move || {
            status_source.get_status()
        });
        let on_outage_end = || service.submitter.reset_uplink();
        tokio::select! {
            cause = service.storage_failure.wait() => Err(anyhow!("{cause}")),
            result = gateway => Err(result.err().unwrap_or_else(|| anyhow!("the listener closed"))),
            never = admin => match never {},
            result = service.clock.follow_network(&service.core, &config, on_outage_end) => result,
            never = service.open_upcoming_slots() => match never {},
            never = service.monitor_servers() => match never {},
            never = service.probe_blocked_links() => match never {},
            result = service.run_deliveries() => Ok(result?),
            result = service.resolve_recovered_keys() => Ok(result?),
            result = service.run_releases() => Ok(result?),
            result = service.erase_periodically() => Ok(result?),
        }
    }
}

impl Deref for Service {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl Service {
    /// Runs a step of the entry or the exit on a blocking thread. It runs to its end even if the
    /// future is dropped.
    async fn run_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let service = self.clone();
        run_blocking(move || service.watch_storage(step)).await
    }

    /// Like [`Self::run_step`], without waiting for it.
    fn start_step(&self, step: impl FnOnce(&Self) -> Result<()> + Send + 'static) {
        let service = self.clone();
        tokio::task::spawn_blocking(move || service.watch_storage(step));
    }

    /// Makes [`Mix::serve`] return if `step` has a storage error.
    fn watch_storage<T>(&self, step: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let result = step(self);
        if let Err(Error::Storage(error)) = &result {
            let _ = self.storage_failure.set(error.to_string());
        }
        result
    }

    async fn erase_periodically(&self) -> Result<Infallible> {
        loop {
            let time = self.clock.wait_for_time().await;
            self.run_step(move |service| {
                service.exit.erase_expired(&time)?;
                service.entry.erase_expired_answers(&time)
            })
            .await?;
            sleep(ERASURE_INTERVAL).await;
        }
    }
}

fn create_core(config: &MixConfig, network: Network) -> Core {
    // A relay knows a mix by its address, so separate connections would hide nothing.
    let pooling = Pooling::Shared { connections_per_relay: 1 };
    let transport = Arc::new(RelayTransport::new(network.get_relays(), pooling));
    let round_trip = Duration::from_millis(config.round_trip_ms);
    Core::new(network, transport, Timing { round_trip, hedge_width: 1, ..Timing::default() })
}

/// Returns how many connections the gateway may accept. A file that cannot be opened ends the
/// process, so they must leave descriptors for the files and for the mix's own connections.
fn get_connection_limit(network: &Network) -> anyhow::Result<usize> {
    let reserved_count = FILE_DESCRIPTOR_COUNT
        + MAX_SERVER_COUNT
        + MAX_MIX_COUNT * (deliveries::CONNECTION_COUNT as usize + 1)
        + network.get_relays().len()
        + qcf_channel::admin::MAX_CONNECTION_COUNT;
    let spare_count = qcf_channel::get_spare_descriptor_count(reserved_count)?;
    let max_connections = qcf_channel::gateway::MAX_CONNECTION_COUNT.min(spare_count);
    if max_connections < qcf_channel::gateway::MAX_CONNECTION_COUNT {
        tracing::warn!(
            max_connections,
            "the limit of open files is low; accepting fewer connections"
        );
    }
    Ok(max_connections)
}

/// Returns the output of the next task to end, and passes on its panic.
async fn join_next<T: 'static>(tasks: &mut JoinSet<T>) -> Option<T> {
    Some(
        tasks
            .join_next()
            .await?
            .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())),
    )
}
