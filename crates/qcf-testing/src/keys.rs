//! The key directory of a simulated server, in memory. Every change is durable at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use qcf_ceremony::{PendingHandover, RestoreMark, RosterKeys, Terms};
use qcf_crypto::{Digest, ed25519::SigningKey, hash::hash_labeled, ibe::G1Bytes, multisig};
use qcf_mixnet::KeyShares;
use qcf_protocol::{CompactTransition, Config, Network, Roster, testing::TestServer};
use qcf_server::replica::KeySource;
use rand::{SeedableRng, rngs::StdRng};

#[derive(Clone, Default)]
pub struct KeyFiles {
    pub transitions: Vec<CompactTransition>,
    /// The keys of the roster versions below this one have been erased.
    pub first_version: u32,
    /// Unreadable roster keys and signing keys load as absent ones.
    pub is_unreadable: bool,
    pub pending: Option<PendingHandover>,
    /// What the server has stored for reshares in the ledger.
    pub signing_keys: Vec<multisig::SigningKey>,
    pub reshared_keys: Vec<(Roster, RosterKeys)>,
    pub abandoned_proposals: BTreeSet<Digest>,
    pub mixing_shares: BTreeMap<u64, KeyShares>,
    pub restore_mark: Option<RestoreMark>,
    pub loss_height: Option<u64>,
}

/// A server has equal keys in every endorsed roster, but each version's copy is erased by itself.
pub struct SimulatedKeys {
    keys: RosterKeys,
    founding_commitment: G1Bytes,
    identity: SigningKey,
    files: Arc<Mutex<KeyFiles>>,
}

impl SimulatedKeys {
    pub fn new(server: &TestServer, founding_roster: &Roster, files: Arc<Mutex<KeyFiles>>) -> Self {
        let signing_key = server.signing_key.clone();
        Self {
            keys: RosterKeys { signing_key, share: server.share.into() },
            founding_commitment: founding_roster.polynomial[1],
            identity: server.identity_key.clone(),
            files,
        }
    }
}

impl KeySource for SimulatedKeys {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>> {
        let files = self.files.lock();
        let reshared = files.reshared_keys.iter().find(|(stored, _)| stored == roster);
        // An endorsed roster repeats the founding commitments, and a reshare draws new ones.
        let founding = (roster.polynomial[1] == self.founding_commitment).then_some(&self.keys);
        let Some(keys) = reshared.map(|(_, keys)| keys).or(founding) else { return Ok(None) };
        let public_key = keys.signing_key.get_public_key();
        let has_keys = !files.is_unreadable
            && roster.version >= files.first_version
            && roster.members.iter().any(|member| member.signing_key == public_key);
        Ok(has_keys.then(|| keys.clone()))
    }

    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()> {
        let first_version = &mut self.files.lock().first_version;
        *first_version = current.version.max(*first_version);
        Ok(())
    }

    fn refresh_handover(&self, _: &Config, _: u64) -> anyhow::Result<Option<PendingHandover>> {
        let files = self.files.lock();
        let is_kept =
            |it: &PendingHandover| !files.abandoned_proposals.contains(&it.terms.proposal_digest);
        Ok(files.pending.clone().filter(is_kept))
    }

    fn load_identity(&self) -> anyhow::Result<SigningKey> {
        Ok(self.identity.clone())
    }

    fn is_abandoned(&self, proposal_digest: &Digest) -> anyhow::Result<bool> {
        Ok(self.files.lock().abandoned_proposals.contains(proposal_digest))
    }

    fn load_or_create_signing_key(
        &self,
        terms: &Terms,
        _: u32,
    ) -> anyhow::Result<multisig::SigningKey> {
        let seed = hash_labeled("signing key", &(terms, self.identity.get_public_key()));
        let key = multisig::SigningKey::generate(&mut StdRng::from_seed(seed.0));
        self.files.lock().signing_keys.push(key.clone());
        Ok(key)
    }

    fn find_signing_key(
        &self,
        public_key: &multisig::PublicKeyBytes,
    ) -> anyhow::Result<Option<multisig::SigningKey>> {
        let files = self.files.lock();
        let mut keys = files.signing_keys.iter().chain([&self.keys.signing_key]);
        Ok(keys.find(|key| !files.is_unreadable && key.get_public_key() == *public_key).cloned())
    }

    fn has_saved_keys(&self, roster: &Roster) -> anyhow::Result<bool> {
        let files = self.files.lock();
        Ok(files.pending.as_ref().is_some_and(|pending| pending.roster == *roster)
            && files.reshared_keys.iter().any(|(stored, _)| stored == roster))
    }

    fn save_attempt_keys(
        &self,
        _: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> anyhow::Result<()> {
        self.files.lock().reshared_keys.push((roster.clone(), keys.clone()));
        Ok(())
    }

    fn save_roster_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> anyhow::Result<()> {
        self.save_attempt_keys(terms, roster, keys)?;
        self.files.lock().pending = Some(PendingHandover { terms: *terms, roster: roster.clone() });
        Ok(())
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
