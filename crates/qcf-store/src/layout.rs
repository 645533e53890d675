//! Where records and tree nodes lie in a period file.
//!
//! The file is a sequence of groups. A group is an owner table, which names the mailbox of each of
//! its extents, and those extents. An extent holds consecutive records of one mailbox and two nodes
//! of that mailbox's tree. No location is written again once a snapshot covers it.

use std::ops::Range;

use qcf_protocol::{constants::RECORD_SIZE, merkle::get_split};

use crate::checksum::CHECKSUM_SIZE;

/// Equals the cursor alignment, so that a fetch reads whole extents and its proof needs no record
/// left of the cursor.
pub(crate) const EXTENT_RECORD_COUNT: u64 = 32;
pub(crate) const GROUP_EXTENT_COUNT: u32 = 1024;
pub(crate) const OWNER_SIZE: usize = size_of::<u32>();
pub(crate) const RECORD_FRAME_SIZE: usize = RECORD_SIZE + CHECKSUM_SIZE;
pub(crate) const NODE_FRAME_SIZE: usize = 32 + CHECKSUM_SIZE;

const RECORDS_SIZE: u64 = EXTENT_RECORD_COUNT * RECORD_FRAME_SIZE as u64;
const EXTENT_SIZE: u64 = RECORDS_SIZE + 2 * NODE_FRAME_SIZE as u64;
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

    pub fn get_size(&self) -> usize {
        match self {
            Self::Records(range) => (range.end - range.start) as usize * RECORD_FRAME_SIZE,
            Self::Node(_) => NODE_FRAME_SIZE,
        }
    }

    /// Returns the file offset of this span, given the numbers of its mailbox's `extents`.
    ///
    /// An extent's first node is the root of its own records. Its second is the one inner node
    /// whose left child ends with this extent, so the nodes lie in in-order and each has one
    /// slot.
    pub fn get_offset(&self, extents: &[u32]) -> u64 {
        let (position, offset) = match self {
            Self::Records(range) => {
                (range.start, range.start % EXTENT_RECORD_COUNT * RECORD_FRAME_SIZE as u64)
            }
            Self::Node(range) if range.end - range.start == EXTENT_RECORD_COUNT => {
                (range.start, RECORDS_SIZE)
            }
            Self::Node(range) => (get_split(range) - 1, RECORDS_SIZE + NODE_FRAME_SIZE as u64),
        };
        let extent = extents[(position / EXTENT_RECORD_COUNT) as usize];
        let index = u64::from(extent % GROUP_EXTENT_COUNT);
        get_group_offset(extent) + OWNER_TABLE_SIZE + index * EXTENT_SIZE + offset
    }
}

/// Returns the file offset of the owner table entry of `extent`.
pub(crate) fn get_owner_offset(extent: u32) -> u64 {
    get_group_offset(extent) + u64::from(extent % GROUP_EXTENT_COUNT) * OWNER_SIZE as u64
}

fn get_group_offset(extent: u32) -> u64 {
    u64::from(extent / GROUP_EXTENT_COUNT) * GROUP_SIZE
}
