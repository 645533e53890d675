//! Changes of the roster and the parameters, and the signatures that carry them.

pub mod encoding;
pub mod readiness;
pub mod reshare;
#[cfg(feature = "testing")]
mod testing;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519, hash::hash_labeled};
use serde::{Deserialize, Serialize};

use self::readiness::{ReadinessMap, ReadinessSubject, check_consent, check_coverage};
use crate::{
    Config, Descriptor, Network, Parameters, Roster, ServerIndex, SlotHistory, VerifyError,
    codec::encode,
    constants::{MAX_CHANGE_SIZE, MAX_SLOT_HISTORY_SIZE},
    error::{Field, require, require_equal},
    mixing::MixingError,
    roster::validate_descriptors,
};

/// An operator key signs [`Proposal::compute_digest`] under this label.
pub const APPROVAL_LABEL: &str = "qcf-v1-approval";
/// An identity key signs the pair ([`Proposal::compute_digest`], [`Roster::compute_digest`]) under
/// this label.
pub const ENDORSEMENT_LABEL: &str = "qcf-v1-endorsement";

/// Why a change cannot end the latest epoch. Times are agreed times in Unix milliseconds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the proposal starts epoch {proposed}, but the network is at epoch {current}")]
    WrongEpoch { proposed: u64, current: u64 },
    #[error("the change has {size} bytes, and the limit is {MAX_CHANGE_SIZE}")]
    TooLarge { size: usize },
    #[error("the proposal expired at {expiry_ms} ms, and the agreed time is {time_ms} ms")]
    Expired { expiry_ms: u64, time_ms: u64 },
    #[error(
        "mailbox_bits may change only for a period that has not started and has no open slot, \
        which excludes period {period}"
    )]
    PeriodStarted { period: u32 },
    #[error(
        "the slot history would have {size} bytes, and the limit is {MAX_SLOT_HISTORY_SIZE}; \
        wait until the slots and mixes of earlier changes have expired"
    )]
    HistoryTooLarge { size: usize },
    #[error("the proposal has version 1, which has no expiry, so it is refused; propose it again")]
    Legacy,
    #[error(
        "a change has a handover exactly if it lists servers, and has_handover is {has_handover}"
    )]
    HandoverMismatch { has_handover: bool },
    #[error("the roster of the handover differs from the servers of the proposal")]
    RosterMismatch,
    #[error("the change has {count} readiness statements, which only a handover has")]
    UnexpectedReadiness { count: usize },
    #[error("member {index} of the new roster is not ready for the handover")]
    NotReady { index: ServerIndex },
    #[error("{count} members of the new roster are ready, and the handover needs {required}")]
    TooFewReady { count: usize, required: usize },
    #[error(
        "{count} members of the current roster consent to the handover, and it needs {required}"
    )]
    TooFewConsenting { count: usize, required: usize },
    #[error("a member was ready until {deadline_ms} ms, and the agreed time is {time_ms} ms")]
    ReadinessExpired { deadline_ms: u64, time_ms: u64 },
    #[error("the pending reshare expires at {expiry_ms} ms, and only a later proposal replaces it")]
    ResharePending { expiry_ms: u64 },
    #[error("the reshare is not at this step")]
    WrongReshareStep,
    #[error("the roster of the handover is not the result of the pending reshare")]
    NotReshared,
}

/// What the operators approve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub network_id: Digest,
    /// The epoch that this change starts.
    pub epoch: u64,
    /// Random, so that a retry is another proposal with a reshare of its own.
    pub attempt: Digest,
    /// The latest agreed time of a block that applies it. `None` marks version 1.
    pub expiry_ms: Option<u64>,
    pub parameters: Parameters,
    /// The servers of the next roster, to which the master key is reshared. `None` keeps the roster and
    /// its keys.
    pub descriptors: Option<Vec<Descriptor>>,
}

/// The roster that a founding or a reshare produced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    pub roster: Roster,
    /// Empty if the ledger has produced `roster`. After a founding, or a reshare of a release up to 0.3,
    /// each member has signed that it has stored its keys.
    pub endorsements: Vec<ed25519::Signature>,
}

/// A proposal with everything that a block needs to apply it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub proposal: Proposal,
    /// By index in the current roster.
    pub approvals: BTreeMap<ServerIndex, ed25519::Signature>,
    pub handover: Option<Handover>,
    /// Empty without a handover, and in version 1.
    pub readiness: ReadinessMap,
}

impl Proposal {
    pub fn get_version(&self) -> u8 {
        if self.expiry_ms.is_some() { 2 } else { 1 }
    }

    pub fn compute_digest(&self) -> Digest {
        hash_labeled(&format!("qcf-v{}-proposal", self.get_version()), self)
    }

    /// Checks that this proposal starts the epoch after the latest one of `network`.
    pub fn check_epoch(&self, network: &Network) -> Result<(), VerifyError> {
        network.check_id(self.network_id)?;
        let (proposed, current) = (self.epoch, network.get_config().epoch);
        if proposed != current + 1 {
            return Err(ChangeError::WrongEpoch { proposed, current }.into());
        }
        Ok(())
    }

    /// Verifies that this proposal follows the latest epoch and that a quorum of its operators
    /// approved it.
    pub fn verify_approvals(
        &self,
        network: &Network,
        approvals: &BTreeMap<ServerIndex, ed25519::Signature>,
    ) -> Result<(), VerifyError> {
        self.check_epoch(network)?;
        let current = network.get_config();
        let (count, required) = (approvals.len(), current.roster.get_quorum());
        if count < required {
            return Err(VerifyError::TooFewSigners { count, required });
        }
        let digest = self.compute_digest();
        for (&index, approval) in approvals {
            let member = current.roster.members.get(usize::from(index));
            let member = member.ok_or(VerifyError::UnknownServer {
                index,
                server_count: current.roster.members.len(),
            })?;
            member.descriptor.operator_key.verify(APPROVAL_LABEL, &digest, approval)?;
        }
        Ok(())
    }

    /// Checks that this proposal has not expired at agreed time `time_ms`, and changes the layout of
    /// no period that exists then or that an offered slot has.
    pub fn check_time(&self, network: &Network, time_ms: u64) -> Result<(), VerifyError> {
        if let Some(expiry_ms) = self.expiry_ms.filter(|&expiry_ms| time_ms > expiry_ms) {
            return Err(ChangeError::Expired { expiry_ms, time_ms }.into());
        }
        self.parameters.validate(network.get_genesis().max_mailbox_bits)?;
        require(
            self.parameters.has_server_mixing || !network.get_config().parameters.has_server_mixing,
            MixingError::MixesAfterServerMixing,
        )?;
        let is_changed = |&period: &u32| self.changes_layout(network, period);
        let schedule = network.get_schedule();
        let last_period = schedule.get_period(network.get_offer_horizon_ms(time_ms));
        match (*schedule.get_retained_periods(time_ms).start()..=last_period).find(is_changed) {
            Some(period) => Err(ChangeError::PeriodStarted { period }.into()),
            None => Ok(()),
        }
    }

    /// Returns whether `period` would map addresses to other mailboxes than it does in `network`. Once the
    /// servers mix, a period keeps its [initial desks](crate::listing) whatever is listed.
    pub fn changes_layout(&self, network: &Network, period: u32) -> bool {
        let (old, new) = (
            network.get_config().parameters.get_layout(period),
            self.parameters.get_layout(period),
        );
        old.mailbox_bits != new.mailbox_bits
            || (!self.parameters.has_server_mixing && old.desks != new.desks)
    }
}

impl Change {
    /// Returns whether this change has version 1. A stored or finalized block may hold one, and a
    /// server votes for no new block that does.
    pub fn is_legacy(&self) -> bool {
        self.proposal.get_version() == 1
    }

    /// Returns whether this is a change of the roster that lacks the result of its reshare. No block
    /// applies it, and submitting it starts the reshare.
    pub fn needs_reshare(&self) -> bool {
        self.proposal.descriptors.is_some() && self.handover.is_none()
    }

    /// Returns the latest agreed time of a block that holds this change. It is 0 for version 1.
    pub fn get_deadline_ms(&self) -> u64 {
        let deadlines = self.readiness.values().filter_map(|readiness| readiness.get_deadline_ms());
        deadlines.fold(self.proposal.expiry_ms.unwrap_or(0), u64::min)
    }

    /// Checks that a handover has the consent of `current`, which blocks require since header version 2. It
    /// verifies no signature.
    pub fn check_consent(&self, current: &Roster) -> Result<(), ChangeError> {
        self.handover.as_ref().map_or(Ok(()), |it| check_consent(&self.readiness, current, it))
    }

    /// Checks the rules that depend on the time of the block. It verifies no signature.
    pub fn check_time(&self, network: &Network, time_ms: u64) -> Result<(), VerifyError> {
        self.proposal.check_time(network, time_ms)?;
        let deadline_ms = self.get_deadline_ms();
        if time_ms > deadline_ms && !self.is_legacy() {
            return Err(ChangeError::ReadinessExpired { deadline_ms, time_ms }.into());
        }
        match encode(&SlotHistory::derive_next(network, &self.proposal.parameters, time_ms)).len() {
            size if size > MAX_SLOT_HISTORY_SIZE => {
                Err(ChangeError::HistoryTooLarge { size }.into())
            }
            _ => Ok(()),
        }
    }

    /// Returns the configuration after a block at agreed time `time_ms` that holds this change.
    pub fn apply(&self, network: &Network, time_ms: u64) -> Result<Config, VerifyError> {
        self.check_time(network, time_ms)?;
        self.verify(network)?;
        let history = SlotHistory::derive_next(network, &self.proposal.parameters, time_ms);
        Ok(self.build_config(network, history))
    }

    /// Checks the rules that do not depend on the time of the block.
    ///
    /// It verifies one Ed25519 signature for each approval, endorsement and statement. The pairing
    /// checks of a new roster need all of those, and `network` remembers their success.
    pub fn verify(&self, network: &Network) -> Result<(), VerifyError> {
        let has_handover = self.handover.is_some();
        require(!self.needs_reshare(), ChangeError::HandoverMismatch { has_handover })?;
        self.verify_authorization(network)?;
        let Some(handover) = &self.handover else { return Ok(()) };
        let roster = &handover.roster;
        if !self.is_legacy() {
            check_coverage(&self.readiness, &network.get_config().roster, roster)?;
            let subject = ReadinessSubject::new(self.proposal.compute_digest(), roster);
            for (&index, readiness) in &self.readiness {
                subject.verify(&network.get_config().roster, roster, index, readiness)?;
            }
        }
        network.validate_next_roster(roster)
    }

    /// Verifies what a change file holds: everything but the statements, and the keys of a roster that
    /// nobody has endorsed. The change may still need its reshare.
    pub fn verify_authorization(&self, network: &Network) -> Result<(), VerifyError> {
        let (size, count) = (encode(self).len(), self.readiness.len());
        require(size <= MAX_CHANGE_SIZE, ChangeError::TooLarge { size })?;
        let has_statements = self.handover.is_some() && !self.is_legacy();
        require(count == 0 || has_statements, ChangeError::UnexpectedReadiness { count })?;
        self.proposal.verify_approvals(network, &self.approvals)?;
        match (&self.proposal.descriptors, &self.handover) {
            (None, None) => {}
            (None, Some(_)) => {
                return Err(ChangeError::HandoverMismatch { has_handover: true }.into());
            }
            (Some(descriptors), None) => validate_descriptors(descriptors)?,
            (Some(descriptors), Some(handover)) => {
                handover.verify(&self.proposal, descriptors, network)?
            }
        }
        network.check_next_config(&self.build_config(network, SlotHistory::default()))
    }

    fn build_config(&self, network: &Network, slot_history: SlotHistory) -> Config {
        let current_roster = &network.get_config().roster;
        let roster = self.handover.as_ref().map_or(current_roster, |handover| &handover.roster);
        Config {
            epoch: self.proposal.epoch,
            parameters: self.proposal.parameters.clone(),
            roster: roster.clone(),
            slot_history,
        }
    }
}

impl Handover {
    /// A block takes a roster without endorsements only if it is the result of the pending reshare.
    pub fn is_endorsed(&self) -> bool {
        !self.endorsements.is_empty()
    }

    /// Verifies that this is a roster of `descriptors` that follows the latest one of `network`, and that
    /// every member has endorsed it, if any has.
    fn verify(
        &self,
        proposal: &Proposal,
        descriptors: &[Descriptor],
        network: &Network,
    ) -> Result<(), VerifyError> {
        let members = &self.roster.members;
        require(
            members.iter().map(|member| &member.descriptor).eq(descriptors),
            ChangeError::RosterMismatch,
        )?;
        require_equal(
            Field::RosterVersion,
            self.roster.version,
            network.get_config().roster.version + 1,
        )?;
        if self.is_endorsed() || proposal.get_version() == 1 {
            require_equal(Field::EndorsementCount, self.endorsements.len(), members.len())?;
        }
        let message = (proposal.compute_digest(), self.roster.compute_digest());
        for (descriptor, endorsement) in descriptors.iter().zip(&self.endorsements) {
            descriptor.identity_key.verify(ENDORSEMENT_LABEL, &message, endorsement)?;
        }
        if self.is_endorsed() { network.validate_next_roster(&self.roster) } else { Ok(()) }
    }
}
