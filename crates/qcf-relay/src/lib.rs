//! The relay: forwards sealed requests from clients to the servers of the roster.
//!
//! It sees who a client is but not what it asks, and a server sees what is asked but not by whom.
//! Nothing about a client is logged, stored or forwarded.

mod admission;
mod certificate;
mod config;
mod congestion;
mod delay;
mod destinations;
mod forward;
mod key_file;
mod roster;
mod status;
mod stream_delay;
mod surge;
mod transition_source;
mod upstream;

use std::{convert::Infallible, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use certificate::CertificateFiles;
pub use config::RelayConfig;
use forward::Forwarder;
use futures::future::OptionFuture;
pub use key_file::{create_key_file, load_public_key};
use qcf_channel::{Limits, Listener, Website, get_spare_descriptor_count};
use qcf_crypto::ed25519;
use qcf_io::files::read_text_file;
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
/// Less than the responses of a client, so a visitor holds no more memory.
const MAX_PAGE_BYTES: usize = 256 << 10;

/// Runs a relay until SIGINT or SIGTERM.
pub fn run(config: RelayConfig) -> anyhow::Result<()> {
    Relay::open(config)?.run()
}

/// A relay whose key, certificate and network file have been read.
pub struct Relay {
    config: RelayConfig,
    key: ed25519::PublicKey,
    website: Arc<Website>,
    certificate: Option<Arc<CertificateFiles>>,
    follower: RosterFollower,
}

impl Relay {
    pub fn open(config: RelayConfig) -> anyhow::Result<Self> {
        config.validate()?;
        let signing_key = key_file::load_key(&config)?;
        let key = signing_key.get_public_key();
        let follower = RosterFollower::load(&config)?;
        if !follower.list_relay_keys().contains(&key) {
            tracing::warn!(
                %key,
                "the last known list of relays lacks the key in key_file; clients use this relay only once it is listed"
            );
        }
        let read_page = |path: &PathBuf| {
            read_text_file(path, MAX_PAGE_BYTES)
                .map(|text| text.to_string().into())
                .with_context(|| format!("cannot read page_file {}", path.display()))
        };
        let website =
            Website::new(signing_key, config.page_file.as_ref().map(read_page).transpose()?)?;
        let paths = config.certificate_file.clone().zip(config.certificate_key_file.clone());
        let certificate =
            paths.map(|paths| CertificateFiles::load(paths.into(), website.clone())).transpose()?;
        Ok(Self { key, website, certificate, follower, config })
    }

    /// Listens on the configured address and blocks until SIGINT or SIGTERM.
    pub fn run(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let address = self.config.listen;
            let listener = qcf_channel::bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
            tracing::info!(version = RELEASE, wire_version = WIRE_VERSION, %address, key = %self.key, delay_ms = self.config.delay_ms, "relay started");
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
        let channel = Listener::create_https(self.website, limits, forwarder.clone())?;
        let web_server_listener =
            bind_optional("web_server_listen", self.config.web_server_listen)?;
        let admin_listener = bind_optional("admin_listen", self.config.admin_listen)?;
        let (certificate, status_sources) =
            (self.certificate.clone(), (forwarder.clone(), channel.clone()));
        let get_status = move || {
            let (forwarder, channel) = &status_sources;
            let certificate = certificate.as_ref().map(|files| files.get_status());
            serde_json::to_value(forwarder.get_status(channel.get_status(), certificate))
                .expect("every field has a JSON form")
        };
        let admin = admin_listener.map(|it| qcf_channel::admin::serve(it, "qcf_relay", get_status));
        let renewals = self.certificate.as_ref().map(|files| files.follow_renewals());
        tokio::select! {
            // The follower goes first, so that the roster is set before the first request.
            biased;
            never = self.follower.follow_changes(self.key) => Ok(never),
            never = forwarder.monitor_delays() => Ok(never),
            Some(never) = OptionFuture::from(admin) => Ok(never),
            Some(never) = OptionFuture::from(renewals) => Ok(never),
            never = channel.accept_connections(listener, web_server_listener) => Ok(never),
        }
    }
}

fn bind_optional(name: &str, address: Option<SocketAddr>) -> anyhow::Result<Option<TcpListener>> {
    let bind = |address| {
        qcf_channel::bind_listener(address)
            .with_context(|| format!("cannot listen on {name} {address}"))
    };
    address.map(bind).transpose()
}
