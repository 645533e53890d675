//! The server's configuration file. `packaging/server.example.toml` documents every setting.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tracing::level_filters::LevelFilter;

use crate::registration::MailConfig;

/// The round trip between distant sites in the reference deployment.
pub const DEFAULT_ROUND_TRIP_MS: u64 = 100;
const ROUND_TRIP_RANGE_MS: RangeInclusive<u64> = 1..=10_000;

/// The settings of one server. Everything that all servers share is in the network file.
#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    pub network_file: PathBuf,
    /// While `network_file` is absent, the server joins the founding ceremony in this file.
    pub founding_file: Option<PathBuf>,
    /// Blocks and mailbox logs. A server recovers them from its peers.
    pub data_directory: PathBuf,
    /// The identity key, roster keys and vote journal.
    pub key_directory: PathBuf,
    pub peer_listen: SocketAddr,
    pub gateway_listen: SocketAddr,
    pub ceremony_listen: SocketAddr,
    /// Serves `/status` and `/metrics` without authentication, so it must be a loopback address.
    pub admin_listen: SocketAddr,
    /// The longest usual round trip between two servers. All consensus timeouts derive from it.
    #[serde(default = "get_default_round_trip_ms")]
    pub round_trip_ms: u64,
    #[serde(default)]
    pub log_level: LogLevel,
    #[serde(default)]
    pub mail: MailConfig,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read the configuration file {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error("invalid configuration file {path}: {reason}")]
    Invalid { path: PathBuf, reason: String },
}

impl ServerConfig {
    /// Reads and validates `path`. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let read_error = |source| ConfigError::Read { path: path.into(), source };
        let text = std::fs::read_to_string(path).map_err(read_error)?;
        let absolute_path = std::path::absolute(path).map_err(read_error)?;
        Self::parse(&text, absolute_path.parent().unwrap_or(Path::new("/")))
            .map_err(|reason| ConfigError::Invalid { path: path.into(), reason })
    }

    pub fn get_round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms)
    }

    fn parse(text: &str, base_directory: &Path) -> Result<Self, String> {
        // The parser's own message quotes the line, which may hold the SMTP password.
        let mut config: Self = toml::from_str(text).map_err(|error| match error.span() {
            Some(span) if !span.is_empty() => {
                let line_number = text.bytes().take(span.start).filter(|&b| b == b'\n').count() + 1;
                format!("line {line_number}: {}", error.message())
            }
            _ => error.message().to_owned(),
        })?;
        let paths =
            [&mut config.network_file, &mut config.data_directory, &mut config.key_directory];
        for path in paths.into_iter().chain(&mut config.founding_file) {
            *path = base_directory.join(&*path);
        }
        config.mail.resolve_paths(base_directory);
        config.validate()?;
        Ok(config)
    }

    fn validate(&self) -> Result<(), String> {
        if !self.admin_listen.ip().is_loopback() {
            return Err(format!("admin_listen {} is not a loopback address", self.admin_listen));
        }
        if !ROUND_TRIP_RANGE_MS.contains(&self.round_trip_ms) {
            let (minimum, maximum) = ROUND_TRIP_RANGE_MS.into_inner();
            let value = self.round_trip_ms;
            return Err(format!("round_trip_ms {value} is not between {minimum} and {maximum}"));
        }
        if self.key_directory.starts_with(&self.data_directory) {
            return Err(
                "key_directory is inside data_directory, so restoring or deleting the data \
                would do the same to the keys"
                    .into(),
            );
        }
        let listeners = self.get_listeners();
        for (index, (name, address)) in listeners.iter().enumerate() {
            if let Some((other, _)) = listeners[..index].iter().find(|(_, other)| other == address)
            {
                return Err(format!("{other} and {name} are both {address}"));
            }
        }
        Ok(())
    }

    /// Returns each listening address with the name of its setting.
    pub fn get_listeners(&self) -> Vec<(&'static str, SocketAddr)> {
        vec![
            ("peer_listen", self.peer_listen),
            ("gateway_listen", self.gateway_listen),
            ("ceremony_listen", self.ceremony_listen),
            ("admin_listen", self.admin_listen),
        ]
    }
}

impl From<LogLevel> for LevelFilter {
    fn from(level: LogLevel) -> Self {
        match level {
            LogLevel::Error => Self::ERROR,
            LogLevel::Warn => Self::WARN,
            LogLevel::Info => Self::INFO,
            LogLevel::Debug => Self::DEBUG,
            LogLevel::Trace => Self::TRACE,
        }
    }
}

fn get_default_round_trip_ms() -> u64 {
    DEFAULT_ROUND_TRIP_MS
}
