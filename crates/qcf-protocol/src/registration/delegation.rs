//! Lets the proof of a revoking claim earn tokens for a device key that no profile has stored.
//!
//! A client stores its unfinished claim with the codes, so a copy of the profile can finish that claim too.
//! Each call therefore revokes with a new device key, and the stored key only signs for it.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ed25519;

use super::{Claim, OwnershipCertificate, Refusal, RevocationList};
use crate::Network;

const SIGNATURE_LABEL: &str = "qcf-v3-delegation";

/// Says that the codes or the email of a request are those of its claim with `proof_key` as the device key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub proof_key: ed25519::PublicKey,
    /// By `proof_key`, on the digest of the request's claim.
    pub signature: ed25519::Signature,
    /// The sum of the tokens of the request's claim. It is required once a block has that revocation.
    pub certificate: Option<OwnershipCertificate>,
}

impl Delegation {
    pub fn new(network: &Network, claim: &Claim, proof_key: &ed25519::SigningKey) -> Self {
        let signature = proof_key.sign(SIGNATURE_LABEL, &claim.compute_digest(network));
        Self { proof_key: proof_key.get_public_key(), signature, certificate: None }
    }

    /// Returns the claim that the codes or the email must prove.
    pub fn get_proof_claim(&self, claim: &Claim) -> Claim {
        Claim { device_key: self.proof_key, ..claim.clone() }
    }

    /// Checks that a proof of [`Self::get_proof_claim`] earns a token for `claim`, which is current under
    /// `revocations`.
    pub fn verify(
        &self,
        network: &Network,
        revocations: &RevocationList,
        claim: &Claim,
    ) -> Result<(), Refusal> {
        let signed =
            self.proof_key.verify(SIGNATURE_LABEL, &claim.compute_digest(network), &self.signature);
        if !claim.scope.is_revoking || signed.is_err() {
            return Err(Refusal::InvalidDelegation);
        }
        // 2^32 trials find another device key with the generation of the block. Only the key that got a
        // quorum's tokens before that block has a certificate.
        let is_certified = |certificate: &OwnershipCertificate| {
            certificate.get_claim(&claim.address) == *claim
                && certificate
                    .verify_message(network, &claim.address, Claim::encode_token_message)
                    .is_ok()
        };
        let is_valid = revocations.get_generation(network, &claim.address)
            == claim.scope.generation
            || self.certificate.as_ref().is_some_and(is_certified);
        is_valid.then_some(()).ok_or(Refusal::OtherGeneration)
    }
}
