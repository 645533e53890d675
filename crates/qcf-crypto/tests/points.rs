//! Invalid points are refused, and hashing to the curve agrees with py_ecc, which produced the
//! vectors.

use blstrs::{G1Affine, G2Affine, Scalar};
use qcf_crypto::{
    CryptoError, ed25519,
    ibe::{G1Bytes, IdentityKey, MasterPublicKey, hash_identity},
    multisig,
    threshold::{MasterShare, PublicPolynomial},
};

const MESSAGE: &[u8] = b"ada@news.example";
const SECRET: [u8; 32] = [7; 32];
/// `hash_to_G2(MESSAGE, IDENTITY_TAG)`.
const IDENTITY_POINT: &str = "a084e9abe50b7fb724119184a3bfea871952007436cfc208e31469f26af98414\
    dba12803c089532b36889d6a38a647891403d312a2cb603a13d775738b4bbf93\
    16ab7d7e69c1dc677d7f96a9958e6062d889b7680a05adb72bb409a18eebd0f9";
/// `SECRET * hash_to_G1(MESSAGE)` under the tag of the minimal-signature-size ciphersuite.
const SIGNATURE: &str = "8fa8e5a94535de32d16d0de3f4075e20890ba410463907ef411fcc0c912613e4\
    fb49dca81f2b19114113a9390176d5ba";
/// `map_to_curve(1)` before the cofactor is cleared.
const G1_OUTSIDE_SUBGROUP: &str = "b2b102f542ad7885a3af5aee959ec74f7995df741908854d631cf5855e7f0cd5\
    5fbd265471337c53623a484f4687b99e";
const G2_OUTSIDE_SUBGROUP: &str = "98149bb59a31b4a2358c0e5481a44d3df1048dcd9abbe16ce555f381158f776e\
    cda8d437ffb3dbc0f231b4f3dea15fc603e1b8c765baef609443db4bba1edfa6\
    8bf60259b287426bfe6796d2545fb1c9470ea9f47ad363add11ed7087dca4b27";

fn decode_hex<const N: usize>(text: &str) -> [u8; N] {
    hex::decode(text).unwrap().try_into().unwrap()
}

/// Returns the identity, the point with x = 0 (of order 3 in G1), an unreduced x, and `other`.
fn list_invalid_points<const N: usize>(other: &str) -> [[u8; N]; 4] {
    let encode_zero = |flags| std::array::from_fn(|index| if index == 0 { flags } else { 0 });
    [encode_zero(0xc0), encode_zero(0x80), [0x9f; N], decode_hex(other)]
}

#[test]
fn hashing_to_the_curve_matches_an_independent_library() {
    assert_eq!(hash_identity(MESSAGE).to_compressed(), decode_hex(IDENTITY_POINT));
    let key = multisig::SigningKey::from_bytes(&SECRET).unwrap();
    assert_eq!(key.sign(MESSAGE).0, decode_hex(SIGNATURE));
}

#[test]
fn signature_with_the_master_secret_is_no_decryption_key() {
    let secret = Scalar::from_bytes_be(&SECRET).unwrap();
    let issued = MasterShare::from_bytes(&SECRET).unwrap().issue_key_shares(&[MESSAGE]);
    assert_eq!(issued[..], (hash_identity(MESSAGE) * secret).to_compressed());
    // Our signatures are in the other group, and a standard signature in G2 has another tag.
    let key = blst::min_pk::SecretKey::from_bytes(&SECRET).unwrap();
    for suffix in ["NUL_", "AUG_", "POP_"] {
        let tag = format!("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_{suffix}");
        assert_ne!(issued[..], key.sign(MESSAGE, tag.as_bytes(), &[]).compress());
    }
}

#[test]
fn invalid_g1_points_are_refused_as_master_key_commitment_and_signature() {
    let on_curve = G1Affine::from_compressed_unchecked(&decode_hex(G1_OUTSIDE_SUBGROUP));
    assert!(bool::from(on_curve.is_some()));
    let key = multisig::SigningKey::from_bytes(&SECRET).unwrap().get_public_key();
    let valid = G1Bytes(decode_hex(SIGNATURE));
    PublicPolynomial::decode(&[valid, valid]).unwrap();
    for point in list_invalid_points(G1_OUTSIDE_SUBGROUP) {
        let signature = multisig::Signature(point);
        for error in [
            MasterPublicKey::decode(&G1Bytes(point)).err(),
            PublicPolynomial::decode(&[valid, G1Bytes(point)]).err(),
            multisig::verify([&key.decode().unwrap()], MESSAGE, &signature).err(),
            key.verify_possession(&signature).err(),
        ] {
            assert_eq!(error, Some(CryptoError::InvalidPoint), "{signature}");
        }
    }
}

#[test]
fn invalid_g2_points_are_refused_as_identity_key_and_signing_key() {
    let on_curve = G2Affine::from_compressed_unchecked(&decode_hex(G2_OUTSIDE_SUBGROUP));
    assert!(bool::from(on_curve.is_some()));
    IdentityKey::from_bytes(&decode_hex(IDENTITY_POINT)).unwrap();
    for point in list_invalid_points(G2_OUTSIDE_SUBGROUP) {
        assert_eq!(IdentityKey::from_bytes(&point).err(), Some(CryptoError::InvalidPoint));
        assert_eq!(multisig::PublicKeyBytes(point).decode().err(), Some(CryptoError::InvalidPoint));
    }
}

#[test]
fn ed25519_keys_of_small_order_are_refused() {
    // The points with y = 0 and y = 1 have order 4 and 1.
    for y in [0, 1] {
        let key = ed25519::PublicKey(std::array::from_fn(|index| if index == 0 { y } else { 0 }));
        assert_eq!(key.validate(), Err(CryptoError::InvalidPoint));
    }
}
