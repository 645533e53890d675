//! What clients ask and servers answer, and the padded sizes of both.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Change, Checkpoint, CompactTransition, Digest, FormatError, HeadProof, MailboxQuery, Nonce,
    NonceProof, ReadRequest, ReceiptProof, Submission,
    beacon::BeaconProof,
    change::{readiness::ReadinessMap, reshare::ReshareReport},
    codec::{check_size, to_malformed},
    constants::{
        CURSOR_ALIGNMENT, EMAIL_PADDING_SIZE, MAX_MESSAGE_SIZE, PROTOCOL_VERSION, RECORD_SIZE,
        REGISTRATION_REQUEST_SIZE, REQUEST_SIZE, RESPONSE_SIZE, UPLOAD_RESPONSE_SIZE, UPLOAD_SIZE,
    },
    mixing::{MixingRequest, MixingResponse},
    registration::{RegistrationRequest, RegistrationResponse},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered at once with [`Response::Heads`] under the server's latest checkpoint.
    Head(MailboxQuery),
    /// Answered with [`Response::Fresh`] once a checkpoint holds the nonce.
    Fresh(Nonce, MailboxQuery),
    /// Answered with [`Response::Receipt`] once a checkpoint holds the record. Repeating it is
    /// safe.
    Submit(Box<Submission>),
    /// Answered with a stream of [`ReadChunk`](crate::ReadChunk)s, and not with a [`Response`].
    Read(ReadRequest),
    /// Asks for the transitions that start this epoch and the following ones. Only relays and operators
    /// send it: a client's epoch would tell it from other clients, and from cover.
    Transitions(u64),
    Registration(Box<RegistrationRequest>),
    /// Answered with [`Response::Transitions`] once the change's epoch has started. A change that
    /// needs a reshare starts that, and is answered at once with [`Response::Reshare`].
    SubmitChange(Box<Change>),
    /// Asks for the statements of the roster that the proposal with this digest would hand over to.
    Readiness(Digest),
    /// Answered with [`Response::ProbeShare`] by a server that is in this epoch.
    ProbeShare(u64),
    Mixing(Box<MixingRequest>),
    /// Answered at once with [`Response::Reshare`].
    Reshare,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Heads(Heads),
    Fresh(Heads, NonceProof, Option<BeaconProof>),
    Receipt(Box<ReceiptProof>),
    /// The transitions of consecutive epochs, as many as fit. Empty if the server knows no such epoch.
    Transitions(Vec<CompactTransition>),
    Registration(RegistrationResponse),
    Rejected(Rejection),
    /// Not verified, and empty unless the server consents to that handover.
    Readiness(ReadinessMap),
    /// The key share of [`Network::encode_probe_identity`](crate::Network::encode_probe_identity).
    ProbeShare(Vec<u8>),
    Mixing(Box<MixingResponse>),
    /// `None` if no reshare is pending.
    Reshare(Option<Box<ReshareReport>>),
}

/// A checkpoint with the queried mailbox's head in each retained period, oldest first.
///
/// `proofs` is empty if the query names a mailbox that does not exist, as when the client's layouts
/// are outdated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heads {
    pub checkpoint: Checkpoint,
    pub proofs: Vec<HeadProof>,
}

/// Why one server gives no answer. It proves nothing: the server may lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the request is malformed or breaks a validity rule")]
    Invalid,
    #[error("the server is catching up or does not hold the requested positions")]
    Unavailable,
    #[error("the server is overloaded")]
    Overloaded,
    #[error("no block was finalized within the server's timeout")]
    NoQuorum,
    #[error("the record has expired")]
    Expired,
}

impl Request {
    /// Returns whether the encoded request `bytes` can take tens of milliseconds: a change, or a
    /// registration step with an email. It reads only the variant's number.
    pub fn is_costly(bytes: &[u8]) -> bool {
        const REGISTRATION_TAG: u8 = 5;
        const SUBMIT_CHANGE_TAG: u8 = 6;
        match bytes.get(1) {
            Some(&REGISTRATION_TAG) => bytes.len() > REGISTRATION_REQUEST_SIZE,
            tag => tag == Some(&SUBMIT_CHANGE_TAG),
        }
    }

    /// Returns whether this is a step of a send: a fresh checkpoint without a mailbox, a record, or an
    /// envelope with its terms. No request of a sync is one: nearly all carry padding, which fills no block.
    pub fn is_send(&self) -> bool {
        match self {
            Self::Fresh(_, query) => query.0.is_empty(),
            Self::Mixing(request) => match &**request {
                MixingRequest::Terms(terms) => !terms.is_for_sync(),
                request => matches!(request, MixingRequest::Submit(_)),
            },
            request => matches!(request, Self::Submit(_)),
        }
    }

    /// Returns whether this is the upload of a sync, with envelopes or without.
    pub fn is_sync_upload(&self) -> bool {
        matches!(self, Self::Mixing(request) if matches!(**request, MixingRequest::Upload(_)))
    }

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Registration(_) => {
                encode_padded(self, REGISTRATION_REQUEST_SIZE, EMAIL_PADDING_SIZE)
            }
            Self::SubmitChange(_) => {
                encode_padded(self, REGISTRATION_REQUEST_SIZE, REGISTRATION_REQUEST_SIZE)
            }
            _ if self.is_sync_upload() => encode_padded(self, UPLOAD_SIZE, UPLOAD_SIZE),
            _ => encode_padded(self, REQUEST_SIZE, REQUEST_SIZE),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        decode_padded(bytes)
    }
}

impl Response {
    /// Heads, receipts and rejections take [`RESPONSE_SIZE`] bytes.
    pub fn encode(&self) -> Vec<u8> {
        let base_size = match self {
            Self::Mixing(it) if matches!(**it, MixingResponse::Uploaded(_)) => UPLOAD_RESPONSE_SIZE,
            _ => RESPONSE_SIZE,
        };
        encode_padded(self, base_size, CURSOR_ALIGNMENT as usize * RECORD_SIZE)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        decode_padded(bytes)
    }
}

/// Pads with zeros to `base_size` plus the fewest multiples of `step_size`.
pub(crate) fn encode_padded(
    message: &impl BorshSerialize,
    base_size: usize,
    step_size: usize,
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(base_size);
    (PROTOCOL_VERSION, message).serialize(&mut bytes).expect("a vector accepts every write");
    bytes.resize(base_size + bytes.len().saturating_sub(base_size).next_multiple_of(step_size), 0);
    bytes
}

pub(crate) fn decode_padded<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, FormatError> {
    check_size(bytes.len(), MAX_MESSAGE_SIZE)?;
    match bytes.split_first() {
        Some((&PROTOCOL_VERSION, mut content)) => {
            T::deserialize(&mut content).map_err(to_malformed)
        }
        Some((&version, _)) => Err(FormatError::UnsupportedVersion(version.into())),
        None => Err(to_malformed("the message is empty")),
    }
}
