//! The proof that a quorum has accepted a submission. Its sender needs no further step.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    BatchId, ENVELOPE_RECORD_COUNT, EnvelopeSubmission, MixingError, MixingProof, StoredEnvelope,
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
        let view = self.state.verify(self.checkpoint.verify(network)?)?;
        require(self.envelopes.len() == submission.envelopes.len(), MixingError::WrongSubject)?;
        let mut batches = Vec::new();
        for (proof, envelope) in self.envelopes.into_iter().zip(&submission.envelopes) {
            let log = network.get_mixing_slot(envelope.slot)?.get_envelope_log();
            // The second record of one envelope and the first of the next are no envelope.
            require(
                proof.position.is_multiple_of(ENVELOPE_RECORD_COUNT),
                VerifyError::InvalidProof,
            )?;
            let positions = proof.position..proof.position.saturating_add(ENVELOPE_RECORD_COUNT);
            let page = view.verify_head(log, proof.head)?.verify_page(positions, proof.page)?;
            let stored = StoredEnvelope::decode(page.get_records())
                .filter(|stored| stored.holds(envelope))
                .ok_or(MixingError::WrongSubject)?;
            batches.push(stored.batch);
        }
        Ok(VerifiedAcceptance { checkpoint: view.get_checkpoint().clone(), batches })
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
