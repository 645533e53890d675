//! A table for thousands of multiplications of one point.

use std::time::Duration;

use blst::{blst_p2_affine, p2_affines};
use blstrs::{G2Affine, G2Projective, Scalar};
use group::{CurveAffine, Group};

use crate::meter;

/// The table then has 0.5 MB, and a product takes 43 additions.
const DIGIT_BITS: usize = 6;
const DIGIT_COUNT: usize = 255_usize.div_ceil(DIGIT_BITS);
const ROW_LENGTH: usize = (1 << DIGIT_BITS) - 1;
/// The price on the meter.
const ADDITION_COST: Duration = Duration::from_nanos(1400);

/// For each digit's position, the point times each nonzero digit.
pub struct Multiples(Vec<blst_p2_affine>);

impl Multiples {
    pub fn new(point: G2Affine) -> Self {
        meter::add(2 * ADDITION_COST * (DIGIT_COUNT * ROW_LENGTH) as u32);
        let (mut base, mut points) = (G2Projective::from(point), Vec::new());
        for _ in 0..DIGIT_COUNT {
            let mut multiple = base;
            for _ in 0..ROW_LENGTH {
                points.push(*multiple.as_ref());
                multiple += base;
            }
            base = multiple;
        }
        Self(p2_affines::from(&points).as_slice().to_vec())
    }

    /// Its time depends on `scalar`, which must be public.
    pub fn multiply(&self, scalar: &Scalar) -> G2Affine {
        meter::add(ADDITION_COST * DIGIT_COUNT as u32);
        let bytes = scalar.to_bytes_le();
        let get_bit = |index: usize| bytes.get(index / 8).map_or(0, |byte| byte >> (index % 8) & 1);
        let (mut sum, mut term) = (G2Projective::identity(), G2Affine::identity());
        for (position, row) in self.0.chunks(ROW_LENGTH).enumerate() {
            let digit: u8 =
                (0..DIGIT_BITS).map(|bit| get_bit(position * DIGIT_BITS + bit) << bit).sum();
            if let Some(index) = digit.checked_sub(1) {
                *term.as_mut() = row[usize::from(index)];
                sum += term;
            }
        }
        sum.into()
    }
}
