//! Rows, lists of rows with their digests, and the derived cover.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, define_byte_array,
    hash::{encode_labeled, hash_labeled, hash_parts},
};
use rayon::prelude::*;

use crate::{
    COLUMN_COUNT, MAX_ROW_COUNT, ROW_SIZE, SLICE_ROW_COUNT,
    codec::{implement_borsh_as_bytes, implement_opaque_debug},
    error::{MixnetError, Result, require, require_range},
    group::{Element, Point, PointBytes, decode_all, decode_point, derive_point, encode_points},
};

const SLICE_SIZE: usize = SLICE_ROW_COUNT * ROW_SIZE;

define_byte_array!(
    /// One ElGamal ciphertext of 12 compressed points, not yet checked.
    Row,
    ROW_SIZE
);

/// Names a batch. A slot can have several.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchContext {
    pub network_id: Digest,
    pub key_number: u64,
    pub slot: u64,
    pub index: u32,
}

/// The output of a hop: 1 to [`MAX_ROW_COUNT`] rows, with their digest. A clone shares the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct RowList {
    digest: Digest,
    slice_digests: Vec<Digest>,
    bytes: Arc<Vec<u8>>,
}

/// The input of a hop, as valid points. It takes 1,920 bytes for each row.
pub struct DecodedRows {
    pub(crate) digest: Digest,
    /// By row, then by column.
    pub(crate) points: Vec<Point>,
}

implement_borsh_as_bytes!(RowList, RowList::get_size(MAX_ROW_COUNT));
implement_opaque_debug!(RowList, DecodedRows);

impl Row {
    /// Returns `r * G`.
    pub fn get_ephemeral_point(&self) -> PointBytes {
        PointBytes(self.get_elements()[0])
    }

    pub(crate) fn get_elements(&self) -> &[Element] {
        self.0.as_chunks().0
    }
}

impl BatchContext {
    /// Returns the cover row with index `cover_index`, which counts from the first cover row.
    pub fn derive_cover_row(&self, cover_index: u32) -> Row {
        let (seed, mut row) = (self.derive_cover_seed(), Row([0; ROW_SIZE]));
        for (column, element) in row.0.as_chunks_mut().0.iter_mut().enumerate() {
            *element =
                derive_point(&seed, cover_index as usize * COLUMN_COUNT + column).compress().0;
        }
        row
    }

    /// Returns the digest of [`DecodedRows::create_first_input`], without a curve operation. It
    /// covers the cover through the values that determine it.
    pub fn compute_input_digest(&self, envelope_rows: &[Row], cover_count: u32) -> Digest {
        hash_labeled("qcf-v1-mixing-first-input", &(self, envelope_rows, cover_count))
    }

    fn derive_cover_seed(&self) -> Digest {
        hash_labeled("qcf-v1-mixing-cover", self)
    }
}

impl RowList {
    /// Returns the length of [`Self::as_bytes`].
    pub const fn get_size(row_count: usize) -> usize {
        row_count.saturating_mul(ROW_SIZE)
    }

    /// Checks the length and computes the digest.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self> {
        let size = bytes.len();
        require(size.is_multiple_of(ROW_SIZE), MixnetError::WrongSize { name: "row list", size })?;
        require_row_count(size / ROW_SIZE)?;
        let slice_digests: Vec<Digest> = bytes.chunks(SLICE_SIZE).map(hash_slice).collect();
        Ok(Self { digest: hash_slice_digests(&slice_digests), slice_digests, bytes: bytes.into() })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_row_count(&self) -> usize {
        self.bytes.len() / ROW_SIZE
    }

    /// Returns one digest for each slice. With them, a slice's bytes can be checked alone.
    pub fn get_slice_digests(&self) -> &[Digest] {
        &self.slice_digests
    }

    pub fn get_slice_bytes(&self, slice_index: u32) -> Option<&[u8]> {
        self.bytes.chunks(SLICE_SIZE).nth(slice_index as usize)
    }

    /// Returns the item of [`Self::get_slice_digests`] for a slice with these bytes.
    pub fn hash_slice(bytes: &[u8]) -> Digest {
        hash_slice(bytes)
    }

    /// Returns the digest of the list with these slices.
    pub fn hash_slice_digests(slice_digests: &[Digest]) -> Digest {
        hash_slice_digests(slice_digests)
    }

    pub fn decode(&self) -> Result<DecodedRows> {
        let points = decode_all(self.bytes.as_chunks().0, decode_point)?;
        Ok(DecodedRows { digest: self.digest, points })
    }

    pub(crate) fn encode(points: &[Point]) -> Result<Self> {
        Self::from_bytes(encode_points(points).into_flattened())
    }
}

impl DecodedRows {
    /// Returns the input of hop 0: `envelope_rows`, followed by `cover_count` derived rows. Each of
    /// `envelope_rows` must have passed [`SealedRow::verify`](crate::SealedRow::verify).
    pub fn create_first_input(
        batch: &BatchContext,
        envelope_rows: &[Row],
        cover_count: u32,
    ) -> Result<Self> {
        let row_count = envelope_rows.len().saturating_add(cover_count as usize);
        require_row_count(row_count)?;
        let mut points = vec![Point::default(); row_count * COLUMN_COUNT];
        let (envelopes, cover) = points.split_at_mut(envelope_rows.len() * COLUMN_COUNT);
        envelopes.par_iter_mut().enumerate().try_for_each(|(index, point)| {
            let bytes = &envelope_rows[index / COLUMN_COUNT].get_elements()[index % COLUMN_COUNT];
            decode_point(bytes).map(|decoded| *point = decoded)
        })?;
        let seed = batch.derive_cover_seed();
        cover
            .par_iter_mut()
            .enumerate()
            .for_each(|(index, point)| *point = derive_point(&seed, index));
        Ok(Self { digest: batch.compute_input_digest(envelope_rows, cover_count), points })
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_row_count(&self) -> usize {
        self.points.len() / COLUMN_COUNT
    }

    /// Returns the function from a row index to its point in `column`.
    pub(crate) fn select_column<'a>(&'a self, column: usize) -> impl Fn(usize) -> &'a Point + Sync {
        move |row| &self.points[row * COLUMN_COUNT + column]
    }
}

pub(crate) fn require_row_count(row_count: usize) -> Result<()> {
    require_range("row count", row_count, 1..=MAX_ROW_COUNT)
}

pub(crate) fn hash_slice(bytes: &[u8]) -> Digest {
    hash_with_bytes("qcf-v1-mixing-slice-rows", &(), bytes)
}

pub(crate) fn hash_slice_digests(slice_digests: &[Digest]) -> Digest {
    hash_labeled("qcf-v1-mixing-rows", &slice_digests)
}

/// Returns the labeled hash of `(header, bytes)`, without copying `bytes` or prefixing their length.
pub(crate) fn hash_with_bytes(label: &str, header: &impl BorshSerialize, bytes: &[u8]) -> Digest {
    hash_parts(&[&encode_labeled(label, header), bytes])
}
