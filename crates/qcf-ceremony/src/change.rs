//! The file that carries a change from its proposal to its submission.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use qcf_crypto::{Digest, ed25519};
use qcf_protocol::{
    Change, ChangeError, Descriptor, Handover, Network, Parameters, Proposal, Roster, ServerIndex,
    Transition, change::APPROVAL_LABEL,
};
use serde::{Deserialize, Serialize};

use crate::{
    Document, Error, OperatorKey, ShortDigest, SignedDescriptor,
    descriptor::validate_members,
    handover_size::check_handover_size,
    usability::{check_config_size, check_handover_capacity, check_layouts_and_domains},
};

/// Leaves 27 operators in different organizations time to approve, and new servers to copy the logs.
pub const DEFAULT_PROPOSAL_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// The proposer chooses the expiry and is not trusted, so no operator approves a later one.
pub const MAX_PROPOSAL_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// A proposal with the evidence gathered for it so far. All of it is checked against the reader's
/// own network file, so anyone may pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    proposal: Proposal,
    /// The proofs of possession of the proposed descriptors that the current roster lacks.
    new_servers: Vec<SignedDescriptor>,
    approvals: Vec<Approval>,
    /// Only releases up to 0.3 wrote one.
    result: Option<CeremonyResult>,
    /// The earlier changes, which let a reader with an old network file work offline.
    links: Vec<Transition>,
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
    /// `expiry_ms` is an agreed time.
    pub fn propose(
        network: &Network,
        expiry_ms: u64,
        parameters: Parameters,
        descriptors: Option<Vec<Descriptor>>,
        new_servers: Vec<SignedDescriptor>,
    ) -> Result<Self, Error> {
        let proposal = Proposal {
            network_id: *network.get_id(),
            epoch: network.get_config().epoch + 1,
            attempt: Digest(rand::random()),
            expiry_ms: Some(expiry_ms),
            parameters,
            descriptors,
        };
        let transitions = network.list_transitions().into_iter().map(Transition::from).collect();
        let file =
            Self { proposal, new_servers, approvals: Vec::new(), result: None, links: transitions };
        file.verify_proposal(network)?;
        Ok(file)
    }

    pub fn get_proposal(&self) -> &Proposal {
        &self.proposal
    }

    pub fn compute_short_digest(&self) -> ShortDigest {
        self.proposal.compute_digest().into()
    }

    /// Checks the proposal, and returns `trusted` brought up to the epoch that the proposal ends.
    pub fn verify_proposal(&self, trusted: &Network) -> Result<Network, Error> {
        if self.proposal.network_id != *trusted.get_id() {
            return Err(Error::Invalid("the proposal is for another network".into()));
        }
        let mut network = trusted.clone();
        self.links.iter().try_for_each(|transition| network.add_transition(transition.clone()))?;
        self.proposal.check_epoch(&network)?;
        self.proposal.parameters.validate(network.get_genesis().max_mailbox_bits)?;
        network.get_schedule().check_slot_length(self.proposal.parameters.slot_s)?;
        let (parameters, roster) = (&self.proposal.parameters, &network.get_config().roster);
        let expiry_ms = self.proposal.expiry_ms.unwrap_or(u64::MAX);
        let current = Some(&network.get_config().parameters);
        check_layouts_and_domains(
            parameters,
            current,
            network.get_schedule().get_period(expiry_ms),
        )?;
        check_config_size(parameters, roster)?;
        let members = roster.members.iter().map(|member| &member.descriptor);
        check_handover_capacity(parameters, current, members)?;
        if let Some(descriptors) = &self.proposal.descriptors {
            self.verify_members(descriptors, roster)?;
            // Only a roster that does not grow may keep parameters that exceed the limit.
            let is_larger = descriptors.len() > roster.members.len();
            check_handover_capacity(parameters, current.filter(|_| !is_larger), descriptors)?;
            check_handover_size(&self.proposal, roster, descriptors)?;
        }
        Ok(network)
    }

    /// Signs the proposal as one of the current roster's operators.
    pub fn approve(&self, trusted: &Network, operator: &OperatorKey) -> Result<Approval, Error> {
        let (proposal_digest, lifetime) = (self.proposal.compute_digest(), self.check_expiry()?);
        if lifetime > MAX_PROPOSAL_LIFETIME {
            return Err(Error::Invalid(format!(
                "the proposal expires in {} s by this machine's clock, and the limit is {} s",
                lifetime.as_secs(),
                MAX_PROPOSAL_LIFETIME.as_secs()
            )));
        }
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

    /// Returns the verified change. One of the roster still lacks its reshare or its readiness statements.
    pub fn build_change(&self, trusted: &Network) -> Result<Change, Error> {
        let network = self.verify_proposal(trusted)?;
        let approvals = self.require_quorum(&network)?;
        let change = Change {
            proposal: self.proposal.clone(),
            approvals,
            handover: self.get_handover(),
            readiness: Default::default(),
        };
        change.verify_authorization(&network)?;
        Ok(change)
    }

    fn get_handover(&self) -> Option<Handover> {
        let CeremonyResult { roster, endorsements } = self.result.clone()?;
        Some(Handover { roster, endorsements })
    }

    /// Returns the time until the proposal's expiry. Offline commands have no agreed
    /// time, so this uses the local clock.
    fn check_expiry(&self) -> Result<Duration, Error> {
        let expiry_ms = self.proposal.expiry_ms;
        let expiry_ms = expiry_ms.ok_or(Error::Invalid(ChangeError::Legacy.to_string()))?;
        let (expiry, now) =
            (Duration::from_millis(expiry_ms), UNIX_EPOCH.elapsed().unwrap_or_default());
        expiry.checked_sub(now).ok_or_else(|| {
            let age_s = (now - expiry).as_secs();
            Error::Invalid(format!(
                "the proposal expired {age_s} s ago by this machine's clock; propose it again"
            ))
        })
    }

    fn verify_members(&self, descriptors: &[Descriptor], current: &Roster) -> Result<(), Error> {
        validate_members(descriptors)?;
        self.validate()?;
        let current_descriptors = current.members.iter().map(|member| &member.descriptor);
        let proven: Vec<_> =
            current_descriptors.chain(self.new_servers.iter().map(|new| &new.descriptor)).collect();
        if let Some(unproven) = descriptors.iter().find(|member| !proven.contains(member)) {
            let name = &unproven.name;
            return Err(Error::Invalid(format!("server {name} has no proofs of possession")));
        }
        // They supply the logs to the new servers, and the last blocks of the old epoch.
        let continuing = descriptors.iter().filter_map(|it| current.find_index(&it.identity_key));
        let (count, required) = (continuing.count(), current.get_quorum());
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
    const FORMAT: &'static str = "qcf-change-4";
    const EARLIER_FORMATS: &'static [&'static str] =
        &["qcf-change-1", "qcf-change-2", "qcf-change-3"];

    fn get_format(&self) -> &'static str {
        match self.proposal.get_version() {
            _ if self.links.iter().any(Transition::is_compact) => Self::FORMAT,
            1 => Self::EARLIER_FORMATS[0],
            _ if self.proposal.parameters.is_legacy() => Self::EARLIER_FORMATS[1],
            _ => Self::EARLIER_FORMATS[2],
        }
    }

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
