//! SHA-256 and HKDF under a label for each use.

use borsh::BorshSerialize;
use hkdf::Hkdf;
use sha2::{Digest as _, Sha256};
use zeroize::Zeroizing;

use crate::meter::{self, Operation};

define_byte_array!(
    /// A SHA-256 output.
    Digest,
    32
);

/// Returns `borsh(label) || borsh(value)`: the input of every labeled hash and signature.
pub fn encode_labeled(label: &str, value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(label, value)).expect("encoding into a vector cannot fail")
}

/// Returns the SHA-256 of [`encode_labeled`]. Pass several values as a tuple.
pub fn hash_labeled(label: &str, value: &impl BorshSerialize) -> Digest {
    hash_parts(&[&encode_labeled(label, value)])
}

/// Returns the SHA-256 of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Digest {
    // The padding takes at least 9 bytes.
    let size: usize = parts.iter().map(|part| part.len()).sum();
    meter::record(Operation::HashBlock, (size + 9).div_ceil(64));
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    Digest(hasher.finalize().into())
}

/// Returns 32 bytes of HKDF-SHA-256 with salt `label`, key material `secret` and info `context`
/// concatenated.
pub fn derive_key(label: &str, secret: &[u8], context: &[&[u8]]) -> Zeroizing<[u8; 32]> {
    let mut key = Zeroizing::new([0; 32]);
    Hkdf::<Sha256>::new(Some(label.as_bytes()), secret)
        .expand_multi_info(context, key.as_mut_slice())
        .expect("32 bytes is a valid HKDF output length");
    key
}
