//! What servers sign about a slice, and the evidence that a server has signed something invalid.
//!
//! A server is blamed only with [`Evidence`], which holds its signature on the very bytes that failed a
//! check. So neither a third party's bytes nor a transfer's errors can blame an honest server.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    hash::{encode_labeled, hash_labeled},
    multisig::{Signature, SigningKey},
};
use qcf_mixnet::{CheckShare, RowList, ShareList, ShuffleProof, SliceContext, SliceStatement};
use qcf_protocol::{
    Digest, Network, ServerIndex,
    mixing::{ProofKind, SignedHop, Transaction},
};

/// What `server` says about a slice under one set of verification keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceClaim {
    pub context: SliceContext,
    pub key_set_digest: Digest,
    pub server: ServerIndex,
    pub value: ClaimedValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClaimedValue {
    /// The result of `hash_share_list`.
    Shares(Digest),
    /// As in [`SliceStatement::plaintexts_digest`].
    Plaintexts(Digest),
    /// The result of `hash_check_share`.
    CheckShare(Digest),
}

/// A claim whose signature is valid.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct SignedClaim {
    claim: SliceClaim,
    signature: Signature,
}

/// With the roster of its epoch, the key set and the committed rows that it names, anyone can repeat the
/// check that failed.
#[derive(BorshSerialize)]
pub enum Evidence {
    /// The output and the proof have the signed digests.
    Hop {
        hop: SignedHop,
        output: RowList,
        proof: ShuffleProof,
    },
    Shares {
        claim: SignedClaim,
        list: ShareList,
    },
    CheckShare {
        claim: SignedClaim,
        statement: SliceStatement,
        share: CheckShare,
    },
    /// A block holds the certificate of other plaintexts for the same slice.
    Combination {
        claim: SignedClaim,
        certificate: Arc<Transaction>,
    },
    /// Blocks hold the signed dealing, and the valid complaint about it.
    Dealing {
        dealer: ServerIndex,
        complaint: Arc<Transaction>,
    },
}

/// The proofs that each server of one roster has failed since this process started.
#[derive(Default)]
pub struct FaultLog {
    /// By the server's identity key, which outlasts its index.
    faults: BTreeMap<qcf_consensus::PeerKey, Vec<ProofKind>>,
    count: u64,
}

impl SliceClaim {
    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign(&self.encode_message())
    }

    pub fn verify(self, network: &Network, signature: Signature) -> Option<SignedClaim> {
        network.verify_server_signature(self.server, &self.encode_message(), &signature).ok()?;
        Some(SignedClaim { claim: self, signature })
    }

    /// The context names the network.
    fn encode_message(&self) -> Vec<u8> {
        encode_labeled("qcf-v3-slice-claim", self)
    }
}

impl SignedClaim {
    /// Returns whether it names other plaintexts for the slice of `statement`. A slice has one decryption.
    pub fn contradicts(&self, statement: &SliceStatement) -> bool {
        self.claim.context == statement.context
            && matches!(self.claim.value, ClaimedValue::Plaintexts(digest)
                if digest != statement.plaintexts_digest)
    }
}

impl Evidence {
    fn get_fault(&self) -> (ServerIndex, ProofKind) {
        match self {
            Self::Hop { hop, .. } => (hop.statement.author, ProofKind::Hop),
            Self::Shares { claim, .. } | Self::CheckShare { claim, .. } => {
                (claim.claim.server, ProofKind::Share)
            }
            Self::Combination { claim, .. } => (claim.claim.server, ProofKind::Combination),
            Self::Dealing { dealer, .. } => (*dealer, ProofKind::Dealing),
        }
    }
}

impl FaultLog {
    /// The latest roster of `network` is the one under which `evidence` was verified.
    pub fn add_evidence(&mut self, network: &Network, evidence: Evidence) {
        let (index, kind) = evidence.get_fault();
        let Some(member) = network.get_config().roster.members.get(usize::from(index)) else {
            return;
        };
        tracing::warn!(index, ?kind, "a server has signed an invalid proof");
        self.count += 1;
        let kinds = self.faults.entry(member.descriptor.identity_key).or_default();
        kinds.extend((!kinds.contains(&kind)).then_some(kind));
    }

    /// Returns the faults of the servers that are in the latest roster of `network`.
    pub fn list_faults(&self, network: &Network) -> Vec<(ServerIndex, ProofKind)> {
        let members = (0..).zip(&network.get_config().roster.members);
        let list_kinds = |key| self.faults.get(key).into_iter().flatten();
        members
            .flat_map(|(index, it)| {
                list_kinds(&it.descriptor.identity_key).map(move |kind| (index, *kind))
            })
            .collect()
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }
}

pub fn hash_check_share(statement: &SliceStatement, share: &CheckShare) -> Digest {
    hash_labeled("qcf-v3-check-share", &(statement, share))
}

pub fn hash_share_list(list: &ShareList) -> Digest {
    hash_labeled("qcf-v3-share-list", list)
}
