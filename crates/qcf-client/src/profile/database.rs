//! Typed, authenticated rows in one SQLite file.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::HashSet,
    fs,
    io::{self, Seek, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OpenFlags, TransactionBehavior, ffi::SQLITE_IOERR_DIR_FSYNC};
use zeroize::Zeroizing;

use super::{
    ProfileErrorKind,
    cipher::{Cipher, Header, ProfileSecret},
    disk_error::attribute_error,
    error::NotDurable,
    manifest::{Manifest, RowIndex},
    message_store::InboxIndex,
    migration::{FORMAT_VERSION, upgrade_rows},
    snapshot::{SnapshotRows, SnapshotSlot},
    vault::{Vaults, get_padded_size},
};

pub(super) const FILE_NAME: &str = "profile.db";
const TEMPORARY_FILE_PREFIX: &str = ".profile-";
/// "qcfp" in ASCII.
pub(super) const APPLICATION_ID: u32 = 0x7163_6670;
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
/// That of SQLite's own busy handler.
const MAX_LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A smaller amount of free pages stays in the file, since the next fetch would need it again.
const MIN_RELEASED_SIZE: u64 = 1 << 20;
/// The value of `PRAGMA auto_vacuum` under which free pages can be released without a rewrite.
const INCREMENTAL_VACUUM: u64 = 2;

const SCHEMA: &str = "
    CREATE TABLE header (value BLOB NOT NULL);
    CREATE TABLE entry (id INTEGER PRIMARY KEY, kind TEXT NOT NULL, key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
    CREATE INDEX entry_by_kind ON entry (kind);";

/// A write-ahead log would keep deleted rows in a second file, so the profile uses a rollback
/// journal. A transaction whose changes exceed the cache of 16 MiB costs further syncs.
const SETTINGS: &str = "
    PRAGMA journal_mode = DELETE; PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY; PRAGMA cell_size_check = ON; PRAGMA trusted_schema = OFF;
    PRAGMA cache_size = -16384;";

pub(crate) type StorageResult<T> = Result<T, ProfileErrorKind>;

/// A value that a profile stores.
pub(crate) trait Entry: BorshSerialize + BorshDeserialize {
    /// The name of this kind of entry in the stored format.
    const TABLE: &'static str;
    /// Identifies the entry in its table; `()` for a table of one entry.
    type Key: BorshSerialize;

    fn get_key(&self) -> Self::Key;
}

pub(super) struct Database {
    pub directory: PathBuf,
    connection: Connection,
    /// That of the file that `connection` has open. `None` for a profile in memory.
    file_id: Option<FileId>,
    /// Follows `connection`, so that it is dropped after the last write. `None` for a profile in memory.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    wipe_guard: Option<super::wipe::WipeGuard>,
    cipher: Cipher,
    cache: Cache,
    pub snapshot_slot: Arc<SnapshotSlot>,
    #[cfg(test)]
    pub remaining_write_count: Option<usize>,
}

/// The device and the inode of a file.
type FileId = (u64, u64);

/// What transactions have decoded. It outlasts each one that commits, until another connection writes.
#[derive(Default)]
pub(super) struct Cache {
    /// The value of `PRAGMA data_version`.
    data_version: u64,
    pub manifest: OnceCell<RefCell<Manifest>>,
    pub vaults: Vaults,
    pub inbox_index: OnceCell<RefCell<InboxIndex>>,
    /// Every change of an entry clears it.
    pub snapshot_rows: Cell<Option<Arc<SnapshotRows>>>,
}

/// An atomic, isolated view of the profile.
pub(crate) struct Transaction<'a> {
    pub(super) inner: &'a Connection,
    pub(super) cipher: &'a Cipher,
    pub(super) directory: &'a Path,
    pub(super) cache: Cache,
}

impl Database {
    /// With `can_create`, creates the file if it does not exist, encrypted if there is a `secret`.
    pub fn open(
        directory: &Path,
        secret: Option<ProfileSecret>,
        can_create: bool,
    ) -> StorageResult<Self> {
        let path = directory.join(FILE_NAME);
        let mut new_cipher = None;
        if can_create && !path.try_exists()? {
            create_file(directory, new_cipher.insert(Cipher::generate(secret)?))?;
        }
        restrict_to_owner(&path)?;
        // A restored copy may be in a directory of any mode. It must open even if that mode stays.
        let _ = restrict_directory(directory);
        let file_id = read_file_id(&path)?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let wipe_guard = super::wipe::WipeGuard::open(&path);
        let connection = connect(&path, file_id)?;
        let (version, header) = read_format_version(&connection)
            .and_then(|version| Ok((version, read_header(&connection)?)))
            .map_err(|kind| attribute_error(&connection, kind))?;
        // The header differs if a concurrent command created the file first.
        let cipher = match new_cipher.filter(|cipher| cipher.header == header) {
            Some(cipher) => cipher,
            None => Cipher::unlock(header, secret)?,
        };
        let mut database = Self::new(std::path::absolute(directory)?, connection, cipher);
        database.file_id = file_id;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        database.wipe_guard.replace(wipe_guard);
        if version < FORMAT_VERSION {
            database.upgrade_format().map_err(|kind| match kind {
                ProfileErrorKind::Io(error) => add_context(error, format_args!(
                    "its upgrade from format version {version} needs a writable disk with free space"
                )).into(),
                kind => attribute_error(&database.connection, kind),
            })?;
            database.normalize_layout();
        }
        database.zero_if_wiped();
        Ok(database)
    }

    fn upgrade_format(&mut self) -> StorageResult<()> {
        use TransactionBehavior::{Deferred, Immediate};
        if let Err(ProfileErrorKind::Damaged(_)) =
            self.run_transaction(Deferred, |it| it.check_structure())
        {
            self.run_transaction(Deferred, |it| it.check_row_count())?;
            self.connection.execute_batch("VACUUM")?;
            self.run_transaction(Immediate, |it| it.rebuild_indexes())?;
        }
        self.run_transaction(Immediate, |it| it.upgrade_format())
    }

    pub fn open_in_memory() -> StorageResult<Self> {
        let (connection, cipher) = (Connection::open_in_memory()?, Cipher::generate(None)?);
        connection.execute_batch(SETTINGS)?;
        create_schema(&connection, &cipher)?;
        Ok(Self::new(PathBuf::new(), connection, cipher))
    }

    fn new(directory: PathBuf, connection: Connection, cipher: Cipher) -> Self {
        Self {
            directory,
            connection,
            file_id: None,
            #[cfg(any(target_os = "linux", target_os = "android"))]
            wipe_guard: None,
            cipher,
            cache: Cache::default(),
            snapshot_slot: Arc::default(),
            #[cfg(test)]
            remaining_write_count: None,
        }
    }

    pub fn is_in_memory(&self) -> bool {
        self.connection.path() == Some("")
    }

    pub fn is_encrypted(&self) -> bool {
        self.cipher.is_encrypted()
    }

    /// Call it before each use of the connection. SQLite finds the journal by its path, so it would
    /// take that of a later profile in the directory for its own, and delete it.
    pub fn check_file(&self) -> StorageResult<()> {
        match self.file_id {
            Some(id) if read_file_id(&self.directory.join(FILE_NAME))? != Some(id) => {
                Err(ProfileErrorKind::Removed)
            }
            _ => Ok(()),
        }
    }

    /// Call it after each use of the connection, which may have written over the zeros of a wipe.
    pub fn zero_if_wiped(&mut self) {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        self.wipe_guard.iter_mut().for_each(super::wipe::WipeGuard::zero_if_wiped);
    }

    /// Commits if `body` succeeds. After any error but [`NotDurable`], nothing has
    /// changed.
    pub fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let (result, is_durable) = self.commit_transaction(behavior, body)?;
        if !is_durable {
            self.repeat_sync()?;
        }
        Ok(result)
    }

    /// Returns `kind`, or an I/O error in place of damage that a check of the whole file does not find,
    /// or that a failure of the disk can explain.
    pub fn confirm_damage(&mut self, kind: ProfileErrorKind) -> ProfileErrorKind {
        if kind.can_result_from_wipe()
            && let Err(removed @ ProfileErrorKind::Removed) = self.check_file()
        {
            return removed;
        }
        if kind.is_sqlite_finding()
            && self.run_transaction(TransactionBehavior::Deferred, |it| it.check_rows()).is_ok()
        {
            return io::Error::other(
                "disk I/O error in a read; profile.db is intact, so try again",
            )
            .into();
        }
        attribute_error(&self.connection, kind)
    }

    /// Makes the last commit durable by another. A sync alone could succeed without a write.
    fn repeat_sync(&mut self) -> StorageResult<()> {
        match self.commit_transaction(TransactionBehavior::Immediate, |it| it.touch_manifest()) {
            Ok(((), true)) => Ok(()),
            _ => Err(io::Error::other(NotDurable).into()),
        }
    }

    /// Also returns whether the last sync has succeeded, which follows the point of the commit.
    fn commit_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> StorageResult<(T, bool)> {
        #[cfg(test)]
        if let Some(count) = &mut self.remaining_write_count {
            let is_write = matches!(behavior, TransactionBehavior::Immediate);
            *count = count.checked_sub(1).ok_or(ProfileErrorKind::Locked)? + usize::from(!is_write);
        }
        self.check_file()?;
        let inner = self.connection.transaction_with_behavior(behavior)?;
        if !read_header(&inner)?.has_same_key(&self.cipher.header) {
            return Err(ProfileErrorKind::PassphraseChanged);
        }
        let (mut cache, data_version) =
            (std::mem::take(&mut self.cache), read_pragma(&inner, "data_version")?);
        if cache.data_version != data_version {
            cache = Cache { data_version, ..Cache::default() };
        }
        let transaction =
            Transaction { inner: &inner, cipher: &self.cipher, directory: &self.directory, cache };
        let _snapshot = self.snapshot_slot.publish_snapshot(&transaction)?;
        let result = body(&transaction)?;
        transaction.write_vaults()?;
        transaction.write_inbox()?;
        transaction.write_manifest()?;
        let cache = transaction.cache;
        match inner.commit() {
            Err(error)
                if error
                    .sqlite_error()
                    .is_some_and(|it| it.extended_code.get() == SQLITE_IOERR_DIR_FSYNC) =>
            {
                return Ok((result, false));
            }
            committed => committed?,
        }
        self.cache = cache;
        Ok((result, true))
    }

    /// Like a write of [`Self::run_transaction`], without the last of its five syncs, which makes
    /// the deletion of the rollback journal durable.
    pub fn run_repeatable_write<T>(
        &mut self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        self.check_file()?;
        self.connection.pragma_update(None, "synchronous", "FULL")?;
        let needs_snapshot = self.snapshot_slot.is_requested();
        let result = self.run_transaction(TransactionBehavior::Immediate, |transaction| {
            let result = body(transaction)?;
            // A commit that follows only if there are messages then publishes its snapshot at once.
            needs_snapshot.then(|| transaction.try_get_snapshot()).transpose()?;
            Ok(result)
        });
        self.connection.pragma_update(None, "synchronous", "EXTRA")?;
        result
    }

    /// Encrypts every row under `cipher` in one transaction, and returns the previous one.
    pub fn replace_cipher(&mut self, cipher: Cipher) -> StorageResult<Cipher> {
        let (previous, is_durable) = self.commit_cipher(cipher)?;
        // A caller keeps the old secret after an error, so only a restored one makes this fail.
        if !is_durable
            && self.repeat_sync().is_err()
            && self.commit_cipher(previous.clone()).is_ok()
        {
            return Err(io::Error::other("the disk fails to sync, so nothing was changed").into());
        }
        self.normalize_layout();
        Ok(previous)
    }

    fn commit_cipher(&mut self, cipher: Cipher) -> StorageResult<(Cipher, bool)> {
        let ((), is_durable) =
            self.commit_transaction(TransactionBehavior::Immediate, |it| it.reencrypt(&cipher))?;
        self.cache = Cache::default();
        Ok((std::mem::replace(&mut self.cipher, cipher), is_durable))
    }

    /// Rewrites an encrypted file, so that its row ids and its allocation of pages depend on the
    /// number of its rows alone. A failure changes nothing, and must not hide the preceding commit.
    fn normalize_layout(&mut self) {
        if self.is_encrypted() {
            let _ = self.run_transaction(TransactionBehavior::Immediate, |it| it.renumber_rows());
            let _ = self.check_file().map(|()| self.connection.execute_batch("VACUUM"));
        }
    }

    /// Shrinks the file if it has many free pages.
    pub fn release_free_pages(&mut self) -> StorageResult<()> {
        self.check_file()?;
        if !has_many_free_pages(&self.connection)? {
            return Ok(());
        }
        if read_pragma(&self.connection, "auto_vacuum")? == INCREMENTAL_VACUUM {
            // The transaction publishes a snapshot.
            self.run_transaction(TransactionBehavior::Immediate, |it| {
                Ok(it.inner.pragma_query(None, "incremental_vacuum", |_| Ok(()))?)
            })?;
        } else {
            // A file that was created as version 1 needs one rewrite.
            self.connection.pragma_update(None, "auto_vacuum", "INCREMENTAL")?;
            self.connection.execute_batch("VACUUM")?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn limit_file_size(&self, size: u64) {
        let page_count = size / read_pragma(&self.connection, "page_size").unwrap();
        self.connection.pragma_update(None, "max_page_count", page_count as i64).unwrap();
    }
}

impl Transaction<'_> {
    pub fn get<E: Entry>(&self, key: &E::Key) -> StorageResult<Option<E>> {
        self.get_sealed::<E>(key)?.map(|sealed| decode_entry(self.cipher, &sealed)).transpose()
    }

    pub(super) fn get_sealed<E: Entry>(&self, key: &E::Key) -> StorageResult<Option<Vec<u8>>> {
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

    /// Returns whether the table's oldest entry has another key than `key`. The table is in no vault.
    pub fn has_older_entry<E: Entry>(&self, key: &E::Key) -> StorageResult<bool> {
        Ok(self.get_first_row_index(E::TABLE)?.is_some_and(|it| it != self.get_index::<E>(key)))
    }

    pub fn count<E: Entry>(&self) -> StorageResult<u32> {
        Ok(self.list_indexes(E::TABLE)?.len() as u32)
    }

    /// Returns whether anyone has registered, written or received anything in the profile, even if
    /// she has deleted her notes since.
    pub fn is_used(&self) -> StorageResult<bool> {
        for table in
            ["identity", "registration", "outbox", "draft", "draft_tombstone", "sent_request"]
        {
            if !self.list_indexes(table)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(!self.get_summaries()?.is_empty())
    }

    /// Inserts `entry`, or replaces the one with the same key.
    pub fn put<E: Entry>(&self, entry: &E) -> StorageResult<()> {
        self.cache.snapshot_rows.set(None);
        let key = entry.get_key();
        let row = (&*encode(&key), entry);
        let mut plaintext =
            Zeroizing::new(vec![0; get_padded_size(E::TABLE, borsh::object_length(&row)?)]);
        row.serialize(&mut plaintext.as_mut_slice())?;
        let sealed = self.cipher.seal(E::TABLE, &plaintext);
        if let Some(vault) = self.get_vault(E::TABLE)? {
            let mut vault = vault.borrow_mut();
            vault.rows.replace(self.get_index::<E>(&key), (E::TABLE.to_owned(), sealed));
            vault.is_changed = true;
            return Ok(());
        }
        self.write_row(E::TABLE, self.get_index::<E>(&key), &sealed)
    }

    /// Overwrites the entry in the file, and returns whether it existed.
    pub fn delete<E: Entry>(&self, key: &E::Key) -> StorageResult<bool> {
        self.cache.snapshot_rows.set(None);
        if let Some(vault) = self.get_vault(E::TABLE)? {
            let mut vault = vault.borrow_mut();
            let has_row = vault.rows.remove(&self.get_index::<E>(key)).is_some();
            vault.is_changed |= has_row;
            return Ok(has_row);
        }
        self.delete_row(E::TABLE, &self.get_index::<E>(key))
    }

    /// Overwrites every entry of the table.
    pub fn clear_table<E: Entry>(&self) -> StorageResult<()> {
        self.cache.snapshot_rows.set(None);
        if let Some(vault) = self.get_vault(E::TABLE)? {
            let mut vault = vault.borrow_mut();
            vault.rows.retain(|_, (table, _)| table != E::TABLE);
            vault.is_changed = true;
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
        let free_size = self.inner.path().and_then(|path| fs4::available_space(path).ok());
        let disk_size =
            free_size.unwrap_or(u64::MAX).saturating_add(read("page_count")? * page_size);
        Ok(disk_size.min(read("max_page_count")? * page_size))
    }

    pub fn has_many_free_pages(&self) -> StorageResult<bool> {
        has_many_free_pages(self.inner)
    }

    pub(super) fn write_header(&self) -> StorageResult<()> {
        let header = encode(&self.cipher.header);
        self.inner.execute("UPDATE header SET value = ?", [header.as_slice()])?;
        Ok(())
    }

    fn upgrade_format(&self) -> StorageResult<()> {
        // A concurrent command may have upgraded the file since it was opened.
        upgrade_rows(self, read_format_version(self.inner)?)?;
        self.write_header()?;
        Ok(self.inner.pragma_update(None, "user_version", FORMAT_VERSION)?)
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

    fn get_index<E: Entry>(&self, key: &E::Key) -> RowIndex {
        self.cipher.derive_index(E::TABLE, &encode(key))
    }

    /// Returns them in the order of first insertion.
    pub(super) fn list_indexes(&self, table: &str) -> StorageResult<Vec<RowIndex>> {
        let Some(vault) = self.get_vault(table)? else { return self.list_row_indexes(table) };
        let rows = &vault.borrow().rows;
        Ok(rows.iter().filter(|(_, row)| row.0 == table).map(|(index, _)| *index).collect())
    }

    /// `indexes` are among those of [`Self::list_indexes`].
    pub(super) fn iterate<E: Entry>(
        &self,
        indexes: impl IntoIterator<Item = RowIndex>,
    ) -> impl Iterator<Item = StorageResult<E>> {
        indexes.into_iter().map(|index| {
            decode_entry(self.cipher, &self.find_sealed(E::TABLE, &index)?.unwrap_or_default())
        })
    }

    fn find_sealed(&self, table: &str, index: &RowIndex) -> StorageResult<Option<Vec<u8>>> {
        match self.get_vault(table)? {
            Some(vault) => Ok(vault.borrow().rows.get(index).map(|row| row.1.clone())),
            None => self.read_row(table, index),
        }
    }
}

/// Builds the file under a temporary name, so that an empty or partial `profile.db` always means
/// damage.
fn create_file(directory: &Path, cipher: &Cipher) -> StorageResult<()> {
    let directory = &std::path::absolute(directory)?;
    let new_directory_count = directory.ancestors().take_while(|path| !path.exists()).count();
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(directory)?;
    restrict_directory(directory)?;

    let file = tempfile::Builder::new().prefix(TEMPORARY_FILE_PREFIX).tempfile_in(directory)?;
    create_schema(&connect(file.path(), read_file_id(file.path())?)?, cipher)?;
    randomize_change_counter(file.as_file())?;
    match file.persist_noclobber(directory.join(FILE_NAME)) {
        // A concurrent command created the profile first.
        Err(error) if error.error.kind() == io::ErrorKind::AlreadyExists => {}
        result => drop(result.map_err(|error| error.error)?),
    }
    // The entries of new directories must be as durable as the file's.
    #[cfg(unix)]
    for path in directory.ancestors().take(new_directory_count + 1) {
        fs::File::open(path)?.sync_all()?;
    }
    Ok(())
}

fn create_schema(connection: &Connection, cipher: &Cipher) -> StorageResult<()> {
    connection.execute_batch(&format!(
        "PRAGMA auto_vacuum = INCREMENTAL;
        BEGIN; PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT_VERSION}; {SCHEMA}"
    ))?;
    connection.execute("INSERT INTO header VALUES (?)", [encode(&cipher.header).as_slice()])?;
    let transaction = Transaction {
        inner: connection,
        cipher,
        directory: Path::new(""),
        cache: Cache::default(),
    };
    transaction.create_manifest()?;
    transaction.create_inbox()?;
    transaction.pack_rows()?;
    transaction.write_manifest()?;
    connection.execute_batch("COMMIT")?;
    Ok(())
}

/// SQLite's header counts the transactions, which would show how much the profile has been used.
fn randomize_change_counter(mut file: &fs::File) -> io::Result<()> {
    /// The counter, and its copy that marks the header's page count as valid.
    const OFFSETS: [u64; 2] = [24, 92];
    let counter = rand::random::<u32>() / 2;
    for offset in OFFSETS {
        file.seek(io::SeekFrom::Start(offset))?;
        file.write_all(&counter.to_be_bytes())?;
    }
    file.sync_data()
}

/// Keeps other users out of `directory`, or fails if they may need it: it holds anything but its
/// owner's profile, or is sticky like `/tmp`.
fn restrict_directory(directory: &Path) -> StorageResult<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        const STICKY_BIT: u32 = 0o1000;
        let metadata = fs::metadata(directory)?;
        if metadata.mode() & 0o077 == 0 {
            return Ok(());
        }
        let mut is_shared = metadata.mode() & STICKY_BIT != 0;
        let mut entries = fs::read_dir(directory)?;
        while !is_shared && let Some(entry) = entries.next().transpose()? {
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_profile_file = name.trim_end_matches("-journal") == FILE_NAME
                || name.starts_with(TEMPORARY_FILE_PREFIX);
            is_shared =
                !is_profile_file || entry.metadata().is_ok_and(|it| it.uid() != metadata.uid());
        }
        // A concurrent command may have restricted the directory before it added its files.
        let mode = fs::metadata(directory)?.mode() & 0o7777;
        if is_shared && mode & 0o077 != 0 {
            return Err(ProfileErrorKind::SharedDirectory { mode });
        }
    }
    Ok(restrict_to_owner(directory)?)
}

fn restrict_to_owner(path: &Path) -> io::Result<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let mode = fs::metadata(path)?.permissions().mode();
        if mode & 0o077 != 0 {
            match fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o700)) {
                // Nothing can be added to the file either, so reading it exposes no more.
                Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
                result => result.map_err(|error| {
                    let (path, mode) = (path.display(), mode & 0o777);
                    add_context(error, format_args!("other users can access {path}, and its mode {mode:04o} cannot be changed"))
                })?,
            }
        }
    }
    Ok(())
}

fn add_context(error: io::Error, context: std::fmt::Arguments) -> io::Error {
    io::Error::new(error.kind(), format!("{context}: {error}"))
}

/// Returns `None` if there is no such file, and on a platform that cannot remove an open one.
fn read_file_id(path: &Path) -> io::Result<Option<FileId>> {
    match fs::metadata(path) {
        #[cfg(unix)]
        Ok(metadata) => {
            use std::os::unix::fs::MetadataExt;
            Ok(Some((metadata.dev(), metadata.ino())))
        }
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(None),
    }
}

fn connect(path: &Path, file_id: Option<FileId>) -> StorageResult<Connection> {
    // SQLite reads a relative path that starts with "file:" as a URI.
    let path = std::path::absolute(path)?;
    let mut connection = Connection::open_with_flags(
        &path,
        OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX,
    )?;
    connection.busy_handler(Some(create_busy_handler(path, file_id)))?;
    connection
        .execute_batch(SETTINGS)
        .map_err(|error| attribute_error(&connection, error.into()))?;
    Ok(connection)
}

/// Like SQLite's `busy_timeout`, but it ends the wait once `path` is another file, for the reason at
/// [`Database::check_file`]. It counts its sleeps, so a suspension does not use up the timeout.
fn create_busy_handler(path: PathBuf, file_id: Option<FileId>) -> impl FnMut(i32) -> bool + Send {
    let mut waited = Duration::ZERO;
    move |retry_count| {
        if retry_count == 0 {
            waited = Duration::ZERO;
        }
        let delay = (waited / 2).clamp(Duration::from_millis(1), MAX_LOCK_RETRY_DELAY);
        std::thread::sleep(delay);
        waited += delay;
        waited <= LOCK_TIMEOUT && !read_file_id(&path).is_ok_and(|id| id != file_id)
    }
}

/// Fails unless this release can read the version.
fn read_format_version(connection: &Connection) -> StorageResult<u32> {
    if read_pragma(connection, "application_id")? != u64::from(APPLICATION_ID) {
        return Err(ProfileErrorKind::Damaged("it is empty or is not a qcf profile".into()));
    }
    match read_pragma(connection, "user_version")? as u32 {
        version @ 1..=FORMAT_VERSION => Ok(version),
        found => Err(ProfileErrorKind::UnsupportedVersion { found, supported: FORMAT_VERSION }),
    }
}

fn has_many_free_pages(connection: &Connection) -> StorageResult<bool> {
    let read = |name| read_pragma(connection, name);
    Ok(read("freelist_count")? * read("page_size")? >= MIN_RELEASED_SIZE)
}

/// Reads a pragma whose value is a 32-bit number.
fn read_pragma(connection: &Connection, name: &str) -> StorageResult<u64> {
    Ok(connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0))?.into())
}

fn read_header(connection: &Connection) -> StorageResult<Header> {
    let mut statement = connection.prepare_cached("SELECT value FROM header")?;
    Header::decode(&statement.query_row([], |row| row.get::<_, Vec<u8>>(0))?)
}

pub(super) fn decode_entry<E: Entry>(cipher: &Cipher, sealed: &[u8]) -> StorageResult<E> {
    let plaintext = cipher.open(E::TABLE, sealed).ok_or_else(|| describe_damage(E::TABLE))?;
    let mut rest = plaintext.as_slice();
    let row = <(Vec<u8>, E)>::deserialize(&mut rest).ok();
    let is_padding = rest.iter().all(|byte| *byte == 0);
    row.filter(|_| is_padding).map(|(_, entry)| entry).ok_or_else(|| describe_damage(E::TABLE))
}

/// Allocates once, so that no reallocation leaves a copy of a secret.
pub(super) fn encode(value: &impl BorshSerialize) -> Zeroizing<Vec<u8>> {
    let mut bytes =
        Zeroizing::new(Vec::with_capacity(borsh::object_length(value).unwrap_or_default()));
    value.serialize(&mut *bytes).expect("encoding into a vector cannot fail");
    bytes
}

pub(super) fn describe_damage(table: &str) -> ProfileErrorKind {
    ProfileErrorKind::Damaged(format!("an entry of the table {table:?} fails its checksum"))
}
