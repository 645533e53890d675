//! Moves every row of a profile under a new key.

use std::io;

use rusqlite::params;

use crate::{
    ProfileError, ProfileSecret, Storage, StorageResult, Transaction,
    blocks::BLOCK_SIZE,
    cipher::Cipher,
    manifest::{Manifest, RowIndex},
    packed_table::PackedRow,
    transaction::{Cache, describe_damage},
};

/// Covers the 20 blocks that every encrypted profile has in its packed tables, with slack.
const MAX_PADDING_SIZE: u64 = 32 * BLOCK_SIZE as u64;

/// Restores the previous passphrase or key if it is dropped before [`Self::keep`], which blocks on
/// the disk. A caller who never learns of the change would otherwise be locked out.
#[must_use]
pub struct SecretChange {
    storage: Storage,
    previous_cipher: Option<Cipher>,
}

impl Storage {
    /// Encrypts everything under a new key that follows from `secret`.
    /// Keep or drop the result before the next change, which its drop would undo too.
    pub fn change_secret(
        &self,
        secret: Option<ProfileSecret>,
    ) -> Result<SecretChange, ProfileError> {
        let cipher = Cipher::generate(secret).map_err(|kind| self.describe_error(kind))?;
        let previous_cipher = self.use_database(|database| database.replace_cipher(cipher))?;
        Ok(SecretChange { storage: self.clone(), previous_cipher: Some(previous_cipher) })
    }

    /// Fails unless the disk has space for a change of secret and for its undo, whose journal is as
    /// large as the changed file.
    pub fn check_undo_space(&self) -> Result<(), ProfileError> {
        self.read(|transaction| {
            let query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
            let file_size =
                transaction.inner.query_row(query, [], |row| row.get::<_, i64>(0))? as u64;
            let required_size = 2 * (file_size + file_size / 8 + MAX_PADDING_SIZE);
            if transaction.get_max_file_size()? < required_size {
                let free_kb = (required_size - file_size).div_ceil(1000);
                let text = format!("a change of secret needs {free_kb} kB of free disk space");
                return Err(io::Error::new(io::ErrorKind::StorageFull, text).into());
            }
            Ok(())
        })
    }
}

impl SecretChange {
    pub fn keep(mut self) {
        self.previous_cipher = None;
    }

    /// Restores the previous secret. After an error, the new one stands and the call can be repeated.
    pub fn undo(&mut self) -> Result<(), ProfileError> {
        if let Some(cipher) = &self.previous_cipher {
            self.storage.use_database(|database| database.replace_cipher(cipher.clone()))?;
        }
        self.previous_cipher = None;
        Ok(())
    }
}

impl Drop for SecretChange {
    fn drop(&mut self) {
        // A caller that needs the error calls `undo` itself.
        let _ = self.undo();
    }
}

impl Transaction<'_> {
    /// The rows of a packed table never become rows of the file in between, since SQLite's allocation of
    /// pages would then show their number and sizes. The transaction is unusable afterwards.
    pub(crate) fn reencrypt(&self, cipher: &Cipher) -> StorageResult<()> {
        let mut packed_rows = self.take_packed_rows()?;
        let target = Transaction { cipher, cache: Cache::default(), ..*self };
        target.start_manifest(Manifest::default());
        for (table, old_index) in self.list_file_rows()? {
            let sealed = self.read_row(&table, &old_index)?.unwrap_or_default();
            if self.is_packed(&table) {
                self.delete_row(&table, &old_index)?;
                packed_rows.push((old_index, (table, sealed)));
                continue;
            }
            let (index, sealed) = self.reseal_row(cipher, &table, &sealed)?;
            let mut rename = self.inner.prepare_cached("UPDATE entry SET key = ? WHERE key = ?")?;
            rename.execute(params![index, old_index])?;
            target.write_row(&table, index, &sealed)?;
        }
        let reseal = |(_, (table, sealed)): PackedRow| {
            let (index, sealed) = self.reseal_row(cipher, &table, &sealed)?;
            Ok((index, (table, sealed)))
        };
        target
            .put_packed_rows(packed_rows.into_iter().map(reseal).collect::<StorageResult<_>>()?)?;
        target.write_header()?;
        target.write_manifest()?;
        self.discard_manifest_changes()?;
        // The number of free pages would show how many rows the packed tables have taken.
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
