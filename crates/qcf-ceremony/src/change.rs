//! The file that carries a change from its proposal to its submission.

use std::collections::BTreeMap;

use qcf_crypto::{Digest, ed25519};
use qcf_protocol::{
    Change, Descriptor, Handover, Link, Network, Parameters, Proposal, Roster, ServerIndex,
    change::APPROVAL_LABEL,
};
use serde::{Deserialize, Serialize};

use crate::{
    Document, Error, JoinOptions, KeyDirectory, Linger, OperatorKey, ShortDigest, SignedDescriptor,
    descriptor::validate_members, driver::run_ceremony, plan::Plan,
};

/// A proposal with the evidence gathered for it so far. All of it is checked against the reader's
/// own network file, so anyone may pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    proposal: Proposal,
    /// The proofs of possession of the proposed descriptors that the current roster lacks.
    new_servers: Vec<SignedDescriptor>,
    approvals: Vec<Approval>,
    result: Option<CeremonyResult>,
    /// The earlier changes, which let a reader with an old network file work offline.
    links: Vec<Link>,
}

/// One operator's signature on a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    proposal_digest: Digest,
    operator_key: ed25519::PublicKey,
    signature: ed25519::Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CeremonyResult {
    endorsements: Vec<ed25519::Signature>,
    roster: Roster,
}

impl ChangeFile {
    /// Proposes the epoch after the latest one of `network`. With `descriptors`, it needs a
    /// reshare, and `new_servers` must hold those of them that the current roster lacks.
    pub fn propose(
        network: &Network,
        parameters: Parameters,
        descriptors: Option<Vec<Descriptor>>,
        new_servers: Vec<SignedDescriptor>,
    ) -> Result<Self, Error> {
        let proposal = Proposal {
            network_id: *network.get_id(),
            epoch: network.get_config().epoch + 1,
            attempt: Digest(rand::random()),
            parameters,
            descriptors,
        };
        let links = network.list_links();
        let file = Self { proposal, new_servers, approvals: Vec::new(), result: None, links };
        file.verify_proposal(network)?;
        Ok(file)
    }

    pub fn get_proposal(&self) -> &Proposal {
        &self.proposal
    }

    pub fn compute_short_digest(&self) -> ShortDigest {
        self.proposal.compute_digest().into()
    }

    /// Returns true for a roster change whose ceremony has not completed.
    pub fn needs_ceremony(&self) -> bool {
        self.proposal.descriptors.is_some() && self.result.is_none()
    }

    /// Checks the proposal, and returns `trusted` brought up to the epoch that the proposal ends.
    pub fn verify_proposal(&self, trusted: &Network) -> Result<Network, Error> {
        if self.proposal.network_id != *trusted.get_id() {
            return Err(Error::Invalid("the proposal is for another network".into()));
        }
        let mut network = trusted.clone();
        self.links.iter().try_for_each(|link| network.add_link(link.clone()))?;
        let (current, epoch) = (network.get_config(), self.proposal.epoch);
        if epoch != current.epoch + 1 {
            return Err(Error::Invalid(format!(
                "the proposal starts epoch {epoch}, but the network is at epoch {}",
                current.epoch
            )));
        }
        self.proposal.parameters.validate(network.get_genesis().max_mailbox_bits)?;
        if let Some(plan) = self.build_plan(&network) {
            self.verify_members(&plan, &current.roster)?;
        }
        Ok(network)
    }

    /// Signs the proposal as one of the current roster's operators.
    pub fn approve(&self, trusted: &Network, operator: &OperatorKey) -> Result<Approval, Error> {
        let proposal_digest = self.proposal.compute_digest();
        let signature = operator.0.sign(APPROVAL_LABEL, &proposal_digest);
        let approval =
            Approval { proposal_digest, operator_key: operator.get_public_key(), signature };
        self.verify_approval(&self.verify_proposal(trusted)?, &approval)?;
        Ok(approval)
    }

    /// Adds `approval` unless its operator has approved already. `network` comes from
    /// [`Self::verify_proposal`].
    pub fn add_approval(&mut self, network: &Network, approval: Approval) -> Result<(), Error> {
        self.verify_approval(network, &approval)?;
        self.approvals.retain(|other| other.operator_key != approval.operator_key);
        self.approvals.push(approval);
        Ok(())
    }

    /// Returns the approvals by roster index. `network` comes from [`Self::verify_proposal`].
    pub fn verify_approvals(
        &self,
        network: &Network,
    ) -> Result<BTreeMap<ServerIndex, ed25519::Signature>, Error> {
        (self.approvals.iter())
            .map(|approval| Ok((self.verify_approval(network, approval)?, approval.signature)))
            .collect()
    }

    /// Runs the reshare as a member of the new roster, and adds its result to this file. No share
    /// is dealt unless a quorum of operators has approved the recipients.
    pub fn join(
        &mut self,
        trusted: &Network,
        keys: &KeyDirectory,
        options: JoinOptions,
    ) -> Result<Linger, Error> {
        let network = self.verify_proposal(trusted)?;
        self.require_quorum(&network)?;
        let plan = self.build_plan(&network).ok_or_else(|| {
            Error::Invalid("the proposal keeps the roster, so it needs no ceremony".into())
        })?;
        let (Handover { roster, endorsements }, linger) = run_ceremony(plan, keys, options)?;
        self.result = Some(CeremonyResult { endorsements, roster });
        Ok(linger)
    }

    /// Returns the verified change for `Request::SubmitChange`.
    pub fn build_change(&self, trusted: &Network) -> Result<Change, Error> {
        let network = self.verify_proposal(trusted)?;
        let approvals = self.require_quorum(&network)?;
        if self.needs_ceremony() {
            return Err(Error::Invalid("the file holds no result of the reshare ceremony".into()));
        }
        let handover = (self.result.clone())
            .map(|CeremonyResult { roster, endorsements }| Handover { roster, endorsements });
        let change = Change { proposal: self.proposal.clone(), approvals, handover };
        change.verify(&network)?;
        Ok(change)
    }

    fn build_plan(&self, network: &Network) -> Option<Plan> {
        Some(Plan {
            id: self.proposal.compute_digest(),
            members: self.proposal.descriptors.clone()?,
            previous: Some(network.get_config().roster.clone()),
        })
    }

    fn verify_members(&self, plan: &Plan, current: &Roster) -> Result<(), Error> {
        validate_members(&plan.members)?;
        self.validate()?;
        let current_descriptors = current.members.iter().map(|member| &member.descriptor);
        let proven: Vec<_> =
            current_descriptors.chain(self.new_servers.iter().map(|new| &new.descriptor)).collect();
        if let Some(unproven) = plan.members.iter().find(|member| !proven.contains(member)) {
            let name = &unproven.name;
            return Err(Error::Invalid(format!("server {name} has no proofs of possession")));
        }
        let (count, required) = (plan.list_eligible_dealers().count(), current.get_quorum());
        if count < required {
            return Err(Error::Invalid(format!(
                "only {count} current servers stay in the roster, and a reshare needs {required}"
            )));
        }
        Ok(())
    }

    fn require_quorum(
        &self,
        network: &Network,
    ) -> Result<BTreeMap<ServerIndex, ed25519::Signature>, Error> {
        let approvals = self.verify_approvals(network)?;
        let (count, required) = (approvals.len(), network.get_config().roster.get_quorum());
        if count < required {
            return Err(Error::Invalid(format!(
                "the proposal has {count} of the {required} approvals that it needs"
            )));
        }
        Ok(approvals)
    }

    /// Returns the index of the approving operator's server.
    fn verify_approval(
        &self,
        network: &Network,
        approval: &Approval,
    ) -> Result<ServerIndex, Error> {
        approval.validate()?;
        if approval.proposal_digest != self.proposal.compute_digest() {
            let digest = ShortDigest::from(approval.proposal_digest);
            return Err(Error::Invalid(format!("the approval is for another proposal, {digest}")));
        }
        let key = approval.operator_key;
        let members = &network.get_config().roster.members;
        let index = members.iter().position(|member| member.descriptor.operator_key == key);
        index.map(|index| index as ServerIndex).ok_or_else(|| {
            Error::Invalid(format!("the current roster does not list the operator key {key}"))
        })
    }
}

impl Document for ChangeFile {
    const FORMAT: &'static str = "qcf-change-1";

    fn validate(&self) -> Result<(), Error> {
        self.new_servers.iter().try_for_each(Document::validate)
    }
}

impl Document for Approval {
    const FORMAT: &'static str = "qcf-approval-1";

    fn validate(&self) -> Result<(), Error> {
        (self.operator_key.verify(APPROVAL_LABEL, &self.proposal_digest, &self.signature))
            .map_err(|_| Error::Invalid("the signature of the approval does not verify".into()))
    }
}
