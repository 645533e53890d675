//! Creates the database of a new profile.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt},
    path::Path,
};

use rusqlite::Connection;

use crate::{
    FILE_NAME, Schema, StorageResult, Transaction,
    cipher::Cipher,
    connection::{SETTINGS, connect_to_new_file},
    database::APPLICATION_ID,
    database_file::is_absent,
    journal::{CHANGE_COUNTER_OFFSETS, remove_orphaned_journal},
    layout::mark_rewrite_pending,
    permissions::restrict_directory,
    transaction::{Cache, encode},
};

pub(crate) const TEMPORARY_FILE_PREFIX: &str = ".profile-";

const SCHEMA: &str = "
    CREATE TABLE header (value BLOB NOT NULL);
    CREATE TABLE entry (id INTEGER PRIMARY KEY, kind TEXT NOT NULL, key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
    CREATE INDEX entry_by_kind ON entry (kind);";

/// Builds the file under a temporary name, so that an empty or partial `profile.db` always means
/// damage.
pub(crate) fn create_file(
    directory: &Path,
    cipher: &Cipher,
    schema: &dyn Schema,
) -> StorageResult<()> {
    if directory.as_os_str().as_encoded_bytes().starts_with(b"~") {
        let text =
            "its path starts with an unexpanded ~; give an absolute path, or start it with ./";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, text).into());
    }
    let directory = &std::path::absolute(directory)?;
    let new_directory_count =
        directory.ancestors().take_while(|path| is_absent(path).unwrap_or(false)).count();
    fs::DirBuilder::new().mode(0o700).recursive(true).create(directory)?;
    restrict_directory(directory)?;
    remove_orphaned_journal(directory)?;

    let file = tempfile::Builder::new().prefix(TEMPORARY_FILE_PREFIX).tempfile_in(directory)?;
    let connection = connect_to_new_file(file.path())?;
    create_schema(&connection, cipher, schema)?;
    // It then has the layout of a used file with as many blocks.
    if cipher.is_encrypted() {
        mark_rewrite_pending(&connection)?;
        connection.execute_batch("VACUUM")?;
    }
    drop(connection);
    randomize_change_counter(file.as_file())?;
    match file.persist_noclobber(directory.join(FILE_NAME)) {
        // A concurrent command created the profile first.
        Err(error) if error.error.kind() == io::ErrorKind::AlreadyExists => {}
        result => drop(result.map_err(|error| error.error)?),
    }
    // The entries of new directories must be as durable as the file's.
    for path in directory.ancestors().take(new_directory_count + 1) {
        fs::File::open(path)?.sync_all()?;
    }
    Ok(())
}

pub(crate) fn create_schema(
    connection: &Connection,
    cipher: &Cipher,
    schema: &dyn Schema,
) -> StorageResult<()> {
    connection.execute_batch(SETTINGS)?;
    let version = schema.get_format_version();
    connection.execute_batch(&format!(
        "PRAGMA auto_vacuum = INCREMENTAL;
        BEGIN; PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {version}; {SCHEMA}"
    ))?;
    connection.execute("INSERT INTO header VALUES (?)", [encode(&cipher.header).as_slice()])?;
    let transaction = Transaction {
        inner: connection,
        cipher,
        directory: Path::new(""),
        schema,
        cache: Cache::default(),
    };
    transaction.create_manifest()?;
    schema.create_rows(&transaction)?;
    transaction.pack_rows()?;
    transaction.write_manifest()?;
    connection.execute_batch("COMMIT")?;
    Ok(())
}

/// SQLite's header counts the transactions, which would show how much the profile has been used.
fn randomize_change_counter(file: &fs::File) -> io::Result<()> {
    let counter = rand::random::<u32>() / 2;
    for offset in CHANGE_COUNTER_OFFSETS {
        file.write_all_at(&counter.to_be_bytes(), offset)?;
    }
    file.sync_data()
}
