//! Opening a dealing's shares, and proving to everyone that they are invalid.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::{Dkg, ReceiverSecret, VerifiedDealing};
use crate::{
    EqualityProof, PointBytes,
    codec::implement_opaque_debug,
    error::{MixnetError, Result, require, require_context},
    group::{Point, record_codings},
    keys::SecretScalars,
    sigma::Equality,
};

/// What a receiver finds in a dealing.
#[derive(Debug)]
pub enum Opening {
    Shares(Box<DealtShares>),
    Complaint(Complaint),
}

/// One receiver's 11 valid shares from one dealing.
#[derive(Clone)]
pub struct DealtShares {
    pub(super) dealer: u16,
    pub(super) scalars: SecretScalars,
}

/// Lets everyone decrypt the shares of `receiver` in one dealing, and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub dealer: u16,
    pub receiver: u16,
    /// The Diffie-Hellman value of the receiver key and the dealing's ephemeral point.
    pub agreed_point: PointBytes,
    pub proof: EqualityProof,
}

/// A complaint that proves its dealer faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedComplaint(Complaint);

implement_opaque_debug!(DealtShares);

impl Dkg {
    /// Fails if `secret` is not that of the key of `receiver`.
    pub fn open_dealing(
        &self,
        dealing: &VerifiedDealing,
        receiver: u16,
        secret: &ReceiverSecret,
        rng: &mut impl CryptoRng,
    ) -> Result<Opening> {
        let (_, key) = self.find_receiver(receiver)?;
        require_context("receiver secret", key.point == secret.get_point())?;
        let agreed_point = Zeroizing::new(dealing.ephemeral_point * *secret.get_scalar());
        Ok(match self.decrypt_shares(dealing, receiver, &agreed_point)? {
            Some(scalars) => {
                Opening::Shares(Box::new(DealtShares { dealer: dealing.get_dealer(), scalars }))
            }
            None => Opening::Complaint(Complaint::create(dealing, receiver, secret, rng)),
        })
    }

    /// `dealing` is that of [`Complaint::dealer`].
    pub fn verify_complaint(
        &self,
        dealing: &VerifiedDealing,
        complaint: &Complaint,
    ) -> Result<VerifiedComplaint> {
        require_context("complaint", complaint.dealer == dealing.get_dealer())?;
        record_codings(3);
        let claim = Equality {
            key: self.find_receiver(complaint.receiver)?.1.point.decode_key()?,
            base: dealing.ephemeral_point,
            product: complaint.agreed_point.decode()?,
        };
        claim.verify(&hash_complaint(dealing, complaint.receiver), &complaint.proof)?;
        let shares = self.decrypt_shares(dealing, complaint.receiver, &claim.product)?;
        require(shares.is_none(), MixnetError::FalseComplaint)?;
        Ok(VerifiedComplaint(*complaint))
    }

    /// Returns `None` if a share does not match the commitments.
    fn decrypt_shares(
        &self,
        dealing: &VerifiedDealing,
        receiver: u16,
        agreed_point: &Point,
    ) -> Result<Option<SecretScalars>> {
        self.require_own(dealing)?;
        let encrypted_shares = &dealing.dealing.encrypted_shares[self.find_receiver(receiver)?.0];
        let mut shares = self.derive_pads(dealing.get_dealer(), receiver, agreed_point);
        for (share, encrypted) in shares.iter_mut().zip(encrypted_shares) {
            *share = encrypted.decode()? - *share;
        }
        Ok(dealing.commitments.check_shares(receiver, &shares).then_some(shares))
    }
}

impl Complaint {
    pub(crate) fn create(
        dealing: &VerifiedDealing,
        receiver: u16,
        secret: &ReceiverSecret,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (message, base) = (hash_complaint(dealing, receiver), &dealing.ephemeral_point);
        let (point, proof) = Equality::prove(&message, &secret.get_scalar(), base, rng);
        let agreed_point = PointBytes::encode(&point);
        Self { dealer: dealing.get_dealer(), receiver, agreed_point, proof }
    }
}

impl VerifiedComplaint {
    pub fn get_dealer(&self) -> u16 {
        self.0.dealer
    }
}

fn hash_complaint(dealing: &VerifiedDealing, receiver: u16) -> Digest {
    hash_labeled("qcf-v1-mixing-complaint", &(dealing.digest, receiver))
}
