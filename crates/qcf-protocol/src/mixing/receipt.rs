//! The proof that a mixed record is saved, which its sender builds without naming her mailbox.
//!
//! A manifest has 8 bytes of each record's id, and anyone finds another record with those of some entry in
//! 2^64 hashes or fewer. So only the opened envelope proves to a third party which record an entry stands for.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::{EncryptionKey, RowOpening};

use super::{
    BatchId, EnvelopeProof, ManifestPart, MixingError, MixingProof, MixingSlot, SlotKey,
    get_manifest_log,
};
use crate::{
    Checkpoint, Digest, HeadProof, Network, Page, Record, SavedProof, VerifiedCheckpoint,
    VerifyError,
    error::{Field, require, require_equal},
    record::compute_record_id,
};

/// The entry of a record in the manifest of its finished batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestProof {
    pub state: MixingProof,
    /// Of the period's log of manifests.
    pub head: HeadProof,
    pub part_position: u64,
    /// An encoded [`ManifestPart`].
    pub part: Record,
    pub path: Vec<Digest>,
    /// `None` if the sender never got an acceptance. The proof then convinces only her, who knows that
    /// she created the record before its manifest.
    pub envelope: Option<OpenedEnvelope>,
}

/// An accepted envelope, and what decrypts it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenedEnvelope {
    pub checkpoint: Checkpoint,
    pub state: MixingProof,
    pub proof: EnvelopeProof,
    pub key: EncryptionKey,
    pub randomizer: RowOpening,
}

impl ManifestProof {
    /// Verifies that `checkpoint` has the record of `saved` at its position.
    pub(crate) fn verify(
        &self,
        network: &Network,
        checkpoint: &VerifiedCheckpoint,
        saved: &SavedProof,
    ) -> Result<(), VerifyError> {
        let SavedProof { log, position, record, .. } = *saved;
        let view = self.state.clone().verify(checkpoint.clone())?;
        let head = view.verify_head(get_manifest_log(log.period), self.head.clone())?;
        let page = Page { proof: self.path.clone(), records: vec![self.part] };
        head.verify_page(self.part_position..self.part_position.saturating_add(1), page)?;

        let (part, id) =
            (ManifestPart::decode(&self.part), compute_record_id(log, &record.hash_leaf()));
        let is_listed =
            part.find_entries(log.mailbox, &id).any(|it| position == it.position.into());
        require(is_listed, MixingError::RecordNotListed)?;
        let is_finished = part.batch < view.get_view().first_unfinished_batch;
        require(is_finished, MixingError::WrongStep { batch: part.batch })?;
        let slot = network.get_mixing_slot(part.batch.slot)?;
        require_equal(Field::RecordPeriod, log.period, slot.period)?;
        require_equal(Field::RecordExpiry, record.get_expiry_s(), slot.expiry_s)?;
        let Some(envelope) = &self.envelope else { return Ok(()) };
        let opened = envelope.open(network, slot, part.batch)?;
        require(opened == (log.mailbox, record), MixingError::WrongSubject)
    }
}

impl OpenedEnvelope {
    /// Verifies that `batch` of `slot` holds the envelope, and returns its mailbox and its record.
    fn open(
        &self,
        network: &Network,
        slot: MixingSlot,
        batch: BatchId,
    ) -> Result<(u32, Record), VerifyError> {
        let view = self.state.clone().verify(self.checkpoint.clone().verify(network)?)?;
        let stored = self.proof.clone().verify(&view, &slot)?;
        require(stored.batch == batch, MixingError::WrongSubject)?;
        // The voters have verified the row's proof for the slot's key, and it verifies for no other.
        let slot_key = SlotKey { slot, key_number: stored.key_number, key: self.key };
        let context = slot_key.create_context(network, stored.submission_digest);
        let plaintext = stored.sealed.open(&context, &self.randomizer)?;
        Ok(slot.create_record(&plaintext.decode(slot.get_log_count())))
    }
}
