//! The Borsh encodings of a change, by version.
//!
//! Version 1 is frozen: block logs hold it, and its bytes enter their digests. Version 2 is version
//! 1 with `expiry_ms` and `readiness`. A field that version 1 lacks is read and written here only.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Change, Proposal};
use crate::codec::read_value;

/// The first byte of a block's change field if it has none. Any other value is a version.
const NO_CHANGE_TAG: u8 = 0;

/// The encoding omits the version, which the label of the digest or the enclosing change gives.
impl BorshSerialize for Proposal {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { network_id, epoch, attempt, expiry_ms, parameters, descriptors } = self;
        (network_id, epoch, attempt).serialize(writer)?;
        if let Some(expiry_ms) = expiry_ms {
            expiry_ms.serialize(writer)?;
        }
        (parameters, descriptors).serialize(writer)
    }
}

impl BorshSerialize for Change {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { proposal, approvals, handover, readiness } = self;
        (proposal.get_version(), proposal, approvals, handover).serialize(writer)?;
        if self.is_legacy() { Ok(()) } else { readiness.serialize(writer) }
    }
}

impl BorshDeserialize for Change {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_change(read_value(reader)?, reader)
    }
}

/// Writes a block's change field. For version 1, the bytes are those of a Borsh `Option`.
pub(crate) fn write_block_field<W: Write>(
    change: &Option<Box<Change>>,
    writer: &mut W,
) -> io::Result<()> {
    match change {
        Some(change) => change.serialize(writer),
        None => NO_CHANGE_TAG.serialize(writer),
    }
}

pub(crate) fn read_block_field<R: Read>(reader: &mut R) -> io::Result<Option<Box<Change>>> {
    match read_value(reader)? {
        NO_CHANGE_TAG => Ok(None),
        version => Ok(Some(Box::new(read_change(version, reader)?))),
    }
}

fn read_change<R: Read>(version: u8, reader: &mut R) -> io::Result<Change> {
    if !matches!(version, 1 | 2) {
        let message = format!("change version {version} is not supported by this release");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let proposal = Proposal {
        network_id: read_value(reader)?,
        epoch: read_value(reader)?,
        attempt: read_value(reader)?,
        expiry_ms: (version >= 2).then(|| read_value(reader)).transpose()?,
        parameters: read_value(reader)?,
        descriptors: read_value(reader)?,
    };
    Ok(Change {
        proposal,
        approvals: read_value(reader)?,
        handover: read_value(reader)?,
        readiness: if version >= 2 { read_value(reader)? } else { Default::default() },
    })
}
