//! The connection to a profile's SQLite file, and its commits.

use std::{
    fs,
    io::{self, Seek, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rusqlite::{Connection, OpenFlags, TransactionBehavior, ffi::SQLITE_IOERR_DIR_FSYNC};

use crate::{
    ProfileErrorKind, Schema, Transaction,
    cipher::{Cipher, Header, ProfileSecret},
    disk_error::attribute_error,
    error::NotDurable,
    permissions::{add_context, restrict_directory, restrict_to_owner},
    transaction::{Cache, encode},
};

pub const FILE_NAME: &str = "profile.db";
pub(crate) const TEMPORARY_FILE_PREFIX: &str = ".profile-";
/// "qcfp" in ASCII.
pub(crate) const APPLICATION_ID: u32 = 0x7163_6670;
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

pub type StorageResult<T> = Result<T, ProfileErrorKind>;

pub(crate) struct Database {
    pub directory: PathBuf,
    connection: Connection,
    /// That of the file that `connection` has open. `None` for a profile in memory.
    file_id: Option<FileId>,
    /// Follows `connection`, so that it is dropped after the last write. `None` for a profile in memory.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    wipe_guard: Option<crate::wipe::WipeGuard>,
    cipher: Cipher,
    cache: Cache,
    schema: Arc<dyn Schema>,
    #[cfg(feature = "testing")]
    pub remaining_write_count: Option<usize>,
}

/// The device and the inode of a file.
type FileId = (u64, u64);

impl Database {
    /// With `can_create`, creates the file if it does not exist, encrypted if there is a `secret`.
    pub fn open(
        directory: &Path,
        secret: Option<ProfileSecret>,
        can_create: bool,
        schema: Arc<dyn Schema>,
    ) -> StorageResult<Self> {
        let path = directory.join(FILE_NAME);
        let mut new_cipher = None;
        if can_create && !path.try_exists()? {
            create_file(directory, new_cipher.insert(Cipher::generate(secret)?), &*schema)?;
        }
        restrict_to_owner(&path)?;
        // A restored copy may be in a directory of any mode. It must open even if that mode stays.
        let _ = restrict_directory(directory);
        let file_id = read_file_id(&path)?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let wipe_guard = crate::wipe::WipeGuard::open(&path);
        let connection = connect(&path, file_id)?;
        let (version, header) = read_format_version(&connection, &*schema)
            .and_then(|version| Ok((version, read_header(&connection)?)))
            .map_err(|kind| attribute_error(&connection, kind))?;
        // The header differs if a concurrent command created the file first.
        let cipher = match new_cipher.filter(|cipher| cipher.header == header) {
            Some(cipher) => cipher,
            None => Cipher::unlock(header, secret)?,
        };
        let mut database = Self::new(std::path::absolute(directory)?, connection, cipher, schema);
        database.file_id = file_id;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        database.wipe_guard.replace(wipe_guard);
        if version < database.schema.get_format_version() {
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

    pub fn open_in_memory(schema: Arc<dyn Schema>) -> StorageResult<Self> {
        let (connection, cipher) = (Connection::open_in_memory()?, Cipher::generate(None)?);
        connection.execute_batch(SETTINGS)?;
        create_schema(&connection, &cipher, &*schema)?;
        Ok(Self::new(PathBuf::new(), connection, cipher, schema))
    }

    fn new(
        directory: PathBuf,
        connection: Connection,
        cipher: Cipher,
        schema: Arc<dyn Schema>,
    ) -> Self {
        Self {
            directory,
            connection,
            file_id: None,
            #[cfg(any(target_os = "linux", target_os = "android"))]
            wipe_guard: None,
            cipher,
            cache: Cache::default(),
            schema,
            #[cfg(feature = "testing")]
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
        self.wipe_guard.iter_mut().for_each(crate::wipe::WipeGuard::zero_if_wiped);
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
        #[cfg(feature = "testing")]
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
        let transaction = Transaction {
            inner: &inner,
            cipher: &self.cipher,
            directory: &self.directory,
            schema: &*self.schema,
            cache,
        };
        let _guard = self.schema.begin_transaction(&transaction)?;
        let result = body(&transaction)?;
        transaction.write_packed_tables()?;
        self.schema.flush_cache(&transaction)?;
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
        let result = self.run_transaction(TransactionBehavior::Immediate, body);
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

    #[cfg(feature = "testing")]
    pub fn limit_file_size(&self, size: u64) {
        let page_count = size / read_pragma(&self.connection, "page_size").unwrap();
        self.connection.pragma_update(None, "max_page_count", page_count as i64).unwrap();
    }
}

/// Builds the file under a temporary name, so that an empty or partial `profile.db` always means
/// damage.
fn create_file(directory: &Path, cipher: &Cipher, schema: &dyn Schema) -> StorageResult<()> {
    let directory = &std::path::absolute(directory)?;
    let new_directory_count = directory.ancestors().take_while(|path| !path.exists()).count();
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(directory)?;
    restrict_directory(directory)?;

    let file = tempfile::Builder::new().prefix(TEMPORARY_FILE_PREFIX).tempfile_in(directory)?;
    create_schema(&connect(file.path(), read_file_id(file.path())?)?, cipher, schema)?;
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

fn create_schema(
    connection: &Connection,
    cipher: &Cipher,
    schema: &dyn Schema,
) -> StorageResult<()> {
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
pub(crate) fn read_format_version(
    connection: &Connection,
    schema: &dyn Schema,
) -> StorageResult<u32> {
    let supported = schema.get_format_version();
    if read_pragma(connection, "application_id")? != u64::from(APPLICATION_ID) {
        return Err(ProfileErrorKind::Damaged("it is empty or is not a qcf profile".into()));
    }
    match read_pragma(connection, "user_version")? as u32 {
        version if (1..=supported).contains(&version) => Ok(version),
        found => Err(ProfileErrorKind::UnsupportedVersion { found, supported }),
    }
}

pub(crate) fn has_many_free_pages(connection: &Connection) -> StorageResult<bool> {
    let read = |name| read_pragma(connection, name);
    Ok(read("freelist_count")? * read("page_size")? >= MIN_RELEASED_SIZE)
}

/// Reads a pragma whose value is a 32-bit number.
pub(crate) fn read_pragma(connection: &Connection, name: &str) -> StorageResult<u64> {
    Ok(connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0))?.into())
}

fn read_header(connection: &Connection) -> StorageResult<Header> {
    let mut statement = connection.prepare_cached("SELECT value FROM header")?;
    Header::decode(&statement.query_row([], |row| row.get::<_, Vec<u8>>(0))?)
}
