//! A hop: a re-encrypting shuffle with a Terelius-Wikström proof. This file holds what the prover
//! and the verifier share: the proof's layout, the transcript and the generators.

mod prover;
#[cfg(test)]
mod tests;
mod verifier;

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::RistrettoBasepointTable;
pub use prover::ShuffleSecret;
use qcf_crypto::{Digest, hash::hash_labeled};
use rayon::prelude::*;

use crate::{
    BatchContext, COLUMN_COUNT, DecodedKey, DecodedRows, MAX_ROW_COUNT, RowList,
    codec::{implement_borsh_as_bytes, implement_opaque_debug},
    error::{MixnetError, Result, require},
    group::{Element, Point, Scalar, derive_point, derive_scalar},
    rows::{hash_with_bytes, require_row_count},
};

/// t1, t2, t3, and a t4 for each column.
const ANNOUNCEMENT_COUNT: usize = 3 + COLUMN_COUNT;
/// s1 to s4.
const RESPONSE_COUNT: usize = 4;
const FIXED_SIZE: usize = 32 * (ANNOUNCEMENT_COUNT + RESPONSE_COUNT);
/// Three points and two scalars.
const SIZE_PER_ROW: usize = 32 * 5;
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

/// The fields of a [`ShuffleProof`], in their order.
struct ProofFields<'a> {
    commitments: &'a [Element],
    chain: &'a [Element],
    chain_announcements: &'a [Element],
    announcements: &'a [Element],
    responses: &'a [Element],
    chain_responses: &'a [Element],
    row_responses: &'a [Element],
}

/// The generators of the permutation commitment, which a process derives once.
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
        let (row_count, mut elements) = (self.get_row_count(), self.0.as_chunks().0);
        let mut take = |count| elements.split_off(..count).expect("from_bytes checked the length");
        ProofFields {
            commitments: take(row_count),
            chain: take(row_count),
            chain_announcements: take(row_count),
            announcements: take(ANNOUNCEMENT_COUNT),
            responses: take(RESPONSE_COUNT),
            chain_responses: take(row_count),
            row_responses: take(row_count),
        }
    }
}

impl HopContext {
    /// Returns the seed of the row weights, which covers the statement and the commitments.
    fn derive_seed(
        &self,
        key: &DecodedKey,
        input: &DecodedRows,
        output: &RowList,
        commitments: &[Element],
    ) -> Digest {
        let row_count = input.get_row_count() as u32;
        let header = (self, key.get_bytes(), row_count, input.digest, output.get_digest());
        hash_with_bytes("qcf-v1-mixing-shuffle-weights", &header, commitments.as_flattened())
    }
}

/// `points` are the chain, its announcements and the other announcements.
fn derive_challenge(seed: &Digest, points: [&[Element]; 3]) -> Scalar {
    let bytes = points.concat().into_flattened();
    derive_scalar(&hash_with_bytes("qcf-v1-mixing-shuffle-challenge", seed, &bytes), 0)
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
}

/// Returns the point H from which the commitment chain starts.
fn derive_chain_base() -> Point {
    derive_point(&hash_labeled("qcf-v1-mixing-chain-base", &()), 0)
}

/// Returns the table of [`derive_chain_base`].
fn get_chain_table() -> &'static RistrettoBasepointTable {
    // The hash runs in every call, so that the metered cost does not depend on the cache.
    static TABLE: OnceLock<RistrettoBasepointTable> = OnceLock::new();
    let base = derive_chain_base();
    TABLE.get_or_init(|| RistrettoBasepointTable::create(&base))
}
