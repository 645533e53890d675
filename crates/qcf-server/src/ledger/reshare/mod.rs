//! The agreed state of resharing the master key: the pending reshare, and the result of the one that
//! made the current roster.

mod attempt;
mod proofs;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_ceremony::Terms;
use qcf_crypto::{
    hash::hash_labeled,
    reshare::{Dealing, Reshare},
};
use qcf_protocol::{
    Change, ChangeError, Descriptor, Digest, Network, Roster, VerifyError,
    change::reshare::{ReshareReport, ReshareStage, SignedReshareStep},
    constants::{MAX_SERVER_COUNT, MIN_SERVER_COUNT},
    error::{Field, require, require_range},
};

pub use self::{attempt::Attempt, proofs::ReshareContext};
use super::mixing::{Hashed, compute_grace_ms};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reshares {
    pub pending: Option<PendingReshare>,
    /// It stays until the next handover, so that a member that was offline can open its share.
    pub applied: Option<Hashed<ReshareResult>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PendingReshare {
    Running(Box<Attempt>),
    Finished(Hashed<ReshareResult>),
}

/// What a quorum of operators has approved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReshareRequest {
    pub terms: Terms,
    pub descriptors: Vec<Descriptor>,
}

/// The new roster, and everything from which a member that has not confirmed it opens its share with its signing key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReshareResult {
    pub terms: Terms,
    pub roster: Roster,
    pub reshare: Reshare,
    /// Each with its dealer's old share index, and without the other members' ciphertexts.
    pub dealings: Vec<(u16, Dealing)>,
}

impl Reshares {
    pub fn is_empty(&self) -> bool {
        self.pending.is_none() && self.applied.is_none()
    }

    pub fn find_attempt(&self) -> Option<&Attempt> {
        match &self.pending {
            Some(PendingReshare::Running(attempt)) => Some(attempt),
            _ => None,
        }
    }

    pub fn create_report(&self, current: &Roster) -> Option<ReshareReport> {
        let attempt = match self.pending.as_ref()? {
            PendingReshare::Running(attempt) => attempt,
            PendingReshare::Finished(result) => return Some(result.create_report()),
        };
        let Terms { proposal_digest, expiry_ms, .. } = attempt.request.terms;
        let (has_proofs, stage) = (attempt.reshare.has_proofs, attempt.get_stage(current));
        Some(ReshareReport { proposal_digest, expiry_ms, has_proofs, stage })
    }

    /// Describes the reshare that made the current roster.
    pub fn create_applied_report(&self) -> Option<ReshareReport> {
        self.applied.as_ref().map(|result| result.create_report())
    }

    /// Of two approved proposals, the one that expires later wins. So nobody can displace a retry by
    /// posting the earlier proposal again, and no proposal is reshared twice.
    pub(super) fn check_request(
        &self,
        network: &Network,
        time_ms: u64,
        change: &Change,
    ) -> Result<(), VerifyError> {
        let expiry_ms = change.proposal.expiry_ms.ok_or(ChangeError::Legacy)?;
        let has_handover = change.handover.is_some();
        require(change.needs_reshare(), ChangeError::HandoverMismatch { has_handover })?;
        // A voter applies the request before it verifies the approvals and the descriptors.
        let member_count = change.proposal.descriptors.as_ref().map_or(0, Vec::len);
        require_range(Field::ServerCount, member_count, MIN_SERVER_COUNT..=MAX_SERVER_COUNT)?;
        if let Some(pending_ms) = self.pending.as_ref().map(|pending| pending.get_terms().expiry_ms)
        {
            require(expiry_ms > pending_ms, ChangeError::ResharePending { expiry_ms: pending_ms })?;
        }
        change.proposal.check_epoch(network)?;
        change.check_time(network, time_ms)
    }

    pub(super) fn check_step(
        &self,
        network: &Network,
        header_version: u8,
        signed: &SignedReshareStep,
    ) -> Result<ReshareContext, VerifyError> {
        let attempt = self.find_attempt().filter(|attempt| attempt.reshare.id == signed.attempt_id);
        let attempt = attempt.ok_or(ChangeError::WrongReshareStep)?;
        attempt.check_step(&network.get_config().roster, header_version, signed)
    }

    /// Checks that a roster without endorsements is the result of the pending reshare.
    pub fn check_handover(&self, change: &Change) -> Result<(), VerifyError> {
        let is_valid = (change.handover.as_ref())
            .is_none_or(|handover| handover.is_endorsed() || self.find_result(change).is_some());
        require(is_valid, ChangeError::NotReshared)
    }

    pub(super) fn add_request(&mut self, network: &Network, change: &Change) {
        let proposal = &change.proposal;
        let terms = Terms {
            proposal_digest: proposal.compute_digest(),
            epoch: proposal.epoch,
            expiry_ms: proposal.expiry_ms.expect("the rules have found the expiry"),
        };
        let descriptors = proposal.descriptors.clone().expect("the rules have found the servers");
        let request = Hashed::new(ReshareRequest { terms, descriptors });
        let attempt = Attempt::new(request, &network.get_config().roster);
        self.pending = Some(PendingReshare::Running(Box::new(attempt)));
    }

    pub(super) fn add_step(&mut self, network: &Network, time_ms: u64, signed: &SignedReshareStep) {
        let Some(PendingReshare::Running(attempt)) = &mut self.pending else {
            unreachable!("the rules have found the attempt")
        };
        if let Some(result) = attempt.apply_step(&network.get_config().roster, time_ms, signed) {
            self.pending = Some(PendingReshare::Finished(Hashed::new(result)));
        }
    }

    /// Applies the rules that depend only on the time of a new block.
    pub(super) fn advance_time(&mut self, network: &Network, time_ms: u64) {
        self.pending.take_if(|pending| time_ms > pending.get_terms().expiry_ms);
        if let Some(PendingReshare::Running(attempt)) = &mut self.pending {
            let config = network.get_config();
            attempt.advance_time(&config.roster, time_ms, compute_grace_ms(&config.parameters));
        }
    }

    /// Applies the last block of an epoch, which holds `change`.
    pub(super) fn apply_change(&mut self, change: &Change) {
        if change.handover.is_some() {
            self.applied = self.find_result(change).cloned();
        }
        self.pending = None;
    }

    pub(super) fn compute_digest(&self) -> Digest {
        let pending = self.pending.as_ref().map(|pending| match pending {
            PendingReshare::Running(attempt) => attempt.compute_digest(),
            PendingReshare::Finished(result) => result.get_digest(),
        });
        hash_labeled("qcf-v3-reshares", &(pending, self.applied.as_ref().map(Hashed::get_digest)))
    }

    fn find_result(&self, change: &Change) -> Option<&Hashed<ReshareResult>> {
        let Some(PendingReshare::Finished(result)) = &self.pending else { return None };
        let is_same = change.handover.as_ref()?.roster == result.roster
            && change.proposal.compute_digest() == result.terms.proposal_digest;
        is_same.then_some(result)
    }
}

impl ReshareResult {
    fn create_report(&self) -> ReshareReport {
        let Terms { proposal_digest, expiry_ms, .. } = self.terms;
        let stage = ReshareStage::Finished(self.roster.clone());
        ReshareReport { proposal_digest, expiry_ms, has_proofs: self.reshare.has_proofs, stage }
    }
}

impl ReshareRequest {
    fn compute_attempt_id(&self, number: u32) -> Digest {
        hash_labeled("qcf-v3-reshare-attempt", &(self.terms.proposal_digest, number))
    }
}

impl PendingReshare {
    pub fn get_terms(&self) -> Terms {
        match self {
            Self::Running(attempt) => attempt.request.terms,
            Self::Finished(result) => result.terms,
        }
    }

    /// Returns the servers of the next roster.
    pub fn list_descriptors(&self) -> Vec<Descriptor> {
        match self {
            Self::Running(attempt) => attempt.request.descriptors.clone(),
            Self::Finished(result) => {
                result.roster.members.iter().map(|member| member.descriptor.clone()).collect()
            }
        }
    }
}
