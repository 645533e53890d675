//! The operators' part in a change of the roster.

use qcf_ceremony::{PendingHandover, Terms};
use qcf_protocol::{
    Change, Roster,
    change::readiness::{ReadinessMap, ReadinessSubject, check_coverage},
};

use crate::cluster::Cluster;

impl Cluster {
    /// Gives the consent of each member of the new roster, as `qcf change join` does.
    pub fn give_consents(&self, change: &Change) {
        let Some(handover) = &change.handover else { return };
        let terms = Terms {
            proposal_digest: change.proposal.compute_digest(),
            epoch: change.proposal.epoch,
            expiry_ms: u64::MAX,
        };
        for member in &handover.roster.members {
            let server = self.all_members.find_index(&member.descriptor.identity_key).unwrap();
            let pending = PendingHandover { terms, roster: handover.roster.clone() };
            self.servers[usize::from(server)].disk.keys.lock().pending = Some(pending);
        }
    }

    pub async fn list_statements(&mut self, server: usize) -> ReadinessMap {
        let digest = self.clients.change.as_ref().unwrap().proposal.compute_digest();
        self.get_replica(server).unwrap().list_readiness(digest).await.unwrap()
    }
}

/// Keeps the statements that say ready, and returns whether they permit the handover of `change`.
pub fn set_readiness(change: &mut Change, current: &Roster, mut statements: ReadinessMap) -> bool {
    let Some(next) = change.handover.as_ref().map(|handover| &handover.roster) else { return true };
    // Servers pass on statements unverified, so a faulty member's may be forged.
    let subject = ReadinessSubject::new(change.proposal.compute_digest(), next);
    statements.retain(|&index, readiness| {
        readiness.get_deadline_ms().is_some() && subject.verify(next, index, readiness).is_ok()
    });
    change.readiness = statements;
    check_coverage(&change.readiness, current, next).is_ok()
}
