//! Reshares the master key with dealings that everyone can verify, so that a member which takes no part
//! still gets its share.
//!
//! Each dealer shares its master share, and encrypts each evaluation to its member's signing key. The
//! new shares interpolate the dealings (Desmedt and Jajodia). `docs/operators/reshare.md` is the specification.

mod dealing;
mod multiples;
#[cfg(test)]
mod tests;

use std::time::Duration;

use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use group::{
    Group,
    ff::{Field, PrimeField},
};
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

pub use self::dealing::{Dealing, DealingVerifier};
use crate::{
    CryptoError, Digest,
    hash::encode_labeled,
    ibe::G1Bytes,
    meter,
    multisig::{PublicKeyBytes, SigningKey},
    threshold::{PublicPolynomial, compute_lagrange_coefficients, get_evaluation_point, sum_g1},
};

/// The prices on the meter.
const G1_MULTIPLICATION_COST: Duration = Duration::from_micros(100);
const G2_MULTIPLICATION_COST: Duration = Duration::from_micros(200);
const G1_TERM_COST: Duration = Duration::from_micros(35);

/// The identity and the sizes of one attempt. A member has its index in the new roster, which is also
/// its share index. A dealer has its share index in the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reshare {
    pub id: Digest,
    pub member_count: u16,
    /// The number of new shares that determine the master secret.
    pub threshold: u16,
    /// Without proofs, a dealing is about 25 times smaller, and only a member can check its evaluation.
    pub has_proofs: bool,
}

/// Secret scalars, which are overwritten on drop.
struct Scalars(Vec<Scalar>);

impl Reshare {
    /// Returns the commitments to the new polynomial. `dealings` are of as many distinct dealers as the
    /// old threshold, and have passed [`Self::check_dealing`].
    pub fn combine_commitments(
        &self,
        dealings: &[(u16, &Dealing)],
    ) -> Result<Vec<G1Bytes>, CryptoError> {
        let polynomials = dealings.iter().map(|(_, it)| PublicPolynomial::decode(&it.commitments));
        let (polynomials, weights) =
            (polynomials.collect::<Result<Vec<_>, _>>()?, compute_weights(dealings));
        Ok(Vec::from_iter((0..usize::from(self.threshold)).map(|degree| {
            G1Bytes(sum_points(polynomials.iter().map(|it| it.0[degree]), &weights).to_compressed())
        })))
    }

    /// Returns the new master share of `member`, as a big-endian scalar. Fails if no round of some
    /// dealing decrypts to the committed evaluation.
    pub fn open_share(
        &self,
        member: u16,
        signing_key: &SigningKey,
        dealings: &[(u16, &Dealing)],
    ) -> Result<Zeroizing<[u8; 32]>, CryptoError> {
        let private_key = Scalars(vec![decode_scalar(&signing_key.to_bytes())?]);
        let mut share = Scalars(vec![Scalar::ZERO]);
        for ((dealer, dealing), weight) in dealings.iter().zip(compute_weights(dealings)) {
            let expected = PublicPolynomial::decode(&dealing.commitments)?.evaluate(member.into());
            let ciphertexts = dealing.ciphertexts.get(usize::from(member)).into_iter().flatten();
            let decrypt_round = |((round, key), ciphertext)| {
                let shared_point = multiply_secret(&decode_key(key).ok()?, &private_key.0[0]);
                let pad = self.derive_pad([*dealer, round, member], &shared_point);
                Some(decode_scalar(ciphertext).ok()? + pad)
            };
            let mut values =
                (0..).zip(&dealing.hidden_keys).zip(ciphertexts).filter_map(decrypt_round);
            let value = values.find(|value| G1Affine::from(commit_scalar(value)) == expected);
            share.0[0] += weight * value.ok_or(CryptoError::InvalidSharing)?;
        }
        Ok(Zeroizing::new(share.0[0].to_bytes_be()))
    }

    /// `indexes` are those of the dealer, the round and the member.
    fn derive_pad(&self, indexes: [u16; 3], shared_point: &G2Affine) -> Scalar {
        hash_to_scalar("qcf-v3-reshare-pad", &(self.id, indexes, shared_point.to_compressed()))
    }
}

impl Drop for Scalars {
    fn drop(&mut self) {
        self.0.fill(Scalar::ZERO);
        std::hint::black_box(&self.0);
    }
}

fn compute_weights(dealings: &[(u16, &Dealing)]) -> Vec<Scalar> {
    compute_lagrange_coefficients(dealings.iter().map(|(dealer, _)| u32::from(*dealer)))
}

/// Reduces the big-endian SHA-512 of the labeled `value`.
fn hash_to_scalar(label: &str, value: &impl BorshSerialize) -> Scalar {
    let digest: [u8; 64] = Sha512::digest(&*Zeroizing::new(encode_labeled(label, value))).into();
    let radix = Scalar::from_u128(u128::MAX) + Scalar::ONE;
    let limbs =
        digest.as_chunks().0.iter().map(|limb| Scalar::from_u128(u128::from_be_bytes(*limb)));
    limbs.fold(Scalar::ZERO, |sum, limb| sum * radix + limb)
}

fn to_point(index: u16) -> Scalar {
    get_evaluation_point(index.into()).into()
}

/// `coefficients` start with the constant term.
fn evaluate_polynomial(coefficients: &[Scalar], point: Scalar) -> Scalar {
    coefficients.iter().rfold(Scalar::ZERO, |sum, coefficient| sum * point + coefficient)
}

fn decode_scalar(bytes: &[u8; 32]) -> Result<Scalar, CryptoError> {
    Scalar::from_bytes_be(bytes).into_option().ok_or(CryptoError::InvalidScalar)
}

fn decode_key(key: &PublicKeyBytes) -> Result<G2Affine, CryptoError> {
    meter::record(meter::Operation::G2Decoding, 1);
    G2Affine::from_compressed(&key.0).into_option().ok_or(CryptoError::InvalidPoint)
}

fn commit_scalar(scalar: &Scalar) -> G1Projective {
    meter::add(G1_MULTIPLICATION_COST);
    G1Projective::generator() * scalar
}

/// Takes constant time.
fn multiply_secret(point: &G2Affine, scalar: &Scalar) -> G2Affine {
    meter::add(G2_MULTIPLICATION_COST);
    (point * scalar).into()
}

/// `weights` are public.
fn sum_points(points: impl Iterator<Item = G1Affine>, weights: &[Scalar]) -> G1Affine {
    meter::add(G1_TERM_COST * weights.len() as u32);
    let points = Vec::from_iter(points.map(|point| *point.as_ref()));
    sum_g1(&points, &Vec::from_iter(weights.iter().flat_map(Scalar::to_bytes_le)))
}
