//! Follows the chain of roster changes, and keeps one upstream for each server.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use qcf_crypto::ed25519;
use qcf_io::{
    blocking::run_blocking,
    files::{DocumentError, read_document, restore_network_file},
};
use qcf_protocol::{CompactTransition, Network};
use rand::seq::IteratorRandom;
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{Instant, MissedTickBehavior, interval, interval_at},
};

use crate::{
    RelayConfig,
    destinations::{UpstreamMap, list_destinations},
    transition_source::TransitionSource,
    upstream::Upstream,
};

/// One random server is asked for later transitions this often, whether or not the last has answered.
/// Clients wait for them after a change. No client's request causes a poll, whose time would show
/// a server that client's round trip.
const SERVER_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// While fewer than a quorum of the servers are reachable, another relay is asked this often.
const RELAY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// And this often in any case: servers that a change has removed may be reachable, and know no later one.
const IDLE_RELAY_POLL_INTERVAL: Duration = Duration::from_secs(5);

pub type Upstreams = watch::Receiver<UpstreamMap>;

pub struct RosterFollower {
    network: watch::Sender<Arc<Network>>,
    state_file: PathBuf,
    connections_per_server: usize,
    upstreams: watch::Sender<UpstreamMap>,
    /// Aborts every upstream's task on drop.
    tasks: JoinSet<Infallible>,
    task_handles: BTreeMap<ed25519::PublicKey, AbortHandle>,
}

impl RosterFollower {
    /// Starts from the network file, or from the state file if that holds a later epoch.
    pub fn load(config: &RelayConfig) -> anyhow::Result<Self> {
        let mut network = read_network(&config.network_file)?;
        let state_file = config.get_state_file();
        match restore_network_file(&state_file) {
            Ok(saved) => {
                if let Err(error) = network.extend_from(&saved) {
                    tracing::warn!("ignoring the state file {}: {error}", state_file.display());
                }
            }
            Err(DocumentError::Io { source, .. }) if source.kind() == ErrorKind::NotFound => {}
            // The file may be intact, and may name the only servers that still run.
            Err(error @ DocumentError::Io { .. }) => {
                return Err(error)
                    .context("cannot read the state file; delete it if the disk has lost it");
            }
            Err(error) => tracing::warn!("ignoring the state file: {error}"),
        }
        Ok(Self {
            network: watch::Sender::new(Arc::new(network)),
            state_file,
            connections_per_server: config.connections_per_server,
            upstreams: watch::Sender::default(),
            tasks: JoinSet::new(),
            task_handles: BTreeMap::new(),
        })
    }

    pub fn get_upstreams(&self) -> Upstreams {
        self.upstreams.subscribe()
    }

    pub fn subscribe_to_network(&self) -> watch::Receiver<Arc<Network>> {
        self.network.subscribe()
    }

    /// `own_key` names the entry of the network file that is this relay.
    pub async fn follow_changes(mut self, own_key: ed25519::PublicKey) -> Infallible {
        self.update_upstreams();
        let mut server_timer = interval(SERVER_POLL_INTERVAL);
        let mut relay_timer =
            interval_at(Instant::now() + RELAY_POLL_INTERVAL, RELAY_POLL_INTERVAL);
        let mut idle_timer = interval(IDLE_RELAY_POLL_INTERVAL);
        for timer in [&mut server_timer, &mut relay_timer, &mut idle_timer] {
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        }
        let mut polls = JoinSet::new();
        loop {
            let source = tokio::select! {
                _ = server_timer.tick() => self.choose_server(),
                _ = relay_timer.tick() => self.choose_relay(&own_key).filter(|_| !self.upstreams.borrow().reaches_quorum()),
                _ = idle_timer.tick() => self.choose_relay(&own_key),
                // A source that had transitions may have more.
                Some(Ok((source, transitions))) = polls.join_next() => self.adopt_transitions(transitions).await.then_some(source),
            };
            if let Some(source) = source {
                let first_epoch = self.get_network().get_config().epoch + 1;
                polls.spawn(async move {
                    let transitions = source.fetch_transitions(first_epoch).await;
                    (source, transitions)
                });
            }
        }
    }

    pub fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    pub fn list_relay_keys(&self) -> Vec<ed25519::PublicKey> {
        self.get_network().get_relays().iter().map(|relay| relay.key).collect()
    }

    fn choose_server(&self) -> Option<TransitionSource> {
        let upstreams = self.upstreams.borrow();
        let sessions = upstreams.list_server_sessions();
        sessions.choose(&mut rand::rng()).map(TransitionSource::Server)
    }

    fn choose_relay(&self, own_key: &ed25519::PublicKey) -> Option<TransitionSource> {
        let network = self.get_network();
        // The relays of the latest known list may all have been replaced since.
        let is_isolated = !self.upstreams.borrow().reaches_quorum();
        let former_relays = if is_isolated { network.list_former_relays() } else { Vec::new() };
        let relays = network.get_relays().iter().cloned().chain(former_relays);
        let relay = relays.filter(|relay| relay.key != *own_key).choose(&mut rand::rng());
        relay.map(TransitionSource::Relay)
    }

    /// Verifies `transitions`, and returns whether they lead to a later epoch.
    async fn adopt_transitions(&mut self, transitions: Vec<CompactTransition>) -> bool {
        if transitions.is_empty() {
            return false;
        }
        let mut network = Network::clone(&self.get_network());
        let known_epoch = network.get_config().epoch;
        let network = run_blocking(move || {
            if let Err(error) = transitions
                .into_iter()
                .try_for_each(|transition| network.add_transition(transition))
            {
                tracing::warn!(%error, "received an invalid transition");
            }
            network
        })
        .await;
        if network.get_config().epoch == known_epoch {
            return false;
        };
        tracing::info!(epoch = network.get_config().epoch, "verified a new configuration");
        self.network.send_replace(Arc::new(network));
        self.update_upstreams();
        if let Err(error) = self.save_state().await {
            tracing::warn!("cannot write the state file {}: {error:#}", self.state_file.display());
        }
        true
    }

    /// Connects to new and moved destinations and disconnects from retired ones. The rest keep their
    /// connections.
    fn update_upstreams(&mut self) {
        let mut retired = self.upstreams.borrow().0.clone();
        let mut retired_handles = std::mem::take(&mut self.task_handles);
        let mut upstreams = BTreeMap::new();
        let network = self.get_network();
        for destination in list_destinations(&network) {
            let key = destination.identity_key;
            let unchanged =
                retired.remove(&key).filter(|upstream| upstream.destination == destination);
            let (upstream, handle) = match unchanged
                .and_then(|upstream| Some((upstream, retired_handles.remove(&key)?)))
            {
                Some(running) => running,
                None => {
                    let upstream = Arc::new(Upstream::new(destination));
                    let handle = self
                        .tasks
                        .spawn(upstream.clone().maintain_session(self.connections_per_server));
                    (upstream, handle)
                }
            };
            upstreams.insert(key, upstream);
            self.task_handles.insert(key, handle);
        }
        self.upstreams.send_replace(UpstreamMap(upstreams));
        retired_handles.values().for_each(AbortHandle::abort);
        while self.tasks.try_join_next().is_some() {}
    }

    async fn save_state(&self) -> std::io::Result<()> {
        let (path, network) = (self.state_file.clone(), self.get_network());
        run_blocking(move || {
            qcf_io::files::write_atomically(&path, network.to_toml().as_bytes(), 0o600)
        })
        .await
    }
}

fn read_network(path: &Path) -> anyhow::Result<Network> {
    let text = read_document(path)
        .with_context(|| format!("cannot read the network file {}", path.display()))?;
    Network::parse(&text).with_context(|| format!("invalid network file {}", path.display()))
}
