//! Binds the rows of a profile to one commit.
//!
//! A row's own tag shows neither that the row is missing nor that it is of an earlier commit, and
//! SQLite notices neither. The manifest is one sealed value with the index and version of every row.
//! All access to rows goes through it, so a transaction sees the state of one commit or fails.

use std::{
    cell::{RefCell, RefMut},
    collections::BTreeMap,
};

use hashlink::LinkedHashMap;
use rusqlite::{Connection, OptionalExtension, params};

use crate::{
    ProfileErrorKind, StorageResult, Transaction,
    blocks::BLOCK_TABLE,
    transaction::{describe_damage, encode},
};

const MANIFEST_SCHEMA: &str =
    "CREATE TABLE manifest (value BLOB NOT NULL); INSERT INTO manifest VALUES (x'');";
const MANIFEST_TABLE: &str = "manifest";

/// The keyed hash of a row's table and key.
pub type RowIndex = [u8; 32];
/// The start of a row's random nonce, which differs after every write.
pub(crate) type RowVersion = [u8; 8];
type StoredManifest = Vec<(String, Vec<(RowIndex, RowVersion)>)>;

#[derive(Default)]
pub(crate) struct Manifest {
    /// The rows of each table, in the order of first insertion.
    tables: BTreeMap<String, LinkedHashMap<RowIndex, RowVersion>>,
    is_changed: bool,
    /// Whether a block was added or removed.
    has_new_layout: bool,
    /// That of the stored value which was loaded.
    pub version: Option<RowVersion>,
}

impl Manifest {
    fn add_row(&mut self, table: &str, index: RowIndex, sealed: &[u8]) -> StorageResult<()> {
        let version = *sealed.first_chunk().ok_or_else(|| describe_damage(table))?;
        let previous = self.tables.entry(table.to_owned()).or_default().replace(index, version);
        self.has_new_layout |= previous.is_none() && table == BLOCK_TABLE;
        self.is_changed = true;
        Ok(())
    }
}

impl Transaction<'_> {
    /// Returns the sealed value of a row of the file.
    pub(crate) fn read_row(&self, table: &str, index: &RowIndex) -> StorageResult<Option<Vec<u8>>> {
        let manifest = self.load_manifest()?;
        let Some(version) = manifest.tables.get(table).and_then(|rows| rows.get(index)) else {
            return Ok(None);
        };
        let mut statement = self.inner.prepare_cached("SELECT value FROM entry WHERE key = ?")?;
        match statement.query_row([index], |row| row.get::<_, Vec<u8>>(0)).optional()? {
            Some(sealed) if sealed.starts_with(version) => Ok(Some(sealed)),
            _ => Err(describe_missing_row(table)),
        }
    }

    pub(crate) fn write_row(
        &self,
        table: &str,
        index: RowIndex,
        sealed: &[u8],
    ) -> StorageResult<()> {
        let mut statement = self.inner.prepare_cached(
            "INSERT INTO entry (kind, key, value) VALUES (?1, ?2, ?3)
            ON CONFLICT (key) DO UPDATE SET value = ?3",
        )?;
        statement.execute(params![table, index, sealed])?;
        self.load_manifest()?.add_row(table, index, sealed)
    }

    /// Returns whether the row existed.
    pub(crate) fn delete_row(&self, table: &str, index: &RowIndex) -> StorageResult<bool> {
        let mut manifest = self.load_manifest()?;
        if manifest.tables.get_mut(table).and_then(|rows| rows.remove(index)).is_none() {
            return Ok(false);
        }
        manifest.is_changed = true;
        manifest.has_new_layout |= table == BLOCK_TABLE;
        match self.inner.prepare_cached("DELETE FROM entry WHERE key = ?")?.execute([index])? {
            0 => Err(describe_missing_row(table)),
            _ => Ok(true),
        }
    }

    /// Returns them in the order of first insertion.
    pub(crate) fn list_row_indexes(&self, table: &str) -> StorageResult<Vec<RowIndex>> {
        let manifest = self.load_manifest()?;
        Ok(manifest.tables.get(table).into_iter().flat_map(|rows| rows.keys().copied()).collect())
    }

    /// Returns the first of [`Self::list_row_indexes`].
    pub(crate) fn get_first_row_index(&self, table: &str) -> StorageResult<Option<RowIndex>> {
        Ok(self.load_manifest()?.tables.get(table).and_then(|rows| rows.keys().next().copied()))
    }

    /// Returns the table and index of every row of the file.
    pub(crate) fn list_file_rows(&self) -> StorageResult<Vec<(String, RowIndex)>> {
        let mut rows = Vec::new();
        for (table, versions) in &self.load_manifest()?.tables {
            rows.extend(versions.keys().map(|index| (table.clone(), *index)));
        }
        Ok(rows)
    }

    /// Starts the manifest from the rows that the file has, which must all be intact.
    pub fn create_manifest(&self) -> StorageResult<()> {
        self.inner.execute_batch(MANIFEST_SCHEMA)?;
        let mut manifest = Manifest { is_changed: true, ..Manifest::default() };
        let mut statement = self.inner.prepare("SELECT kind, key, value FROM entry ORDER BY id")?;
        for row in statement.query_map([], |row| row.try_into())? {
            let (table, index, sealed): (String, RowIndex, Vec<u8>) = row?;
            manifest.add_row(&table, index, &sealed)?;
        }
        self.start_manifest(manifest);
        Ok(())
    }

    /// Must precede every other use of the manifest in this transaction.
    pub(crate) fn start_manifest(&self, manifest: Manifest) {
        assert!(self.cache.manifest.set(RefCell::new(manifest)).is_ok(), "the manifest is loaded");
    }

    pub(crate) fn write_manifest(&self) -> StorageResult<()> {
        let Some(manifest) = self.cache.manifest.get() else { return Ok(()) };
        let Manifest { tables, is_changed, has_new_layout, .. } = &mut *manifest.borrow_mut();
        if !std::mem::take(is_changed) {
            return Ok(());
        }
        if std::mem::take(has_new_layout) && self.cipher.is_encrypted() {
            self.mark_layout_changed()?;
        }
        // The manifest's size must not show a table that once had rows.
        tables.retain(|_, rows| !rows.is_empty());
        let stored = Vec::from_iter(tables.iter().map(|(name, rows)| (name, Vec::from_iter(rows))));
        let sealed = self.cipher.seal(MANIFEST_TABLE, &encode(&stored));
        self.inner.prepare_cached("UPDATE manifest SET value = ?")?.execute([sealed])?;
        Ok(())
    }

    /// Makes this transaction write the manifest.
    pub(crate) fn touch_manifest(&self) -> StorageResult<()> {
        self.load_manifest()?.is_changed = true;
        Ok(())
    }

    /// Keeps this transaction from overwriting a manifest that is sealed under another key.
    pub(crate) fn discard_manifest_changes(&self) -> StorageResult<()> {
        self.load_manifest()?.is_changed = false;
        Ok(())
    }

    pub(crate) fn load_manifest(&self) -> StorageResult<RefMut<'_, Manifest>> {
        if let Some(manifest) = self.cache.manifest.get() {
            return Ok(manifest.borrow_mut());
        }
        let mut statement = self.inner.prepare_cached("SELECT value FROM manifest")?;
        let sealed: Vec<u8> = statement.query_row([], |row| row.get(0))?;
        let stored: StoredManifest = (self.cipher.open(MANIFEST_TABLE, &sealed))
            .and_then(|bytes| borsh::from_slice(&bytes).ok())
            .ok_or_else(|| describe_damage(MANIFEST_TABLE))?;
        let tables = stored.into_iter().map(|(name, rows)| (name, rows.into_iter().collect()));
        let manifest = Manifest {
            tables: tables.collect(),
            version: sealed.first_chunk().copied(),
            ..Manifest::default()
        };
        Ok(self.cache.manifest.get_or_init(|| RefCell::new(manifest)).borrow_mut())
    }
}

/// Returns a value that differs after every commit.
pub(crate) fn read_manifest_version(connection: &Connection) -> StorageResult<RowVersion> {
    let query = "SELECT substr(value, 1, ?) FROM manifest";
    Ok(connection.query_row(query, [size_of::<RowVersion>() as u32], |row| row.get(0))?)
}

fn describe_missing_row(table: &str) -> ProfileErrorKind {
    ProfileErrorKind::Damaged(format!(
        "an entry of the table {table:?} is missing or of another commit"
    ))
}
