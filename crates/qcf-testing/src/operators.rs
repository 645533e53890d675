//! The operators' part in a change of the roster.

use qcf_ceremony::{DEFAULT_PROPOSAL_LIFETIME, PendingHandover, Terms};
use qcf_protocol::{
    Change, Handover, Roster,
    change::{
        readiness::{ReadinessMap, ReadinessSubject, check_coverage},
        reshare::ReshareStage,
    },
};
use qcf_server::ReplicaHandle;

use crate::cluster::Cluster;

impl Cluster {
    /// Starts submitting a change of the roster to the servers `members`, which reshare the master key.
    /// A later call replaces that reshare.
    pub fn propose_reshare(&mut self, members: Vec<usize>) {
        let mut proposal = self.create_change(Some(members)).proposal;
        proposal.expiry_ms =
            Some(self.get_true_time_ms() + DEFAULT_PROPOSAL_LIFETIME.as_millis() as u64);
        let approvers = self.list_members().into_iter().map(|server| &self.keys.servers[server]);
        self.clients.change = Some(Change::create_approved(proposal, approvers));
    }

    /// Gives each member of an endorsed roster the pending handover that a reshare would have stored.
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

/// Returns `None`, and requests the reshare, while `change` needs one.
pub fn add_reshare_result(change: &mut Change, replica: &ReplicaHandle) -> Option<()> {
    if change.needs_reshare() {
        let digest = change.proposal.compute_digest();
        let report = replica.get_tip()?.create_reshare_report();
        match report.filter(|report| report.proposal_digest == digest).map(|report| report.stage) {
            Some(ReshareStage::Finished(roster)) => {
                change.handover = Some(Handover { roster, endorsements: Vec::new() })
            }
            Some(_) => return None,
            None => return replica.request_reshare(Box::new(change.clone())).ok().and(None),
        }
    }
    Some(())
}

/// Keeps the statements that say ready, and returns whether they permit the handover of `change`.
pub fn set_readiness(change: &mut Change, current: &Roster, mut statements: ReadinessMap) -> bool {
    let Some(next) = change.handover.as_ref().map(|handover| &handover.roster) else { return true };
    // Servers pass on statements unverified, so a faulty member's may be forged.
    let subject = ReadinessSubject::new(change.proposal.compute_digest(), next);
    statements.retain(|&index, readiness| {
        readiness.get_deadline_ms().is_some()
            && subject.verify(current, next, index, readiness).is_ok()
    });
    change.readiness = statements;
    check_coverage(&change.readiness, current, next).and(change.check_consent(current)).is_ok()
}
