//! The key directory of a simulated server, in memory. Every change is durable at once.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use qcf_ceremony::{PendingHandover, RestoreMark, RosterKeys};
use qcf_crypto::ed25519::SigningKey;
use qcf_mixnet::KeyShares;
use qcf_protocol::{CompactTransition, Config, Network, Roster, testing::TestServer};
use qcf_server::replica::KeySource;

#[derive(Clone, Default)]
pub struct KeyFiles {
    pub transitions: Vec<CompactTransition>,
    /// The keys of the roster versions below this one have been erased.
    pub first_version: u32,
    /// Unreadable roster keys load as absent ones.
    pub is_unreadable: bool,
    pub pending: Option<PendingHandover>,
    pub mixing_shares: BTreeMap<u64, KeyShares>,
    pub restore_mark: Option<RestoreMark>,
    pub loss_height: Option<u64>,
}

/// A server has equal keys in every roster, but each version's copy is erased by itself.
pub struct SimulatedKeys {
    keys: RosterKeys,
    identity: SigningKey,
    files: Arc<Mutex<KeyFiles>>,
}

impl SimulatedKeys {
    pub fn new(server: &TestServer, files: Arc<Mutex<KeyFiles>>) -> Self {
        let signing_key = server.signing_key.clone();
        Self {
            keys: RosterKeys { signing_key, share: server.share.into() },
            identity: server.identity_key.clone(),
            files,
        }
    }
}

impl KeySource for SimulatedKeys {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>> {
        let public_key = self.keys.signing_key.get_public_key();
        let files = self.files.lock();
        let has_keys = !files.is_unreadable
            && roster.version >= files.first_version
            && roster.members.iter().any(|member| member.signing_key == public_key);
        Ok(has_keys.then(|| self.keys.clone()))
    }

    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()> {
        let first_version = &mut self.files.lock().first_version;
        *first_version = current.version.max(*first_version);
        Ok(())
    }

    fn refresh_handover(
        &self,
        _: &Config,
        _: u64,
    ) -> anyhow::Result<Option<(PendingHandover, SigningKey)>> {
        Ok(self.files.lock().pending.clone().zip(Some(self.identity.clone())))
    }

    fn load_loss_height(&self) -> Option<u64> {
        self.files.lock().loss_height
    }

    fn save_loss_height(&self, height: Option<u64>) -> anyhow::Result<()> {
        self.files.lock().loss_height = height;
        Ok(())
    }

    fn load_mixing_shares(&self, key_number: u64) -> anyhow::Result<Option<KeyShares>> {
        Ok(self.files.lock().mixing_shares.get(&key_number).cloned())
    }

    fn save_mixing_shares(&self, key_number: u64, shares: &KeyShares) -> anyhow::Result<()> {
        self.files.lock().mixing_shares.insert(key_number, shares.clone());
        Ok(())
    }

    fn erase_mixing_shares(&self, is_unused: &dyn Fn(u64) -> bool) -> anyhow::Result<()> {
        self.files.lock().mixing_shares.retain(|&number, _| !is_unused(number));
        Ok(())
    }

    fn load_restore_mark(&self) -> anyhow::Result<Option<RestoreMark>> {
        Ok(self.files.lock().restore_mark)
    }

    fn save_restore_mark(&self, mark: RestoreMark) -> anyhow::Result<()> {
        self.files.lock().restore_mark = Some(mark);
        Ok(())
    }

    fn load_transitions(&self) -> anyhow::Result<Vec<CompactTransition>> {
        Ok(self.files.lock().transitions.clone())
    }

    fn save_transitions(&self, network: &Network) -> anyhow::Result<()> {
        let transitions = &mut self.files.lock().transitions;
        transitions.extend(network.list_transitions().into_iter().skip(transitions.len()));
        Ok(())
    }
}
