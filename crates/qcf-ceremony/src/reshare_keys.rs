//! What a running server stores for a reshare, and the proposals that its operator has abandoned.

use qcf_crypto::{Digest, multisig};
use qcf_io::files::DurableFile;
use qcf_protocol::Roster;

use crate::{
    Error, KeyDirectory, RosterKeys, Terms, attempt::Attempt, files::create_private_directory,
    key_directory::omit_damaged,
};

const ABANDONED_DIRECTORY: &str = "abandoned";
/// The name, after the roster version, of the directory that keeps a signing key without a share.
const RETAINED_NAME: &str = "retained";

impl KeyDirectory {
    /// Returns the signing key that this server announces for roster `version`, once it is synced.
    pub fn load_or_create_signing_key(
        &self,
        terms: &Terms,
        version: u32,
    ) -> Result<multisig::SigningKey, Error> {
        let _lock = self.acquire_lock()?;
        let attempt = self.create_attempt(version, terms.proposal_digest)?;
        attempt.store_terms(terms)?;
        if let Some(key) = omit_damaged(attempt.load_signing_key())? {
            return Ok(key);
        }
        let key = multisig::SigningKey::generate(&mut rand::rng());
        attempt.store_signing_key(&key)?;
        Ok(key)
    }

    /// Searches the keys of every roster, since a member that announces none keeps its earlier one.
    pub fn find_signing_key(
        &self,
        public_key: &multisig::PublicKeyBytes,
    ) -> Result<Option<multisig::SigningKey>, Error> {
        let _lock = self.acquire_lock()?;
        self.search_signing_key(public_key)
    }

    /// Stores the keys of an attempt that may never finish, so it prepares no handover. It overwrites
    /// no other's: a server that replays blocks meets earlier attempts again.
    pub fn save_attempt_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        self.store_attempt_keys(terms, roster, keys).map(drop)
    }

    /// Stores the result of the reshare of `terms`. It replaces every other as the pending handover.
    pub fn save_roster_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        let attempt = self.store_attempt_keys(terms, roster, keys)?;
        for (_, other) in self.list_attempts(|version| version == roster.version)? {
            other.erase_consent()?;
        }
        attempt.store_consent()
    }

    /// Returns whether [`Self::save_roster_keys`] has completed, and the keys are intact.
    pub fn has_saved_keys(&self, roster: &Roster) -> Result<bool, Error> {
        let attempt = self.get_attempt(roster.version, roster.compute_digest());
        Ok(attempt.has_consent()? && omit_damaged(attempt.load_keys())?.is_some())
    }

    /// While a proposal is abandoned, this server posts no step for it, connects to none of its
    /// new servers, and does not sign that it is ready.
    pub fn set_abandoned(&self, proposal_digest: &Digest, is_abandoned: bool) -> Result<(), Error> {
        let file = self.get_abandonment_file(proposal_digest);
        if !is_abandoned {
            return Ok(file.erase()?);
        }
        create_private_directory(&self.path.join(ABANDONED_DIRECTORY))?;
        Ok(file.write(&())?)
    }

    pub fn is_abandoned(&self, proposal_digest: &Digest) -> Result<bool, Error> {
        let file = self.get_abandonment_file(proposal_digest);
        file.get_path().try_exists().map_err(Error::wrap_io(file.get_path()))
    }

    /// Copies this server's signing key in `current`, whose share it lacks, out of the keys that are about
    /// to be erased. Returns the directory of the copy. The caller holds the lock.
    pub(crate) fn retain_signing_key(&self, current: &Roster) -> Result<Option<Attempt>, Error> {
        let identity = omit_damaged(self.load_identity().map(Some))?;
        let Some(index) = identity.and_then(|key| current.find_index(&key.get_public_key())) else {
            return Ok(None);
        };
        let public_key = &current.members[usize::from(index)].signing_key;
        let retained = self.get_attempt(current.version, RETAINED_NAME);
        let stored = retained.load_signing_key();
        let is_damaged = stored.is_err();
        if omit_damaged(stored)?.is_none() {
            // The damage may be that of one read, and the file holds no share.
            let Some(key) = self.search_signing_key(public_key)? else {
                return Ok(is_damaged.then_some(retained));
            };
            self.create_attempt(current.version, RETAINED_NAME)?.store_signing_key(&key)?;
        }
        Ok(Some(retained))
    }

    fn store_attempt_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> Result<Attempt, Error> {
        let attempt = self.create_attempt(roster.version, roster.compute_digest())?;
        attempt.store_terms(terms)?;
        attempt.store_keys(roster, keys)?;
        Ok(attempt)
    }

    fn search_signing_key(
        &self,
        public_key: &multisig::PublicKeyBytes,
    ) -> Result<Option<multisig::SigningKey>, Error> {
        for (_, attempt) in self.list_attempts(|_| true)? {
            let roster_key = omit_damaged(attempt.load_keys())?.map(|(_, keys)| keys.signing_key);
            let mut keys = roster_key.into_iter().chain(omit_damaged(attempt.load_signing_key())?);
            if let Some(key) = keys.find(|key| key.get_public_key() == *public_key) {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    fn get_abandonment_file(&self, proposal_digest: &Digest) -> DurableFile {
        DurableFile::new(self.path.join(ABANDONED_DIRECTORY).join(proposal_digest.to_string()))
    }
}
