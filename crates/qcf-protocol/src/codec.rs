//! Borsh and TOML with size limits and versions.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::meter::{self, Operation};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{FormatError, constants::MAX_FILE_SIZE};

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let bytes = borsh::to_vec(value).expect("encoding into a vector cannot fail");
    meter::record(Operation::CodecByte, bytes.len());
    bytes
}

/// Decodes all of `bytes`, which may hold `limit` bytes at most.
pub fn decode<T: BorshDeserialize>(bytes: &[u8], limit: usize) -> Result<T, FormatError> {
    check_size(bytes.len(), limit)?;
    meter::record(Operation::CodecByte, bytes.len());
    borsh::from_slice(bytes).map_err(to_malformed)
}

/// Parses a TOML file whose top-level `version` must be `expected_version`.
pub fn parse_versioned_toml<T: DeserializeOwned>(
    text: &str,
    expected_version: u32,
) -> Result<T, FormatError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    check_size(text.len(), MAX_FILE_SIZE)?;
    match toml::from_str(text).map_err(to_malformed)? {
        Versioned { version } if version == expected_version => {
            toml::from_str(text).map_err(to_malformed)
        }
        Versioned { version } => Err(FormatError::UnsupportedVersion(version)),
    }
}

pub(crate) fn check_size(size: usize, limit: usize) -> Result<(), FormatError> {
    if size > limit { Err(FormatError::TooLarge { size, limit }) } else { Ok(()) }
}

pub(crate) fn to_malformed(error: impl ToString) -> FormatError {
    FormatError::Malformed(error.to_string())
}
