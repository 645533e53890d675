//! The connection to a profile's SQLite file, and its commits.

use std::{io, path::Path, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rusqlite::{Connection, TransactionBehavior, ffi::SQLITE_IOERR_DIR_FSYNC};

use crate::{
    DatabaseFile, FILE_NAME, ProfileErrorKind, Schema, Transaction,
    cipher::{Cipher, Header, ProfileSecret},
    connection::{Location, SETTINGS},
    creation::{create_file, create_schema},
    database_file::is_absent,
    disk_error::{attribute_error, describe_disk_error},
    error::NotDurable,
    journal::remove_foreign_journal,
    lock_wait::LockWait,
    permissions::{add_context, restrict_directory, restrict_to_owner},
    transaction::Cache,
    unlocked_read::{SharedState, read_without_waiting},
    wipe::LateWriteGuard,
};

/// "qcfp" in ASCII.
pub(crate) const APPLICATION_ID: u32 = 0x7163_6670;
/// A smaller amount of free pages stays in the file, since the next fetch would need it again.
const MIN_RELEASED_SIZE: u64 = 1 << 20;
/// The value of `PRAGMA auto_vacuum` under which free pages can be released without a rewrite.
const INCREMENTAL_VACUUM: u64 = 2;

pub type StorageResult<T> = Result<T, ProfileErrorKind>;

pub(crate) struct Database {
    connection: Connection,
    /// Follows `connection`, so that it is dropped later.
    pub shared: Arc<SharedState>,
    /// That of the running call.
    pub lock_wait: Arc<Mutex<LockWait>>,
    /// Whether `connection` has its [`SETTINGS`] and the file has the current format. Both need the lock.
    is_prepared: bool,
    cache: Cache,
    #[cfg(feature = "testing")]
    pub remaining_write_count: Option<usize>,
}

impl Database {
    /// With `can_create`, creates the file if it does not exist, encrypted if there is a `secret`.
    /// Only the upgrade of an earlier format waits for the lock.
    pub fn open(
        directory: &Path,
        secret: Option<ProfileSecret>,
        can_create: bool,
        schema: Arc<dyn Schema>,
    ) -> StorageResult<Self> {
        let path = directory.join(FILE_NAME);
        let mut new_cipher = None;
        if is_absent(&path)? && can_create {
            create_file(directory, new_cipher.insert(Cipher::generate(secret)?), &*schema)?;
        }
        restrict_to_owner(&path)?;
        // A restored copy may be in a directory of any mode. It must open even if that mode stays.
        let _ = restrict_directory(directory);
        let file = DatabaseFile::open(directory)?;
        remove_foreign_journal(&file).map_err(describe_disk_error)?;
        let location = Location::File(Arc::new(file));
        let lock_wait = Arc::new(Mutex::new(LockWait::default().with_timeout(Duration::ZERO)));
        let connection = location.connect(lock_wait.clone())?;
        let read_format = |connection: &Connection| {
            location.check_identity()?;
            Ok((read_format_version(connection, &*schema)?, read_header(connection)?))
        };
        let (version, header) = read_without_waiting(
            || read_format(&connection).map_err(|kind| attribute_error(&connection, kind)),
            || {
                let read_unlocked = || read_format(&location.connect_without_lock()?);
                let format = read_unlocked()?;
                (read_unlocked()? == format).then_some(format).ok_or(ProfileErrorKind::Locked)
            },
        )?;
        // The header differs if a concurrent command created the file first.
        let cipher = match new_cipher.filter(|cipher| cipher.header == header) {
            Some(cipher) => cipher,
            None => Cipher::unlock(header, secret)?,
        };
        *lock_wait.lock() = LockWait::default();
        let mut database = Self::new(connection, location, lock_wait, cipher, schema);
        if version < database.shared.schema.get_format_version() {
            database.prepare_connection()?;
        }
        Ok(database)
    }

    /// Call it before each use of the connection.
    fn prepare_connection(&mut self) -> StorageResult<()> {
        self.shared.location.check_identity()?;
        if self.is_prepared {
            return Ok(());
        }
        self.connection.execute_batch(SETTINGS)?;
        let version = read_format_version(&self.connection, &*self.shared.schema)?;
        self.is_prepared = true;
        if version < self.shared.schema.get_format_version() {
            let upgraded = self.upgrade_format();
            self.is_prepared = upgraded.is_ok();
            upgraded.map_err(|kind| match kind {
                ProfileErrorKind::Io(error) => add_context(error, format_args!(
                    "its upgrade from format version {version} needs a writable disk with free space"
                )).into(),
                kind => attribute_error(&self.connection, kind),
            })?;
            self.normalize_layout();
        }
        Ok(())
    }

    fn upgrade_format(&mut self) -> StorageResult<()> {
        use TransactionBehavior::{Deferred, Immediate};
        if let Err(ProfileErrorKind::Damaged(_)) =
            self.run_transaction(Deferred, |it| it.check_structure())
        {
            self.run_transaction(Deferred, |it| it.check_row_count())?;
            self.rewrite_file()?;
            self.run_transaction(Immediate, |it| it.rebuild_indexes())?;
        }
        self.run_transaction(Immediate, |it| it.upgrade_format())
    }

    pub fn open_in_memory(schema: Arc<dyn Schema>) -> StorageResult<Self> {
        let (location, lock_wait) = (Location::Memory(rand::random()), Arc::<Mutex<_>>::default());
        let (connection, cipher) = (location.connect(lock_wait.clone())?, Cipher::generate(None)?);
        create_schema(&connection, &cipher, &*schema)?;
        Ok(Self::new(connection, location, lock_wait, cipher, schema))
    }

    fn new(
        connection: Connection,
        location: Location,
        lock_wait: Arc<Mutex<LockWait>>,
        cipher: Cipher,
        schema: Arc<dyn Schema>,
    ) -> Self {
        Self {
            connection,
            shared: Arc::new(SharedState {
                location,
                schema,
                cipher: Mutex::new(cipher),
                read_cache: Mutex::default(),
                #[cfg(feature = "testing")]
                max_page_count: Mutex::default(),
            }),
            lock_wait,
            is_prepared: false,
            cache: Cache::default(),
            #[cfg(feature = "testing")]
            remaining_write_count: None,
        }
    }

    /// Like [`Self::run_transaction`], after the deferred changes. If those cannot be applied now, they
    /// stay for a later call.
    pub fn run_after_deferred_changes<T>(
        &mut self,
        behavior: TransactionBehavior,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> StorageResult<T> {
        let mut body = Some(body);
        let result = self.run_transaction(behavior, |transaction| {
            let body = body.take_if(|_| !transaction.has_deferred_changes());
            body.map(|body| body(transaction)).transpose()
        });
        let value = match (result?, body) {
            (Some(value), _) => value,
            (None, body) => {
                let _ = self.apply_deferred_changes(None);
                self.run_transaction(behavior, body.expect("the first transaction has not run it"))?
            }
        };
        if matches!(behavior, TransactionBehavior::Immediate) {
            self.normalize_changed_layout();
        }
        Ok(value)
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
            && let Err(removed @ ProfileErrorKind::Removed) = self.shared.location.check_identity()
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
        self.prepare_connection()?;
        let SharedState { location, schema, cipher, .. } = &*self.shared;
        let (_guard, cipher) = (LateWriteGuard::new(location), cipher.lock().clone());
        let inner = self.connection.transaction_with_behavior(behavior)?;
        if !read_header(&inner)?.has_same_key(&cipher.header) {
            return Err(ProfileErrorKind::PassphraseChanged);
        }
        let (mut cache, data_version) =
            (std::mem::take(&mut self.cache), read_pragma(&inner, "data_version")?);
        if cache.data_version != data_version {
            cache = Cache { data_version, ..Cache::default() };
        }
        let transaction = Transaction {
            inner: &inner,
            cipher: &cipher,
            directory: location.get_directory(),
            schema: &**schema,
            cache,
        };
        let result = body(&transaction)?;
        transaction.write_packed_tables()?;
        schema.flush_cache(&transaction)?;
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
        self.prepare_connection()?;
        self.connection.pragma_update(None, "synchronous", "FULL")?;
        let result = self.run_after_deferred_changes(TransactionBehavior::Immediate, body);
        self.connection.pragma_update(None, "synchronous", "EXTRA")?;
        result
    }

    /// Encrypts every row under `cipher` in one transaction, and returns the previous one.
    pub fn replace_cipher(&mut self, cipher: Cipher) -> StorageResult<Cipher> {
        self.run_after_deferred_changes(TransactionBehavior::Deferred, |_| Ok(()))?;
        let (previous, is_durable) = self.commit_cipher(cipher)?;
        // A caller keeps the old secret after an error, so only a restored one makes this fail.
        if !is_durable
            && self.repeat_sync().is_err()
            && self.commit_cipher(previous.clone()).is_ok()
        {
            return Err(io::Error::other("the disk fails to sync, so nothing was changed").into());
        }
        // Another process may have deferred a change under the old key, even during the commit.
        let _ = self.apply_deferred_changes(Some(&previous));
        self.normalize_layout();
        Ok(previous)
    }

    fn commit_cipher(&mut self, cipher: Cipher) -> StorageResult<(Cipher, bool)> {
        let ((), is_durable) =
            self.commit_transaction(TransactionBehavior::Immediate, |it| it.reencrypt(&cipher))?;
        self.cache = Cache::default();
        Ok((std::mem::replace(&mut self.shared.cipher.lock(), cipher), is_durable))
    }

    pub fn is_encrypted(&self) -> bool {
        self.shared.cipher.lock().is_encrypted()
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Every rewritten file has the same root pages, which a connection may thus keep for a
    /// `schema_version` that recurs.
    pub fn rewrite_file(&self) -> StorageResult<()> {
        self.shared.location.check_identity()?;
        let _guard = LateWriteGuard::new(&self.shared.location);
        Ok(self.connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM")?)
    }

    /// Shrinks the file if it has many free pages.
    pub fn release_free_pages(&mut self) -> StorageResult<()> {
        self.prepare_connection()?;
        if !has_many_free_pages(&self.connection)? {
            return Ok(());
        }
        if read_pragma(&self.connection, "auto_vacuum")? == INCREMENTAL_VACUUM {
            self.run_transaction(TransactionBehavior::Immediate, |it| {
                Ok(it.inner.pragma_query(None, "incremental_vacuum", |_| Ok(()))?)
            })?;
        } else {
            // A file that was created as version 1 needs one rewrite.
            self.rewrite_file()?;
        }
        Ok(())
    }

    #[cfg(feature = "testing")]
    pub fn limit_file_size(&self, size: u64) {
        let page_count = size / read_pragma(&self.connection, "page_size").unwrap();
        self.connection.pragma_update(None, "max_page_count", page_count as i64).unwrap();
        *self.shared.max_page_count.lock() = page_count as i64;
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

pub(crate) fn read_header(connection: &Connection) -> StorageResult<Header> {
    let mut statement = connection.prepare_cached("SELECT value FROM header")?;
    Header::decode(&statement.query_row([], |row| row.get::<_, Vec<u8>>(0))?)
}
