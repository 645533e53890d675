//! The replica's view of the key directory, which a simulation replaces.

use anyhow::Context;
use qcf_ceremony::{KeyDirectory, PendingHandover, RestoreMark, RosterKeys, Terms};
use qcf_crypto::{Digest, ed25519::SigningKey, multisig};
use qcf_io::files::{sync_parent, write_atomically};
use qcf_mixnet::KeyShares;
use qcf_protocol::{CompactTransition, Config, Network, Roster};

/// In the vote journal's directory. It holds a height in decimal, and [`MARKED_SUFFIX`].
const LOSS_HEIGHT_NAME: &str = "loss-height";
const MARKED_SUFFIX: &str = " marked";

/// Where a server keeps the keys of its roster versions.
pub trait KeySource: Send + Sync + 'static {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>>;

    /// Erases the keys of every roster before `current`.
    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()>;

    /// Erases the keys of the reshares that can no longer apply after `config` at agreed time
    /// `time_ms`. Returns the completed one, unless the operator has abandoned it.
    fn refresh_handover(
        &self,
        config: &Config,
        time_ms: u64,
    ) -> anyhow::Result<Option<PendingHandover>>;

    fn load_identity(&self) -> anyhow::Result<SigningKey>;

    fn is_abandoned(&self, proposal_digest: &Digest) -> anyhow::Result<bool>;

    /// Returns the signing key that this server announces for roster `version`, once it is durable.
    fn load_or_create_signing_key(
        &self,
        terms: &Terms,
        version: u32,
    ) -> anyhow::Result<multisig::SigningKey>;

    /// A server that lacks its share keeps its signing key, also if that is of an earlier roster.
    fn find_signing_key(
        &self,
        public_key: &multisig::PublicKeyBytes,
    ) -> anyhow::Result<Option<multisig::SigningKey>>;

    fn has_saved_keys(&self, roster: &Roster) -> anyhow::Result<bool>;

    /// Stores the keys of an attempt that may never finish.
    fn save_attempt_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> anyhow::Result<()>;

    /// Stores the result of a reshare, which [`Self::refresh_handover`] then returns while it is pending.
    fn save_roster_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> anyhow::Result<()>;

    fn load_transitions(&self) -> anyhow::Result<Vec<CompactTransition>>;

    /// Keeps the transitions of `network`, so that a server that loses its data still knows its peers.
    /// It never replaces more transitions with fewer.
    fn save_transitions(&self, network: &Network) -> anyhow::Result<()>;

    fn load_mixing_shares(&self, key_number: u64) -> anyhow::Result<Option<KeyShares>>;

    fn save_mixing_shares(&self, key_number: u64, shares: &KeyShares) -> anyhow::Result<()>;

    fn erase_mixing_shares(&self, is_unused: &dyn Fn(u64) -> bool) -> anyhow::Result<()>;

    fn load_restore_mark(&self) -> anyhow::Result<Option<RestoreMark>>;

    fn save_restore_mark(&self, mark: RestoreMark) -> anyhow::Result<()>;

    /// Returns the committed height at which the restore mark kept a run from signing.
    fn load_loss_height(&self) -> Option<u64>;

    fn save_loss_height(&self, height: Option<u64>) -> anyhow::Result<()>;
}

impl KeySource for KeyDirectory {
    fn load_roster_keys(&self, roster: &Roster) -> anyhow::Result<Option<RosterKeys>> {
        match Self::load_roster_keys(self, roster) {
            // The server must keep following to reach the roster that repairs its share.
            Err(error @ qcf_ceremony::Error::InvalidFile { .. }) => {
                tracing::error!(%error, "the roster keys are damaged; unless a later read succeeds, a reshare replaces them");
                Ok(None)
            }
            result => Ok(result?),
        }
    }

    fn erase_retired_keys(&self, current: &Roster) -> anyhow::Result<()> {
        Ok(Self::erase_retired_keys(self, current)?)
    }

    fn refresh_handover(
        &self,
        config: &Config,
        time_ms: u64,
    ) -> anyhow::Result<Option<PendingHandover>> {
        self.erase_abandoned_keys(config, time_ms)?;
        Ok(self.load_pending_handover(config)?)
    }

    fn load_identity(&self) -> anyhow::Result<SigningKey> {
        Ok(Self::load_identity(self)?)
    }

    fn is_abandoned(&self, proposal_digest: &Digest) -> anyhow::Result<bool> {
        Ok(Self::is_abandoned(self, proposal_digest)?)
    }

    fn load_or_create_signing_key(
        &self,
        terms: &Terms,
        version: u32,
    ) -> anyhow::Result<multisig::SigningKey> {
        Ok(Self::load_or_create_signing_key(self, terms, version)?)
    }

    fn find_signing_key(
        &self,
        public_key: &multisig::PublicKeyBytes,
    ) -> anyhow::Result<Option<multisig::SigningKey>> {
        Ok(Self::find_signing_key(self, public_key)?)
    }

    fn has_saved_keys(&self, roster: &Roster) -> anyhow::Result<bool> {
        Ok(Self::has_saved_keys(self, roster)?)
    }

    fn save_attempt_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> anyhow::Result<()> {
        Ok(Self::save_attempt_keys(self, terms, roster, keys)?)
    }

    fn save_roster_keys(
        &self,
        terms: &Terms,
        roster: &Roster,
        keys: &RosterKeys,
    ) -> anyhow::Result<()> {
        Ok(Self::save_roster_keys(self, terms, roster, keys)?)
    }

    fn load_transitions(&self) -> anyhow::Result<Vec<CompactTransition>> {
        match Self::load_transitions(self) {
            // The snapshot and the peers have them too, and the first snapshot saves them again.
            Err(error @ qcf_ceremony::Error::InvalidFile { .. }) => {
                tracing::error!(%error, "ignoring the damaged list of changes; check the disk");
                Ok(Vec::new())
            }
            result => Ok(result?),
        }
    }

    fn save_transitions(&self, network: &Network) -> anyhow::Result<()> {
        Ok(Self::save_transitions(self, network)?)
    }

    fn load_mixing_shares(&self, key_number: u64) -> anyhow::Result<Option<KeyShares>> {
        Ok(Self::load_mixing_shares(self, key_number)?)
    }

    fn save_mixing_shares(&self, key_number: u64, shares: &KeyShares) -> anyhow::Result<()> {
        Ok(Self::save_mixing_shares(self, key_number, shares)?)
    }

    fn erase_mixing_shares(&self, is_unused: &dyn Fn(u64) -> bool) -> anyhow::Result<()> {
        Ok(Self::erase_mixing_shares(self, is_unused)?)
    }

    fn load_restore_mark(&self) -> anyhow::Result<Option<RestoreMark>> {
        Ok(Self::load_restore_mark(self)?)
    }

    fn save_restore_mark(&self, mark: RestoreMark) -> anyhow::Result<()> {
        Ok(Self::save_restore_mark(self, mark)?)
    }

    /// A file that is unreadable or damaged overrides nothing, which is the safe result.
    fn load_loss_height(&self) -> Option<u64> {
        let text = std::fs::read_to_string(self.get_vote_directory().join(LOSS_HEIGHT_NAME));
        text.ok()?.strip_suffix(MARKED_SUFFIX)?.parse().ok()
    }

    fn save_loss_height(&self, height: Option<u64>) -> anyhow::Result<()> {
        let path = self.get_vote_directory().join(LOSS_HEIGHT_NAME);
        let result = match height {
            Some(height) => {
                write_atomically(&path, format!("{height}{MARKED_SUFFIX}").as_bytes(), 0o600)
            }
            None if !path.try_exists()? => Ok(()),
            None => std::fs::remove_file(&path).and_then(|()| sync_parent(&path)),
        };
        result.with_context(|| format!("cannot update {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::replica::testing::Fixture;

    #[test]
    fn a_loss_height_is_loaded_as_it_was_saved() {
        let directory = tempfile::tempdir().unwrap();
        let keys = KeyDirectory::create(&directory.path().join("keys")).unwrap();
        fs::create_dir_all(keys.get_vote_directory()).unwrap();
        for expected in [Some(7), None] {
            keys.save_loss_height(expected).unwrap();
            assert_eq!(keys.load_loss_height(), expected);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn unreadable_saved_transitions_fail_no_start_and_the_next_save_heals_them() {
        let (directory, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let keys = KeyDirectory::create(directory.path()).unwrap();
        let epoch = fixture.create_next_epoch(&fixture.build_last_block(fixture.get_parameters()));
        // A read at offset 0 fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", directory.path().join("network.toml"))
            .unwrap();
        keys.check_network(&epoch.network).unwrap();
        assert!(KeySource::load_transitions(&keys).unwrap().is_empty());
        keys.save_transitions(&epoch.network).unwrap();
        assert_eq!(keys.load_transitions().unwrap().len(), 1);
    }

    #[test]
    fn a_flipped_bit_in_the_saved_transitions_fails_no_start_and_the_next_save_heals_it() {
        let (directory, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let keys = KeyDirectory::create(&directory.path().join("keys")).unwrap();
        let epoch = fixture.create_next_epoch(&fixture.build_last_block(fixture.get_parameters()));
        let (path, expected) =
            (directory.path().join("keys/network.toml"), epoch.network.list_transitions());
        keys.save_transitions(&epoch.network).unwrap();
        let original = fs::read(&path).unwrap();
        for offset in (0..original.len()).step_by((original.len() / 64) | 1) {
            let mut content = original.clone();
            content[offset] ^= 1 << (offset % 8);
            fs::write(&path, content).unwrap();
            let transitions = KeySource::load_transitions(&keys).unwrap();
            assert!(transitions.is_empty() || transitions == expected, "offset {offset}");
            keys.save_transitions(&epoch.network).unwrap();
            assert!(keys.load_transitions().unwrap() == expected, "offset {offset}");
        }
    }
}
