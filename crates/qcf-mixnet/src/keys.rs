//! The public key, the commitments that give each server's verification keys, and secret shares.

use std::{
    iter::{once, successors},
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{
    constants::RISTRETTO_BASEPOINT_POINT, ristretto::RistrettoBasepointTable,
    traits::VartimeMultiscalarMul,
};
use qcf_crypto::{Digest, hash::hash_labeled};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    KEY_COUNT, MAX_SERVER_COUNT, MAX_THRESHOLD, MIN_SERVER_COUNT, MIN_THRESHOLD,
    codec::{implement_opaque_debug, read_vector},
    error::{Result, require_context, require_range, require_servers},
    group::{
        Point, PointBytes, Scalar, decode_scalar, get_abscissa, record_codings,
        record_multiplications,
    },
};

/// The 11 points to which senders encrypt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptionKey(pub [PointBytes; KEY_COUNT]);

/// An [`EncryptionKey`] of valid points. A clone shares them.
#[derive(Clone)]
pub struct DecodedKey(Arc<KeyPoints>);

struct KeyPoints {
    bytes: EncryptionKey,
    /// G and the 11 keys.
    bases: Vec<Point>,
    tables: OnceLock<Vec<RistrettoBasepointTable>>,
}

/// The whole public result of a DKG, in 6 bytes and 352 for each coefficient.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeySet {
    pub server_count: u16,
    /// The commitments to the 11 polynomials, by degree. Their number is the threshold.
    #[borsh(deserialize_with = "read_vector::<{ MAX_THRESHOLD as usize }, _, _>")]
    pub commitments: Vec<[PointBytes; KEY_COUNT]>,
}

/// A [`KeySet`] of valid points and sizes.
#[derive(Clone)]
pub struct DecodedKeySet {
    digest: Digest,
    server_count: u16,
    encryption_key: DecodedKey,
    pub(crate) commitments: Commitments,
}

/// One server's 11 secret shares of a [`KeySet`]. Borsh gives the bytes for its key directory.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct KeyShares {
    #[zeroize(skip)]
    key_set_digest: Digest,
    server: u16,
    scalars: [[u8; 32]; KEY_COUNT],
}

/// The commitments to 11 polynomials, by degree.
#[derive(Clone)]
pub(crate) struct Commitments(pub(crate) Vec<[Point; KEY_COUNT]>);

pub(crate) type SecretScalars = Zeroizing<[Scalar; KEY_COUNT]>;

implement_opaque_debug!(DecodedKey, DecodedKeySet, KeyShares);

impl EncryptionKey {
    /// Refuses invalid points and the identity.
    pub fn decode(&self) -> Result<DecodedKey> {
        let keys = self.0.iter().map(PointBytes::decode_key);
        let bases = once(Ok(RISTRETTO_BASEPOINT_POINT)).chain(keys).collect::<Result<_>>()?;
        Ok(DecodedKey(Arc::new(KeyPoints { bytes: *self, bases, tables: OnceLock::new() })))
    }
}

impl DecodedKey {
    pub fn get_bytes(&self) -> &EncryptionKey {
        &self.0.bytes
    }

    /// Returns the point that a randomizer multiplies in each column.
    pub(crate) fn get_bases(&self) -> &[Point] {
        &self.0.bases
    }

    pub(crate) fn get_tables(&self) -> &[RistrettoBasepointTable] {
        let create_tables = || self.0.bases.iter().map(RistrettoBasepointTable::create).collect();
        self.0.tables.get_or_init(create_tables)
    }
}

impl KeySet {
    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-mixing-key-set", self)
    }

    pub fn decode(&self) -> Result<DecodedKeySet> {
        require_sizes(self.commitments.len(), self.server_count)?;
        Ok(DecodedKeySet {
            digest: self.compute_digest(),
            server_count: self.server_count,
            encryption_key: EncryptionKey(self.commitments[0]).decode()?,
            commitments: Commitments::decode(&self.commitments)?,
        })
    }
}

impl DecodedKeySet {
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_threshold(&self) -> u16 {
        self.commitments.0.len() as u16
    }

    pub fn get_server_count(&self) -> u16 {
        self.server_count
    }

    pub fn get_encryption_key(&self) -> &DecodedKey {
        &self.encryption_key
    }

    /// Returns `share * G` for each of the 11 shares of `server`.
    pub fn compute_verification_keys(&self, server: u16) -> Result<[PointBytes; KEY_COUNT]> {
        require_servers([server], self.server_count)?;
        Ok(self.commitments.evaluate(server).each_ref().map(PointBytes::encode))
    }
}

impl KeyShares {
    pub(crate) fn new(key_set: &DecodedKeySet, server: u16, scalars: &SecretScalars) -> Self {
        let scalars = scalars.each_ref().map(Scalar::to_bytes);
        Self { key_set_digest: key_set.digest, server, scalars }
    }

    pub fn get_server(&self) -> u16 {
        self.server
    }

    pub fn get_key_set_digest(&self) -> Digest {
        self.key_set_digest
    }

    /// Checks each share against the server's verification keys, as after reading them from a file.
    pub fn verify(&self, key_set: &DecodedKeySet) -> Result<()> {
        let is_valid = key_set.commitments.check_shares(self.server, &self.decode(key_set)?);
        require_context("key share", is_valid)
    }

    pub(crate) fn decode(&self, key_set: &DecodedKeySet) -> Result<SecretScalars> {
        require_context("key share", self.key_set_digest == key_set.digest)?;
        require_servers([self.server], key_set.server_count)?;
        let mut scalars = SecretScalars::default();
        for (scalar, bytes) in scalars.iter_mut().zip(&self.scalars) {
            *scalar = decode_scalar(bytes)?;
        }
        Ok(scalars)
    }
}

impl Commitments {
    pub(crate) fn decode(commitments: &[[PointBytes; KEY_COUNT]]) -> Result<Self> {
        record_codings(commitments.len() * KEY_COUNT);
        let mut points = vec![[Point::default(); KEY_COUNT]; commitments.len()];
        for (point, bytes) in points.as_flattened_mut().iter_mut().zip(commitments.as_flattened()) {
            *point = bytes.decode()?;
        }
        Ok(Self(points))
    }

    pub(crate) fn encode(&self) -> Vec<[PointBytes; KEY_COUNT]> {
        record_codings(self.0.len() * KEY_COUNT);
        self.0.iter().map(|points| points.each_ref().map(PointBytes::encode)).collect()
    }

    pub(crate) fn check_shares(&self, server: u16, shares: &SecretScalars) -> bool {
        record_multiplications(KEY_COUNT, 0);
        shares.each_ref().map(Point::mul_base) == self.evaluate(server)
    }

    /// Returns the commitments, by degree, to the sum of the polynomials times `weights`.
    pub(crate) fn combine(&self, weights: &[Scalar]) -> Vec<Point> {
        record_multiplications(self.0.len(), KEY_COUNT);
        self.0.iter().map(|points| Point::vartime_multiscalar_mul(weights, points)).collect()
    }

    fn evaluate(&self, server: u16) -> [Point; KEY_COUNT] {
        std::array::from_fn(|key| evaluate_commitment(self.0.iter().map(|row| &row[key]), server))
    }
}

/// Returns `share * G` for the share of `server` in the polynomial with these `commitments`.
pub(crate) fn evaluate_commitment<'a>(
    commitments: impl ExactSizeIterator<Item = &'a Point>,
    server: u16,
) -> Point {
    record_multiplications(1, commitments.len());
    let abscissa = get_abscissa(server);
    let powers = successors(Some(Scalar::ONE), |power| Some(power * abscissa));
    let powers: Vec<Scalar> = powers.take(commitments.len()).collect();
    Point::vartime_multiscalar_mul(powers, commitments)
}

pub(crate) fn require_sizes(threshold: usize, server_count: u16) -> Result<()> {
    require_range("server count", server_count, MIN_SERVER_COUNT..=MAX_SERVER_COUNT)?;
    let max_threshold = MAX_THRESHOLD.min(server_count);
    require_range("threshold", threshold, MIN_THRESHOLD.into()..=max_threshold.into())
}
