//! The attester's side of a hop.

use curve25519_dalek::traits::IsIdentity;
use rayon::prelude::*;

use super::{FactorChallenges, Generators, HopContext, ShuffleProof, Transcript, widen_scalar};
use crate::{
    COLUMN_COUNT, DecodedKey, DecodedRows, RowList,
    error::{MixnetError, Result, require, require_count},
    group::{
        Point, Scalar, decode_all, decode_point, decode_scalar, derive_scalar, derive_weights,
        multiply_public,
    },
};

/// A proof's points and scalars, with the challenges of its transcript.
pub(super) struct DecodedProof {
    announcements: Vec<Point>,
    pub(super) weights: Vec<Scalar>,
    randomizer_response: Scalar,
    masked_weights: Vec<Scalar>,
    pub(super) factor_challenges: FactorChallenges,
    product_commitments: Vec<Point>,
    pub(super) challenge: Scalar,
    opening_responses: Vec<Scalar>,
    factor_responses: Vec<Scalar>,
    step_responses: Vec<Scalar>,
    /// Combines equations 1 and 2. It depends on the whole proof.
    pub(super) equation_weight: Scalar,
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
        // Hashes record their cost, so they run on this thread.
        let generators = Generators::load(row_count);
        let ((has_product, has_openings), output) = rayon::join(
            || rayon::join(|| proof.check_product(), || proof.check_openings(&generators)),
            || output.decode(),
        );
        require(has_product && has_openings, MixnetError::InvalidProof)?;
        let output = output?;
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
        let mut transcript = Transcript::new(context, key, input, &output.get_digest());
        let (randomizer_response, masked_weights) =
            fields.weight_responses.split_first_chunk().expect("the field starts with a scalar");
        let mut responses = decode_all(fields.product_responses.as_chunks().0, decode_scalar)?;
        Ok(DecodedProof {
            announcements: decode_all(fields.announcements.as_chunks().0, decode_point)?,
            weights: derive_weights(transcript.add_field(fields.announcements), row_count),
            randomizer_response: decode_scalar(randomizer_response)?,
            masked_weights: masked_weights.as_chunks().0.par_iter().map(widen_scalar).collect(),
            factor_challenges: FactorChallenges::derive(
                transcript.add_field(fields.weight_responses),
            ),
            product_commitments: decode_all(
                fields.product_commitments.as_chunks().0,
                decode_point,
            )?,
            challenge: derive_scalar(transcript.add_field(fields.product_commitments), 0),
            step_responses: responses.split_off(2 + row_count),
            factor_responses: responses.split_off(2),
            opening_responses: responses,
            equation_weight: derive_scalar(transcript.add_field(fields.product_responses), 0),
        })
    }
}

impl DecodedProof {
    /// Checks equation 1 plus a multiple of equation 2: the responses are those of the committed vectors.
    fn check_openings(&self, generators: &Generators) -> bool {
        let FactorChallenges { index_multiplier, offset } = self.factor_challenges;
        let (challenge, weight) = (self.challenge, self.equation_weight);
        let scalars: Vec<Scalar> = (self.factor_responses.par_iter().enumerate())
            .map(|(row, response)| {
                let step_response = self.step_responses.get(row).unwrap_or(&Scalar::ZERO);
                response + challenge * (offset - self.masked_weights[row]) + weight * step_response
            })
            .collect();
        let opening = self.opening_responses[0] + weight * self.opening_responses[1];
        let responded =
            Point::mul_base(&opening) + multiply_public(&scalars, |row| generators.get_point(row));
        let [indexes, masks] = [0, 1].map(|index| self.announcements[index]);
        let [nonces, constant_terms, linear_terms] =
            [0, 1, 2].map(|index| self.product_commitments[index]);
        let committed = nonces
            + (indexes * index_multiplier - masks) * challenge
            + (constant_terms + linear_terms * challenge) * weight;
        (responded - committed).is_identity()
    }

    /// Checks equation 3: the committed factors have the product of the input's, and so are the same ones.
    pub(super) fn check_product(&self) -> bool {
        let inverse = self.challenge.invert();
        let steps = self.factor_responses[1..].iter().zip(&self.step_responses);
        let responded = steps.fold(self.factor_responses[0], |product, (factor, step)| {
            (product * factor + step) * inverse
        });
        let product: Scalar = (self.weights.par_iter().enumerate())
            .map(|(row, weight)| self.factor_challenges.compute_factor(row, weight))
            .product();
        self.challenge != Scalar::ZERO && responded == self.challenge * product
    }

    /// Checks equation 4 for one column. One multiplication for all columns would make the scalars longer.
    fn check_column(
        &self,
        key: &DecodedKey,
        input: &DecodedRows,
        output: &DecodedRows,
        column: usize,
    ) -> bool {
        let (responded, weighted) = rayon::join(
            || multiply_public(&self.masked_weights, output.select_column(column)),
            || multiply_public(&self.weights, input.select_column(column)),
        );
        responded - key.get_bases()[column] * self.randomizer_response
            == self.announcements[2 + column] + weighted
    }
}
