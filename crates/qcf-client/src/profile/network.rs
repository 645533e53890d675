//! The network that a profile belongs to, and the configurations that it has followed.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{CompactTransition, Digest, EpochTransition, Network, Transition};

use super::{Entry, Profile, ProfileError, ProfileErrorKind, StorageResult, Transaction};
use crate::Core;

/// The epochs of one row. A new epoch rewrites only the last row.
const ROW_EPOCH_COUNT: u64 = 64;

/// The id, and the transitions after some epoch.
pub(super) struct StoredNetwork {
    id: Digest,
    transitions: Vec<Transition>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct NetworkRow {
    id: Digest,
    /// As releases up to 0.3 stored them. The first write of a [`TransitionRow`] removes them.
    full_transitions: Vec<EpochTransition>,
}

/// The transitions that end the epochs from `index` times [`ROW_EPOCH_COUNT`] on.
#[derive(BorshSerialize, BorshDeserialize)]
struct TransitionRow {
    index: u64,
    transitions: Vec<CompactTransition>,
}

impl Entry for NetworkRow {
    const TABLE: &'static str = "network";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for TransitionRow {
    const TABLE: &'static str = "transitions";
    type Key = u64;

    fn get_key(&self) -> u64 {
        self.index
    }
}

impl StoredNetwork {
    pub(super) fn add_to_core(&self, core: &Core) -> StorageResult<()> {
        let network = core.get_network();
        if self.id != *network.get_id() {
            return Err(ProfileErrorKind::WrongNetwork);
        }
        let epoch = network.get_config().epoch;
        let later = self.transitions.iter().filter(|transition| transition.get_epoch() > epoch);
        core.restore_transitions(later.cloned().collect()).map_err(describe_invalid_transition)
    }
}

fn describe_invalid_transition(error: impl std::fmt::Display) -> ProfileErrorKind {
    ProfileErrorKind::Damaged(format!("a stored configuration is invalid: {error}"))
}

impl Profile {
    /// Returns the transitions that the profile has verified, or none if it is not of `network_id`. Pass
    /// them to [`NetworkFile::verify`](qcf_protocol::NetworkFile::verify), so that a start verifies no
    /// signature.
    pub fn list_verified_transitions(
        &self,
        network_id: &Digest,
    ) -> Result<Vec<Transition>, ProfileError> {
        let stored = self.read(|transaction| transaction.get_network_after(0))?;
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
        let stored = self.get_network_after(core.get_network().get_config().epoch)?;
        stored.map_or(Ok(()), |stored| stored.add_to_core(core))
    }

    /// Binds the profile to `network`, and stores the configurations that are new to it.
    pub(crate) fn store_network(&self, network: &Network) -> StorageResult<()> {
        let (id, epoch) = (*network.get_id(), network.get_config().epoch);
        match self.get::<NetworkRow>(&())? {
            Some(row) if row.id != id => return Err(ProfileErrorKind::WrongNetwork),
            Some(row) if row.full_transitions.len() as u64 > epoch => return Ok(()),
            Some(row) if row.full_transitions.is_empty() => {}
            _ => self.put(&NetworkRow { id, full_transitions: Vec::new() })?,
        }
        let mut has_new_epoch = false;
        for index in (0..epoch.div_ceil(ROW_EPOCH_COUNT)).rev() {
            let epochs = index * ROW_EPOCH_COUNT + 1..=(index + 1) * ROW_EPOCH_COUNT;
            let transitions = Vec::from_iter(epochs.map_while(|it| network.get_transition(it)));
            let stored = self.get::<TransitionRow>(&index)?;
            if stored.as_ref().is_none_or(|row| row.transitions.len() < transitions.len()) {
                self.put(&TransitionRow { index, transitions })?;
                has_new_epoch = true;
            }
            // The rows before a stored one are full.
            if stored.is_some() {
                break;
            }
        }
        if !has_new_epoch {
            return Ok(());
        }
        self.mark_abandoned_notes(network)?;
        self.update_desk_subscriptions(network)
    }

    pub(super) fn get_network_id(&self) -> StorageResult<Option<Digest>> {
        Ok(self.get::<NetworkRow>(&())?.map(|row| row.id))
    }

    /// Returns `network` with the later epochs that the profile has stored.
    pub(super) fn extend_network(&self, network: &Network) -> StorageResult<Network> {
        let mut network = network.clone();
        let stored = self.get_network_after(network.get_config().epoch)?;
        let transitions = stored.into_iter().flat_map(|stored| stored.transitions);
        network.restore_transitions(transitions).map_err(describe_invalid_transition)?;
        Ok(network)
    }

    /// Reads only the rows that can hold a transition to an epoch after `epoch`.
    pub(super) fn get_network_after(&self, epoch: u64) -> StorageResult<Option<StoredNetwork>> {
        let Some(NetworkRow { id, full_transitions }) = self.get(&())? else { return Ok(None) };
        let mut transitions = Vec::from_iter(full_transitions.into_iter().map(Transition::from));
        for index in epoch / ROW_EPOCH_COUNT.. {
            let Some(row) = self.get::<TransitionRow>(&index)? else { break };
            transitions.extend(row.transitions.into_iter().map(Transition::from));
        }
        Ok(Some(StoredNetwork { id, transitions }))
    }
}
