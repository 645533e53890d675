//! Prepares the handover to a reshared roster: connects its members before the handover, and
//! exchanges their readiness statements.
//!
//! The proposed members come from the ledger, and the pending roster from this server's own key
//! directory, so no message can add a peer. Both are read again before each statement, so abandoning a
//! reshare ends the statements at once.

use std::collections::BTreeMap;

use qcf_ceremony::PendingHandover;
use qcf_consensus::PeerKey;
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    Change, Descriptor, Digest, Nonce, Roster,
    change::readiness::{
        MemberState, Readiness, ReadinessMap, ReadinessSubject, find_signer_index,
    },
};

use super::epoch::Epoch;
use crate::replica::time::{RoundTrips, Time};

/// Between two reads of the key directory, and so between two statements.
const REFRESH_INTERVAL: RoundTrips = RoundTrips(5.0);
/// A member whose last statement is older counts as unreachable.
const STATEMENT_TIMEOUT: RoundTrips = RoundTrips(20.0);
/// A server is ready while it lacks at most this many final blocks. It fetches them in one query.
const MAX_MISSING_BLOCK_COUNT: u64 = 16;

pub struct HandoverTracker {
    run_nonce: Nonce,
    /// The servers of the ledger's pending reshare, which may not have finished.
    proposed_members: Vec<Descriptor>,
    pending: Option<PendingHandover>,
    /// The roster that `pending` would end.
    current: Option<Roster>,
    /// The latest statement of each member of either roster. Whoever submits the change
    /// verifies them, so a member's message costs this server no signature check.
    statements: ReadinessMap,
    /// When each other member's latest statement arrived.
    arrival_times_ms: BTreeMap<PeerKey, u64>,
    /// `None` while the key directory is being read.
    next_refresh_ms: Option<u64>,
}

/// How far this server has caught up.
#[derive(Clone, Copy)]
pub struct CopyConditions {
    /// The agreed time of the last block whose records are in the logs, if blocks are being
    /// committed and neither the clock, a disk nor a lack of peers prevents votes.
    pub stored_time_ms: Option<u64>,
    pub missing_block_count: u64,
    /// Of the running state transfer.
    pub copied_record_count: u64,
    pub total_record_count: u64,
}

/// A statement to send.
pub struct Report {
    pub recipients: Vec<PeerKey>,
    pub proposal_digest: Digest,
    pub readiness: Readiness,
}

impl HandoverTracker {
    /// `run_nonce` is random.
    pub fn new(run_nonce: Nonce) -> Self {
        let (proposed_members, statements, arrival_times_ms) = Default::default();
        Self {
            run_nonce,
            proposed_members,
            pending: None,
            current: None,
            statements,
            arrival_times_ms,
            next_refresh_ms: Some(0),
        }
    }

    /// Returns whether to read the key directory now. That must end in [`Self::finish_refresh`].
    pub fn poll_refresh(&mut self, time: &Time) -> bool {
        self.next_refresh_ms.take_if(|due_ms| *due_ms <= time.now_ms).is_some()
    }

    /// Returns whether [`Self::list_members`] has changed.
    pub fn finish_refresh(
        &mut self,
        pending: Option<PendingHandover>,
        epoch: &Epoch,
        time: &Time,
    ) -> bool {
        let previous_ms = self.next_refresh_ms.replace(time.add(REFRESH_INTERVAL));
        assert_eq!(previous_ms, None, "a refresh finished that was not started");
        let pending = pending.filter(|pending| pending.terms.epoch == epoch.number + 1);
        if pending == self.pending {
            return false;
        }
        self.current = pending.as_ref().map(|_| epoch.network.get_config().roster.clone());
        self.pending = pending;
        self.statements.clear();
        self.arrival_times_ms.clear();
        true
    }

    /// Returns whether they have changed.
    pub fn set_proposed_members(&mut self, members: Vec<Descriptor>) -> bool {
        std::mem::replace(&mut self.proposed_members, members) != self.proposed_members
    }

    /// Returns the servers that this one connects to beside the roster.
    pub fn list_guests(&self) -> impl Iterator<Item = &Descriptor> {
        let has_no_proposal = self.proposed_members.is_empty();
        self.proposed_members.iter().chain(self.list_members().filter(move |_| has_no_proposal))
    }

    pub fn enter_epoch(&mut self) {
        self.proposed_members.clear();
        self.pending = None;
        self.statements.clear();
    }

    /// Returns the members of the pending roster, which includes this server unless it departs.
    pub fn list_members(&self) -> impl Iterator<Item = &Descriptor> {
        let members = self.pending.iter().flat_map(|pending| &pending.roster.members);
        members.map(|member| &member.descriptor)
    }

    /// Signs this server's statement, if a handover is pending.
    pub fn create_report(
        &mut self,
        identity: &SigningKey,
        conditions: CopyConditions,
    ) -> Option<Report> {
        let PendingHandover { terms, roster } = self.pending.as_ref()?;
        let CopyConditions { copied_record_count, total_record_count, .. } = conditions;
        let state = match conditions.stored_time_ms {
            Some(time_ms) if conditions.missing_block_count <= MAX_MISSING_BLOCK_COUNT => {
                MemberState::Ready { time_ms, run_nonce: self.run_nonce }
            }
            _ => MemberState::CatchingUp { copied_record_count, total_record_count },
        };
        let (proposal_digest, own_key) = (terms.proposal_digest, identity.get_public_key());
        let readiness = ReadinessSubject::new(proposal_digest, roster).sign(identity, state);
        self.record_statement(&own_key, &proposal_digest, readiness);
        let keys = self.list_members().map(|member| member.identity_key);
        let recipients = keys.filter(|key| *key != own_key).collect();
        Some(Report { recipients, proposal_digest, readiness })
    }

    /// Replaces the statement of `sender`, if that is a member of either roster.
    pub fn record_statement(
        &mut self,
        sender: &PeerKey,
        proposal_digest: &Digest,
        readiness: Readiness,
    ) {
        if let Some((pending, current)) =
            self.get_pending(proposal_digest).zip(self.current.as_ref())
            && let Some(index) = find_signer_index(current, &pending.roster, sender)
        {
            self.statements.insert(index, readiness);
        }
    }

    /// Notes that a statement of `sender` on `proposal_digest` has just arrived.
    pub fn record_arrival(&mut self, sender: PeerKey, proposal_digest: &Digest, time: &Time) {
        let pending = self.get_pending(proposal_digest);
        if pending.is_some_and(|pending| pending.roster.find_index(&sender).is_some()) {
            self.arrival_times_ms.insert(sender, time.now_ms);
        }
    }

    /// Returns whether statements arrive from a quorum of the pending roster, counting this server.
    /// Every member that consents sends them, whether or not it is ready.
    pub fn is_quorum_reachable(&self, time: &Time) -> bool {
        let oldest_ms = time.subtract(STATEMENT_TIMEOUT);
        let peer_count = self.arrival_times_ms.values().filter(|&&it| it >= oldest_ms).count();
        self.pending.as_ref().is_some_and(|pending| peer_count + 1 >= pending.roster.get_quorum())
    }

    /// Returns no statement unless `proposal_digest` is that of the pending handover.
    pub fn list_statements(&self, proposal_digest: &Digest) -> ReadinessMap {
        self.get_pending(proposal_digest)
            .map_or_else(ReadinessMap::new, |_| self.statements.clone())
    }

    /// Returns whether `change` holds the nonce of this run. Its epoch then began after this run
    /// did, so no earlier run has voted in it.
    pub fn holds_run_nonce(&self, change: &Change) -> bool {
        change.readiness.values().any(|readiness| {
            matches!(readiness.state, MemberState::Ready { run_nonce, .. } if run_nonce == self.run_nonce)
        })
    }

    fn get_pending(&self, proposal_digest: &Digest) -> Option<&PendingHandover> {
        self.pending.as_ref().filter(|pending| pending.terms.proposal_digest == *proposal_digest)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qcf_ceremony::Terms;
    use qcf_consensus::Timeouts;
    use qcf_protocol::{Proposal, testing::TestNetwork};

    use super::*;

    const DIGEST: Digest = Digest([1; 32]);
    const CAUGHT_UP: CopyConditions = CopyConditions {
        stored_time_ms: Some(7),
        missing_block_count: MAX_MISSING_BLOCK_COUNT,
        copied_record_count: 2,
        total_record_count: 3,
    };

    struct Fixture {
        tracker: HandoverTracker,
        epoch: Epoch,
        time: Time,
        /// Its servers are the pending roster, and the tracker is that of the first.
        next: TestNetwork,
    }

    impl Fixture {
        fn new() -> Self {
            let next = TestNetwork::new(4, 1, 2);
            let own_key = next.servers[0].identity_key.get_public_key();
            let timeouts = Timeouts { round_trip: Duration::from_millis(100) };
            Self {
                tracker: HandoverTracker::new(Nonce([9; 32])),
                epoch: Epoch::new(TestNetwork::new(4, 1, 1).network, &own_key, None),
                time: Time { now_ms: 0, wall_ms: 0, timeouts },
                next,
            }
        }

        /// Reads a handover that starts `epoch`, or none.
        fn refresh_pending(&mut self, epoch: Option<u64>) -> bool {
            self.time.now_ms = self.time.add(REFRESH_INTERVAL);
            assert!(self.tracker.poll_refresh(&self.time));
            assert!(!self.tracker.poll_refresh(&self.time));
            let pending = epoch.map(|epoch| PendingHandover {
                terms: Terms { proposal_digest: DIGEST, epoch, expiry_ms: u64::MAX },
                roster: self.next.network.get_config().roster.clone(),
            });
            self.tracker.finish_refresh(pending, &self.epoch, &self.time)
        }

        fn create_report(&mut self, conditions: CopyConditions) -> Option<Report> {
            self.tracker.create_report(&self.next.servers[0].identity_key, conditions)
        }
    }

    #[test]
    fn signs_only_while_a_handover_of_this_epoch_has_consent() {
        let mut fixture = Fixture::new();
        assert!(!fixture.refresh_pending(Some(2)));
        assert!(fixture.create_report(CAUGHT_UP).is_none());

        assert!(fixture.refresh_pending(Some(1)));
        assert!(!fixture.tracker.poll_refresh(&fixture.time));
        assert_eq!(fixture.create_report(CAUGHT_UP).unwrap().recipients.len(), 3);
        assert!(!fixture.refresh_pending(Some(1)));
        assert_eq!(fixture.tracker.list_statements(&DIGEST).len(), 1);

        assert!(fixture.refresh_pending(None));
        assert!(fixture.create_report(CAUGHT_UP).is_none());
        assert_eq!(fixture.tracker.list_members().count(), 0);
        assert!(fixture.tracker.list_statements(&DIGEST).is_empty());
    }

    #[test]
    fn is_ready_only_with_the_logs_and_nearly_every_block() {
        let mut fixture = Fixture::new();
        fixture.refresh_pending(Some(1));
        let mut get_state = |conditions| fixture.create_report(conditions).unwrap().readiness.state;
        let behind = MemberState::CatchingUp { copied_record_count: 2, total_record_count: 3 };
        assert_eq!(get_state(CopyConditions { stored_time_ms: None, ..CAUGHT_UP }), behind);
        let missing_block_count = MAX_MISSING_BLOCK_COUNT + 1;
        assert_eq!(get_state(CopyConditions { missing_block_count, ..CAUGHT_UP }), behind);
        let ready = MemberState::Ready { time_ms: 7, run_nonce: Nonce([9; 32]) };
        assert_eq!(get_state(CAUGHT_UP), ready);
    }

    #[test]
    fn keeps_one_statement_for_each_member_of_either_roster() {
        let mut fixture = Fixture::new();
        fixture.refresh_pending(Some(1));
        let readiness = fixture.create_report(CAUGHT_UP).unwrap().readiness;
        let get_key = |index: usize| fixture.next.servers[index].identity_key.get_public_key();
        let tracker = &mut fixture.tracker;
        let stranger = TestNetwork::new(4, 1, 3).servers[0].identity_key.get_public_key();
        tracker.record_statement(&stranger, &DIGEST, readiness);
        tracker.record_statement(&fixture.epoch.list_peer_keys()[1], &DIGEST, readiness);
        tracker.record_statement(&get_key(2), &Digest([2; 32]), readiness);
        (0..2).for_each(|_| tracker.record_statement(&get_key(3), &DIGEST, readiness));
        assert!(tracker.list_statements(&DIGEST).into_keys().eq([0, 3, 4 + 1]));
        assert!(tracker.list_statements(&Digest([2; 32])).is_empty());
    }

    #[test]
    fn statement_of_an_earlier_run_does_not_lift_the_fence() {
        let mut fixture = Fixture::new();
        fixture.refresh_pending(Some(1));
        fixture.create_report(CAUGHT_UP);
        let proposal = Proposal {
            network_id: DIGEST,
            epoch: 1,
            attempt: DIGEST,
            expiry_ms: Some(0),
            parameters: fixture.epoch.network.get_config().parameters.clone(),
            descriptors: None,
        };
        let readiness = fixture.tracker.list_statements(&DIGEST);
        let change = Change { readiness, ..Change::create_approved(proposal, []) };
        assert!(fixture.tracker.holds_run_nonce(&change));
        assert!(!HandoverTracker::new(Nonce([8; 32])).holds_run_nonce(&change));
    }
}
