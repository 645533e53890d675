//! Identity-based encryption, key shares and signatures for qcf, without I/O.
//!
//! Every primitive comes from a library; this crate fixes how qcf combines and labels them.

#[macro_use]
mod byte_array;

pub mod aead;
pub mod ed25519;
pub mod hash;
pub mod ibe;
pub mod kem;
pub mod meter;
pub mod multisig;
mod pairing;
pub mod reshare;
pub mod sealing;
pub mod threshold;
pub mod uniform_point;
pub mod work;
pub mod x25519;

pub use hash::Digest;

/// Why a key, point or signature was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error("point is the identity, is not on the curve or is outside the prime-order subgroup")]
    InvalidPoint,
    #[error("secret scalar is zero or not below the group order")]
    InvalidScalar,
    #[error("signature does not verify")]
    InvalidSignature,
    #[error("the shares do not match their commitments, or have the wrong count")]
    InvalidSharing,
}
