//! Borsh decoding with size limits, and `Debug` without contents.

use std::io::{Error, ErrorKind, Read, Result};

use borsh::BorshDeserialize;

/// Reads a Borsh vector of at most `MAX_LENGTH` items.
pub(crate) fn read_vector<const MAX_LENGTH: usize, T: BorshDeserialize, R: Read>(
    reader: &mut R,
) -> Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)?;
    if length as usize > MAX_LENGTH {
        let message = format!("vector length {length} exceeds the limit of {MAX_LENGTH}");
        return Err(Error::new(ErrorKind::InvalidData, message));
    }
    // Borsh allocates only as items arrive.
    Vec::deserialize_reader(&mut length.to_le_bytes().as_slice().chain(reader))
}

/// Implements Borsh as a byte vector, through the type's `as_bytes` and `from_bytes`.
macro_rules! implement_borsh_as_bytes {
    ($name:ident, $max_size:expr) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                self.as_bytes().serialize(writer)
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                Self::from_bytes($crate::codec::read_vector::<{ $max_size }, _, _>(reader)?)
                    .map_err(|error| std::io::Error::new(std::io::ErrorKind::InvalidData, error))
            }
        }
    };
}

/// Implements a `Debug` that prints only the name, for types that are secret or large.
macro_rules! implement_opaque_debug {
    ($($name:ident),+) => {$(
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(..)"))
            }
        }
    )+};
}

pub(crate) use {implement_borsh_as_bytes, implement_opaque_debug};
