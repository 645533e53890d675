//! The proof that a quorum has accepted a submission. Its sender needs no further step.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    BatchId, ENVELOPE_RECORD_COUNT, EnvelopeSubmission, MixingError, MixingProof, MixingSlot,
    StoredEnvelope, VerifiedMixingView,
};
use crate::{
    Checkpoint, HeadProof, Network, Page, VerifiedCheckpoint, VerifyError, error::require,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    pub checkpoint: Checkpoint,
    pub state: MixingProof,
    /// In the order of the submission.
    pub envelopes: Vec<EnvelopeProof>,
}

/// The records of a [`StoredEnvelope`] in its slot's log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeProof {
    pub head: HeadProof,
    pub position: u64,
    pub page: Page,
}

#[derive(Clone, Debug)]
pub struct VerifiedAcceptance {
    checkpoint: VerifiedCheckpoint,
    batches: Vec<BatchId>,
}

impl Acceptance {
    /// Verifies that the checkpoint holds each envelope of `submission`. It compares the slot and the
    /// row alone, because anyone can submit the same envelope with other work.
    pub fn verify(
        self,
        network: &Network,
        submission: &EnvelopeSubmission,
    ) -> Result<VerifiedAcceptance, VerifyError> {
        let checkpoint = self.checkpoint.clone().verify(network)?;
        self.verify_under(network, checkpoint, submission)
    }

    /// Like [`Self::verify`]. `checkpoint` is the verified form of this acceptance's own.
    pub fn verify_under(
        self,
        network: &Network,
        checkpoint: VerifiedCheckpoint,
        submission: &EnvelopeSubmission,
    ) -> Result<VerifiedAcceptance, VerifyError> {
        let view = self.state.verify(checkpoint)?;
        require(self.envelopes.len() == submission.envelopes.len(), MixingError::WrongSubject)?;
        let mut batches = Vec::new();
        for (proof, envelope) in self.envelopes.into_iter().zip(&submission.envelopes) {
            let stored = proof.verify(&view, &network.get_mixing_slot(envelope.slot)?)?;
            require(stored.holds(envelope), MixingError::WrongSubject)?;
            batches.push(stored.batch);
        }
        Ok(VerifiedAcceptance { checkpoint: view.get_checkpoint().clone(), batches })
    }
}

impl EnvelopeProof {
    /// Returns the envelope, which may be of another slot with the same log as `slot`.
    pub(super) fn verify(
        self,
        view: &VerifiedMixingView,
        slot: &MixingSlot,
    ) -> Result<StoredEnvelope, VerifyError> {
        // The second record of one envelope and the first of the next are no envelope.
        require(self.position.is_multiple_of(ENVELOPE_RECORD_COUNT), VerifyError::InvalidProof)?;
        let positions = self.position..self.position.saturating_add(ENVELOPE_RECORD_COUNT);
        let page = view
            .verify_head(slot.get_envelope_log(), self.head)?
            .verify_page(positions, self.page)?;
        Ok(StoredEnvelope::decode(page.get_records()).ok_or(MixingError::WrongSubject)?)
    }
}

impl VerifiedAcceptance {
    pub fn get_checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Returns the batch of each envelope.
    pub fn get_batches(&self) -> &[BatchId] {
        &self.batches
    }
}
