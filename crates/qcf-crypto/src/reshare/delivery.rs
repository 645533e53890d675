//! The second round: a helper's subshares, encrypted to each member's signing key.

use blstrs::{G2Affine, G2Projective, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use group::{Group, ff::Field};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::{
    G2_MULTIPLICATION_COST, Reshare, Row, Scalars, check_evaluation, evaluate_polynomial,
    sum_points, to_point,
};
use crate::{
    CryptoError,
    ibe::G1Bytes,
    meter,
    multisig::{PublicKeyBytes, SigningKey},
    threshold::{PublicPolynomial, compute_lagrange_coefficients},
};

const SUBSHARE_LABEL: &str = "qcf-v3-reshare-subshare";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// The helper's side of the Diffie-Hellman value with each signing key.
    pub ephemeral_key: PublicKeyBytes,
    /// The encrypted subshare of each member.
    pub ciphertexts: Vec<[u8; 32]>,
}

impl Reshare {
    /// Returns the commitments to the new polynomial. `dealers` has the old share index and the
    /// commitments of `dealer_count` distinct dealers.
    pub fn combine_commitments(
        &self,
        dealers: &[(u16, Vec<G1Bytes>)],
    ) -> Result<Vec<G1Bytes>, CryptoError> {
        let (indexes, columns) = self.decode_dealers(dealers)?;
        let combinations = self.list_combinations(&indexes).into_iter();
        Ok(Vec::from_iter(combinations.map(|combination| {
            let points = columns.iter().map(|columns| columns[combination.column].0[0]);
            G1Bytes(sum_points(points, &combination.weights).to_compressed())
        })))
    }

    /// `rows` has each dealer's old share index, and `member_keys` the signing keys of the new roster.
    pub fn create_delivery(
        &self,
        helper: u16,
        rows: &[(u16, Row)],
        member_keys: &[PublicKeyBytes],
        rng: &mut impl CryptoRng,
    ) -> Result<Delivery, CryptoError> {
        let indexes = Vec::from_iter(rows.iter().map(|(index, _)| *index));
        let coefficients = self.list_combinations(&indexes).into_iter().map(|combination| {
            let values = rows.iter().map(|(_, row)| row.0[combination.column]);
            values.zip(&combination.weights).map(|(value, weight)| value * weight).sum()
        });
        let (coefficients, ephemeral) =
            (Scalars(coefficients.collect()), Scalars(vec![Scalar::random(rng)]));
        let encrypt_subshare = |(member, key): (u16, &PublicKeyBytes)| {
            let secret = compute_shared_secret(key, &ephemeral[0])?;
            let value = evaluate_polynomial(&coefficients, member).to_bytes_be();
            Ok(self.apply_pad(SUBSHARE_LABEL, &*secret, [helper, member], value))
        };
        Ok(Delivery {
            ephemeral_key: PublicKeyBytes(
                (G2Projective::generator() * ephemeral[0]).to_compressed(),
            ),
            ciphertexts: (0..).zip(member_keys).map(encrypt_subshare).collect::<Result<_, _>>()?,
        })
    }

    /// Returns the new master share of `member`, as a big-endian scalar. `deliveries` are of distinct
    /// helpers. It ignores invalid ones, and fails if fewer than `helper_threshold` remain.
    pub fn open_share(
        &self,
        member: u16,
        signing_key: &SigningKey,
        dealers: &[(u16, Vec<G1Bytes>)],
        deliveries: &[(u16, Delivery)],
    ) -> Result<Zeroizing<[u8; 32]>, CryptoError> {
        let polynomial = self.commit_subshares(member, dealers)?;
        let scalar = Scalar::from_bytes_be(&signing_key.to_bytes()).into_option();
        let private_key = Scalars(vec![scalar.ok_or(CryptoError::InvalidScalar)?]);
        let open_subshare = |(helper, delivery): &(u16, Delivery)| {
            let secret = compute_shared_secret(&delivery.ephemeral_key, &private_key[0]).ok()?;
            let ciphertext = *delivery.ciphertexts.get(usize::from(member))?;
            let value = self.apply_pad(SUBSHARE_LABEL, &*secret, [*helper, member], ciphertext);
            Some((
                u32::from(*helper),
                check_evaluation(&polynomial, *helper, &Zeroizing::new(value))?,
            ))
        };
        let (helpers, subshares): (Vec<_>, _) =
            deliveries.iter().filter_map(open_subshare).take(self.helper_threshold.into()).unzip();
        let subshares = Scalars(subshares);
        if helpers.len() < self.helper_threshold.into() {
            return Err(CryptoError::InvalidSharing);
        }
        let weights = compute_lagrange_coefficients(helpers.into_iter());
        let share: Scalar = subshares.iter().zip(weights).map(|(it, weight)| it * weight).sum();
        Ok(Zeroizing::new(share.to_bytes_be()))
    }

    /// Returns the commitments to the polynomial whose evaluations are the subshares of `member`.
    fn commit_subshares(
        &self,
        member: u16,
        dealers: &[(u16, Vec<G1Bytes>)],
    ) -> Result<PublicPolynomial, CryptoError> {
        let (indexes, columns) = self.decode_dealers(dealers)?;
        let mut weights = vec![Scalar::ZERO; indexes.len() * self.count_columns()];
        let mut power = Scalar::ONE;
        for combination in self.list_combinations(&indexes) {
            for (row, weight) in weights.chunks_mut(self.count_columns()).zip(&combination.weights)
            {
                row[combination.column] += power * weight;
            }
            power *= to_point(member);
        }
        let sum_degree =
            |degree| sum_points(columns.iter().flatten().map(|it| it.0[degree]), &weights);
        Ok(PublicPolynomial((0..usize::from(self.helper_threshold)).map(sum_degree).collect()))
    }

    fn decode_dealers(
        &self,
        dealers: &[(u16, Vec<G1Bytes>)],
    ) -> Result<(Vec<u16>, Vec<Vec<PublicPolynomial>>), CryptoError> {
        if dealers.len() != usize::from(self.dealer_count) {
            return Err(CryptoError::InvalidSharing);
        }
        dealers.iter().map(|(index, points)| Ok((*index, self.decode_columns(points)?))).collect()
    }
}

fn compute_shared_secret(
    public_key: &PublicKeyBytes,
    private_key: &Scalar,
) -> Result<Zeroizing<[u8; 96]>, CryptoError> {
    meter::record(meter::Operation::G2Decoding, 1);
    meter::add(G2_MULTIPLICATION_COST);
    let point = G2Affine::from_compressed(&public_key.0).into_option();
    Ok(Zeroizing::new((point.ok_or(CryptoError::InvalidPoint)? * private_key).to_compressed()))
}
