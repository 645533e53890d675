//! Which ranges a mailbox stream carries. The server sends by these rules, and the client holds it
//! to them, so no chunk needs to name its position.

use std::collections::BTreeMap;

use super::{CHUNK_RECORD_COUNT, MAX_STREAM_RECORD_COUNT, Origin, RangeRequest, align_position};
use crate::{LogId, Record};

/// How far the ranges of one mailbox stream have come.
#[derive(Clone, Debug)]
pub struct StreamProgress {
    first_period: u32,
    /// By period: the end of the last range, or else the cursor.
    ends: BTreeMap<u32, u64>,
    /// The positions that further chunks may span.
    remaining_count: u64,
}

impl StreamProgress {
    /// `start` is that of [`ReadChunk::Heads`](super::ReadChunk::Heads).
    pub fn new(origin: &Origin, start: u64) -> Self {
        let mut ends = origin.cursors.clone();
        ends.extend(origin.time_ms.map(|_| (origin.first_period, start)));
        Self { first_period: origin.first_period, ends, remaining_count: MAX_STREAM_RECORD_COUNT }
    }

    /// Returns the range that follows a head of `length` records. Call it for each head of a
    /// checkpoint, oldest period first. A range repeats the partial chunk that ended the last one.
    pub fn take_range(&mut self, log: LogId, length: u64) -> Option<RangeRequest> {
        let last_end = self.ends.entry(log.period).or_default();
        if log.period < self.first_period || length <= *last_end || self.remaining_count == 0 {
            return None;
        }
        let start = align_position(*last_end);
        let count = self.remaining_count.min(length - start);
        self.remaining_count -= count.next_multiple_of(CHUNK_RECORD_COUNT);
        *last_end = start + count;
        Some(RangeRequest { log, length, start, end: *last_end })
    }
}

/// Returns a position in a log of `length` records before which nothing was agreed at `time_ms` or
/// later. It is 0, or starts a chunk whose first record had expired by then. The first record of the
/// next chunk, if there is one, had not.
pub fn find_start<E>(
    length: u64,
    time_ms: u64,
    mut read_record: impl FnMut(u64) -> Result<Record, E>,
) -> Result<u64, E> {
    let (mut low, mut high) = (0, length.div_ceil(CHUNK_RECORD_COUNT));
    while high - low > 1 {
        let middle = low.midpoint(high);
        match read_record(middle * CHUNK_RECORD_COUNT)?.is_expired(time_ms) {
            true => low = middle,
            false => high = middle,
        }
    }
    Ok(low * CHUNK_RECORD_COUNT)
}
