//! Schnorr and Chaum-Pedersen proofs. Each covers a `message`: the labeled hash of its context.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{
    constants::RISTRETTO_BASEPOINT_POINT,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use qcf_crypto::{
    Digest,
    hash::{derive_key, hash_labeled},
};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::{
    error::{MixnetError, Result, require},
    group::{
        Point, PointBytes, Scalar, ScalarBytes, derive_scalar, derive_weights, record_codings,
        record_multiplications,
    },
};

/// A proof of knowledge of `x` for the point `x * G`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SchnorrProof {
    pub announcement: PointBytes,
    pub response: ScalarBytes,
}

/// A proof that one `x` gives both `x * G` and `x * base`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EqualityProof {
    pub challenge: ScalarBytes,
    pub response: ScalarBytes,
}

/// The equation `response * G = announcement + challenge * point` of a [`SchnorrProof`].
pub(crate) struct SchnorrEquation {
    point: Point,
    announcement: Point,
    challenge: Scalar,
    response: Scalar,
}

/// The claim that `key = x * G` and `product = x * base`.
pub(crate) struct Equality {
    pub(crate) key: Point,
    pub(crate) base: Point,
    pub(crate) product: Point,
}

impl SchnorrProof {
    pub(crate) fn create(message: &Digest, secret: &Scalar, rng: &mut impl CryptoRng) -> Self {
        let nonce = draw_nonce(message, secret, rng);
        let announcement = PointBytes::encode(&Point::mul_base(&nonce));
        let point = PointBytes::encode(&Point::mul_base(secret));
        let challenge = Self::derive_challenge(message, &point, &announcement);
        Self { announcement, response: ScalarBytes::encode(&(*nonce + challenge * secret)) }
    }

    pub(crate) fn derive_challenge(
        message: &Digest,
        point: &PointBytes,
        announcement: &PointBytes,
    ) -> Scalar {
        derive_scalar(&hash_labeled("qcf-v1-mixing-schnorr", &(message, point, announcement)), 0)
    }

    /// Decodes the proof and `point`, which must not be the identity. It records no cost.
    pub(crate) fn decode(&self, point: &PointBytes, challenge: Scalar) -> Result<SchnorrEquation> {
        Ok(SchnorrEquation {
            point: point.decode_key()?,
            announcement: self.announcement.decode()?,
            challenge,
            response: self.response.decode()?,
        })
    }

    pub(crate) fn verify(&self, message: &Digest, point: &PointBytes) -> Result<()> {
        record_codings(2);
        record_multiplications(1, 2);
        self.decode(point, Self::derive_challenge(message, point, &self.announcement))?.verify()
    }
}

impl SchnorrEquation {
    pub(crate) fn verify(&self) -> Result<()> {
        let expected = recompute_announcement(&self.challenge, &self.point, &self.response);
        require(expected == self.announcement, MixnetError::InvalidProof)
    }

    /// Returns whether all `equations` hold. `seed` must be a hash of all their values.
    pub(crate) fn check_all(equations: &[&Self], seed: &Digest) -> bool {
        let mut base_scalar = Scalar::ZERO;
        let (mut scalars, mut points) = (Vec::new(), Vec::new());
        for (equation, weight) in equations.iter().zip(derive_weights(seed, equations.len())) {
            base_scalar -= weight * equation.response;
            scalars.extend([weight, weight * equation.challenge]);
            points.extend([&equation.announcement, &equation.point]);
        }
        scalars.push(base_scalar);
        points.push(&RISTRETTO_BASEPOINT_POINT);
        Point::vartime_multiscalar_mul(scalars, points).is_identity()
    }
}

impl Equality {
    /// Returns `secret * base`, with the proof.
    pub(crate) fn prove(
        message: &Digest,
        secret: &Scalar,
        base: &Point,
        rng: &mut impl CryptoRng,
    ) -> (Point, EqualityProof) {
        let claim = Self { key: Point::mul_base(secret), base: *base, product: base * secret };
        let nonce = draw_nonce(message, secret, rng);
        let challenge = claim.derive_challenge(message, [Point::mul_base(&nonce), base * *nonce]);
        let response = ScalarBytes::encode(&(*nonce + challenge * secret));
        (claim.product, EqualityProof { challenge: ScalarBytes::encode(&challenge), response })
    }

    pub(crate) fn verify(&self, message: &Digest, proof: &EqualityProof) -> Result<()> {
        record_codings(5);
        record_multiplications(2, 2);
        let (challenge, response) = (proof.challenge.decode()?, proof.response.decode()?);
        let announcements = [
            recompute_announcement(&challenge, &self.key, &response),
            Point::vartime_multiscalar_mul([response, -challenge], [self.base, self.product]),
        ];
        let expected = self.derive_challenge(message, announcements);
        require(expected == challenge, MixnetError::InvalidProof)
    }

    fn derive_challenge(&self, message: &Digest, [first, second]: [Point; 2]) -> Scalar {
        let points = [&self.key, &self.base, &self.product, &first, &second];
        let seed =
            hash_labeled("qcf-v1-mixing-equality", &(message, points.map(PointBytes::encode)));
        derive_scalar(&seed, 0)
    }
}

fn recompute_announcement(challenge: &Scalar, point: &Point, response: &Scalar) -> Point {
    Point::vartime_double_scalar_mul_basepoint(&-challenge, point, response)
}

/// The nonce also depends on `secret` and `message`, so a generator that repeats its output, as
/// in a restored virtual machine, does not reveal the secret.
fn draw_nonce(message: &Digest, secret: &Scalar, rng: &mut impl CryptoRng) -> Zeroizing<Scalar> {
    let random = Zeroizing::new(rng.random::<[u8; 32]>());
    let seed = derive_key("qcf-v1-mixing-nonce", secret.as_bytes(), &[&message.0, &*random]);
    Zeroizing::new(derive_scalar(&Digest(*seed), 0))
}
