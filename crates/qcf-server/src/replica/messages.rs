//! What replicas send each other outside the engine. Each channel has one message type.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qcf_consensus::MAX_PEER_MESSAGE_SIZE;
use qcf_crypto::work::Work;
use qcf_protocol::{
    Block, Change, Checkpoint, Digest, Header, Link, Page, PageRequest, Submission, codec,
    constants::PROTOCOL_VERSION,
};

use crate::ledger::Summary;
pub use crate::ledger::{RecordKey, to_record_key};

/// A leader's block, on `Channel::Proposals`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProposalMessage {
    Whole(Arc<Block>),
    Compact(Box<CompactBlock>),
}

/// A block that names its records by key, for voters that have received them already.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: Header,
    pub records: Vec<(RecordKey, Option<Work>)>,
    pub nonce_roots: Vec<Digest>,
    pub change: Option<Box<Change>>,
}

/// What waits for a block, on `Channel::Pending`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PendingMessage {
    pub submissions: Vec<Submission>,
    /// Replaces the sender's earlier root.
    pub nonce_root: Option<Digest>,
    pub change: Option<Box<Change>>,
}

/// A request or its answer, with the id that pairs them, on `Channel::Recovery`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum RecoveryMessage {
    Query(u64, Query),
    /// `None` if the peer lacks the data or has served the sender its share.
    Answer(u64, Option<Answer>),
    /// The checkpoint of the last block of an epoch.
    EpochEnd(Box<Checkpoint>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// From a server whose latest known epoch is `epoch`.
    Status {
        epoch: u64,
    },
    /// The block `digest` and its ancestors above `above_height`, newest first, as many as fit.
    Blocks {
        digest: Digest,
        above_height: u64,
    },
    Summary,
    /// One batch of a state transfer.
    Pages(Vec<PageRequest>),
    /// The submissions at `indexes` of the block `digest`, which a voter lacks to rebuild it.
    Records {
        digest: Digest,
        indexes: Vec<u32>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Status(Box<PeerStatus>),
    Blocks(Vec<Arc<Block>>),
    Summary(Box<Summary>),
    Pages(Vec<Page>),
    Records(Vec<Submission>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub epoch: u64,
    pub checkpoint: Option<Checkpoint>,
    /// The link that follows the epoch in the query.
    pub link: Option<Link>,
    /// The latest votes that the asking server sent.
    pub held_votes: Vec<Vec<u8>>,
}

pub fn encode_message(message: &impl BorshSerialize) -> Bytes {
    codec::encode(&(PROTOCOL_VERSION, message)).into()
}

/// Returns `None` for a message that is malformed or of another version.
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    codec::decode(bytes.strip_prefix(&[PROTOCOL_VERSION])?, MAX_PEER_MESSAGE_SIZE).ok()
}
