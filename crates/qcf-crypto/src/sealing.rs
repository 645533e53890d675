//! HPKE (RFC 9180) in base mode with X25519, HKDF-SHA-256 and ChaCha20-Poly1305, for key shares in
//! transit and for envelopes.

use hpke::{Deserializable, HpkeError, Kem as _, OpModeR, OpModeS, Serializable};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use zeroize::Zeroizing;

use crate::CryptoError;

type Kem = crate::kem::X25519Kem;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ChaCha20Poly1305;

const ENCAPSULATED_KEY_SIZE: usize = 32;
const EXPORTER_CONTEXT: &[u8] = b"qcf-v1-export";

define_byte_array!(
    /// An X25519 public key.
    SealingKey,
    32
);

/// The secret key of a [`SealingKey`], zeroized on drop.
pub struct OpeningKey(<Kem as hpke::Kem>::PrivateKey);

/// The secret that both ends of one HPKE context derive from it.
pub type Export = Zeroizing<[u8; 32]>;

impl SealingKey {
    /// Returns the encapsulated key followed by the ciphertext. Refuses a key of small order.
    pub fn seal(
        &self,
        info: &[u8],
        plaintext: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, CryptoError> {
        self.seal_with_export(info, plaintext, rng).map(|(sealed, _)| sealed)
    }

    /// Like [`Self::seal`], and returns the context's export too.
    pub fn seal_with_export(
        &self,
        info: &[u8],
        plaintext: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<(Vec<u8>, Export), CryptoError> {
        let mut seal = || {
            let key = Deserializable::from_bytes(&self.0)?;
            let (encapsulated_key, mut context) =
                hpke::setup_sender_with_rng::<Aead, Kdf, Kem>(&OpModeS::Base, &key, info, rng)?;
            let (ciphertext, mut export) = (context.seal(plaintext, &[])?, Export::default());
            context.export(EXPORTER_CONTEXT, export.as_mut_slice())?;
            Ok(([encapsulated_key.to_bytes().as_slice(), &ciphertext].concat(), export))
        };
        seal().map_err(|_: HpkeError| CryptoError::InvalidPoint)
    }

    /// Refuses a key of small order, which is all that [`Self::seal`] refuses.
    pub fn validate(&self) -> Result<(), CryptoError> {
        self.seal(&[], &[], &mut StdRng::seed_from_u64(0)).map(drop)
    }
}

impl OpeningKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Kem::gen_keypair_with_rng(rng).0)
    }

    /// `DeriveKeyPair` of RFC 9180.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Kem::derive_keypair(seed).0)
    }

    pub fn get_sealing_key(&self) -> SealingKey {
        SealingKey(Kem::sk_to_pk(&self.0).to_bytes().into())
    }

    /// Returns `None` unless `sealed` was sealed to this key under `info`.
    pub fn open(&self, info: &[u8], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.open_with_export(info, sealed).map(|(plaintext, _)| plaintext)
    }

    /// Like [`Self::open`], and returns the context's export too.
    pub fn open_with_export(
        &self,
        info: &[u8],
        sealed: &[u8],
    ) -> Option<(Zeroizing<Vec<u8>>, Export)> {
        let (encapsulated_key, ciphertext) = sealed.split_at_checked(ENCAPSULATED_KEY_SIZE)?;
        let encapsulated_key = Deserializable::from_bytes(encapsulated_key).ok()?;
        let mut context = hpke::setup_receiver::<Aead, Kdf, Kem>(
            &OpModeR::Base,
            &self.0,
            &encapsulated_key,
            info,
        )
        .ok()?;
        let plaintext = Zeroizing::new(context.open(ciphertext, &[]).ok()?);
        let mut export = Export::default();
        context.export(EXPORTER_CONTEXT, export.as_mut_slice()).ok()?;
        Some((plaintext, export))
    }
}

#[cfg(test)]
mod tests {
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
    fn the_hpke_crates_own_kem_derives_the_same_key_and_opens_a_message() {
        type Reference = hpke::kem::X25519HkdfSha256;
        let key = OpeningKey::from_seed(&[1; 32]).get_sealing_key();
        let sealed = key.seal(b"info", b"share", &mut StdRng::seed_from_u64(1)).unwrap();
        let (encapsulated_key, ciphertext) = sealed.split_at(ENCAPSULATED_KEY_SIZE);
        let plaintext = hpke::single_shot_open::<Aead, Kdf, Reference>(
            &OpModeR::Base,
            &Reference::derive_keypair(&[1; 32]).0,
            &Deserializable::from_bytes(encapsulated_key).unwrap(),
            b"info",
            ciphertext,
            &[],
        );
        assert_eq!(plaintext.unwrap(), b"share");
    }

    #[test]
    fn key_of_small_order_is_refused() {
        assert!(
            SealingKey([0; 32]).seal(b"info", b"share", &mut StdRng::seed_from_u64(1)).is_err()
        );
    }
}
