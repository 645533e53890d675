//! The kinds of peer message, told apart by their first bytes, with the size limit and the work class of
//! each. `docs/reference/peer-messages.md` lists them.

use borsh::BorshDeserialize;
use qcf_consensus::{Channel, MAX_ENGINE_MESSAGE_SIZE, MAX_PEER_MESSAGE_SIZE};
use qcf_protocol::Head;
use qcf_protocol::constants::{
    MAX_BLOCK_GROUP_COUNT, MAX_BLOCK_RECORD_COUNT, MAX_CHANGE_SIZE, MAX_GROUP_RECORD_COUNT,
    MAX_SERVER_COUNT, RECORD_SIZE,
};
use qcf_protocol::mixing::{MAX_BLOCK_TRANSACTION_COUNT, MAX_BLOCK_TRANSACTIONS_SIZE};

use super::WorkClass;
use crate::replica::peers::messages::{
    BLOB_PART_SIZE, MAX_BATCH_PAGE_COUNT, MAX_BATCH_RECORD_COUNT, MAX_COMPACT_PAYLOAD_COUNT,
    MAX_COMPACT_SUBMISSION_COUNT, MAX_HEAD_COUNT, MAX_PENDING_GROUP_COUNT,
    MAX_PENDING_RECORD_COUNT, MAX_PENDING_TRANSACTIONS_SIZE, QueryKind, read_header,
};

/// Holds the tags, ids and lengths of any message, a header and a certificate.
const FRAMING_SIZE: usize = 1024;
const KEY_SIZE: usize = 16;
const WORK_SIZE: usize = 17;
/// A log id, a record and its work.
const SUBMISSION_SIZE: usize = 8 + RECORD_SIZE + WORK_SIZE;
/// A group's slot, length and pass; or its key and pass.
const GROUP_OVERHEAD_SIZE: usize = 16 + 64;
const GROUP_SIZE: usize = GROUP_OVERHEAD_SIZE + MAX_GROUP_RECORD_COUNT * (8 + RECORD_SIZE);
/// Two lengths, and two hashes for each level of a log of 2^40 records.
const PAGE_PROOF_SIZE: usize = 8 + 2 * 40 * 32;
const NONCE_ROOTS_SIZE: usize = MAX_SERVER_COUNT * 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// A vote, certificate, resolver message or heartbeat.
    Engine,
    CompactProposal,
    CompactProposalWithChange,
    WholeProposal,
    PendingRecords,
    PendingChange,
    EpochEnd,
    Readiness,
    Query(QueryKind),
    Response(QueryKind),
    /// A response without content.
    Refusal,
}

/// What a message refers to, which decides whether the receiver expects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    None,
    View { epoch: u64, view: u64 },
    QueryId(u64),
}

impl MessageKind {
    /// Reads the first bytes of a message, after its version. Returns `None` if they are malformed.
    pub fn read(channel: Channel, mut bytes: &[u8]) -> Option<(Self, Subject)> {
        fn read_field<T: BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
            T::deserialize(bytes).ok()
        }
        let bytes = &mut bytes;
        match channel {
            Channel::Votes | Channel::Certificates | Channel::Resolver => {
                Some((Self::Engine, Subject::None))
            }
            Channel::Proposals => {
                let is_compact: bool = read_field(bytes)?;
                let header = read_header(bytes).ok()?;
                let kind = match is_compact {
                    false => Self::WholeProposal,
                    true if read_field(bytes)? => Self::CompactProposalWithChange,
                    true => Self::CompactProposal,
                };
                Some((kind, Subject::View { epoch: header.epoch, view: header.view }))
            }
            Channel::Pending if read_field(bytes)? => Some((Self::PendingChange, Subject::None)),
            Channel::Pending => Some((Self::PendingRecords, Subject::None)),
            Channel::Recovery => match read_field::<u8>(bytes)? {
                0 => {
                    let (_id, kind): (u64, _) = read_field(bytes)?;
                    Some((Self::Query(kind), Subject::None))
                }
                1 => {
                    let (id, kind): (_, Option<_>) = read_field(bytes)?;
                    Some((kind.map_or(Self::Refusal, Self::Response), Subject::QueryId(id)))
                }
                2 => Some((Self::EpochEnd, Subject::None)),
                3 => Some((Self::Readiness, Subject::None)),
                _ => None,
            },
        }
    }

    /// Returns the size in bytes that no message of an honest server exceeds.
    pub const fn get_size_limit(self) -> usize {
        const COMPACT_SIZE: usize = MAX_COMPACT_SUBMISSION_COUNT * (KEY_SIZE + WORK_SIZE)
            + MAX_BLOCK_GROUP_COUNT * GROUP_OVERHEAD_SIZE
            + MAX_BLOCK_TRANSACTION_COUNT * KEY_SIZE
            + NONCE_ROOTS_SIZE;
        const PAYLOADS_SIZE: usize = MAX_BLOCK_RECORD_COUNT * SUBMISSION_SIZE
            + MAX_BLOCK_GROUP_COUNT * GROUP_OVERHEAD_SIZE
            + MAX_BLOCK_TRANSACTIONS_SIZE;
        FRAMING_SIZE
            + match self {
                Self::Engine => return MAX_ENGINE_MESSAGE_SIZE,
                Self::CompactProposal => COMPACT_SIZE,
                Self::CompactProposalWithChange => COMPACT_SIZE + MAX_CHANGE_SIZE,
                Self::WholeProposal => PAYLOADS_SIZE + NONCE_ROOTS_SIZE + MAX_CHANGE_SIZE,
                Self::PendingRecords => {
                    MAX_PENDING_RECORD_COUNT * SUBMISSION_SIZE
                        + MAX_PENDING_GROUP_COUNT * GROUP_SIZE
                        + MAX_PENDING_TRANSACTIONS_SIZE
                }
                Self::PendingChange => MAX_CHANGE_SIZE,
                Self::Query(QueryKind::Pages) => MAX_BATCH_PAGE_COUNT * 32,
                Self::Query(QueryKind::Payloads) => MAX_COMPACT_PAYLOAD_COUNT * 4,
                Self::EpochEnd
                | Self::Readiness
                | Self::Query(_)
                | Self::Response(QueryKind::Attestation | QueryKind::Mixing)
                | Self::Refusal => 0,
                // A transition holds the parameters of one change and the roster of another.
                Self::Response(QueryKind::Status) => 2 * MAX_CHANGE_SIZE + 2 * FRAMING_SIZE,
                Self::Response(QueryKind::Blocks | QueryKind::Summary) => {
                    MAX_PEER_MESSAGE_SIZE - FRAMING_SIZE
                }
                Self::Response(QueryKind::Pages) => {
                    MAX_BATCH_RECORD_COUNT as usize * RECORD_SIZE
                        + MAX_BATCH_PAGE_COUNT * PAGE_PROOF_SIZE
                }
                Self::Response(QueryKind::Payloads) => PAYLOADS_SIZE,
                Self::Response(QueryKind::Extent) => qcf_store::MAX_COPY_SIZE,
                Self::Response(QueryKind::Blob) => BLOB_PART_SIZE,
                Self::Response(QueryKind::Heads) => MAX_HEAD_COUNT * size_of::<Head>(),
            }
    }

    /// Returns `None` for a message that goes straight to the engine, which has its own queues.
    pub const fn get_work_class(self) -> Option<WorkClass> {
        Some(match self {
            Self::Engine => return None,
            Self::CompactProposal
            | Self::Response(
                QueryKind::Pages
                | QueryKind::Payloads
                | QueryKind::Extent
                | QueryKind::Attestation
                | QueryKind::Mixing
                | QueryKind::Blob,
            )
            | Self::Refusal => WorkClass::Blocks,
            Self::CompactProposalWithChange
            | Self::WholeProposal
            | Self::Response(QueryKind::Blocks | QueryKind::Summary | QueryKind::Heads) => {
                WorkClass::BlockDecoding
            }
            Self::PendingRecords => WorkClass::Gossip,
            Self::PendingChange => WorkClass::GossipChecks,
            Self::EpochEnd | Self::Response(QueryKind::Status) => WorkClass::RecoveryChecks,
            Self::Query(
                QueryKind::Pages
                | QueryKind::Summary
                | QueryKind::Heads
                | QueryKind::Extent
                | QueryKind::Blob,
            ) => WorkClass::Reads,
            Self::Query(QueryKind::Attestation) => WorkClass::Attestations,
            Self::Query(_) | Self::Readiness => WorkClass::Queries,
        })
    }

    /// Returns whether a server outside the roster may send it.
    pub fn is_open_to_guests(self) -> bool {
        matches!(
            self,
            Self::PendingRecords
                | Self::Readiness
                | Self::Query(_)
                | Self::Response(_)
                | Self::Refusal
        )
    }
}
