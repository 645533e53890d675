//! BLS multi-signatures with signatures in G1 and keys in G2, for votes and ownership tokens.
//!
//! Identity keys are hashed to G2 under another tag, so no signature here is a decryption key.

use blst::{BLST_ERROR, min_sig};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::{
    CryptoError,
    meter::{self, Operation},
};

const MESSAGE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

define_byte_array!(
    /// A compressed public key, not yet checked.
    PublicKeyBytes,
    96
);
define_byte_array!(
    /// A compressed signature or aggregate signature, not yet checked.
    Signature,
    48
);

/// A secret signing key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(min_sig::SecretKey);

/// A public key in the prime-order subgroup that is not the identity.
#[derive(Clone, Copy, Debug)]
pub struct PublicKey(min_sig::PublicKey);

impl SigningKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let seed = Zeroizing::new(rng.random::<[u8; 32]>());
        Self(min_sig::SecretKey::key_gen(seed.as_slice(), &[]).expect("the seed has 32 bytes"))
    }

    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        min_sig::SecretKey::from_bytes(bytes).map(Self).map_err(|_| CryptoError::InvalidScalar)
    }

    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    pub fn get_public_key(&self) -> PublicKeyBytes {
        PublicKeyBytes(self.0.sk_to_pk().compress())
    }

    /// Signs `message`, which must come from [`crate::hash::encode_labeled`].
    pub fn sign(&self, message: &[u8]) -> Signature {
        meter::record(Operation::BlsSignature, 1);
        Signature(self.0.sign(message, MESSAGE_TAG, &[]).compress())
    }

    pub fn prove_possession(&self) -> Signature {
        Signature(self.0.sign(&self.get_public_key().0, POSSESSION_TAG, &[]).compress())
    }
}

impl PublicKeyBytes {
    pub fn decode(&self) -> Result<PublicKey, CryptoError> {
        meter::record(Operation::G2Decoding, 1);
        min_sig::PublicKey::key_validate(&self.0)
            .map(PublicKey)
            .map_err(|_| CryptoError::InvalidPoint)
    }

    /// Verifies the proof that rules out a rogue key in an aggregate.
    pub fn verify_possession(&self, proof: &Signature) -> Result<(), CryptoError> {
        verify_tagged(&[&self.decode()?.0], &self.0, POSSESSION_TAG, proof)
    }
}

/// Adds `signatures`. Only the sum is checked for subgroup membership, by [`verify`].
pub fn aggregate<'a>(
    signatures: impl IntoIterator<Item = &'a Signature>,
) -> Result<Signature, CryptoError> {
    let points = signatures
        .into_iter()
        .inspect(|_| meter::record(Operation::G1Decompression, 1))
        .map(|signature| min_sig::Signature::uncompress(&signature.0))
        .collect::<Result<Vec<_>, _>>()
        .map_err(|_| CryptoError::InvalidPoint)?;
    let sum = min_sig::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false)
        .map_err(|_| CryptoError::InvalidPoint)?;
    Ok(Signature(sum.to_signature().compress()))
}

/// Verifies that every one of `keys` signed `message`. Each key needs a verified proof of
/// possession.
pub fn verify<'a>(
    keys: impl IntoIterator<Item = &'a PublicKey>,
    message: &[u8],
    signature: &Signature,
) -> Result<(), CryptoError> {
    let keys: Vec<_> = keys.into_iter().map(|key| &key.0).collect();
    verify_tagged(&keys, message, MESSAGE_TAG, signature)
}

fn verify_tagged(
    keys: &[&min_sig::PublicKey],
    message: &[u8],
    tag: &[u8],
    signature: &Signature,
) -> Result<(), CryptoError> {
    meter::record(Operation::G1Decompression, 1);
    meter::record(Operation::G1SubgroupCheck, 1);
    let point = min_sig::Signature::sig_validate(&signature.0, true)
        .map_err(|_| CryptoError::InvalidPoint)?;
    meter::record(Operation::G2Addition, keys.len());
    meter::record(Operation::BlsVerification, 1);
    match point.fast_aggregate_verify(false, message, tag, keys) {
        BLST_ERROR::BLST_SUCCESS => Ok(()),
        _ => Err(CryptoError::InvalidSignature),
    }
}
