//! ChaCha20-Poly1305 with an all-zero nonce, for keys that encrypt exactly one message.

use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};

pub const TAG_SIZE: usize = 16;

/// Encrypts `buffer` in place and returns the tag. `key` must never encrypt another message.
pub fn seal(key: &[u8; 32], associated_data: &[u8], buffer: &mut [u8]) -> [u8; TAG_SIZE] {
    ChaCha20Poly1305::new(key.into())
        .encrypt_inout_detached(&Nonce::default(), associated_data, buffer.into())
        .expect("buffer is below the ChaCha20 length limit")
        .into()
}

/// Decrypts `buffer` in place and returns whether `tag` is valid.
#[must_use]
pub fn open(
    key: &[u8; 32],
    associated_data: &[u8],
    buffer: &mut [u8],
    tag: &[u8; TAG_SIZE],
) -> bool {
    ChaCha20Poly1305::new(key.into())
        .decrypt_inout_detached(&Nonce::default(), associated_data, buffer.into(), tag.into())
        .is_ok()
}
