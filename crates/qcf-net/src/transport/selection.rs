//! Which relay gets the next call of one operation.
//!
//! A relay that reports servers as unreachable steers the operation to the others, which may
//! collude with it. Up to f reports can be true. Beyond that, the operation leaves the relay.

use std::{collections::HashMap, time::Duration};

use qcf_crypto::ed25519;
use qcf_protocol::Roster;

/// Once an operation has left this many relays, or all, it takes their reports for a real outage.
/// More would multiply the handshakes of every client during one.
const MAX_EXCLUDED_RELAY_COUNT: usize = 3;

#[derive(Default)]
pub struct RelaySelection {
    /// The relay indexes, most preferred first. Empty before the first call.
    order: Vec<usize>,
    excluded_relays: Vec<usize>,
    /// Whether the relays that were left are used again, for a stale read.
    is_outage: bool,
    /// Whether a relay has said that it reaches no quorum.
    has_quorum_report: bool,
    /// By relay index and server: whether the last call reached that server.
    reachability: HashMap<(usize, ed25519::PublicKey), bool>,
    /// By relay index.
    claimed_epochs: HashMap<usize, u64>,
    pub admission: Admission,
    /// The time spent waiting for relays that did not connect.
    dial_wait_time: Duration,
    /// The part of it that is no link time even outside an outage.
    counted_wait_time: Duration,
}

/// A relay's unverified word that an epoch has started.
#[derive(Clone, Copy)]
pub struct EpochClaim {
    pub relay_index: usize,
    pub epoch: u64,
}

/// Whether a relay has last admitted the operation, or refused it with status 429.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Admission {
    #[default]
    Unknown,
    Admitted,
    Refused,
}

impl RelaySelection {
    pub fn initialize_order(&mut self, order_relays: impl FnOnce() -> Vec<usize>) {
        if self.order.is_empty() {
            self.order = order_relays();
        }
    }

    /// Returns the relays that a call may use, most preferred first.
    pub fn list_candidates(&self, excluded: &[usize]) -> Vec<usize> {
        let is_candidate = |index: &usize| {
            !excluded.contains(index) && (self.is_outage || !self.excluded_relays.contains(index))
        };
        self.order.iter().copied().filter(is_candidate).collect()
    }

    /// Returns whether [`Self::list_candidates`] omits a relay because it was left.
    pub fn is_avoiding_relays(&self) -> bool {
        !self.is_outage && !self.excluded_relays.is_empty()
    }

    pub fn get_generation(&self) -> Option<usize> {
        let has_alternative =
            !self.is_outage && self.excluded_relays.len() + 1 < self.get_exclusion_limit();
        has_alternative.then_some(self.excluded_relays.len())
    }

    /// Makes later calls start at the relay, unless it was left.
    pub fn record_admission(&mut self, relay_index: usize) {
        self.admission = Admission::Admitted;
        self.order.sort_by_key(|&index| index != relay_index);
    }

    /// Makes later calls try the relay last.
    pub fn demote_relay(&mut self, relay_index: usize) {
        self.order.sort_by_key(|&index| index == relay_index);
    }

    pub fn exclude_current_relay(&mut self) {
        if let Some(&relay_index) = self.list_candidates(&[]).first() {
            self.exclude_relay(relay_index);
        }
    }

    pub fn exclude_relay(&mut self, relay_index: usize) {
        self.demote_relay(relay_index);
        if !self.excluded_relays.contains(&relay_index) {
            self.excluded_relays.push(relay_index);
        }
        if self.excluded_relays.len() >= self.get_exclusion_limit() {
            self.accept_outage();
        }
    }

    /// Leaves a relay that says that it reaches no quorum.
    pub fn record_missing_quorum(&mut self, relay_index: usize) {
        self.has_quorum_report = true;
        self.exclude_relay(relay_index);
    }

    /// Returns whether a relay reaches no quorum, and no other relay has been a remedy.
    pub fn is_quorum_unreachable(&self) -> bool {
        self.has_quorum_report && self.is_outage
    }

    /// Returns to the relays that were left, which are connected.
    pub fn accept_outage(&mut self) {
        if !std::mem::replace(&mut self.is_outage, true) {
            self.order.sort_by_key(|index| !self.excluded_relays.contains(index));
        }
    }

    pub fn is_outage(&self) -> bool {
        self.is_outage
    }

    pub fn record_dial_wait(&mut self, wait_time: Duration, max_counted_wait: Duration) {
        self.dial_wait_time += wait_time;
        self.counted_wait_time = self.dial_wait_time.min(max_counted_wait);
    }

    /// Returns the wait for relays that did not connect and that is no link time, and resets it. In an
    /// outage that is all of it, since more time would only delay the error or the stale result.
    pub fn take_dial_wait_time(&mut self) -> Duration {
        let total_time = std::mem::take(&mut self.dial_wait_time);
        let counted_time = std::mem::take(&mut self.counted_wait_time);
        if self.is_outage { total_time } else { counted_time }
    }

    pub fn record_epoch_claim(&mut self, claim: EpochClaim) {
        let epoch = self.claimed_epochs.entry(claim.relay_index).or_default();
        *epoch = claim.epoch.max(*epoch);
    }

    pub fn take_epoch_claim(&mut self) -> Option<EpochClaim> {
        let relay_index = self.list_candidates(&[]).first().copied().unwrap_or_default();
        Some(EpochClaim { relay_index, epoch: self.claimed_epochs.remove(&relay_index)? })
    }

    /// Returns whether a call to `server` has ended at the relay.
    pub fn has_called(&self, relay_index: usize, server: ed25519::PublicKey) -> bool {
        self.reachability.contains_key(&(relay_index, server))
    }

    pub fn record_reachability(
        &mut self,
        relay_index: usize,
        server: ed25519::PublicKey,
        is_reachable: bool,
    ) {
        self.reachability.insert((relay_index, server), is_reachable);
    }

    /// Returns whether the relay reports more than f servers of `roster` as unreachable.
    /// `is_listed` stands in for the servers that have not been called through it.
    pub fn exceeds_unreachable_limit(
        &self,
        relay_index: usize,
        roster: &Roster,
        is_listed: impl Fn(&ed25519::PublicKey) -> bool,
    ) -> bool {
        let is_unreachable = |key: &ed25519::PublicKey| {
            !self.reachability.get(&(relay_index, *key)).copied().unwrap_or_else(|| is_listed(key))
        };
        let keys = roster.members.iter().map(|member| member.descriptor.identity_key);
        keys.filter(is_unreachable).count() > roster.get_fault_limit()
    }

    fn get_exclusion_limit(&self) -> usize {
        self.order.len().min(MAX_EXCLUDED_RELAY_COUNT)
    }
}
