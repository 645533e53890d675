//! Typed, authenticated rows within one transaction.

use std::{
    any::Any,
    cell::{Cell, OnceCell, RefCell},
    collections::HashSet,
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use zeroize::Zeroizing;

use crate::{
    ProfileErrorKind, Schema, StorageResult,
    cipher::Cipher,
    database::{has_many_free_pages, read_format_version, read_pragma},
    manifest::{Manifest, RowIndex, RowVersion},
    packed_table::PackedTables,
};

/// A value that a profile stores.
pub trait Entry: BorshSerialize + BorshDeserialize {
    /// The name of this kind of entry in the stored format.
    const TABLE: &'static str;
    /// Identifies the entry in its table; `()` for a table of one entry.
    type Key: BorshSerialize;

    fn get_key(&self) -> Self::Key;
}

/// What transactions have decoded. It outlasts each one that commits, until another connection writes.
#[derive(Default)]
pub(crate) struct Cache {
    /// The value of `PRAGMA data_version`.
    pub data_version: u64,
    pub manifest: OnceCell<RefCell<Manifest>>,
    pub packed_tables: PackedTables,
    /// That of [`Transaction::get_cache`].
    pub schema_cache: OnceCell<Box<dyn Any + Send>>,
    pub change_count: Cell<u64>,
}

/// An atomic, isolated view of the profile.
pub struct Transaction<'a> {
    pub(crate) inner: &'a Connection,
    pub(crate) cipher: &'a Cipher,
    pub(crate) directory: &'a Path,
    pub(crate) schema: &'a dyn Schema,
    pub(crate) cache: Cache,
}

impl Cache {
    pub fn get_manifest_version(&self) -> Option<RowVersion> {
        self.manifest.get()?.borrow().version
    }
}

impl Transaction<'_> {
    pub fn get<E: Entry>(&self, key: &E::Key) -> StorageResult<Option<E>> {
        self.get_sealed::<E>(key)?.map(|sealed| decode_entry(self.cipher, &sealed)).transpose()
    }

    pub(crate) fn get_sealed<E: Entry>(&self, key: &E::Key) -> StorageResult<Option<Vec<u8>>> {
        self.find_sealed(E::TABLE, &self.get_index::<E>(key))
    }

    /// Returns every entry of the table in the order of first insertion.
    pub fn list<E: Entry>(&self) -> StorageResult<Vec<E>> {
        self.iterate::<E>(self.list_indexes(E::TABLE)?).collect()
    }

    /// Like [`Self::list`] for the entries without `skipped_keys`, up to the first that fails
    /// `predicate`.
    pub fn list_while<E: Entry>(
        &self,
        skipped_keys: &[E::Key],
        mut predicate: impl FnMut(&E) -> bool,
    ) -> StorageResult<Vec<E>> {
        let skipped: HashSet<_> = skipped_keys.iter().map(|key| self.get_index::<E>(key)).collect();
        let indexes = self.list_indexes(E::TABLE)?.into_iter().filter(|it| !skipped.contains(it));
        let entries = self.iterate(indexes);
        entries.take_while(|entry| entry.as_ref().map_or(true, &mut predicate)).collect()
    }

    /// Returns at most `max_count` entries, newest first, after the newest `offset`. Decrypts no
    /// others.
    pub fn list_newest<E: Entry>(&self, offset: u32, max_count: u32) -> StorageResult<Vec<E>> {
        let indexes = self.list_indexes(E::TABLE)?.into_iter().rev();
        self.iterate(indexes.skip(offset as usize).take(max_count as usize)).collect()
    }

    /// Returns whether the table's oldest entry has another key than `key`. The table is in no packed table.
    pub fn has_older_entry<E: Entry>(&self, key: &E::Key) -> StorageResult<bool> {
        Ok(self.get_first_row_index(E::TABLE)?.is_some_and(|it| it != self.get_index::<E>(key)))
    }

    pub fn count<E: Entry>(&self) -> StorageResult<u32> {
        Ok(self.list_indexes(E::TABLE)?.len() as u32)
    }

    /// Returns what the schema keeps between transactions, until another connection writes or a
    /// transaction fails. Every call must name the same `T`.
    pub fn get_cache<T: Any + Default + Send>(&self) -> &T {
        let cache = self.cache.schema_cache.get_or_init(|| Box::new(T::default()));
        cache.downcast_ref().expect("a schema has one cache type")
    }

    /// Returns a number that grows with each change of an entry, for as long as the cache lasts.
    pub fn get_change_count(&self) -> u64 {
        self.cache.change_count.get()
    }

    /// Returns whether an error has rolled the transaction back.
    pub fn is_rolled_back(&self) -> bool {
        self.inner.is_autocommit()
    }

    /// Returns a number that differs between the open profiles of this process.
    pub fn get_profile_id(&self) -> u64 {
        std::ptr::from_ref(self.schema).addr() as u64
    }

    /// Inserts `entry`, or replaces the one with the same key.
    pub fn put<E: Entry>(&self, entry: &E) -> StorageResult<()> {
        self.cache.change_count.update(|count| count + 1);
        let key = entry.get_key();
        let row = (&*encode(&key), entry);
        let mut plaintext =
            Zeroizing::new(vec![
                0;
                self.schema.get_padded_size(E::TABLE, borsh::object_length(&row)?)
            ]);
        row.serialize(&mut plaintext.as_mut_slice())?;
        let sealed = self.cipher.seal(E::TABLE, &plaintext);
        if let Some(packed_table) = self.get_packed_table(E::TABLE)? {
            let mut packed_table = packed_table.borrow_mut();
            packed_table.rows.replace(self.get_index::<E>(&key), (E::TABLE.to_owned(), sealed));
            packed_table.is_changed = true;
            return Ok(());
        }
        self.write_row(E::TABLE, self.get_index::<E>(&key), &sealed)
    }

    /// Overwrites the entry in the file, and returns whether it existed.
    pub fn delete<E: Entry>(&self, key: &E::Key) -> StorageResult<bool> {
        self.cache.change_count.update(|count| count + 1);
        if let Some(packed_table) = self.get_packed_table(E::TABLE)? {
            let mut packed_table = packed_table.borrow_mut();
            let has_row = packed_table.rows.remove(&self.get_index::<E>(key)).is_some();
            packed_table.is_changed |= has_row;
            return Ok(has_row);
        }
        self.delete_row(E::TABLE, &self.get_index::<E>(key))
    }

    /// Overwrites every entry of the table.
    pub fn clear_table<E: Entry>(&self) -> StorageResult<()> {
        self.cache.change_count.update(|count| count + 1);
        if let Some(packed_table) = self.get_packed_table(E::TABLE)? {
            let mut packed_table = packed_table.borrow_mut();
            packed_table.rows.retain(|_, (table, _)| table != E::TABLE);
            packed_table.is_changed = true;
        }
        let indexes = self.list_row_indexes(E::TABLE)?;
        indexes.iter().try_for_each(|index| self.delete_row(E::TABLE, index).map(drop))
    }

    /// Checks the file's structure, and that each row of the manifest is present and authentic.
    pub fn check_rows(&self) -> StorageResult<()> {
        self.check_structure()?;
        for (table, index) in self.list_file_rows()? {
            let sealed = self.read_row(&table, &index)?.unwrap_or_default();
            self.cipher.open(&table, &sealed).ok_or_else(|| describe_damage(&table))?;
        }
        Ok(())
    }

    /// Checks SQLite's trees and indexes.
    pub fn check_structure(&self) -> StorageResult<()> {
        let verdict: String =
            self.inner.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        if verdict == "ok" {
            Ok(())
        } else {
            Err(ProfileErrorKind::from_sqlite_finding(&verdict.replace('\n', " ")))
        }
    }

    /// Returns the absolute path of the profile's directory, which is empty for a profile in memory.
    pub fn get_directory(&self) -> &Path {
        self.directory
    }

    /// Returns the size to which the file can grow. What the profile stores does not change it.
    pub fn get_max_file_size(&self) -> StorageResult<u64> {
        let read = |name| read_pragma(self.inner, name);
        let page_size = read("page_size")?;
        // Some file systems report nothing. A write that does not fit then fails by itself.
        let free_size = fs4::available_space(self.directory.join(crate::FILE_NAME))
            .ok()
            .filter(|_| !self.directory.as_os_str().is_empty());
        let disk_size =
            free_size.unwrap_or(u64::MAX).saturating_add(read("page_count")? * page_size);
        Ok(disk_size.min(read("max_page_count")? * page_size))
    }

    pub fn has_many_free_pages(&self) -> StorageResult<bool> {
        has_many_free_pages(self.inner)
    }

    pub(crate) fn write_header(&self) -> StorageResult<()> {
        let header = encode(&self.cipher.header);
        self.inner.execute("UPDATE header SET value = ?", [header.as_slice()])?;
        Ok(())
    }

    pub(crate) fn upgrade_format(&self) -> StorageResult<()> {
        // A concurrent command may have upgraded the file since it was opened.
        self.schema.upgrade_rows(self, read_format_version(self.inner, self.schema)?)?;
        self.write_header()?;
        Ok(self.inner.pragma_update(None, "user_version", self.schema.get_format_version())?)
    }

    fn get_index<E: Entry>(&self, key: &E::Key) -> RowIndex {
        self.cipher.derive_index(E::TABLE, &encode(key))
    }

    /// Returns them in the order of first insertion.
    pub fn list_indexes(&self, table: &str) -> StorageResult<Vec<RowIndex>> {
        let Some(packed_table) = self.get_packed_table(table)? else {
            return self.list_row_indexes(table);
        };
        let rows = &packed_table.borrow().rows;
        Ok(rows.iter().filter(|(_, row)| row.0 == table).map(|(index, _)| *index).collect())
    }

    /// `indexes` are among those of [`Self::list_indexes`].
    pub fn iterate<E: Entry>(
        &self,
        indexes: impl IntoIterator<Item = RowIndex>,
    ) -> impl Iterator<Item = StorageResult<E>> {
        indexes.into_iter().map(|index| {
            decode_entry(self.cipher, &self.find_sealed(E::TABLE, &index)?.unwrap_or_default())
        })
    }

    fn find_sealed(&self, table: &str, index: &RowIndex) -> StorageResult<Option<Vec<u8>>> {
        match self.get_packed_table(table)? {
            Some(packed_table) => {
                Ok(packed_table.borrow().rows.get(index).map(|row| row.1.clone()))
            }
            None => self.read_row(table, index),
        }
    }
}

pub(crate) fn decode_entry<E: Entry>(cipher: &Cipher, sealed: &[u8]) -> StorageResult<E> {
    let plaintext = cipher.open(E::TABLE, sealed).ok_or_else(|| describe_damage(E::TABLE))?;
    let mut rest = plaintext.as_slice();
    let row = <(Vec<u8>, E)>::deserialize(&mut rest).ok();
    let is_padding = rest.iter().all(|byte| *byte == 0);
    row.filter(|_| is_padding).map(|(_, entry)| entry).ok_or_else(|| describe_damage(E::TABLE))
}

/// Allocates once, so that no reallocation leaves a copy of a secret.
pub fn encode(value: &impl BorshSerialize) -> Zeroizing<Vec<u8>> {
    let mut bytes =
        Zeroizing::new(Vec::with_capacity(borsh::object_length(value).unwrap_or_default()));
    value.serialize(&mut *bytes).expect("encoding into a vector cannot fail");
    bytes
}

pub fn describe_damage(table: &str) -> ProfileErrorKind {
    ProfileErrorKind::Damaged(format!("an entry of the table {table:?} fails its checksum"))
}
