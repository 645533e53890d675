//! What one member keeps on disk about one founding or reshare, in the order in which it is written.

use std::{
    fs::{File, TryLockError},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519, multisig};
use qcf_io::files::{DurableFile, list_directory};
use qcf_protocol::{Handover, Roster};
use rand::RngExt;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{Error, RosterKeys, files::erase_path, key_directory::omit_damaged};

/// The source of the signing key and the dealt polynomial, erased when the ceremony completes.
const SEED_FILE: &str = "seed.key";
/// A signing key whose share this server does not hold yet.
const SIGNING_KEY_FILE: &str = "signing.key";
/// The roster, the signing key and the share.
const KEY_FILE: &str = "roster.key";
const ENDORSEMENT_FILE: &str = "endorsements";
/// Two copies of the [`Terms`] of a reshare, written before any secret. Without them, only the next
/// handover would erase the share of an abandoned reshare.
const TERMS_FILES: [&str; 2] = ["terms", "terms-copy"];
/// Marks the reshare whose handover this server prepares.
const CONSENT_FILE: &str = "consent";
const FILE_NAMES: [&str; 7] = [
    CONSENT_FILE,
    SEED_FILE,
    SIGNING_KEY_FILE,
    KEY_FILE,
    ENDORSEMENT_FILE,
    TERMS_FILES[1],
    TERMS_FILES[0],
];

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
        let file = self.get_file(SEED_FILE);
        if let Some(seed) = file.read()? {
            return Ok(Zeroizing::new(seed));
        }
        let seed: Zeroizing<[u8; 32]> = Zeroizing::new(rand::rng().random());
        file.write(&*seed)?;
        Ok(seed)
    }

    pub fn store_keys(&self, roster: &Roster, keys: &RosterKeys) -> Result<(), Error> {
        let stored = StoredKeys { signing_key: *keys.signing_key.to_bytes(), share: *keys.share };
        Ok(self.get_file(KEY_FILE).write(&(roster, stored))?)
    }

    pub fn load_keys(&self) -> Result<Option<(Roster, RosterKeys)>, Error> {
        let path = self.path.join(KEY_FILE);
        let Some((roster, stored)) = DurableFile::new(&path).read::<(Roster, StoredKeys)>()? else {
            return Ok(None);
        };
        let signing_key = decode_signing_key(path, &stored.signing_key)?;
        Ok(Some((roster, RosterKeys { signing_key, share: Zeroizing::new(stored.share) })))
    }

    pub fn store_signing_key(&self, key: &multisig::SigningKey) -> Result<(), Error> {
        Ok(self.get_file(SIGNING_KEY_FILE).write(&*key.to_bytes())?)
    }

    pub fn load_signing_key(&self) -> Result<Option<multisig::SigningKey>, Error> {
        let bytes = self.get_file(SIGNING_KEY_FILE).read()?.map(Zeroizing::new);
        bytes.map(|bytes| decode_signing_key(self.path.join(SIGNING_KEY_FILE), &bytes)).transpose()
    }

    pub fn has_damaged_keys(&self) -> Result<bool, Error> {
        Ok(self.get_file(KEY_FILE).is_damaged()?)
    }

    /// The files need not exist.
    pub fn list_files(&self) -> [DurableFile; FILE_NAMES.len()] {
        FILE_NAMES.map(|name| self.get_file(name))
    }

    pub fn store_endorsements(&self, endorsements: &[ed25519::Signature]) -> Result<(), Error> {
        Ok(self.get_file(ENDORSEMENT_FILE).write(&endorsements)?)
    }

    /// Returns the result if the ceremony has completed.
    pub fn load_result(&self) -> Result<Option<Handover>, Error> {
        let endorsements = self.get_file(ENDORSEMENT_FILE).read()?;
        let stored = self.load_keys()?.zip(endorsements);
        Ok(stored.map(|((roster, _), endorsements)| Handover { roster, endorsements }))
    }

    pub fn store_terms(&self, terms: &Terms) -> Result<(), Error> {
        TERMS_FILES.iter().try_for_each(|name| Ok(self.get_file(name).write(terms)?))
    }

    /// Returns `None` for a founding, for a reshare of a version 1 proposal, and if both copies are damaged.
    /// Such an attempt is never pending, and is erased at the next handover.
    pub fn load_terms(&self) -> Result<Option<Terms>, Error> {
        let load_copy = |name| omit_damaged(self.get_file(name).read().map_err(Error::from));
        TERMS_FILES.into_iter().find_map(|name| load_copy(name).transpose()).transpose()
    }

    /// Replaces a damaged copy of the terms, or one that an earlier release did not write.
    pub fn restore_terms(&self) -> Result<(), Error> {
        self.load_terms()?.map_or(Ok(()), |terms| self.store_terms(&terms))
    }

    pub fn store_consent(&self) -> Result<(), Error> {
        Ok(self.get_file(CONSENT_FILE).write(&())?)
    }

    pub fn has_consent(&self) -> Result<bool, Error> {
        let path = self.path.join(CONSENT_FILE);
        path.try_exists().map_err(Error::wrap_io(&path))
    }

    pub fn erase_consent(&self) -> Result<(), Error> {
        Ok(self.get_file(CONSENT_FILE).erase()?)
    }

    /// Also erases the other copy of the signing key.
    pub fn erase_seed(&self) -> Result<(), Error> {
        self.get_file(SIGNING_KEY_FILE).erase()?;
        Ok(self.get_file(SEED_FILE).erase()?)
    }

    /// Erases the terms last, since they show a later call that an interrupted erasure is due.
    pub fn erase(&self) -> Result<(), Error> {
        let version = parse_roster_version(&self.path);
        // A copied link may lead to the keys of another roster.
        if matches!(self.load_keys(), Ok(Some((roster, _))) if Some(roster.version) != version) {
            erase_path(&self.path.join(KEY_FILE))?;
        }
        self.erase_consent()?;
        let entries = self.list_entries()?;
        entries.iter().filter(|path| !is_key_file(path)).try_for_each(|path| erase_path(path))?;
        self.list_files().iter().try_for_each(DurableFile::erase)?;
        erase_path(&self.path)
    }

    /// Returns whether an erasure was interrupted at its last file.
    pub fn has_only_damaged_terms(&self) -> Result<bool, Error> {
        let file = self.get_file(TERMS_FILES[0]);
        Ok(file.is_damaged()? && self.list_entries()? == [file.get_path()])
    }

    fn get_file(&self, name: &str) -> DurableFile {
        DurableFile::new(self.path.join(name))
    }

    fn list_entries(&self) -> Result<Vec<PathBuf>, Error> {
        list_directory(&self.path).map_err(Error::wrap_io(&self.path))
    }
}

fn decode_signing_key(path: PathBuf, bytes: &[u8; 32]) -> Result<multisig::SigningKey, Error> {
    multisig::SigningKey::from_bytes(bytes).map_err(|error| Error::InvalidFile {
        path,
        reason: error.to_string(),
        source: None,
    })
}

/// Returns whether `path` has the name of a file of an attempt.
pub(crate) fn is_key_file(path: &Path) -> bool {
    FILE_NAMES.iter().any(|name| path.ends_with(name))
}

/// Returns the roster version in the name of an attempt's directory.
pub(crate) fn parse_roster_version(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.split_once('-')?.0.parse().ok()
}
