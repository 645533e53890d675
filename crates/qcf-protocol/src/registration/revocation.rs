//! The transaction by which a block gives an address a new generation.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, ed25519,
    hash::{encode_labeled, hash_labeled},
    work::Work,
};

use super::{
    ClaimScope, Generation, OwnershipCertificate, RevocationEntry, RevocationList,
    claim::check_claim_time, to_seconds,
};
use crate::{Address, Network, VerifyError, error::require, mixing::MixingError};

/// 160 KiB, which every sender downloads.
pub const MAX_REVOCATION_COUNT: usize = 8192;
/// Each makes a server hash the list again, before it has verified any proof of the block.
pub const MAX_BLOCK_REVOCATION_COUNT: u32 = 16;
/// From this length on, the list takes only listed addresses.
const MAX_UNLISTED_COUNT: usize = MAX_REVOCATION_COUNT / 2;
/// A desk with this many entries pays like an address at a listed domain. It is not refused, since a thief
/// may have made them.
const MAX_DISCOUNTED_ENTRY_COUNT: usize = 8;
/// The price of an entry in a short list, in requests.
const BASE_PRICE: u32 = 2;
/// The price doubles with this many entries, up to 256 requests. Only desks are exempt, since one account
/// at a listed domain can have any number of aliases.
const DOUBLING_ENTRY_COUNT: usize = 512;

/// Stands for an address in a block. It tests a guess, and holds no address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressDigests {
    pub address: Digest,
    pub domain: Digest,
}

/// A revoking claim with a quorum's tokens and its work.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    pub digests: AddressDigests,
    /// From [`AddressDigests::find_listing_index`], so that a server need not hash every listing.
    pub listing_index: Option<u32>,
    pub certificate: OwnershipCertificate,
    /// That of `work`. It must reach the price when a block takes the revocation.
    pub difficulty: u32,
    pub work: Work,
}

#[derive(Clone, Copy)]
enum Listing<'a> {
    Domain(&'a str),
    Desk(&'a Address),
}

/// Why a list does not take a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RevocationError {
    #[error("the claim does not revoke, or is expired or dated ahead")]
    InvalidClaim,
    #[error("the address has another generation than its claim names")]
    OtherGeneration,
    #[error(
        "the list of revocations has {entry_count} entries, which is its limit for this address"
    )]
    ListFull { entry_count: usize },
    #[error("the block has {MAX_BLOCK_REVOCATION_COUNT} revocations, which is the limit")]
    BlockFull,
    #[error("the work of the revocation is invalid, or below the difficulty {difficulty}")]
    InsufficientWork { difficulty: u32 },
}

impl AddressDigests {
    pub fn new(network: &Network, address: &Address) -> Self {
        Self {
            address: hash_address(network.get_id(), address),
            domain: hash_domain(network, address.get_domain()),
        }
    }

    /// Returns what a server signs as its token for a revoking claim.
    pub(super) fn encode_token_message(
        &self,
        network: &Network,
        (device_key, time_s, scope): (ed25519::PublicKey, u32, ClaimScope),
    ) -> Vec<u8> {
        encode_labeled("qcf-v3-revocation", &(network.get_id(), self, device_key, time_s, scope))
    }

    /// Returns an index of the domain or the address among the domains for one-email proofs, which the
    /// desks of each layout follow. A desk's own index has the lower price.
    pub fn find_listing_index(&self, network: &Network) -> Option<u32> {
        let listings = (0..).zip(list_listings(network));
        listings.filter(|(_, it)| self.has_listing(network, *it)).last().map(|(index, _)| index)
    }

    fn has_listing(&self, network: &Network, listing: Listing) -> bool {
        match listing {
            Listing::Domain(domain) => hash_domain(network, domain) == self.domain,
            Listing::Desk(address) => hash_address(network.get_id(), address) == self.address,
        }
    }
}

impl Revocation {
    pub fn compute_work_challenge(&self, network: &Network) -> Digest {
        hash_labeled("qcf-v3-revocation-work", &self.encode_token_message(network))
    }

    /// Verifies the work, and that a quorum of the latest roster has signed the claim.
    pub fn verify(&self, network: &Network) -> Result<(), VerifyError> {
        let Self { certificate, difficulty, work, .. } = self;
        let is_paid = work.verify(&self.compute_work_challenge(network), *difficulty);
        let error = RevocationError::InsufficientWork { difficulty: *difficulty };
        require(is_paid, MixingError::from(error))?;
        // An earlier roster's keys may all have been seized since.
        let (epoch, message) = (network.get_config().epoch, self.encode_token_message(network));
        network.verify_quorum(epoch, certificate.signers, &message, &certificate.signature)
    }

    /// Returns `None` unless the claim revokes.
    pub fn to_entry(&self) -> Option<RevocationEntry> {
        let generation = self.certificate.get_key_generation();
        Some(RevocationEntry::new(
            &self.digests.address,
            generation.filter(|_| self.certificate.scope.is_revoking)?,
        ))
    }

    fn encode_token_message(&self, network: &Network) -> Vec<u8> {
        let OwnershipCertificate { device_key, time_s, scope, .. } = self.certificate;
        self.digests.encode_token_message(network, (device_key, time_s, scope))
    }
}

impl RevocationList {
    /// Returns the difficulty of the work for the next entry, if that is of the address of `digests`.
    pub fn compute_price(
        &self,
        network: &Network,
        digests: &AddressDigests,
        listing_index: Option<u32>,
    ) -> Result<u32, RevocationError> {
        let entry_count = self.get_entries().len();
        let listing = listing_index.and_then(|index| list_listings(network).nth(index as usize));
        let listing = listing.filter(|it| digests.has_listing(network, *it));
        let has_discount =
            self.list_generations(&digests.address).count() < MAX_DISCOUNTED_ENTRY_COUNT;
        let doubling_count = entry_count.min(MAX_UNLISTED_COUNT - 1) / DOUBLING_ENTRY_COUNT;
        let (max_count, doubling_count) = match listing {
            Some(Listing::Desk(_)) if has_discount => (MAX_REVOCATION_COUNT, 0),
            Some(_) => (MAX_REVOCATION_COUNT, doubling_count),
            None => (MAX_UNLISTED_COUNT, doubling_count),
        };
        let record_difficulty = network.get_config().parameters.record_difficulty;
        (entry_count < max_count)
            .then(|| (BASE_PRICE * record_difficulty) << doubling_count)
            .ok_or(RevocationError::ListFull { entry_count })
    }

    /// Returns the entry that a block at `time_ms` adds for `revocation`, whose proofs the caller verifies.
    pub fn check_revocation(
        &self,
        network: &Network,
        time_ms: u64,
        revocation: &Revocation,
    ) -> Result<RevocationEntry, RevocationError> {
        let Revocation { digests, certificate, .. } = revocation;
        let entry = revocation.to_entry().ok_or(RevocationError::InvalidClaim)?;
        let history = Vec::from_iter(self.list_generations(&digests.address));
        let current = history.last().copied();
        if current != certificate.scope.generation || history.contains(&entry.generation) {
            return Err(RevocationError::OtherGeneration);
        }
        // A generation that ended before its predecessor would leave that one's last periods unlisted.
        let is_ordered = current.is_none_or(|it: Generation| it.time_s <= certificate.time_s);
        if !is_ordered || check_claim_time(certificate.time_s, to_seconds(time_ms)).is_err() {
            return Err(RevocationError::InvalidClaim);
        }
        match self.compute_price(network, digests, revocation.listing_index)? {
            difficulty if revocation.difficulty < difficulty => {
                Err(RevocationError::InsufficientWork { difficulty })
            }
            _ => Ok(entry),
        }
    }
}

pub(super) fn hash_address(network_id: &Digest, address: &Address) -> Digest {
    hash_labeled("qcf-v3-revoked-address", &(network_id, address))
}

fn list_listings(network: &Network) -> impl Iterator<Item = Listing<'_>> {
    let parameters = &network.get_config().parameters;
    let desks = parameters.layouts.iter().flat_map(|layout| &layout.desks).map(Listing::Desk);
    parameters.dkim_domains.iter().map(|domain| Listing::Domain(domain)).chain(desks)
}

fn hash_domain(network: &Network, domain: &str) -> Digest {
    hash_labeled("qcf-v3-revoked-domain", &(network.get_id(), domain))
}
