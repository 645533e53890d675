//! The mixing keys, and the distributed key generation (DKG) that replaces them about every hour.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_mixnet::{Complaint, Dealing, DkgContext, EncryptionKey, KeySet, MixnetError, ReceiverKey};
use qcf_protocol::{
    Digest, Network, ServerIndex, Signers,
    mixing::{DkgStep, get_threshold},
};

use super::Hashed;

const KEY_LIFETIME_MS: u64 = 3600 * 1000;
/// A DKG that has a quorum waits for the other servers for one slot, within these limits.
const MIN_GRACE_MS: u64 = 5_000;
const MAX_GRACE_MS: u64 = 60_000;
/// A DKG without progress for this many such waits starts again, with fresh receiver keys. That happens
/// if servers restart during it, or if liars take the places of late servers and then do nothing.
const TIMEOUT_GRACE_COUNT: u64 = 3;
/// That timeout doubles with each failure in a row, this often at most.
const MAX_DOUBLING_COUNT: u8 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keys {
    /// Those of the unfinished batches and the open slots, oldest first.
    active: Vec<MixingKey>,
    pub dkg: Option<Dkg>,
    /// The number of the next DKG. A key has the number of its DKG.
    pub next_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingKey {
    pub number: u64,
    pub first_slot: u64,
    pub activation_ms: u64,
    /// The servers that have synced their shares.
    pub holders: Signers,
    pub public: Hashed<KeySet>,
    /// The constant terms of `public`.
    pub encryption_key: EncryptionKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dkg {
    pub number: u64,
    /// When it began, began to take dealings, or last changed its dealings.
    progress_ms: u64,
    doubling_count: u8,
    /// Fixed once `is_dealing`.
    pub receivers: BTreeMap<ServerIndex, ReceiverKey>,
    pub is_dealing: bool,
    /// f + 1 at most, so that one is honest.
    pub dealings: BTreeMap<ServerIndex, Hashed<Dealing>>,
    /// The dealers against which a complaint was valid.
    excluded_dealers: Signers,
    /// The digest of the key that each server has computed from `dealings`.
    readiness: BTreeMap<ServerIndex, Digest>,
    /// The key that f + 1 servers have computed, and so an honest one.
    key: Option<Hashed<KeySet>>,
}

impl Keys {
    pub fn find_key(&self, number: u64) -> Option<&MixingKey> {
        self.active.iter().find(|key| key.number == number)
    }

    pub fn get_latest_key(&self) -> Option<&MixingKey> {
        self.active.last()
    }

    /// Returns the numbers of the keys in use, and of the running DKG.
    pub fn list_numbers(&self) -> BTreeSet<u64> {
        self.active
            .iter()
            .map(|key| key.number)
            .chain(self.dkg.as_ref().map(|dkg| dkg.number))
            .collect()
    }

    pub(super) fn find_slot_key(&self, slot: u64) -> Option<&MixingKey> {
        self.active.iter().rfind(|key| key.first_slot <= slot)
    }

    pub(super) fn list_from_slot(&self, slot: u64) -> impl Iterator<Item = &MixingKey> {
        self.active[self.count_keys_before(slot)..].iter()
    }

    pub(super) fn remove_unused(&mut self, first_unfinished_slot: u64) {
        self.active.drain(..self.count_keys_before(first_unfinished_slot));
    }

    /// Drops every key, because its shares belong to the roster that is being replaced.
    pub(in crate::ledger) fn leave_roster(&mut self) {
        *self = Self { next_number: self.next_number, ..Self::default() };
    }

    pub(super) fn advance_time(
        &mut self,
        network: &Network,
        time_ms: u64,
        open_slots: &Range<u64>,
    ) {
        let config = network.get_config();
        let grace_ms =
            (u64::from(config.parameters.slot_s) * 1000).clamp(MIN_GRACE_MS, MAX_GRACE_MS);
        if let Some(dkg) = &mut self.dkg {
            let has_waited = time_ms >= dkg.progress_ms + grace_ms;
            let is_enough = |count, max_count| {
                count == max_count || (has_waited && count >= config.roster.get_quorum())
            };
            let holders = dkg.list_holders();
            if !dkg.is_dealing && is_enough(dkg.receivers.len(), config.roster.members.len()) {
                (dkg.is_dealing, dkg.progress_ms) = (true, time_ms);
            } else if let Some(public) = dkg.key.clone()
                && is_enough(holders.get_count(), dkg.receivers.len())
            {
                // Senders may have sealed envelopes for every open slot that has a key.
                let first_slot =
                    if self.active.is_empty() { open_slots.start } else { open_slots.end };
                let (number, activation_ms) = (dkg.number, time_ms);
                let encryption_key = EncryptionKey(public.commitments[0]);
                self.active.push(MixingKey {
                    number,
                    first_slot,
                    activation_ms,
                    holders,
                    public,
                    encryption_key,
                });
                self.dkg = None;
            } else if time_ms
                >= dkg.progress_ms + ((TIMEOUT_GRACE_COUNT * grace_ms) << dkg.doubling_count)
            {
                let doubling_count = MAX_DOUBLING_COUNT.min(dkg.doubling_count + 1);
                *dkg = Dkg { doubling_count, ..Dkg::new(self.next_number, time_ms) };
                self.next_number += 1;
            }
        }
        let latest = self.get_latest_key();
        if self.dkg.is_none()
            && latest.is_none_or(|key| time_ms >= key.activation_ms + KEY_LIFETIME_MS)
        {
            self.dkg = Some(Dkg::new(self.next_number, time_ms));
            self.next_number += 1;
        }
    }

    pub(super) fn compute_digest(&self) -> Digest {
        let Self { active, dkg, next_number } = self;
        let summarize_key = |key: &MixingKey| {
            let MixingKey { number, first_slot, activation_ms, holders, public, encryption_key } =
                key;
            (*number, *first_slot, *activation_ms, *holders, public.get_digest(), *encryption_key)
        };
        let active: Vec<_> = active.iter().map(summarize_key).collect();
        hash_labeled(
            "qcf-v3-mixing-keys",
            &(active, dkg.as_ref().map(Dkg::compute_digest), next_number),
        )
    }

    /// Returns how many keys apply only to the slots before `slot`.
    fn count_keys_before(&self, slot: u64) -> usize {
        self.active.iter().rposition(|key| key.first_slot <= slot).unwrap_or(0)
    }
}

impl Dkg {
    fn new(number: u64, time_ms: u64) -> Self {
        Self {
            number,
            progress_ms: time_ms,
            doubling_count: 0,
            receivers: BTreeMap::new(),
            is_dealing: false,
            dealings: BTreeMap::new(),
            excluded_dealers: Signers::default(),
            readiness: BTreeMap::new(),
            key: None,
        }
    }

    pub fn takes_receiver(&self, server: ServerIndex) -> bool {
        !self.is_dealing && !self.receivers.contains_key(&server)
    }

    pub fn takes_dealing(&self, dealer: ServerIndex, server_count: usize) -> bool {
        self.is_dealing
            && self.dealings.len() < get_threshold(server_count)
            && !self.dealings.contains_key(&dealer)
            && !self.excluded_dealers.contains(dealer)
    }

    pub fn takes_readiness(&self, server: ServerIndex, server_count: usize) -> bool {
        self.dealings.len() == get_threshold(server_count)
            && self.receivers.contains_key(&server)
            && !self.readiness.contains_key(&server)
    }

    /// Fails unless `is_dealing`.
    pub fn create_protocol(&self, network: &Network) -> Result<qcf_mixnet::Dkg, MixnetError> {
        let context = create_dkg_context(network, self.number);
        let receivers =
            (0..context.server_count).map(|server| self.receivers.get(&server).copied());
        qcf_mixnet::Dkg::new(context, receivers.collect())
    }

    /// Returns what a server's readiness refers to.
    pub fn hash_dealings(&self) -> Digest {
        let digests = self.dealings.iter().map(|(dealer, dealing)| (dealer, dealing.get_digest()));
        hash_labeled("qcf-v3-dealings", &digests.collect::<Vec<_>>())
    }

    /// `step` of `server` has passed the checks of the rules.
    pub(super) fn apply_step(
        &mut self,
        server: ServerIndex,
        step: &DkgStep,
        server_count: usize,
        time_ms: u64,
    ) {
        match step {
            DkgStep::Receiver(key) => _ = self.receivers.insert(server, *key),
            DkgStep::Dealing(dealing) => {
                self.dealings.insert(server, Hashed::new(Dealing::clone(dealing)));
                self.progress_ms = time_ms;
            }
            DkgStep::Complaint(Complaint { dealer, .. }) => {
                self.dealings.remove(dealer);
                self.excluded_dealers.insert(*dealer);
                self.readiness.clear();
                (self.key, self.progress_ms) = (None, time_ms);
            }
            DkgStep::Ready { key, .. } => {
                let key = Hashed::new(key.clone());
                self.readiness.insert(server, key.get_digest());
                let count = self.readiness.values().filter(|it| **it == key.get_digest()).count();
                if count == get_threshold(server_count) {
                    self.key.get_or_insert(key);
                }
            }
        }
    }

    fn list_holders(&self) -> Signers {
        let key_digest = self.key.as_ref().map(Hashed::get_digest);
        let holders = self.readiness.iter().filter(|(_, digest)| Some(**digest) == key_digest);
        holders.map(|(server, _)| *server).collect()
    }

    fn compute_digest(&self) -> Digest {
        let Self {
            number,
            progress_ms,
            doubling_count,
            receivers,
            is_dealing,
            dealings: _,
            excluded_dealers,
            readiness,
            key,
        } = self;
        let digests = (self.hash_dealings(), key.as_ref().map(Hashed::get_digest));
        let fields = (
            number,
            progress_ms,
            doubling_count,
            receivers,
            is_dealing,
            excluded_dealers,
            readiness,
            digests,
        );
        hash_labeled("qcf-v3-dkg", &fields)
    }
}

pub fn create_dkg_context(network: &Network, number: u64) -> DkgContext {
    let server_count = network.get_config().roster.members.len();
    DkgContext {
        network_id: *network.get_id(),
        number,
        threshold: get_threshold(server_count) as u16,
        server_count: server_count as u16,
    }
}

#[cfg(test)]
mod tests {
    use qcf_mixnet::{KEY_COUNT, PointBytes};

    use super::*;

    #[test]
    fn a_key_that_f_servers_claim_first_does_not_count() {
        let mut dkg = Dkg::new(0, 0);
        for server in 0..27 {
            let commitments = vec![[PointBytes([u8::from(server < 13); 32]); KEY_COUNT]];
            let key = KeySet { server_count: 40, commitments };
            let step = DkgStep::Ready { dealings_digest: dkg.hash_dealings(), key };
            dkg.apply_step(server, &step, 40, 0);
        }
        assert_eq!(dkg.list_holders(), Signers::from_iter(13..27));
    }
}
