//! Changes that a test signs with the keys of its own servers.

use super::{
    APPROVAL_LABEL, Change, ENDORSEMENT_LABEL, Handover, Proposal,
    readiness::{MemberState, ReadinessMap, ReadinessSubject},
};
use crate::{Nonce, Roster, testing::TestServer};

impl Change {
    /// `approvers` are the first members of the current roster, by index.
    pub fn create_approved<'a>(
        proposal: Proposal,
        approvers: impl IntoIterator<Item = &'a TestServer>,
    ) -> Self {
        let digest = proposal.compute_digest();
        let approve = |server: &TestServer| server.operator_key.sign(APPROVAL_LABEL, &digest);
        let approvals = (0..).zip(approvers.into_iter().map(approve)).collect();
        Self { proposal, approvals, handover: None, readiness: ReadinessMap::new() }
    }

    /// Adds a handover to `roster`, whose `members` are given by index.
    pub fn add_handover<'a>(
        &mut self,
        roster: Roster,
        members: impl IntoIterator<Item = &'a TestServer>,
    ) {
        let message = (self.proposal.compute_digest(), roster.compute_digest());
        let endorse = |server: &TestServer| server.identity_key.sign(ENDORSEMENT_LABEL, &message);
        let endorsements = members.into_iter().map(endorse).collect();
        self.handover = Some(Handover { roster, endorsements });
    }

    /// Replaces the statements with those of the first `members` of the new roster, which are ready
    /// at `time_ms`. It does nothing without a handover.
    pub fn add_readiness<'a>(
        &mut self,
        time_ms: u64,
        members: impl IntoIterator<Item = &'a TestServer>,
    ) {
        let Some(Handover { roster, .. }) = &self.handover else { return };
        let subject = ReadinessSubject::new(self.proposal.compute_digest(), roster);
        let state = MemberState::Ready { time_ms, run_nonce: Nonce([0; 32]) };
        let sign = |server: &TestServer| subject.sign(&server.identity_key, state);
        self.readiness = (0..).zip(members.into_iter().map(sign)).collect();
    }
}
