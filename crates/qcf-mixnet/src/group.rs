//! Encodings, hashes and bulk operations of ristretto255.

pub(crate) use curve25519_dalek::{RistrettoPoint as Point, Scalar};
use curve25519_dalek::{
    ristretto::CompressedRistretto,
    traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul},
};
use qcf_crypto::{
    Digest, define_byte_array,
    meter::{self, Operation},
};
use rand::CryptoRng;
use rayon::prelude::*;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::error::{MixnetError, Result, require};

/// The terms of one variable-time multiplication. Its fixed cost is that of about 260 terms.
const PUBLIC_CHUNK_LENGTH: usize = 8192;
/// The terms of one constant-time multiplication, whose tables take 1,280 bytes for each.
const SECRET_CHUNK_LENGTH: usize = 128;
/// The points that share one field inversion.
const COMPRESSION_CHUNK_LENGTH: usize = 256;

define_byte_array!(
    /// A compressed ristretto255 point, not yet checked.
    PointBytes,
    32
);

define_byte_array!(
    /// A little-endian scalar, not yet checked.
    ScalarBytes,
    32
);

/// The encoding of a point or a scalar inside a longer byte string.
pub(crate) type Element = [u8; 32];

impl PointBytes {
    pub(crate) fn encode(point: &Point) -> Self {
        Self(point.compress().0)
    }

    pub(crate) fn decode(&self) -> Result<Point> {
        decode_point(&self.0)
    }

    /// Also refuses the identity.
    pub(crate) fn decode_key(&self) -> Result<Point> {
        let point = self.decode()?;
        require(!point.is_identity(), MixnetError::IdentityPoint)?;
        Ok(point)
    }
}

impl ScalarBytes {
    pub(crate) fn encode(scalar: &Scalar) -> Self {
        Self(scalar.to_bytes())
    }

    pub(crate) fn decode(&self) -> Result<Scalar> {
        decode_scalar(&self.0)
    }
}

pub(crate) fn decode_point(bytes: &Element) -> Result<Point> {
    CompressedRistretto(*bytes).decompress().ok_or(MixnetError::InvalidPoint)
}

pub(crate) fn decode_scalar(bytes: &Element) -> Result<Scalar> {
    Scalar::from_canonical_bytes(*bytes).into_option().ok_or(MixnetError::InvalidScalar)
}

/// Decodes each of `elements` in parallel. `decode` must have only one error, so that the result
/// does not depend on the order.
pub(crate) fn decode_all<T: Copy + Default + Send>(
    elements: &[Element],
    decode: impl Fn(&Element) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    // Each thread takes the page faults of its own part.
    let mut values: Vec<T> = rayon::iter::repeat_n(T::default(), elements.len()).collect();
    (values.par_iter_mut().zip(elements))
        .try_for_each(|(value, bytes)| decode(bytes).map(|decoded| *value = decoded))?;
    Ok(values)
}

pub(crate) fn encode_points(points: &[Point]) -> Vec<Element> {
    points.par_iter().map(|point| point.compress().0).collect()
}

/// Returns the encoding of `2 * compute_half(index)` for each index below `count`, which costs a
/// sixth of encoding any other point.
pub(crate) fn encode_doubles(
    count: usize,
    compute_half: impl Fn(usize) -> Point + Sync,
) -> Vec<Element> {
    let mut elements = vec![[0; 32]; count];
    elements.par_chunks_mut(COMPRESSION_CHUNK_LENGTH).enumerate().for_each(|(index, chunk)| {
        let start = index * COMPRESSION_CHUNK_LENGTH;
        let halves: Vec<Point> = (start..start + chunk.len()).map(&compute_half).collect();
        for (element, point) in chunk.iter_mut().zip(Point::double_and_compress_batch(&halves)) {
            *element = point.0;
        }
    });
    elements
}

/// Returns the sum of `scalars[index] * get_point(index)`, in a time that depends on the scalars.
pub(crate) fn multiply_public<'a>(
    scalars: &[Scalar],
    get_point: impl Fn(usize) -> &'a Point + Sync,
) -> Point {
    sum_chunks(scalars, PUBLIC_CHUNK_LENGTH, |chunk, indexes| {
        Point::vartime_multiscalar_mul(chunk, indexes.map(&get_point))
    })
}

/// Returns the same as [`multiply_public`], in constant time.
pub(crate) fn multiply_secret<'a>(
    scalars: &[Scalar],
    get_point: impl Fn(usize) -> &'a Point + Sync,
) -> Point {
    sum_chunks(scalars, SECRET_CHUNK_LENGTH, |chunk, indexes| {
        Point::multiscalar_mul(chunk, indexes.map(&get_point))
    })
}

fn sum_chunks(
    scalars: &[Scalar],
    max_length: usize,
    multiply: impl Fn(&[Scalar], std::ops::Range<usize>) -> Point + Sync,
) -> Point {
    let length = scalars.len().div_ceil(scalars.len().div_ceil(max_length).max(1)).max(1);
    (scalars.par_chunks(length).enumerate())
        .map(|(index, chunk)| multiply(chunk, index * length..index * length + chunk.len()))
        .sum()
}

pub(crate) fn sum_products(left: &[Scalar], right: &[Scalar]) -> Scalar {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

pub(crate) fn draw_scalars(count: usize, rng: &mut impl CryptoRng) -> Zeroizing<Vec<Scalar>> {
    Zeroizing::new((0..count).map(|_| Scalar::random(rng)).collect())
}

/// Returns the point at which the DKG's polynomials give the shares of `server`.
pub(crate) fn get_abscissa(server: u16) -> Scalar {
    Scalar::from(u32::from(server) + 1)
}

/// Returns the Lagrange coefficients at zero of the distinct `servers`.
pub(crate) fn compute_lagrange_coefficients(servers: &[u16]) -> Vec<Scalar> {
    let abscissas: Vec<Scalar> = servers.iter().copied().map(get_abscissa).collect();
    let mut denominators: Vec<Scalar> = (abscissas.iter())
        .map(|own| abscissas.iter().map(|x| if x == own { *own } else { x - own }).product())
        .collect();
    Scalar::invert_batch_alloc(&mut denominators);
    let product: Scalar = abscissas.iter().product();
    denominators.iter().map(|inverse| product * inverse).collect()
}

pub(crate) fn derive_scalar(seed: &Digest, index: usize) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&expand_seed(seed, index))
}

pub(crate) fn derive_point(seed: &Digest, index: usize) -> Point {
    Point::from_uniform_bytes(&expand_seed(seed, index))
}

/// Returns `count` scalars of 128 bits.
pub(crate) fn derive_weights(seed: &Digest, count: usize) -> Vec<Scalar> {
    let split_block = |index| -> [Scalar; 4] {
        let block = expand_seed(seed, index);
        std::array::from_fn(|part| u128::from_le_bytes(block.as_chunks().0[part]).into())
    };
    (0..count.div_ceil(4)).flat_map(split_block).take(count).collect()
}

fn expand_seed(seed: &Digest, index: usize) -> Zeroizing<[u8; 64]> {
    let hasher = Sha512::new().chain_update(seed.0).chain_update((index as u64).to_le_bytes());
    Zeroizing::new(hasher.finalize().into())
}

/// Records the cost of encoding or decoding `count` points.
pub(crate) fn record_codings(count: usize) {
    meter::record(Operation::RistrettoCoding, count);
}

/// Records the cost of `count` multiscalar multiplications of `term_count` terms each.
pub(crate) fn record_multiplications(count: usize, term_count: usize) {
    meter::record(Operation::RistrettoMultiplication, count);
    meter::record(Operation::RistrettoTerm, count * term_count);
}
