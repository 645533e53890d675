//! Removes a rollback journal that has outlived its database.
//!
//! SQLite finds a journal by its path alone. It would roll that of a killed process back into a new
//! profile or a restored backup, and so damage it.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use crate::{
    DatabaseFile, FILE_NAME,
    database_file::is_absent,
    wipe::{erase_file, has_journal_header, ignore_missing_file},
};

pub(crate) const JOURNAL_MAGIC: &[u8] = &[0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
/// In a database's first page: the counter of its commits, and a copy of it.
pub(crate) const CHANGE_COUNTER_OFFSETS: [u64; 2] = [24, 92];
/// Offsets in the header of each segment of a journal.
const RECORD_COUNT_OFFSET: u64 = 8;
const SECTOR_SIZE_OFFSET: u64 = 20;
const PAGE_SIZE_OFFSET: u64 = 24;
/// A record is a page between its number and its checksum, which have this size each.
const RECORD_FIELD_SIZE: u64 = 4;

pub(crate) fn get_journal_path(database: &Path) -> PathBuf {
    let mut path = database.as_os_str().to_owned();
    path.push("-journal");
    path.into()
}

/// Call it before the creation of a database in `directory`.
pub(crate) fn remove_orphaned_journal(directory: &Path) -> io::Result<()> {
    let database = directory.join(FILE_NAME);
    remove_journal_if(&database, |journal| {
        let mut header = [0; 32];
        let size = journal.read_at(&mut header, 0)?;
        Ok(has_journal_header(&header[..size]) && is_absent(&database)?)
    })
}

/// Call it before SQLite reads `file`. A journal holds the first page as of the start of its commit, so
/// its own database has the same change counter or the next. Every profile starts at a random one.
pub(crate) fn remove_foreign_journal(file: &DatabaseFile) -> io::Result<()> {
    // SQLite writes the journal beside the target of a link.
    remove_journal_if(&file.get_path().canonicalize()?, |journal| {
        let (Some(counter), Some(start)) =
            (read_change_counter(file.get_descriptor(), 0)?, find_start_counter(journal)?)
        else {
            return Ok(false);
        };
        // A running writer may have deleted `journal` and committed again since it was opened.
        Ok(counter.wrapping_sub(start) > 1 && is_linked(journal)? && file.check_identity().is_ok())
    })
}

fn remove_journal_if(
    database: &Path,
    is_stale: impl Fn(&File) -> io::Result<bool>,
) -> io::Result<()> {
    let path = get_journal_path(database);
    let check_journal = || ignore_missing_file(File::open(&path).and_then(|it| is_stale(&it)));
    if !check_journal()? {
        return Ok(());
    }
    // Another process that has removed it may have written a journal of its own since.
    let directory = File::open(path.parent().unwrap_or(&path))?;
    directory.lock()?;
    if check_journal()? {
        erase_file(&path)?;
        directory.sync_all()?;
    }
    Ok(())
}

fn is_linked(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.nlink() > 0)
}

/// Returns the change counter of the first page, if a synced segment of `journal` holds that page.
fn find_start_counter(journal: &File) -> io::Result<Option<u32>> {
    let read = |offset| Ok::<_, io::Error>(read_integer(journal, offset)?.map(u64::from));
    let (Some(sector_size @ 1..), Some(page_size)) =
        (read(SECTOR_SIZE_OFFSET)?, read(PAGE_SIZE_OFFSET)?)
    else {
        return Ok(None);
    };
    let mut offset = 0;
    while read_bytes::<8>(journal, offset)?.is_some_and(|magic| magic == JOURNAL_MAGIC) {
        let record_count = read(offset + RECORD_COUNT_OFFSET)?.unwrap_or_default();
        offset += sector_size;
        for _ in 0..record_count {
            match read(offset)? {
                None => return Ok(None),
                Some(1) => return read_change_counter(journal, offset + RECORD_FIELD_SIZE),
                Some(_) => offset += page_size + 2 * RECORD_FIELD_SIZE,
            }
        }
        offset = offset.next_multiple_of(sector_size);
    }
    Ok(None)
}

/// Returns `None` if the page at `page_offset` is torn or damaged, which its own journal may repair.
fn read_change_counter(file: &File, page_offset: u64) -> io::Result<Option<u32>> {
    let [counter, copy] = CHANGE_COUNTER_OFFSETS.map(|it| read_integer(file, page_offset + it));
    let (counter, copy) = (counter?, copy?);
    let has_magic = read_bytes(file, page_offset)? == Some(*b"SQLite");
    Ok(counter.filter(|_| has_magic && counter == copy))
}

fn read_integer(file: &File, offset: u64) -> io::Result<Option<u32>> {
    Ok(read_bytes(file, offset)?.map(u32::from_be_bytes))
}

/// Returns `None` beyond the end of `file`.
fn read_bytes<const SIZE: usize>(file: &File, offset: u64) -> io::Result<Option<[u8; SIZE]>> {
    let mut bytes = [0; SIZE];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result.map(|()| Some(bytes)),
    }
}
