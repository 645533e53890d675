//! Parses a rollback journal, and removes one that has outlived its database.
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
const PAGE_COUNT_OFFSET: u64 = 16;
const SECTOR_SIZE_OFFSET: u64 = 20;
const PAGE_SIZE_OFFSET: u64 = 24;
/// A record is a page between its number and its checksum, which have this size each.
const RECORD_FIELD_SIZE: u64 = 4;

/// The sizes in the first segment of a journal, in bytes.
pub(crate) struct JournalHeader {
    /// At the start of the commit.
    pub database_size: u64,
    pub page_size: u64,
    sector_size: u64,
}

impl JournalHeader {
    /// Returns `None` until a segment is synced. The database is unchanged until then.
    pub fn read(journal: &File) -> io::Result<Option<Self>> {
        if !is_synced_segment(journal, 0)? {
            return Ok(None);
        }
        let read = |offset| Ok::<_, io::Error>(read_integer(journal, offset)?.map(u64::from));
        let (Some(page_count), Some(sector_size @ 1..), Some(page_size @ 1..)) =
            (read(PAGE_COUNT_OFFSET)?, read(SECTOR_SIZE_OFFSET)?, read(PAGE_SIZE_OFFSET)?)
        else {
            return Ok(None);
        };
        Ok(Some(Self { database_size: page_count * page_size, page_size, sector_size }))
    }

    /// Returns the number of each page in the synced segments, with its offset in `journal`.
    pub fn list_pages(&self, journal: &File) -> io::Result<Vec<(u32, u64)>> {
        let (mut pages, mut offset) = (Vec::new(), 0);
        while is_synced_segment(journal, offset)? {
            let record_count = read_integer(journal, offset + RECORD_COUNT_OFFSET)?;
            offset += self.sector_size;
            for _ in 0..record_count.unwrap_or_default() {
                let Some(page_number) = read_integer(journal, offset)? else { return Ok(pages) };
                pages.push((page_number, offset + RECORD_FIELD_SIZE));
                offset += self.page_size + 2 * RECORD_FIELD_SIZE;
            }
            offset = offset.next_multiple_of(self.sector_size);
        }
        Ok(pages)
    }
}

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
    let Some(header) = JournalHeader::read(journal)? else { return Ok(None) };
    let first_page = header.list_pages(journal)?.into_iter().find(|(number, _)| *number == 1);
    first_page.map_or(Ok(None), |(_, offset)| read_change_counter(journal, offset))
}

/// SQLite writes the magic number of a segment after it has synced its records.
fn is_synced_segment(journal: &File, offset: u64) -> io::Result<bool> {
    Ok(read_bytes::<8>(journal, offset)?.is_some_and(|magic| magic == JOURNAL_MAGIC))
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
