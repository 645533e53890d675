//! What a mix is asked and answers. Every request is safe to repeat.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ed25519::{Signature, SigningKey};

use super::{
    Envelope, InnerEnvelope, Offer, Part, Reservation, Role, Scope, SealedAnswer, SignedSlotKey,
    Ticket,
};
use crate::{Network, Slot, VerifyError};

const CREDENTIAL_LABEL: &str = "qcf-v1-entry-credential";

/// Clients send the first four and the last to an entry, and an entry sends the others to an exit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MixRequest {
    /// Answered with [`MixResponse::Done`] if the mix has agreed time and disk space.
    Status,
    Offer {
        slot: u64,
    },
    /// Answered with [`MixResponse::Done`] once the envelope is synced to disk.
    Upload(Box<Envelope>),
    /// The entry holds this for a few seconds while the slot is unanswered.
    Collect {
        slot: u64,
        ticket: Ticket,
    },
    /// The exit keeps disk space for a batch of `room` envelopes, or answers
    /// [`MixRejection::DiskFull`].
    ExitKey {
        credential: EntryCredential,
        room: u32,
    },
    /// [`MixResponse::Done`] promises nothing: only [`Self::Answers`] shows that the whole batch
    /// has arrived. With `has_late_batch`, the exit keeps the slot's key for a late batch.
    Batch {
        part: Part<InnerEnvelope>,
        has_late_batch: bool,
    },
    /// Asks for part `index` of the answers. [`MixRejection::Absent`] asks for the batch.
    Answers {
        credential: EntryCredential,
        index: u32,
    },
    /// The entry has synced the answers, so the exit erases them. Or a late batch has stayed empty, so
    /// it erases the key.
    Finish(EntryCredential),
    /// After [`MixResponse::Done`], the slot has room for the ticket's envelope and takes it until
    /// [`Slot::get_upload_deadline_ms`].
    Reserve(Reservation),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MixResponse {
    Done,
    Offer(Offer),
    /// No receipt of the slot is of a later epoch than `epoch`.
    Answer {
        epoch: u64,
        answer: Box<SealedAnswer>,
    },
    ExitKey(SignedSlotKey),
    Answers {
        epoch: u64,
        part: Part<SealedAnswer>,
    },
    Rejected(MixRejection),
}

/// Why a mix gives no other response. It proves nothing: the mix may lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum MixRejection {
    #[error("the request has an invalid envelope, work, signature or size")]
    Invalid,
    #[error("the mix is overloaded")]
    Overloaded,
    #[error("the mix has no recent checkpoint")]
    NoCheckpoint,
    #[error("the slot is too far ahead, or its route does not include the mix")]
    UnknownSlot,
    #[error("the slot is closed")]
    Closed,
    #[error("the slot is full")]
    SlotFull,
    #[error("the mix has too little free disk space")]
    DiskFull,
    #[error("the entry gets no key from the slot's exit")]
    ExitUnavailable,
    #[error("the slot is not answered yet")]
    Pending,
    #[error("the mix holds nothing for the request")]
    Absent,
    #[error("the mix cannot deliver to the servers' gateways")]
    NoGateway,
}

/// Shows an exit that a request comes from the entry of `slot`. Only that exit ever sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryCredential {
    pub slot: u64,
    pub signature: Signature,
}

impl EntryCredential {
    pub fn sign(network: &Network, slot: &Slot, key: &SigningKey) -> Self {
        let signature = Scope { network, slot, role: Role::Entry }.sign(CREDENTIAL_LABEL, &(), key);
        Self { slot: slot.number, signature }
    }

    pub fn verify(&self, network: &Network, slot: &Slot) -> Result<(), VerifyError> {
        Scope { network, slot, role: Role::Entry }.verify(CREDENTIAL_LABEL, &(), &self.signature)
    }
}
