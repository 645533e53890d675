//! The history lines that show what each server signed, and which blocks deserved no vote.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qcf_consensus::votes::{VoteSummary, decode_vote, get_vote_signature};
use qcf_crypto::multisig::Signature;
use qcf_protocol::{Digest, VoteSubject};
use serde::{Deserialize, Serialize};

use super::Encoded;

/// Every distinct vote that one server signed during a trace, whether or not a peer received it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VotesEntry {
    pub server: usize,
    pub votes: Encoded<Vec<SignedVote>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedVote {
    pub epoch: u64,
    pub view: u64,
    pub subject: VoteSubject,
    pub signature: Signature,
}

/// A block that a Byzantine leader proposed in `view`, where it is invalid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvalidBlockEntry {
    pub epoch: u64,
    pub view: u64,
    pub block: Digest,
    pub defect: BlockDefect,
}

/// The validity rule that a block breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockDefect {
    /// An ancestor holds one of its records.
    ReplayedRecord,
    /// It is valid in the next view.
    WrongView,
    /// It extends an ancestor of the parent that the leader's vote names.
    WrongParent,
    InvalidWork,
    DuplicateRecord,
    ExpiredRecord,
    #[serde(alias = "exceeded_allowance")]
    MissingWork,
    /// Before version 4 of the history.
    ForgedPass,
    FutureTime,
    PastTime,
    UnapprovedChange,
    UnknownMailbox,
    TooManyRecords,
    TooManyNonceRoots,
    WrongHeight,
    /// It is the parent itself, which does not end an epoch.
    RepeatedParent,
    /// Its header does not match the logs after it.
    WrongState,
    /// It is full of records whose work is valid, but for the last.
    InvalidLastWork,
}

impl SignedVote {
    /// Reads a message of the vote channel, without checking its signature.
    pub fn decode(message: &Bytes) -> Option<Self> {
        let VoteSummary { epoch, view, subject } = decode_vote(message)?;
        Some(Self { epoch, view, subject, signature: get_vote_signature(message)? })
    }
}

impl BlockDefect {
    pub const ALL: [Self; 17] = [
        Self::ReplayedRecord,
        Self::WrongView,
        Self::WrongParent,
        Self::InvalidWork,
        Self::DuplicateRecord,
        Self::ExpiredRecord,
        Self::MissingWork,
        Self::FutureTime,
        Self::PastTime,
        Self::UnapprovedChange,
        Self::UnknownMailbox,
        Self::TooManyRecords,
        Self::TooManyNonceRoots,
        Self::WrongHeight,
        Self::RepeatedParent,
        Self::WrongState,
        Self::InvalidLastWork,
    ];
}
