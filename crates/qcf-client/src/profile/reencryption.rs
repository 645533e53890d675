//! Moves every row of a profile under a new key.

use rusqlite::params;

use super::{
    Profile, ProfileError, ProfileSecret, StorageResult, Transaction,
    cipher::Cipher,
    database::{Cache, describe_damage},
    manifest::{Manifest, RowIndex},
    vault::{VaultRow, is_vault_table},
};

/// Restores the previous passphrase or key if it is dropped before [`Self::keep`], which blocks on
/// the disk. A caller who never learns of the change would otherwise be locked out.
#[must_use]
pub struct SecretChange {
    profile: Profile,
    previous_cipher: Option<Cipher>,
}

impl Profile {
    /// Like [`Self::set_secret`], for a result that can be cancelled on its way to the caller.
    /// Keep or drop the result before the next change, which its drop would undo too.
    pub fn change_secret(
        &self,
        secret: Option<ProfileSecret>,
    ) -> Result<SecretChange, ProfileError> {
        let cipher = Cipher::generate(secret).map_err(|kind| self.describe_error(kind))?;
        let previous_cipher = self.use_database(|database| database.replace_cipher(cipher))?;
        Ok(SecretChange { profile: self.clone(), previous_cipher: Some(previous_cipher) })
    }
}

impl SecretChange {
    pub fn keep(mut self) {
        self.previous_cipher = None;
    }
}

impl Drop for SecretChange {
    fn drop(&mut self) {
        if let Some(cipher) = self.previous_cipher.take() {
            // No caller is left to get the error.
            let _ = self.profile.database.lock().replace_cipher(cipher);
        }
    }
}

impl Transaction<'_> {
    /// The rows of a vault never become rows of the file in between, since SQLite's allocation of
    /// pages would then show their number and sizes. The transaction is unusable afterwards.
    pub(super) fn reencrypt(&self, cipher: &Cipher) -> StorageResult<()> {
        let mut vault_rows = self.take_vault_rows()?;
        let target = Transaction { cipher, cache: Cache::default(), ..*self };
        target.start_manifest(Manifest::default());
        for (table, old_index) in self.list_file_rows()? {
            let sealed = self.read_row(&table, &old_index)?.unwrap_or_default();
            if is_vault_table(&table) {
                self.delete_row(&table, &old_index)?;
                vault_rows.push((old_index, (table, sealed)));
                continue;
            }
            let (index, sealed) = self.reseal_row(cipher, &table, &sealed)?;
            let mut rename = self.inner.prepare_cached("UPDATE entry SET key = ? WHERE key = ?")?;
            rename.execute(params![index, old_index])?;
            target.write_row(&table, index, &sealed)?;
        }
        let reseal = |(_, (table, sealed)): VaultRow| {
            let (index, sealed) = self.reseal_row(cipher, &table, &sealed)?;
            Ok((index, (table, sealed)))
        };
        target.put_vault_rows(vault_rows.into_iter().map(reseal).collect::<StorageResult<_>>()?)?;
        target.write_header()?;
        target.write_manifest()?;
        self.discard_manifest_changes()?;
        // The number of free pages would show how many rows the vaults have taken.
        Ok(self.inner.pragma_query(None, "incremental_vacuum", |_| Ok(()))?)
    }

    fn reseal_row(
        &self,
        cipher: &Cipher,
        table: &str,
        sealed: &[u8],
    ) -> StorageResult<(RowIndex, Vec<u8>)> {
        let plaintext = self.cipher.open(table, sealed).ok_or_else(|| describe_damage(table))?;
        let key: Vec<u8> = borsh::BorshDeserialize::deserialize(&mut plaintext.as_slice())
            .map_err(|_| describe_damage(table))?;
        Ok((cipher.derive_index(table, &key), cipher.seal(table, &plaintext)))
    }
}
