//! The mix's configuration file. `packaging/mix.example.toml` documents every setting.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use qcf_ceremony::{KeyDirectory, load_network, save_network};
use qcf_crypto::ed25519::SigningKey;
use qcf_io::files::{MAX_SETTINGS_FILE_SIZE, read_text_file};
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

    /// Returns the network file with the later configurations that the mix has verified. A damaged
    /// copy of those is logged and ignored.
    pub fn load_network(&self) -> Result<Network> {
        self.load_state().map(|(network, _)| network)
    }

    /// Like [`Self::load_network`], and also returns whether that result lacks configurations which the
    /// mix has verified. Both come from one read of each copy, since a read error may be transient.
    pub fn load_state(&self) -> Result<(Network, bool)> {
        let (mut network, states) = (load_network(&self.network_file)?, self.load_states());
        let has_lost_state = self.has_lost_state(&states);
        let (own, foreign): (Vec<_>, Vec<_>) =
            (states.into_iter().flatten()).partition(|saved| saved.get_id() == network.get_id());
        ensure!(
            foreign.is_empty() || !own.is_empty(),
            "data_directory {} belongs to another network than network_file {}",
            self.data_directory.display(),
            self.network_file.display()
        );
        (own.iter().flat_map(Network::list_transitions))
            .try_for_each(|transition| network.add_transition(transition))?;
        Ok((network, has_lost_state))
    }

    /// Returns whether the mix has verified configurations and no intact copy of them. It writes
    /// them before any file of a slot.
    fn has_lost_state(&self, states: &[Option<Network>]) -> bool {
        let has_files = |role| match self.data_directory.join(role).read_dir() {
            Ok(mut entries) => entries.next().is_some(),
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        };
        (!states.is_empty() || has_files("entry") || has_files("exit"))
            && states.iter().all(Option::is_none)
    }

    /// Writes only the copies that differ, so that a mix on a full disk still starts.
    pub(crate) fn save_state(&self, network: &Network) -> Result<()> {
        for path in self.list_state_files() {
            if std::fs::read_to_string(&path).ok() != Some(network.to_toml()) {
                save_network(&path, network)?;
            }
        }
        Ok(())
    }

    /// Returns each existing copy of the verified configurations, or `None` if it is damaged.
    fn load_states(&self) -> Vec<Option<Network>> {
        let load_state = |path: PathBuf| {
            load_network(&path).inspect_err(|error| tracing::error!("{error}")).ok()
        };
        let may_exist = |path: &PathBuf| path.try_exists().unwrap_or(true);
        self.list_state_files().into_iter().filter(may_exist).map(load_state).collect()
    }

    fn list_state_files(&self) -> [PathBuf; 2] {
        ["network.toml", "network-copy.toml"].map(|name| self.data_directory.join(name))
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
    fn path_that_cannot_be_examined_is_not_absent() {
        let has_lost_state = ["other", "network.toml", "entry", "exit"].map(|name| {
            let directory = tempfile::tempdir().unwrap();
            let mut config = MixConfig::parse(EXAMPLE, Path::new("")).unwrap();
            config.data_directory = directory.path().to_owned();
            // Every call on a link to itself fails with `ELOOP`.
            std::os::unix::fs::symlink(name, directory.path().join(name)).unwrap();
            config.has_lost_state(&config.load_states())
        });
        assert_eq!(has_lost_state, [false, true, true, true]);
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
