//! Ed25519 signatures on labeled values, for identity, operator and device keys.

use borsh::BorshSerialize;
use ed25519_dalek::{Signer, VerifyingKey};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::{
    CryptoError,
    hash::encode_labeled,
    meter::{self, Operation},
};

define_byte_array!(
    /// An encoded Ed25519 public key.
    PublicKey,
    32
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// An Ed25519 secret key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(&Zeroizing::new(rng.random()))
    }

    pub fn from_bytes(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign(&self, label: &str, value: &impl BorshSerialize) -> Signature {
        meter::record(Operation::Ed25519Signature, 1);
        Signature(self.0.sign(&encode_labeled(label, value)).to_bytes())
    }
}

impl PublicKey {
    /// Refuses an encoding that is off the curve or of small order.
    pub fn validate(&self) -> Result<(), CryptoError> {
        self.decode().map(drop)
    }

    pub fn verify(
        &self,
        label: &str,
        value: &impl BorshSerialize,
        signature: &Signature,
    ) -> Result<(), CryptoError> {
        meter::record(Operation::Ed25519Verification, 1);
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        self.decode()?
            .verify_strict(&encode_labeled(label, value), &signature)
            .map_err(|_| CryptoError::InvalidSignature)
    }

    fn decode(&self) -> Result<VerifyingKey, CryptoError> {
        meter::record(Operation::Ed25519Decoding, 1);
        VerifyingKey::from_bytes(&self.0)
            .ok()
            .filter(|key| !key.is_weak())
            .ok_or(CryptoError::InvalidPoint)
    }
}
