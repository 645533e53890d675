//! The digest that operators read to each other.

use std::{fmt, str::FromStr};

use qcf_crypto::Digest;

use crate::Error;

/// Whoever assembles a file can search for two versions with one digest, so the length must
/// resist a birthday attack: 160 bits cost 2^80 hashes.
const SHORT_DIGEST_BYTES: usize = 20;

/// A prefix of a digest, shown as ten groups of four hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortDigest([u8; SHORT_DIGEST_BYTES]);

impl ShortDigest {
    /// Fails unless `expected`, which the other operators confirmed, equals this digest.
    pub fn confirm(&self, expected: &Self) -> Result<(), Error> {
        if self == expected {
            return Ok(());
        }
        Err(Error::Invalid(format!("the file has digest {self}, not the expected {expected}")))
    }
}

impl From<Digest> for ShortDigest {
    fn from(digest: Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

impl fmt::Display for ShortDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.chunks(2).map(hex::encode).collect::<Vec<_>>().join("-"))
    }
}

impl FromStr for ShortDigest {
    type Err = Error;

    /// Ignores case, hyphens and white space.
    fn from_str(text: &str) -> Result<Self, Error> {
        let digits = text.replace(|symbol: char| symbol == '-' || symbol.is_whitespace(), "");
        let mut bytes = [0; SHORT_DIGEST_BYTES];
        hex::decode_to_slice(digits, &mut bytes)
            .map_err(|_| Error::Invalid("a digest has 40 hexadecimal digits".into()))?;
        Ok(Self(bytes))
    }
}
