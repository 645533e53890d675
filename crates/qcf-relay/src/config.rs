//! The relay's configuration file. `packaging/relay.example.toml` documents every setting.

use std::{
    fmt::Display,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    pub listen: SocketAddr,
    pub network_file: PathBuf,
    /// The key that the network file's relay entry names.
    pub key_file: PathBuf,
    /// A PEM certificate chain for `listen`. Without it, the relay makes a self-signed certificate.
    #[serde(default)]
    pub certificate_file: Option<PathBuf>,
    #[serde(default)]
    pub certificate_key_file: Option<PathBuf>,
    /// Takes HTTP without TLS from a web server on this host.
    #[serde(default)]
    pub web_server_listen: Option<SocketAddr>,
    /// The HTML page for visitors.
    #[serde(default)]
    pub page_file: Option<PathBuf>,
    /// Holds the roster changes that the relay has verified. See [`Self::get_state_file`].
    #[serde(default)]
    pub state_file: Option<PathBuf>,
    /// Serves `/status` and `/metrics`, on a loopback address.
    #[serde(default)]
    pub admin_listen: Option<SocketAddr>,
    /// The mean of the exponential delay in each direction. 0 disables it.
    #[serde(default = "get_default_delay_ms")]
    pub delay_ms: u64,
    #[serde(default = "get_default_connections_per_server")]
    pub connections_per_server: usize,
    #[serde(default = "get_default_max_connections")]
    pub max_connections: usize,
    /// The memory of all requests in progress.
    #[serde(default = "get_default_memory_budget_mib")]
    pub memory_budget_mib: usize,
}

impl RelayConfig {
    /// Returns a configuration with every other setting at its default.
    pub fn new(listen: SocketAddr, network_file: PathBuf, key_file: PathBuf) -> Self {
        Self {
            listen,
            network_file,
            key_file,
            certificate_file: None,
            certificate_key_file: None,
            web_server_listen: None,
            page_file: None,
            state_file: None,
            admin_listen: None,
            delay_ms: get_default_delay_ms(),
            connections_per_server: get_default_connections_per_server(),
            max_connections: get_default_max_connections(),
            memory_budget_mib: get_default_memory_budget_mib(),
        }
    }

    /// Reads and validates `path`. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
            .with_context(|| format!("cannot read the configuration file {}", path.display()))?;
        Self::parse(&text, path.parent().unwrap_or(Path::new("")))
            .with_context(|| format!("invalid configuration file {}", path.display()))
    }

    /// Returns `state_file`, or else `key_file` with the extension `state.toml`.
    pub fn get_state_file(&self) -> PathBuf {
        self.state_file.clone().unwrap_or_else(|| self.key_file.with_extension("state.toml"))
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        for (name, address) in
            [("admin_listen", self.admin_listen), ("web_server_listen", self.web_server_listen)]
        {
            if let Some(address) = address {
                ensure!(address.ip().is_loopback(), "{name} {address} is not a loopback address");
            }
        }
        ensure!(
            self.certificate_file.is_some() == self.certificate_key_file.is_some(),
            "certificate_file and certificate_key_file must be set together"
        );
        // A call holds several delays in sequence, and must end within a client's timeout.
        check_range("delay_ms", self.delay_ms, 0..=2000)?;
        check_range("connections_per_server", self.connections_per_server, 1..=64)?;
        check_range("max_connections", self.max_connections, 1..=1 << 20)?;
        check_range("memory_budget_mib", self.memory_budget_mib, 1..=1 << 20)
    }

    fn parse(text: &str, base_directory: &Path) -> anyhow::Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        for path in [&mut config.network_file, &mut config.key_file]
            .into_iter()
            .chain(&mut config.state_file)
            .chain(&mut config.certificate_file)
            .chain(&mut config.certificate_key_file)
            .chain(&mut config.page_file)
        {
            *path = base_directory.join(&*path);
        }
        config.validate()?;
        Ok(config)
    }
}

fn check_range<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> anyhow::Result<()> {
    ensure!(
        range.contains(&value),
        "{name} {value} is not between {} and {}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn get_default_delay_ms() -> u64 {
    50
}

/// One of 8 relays takes 7 MB/s from each server in a storm. With Linux's default 4 MB send buffer,
/// a connection carries about 20 MB/s at a 100 ms round trip.
fn get_default_connections_per_server() -> usize {
    2
}

fn get_default_max_connections() -> usize {
    32_768
}

fn get_default_memory_budget_mib() -> usize {
    1024
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../packaging/relay.example.toml");

    #[test]
    fn example_shows_the_defaults() {
        let example = RelayConfig::parse(EXAMPLE, Path::new("/etc/qcf")).unwrap();
        let defaults = RelayConfig::new(
            example.listen,
            "/etc/qcf/network.toml".into(),
            example.key_file.clone(),
        );
        assert_eq!(example, RelayConfig { admin_listen: example.admin_listen, ..defaults });
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let text = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
        assert!(RelayConfig::parse(&text, Path::new("")).is_ok());
    }

    #[test]
    fn error_names_the_setting() {
        for (from, to, expected) in [
            ("delay_ms = 50", "delay_ms = 50000", "delay_ms 50000"),
            ("127.0.0.1:8444", "0.0.0.0:8444", "not a loopback address"),
            ("delay_ms = 50", "web_server_listen = '0.0.0.0:80'", "web_server_listen 0.0.0.0:80"),
            ("delay_ms = 50", "certificate_file = 'chain.pem'", "must be set together"),
            ("delay_ms = 50", "delay = 50", "unknown field `delay`"),
            (
                "connections_per_server = 2",
                "connections_per_server = 0",
                "connections_per_server 0",
            ),
        ] {
            let error = RelayConfig::parse(&EXAMPLE.replace(from, to), Path::new("")).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
