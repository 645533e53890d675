//! Keeps the layout of an encrypted file from showing why it has grown.
//!
//! A fetch adds its blocks behind queued pages and several at once, and a send hardly ever does. So each
//! change in the set of blocks is followed by a rewrite, after which the row ids and the allocation of
//! pages depend on the number of blocks alone.

use rusqlite::{Connection, TransactionBehavior};

use crate::{
    StorageResult, Transaction,
    blocks::BLOCK_TABLE,
    database::{Database, read_pragma},
};

/// The `schema_version` of a file that awaits its rewrite. SQLite increments it in the same commit as that
/// rewrite, so a kill loses no pending one, and the file does not show how many it has had.
/// A connection keeps the root pages that it has read for a value, so only a rewritten file may get this one.
const PENDING_SCHEMA_VERSION: u64 = 1000;
/// A rewrite takes the file's size in memory and twice in writes. These 2 MB hold about 3,500 received
/// messages, and more notes than anyone sends.
const MAX_REWRITTEN_BLOCK_COUNT: u32 = 128;

impl Database {
    /// Rewrites a small encrypted file whose blocks have changed, once it has no other rows.
    pub(crate) fn normalize_changed_layout(&mut self) {
        if self.is_encrypted() && is_rewrite_due(self.get_connection()).unwrap_or(false) {
            self.normalize_layout();
        }
    }

    /// Rewrites an encrypted file. A failure changes nothing, and must not hide the preceding commit.
    pub(crate) fn normalize_layout(&mut self) {
        if self.is_encrypted() {
            let _ = self.renumber_and_rewrite();
        }
    }

    fn renumber_and_rewrite(&mut self) -> StorageResult<()> {
        if read_pragma(self.get_connection(), "schema_version")? < PENDING_SCHEMA_VERSION {
            self.rewrite_file()?;
        }
        self.run_transaction(TransactionBehavior::Immediate, |transaction| {
            transaction.renumber_rows()?;
            mark_rewrite_pending(transaction.inner)
        })?;
        self.rewrite_file()
    }
}

impl Transaction<'_> {
    /// A file with a lower `schema_version` awaits its rewrite already.
    pub(crate) fn mark_layout_changed(&self) -> StorageResult<()> {
        if read_pragma(self.inner, "schema_version")? > PENDING_SCHEMA_VERSION {
            mark_rewrite_pending(self.inner)?;
        }
        Ok(())
    }

    /// Closes the gaps that deleted rows have left in the row ids.
    fn renumber_rows(&self) -> StorageResult<()> {
        let mut select = self.inner.prepare("SELECT id FROM entry ORDER BY id")?;
        let ids: Vec<i64> = select.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        for (new_id, id) in (1..).zip(ids).filter(|(new_id, id)| new_id != id) {
            self.inner.execute("UPDATE entry SET id = ? WHERE id = ?", [new_id, id])?;
        }
        Ok(())
    }
}

pub(crate) fn mark_rewrite_pending(connection: &Connection) -> StorageResult<()> {
    Ok(connection.pragma_update(None, "schema_version", PENDING_SCHEMA_VERSION as u32)?)
}

/// A file of an earlier release has another `schema_version` too, and so is due.
fn is_rewrite_due(connection: &Connection) -> StorageResult<bool> {
    if read_pragma(connection, "schema_version")? == PENDING_SCHEMA_VERSION + 1 {
        return Ok(false);
    }
    let query = "SELECT count(*) <= ? AND min(kind = ?) FROM entry INDEXED BY entry_by_kind";
    Ok(connection.query_row(query, (MAX_REWRITTEN_BLOCK_COUNT, BLOCK_TABLE), |row| row.get(0))?)
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use crate::{
        BlockKind, FILE_NAME, ProfileSecret, Storage,
        tests::{Row, list_rows, open_with_secret},
    };

    const SECRET: Option<ProfileSecret> = Some(ProfileSecret::Key(&[1; 32]));
    const PAGE_SIZE: usize = 4096;

    /// Returns what the file shows beside its random bytes: its header without the change counter, the
    /// pointer map, and the headers and cell offsets of the table's pages.
    fn read_layout(directory: &Path) -> Vec<Vec<u8>> {
        let bytes = fs::read(directory.join(FILE_NAME)).unwrap();
        let pages = Vec::from_iter(bytes.chunks(PAGE_SIZE));
        let is_table_page =
            |entry: &[u8], page: &[u8]| matches!((entry[0], page[0]), (1 | 5, 5 | 13));
        let table_pages = pages[1].chunks(5).zip(&pages[2..]);
        let headers = table_pages.filter(|(entry, page)| is_table_page(entry, page));
        let mut layout = vec![bytes[28..92].to_vec(), pages[1].to_vec()];
        layout.extend(headers.map(|(_, page)| page[..64].to_vec()));
        layout
    }

    /// Adds or removes a row outside the blocks, as a queued page is.
    fn set_queued_page(storage: &Storage, index: u8, is_present: bool) {
        let write = |it: &crate::Transaction| match is_present {
            true => it.write_row("spool", [index; 32], &it.cipher.seal("spool", &[0; 80_000])),
            false => it.delete_row("spool", &[index; 32]).map(drop),
        };
        storage.write(write).unwrap();
    }

    /// See `journal/bugs/fixed/client/layout-1.md`.
    #[test]
    fn idle_connection_follows_the_first_rewrite_of_a_file_of_an_earlier_release() {
        let directory = tempfile::tempdir().unwrap();
        drop(open_with_secret(directory.path(), SECRET).unwrap());
        // Release 0.3 created the index before the manifest, and a rewrite exchanges their root pages.
        let earlier_layout = "CREATE TEMP TABLE saved AS SELECT value FROM manifest;
            DROP TABLE manifest; DROP INDEX entry_by_kind; CREATE INDEX entry_by_kind ON entry (kind);
            CREATE TABLE manifest (value BLOB NOT NULL); INSERT INTO manifest SELECT value FROM saved;
            PRAGMA schema_version = 4";
        let connection = rusqlite::Connection::open(directory.path().join(FILE_NAME)).unwrap();
        connection.execute_batch(earlier_layout).unwrap();
        drop(connection);

        let [fetching, idle] =
            [(); 2].map(|()| open_with_secret(directory.path(), SECRET).unwrap());
        let start_fetch = |index| {
            set_queued_page(&fetching, 0, true);
            fetching.write(|it| it.write_block(BlockKind::InboxSegment, index, b"tip")).unwrap();
        };
        start_fetch(1);
        assert_eq!(list_rows(&idle), []);
        set_queued_page(&fetching, 0, false);
        start_fetch(2);
        idle.write(|it| it.put(&Row(1, "draft".into()))).unwrap();
        idle.check_integrity().unwrap();
        assert_eq!(list_rows(&fetching), [Row(1, "draft".into())]);
    }

    #[test]
    fn blocks_of_a_fetch_leave_the_same_layout_as_blocks_of_sends() {
        let [recipient, sender] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let storage = open_with_secret(recipient.path(), SECRET).unwrap();
        (0..5).for_each(|index| set_queued_page(&storage, index, true));
        let add_blocks = |it: &crate::Transaction| {
            (1..=3).try_for_each(|index| it.write_block(BlockKind::InboxSegment, index, b"tip"))
        };
        storage.write(add_blocks).unwrap();
        // The fetch is interrupted, and another process empties the queue.
        let storage = open_with_secret(recipient.path(), SECRET).unwrap();
        (0..5).for_each(|index| set_queued_page(&storage, index, false));

        let (storage, other) =
            [(); 2].map(|()| open_with_secret(sender.path(), SECRET).unwrap()).into();
        for key in 0..7 {
            storage.write(|it| it.put(&Row(key, "x".repeat(15_500)))).unwrap();
            assert_eq!(list_rows(&other).len(), key as usize + 1);
        }
        other.check_integrity().unwrap();
        assert!(read_layout(recipient.path()) == read_layout(sender.path()));
    }
}
