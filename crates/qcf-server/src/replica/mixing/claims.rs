//! What servers sign about a slice, so that an invalid value is evidence against its sender.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    hash::{encode_labeled, hash_labeled},
    multisig::{Signature, SigningKey},
};
use qcf_mixnet::{CheckShare, ShareList, SliceContext, SliceStatement};
use qcf_protocol::{Digest, Network, ServerIndex};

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

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedClaim {
    pub claim: SliceClaim,
    pub signature: Signature,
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

pub fn hash_check_share(statement: &SliceStatement, share: &CheckShare) -> Digest {
    hash_labeled("qcf-v3-check-share", &(statement, share))
}

pub fn hash_share_list(list: &ShareList) -> Digest {
    hash_labeled("qcf-v3-share-list", list)
}
