//! Reads the journal of releases up to 0.3, at an upgrade.
//!
//! It has a directory for each partition and a file for each view, which is a header and then the blob.
//! A directory that ends in `-lost` names the views whose votes are lost. From 0.3 on, `synced-sizes`
//! says how much of each file was synced. A page that a power loss tore holds no vote that was sent.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use commonware_cryptography::Crc32;
use qcf_io::files::{correct_bit, is_media_error, list_directory, omit_missing};

use super::{
    JournalCopy, JournalError, JournalReport, LostVotes, PARTITION_PREFIX, get_partition,
    pages::{
        PAGE_PAYLOAD_SIZE, PAGE_SIZE, SLOT_SIZE, get_payload, is_slot_valid, list_slots, read_entry,
    },
    to_io_error,
};

/// The record of synced sizes, and its temporary file.
const RECORD_NAMES: [&str; 2] = ["synced-sizes", ".synced-sizes.new"];
const LOST_VIEWS_SUFFIX: &str = "-lost";
/// What a disk writes atomically.
const SECTOR_SIZE: usize = 512;

/// The bytes of entries in the file of each view of `partition`.
#[derive(Default, BorshDeserialize)]
struct SyncedSizes {
    partition: String,
    sizes: BTreeMap<u64, u64>,
}

/// Adds the damage that may have lost a vote to `report`. Without such a journal, the copy is empty.
pub(super) fn load_journal(
    directory: &Path,
    report: &mut JournalReport,
) -> Result<JournalCopy, JournalError> {
    let record_path = directory.join(RECORD_NAMES[0]);
    let record = read_file(&record_path, report)?.map_or(Some(Default::default()), decode_record);
    let mut record = record.unwrap_or_else(|| {
        report.faulty_files.push(record_path);
        report.lost_votes = Some(LostVotes::Any);
        SyncedSizes::default()
    });
    let mut copy = JournalCopy::default();
    for (partition, view, path) in list_files(directory)? {
        if let Some(partition) = partition.strip_suffix(LOST_VIEWS_SUFFIX) {
            record_lost_view(partition, view, report);
            continue;
        }
        let mut content = read_file(&path, report)?.unwrap_or_default();
        let mut pages = content.split_off(PAGE_SIZE.min(content.len()));
        if !correct_pages(&mut pages) {
            record_lost_view(&partition, view, report);
            report.faulty_files.push(path);
        }
        let size: usize = pages.as_chunks().0.iter().map(|page| get_payload(page).len()).sum();
        if partition == record.partition && record.sizes.get(&view) <= Some(&(size as u64)) {
            record.sizes.remove(&view);
        }
        copy.insert_blob(&partition, &view.to_be_bytes(), &pages);
    }
    // After a power loss this may be a pruned view, in which no server signs anyway. The record may also
    // be of an epoch whose journal the engine has removed.
    let epochs =
        Vec::from_iter(list_partitions(directory)?.iter().map(|it| parse_epoch(&get_name(it))));
    let is_removed =
        !epochs.is_empty() && epochs.iter().all(|it| *it > parse_epoch(&record.partition));
    if let Some((&view, _)) = record.sizes.iter().rfind(|(_, size)| **size > 0 && !is_removed) {
        record_lost_view(&record.partition, view, report);
    }
    Ok(copy)
}

/// Leaves every foreign file, with its directory.
pub(super) fn remove_files(directory: &Path) -> Result<(), JournalError> {
    let record_paths = RECORD_NAMES.map(|name| directory.join(name));
    for path in record_paths.into_iter().chain(list_files(directory)?.into_iter().map(|it| it.2)) {
        omit_missing(fs::remove_file(&path)).map_err(to_io_error(&path))?;
    }
    list_partitions(directory)?.iter().for_each(|path| _ = fs::remove_dir(path));
    Ok(())
}

pub(super) fn is_journal_entry(path: &Path) -> bool {
    parse_epoch(&get_name(path)).or(parse_view(path)).is_some() || path.ends_with(RECORD_NAMES[0])
}

/// A follower's partition has no votes to lose.
fn record_lost_view(partition: &str, view: u64, report: &mut JournalReport) {
    let epoch = parse_epoch(partition).filter(|&epoch| partition == get_partition(epoch, true));
    report.lost_votes = report.lost_votes.max(epoch.map(|epoch| LostVotes::UpTo { epoch, view }));
}

/// Returns the partition, the view and the path of each file.
fn list_files(directory: &Path) -> Result<Vec<(String, u64, PathBuf)>, JournalError> {
    let mut files = Vec::new();
    for partition in list_partitions(directory)? {
        let paths = list_directory(&partition).map_err(to_io_error(&partition))?;
        let to_file = |path: PathBuf| Some((get_name(&partition), parse_view(&path)?, path));
        files.extend(paths.into_iter().filter_map(to_file));
    }
    Ok(files)
}

fn list_partitions(directory: &Path) -> Result<Vec<PathBuf>, JournalError> {
    let mut paths = list_directory(directory).map_err(to_io_error(directory))?;
    paths.retain(|path| parse_epoch(&get_name(path)).is_some());
    Ok(paths)
}

/// A file on a bad sector reads as ones. Zeros would look like a page that was never written.
fn read_file(path: &Path, report: &mut JournalReport) -> Result<Option<Vec<u8>>, JournalError> {
    let replace_bad_sector = |error: io::Error| {
        report.has_bad_sector |= is_media_error(&error);
        is_media_error(&error).then(|| Some(vec![u8::MAX; 2 * PAGE_SIZE])).ok_or(error)
    };
    omit_missing(fs::read(path)).or_else(replace_bad_sector).map_err(to_io_error(path))
}

/// The file is a CRC-32C, a length and the record. A crash or a full disk can leave it empty, zeroed
/// or torn, also on all servers at once, and then it shows nothing. Returns `None` for other damage that
/// exceeds one bit.
fn decode_record(bytes: Vec<u8>) -> Option<SyncedSizes> {
    let decode = |mut bytes: &[u8]| {
        let (checksum, size) = <(u32, u32)>::deserialize(&mut bytes).ok()?;
        let content = bytes.get(..size as usize).filter(|it| Crc32::checksum(it) == checksum)?;
        // Zeros are the size and the checksum of an empty content.
        Some(borsh::from_slice(content).unwrap_or_default())
    };
    // The search is quadratic, and a flipped bit after the first page counts as a torn write.
    let mut first_page = bytes[..PAGE_SIZE.min(bytes.len())].to_vec();
    let record = decode(&bytes).or_else(|| {
        let rest = &bytes[first_page.len()..];
        let decode_with = |first_page: &[u8]| decode(&[first_page, rest].concat());
        correct_bit(&mut first_page, |it| decode_with(it).is_some())
            .then(|| decode_with(&first_page))?
    });
    record.or_else(|| (bytes.is_empty() || is_multi_sector_record(&bytes)).then(Default::default))
}

/// Returns whether `bytes` start like a record of over one sector, whose two sizes agree.
fn is_multi_sector_record(bytes: &[u8]) -> bool {
    let mut entries = bytes;
    <(u32, u32, String, u32)>::deserialize(&mut entries).is_ok_and(|(_, size, _, count)| {
        let total_size = bytes.len() - entries.len() + count as usize * size_of::<(u64, u64)>();
        total_size == size_of::<(u32, u32)>() + size as usize && total_size > SECTOR_SIZE
    })
}

/// Returns whether no page has lost a synced write, after the corrections. The engine drops the rest.
fn correct_pages(bytes: &mut [u8]) -> bool {
    let is_intact = |bytes: &[u8]| bytes.try_into().is_ok_and(is_page_intact);
    let (pages, partial_page) = bytes.as_chunks_mut();
    let correct_page = |page: &mut [u8; PAGE_SIZE]| {
        is_intact(page) || correct_bit(page, is_intact) || is_page_torn(page) || restore_slot(page)
    };
    pages.iter_mut().all(correct_page) && is_zero(partial_page)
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

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

fn parse_view(path: &Path) -> Option<u64> {
    let name = path.file_name()?.to_str()?;
    u64::from_str_radix(name, 16).ok().filter(|view| format!("{view:016x}") == name)
}

fn parse_epoch(partition: &str) -> Option<u64> {
    partition.strip_prefix(PARTITION_PREFIX)?.split('-').next()?.parse().ok()
}

fn get_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}
