//! The costly work on peers' messages, which runs on worker threads: decoding addresses, and
//! verifying work and signatures. A job owns its input and changes no state of the replica.

use std::sync::Arc;

use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::{
    Change, Checkpoint, CompactTransition, Digest, Network, VerifyError,
    change::readiness::Readiness,
};

use super::{
    Peers, PendingQuery,
    admission::Violation,
    messages::{
        PendingMessage, ProposalMessage, Query, QueryKind, QueryResponse, RecoveryMessage,
        decode_message,
    },
    responder::{create_summary, list_heads, read_extent, read_pages},
};
use crate::replica::{
    ReplicaHandle,
    consensus::{candidate::Candidate, proof_cache::ProofCache},
};

pub enum Job {
    DecodeProposal(Bytes),
    DecodeResponse(PendingQuery, Bytes),
    VerifyRecords(Vec<Candidate>, Arc<ProofCache>),
    VerifyChange(Bytes),
    /// A checkpoint at or below `finalized_view` of the latest epoch is not verified.
    VerifyEpochEnd {
        bytes: Bytes,
        finalized_view: u64,
    },
    /// A checkpoint at or below `known_height` is not verified.
    VerifyStatus {
        bytes: Bytes,
        sent_ms: u64,
        known_height: u64,
    },
    /// Answers a query for pages, an extent heads or a summary.
    Read {
        id: u64,
        query: Query,
        peer: PeerKey,
        peers: Arc<Peers>,
        replica: ReplicaHandle,
    },
}

/// A peer's message after the checks that need no state of the replica.
pub enum Checked {
    /// The message is of no use.
    Nothing,
    Violation(Violation),
    Proposal(ProposalMessage),
    Response(PendingQuery, Option<QueryResponse>),
    /// The records before the first whose work is invalid, if there is one.
    Records {
        verified: Vec<Candidate>,
        has_invalid_work: bool,
    },
    Change(Box<Change>),
    EpochEnd(Box<Checkpoint>),
    Status(Box<VerifiedStatus>),
    /// The job has sent a response of this many bytes.
    Responded(QueryKind, usize),
}

pub struct VerifiedStatus {
    pub sent_ms: u64,
    /// The latest epoch that this server knew when it checked the status.
    pub checked_epoch: u64,
    pub peer_epoch: u64,
    pub wall_clock_ms: u64,
    /// `None` unless it is above the known height.
    pub checkpoint: Option<Checkpoint>,
    /// The network with the transition that follows `checked_epoch`.
    pub next_epoch: Option<Network>,
    pub stalled_height: Option<u64>,
    /// Not verified.
    pub held_votes: Vec<Vec<u8>>,
}

impl Job {
    /// Fails only with a storage error.
    pub fn run(self, network: &Network) -> anyhow::Result<Checked> {
        let result = match self {
            Self::DecodeProposal(bytes) => decode_proposal(&bytes, network),
            Self::DecodeResponse(query, bytes) => decode_response(query, &bytes, network),
            Self::VerifyRecords(candidates, cache) => {
                Ok(verify_records(candidates, network, &cache))
            }
            Self::VerifyChange(bytes) => verify_change(&bytes, network),
            Self::VerifyEpochEnd { bytes, finalized_view } => {
                verify_epoch_end(&bytes, finalized_view, network)
            }
            Self::VerifyStatus { bytes, sent_ms, known_height } => {
                verify_status(&bytes, sent_ms, known_height, network)
            }
            Self::Read { id, query, peer, peers, replica } => {
                let kind = query.get_kind();
                let response = match query {
                    Query::Pages(requests) => read_pages(&replica.store, &requests)?,
                    Query::Extent { extent, length } => {
                        read_extent(&replica.store, extent, length)?
                    }
                    Query::Heads { root } => {
                        replica.get_tip().and_then(|tip| list_heads(&tip, &root))
                    }
                    _ => replica.get_tip().map(|tip| create_summary(&tip)),
                };
                Ok(Checked::Responded(kind, peers.send_response(peer, id, response)))
            }
        };
        Ok(result.unwrap_or_else(Checked::Violation))
    }
}

pub fn decode_query(bytes: &[u8]) -> Result<(u64, Query), Violation> {
    match decode_message(bytes) {
        Some(RecoveryMessage::Query(id, query)) => Ok((id, query)),
        _ => Err(Violation::Malformed(Channel::Recovery)),
    }
}

pub fn decode_readiness(bytes: &[u8]) -> Result<(Digest, Readiness), Violation> {
    match decode_message(bytes) {
        Some(RecoveryMessage::Readiness(digest, readiness)) => Ok((digest, readiness)),
        _ => Err(Violation::Malformed(Channel::Recovery)),
    }
}

pub fn decode_pending(bytes: &[u8]) -> Result<PendingMessage, Violation> {
    decode_message(bytes).ok_or(Violation::Malformed(Channel::Pending))
}

fn decode_proposal(bytes: &[u8], network: &Network) -> Result<Checked, Violation> {
    let message = decode_message(bytes).ok_or(Violation::Malformed(Channel::Proposals))?;
    match &message {
        ProposalMessage::Whole(block) => preverify_change(block.body.change.as_deref(), network),
        ProposalMessage::Compact(block) => preverify_change(block.change.as_deref(), network),
    }
    Ok(Checked::Proposal(message))
}

fn decode_response(
    query: PendingQuery,
    bytes: &[u8],
    network: &Network,
) -> Result<Checked, Violation> {
    let Some(RecoveryMessage::Response(_, response)) = decode_message(bytes) else {
        return Err(Violation::Malformed(Channel::Recovery));
    };
    if let Some(QueryResponse::Blocks(blocks)) = &response {
        preverify_change(blocks.first().and_then(|block| block.body.change.as_deref()), network);
    }
    Ok(Checked::Response(query, response))
}

/// `network` remembers a valid change, so the execution of its block repeats no pairing on the event
/// loop. That execution refuses an invalid one.
fn preverify_change(change: Option<&Change>, network: &Network) {
    let _ = change.map(|change| change.verify(network));
}

fn verify_records(
    mut candidates: Vec<Candidate>,
    network: &Network,
    cache: &ProofCache,
) -> Checked {
    let invalid_index =
        candidates.iter_mut().position(|candidate| !candidate.verify_proof(network, cache));
    candidates.truncate(invalid_index.unwrap_or(candidates.len()));
    Checked::Records { verified: candidates, has_invalid_work: invalid_index.is_some() }
}

fn verify_change(bytes: &[u8], network: &Network) -> Result<Checked, Violation> {
    let change = decode_pending(bytes)?.change;
    match change.filter(|change| change.proposal.epoch == network.get_config().epoch + 1) {
        Some(change)
            if change.check_consent(&network.get_config().roster).is_ok()
                && change.verify(network).is_ok() =>
        {
            Ok(Checked::Change(change))
        }
        Some(_) => Err(Violation::ForgedChange),
        None => Ok(Checked::Nothing),
    }
}

fn verify_epoch_end(
    bytes: &[u8],
    finalized_view: u64,
    network: &Network,
) -> Result<Checked, Violation> {
    let Some(RecoveryMessage::EpochEnd(checkpoint)) = decode_message(bytes) else {
        return Err(Violation::Malformed(Channel::Recovery));
    };
    if checkpoint.header.epoch != network.get_config().epoch
        || checkpoint.certificate.view <= finalized_view
    {
        return Ok(Checked::Nothing);
    }
    checkpoint.clone().verify(network).map_err(|_| Violation::ForgedCheckpoint)?;
    Ok(Checked::EpochEnd(checkpoint))
}

/// The query named the latest epoch of `network`.
fn verify_status(
    bytes: &[u8],
    sent_ms: u64,
    known_height: u64,
    network: &Network,
) -> Result<Checked, Violation> {
    let status = match decode_message(bytes) {
        Some(RecoveryMessage::Response(_, Some(QueryResponse::Status(status)))) => status,
        Some(RecoveryMessage::Response(_, None)) => return Ok(Checked::Nothing),
        _ => return Err(Violation::Malformed(Channel::Recovery)),
    };
    let next_epoch =
        status.transition.map(|transition| extend_network(network, transition)).transpose()?;
    let checkpoint = (status.checkpoint)
        .filter(|checkpoint| next_epoch.is_none() && checkpoint.header.height > known_height);
    match checkpoint.clone().map(|checkpoint| checkpoint.verify(network)) {
        None | Some(Ok(_)) => {}
        Some(Err(VerifyError::UnknownEpoch(_))) => return Ok(Checked::Nothing),
        Some(Err(_)) => return Err(Violation::ForgedCheckpoint),
    }
    Ok(Checked::Status(Box::new(VerifiedStatus {
        sent_ms,
        checked_epoch: network.get_config().epoch,
        peer_epoch: status.epoch,
        wall_clock_ms: status.wall_clock_ms,
        checkpoint,
        next_epoch,
        stalled_height: status.stalled_height,
        held_votes: status.held_votes,
    })))
}

fn extend_network(network: &Network, transition: CompactTransition) -> Result<Network, Violation> {
    let mut next = network.clone();
    if transition.get_epoch() != network.get_config().epoch + 1
        || next.add_transition(transition).is_err()
    {
        return Err(Violation::ForgedTransition);
    }
    Ok(next)
}
