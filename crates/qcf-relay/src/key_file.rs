//! The file that holds the relay's TLS key: a version line, and the Ed25519 seed in hexadecimal.

use std::path::Path;

use anyhow::Context;
use qcf_crypto::ed25519::{PublicKey, SigningKey};
use zeroize::Zeroizing;

const VERSION_LINE: &str = "qcf-relay-key-v1";

/// Writes a new key to `path`, which must not exist, readable only by its owner. Returns the public
/// key for the network file's relay entry.
pub fn create_key_file(path: &Path) -> anyhow::Result<PublicKey> {
    let key = SigningKey::generate(&mut rand::rng());
    let seed = Zeroizing::new(hex::encode(key.to_bytes().as_slice()));
    let text = Zeroizing::new([VERSION_LINE, "\n", &seed, "\n"].concat());
    qcf_io::files::create_atomically(path, text.as_bytes(), 0o600)
        .with_context(|| format!("cannot create the relay key file {}", path.display()))?;
    Ok(key.get_public_key())
}

pub fn load_key_file(path: &Path) -> anyhow::Result<SigningKey> {
    let text = qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
        .with_context(|| format!("cannot read the relay key file {}", path.display()))?;
    let mut seed = Zeroizing::new([0; 32]);
    text.strip_prefix(VERSION_LINE)
        .and_then(|digits| hex::decode_to_slice(digits.trim(), seed.as_mut_slice()).ok())
        .with_context(|| {
            format!(
                "the relay key file {} is not `{VERSION_LINE}` and 64 hexadecimal digits",
                path.display()
            )
        })?;
    Ok(SigningKey::from_bytes(&seed))
}

/// Returns `key`, or the one of `listed_keys` whose seed differs from it in one hexadecimal digit. The
/// file has no checksum, and a flipped bit that leaves it readable changes one digit.
pub(crate) fn correct_key(key: SigningKey, listed_keys: &[PublicKey]) -> SigningKey {
    let is_listed = |key: &SigningKey| listed_keys.contains(&key.get_public_key());
    if is_listed(&key) {
        return key;
    }
    for digit_index in 0..64 {
        for mask in 1..16_u8 {
            let mut seed = key.to_bytes();
            seed[digit_index / 2] ^= mask << (digit_index % 2 * 4);
            let candidate = SigningKey::from_bytes(&seed);
            if is_listed(&candidate) {
                tracing::warn!("corrected a digit of key_file in memory; check the disk");
                return candidate;
            }
        }
    }
    tracing::warn!(
        key = %key.get_public_key(),
        "the last known list of relays lacks the key in key_file; clients use this relay only once it is listed"
    );
    key
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use qcf_protocol::{Network, RelayEntry, testing::TestNetwork};

    use super::*;
    use crate::{Relay, RelayConfig};

    #[test]
    fn key_file_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.key");
        let public_key = create_key_file(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
        assert!(create_key_file(&path).is_err());
        assert_eq!(load_key_file(&path).unwrap().get_public_key(), public_key);

        fs::write(&path, &fs::read(&path).unwrap()[..40]).unwrap();
        assert!(load_key_file(&path).is_err());
    }

    #[test]
    fn relay_with_a_changed_digit_in_its_key_file_has_its_listed_key() {
        let directory = tempfile::tempdir().unwrap();
        let [network_file, path] =
            ["network.toml", "relay.key"].map(|name| directory.path().join(name));
        let key = create_key_file(&path).unwrap();
        let genesis = TestNetwork::new(4, 2, 1).network.get_genesis().clone();
        let relays = vec![RelayEntry { address: "relay.example:443".into(), key }];
        fs::write(&network_file, Network::new(genesis, relays).unwrap().to_toml()).unwrap();
        let open_relay = || {
            let config =
                RelayConfig::new(([127, 0, 0, 1], 0).into(), network_file.clone(), path.clone());
            Relay::open(config).unwrap().key.get_public_key()
        };
        let original = fs::read(&path).unwrap();
        for offset in [0, 1, 62, 63].map(|index| VERSION_LINE.len() + 1 + index) {
            let mut content = original.clone();
            content[offset] = if content[offset] == b'0' { b'1' } else { b'0' };
            fs::write(&path, content).unwrap();
            assert_eq!(open_relay(), key, "offset {offset}");
        }
        // A new relay runs before it is listed.
        fs::remove_file(&path).unwrap();
        assert_eq!(create_key_file(&path).unwrap(), open_relay());
    }
}
