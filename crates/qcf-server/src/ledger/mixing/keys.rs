//! The mixing keys, and the choice of the next DKG: a new key, or a reshare of a key in use.

use std::{collections::BTreeSet, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_mixnet::{EncryptionKey, KeySet};
use qcf_protocol::{
    Digest, Network, Parameters, Roster, ServerIndex, Signers,
    change::readiness::READINESS_LIFETIME_MS,
    mixing::{MixingError, ShareReport},
};

use super::{
    Dkg, Hashed,
    dkg::{DkgState, MIN_GRACE_MS, ReshareSource, Sharing},
};

const KEY_LIFETIME_MS: u64 = 3600 * 1000;
/// A DKG that has a quorum waits for the other servers for one slot, from [`MIN_GRACE_MS`] to this.
const MAX_GRACE_MS: u64 = 60_000;
/// A pending handover outlasts its change by this much, so that a late submission loses no reshare.
const HANDOVER_RETENTION_MS: u64 = 2 * READINESS_LIFETIME_MS;
/// A later change to the same roster is taken if it extends the deadline by this much.
const MIN_HANDOVER_EXTENSION_MS: u64 = READINESS_LIFETIME_MS / 6;
/// The grace periods between the starts of two repairs of one key. Any server can request a repair.
const REPAIR_GRACE_COUNT: u64 = 4;
/// A faulty leader can post an outdated report again for this long, after which its server corrects it for good.
const SHARE_REPORT_LIFETIME_MS: u64 = 30_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keys {
    /// Those of the unfinished batches and the open slots, oldest first.
    active: Vec<MixingKey>,
    pub dkg: Option<Dkg>,
    /// The number of the next DKG. A key has the number of the DKG that created it.
    pub next_number: u64,
    /// The DKGs in a row that have timed out.
    failure_count: u8,
    handover: Option<PendingHandover>,
    /// Whether servers outside the roster may hold shares of the latest key.
    is_rotation_due: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MixingKey {
    pub number: u64,
    pub first_slot: u64,
    pub activation_ms: u64,
    /// The number of the DKG that dealt the current shares, which names their files.
    pub share_number: u64,
    /// The servers that have synced their shares, and whose last report, if any, says that they have them.
    pub holders: Signers,
    pub public: Hashed<KeySet>,
    /// The constant terms of `public`.
    pub encryption_key: EncryptionKey,
    /// A finished reshare that does not apply yet: to the next roster while a handover is pending, and
    /// otherwise a repair.
    next_sharing: Option<Sharing>,
    /// Whether a server has reported that it has no shares.
    is_repair_requested: bool,
    /// The earliest start of the next repair.
    repair_ms: u64,
}

/// A change of the roster that is valid, except that it waits for the reshares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PendingHandover {
    roster: Hashed<Roster>,
    /// Of the latest change that requested it.
    deadline_ms: u64,
}

impl Keys {
    pub fn find_key(&self, number: u64) -> Option<&MixingKey> {
        self.active.iter().find(|key| key.number == number)
    }

    pub fn get_latest_key(&self) -> Option<&MixingKey> {
        self.active.last()
    }

    pub fn list_keys(&self) -> &[MixingKey] {
        &self.active
    }

    /// Returns the numbers of the keys that have too few holders to decrypt.
    pub fn list_unusable_numbers(&self) -> Vec<u64> {
        self.active.iter().filter(|key| !key.has_enough_holders()).map(|key| key.number).collect()
    }

    /// Returns the numbers of the DKGs whose shares are in use or may come into use.
    pub fn list_numbers(&self) -> BTreeSet<u64> {
        let next_sharings = self.active.iter().filter_map(|key| key.next_sharing.as_ref());
        (self.active.iter().map(|key| key.share_number))
            .chain(next_sharings.map(|sharing| sharing.number))
            .chain(self.dkg.as_ref().map(|dkg| dkg.number))
            .collect()
    }

    /// Returns the roster of the pending handover.
    pub fn find_next_roster(&self) -> Option<&Hashed<Roster>> {
        self.handover.as_ref().map(|handover| &handover.roster)
    }

    /// Returns the roster of the running DKG's receivers, unless that is the current one.
    pub fn find_receiver_roster(&self) -> Option<&Hashed<Roster>> {
        self.dkg.as_ref()?.source.as_ref().and(self.find_next_roster())
    }

    /// Returns the number of keys of which `roster` has no shares yet.
    pub fn count_missing_reshares(&self, roster: &Roster) -> usize {
        let is_pending = self.find_next_roster().is_some_and(|next| **next == *roster);
        self.active.iter().filter(|key| !is_pending || key.next_sharing.is_none()).count()
    }

    pub(super) fn find_slot_key(&self, slot: u64) -> Option<&MixingKey> {
        self.active.iter().rfind(|key| key.first_slot <= slot)
    }

    pub(super) fn list_from_slot(&self, slot: u64) -> impl Iterator<Item = &MixingKey> {
        let start = self.active.iter().rposition(|key| key.first_slot <= slot).unwrap_or(0);
        self.active[start..].iter()
    }

    /// Returns whether a block at `time_ms` takes a request for a handover to `roster`, from a change
    /// that is valid until `deadline_ms`.
    pub(super) fn takes_handover(&self, roster: &Roster, deadline_ms: u64, time_ms: u64) -> bool {
        self.handover.as_ref().is_none_or(|pending| match *pending.roster == *roster {
            true => deadline_ms >= pending.deadline_ms.saturating_add(MIN_HANDOVER_EXTENSION_MS),
            false => time_ms > pending.deadline_ms,
        })
    }

    pub(super) fn request_handover(&mut self, roster: &Roster, deadline_ms: u64) {
        if let Some(pending) = self.handover.as_mut().filter(|it| *it.roster == *roster) {
            pending.deadline_ms = deadline_ms;
            return;
        }
        self.cancel_reshares();
        self.handover = Some(PendingHandover { roster: Hashed::new(roster.clone()), deadline_ms });
    }

    /// Gives every key the shares of the next roster.
    pub(super) fn finish_handover(&mut self) {
        self.active.iter_mut().for_each(MixingKey::apply_next_sharing);
        (self.dkg, self.handover, self.failure_count) = (None, None, 0);
        self.is_rotation_due = true;
    }

    /// Ends the pending handover, and every reshare that does not apply yet.
    pub(super) fn cancel_reshares(&mut self) {
        self.is_rotation_due |= self.handover.take().is_some();
        self.dkg.take_if(|dkg| dkg.source.is_some());
        self.active.iter_mut().for_each(|key| key.next_sharing = None);
    }

    /// Removes the keys below `min_number`. The next key takes over their slots from `current_slot` on.
    pub(super) fn abandon_keys(&mut self, min_number: u64, current_slot: u64) {
        self.active.retain(|key| key.number >= min_number);
        if let Some(first) = self.active.first_mut() {
            first.first_slot = first.first_slot.min(current_slot);
        }
        let get_key_number = |dkg: &Dkg| dkg.source.as_ref().map_or(dkg.number, |it| it.key_number);
        self.dkg.take_if(|dkg| get_key_number(dkg) < min_number);
        self.next_number = self.next_number.max(min_number);
    }

    /// Returns whether the repair of key `number` has waited so long that its decryption must be stuck.
    pub(super) fn has_overdue_repair(&self, number: u64, time_ms: u64) -> bool {
        let key = self.find_key(number).filter(|_| self.handover.is_none());
        key.is_some_and(|key| {
            key.next_sharing.is_some() && time_ms >= key.repair_ms + KEY_LIFETIME_MS
        })
    }

    /// Checks that `report` of `server` is recent at `time_ms`, and changes the state.
    pub fn check_share_report(
        &self,
        server: ServerIndex,
        report: &ShareReport,
        time_ms: u64,
    ) -> Result<(), MixingError> {
        let is_new = |key: &MixingKey| match report.has_shares {
            true => !key.holders.contains(server),
            false => key.holders.contains(server) || !key.is_repair_requested,
        };
        let key = self.active.iter().find(|key| key.share_number == report.share_number);
        let is_recent = time_ms.abs_diff(report.time_ms) <= SHARE_REPORT_LIFETIME_MS;
        match is_recent && key.is_some_and(is_new) {
            true => Ok(()),
            false => Err(MixingError::WrongKeyStep { number: report.share_number }),
        }
    }

    pub(super) fn record_shares(
        &mut self,
        server: ServerIndex,
        share_number: u64,
        has_shares: bool,
    ) {
        for key in self.active.iter_mut().filter(|key| key.share_number == share_number) {
            let others = key.holders.iter().filter(|holder| *holder != server);
            key.holders = others.chain(has_shares.then_some(server)).collect();
            key.is_repair_requested |= !has_shares;
        }
    }

    /// Applies the finished repairs, except that of `decrypting_key_number`: the shares for a slice must
    /// be of one sharing, on which every voter agrees.
    pub(super) fn apply_repairs(&mut self, decrypting_key_number: Option<u64>) {
        if self.handover.is_none() {
            let keys =
                self.active.iter_mut().filter(|key| Some(key.number) != decrypting_key_number);
            keys.for_each(MixingKey::apply_next_sharing);
        }
    }

    /// Removes the keys that apply to no slot from `current_slot` on, except `batch_key_numbers`.
    pub(super) fn remove_unused(&mut self, current_slot: u64, batch_key_numbers: &BTreeSet<u64>) {
        let end_slots = Vec::from_iter(self.active.iter().skip(1).map(|key| key.first_slot));
        let mut end_slots = end_slots.into_iter();
        self.active.retain(|key| {
            end_slots.next().is_none_or(|end_slot| key.first_slot.max(current_slot) < end_slot)
                || batch_key_numbers.contains(&key.number)
        });
        let source = self.dkg.as_ref().and_then(|dkg| dkg.source.as_ref());
        if source.is_some_and(|source| self.find_key(source.key_number).is_none()) {
            self.dkg = None;
        }
    }

    pub(super) fn advance_time(
        &mut self,
        network: &Network,
        header_version: u8,
        time_ms: u64,
        open_slots: &Range<u64>,
    ) {
        let config = network.get_config();
        let grace_ms = compute_grace_ms(&config.parameters);
        let deadline_ms = self.handover.as_ref().map_or(u64::MAX, |it| it.deadline_ms);
        if time_ms > deadline_ms.saturating_add(HANDOVER_RETENTION_MS) {
            self.cancel_reshares();
        }
        if let Some(mut dkg) = self.dkg.take() {
            match dkg.advance_time(time_ms, grace_ms, self.failure_count) {
                DkgState::Running => self.dkg = Some(dkg),
                DkgState::TimedOut => self.failure_count = self.failure_count.saturating_add(1),
                DkgState::Finished(sharing) => {
                    self.failure_count = 0;
                    match dkg.source {
                        Some(source) => self.add_reshare(source.key_number, sharing),
                        None => self.add_key(sharing, time_ms, open_slots),
                    }
                }
            }
        }
        if self.dkg.is_none() {
            self.dkg = self.create_next_dkg(&config.roster, header_version, time_ms, grace_ms);
            if let Some(dkg) = self.dkg.as_mut().filter(|_| header_version > 1) {
                dkg.keep_fault_limit();
            }
            self.next_number += u64::from(self.dkg.is_some());
        }
    }

    pub(super) fn compute_digest(&self) -> Digest {
        let Self { active, dkg, next_number, failure_count, handover, is_rotation_due } = self;
        let active = Vec::from_iter(active.iter().map(MixingKey::compute_digest));
        let dkg = dkg.as_ref().map(Dkg::compute_digest);
        let handover = handover.as_ref().map(|it| (it.roster.get_digest(), it.deadline_ms));
        hash_labeled(
            "qcf-v3-mixing-keys",
            &(active, dkg, next_number, failure_count, handover, is_rotation_due),
        )
    }

    /// A handover comes first, then a new key, and then a repair.
    fn create_next_dkg(
        &mut self,
        roster: &Roster,
        header_version: u8,
        time_ms: u64,
        grace_ms: u64,
    ) -> Option<Dkg> {
        let create_dkg = |source, roster: &Roster| {
            Some(Dkg::new(self.next_number, source, roster.members.len(), time_ms))
        };
        let Some(latest) = self.active.last() else { return create_dkg(None, roster) };
        let is_expired = time_ms >= latest.activation_ms + KEY_LIFETIME_MS;
        if let Some(handover) = &self.handover {
            // The next roster may never finish a reshare, so a due key takes turns with one that times out.
            let is_postponed = header_version > 1
                && is_expired
                && self.failure_count > 0
                && self.next_number.is_multiple_of(2);
            return match self.active.iter().find(|key| key.next_sharing.is_none() && !is_postponed)
            {
                Some(key) => create_dkg(Some(key.to_source()), &handover.roster),
                None if is_expired => create_dkg(None, roster),
                None => None,
            };
        }
        if is_expired || self.is_rotation_due || latest.holders.get_count() < roster.get_quorum() {
            return create_dkg(None, roster);
        }
        let keys = self.active.iter_mut().filter(|key| key.is_repair_due(time_ms));
        let key = keys.min_by_key(|key| key.repair_ms)?;
        (key.is_repair_requested, key.repair_ms) = (false, time_ms + REPAIR_GRACE_COUNT * grace_ms);
        create_dkg(Some(key.to_source()), roster)
    }

    fn add_key(&mut self, sharing: Sharing, time_ms: u64, open_slots: &Range<u64>) {
        let Sharing { number, holders, public } = sharing;
        self.active.push(MixingKey {
            number,
            // Senders may have sealed envelopes for every open slot that has a key.
            first_slot: if self.active.is_empty() { open_slots.start } else { open_slots.end },
            activation_ms: time_ms,
            share_number: number,
            holders,
            encryption_key: EncryptionKey(public.commitments[0]),
            public,
            next_sharing: None,
            is_repair_requested: false,
            repair_ms: 0,
        });
        self.is_rotation_due = false;
    }

    /// A repair is dropped unless it has a new holder. The counts of holders say nothing, because the
    /// current one includes those that have failed or lied since their DKG.
    fn add_reshare(&mut self, key_number: u64, sharing: Sharing) {
        let is_handover = self.handover.is_some();
        if let Some(key) = self.active.iter_mut().find(|key| key.number == key_number)
            && (is_handover || sharing.holders.iter().any(|server| !key.holders.contains(server)))
        {
            key.next_sharing = Some(sharing);
        }
    }
}

/// Returns how long a DKG or a reshare that has a quorum waits for the other servers.
pub fn compute_grace_ms(parameters: &Parameters) -> u64 {
    (u64::from(parameters.slot_s) * 1000).clamp(MIN_GRACE_MS, MAX_GRACE_MS)
}

impl MixingKey {
    /// It is true while at most f servers are faulty, since a key starts with a quorum of holders.
    pub(super) fn has_enough_holders(&self) -> bool {
        self.holders.get_count() >= self.public.commitments.len()
    }

    fn is_repair_due(&self, time_ms: u64) -> bool {
        self.is_repair_requested
            && time_ms >= self.repair_ms
            && self.next_sharing.is_none()
            && self.has_enough_holders()
    }

    fn to_source(&self) -> ReshareSource {
        let (key_number, share_number) = (self.number, self.share_number);
        ReshareSource { key_number, share_number, public: self.public.clone() }
    }

    fn apply_next_sharing(&mut self) {
        if let Some(Sharing { number, holders, public }) = self.next_sharing.take() {
            (self.share_number, self.holders, self.public) = (number, holders, public);
            self.is_repair_requested = false;
        }
    }

    fn compute_digest(&self) -> Digest {
        let Self {
            number,
            first_slot,
            activation_ms,
            share_number,
            holders,
            public,
            encryption_key,
            next_sharing,
            is_repair_requested,
            repair_ms,
        } = self;
        let sharing = (share_number, holders, public.get_digest());
        let next = next_sharing.as_ref().map(|it| (it.number, it.holders, it.public.get_digest()));
        let repair = (is_repair_requested, repair_ms);
        let fields = (number, first_slot, activation_ms, encryption_key, sharing, next, repair);
        hash_labeled("qcf-v3-mixing-key", &fields)
    }
}

#[cfg(test)]
mod tests {
    use qcf_mixnet::{KEY_COUNT, PointBytes};
    use qcf_protocol::testing::TestNetwork;

    use super::*;

    /// Each key has a threshold of 2 and 4 holders.
    fn create_keys(key_count: u64) -> Keys {
        let mut keys = Keys { next_number: key_count, ..Keys::default() };
        for number in 0..key_count {
            let commitments = vec![[PointBytes([0; 32]); KEY_COUNT]; 2];
            let public = Hashed::new(KeySet { server_count: 4, commitments });
            keys.add_key(Sharing { number, holders: (0..4).collect(), public }, 0, &(0..1));
        }
        keys
    }

    /// Returns the source of each DKG that starts from `start_ms` on while a handover is pending and no
    /// server takes part. A new key has none.
    fn list_dkg_sources(mut keys: Keys, header_version: u8, start_ms: u64) -> Vec<Option<u64>> {
        let network = TestNetwork::new(4, 1, 1).network;
        keys.request_handover(&network.get_config().roster, u64::MAX);
        let (mut sources, mut time_ms) = (Vec::new(), start_ms);
        while sources.len() < 4 {
            let number = keys.next_number;
            keys.advance_time(&network, header_version, time_ms, &(0..1));
            let started = keys.dkg.as_ref().filter(|dkg| dkg.number == number);
            sources.extend(started.map(|dkg| dkg.source.as_ref().map(|it| it.key_number)));
            time_ms += 1000;
        }
        sources
    }

    #[test]
    fn due_key_takes_turns_with_a_reshare_that_times_out() {
        let list_sources = |version, start_ms| list_dkg_sources(create_keys(1), version, start_ms);
        assert_eq!(list_sources(2, KEY_LIFETIME_MS), [Some(0), None, Some(0), None]);
        assert_eq!(list_sources(2, 0)[..2], [Some(0); 2]);
        assert_eq!(list_sources(1, KEY_LIFETIME_MS), [Some(0); 4]);
    }

    /// journal/bugs/open/mixing/handover-repair-1.md
    #[test]
    #[should_panic(expected = "no repair has started")]
    fn repair_starts_while_the_reshare_of_a_handover_times_out() {
        let (network, mut keys) = (TestNetwork::new(4, 1, 1).network, create_keys(1));
        keys.request_handover(&network.get_config().roster, u64::MAX);
        keys.record_shares(3, 0, false);
        for time_ms in (0..KEY_LIFETIME_MS).step_by(1000) {
            keys.advance_time(&network, 2, time_ms, &(0..1));
        }
        assert!(!keys.active[0].is_repair_requested, "no repair has started");
    }

    #[test]
    fn older_key_with_too_few_holders_is_unusable() {
        let mut keys = create_keys(2);
        for (server, expected) in [(0, &[][..]), (1, &[]), (2, &[0])] {
            keys.record_shares(server, 0, false);
            assert_eq!(keys.list_unusable_numbers(), expected);
        }
    }
}
