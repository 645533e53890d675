//! One file of the block log, and the recovery of its entries after a torn write or damage.

use std::{borrow::Cow, io, sync::Arc};

use crate::{
    checksum::{CHECKSUM_SIZE, Format, correct_frame, verify_frame, write_frame},
    error::{Error, Result, WithPath},
    file::{DataFile, Directory},
};

pub(super) const SEGMENT_PREFIX: &str = "segment-";
const FORMAT: Format = Format { magic: *b"qcfB", version: 1 };
/// The format, the synced size and a checksum.
pub(super) const SEGMENT_HEADER_SIZE: u64 = 8 + 8 + CHECKSUM_SIZE as u64;
/// The payload size and the height.
const ENTRY_HEADER_SIZE: usize = 4 + 8;
/// Bounds the bytes that are hashed in search of entries after damage, since users choose most of a
/// segment's bytes. That is about 0.1 s for each segment.
const MAX_SEARCH_SIZE: usize = 1 << 30;
/// No block has this height. It rules out almost every offset in random bytes without hashing.
const MAX_HEIGHT: u64 = 1 << 48;
/// A damaged segment may yield a false height, so it is pruned this far above its lowest height at
/// the latest. That is about 3 hours of blocks.
const MAX_DAMAGED_HEIGHT_SPAN: u64 = 1 << 16;

pub(super) struct Segment {
    pub file: Arc<DataFile>,
    pub number: u32,
    pub size: u64,
    pub highest_height: u64,
    /// The damaged headers, entries and runs of entries that [`Self::open`] found.
    pub damage_count: u64,
    /// Whether a full disk kept [`Self::open`] from making the entries durable.
    pub has_unsynced_tail: bool,
}

impl Segment {
    pub fn create(directory: &Directory, number: u32) -> Result<Self> {
        let name = format_name(number);
        directory.replace_files(&[&name], &FORMAT.encode(&SEGMENT_HEADER_SIZE))?;
        let file = DataFile::open(directory.get_path(&name))?.into();
        Ok(Self {
            file,
            number,
            size: SEGMENT_HEADER_SIZE,
            highest_height: 0,
            damage_count: 0,
            has_unsynced_tail: false,
        })
    }

    /// Opens a segment, drops its torn tail, and appends its payloads to `payloads`.
    pub fn open(directory: &Directory, number: u32, payloads: &mut Vec<Vec<u8>>) -> Result<Self> {
        let file = DataFile::open(directory.get_path(&format_name(number)))?;
        let mut bytes = vec![0; file.get_size()?.max(SEGMENT_HEADER_SIZE) as usize];
        file.read(0, &mut bytes)?;
        let header = FORMAT.decode::<u64>(file.get_path(), &bytes[..SEGMENT_HEADER_SIZE as usize]);
        let (synced_size, mut damage_count) = match header {
            Err(error) if error.is_corrupt() => (bytes.len(), 1),
            Ok(size) if size > bytes.len() as u64 => (bytes.len(), 1),
            size => (size? as usize, 0),
        };
        let (mut offset, mut heights) = (SEGMENT_HEADER_SIZE as usize, Vec::new());
        let mut search_budget = MAX_SEARCH_SIZE;
        while offset < bytes.len() {
            if let Some(frame) = recover_frame(get_entry_seed(number, offset), &bytes[offset..]) {
                damage_count += u64::from(matches!(frame, Cow::Owned(_)));
                heights.extend(read_entry_header(&frame).map(|(_, height)| height));
                payloads.push(frame[ENTRY_HEADER_SIZE..frame.len() - CHECKSUM_SIZE].to_vec());
                offset += frame.len();
            } else if offset < synced_size {
                damage_count += 1;
                let synced_bytes = &bytes[..synced_size];
                let next = find_next_entry(number, synced_bytes, offset, &mut search_budget);
                offset = next.unwrap_or(synced_size);
            } else {
                break;
            }
        }
        let size = offset as u64;
        // After a process crash the tail may exist only in the page cache. After a failed fsync its
        // pages also count as clean there, so that only a new write reaches the disk.
        let sync_tail = || {
            file.set_size(size)?;
            if offset > synced_size {
                file.write(synced_size as u64, &bytes[synced_size..offset])?;
            }
            sync_segment(&file, size)
        };
        let has_unsynced_tail = bytes.len() > synced_size
            && match sync_tail() {
                // A copy-on-write file system needs space to overwrite.
                Err(Error::DiskFull { .. }) => true,
                result => result.map(|()| false)?,
            };
        let mut highest_height = heights.iter().copied().max().unwrap_or(0);
        if damage_count > 0 {
            tracing::error!(path = %file.get_path().display(), damage_count, "the block log is damaged; keeping its other entries");
            let lowest_height = heights.iter().copied().min().unwrap_or(0);
            highest_height =
                highest_height.min(lowest_height.saturating_add(MAX_DAMAGED_HEIGHT_SPAN));
        }
        Ok(Self {
            file: file.into(),
            number,
            size,
            highest_height,
            damage_count,
            has_unsynced_tail,
        })
    }

    pub fn append(&mut self, height: u64, payload: &[u8]) -> Result<()> {
        let payload_size = u32::try_from(payload.len()).map_err(io::Error::other);
        let payload_size = payload_size.with_path(self.file.get_path())?;
        let content = [&payload_size.to_le_bytes()[..], &height.to_le_bytes(), payload].concat();
        let mut frame = Vec::with_capacity(content.len() + CHECKSUM_SIZE);
        write_frame(&mut frame, get_entry_seed(self.number, self.size as usize), &content);
        self.file.write(self.size, &frame)?;
        self.size += frame.len() as u64;
        self.highest_height = self.highest_height.max(height);
        Ok(())
    }
}

/// Syncs a segment, then notes in its header that `size` bytes are durable. The header reaches the
/// disk later, so it never overstates; it is what tells damage from a torn tail.
pub(super) fn sync_segment(file: &DataFile, size: u64) -> Result<()> {
    file.sync()?;
    file.write(0, &FORMAT.encode(&size))
}

pub(super) fn format_name(number: u32) -> String {
    format!("{SEGMENT_PREFIX}{number:010}")
}

/// Returns the frame at the start of `bytes`: borrowed if it is intact, and owned if one flipped
/// bit was corrected.
fn recover_frame(seed: u32, bytes: &[u8]) -> Option<Cow<'_, [u8]>> {
    let (payload_size, _) = read_entry_header(bytes)?;
    let frame = get_frame(bytes, payload_size);
    if let Some(frame) = frame.filter(|frame| verify_frame(seed, frame).is_some()) {
        return Some(Cow::Borrowed(frame));
    }
    // A flipped bit in the payload size also moves the frame's end.
    let resized_frames = (0..u32::BITS).filter_map(|bit| {
        let payload_size = payload_size ^ (1 << bit);
        let frame = [&payload_size.to_le_bytes(), &get_frame(bytes, payload_size)?[4..]].concat();
        verify_frame(seed, &frame).is_some().then_some(frame)
    });
    resized_frames.chain(frame.and_then(|frame| correct_frame(seed, frame))).next().map(Cow::Owned)
}

/// Returns the offset of an intact entry that follows the damaged one at `offset`. Tries the end
/// that the damaged entry states, and then every offset.
fn find_next_entry(number: u32, bytes: &[u8], offset: usize, budget: &mut usize) -> Option<usize> {
    let get_candidate = |offset: usize| {
        let (payload_size, height) = read_entry_header(&bytes[offset..])?;
        get_frame(&bytes[offset..], payload_size).filter(|_| height < MAX_HEIGHT)
    };
    let stated_end = get_candidate(offset).map(|frame| offset + frame.len());
    stated_end.into_iter().chain(offset + 1..bytes.len()).find(|&offset| {
        get_candidate(offset).filter(|frame| frame.len() <= *budget).is_some_and(|frame| {
            *budget -= frame.len();
            verify_frame(get_entry_seed(number, offset), frame).is_some()
        })
    })
}

/// Returns the payload size and the height.
fn read_entry_header(bytes: &[u8]) -> Option<(u32, u64)> {
    let (payload_size, rest) = bytes.split_first_chunk()?;
    Some((u32::from_le_bytes(*payload_size), u64::from_le_bytes(*rest.first_chunk()?)))
}

fn get_frame(bytes: &[u8], payload_size: u32) -> Option<&[u8]> {
    bytes.get(..(payload_size as usize).checked_add(ENTRY_HEADER_SIZE + CHECKSUM_SIZE)?)
}

fn get_entry_seed(segment_number: u32, offset: usize) -> u32 {
    segment_number.reverse_bits() ^ offset as u32
}
