//! Rebuilds a file of format version 4 or earlier whose rows are intact and whose structure is not.
//!
//! The manifest is created from the file's rows, so it would omit one that damage has hidden. Without
//! the upgrade, though, no command can use the profile.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use rusqlite::params;

use crate::{
    ProfileErrorKind, StorageResult, Transaction, packed_table::PackedRow,
    transaction::describe_damage,
};

const VERSION_3_PACKED_TABLE: &str = "vault";

impl Transaction<'_> {
    /// Replaces the two packed table rows of an encrypted profile with the rows that they hold.
    pub fn unpack_version_3_tables(&self) -> StorageResult<()> {
        let cipher = self.cipher;
        for name in (0..2_u8).filter(|_| cipher.is_encrypted()) {
            let index = cipher.derive_index(VERSION_3_PACKED_TABLE, &[name]);
            let sealed = self.read_row(VERSION_3_PACKED_TABLE, &index)?.unwrap_or_default();
            self.delete_row(VERSION_3_PACKED_TABLE, &index)?;
            let (_, rows) = (cipher.open(VERSION_3_PACKED_TABLE, &sealed))
                .and_then(|bytes| <(u8, Vec<PackedRow>)>::deserialize(&mut bytes.as_slice()).ok())
                .ok_or_else(|| describe_damage(VERSION_3_PACKED_TABLE))?;
            self.insert_rows(rows)?;
        }
        Ok(())
    }

    /// Fails unless the table has as many rows as one of its indexes, and no fewer than the other.
    pub(crate) fn check_row_count(&self) -> StorageResult<()> {
        let count_rows = |query: &str| {
            let statement = format!("SELECT count(*) FROM ({query} LIMIT -1)");
            self.inner.query_row(&statement, [], |row| row.get::<_, u32>(0))
        };
        let row_count = count_rows("SELECT DISTINCT key FROM entry NOT INDEXED")?;
        let index_counts = [
            "SELECT kind FROM entry INDEXED BY entry_by_kind ORDER BY kind",
            "SELECT key FROM entry INDEXED BY sqlite_autoindex_entry_1 ORDER BY key",
        ];
        match index_counts.into_iter().filter_map(|query| count_rows(query).ok()).max() {
            Some(count) if count == row_count => Ok(()),
            _ => Err(ProfileErrorKind::Damaged(
                "its table and its indexes have different rows".into(),
            )),
        }
    }

    /// Derives the table and index of each row from its sealed value, and SQLite's indexes from those.
    pub(crate) fn rebuild_indexes(&self) -> StorageResult<()> {
        let mut select = self.inner.prepare("SELECT CAST(kind AS BLOB) FROM entry NOT INDEXED UNION SELECT CAST(kind AS BLOB) FROM entry INDEXED BY entry_by_kind")?;
        let names = select.query_map([], |row| row.get::<_, Vec<u8>>(0))?;
        let tables = BTreeSet::from_iter(names.flatten().flat_map(String::from_utf8));
        self.inner.execute_batch("REINDEX")?;
        let mut select = self.inner.prepare("SELECT id, value FROM entry NOT INDEXED")?;
        let mut rows = Vec::new();
        for row in select.query_map([], |row| row.try_into())? {
            let (id, sealed): (i64, Vec<u8>) = row?;
            let open_row = |table| Some((table, self.cipher.open(table, &sealed)?));
            let (table, plaintext) = tables
                .iter()
                .map(String::as_str)
                .find_map(open_row)
                .ok_or_else(|| describe_damage("entry"))?;
            // A packed table of version 3 starts with its key alone.
            let key = match table {
                VERSION_3_PACKED_TABLE => plaintext.get(..1).map(<[u8]>::to_vec),
                _ => Vec::<u8>::deserialize(&mut plaintext.as_slice()).ok(),
            };
            rows.push((
                id,
                table,
                self.cipher.derive_index(table, &key.ok_or_else(|| describe_damage(table))?),
            ));
        }
        for (id, table, index) in rows {
            let statement =
                "UPDATE entry SET kind = ?1, key = ?2 WHERE id = ?3 AND (kind, key) != (?1, ?2)";
            self.inner.prepare_cached(statement)?.execute(params![table, index, id])?;
        }
        Ok(())
    }
}
