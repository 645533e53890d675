//! The engine's journal of its votes and certificates: in memory, with checksummed copies on disk.
//!
//! There are two *pairs* of copies. A write goes to both files of the older pair, and a vote leaves only
//! after both are synced. So a power loss damages at most that pair, and two files hold every sent vote.
//! The *sequence file* lies beside the journal's directory, and names the write of the last vote. It shows
//! when the newer pair is lost or outdated. It is not synced, so it may be outdated too, and never
//! overstates.

mod content;
mod legacy;
mod pages;
mod pair_writer;

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

use qcf_io::files::{Damage, DurableFile, DurableFileError, sync_parent};

pub use self::content::{BlobHandle, JournalContent, JournalCopy};
pub(crate) use self::pages::{PAGE_PAYLOAD_SIZE, count_votes};
use self::{
    pages::PAGE_SIZE,
    pair_writer::{PairWriter, WriteFunction},
};

/// Earlier releases refuse to start if they find these, and so cannot ignore their votes.
const COPY_NAMES: [[&str; 2]; 2] =
    [["journal/copy-0", "journal/copy-1"], ["journal/copy-2", "journal/copy-3"]];
const SEQUENCE_EXTENSION: &str = "sequence";
/// Every release locks this file of the journal's directory.
const LOCK_NAME: &str = ".hold";
const PARTITION_PREFIX: &str = "v1-epoch-";
/// Over a million views without a finalization.
const MAX_COPY_SIZE: usize = 1 << 30;
/// The format of a [`DurableFile`] with parity, and the length of the padding.
const COPY_OVERHEAD: usize = 46;
/// A media error that lasts longer counts as a bad sector.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Excludes every other process from a journal until it is dropped.
pub struct JournalLock {
    directory: PathBuf,
    _file: File,
}

pub struct VoteJournal {
    pub(crate) content: JournalContent,
    files: JournalFiles,
    writer: PairWriter,
    /// The size of a copy. It rarely changes, since that would make a sync write metadata too.
    padded_size: usize,
    _lock: JournalLock,
}

/// The votes that a journal may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LostVotes {
    UpTo { epoch: u64, view: u64 },
    Any,
}

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error("I/O error on the vote journal {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("I/O error on the vote journal: {0}")]
    File(DurableFileError),
}

/// What [`inspect_journal`] finds.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct JournalReport {
    /// The files that are damaged, missing or outdated. A start replaces them.
    pub faulty_files: Vec<PathBuf>,
    pub lost_votes: Option<LostVotes>,
    has_bad_sector: bool,
}

/// The value of the file of a copy.
type PaddedCopy = (JournalCopy, Vec<u8>);

struct JournalFiles {
    pairs: [[DurableFile; 2]; 2],
    sequence: DurableFile,
}

impl JournalLock {
    /// Creates `directory` if needed. Returns `None` while another process holds its lock.
    pub fn try_acquire(directory: &Path) -> Result<Option<Self>, JournalError> {
        let path = directory.join(LOCK_NAME);
        let file = fs::create_dir_all(directory).and_then(|()| File::create(&path));
        let file = file.map_err(to_io_error(&path))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self { directory: directory.to_owned(), _file: file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(JournalError::Io { path, cause }),
        }
    }
}

impl VoteJournal {
    /// Loads the journal, or that of an earlier release, and replaces its files. That destroys the
    /// evidence of a loss, so `record_loss` must keep the server from signing durably.
    pub fn open<E: From<JournalError>>(
        lock: JournalLock,
        record_loss: impl FnOnce(LostVotes) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (files, deadline) = (JournalFiles::new(&lock.directory), Instant::now() + READ_TIMEOUT);
        let (content, report) = loop {
            let (content, report) = files.load(&lock.directory)?;
            if report.lost_votes.is_none() || !report.has_bad_sector || Instant::now() >= deadline {
                break (content, report);
            }
            sleep(READ_RETRY_INTERVAL);
        };
        for path in &report.faulty_files {
            tracing::warn!(file = %path.display(), "replacing a faulty file of the vote journal; check the disk");
        }
        if let Some(lost_votes) = report.lost_votes {
            tracing::error!(
                ?lost_votes,
                "the vote journal may have lost a vote; marking this server as restored"
            );
            record_loss(lost_votes)?;
        }
        let writer = PairWriter::spawn().map_err(to_io_error(&lock.directory))?;
        let mut journal = Self { content, files, writer, padded_size: 0, _lock: lock };
        journal.replace_files()?;
        Ok(journal)
    }

    /// Returns once the disk has the content in both files of a pair.
    pub(crate) fn sync(&mut self) -> Result<(), JournalError> {
        let vote_sequence = self.content.get_vote_sequence();
        self.write_copies(DurableFile::overwrite)?;
        if self.content.get_vote_sequence() != vote_sequence {
            self.files.sequence.overwrite_without_sync(&self.content.get_vote_sequence())?;
        }
        Ok(())
    }

    /// New files leave bad sectors behind, and pages that count as clean after a failed sync.
    fn replace_files(&mut self) -> Result<(), JournalError> {
        let directory = self._lock.directory.clone();
        let copy_directory = directory.join(COPY_NAMES[0][0]).with_file_name("");
        fs::create_dir_all(&copy_directory)
            .and_then(|()| sync_parent(&copy_directory))
            .and_then(|()| sync_parent(&directory))
            .map_err(to_io_error(&copy_directory))?;
        self.write_copies(DurableFile::write)?;
        self.files.sequence.write(&self.content.get_vote_sequence())?;
        legacy::remove_files(&directory)
    }

    fn write_copies(&mut self, write: WriteFunction) -> Result<(), JournalError> {
        while let Some((index, copy)) = self.content.get_pending_write() {
            let size = COPY_OVERHEAD + borsh::object_length(&copy).expect("counting cannot fail");
            if !(size..size + 2 * PAGE_SIZE).contains(&self.padded_size) {
                self.padded_size = size.next_multiple_of(PAGE_SIZE);
            }
            let padded_copy = (copy, vec![0; self.padded_size - size]);
            self.writer.write_pair(write, &self.files.pairs[index], padded_copy)?;
            self.content.finish_write();
        }
        Ok(())
    }
}

impl From<DurableFileError> for JournalError {
    fn from(error: DurableFileError) -> Self {
        Self::File(error)
    }
}

impl JournalFiles {
    fn new(directory: &Path) -> Self {
        let create_copy = |name| {
            DurableFile::new(directory.join(name)).with_max_size(MAX_COPY_SIZE).with_parity()
        };
        let sequence = DurableFile::new(directory.with_extension(SEQUENCE_EXTENSION));
        Self { pairs: COPY_NAMES.map(|names| names.map(create_copy)), sequence }
    }

    fn load(&self, directory: &Path) -> Result<(JournalContent, JournalReport), JournalError> {
        let mut report = JournalReport::default();
        // It is read first, since a running server writes it last.
        let vote_sequence: Option<u64> = report.read_file(&self.sequence)?;
        let min_sequence = vote_sequence.unwrap_or(0);
        // The newer copy of each pair.
        let mut copies: [Option<JournalCopy>; 2] = [None, None];
        let get_sequence =
            |copy: &Option<JournalCopy>| copy.as_ref().map(JournalCopy::get_sequence);
        let mut current_count = 0;
        for (pair, newer_copy) in self.pairs.iter().zip(&mut copies) {
            for file in pair {
                let copy = report.read_file(file)?.map(|(copy, _): PaddedCopy| copy);
                let sequence = get_sequence(&copy);
                current_count += usize::from(sequence >= Some(min_sequence));
                // The older pair is one write behind.
                if sequence < min_sequence.checked_sub(1) {
                    report.faulty_files.push(file.get_path().to_owned());
                }
                if sequence > get_sequence(newer_copy) {
                    *newer_copy = copy;
                }
            }
        }
        report.faulty_files.sort_unstable();
        report.faulty_files.dedup();
        // Without the sequence file, any unreadable copy may have been the only one with a vote.
        let required_count =
            if vote_sequence.is_some() { 1 } else { COPY_NAMES.as_flattened().len() };
        if current_count < required_count && !report.faulty_files.is_empty() {
            report.lost_votes = Some(LostVotes::Any);
        }
        // Beside a copy, such files are from a downgrade or from an interrupted removal. That looks
        // like damage.
        let has_copy = copies.iter().any(Option::is_some);
        let legacy_report = if has_copy { &mut JournalReport::default() } else { &mut report };
        let legacy_copy = legacy::load_journal(directory, legacy_report)?;
        let mut content = JournalContent::from_copies(copies);
        content.import_blobs(legacy_copy);
        Ok((content, report))
    }
}

impl JournalReport {
    /// Returns `None` for a missing file, and for one whose damage exceeds a bit.
    fn read_file<T: borsh::BorshDeserialize>(
        &mut self,
        file: &DurableFile,
    ) -> Result<Option<T>, JournalError> {
        let (value, is_damaged) = match file.read() {
            Err(DurableFileError::Damaged { damage, .. }) => {
                self.has_bad_sector |= matches!(damage, Damage::BadSector { .. });
                (None, true)
            }
            result => (result?, file.is_damaged()?),
        };
        self.faulty_files.extend(is_damaged.then(|| file.get_path().to_owned()));
        Ok(value)
    }
}

/// Returns what the next start would find in `directory`. It changes nothing, so it may run beside the
/// server. A read can then overlap a write, and find a fault once.
pub fn inspect_journal(directory: &Path) -> Result<JournalReport, JournalError> {
    Ok(JournalFiles::new(directory).load(directory)?.1)
}

/// Returns whether the server writes the entry at `path`, which is below a journal's directory.
pub fn is_journal_entry(path: &Path) -> bool {
    let is_copy = |name: &&str| Path::new(name).iter().any(|part| path.ends_with(part));
    COPY_NAMES.as_flattened().iter().any(is_copy)
        || path.ends_with(LOCK_NAME)
        || legacy::is_journal_entry(path)
}

/// A server that has lost its keys follows on a partition of its own, because the engine panics when
/// it replays a vote and has no signer.
pub(crate) fn get_partition(epoch: u64, has_signer: bool) -> String {
    format!("{PARTITION_PREFIX}{epoch}{}", if has_signer { "" } else { "-follower" })
}

fn to_io_error(path: &Path) -> impl FnOnce(io::Error) -> JournalError + use<> {
    let path = path.to_owned();
    |cause| JournalError::Io { path, cause }
}
