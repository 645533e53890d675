//! Envelopes: records that are encrypted to the servers' mixing key, with the work that pays for them.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled, work::Work};
use qcf_mixnet::{
    EncryptionKey, EnvelopeContext, PointBytes, RecordParts, RowPlaintext, SealedRow, SealingSecret,
};
use rand::CryptoRng;

use super::{BatchId, MAX_SUBMISSION_ENVELOPE_COUNT, MixingSlot};
use crate::{
    Network, Record, VerifyError,
    codec::read_list,
    constants::RECORD_SIZE,
    error::{Field, require, require_equal},
};

/// The records that one envelope takes in its slot's log.
pub const ENVELOPE_RECORD_COUNT: u64 = 2;

/// The recent value to which the work of an envelope is bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkBeacon {
    /// The agreed time divided by [`BEACON_INTERVAL_MS`](super::BEACON_INTERVAL_MS).
    pub number: u32,
    /// That of the last block before the interval.
    pub digest: Digest,
}

/// Its identity is the slot and the row. Anyone can replace its work.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub slot: u64,
    pub sealed: SealedRow,
    pub work: Work,
}

/// Envelopes that a block takes together or not at all. The proof of each covers the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeSubmission {
    pub beacon_number: u32,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_SUBMISSION_ENVELOPE_COUNT>")]
    pub envelopes: Vec<Envelope>,
}

/// What an envelope is sealed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotKey {
    pub slot: MixingSlot,
    pub key_number: u64,
    pub key: EncryptionKey,
}

/// What becomes one envelope. **A record goes into one envelope only**: a repeat would identify it.
pub struct EnvelopeContent {
    pub slot_key: SlotKey,
    pub secret: SealingSecret,
    /// For [`WorkBeacon::compute_challenge`] of the point of `secret`.
    pub work: Work,
    pub mailbox: u32,
    /// It has the slot's period and expiry.
    pub record: Record,
}

/// An accepted envelope in its slot's log, with all that an auditor needs to verify its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredEnvelope {
    pub sealed: SealedRow,
    pub work: Work,
    pub batch: BatchId,
    pub key_number: u64,
    pub beacon_number: u32,
    pub submission_digest: Digest,
}

impl WorkBeacon {
    /// `point` is [`SealingSecret::get_point`], so the work needs neither the note nor its slot.
    pub fn compute_challenge(&self, point: &PointBytes) -> Digest {
        hash_labeled("qcf-v3-envelope-work", &(self.digest, point))
    }
}

impl Envelope {
    /// Returns the hash of its first point. Blocks take one envelope for each.
    pub fn compute_key(&self) -> Digest {
        hash_point(&self.sealed.row.get_ephemeral_point().0)
    }
}

impl EnvelopeSubmission {
    pub fn seal(
        network: &Network,
        beacon_number: u32,
        contents: Vec<EnvelopeContent>,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, VerifyError> {
        let digest = hash_points(contents.iter().map(|content| content.secret.get_point()));
        let mut envelopes = Vec::new();
        for EnvelopeContent { slot_key, secret, work, mailbox, record } in contents {
            let slot = slot_key.slot;
            require_equal(Field::RecordExpiry, record.get_expiry_s(), slot.expiry_s)?;
            let plaintext =
                RowPlaintext::encode(&record.to_parts(mailbox), slot.get_log_count(), rng)?;
            let sealed = secret.seal(&slot_key.create_context(network, digest), &plaintext, rng)?;
            envelopes.push(Envelope { slot: slot.number, sealed, work });
        }
        Ok(Self { beacon_number, envelopes })
    }

    /// Verifies the work, the points and the proofs. `slot_keys` has the slot of each envelope.
    pub fn verify(
        &self,
        network: &Network,
        beacon: &WorkBeacon,
        slot_keys: &[SlotKey],
    ) -> Result<(), VerifyError> {
        require_equal(Field::EnvelopeCount, self.envelopes.len(), slot_keys.len())?;
        let digest = self.compute_digest();
        for (Envelope { sealed, work, .. }, slot_key) in self.envelopes.iter().zip(slot_keys) {
            let challenge = beacon.compute_challenge(&sealed.row.get_ephemeral_point());
            let difficulty = slot_key.slot.record_difficulty;
            require(work.verify(&challenge, difficulty), VerifyError::InvalidWork { difficulty })?;
            sealed.verify(&slot_key.create_context(network, digest))?;
        }
        Ok(())
    }

    fn compute_digest(&self) -> Digest {
        hash_points(self.envelopes.iter().map(|envelope| envelope.sealed.row.get_ephemeral_point()))
    }
}

impl SlotKey {
    pub(super) fn create_context(&self, network: &Network, submission: Digest) -> EnvelopeContext {
        let Self { slot, key_number, key } = *self;
        EnvelopeContext {
            network_id: *network.get_id(),
            key_number,
            slot: slot.number,
            submission,
            key,
        }
    }
}

impl StoredEnvelope {
    pub fn new(
        submission: &EnvelopeSubmission,
        envelope: &Envelope,
        batch: BatchId,
        key_number: u64,
    ) -> Self {
        Self {
            sealed: envelope.sealed.clone(),
            work: envelope.work,
            batch,
            key_number,
            beacon_number: submission.beacon_number,
            submission_digest: submission.compute_digest(),
        }
    }

    /// Returns the [`Envelope::compute_key`] of the envelope that starts with `first_record`.
    pub fn compute_key(first_record: &Record) -> Digest {
        hash_point(first_record.0.first_chunk().expect("a record is longer than a point"))
    }

    pub fn holds(&self, envelope: &Envelope) -> bool {
        (self.batch.slot, &self.sealed.row) == (envelope.slot, &envelope.sealed.row)
    }

    /// Pads its encoding with zeros.
    pub fn encode(&self) -> [Record; ENVELOPE_RECORD_COUNT as usize] {
        let mut records = [Record([0; RECORD_SIZE]); ENVELOPE_RECORD_COUNT as usize];
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut records);
        borsh::to_writer(bytes, self).expect("an envelope fits its records");
        records
    }

    /// Returns `None` if `records` are too few.
    pub fn decode(records: &[Record]) -> Option<Self> {
        Self::deserialize(&mut bytemuck::cast_slice(records)).ok()
    }
}

impl MixingSlot {
    /// Returns the next slot if its records have the same period and expiry, as in the last hour of a period.
    pub fn find_next_with_expiry(&self, network: &Network) -> Option<Self> {
        let next = network.get_mixing_slot(self.number + 1).ok();
        next.filter(|next| (next.period, next.expiry_s) == (self.period, self.expiry_s))
    }

    pub fn get_log_count(&self) -> NonZeroU32 {
        NonZeroU32::new(self.mailbox_count).expect("every layout has the desk mailbox")
    }

    /// Returns the mailbox and the record of a decrypted row.
    pub fn create_record(&self, parts: &RecordParts) -> (u32, Record) {
        (parts.mailbox, Record::from_parts(parts, self.expiry_s))
    }
}

fn hash_point(point: &[u8; 32]) -> Digest {
    hash_labeled("qcf-v3-envelope-key", point)
}

fn hash_points(points: impl Iterator<Item = PointBytes>) -> Digest {
    hash_labeled("qcf-v3-submission", &points.collect::<Vec<_>>())
}
