//! The agreed list of the addresses that have revoked devices, and its proof under a checkpoint.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled};
use serde::{Deserialize, Serialize};

use super::{Claim, Generation, MAX_REVOCATION_COUNT, revocation::hash_address};
use crate::{
    Address, Header, Network, Schedule, VerifyError,
    codec::{read_list, read_value},
    error::require,
    mixing::MixingError,
};

/// A reader asks for the entries from a multiple of this number on, so that its request does not name
/// its last read. Twice as many fit the smallest response.
const SUFFIX_ALIGNMENT: u32 = 32;

/// A page has 15 kB, which a link of 32 kbit/s carries in 4 s.
const PAGE_ENTRY_COUNT: usize = 768;

/// Whoever finds an address with the tag of another can revoke that one's devices. With 96 bits, that
/// takes 2^73 hashes for any one of 10 million addresses.
type AddressTag = [u8; 12];

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationEntry {
    tag: AddressTag,
    pub generation: Generation,
}

/// The unexpired revocations in the order of their blocks. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RevocationList {
    entries: Arc<Vec<RevocationEntry>>,
    /// `None` until the network's first revocation.
    head: Option<RevocationHead>,
}

/// What a header holds of a list.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RevocationHead {
    /// All revocations so far, the expired ones included.
    pub count: u32,
    /// That of the unexpired entries.
    pub digest: Digest,
}

/// The end of a list, for a client that has the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationSuffix {
    /// The entries of the whole list.
    pub list_length: u32,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_REVOCATION_COUNT>")]
    pub entries: Vec<RevocationEntry>,
}

/// Consecutive entries of a list. Only the whole list can be verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationPage {
    /// The revocations before its first entry.
    pub start: u32,
    #[borsh(deserialize_with = "read_list::<_, _, PAGE_ENTRY_COUNT>")]
    pub entries: Vec<RevocationEntry>,
}

impl RevocationEntry {
    pub fn new(address_digest: &Digest, generation: Generation) -> Self {
        Self { tag: to_tag(address_digest), generation }
    }
}

impl RevocationList {
    /// `count` includes the expired revocations.
    fn new(count: u32, entries: Vec<RevocationEntry>) -> Self {
        let digest = hash_labeled("qcf-v3-revocation-list", &entries);
        Self {
            head: (count > 0 || !entries.is_empty()).then_some(RevocationHead { count, digest }),
            entries: Arc::new(entries),
        }
    }

    pub fn get_head(&self) -> Option<RevocationHead> {
        self.head
    }

    /// Returns the number of all revocations so far. Of two agreed lists, the later has no fewer.
    pub fn get_count(&self) -> u32 {
        self.head.map_or(0, |head| head.count)
    }

    pub fn get_entries(&self) -> &[RevocationEntry] {
        &self.entries
    }

    /// Returns the generation that senders use. It reads every entry, whatever the address.
    pub fn get_generation(&self, network: &Network, address: &Address) -> Option<Generation> {
        self.get_generation_by_network_id(network.get_id(), address)
    }

    /// Like [`Self::get_generation`], for a caller that has only the network's id.
    pub fn get_generation_by_network_id(
        &self,
        network_id: &Digest,
        address: &Address,
    ) -> Option<Generation> {
        self.list_generations(&hash_address(network_id, address)).fold(None, |_, it| Some(it))
    }

    /// Returns the generations whose keys a registration of `address` yields, oldest first.
    pub fn list_history(&self, network: &Network, address: &Address) -> Vec<Generation> {
        self.list_generations(&hash_address(network.get_id(), address)).collect()
    }

    /// Returns whether servers take the steps of `claim`: it names the current generation of its address,
    /// or has introduced it.
    pub fn is_claim_current(&self, network: &Network, claim: &Claim) -> bool {
        let current = self.get_generation(network, &claim.address);
        // The notice of an earlier claim could lie in a period for which the owner has no key.
        [claim.scope.generation, claim.get_key_generation()].contains(&current)
            && claim.scope.generation.is_none_or(|it| it.time_s <= claim.time_s)
    }

    /// Returns whether `claim` revokes, and no block of this list has taken it.
    pub fn is_revocation_pending(&self, network: &Network, claim: &Claim) -> bool {
        claim.scope.is_revoking
            && self.get_generation(network, &claim.address) != claim.get_key_generation()
    }

    /// Returns whether the device of `claim` is revoked. The list must be no older than its registration.
    pub fn is_revoked(&self, network: &Network, claim: &Claim) -> bool {
        let current = self.get_generation(network, &claim.address);
        current.is_some_and(|it| it.revokes(claim.get_key_generation(), claim.time_s))
    }

    pub fn push_entry(&mut self, entry: RevocationEntry) {
        *self = Self::new(self.get_count() + 1, [&self.entries[..], &[entry]].concat());
    }

    /// Removes the oldest entries while they apply to no period from `first_period` on.
    pub fn remove_expired(&mut self, schedule: &Schedule, first_period: u32) {
        let is_expired = |it: &&RevocationEntry| !it.generation.applies_to(schedule, first_period);
        let expired_count = self.entries.iter().take_while(is_expired).count();
        if expired_count > 0 {
            *self = Self::new(self.get_count(), self.entries[expired_count..].to_vec());
        }
    }

    /// Verifies that this is the whole list after the block of `header`.
    pub fn verify(&self, header: &Header) -> Result<(), VerifyError> {
        require(self.head == header.revocations, MixingError::WrongRevocationList)
    }

    /// Returns what a reader with this list passes to [`Self::create_suffix`].
    pub fn get_suffix_start(&self) -> u32 {
        self.get_count() - self.get_count() % SUFFIX_ALIGNMENT
    }

    /// Returns the entries after the first `start` revocations.
    pub fn create_suffix(&self, start: u32) -> RevocationSuffix {
        let (length, new_count) = (self.entries.len(), self.get_count().saturating_sub(start));
        let entries = self.entries[length.saturating_sub(new_count as usize)..].to_vec();
        RevocationSuffix { list_length: length as u32, entries }
    }

    /// Returns the first unexpired entries after the first `start` revocations.
    pub fn create_page(&self, start: u32) -> RevocationPage {
        let mut entries = self.create_suffix(start).entries;
        let start = self.get_count() - entries.len() as u32;
        entries.truncate(PAGE_ENTRY_COUNT);
        RevocationPage { start, entries }
    }

    /// Returns what a reader with this list passes to [`Self::create_page`], on its way to that of `header`.
    pub fn get_page_start(&self, header: &Header) -> u32 {
        let first_number =
            header.get_revocation_count().saturating_sub(MAX_REVOCATION_COUNT as u32);
        self.get_suffix_start().max(first_number - first_number % SUFFIX_ALIGNMENT)
    }

    /// Returns this list with `page` at its end, unverified. Returns `None` unless a server that has the
    /// block of `header` can answer [`Self::get_page_start`] with `page`.
    pub fn append_page(&self, page: &RevocationPage, header: &Header) -> Option<Self> {
        let count = page.start.checked_add(page.entries.len() as u32)?;
        let is_whole =
            page.entries.len() == PAGE_ENTRY_COUNT || count >= header.get_revocation_count();
        if !(self.get_page_start(header)..=header.get_revocation_count()).contains(&page.start)
            || !is_whole
        {
            return None;
        }
        // The entries before a gap have expired.
        let repeated_count = self.get_count().checked_sub(page.start);
        let kept_count =
            repeated_count.map_or(0, |it| self.entries.len().saturating_sub(it as usize));
        let entries = [&self.entries[..kept_count], &page.entries].concat();
        Some(Self::new(
            count,
            entries[entries.len().saturating_sub(MAX_REVOCATION_COUNT)..].to_vec(),
        ))
    }

    /// Returns the list after the block of `header`, which ends with `suffix`.
    pub fn join_suffix(
        &self,
        suffix: &RevocationSuffix,
        header: &Header,
    ) -> Result<Self, VerifyError> {
        let count = header.get_revocation_count();
        // An entry is numbered by the revocations before it.
        let numbers = count.saturating_sub(suffix.list_length)
            ..count.saturating_sub(suffix.entries.len() as u32);
        let known = (0..self.get_count()).rev().zip(self.entries.iter().rev()).rev();
        let kept = known.filter(|(number, _)| numbers.contains(number)).map(|(_, entry)| entry);
        let list = Self::new(count, kept.chain(&suffix.entries).copied().collect());
        list.verify(header).map(|()| list)
    }

    pub(super) fn list_generations(
        &self,
        address_digest: &Digest,
    ) -> impl Iterator<Item = Generation> + use<'_> {
        let tag = to_tag(address_digest);
        self.entries.iter().filter(move |entry| entry.tag == tag).map(|entry| entry.generation)
    }
}

impl Header {
    /// Returns the number of all revocations up to this block.
    pub fn get_revocation_count(&self) -> u32 {
        self.revocations.map_or(0, |head| head.count)
    }
}

impl BorshSerialize for RevocationList {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_count(), &*self.entries).serialize(writer)
    }
}

impl BorshDeserialize for RevocationList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::new(read_value(reader)?, read_list::<_, _, MAX_REVOCATION_COUNT>(reader)?))
    }
}

fn to_tag(address_digest: &Digest) -> AddressTag {
    std::array::from_fn(|index| address_digest.0[index])
}
