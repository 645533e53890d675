//! The sink's TOML configuration.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use qcf_protocol::address::Address;
use serde::{Deserialize, Serialize};

use crate::SinkError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SinkConfig {
    /// The SMTP listener. The sink authenticates nobody, so keep it off public networks.
    pub listen: SocketAddr,
    /// The directory of the Maildirs. In a file, it is relative to that file.
    pub maildir_root: PathBuf,
    #[serde(default = "get_default_max_message_bytes")]
    pub max_message_bytes: usize,
    #[serde(default = "get_default_max_connections")]
    pub max_connections: usize,
    pub provider: Option<ProviderConfig>,
}

/// Makes the sink sign mail for the `routes` with DKIM, and forward it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderConfig {
    /// The UDP address on which the DKIM keys are served by DNS.
    pub dns_listen: SocketAddr,
    /// The sender domains for which the provider signs.
    pub domains: Vec<String>,
    /// The SMTP listener of each intake server, by its mail address.
    pub routes: BTreeMap<Address, SocketAddr>,
}

impl SinkConfig {
    /// Returns a configuration with default limits and no provider.
    pub fn new(listen: SocketAddr, maildir_root: PathBuf) -> Self {
        Self {
            listen,
            maildir_root,
            max_message_bytes: get_default_max_message_bytes(),
            max_connections: get_default_max_connections(),
            provider: None,
        }
    }

    pub fn load(path: &Path) -> Result<Self, SinkError> {
        let describe = |cause: String| SinkError::Config { path: path.to_owned(), cause };
        let text = qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
            .map_err(|error| describe(error.to_string()))?;
        let mut config: Self =
            toml::from_str(&text).map_err(|error| describe(error.to_string()))?;
        config.maildir_root = path.parent().unwrap_or(path).join(&config.maildir_root);
        Ok(config)
    }
}

fn get_default_max_message_bytes() -> usize {
    256 << 10
}

/// 128 servers with 48 pooled connections each, and some to spare.
fn get_default_max_connections() -> usize {
    8192
}
