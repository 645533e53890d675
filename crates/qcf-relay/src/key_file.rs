//! The file that holds the seed of the relay's key. Releases up to 0.3 wrote it as text without a
//! checksum: a version line, and the seed in hexadecimal.

use std::{io, path::Path};

use anyhow::Context;
use qcf_crypto::ed25519::{PublicKey, SigningKey};
use qcf_io::files::{DurableFile, DurableFileError};
use zeroize::Zeroizing;

use crate::{RelayConfig, roster::RosterFollower};

const VERSION_LINE: &str = "qcf-relay-key-v1";

/// Writes a new key to `path`, which must not exist, readable only by its owner. Returns the public
/// key for the network file's relay entry.
pub fn create_key_file(path: &Path) -> anyhow::Result<PublicKey> {
    let key = SigningKey::generate(&mut rand::rng());
    DurableFile::new(path)
        .create(&*key.to_bytes())
        .with_context(|| format!("cannot create the relay key file {}", path.display()))?;
    Ok(key.get_public_key())
}

/// Returns the key with which the relay would run. It needs no network file.
pub fn load_public_key(config: &RelayConfig) -> anyhow::Result<PublicKey> {
    Ok(load_key(config)?.get_public_key())
}

/// The known relays correct a file without a checksum.
pub(crate) fn load_key(config: &RelayConfig) -> anyhow::Result<SigningKey> {
    let path = &config.key_file;
    let describe = || format!("cannot read the relay key file {}", path.display());
    match DurableFile::new(path).read() {
        Err(error @ DurableFileError::Damaged { .. }) => {
            let key = load_text_key(path).context(error)?;
            Ok(match config.network_file.try_exists()? {
                true => correct_key(key, &RosterFollower::load(config)?.list_relay_keys()),
                false => key,
            })
        }
        result => {
            let missing = || io::Error::new(io::ErrorKind::NotFound, "no such file");
            let seed = result.with_context(describe)?.ok_or_else(missing).with_context(describe)?;
            Ok(SigningKey::from_bytes(&Zeroizing::new(seed)))
        }
    }
}

fn load_text_key(path: &Path) -> anyhow::Result<SigningKey> {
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
fn correct_key(key: SigningKey, listed_keys: &[PublicKey]) -> SigningKey {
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
    key
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use qcf_protocol::{Network, RelayEntry, testing::TestNetwork};

    use super::*;
    use crate::Relay;

    #[test]
    fn key_file_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.key");
        let public_key = create_key_file(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
        assert!(create_key_file(&path).is_err());
        let network_file = directory.path().join("network.toml");
        let config = RelayConfig::new(([127, 0, 0, 1], 0).into(), network_file, path.clone());
        assert_eq!(load_public_key(&config).unwrap(), public_key);

        fs::write(&path, &fs::read(&path).unwrap()[..20]).unwrap();
        assert!(load_public_key(&config).is_err());
    }

    #[test]
    fn relay_with_a_changed_digit_in_its_key_file_has_its_listed_key() {
        let directory = tempfile::tempdir().unwrap();
        let [network_file, path] =
            ["network.toml", "relay.key"].map(|name| directory.path().join(name));
        let signing_key = SigningKey::from_bytes(&[0x5a; 32]);
        let key = signing_key.get_public_key();
        fs::write(&path, format!("{VERSION_LINE}\n{}\n", "5a".repeat(32))).unwrap();
        let genesis = TestNetwork::new(4, 2, 1).network.get_genesis().clone();
        let relays = vec![RelayEntry { address: "relay.example:443".into(), key }];
        fs::write(&network_file, Network::new(genesis, relays).unwrap().to_toml()).unwrap();
        let open_relay = || {
            let config =
                RelayConfig::new(([127, 0, 0, 1], 0).into(), network_file.clone(), path.clone());
            let printed_key = load_public_key(&config).unwrap();
            assert_eq!(Relay::open(config).unwrap().key, printed_key);
            printed_key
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
