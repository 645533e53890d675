//! What replicas send each other outside the engine. Each channel has one message type.
//!
//! Decoding refuses a list that is longer than an honest server sends. Only a [`Change`] and a
//! [`CompactTransition`] hold addresses, whose decoding is costly, and a message holds one of them at most.

use std::{
    io::{self, Read},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qcf_consensus::MAX_PEER_MESSAGE_SIZE;
use qcf_crypto::{ed25519::Signature, multisig, work::Work};
use qcf_protocol::{
    Block, Body, Change, Checkpoint, CompactTransition, Digest, Head, Header, Page, PageRequest,
    RecordGroup, Submission,
    attestation::Statement,
    change::readiness::Readiness,
    codec::{self, read_length, read_limited, read_list},
    constants::{
        MAX_BLOCK_GROUP_COUNT, MAX_CHANGE_SIZE, MAX_MAILBOX_BITS, MAX_SERVER_COUNT,
        PROTOCOL_VERSION,
    },
    mixing::{MAX_BLOCK_TRANSACTION_COUNT, Transaction},
};
use qcf_store::{ExtentId, MAX_COPY_SIZE};

use crate::ledger::Summary;
pub use crate::ledger::{RecordKey, to_record_key};
pub use crate::replica::mixing::{
    BLOB_PART_SIZE, BlobReference, ClaimedValue, JobRequest, JobResult, SLICE_DIGESTS_OFFSET,
    SliceClaim,
};
pub use crate::replica::recovery::transfer::{MAX_BATCH_PAGE_COUNT, MAX_BATCH_RECORD_COUNT};

/// The submissions, the transactions and the groups in one gossip message, which the event loop takes in one step.
pub const MAX_PENDING_RECORD_COUNT: usize = 256;
pub const MAX_PENDING_GROUP_COUNT: usize = 8;
/// Holds a slice, which is the largest transaction.
pub const MAX_PENDING_TRANSACTIONS_SIZE: usize = 400 << 10;
/// Keeps a message with that many keys below `MIN_PACED_SIZE`.
pub const MAX_HELD_KEY_COUNT: usize = 1000;
/// The most records with work that an honest leader proposes.
pub const MAX_COMPACT_SUBMISSION_COUNT: usize = 1024;
/// The payloads that a [`CompactBlock`] names.
pub const MAX_COMPACT_PAYLOAD_COUNT: usize =
    MAX_COMPACT_SUBMISSION_COUNT + MAX_BLOCK_GROUP_COUNT + MAX_BLOCK_TRANSACTION_COUNT;
/// A header with the roots of three periods and two archives has 357 bytes. Six extended periods
/// add 8 archives at most, which makes 882, and the head of the revocations adds 37.
pub const MAX_HEADER_SIZE: usize = 928;
/// The blocks in one response: more than a server keeps in memory.
pub const MAX_RESPONSE_BLOCK_COUNT: usize = 128;
/// The logs of the largest table.
pub const MAX_HEAD_COUNT: usize = (1 << MAX_MAILBOX_BITS) + 1;
const MAX_HELD_VOTE_COUNT: usize = 8;

/// A leader's block, on `Channel::Proposals`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProposalMessage {
    Whole(#[borsh(deserialize_with = "read_proposed_block")] Arc<Block>),
    Compact(Box<CompactBlock>),
}

/// A block that names its payloads by key, for voters that have received them already. The key of a
/// record or a group does not cover its proof, which therefore follows it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    #[borsh(deserialize_with = "read_header")]
    pub header: Header,
    /// Precedes the lists, so that admission sees whether there is one.
    #[borsh(deserialize_with = "read_change")]
    pub change: Option<Box<Change>>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_COMPACT_SUBMISSION_COUNT>")]
    pub submissions: Vec<(RecordKey, Option<Work>)>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_BLOCK_GROUP_COUNT>")]
    pub groups: Vec<(RecordKey, Signature)>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_BLOCK_TRANSACTION_COUNT>")]
    pub transactions: Vec<RecordKey>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_SERVER_COUNT>")]
    pub nonce_roots: Vec<Digest>,
}

/// What waits for a block, on `Channel::Pending`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PendingMessage {
    /// The other fields of a message with a change are ignored.
    #[borsh(deserialize_with = "read_change")]
    pub change: Option<Box<Change>>,
    /// Replaces the sender's earlier root.
    pub nonce_root: Option<Digest>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_PENDING_RECORD_COUNT>")]
    pub submissions: Vec<Submission>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_PENDING_GROUP_COUNT>")]
    pub groups: Vec<Arc<RecordGroup>>,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_PENDING_RECORD_COUNT>")]
    pub transactions: Vec<Arc<Transaction>>,
    /// The large transactions in the sender's mempool. Unless it is empty, it replaces the earlier list.
    #[borsh(deserialize_with = "read_list::<_, _, MAX_HELD_KEY_COUNT>")]
    pub held_keys: Vec<RecordKey>,
}

/// A query or its response, with the id that pairs them, on `Channel::Recovery`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum RecoveryMessage {
    Query(u64, Query),
    /// `None` if the peer lacks the data, or the sender of the query has used up its budget.
    Response(u64, Option<QueryResponse>),
    /// The checkpoint of the last block of an epoch.
    EpochEnd(Box<Checkpoint>),
    /// The sender's statement on the handover of the proposal with this digest.
    Readiness(Digest, Readiness),
}

/// The variants of [`Query`] and of [`QueryResponse`], in the order of both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize)]
pub enum QueryKind {
    Status,
    Blocks,
    Summary,
    Pages,
    Payloads,
    Extent,
    Attestation,
    Mixing,
    Blob,
    Heads,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// From a server whose latest known epoch is `epoch`.
    Status {
        epoch: u64,
    },
    /// The block `digest` and its ancestors of the same epoch above `above_height`, newest first,
    /// as many as fit.
    Blocks {
        digest: Digest,
        above_height: u64,
        /// The sender has this block with its ancestors, so the response ends before it.
        known_block: Option<Digest>,
    },
    Summary,
    /// One batch of a state transfer.
    Pages(#[borsh(deserialize_with = "read_list::<_, _, MAX_BATCH_PAGE_COUNT>")] Vec<PageRequest>),
    /// The payloads that a voter lacks to rebuild the block `digest`. The indexes count its submissions,
    /// then its groups, and then its transactions.
    Payloads {
        digest: Digest,
        #[borsh(deserialize_with = "read_list::<_, _, MAX_COMPACT_PAYLOAD_COUNT>")]
        indexes: Vec<u32>,
    },
    /// The stored bytes with which the sender repairs `extent` against a head of `length` records.
    Extent {
        extent: ExtentId,
        length: u64,
    },
    /// A signature on this statement, or on the same with a higher bound.
    Attestation(Statement),
    /// Answered once the job is done.
    Mixing(Box<JobRequest>),
    /// The [`BLOB_PART_SIZE`] bytes from `offset` on, or as many as there are. At
    /// [`SLICE_DIGESTS_OFFSET`], a hop's output has the digests of its slices.
    Blob {
        digest: Digest,
        offset: u64,
    },
    /// The heads of the table with this root, which a summary has omitted.
    Heads {
        root: Digest,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum QueryResponse {
    Status(Box<PeerStatus>),
    Blocks(#[borsh(deserialize_with = "read_blocks")] Vec<Arc<Block>>),
    Summary(Box<Summary>),
    Pages(#[borsh(deserialize_with = "read_list::<_, _, MAX_BATCH_PAGE_COUNT>")] Vec<Page>),
    Payloads(#[borsh(deserialize_with = "read_payloads")] Box<Body>),
    Extent(#[borsh(deserialize_with = "read_list::<_, _, MAX_COPY_SIZE>")] Vec<u8>),
    Attestation {
        view_bound: u64,
        signature: multisig::Signature,
    },
    Mixing(Box<JobResult>),
    /// `None` if the peer does not hold the blob.
    Blob(Option<Vec<u8>>),
    Heads(#[borsh(deserialize_with = "read_list::<_, _, MAX_HEAD_COUNT>")] Vec<Head>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub epoch: u64,
    /// Unix time by the peer's wall clock.
    pub wall_clock_ms: u64,
    /// The highest that the peer has verified, even if it lacks the blocks.
    pub checkpoint: Option<Checkpoint>,
    /// The committed height, if the peer is fenced or takes the network for stalled.
    pub stalled_height: Option<u64>,
    /// The transition that follows the epoch in the query.
    pub transition: Option<CompactTransition>,
    /// The latest votes that the asking server sent.
    #[borsh(deserialize_with = "read_list::<_, _, MAX_HELD_VOTE_COUNT>")]
    pub held_votes: Vec<Vec<u8>>,
}

impl QueryKind {
    /// Returns whether the receiver exempts the response from the rate at which it reads its peer.
    pub fn is_refunded(self) -> bool {
        matches!(self, Self::Pages | Self::Blob)
    }
}

impl Query {
    pub fn get_kind(&self) -> QueryKind {
        match self {
            Self::Status { .. } => QueryKind::Status,
            Self::Blocks { .. } => QueryKind::Blocks,
            Self::Summary => QueryKind::Summary,
            Self::Pages(_) => QueryKind::Pages,
            Self::Payloads { .. } => QueryKind::Payloads,
            Self::Extent { .. } => QueryKind::Extent,
            Self::Attestation(_) => QueryKind::Attestation,
            Self::Mixing(_) => QueryKind::Mixing,
            Self::Blob { .. } => QueryKind::Blob,
            Self::Heads { .. } => QueryKind::Heads,
        }
    }
}

pub fn encode_message(message: &impl BorshSerialize) -> Bytes {
    codec::encode(&(PROTOCOL_VERSION, message)).into()
}

/// Returns `None` for a message that is malformed or of another version.
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    codec::decode(bytes.strip_prefix(&[PROTOCOL_VERSION])?, MAX_PEER_MESSAGE_SIZE).ok()
}

pub(in crate::replica) fn read_header(reader: &mut impl Read) -> io::Result<Header> {
    read_limited::<_, _, MAX_HEADER_SIZE>(reader)
}

fn read_change(reader: &mut impl Read) -> io::Result<Option<Box<Change>>> {
    read_limited::<_, _, { 1 + MAX_CHANGE_SIZE }>(reader)
}

fn read_block(reader: &mut impl Read, max_change_size: usize) -> io::Result<Arc<Block>> {
    let header = read_header(reader)?;
    let body = Body::read_limited(reader, max_change_size)?;
    Ok(Arc::new(Block { header, body }))
}

fn read_proposed_block(reader: &mut impl Read) -> io::Result<Arc<Block>> {
    read_block(reader, MAX_CHANGE_SIZE)
}

fn read_payloads(reader: &mut impl Read) -> io::Result<Box<Body>> {
    Body::read_limited(reader, 0).map(Box::new)
}

/// A block with a change is the last of its epoch, and so can only be the newest.
fn read_blocks(reader: &mut impl Read) -> io::Result<Vec<Arc<Block>>> {
    let length = read_length(reader, MAX_RESPONSE_BLOCK_COUNT)?;
    (0..length)
        .map(|index| read_block(reader, if index == 0 { MAX_CHANGE_SIZE } else { 0 }))
        .collect()
}
