//! Follows the chain of roster changes, and keeps one upstream for each current server.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use qcf_crypto::ed25519;
use qcf_protocol::{Link, Network, Request, Response};
use rand::seq::IteratorRandom;
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

use crate::{RelayConfig, upstream::Upstream};

/// One random server is asked for the next link this often.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

type UpstreamMap = BTreeMap<ed25519::PublicKey, Arc<Upstream>>;

/// The servers of the latest verified roster, by identity key: the relay's only destinations.
pub type Upstreams = watch::Receiver<UpstreamMap>;

pub struct RosterFollower {
    network: Network,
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
        if state_file.exists() {
            let restore = |saved: Network| {
                Ok(saved.list_links().into_iter().try_for_each(|link| network.add_link(link))?)
            };
            if let Err(error) = read_network(&state_file).and_then(restore) {
                tracing::warn!("ignoring the state file {}: {error:#}", state_file.display());
            }
        }
        Ok(Self {
            network,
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

    pub async fn follow_changes(mut self) -> Infallible {
        self.update_upstreams();
        loop {
            let Ok(Some(link)) = timeout(POLL_TIMEOUT, self.fetch_next_link()).await else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            if let Err(error) = self.network.add_link(link) {
                tracing::warn!(%error, "a server sent an invalid link");
                sleep(POLL_INTERVAL).await;
                continue;
            }
            tracing::info!(epoch = self.network.get_config().epoch, "verified a new configuration");
            self.update_upstreams();
            if let Err(error) = self.save_state().await {
                tracing::warn!(
                    "cannot write the state file {}: {error:#}",
                    self.state_file.display()
                );
            }
        }
    }

    /// Asks a random reachable server for the link to the next epoch.
    async fn fetch_next_link(&self) -> Option<Link> {
        let epoch = self.network.get_config().epoch + 1;
        let session = self
            .upstreams
            .borrow()
            .values()
            .filter_map(|upstream| upstream.get_session())
            .choose(&mut rand::rng())?;
        let (sealed, opener) = session.get_key().seal_request(&Request::Link(epoch)).ok()?;
        match opener.open_response(&session.send_request(sealed.into(), None).await.ok()?).ok()? {
            Response::Link(Some(link)) if link.config.epoch == epoch => Some(*link),
            _ => None,
        }
    }

    /// Connects to new and moved servers and disconnects from retired ones. The rest keep their
    /// connections.
    fn update_upstreams(&mut self) {
        let mut retired = self.upstreams.borrow().clone();
        let mut retired_handles = std::mem::take(&mut self.task_handles);
        let mut upstreams = UpstreamMap::new();
        for member in &self.network.get_config().roster.members {
            let key = member.descriptor.identity_key;
            let unchanged =
                retired.remove(&key).filter(|upstream| upstream.descriptor == member.descriptor);
            let (upstream, handle) = match unchanged
                .and_then(|upstream| Some((upstream, retired_handles.remove(&key)?)))
            {
                Some(running) => running,
                None => {
                    let upstream = Arc::new(Upstream::new(member.descriptor.clone()));
                    let handle = self
                        .tasks
                        .spawn(upstream.clone().maintain_session(self.connections_per_server));
                    (upstream, handle)
                }
            };
            upstreams.insert(key, upstream);
            self.task_handles.insert(key, handle);
        }
        self.upstreams.send_replace(upstreams);
        retired_handles.values().for_each(AbortHandle::abort);
        while self.tasks.try_join_next().is_some() {}
    }

    async fn save_state(&self) -> anyhow::Result<()> {
        let (path, text) = (std::path::absolute(&self.state_file)?, self.network.to_toml());
        tokio::task::spawn_blocking(move || {
            let mut file = tempfile::NamedTempFile::new_in(
                path.parent().context("the path has no directory")?,
            )?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            Ok(())
        })
        .await?
    }
}

fn read_network(path: &Path) -> anyhow::Result<Network> {
    let text = qcf_files::read_text_file(path, qcf_protocol::constants::MAX_FILE_SIZE)
        .with_context(|| format!("cannot read the network file {}", path.display()))?;
    Network::parse(&text).with_context(|| format!("invalid network file {}", path.display()))
}
