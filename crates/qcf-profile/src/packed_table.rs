//! Hides which rows an encrypted profile has.
//!
//! Each row of the file shows its table and its size. An encrypted profile therefore keeps all rows
//! but the downloaded pages in two packed tables, whose blocks look like those of the inbox.

use std::cell::{OnceCell, RefCell};

use hashlink::LinkedHashMap;

use crate::{
    StorageResult, Transaction,
    blocks::{BLOCK_TABLE, Blob, BlockKind},
    manifest::RowIndex,
};

/// A fetch changes only the first, which stays small.
const PACKED_KINDS: [BlockKind; 2] = [BlockKind::PackedState, BlockKind::PackedSent];

/// The index of a row, with its table and its sealed value.
pub type PackedRow = (RowIndex, (String, Vec<u8>));

/// Each packed table is read at its first use.
pub(crate) type PackedTables = [OnceCell<RefCell<PackedTable>>; PACKED_KINDS.len()];

pub(crate) struct PackedTable {
    /// In the order of first insertion.
    pub rows: LinkedHashMap<RowIndex, (String, Vec<u8>)>,
    pub is_changed: bool,
    blob: Blob,
}

impl Transaction<'_> {
    /// Returns the packed table that holds `table`, or `None` if the table has rows of the file.
    pub(crate) fn get_packed_table(
        &self,
        table: &str,
    ) -> StorageResult<Option<&RefCell<PackedTable>>> {
        let kind = self.select_packed_table(table).filter(|_| self.cipher.is_encrypted());
        kind.map(|kind| self.load_packed_table(kind)).transpose()
    }

    pub(crate) fn write_packed_tables(&self) -> StorageResult<()> {
        for packed_table in self.cache.packed_tables.iter().filter_map(OnceCell::get) {
            let PackedTable { rows, is_changed, blob } = &mut *packed_table.borrow_mut();
            if std::mem::take(is_changed) {
                self.write_blob(blob, &Vec::from_iter(rows.iter()))?;
            }
        }
        Ok(())
    }

    /// Creates the packed tables of an encrypted profile, and moves their rows out of the file.
    pub fn pack_rows(&self) -> StorageResult<()> {
        if !self.cipher.is_encrypted() {
            return Ok(());
        }
        let mut rows = Vec::new();
        for (table, index) in self.list_file_rows()? {
            if self.is_packed(&table) {
                let sealed = self.read_row(&table, &index)?.unwrap_or_default();
                self.delete_row(&table, &index)?;
                rows.push((index, (table, sealed)));
            }
        }
        self.put_packed_rows(rows)
    }

    /// Deletes the packed tables, which cannot be used afterwards, and returns their rows.
    pub(crate) fn take_packed_rows(&self) -> StorageResult<Vec<PackedRow>> {
        let mut all_rows = Vec::new();
        for kind in PACKED_KINDS.into_iter().filter(|_| self.cipher.is_encrypted()) {
            let (blob, rows) = self.read_blob::<Vec<PackedRow>>(kind)?;
            self.delete_blob(&blob)?;
            all_rows.extend(rows);
        }
        Ok(all_rows)
    }

    /// Stores `rows` in new packed tables, or in the file if the profile is not encrypted.
    pub(crate) fn put_packed_rows(&self, rows: Vec<PackedRow>) -> StorageResult<()> {
        if !self.cipher.is_encrypted() {
            return self.insert_rows(rows);
        }
        PACKED_KINDS.into_iter().try_for_each(|kind| {
            let is_member =
                |(_, (table, _)): &&PackedRow| self.select_packed_table(table) == Some(kind);
            self.create_blob(kind, &Vec::from_iter(rows.iter().filter(is_member)))
        })
    }

    pub(crate) fn insert_rows(&self, rows: Vec<PackedRow>) -> StorageResult<()> {
        rows.iter().try_for_each(|(index, (table, sealed))| self.write_row(table, *index, sealed))
    }

    /// Returns whether an encrypted profile keeps `table` in a packed table.
    pub(crate) fn is_packed(&self, table: &str) -> bool {
        self.select_packed_table(table).is_some()
    }

    fn select_packed_table(&self, table: &str) -> Option<BlockKind> {
        self.schema.select_packed_table(table).filter(|_| table != BLOCK_TABLE)
    }

    fn load_packed_table(&self, kind: BlockKind) -> StorageResult<&RefCell<PackedTable>> {
        let cell = &self.cache.packed_tables[kind as usize];
        if let Some(packed_table) = cell.get() {
            return Ok(packed_table);
        }
        let (blob, rows) = self.read_blob::<Vec<PackedRow>>(kind)?;
        let packed_table =
            PackedTable { rows: rows.into_iter().collect(), is_changed: false, blob };
        Ok(cell.get_or_init(|| RefCell::new(packed_table)))
    }
}
