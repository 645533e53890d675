//! Finds and repairs damage in the engine's vote journal before the engine reads it.
//!
//! The engine panics on a damaged header, and takes a damaged page for a write that a crash
//! interrupted: it truncates the page, and could then contradict a vote that it has sent. So a
//! header is rewritten, one flipped bit in a page is corrected by the page's checksums, and the view
//! of any other damaged or unreadable page is recorded as one in which this server never signs again. A page that
//! a power loss tore is left to the engine: its last write was never synced, so its vote was never
//! sent. A page without its last sector may be torn or damaged, so its votes are kept. A view is lost
//! too if its file holds less than a record beside the journal shows to have been synced.
//!
//! The journal has a directory for each epoch and a file for each view. A file is a constant header
//! and then pages. A page ends with two (length, CRC-32C of that prefix) slots, which the engine's
//! writes use in turn.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use commonware_codec::{Decode, Read};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::{Crc32, sha256};
use qcf_io::files::is_media_error;

use crate::{
    engine::RETAINED_VIEW_COUNT,
    scheme::Scheme,
    synced_sizes::{self, SyncedSizes},
};

/// The size of the header and of each page.
pub(crate) const PAGE_SIZE: usize = 4096;
/// What a disk writes atomically.
pub(crate) const SECTOR_SIZE: usize = 512;
const SLOT_SIZE: usize = 6;
pub(crate) const PAGE_PAYLOAD_SIZE: usize = PAGE_SIZE - 2 * SLOT_SIZE;
/// The magic, the layout version and the blob version. Their checksum and zeros follow.
const HEADER_PREFIX: &[u8; 8] = b"CWIK\x00\x01\x00\x00";
const PARTITION_PREFIX: &str = "v1-epoch-";
/// Names the partition of an engine without a signer.
pub(crate) const FOLLOWER_SUFFIX: &str = "-follower";
/// Names the directory beside a partition that has an empty file for each view with lost votes.
const LOST_VIEWS_SUFFIX: &str = "-lost";
/// Every release locks this file of the journal's directory.
const LOCK_NAME: &str = ".hold";

/// Excludes every other process from a journal until it is dropped.
pub struct JournalLock {
    directory: PathBuf,
    _file: File,
}

/// A damaged file of the journal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub path: PathBuf,
    pub view: u64,
    /// If not, the server no longer signs in `view`.
    pub is_correctable: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error("I/O error on {path} in the vote journal: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path} is not a file of the vote journal; move it out of that directory")]
    ForeignFile { path: PathBuf },
}

impl JournalLock {
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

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

/// Returns the damaged files in `directory`. It changes nothing, so it may run beside the server.
pub fn find_damage(directory: &Path) -> Result<Vec<Damage>, JournalError> {
    let damaged = inspect_files(directory)?.into_iter().map(|(damage, _)| damage);
    Ok(merge_damage(find_missing_writes(directory, &SyncedSizes::load(directory))?, damaged))
}

/// Fails if the record of synced sizes is damaged or unreadable. It may run beside the server, so a
/// read can overlap a write and fail once.
pub fn check_record(directory: &Path) -> Result<(), JournalError> {
    let record = SyncedSizes::try_load(directory);
    record.map(drop).map_err(to_io_error(&directory.join(synced_sizes::FILE_NAME)))
}

/// Returns whether the server writes the entry at `path`, which is in a journal or in a partition.
pub fn is_journal_entry(path: &Path) -> bool {
    parse_epoch(path).or(parse_view(path)).is_some()
        || [synced_sizes::FILE_NAME, LOCK_NAME].iter().any(|name| path.ends_with(name))
}

/// Repairs the damaged files in `directory`, and returns them. No engine may be using it.
pub fn repair_damage(directory: &Path) -> Result<Vec<Damage>, JournalError> {
    let damaged = inspect_files(directory)?;
    let shortened = report_missing_writes(directory, &mut SyncedSizes::load(directory))?;
    damaged.iter().try_for_each(|(damage, content)| write_repair(damage, content))?;
    Ok(merge_damage(shortened, damaged.into_iter().map(|(damage, _)| damage)))
}

/// Removes a record of synced sizes that is damaged or has a bad sector. It may have shown the loss of
/// any vote, so `mark_restored` must first fence the server durably. No engine may be using `directory`.
pub fn discard_damaged_record<E: From<JournalError>>(
    directory: &Path,
    mark_restored: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    let path = directory.join(synced_sizes::FILE_NAME);
    let Err(error) = SyncedSizes::load_with_retries(directory) else { return Ok(()) };
    if error.kind() != ErrorKind::InvalidData && !is_media_error(&error) {
        return Err(to_io_error(&path)(error).into());
    }
    tracing::error!(
        file = %path.display(),
        %error,
        "the vote journal may have lost a vote; marking this server as restored, and signing nothing \
         until the other servers finalize a new block; check the disk"
    );
    mark_restored()?;
    let removal = fs::remove_file(&path).and_then(|()| File::open(directory)?.sync_all());
    Ok(removal.map_err(to_io_error(&path))?)
}

/// Records the view of each file that holds less than `record` shows as lost, and returns those files.
pub(crate) fn report_missing_writes(
    directory: &Path,
    record: &mut SyncedSizes,
) -> Result<Vec<Damage>, JournalError> {
    let shortened = find_missing_writes(directory, record)?;
    if !shortened.is_empty() {
        for damage in &shortened {
            report_lost_view(damage).map_err(to_io_error(&damage.path))?;
        }
        // An operator who deletes the lost views must not get them back.
        for (view, size) in &mut record.sizes {
            let path = directory.join(&record.partition).join(format!("{view:016x}"));
            *size = measure_file(&path)?.min(*size);
        }
        record.save(directory).map_err(to_io_error(directory))?;
    }
    Ok(shortened)
}

/// Returns the bytes of entries that the engine would replay from the file at `path`, once repaired.
pub(crate) fn measure_file(path: &Path) -> Result<u64, JournalError> {
    let mut content = read_file(path)?;
    correct_file(&mut content);
    Ok(content.as_chunks().0.iter().skip(1).map(|page| get_payload(page).len() as u64).sum())
}

/// Returns whether `pages`, which follow a file's header, hold a vote. The engine stores only its own.
pub(crate) fn contains_vote(pages: &[u8]) -> bool {
    list_entries(pages).any(|entry| {
        matches!(entry, Artifact::Notarize(_) | Artifact::Nullify(_) | Artifact::Finalize(_))
    })
}

/// Repairs the file at `path`, if it exists and is damaged. No engine may be using it.
pub(crate) fn repair_file(path: &Path) -> Result<(), JournalError> {
    let damage = parse_view(path).map(|view| inspect_file(path, view)).transpose()?.flatten();
    damage.map_or(Ok(()), |(damage, content)| write_repair(&damage, &content))
}

/// A server that has lost its keys follows on a journal of its own, because the engine panics when
/// it replays a vote and has no signer.
pub(crate) fn get_partition(epoch: u64, has_signer: bool) -> String {
    format!("{PARTITION_PREFIX}{epoch}{}", if has_signer { "" } else { FOLLOWER_SUFFIX })
}

/// Returns the partition whose file names are the views of `partition` with lost votes.
pub(crate) fn get_lost_views_partition(partition: &str) -> String {
    format!("{partition}{LOST_VIEWS_SUFFIX}")
}

/// Returns the first page of every file.
pub(crate) fn create_header() -> Vec<u8> {
    let mut header = [&HEADER_PREFIX[..], &Crc32::checksum(HEADER_PREFIX).to_be_bytes()].concat();
    header.resize(PAGE_SIZE, 0);
    header
}

/// Returns the files that are missing, or hold less than was synced.
fn find_missing_writes(
    directory: &Path,
    record: &SyncedSizes,
) -> Result<Vec<Damage>, JournalError> {
    let SyncedSizes { partition, sizes } = record;
    // A record from before a power loss may name an epoch whose journal the engine has removed.
    let (partition, mut shortened) = (directory.join(partition), Vec::new());
    let is_later = |path: &PathBuf| parse_epoch(path) > parse_epoch(&partition);
    if !partition.exists() && list_directory(directory)?.iter().any(is_later) {
        return Ok(shortened);
    }
    // The engine reports a partition that is no directory.
    for (&view, &size) in sizes.iter().filter(|_| !partition.is_file()) {
        let path = partition.join(format!("{view:016x}"));
        if measure_file(&path)? < size {
            shortened.push(Damage { path, view, is_correctable: false });
        }
    }
    if !shortened.is_empty() {
        // The engine removes its oldest files, which a record from before a power loss still lists.
        // The file of the finalization that permits it is newer by more than the retained views.
        let paths = list_directory(&partition)?;
        let first_retained_view = find_finalized_view(&paths)?.saturating_sub(RETAINED_VIEW_COUNT);
        let oldest_view = paths.iter().filter_map(|path| parse_view(path)).min();
        let first_view = oldest_view.min(Some(first_retained_view));
        shortened.retain(|damage| Some(damage.view) >= first_view);
    }
    Ok(shortened)
}

/// Returns the highest view whose file among `paths` holds a finalization, or 0.
fn find_finalized_view(paths: &[PathBuf]) -> Result<u64, JournalError> {
    paths.iter().try_fold(0, |finalized_view, path| {
        let Some(view) = parse_view(path).filter(|_| path.is_file()) else {
            return Ok(finalized_view);
        };
        let mut content = read_file(path)?;
        correct_file(&mut content);
        let is_final = list_entries(content.get(PAGE_SIZE..).unwrap_or_default())
            .any(|entry| matches!(entry, Artifact::Finalization(_)));
        Ok(if is_final { finalized_view.max(view) } else { finalized_view })
    })
}

/// Lists each file once.
fn merge_damage(mut lost: Vec<Damage>, others: impl Iterator<Item = Damage>) -> Vec<Damage> {
    let others = Vec::from_iter(others.filter(|other| lost.iter().all(|it| it.path != other.path)));
    lost.extend(others);
    lost
}

/// Returns each damaged file with its corrected content.
fn inspect_files(directory: &Path) -> Result<Vec<(Damage, Vec<u8>)>, JournalError> {
    let mut damaged = Vec::new();
    for partition in list_directory(directory)?.into_iter().filter(|path| path.is_dir()) {
        for path in list_directory(&partition)? {
            let Some(view) = parse_view(&path).filter(|_| !path.is_dir()) else {
                return Err(JournalError::ForeignFile { path });
            };
            if partition.to_string_lossy().ends_with(LOST_VIEWS_SUFFIX) {
                continue;
            }
            damaged.extend(inspect_file(&path, view)?);
        }
    }
    Ok(damaged)
}

/// Returns the damage of the file of `view`, if it has any, with its corrected content.
fn inspect_file(path: &Path, view: u64) -> Result<Option<(Damage, Vec<u8>)>, JournalError> {
    let original = read_file(path)?;
    let mut content = original.clone();
    let is_correctable = correct_file(&mut content);
    // A running server may have been writing the file.
    let is_damaged = (!is_correctable || content != original) && read_file(path)? == original;
    Ok(is_damaged.then(|| (Damage { path: path.to_owned(), view, is_correctable }, content)))
}

fn write_repair(damage: &Damage, content: &[u8]) -> Result<(), JournalError> {
    let write = || {
        if damage.is_correctable {
            let file = damage.path.display();
            tracing::warn!(%file, "corrected damage in the vote journal; check the disk");
        } else {
            report_lost_view(damage)?;
        }
        // Only the damaged bytes change, so an interrupted write makes nothing worse.
        let file = OpenOptions::new().write(true).open(&damage.path)?;
        file.write_all_at(content, 0)?;
        file.set_len(content.len() as u64)?;
        file.sync_all()
    };
    write().map_err(to_io_error(&damage.path))
}

pub(crate) fn report_lost_view(damage: &Damage) -> io::Result<()> {
    if record_lost_view(&damage.path)? {
        let (file, view) = (damage.path.display(), damage.view);
        tracing::error!(%file, view, "the vote journal may have lost a vote; not signing in that view");
    }
    Ok(())
}

/// Returns whether no page has lost a synced write, after the corrections. If one has, `content` ends
/// with that page's valid prefix, so that no later start finds the same damage.
fn correct_file(content: &mut Vec<u8>) -> bool {
    // Opening completes a file whose creation was interrupted, which holds no vote.
    if content.is_empty() {
        return true;
    }
    content.splice(..PAGE_SIZE.min(content.len()), create_header());
    let (pages, partial_page) = content[PAGE_SIZE..].as_chunks_mut();
    let is_lost = |page: &mut _| !(correct_page(page) || is_page_torn(page) || restore_slot(page));
    let kept_count = match pages.iter_mut().position(is_lost) {
        Some(index) => index + usize::from(clear_invalid_bytes(&mut pages[index])),
        None if is_zero(partial_page) => return true,
        None => pages.len(),
    };
    content.truncate(PAGE_SIZE * (1 + kept_count));
    false
}

/// Zeroes the invalid slots of `page`, and the payload that no valid one covers. Returns whether any
/// payload remains.
fn clear_invalid_bytes(page: &mut [u8; PAGE_SIZE]) -> bool {
    let (original, size) = (*page, get_payload(page).len());
    page[size..PAGE_PAYLOAD_SIZE].fill(0);
    for (bytes, slot) in page[PAGE_PAYLOAD_SIZE..].chunks_mut(SLOT_SIZE).zip(list_slots(&original))
    {
        if !is_slot_valid(&original, slot) {
            bytes.fill(0);
        }
    }
    size > 0
}

/// Returns whether `page` is intact, after flipping one bit if that makes it so. CRC-32C tells any
/// two such errors in a page apart.
fn correct_page(page: &mut [u8; PAGE_SIZE]) -> bool {
    if is_page_intact(page) {
        return true;
    }
    let used_size = list_slots(page).map(|(size, _)| size).max().unwrap_or(0);
    for offset in (0..used_size.min(PAGE_PAYLOAD_SIZE)).chain(PAGE_PAYLOAD_SIZE..PAGE_SIZE) {
        for bit in 0..u8::BITS {
            page[offset] ^= 1 << bit;
            if is_page_intact(page) {
                return true;
            }
            page[offset] ^= 1 << bit;
        }
    }
    false
}

/// An unused slot is all zeros, which is also the size and the checksum of an empty prefix. A page
/// with two unused slots was never written, and so holds only zeros.
fn is_page_intact(page: &[u8; PAGE_SIZE]) -> bool {
    list_slots(page).all(|slot| is_slot_valid(page, slot))
        && (list_slots(page).any(|(size, _)| size > 0) || is_zero(page))
}

/// Returns whether some sectors of `page` hold its last write and others what they held before. A
/// write keeps the payload and the slot of the one before, and fills zeros with its own payload.
fn is_page_torn(page: &[u8; PAGE_SIZE]) -> bool {
    let mut slots: Vec<_> = list_slots(page).collect();
    slots.sort_unstable();
    let (old_size, new_size) = (slots[0].0, slots[1].0);
    let to_appended_part =
        |start: usize| page.get(old_size.max(start)..new_size.min(start + SECTOR_SIZE));
    let parts = (0..PAGE_SIZE).step_by(SECTOR_SIZE).filter_map(to_appended_part);
    let (missing, written): (Vec<_>, Vec<_>) =
        parts.filter(|part| !part.is_empty()).partition(|part| is_zero(part));
    // A written part that ends in padding shows that `new_size` itself is damaged.
    is_slot_valid(page, slots[0])
        && new_size <= PAGE_PAYLOAD_SIZE
        && !missing.is_empty()
        && !written.iter().any(|part| part.ends_with(&[0; 32]))
}

/// Gives a page whose last sector is zeros a slot that covers its entries. Returns `false`, and
/// changes nothing, unless they are whole and end before their sector does, which shows that no
/// further entry is lost.
fn restore_slot(page: &mut [u8; PAGE_SIZE]) -> bool {
    let (sectors, _) = page.as_chunks::<SECTOR_SIZE>();
    let written_size = SECTOR_SIZE * sectors.iter().take_while(|sector| !is_zero(*sector)).count();
    let mut rest = Bytes::copy_from_slice(&page[..written_size]);
    while !is_zero(&rest) {
        if read_entry(&mut rest).is_none() {
            return false;
        }
    }
    let size = written_size - rest.len();
    if written_size == PAGE_SIZE || rest.is_empty() || !is_zero(&page[size..]) {
        return false;
    }
    let slot = [&(size as u16).to_be_bytes()[..], &Crc32::checksum(&page[..size]).to_be_bytes()];
    page[PAGE_PAYLOAD_SIZE..][..SLOT_SIZE].copy_from_slice(&slot.concat());
    true
}

/// `pages` follow a file's header.
fn list_entries(pages: &[u8]) -> impl Iterator<Item = Artifact<Scheme, sha256::Digest>> {
    let mut entries = Bytes::from_iter(pages.as_chunks().0.iter().flat_map(get_payload).copied());
    std::iter::from_fn(move || read_entry(&mut entries))
}

fn read_entry(entries: &mut Bytes) -> Option<Artifact<Scheme, sha256::Digest>> {
    Artifact::decode_cfg(Bytes::read_cfg(entries, &(..).into()).ok()?, &()).ok()
}

/// Returns the longest prefix of `page` that a valid slot covers.
fn get_payload(page: &[u8; PAGE_SIZE]) -> &[u8] {
    let valid_slots = list_slots(page).filter(|&slot| is_slot_valid(page, slot));
    &page[..valid_slots.map(|(size, _)| size).max().unwrap_or(0)]
}

fn is_slot_valid(page: &[u8; PAGE_SIZE], (size, checksum): (usize, u32)) -> bool {
    page[..PAGE_PAYLOAD_SIZE].get(..size).map(Crc32::checksum) == Some(checksum)
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

fn list_slots(page: &[u8; PAGE_SIZE]) -> impl Iterator<Item = (usize, u32)> {
    page[PAGE_PAYLOAD_SIZE..].as_chunks::<SLOT_SIZE>().0.iter().map(|[high, low, checksum @ ..]| {
        (u16::from_be_bytes([*high, *low]).into(), u32::from_be_bytes(*checksum))
    })
}

/// The record is durable before the damaged page is cut. Returns whether it is new.
fn record_lost_view(path: &Path) -> io::Result<bool> {
    let (partition, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
    let mut directory = partition.as_os_str().to_owned();
    directory.push(LOST_VIEWS_SUFFIX);
    let directory = Path::new(&directory);
    fs::create_dir_all(directory)?;
    let is_new = !directory.join(name).try_exists()?;
    File::create(directory.join(name))?.sync_all()?;
    directory.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())?;
    Ok(is_new)
}

pub(crate) fn parse_view(path: &Path) -> Option<u64> {
    let name = path.file_name()?.to_str()?;
    u64::from_str_radix(name, 16).ok().filter(|view| format!("{view:016x}") == name)
}

pub(crate) fn parse_epoch(partition: &Path) -> Option<u64> {
    partition.file_name()?.to_str()?.strip_prefix(PARTITION_PREFIX)?.split('-').next()?.parse().ok()
}

/// A missing directory is empty.
fn list_directory(path: &Path) -> Result<Vec<PathBuf>, JournalError> {
    let list = || fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect();
    default_if_missing(list()).map_err(to_io_error(path))
}

/// A missing file is empty.
pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>, JournalError> {
    let read = || match fs::read(path) {
        Err(error) if is_media_error(&error) => {
            let file = File::open(path)?;
            read_pages(file.metadata()?.len(), |page, offset| file.read_exact_at(page, offset))
        }
        result => result,
    };
    default_if_missing(read()).map_err(to_io_error(path))
}

/// Fills each unreadable page with ones. Zeros would look like a page that was never written.
fn read_pages(
    file_size: u64,
    read_page: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let mut content = vec![0; file_size as usize];
    for (page, offset) in content.chunks_mut(PAGE_SIZE).zip((0..).step_by(PAGE_SIZE)) {
        match read_page(page, offset) {
            Err(error) if is_media_error(&error) => page.fill(u8::MAX),
            result => result?,
        }
    }
    Ok(content)
}

fn default_if_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| (error.kind() == ErrorKind::NotFound).then(T::default).ok_or(error))
}

fn to_io_error(path: &Path) -> impl FnOnce(io::Error) -> JournalError + use<> {
    let path = path.to_owned();
    |cause| JournalError::Io { path, cause }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EIO: i32 = 5;
    const ENXIO: i32 = 6;

    #[test]
    fn an_unreadable_page_loses_its_view_and_an_unreadable_header_is_corrected() {
        let original = [create_header(), vec![0; PAGE_SIZE]].concat();
        let read_with_error = |bad_offset: usize, error_number| {
            read_pages(original.len() as u64, |page, offset| {
                page.copy_from_slice(&original[offset as usize..][..PAGE_SIZE]);
                let is_bad = offset == bad_offset as u64;
                if is_bad { Err(io::Error::from_raw_os_error(error_number)) } else { Ok(()) }
            })
        };
        let mut content = read_with_error(0, EIO).unwrap();
        assert!(content != original);
        assert!(correct_file(&mut content) && content == original);
        assert!(!correct_file(&mut read_with_error(PAGE_SIZE, EIO).unwrap()));
        assert!(read_with_error(PAGE_SIZE, ENXIO).is_err());
    }
}
