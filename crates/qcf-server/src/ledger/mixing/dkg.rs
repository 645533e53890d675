//! One distributed key generation (DKG), which creates a key or reshares one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_mixnet::{Complaint, Dealing, DkgContext, KeySet, MixnetError, ReceiverKey};
use qcf_protocol::{
    Digest, Network, ServerIndex, Signers,
    mixing::{DkgStep, get_threshold},
    roster::{get_fault_limit, get_quorum},
};

use super::Hashed;

/// The shortest wait of a DKG that has a quorum for the other servers.
pub(super) const MIN_GRACE_MS: u64 = 5_000;
/// A DKG without progress for this many grace periods has failed. That happens if servers restart during
/// it, or if faulty servers become receivers while honest ones are late, and then do nothing.
const TIMEOUT_GRACE_COUNT: u64 = 3;
/// That timeout doubles with each failure in a row, this often at most.
const MAX_DOUBLING_COUNT: u8 = 3;

/// Dealers have their indexes in the current roster. Receivers have theirs in the next roster while a
/// handover is pending and `source` is set, and otherwise in the current one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dkg {
    pub number: u64,
    /// `None` if it creates a new key.
    pub source: Option<ReshareSource>,
    /// Of the receivers' roster.
    server_count: u8,
    /// 0 unless the threshold exceeds f + 1 of that roster.
    raised_threshold: u8,
    /// When it began, began to take dealings, or last changed its dealings.
    progress_ms: u64,
    /// Fixed once `is_dealing`.
    pub receivers: BTreeMap<ServerIndex, ReceiverKey>,
    pub is_dealing: bool,
    /// At most f + 1 of the current roster: one is honest, and their shares determine a reshared key.
    pub dealings: BTreeMap<ServerIndex, Hashed<Dealing>>,
    /// The dealers against which a complaint was valid.
    excluded_dealers: Signers,
    /// The digest of the key that each server has computed from `dealings`.
    readiness: BTreeMap<ServerIndex, Digest>,
    /// The key that f + 1 servers have computed, and so an honest one.
    key: Option<Hashed<KeySet>>,
}

/// The key whose shares the dealers deal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReshareSource {
    pub key_number: u64,
    pub share_number: u64,
    pub public: Hashed<KeySet>,
}

/// The result of a DKG.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Sharing {
    pub number: u64,
    pub holders: Signers,
    pub public: Hashed<KeySet>,
}

pub(super) enum DkgState {
    Running,
    Finished(Sharing),
    TimedOut,
}

impl Dkg {
    pub(super) fn new(
        number: u64,
        source: Option<ReshareSource>,
        server_count: usize,
        time_ms: u64,
    ) -> Self {
        Self {
            number,
            source,
            server_count: server_count as u8,
            raised_threshold: 0,
            progress_ms: time_ms,
            receivers: BTreeMap::new(),
            is_dealing: false,
            dealings: BTreeMap::new(),
            excluded_dealers: Signers::default(),
            readiness: BTreeMap::new(),
            key: None,
        }
    }

    /// Keeps the threshold of a reshare above the fault limit of the current roster, which still applies if the
    /// change to a smaller one is withdrawn.
    pub(super) fn keep_fault_limit(&mut self) {
        let threshold =
            self.source.as_ref().map_or(0, |it| get_threshold(it.public.server_count.into()));
        if threshold > self.get_threshold() {
            self.raised_threshold = threshold as u8;
        }
    }

    pub fn takes_receiver(&self, server: ServerIndex) -> bool {
        !self.is_dealing && !self.receivers.contains_key(&server)
    }

    pub fn takes_dealing(&self, dealer: ServerIndex) -> bool {
        self.is_dealing
            && self.dealings.len() < self.count_required_dealings()
            && !self.dealings.contains_key(&dealer)
            && !self.excluded_dealers.contains(dealer)
    }

    pub fn takes_readiness(&self, server: ServerIndex) -> bool {
        self.dealings.len() == self.count_required_dealings()
            && self.receivers.contains_key(&server)
            && !self.readiness.contains_key(&server)
    }

    /// Returns the number of the resulting shares that decrypt.
    pub fn get_threshold(&self) -> usize {
        get_threshold(self.server_count.into()).max(self.raised_threshold.into())
    }

    pub fn create_context(&self, network: &Network) -> DkgContext {
        DkgContext {
            network_id: *network.get_id(),
            number: self.number,
            threshold: self.get_threshold() as u16,
            server_count: self.server_count.into(),
        }
    }

    /// Fails unless `is_dealing`.
    pub fn create_protocol(&self, network: &Network) -> Result<qcf_mixnet::Dkg, MixnetError> {
        let receivers =
            (0..self.server_count.into()).map(|server| self.receivers.get(&server).copied());
        let protocol = qcf_mixnet::Dkg::new(self.create_context(network), receivers.collect())?;
        Ok(match &self.source {
            Some(source) => protocol.with_source(KeySet::clone(&source.public)),
            None => protocol,
        })
    }

    /// Returns what a server's readiness refers to.
    pub fn hash_dealings(&self) -> Digest {
        let digests = self.dealings.iter().map(|(dealer, dealing)| (dealer, dealing.get_digest()));
        hash_labeled("qcf-v3-dealings", &digests.collect::<Vec<_>>())
    }

    /// `failure_count` DKGs in a row have timed out before this one.
    pub(super) fn advance_time(
        &mut self,
        time_ms: u64,
        grace_ms: u64,
        failure_count: u8,
    ) -> DkgState {
        let (server_count, holders) = (usize::from(self.server_count), self.list_holders());
        // A faulty receiver can hold back its complaint about each faulty dealer until the wait is nearly
        // over, so every complaint halves the next one.
        let complaint_count = self.excluded_dealers.get_count() as u32;
        let wait_ms = grace_ms.unbounded_shr(complaint_count).max(MIN_GRACE_MS);
        let has_waited = time_ms >= self.progress_ms + wait_ms;
        // The honest holders must reach the threshold, which any quorum ensures unless that is raised.
        let min_count =
            get_quorum(server_count).max(self.get_threshold() + get_fault_limit(server_count));
        let is_enough = |count, max_count| count >= min_count && (count == max_count || has_waited);
        let timeout_ms = (TIMEOUT_GRACE_COUNT * grace_ms) << failure_count.min(MAX_DOUBLING_COUNT);
        if !self.is_dealing && is_enough(self.receivers.len(), server_count) {
            (self.is_dealing, self.progress_ms) = (true, time_ms);
        } else if let Some(public) = self.key.clone()
            && is_enough(holders.get_count(), self.receivers.len())
        {
            return DkgState::Finished(Sharing { number: self.number, holders, public });
        } else if time_ms >= self.progress_ms + timeout_ms {
            return DkgState::TimedOut;
        }
        DkgState::Running
    }

    /// `step` of `server` has passed the checks of the rules.
    pub(super) fn apply_step(&mut self, server: ServerIndex, step: &DkgStep, time_ms: u64) {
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
                if count == self.get_threshold() {
                    self.key.get_or_insert(key);
                }
            }
        }
    }

    pub(super) fn compute_digest(&self) -> Digest {
        let Self {
            number,
            source,
            server_count,
            raised_threshold,
            progress_ms,
            receivers,
            is_dealing,
            dealings: _,
            excluded_dealers,
            readiness,
            key,
        } = self;
        let source =
            source.as_ref().map(|it| (it.key_number, it.share_number, it.public.get_digest()));
        let digests = (self.hash_dealings(), key.as_ref().map(Hashed::get_digest));
        let fields = (
            number,
            source,
            [server_count, raised_threshold],
            progress_ms,
            receivers,
            is_dealing,
            excluded_dealers,
            readiness,
            digests,
        );
        hash_labeled("qcf-v3-dkg", &fields)
    }

    fn count_required_dealings(&self) -> usize {
        self.source.as_ref().map_or(self.get_threshold(), |it| it.public.commitments.len())
    }

    fn list_holders(&self) -> Signers {
        let key_digest = self.key.as_ref().map(Hashed::get_digest);
        let holders = self.readiness.iter().filter(|(_, digest)| Some(**digest) == key_digest);
        holders.map(|(server, _)| *server).collect()
    }
}

#[cfg(test)]
mod tests {
    use qcf_mixnet::{KEY_COUNT, PointBytes};

    use super::*;

    #[test]
    fn a_key_that_f_servers_claim_first_does_not_count() {
        let mut dkg = Dkg::new(0, None, 40, 0);
        for server in 0..27 {
            let commitments = vec![[PointBytes([u8::from(server < 13); 32]); KEY_COUNT]];
            let key = KeySet { server_count: 40, commitments };
            let step = DkgStep::Ready { dealings_digest: dkg.hash_dealings(), key };
            dkg.apply_step(server, &step, 0);
        }
        assert_eq!(dkg.list_holders(), Signers::from_iter(13..27));
    }

    #[test]
    fn a_reshare_to_a_smaller_roster_keeps_the_threshold_and_waits_for_enough_honest_holders() {
        let receiver: ReceiverKey = borsh::from_slice(&[0; 96]).unwrap();
        for (server_count, threshold, min_count) in
            [(43, 15, 29), (40, 14, 27), (38, 14, 26), (37, 14, 26), (27, 14, 22)]
        {
            let public = Hashed::new(KeySet { server_count: 40, commitments: Vec::new() });
            let source = ReshareSource { key_number: 0, share_number: 0, public };
            let mut dkg = Dkg::new(1, Some(source), server_count, 0);
            dkg.keep_fault_limit();
            assert_eq!(dkg.get_threshold(), threshold);
            for server in 0..min_count {
                assert!(!dkg.is_dealing, "{server} of {server_count} receivers");
                dkg.apply_step(server, &DkgStep::Receiver(receiver), 0);
                dkg.advance_time(MIN_GRACE_MS, MIN_GRACE_MS, 0);
            }
            assert!(dkg.is_dealing, "{server_count} servers");
        }
    }

    /// Servers 0 to 12 are faulty: they are never ready, and complain in the last second of each wait.
    #[test]
    fn thirteen_late_complaints_delay_a_dkg_by_less_than_three_grace_periods() {
        const GRACE_MS: u64 = 60_000;
        let commitments = vec![[PointBytes([0; 32]); KEY_COUNT]];
        let (mut dkg, key) = (Dkg::new(0, None, 40, 0), KeySet { server_count: 40, commitments });
        let receiver: ReceiverKey = borsh::from_slice(&[0; 96]).unwrap();
        let complaint: Complaint = borsh::from_slice(&[0; 100]).unwrap();
        (0..40).for_each(|server| dkg.apply_step(server, &DkgStep::Receiver(receiver), 0));
        dkg.advance_time(0, GRACE_MS, 0);
        let (mut time_ms, mut end_ms) = (0, 0);
        for dealer in 0..=13 {
            let step = DkgStep::Ready { dealings_digest: dkg.hash_dealings(), key: key.clone() };
            (13..40).for_each(|server| dkg.apply_step(server, &step, time_ms));
            let is_finished = |time_ms: &u64| {
                matches!(dkg.clone().advance_time(*time_ms, GRACE_MS, 0), DkgState::Finished(_))
            };
            end_ms = (time_ms..time_ms + 2 * GRACE_MS).step_by(1000).find(is_finished).unwrap();
            assert!(end_ms >= time_ms + if dealer == 0 { GRACE_MS } else { MIN_GRACE_MS });
            time_ms = end_ms - 1000;
            dkg.apply_step(0, &DkgStep::Complaint(Complaint { dealer, ..complaint }), time_ms);
        }
        assert!(end_ms < 3 * GRACE_MS, "the DKG ended after {end_ms} ms");
    }
}
