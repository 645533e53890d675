//! Encryption and authentication of profile rows.
//!
//! Every profile uses this code. Without a passphrase the key is derived from the header alone, so
//! it hides nothing and serves as a checksum.

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{aead, hash::derive_key};
use rand::RngExt;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::ProfileErrorKind;

/// The second recommended option of RFC 9106: 64 MiB, 3 passes, 4 lanes.
const ARGON2_MEMORY_KIB: u32 = 64 * 1024;
const ARGON2_PASS_COUNT: u32 = 3;
const ARGON2_LANE_COUNT: u32 = 4;

const NONCE_SIZE: usize = 16;

/// The upgrade to format version 5 changes the header. That stops a running process of an earlier
/// release, which would write rows without the manifest.
const KEY_CHECK_LABEL: &str = "qcf-v2-profile-check";
const VERSION_4_KEY_CHECK_LABEL: &str = "qcf-v1-profile-check";

/// What unlocks an encrypted profile.
#[derive(Clone, Copy)]
pub enum ProfileSecret<'a> {
    Passphrase(&'a str),
    /// 32 random bytes, which an app keeps in its platform's keystore.
    Key(&'a [u8; 32]),
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum SecretKind {
    None,
    Passphrase,
    Key,
}

/// The unencrypted part of a profile.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub secret_kind: SecretKind,
    salt: [u8; 32],
    key_check: [u8; 32],
    /// Tells a damaged header from a wrong passphrase.
    checksum: [u8; 32],
}

#[derive(Clone)]
pub(crate) struct Cipher {
    pub header: Header,
    key: Zeroizing<[u8; 32]>,
}

impl Header {
    pub fn decode(bytes: &[u8]) -> Result<Self, ProfileErrorKind> {
        let header = borsh::from_slice::<Self>(bytes)
            .ok()
            .filter(|header| header.checksum == header.get_checksum());
        header.ok_or_else(|| ProfileErrorKind::Damaged("the header fails its checksum".into()))
    }

    /// Returns whether both headers are of one key, in whichever format version.
    pub fn has_same_key(&self, other: &Self) -> bool {
        (self.secret_kind, self.salt) == (other.secret_kind, other.salt)
    }

    fn get_checksum(&self) -> [u8; 32] {
        qcf_crypto::hash::hash_labeled(
            "qcf-v1-profile-header",
            &(self.secret_kind, self.salt, self.key_check),
        )
        .0
    }
}

impl Cipher {
    pub fn generate(secret: Option<ProfileSecret>) -> Result<Self, ProfileErrorKind> {
        let secret_kind = match secret {
            None => SecretKind::None,
            Some(ProfileSecret::Passphrase("")) => return Err(ProfileErrorKind::EmptyPassphrase),
            Some(ProfileSecret::Passphrase(_)) => SecretKind::Passphrase,
            Some(ProfileSecret::Key(_)) => SecretKind::Key,
        };
        let salt = rand::rng().random();
        Ok(Self::new(secret_kind, salt, derive_profile_key(&salt, secret)))
    }

    fn new(secret_kind: SecretKind, salt: [u8; 32], key: Zeroizing<[u8; 32]>) -> Self {
        let key_check = derive_key_check(KEY_CHECK_LABEL, &key);
        let mut header = Header { secret_kind, salt, key_check, checksum: [0; 32] };
        header.checksum = header.get_checksum();
        Self { header, key }
    }

    /// Ignores `secret` if the profile has none.
    pub fn unlock(header: Header, secret: Option<ProfileSecret>) -> Result<Self, ProfileErrorKind> {
        let (secret, mismatch) = match (header.secret_kind, secret) {
            (SecretKind::None, _) => (None, ProfileErrorKind::WrongPassphrase),
            (SecretKind::Passphrase, Some(ProfileSecret::Passphrase(_))) => {
                (secret, ProfileErrorKind::WrongPassphrase)
            }
            (SecretKind::Key, Some(ProfileSecret::Key(_))) => (secret, ProfileErrorKind::WrongKey),
            (SecretKind::Passphrase, _) => return Err(ProfileErrorKind::PassphraseRequired),
            (SecretKind::Key, _) => return Err(ProfileErrorKind::WrongKey),
        };
        let key = derive_profile_key(&header.salt, secret);
        let labels = [KEY_CHECK_LABEL, VERSION_4_KEY_CHECK_LABEL];
        if labels.iter().all(|label| derive_key_check(label, &key) != header.key_check) {
            return Err(mismatch);
        }
        Ok(Self::new(header.secret_kind, header.salt, key))
    }

    pub fn is_encrypted(&self) -> bool {
        self.header.secret_kind != SecretKind::None
    }

    /// Returns the value under which a row is indexed, which reveals nothing about `row_key`.
    pub fn derive_index(&self, table: &str, row_key: &[u8]) -> [u8; 32] {
        *derive_key("qcf-v1-profile-index", self.key.as_slice(), &[table.as_bytes(), &[0], row_key])
    }

    /// Returns `nonce || ciphertext || tag`, bound to `table`.
    pub fn seal(&self, table: &str, plaintext: &[u8]) -> Vec<u8> {
        let nonce: [u8; NONCE_SIZE] = rand::rng().random();
        let mut sealed = Vec::with_capacity(NONCE_SIZE + plaintext.len() + aead::TAG_SIZE);
        sealed.extend(nonce);
        sealed.extend(plaintext);
        let tag =
            aead::seal(&self.derive_row_key(&nonce), table.as_bytes(), &mut sealed[NONCE_SIZE..]);
        sealed.extend(tag);
        sealed
    }

    pub fn open(&self, table: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (nonce, rest) = sealed.split_first_chunk()?;
        let (ciphertext, tag) = rest.split_last_chunk()?;
        let mut plaintext = Zeroizing::new(ciphertext.to_vec());
        aead::open(&self.derive_row_key(nonce), table.as_bytes(), &mut plaintext, tag)
            .then_some(plaintext)
    }

    fn derive_row_key(&self, nonce: &[u8; NONCE_SIZE]) -> Zeroizing<[u8; 32]> {
        derive_key("qcf-v1-profile-row", self.key.as_slice(), &[nonce])
    }
}

fn derive_profile_key(salt: &[u8; 32], secret: Option<ProfileSecret>) -> Zeroizing<[u8; 32]> {
    match secret {
        None => Zeroizing::new(*salt),
        Some(ProfileSecret::Key(key)) => derive_key("qcf-v1-profile-key", key, &[salt]),
        Some(ProfileSecret::Passphrase(passphrase)) => hash_passphrase(passphrase, salt),
    }
}

/// The formats of profiles and of codenames both depend on these parameters.
pub fn hash_passphrase(passphrase: &str, salt: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    // Keyboards differ in whether they compose accents.
    let passphrase = Zeroizing::new(passphrase.nfc().collect::<String>());
    let params = Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, ARGON2_LANE_COUNT, Some(32))
        .expect("the constants are valid Argon2 parameters");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(passphrase.as_bytes(), salt, key.as_mut_slice())
        .expect("the salt and the output have valid sizes");
    key
}

fn derive_key_check(label: &'static str, key: &[u8; 32]) -> [u8; 32] {
    *derive_key(label, key, &[])
}
