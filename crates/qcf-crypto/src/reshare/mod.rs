//! Reshares the master key so that every member gets its share, including one that takes no part.
//!
//! Each dealer shares its master share and a few random scalars among the *helpers*, with a low
//! threshold. The random scalars become the coefficients of the new polynomial, as in the distributed
//! polynomial sampling of Das, Xiang, Kokoris-Kogias and Ren. Each helper then *delivers* to every
//! member a *subshare*: its share of that member's new share. `docs/reshare.md` has the argument.

mod dealing;
mod delivery;
#[cfg(test)]
mod tests;

use std::{ops::Deref, time::Duration};

use blstrs::{G1Affine, G1Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use group::{Group, ff::Field};

pub use self::{
    dealing::{Dealing, HelperKey, HelperSecret, Row},
    delivery::Delivery,
};
use crate::{
    Digest,
    hash::derive_key,
    meter,
    threshold::{PublicPolynomial, compute_lagrange_coefficients, get_evaluation_point, sum_g1},
};

/// The prices on the meter.
const G1_MULTIPLICATION_COST: Duration = Duration::from_micros(100);
const G2_MULTIPLICATION_COST: Duration = Duration::from_micros(200);
const G1_TERM_COST: Duration = Duration::from_micros(35);

/// The identity and the sizes of one attempt. Members and helpers have their indexes in the new
/// roster, which are also their share indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reshare {
    pub id: Digest,
    /// The number of dealings, which is the old threshold.
    pub dealer_count: u16,
    /// A lower bound on the honest ones among them. It is positive.
    pub honest_dealer_count: u16,
    pub member_count: u16,
    /// The number of new shares that determine the master secret.
    pub threshold: u16,
    /// The number of subshares that determine a new share. That many helpers together learn the
    /// master secret.
    pub helper_threshold: u16,
}

/// Secret scalars, which are overwritten on drop.
struct Scalars(Vec<Scalar>);

/// One coefficient of the new polynomial: a weighted sum of the constant terms in one column of the
/// dealings.
struct Combination {
    column: usize,
    /// One for each dealer.
    weights: Vec<Scalar>,
}

impl Reshare {
    /// Returns the number of polynomials in a dealing: one for the share, and the random ones.
    fn count_columns(&self) -> usize {
        1 + usize::from(self.threshold - 1).div_ceil(self.honest_dealer_count.into())
    }

    /// The constant term interpolates the old shares. The others are rows of a Vandermonde matrix, of
    /// which any `honest_dealer_count` dealers form an invertible part, so they are uniform.
    fn list_combinations(&self, dealer_indexes: &[u16]) -> Vec<Combination> {
        let indexes = || dealer_indexes.iter().map(|&index| u32::from(index));
        let first = Combination { column: 0, weights: compute_lagrange_coefficients(indexes()) };
        let (random_count, row_count) = (self.threshold - 1, self.honest_dealer_count);
        let others = (0..random_count).map(|index| {
            let exponent = [u64::from(index % row_count)];
            Combination {
                column: 1 + usize::from(index / row_count),
                weights: indexes().map(|it| to_point(it).pow_vartime(exponent)).collect(),
            }
        });
        [first].into_iter().chain(others).collect()
    }

    /// Encrypts or decrypts `value`. `label` and `indexes` name it within this attempt.
    fn apply_pad(
        &self,
        label: &str,
        secret: &[u8],
        indexes: [u16; 2],
        value: [u8; 32],
    ) -> [u8; 32] {
        let pad =
            derive_key(label, secret, &[&self.id.0, indexes.map(u16::to_le_bytes).as_flattened()]);
        std::array::from_fn(|index| value[index] ^ pad[index])
    }
}

impl Deref for Scalars {
    type Target = [Scalar];

    fn deref(&self) -> &[Scalar] {
        &self.0
    }
}

impl Drop for Scalars {
    fn drop(&mut self) {
        self.0.fill(Scalar::ZERO);
        std::hint::black_box(&self.0);
    }
}

fn to_point(index: impl Into<u32>) -> Scalar {
    get_evaluation_point(index.into()).into()
}

/// `coefficients` start with the constant term.
fn evaluate_polynomial(coefficients: &[Scalar], index: u16) -> Scalar {
    let point = to_point(index);
    coefficients.iter().rfold(Scalar::ZERO, |sum, coefficient| sum * point + coefficient)
}

fn commit_scalar(scalar: &Scalar) -> G1Affine {
    meter::add(G1_MULTIPLICATION_COST);
    (G1Projective::generator() * scalar).into()
}

/// Returns the scalar of `bytes` if it is the evaluation for `index` of the committed `polynomial`.
fn check_evaluation(polynomial: &PublicPolynomial, index: u16, bytes: &[u8; 32]) -> Option<Scalar> {
    let scalar = Scalar::from_bytes_be(bytes).into_option()?;
    (commit_scalar(&scalar) == polynomial.evaluate(index.into())).then_some(scalar)
}

/// `weights` are public.
fn sum_points(points: impl Iterator<Item = G1Affine>, weights: &[Scalar]) -> G1Affine {
    meter::add(G1_TERM_COST * weights.len() as u32);
    let points = Vec::from_iter(points.map(|point| *point.as_ref()));
    sum_g1(&points, &Vec::from_iter(weights.iter().flat_map(Scalar::to_bytes_le)))
}
