//! The aggregate of a quorum of ownership tokens, and its compact form inside a record.

use std::{
    io::{self, Read, Write},
    ops::RangeInclusive,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{ed25519, multisig};

use super::{Claim, ClaimScope, DeviceName, Generation};
use crate::{
    Address, Network, Signers, VerifyError,
    codec::{encode, read_value},
    error::Encoding,
};

const MALFORMED: VerifyError = VerifyError::Malformed(Encoding::OwnershipCertificate);
/// Bits beside the length of the bitmap in the compact form.
const HAS_GENERATION: u8 = 0x80;
const IS_REVOKING: u8 = 0x40;
const HAS_EXTENDED_PERIOD: u8 = 0x20;

/// A quorum's statement that a device key belongs to an address, which the context supplies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnershipCertificate {
    /// Not an epoch: a roster also signs in later epochs, which a reader of the notice cannot know
    /// yet.
    pub roster_version: u32,
    pub device_key: ed25519::PublicKey,
    pub time_s: u32,
    pub signature: multisig::Signature,
    pub signers: Signers,
    pub scope: ClaimScope,
}

/// A claim that [`OwnershipCertificate::verify`] accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedOwnership {
    claim: Claim,
    periods: RangeInclusive<u32>,
    pub(super) device_name: DeviceName,
}

impl OwnershipCertificate {
    /// Verifies a sum of sender tokens for this device key and `address`: one pairing check.
    pub fn verify(
        &self,
        network: &Network,
        address: &Address,
    ) -> Result<VerifiedOwnership, VerifyError> {
        self.verify_message(network, address, Claim::encode_sender_message)
    }

    pub(super) fn verify_message(
        &self,
        network: &Network,
        address: &Address,
        encode_message: fn(&Claim, &Network) -> Vec<u8>,
    ) -> Result<VerifiedOwnership, VerifyError> {
        let claim = self.get_claim(address);
        let epoch = find_epoch(network, self.roster_version)?;
        network.verify_quorum(
            epoch,
            self.signers,
            &encode_message(&claim, network),
            &self.signature,
        )?;
        Ok(VerifiedOwnership {
            periods: claim.get_periods(network),
            claim,
            device_name: DeviceName::default(),
        })
    }

    /// Returns the claim that the signers signed if this certificate is valid for `address`.
    pub fn get_claim(&self, address: &Address) -> Claim {
        let Self { device_key, time_s, scope, .. } = *self;
        Claim { address: address.clone(), device_key, time_s, scope }
    }

    /// Returns the generation of the device's keys.
    pub fn get_key_generation(&self) -> Option<Generation> {
        self.scope.derive_key_generation(&self.device_key, self.time_s)
    }

    /// Encodes the signers as a length and a bitmap without trailing zeros: each byte is one less
    /// for a note.
    pub(super) fn encode_compact(&self) -> Vec<u8> {
        let bitmap_size = (u128::BITS - self.signers.0.leading_zeros()).div_ceil(8) as u8;
        let ClaimScope { generation, is_revoking, extended_period } = self.scope;
        let flags = u8::from(generation.is_some()) * HAS_GENERATION
            + u8::from(is_revoking) * IS_REVOKING
            + u8::from(extended_period.is_some()) * HAS_EXTENDED_PERIOD;
        let mut bytes = encode(&(
            self.roster_version,
            self.device_key,
            self.time_s,
            self.signature,
            bitmap_size | flags,
        ));
        bytes.extend(&self.signers.0.to_le_bytes()[..bitmap_size.into()]);
        bytes.extend(generation.iter().flat_map(encode));
        bytes.extend(extended_period.iter().flat_map(encode));
        bytes
    }

    /// Reads [`Self::encode_compact`] from the start of `bytes`, and advances `bytes` past it.
    pub(super) fn decode_compact(bytes: &mut &[u8]) -> Result<Self, VerifyError> {
        let (roster_version, device_key, time_s, signature, flags): (_, _, _, _, u8) =
            BorshDeserialize::deserialize(bytes).map_err(|_| MALFORMED)?;
        let bitmap_size = flags & !(HAS_GENERATION | IS_REVOKING | HAS_EXTENDED_PERIOD);
        let stored_bitmap = bytes.split_off(..bitmap_size.into()).ok_or(MALFORMED)?;
        let mut bitmap = [0; size_of::<u128>()];
        bitmap.get_mut(..stored_bitmap.len()).ok_or(MALFORMED)?.copy_from_slice(stored_bitmap);
        let generation = (flags & HAS_GENERATION != 0).then(|| read_value(bytes)).transpose();
        let generation = generation.map_err(|_| MALFORMED)?;
        let period = (flags & HAS_EXTENDED_PERIOD != 0).then(|| read_value(bytes)).transpose();
        let extended_period = period.map_err(|_| MALFORMED)?;
        Ok(Self {
            roster_version,
            device_key,
            time_s,
            signature,
            signers: Signers(u128::from_le_bytes(bitmap)),
            scope: ClaimScope {
                generation,
                is_revoking: flags & IS_REVOKING != 0,
                extended_period,
            },
        })
    }
}

impl BorshSerialize for OwnershipCertificate {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { roster_version, device_key, time_s, signature, signers, scope } = self;
        scope.write_prefix(writer)?;
        (roster_version, device_key, time_s, signature, signers).serialize(writer)
    }
}

impl BorshDeserialize for OwnershipCertificate {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (scope, (roster_version, device_key, time_s, signature, signers)) =
            ClaimScope::read_prefixed(reader)?;
        Ok(Self { roster_version, device_key, time_s, signature, signers, scope })
    }
}

impl VerifiedOwnership {
    pub fn get_claim(&self) -> &Claim {
        &self.claim
    }

    /// Empty except in a notice.
    pub fn get_device_name(&self) -> &DeviceName {
        &self.device_name
    }

    /// Returns the periods whose keys the device may have received.
    pub fn get_periods(&self) -> RangeInclusive<u32> {
        self.periods.clone()
    }
}

/// Returns an epoch whose roster has `roster_version`.
fn find_epoch(network: &Network, roster_version: u32) -> Result<u64, VerifyError> {
    let has_version = |epoch: &u64| {
        network.get_roster(*epoch).is_ok_and(|roster| roster.version == roster_version)
    };
    (0..=network.get_config().epoch)
        .rfind(has_version)
        .ok_or(VerifyError::UnknownRoster { roster_version })
}
