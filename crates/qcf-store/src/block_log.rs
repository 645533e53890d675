//! The write-ahead log of blocks and certificates, in segment files that are pruned whole.

use std::{io, path::Path, sync::Arc};

use parking_lot::Mutex;

use crate::{
    checksum::{CHECKSUM_SIZE, Format, verify_frame, write_frame},
    error::{Error, Result, WithPath},
    file::{DataFile, Directory},
};

/// A sync starts a new segment once the active one has this size, which therefore bounds what
/// pruning leaves behind: 0.7% of a log of 1.8 million records.
const SEGMENT_SIZE: u64 = 4 << 20;
const SEGMENT_PREFIX: &str = "segment-";
const FORMAT: Format = Format { magic: *b"qcfB", version: 1 };
/// The format, the synced size and a checksum.
const SEGMENT_HEADER_SIZE: u64 = 8 + 8 + CHECKSUM_SIZE as u64;
/// The payload size and the height.
const ENTRY_HEADER_SIZE: usize = 4 + 8;

/// An append-only log of opaque entries, each labeled with a block height.
pub struct BlockLog {
    directory: Directory,
    active: Mutex<Segment>,
    /// The number and highest height of each earlier segment.
    sealed: Mutex<Vec<(u32, u64)>>,
    /// How much of the active segment is synced. The lock serializes syncs.
    synced_size: Mutex<u64>,
}

impl BlockLog {
    /// Opens or creates the log in `directory`, and returns its entries in order, all durable.
    ///
    /// A torn tail is dropped. Damage to an entry that was synced is [`Error::Corrupt`].
    pub fn open(directory: impl AsRef<Path>) -> Result<(Self, Vec<Vec<u8>>)> {
        let directory = Directory::open(directory.as_ref())?;
        directory.remove_temporary_files(SEGMENT_PREFIX)?;
        let mut entries = Vec::new();
        let mut sealed = Vec::new();
        let mut last: Option<Segment> = None;
        for number in directory.list_numbers(SEGMENT_PREFIX)? {
            let previous = last.replace(Segment::open(&directory, number, &mut entries)?);
            sealed.extend(previous.map(|segment| (segment.number, segment.highest_height)));
        }
        let active = last.map_or_else(|| Segment::create(&directory, 0), Ok)?;
        let synced_size = active.size.into();
        Ok((Self { directory, active: active.into(), sealed: sealed.into(), synced_size }, entries))
    }

    /// Appends an entry, which is durable after the next [`Self::sync`]. Heights may repeat or
    /// decrease.
    pub fn append(&self, height: u64, payload: &[u8]) -> Result<()> {
        let mut active = self.active.lock();
        let payload_size = u32::try_from(payload.len()).map_err(io::Error::other);
        let payload_size = payload_size.with_path(active.file.get_path())?;
        let content = [&payload_size.to_le_bytes()[..], &height.to_le_bytes(), payload].concat();
        let mut frame = Vec::with_capacity(content.len() + CHECKSUM_SIZE);
        write_frame(&mut frame, get_entry_seed(active.number, active.size), &content);
        active.file.write(active.size, &frame)?;
        active.size += frame.len() as u64;
        active.highest_height = active.highest_height.max(height);
        Ok(())
    }

    /// Makes every append that finished before the call durable. Concurrent calls share an fsync.
    pub fn sync(&self) -> Result<()> {
        let mut synced_size = self.synced_size.lock();
        let (file, number, size) = {
            let active = self.active.lock();
            (active.file.clone(), active.number, active.size)
        };
        if size > *synced_size {
            sync_segment(&file, size)?;
            *synced_size = size;
        }
        if size >= SEGMENT_SIZE {
            let next = Segment::create(&self.directory, number + 1)?;
            let mut active = self.active.lock();
            // No entry may reach the next segment before this one is wholly durable, or a power
            // loss could leave a gap.
            if active.size > size {
                sync_segment(&file, active.size)?;
            }
            self.sealed.lock().push((number, active.highest_height));
            *synced_size = next.size;
            *active = next;
        }
        Ok(())
    }

    /// Deletes each full segment whose entries are all at or below `height`.
    pub fn prune(&self, height: u64) -> Result<()> {
        let pruned: Vec<_> =
            self.sealed.lock().extract_if(.., |&mut (_, highest)| highest <= height).collect();
        pruned.iter().try_for_each(|&(number, _)| self.directory.remove_file(&format_name(number)))
    }
}

struct Segment {
    file: Arc<DataFile>,
    number: u32,
    size: u64,
    highest_height: u64,
}

impl Segment {
    fn create(directory: &Directory, number: u32) -> Result<Self> {
        let name = format_name(number);
        directory.replace_file(&name, &FORMAT.encode(&SEGMENT_HEADER_SIZE))?;
        let file = DataFile::open(directory.get_path(&name))?.into();
        Ok(Self { file, number, size: SEGMENT_HEADER_SIZE, highest_height: 0 })
    }

    /// Opens a segment, drops its torn tail, and appends its payloads to `entries`.
    fn open(directory: &Directory, number: u32, entries: &mut Vec<Vec<u8>>) -> Result<Self> {
        let file = DataFile::open(directory.get_path(&format_name(number)))?;
        let mut bytes = vec![0; file.get_size()?.max(SEGMENT_HEADER_SIZE) as usize];
        file.read(0, &mut bytes)?;
        let synced_size: u64 =
            FORMAT.decode(file.get_path(), &bytes[..SEGMENT_HEADER_SIZE as usize])?;
        let (mut size, mut highest_height) = (SEGMENT_HEADER_SIZE, 0);
        while let Some((height, payload)) =
            decode_entry(get_entry_seed(number, size), &bytes[size as usize..])
        {
            entries.push(payload.to_vec());
            highest_height = highest_height.max(height);
            size += (ENTRY_HEADER_SIZE + payload.len() + CHECKSUM_SIZE) as u64;
        }
        if size < synced_size {
            let reason = format!("the entry at offset {size} is damaged, of {synced_size} synced");
            return Err(Error::corrupt(file.get_path(), reason));
        }
        if bytes.len() as u64 > synced_size {
            // After a process crash the tail may exist only in the page cache.
            file.set_size(size)?;
            sync_segment(&file, size)?;
        }
        Ok(Self { file: file.into(), number, size, highest_height })
    }
}

/// Syncs a segment, then notes in its header that `size` bytes are durable. The header reaches the
/// disk later, so it never overstates; it is what tells a flipped bit from a torn tail.
fn sync_segment(file: &DataFile, size: u64) -> Result<()> {
    file.sync()?;
    file.write(0, &FORMAT.encode(&size))
}

/// Returns the height and payload of the entry at the start of `bytes`, if it is intact.
fn decode_entry(seed: u32, bytes: &[u8]) -> Option<(u64, &[u8])> {
    let payload_size = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let frame = bytes.get(..payload_size.checked_add(ENTRY_HEADER_SIZE + CHECKSUM_SIZE)?)?;
    let (height, payload) = verify_frame(seed, frame)?[4..].split_first_chunk()?;
    Some((u64::from_le_bytes(*height), payload))
}

fn get_entry_seed(segment_number: u32, offset: u64) -> u32 {
    segment_number.reverse_bits() ^ offset as u32
}

fn format_name(number: u32) -> String {
    format!("{SEGMENT_PREFIX}{number:010}")
}
