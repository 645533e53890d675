//! Codenames: a few words from which another device restores a source's requests.
//!
//! `docs/users/codenames.md` has the formats, and `send::backup` uploads the records.

mod repeat;
mod restore;
mod scan;
mod words;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{Address, Digest, Network, backup::BackupKey};
use zeroize::ZeroizeOnDrop;

pub(crate) use self::restore::{AcceptedRequest, RestoredRequest, get_backup_slot_delay_ms};
#[cfg(test)]
pub(crate) use self::scan::BackupScan;
pub use self::{
    restore::RestoreReport,
    words::{Codename, CodenameError},
};
use crate::{
    Client, Error, Profile, ProfileError,
    profile::{Entry, StorageResult, Transaction, hash_passphrase},
};

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct StoredCodename {
    codename: Codename,
    seed: [u8; 32],
}

/// The id of an open request whose backup has a receipt.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedBackup(pub Digest);

impl Entry for StoredCodename {
    const TABLE: &'static str = "codename";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for SavedBackup {
    const TABLE: &'static str = "saved_backup";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl StoredCodename {
    /// Runs Argon2id.
    fn new(codename: Codename, network: &Network) -> Self {
        let salt = hash_labeled("qcf-v1-codename-salt", network.get_id());
        Self { seed: *hash_passphrase(&codename.to_words(), &salt.0), codename }
    }
}

impl Client {
    /// Returns the profile's codename, and creates it at the first call. Uses no network.
    ///
    /// From then on each anonymous request leaves with a backup record, at the price of a second proof
    /// of work. Call [`Self::back_up_requests`] for the earlier ones.
    pub async fn get_codename(&self) -> Result<Codename, Error> {
        let network = self.core.get_network();
        let stored = self.profile.run_blocking(move |profile| {
            if let Some(stored) = profile.read(|transaction| transaction.get(&()))? {
                return Ok(stored);
            }
            let created = StoredCodename::new(Codename::generate(), &network);
            profile.write(|transaction| transaction.adopt_codename(created, &network))
        });
        Ok(stored.await?.codename.clone())
    }
}

impl Profile {
    /// Returns whether [`Client::get_codename`] or a restore has given the profile a codename.
    pub fn has_codename(&self) -> Result<bool, ProfileError> {
        self.read(|transaction| Ok(transaction.get::<StoredCodename>(&())?.is_some()))
    }
}

impl Transaction<'_> {
    /// Returns the key of the backups of requests to `recipient`, if the profile has a codename.
    pub(crate) fn derive_backup_key(
        &self,
        recipient: &Address,
    ) -> StorageResult<Option<BackupKey>> {
        Ok(self.get::<StoredCodename>(&())?.map(|it| BackupKey::derive(&it.seed, recipient)))
    }

    /// Stores `codename` unless the profile has one, and returns the profile's.
    fn adopt_codename(
        &self,
        codename: StoredCodename,
        network: &Network,
    ) -> StorageResult<StoredCodename> {
        let codename = self.get(&())?.unwrap_or(codename);
        self.store_network(network)?;
        self.put(&codename).map(|()| codename)
    }
}
