//! What a sender keeps of a submission until she has its receipts, and her search of a manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::{EncryptionKey, RowOpening};
use rand::CryptoRng;

use super::{
    Acceptance, BatchId, EnvelopeContent, EnvelopeSubmission, Manifest, ManifestProof,
    ManifestQuery, MixingError, MixingSlot, OpenedEnvelope,
};
use crate::{
    Inclusion, LogId, Network, Record, SavedProof, ServerIndex, VerifiedCheckpoint, VerifyError,
    error::require, record::compute_record_id,
};

/// Among this many fingerprints of 4 bytes, one matches a record that never arrived for one in 2^24 senders.
/// In a busier mailbox, a match proves nothing to a sender without an acceptance.
const MAX_UNSALTED_COUNT: usize = 256;

/// The records of one submission, in the order of their envelopes. A block takes all or none.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentSubmission {
    submission: EnvelopeSubmission,
    records: Vec<SentRecord>,
    /// With the batch of each record. It was verified before it was stored.
    acceptance: Option<(Vec<BatchId>, Acceptance)>,
}

/// What a whole manifest says of one record.
pub enum ManifestMatch {
    Saved(Box<SavedProof>),
    /// The record will never appear, unless its key is abandoned: see [`SentSubmission::list_manifest_queries`].
    Absent,
    /// Another record of its mailbox has its fingerprint, so only the mailbox tells its position.
    Ambiguous,
    /// The record has no acceptance, and its unsalted fingerprint may have matched by chance.
    Uncertain,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SentRecord {
    slot: MixingSlot,
    mailbox: u32,
    record: Record,
    key: EncryptionKey,
    randomizer: RowOpening,
}

impl SentSubmission {
    /// `contents` has one record or more, in the order of their slots.
    pub fn seal(
        network: &Network,
        beacon_number: u32,
        contents: Vec<EnvelopeContent>,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, VerifyError> {
        let records = Vec::from_iter(contents.iter().map(|content| SentRecord {
            slot: content.slot_key.slot,
            mailbox: content.mailbox,
            record: content.record,
            key: content.slot_key.key,
            randomizer: content.secret.to_opening(),
        }));
        let submission = EnvelopeSubmission::seal(network, beacon_number, contents, rng)?;
        Ok(Self { submission, records, acceptance: None })
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the slot of the first record. No block takes the submission after its end.
    pub fn get_first_slot(&self) -> &MixingSlot {
        &self.records[0].slot
    }

    pub fn get_last_slot(&self) -> &MixingSlot {
        &self.records[self.records.len() - 1].slot
    }

    pub fn get_submission(&self) -> &EnvelopeSubmission {
        &self.submission
    }

    /// Returns this submission with `acceptance`, whose checkpoint has the verified form `checkpoint`.
    pub fn with_acceptance(
        &self,
        network: &Network,
        acceptance: Acceptance,
        checkpoint: VerifiedCheckpoint,
    ) -> Result<Self, VerifyError> {
        require(acceptance.checkpoint == *checkpoint.get_checkpoint(), MixingError::WrongSubject)?;
        let verified = acceptance.clone().verify_under(network, checkpoint, &self.submission)?;
        Ok(Self { acceptance: Some((verified.get_batches().to_vec(), acceptance)), ..self.clone() })
    }

    /// Returns the number of the key of the first envelope, which only an acceptance has.
    pub fn find_first_key_number(&self) -> Option<u64> {
        let proof = self.acceptance.as_ref()?.1.envelopes.first()?;
        super::StoredEnvelope::decode(&proof.page.records).map(|envelope| envelope.key_number)
    }

    pub fn is_accepted(&self) -> bool {
        self.acceptance.is_some()
    }

    /// Returns the indexes of the servers that signed the acceptance, in ascending order.
    pub fn list_signers(&self) -> Option<Vec<ServerIndex>> {
        self.acceptance.as_ref().map(|(_, it)| it.checkpoint.certificate.signers.into())
    }

    /// Returns the batches that can hold the record at `index`: without an acceptance, all of its slot.
    /// The records of one slot have one query, so that their manifest is downloaded once.
    pub fn get_manifest_query(&self, index: usize) -> ManifestQuery {
        let slot = self.records[index].slot;
        let batches = self.acceptance.iter().flat_map(|(batches, _)| batches);
        let indexes = batches.filter(|batch| batch.slot == slot.number).map(|batch| batch.index);
        ManifestQuery {
            slot,
            first_index: indexes.clone().min().unwrap_or(0),
            last_index: indexes.max().unwrap_or(u16::MAX),
        }
    }

    /// Returns one query for each slot that can have one of the records, in the order of the slots.
    ///
    /// Whoever has decrypted a record under a key that `network` has abandoned can submit it again, to any batch
    /// of a slot with its expiry. Without an acceptance, the key can be any.
    pub fn list_manifest_queries(&self, network: &Network) -> Vec<ManifestQuery> {
        let min_key_number = network.get_config().parameters.min_key_number.into();
        let is_abandoned = self.find_first_key_number().unwrap_or(0) < min_key_number;
        let mut queries = BTreeMap::new();
        for query in (0..self.records.len()).map(|index| self.get_manifest_query(index)) {
            if !is_abandoned {
                queries.insert(query.slot.number, query);
                continue;
            }
            for slot in successors(Some(query.slot), |slot| slot.find_next_with_expiry(network)) {
                queries.insert(
                    slot.number,
                    ManifestQuery { slot, first_index: 0, last_index: u16::MAX },
                );
            }
        }
        queries.into_values().collect()
    }

    /// Returns whether any batch of `manifest` lists the record at `index`. Only a salted fingerprint counts,
    /// since whoever has seen the record can forge an unsalted one.
    pub fn is_listed(&self, index: usize, manifest: &Manifest) -> bool {
        let SentRecord { slot, mailbox, record, .. } = self.records[index];
        let id = compute_record_id(LogId { period: slot.period, mailbox }, &record.hash_leaf());
        manifest.list_parts().any(|(part, ..)| {
            part.find_entries(mailbox, &id).any(|entry| entry.fingerprint.get_salt().is_some())
        })
    }

    /// `manifest` has the batches of [`Self::get_manifest_query`] for `index`.
    pub fn search_manifest(&self, index: usize, manifest: &Manifest) -> ManifestMatch {
        let SentRecord { slot, mailbox, record, key, ref randomizer } = self.records[index];
        let log = LogId { period: slot.period, mailbox };
        let id = compute_record_id(log, &record.hash_leaf());
        // Whoever has seen the record can forge its unsalted fingerprint, but only in a later batch. So the
        // first batch that lists it is the only one whose entries nobody has chosen with knowledge of it.
        let mut batch = self.acceptance.as_ref().map(|(batches, _)| batches[index]);
        let (mut positions, mut last_match) = (BTreeSet::new(), None);
        let mut unsalted_count = 0;
        for (part, part_record, page) in manifest.list_parts() {
            if batch.is_some_and(|batch| batch != part.batch) {
                continue;
            }
            let unsalted = part.entries.iter().filter(|it| it.fingerprint.get_salt().is_none());
            unsalted_count += unsalted.filter(|it| u32::from(it.mailbox) == mailbox).count();
            for entry in part.find_entries(mailbox, &id) {
                // A batch that was started again lists a record twice, at one position.
                positions.insert(entry.position);
                batch = Some(part.batch);
                last_match = Some((entry.position, *part_record, page));
            }
        }
        let Some((position, part, page)) = last_match else { return ManifestMatch::Absent };
        if !self.is_accepted() && unsalted_count > MAX_UNSALTED_COUNT {
            return ManifestMatch::Uncertain;
        }
        let Some(proof) = page.find_receipt(&part).filter(|_| positions.len() == 1) else {
            return ManifestMatch::Ambiguous;
        };
        let envelope = self.acceptance.clone().map(|(_, mut acceptance)| OpenedEnvelope {
            checkpoint: acceptance.checkpoint,
            state: acceptance.state,
            proof: acceptance.envelopes.swap_remove(index),
            key,
            randomizer: randomizer.clone(),
        });
        let inclusion = Inclusion::Manifest(Box::new(ManifestProof {
            state: manifest.get_view().get_proof().clone(),
            head: proof.head,
            part_position: proof.position,
            part,
            path: proof.path,
            envelope,
        }));
        let (checkpoint, position) = (proof.checkpoint, position.into());
        ManifestMatch::Saved(Box::new(SavedProof { checkpoint, log, position, record, inclusion }))
    }
}
