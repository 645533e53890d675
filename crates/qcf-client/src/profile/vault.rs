//! Hides which rows an encrypted profile has.
//!
//! Each row of the file shows its table and its size. An encrypted profile therefore keeps all rows
//! but the downloaded pages in two vaults, whose blocks look like those of the inbox.

use std::cell::{OnceCell, RefCell};

use hashlink::LinkedHashMap;
use qcf_protocol::constants::RECORD_SIZE;

use super::{
    Entry, StorageResult, Transaction,
    blocks::{BLOCK_TABLE, Blob, BlockKind},
    manifest::RowIndex,
};
use crate::read::QueuedPage;

/// A fetch changes only the first, which stays small.
const VAULT_KINDS: [BlockKind; 2] = [BlockKind::StateVault, BlockKind::SentVault];

/// The index of a row, with its table and its sealed value.
pub(super) type VaultRow = (RowIndex, (String, Vec<u8>));

/// Each vault is read at its first use.
pub(super) type Vaults = [OnceCell<RefCell<Vault>>; VAULT_KINDS.len()];

pub(super) struct Vault {
    /// In the order of first insertion.
    pub rows: LinkedHashMap<RowIndex, (String, Vec<u8>)>,
    pub is_changed: bool,
    blob: Blob,
}

impl Transaction<'_> {
    /// Returns the vault that holds `table`, or `None` if the table has rows of the file.
    pub(super) fn get_vault(&self, table: &str) -> StorageResult<Option<&RefCell<Vault>>> {
        let kind = select_vault(table).filter(|_| self.cipher.is_encrypted());
        kind.map(|kind| self.load_vault(kind)).transpose()
    }

    pub(super) fn write_vaults(&self) -> StorageResult<()> {
        for vault in self.cache.vaults.iter().filter_map(OnceCell::get) {
            let Vault { rows, is_changed, blob } = &mut *vault.borrow_mut();
            if std::mem::take(is_changed) {
                self.write_blob(blob, &Vec::from_iter(rows.iter()))?;
            }
        }
        Ok(())
    }

    /// Creates the vaults of an encrypted profile, and moves their rows out of the file.
    pub(super) fn pack_rows(&self) -> StorageResult<()> {
        if !self.cipher.is_encrypted() {
            return Ok(());
        }
        let mut rows = Vec::new();
        for (table, index) in self.list_file_rows()? {
            if is_vault_table(&table) {
                let sealed = self.read_row(&table, &index)?.unwrap_or_default();
                self.delete_row(&table, &index)?;
                rows.push((index, (table, sealed)));
            }
        }
        self.put_vault_rows(rows)
    }

    /// Deletes the vaults, which cannot be used afterwards, and returns their rows.
    pub(super) fn take_vault_rows(&self) -> StorageResult<Vec<VaultRow>> {
        let mut all_rows = Vec::new();
        for kind in VAULT_KINDS.into_iter().filter(|_| self.cipher.is_encrypted()) {
            let (blob, rows) = self.read_blob::<Vec<VaultRow>>(kind)?;
            self.delete_blob(&blob)?;
            all_rows.extend(rows);
        }
        Ok(all_rows)
    }

    /// Stores `rows` in new vaults, or in the file if the profile is not encrypted.
    pub(super) fn put_vault_rows(&self, rows: Vec<VaultRow>) -> StorageResult<()> {
        if !self.cipher.is_encrypted() {
            return self.insert_rows(rows);
        }
        VAULT_KINDS.into_iter().try_for_each(|kind| {
            let is_member = |(_, (table, _)): &&VaultRow| select_vault(table) == Some(kind);
            self.create_blob(kind, &Vec::from_iter(rows.iter().filter(is_member)))
        })
    }

    pub(super) fn insert_rows(&self, rows: Vec<VaultRow>) -> StorageResult<()> {
        rows.iter().try_for_each(|(index, (table, sealed))| self.write_row(table, *index, sealed))
    }

    fn load_vault(&self, kind: BlockKind) -> StorageResult<&RefCell<Vault>> {
        let cell = &self.cache.vaults[kind as usize];
        if let Some(vault) = cell.get() {
            return Ok(vault);
        }
        let (blob, rows) = self.read_blob::<Vec<VaultRow>>(kind)?;
        let vault = Vault { rows: rows.into_iter().collect(), is_changed: false, blob };
        Ok(cell.get_or_init(|| RefCell::new(vault)))
    }
}

/// Returns the size to which a row of `size` bytes is padded. Without that, a queued page of a reply
/// mailbox would be larger than one of the own mailbox, and so show that a request was sent.
pub(super) fn get_padded_size(table: &str, size: usize) -> usize {
    if table == QueuedPage::TABLE { size.next_multiple_of(RECORD_SIZE) } else { size }
}

/// Returns whether an encrypted profile keeps `table` in a vault.
pub(super) fn is_vault_table(table: &str) -> bool {
    select_vault(table).is_some()
}

/// Part of the stored format.
fn select_vault(table: &str) -> Option<BlockKind> {
    match table {
        BLOCK_TABLE | QueuedPage::TABLE => None,
        // Only the upgrade from format version 3 reads these.
        "inbox" | "read_mark" | "unreported" => None,
        "outbox" | "draft" | "sent_draft" | "expired_draft" | "latest_record"
        | "draft_tombstone" | "sent_request" | "restored_request" => Some(BlockKind::SentVault),
        _ => Some(BlockKind::StateVault),
    }
}
