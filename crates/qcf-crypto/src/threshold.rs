//! Threshold extraction of identity keys: issuing, checking and combining key shares.
//!
//! The server with share index `i` holds `p(i + 1)`, where `p(0)` is the master secret. Its key
//! share for an identity is `p(i + 1) * H(identity)`. The roster publishes the coefficients of `p`
//! in G1, so anyone can check a key share with two pairings.

use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use group::{CurveAffine, Group, ff::Field};
use rand::{CryptoRng, RngExt};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::{
    CryptoError,
    ibe::{G1Bytes, IdentityCache, IdentityKey, hash_identity},
};

/// The size of one compressed key share.
pub const KEY_SHARE_SIZE: usize = 96;

/// The size of each random weight. An invalid share passes one check with probability 2^-63 at
/// most.
const WEIGHT_SIZE: usize = 8;

/// One server's share of the master secret, zeroized on drop.
pub struct MasterShare(Zeroizing<[u8; 32]>);

/// The coefficients of the sharing polynomial in G1, constant term first.
#[derive(Clone, Debug)]
pub struct PublicPolynomial(pub(crate) Vec<G1Affine>);

/// Checks servers' key shares for one list of identities, and combines them.
pub struct ShareVerifier {
    polynomial: PublicPolynomial,
    /// One secret weight per identity. The weighted sum of a server's shares is checked in their
    /// stead.
    identity_weights: Vec<u8>,
    /// The sum of the hashed identities under `identity_weights`.
    identity_sum: G2Affine,
}

/// One server's key shares, which are subgroup points but may still be invalid.
pub struct DecodedShare {
    share_index: u32,
    points: SecretPoints,
    public_share: G1Affine,
    weighted_sum: G2Affine,
}

/// One server's key shares, which match the public polynomial for every identity.
pub struct VerifiedShare(DecodedShare);

impl MasterShare {
    /// Reads a nonzero big-endian scalar.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        let scalar = Scalar::from_bytes_be(bytes)
            .into_option()
            .filter(|scalar| !bool::from(scalar.is_zero()));
        scalar.map(|_| Self(Zeroizing::new(*bytes))).ok_or(CryptoError::InvalidScalar)
    }

    /// Returns the compressed key shares of `identities`, concatenated.
    pub fn issue_key_shares(&self, identities: &[impl AsRef<[u8]>]) -> Zeroizing<Vec<u8>> {
        self.issue_key_shares_with_cache(identities, &mut IdentityCache::default())
    }

    pub fn issue_key_shares_with_cache(
        &self,
        identities: &[impl AsRef<[u8]>],
        cache: &mut IdentityCache,
    ) -> Zeroizing<Vec<u8>> {
        let scalar = self.get_scalar();
        let mut bytes = Zeroizing::new(Vec::with_capacity(identities.len() * KEY_SHARE_SIZE));
        for identity in identities {
            bytes.extend((cache.hash_identity(identity.as_ref()) * scalar).to_compressed());
        }
        bytes
    }

    pub(crate) fn get_scalar(&self) -> Scalar {
        Scalar::from_bytes_be(&self.0).expect("the constructor checked this scalar")
    }
}

impl PublicPolynomial {
    /// Refuses an empty list, the identity and every point outside the prime-order subgroup.
    pub fn decode(commitments: &[G1Bytes]) -> Result<Self, CryptoError> {
        if commitments.is_empty() {
            return Err(CryptoError::InvalidPoint);
        }
        commitments.iter().map(G1Bytes::decode).collect::<Result<_, _>>().map(Self)
    }

    /// Evaluates the polynomial at `share_index + 1` by Horner's rule.
    pub(crate) fn evaluate(&self, share_index: u32) -> G1Affine {
        let x = get_evaluation_point(share_index);
        // Double-and-add over the few bits of `x` is much faster than a full-width multiplication.
        let multiply = |point: G1Projective| {
            (0..x.ilog2()).rev().fold(point, |sum, bit| {
                if x >> bit & 1 == 1 { sum.double() + point } else { sum.double() }
            })
        };
        self.0
            .iter()
            .rev()
            .fold(G1Projective::identity(), |sum, coefficient| multiply(sum) + coefficient)
            .into()
    }
}

impl ShareVerifier {
    /// # Panics
    /// If `identities` is empty.
    pub fn new(
        polynomial: PublicPolynomial,
        identities: &[impl AsRef<[u8]>],
        rng: &mut impl CryptoRng,
    ) -> Self {
        assert!(!identities.is_empty(), "identities is empty");
        let points: Vec<_> =
            identities.iter().map(|identity| *hash_identity(identity.as_ref()).as_ref()).collect();
        let identity_weights = generate_weights(points.len(), rng);
        Self { polynomial, identity_sum: sum_g2(&points, &identity_weights), identity_weights }
    }

    /// Returns the number of shares that [`Self::combine_shares`] needs.
    pub fn get_threshold(&self) -> usize {
        self.polynomial.0.len()
    }

    /// Decodes the output of [`MasterShare::issue_key_shares`].
    ///
    /// Refuses a wrong length, the identity and every point outside the prime-order subgroup.
    pub fn decode_share(
        &self,
        share_index: u32,
        bytes: &[u8],
    ) -> Result<DecodedShare, CryptoError> {
        if bytes.len() != self.get_identity_count() * KEY_SHARE_SIZE {
            return Err(CryptoError::InvalidPoint);
        }
        let mut points = SecretPoints(Vec::with_capacity(self.get_identity_count()));
        for chunk in bytes.as_chunks::<KEY_SHARE_SIZE>().0 {
            let point = G2Affine::from_compressed(chunk)
                .into_option()
                .filter(|point| !bool::from(point.is_identity()));
            points.0.push(*point.ok_or(CryptoError::InvalidPoint)?.as_ref());
        }
        Ok(DecodedShare {
            share_index,
            public_share: self.polynomial.evaluate(share_index),
            weighted_sum: sum_g2(&points.0, &self.identity_weights),
            points,
        })
    }

    /// Returns the valid ones of `shares`, and the share indexes of the others.
    ///
    /// Valid shares cost two pairings in all. If any is invalid, each costs two more, on all cores.
    pub fn verify_shares(
        &self,
        shares: Vec<DecodedShare>,
        rng: &mut impl CryptoRng,
    ) -> (Vec<VerifiedShare>, Vec<u32>) {
        let is_batch_valid = shares.len() > 1 && {
            let weights = generate_weights(shares.len(), rng);
            let public_shares: Vec<_> =
                shares.iter().map(|share| *share.public_share.as_ref()).collect();
            let sums: Vec<_> = shares.iter().map(|share| *share.weighted_sum.as_ref()).collect();
            self.is_valid(&sum_g1(&public_shares, &weights), &sum_g2(&sums, &weights))
        };
        let (valid, invalid): (Vec<_>, Vec<_>) = shares.into_par_iter().partition(|share| {
            is_batch_valid || self.is_valid(&share.public_share, &share.weighted_sum)
        });
        (
            valid.into_iter().map(VerifiedShare).collect(),
            invalid.iter().map(|share| share.share_index).collect(),
        )
    }

    /// Interpolates one key per identity from shares that this verifier accepted.
    ///
    /// Returns `None` if `shares` has fewer distinct share indexes than the threshold.
    pub fn combine_shares(&self, shares: &[VerifiedShare]) -> Option<Vec<IdentityKey>> {
        let mut shares: Vec<_> = shares.iter().map(|share| &share.0).collect();
        shares.sort_by_key(|share| share.share_index);
        shares.dedup_by_key(|share| share.share_index);
        let shares = shares.get(..self.get_threshold())?;
        let coefficients =
            compute_lagrange_coefficients(shares.iter().map(|share| share.share_index));
        let coefficients = Vec::from_iter(coefficients.iter().flat_map(Scalar::to_bytes_le));
        (0..self.get_identity_count())
            .into_par_iter()
            .map(|identity_index| {
                let points = SecretPoints(
                    shares.iter().map(|share| share.points.0[identity_index]).collect(),
                );
                IdentityKey::from_point(&sum_g2(&points.0, &coefficients)).ok()
            })
            .collect()
    }

    fn get_identity_count(&self) -> usize {
        self.identity_weights.len() / WEIGHT_SIZE
    }

    /// Checks `e(public_share, identity_sum) == e(G, weighted_sum)`.
    fn is_valid(&self, public_share: &G1Affine, weighted_sum: &G2Affine) -> bool {
        blst_fp12::finalverify(
            &blst_fp12::miller_loop(self.identity_sum.as_ref(), public_share.as_ref()),
            &blst_fp12::miller_loop(weighted_sum.as_ref(), G1Affine::generator().as_ref()),
        )
    }
}

/// G2 points that are zeroized on drop.
struct SecretPoints(Vec<blst_p2_affine>);

impl Drop for SecretPoints {
    fn drop(&mut self) {
        let elements =
            self.0.iter_mut().flat_map(|point| point.x.fp.iter_mut().chain(&mut point.y.fp));
        elements.for_each(|element| zeroize::Zeroize::zeroize(&mut element.l));
    }
}

pub(crate) fn get_evaluation_point(share_index: u32) -> u64 {
    u64::from(share_index) + 1
}

/// Returns `count` nonzero little-endian weights, concatenated.
fn generate_weights(count: usize, rng: &mut impl CryptoRng) -> Vec<u8> {
    (0..count).flat_map(|_| (rng.random::<u64>() | 1).to_le_bytes()).collect()
}

/// Returns the Lagrange coefficients at 0 of distinct `share_indexes`.
pub(crate) fn compute_lagrange_coefficients(
    share_indexes: impl Iterator<Item = u32>,
) -> Vec<Scalar> {
    let points: Vec<_> =
        share_indexes.map(|share_index| Scalar::from(get_evaluation_point(share_index))).collect();
    let compute_coefficient = |point: &Scalar| {
        let others = || points.iter().filter(move |other| *other != point);
        let denominator: Scalar = others().map(|other| other - point).product();
        others().product::<Scalar>() * denominator.invert().expect("the points are distinct")
    };
    points.iter().map(compute_coefficient).collect()
}

/// Returns the sum of `points` under `scalars`, which are little-endian and of equal size.
pub(crate) fn sum_g1(points: &[blst_p1_affine], scalars: &[u8]) -> G1Affine {
    let mut sum = G1Projective::identity();
    *sum.as_mut() = points.mult(scalars, scalars.len() / points.len() * 8);
    sum.into()
}

/// The G2 counterpart of [`sum_g1`].
fn sum_g2(points: &[blst_p2_affine], scalars: &[u8]) -> G2Affine {
    let mut sum = G2Projective::identity();
    *sum.as_mut() = points.mult(scalars, scalars.len() / points.len() * 8);
    sum.into()
}

#[cfg(test)]
mod tests;
