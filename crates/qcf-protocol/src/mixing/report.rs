//! What one server reports about mixing. Nothing in it is proven.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::BatchId;
use crate::ServerIndex;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingReport {
    /// The unfinished ones, oldest first.
    pub batches: Vec<(BatchId, BatchProgress)>,
    /// Of the latest key.
    pub key_age_ms: Option<u64>,
    /// The numbers of the keys in use that have too few holders to decrypt.
    pub unusable_keys: Vec<u64>,
    /// The servers whose signature on an invalid proof, or on two conflicting votes, this one has seen.
    pub faults: Vec<(ServerIndex, ProofKind)>,
    pub growth: GrowthReport,
}

/// How the hashed mailboxes have grown recently.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct GrowthReport {
    /// The agreed time that the counts cover: 60 to 70 minutes, less after a start and more after an outage.
    pub window_ms: u64,
    pub median_record_count: u64,
    /// The mailboxes with three times the median or more, beyond what chance explains.
    pub hot_mailbox_count: u32,
    /// The fastest of those, fastest first.
    pub hot_mailboxes: Vec<HotMailbox>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct HotMailbox {
    pub mailbox: u32,
    pub record_count: u64,
}

/// A later state of one attempt is greater.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct BatchProgress {
    pub stage: BatchStage,
    pub hop_count: u16,
    pub appended_slice_count: u32,
    pub slice_count: u32,
    pub envelope_count: u32,
    /// The agreed time since it closed, or 0.
    pub age_ms: u64,
    pub key_number: u64,
    /// The servers that are known to hold shares of that key, or 0 if it is abandoned.
    pub key_holder_count: u16,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum BatchStage {
    Open,
    Shuffling,
    /// It has all its hops, and waits for an older batch or for its slot to begin.
    Waiting,
    Decrypting,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ProofKind {
    Hop,
    /// A list of decryption shares, or a check share.
    Share,
    Combination,
    Dealing,
    /// Two conflicting votes in one view.
    DoubleVote,
}

impl ProofKind {
    pub const ALL: [Self; 5] =
        [Self::Hop, Self::Share, Self::Combination, Self::Dealing, Self::DoubleVote];

    /// It is the same as in JSON.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Hop => "hop",
            Self::Share => "share",
            Self::Combination => "combination",
            Self::Dealing => "dealing",
            Self::DoubleVote => "double_vote",
        }
    }
}
