//! What one member keeps on disk about one ceremony, in the order in which it is written.

use std::{
    fs::{File, ReadDir, TryLockError},
    io::ErrorKind,
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519, multisig};
use qcf_protocol::{Handover, Roster};
use rand::RngExt;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    Error, RosterKeys,
    files::erase_path,
    key_file::{is_damaged, read_private, write_private},
};

/// The source of the signing key and the dealt polynomial, erased when the ceremony completes.
const SEED_FILE: &str = "seed.key";
/// The roster, the signing key and the share, written before the endorsement is sent.
const KEY_FILE: &str = "roster.key";
const ENDORSEMENT_FILE: &str = "endorsements";
/// The [`Terms`] of a reshare, written before any secret.
const TERMS_FILE: &str = "terms";
/// Exists while the operator consents to the handover to this ceremony's roster.
const CONSENT_FILE: &str = "consent";

#[derive(PartialEq, Eq)]
pub(crate) struct Attempt {
    path: PathBuf,
}

/// The fields of a proposal that determine whether its reshare can still be handed over to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub proposal_digest: Digest,
    /// The epoch that the proposal starts.
    pub epoch: u64,
    pub expiry_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct StoredKeys {
    signing_key: [u8; 32],
    share: [u8; 32],
}

impl Attempt {
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    /// Excludes other processes until the returned file is dropped.
    pub fn acquire_lock(&self) -> Result<File, Error> {
        let directory = File::open(&self.path).map_err(Error::wrap_io(&self.path))?;
        match directory.try_lock() {
            Ok(()) => Ok(directory),
            Err(TryLockError::WouldBlock) => Err(Error::AlreadyRunning(self.path.clone())),
            Err(TryLockError::Error(error)) => Err(Error::wrap_io(&self.path)(error)),
        }
    }

    pub fn load_or_create_seed(&self) -> Result<Zeroizing<[u8; 32]>, Error> {
        let path = self.path.join(SEED_FILE);
        if let Some(seed) = read_private(&path)? {
            return Ok(Zeroizing::new(seed));
        }
        let seed: Zeroizing<[u8; 32]> = Zeroizing::new(rand::rng().random());
        write_private(&path, &*seed)?;
        Ok(seed)
    }

    pub fn store_keys(&self, roster: &Roster, keys: &RosterKeys) -> Result<(), Error> {
        let stored = StoredKeys { signing_key: *keys.signing_key.to_bytes(), share: *keys.share };
        write_private(&self.path.join(KEY_FILE), &(roster, stored))
    }

    pub fn load_keys(&self) -> Result<Option<(Roster, RosterKeys)>, Error> {
        let path = self.path.join(KEY_FILE);
        let Some((roster, stored)) = read_private::<(Roster, StoredKeys)>(&path)? else {
            return Ok(None);
        };
        let signing_key = multisig::SigningKey::from_bytes(&stored.signing_key)
            .map_err(|error| Error::InvalidFile { path, reason: error.to_string() })?;
        Ok(Some((roster, RosterKeys { signing_key, share: Zeroizing::new(stored.share) })))
    }

    pub fn has_damaged_keys(&self) -> Result<bool, Error> {
        is_damaged(&self.path.join(KEY_FILE))
    }

    /// The files need not exist.
    pub fn list_files(&self) -> [PathBuf; 5] {
        [SEED_FILE, KEY_FILE, ENDORSEMENT_FILE, TERMS_FILE, CONSENT_FILE]
            .map(|name| self.path.join(name))
    }

    pub fn store_endorsements(&self, endorsements: &[ed25519::Signature]) -> Result<(), Error> {
        write_private(&self.path.join(ENDORSEMENT_FILE), &endorsements)
    }

    /// Completes the ceremony with a verified result that another member obtained.
    pub fn adopt_result(&self, handover: &Handover) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        if self.load_keys()?.is_none_or(|(roster, _)| roster != handover.roster) {
            let path = self.path.display();
            return Err(Error::Invalid(format!(
                "{path} holds no keys for the ceremony's result; propose the reshare again"
            )));
        }
        self.store_endorsements(&handover.endorsements)?;
        self.erase_seed()
    }

    /// Returns the result if the ceremony has completed.
    pub fn load_result(&self) -> Result<Option<Handover>, Error> {
        let endorsements = read_private(&self.path.join(ENDORSEMENT_FILE))?;
        let stored = self.load_keys()?.zip(endorsements);
        Ok(stored.map(|((roster, _), endorsements)| Handover { roster, endorsements }))
    }

    pub fn store_terms(&self, terms: &Terms) -> Result<(), Error> {
        write_private(&self.path.join(TERMS_FILE), terms)
    }

    /// Returns `None` for a founding, for a reshare of a version 1 proposal, and for a damaged file.
    /// Such an attempt is never pending, and is erased at the next handover.
    pub fn load_terms(&self) -> Result<Option<Terms>, Error> {
        match read_private(&self.path.join(TERMS_FILE)) {
            Err(Error::InvalidFile { .. }) => Ok(None),
            result => result,
        }
    }

    pub fn store_consent(&self) -> Result<(), Error> {
        write_private(&self.path.join(CONSENT_FILE), &())
    }

    pub fn has_consent(&self) -> Result<bool, Error> {
        let path = self.path.join(CONSENT_FILE);
        path.try_exists().map_err(Error::wrap_io(&path))
    }

    pub fn erase_consent(&self) -> Result<(), Error> {
        erase_path(&self.path.join(CONSENT_FILE))
    }

    pub fn erase_seed(&self) -> Result<(), Error> {
        erase_path(&self.path.join(SEED_FILE))
    }

    /// Erases the terms last, since they show a later call that an interrupted erasure is due.
    pub fn erase(&self) -> Result<(), Error> {
        self.erase_consent()?;
        self.list_entries()?
            .iter()
            .filter(|path| !path.ends_with(TERMS_FILE))
            .try_for_each(|path| erase_path(path))?;
        erase_path(&self.path)
    }

    /// Returns whether an erasure was interrupted at its last file.
    pub fn has_only_damaged_terms(&self) -> Result<bool, Error> {
        let path = self.path.join(TERMS_FILE);
        Ok(is_damaged(&path)? && self.list_entries()? == [path])
    }

    fn list_entries(&self) -> Result<Vec<PathBuf>, Error> {
        let list_paths = |entries: ReadDir| entries.map(|entry| Ok(entry?.path())).collect();
        match self.path.read_dir().and_then(list_paths) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result.map_err(Error::wrap_io(&self.path)),
        }
    }
}
