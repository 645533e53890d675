//! An encoding of G1 points in which every 48 bytes are a point, and a random point is random bytes.
//!
//! `docs/reference/mixing-proofs.md` specifies it. A compressed point would tell a real row from cover.

use blstrs::{G1Affine, G1Projective, Scalar};
use crypto_bigint::{NonZero, U384};
use group::{Group, ff::Field};
use rand::{CryptoRng, RngExt};

use crate::{CryptoError, ibe::G1Bytes};

/// The modulus p of the base field of BLS12-381.
const MODULUS: NonZero<U384> = NonZero::<U384>::new_unwrap(U384::from_be_hex(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
));
/// The multiplier `h_eff` of RFC 9380, which maps every curve point into G1.
const EFFECTIVE_COFACTOR: u64 = 0xd201_0000_0001_0001;
/// The number of multiples of p below 2^383, with 0.
const MULTIPLE_COUNT: u8 = 5;
/// The encoder draws offsets below this. Random bytes have a larger one with probability 2^-32.
const OFFSET_COUNT: u8 = 32;
/// The bit of an encoding's first byte that selects the larger y.
const SIGN_BIT: u8 = 0x80;
/// The flags in the first byte of a compressed point.
const COMPRESSED_FLAG: u8 = 0x80;
const LARGER_Y_FLAG: u8 = 0x20;
const FLAG_MASK: u8 = 0xe0;

define_byte_array!(
    /// One of the about 2^129 encodings of a G1 point.
    UniformPoint,
    48
);

impl UniformPoint {
    /// Draws uniformly among the encodings of `point`, in about 16 trials. It needs no secret.
    pub fn encode(point: &G1Bytes, rng: &mut impl CryptoRng) -> Result<Self, CryptoError> {
        let target = G1Projective::from(point.decode()?);
        let inverse = Scalar::from(EFFECTIVE_COFACTOR).invert().expect("the cofactor is not zero");
        loop {
            // The preimage has the cofactor component of a random point.
            let random_point = Self(rng.random()).find_curve_point();
            let preimage = random_point + (target - clear_cofactor(&random_point)) * inverse;
            let preimage = G1Affine::from(preimage);
            let (offset, multiple) =
                (rng.random_range(0..OFFSET_COUNT), rng.random_range(0..MULTIPLE_COUNT));
            if let Some(candidate) = Self::create_candidate(&preimage, offset, multiple)
                && candidate.find_curve_point() == preimage
            {
                return Ok(candidate);
            }
        }
    }

    /// Returns a point of G1 other than the identity, for any bytes.
    pub fn decode(&self) -> G1Bytes {
        let point = clear_cofactor(&self.find_curve_point());
        let point = if point.is_identity().into() { G1Projective::generator() } else { point };
        G1Bytes(point.to_compressed())
    }

    /// Returns the sign of `point` with `(x - offset) mod p + multiple * p`, if that has 383 bits.
    fn create_candidate(point: &G1Affine, offset: u8, multiple: u8) -> Option<Self> {
        let mut x = point.to_compressed();
        let sign = if x[0] & LARGER_Y_FLAG == 0 { 0 } else { SIGN_BIT };
        x[0] &= !FLAG_MASK;
        let start = U384::from_be_slice(&x).sub_mod(&U384::from_u8(offset), &MODULUS);
        let value = start.wrapping_add(&MODULUS.wrapping_mul(&U384::from_u8(multiple)));
        let mut bytes: [u8; 48] = value.to_be_bytes().into();
        (bytes[0] & SIGN_BIT == 0).then(|| {
            bytes[0] |= sign;
            Self(bytes)
        })
    }

    /// Returns the first curve point whose x is not zero and is at or after the encoded value.
    fn find_curve_point(&self) -> G1Affine {
        let mut value = self.0;
        let flags = COMPRESSED_FLAG | if value[0] & SIGN_BIT == 0 { 0 } else { LARGER_Y_FLAG };
        value[0] &= !SIGN_BIT;
        let mut x = U384::from_be_slice(&value).rem_vartime(&MODULUS);
        loop {
            let mut compressed: [u8; 48] = x.to_be_bytes().into();
            compressed[0] |= flags;
            if x != U384::ZERO
                && let Some(point) = G1Affine::from_compressed_unchecked(&compressed).into_option()
            {
                return point;
            }
            x = x.add_mod(&U384::ONE, &MODULUS);
        }
    }
}

fn clear_cofactor(point: &G1Affine) -> G1Projective {
    multiply_on_curve(point, EFFECTIVE_COFACTOR)
}

/// The library's multiplication uses an endomorphism, and so is wrong outside G1.
fn multiply_on_curve(point: &G1Affine, multiplier: u64) -> G1Projective {
    (0..u64::BITS).rev().fold(G1Projective::identity(), |sum, bit| {
        if multiplier >> bit & 1 == 1 { sum.double() + point } else { sum.double() }
    })
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::ibe::Ephemeral;

    const SAMPLE_COUNT: usize = 600;

    /// Returns the sign, the multiple of p, the offset up to 4, and whether the curve point has a
    /// component of order 3. That is what an observer can compute from an encoding.
    fn compute_features(encoding: &UniformPoint) -> [usize; 4] {
        let (mut value, point) = (encoding.0, encoding.find_curve_point());
        value[0] &= !SIGN_BIT;
        let (multiple, start) = U384::from_be_slice(&value).div_rem_vartime(&MODULUS);
        let mut x = point.to_compressed();
        x[0] &= !FLAG_MASK;
        let offset = U384::from_be_slice(&x).sub_mod(&start, &MODULUS);
        // The effective cofactor is 3 times a multiple of every other prime factor of the cofactor.
        let product = multiply_on_curve(&point, EFFECTIVE_COFACTOR / 3);
        let has_order_3 = !bool::from(G1Affine::from(product).is_torsion_free());
        let get_low_byte = |value: U384| usize::from(value.to_le_bytes()[0]);
        let sign = usize::from(encoding.0[0] >> 7);
        [sign, get_low_byte(multiple), get_low_byte(offset).min(4), has_order_3.into()]
    }

    /// Returns, for each feature, whether its distributions differ at a significance of 0.001.
    fn compare_with_random_bytes(encodings: impl Iterator<Item = UniformPoint>) -> [bool; 4] {
        let mut rng = StdRng::seed_from_u64(2);
        let mut counts = [[[0.0_f64; 2]; 5]; 4];
        for encoding in encodings {
            for (sample, encoding) in [encoding, UniformPoint(rng.random())].iter().enumerate() {
                for (feature, value) in compute_features(encoding).into_iter().enumerate() {
                    counts[feature][value][sample] += 1.0;
                }
            }
        }
        counts.map(|bins| {
            let terms =
                bins.map(|[first, second]| (first - second).powi(2) / (first + second).max(1.0));
            terms.iter().sum::<f64>() > 18.5
        })
    }

    fn draw_points() -> impl Iterator<Item = G1Bytes> {
        let mut rng = StdRng::seed_from_u64(1);
        (0..SAMPLE_COUNT).map(move |_| Ephemeral::generate(&mut rng).get_point())
    }

    #[test]
    fn encodings_decode_to_their_point_and_look_like_random_bytes() {
        let mut rng = StdRng::seed_from_u64(3);
        let encodings = draw_points().map(|point| {
            let encoding = UniformPoint::encode(&point, &mut rng).unwrap();
            assert_eq!(encoding.decode(), point);
            encoding
        });
        assert_eq!(compare_with_random_bytes(encodings), [false; 4]);
    }

    #[test]
    fn bare_x_coordinates_differ_from_random_bytes_in_every_feature() {
        let encodings = draw_points().map(|G1Bytes(mut x)| {
            x[0] &= !FLAG_MASK;
            UniformPoint(x)
        });
        assert_eq!(compare_with_random_bytes(encodings), [true; 4]);
    }

    #[test]
    fn sign_bit_negates_the_point() {
        let mut encoding = UniformPoint([1; 48]);
        let point = encoding.decode().decode().unwrap();
        encoding.0[0] |= SIGN_BIT;
        assert_eq!(encoding.decode().decode(), Ok(-point));
    }

    #[test]
    fn point_that_the_cofactor_cancels_decodes_to_the_generator() {
        let point = UniformPoint([1; 48]).find_curve_point();
        let inverse = Scalar::from(EFFECTIVE_COFACTOR).invert().unwrap();
        let torsion_point = G1Affine::from(point - clear_cofactor(&point) * inverse);
        let encoding = UniformPoint::create_candidate(&torsion_point, 0, 0).unwrap();
        assert_eq!(encoding.decode().0, G1Projective::generator().to_compressed());
    }
}
