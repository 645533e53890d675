//! Generations, by which an address's identities differ after each revocation of its other devices.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, ed25519,
    hash::{encode_labeled, hash_labeled},
};

use super::{CLAIM_LIFETIME_S, FUTURE_PERIOD_COUNT, MAX_TIME_LEAD_S};
use crate::{
    Address, Network, Schedule,
    archive::is_archive,
    codec::read_value,
    constants::{MAX_SLOT_S, OFFER_LEAD_SLOT_COUNT, SLOT_LIFETIME_MS},
};

/// One request for shares names this many generations at most. An address with more takes several.
pub const MAX_HISTORY_LENGTH: usize = 16;
/// From the time of a revoking claim to the last expiry of a record under the generation before it:
/// until a block takes the claim, the slots that are open then, and their lifetime.
const OVERLAP_S: u32 = CLAIM_LIFETIME_S
    + (OFFER_LEAD_SLOT_COUNT as u32 + 1) * MAX_SLOT_S
    + (SLOT_LIFETIME_MS / 1000) as u32;
/// Starts the encoding of a claim or a certificate with a scope. It is no length of an address and no
/// roster version, so one without a scope keeps the encoding that earlier releases gave it.
const SCOPE_MARKER: [u8; 4] = [u8::MAX; 4];

/// Bits of the byte after a scope's generation. With the second, the period follows.
const IS_REVOKING: u8 = 1;
const HAS_EXTENDED_PERIOD: u8 = 2;

/// Names the keys that one revoking claim has introduced. An address without a revocation has `None`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Generation {
    /// The time of the revoking claim.
    pub time_s: u32,
    /// From its device key. It is unpredictable, so nobody can prove the address for this generation in
    /// advance.
    pub nonce: u32,
}

/// The generation for which a claim proves its address. Its codes, email and tokens count for no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClaimScope {
    /// That of the address when the claim was made.
    pub generation: Option<Generation>,
    /// Whether the claim replaces that generation with a new one.
    pub is_revoking: bool,
    /// The oldest period whose key the claim asks for, if the servers retain that beyond the schedule.
    pub extended_period: Option<u32>,
}

impl Generation {
    /// Returns the last period for which a device of an earlier generation can hold a key.
    pub fn get_last_period(&self, schedule: &Schedule) -> u32 {
        let last_claim_s = u64::from(self.get_last_earlier_claim_s());
        schedule.get_period(last_claim_s * 1000).saturating_add(FUTURE_PERIOD_COUNT)
    }

    /// Returns whether a device that registered under `generation` at `time_s` is revoked, if this is the
    /// current generation of its address.
    pub fn revokes(&self, generation: Option<Self>, time_s: u32) -> bool {
        // A device that registered after this had expired has no generation, and a client may still
        // hold the entry.
        Some(*self) != generation && time_s <= self.get_last_earlier_claim_s()
    }

    /// Returns the latest time of a claim that has earned keys under an earlier generation.
    fn get_last_earlier_claim_s(&self) -> u32 {
        self.time_s.saturating_add(CLAIM_LIFETIME_S + MAX_TIME_LEAD_S)
    }

    /// Returns the earliest expiry of a record under this generation.
    pub fn get_first_expiry_s(&self) -> u32 {
        self.time_s.saturating_sub(MAX_TIME_LEAD_S)
    }

    /// Returns the latest expiry of an honest sender's record under an earlier generation.
    pub fn get_last_earlier_expiry_s(&self) -> u32 {
        self.time_s.saturating_add(OVERLAP_S)
    }

    /// Returns the IBE identity of `address` in a `period` to which this generation applies.
    pub fn encode_identity(&self, network_id: &Digest, period: u32, address: &Address) -> Vec<u8> {
        encode_labeled("qcf-v3-identity", &(network_id, period, address, self))
    }

    /// Returns whether the identity of the period or archive `table` includes this generation.
    pub fn applies_to(&self, schedule: &Schedule, table: u32) -> bool {
        !is_archive(table) && table <= self.get_last_period(schedule)
    }
}

impl ClaimScope {
    /// Returns the generation of the keys that a claim with this scope earns.
    pub fn derive_key_generation(
        &self,
        device_key: &ed25519::PublicKey,
        time_s: u32,
    ) -> Option<Generation> {
        let digest = hash_labeled("qcf-v3-generation", device_key);
        let nonce = u32::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
        if self.is_revoking { Some(Generation { time_s, nonce }) } else { self.generation }
    }

    /// Writes nothing for the default scope.
    pub(super) fn write_prefix(&self, writer: &mut impl Write) -> io::Result<()> {
        if *self == Self::default() { Ok(()) } else { (SCOPE_MARKER, self).serialize(writer) }
    }

    /// Reads [`Self::write_prefix`] and the value after it, which has 4 bytes at least.
    pub(super) fn read_prefixed<T: BorshDeserialize>(
        reader: &mut impl Read,
    ) -> io::Result<(Self, T)> {
        match read_value(reader)? {
            SCOPE_MARKER => match read_value::<(Self, T)>(reader)? {
                // Its own encoding would lack the marker, and might then start with one.
                (scope, _) if scope == Self::default() => Err(io::ErrorKind::InvalidData.into()),
                prefixed => Ok(prefixed),
            },
            start => Ok((Self::default(), read_value(&mut start.chain(reader))?)),
        }
    }
}

impl BorshSerialize for ClaimScope {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.is_revoking) * IS_REVOKING
            + u8::from(self.extended_period.is_some()) * HAS_EXTENDED_PERIOD;
        (self.generation, flags).serialize(writer)?;
        self.extended_period.iter().try_for_each(|period| period.serialize(writer))
    }
}

impl BorshDeserialize for ClaimScope {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (generation, flags): (_, u8) = read_value(reader)?;
        if flags & !(IS_REVOKING | HAS_EXTENDED_PERIOD) != 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let extended_period =
            (flags & HAS_EXTENDED_PERIOD != 0).then(|| read_value(reader)).transpose()?;
        Ok(Self { generation, is_revoking: flags & IS_REVOKING != 0, extended_period })
    }
}

impl Network {
    /// Returns the IBE identity of `address` in the period or archive `table`, while it has `generation`.
    pub fn encode_generation_identity(
        &self,
        table: u32,
        address: &Address,
        generation: Option<Generation>,
    ) -> Vec<u8> {
        match generation.filter(|it| it.applies_to(self.get_schedule(), table)) {
            Some(generation) => generation.encode_identity(self.get_id(), table, address),
            None => self.encode_identity(table, address),
        }
    }
}

/// Returns each of `tables` with each generation of `history` under which it can hold a record. `history`
/// is that of one address, oldest first, and so is the result.
pub fn list_generation_keys(
    schedule: &Schedule,
    tables: &[u32],
    history: &[Generation],
) -> Vec<(u32, Generation)> {
    let get_period = |time_s| schedule.get_period(u64::from(time_s) * 1000);
    let mut keys = Vec::new();
    for (index, generation) in history.iter().enumerate() {
        let last_expiry_s = history.get(index + 1).map(Generation::get_last_earlier_expiry_s);
        let periods = get_period(generation.get_first_expiry_s())
            ..=last_expiry_s.map_or(u32::MAX, get_period);
        let is_used =
            |table: &&u32| periods.contains(table) && generation.applies_to(schedule, **table);
        keys.extend(tables.iter().filter(is_used).map(|table| (*table, *generation)));
    }
    keys
}
