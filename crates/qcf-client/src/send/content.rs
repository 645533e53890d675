//! A draft that has passed its checks, and the record that it becomes.

use qcf_protocol::{
    Address, Digest, Network, Submission,
    constants::SLOT_LIFETIME_MS,
    registration::NamedSender,
    reply::{ReplyCapability, ReplyKey, SessionKey},
    thread::ThreadToken,
};

use super::{Draft, Note, Recipient, RecordBuilder};
use crate::{
    InputError, Mailbox, MessageKind,
    profile::{Identity, InboxEntry, OpenRequest, SentRequest, StorageResult, Transaction},
};

pub(super) enum CheckedDraft {
    Request {
        recipient: Address,
        sender: Option<Box<Identity>>,
        note: Note,
    },
    FollowUp {
        request: SentRequest,
        reply_id: Digest,
        note: Note,
    },
    /// `recipient` is the sender of a named request.
    Reply {
        recipient: Option<Address>,
        capability: ReplyCapability,
        note: Note,
    },
}

/// A record, with the secrets that the profile keeps for it.
pub(super) struct SealedDraft {
    pub submission: Submission,
    /// The other records of the note, each for one of the slots before that of `submission`.
    pub earlier_submissions: Vec<Submission>,
    pub request: Option<(OpenRequest, SentRequest)>,
    pub session_key: Option<SessionKey>,
}

impl crate::Profile {
    /// Returns the most bytes that the note of a named request holds, or `None` without an address.
    pub fn get_max_named_note_size(&self) -> Result<Option<usize>, crate::ProfileError> {
        use qcf_protocol::registration::NoteTooLong;
        let identity = self.read(|transaction| transaction.get::<Identity>(&()))?;
        Ok(identity.map(|it| match call_with_sender(&it, |it| it.check_note_size(usize::MAX)) {
            Err(NoteTooLong::Note { limit, .. }) => limit,
            _ => 0,
        }))
    }

    /// Returns whether `draft` answers a notice, or needs a message or a request that the profile lacks.
    pub fn is_unanswerable_reply(&self, draft: &Draft) -> Result<bool, crate::ProfileError> {
        use InputError::{NotARequest, RequestDeleted, UnknownId};
        // The error of an oversized note would hide that of the recipient.
        let empty_draft = Draft::new(draft.recipient.clone(), "");
        let result = self.read(|transaction| transaction.check_draft(&empty_draft))?;
        Ok(matches!(result, Err(NotARequest | RequestDeleted | UnknownId)))
    }
}

impl Transaction<'_> {
    pub(super) fn check_draft(
        &self,
        draft: &Draft,
    ) -> StorageResult<Result<CheckedDraft, InputError>> {
        let note = Note::new(draft.note.as_str());
        Ok(match &draft.recipient {
            Recipient::Address { address, is_named } => {
                let identity = self.get::<Identity>(&())?;
                note.and_then(|note| check_request(address, *is_named, identity, note))
            }
            Recipient::SenderOf { request_id } => {
                let entry = self.get_inbox_entry(request_id)?;
                match entry.as_ref().and_then(|entry| entry.message.get_request_id()) {
                    Some(answered_id) => {
                        let request = self.get::<SentRequest>(&answered_id)?;
                        note.and_then(|note| check_follow_up(request, *request_id, note))
                    }
                    None => {
                        note.and_then(|note| check_reply(entry.ok_or(InputError::UnknownId)?, note))
                    }
                }
            }
        })
    }
}

impl CheckedDraft {
    pub fn get_recipient(&self) -> Option<&Address> {
        match self {
            Self::Request { recipient, .. } => Some(recipient),
            Self::FollowUp { request, .. } => Some(&request.address),
            Self::Reply { recipient, .. } => recipient.as_ref(),
        }
    }

    /// Returns the latest `end_ms` of a slot that can take the record, and the error of a later one.
    /// A send that ended after its offer would show an observer what kind of record it had.
    pub fn get_slot_limit(&self, network: &Network) -> Option<(u64, InputError)> {
        match self {
            Self::Request { sender: Some(identity), .. } => {
                let periods =
                    identity.certificate.get_claim(&identity.address).get_periods(network);
                let end_ms =
                    network.get_schedule().get_period_start_ms(periods.end().saturating_add(1));
                Some((end_ms - 1, InputError::RegistrationExpired))
            }
            Self::Reply { capability, .. } => Some((
                capability.get_polling_window().end - SLOT_LIFETIME_MS,
                InputError::ReplyTooLate,
            )),
            _ => None,
        }
    }

    pub fn get_record_count(&self) -> usize {
        1
    }

    /// `builders` has one for each of [`Self::get_record_count`] consecutive slots.
    pub fn create_records(&self, builders: &[RecordBuilder]) -> Result<SealedDraft, InputError> {
        let builder = builders[0];
        match self {
            Self::Request { recipient, sender, note } => {
                let (submission, key) = match sender {
                    Some(identity) => call_with_sender(identity, |sender| {
                        builder.create_named_request(sender, recipient, note)
                    })?,
                    None => builder.create_request(recipient, note),
                };
                let token = key.get_capability().derive_thread_token();
                Ok(SealedDraft::from_request((submission, key), recipient, token, sender.is_some()))
            }
            Self::FollowUp { request: SentRequest { address, token, .. }, reply_id, note } => {
                let record = builder.create_follow_up(address, token, reply_id, note)?;
                Ok(SealedDraft::from_request(record, address, token.clone(), false))
            }
            Self::Reply { recipient, capability, note } => {
                let (submission, session_key) =
                    builder.create_reply(capability, recipient.as_ref(), note)?;
                let (earlier_submissions, session_key) = (Vec::new(), Some(session_key));
                Ok(SealedDraft { submission, earlier_submissions, request: None, session_key })
            }
        }
    }
}

impl SealedDraft {
    fn from_request(
        (submission, key): (Submission, ReplyKey),
        recipient: &Address,
        token: ThreadToken,
        is_named: bool,
    ) -> Self {
        let id = submission.compute_id();
        let mailbox = if is_named { Mailbox::Own } else { Mailbox::Reply(id) };
        let sent_request = SentRequest { id, address: recipient.clone(), token };
        Self {
            submission,
            earlier_submissions: Vec::new(),
            request: Some((OpenRequest { id, mailbox, key }, sent_request)),
            session_key: None,
        }
    }
}

fn check_follow_up(
    request: Option<SentRequest>,
    reply_id: Digest,
    note: Note,
) -> Result<CheckedDraft, InputError> {
    let request = request.ok_or(InputError::RequestDeleted)?;
    note.to_follow_up(&request.token, &reply_id)?;
    Ok(CheckedDraft::FollowUp { request, reply_id, note })
}

fn check_request(
    address: &str,
    is_named: bool,
    identity: Option<Identity>,
    note: Note,
) -> Result<CheckedDraft, InputError> {
    let recipient = Address::parse(address)?;
    if !is_named {
        return Ok(CheckedDraft::Request { recipient, sender: None, note });
    }
    let identity = identity.ok_or(InputError::NotRegistered)?;
    call_with_sender(&identity, |sender| sender.check_note_size(note.as_str().len()))?;
    Ok(CheckedDraft::Request { recipient, sender: Some(Box::new(identity)), note })
}

fn check_reply(request: InboxEntry, note: Note) -> Result<CheckedDraft, InputError> {
    match (request.message.kind, request.capability) {
        (MessageKind::Request { sender }, Some(capability)) => {
            Ok(CheckedDraft::Reply { recipient: sender, capability, note })
        }
        _ => Err(InputError::NotARequest),
    }
}

fn call_with_sender<T>(identity: &Identity, call: impl FnOnce(NamedSender) -> T) -> T {
    let Identity { address, certificate, .. } = identity;
    call(NamedSender { address, certificate, device_key: &identity.get_device_key() })
}
