//! The 330 bytes that a row encrypts. Any bytes are a record, and a real record is random bytes.

use std::num::NonZeroU32;

use qcf_crypto::{aead::TAG_SIZE, ibe::G1Bytes, uniform_point::UniformPoint};
use rand::{CryptoRng, RngExt};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    KEY_COUNT, PLAINTEXT_SIZE,
    codec::implement_opaque_debug,
    error::{MixnetError, Result, require_range},
    group::{Element, Point, decode_point},
};

const SELECTOR_SIZE: usize = 6;
const MAX_SELECTOR: u64 = (1 << (8 * SELECTOR_SIZE)) - 1;
/// The bytes of a point's encoding that hold plaintext.
const EMBEDDED_RANGE: std::ops::Range<usize> = 1..31;
const EMBEDDED_SIZE: usize = PLAINTEXT_SIZE / KEY_COUNT;

/// A selector of 6 bytes, a [`UniformPoint`], a ciphertext and a tag.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub struct RowPlaintext(pub [u8; PLAINTEXT_SIZE]);

/// A record without its expiry, and the index of its log.
#[derive(Clone, PartialEq, Eq)]
pub struct RecordParts {
    pub mailbox: u32,
    /// U.
    pub point: G1Bytes,
    pub ciphertext: [u8; 260],
    pub tag: [u8; TAG_SIZE],
}

implement_opaque_debug!(RowPlaintext, RecordParts);

impl RowPlaintext {
    /// Draws uniformly among the plaintexts that decode to `parts`. Any U of G1 will do, but the
    /// result looks like cover only if U, the ciphertext and the tag look random and never repeat.
    pub fn encode(
        parts: &RecordParts,
        log_count: NonZeroU32,
        rng: &mut impl CryptoRng,
    ) -> Result<Self> {
        require_range("mailbox", parts.mailbox as usize, 0..=log_count.get() as usize - 1)?;
        let (mailbox, log_count) = (u64::from(parts.mailbox), u64::from(log_count.get()));
        let selector =
            mailbox + log_count * rng.random_range(0..=(MAX_SELECTOR - mailbox) / log_count);
        let point = UniformPoint::encode(&parts.point, rng);
        let point = point.map_err(|_| MixnetError::InvalidRecordPoint)?;
        let fields = (point, parts.ciphertext, parts.tag);
        let mut plaintext = Self([0; PLAINTEXT_SIZE]);
        let (head, tail) = plaintext.0.split_at_mut(SELECTOR_SIZE);
        head.copy_from_slice(&selector.to_le_bytes()[..SELECTOR_SIZE]);
        borsh::to_writer(tail, &fields).expect("the fields fill the plaintext");
        Ok(plaintext)
    }

    /// Returns a record for any bytes.
    pub fn decode(&self, log_count: NonZeroU32) -> RecordParts {
        let (head, tail) = self.0.split_at(SELECTOR_SIZE);
        let mut selector = [0; 8];
        selector[..SELECTOR_SIZE].copy_from_slice(head);
        let mailbox = (u64::from_le_bytes(selector) % u64::from(log_count.get())) as u32;
        let (point, ciphertext, tag): (UniformPoint, _, _) =
            borsh::from_slice(tail).expect("the fields fill the plaintext");
        RecordParts { mailbox, point: point.decode(), ciphertext, tag }
    }

    /// Draws, for each 30 bytes, uniformly among the about 4,096 points that hold them.
    pub(crate) fn embed(&self, rng: &mut impl CryptoRng) -> Zeroizing<[Point; KEY_COUNT]> {
        Zeroizing::new(std::array::from_fn(|index| {
            let mut bytes = Zeroizing::new([0; 32]);
            bytes[EMBEDDED_RANGE].copy_from_slice(&self.0.as_chunks::<EMBEDDED_SIZE>().0[index]);
            loop {
                // The lowest and the highest bit of every valid encoding are zero.
                (bytes[0], bytes[31]) = (rng.random::<u8>() & 0xfe, rng.random::<u8>() & 0x7f);
                if let Ok(point) = decode_point(&bytes) {
                    return point;
                }
            }
        }))
    }

    pub(crate) fn extract(points: &[Element; KEY_COUNT]) -> Self {
        let mut plaintext = Self([0; PLAINTEXT_SIZE]);
        for (chunk, point) in plaintext.0.chunks_exact_mut(EMBEDDED_SIZE).zip(points) {
            chunk.copy_from_slice(&point[EMBEDDED_RANGE]);
        }
        plaintext
    }
}
