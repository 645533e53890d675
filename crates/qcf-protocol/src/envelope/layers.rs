//! The two HPKE layers around a record.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, define_byte_array,
    hash::{encode_labeled, hash_labeled},
    sealing::{OpeningKey, SealingKey},
    work::Work,
};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use super::{AnswerKey, AnswerSecret, Role, VerifiedOffer};
use crate::{
    LogId, Network, Record, Slot, VerifyError,
    codec::encode,
    constants::{ENVELOPE_SIZE, INNER_ENVELOPE_SIZE},
    error::require,
};

/// The random value with which a sender collects her answer. The envelope holds only its hash.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub [u8; 32]);

/// What a client uploads to the entry of `slot`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub slot: u64,
    pub ciphertext: [u8; ENVELOPE_SIZE],
}

define_byte_array!(
    /// A mailbox and a record, sealed to the exit.
    InnerEnvelope,
    INNER_ENVELOPE_SIZE
);

/// The content of an [`Envelope`] whose work is valid.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenedEnvelope {
    pub ticket_hash: Digest,
    pub inner: InnerEnvelope,
}

/// The content of an [`InnerEnvelope`]. A block may refuse the record.
pub struct OpenedRecord {
    pub log: LogId,
    pub record: Record,
    pub answer_secret: AnswerSecret,
}

impl Ticket {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(rng.random())
    }

    pub fn compute_hash(&self) -> Digest {
        hash_labeled("qcf-v1-ticket", self)
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Ticket(..)")
    }
}

impl VerifiedOffer {
    /// Seals `record` in both layers. `work` solves [`Self::compute_challenge`] for `ticket`.
    pub fn seal(
        &self,
        ticket: &Ticket,
        work: Work,
        log: LogId,
        record: &Record,
        rng: &mut impl CryptoRng,
    ) -> (Envelope, AnswerKey) {
        let (inner, answer_key) = self.seal_inner(log, record, rng);
        let content = (ticket.compute_hash(), work, inner);
        let (ciphertext, _) =
            self.seal_layer(Role::Entry, &self.offer.entry_key.key, &content, rng);
        (Envelope { slot: self.slot.number, ciphertext }, answer_key)
    }

    /// Seals `record` to the exit alone, as the entry does with its cover.
    pub fn seal_inner(
        &self,
        log: LogId,
        record: &Record,
        rng: &mut impl CryptoRng,
    ) -> (InnerEnvelope, AnswerKey) {
        let content = (log.mailbox, record);
        let (inner, secret) = self.seal_layer(Role::Exit, &self.offer.exit_key.key, &content, rng);
        (InnerEnvelope(inner), AnswerKey { secret, log, record: *record })
    }

    /// Removes the outer layer with the entry's `key`, and verifies the work.
    pub fn open_envelope(
        &self,
        key: &OpeningKey,
        envelope: &Envelope,
    ) -> Result<OpenedEnvelope, VerifyError> {
        self.open_reserved_envelope(key, envelope, |_| false)
    }

    /// Like [`Self::open_envelope`], but skips the work if the ticket's hash `is_reserved`.
    pub fn open_reserved_envelope(
        &self,
        key: &OpeningKey,
        envelope: &Envelope,
        is_reserved: impl FnOnce(&Digest) -> bool,
    ) -> Result<OpenedEnvelope, VerifyError> {
        let info = encode_info(&self.network_id, &self.slot, Role::Entry);
        let ((ticket_hash, work, inner), _): ((Digest, Work, InnerEnvelope), _) =
            open_layer(key, &info, &envelope.ciphertext)
                .ok_or(VerifyError::UndecryptableEnvelope { slot: self.slot.number })?;
        let is_paid = is_reserved(&ticket_hash) || self.verify_work(&ticket_hash, &work);
        require(is_paid, VerifyError::InvalidWork { difficulty: self.slot.record_difficulty })?;
        Ok(OpenedEnvelope { ticket_hash, inner })
    }

    fn seal_layer<const SIZE: usize>(
        &self,
        role: Role,
        key: &SealingKey,
        content: &impl BorshSerialize,
        rng: &mut impl CryptoRng,
    ) -> ([u8; SIZE], AnswerSecret) {
        let info = encode_info(&self.network_id, &self.slot, role);
        let (sealed, export) = key
            .seal_with_export(&info, &Zeroizing::new(encode(content)), rng)
            .expect("a verified offer has valid keys");
        (sealed.try_into().expect("the content of a layer has a fixed size"), AnswerSecret(*export))
    }
}

impl InnerEnvelope {
    /// Returns `None` unless this was sealed to the exit's `key` for `slot`.
    pub fn open(&self, network: &Network, slot: &Slot, key: &OpeningKey) -> Option<OpenedRecord> {
        let info = encode_info(network.get_id(), slot, Role::Exit);
        let ((mailbox, record), answer_secret) = open_layer(key, &info, &self.0)?;
        Some(OpenedRecord { log: LogId { period: slot.period, mailbox }, record, answer_secret })
    }
}

fn encode_info(network_id: &Digest, slot: &Slot, role: Role) -> Vec<u8> {
    encode_labeled("qcf-v1-envelope", &(network_id, slot.get_base_number(), role))
}

fn open_layer<T: BorshDeserialize>(
    key: &OpeningKey,
    info: &[u8],
    sealed: &[u8],
) -> Option<(T, AnswerSecret)> {
    let (content, export) = key.open_with_export(info, sealed)?;
    Some((borsh::from_slice(&content).ok()?, AnswerSecret(*export)))
}
