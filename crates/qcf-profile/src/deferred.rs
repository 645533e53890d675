//! Changes that could not wait for the profile's lock.
//!
//! Each is sealed and padded like a block, in a file of its own beside the database. The next
//! transaction of any process applies it first, and then erases the file. A kill between those two
//! steps applies it again, so it must be idempotent.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::TransactionBehavior;
use zeroize::Zeroizing;

use crate::{
    BLOCK_SIZE, StorageResult, Transaction,
    cipher::Cipher,
    database::Database,
    unlocked_read::SharedState,
    wipe::{erase_file, ignore_missing_file},
};

/// A sequence number, a dash and a random number follow.
pub(crate) const DEFERRED_FILE_PREFIX: &str = ".profile-deferred-";
/// Starts the file, and lets a wipe recognize it.
pub(crate) const DEFERRED_MAGIC: &[u8] = b"qcf deferred change 1\n";
const DEFERRED_TABLE: &str = "deferred change";

impl SharedState {
    /// Returns once `change` is on disk.
    pub fn write_deferred_file(&self, change: &impl BorshSerialize) -> StorageResult<()> {
        let (directory, cipher) = (self.location.get_directory(), self.cipher.lock().clone());
        let mut plaintext =
            Zeroizing::new(vec![0; borsh::object_length(change)?.next_multiple_of(BLOCK_SIZE)]);
        change.serialize(&mut plaintext.as_mut_slice())?;
        self.location.check_identity()?;
        let sequence_number =
            list_files(directory)?.last().map_or(0, |(last, _)| u64::from(*last) + 1);
        let path = directory.join(format!(
            "{DEFERRED_FILE_PREFIX}{sequence_number}-{:016x}",
            rand::random::<u64>()
        ));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        let mut write_file = || {
            file.write_all(&[DEFERRED_MAGIC, &cipher.seal(DEFERRED_TABLE, &plaintext)].concat())?;
            file.sync_all()?;
            File::open(directory)?.sync_all()?;
            // A wipe or a change of the secret that ends after these checks finds the file.
            self.location.check_identity()?;
            self.check_key(&cipher)
        };
        write_file().inspect_err(|_| drop(erase_file(&path)))
    }
}

impl Database {
    /// Applies the changes that are sealed under `cipher`, or under the profile's key without one.
    pub fn apply_deferred_changes(&mut self, cipher: Option<&Cipher>) -> StorageResult<()> {
        let paths = self.run_transaction(TransactionBehavior::Immediate, |transaction| {
            let apply_change = |(path, change): (PathBuf, Zeroizing<Vec<u8>>)| {
                transaction.schema.apply_change(transaction, &change).map(|()| path)
            };
            let changes =
                read_changes(transaction.directory, cipher.unwrap_or(transaction.cipher))?;
            changes.into_iter().map(apply_change).collect::<StorageResult<Vec<_>>>()
        })?;
        Ok(paths.iter().try_for_each(|path| erase_file(path))?)
    }
}

impl Transaction<'_> {
    /// A file that cannot be read now stays for a later call, and must not fail this one.
    pub(crate) fn has_deferred_changes(&self) -> bool {
        read_changes(self.directory, self.cipher).is_ok_and(|changes| !changes.is_empty())
    }
}

/// Decodes the argument of [`Schema::apply_change`](crate::Schema::apply_change), without its padding.
pub fn decode_change<T: BorshDeserialize>(mut bytes: &[u8]) -> StorageResult<T> {
    T::deserialize(&mut bytes).map_err(|_| crate::describe_damage(DEFERRED_TABLE))
}

/// Omits a file that is still being written, or is sealed under another key.
fn read_changes(
    directory: &Path,
    cipher: &Cipher,
) -> io::Result<Vec<(PathBuf, Zeroizing<Vec<u8>>)>> {
    let mut changes = Vec::new();
    for (_, path) in list_files(directory)? {
        let content = ignore_missing_file(fs::read(&path))?;
        let change =
            content.strip_prefix(DEFERRED_MAGIC).and_then(|it| cipher.open(DEFERRED_TABLE, it));
        changes.extend(change.map(|change| (path, change)));
    }
    Ok(changes)
}

/// Returns the files with their sequence numbers, oldest first.
fn list_files(directory: &Path) -> io::Result<Vec<(u32, PathBuf)>> {
    let mut files = Vec::new();
    if directory.as_os_str().is_empty() {
        return Ok(files);
    }
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let parse_name =
            |name: &str| name.strip_prefix(DEFERRED_FILE_PREFIX)?.split_once('-')?.0.parse().ok();
        if let Some(sequence_number) = entry.file_name().to_str().and_then(parse_name)
            && entry.file_type()?.is_file()
        {
            files.push((sequence_number, entry.path()));
        }
    }
    files.sort();
    Ok(files)
}
