//! Collects the statements of a new roster's members until they permit the handover.

use std::fmt;

use qcf_protocol::{
    Digest, Handover, Roster, ServerIndex,
    change::readiness::{
        MemberState, READINESS_LIFETIME_MS, Readiness, ReadinessMap, ReadinessSubject,
        check_consent, check_coverage, list_new_members,
    },
};

/// A statement with less time left is dropped, so that a submission outlasts its timeout.
const MIN_REMAINING_MS: u64 = READINESS_LIFETIME_MS / 2;

/// The best verified statement of each member. It displays as a progress line.
pub struct ReadinessCollector<'a> {
    current: Roster,
    handover: &'a Handover,
    next: &'a Roster,
    subject: ReadinessSubject,
    statements: ReadinessMap,
}

impl<'a> ReadinessCollector<'a> {
    pub fn new(proposal_digest: Digest, current: Roster, handover: &'a Handover) -> Self {
        let next = &handover.roster;
        let subject = ReadinessSubject::new(proposal_digest, next);
        Self { current, handover, next, subject, statements: ReadinessMap::new() }
    }

    /// Adds what one server reported at agreed time `time_ms`. That server may omit or replay
    /// statements, and passes on those of faulty members unverified.
    pub fn add_statements(&mut self, statements: ReadinessMap, time_ms: u64) {
        let is_recent = |readiness: &Readiness| {
            readiness
                .get_deadline_ms()
                .is_none_or(|deadline| deadline >= time_ms + MIN_REMAINING_MS)
        };
        self.statements.retain(|_, readiness| is_recent(readiness));
        for (index, readiness) in statements {
            if is_recent(&readiness)
                && self.statements.get(&index).map(get_rank) < Some(get_rank(&readiness))
                && self.subject.verify(&self.current, self.next, index, &readiness).is_ok()
            {
                self.statements.insert(index, readiness);
            }
        }
    }

    /// Returns the statements for the change, once they suffice.
    pub fn get_complete_statements(&self) -> Option<ReadinessMap> {
        let statements = self.list_ready_statements();
        check_coverage(&statements, &self.current, self.next).ok()?;
        check_consent(&statements, &self.current, self.handover).is_ok().then_some(statements)
    }

    fn list_ready_statements(&self) -> ReadinessMap {
        let mut statements = self.statements.clone();
        statements.retain(|&index, _| self.is_ready(index));
        statements
    }

    fn is_ready(&self, index: ServerIndex) -> bool {
        self.statements.get(&index).and_then(Readiness::get_deadline_ms).is_some()
    }

    fn describe_member(&self, index: ServerIndex) -> String {
        let state = match self.statements.get(&index).map(|readiness| readiness.state) {
            Some(MemberState::CatchingUp { total_record_count: 0, .. }) => {
                "is catching up, or has a wrong clock, a stalled disk or too few peers".into()
            }
            Some(MemberState::CatchingUp { copied_record_count, total_record_count }) => {
                format!("has copied {copied_record_count} of {total_record_count} records")
            }
            _ => "has not reported".into(),
        };
        format!("{} ({index}) {state}", self.next.members[usize::from(index)].descriptor.name)
    }
}

impl fmt::Display for ReadinessCollector<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let indexes = 0..self.next.members.len() as ServerIndex;
        let ready_count = indexes.clone().filter(|&index| self.is_ready(index)).count();
        write!(formatter, "Ready for the handover: {ready_count}/{}", indexes.len())?;
        let statements = self.list_ready_statements();
        if check_coverage(&statements, &self.current, self.next).is_ok()
            && let Err(error) = check_consent(&statements, &self.current, self.handover)
        {
            return write!(formatter, "; {error}");
        }
        // Continuing members are named only once they are all that the handover waits for.
        let is_awaited = |index: &ServerIndex| !self.is_ready(*index);
        let mut awaited: Vec<_> =
            list_new_members(&self.current, self.next).filter(is_awaited).collect();
        // A new server is not ready until a quorum sends statements.
        let lacks_peers = |index: &ServerIndex| {
            let state = self.statements.get(index).map(|readiness| readiness.state);
            matches!(state, Some(MemberState::CatchingUp { total_record_count: 0, .. }))
                && self.statements.range(indexes.clone()).count() < self.next.get_quorum()
        };
        if awaited.iter().all(lacks_peers) && ready_count < self.next.get_quorum() {
            write!(formatter, ", and {} are needed", self.next.get_quorum())?;
            awaited = indexes.clone().filter(is_awaited).collect();
        }
        awaited.iter().try_for_each(|&index| write!(formatter, "; {}", self.describe_member(index)))
    }
}

/// A higher rank is a later statement of an honest member.
fn get_rank(readiness: &Readiness) -> (bool, u64) {
    match readiness.state {
        MemberState::CatchingUp { copied_record_count, .. } => (false, copied_record_count),
        MemberState::Ready { time_ms, .. } => (true, time_ms),
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{Nonce, testing::TestNetwork};

    use super::*;

    #[test]
    fn silent_members_are_named_while_a_new_server_lacks_them() {
        let test = TestNetwork::new(4, 1, 1);
        let next = &test.network.get_config().roster;
        let mut current = next.clone();
        current.members.pop();
        let handover = Handover { roster: next.clone(), endorsements: Vec::new() };
        let mut collector = ReadinessCollector::new(Digest([1; 32]), current, &handover);
        let state = MemberState::CatchingUp { copied_record_count: 0, total_record_count: 0 };
        let readiness = collector.subject.sign(&test.servers[3].identity_key, state);
        collector.add_statements([(3, readiness)].into(), 10);
        let line = collector.to_string();
        assert!(line.contains("3 are needed; server-0 (0) has not reported"), "{line}");
    }

    #[test]
    fn forged_replayed_and_omitted_statements_change_nothing() {
        let test = TestNetwork::new(4, 1, 1);
        let next = &test.network.get_config().roster;
        let mut current = next.clone();
        let others = TestNetwork::new(4, 1, 2);
        current.members[3] = others.network.get_config().roster.members[3].clone();
        let handover = Handover { roster: next.clone(), endorsements: Vec::new() };
        let mut collector = ReadinessCollector::new(Digest([1; 32]), current, &handover);
        let subject = collector.subject;
        let sign = |signer: usize, state| subject.sign(&test.servers[signer].identity_key, state);
        let ready_at = |time_ms| MemberState::Ready { time_ms, run_nonce: Nonce([0; 32]) };
        let copying = MemberState::CatchingUp { copied_record_count: 5, total_record_count: 9 };

        collector.add_statements([(0, sign(0, ready_at(10))), (3, sign(3, copying))].into(), 10);
        collector.add_statements([(3, sign(0, ready_at(10))), (4, sign(0, copying))].into(), 10);
        let expected = "Ready for the handover: 1/4; server-3 (3) has copied 5 of 9 records";
        assert_eq!(collector.to_string(), expected);

        collector.add_statements([(3, sign(3, ready_at(20)))].into(), 20);
        collector.add_statements([(3, sign(3, copying))].into(), 20);
        assert!(collector.to_string().contains("2/4, and 3 are needed; server-1 (1) has not"));
        assert_eq!(collector.get_complete_statements(), None);
        collector.add_statements([(1, sign(1, ready_at(20))), (2, sign(2, copying))].into(), 20);
        assert_eq!(collector.get_complete_statements(), None);
        assert!(collector.to_string().contains("2 members of the current roster consent"));
        let consent = subject.sign(&others.servers[3].identity_key, ready_at(20));
        collector.add_statements([(4 + 3, consent)].into(), 20);
        assert!(collector.get_complete_statements().unwrap().into_keys().eq([0, 1, 3, 4 + 3]));

        collector.add_statements([(0, sign(0, ready_at(10)))].into(), 11 + MIN_REMAINING_MS);
        assert_eq!(collector.get_complete_statements(), None);
    }
}
