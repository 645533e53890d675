//! Borsh and TOML with size limits and versions.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::meter::{self, Operation};
use serde::{Deserialize, de::DeserializeOwned};
use toml::{
    Spanned,
    de::{DeTable, Deserializer},
};

use crate::FormatError;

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

pub fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Writes an optional last field. Without it, the value keeps the encoding that it had before that field
/// existed. For `#[borsh(serialize_with)]`.
pub fn write_trailing<T: BorshSerialize>(
    value: &Option<T>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if value.is_some() { value.serialize(writer) } else { Ok(()) }
}

/// Reverses [`write_trailing`]. Nothing may follow in `reader`.
pub fn read_trailing<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    // An absent tag reads as `None`.
    let mut tag = [0];
    let _ = reader.read(&mut tag)?;
    read_value(&mut tag.chain(reader))
}

/// Reads the length of a list, and refuses one above `max_length`.
pub fn read_length(reader: &mut impl Read, max_length: usize) -> io::Result<usize> {
    match u32::deserialize_reader(reader)? as usize {
        length if length <= max_length => Ok(length),
        length => Err(io::Error::other(format!("a list of {length} items exceeds {max_length}"))),
    }
}

/// Reads a list of `MAX_LENGTH` items at most. For `#[borsh(deserialize_with)]`.
pub fn read_list<R: Read, T: BorshDeserialize, const MAX_LENGTH: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let length = read_length(reader, MAX_LENGTH)?;
    let mut items = Vec::with_capacity(length);
    for _ in 0..length {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}

/// Reads a value of `MAX_SIZE` bytes at most. For `#[borsh(deserialize_with)]`.
pub fn read_limited<R: Read, T: BorshDeserialize, const MAX_SIZE: usize>(
    reader: &mut R,
) -> io::Result<T> {
    T::deserialize_reader(&mut reader.take(MAX_SIZE as u64))
}

/// Parses a TOML file whose top-level `version` must be `expected_version`.
pub fn parse_versioned_toml<T: DeserializeOwned>(
    text: &str,
    expected_version: u32,
) -> Result<T, FormatError> {
    parse_toml_of_versions(text, &[expected_version])
}

/// Parses a TOML file whose top-level `version` must be one of `expected_versions`.
pub fn parse_toml_of_versions<T: DeserializeOwned>(
    text: &str,
    expected_versions: &[u32],
) -> Result<T, FormatError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let describe_error = |mut error: toml::de::Error| {
        error.set_input(Some(text));
        to_malformed(error)
    };
    let table = DeTable::parse(text).map_err(describe_error)?;
    let version_entry = table.get_ref().get_key_value("version");
    let version_table = version_entry.map(|(key, value)| (key.clone(), value.clone()));
    let version_table = Spanned::new(table.span(), DeTable::from_iter(version_table));
    match Versioned::deserialize(Deserializer::from(version_table)).map_err(describe_error)? {
        Versioned { version } if expected_versions.contains(&version) => {
            T::deserialize(Deserializer::from(table)).map_err(describe_error)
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
