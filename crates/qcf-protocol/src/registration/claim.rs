//! What one registration attempt asks for, and the work that pays for its challenge mails.

use std::{
    io::{self, Read, Write},
    ops::RangeInclusive,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, ed25519,
    hash::{encode_labeled, hash_labeled},
    work::Work,
};

use super::{
    AddressDigests, CLAIM_LIFETIME_S, ClaimScope, FUTURE_PERIOD_COUNT, Generation, MAX_TIME_LEAD_S,
    Refusal, WORK_LIFETIME_S, list_generation_keys,
};
use crate::{Address, Network, archive::list_archives};

/// Ends the digest of a revoking claim, so that the email that names the digest can say what it does.
const REVOKING_DIGEST_SUFFIX: &[u8; 6] = b"revoke";

/// The statement that `device_key` belongs to the owner of `address`.
///
/// The client fixes every field, so that all servers sign the same bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub address: Address,
    /// New for each registration, so that a repeated one looks like a first.
    pub device_key: ed25519::PublicKey,
    /// Agreed time at the start of the registration, in Unix seconds.
    pub time_s: u32,
    pub scope: ClaimScope,
}

/// One proof of work for the challenge mails of all servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChallengeWork {
    /// Agreed time at which the work was done. A resumed registration does new work.
    pub time_s: u32,
    pub work: Work,
}

/// Returns whether `digest` is that of a claim that revokes the other devices of its address.
pub fn is_revoking_digest(digest: &[u8; 32]) -> bool {
    digest.ends_with(REVOKING_DIGEST_SUFFIX)
}

impl Claim {
    /// Returns the generation of the keys that this claim earns.
    pub fn get_key_generation(&self) -> Option<Generation> {
        self.scope.derive_key_generation(&self.device_key, self.time_s)
    }

    /// Returns the period of the claim's time.
    pub fn get_period(&self, network: &Network) -> u32 {
        network.get_schedule().get_period(u64::from(self.time_s) * 1000)
    }

    /// Returns the periods whose keys this claim earns: every one that the schedule retains at its
    /// time, and the future ones.
    pub fn get_periods(&self, network: &Network) -> RangeInclusive<u32> {
        let retained = network.get_schedule().get_retained_periods(u64::from(self.time_s) * 1000);
        *retained.start()..=retained.end().saturating_add(FUTURE_PERIOD_COUNT)
    }

    /// Returns the period before which this claim earns no key. Its notice shows that to the owner.
    pub fn get_first_key_period(&self, network: &Network) -> u32 {
        (*self.get_periods(network).start()).min(self.scope.extended_period.unwrap_or(u32::MAX))
    }

    /// Returns the archives with the notices of every device that shares a period with this claim and
    /// registers before its keys end.
    pub fn list_archives(&self, network: &Network) -> impl Iterator<Item = u32> + use<> {
        let (first_period, last_period) = self.get_periods(network).into_inner();
        list_archives(first_period, last_period)
    }

    /// Returns [`Self::get_periods`], and then [`Self::list_archives`].
    pub fn list_tables(&self, network: &Network) -> Vec<u32> {
        self.get_periods(network).chain(self.list_archives(network)).collect()
    }

    /// Returns the IBE identity of each of [`Self::list_tables`].
    pub fn encode_identities(&self, network: &Network) -> Vec<Vec<u8>> {
        self.encode_table_identities(network, &self.list_tables(network), &[])
    }

    /// Returns the identity of each of `tables`, and then those of [`list_generation_keys`].
    pub fn encode_table_identities(
        &self,
        network: &Network,
        tables: &[u32],
        history: &[Generation],
    ) -> Vec<Vec<u8>> {
        let later = list_generation_keys(network.get_schedule(), tables, history).into_iter();
        let keys = tables.iter().map(|&table| (table, None));
        keys.chain(later.map(|(period, generation)| (period, Some(generation))))
            .map(|(table, it)| network.encode_generation_identity(table, &self.address, it))
            .collect()
    }

    /// Returns the value that a registration email names and that every challenge code covers.
    pub fn compute_digest(&self, network: &Network) -> Digest {
        let mut digest = hash_labeled("qcf-v1-claim", &(network.get_id(), self));
        if let Some(suffix) = digest.0.last_chunk_mut().filter(|_| self.scope.is_revoking) {
            *suffix = *REVOKING_DIGEST_SUFFIX;
        }
        digest
    }

    /// Returns the public part that the challenge codes of this claim have in common.
    pub fn compute_attempt_tag(&self, network: &Network) -> [u8; 8] {
        let digest = self.compute_digest(network);
        std::array::from_fn(|index| digest.0[index])
    }

    /// Returns the bytes that each server signs as its ownership token.
    pub fn encode_token_message(&self, network: &Network) -> Vec<u8> {
        if self.scope.is_revoking {
            // A block holds the sum of these tokens, and must not hold the address.
            let fields = (self.device_key, self.time_s, self.scope);
            return AddressDigests::new(network, &self.address)
                .encode_token_message(network, fields);
        }
        self.encode_message("qcf-v2-ownership", network)
    }

    /// Returns the bytes of a sender token. A server signs them only with its shares, so that no device
    /// can send a named request without a notice.
    pub fn encode_sender_message(&self, network: &Network) -> Vec<u8> {
        self.encode_message("qcf-v1-ownership", network)
    }

    fn encode_message(&self, label: &str, network: &Network) -> Vec<u8> {
        // Stored certificates sign this range, which omits a period that is about to be deleted.
        let period = self.get_period(network);
        let periods = (period.saturating_sub(1), period.saturating_add(FUTURE_PERIOD_COUNT));
        encode_labeled(label, &(network.get_id(), self, periods))
    }

    /// Returns the puzzle of a [`ChallengeWork`] that is dated `work_time_s`.
    pub fn compute_work_challenge(&self, network: &Network, work_time_s: u32) -> Digest {
        hash_labeled("qcf-v1-challenge-work", &(self.compute_digest(network), work_time_s))
    }

    /// Refuses a claim that is expired at `now_s`, or dated ahead to earn the keys of later
    /// periods.
    pub fn check_time(&self, now_s: u32) -> Result<(), Refusal> {
        check_claim_time(self.time_s, now_s)
    }
}

impl BorshSerialize for Claim {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.scope.write_prefix(writer)?;
        (&self.address, self.device_key, self.time_s).serialize(writer)
    }
}

impl BorshDeserialize for Claim {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (scope, (address, device_key, time_s)) = ClaimScope::read_prefixed(reader)?;
        Ok(Self { address, device_key, time_s, scope })
    }
}

impl ChallengeWork {
    /// Checks the date and the solution at the latest difficulty of `network`.
    pub fn verify(&self, claim: &Claim, network: &Network, now_s: u32) -> Result<(), Refusal> {
        check_age(self.time_s, WORK_LIFETIME_S, now_s, Refusal::InvalidWork)?;
        let difficulty = network.get_config().parameters.challenge_difficulty;
        let challenge = claim.compute_work_challenge(network, self.time_s);
        self.work.verify(&challenge, difficulty).then_some(()).ok_or(Refusal::InvalidWork)
    }

    /// Returns the value by which every overloaded server selects the same registrations.
    pub fn compute_rank(&self, claim: &Claim, network: &Network) -> f64 {
        let difficulty = network.get_config().parameters.challenge_difficulty;
        self.work.compute_rank(&claim.compute_work_challenge(network, self.time_s), difficulty)
    }
}

pub(super) fn check_claim_time(time_s: u32, now_s: u32) -> Result<(), Refusal> {
    check_age(time_s, CLAIM_LIFETIME_S, now_s, Refusal::ClaimExpired)
}

fn check_age(time_s: u32, lifetime_s: u32, now_s: u32, expired: Refusal) -> Result<(), Refusal> {
    if time_s > now_s.saturating_add(MAX_TIME_LEAD_S) {
        Err(Refusal::FutureTime)
    } else if now_s > time_s.saturating_add(lifetime_s) {
        Err(expired)
    } else {
        Ok(())
    }
}
