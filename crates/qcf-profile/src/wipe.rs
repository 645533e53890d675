//! Destroying a profile.

mod database_lock;
mod late_writes;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufReader, Read, Seek},
    ops::Range,
    path::{Path, PathBuf},
};

pub(crate) use self::late_writes::LateWriteGuard;
use crate::{
    FILE_NAME, ProfileError, Storage,
    database::APPLICATION_ID,
    database_file::is_absent,
    deferred::{DEFERRED_FILE_PREFIX, DEFERRED_MAGIC},
    journal::{JOURNAL_MAGIC, get_journal_path},
};

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
/// Its bytes in SQLite's header.
const APPLICATION_ID_RANGE: Range<usize> = 68..72;
const PAGE_SIZE: usize = 4096;
/// A statement of the schema, which SQLite stores in the first page.
const SCHEMA_STATEMENT: &[u8] = b"CREATE INDEX entry_by_kind ON entry (kind)";
/// The second page is a pointer map, which starts with this entry for each table and index.
const ROOT_PAGE_ENTRY: [u8; 5] = [1, 0, 0, 0, 0];
/// Without the manifest, and with it.
const ROOT_PAGE_COUNTS: [usize; 2] = [4, 5];

impl Storage {
    /// Overwrites and removes the profile's files, and `directory` if it holds no others.
    pub fn wipe(directory: impl AsRef<Path>) -> Result<(), ProfileError> {
        let directory = directory.as_ref().to_path_buf();
        wipe_directory(&directory).map_err(|mut error| {
            // This is no success, because a profile that was moved still has its data.
            if error.kind() == io::ErrorKind::NotFound {
                let text = "it does not exist, or another process has wiped or moved it";
                error = io::Error::new(error.kind(), text);
            }
            ProfileError { directory, kind: error.into() }
        })
    }

    /// Like [`Self::wipe`] for this profile, between two of its transactions. A temporary one has no files.
    pub fn wipe_files(&self) -> Result<(), ProfileError> {
        let _database = self.database.lock();
        // The directory may hold another profile by now.
        self.shared.location.check_identity().map_err(|kind| self.describe_error(kind))?;
        self.shared.location.get_file().map_or(Ok(()), |file| Self::wipe(file.get_directory()))
    }

    /// Returns false only if [`Self::wipe`] would certainly find nothing. A journal can outlive its database.
    pub fn has_files(directory: impl AsRef<Path>) -> bool {
        let list_files =
            || ignore_missing_file(list_auxiliary_files(&directory.as_ref().join(FILE_NAME)));
        Self::exists(&directory) || !list_files().is_ok_and(|paths| paths.is_empty())
    }
}

fn wipe_directory(directory: &Path) -> io::Result<()> {
    let real_directory = directory.canonicalize()?;
    let link = real_directory.join(FILE_NAME);
    // A concurrent commit would write its pages over the zeros.
    let lock = database_lock::lock_database(&link);
    let database = (!is_absent(&link)?).then(|| link.canonicalize()).transpose()?;
    let mut paths = BTreeSet::from_iter(list_auxiliary_files(&link)?);
    if let Some(database) = &database {
        if !is_profile_database(database, *database != link)? {
            let text = format!(
                "{FILE_NAME} is not a qcf profile, or is damaged beyond recognition, so nothing was wiped"
            );
            return Err(io::Error::other(text));
        }
        // SQLite writes the journal beside the target of a link.
        paths.extend(list_auxiliary_files(database)?);
    }
    // The database comes last, so that an interrupted wipe leaves a profile to wipe again.
    paths.retain(|path| Some(path) != database.as_ref());
    for path in paths.iter().chain(&database) {
        erase_file(path)?;
    }
    if database.is_some_and(|database| database != link) {
        fs::remove_file(link)?;
    }
    // It may hold other files, or be a mount point. A final slash would hide that a path is a link.
    let directory = PathBuf::from_iter(directory.components());
    if fs::remove_dir(real_directory).is_ok() && fs::read_link(&directory).is_ok() {
        let _ = fs::remove_file(directory);
    }
    if let Some(lock) = lock.filter(|lock| !lock.is_exclusive) {
        late_writes::mark_and_zero_file(&lock.file)?;
    }
    Ok(())
}

/// A concurrent command may remove its journal or temporary file at any time.
pub(crate) fn ignore_missing_file<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

/// Overwrites and removes the file, unless it is missing.
pub(crate) fn erase_file(path: &Path) -> io::Result<()> {
    let overwritten =
        File::options().write(true).open(path).and_then(|it| overwrite_open_file(&it));
    ignore_missing_file(overwritten.and_then(|()| fs::remove_file(path)))
}

/// Overwrites the first page last, since it identifies the file after an interruption.
fn overwrite_open_file(mut file: &File) -> io::Result<()> {
    let size = file.metadata()?.len();
    let first_page_size = size.min(PAGE_SIZE as u64);
    for range in [first_page_size..size, 0..first_page_size] {
        file.seek(io::SeekFrom::Start(range.start))?;
        io::copy(&mut io::repeat(0).take(range.end - range.start), &mut file)?;
        file.sync_all()?;
    }
    Ok(())
}

/// Accepts a damaged profile by any one of its signatures, and the zeros of an interrupted wipe.
fn is_profile_database(path: &Path, is_link_target: bool) -> io::Result<bool> {
    if !path.metadata()?.is_file() {
        return Ok(false);
    }
    let start = read_start(path)?;
    let (first_page, second_page) = start.split_at(start.len().min(PAGE_SIZE));
    let has_schema = first_page.windows(SCHEMA_STATEMENT.len()).any(|it| it == SCHEMA_STATEMENT);
    let root_entries = second_page.chunks(ROOT_PAGE_ENTRY.len());
    let root_count = root_entries.take_while(|entry| *entry == ROOT_PAGE_ENTRY).count();
    let has_pointer_map = ROOT_PAGE_COUNTS.contains(&root_count);
    let is_damaged = match start.starts_with(SQLITE_MAGIC) {
        true => has_schema,
        // A link may lead to a disk image, which has the pages of any profile in it.
        false => {
            has_pointer_map || (!is_link_target && !has_hard_link(path)? && has_profile_row(path)?)
        }
    };
    Ok(has_application_id(&start)
        || is_damaged
        || (path.ends_with(FILE_NAME) && has_only_zeros(path)?))
}

fn has_hard_link(path: &Path) -> io::Result<bool> {
    Ok(std::os::unix::fs::MetadataExt::nlink(&path.metadata()?) > 1)
}

/// Searches each leaf page for the start of a row of a table that most profiles have: the types of a null
/// id, of the table's name, of a key of 32 bytes and of the value, and then the name.
fn has_profile_row(path: &Path) -> io::Result<bool> {
    const TABLES: [&str; 7] =
        ["block", "draft", "identity", "inbox", "network", "outbox", "subscription"];
    const TABLE_LEAF_PAGE_TYPE: u8 = 0x0d;
    const KEY_TYPE: u8 = 12 + 2 * 32;
    let is_row = |bytes: &[u8]| {
        let [0, name_type, KEY_TYPE, rest @ ..] = bytes else { return false };
        let value_type_size = rest.iter().take_while(|byte| **byte >= 0x80).count() + 1;
        let values = rest.get(value_type_size..).unwrap_or_default();
        TABLES.iter().any(|table| {
            usize::from(*name_type) == 13 + 2 * table.len() && values.starts_with(table.as_bytes())
        })
    };
    let (mut file, mut page) = (File::open(path)?, Vec::new());
    while file.by_ref().take(PAGE_SIZE as u64).read_to_end(&mut page)? > 0 {
        if page[0] == TABLE_LEAF_PAGE_TYPE && (0..page.len()).any(|offset| is_row(&page[offset..]))
        {
            return Ok(true);
        }
        page.clear();
    }
    Ok(false)
}

/// Lists the journal of `database`, its deferred changes, and the temporary files that a killed creation, or send of an
/// earlier release, has left beside it. Their names could be those of a user's files, or of hard
/// links to them, so their content decides.
fn list_auxiliary_files(database: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let journal = get_journal_path(database);
    let has_temporary_files = database.ends_with(FILE_NAME);
    for entry in fs::read_dir(database.parent().unwrap_or(database))? {
        let path = entry?.path();
        let Some(metadata) = path.symlink_metadata().ok().filter(fs::Metadata::is_file) else {
            continue;
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let is_temporary = |name: &str, prefix| {
            has_temporary_files && name.strip_prefix(prefix).is_some_and(|rest| rest.len() == 6)
        };
        let is_journal = path == journal
            || name.strip_suffix("-journal").is_some_and(|it| is_temporary(it, ".profile-"));
        let read_header = || ignore_missing_file(read_start(&path));
        if (is_journal && has_journal_header(&read_header()?))
            || (has_temporary_files
                && name.starts_with(DEFERRED_FILE_PREFIX)
                && has_deferred_header(&read_header()?))
            || (is_temporary(&name, ".send-") && metadata.len() == 0)
            || (is_temporary(&name, ".profile-")
                && (metadata.len() == 0 || has_application_id(&read_header()?)))
        {
            paths.push(path);
        }
    }
    Ok(paths)
}

/// Returns the first two pages.
fn read_start(path: &Path) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    File::open(path)?.take(2 * PAGE_SIZE as u64).read_to_end(&mut start)?;
    Ok(start)
}

fn has_application_id(header: &[u8]) -> bool {
    header.get(APPLICATION_ID_RANGE) == Some(&APPLICATION_ID.to_be_bytes())
}

/// SQLite writes zeros in place of the magic until it has synced the journal. The page size
/// identifies a journal whose magic is damaged.
pub(crate) fn has_journal_header(header: &[u8]) -> bool {
    const PAGE_SIZE_RANGE: Range<usize> = 24..28;
    header.starts_with(JOURNAL_MAGIC)
        || header.iter().take(JOURNAL_MAGIC.len()).all(|byte| *byte == 0)
        || header.get(PAGE_SIZE_RANGE) == Some(&(PAGE_SIZE as u32).to_be_bytes())
}

/// A kill leaves such a file empty or zeroed.
fn has_deferred_header(header: &[u8]) -> bool {
    header.starts_with(DEFERRED_MAGIC) || header.iter().all(|byte| *byte == 0)
}

fn has_only_zeros(path: &Path) -> io::Result<bool> {
    let mut bytes = BufReader::new(File::open(path)?).bytes();
    Ok(bytes.find(|byte| !matches!(byte, Ok(0))).transpose()?.is_none())
}

#[cfg(test)]
mod tests;
