//! What a block takes whole: a record with its work, or a group of records with its pass.

use std::sync::Arc;

use qcf_crypto::ed25519;
use qcf_protocol::{Body, Digest, LogId, Network, Record, RecordGroup, Submission};

use crate::ledger::{RecordHashes, RecordKey, hash_group, to_record_key};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    Record(Box<Submission>),
    Group(Arc<RecordGroup>),
}

/// What the work or the pass of a payload is verified against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofRule {
    Work { difficulty: u32 },
    Pass { exit: ed25519::PublicKey },
}

/// A payload with its hashes.
pub struct Candidate {
    pub payload: Payload,
    /// Of the record or the group. It excludes the proof.
    id: Digest,
    /// One for each record.
    pub hashes: Vec<RecordHashes>,
    verified_rule: Option<ProofRule>,
}

impl Payload {
    /// Returns the submissions and then the groups, as a block orders them.
    pub fn join_lists(
        submissions: Vec<Submission>,
        groups: Vec<Arc<RecordGroup>>,
    ) -> impl Iterator<Item = Self> {
        submissions.into_iter().map(Self::from).chain(groups.into_iter().map(Self::Group))
    }

    /// Reverses [`Self::join_lists`].
    pub fn split_list(
        payloads: impl IntoIterator<Item = Self>,
    ) -> (Vec<Submission>, Vec<Arc<RecordGroup>>) {
        let (mut submissions, mut groups) = (Vec::new(), Vec::new());
        for payload in payloads {
            match payload {
                Self::Record(submission) => submissions.push(*submission),
                Self::Group(group) => groups.push(group),
            }
        }
        (submissions, groups)
    }

    /// Returns the payload at `index` of `body`, whose groups follow its submissions.
    pub fn from_body(body: &Body, index: usize) -> Option<Self> {
        match index.checked_sub(body.submissions.len()) {
            None => Some(body.submissions[index].clone().into()),
            Some(index) => body.groups.get(index).cloned().map(Self::Group),
        }
    }

    pub fn list_records(&self) -> impl Iterator<Item = (LogId, &Record)> {
        let (single, grouped) = match self {
            Self::Record(submission) => (Some((submission.log, &submission.record)), &[][..]),
            Self::Group(group) => (None, &group.records[..]),
        };
        single.into_iter().chain(grouped.iter().map(|(log, record)| (*log, record)))
    }

    /// The records of a valid group have one expiry.
    pub fn is_expired(&self, time_ms: u64) -> bool {
        self.list_records().next().is_some_and(|(_, record)| record.is_expired(time_ms))
    }

    /// Returns `None` if no proof makes this payload valid in the latest epoch of `network`.
    fn find_rule(&self, network: &Network) -> Option<ProofRule> {
        Some(match self {
            Self::Record(submission) => {
                ProofRule::Work { difficulty: submission.find_terms(network).ok()?.difficulty }
            }
            Self::Group(group) => ProofRule::Pass { exit: network.get_slot(group.slot).ok()?.exit },
        })
    }
}

impl From<Submission> for Payload {
    fn from(submission: Submission) -> Self {
        Self::Record(Box::new(submission))
    }
}

impl From<Arc<RecordGroup>> for Payload {
    fn from(group: Arc<RecordGroup>) -> Self {
        Self::Group(group)
    }
}

impl Candidate {
    pub fn new(payload: impl Into<Payload>) -> Self {
        let payload = payload.into();
        let (id, hashes) = match &payload {
            Payload::Record(submission) => {
                let hashes = RecordHashes::new(submission.log, &submission.record);
                (hashes.id, vec![hashes])
            }
            Payload::Group(group) => hash_group(group),
        };
        Self { payload, id, hashes, verified_rule: None }
    }

    /// Returns whether the work or the pass is valid in the latest epoch of `network`.
    #[must_use]
    pub fn verify_proof(&mut self, network: &Network) -> bool {
        let is_met = |rule: &ProofRule| match (&self.payload, *rule) {
            (Payload::Record(submission), ProofRule::Work { difficulty }) => {
                submission.work.is_some_and(|work| work.verify(&self.id, difficulty))
            }
            (Payload::Record(_), ProofRule::Pass { .. }) => false,
            (Payload::Group(group), _) => group.verify_pass(network, &self.id).is_ok(),
        };
        self.verified_rule = self.payload.find_rule(network).filter(is_met);
        self.verified_rule.is_some()
    }

    pub fn get_verified_rule(&self) -> Option<ProofRule> {
        self.verified_rule
    }

    /// Returns whether the proof was verified under the rule of the latest epoch of `network`. A
    /// change alters that rule only if its block's time lay minutes behind this server's clock.
    pub fn is_verified(&self, network: &Network) -> bool {
        self.verified_rule.is_some() && self.verified_rule == self.payload.find_rule(network)
    }

    pub fn get_key(&self) -> RecordKey {
        to_record_key(&self.id)
    }
}
