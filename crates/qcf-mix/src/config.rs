//! The mix's configuration file. `packaging/mix.example.toml` documents every setting.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use qcf_ceremony::{KeyDirectory, load_network};
use qcf_crypto::ed25519::SigningKey;
use qcf_files::{MAX_SETTINGS_FILE_SIZE, read_text_file};
use qcf_net::core::Timing;
use qcf_protocol::{MixDescriptor, Network};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct MixConfig {
    /// For the descriptor.
    pub name: String,
    /// For the descriptor: the `host:port` at which relays and other mixes reach `listen`.
    pub address: String,
    pub listen: SocketAddr,
    pub admin_listen: SocketAddr,
    pub network_file: PathBuf,
    /// Holds the identity key.
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    /// The usual round trip to a server. Every timeout is a multiple of it.
    #[serde(default = "get_default_round_trip_ms")]
    pub round_trip_ms: u64,
}

impl MixConfig {
    /// Reads and validates `path`. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let text = read_text_file(path, MAX_SETTINGS_FILE_SIZE)?;
            Self::parse(&text, path.parent().unwrap_or(Path::new("")))
        };
        load().with_context(|| format!("cannot load the configuration file {}", path.display()))
    }

    /// Creates the identity key unless it exists, and returns what the operators list.
    pub fn create_descriptor(&self) -> Result<MixDescriptor> {
        let descriptor = MixDescriptor {
            name: self.name.clone(),
            identity_key: KeyDirectory::create(&self.key_directory)?
                .load_identity()?
                .get_public_key(),
            address: self.address.clone(),
        };
        descriptor.validate().with_context(|| {
            format!("invalid name {:?} or address {:?}", self.name, self.address)
        })?;
        Ok(descriptor)
    }

    pub fn load_identity_key(&self) -> Result<SigningKey> {
        KeyDirectory::open(&self.key_directory)
            .and_then(|directory| directory.load_identity())
            .context("cannot load the identity key, which `qcf mix --init` creates")
    }

    /// Returns the network file with the later configurations that the mix has verified.
    pub fn load_network(&self) -> Result<Network> {
        let (mut network, state_file) = (load_network(&self.network_file)?, self.get_state_file());
        if state_file.exists() {
            let saved = load_network(&state_file)?;
            ensure!(
                saved.get_id() == network.get_id(),
                "data_directory {} belongs to another network than network_file {}",
                self.data_directory.display(),
                self.network_file.display()
            );
            saved
                .list_transitions()
                .into_iter()
                .try_for_each(|transition| network.add_transition(transition))?;
        }
        Ok(network)
    }

    pub(crate) fn get_state_file(&self) -> PathBuf {
        self.data_directory.join("network.toml")
    }

    fn parse(text: &str, base_directory: &Path) -> Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        let Self { admin_listen, round_trip_ms, .. } = config;
        ensure!(admin_listen.ip().is_loopback(), "admin_listen {admin_listen} is not on loopback");
        ensure!(
            (1..=10_000).contains(&round_trip_ms),
            "round_trip_ms {round_trip_ms} is not between 1 and 10000"
        );
        for path in
            [&mut config.network_file, &mut config.key_directory, &mut config.data_directory]
        {
            *path = base_directory.join(&*path);
        }
        Ok(config)
    }
}

fn get_default_round_trip_ms() -> u64 {
    Timing::default().round_trip.as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../packaging/mix.example.toml");

    #[test]
    fn example_shows_the_default() {
        let example = MixConfig::parse(EXAMPLE, Path::new("/etc/qcf-mix")).unwrap();
        assert_eq!(example.round_trip_ms, get_default_round_trip_ms());
        assert_eq!(example.network_file, Path::new("/etc/qcf-mix/network.toml"));
    }

    #[test]
    fn error_names_the_setting() {
        for (from, to, expected) in [
            ("round_trip_ms = 100", "round_trip_ms = 0", "round_trip_ms 0"),
            ("round_trip_ms = 100", "round_trip = 100", "unknown field `round_trip`"),
            ("127.0.0.1:7411", "0.0.0.0:7411", "admin_listen 0.0.0.0:7411"),
        ] {
            let error = MixConfig::parse(&EXAMPLE.replace(from, to), Path::new("")).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
