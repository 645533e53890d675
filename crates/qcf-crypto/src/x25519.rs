//! X25519 in AWS-LC, with keys from the operating system's generator.
//!
//! AWS-LC's own generator is never used. Its first call collects CPU jitter, which takes a phone
//! about 100 ms, and only a variable in the build's environment can turn that off.

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use rand::{Rng, rand_core::UnwrapErr, rngs::SysRng};
use zeroize::Zeroizing;

use crate::CryptoError;

pub const KEY_SIZE: usize = 32;

/// AWS-LC zeroizes it on drop.
pub struct PrivateKey {
    inner: agreement::PrivateKey,
    public_key: [u8; KEY_SIZE],
}

impl PrivateKey {
    pub fn generate() -> Self {
        let mut bytes = Zeroizing::new([0; KEY_SIZE]);
        UnwrapErr(SysRng).fill_bytes(&mut *bytes);
        Self::from_bytes(&bytes)
    }

    pub fn from_bytes(bytes: &[u8; KEY_SIZE]) -> Self {
        let inner = agreement::PrivateKey::from_private_key(&X25519, bytes)
            .expect("every 32 bytes are an X25519 key");
        let public_key = inner.compute_public_key().expect("an X25519 key has a public half");
        Self { inner, public_key: std::array::from_fn(|index| public_key.as_ref()[index]) }
    }

    pub fn get_public_key(&self) -> &[u8; KEY_SIZE] {
        &self.public_key
    }

    /// Refuses a `public_key` of the wrong size or of small order.
    pub fn compute_shared_secret(
        &self,
        public_key: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, CryptoError> {
        // AWS-LC would also accept a DER encoding.
        let public_key: [u8; KEY_SIZE] =
            public_key.try_into().map_err(|_| CryptoError::InvalidPoint)?;
        let public_key = UnparsedPublicKey::new(&X25519, public_key);
        agreement::agree(&self.inner, public_key, CryptoError::InvalidPoint, |secret| {
            Ok(Zeroizing::new(secret.to_vec()))
        })
    }
}
