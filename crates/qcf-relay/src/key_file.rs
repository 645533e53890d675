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
    qcf_files::create_atomically(path, text.as_bytes(), 0o600)
        .with_context(|| format!("cannot create the relay key file {}", path.display()))?;
    Ok(key.get_public_key())
}

pub fn load_key_file(path: &Path) -> anyhow::Result<SigningKey> {
    let text = qcf_files::read_text_file(path, qcf_files::MAX_SETTINGS_FILE_SIZE)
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

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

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
}
