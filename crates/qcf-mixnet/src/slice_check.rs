//! The check that convinces voters of a slice's plaintexts, without the rows or the share lists.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use qcf_crypto::{Digest, hash::hash_labeled};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{
    DecodedKeySet, EqualityProof, KEY_COUNT, KeyShares, PointBytes, Slice, SliceContext,
    SlicePlaintexts,
    decryption::Weights,
    error::{MixnetError, Result, require, require_count, require_servers},
    group::{
        Point, compute_lagrange_coefficients, decode_all, decode_point, record_codings,
        record_multiplications, sum_products,
    },
    keys::evaluate_commitment,
    sigma::Equality,
};

/// What an attester computes from a slice and the plaintexts that a combiner claims, in 184 bytes.
/// Attesters of the same claim compute the same statement, whether or not the claim is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceStatement {
    pub context: SliceContext,
    /// [`SlicePlaintexts::compute_digest`].
    pub plaintexts_digest: Digest,
    /// R*: the weighted sum of the rows' `r * G`.
    pub ephemeral_sum: PointBytes,
    /// Z: the weighted sum of the ciphertext points minus the claimed plaintext points.
    pub mask_sum: PointBytes,
}

/// One attester's share of the decryption of R*, in 98 bytes. Its proof covers the whole statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckShare {
    pub server: u16,
    pub point: PointBytes,
    pub proof: EqualityProof,
}

/// A statement whose plaintexts are the decryption of its slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedSlice(SliceStatement);

impl Slice {
    /// Returns the statement for `plaintexts`. It says nothing on whether they are right.
    pub fn compute_statement(
        &self,
        key_set: &DecodedKeySet,
        plaintexts: &SlicePlaintexts,
    ) -> Result<SliceStatement> {
        require_count("plaintext row count", plaintexts.0.len(), self.get_row_count())?;
        let mut masks = decode_all(plaintexts.0.as_flattened(), decode_point)?;
        for (index, point) in masks.iter_mut().enumerate() {
            *point = self.rows.select_column(1 + index % KEY_COUNT)(index / KEY_COUNT) - *point;
        }
        let plaintexts_digest = plaintexts.compute_digest();
        let seed = derive_seed(&self.context, key_set, &plaintexts_digest);
        let weights = Weights::derive(&seed, self.get_row_count());
        Ok(SliceStatement {
            context: self.context,
            plaintexts_digest,
            ephemeral_sum: PointBytes::encode(&self.combine_ephemerals(&weights)),
            mask_sum: PointBytes::encode(&weights.combine_points(&masks)),
        })
    }

    /// Computes the statement and this server's share of it. No function gives a share for a
    /// statement from elsewhere, which would decrypt any point that its author chose as R*.
    pub fn attest(
        &self,
        key_set: &DecodedKeySet,
        key_shares: &KeyShares,
        plaintexts: &SlicePlaintexts,
        rng: &mut impl CryptoRng,
    ) -> Result<(SliceStatement, CheckShare)> {
        let statement = self.compute_statement(key_set, plaintexts)?;
        Ok((statement, statement.create_share(key_set, key_shares, rng)?))
    }
}

impl SliceStatement {
    /// Returns the seed of the weights, which covers the context, the key set and the plaintexts.
    pub fn derive_seed(&self, key_set: &DecodedKeySet) -> Digest {
        derive_seed(&self.context, key_set, &self.plaintexts_digest)
    }

    /// Checks one share, so that a collector can discard invalid ones as they arrive.
    pub fn verify_share(&self, key_set: &DecodedKeySet, share: &CheckShare) -> Result<()> {
        self.verify_proofs(key_set, &[*share]).map(drop)
    }

    /// Checks exactly threshold many shares of distinct servers, and that they interpolate to Z.
    /// The caller compares [`Self::context`] with the slice that it expects.
    pub fn verify(&self, key_set: &DecodedKeySet, shares: &[CheckShare]) -> Result<VerifiedSlice> {
        require_count("check share count", shares.len(), key_set.get_threshold().into())?;
        let points = self.verify_proofs(key_set, shares)?;
        let servers: Vec<u16> = shares.iter().map(|share| share.server).collect();
        record_multiplications(1, shares.len());
        let sum = Point::vartime_multiscalar_mul(compute_lagrange_coefficients(&servers), points);
        require(sum == self.mask_sum.decode()?, MixnetError::WrongPlaintexts)?;
        Ok(VerifiedSlice(*self))
    }

    pub(crate) fn create_share(
        &self,
        key_set: &DecodedKeySet,
        key_shares: &KeyShares,
        rng: &mut impl CryptoRng,
    ) -> Result<CheckShare> {
        let (server, seed) = (key_shares.get_server(), self.derive_seed(key_set));
        let weights = Weights::derive(&seed, 0).keys;
        let secret = Zeroizing::new(sum_products(&weights, &*key_shares.decode(key_set)?));
        let (message, base) = (self.hash_share(&seed, server), self.ephemeral_sum.decode()?);
        let (point, proof) = Equality::prove(&message, &secret, &base, rng);
        Ok(CheckShare { server, point: PointBytes::encode(&point), proof })
    }

    /// Returns the point of each share.
    fn verify_proofs(&self, key_set: &DecodedKeySet, shares: &[CheckShare]) -> Result<Vec<Point>> {
        require_servers(shares.iter().map(|share| share.server), key_set.get_server_count())?;
        record_codings(2 + shares.len());
        let (seed, base) = (self.derive_seed(key_set), self.ephemeral_sum.decode()?);
        let commitments = key_set.commitments.combine(&Weights::derive(&seed, 0).keys);
        let verify_proof = |share: &CheckShare| -> Result<Point> {
            let key = evaluate_commitment(commitments.iter(), share.server);
            let claim = Equality { key, base, product: share.point.decode()? };
            claim.verify(&self.hash_share(&seed, share.server), &share.proof)?;
            Ok(claim.product)
        };
        let results = shares.iter().map(|share| {
            verify_proof(share).map_err(|_| MixnetError::InvalidCheckShare { server: share.server })
        });
        results.collect()
    }

    fn hash_share(&self, seed: &Digest, server: u16) -> Digest {
        hash_labeled(
            "qcf-v1-mixing-check-share",
            &(seed, self.ephemeral_sum, self.mask_sum, server),
        )
    }
}

impl VerifiedSlice {
    pub fn get_statement(&self) -> &SliceStatement {
        &self.0
    }
}

fn derive_seed(context: &SliceContext, key_set: &DecodedKeySet, plaintexts: &Digest) -> Digest {
    hash_labeled("qcf-v1-mixing-check", &(context, key_set.get_digest(), plaintexts))
}
