//! Destroying a profile.

#[cfg(any(target_os = "linux", target_os = "android"))]
mod database_lock;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod late_writes;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufReader, Read, Seek},
    ops::Range,
    path::{Path, PathBuf},
};

#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) use self::late_writes::WipeGuard;
use super::{
    Profile, ProfileError,
    database::{APPLICATION_ID, FILE_NAME},
};

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const JOURNAL_MAGIC: &[u8] = &[0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
/// Its bytes in SQLite's header.
const APPLICATION_ID_RANGE: Range<usize> = 68..72;
const PAGE_SIZE: usize = 4096;
/// A statement of the schema, which SQLite stores in the first page.
const SCHEMA_STATEMENT: &[u8] = b"CREATE INDEX entry_by_kind ON entry (kind)";
/// The second page is a pointer map, which starts with this entry for each table and index.
const ROOT_PAGE_ENTRY: [u8; 5] = [1, 0, 0, 0, 0];
/// Without the manifest, and with it.
const ROOT_PAGE_COUNTS: [usize; 2] = [4, 5];

impl Profile {
    /// Overwrites and removes the profile's files, and `directory` if it holds no others. It needs
    /// no passphrase, and works on a damaged profile. Clients that have it open fail from then on.
    /// A symbolic link to the database or the directory is removed with its target.
    ///
    /// Flash storage, snapshots and backups may keep copies.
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
        let database = self.database.lock();
        // The directory may hold another profile by now.
        database.check_file().map_err(|kind| self.describe_error(kind))?;
        if database.is_in_memory() { Ok(()) } else { Self::wipe(&database.directory) }
    }
}

fn wipe_directory(directory: &Path) -> io::Result<()> {
    let real_directory = directory.canonicalize()?;
    let link = real_directory.join(FILE_NAME);
    // A concurrent commit would write its pages over the zeros.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let lock = database_lock::lock_database(&link);
    let database = link.try_exists()?.then(|| link.canonicalize()).transpose()?;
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
        ignore_missing_file(overwrite_file(path).and_then(|()| fs::remove_file(path)))?;
    }
    if database.is_some_and(|database| database != link) {
        fs::remove_file(link)?;
    }
    // It may hold other files, or be a mount point. A final slash would hide that a path is a link.
    let directory = PathBuf::from_iter(directory.components());
    if fs::remove_dir(real_directory).is_ok() && directory.is_symlink() {
        let _ = fs::remove_file(directory);
    }
    #[cfg(any(target_os = "linux", target_os = "android"))]
    if let Some(lock) = lock.filter(|lock| !lock.is_exclusive) {
        late_writes::mark_and_zero_file(&lock.file)?;
    }
    Ok(())
}

/// A concurrent command may remove its journal or temporary file at any time.
fn ignore_missing_file<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

fn overwrite_file(path: &Path) -> io::Result<()> {
    overwrite_open_file(&File::options().write(true).open(path)?)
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
    if !path.is_file() {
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

#[cfg(unix)]
fn has_hard_link(path: &Path) -> io::Result<bool> {
    Ok(std::os::unix::fs::MetadataExt::nlink(&path.metadata()?) > 1)
}

#[cfg(not(unix))]
fn has_hard_link(_: &Path) -> io::Result<bool> {
    Ok(false)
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

/// Lists the journal of `database`, and the temporary files that a killed creation, or send of an
/// earlier release, has left beside it. Their names could be those of a user's files, or of hard
/// links to them, so their content decides.
fn list_auxiliary_files(database: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let mut journal = database.as_os_str().to_owned();
    journal.push("-journal");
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
fn has_journal_header(header: &[u8]) -> bool {
    const PAGE_SIZE_RANGE: Range<usize> = 24..28;
    header.starts_with(JOURNAL_MAGIC)
        || header.iter().take(JOURNAL_MAGIC.len()).all(|byte| *byte == 0)
        || header.get(PAGE_SIZE_RANGE) == Some(&(PAGE_SIZE as u32).to_be_bytes())
}

fn has_only_zeros(path: &Path) -> io::Result<bool> {
    let mut bytes = BufReader::new(File::open(path)?).bytes();
    Ok(bytes.find(|byte| !matches!(byte, Ok(0))).transpose()?.is_none())
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Returns the path and the content of the database.
    fn create_profile(directory: &Path) -> (PathBuf, Vec<u8>) {
        Profile::open(directory, None).unwrap();
        let path = directory.join(FILE_NAME);
        let content = fs::read(&path).unwrap();
        (path, content)
    }

    #[test]
    fn file_of_another_program_is_refused_also_through_a_hard_link() {
        let directory = tempfile::tempdir().unwrap();
        let [path, original] = [FILE_NAME, "manuscript"].map(|name| directory.path().join(name));
        let leading_zeros = [vec![0; 10 * PAGE_SIZE], b"disk image".to_vec()].concat();
        for content in [b"short".to_vec(), b"The only copy.\n".repeat(1000), leading_zeros] {
            fs::write(&original, &content).unwrap();
            fs::hard_link(&original, &path).unwrap();
            assert!(Profile::wipe(&directory).is_err());
            fs::remove_file(&original).unwrap();
            assert!(Profile::wipe(&directory).is_err());
            assert_eq!(fs::read(&path).unwrap(), content);
            fs::remove_file(&path).unwrap();
        }
    }

    #[test]
    fn archive_or_linked_disk_image_that_contains_a_profile_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let ((path, profile), original) =
            (create_profile(directory.path()), directory.path().join("backup"));
        let link_file = |is_symbolic| match is_symbolic {
            true => symlink(&original, &path),
            false => fs::hard_link(&original, &path),
        };
        for (header_size, is_symbolic) in
            [(PAGE_SIZE * 3, true), (PAGE_SIZE * 3, false), (512, true)]
        {
            let content = [b"x".repeat(header_size), profile.clone()].concat();
            fs::remove_file(&path).unwrap();
            fs::write(&original, &content).unwrap();
            link_file(is_symbolic).unwrap();
            assert!(Profile::wipe(&directory).is_err() && fs::read(&original).unwrap() == content);
        }
        fs::rename(&original, &path).unwrap();
        assert!(Profile::wipe(&directory).is_err());
    }

    #[test]
    fn other_file_with_the_name_of_the_journal_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let (database, _) = create_profile(directory.path());
        let journal = directory.path().join("profile.db-journal");
        fs::write(&journal, "The only copy.").unwrap();
        Profile::wipe(&directory).unwrap();
        assert!(!database.exists() && fs::read(journal).unwrap() == b"The only copy.");
    }

    #[test]
    fn damaged_or_partly_wiped_profile_is_wiped() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("profile");
        let ranges = [0..1, 70..71, 0..512, 0..PAGE_SIZE, 0..3 * PAGE_SIZE, PAGE_SIZE..usize::MAX];
        let damages = ranges.into_iter().flat_map(|range| [(range.clone(), 0), (range, 0xa5)]);
        for (range, byte) in damages.chain([(0..usize::MAX, 0)]) {
            let (path, mut content) = create_profile(&directory);
            content.iter_mut().take(range.end).skip(range.start).for_each(|it| *it = byte);
            fs::write(path, content).unwrap();
            Profile::wipe(&directory).unwrap();
            assert!(!directory.exists(), "{range:?}");
        }
    }

    #[test]
    fn client_of_a_wiped_profile_leaves_the_next_one_and_its_journal_alone() {
        let directory = tempfile::tempdir().unwrap();
        let old_profile = Profile::open(&directory, None).unwrap();
        Profile::wipe(&directory).unwrap();
        let (path, _) = create_profile(directory.path());
        let writer = rusqlite::Connection::open(&path).unwrap();
        writer.execute_batch("PRAGMA synchronous = OFF; BEGIN; CREATE TABLE t (c)").unwrap();
        let journal = directory.path().join("profile.db-journal");
        for result in [
            old_profile.count_messages().map(drop),
            old_profile.write_repeatable(|_| Ok(())),
            old_profile.release_free_pages(),
            old_profile.wipe_files(),
        ] {
            assert!(path.exists() && journal.exists());
            assert!(result.unwrap_err().to_string().contains("wiped"));
        }
    }

    #[test]
    fn call_that_waits_for_the_lock_of_a_wiped_profile_keeps_the_journal_of_the_next() {
        let directory = tempfile::tempdir().unwrap();
        let (path, _) = create_profile(directory.path());
        let (old_profile, journal) =
            (Profile::open(&directory, None).unwrap(), directory.path().join("profile.db-journal"));
        let lock_holder = rusqlite::Connection::open(&path).unwrap();
        lock_holder.execute_batch("PRAGMA journal_mode = OFF; BEGIN EXCLUSIVE").unwrap();
        let other_directory = tempfile::tempdir().unwrap();
        let (new_path, _) = create_profile(other_directory.path());
        std::thread::scope(|scope| {
            let call = scope.spawn(|| old_profile.count_messages());
            std::thread::sleep(std::time::Duration::from_millis(500));
            fs::rename(new_path, &path).unwrap();
            fs::write(&journal, [JOURNAL_MAGIC, &[0; 1024]].concat()).unwrap();
            lock_holder.execute_batch("COMMIT").unwrap();
            let result = call.join().unwrap();
            assert!(journal.exists());
            assert!(result.unwrap_err().to_string().contains("wiped"));
        });
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn wipe_waits_for_a_running_commit_and_zeroes_its_pages() {
        let root = tempfile::tempdir().unwrap();
        let (directory, hard_link) = (root.path().join("profile"), root.path().join("link"));
        let (path, _) = create_profile(&directory);
        fs::hard_link(&path, &hard_link).unwrap();
        let writer = rusqlite::Connection::open(&path).unwrap();
        writer.execute_batch("PRAGMA synchronous = OFF; BEGIN; CREATE TABLE t (c)").unwrap();
        std::thread::scope(|scope| {
            let wipe = scope.spawn(|| Profile::wipe(&directory));
            std::thread::sleep(std::time::Duration::from_millis(500));
            let committed = writer.execute_batch("COMMIT");
            wipe.join().unwrap().unwrap();
            assert!(has_only_zeros(&hard_link).unwrap() && !directory.exists());
            committed.unwrap();
        });
    }

    #[test]
    fn second_of_two_concurrent_wipes_names_the_other() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("profile");
        create_profile(&directory);
        let wipe = || Profile::wipe(&directory);
        let results = std::thread::scope(|scope| {
            [scope.spawn(wipe), scope.spawn(wipe)].map(|thread| thread.join().unwrap())
        });
        assert!(results.iter().any(Result::is_ok) && !directory.exists());
        for error in results.into_iter().filter_map(Result::err).chain([wipe().unwrap_err()]) {
            assert!(error.to_string().contains("another process has wiped"), "{error}");
        }
    }

    /// Runs `interrupt` within a transaction of `profile` that has changed a page.
    #[cfg(target_os = "linux")]
    fn write_around(profile: &Profile, interrupt: impl FnOnce()) -> Result<(), ProfileError> {
        profile.write(|transaction| {
            transaction.inner.execute_batch("CREATE TABLE t (c)")?;
            interrupt();
            Ok(())
        })
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::open(&directory, None).unwrap();
        let file = File::open(directory.path().join(FILE_NAME)).unwrap();
        let result = write_around(&profile, || Profile::wipe(&directory).unwrap());
        let content = Vec::from_iter(BufReader::new(file).bytes().map(Result::unwrap));
        assert!(content.len() > PAGE_SIZE);
        assert!(content.iter().all(|byte| *byte == 0), "the commit has written over the zeros");
        assert!(result.unwrap_err().to_string().contains("wiped"));
    }

    /// The open part of journal/bug-phone-5.md.
    #[cfg(target_os = "linux")]
    #[test]
    #[should_panic(expected = "the commit has written over the zeros")]
    fn commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data_in_a_hard_link() {
        let root = tempfile::tempdir().unwrap();
        let [directory, hard_link] = ["profile", "link"].map(|name| root.path().join(name));
        let profile = Profile::open(&directory, None).unwrap();
        fs::hard_link(directory.join(FILE_NAME), &hard_link).unwrap();
        write_around(&profile, || Profile::wipe(&directory).unwrap()).unwrap_err();
        drop(profile);
        assert!(has_only_zeros(&hard_link).unwrap(), "the commit has written over the zeros");
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn commit_zeroes_no_file_that_was_renamed_replaced_linked_or_removed() {
        let interruptions: [fn(&Path, &Path) -> io::Result<()>; 4] = [
            |path, backup| fs::rename(path, backup),
            |path, backup| fs::copy(path, backup).and_then(|_| fs::rename(backup, path)),
            |path, backup| fs::hard_link(path, backup).and_then(|()| fs::remove_file(path)),
            |path, _| fs::remove_file(path),
        ];
        for interrupt in interruptions {
            let directory = tempfile::tempdir().unwrap();
            let profile = Profile::open(&directory, None).unwrap();
            let [path, backup] = [FILE_NAME, "backup"].map(|name| directory.path().join(name));
            let (mut file, mut content) = (File::open(&path).unwrap(), Vec::new());
            let _ = write_around(&profile, || interrupt(&path, &backup).unwrap());
            assert!(profile.count_messages().is_err());
            drop(profile);
            file.read_to_end(&mut content).unwrap();
            assert!(has_application_id(&content));
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn closing_a_profile_keeps_the_lock_of_another_in_its_process() {
        let directory = tempfile::tempdir().unwrap();
        let [profile, other_profile] = [(); 2].map(|()| Profile::open(&directory, None).unwrap());
        let check_lock = || {
            drop(other_profile);
            let lock = database_lock::lock_database(&directory.path().join(FILE_NAME));
            assert!(!lock.unwrap().is_exclusive);
        };
        write_around(&profile, check_lock).unwrap();
    }

    #[test]
    fn transaction_that_never_ends_does_not_prevent_a_wipe() {
        let directory = tempfile::tempdir().unwrap();
        let (path, _) = create_profile(directory.path());
        let writer = rusqlite::Connection::open(&path).unwrap();
        writer.execute_batch("BEGIN EXCLUSIVE; CREATE TABLE t (c)").unwrap();
        Profile::wipe(&directory).unwrap();
        assert!(!directory.path().exists());
    }

    #[test]
    fn linked_profile_is_wiped_with_the_journal_of_its_target() {
        let root = tempfile::tempdir().unwrap();
        let [storage, directory, link] =
            ["storage", "profile", "link"].map(|name| root.path().join(name));
        let (path, content) = create_profile(&storage);
        fs::rename(path, storage.join("desk.db")).unwrap();
        fs::write(storage.join("desk.db-journal"), [JOURNAL_MAGIC, &content].concat()).unwrap();
        fs::write(storage.join("notes"), "kept").unwrap();
        fs::create_dir(&directory).unwrap();
        symlink("../storage/desk.db", directory.join(FILE_NAME)).unwrap();
        symlink("profile", &link).unwrap();
        Profile::wipe(link.join("")).unwrap();
        let list_names = |path: &Path| {
            Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name()))
        };
        assert_eq!([list_names(root.path()), list_names(&storage)], [["storage"], ["notes"]]);
    }
}
