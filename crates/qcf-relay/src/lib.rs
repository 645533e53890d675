//! The relay: forwards sealed requests from clients to the servers of the roster.
//!
//! It sees who a client is but not what it asks, and a server sees what is asked but not by whom.
//! Nothing about a client is logged, stored or forwarded.

mod admission;
mod config;
mod congestion;
mod delay;
mod destinations;
mod forward;
mod key_file;
mod roster;
mod status;
mod stream_delay;
mod transition_source;
mod upstream;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
pub use config::RelayConfig;
use forward::Forwarder;
pub use key_file::{create_key_file, load_public_key};
use qcf_channel::{Limits, Listener, get_spare_descriptor_count};
use qcf_crypto::ed25519;
use qcf_protocol::{
    constants::MAX_SERVER_COUNT,
    oblivious::MAX_SEALED_SIZE,
    version::{RELEASE, WIRE_VERSION},
};
use roster::RosterFollower;
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

/// For files, name lookups, the admin endpoint and the runtime.
const RESERVED_DESCRIPTOR_COUNT: usize = 64;

/// Runs a relay until SIGINT or SIGTERM.
pub fn run(config: RelayConfig) -> anyhow::Result<()> {
    Relay::open(config)?.run()
}

/// A relay whose key and network file have been read.
pub struct Relay {
    config: RelayConfig,
    key: ed25519::SigningKey,
    follower: RosterFollower,
}

impl Relay {
    pub fn open(config: RelayConfig) -> anyhow::Result<Self> {
        config.validate()?;
        let key = key_file::load_key(&config)?;
        let follower = RosterFollower::load(&config)?;
        if !follower.list_relay_keys().contains(&key.get_public_key()) {
            tracing::warn!(
                key = %key.get_public_key(),
                "the last known list of relays lacks the key in key_file; clients use this relay only once it is listed"
            );
        }
        Ok(Self { key, follower, config })
    }

    /// Listens on the configured address and blocks until SIGINT or SIGTERM.
    pub fn run(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let address = self.config.listen;
            let listener = qcf_channel::bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
            tracing::info!(version = RELEASE, wire_version = WIRE_VERSION, %address, key = %self.key.get_public_key(), delay_ms = self.config.delay_ms, "relay started");
            tokio::select! {
                // On a worker thread, a new connection wakes no other thread.
                result = tokio::spawn(self.serve(listener)) => match result?? {},
                _ = interrupt.recv() => Ok(()),
                _ = terminate.recv() => Ok(()),
            }
        });
        // A name lookup in progress would delay the exit.
        runtime.shutdown_background();
        result
    }

    /// Serves on `listener` until the future is dropped.
    pub async fn serve(self, listener: TcpListener) -> anyhow::Result<Infallible> {
        // Clients must not take the descriptors of the connections to the servers.
        let upstream_count = self.config.connections_per_server * MAX_SERVER_COUNT;
        let spare_count = get_spare_descriptor_count(RESERVED_DESCRIPTOR_COUNT + upstream_count)?;
        let max_connections = self.config.max_connections.min(spare_count);
        if max_connections < self.config.max_connections {
            tracing::warn!(
                max_connections,
                "the limit of open files is low; accepting fewer connections"
            );
        }
        let limits = Limits {
            max_connections,
            max_request_bytes: MAX_SEALED_SIZE,
            memory_budget_bytes: self.config.memory_budget_mib << 20,
            stall_timeout: Limits::DEFAULT_STALL_TIMEOUT,
        };
        let forwarder = Arc::new(Forwarder::new(
            self.follower.get_upstreams(),
            self.follower.subscribe_to_network(),
            Duration::from_millis(self.config.delay_ms),
        ));
        let channel = Listener::new(&self.key, limits, forwarder.clone())?;
        tokio::select! {
            // The follower goes first, so that the roster is set before the first request.
            biased;
            never = self.follower.follow_changes(self.key.get_public_key()) => Ok(never),
            never = forwarder.monitor_delays() => Ok(never),
            result = serve_admin(self.config.admin_listen, forwarder.clone(), channel.clone()) => result,
            never = channel.accept_connections(listener) => Ok(never),
        }
    }
}

async fn serve_admin(
    address: Option<SocketAddr>,
    forwarder: Arc<Forwarder>,
    channel: Arc<Listener>,
) -> anyhow::Result<Infallible> {
    let Some(address) = address else { return std::future::pending().await };
    let listener = qcf_channel::bind_listener(address)
        .with_context(|| format!("cannot listen on admin_listen {address}"))?;
    let get_status = move || {
        serde_json::to_value(forwarder.get_status(channel.get_status()))
            .expect("every field has a JSON form")
    };
    Ok(qcf_channel::admin::serve(listener, "qcf_relay", get_status).await)
}
