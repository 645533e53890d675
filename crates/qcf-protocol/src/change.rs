//! Changes of the roster and the parameters, and the signatures that carry them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, ed25519,
    hash::{hash_labeled, hash_parts},
};
use serde::{Deserialize, Serialize};

use crate::{
    Config, Descriptor, Network, Parameters, Roster, ServerIndex, VerifyError, codec::encode,
    constants::MAX_CHANGE_SIZE, error::require,
};

/// An operator key signs [`Proposal::compute_digest`] under this label.
pub const APPROVAL_LABEL: &str = "qcf-v1-approval";
/// An identity key signs the pair ([`Proposal::compute_digest`], [`Roster::compute_digest`]) under
/// this label.
pub const ENDORSEMENT_LABEL: &str = "qcf-v1-endorsement";

/// What the operators approve.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub network_id: Digest,
    /// The epoch that this change starts.
    pub epoch: u64,
    /// Random, so that a retry is another proposal with a ceremony of its own.
    pub attempt: Digest,
    pub parameters: Parameters,
    /// The servers of the next roster, which a ceremony reshares to. `None` keeps the roster and
    /// its keys.
    pub descriptors: Option<Vec<Descriptor>>,
}

/// The roster that a ceremony produced. An endorsement says that its member has stored its keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    pub roster: Roster,
    /// One for each member of `roster`, by index.
    pub endorsements: Vec<ed25519::Signature>,
}

/// A proposal with everything that a block needs to apply it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub proposal: Proposal,
    /// By index in the current roster.
    pub approvals: BTreeMap<ServerIndex, ed25519::Signature>,
    pub handover: Option<Handover>,
}

impl Proposal {
    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-proposal", self)
    }

    /// Verifies that this proposal follows the latest epoch and that a quorum of its operators
    /// approved it.
    pub fn verify_approvals(
        &self,
        network: &Network,
        approvals: &BTreeMap<ServerIndex, ed25519::Signature>,
    ) -> Result<(), VerifyError> {
        let current = network.get_config();
        require(self.network_id == *network.get_id(), "the proposal is for another network")?;
        require(self.epoch == current.epoch + 1, "the proposal does not follow the current epoch")?;
        let (count, required) = (approvals.len(), current.roster.get_quorum());
        if count < required {
            return Err(VerifyError::TooFewSigners { count, required });
        }
        let digest = self.compute_digest();
        for (&index, approval) in approvals {
            let member = current.roster.members.get(usize::from(index));
            let member = member.ok_or(VerifyError::Invalid("an approver is not in the roster"))?;
            member.descriptor.operator_key.verify(APPROVAL_LABEL, &digest, approval)?;
        }
        Ok(())
    }

    /// Checks that no layout changes for a period that exists at agreed time `time_ms`.
    pub fn check_layouts(&self, network: &Network, time_ms: u64) -> Result<(), VerifyError> {
        self.parameters.validate(network.get_genesis().max_mailbox_bits)?;
        let is_unchanged = network.get_schedule().get_retained_periods(time_ms).all(|period| {
            let (old, new) = (
                network.get_config().parameters.get_layout(period),
                self.parameters.get_layout(period),
            );
            (old.mailbox_bits, &old.desks) == (new.mailbox_bits, &new.desks)
        });
        require(
            is_unchanged,
            "mailbox_bits and desks may change only for a period that has not started",
        )
    }
}

impl Change {
    /// Returns the next configuration. A block must also pass [`Proposal::check_layouts`] at its
    /// time.
    ///
    /// A handover costs one pairing check for each member, which is too slow to repeat within the
    /// timeout of every view that proposes it, so `network` remembers a success.
    pub fn verify(&self, network: &Network) -> Result<Config, VerifyError> {
        let encoded = encode(self);
        require(encoded.len() <= MAX_CHANGE_SIZE, "the change exceeds 192 KiB")?;
        network.verify_change_once(hash_parts(&[&encoded]), || self.verify_signatures(network))?;
        let current_roster = &network.get_config().roster;
        let roster = self.handover.as_ref().map_or(current_roster, |handover| &handover.roster);
        let config = Config {
            epoch: self.proposal.epoch,
            parameters: self.proposal.parameters.clone(),
            roster: roster.clone(),
        };
        network.check_next_config(&config)?;
        Ok(config)
    }

    fn verify_signatures(&self, network: &Network) -> Result<(), VerifyError> {
        self.proposal.verify_approvals(network, &self.approvals)?;
        match (&self.proposal.descriptors, &self.handover) {
            (None, None) => Ok(()),
            (Some(descriptors), Some(handover)) => {
                let current_roster = &network.get_config().roster;
                handover.verify(&self.proposal.compute_digest(), descriptors, current_roster)
            }
            _ => Err(VerifyError::Invalid("a change has a handover exactly if it lists servers")),
        }
    }
}

impl Handover {
    fn verify(
        &self,
        proposal_digest: &Digest,
        descriptors: &[Descriptor],
        current: &Roster,
    ) -> Result<(), VerifyError> {
        let members = &self.roster.members;
        require(
            members.iter().map(|member| &member.descriptor).eq(descriptors),
            "the roster differs from the proposal",
        )?;
        require(
            self.roster.version == current.version + 1,
            "the roster version does not follow the current one",
        )?;
        require(
            self.endorsements.len() == members.len(),
            "every new member must endorse the roster",
        )?;
        let message = (proposal_digest, self.roster.compute_digest());
        for (descriptor, endorsement) in descriptors.iter().zip(&self.endorsements) {
            descriptor.identity_key.verify(ENDORSEMENT_LABEL, &message, endorsement)?;
        }
        self.roster.validate()
    }
}
