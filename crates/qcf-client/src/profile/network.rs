//! The network that a profile belongs to, and the configurations that it has followed.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, EpochTransition, Network};

use super::{Entry, Profile, ProfileError, ProfileErrorKind, StorageResult, Transaction};
use crate::Core;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredNetwork {
    id: Digest,
    transitions: Vec<EpochTransition>,
}

impl Entry for StoredNetwork {
    const TABLE: &'static str = "network";
    type Key = ();

    fn get_key(&self) {}
}

impl StoredNetwork {
    pub(super) fn add_to_core(&self, core: &Core) -> StorageResult<()> {
        if self.id != *core.get_network().get_id() {
            return Err(ProfileErrorKind::WrongNetwork);
        }
        core.add_transitions(self.transitions.iter().cloned()).map_err(|error| {
            ProfileErrorKind::Damaged(format!("a stored configuration is invalid: {error}"))
        })
    }
}

impl Profile {
    /// Returns the transitions that the profile has verified, or none if it is not of `network_id`. Pass
    /// them to [`NetworkFile::verify`](qcf_protocol::NetworkFile::verify), so that a start verifies no
    /// signature.
    pub fn list_verified_transitions(
        &self,
        network_id: &Digest,
    ) -> Result<Vec<EpochTransition>, ProfileError> {
        let stored = self.read(|transaction| transaction.get::<StoredNetwork>(&()))?;
        Ok(stored
            .filter(|stored| stored.id == *network_id)
            .map_or_else(Vec::new, |it| it.transitions))
    }
}

impl Transaction<'_> {
    /// Passes the stored configurations to `core`. Fails if `core` would bypass the profile's proxy.
    pub(crate) fn load_network(&self, core: &Core) -> StorageResult<()> {
        self.check_proxy(core)?;
        self.load_transitions(core)
    }

    /// Like [`Self::load_network`], whatever the proxy of `core` is.
    pub(crate) fn load_transitions(&self, core: &Core) -> StorageResult<()> {
        self.get::<StoredNetwork>(&())?.map_or(Ok(()), |stored| stored.add_to_core(core))
    }

    /// Binds the profile to `network`, and stores the configurations that are new to it.
    pub(crate) fn store_network(&self, network: &Network) -> StorageResult<()> {
        match self.get::<StoredNetwork>(&())? {
            Some(stored) if stored.id != *network.get_id() => Err(ProfileErrorKind::WrongNetwork),
            Some(stored) if stored.transitions.len() as u64 >= network.get_config().epoch => Ok(()),
            _ => self.put(&StoredNetwork {
                id: *network.get_id(),
                transitions: network.list_transitions(),
            }),
        }
    }
}
