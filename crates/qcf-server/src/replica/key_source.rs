//! The replica's view of the key directory, which a simulation replaces.

use qcf_ceremony::{KeyDirectory, RosterKeys};
use qcf_protocol::{Link, Network, Roster};

/// Where a server keeps the keys of its roster versions.
pub trait KeySource: Send + Sync + 'static {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>>;

    /// Erases the keys of every roster before `current`.
    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()>;

    fn load_links(&self) -> anyhow::Result<Vec<Link>>;

    /// Keeps the links of `network`, so that a server that loses its data still knows its peers.
    fn save_links(&self, network: &Network) -> anyhow::Result<()>;
}

impl KeySource for KeyDirectory {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>> {
        match Self::load_roster_keys(self, roster) {
            // The server must keep following to reach the roster that repairs its share.
            Err(error @ qcf_ceremony::Error::InvalidFile { .. }) => {
                tracing::error!(%error, "the roster keys are damaged; a reshare replaces them");
                Ok(None)
            }
            result => Ok(result?),
        }
    }

    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()> {
        Ok(Self::erase_retired_keys(self, current)?)
    }

    fn load_links(&self) -> anyhow::Result<Vec<Link>> {
        Ok(Self::load_links(self)?)
    }

    fn save_links(&self, network: &Network) -> anyhow::Result<()> {
        Ok(Self::save_links(self, network)?)
    }
}
