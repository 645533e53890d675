//! The read stream: one request, answered by chunks that each verify as they arrive.
//!
//! A stream carries *ranges* of logs. A range is an [`Index`], which proves the root of each of its
//! chunks under a head, and then those chunks of records.

mod index;
mod progress;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::{
    index::{Index, VerifiedIndex},
    progress::{StreamProgress, find_start},
};
use crate::{
    FormatError, FreshnessProof, Heads, LogId, MailboxQuery, Nonce, Record, Rejection,
    codec::{check_size, to_malformed},
    constants::{CURSOR_ALIGNMENT, PROTOCOL_VERSION, RECORD_SIZE, RESPONSE_SIZE},
    delay::{MAX_PERIOD_COUNT, MAX_SCHEDULED_PERIOD_COUNT},
    message::{decode_padded, encode_padded},
};

/// A chunk starts at a multiple of this position, and has this many records unless it ends its log.
pub const CHUNK_RECORD_COUNT: u64 = CURSOR_ALIGNMENT;
/// The chunks of one stream span this many positions at most: 672 kB, which a relay can hold, so
/// that a server never sees the pace of the client's link.
pub const MAX_STREAM_RECORD_COUNT: u64 = 2048;
/// The chunks of records; two checkpoints, each with an index for every period; and a rejection.
pub const MAX_STREAM_CHUNK_COUNT: usize =
    (MAX_STREAM_RECORD_COUNT / CHUNK_RECORD_COUNT) as usize + 2 * (1 + MAX_PERIOD_COUNT) + 1;
/// The padded size of [`ReadChunk::Records`], which is the largest chunk: the version, the variant,
/// the count and the records.
pub const MAX_CHUNK_SIZE: usize = 1 + 1 + 4 + CHUNK_RECORD_COUNT as usize * RECORD_SIZE;
/// The encoded chunks of one stream have no more bytes.
pub const MAX_STREAM_SIZE: usize = (MAX_STREAM_CHUNK_COUNT - 2 * MAX_PERIOD_COUNT) * MAX_CHUNK_SIZE
    + 2 * MAX_PERIOD_COUNT * INDEX_SIZE;
/// The padded size of [`ReadChunk::Index`]: 64 roots, with their proof in a log of 2^36 records.
pub const INDEX_SIZE: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadRequest {
    /// Answered with [`ReadChunk::Heads`] and the ranges that [`StreamProgress`] derives from
    /// them, and then with [`ReadChunk::Fresh`] and its ranges.
    Mailbox(MailboxRequest),
    /// Answered with that range.
    Range(RangeRequest),
}

/// Asks for a mailbox from its cursors up to a checkpoint that is fresh for `nonce`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MailboxRequest {
    pub nonce: Nonce,
    pub query: MailboxQuery,
    pub origin: Origin,
}

/// Where a mailbox stream starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// Earlier periods are not read.
    pub first_period: u32,
    /// For each period a multiple of [`CHUNK_RECORD_COUNT`], or a length that a server has shown; 0 for
    /// a period that is absent.
    pub cursors: BTreeMap<u32, u64>,
    /// Replaces the cursor of `first_period` with the result of [`find_start`] for this time.
    pub time_ms: Option<u64>,
}

/// Asks for the records at `start..end` of the log as it was at `length` records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeRequest {
    pub log: LogId,
    pub length: u64,
    pub start: u64,
    pub end: u64,
}

/// One part of the answer to a [`ReadRequest`], not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadChunk {
    /// The server's latest checkpoint. `start` is the position for [`Origin::time_ms`], or else 0.
    Heads {
        heads: Heads,
        start: u64,
    },
    /// A checkpoint that covers every receipt that is older than the nonce.
    Fresh(Heads, FreshnessProof),
    Index(Index),
    Records(Vec<Record>),
    /// Ends the stream early.
    Rejected(Rejection),
}

/// Returns the start of the chunk that holds `position`.
pub fn align_position(position: u64) -> u64 {
    position - position % CHUNK_RECORD_COUNT
}

impl RangeRequest {
    /// Returns whether the range is not empty, consists of whole chunks of the log, and fits in one
    /// stream.
    pub fn is_valid(&self) -> bool {
        self.start < self.end
            && self.end <= self.length
            && self.end - self.start <= MAX_STREAM_RECORD_COUNT
            && self.start.is_multiple_of(CHUNK_RECORD_COUNT)
            && (self.end == self.length || self.end.is_multiple_of(CHUNK_RECORD_COUNT))
    }
}

impl ReadChunk {
    /// The size shows only whether this is an index, records or neither.
    pub fn encode(&self) -> Vec<u8> {
        encode_padded(self, self.get_padding_step(), self.get_padding_step())
    }

    /// Refuses more padding than [`Self::encode`] adds. A server could fill a client's link with it,
    /// and the client would take that for a slow link.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let chunk: Self = decode_padded(bytes)?;
        let content_size =
            borsh::object_length(&(PROTOCOL_VERSION, &chunk)).map_err(to_malformed)?;
        check_size(bytes.len(), content_size.next_multiple_of(chunk.get_padding_step()))?;
        Ok(chunk)
    }

    fn get_padding_step(&self) -> usize {
        match self {
            Self::Records(_) => MAX_CHUNK_SIZE,
            Self::Index(_) => INDEX_SIZE,
            // The paths' lengths depend on the mailbox, so the size must not follow them.
            Self::Heads { heads, .. } | Self::Fresh(heads, _) => {
                let period_count = heads.proofs.len().clamp(1, MAX_PERIOD_COUNT);
                RESPONSE_SIZE * period_count.div_ceil(MAX_SCHEDULED_PERIOD_COUNT)
            }
            Self::Rejected(_) => RESPONSE_SIZE,
        }
    }
}
