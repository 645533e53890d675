//! Sealing a plaintext into a row, with a proof that the sender knows the row's randomizer.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::ZeroizeOnDrop;

use crate::{
    COLUMN_COUNT, DecodedKey, EncryptionKey, KEY_COUNT, ROW_SIZE, Row, RowPlaintext, SchnorrProof,
    codec::implement_opaque_debug,
    error::{MixnetError, Result, require},
    group::{
        Point, PointBytes, Scalar, decode_point, decode_scalar, record_codings,
        record_multiplications,
    },
    sigma::SchnorrEquation,
};

/// The proofs that share one multiscalar multiplication.
const CHUNK_LENGTH: usize = 64;

/// What a [`SealedRow`] is valid for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeContext {
    pub network_id: Digest,
    pub key_number: u64,
    pub slot: u64,
    /// Covers the `r * G` of every envelope of the submission, so that nobody can split it.
    pub submission: Digest,
    pub key: EncryptionKey,
}

/// The randomizer r of one row. Two rows with one r reveal the difference of their plaintexts, so
/// it cannot be cloned, and sealing consumes it. Whoever stores one must erase that copy durably before
/// its row leaves the device.
///
/// ```compile_fail,E0599
/// let secret = qcf_mixnet::SealingSecret::generate(&mut rand::rng());
/// let copy = secret.clone();
/// ```
#[derive(ZeroizeOnDrop)]
pub struct SealingSecret(Scalar);

/// The randomizer of a sealed row. It decrypts that row, and seals nothing.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct RowOpening([u8; 32]);

/// A row with the proof of its randomizer, in 448 bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedRow {
    pub row: Row,
    pub proof: SchnorrProof,
}

/// A row whose points and proof are valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedRow(Row);

implement_opaque_debug!(SealingSecret, RowOpening);

impl EnvelopeContext {
    pub(crate) fn hash_row(&self, row: &Row) -> Digest {
        hash_labeled("qcf-v1-mixing-envelope", &(self, row))
    }
}

impl BorshSerialize for SealingSecret {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.to_opening().serialize(writer)
    }
}

impl BorshDeserialize for SealingSecret {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let scalar = decode_scalar(&RowOpening::deserialize_reader(reader)?.0);
        scalar.map(Self).map_err(|it| std::io::Error::new(std::io::ErrorKind::InvalidData, it))
    }
}

impl SealingSecret {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Scalar::random(rng))
    }

    /// Returns `r * G`, which will be the row's [`Row::get_ephemeral_point`].
    pub fn get_point(&self) -> PointBytes {
        PointBytes::encode(&Point::mul_base(&self.0))
    }

    pub fn to_opening(&self) -> RowOpening {
        RowOpening(self.0.to_bytes())
    }

    /// Fails only if the context's key is invalid.
    pub fn seal(
        self,
        context: &EnvelopeContext,
        plaintext: &RowPlaintext,
        rng: &mut impl CryptoRng,
    ) -> Result<SealedRow> {
        let row = self.encrypt(&context.key.decode()?, plaintext, rng);
        Ok(SealedRow { row, proof: SchnorrProof::create(&context.hash_row(&row), &self.0, rng) })
    }

    fn encrypt(&self, key: &DecodedKey, plaintext: &RowPlaintext, rng: &mut impl CryptoRng) -> Row {
        let messages = plaintext.embed(rng);
        let mut row = Row([0; ROW_SIZE]);
        let (first, elements) = row.0.split_at_mut(32);
        first.copy_from_slice(&self.get_point().0);
        let pairs = messages.iter().zip(&key.get_bases()[1..]);
        for (element, (message, key)) in elements.as_chunks_mut().0.iter_mut().zip(pairs) {
            *element = (message + key * self.0).compress().0;
        }
        row
    }
}

impl SealedRow {
    pub fn verify(&self, context: &EnvelopeContext) -> Result<VerifiedRow> {
        record_codings(COLUMN_COUNT + 1);
        record_multiplications(1, 2);
        self.decode(self.derive_challenge(context))?.verify()?;
        Ok(VerifiedRow(self.row))
    }

    /// Verifies the row, and returns the plaintext that the holders of the context's key decrypt.
    pub fn open(&self, context: &EnvelopeContext, opening: &RowOpening) -> Result<RowPlaintext> {
        self.verify(context)?;
        let (secret, key) = (SealingSecret(decode_scalar(&opening.0)?), context.key.decode()?);
        require(secret.get_point() == self.row.get_ephemeral_point(), MixnetError::InvalidProof)?;
        let mut messages = [[0; 32]; KEY_COUNT];
        let pairs = self.row.get_elements()[1..].iter().zip(&key.get_bases()[1..]);
        for (message, (element, key)) in messages.iter_mut().zip(pairs) {
            *message = (decode_point(element)? - key * secret.0).compress().0;
        }
        Ok(RowPlaintext::extract(&messages))
    }

    /// Returns what [`Self::verify`] returns for each row, in parallel and at a lower cost. The
    /// contexts may differ.
    pub fn verify_each<'a>(
        rows: impl IntoIterator<Item = (&'a EnvelopeContext, &'a Self)>,
    ) -> Vec<Result<VerifiedRow>> {
        // Hashes record their cost, so they run on this thread.
        let rows: Vec<(&Self, Scalar)> =
            rows.into_iter().map(|(context, row)| (row, row.derive_challenge(context))).collect();
        let values: Vec<_> = rows
            .iter()
            .map(|(row, challenge)| (challenge.to_bytes(), row.proof.response))
            .collect();
        let seed = hash_labeled("qcf-v1-mixing-envelope-weights", &values);
        let chunks: Vec<_> =
            rows.par_chunks(CHUNK_LENGTH).map(|chunk| Self::verify_chunk(chunk, &seed)).collect();
        for chunk in &chunks {
            record_codings(chunk.len() * (COLUMN_COUNT + 1));
            record_multiplications(1, 2 * chunk.len());
            if chunk.contains(&Err(MixnetError::InvalidProof)) {
                record_multiplications(chunk.len(), 2);
            }
        }
        chunks.into_iter().flatten().collect()
    }

    fn verify_chunk(rows: &[(&Self, Scalar)], seed: &Digest) -> Vec<Result<VerifiedRow>> {
        let equations: Vec<_> =
            rows.iter().map(|(row, challenge)| row.decode(*challenge)).collect();
        let are_all_valid =
            SchnorrEquation::check_all(&equations.iter().flatten().collect::<Vec<_>>(), seed);
        let verify_row = |(equation, (row, _)): (Result<SchnorrEquation>, &(&Self, Scalar))| {
            let equation = equation?;
            if !are_all_valid {
                equation.verify()?;
            }
            Ok(VerifiedRow(row.row))
        };
        equations.into_iter().zip(rows).map(verify_row).collect()
    }

    fn derive_challenge(&self, context: &EnvelopeContext) -> Scalar {
        let (message, point) = (context.hash_row(&self.row), self.row.get_ephemeral_point());
        SchnorrProof::derive_challenge(&message, &point, &self.proof.announcement)
    }

    fn decode(&self, challenge: Scalar) -> Result<SchnorrEquation> {
        self.row.get_elements()[1..].iter().try_for_each(|bytes| decode_point(bytes).map(drop))?;
        self.proof.decode(&self.row.get_ephemeral_point(), challenge)
    }
}

impl VerifiedRow {
    pub fn get_row(&self) -> &Row {
        &self.0
    }
}
