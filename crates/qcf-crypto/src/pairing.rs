//! Pairings with precomputed lines: the only calls into blst that have no safe wrapper.
#![allow(unsafe_code)]

use blst::{blst_fp6, blst_fp12, blst_miller_loop_lines, blst_precompute_lines};
use blstrs::{G1Affine, G2Affine};
use zeroize::{Zeroize, Zeroizing};

/// The number of line functions that blst reads and writes.
const LINE_COUNT: usize = 68;

/// The Miller-loop lines of a secret G2 point, zeroized on drop.
pub(crate) struct Lines(Box<[blst_fp6; LINE_COUNT]>);

impl Lines {
    pub(crate) fn new(point: &G2Affine) -> Self {
        let mut lines = Box::new([blst_fp6::default(); LINE_COUNT]);
        // SAFETY: `lines` has the LINE_COUNT elements that blst writes, and `point` is initialized.
        unsafe { blst_precompute_lines(lines.as_mut_ptr(), point.as_ref()) };
        Self(lines)
    }

    /// Returns the big-endian encoding of the pairing of `point` with the prepared point.
    pub(crate) fn pair(&self, point: &G1Affine) -> Zeroizing<[u8; 576]> {
        let mut value = blst_fp12::default();
        // SAFETY: `self.0` has the LINE_COUNT elements that blst reads, and `point` is initialized.
        unsafe { blst_miller_loop_lines(&mut value, self.0.as_ptr(), point.as_ref()) };
        Zeroizing::new(value.final_exp().to_bendian())
    }
}

impl Drop for Lines {
    fn drop(&mut self) {
        let elements =
            self.0.iter_mut().flat_map(|line| &mut line.fp2).flat_map(|pair| &mut pair.fp);
        elements.for_each(|element| element.l.zeroize());
    }
}
