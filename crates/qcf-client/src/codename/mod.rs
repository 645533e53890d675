//! Codenames: a few words from which another device restores a source's requests.
//!
//! `docs/codenames.md` has the formats, and `send::backup` uploads the records.

mod repeat;
mod restore;
mod scan;
mod words;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    Digest, Network,
    backup::{BackupKey, RequestBackup},
};
use zeroize::ZeroizeOnDrop;

pub(crate) use self::restore::RestoredRequest;
pub use self::{
    restore::RestoreReport,
    words::{Codename, CodenameError},
};
use crate::{
    Client, Error, Mailbox, OutboxEntry, Profile, ProfileError,
    profile::{Entry, OpenRequest, SentRequest, StorageResult, Transaction, hash_passphrase},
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
    /// From then on each anonymous request is followed by a backup record, at the price of a second
    /// send. Call [`Self::back_up_requests`] for the earlier ones.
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

    /// Returns the open anonymous requests for whose backup the profile has no receipt. There are none
    /// without a codename.
    pub fn list_missing_backups(&self) -> Result<Vec<Digest>, ProfileError> {
        self.read(|transaction| {
            let mut ids = Vec::new();
            for request in transaction.list::<OpenRequest>()? {
                ids.extend(transaction.find_missing_backup(&request.id)?.map(|_| request.id));
            }
            Ok(ids)
        })
    }
}

impl Transaction<'_> {
    /// The replies to a named request arrive in the own mailbox, which no codename reads.
    pub(crate) fn find_missing_backup(
        &self,
        id: &Digest,
    ) -> StorageResult<Option<(BackupKey, RequestBackup)>> {
        let Some(codename) = self.get::<StoredCodename>(&())? else { return Ok(None) };
        let (
            Some(OpenRequest { mailbox: Mailbox::Reply(_), key, .. }),
            None::<SavedBackup>,
            Some(sent),
            Some(entry),
        ) = (
            self.get(id)?,
            self.get(id)?,
            self.get::<SentRequest>(id)?,
            self.get::<OutboxEntry>(id)?,
        )
        else {
            return Ok(None);
        };
        let note = self.get_sent_draft(id)?.map(|sent| sent.draft.note).unwrap_or_default();
        let backup = RequestBackup::new(*id, entry.get_log().period, &key, sent.token, note);
        Ok(Some((BackupKey::derive(&codename.seed, &sent.address), backup)))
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
