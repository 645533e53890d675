//! A hop: a re-encrypting shuffle with Groth's proof. This file holds what the prover and the
//! verifier share: the proof's layout, the transcript and the generators.

mod prover;
#[cfg(test)]
mod tests;
mod verifier;

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
pub use prover::ShuffleSecret;
use qcf_crypto::{Digest, hash::hash_labeled};
use rayon::prelude::*;

use crate::{
    BatchContext, COLUMN_COUNT, DecodedKey, DecodedRows, MAX_ROW_COUNT, RowList,
    codec::{implement_borsh_as_bytes, implement_opaque_debug},
    error::{MixnetError, Result, require},
    group::{Element, Point, Scalar, derive_point, derive_scalar, multiply_secret},
    rows::{hash_with_bytes, require_row_count},
};

/// The commitments to the permutation and to the masks of the weights, and a point for each column.
const ANNOUNCEMENT_COUNT: usize = 2 + COLUMN_COUNT;
const PRODUCT_COMMITMENT_COUNT: usize = 3;
/// A masked weight is below 2^159. Each byte less saves the verifier an addition for each output point.
const MASKED_WEIGHT_SIZE: usize = 20;
/// The points and three scalars, less one because the last row has no step response.
const FIXED_SIZE: usize = 32 * (ANNOUNCEMENT_COUNT + PRODUCT_COMMITMENT_COUNT + 3 - 1);
const SIZE_PER_ROW: usize = MASKED_WEIGHT_SIZE + 2 * 32;
const GENERATOR_CHUNK_LENGTH: usize = 256;

/// What a [`ShuffleProof`] is valid for, beside its key, input and output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HopContext {
    pub batch: BatchContext,
    /// Counts from 0.
    pub hop: u16,
    pub author: u16,
}

/// What a hop's author produces.
#[derive(Debug)]
pub struct Shuffle {
    pub output: RowList,
    pub proof: ShuffleProof,
    /// The same rows as `output`, as the input of the next hop.
    pub decoded_output: DecodedRows,
}

/// A proof of the right length for some row count, not yet checked. A clone shares the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct ShuffleProof(Arc<Vec<u8>>);

/// The fields of a [`ShuffleProof`], in their order. Each follows one challenge of the transcript.
struct ProofFields<'a> {
    announcements: &'a [u8],
    /// The response for the randomizers, and then the masked weights.
    weight_responses: &'a [u8],
    product_commitments: &'a [u8],
    /// The responses for two openings, for each row's factor, and for each step of the product.
    product_responses: &'a [u8],
}

/// The hash of the statement and of the proof's fields so far.
struct Transcript(Digest);

/// The challenges that turn each row's index and weight into a factor of the product argument.
struct FactorChallenges {
    index_multiplier: Scalar,
    offset: Scalar,
}

/// The generators of the vector commitments, which a process derives once.
struct Generators(Vec<&'static [Point]>);

implement_borsh_as_bytes!(ShuffleProof, ShuffleProof::get_size(MAX_ROW_COUNT));
implement_opaque_debug!(ShuffleProof);

impl ShuffleProof {
    /// Returns the length of [`Self::as_bytes`].
    pub const fn get_size(row_count: usize) -> usize {
        row_count.saturating_mul(SIZE_PER_ROW).saturating_add(FIXED_SIZE)
    }

    /// Checks only the length.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self> {
        let (size, proof) = (bytes.len(), Self(bytes.into()));
        let row_count = proof.get_row_count();
        let error = MixnetError::WrongSize { name: "shuffle proof", size };
        require(size == Self::get_size(row_count), error)?;
        require_row_count(row_count)?;
        Ok(proof)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn get_row_count(&self) -> usize {
        self.0.len().saturating_sub(FIXED_SIZE) / SIZE_PER_ROW
    }

    pub fn compute_digest(&self) -> Digest {
        hash_with_bytes("qcf-v1-mixing-shuffle-proof", &(), &self.0)
    }

    fn split_fields(&self) -> ProofFields<'_> {
        let (row_count, mut bytes) = (self.get_row_count(), self.as_bytes());
        let mut take = |size| bytes.split_off(..size).expect("from_bytes checked the length");
        ProofFields {
            announcements: take(32 * ANNOUNCEMENT_COUNT),
            weight_responses: take(32 + MASKED_WEIGHT_SIZE * row_count),
            product_commitments: take(32 * PRODUCT_COMMITMENT_COUNT),
            product_responses: take(32 * (2 * row_count + 1)),
        }
    }
}

impl Transcript {
    fn new(context: &HopContext, key: &DecodedKey, input: &DecodedRows, output: &Digest) -> Self {
        let row_count = input.get_row_count() as u32;
        let statement = (context, key.get_bytes(), row_count, input.digest, output);
        Self(hash_labeled("qcf-v1-mixing-shuffle-statement", &statement))
    }

    /// Returns the seed of the challenges that follow `field`.
    fn add_field(&mut self, field: &[u8]) -> &Digest {
        self.0 = hash_with_bytes("qcf-v1-mixing-shuffle-field", &self.0, field);
        &self.0
    }
}

impl FactorChallenges {
    fn derive(seed: &Digest) -> Self {
        Self { index_multiplier: derive_scalar(seed, 0), offset: derive_scalar(seed, 1) }
    }

    /// Takes constant time, since a permuted `input_index` is secret.
    fn compute_factor(&self, input_index: usize, weight: &Scalar) -> Scalar {
        self.index_multiplier * Scalar::from(input_index as u64) + weight - self.offset
    }
}

/// Returns the scalar with the little-endian `bytes`.
fn widen_scalar(bytes: &[u8; MASKED_WEIGHT_SIZE]) -> Scalar {
    let mut element: Element = [0; 32];
    element[..MASKED_WEIGHT_SIZE].copy_from_slice(bytes);
    Scalar::from_bytes_mod_order(element)
}

impl Generators {
    /// `row_count` is at most [`MAX_ROW_COUNT`].
    fn load(row_count: usize) -> Self {
        const CHUNK_COUNT: usize = MAX_ROW_COUNT / GENERATOR_CHUNK_LENGTH;
        // One thread fills a chunk without calling rayon, so waiting for it cannot deadlock.
        static CHUNKS: [OnceLock<Vec<Point>>; CHUNK_COUNT] = [const { OnceLock::new() }; _];
        let seed = hash_labeled("qcf-v1-mixing-generators", &());
        let load_chunk = |index: usize| {
            let indexes = index * GENERATOR_CHUNK_LENGTH..(index + 1) * GENERATOR_CHUNK_LENGTH;
            &CHUNKS[index].get_or_init(|| indexes.map(|row| derive_point(&seed, row)).collect())[..]
        };
        Self(
            (0..row_count.div_ceil(GENERATOR_CHUNK_LENGTH))
                .into_par_iter()
                .map(load_chunk)
                .collect(),
        )
    }

    fn get_point(&self, row: usize) -> &'static Point {
        &self.0[row / GENERATOR_CHUNK_LENGTH][row % GENERATOR_CHUNK_LENGTH]
    }

    /// Returns the Pedersen commitment to `values`, in constant time.
    fn commit_to_vector(&self, values: &[Scalar], opening: &Scalar) -> Point {
        Point::mul_base(opening) + multiply_secret(values, |row| self.get_point(row))
    }
}
