//! The replica's view of the key directory, which a simulation replaces.

use qcf_ceremony::{KeyDirectory, PendingHandover, RestoreMark, RosterKeys};
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{Config, EpochTransition, Network, Roster};

/// Where a server keeps the keys of its roster versions.
pub trait KeySource: Send + Sync + 'static {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>>;

    /// Erases the keys of every roster before `current`.
    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()>;

    /// Erases the keys of the reshares that can no longer apply after `config` at agreed time
    /// `time_ms`. Returns the one to which the operator consents, with this server's identity key.
    fn refresh_handover(
        &self,
        config: &Config,
        time_ms: u64,
    ) -> anyhow::Result<Option<(PendingHandover, SigningKey)>>;

    fn load_transitions(&self) -> anyhow::Result<Vec<EpochTransition>>;

    /// Keeps the transitions of `network`, so that a server that loses its data still knows its peers.
    /// It never replaces more transitions with fewer.
    fn save_transitions(&self, network: &Network) -> anyhow::Result<()>;

    fn load_restore_mark(&self) -> anyhow::Result<Option<RestoreMark>>;

    fn save_restore_mark(&self, mark: RestoreMark) -> anyhow::Result<()>;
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

    fn refresh_handover(
        &self,
        config: &Config,
        time_ms: u64,
    ) -> anyhow::Result<Option<(PendingHandover, SigningKey)>> {
        self.erase_abandoned_keys(config, time_ms)?;
        match self.load_pending_handover(config)? {
            Some(pending) => Ok(Some((pending, self.load_identity()?))),
            None => Ok(None),
        }
    }

    fn load_transitions(&self) -> anyhow::Result<Vec<EpochTransition>> {
        Ok(Self::load_transitions(self)?)
    }

    fn save_transitions(&self, network: &Network) -> anyhow::Result<()> {
        Ok(Self::save_transitions(self, network)?)
    }

    fn load_restore_mark(&self) -> anyhow::Result<Option<RestoreMark>> {
        Ok(Self::load_restore_mark(self)?)
    }

    fn save_restore_mark(&self, mark: RestoreMark) -> anyhow::Result<()> {
        Ok(Self::save_restore_mark(self, mark)?)
    }
}
