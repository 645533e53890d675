//! Threshold decryption of one slice of a batch's last output.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use qcf_crypto::{Digest, hash::hash_labeled};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::{
    BatchContext, DecodedKeySet, DecodedRows, EqualityProof, KEY_COUNT, KeyShares, ROW_SIZE,
    RecordParts, RowList, RowPlaintext, SLICE_ROW_COUNT,
    codec::{implement_opaque_debug, read_vector},
    error::{
        MixnetError, Result, require, require_context, require_count, require_range,
        require_servers,
    },
    group::{
        Element, Point, Scalar, compute_lagrange_coefficients, decode_all, decode_point,
        derive_weights, encode_doubles, multiply_public, sum_products,
    },
    keys::evaluate_commitment,
    rows::{hash_slice, hash_slice_digests},
    sigma::Equality,
};

/// Names a slice: the rows from `index * 1024` on of the output with `output_digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceContext {
    pub batch: BatchContext,
    pub output_digest: Digest,
    pub index: u32,
}

/// The decoded rows that a [`SliceContext`] names.
#[derive(Debug)]
pub struct Slice {
    pub(crate) context: SliceContext,
    pub(crate) rows: DecodedRows,
}

/// One server's decryption shares for a slice, with one proof for all.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareList {
    pub server: u16,
    /// For each row, its `r * G` times each of the server's key shares.
    #[borsh(deserialize_with = "read_vector::<SLICE_ROW_COUNT, _, _>")]
    pub shares: Vec<[[u8; 32]; KEY_COUNT]>,
    pub proof: EqualityProof,
}

/// A [`ShareList`] whose proof is valid. It takes 1,760 bytes for each row.
pub struct VerifiedShareList {
    context: SliceContext,
    key_set_digest: Digest,
    server: u16,
    points: Vec<Point>,
}

/// The plaintext points that a combiner claims for each row of a slice.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlicePlaintexts(
    #[borsh(deserialize_with = "read_vector::<SLICE_ROW_COUNT, _, _>")]
    pub  Vec<[[u8; 32]; KEY_COUNT]>,
);

/// The weights that reduce a claim about each key and row to a claim about one point.
pub(crate) struct Weights {
    pub(crate) keys: Vec<Scalar>,
    pub(crate) rows: Vec<Scalar>,
}

implement_opaque_debug!(ShareList, VerifiedShareList, SlicePlaintexts);

impl Slice {
    /// Checks that `output` has the context's digest, and decodes the slice.
    ///
    /// **`context.output_digest` must come from the finalized last hop of the batch.** Shares for
    /// any other rows help to decrypt rows that were not mixed.
    pub fn decode(context: &SliceContext, output: &RowList) -> Result<Self> {
        let bytes = output.get_slice_bytes(context.index).unwrap_or_default();
        Self::decode_bytes(context, output.get_slice_digests(), bytes)
    }

    /// Does what [`Self::decode`] does, from [`RowList::get_slice_digests`] and one slice's bytes.
    pub fn decode_bytes(
        context: &SliceContext,
        slice_digests: &[Digest],
        bytes: &[u8],
    ) -> Result<Self> {
        require_context("output", hash_slice_digests(slice_digests) == context.output_digest)?;
        let (index, size, digest) = (context.index as usize, bytes.len(), hash_slice(bytes));
        require_context("slice", slice_digests.get(index) == Some(&digest))?;
        require(size.is_multiple_of(ROW_SIZE), MixnetError::WrongSize { name: "slice", size })?;
        require_range("slice row count", size / ROW_SIZE, 1..=SLICE_ROW_COUNT)?;
        let points = decode_all(bytes.as_chunks().0, decode_point)?;
        Ok(Self { context: *context, rows: DecodedRows { digest, points } })
    }

    pub fn get_context(&self) -> &SliceContext {
        &self.context
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.get_row_count()
    }

    pub fn create_shares(
        &self,
        key_set: &DecodedKeySet,
        key_shares: &KeyShares,
        rng: &mut impl CryptoRng,
    ) -> Result<ShareList> {
        let (server, secrets) = (key_shares.get_server(), key_shares.decode(key_set)?);
        let halves = Zeroizing::new(secrets.each_ref().map(Scalar::div_by_2));
        let get_point = self.rows.select_column(0);
        let shares = encode_doubles(self.get_row_count() * KEY_COUNT, |index| {
            get_point(index / KEY_COUNT) * halves[index % KEY_COUNT]
        });
        Ok(self.prove_shares(key_set, server, &*secrets, shares.as_chunks().0.to_vec(), rng))
    }

    pub(crate) fn prove_shares(
        &self,
        key_set: &DecodedKeySet,
        server: u16,
        secrets: &[Scalar],
        shares: Vec<[Element; KEY_COUNT]>,
        rng: &mut impl CryptoRng,
    ) -> ShareList {
        let seed = self.derive_share_seed(key_set, server, &shares);
        let weights = Weights::derive(&seed, self.get_row_count());
        let secret = Zeroizing::new(sum_products(&weights.keys, secrets));
        let (_, proof) = Equality::prove(&seed, &secret, &self.combine_ephemerals(&weights), rng);
        ShareList { server, shares, proof }
    }

    pub fn verify_shares(
        &self,
        key_set: &DecodedKeySet,
        list: &ShareList,
    ) -> Result<VerifiedShareList> {
        let server = list.server;
        require_servers([server], key_set.get_server_count())?;
        require_count("share row count", list.shares.len(), self.get_row_count())?;
        let points = decode_all(list.shares.as_flattened(), decode_point)?;
        let seed = self.derive_share_seed(key_set, server, &list.shares);
        let weights = Weights::derive(&seed, self.get_row_count());
        let claim = Equality {
            key: evaluate_commitment(key_set.commitments.combine(&weights.keys).iter(), server),
            base: self.combine_ephemerals(&weights),
            product: weights.combine_points(&points),
        };
        claim.verify(&seed, &list.proof)?;
        let (context, key_set_digest) = (self.context, key_set.get_digest());
        Ok(VerifiedShareList { context, key_set_digest, server, points })
    }

    /// Decrypts the slice with the lists of exactly threshold many servers. Any such servers give
    /// the same result.
    pub fn combine_shares<'a>(
        &self,
        key_set: &DecodedKeySet,
        lists: impl IntoIterator<Item = &'a VerifiedShareList>,
    ) -> Result<SlicePlaintexts> {
        let lists: Vec<&VerifiedShareList> = lists.into_iter().collect();
        require_count("share list count", lists.len(), key_set.get_threshold().into())?;
        let expected = (self.context, key_set.get_digest());
        let is_own = |list: &&VerifiedShareList| (list.context, list.key_set_digest) == expected;
        require_context("share list", lists.iter().all(is_own))?;
        let servers: Vec<u16> = lists.iter().map(|list| list.server).collect();
        require_servers(servers.iter().copied(), key_set.get_server_count())?;
        let coefficients = compute_lagrange_coefficients(&servers);
        let decrypt_point = |row: usize, key: usize| {
            let shares = lists.iter().map(|list| &list.points[row * KEY_COUNT + key]);
            let mask = Point::vartime_multiscalar_mul(&coefficients, shares);
            (self.rows.select_column(1 + key)(row) - mask).compress().0
        };
        let rows = (0..self.get_row_count()).into_par_iter();
        Ok(SlicePlaintexts(
            rows.map(|row| std::array::from_fn(|key| decrypt_point(row, key))).collect(),
        ))
    }

    /// Returns the weighted sum of the rows' `r * G`.
    pub(crate) fn combine_ephemerals(&self, weights: &Weights) -> Point {
        multiply_public(&weights.rows, self.rows.select_column(0))
    }

    pub(crate) fn derive_share_seed(
        &self,
        key_set: &DecodedKeySet,
        server: u16,
        shares: &[[Element; KEY_COUNT]],
    ) -> Digest {
        hash_labeled("qcf-v1-mixing-shares", &(self.context, key_set.get_digest(), server, shares))
    }
}

impl VerifiedShareList {
    pub fn get_server(&self) -> u16 {
        self.server
    }
}

impl SlicePlaintexts {
    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-mixing-plaintexts", self)
    }

    pub fn extract_plaintexts(&self) -> Vec<RowPlaintext> {
        self.0.iter().map(RowPlaintext::extract).collect()
    }

    /// Returns one record for each row, in the order of the rows.
    pub fn decode_records(&self, log_count: NonZeroU32) -> Vec<RecordParts> {
        self.0.par_iter().map(|points| RowPlaintext::extract(points).decode(log_count)).collect()
    }
}

impl Weights {
    /// The weights of the keys come first, so that a voter can derive them without the row count.
    pub(crate) fn derive(seed: &Digest, row_count: usize) -> Self {
        let mut keys = derive_weights(seed, KEY_COUNT + row_count);
        Self { rows: keys.split_off(KEY_COUNT), keys }
    }

    /// Returns the sum of `rows[row] * keys[key] * points[row * KEY_COUNT + key]`.
    pub(crate) fn combine_points(&self, points: &[Point]) -> Point {
        let combine_key = |key| multiply_public(&self.rows, |row| &points[row * KEY_COUNT + key]);
        let sums: Vec<Point> = (0..KEY_COUNT).into_par_iter().map(combine_key).collect();
        Point::vartime_multiscalar_mul(&self.keys, sums)
    }
}
