//! Anonymous Boneh-Franklin identity-based encryption as a hashed KEM on BLS12-381.
//!
//! The master public key and the ephemeral point U are in G1; identity keys are in G2.

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use group::{CurveAffine, Group, ff::Field};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::{
    CryptoError,
    hash::derive_key,
    meter::{self, Operation},
    pairing::Lines,
};

/// The RFC 9380 domain separation tag of identities.
pub const IDENTITY_TAG: &[u8] = b"QCF-V1-IBE_BLS12381G2_XMD:SHA-256_SSWU_RO_";

define_byte_array!(
    /// A compressed G1 point, not yet checked.
    G1Bytes,
    48
);

/// The secret that the sender and the recipient of one record share.
pub type SharedSecret = Zeroizing<[u8; 32]>;

/// The public key that encrypts to every identity.
#[derive(Clone, Copy, Debug)]
pub struct MasterPublicKey(pub(crate) G1Affine);

/// The decryption key of one identity, compressed and zeroized on drop.
#[derive(Clone)]
pub struct IdentityKey(Zeroizing<[u8; 96]>);

/// An identity key with precomputed pairing lines, for trial decryption.
pub struct PreparedKey {
    identity: Vec<u8>,
    lines: Lines,
}

/// The nonzero scalar r behind an ephemeral point U = r * G, zeroized on drop.
#[derive(Clone)]
pub struct Ephemeral(Zeroizing<[u8; 32]>);

/// Hashes each identity to G2 once. It serves one request, whose records and key shares have identities
/// in common.
#[derive(Default)]
pub struct IdentityCache(Vec<(Vec<u8>, G2Affine)>);

impl IdentityCache {
    pub(crate) fn hash_identity(&mut self, identity: &[u8]) -> G2Affine {
        if let Some((_, point)) = self.0.iter().find(|(known, _)| known == identity) {
            return *point;
        }
        let point = hash_identity(identity);
        self.0.push((identity.to_vec(), point));
        point
    }
}

impl G1Bytes {
    /// Refuses the identity and every point outside the prime-order subgroup.
    pub fn decode(&self) -> Result<G1Affine, CryptoError> {
        meter::record(Operation::G1Decompression, 1);
        meter::record(Operation::G1SubgroupCheck, 1);
        let point = self.decode_on_curve().filter(|point| point.is_torsion_free().into());
        point.ok_or(CryptoError::InvalidPoint)
    }

    fn decode_on_curve(&self) -> Option<G1Affine> {
        G1Affine::from_compressed_unchecked(&self.0)
            .into_option()
            .filter(|point| !bool::from(point.is_identity()))
    }
}

impl MasterPublicKey {
    pub fn decode(bytes: &G1Bytes) -> Result<Self, CryptoError> {
        bytes.decode().map(Self)
    }

    /// Returns U and the secret that the key of `identity` recovers from it.
    pub fn encapsulate(&self, identity: &[u8], ephemeral: &Ephemeral) -> (G1Bytes, SharedSecret) {
        self.encapsulate_with_cache(identity, ephemeral, &mut IdentityCache::default())
    }

    pub fn encapsulate_with_cache(
        &self,
        identity: &[u8],
        ephemeral: &Ephemeral,
        cache: &mut IdentityCache,
    ) -> (G1Bytes, SharedSecret) {
        let point = ephemeral.get_point();
        let blinded_key = G1Affine::from(self.0 * ephemeral.get_scalar());
        let value = Lines::new(&cache.hash_identity(identity)).pair(&blinded_key);
        (point, derive_secret(identity, &point, &value))
    }
}

impl IdentityKey {
    /// Refuses the identity and every point outside the prime-order subgroup.
    pub fn from_bytes(bytes: &[u8; 96]) -> Result<Self, CryptoError> {
        let point =
            G2Affine::from_compressed(bytes).into_option().ok_or(CryptoError::InvalidPoint)?;
        Self::from_point(&point)
    }

    pub(crate) fn from_point(point: &G2Affine) -> Result<Self, CryptoError> {
        if point.is_identity().into() {
            return Err(CryptoError::InvalidPoint);
        }
        Ok(Self(Zeroizing::new(point.to_compressed())))
    }

    pub fn as_bytes(&self) -> &[u8; 96] {
        &self.0
    }

    /// Precomputes the pairing lines. `identity` is the one that this key was issued for.
    pub fn prepare(&self, identity: &[u8]) -> PreparedKey {
        let point = G2Affine::from_compressed_unchecked(&self.0)
            .expect("the constructor decoded this point");
        PreparedKey { identity: identity.to_vec(), lines: Lines::new(&point) }
    }
}

impl PreparedKey {
    /// Derives the secret of `point` and passes it to `open`, which authenticates and decrypts.
    ///
    /// The subgroup check runs only after `open` succeeds, which saves a tenth of each failed
    /// trial.
    pub fn decapsulate<T>(
        &self,
        point: &G1Bytes,
        open: impl FnOnce(SharedSecret) -> Option<T>,
    ) -> Option<T> {
        let decoded = point.decode_on_curve()?;
        let secret = derive_secret(&self.identity, point, &self.lines.pair(&decoded));
        open(secret).filter(|_| decoded.is_torsion_free().into())
    }
}

impl Ephemeral {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(&Zeroizing::new(rng.random()))
    }

    /// Hashes `seed` to a nonzero scalar with the KeyGen of the BLS signature draft.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = blst::min_pk::SecretKey::key_gen(seed, b"qcf-v1-ephemeral")
            .expect("the seed has 32 bytes");
        Self(Zeroizing::new(key.to_bytes()))
    }

    /// Reads a big-endian scalar.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        let scalar = Scalar::from_bytes_be(bytes)
            .into_option()
            .filter(|scalar| !bool::from(scalar.is_zero()));
        scalar.map(|_| Self(Zeroizing::new(*bytes))).ok_or(CryptoError::InvalidScalar)
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn get_point(&self) -> G1Bytes {
        G1Bytes((G1Projective::generator() * self.get_scalar()).to_compressed())
    }

    /// Returns the compressed Diffie-Hellman value of this scalar and the other side's U.
    pub fn agree(&self, point: &G1Bytes) -> Result<Zeroizing<[u8; 48]>, CryptoError> {
        Ok(Zeroizing::new((point.decode()? * self.get_scalar()).to_compressed()))
    }

    fn get_scalar(&self) -> Scalar {
        Scalar::from_bytes_be(&self.0).expect("the constructor checked this scalar")
    }
}

/// Hashes `identity` to G2.
pub fn hash_identity(identity: &[u8]) -> G2Affine {
    G2Projective::hash_to_curve(identity, IDENTITY_TAG, &[]).into()
}

fn derive_secret(identity: &[u8], point: &G1Bytes, pairing_value: &[u8; 576]) -> SharedSecret {
    derive_key("qcf-v1-kem", pairing_value, &[&point.0, identity])
}
