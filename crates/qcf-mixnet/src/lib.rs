//! Proven shuffles, threshold decryption and key generation for qcf, without I/O or a clock.
//!
//! `docs/reference/mixing-proofs.md` specifies every byte. In the order of use:
//!
//! 1. A [`Dkg`] gives everyone a [`KeySet`], and each server its [`KeyShares`].
//! 2. A sender encodes a [`RowPlaintext`] and seals it with a [`SealingSecret`]. Voters verify the
//!    [`SealedRow`].
//! 3. [`DecodedRows::create_first_input`] appends the derived cover to a batch's rows.
//! 4. Each hop's author consumes a [`ShuffleSecret`], and attesters verify its [`ShuffleProof`].
//! 5. Servers decrypt each [`Slice`] of the last output, and voters verify a [`SliceStatement`].
//!
//! Wire types hold compressed points and are not yet checked. Bulk work runs on rayon's current
//! pool, and no result depends on its thread count. What voters run records its cost in
//! [`qcf_crypto::meter`], on the calling thread.

mod codec;
mod decryption;
mod dkg;
mod envelope;
mod error;
mod group;
mod keys;
mod plaintext;
mod rows;
mod shuffle;
mod sigma;
mod slice_check;
#[cfg(test)]
mod tests;

pub use decryption::{ShareList, Slice, SliceContext, SlicePlaintexts, VerifiedShareList};
pub use dkg::{
    Complaint, Dealing, DealtShares, Dkg, DkgContext, Opening, ReceiverKey, ReceiverSecret,
    VerifiedComplaint, VerifiedDealing,
};
pub use envelope::{EnvelopeContext, RowOpening, SealedRow, SealingSecret, VerifiedRow};
pub use error::MixnetError;
pub use group::{PointBytes, ScalarBytes};
pub use keys::{DecodedKey, DecodedKeySet, EncryptionKey, KeySet, KeyShares};
pub use plaintext::{RecordParts, RowPlaintext};
pub use rows::{BatchContext, DecodedRows, Row, RowList};
pub use shuffle::{HopContext, Shuffle, ShuffleProof, ShuffleSecret};
pub use sigma::{EqualityProof, SchnorrProof};
pub use slice_check::{CheckShare, SliceStatement, VerifiedSlice};

/// The number of plaintext points in a row, and so of public keys and of DKG polynomials.
pub const KEY_COUNT: usize = 11;
/// The number of points in a row: `r * G`, and one for each key.
pub const COLUMN_COUNT: usize = KEY_COUNT + 1;
pub const ROW_SIZE: usize = 32 * COLUMN_COUNT;
pub const PLAINTEXT_SIZE: usize = 330;
/// The most rows of a batch, with its cover.
pub const MAX_ROW_COUNT: usize = 1 << 19;
/// The number of rows in each slice but the last.
pub const SLICE_ROW_COUNT: usize = 1024;
pub const MIN_THRESHOLD: u16 = 2;
pub const MAX_THRESHOLD: u16 = 43;
pub const MIN_SERVER_COUNT: u16 = 4;
pub const MAX_SERVER_COUNT: u16 = 128;
