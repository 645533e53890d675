//! A server's secrets on disk.
//!
//! ```text
//! abandoned/<proposal digest>                one for each reshare that the operator has abandoned
//! identity.key
//! mixing/<key number>                        the shares of each mixing key in use
//! network.toml                               the configurations since the founding, if any
//! restore                                    exists if the directory was restored from a copy
//! rosters/<roster version>-<ceremony id>/    one for the founding and for each reshare
//! votes/                                     the consensus vote journal
//! votes.sequence                             the journal's write of the last vote
//! votes/network-id                           the network of that journal
//! ```

use std::{
    fmt::Display,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519, multisig};
use qcf_io::files::{
    DurableFile, is_media_error, list_directory, restore_network_file, write_atomically,
};
use qcf_protocol::{CompactTransition, Config, Network, Roster};
use zeroize::Zeroizing;

use crate::{
    Error,
    attempt::{Attempt, Terms, parse_roster_version},
    files::{check_erasable, create_private_directory, create_signing_key, load_signing_key},
    plan::Plan,
};

const IDENTITY_FILE: &str = "identity.key";
const NETWORK_FILE: &str = "network.toml";
const RESTORE_FILE: &str = "restore";
const ROSTER_DIRECTORY: &str = "rosters";
const VOTE_DIRECTORY: &str = "votes";
/// The vote journal keeps it beside its directory.
const VOTE_SEQUENCE_FILE: &str = "votes.sequence";
const VOTE_NETWORK_FILE: &str = "network-id";

#[derive(Clone, Debug)]
pub struct KeyDirectory {
    pub(crate) path: PathBuf,
}

/// The secrets that a server holds for one roster version, zeroized on drop.
#[derive(Clone)]
pub struct RosterKeys {
    pub signing_key: multisig::SigningKey,
    /// The share of the master key, as a big-endian scalar.
    pub share: Zeroizing<[u8; 32]>,
}

/// A completed reshare that this server's operator has not abandoned. The server holds the keys of
/// `roster`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingHandover {
    pub terms: Terms,
    pub roster: Roster,
}

/// Says that the directory was restored from a copy, so that its vote journal may lack votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RestoreMark {
    /// The lost votes may be of any view.
    Pending,
    /// Every lost vote precedes `first_signable_view` of `epoch`.
    Resolved { epoch: u64, first_signable_view: u64 },
}

impl RestoreMark {
    /// Returns whether this mark allows for every lost vote that `other` does.
    pub fn covers(self, other: Self) -> bool {
        let get_bound = |mark| match mark {
            Self::Pending => (u64::MAX, u64::MAX),
            Self::Resolved { epoch, first_signable_view } => (epoch, first_signable_view),
        };
        get_bound(self) >= get_bound(other)
    }
}

impl KeyDirectory {
    /// Creates the directory and its identity key. Existing keys are kept.
    pub fn create(path: &Path) -> Result<Self, Error> {
        create_private_directory(path)?;
        create_signing_key(&path.join(IDENTITY_FILE))?;
        Self::open(path)
    }

    /// Fails unless `path` holds a valid identity key.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let directory = Self { path: path.into() };
        directory.load_identity()?;
        Ok(directory)
    }

    pub fn load_identity(&self) -> Result<ed25519::SigningKey, Error> {
        load_signing_key(&self.path.join(IDENTITY_FILE))
    }

    /// Fails if the saved network or that of the vote journal is not `network`, or if there are keys
    /// and none is of `network`.
    /// Keys are erased by their roster version alone, so this must precede any use of `network`.
    /// A damaged file shows nothing, and a founding that failed may have left keys of no network.
    pub fn check_network(&self, network: &Network) -> Result<(), Error> {
        let create_error = |name| {
            Error::Invalid(format!(
                "{} belongs to another network than network_file, whose network_id is {}; check \
                 key_directory and network_file",
                self.path.join(name).display(),
                network.get_id()
            ))
        };
        let mut rosters = Vec::new();
        for (_, attempt) in self.list_attempts(|_| true)? {
            rosters.extend(omit_damaged(attempt.load_keys())?.map(|(roster, _)| roster));
        }
        // Anyone can copy the master public key into a genesis whose signing keys he holds.
        let first_roster = &network.get_genesis().config.roster;
        let is_of_network = |roster: &Roster| match roster.version {
            0 => roster == first_roster,
            _ => roster.polynomial.first() == first_roster.polynomial.first(),
        };
        if !rosters.is_empty() && !rosters.iter().any(is_of_network) {
            return Err(create_error(ROSTER_DIRECTORY));
        }
        if omit_damaged(self.load_network())?.is_some_and(|it| it.get_id() != network.get_id()) {
            return Err(create_error(NETWORK_FILE));
        }
        let file = DurableFile::new(self.get_vote_directory().join(VOTE_NETWORK_FILE));
        match omit_damaged(file.read::<Digest>().map_err(Error::from))? {
            Some(id) if id != *network.get_id() => Err(create_error(VOTE_DIRECTORY)),
            _ => Ok(()),
        }
    }

    /// Records that the vote journal is of `network`, which has passed [`Self::check_network`]. The
    /// engine would replay a journal of any network. The journal's directory must exist.
    pub fn save_vote_network(&self, network: &Network) -> Result<(), Error> {
        Ok(DurableFile::new(self.get_vote_directory().join(VOTE_NETWORK_FILE))
            .write(network.get_id())?)
    }

    /// Returns `None` if this server is not a member of `roster` or has lost its keys. A damaged
    /// file is an error unless another file holds the keys.
    pub fn load_roster_keys(&self, roster: &Roster) -> Result<Option<RosterKeys>, Error> {
        let mut result = Ok(None);
        for (_, attempt) in self.list_attempts(|version| version == roster.version)? {
            match attempt.load_keys() {
                Ok(Some((stored, keys))) if stored == *roster => return Ok(Some(keys)),
                Ok(_) => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Overwrites and removes the keys of the rosters before `current` and of other ceremonies for
    /// its version. Keeps those of later versions, whose handover may be pending, and damaged keys of
    /// its version while they may be the share. Without the share, it keeps the signing key that opens it.
    pub fn erase_retired_keys(&self, current: &Roster) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        let attempts = self.list_attempts(|version| version <= current.version)?;
        let share_index = attempts.iter().position(|(_, attempt)| {
            matches!(attempt.has_damaged_keys(), Ok(false))
                && matches!(attempt.load_keys(), Ok(Some((roster, _))) if roster == *current)
        });
        let retained = match share_index {
            Some(_) => None,
            None => self.retain_signing_key(current)?,
        };
        for (index, (version, attempt)) in attempts.into_iter().enumerate() {
            if retained.as_ref() == Some(&attempt) {
                continue;
            }
            if version == current.version && attempt.has_damaged_keys()? {
                // An interrupted erasure leaves zeros. The share itself may fail only this second read.
                if share_index.is_some_and(|share_index| share_index != index) {
                    attempt.erase()?;
                }
                continue;
            }
            let stored = if version == current.version { attempt.load_keys() } else { Ok(None) };
            match stored {
                Ok(Some((roster, _))) if roster == *current => attempt.erase_seed()?,
                Ok(_) => attempt.erase()?,
                Err(Error::InvalidFile { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Erases the secrets of each reshare that no block can apply any more: another change has
    /// started its epoch, or it has expired. `config` is verified, and `time_ms` is the time of a
    /// finalized block that leads to `config` or precedes it.
    pub fn erase_abandoned_keys(&self, config: &Config, time_ms: u64) -> Result<(), Error> {
        let is_abandoned = |terms: Terms| terms.epoch <= config.epoch || terms.expiry_ms < time_ms;
        for (_, attempt) in self.list_attempts(|version| version > config.roster.version)? {
            if attempt.load_terms()?.is_some_and(is_abandoned)
                || attempt.has_only_damaged_terms()?
            {
                attempt.erase()?;
            }
        }
        // A member may have lost only the keys of its roster, and its shares then still count.
        if self.list_attempts(|_| true)?.is_empty()
            && config.roster.find_index(&self.load_identity()?.get_public_key()).is_none()
        {
            self.erase_mixing_shares(|_| true)?;
        }
        Ok(())
    }

    /// Fails if the server could not erase the files of a ceremony or a mixing key. It takes the owner of the identity
    /// key for the server's user, since the caller may be root.
    pub fn check_erasable(&self) -> Result<(), Error> {
        let path = self.path.join(IDENTITY_FILE);
        let user_id = fs::metadata(&path).map_err(Error::wrap_io(&path))?.uid();
        check_erasable(&self.path.join(ROSTER_DIRECTORY), user_id)?;
        check_erasable(&self.get_mixing_directory(), user_id)
    }

    /// Returns whether there are files of a reshare that has not applied in `config`.
    pub fn has_later_reshare(&self, config: &Config) -> Result<bool, Error> {
        Ok(!self.list_attempts(|version| version > config.roster.version)?.is_empty())
    }

    /// Returns the key files that fail their checksums.
    pub fn list_damaged_files(&self) -> Result<Vec<PathBuf>, Error> {
        let mut paths = Vec::new();
        for file in self.list_required_files()?.into_iter().chain(self.list_share_files()?) {
            paths.extend(file.is_damaged()?.then(|| file.get_path().to_owned()));
        }
        Ok(paths)
    }

    /// Returns the key files without the shares of the mixing keys, which the other servers can replace.
    fn list_required_files(&self) -> Result<Vec<DurableFile>, Error> {
        let attempts = self.list_attempts(|_| true)?;
        let attempt_files = attempts.iter().flat_map(|(_, attempt)| attempt.list_files());
        let files = [IDENTITY_FILE, RESTORE_FILE].map(|name| self.get_file(name));
        Ok(files.into_iter().chain(attempt_files).collect())
    }

    /// Rewrites each key file that has one flipped bit, and logs those with more damage.
    pub fn repair_files(&self) -> Result<(), Error> {
        for (_, attempt) in self.list_attempts(|_| true)? {
            // The server runs without the second copy, as on a read-only mount.
            if let Err(error) = attempt.restore_terms() {
                tracing::error!(%error, "cannot store both copies of the terms of a reshare");
            }
        }
        let repair_file = |file: &DurableFile| {
            let path = file.get_path().display();
            match file.is_damaged()? {
                true if file.repair()? => tracing::warn!(%path, "corrected a bit of a key file"),
                true => tracing::error!(%path, "a key file is damaged"),
                false => {}
            }
            Ok(())
        };
        let log_error =
            |error: Error| tracing::error!(%error, "cannot check the shares of a mixing key");
        for file in self.list_share_files().map_err(log_error).unwrap_or_default() {
            repair_file(&file).unwrap_or_else(log_error);
        }
        self.list_required_files()?.iter().try_for_each(repair_file)
    }

    /// Returns the reshare that would end the epoch of `config`, unless the operator has abandoned it.
    pub fn load_pending_handover(&self, config: &Config) -> Result<Option<PendingHandover>, Error> {
        for (_, attempt) in self.list_attempts(|version| version > config.roster.version)? {
            if attempt.has_consent()?
                && let Some(terms) = attempt.load_terms()?
                && terms.epoch == config.epoch + 1
                && !self.is_abandoned(&terms.proposal_digest)?
                && let Some((roster, _)) = attempt.load_keys()?
            {
                return Ok(Some(PendingHandover { terms, roster }));
            }
        }
        Ok(None)
    }

    /// Returns the network that was last saved here, which is none before its first change. A file on a
    /// bad sector is damaged.
    pub fn load_network(&self) -> Result<Option<Network>, Error> {
        let path = self.path.join(NETWORK_FILE);
        let exists = path.try_exists().map_err(Error::wrap_io(&path))?;
        match exists.then(|| restore_network_file(&path).map_err(Error::from)).transpose() {
            Err(Error::Io { path, source }) if is_media_error(&source) => {
                Err(Error::InvalidFile { path, reason: source.to_string(), source: Some(source) })
            }
            result => result,
        }
    }

    /// Returns the transitions of [`Self::load_network`].
    pub fn load_transitions(&self) -> Result<Vec<CompactTransition>, Error> {
        Ok(self.load_network()?.map_or_else(Vec::new, |network| network.list_transitions()))
    }

    /// Like [`Self::load_transitions`], and returns none if the file is damaged.
    pub fn load_intact_transitions(&self) -> Result<Vec<CompactTransition>, Error> {
        Ok(omit_damaged(self.load_transitions().map(Some))?.unwrap_or_default())
    }

    /// Does nothing if the saved network has as many transitions. The server's tasks may
    /// call it at the same time.
    pub fn save_transitions(&self, network: &Network) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        if self
            .load_transitions()
            .is_ok_and(|transitions| transitions.len() as u64 >= network.get_config().epoch)
        {
            return Ok(());
        }
        let path = self.path.join(NETWORK_FILE);
        write_atomically(&path, network.to_toml().as_bytes(), 0o600).map_err(Error::wrap_io(&path))
    }

    /// A damaged mark counts as [`RestoreMark::Pending`].
    pub fn load_restore_mark(&self) -> Result<Option<RestoreMark>, Error> {
        match self.get_file(RESTORE_FILE).read().map_err(Error::from) {
            Err(Error::InvalidFile { .. }) => Ok(Some(RestoreMark::Pending)),
            result => result,
        }
    }

    pub fn save_restore_mark(&self, mark: RestoreMark) -> Result<(), Error> {
        Ok(self.get_file(RESTORE_FILE).write(&mark)?)
    }

    /// The directory may not exist yet.
    pub fn get_vote_directory(&self) -> PathBuf {
        self.path.join(VOTE_DIRECTORY)
    }

    /// Excludes every other holder until the result is dropped.
    pub(crate) fn acquire_lock(&self) -> Result<File, Error> {
        let lock =
            File::open(&self.path).and_then(|directory| directory.lock().map(|()| directory));
        lock.map_err(Error::wrap_io(&self.path))
    }

    /// Fails if a server has run with this directory in a network that the founding `plan` did not
    /// create. Its vote journal, restore mark and transitions would stop the new network.
    pub(crate) fn check_founding(&self, plan: &Plan) -> Result<(), Error> {
        let is_present = |path: PathBuf| path.try_exists().map_err(Error::wrap_io(&path));
        let mut has_served = false;
        for name in [VOTE_DIRECTORY, VOTE_SEQUENCE_FILE, RESTORE_FILE, NETWORK_FILE] {
            has_served |= is_present(self.path.join(name))?;
        }
        if has_served && !is_present(self.get_attempt_path(0, plan.id))? {
            return Err(Error::Invalid(format!(
                "key_directory {} belongs to another network or to a later roster; a new network \
                 needs an empty key_directory and a new `qcf server init`",
                self.path.display()
            )));
        }
        Ok(())
    }

    pub(crate) fn has_completed(&self, plan: &Plan) -> Result<bool, Error> {
        Ok(self.get_attempt(0, plan.id).load_result()?.is_some())
    }

    pub(crate) fn get_attempt(&self, version: u32, name: impl Display) -> Attempt {
        Attempt::new(self.get_attempt_path(version, name))
    }

    pub(crate) fn create_attempt(
        &self,
        version: u32,
        name: impl Display,
    ) -> Result<Attempt, Error> {
        let path = self.get_attempt_path(version, name);
        create_private_directory(&self.path.join(ROSTER_DIRECTORY))?;
        create_private_directory(&path)?;
        Ok(Attempt::new(path))
    }

    fn get_file(&self, name: &str) -> DurableFile {
        DurableFile::new(self.path.join(name))
    }

    fn get_attempt_path(&self, version: u32, name: impl Display) -> PathBuf {
        self.path.join(ROSTER_DIRECTORY).join(format!("{version}-{name}"))
    }

    /// Returns each attempt whose roster version passes `filter`, with that version.
    pub(crate) fn list_attempts(
        &self,
        filter: impl Fn(u32) -> bool,
    ) -> Result<Vec<(u32, Attempt)>, Error> {
        let parent = self.path.join(ROSTER_DIRECTORY);
        let entries = list_directory(&parent).map_err(Error::wrap_io(&parent))?;
        let parse_entry = |path: PathBuf| {
            let version = parse_roster_version(&path)?;
            filter(version).then(|| (version, Attempt::new(path)))
        };
        Ok(entries.into_iter().filter_map(parse_entry).collect())
    }
}

pub(crate) fn omit_damaged<T>(result: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::InvalidFile { .. }) => Ok(None),
        result => result,
    }
}
