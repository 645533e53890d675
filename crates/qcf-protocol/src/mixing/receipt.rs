//! The proof that a mixed record is saved, which its sender builds without naming her mailbox.
//!
//! A manifest has 4 bytes of each record's id, and anyone finds another record with the same 4 bytes in
//! 2^32 hashes. So only the opened envelope proves to a third party which record an entry stands for.

use std::{collections::BTreeSet, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::{EncryptionKey, RowOpening};
use rand::CryptoRng;

use super::{
    Acceptance, BatchId, EnvelopeContent, EnvelopeProof, EnvelopeSubmission, Manifest,
    ManifestEntry, ManifestPart, MixingError, MixingProof, MixingSlot, SlotKey, VerifiedAcceptance,
    get_manifest_log,
};
use crate::{
    Checkpoint, Digest, HeadProof, Inclusion, LogId, Network, Page, Record, SavedProof,
    ServerIndex, VerifiedCheckpoint, VerifyError,
    error::{Field, require, require_equal},
    record::compute_record_id,
};

/// What a sender keeps of a record in one envelope, until she has its receipt.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentEnvelope {
    slot: MixingSlot,
    mailbox: u32,
    record: Record,
    submission: EnvelopeSubmission,
    key: EncryptionKey,
    randomizer: RowOpening,
    /// It was verified before it was stored.
    acceptance: Option<(BatchId, Acceptance)>,
}

/// What a whole manifest says of one record.
pub enum ManifestMatch {
    Saved(Box<SavedProof>),
    /// The record will never appear.
    Absent,
    /// Two records of its mailbox have its fingerprint, so only the mailbox tells its position.
    Ambiguous,
}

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

impl SentEnvelope {
    /// Seals `content` as a submission of its own.
    pub fn seal(
        network: &Network,
        beacon_number: u32,
        content: EnvelopeContent,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, VerifyError> {
        let EnvelopeContent { slot_key: SlotKey { slot, key, .. }, mailbox, record, .. } = content;
        let randomizer = content.secret.to_opening();
        let submission = EnvelopeSubmission::seal(network, beacon_number, vec![content], rng)?;
        Ok(Self { slot, mailbox, record, submission, key, randomizer, acceptance: None })
    }

    pub fn get_slot(&self) -> &MixingSlot {
        &self.slot
    }

    pub fn get_submission(&self) -> &EnvelopeSubmission {
        &self.submission
    }

    /// Returns this envelope with `acceptance`, whose checkpoint has the verified form `checkpoint`.
    pub fn with_acceptance(
        &self,
        network: &Network,
        acceptance: Acceptance,
        checkpoint: VerifiedCheckpoint,
    ) -> Result<Self, VerifyError> {
        require(acceptance.checkpoint == *checkpoint.get_checkpoint(), MixingError::WrongSubject)?;
        let verified: VerifiedAcceptance =
            acceptance.clone().verify_under(network, checkpoint, &self.submission)?;
        Ok(Self { acceptance: Some((verified.get_batches()[0], acceptance)), ..self.clone() })
    }

    pub fn is_accepted(&self) -> bool {
        self.acceptance.is_some()
    }

    /// Returns the indexes of the servers that signed the acceptance, in ascending order.
    pub fn list_signers(&self) -> Option<Vec<ServerIndex>> {
        self.acceptance.as_ref().map(|(_, it)| it.checkpoint.certificate.signers.into())
    }

    /// Returns the batches that can hold the envelope: without an acceptance, all of its slot.
    pub fn get_batches(&self) -> RangeInclusive<BatchId> {
        let slot = self.slot.number;
        match self.acceptance {
            Some((batch, _)) => batch..=batch,
            None => BatchId { slot, index: 0 }..=BatchId { slot, index: u16::MAX },
        }
    }

    /// `manifest` is that of [`Self::get_batches`].
    pub fn search_manifest(&self, manifest: &Manifest) -> ManifestMatch {
        let log = LogId { period: self.slot.period, mailbox: self.mailbox };
        let id = compute_record_id(log, &self.record.hash_leaf());
        let (mut positions, mut last_match) = (BTreeSet::new(), None);
        for (part, page) in manifest.list_parts() {
            for entry in part.entries.iter().filter(|entry| entry.matches(self.mailbox, &id)) {
                // A batch that was started again lists a record twice, at one position.
                positions.insert(entry.position);
                last_match = Some((entry.position, part.encode(), page));
            }
        }
        let Some((position, part, page)) = last_match else { return ManifestMatch::Absent };
        let Some(proof) = page.find_receipt(&part).filter(|_| positions.len() == 1) else {
            return ManifestMatch::Ambiguous;
        };
        let envelope = self.acceptance.clone().map(|(_, mut acceptance)| OpenedEnvelope {
            checkpoint: acceptance.checkpoint,
            state: acceptance.state,
            proof: acceptance.envelopes.swap_remove(0),
            key: self.key,
            randomizer: self.randomizer.clone(),
        });
        let inclusion = Inclusion::Manifest(Box::new(ManifestProof {
            state: manifest.get_view().get_proof().clone(),
            head: proof.head,
            part_position: proof.position,
            part,
            path: proof.path,
            envelope,
        }));
        let (checkpoint, position, record) = (proof.checkpoint, position.into(), self.record);
        ManifestMatch::Saved(Box::new(SavedProof { checkpoint, log, position, record, inclusion }))
    }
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
            |it: &ManifestEntry| it.matches(log.mailbox, &id) && u64::from(it.position) == position;
        require(part.entries.iter().any(is_listed), MixingError::RecordNotListed)?;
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
