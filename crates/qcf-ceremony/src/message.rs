//! The messages that members exchange during a ceremony.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519, multisig};
use serde::Serialize;
use zeroize::ZeroizeOnDrop;

const ANNOUNCEMENT_LABEL: &str = "qcf ceremony announcement v1";

/// The steps of a ceremony, in order. A member sends each peer at most one message for each.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Announcement,
    Echo,
    Dealing,
    Acknowledgement,
    DealerLog,
    Endorsement,
    Complete,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Announcement(Announcement),
    /// Every member's announcement as the sender received it, which exposes equivocation.
    Echo(Vec<Announcement>),
    Dealing(Dealing),
    /// Commonware's `PlayerAck`.
    Acknowledgement(Vec<u8>),
    /// Commonware's `SignedDealerLog`.
    DealerLog(Vec<u8>),
    Endorsement(ed25519::Signature),
    /// Every member's endorsement. The sender has stored them and needs no further message.
    Complete(Vec<ed25519::Signature>),
}

/// A member's new signing key, signed by its identity key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub signing_key: multisig::PublicKeyBytes,
    pub proof_of_possession: multisig::Signature,
    signature: ed25519::Signature,
}

/// One dealer's polynomial commitment and its secret evaluation for the recipient.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct Dealing {
    /// Commonware's `DealerPubMsg`.
    pub commitment: Vec<u8>,
    pub evaluation: [u8; 32],
}

impl Message {
    pub fn get_step(&self) -> Step {
        match self {
            Self::Announcement(_) => Step::Announcement,
            Self::Echo(_) => Step::Echo,
            Self::Dealing(_) => Step::Dealing,
            Self::Acknowledgement(_) => Step::Acknowledgement,
            Self::DealerLog(_) => Step::DealerLog,
            Self::Endorsement(_) => Step::Endorsement,
            Self::Complete(_) => Step::Complete,
        }
    }
}

impl Announcement {
    pub fn sign(
        ceremony_id: &Digest,
        identity: &ed25519::SigningKey,
        signing_key: multisig::PublicKeyBytes,
        proof_of_possession: multisig::Signature,
    ) -> Self {
        let signed = (ceremony_id, signing_key, proof_of_possession);
        let signature = identity.sign(ANNOUNCEMENT_LABEL, &signed);
        Self { signing_key, proof_of_possession, signature }
    }

    pub fn is_signed_by(&self, ceremony_id: &Digest, identity_key: &ed25519::PublicKey) -> bool {
        let signed = (ceremony_id, self.get_content());
        identity_key.verify(ANNOUNCEMENT_LABEL, &signed, &self.signature).is_ok()
    }

    /// Compares everything except the signature.
    pub fn matches(&self, other: &Self) -> bool {
        self.get_content() == other.get_content()
    }

    fn get_content(&self) -> (multisig::PublicKeyBytes, multisig::Signature) {
        (self.signing_key, self.proof_of_possession)
    }
}
