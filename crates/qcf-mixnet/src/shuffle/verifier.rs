//! The attester's side of a hop.

use curve25519_dalek::traits::IsIdentity;
use rayon::prelude::*;

use super::{Generators, HopContext, ShuffleProof, derive_chain_base, derive_challenge};
use crate::{
    COLUMN_COUNT, DecodedKey, DecodedRows, RowList,
    error::{MixnetError, Result, require, require_count},
    group::{
        Point, Scalar, decode_all, decode_point, decode_scalar, derive_weights, multiply_public,
        sum_products,
    },
    rows::hash_with_bytes,
};

/// A proof's points and scalars, with the weights and the challenge of its transcript.
pub(super) struct DecodedProof {
    commitments: Vec<Point>,
    chain: Vec<Point>,
    chain_announcements: Vec<Point>,
    announcements: Vec<Point>,
    responses: Vec<Scalar>,
    chain_responses: Vec<Scalar>,
    row_responses: Vec<Scalar>,
    weights: Vec<Scalar>,
    challenge: Scalar,
    /// Combine the chain's equations into one. They depend on the whole proof.
    pub(super) chain_weights: Vec<Scalar>,
}

impl ShuffleProof {
    /// Checks that `output` is a permutation of re-encryptions of `input`. Returns it decoded, as
    /// the input of the next hop.
    pub fn verify(
        &self,
        key: &DecodedKey,
        context: &HopContext,
        input: &DecodedRows,
        output: &RowList,
    ) -> Result<DecodedRows> {
        let row_count = input.get_row_count();
        require_count("output row count", output.get_row_count(), row_count)?;
        require_count("proof row count", self.get_row_count(), row_count)?;
        let proof = self.decode(key, context, input, output)?;
        require(proof.check_permutation() && proof.check_chain(), MixnetError::InvalidProof)?;
        let output = output.decode()?;
        let check_column = |column| proof.check_column(key, input, &output, column);
        require((0..COLUMN_COUNT).into_par_iter().all(check_column), MixnetError::InvalidProof)?;
        Ok(output)
    }

    pub(super) fn decode(
        &self,
        key: &DecodedKey,
        context: &HopContext,
        input: &DecodedRows,
        output: &RowList,
    ) -> Result<DecodedProof> {
        let (fields, row_count) = (self.split_fields(), self.get_row_count());
        let seed = context.derive_seed(key, input, output, fields.commitments);
        let chain_seed = hash_with_bytes("qcf-v1-mixing-chain-weights", &seed, self.as_bytes());
        let announced = [fields.chain, fields.chain_announcements, fields.announcements];
        Ok(DecodedProof {
            commitments: decode_all(fields.commitments, decode_point)?,
            chain: decode_all(fields.chain, decode_point)?,
            chain_announcements: decode_all(fields.chain_announcements, decode_point)?,
            announcements: decode_all(fields.announcements, decode_point)?,
            responses: decode_all(fields.responses, decode_scalar)?,
            chain_responses: decode_all(fields.chain_responses, decode_scalar)?,
            row_responses: decode_all(fields.row_responses, decode_scalar)?,
            weights: derive_weights(&seed, row_count),
            challenge: derive_challenge(&seed, announced),
            chain_weights: derive_weights(&chain_seed, row_count),
        })
    }
}

impl DecodedProof {
    /// Checks equations 1 to 3: each row of the committed matrix sums to 1, the chain ends in the
    /// product of the weights, and the row responses hide the matrix times the weights.
    fn check_permutation(&self) -> bool {
        let row_count = self.weights.len();
        let generators = Generators::load(row_count);
        let sum: Point = (self.commitments.par_iter().enumerate())
            .map(|(row, commitment)| commitment - generators.get_point(row))
            .sum();
        let product: Scalar = self.weights.par_iter().product();
        let chain_end = self.chain[row_count - 1] - derive_chain_base() * product;
        let (weighted, responded) = rayon::join(
            || multiply_public(&self.weights, |row| &self.commitments[row]),
            || multiply_public(&self.row_responses, |row| generators.get_point(row)),
        );
        let respond = |index: usize| Point::mul_base(&self.responses[index]);
        self.check_response(0, respond(0), sum)
            && self.check_response(1, respond(1), chain_end)
            && self.check_response(2, respond(2) + responded, weighted)
    }

    /// Checks equation 4 for one column. One multiplication for all columns would cost a third
    /// more, because it makes the scalars of the input twice as long.
    fn check_column(
        &self,
        key: &DecodedKey,
        input: &DecodedRows,
        output: &DecodedRows,
        column: usize,
    ) -> bool {
        let responded = multiply_public(&self.row_responses, output.select_column(column))
            - key.get_bases()[column] * self.responses[3];
        let weighted = multiply_public(&self.weights, input.select_column(column));
        self.check_response(3 + column, responded, weighted)
    }

    /// Checks the weighted sum of equation 5, which is for each row i:
    /// `chain_responses[i] * G + row_responses[i] * chain[i - 1] = chain_announcements[i] + challenge * chain[i]`.
    fn check_chain(&self) -> bool {
        let weights = &self.chain_weights;
        let weigh_response =
            |row| weights.get(row).map_or(Scalar::ZERO, |weight| weight * self.row_responses[row]);
        let link_scalars: Vec<Scalar> = (weights.par_iter().enumerate())
            .map(|(row, weight)| weigh_response(row + 1) - self.challenge * weight)
            .collect();
        let (links, announcements) = rayon::join(
            || multiply_public(&link_scalars, |row| &self.chain[row]),
            || multiply_public(weights, |row| &self.chain_announcements[row]),
        );
        let start = derive_chain_base() * weigh_response(0);
        let openings = Point::mul_base(&sum_products(weights, &self.chain_responses));
        (openings + start + links - announcements).is_identity()
    }

    fn check_response(&self, announcement_index: usize, responded: Point, claim: Point) -> bool {
        responded == self.announcements[announcement_index] + claim * self.challenge
    }
}
