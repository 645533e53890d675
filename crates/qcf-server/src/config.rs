//! The server's configuration file. `packaging/server.example.toml` documents every setting.

use std::{
    io,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use qcf_consensus::Tuning;
use serde::{Deserialize, Serialize};
use tracing::level_filters::LevelFilter;

use crate::{cover::CoverConfig, registration::MailConfig};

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
    /// Only `qcf-lab serve` runs with other values than the defaults; see `check_tuning`.
    #[serde(default, skip_serializing_if = "is_default_tuning")]
    pub consensus: Tuning,
    #[serde(default)]
    pub mail: MailConfig,
    #[serde(default)]
    pub cover: CoverConfig,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    #[serde(alias = "ERROR")]
    Error,
    #[serde(alias = "WARN")]
    Warn,
    #[default]
    #[serde(alias = "INFO")]
    Info,
    #[serde(alias = "DEBUG")]
    Debug,
    #[serde(alias = "TRACE")]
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
        let text = qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
            .map_err(read_error)?;
        let absolute_path = std::path::absolute(path).map_err(read_error)?;
        Self::parse(&text, absolute_path.parent().unwrap_or(Path::new("/")))
            .map_err(|reason| ConfigError::Invalid { path: path.into(), reason })
    }

    /// Like [`Self::load`], and refuses the settings that are for the lab alone.
    pub fn load_for_production(path: &Path) -> Result<Self, ConfigError> {
        let config = Self::load(path)?;
        config
            .check_tuning()
            .map_err(|reason| ConfigError::Invalid { path: path.into(), reason })?;
        Ok(config)
    }

    /// The other message patterns are not safe against lying servers, and slow or stop a network
    /// whose servers disagree on them.
    pub(crate) fn check_tuning(&self) -> Result<(), String> {
        if is_default_tuning(&self.consensus) {
            return Ok(());
        }
        Err("consensus.vote_routing must be \"lazy_certificates\" and consensus.dissemination must \
            be \"gossip\", because other values are only for `qcf-lab serve`; delete the [consensus] \
            section"
            .into())
    }

    pub fn get_round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms)
    }

    fn parse(text: &str, base_directory: &Path) -> Result<Self, String> {
        let mut config: Self = toml::from_str(text).map_err(|error| error.to_string())?;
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
        let mut listeners = vec![
            ("peer_listen", self.peer_listen),
            ("gateway_listen", self.gateway_listen),
            ("ceremony_listen", self.ceremony_listen),
            ("admin_listen", self.admin_listen),
        ];
        listeners
            .extend(self.mail.intake.iter().map(|intake| ("mail.intake.listen", intake.listen)));
        listeners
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

fn is_default_tuning(tuning: &Tuning) -> bool {
    *tuning == Tuning::default()
}

fn get_default_round_trip_ms() -> u64 {
    DEFAULT_ROUND_TRIP_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../packaging/server.example.toml");

    fn parse_table(text: &str) -> toml::Table {
        toml::Table::try_from(ServerConfig::parse(text, Path::new("/etc/qcf")).unwrap()).unwrap()
    }

    /// Returns the dotted name and the value of every setting.
    fn list_settings(table: &toml::Table) -> Vec<(String, toml::Value)> {
        let list_entry = |(key, value): (&String, &toml::Value)| match value.as_table() {
            Some(table) => (list_settings(table).into_iter())
                .map(|(name, value)| (format!("{key}.{name}"), value))
                .collect(),
            None => vec![(key.clone(), value.clone())],
        };
        table.iter().flat_map(list_entry).collect()
    }

    #[test]
    fn example_shows_every_setting_with_its_default() {
        let uncomment = |line: &'static str| {
            line.strip_prefix('#').filter(|setting| !setting.starts_with(' ')).unwrap_or(line)
        };
        let uncommented = EXAMPLE.lines().map(uncomment).collect::<Vec<_>>().join("\n");
        parse_table(&uncommented);
        let documented = list_settings(&uncommented.parse().unwrap());
        for setting in list_settings(&parse_table(EXAMPLE)) {
            assert!(documented.contains(&setting), "the example lacks {setting:?}");
        }
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let saved_on_windows = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
        assert_eq!(parse_table(&saved_on_windows), parse_table(EXAMPLE));
    }

    #[test]
    fn relative_paths_start_at_the_file() {
        let table = parse_table(&EXAMPLE.replace("/var/lib/qcf/data", "data"));
        assert_eq!(table["data_directory"].as_str(), Some("/etc/qcf/data"));
    }

    #[test]
    fn consensus_section_may_hold_only_the_defaults() {
        let check = |settings| {
            let text = format!("{EXAMPLE}\n[consensus]\n{settings}");
            ServerConfig::parse(&text, Path::new("/")).unwrap().check_tuning()
        };
        assert_eq!(check("vote_routing = 'lazy_certificates'\ndissemination = 'gossip'"), Ok(()));
        for setting in ["vote_routing = 'collectors'", "dissemination = 'whole_blocks'"] {
            assert!(check(setting).unwrap_err().contains("delete the [consensus] section"));
        }
    }

    #[test]
    fn error_names_the_setting() {
        for (from, to, expected) in [
            ("#round_trip_ms = 100", "round_trip = 100", "unknown field `round_trip`"),
            ("#round_trip_ms = 100", "round_trip_ms = 0", "round_trip_ms 0"),
            ("0.0.0.0:7400", "7400", "peer_listen"),
            ("0.0.0.0:7401", "0.0.0.0:7400", "peer_listen and gateway_listen"),
            ("127.0.0.1:7403", "0.0.0.0:7403", "admin_listen"),
            ("/var/lib/qcf-keys", "/var/lib/qcf/data/keys", "key_directory is inside"),
            ("\ndata_directory", "\n#data_directory", "missing field `data_directory`"),
        ] {
            let error = ServerConfig::parse(&EXAMPLE.replace(from, to), Path::new("/")).err();
            assert!(error.as_ref().is_some_and(|error| error.contains(expected)), "{error:?}");
        }
    }
}
