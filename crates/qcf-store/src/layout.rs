//! Where records and tree nodes lie in a period file.
//!
//! The file is a sequence of groups. A group is an owner table, which names the mailbox of each of
//! its extents, and those extents. An extent holds consecutive records of one mailbox and two nodes
//! of that mailbox's tree. Once a snapshot covers a location, only a repair writes it again.

use std::ops::Range;

use qcf_protocol::{
    Digest, LogId,
    constants::RECORD_SIZE,
    merkle::{get_split, hash_leaf},
};

use crate::checksum::{CHECKSUM_SIZE, compute_checksum};

/// Equals the cursor alignment, so that a fetch reads whole extents and its proof needs no record
/// left of the cursor.
pub(crate) const EXTENT_RECORD_COUNT: u64 = 32;
pub(crate) const GROUP_EXTENT_COUNT: u32 = 1024;
pub(crate) const OWNER_SIZE: usize = size_of::<u32>();
pub(crate) const RECORD_FRAME_SIZE: usize = RECORD_SIZE + CHECKSUM_SIZE;
pub(crate) const NODE_FRAME_SIZE: usize = 32 + CHECKSUM_SIZE;

pub(crate) const RECORDS_SIZE: u64 = EXTENT_RECORD_COUNT * RECORD_FRAME_SIZE as u64;
pub(crate) const EXTENT_SIZE: u64 = RECORDS_SIZE + 2 * NODE_FRAME_SIZE as u64;
const OWNER_TABLE_SIZE: u64 = GROUP_EXTENT_COUNT as u64 * OWNER_SIZE as u64;
const GROUP_SIZE: u64 = OWNER_TABLE_SIZE + GROUP_EXTENT_COUNT as u64 * EXTENT_SIZE;

/// A contiguous part of one extent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Span {
    /// The records at these positions.
    Records(Range<u64>),
    /// The root of the complete subtree over these positions, which fill one extent or more.
    Node(Range<u64>),
}

impl Span {
    /// Cuts `positions` at every extent boundary.
    pub fn split_at_extents(positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut start = positions.start;
        std::iter::from_fn(move || {
            let end = positions.end.min((start + 1).next_multiple_of(EXTENT_RECORD_COUNT));
            (start < end).then(|| std::mem::replace(&mut start, end)..end)
        })
    }

    /// Returns the spans whose roots, folded from the right, give the root of `subtree`.
    pub fn list_subtree(mut subtree: Range<u64>) -> Vec<Self> {
        let mut spans = Vec::new();
        loop {
            let size = subtree.end - subtree.start;
            if size < EXTENT_RECORD_COUNT {
                spans.push(Self::Records(subtree));
                return spans;
            } else if size.is_power_of_two() {
                spans.push(Self::Node(subtree));
                return spans;
            }
            let split = get_split(&subtree);
            spans.push(Self::Node(subtree.start..split));
            subtree.start = split;
        }
    }

    /// Returns the spans that the extent with `index` holds in a log of `length` records.
    pub fn list_extent(index: u32, length: u64) -> Vec<Self> {
        let start = u64::from(index) * EXTENT_RECORD_COUNT;
        let end = start + EXTENT_RECORD_COUNT;
        let child_size = 1 << end.trailing_zeros();
        let inner_node = Self::Node(end - child_size..end + child_size);
        let spans = [Self::Records(start..end), Self::Node(start..end), inner_node];
        spans.iter().filter_map(|span| span.truncate(length)).collect()
    }

    /// Returns the part of this span that a log of `length` records holds.
    pub fn truncate(&self, length: u64) -> Option<Self> {
        match self {
            Self::Records(range) => {
                (range.start < length).then(|| Self::Records(range.start..range.end.min(length)))
            }
            Self::Node(range) => (range.end <= length).then(|| self.clone()),
        }
    }

    /// Returns a span for each frame of this one.
    pub fn list_frames(&self) -> impl Iterator<Item = Self> + use<> {
        let (positions, node) = match self {
            Self::Records(range) => (range.clone(), None),
            Self::Node(_) => (0..0, Some(self.clone())),
        };
        positions.map(|position| Self::Records(position..position + 1)).chain(node)
    }

    pub fn get_positions(&self) -> &Range<u64> {
        let (Self::Records(range) | Self::Node(range)) = self;
        range
    }

    /// Returns the checksum seed of this span's first frame.
    pub fn get_seed(&self, log_seed: u32) -> u32 {
        match self {
            Self::Records(range) => get_record_seed(log_seed, range.start),
            Self::Node(range) => log_seed ^ (range.start + range.end) as u32,
        }
    }

    /// Returns the tree node that the `content` of one of this span's frames stands for.
    pub fn hash_frame(&self, content: &[u8]) -> Digest {
        match self {
            Self::Records(_) => hash_leaf(content),
            Self::Node(_) => Digest(content.try_into().expect("a node frame holds one digest")),
        }
    }

    pub fn get_size(&self) -> usize {
        match self {
            Self::Records(range) => (range.end - range.start) as usize * RECORD_FRAME_SIZE,
            Self::Node(_) => NODE_FRAME_SIZE,
        }
    }

    /// Returns the file offset of this span, given the numbers of its mailbox's `extents`.
    pub fn get_offset(&self, extents: &[u32]) -> u64 {
        let (index, offset) = self.locate();
        get_extent_offset(extents[index as usize]) + offset
    }

    /// Returns the index in its log of the extent that holds this span, and the offset within it.
    ///
    /// An extent's first node is the root of its own records. Its second is the one inner node
    /// whose left child ends with this extent, so the nodes lie in in-order and each has one
    /// slot.
    pub fn locate(&self) -> (u32, u64) {
        let (position, offset) = match self {
            Self::Records(range) => {
                (range.start, range.start % EXTENT_RECORD_COUNT * RECORD_FRAME_SIZE as u64)
            }
            Self::Node(range) if range.end - range.start == EXTENT_RECORD_COUNT => {
                (range.start, RECORDS_SIZE)
            }
            Self::Node(range) => (get_split(range) - 1, RECORDS_SIZE + NODE_FRAME_SIZE as u64),
        };
        ((position / EXTENT_RECORD_COUNT) as u32, offset)
    }
}

pub(crate) fn compute_log_seed(log: LogId) -> u32 {
    compute_checksum(0, [log.period, log.mailbox].map(u32::to_le_bytes).as_flattened())
}

pub(crate) fn get_record_seed(log_seed: u32, position: u64) -> u32 {
    log_seed ^ position as u32
}

pub(crate) fn get_extent_offset(extent: u32) -> u64 {
    let index = u64::from(extent % GROUP_EXTENT_COUNT);
    get_group_offset(extent) + OWNER_TABLE_SIZE + index * EXTENT_SIZE
}

/// Returns the file offset of the owner table entry of `extent`.
pub(crate) fn get_owner_offset(extent: u32) -> u64 {
    get_group_offset(extent) + u64::from(extent % GROUP_EXTENT_COUNT) * OWNER_SIZE as u64
}

fn get_group_offset(extent: u32) -> u64 {
    u64::from(extent / GROUP_EXTENT_COUNT) * GROUP_SIZE
}
