//! The database as of its last finished commit, for a reader without the lock.
//!
//! A commit syncs the previous content of each page to the journal before it overwrites that page, and
//! is finished once it has deleted the journal. So the journal's pages are read in place of the file's.

use std::{collections::HashMap, fs::File, io, os::unix::fs::FileExt, sync::Arc};

use crate::{
    DatabaseFile,
    journal::{JournalHeader, get_journal_path},
    wipe::ignore_missing_file,
};

/// It does not hide the pages that a commit journals after [`Self::open`].
pub(crate) struct FinishedCommit {
    database: Arc<DatabaseFile>,
    journal: Option<Journal>,
}

struct Journal {
    file: File,
    header: JournalHeader,
    /// The offset in `file` for each page number.
    page_offsets: HashMap<u32, u64>,
}

impl FinishedCommit {
    pub fn open(database: Arc<DatabaseFile>) -> io::Result<Self> {
        let path = get_journal_path(&database.get_path().canonicalize()?);
        let index_pages = |file: File| {
            let Some(header) = JournalHeader::read(&file)? else { return Ok(None) };
            let page_offsets = header.list_pages(&file)?.into_iter().collect();
            Ok(Some(Journal { file, header, page_offsets }))
        };
        Ok(Self { database, journal: ignore_missing_file(File::open(path).and_then(index_pages))? })
    }

    pub fn get_size(&self) -> io::Result<u64> {
        match &self.journal {
            Some(journal) => Ok(journal.header.database_size),
            None => Ok(self.database.get_descriptor().metadata()?.len()),
        }
    }

    /// Fills `buffer`, which must not cross the end of a page.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if let Some(Journal { file, header, page_offsets }) = &self.journal
            && let Ok(page_number) = u32::try_from(offset / header.page_size + 1)
            && let Some(page_offset) = page_offsets.get(&page_number)
        {
            return file.read_exact_at(buffer, page_offset + offset % header.page_size);
        }
        self.database.get_descriptor().read_exact_at(buffer, offset)
    }
}
