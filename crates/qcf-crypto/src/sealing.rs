//! HPKE (RFC 9180) in base mode with X25519, HKDF-SHA-256 and ChaCha20-Poly1305, for key shares in
//! transit.

use hpke::{
    Deserializable, Kem as _, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305,
    kdf::HkdfSha256,
};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::CryptoError;

type Kem = hpke::kem::X25519HkdfSha256;

const ENCAPSULATED_KEY_SIZE: usize = 32;

define_byte_array!(
    /// An X25519 public key.
    SealingKey,
    32
);

/// The secret key of a [`SealingKey`], zeroized on drop.
pub struct OpeningKey(<Kem as hpke::Kem>::PrivateKey);

impl SealingKey {
    /// Returns the encapsulated key followed by the ciphertext. Refuses a key of small order.
    pub fn seal(
        &self,
        info: &[u8],
        plaintext: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, CryptoError> {
        let key = Deserializable::from_bytes(&self.0).map_err(|_| CryptoError::InvalidPoint)?;
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal_with_rng::<
            ChaCha20Poly1305,
            HkdfSha256,
            Kem,
        >(
            &OpModeS::Base, &key, info, plaintext, &[], rng
        )
        .map_err(|_| CryptoError::InvalidPoint)?;
        Ok([encapsulated_key.to_bytes().as_slice(), &ciphertext].concat())
    }
}

impl OpeningKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Kem::gen_keypair_with_rng(rng).0)
    }

    pub fn get_sealing_key(&self) -> SealingKey {
        SealingKey(Kem::sk_to_pk(&self.0).to_bytes().into())
    }

    /// Returns `None` unless `sealed` was sealed to this key under `info`.
    pub fn open(&self, info: &[u8], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (encapsulated_key, ciphertext) = sealed.split_at_checked(ENCAPSULATED_KEY_SIZE)?;
        let encapsulated_key = Deserializable::from_bytes(encapsulated_key).ok()?;
        hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeR::Base,
            &self.0,
            &encapsulated_key,
            info,
            ciphertext,
            &[],
        )
        .ok()
        .map(Zeroizing::new)
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn only_the_same_key_and_info_open_a_message() {
        let mut rng = StdRng::seed_from_u64(1);
        let key = OpeningKey::generate(&mut rng);
        let sealed = key.get_sealing_key().seal(b"info", b"share", &mut rng).unwrap();
        assert_eq!(key.open(b"info", &sealed).unwrap().as_slice(), b"share");
        assert!(key.open(b"other", &sealed).is_none());
        assert!(key.open(b"info", &sealed[..20]).is_none());
        assert!(OpeningKey::generate(&mut rng).open(b"info", &sealed).is_none());
    }

    #[test]
    fn key_of_small_order_is_refused() {
        assert!(
            SealingKey([0; 32]).seal(b"info", b"share", &mut StdRng::seed_from_u64(1)).is_err()
        );
    }
}
