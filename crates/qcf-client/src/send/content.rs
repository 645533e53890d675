//! A draft that has passed its checks, and the records that it becomes.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, Network, Submission,
    constants::SLOT_LIFETIME_MS,
    note::{EncodedNote, MAX_PART_COUNT, NoteField, PartLink},
    registration::{NamedSender, NoteTooLong},
    reply::{MailboxPrefix, ReplyCapability, ReplyKey, SessionKey},
    thread::{ReplyTag, ThreadToken},
};

use super::{Draft, OutboxEntry, Recipient, RecordBuilder, SendStatus, note_size::NoteKind};
use crate::{
    InputError, Mailbox, MessageKind,
    profile::{Entry, Identity, InboxEntry, OpenRequest, SentRequest, StorageResult, Transaction},
};

pub(super) struct CheckedDraft {
    target: Target,
    note: EncodedNote,
    /// The profile's random mailbox, if the replies arrive there.
    pub reply_mailbox: Option<MailboxPrefix>,
}

enum Target {
    Request {
        recipient: Address,
        sender: Option<Box<Identity>>,
    },
    FollowUp(FollowUp),
    /// `recipient` is the sender of a named request.
    Reply {
        recipient: Option<Address>,
        capability: ReplyCapability,
    },
}

/// It has no id or key of the reply that it answers, or of the request of that.
#[derive(BorshSerialize, BorshDeserialize)]
struct FollowUp {
    address: Address,
    token: ThreadToken,
    reply_tag: ReplyTag,
}

/// What a queued or sent follow-up needs of the reply and the request that the user may delete before it has
/// arrived. It lasts as long as its draft.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RetainedFollowUp {
    draft_id: Digest,
    recipient: Recipient,
    follow_up: FollowUp,
}

impl Entry for RetainedFollowUp {
    const TABLE: &'static str = "retained_follow_up";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.draft_id
    }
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
    /// Returns whether `draft` answers a notice, or needs a message or a request that the profile lacks.
    pub fn is_unanswerable_reply(&self, draft: &Draft) -> Result<bool, crate::ProfileError> {
        use InputError::{NotARequest, RequestDeleted, UnknownId};
        let result = self.read(|transaction| transaction.check_recipient(draft))?;
        Ok(matches!(result, Err(NotARequest | RequestDeleted | UnknownId)))
    }
}

impl Transaction<'_> {
    /// Compresses the note, so that no step after the first connection takes a time that depends on it.
    pub(super) fn check_draft(
        &self,
        draft: &Draft,
        allows_several_records: bool,
    ) -> StorageResult<Result<CheckedDraft, InputError>> {
        let target = self.check_recipient(draft)?;
        let reply_mailbox = match target.as_ref().ok().and_then(Target::get_anonymous_recipient) {
            Some(recipient) => self.select_reply_mailbox(draft, recipient)?,
            None => None,
        };
        Ok(target.and_then(|target| {
            let (kind, text) = (target.get_note_kind()?, &draft.note);
            let note = (kind.encode_text(text, MAX_PART_COUNT))
                .map_err(|excess| InputError::from_excess(text, excess))?;
            if note.get_part_count() > 1 && !allows_several_records {
                return Err(InputError::SeveralRecordsUnconfirmed(kind.measure_text(text)));
            }
            Ok(CheckedDraft { target, note, reply_mailbox })
        }))
    }

    /// Like [`CheckedDraft::get_anonymous_recipient`], without checking the note.
    pub(super) fn find_anonymous_recipient(&self, draft: &Draft) -> StorageResult<Option<Address>> {
        let target = self.check_recipient(draft)?.ok();
        Ok(target.and_then(|target| target.get_anonymous_recipient().cloned()))
    }

    /// Precedes a deletion, which a queued follow-up survives like one that is being sent. So does a sent one
    /// without a receipt, which may have to be sent again.
    pub(super) fn retain_follow_ups(&self) -> StorageResult<()> {
        let mut drafts = self.list_queued_drafts()?;
        for sent in self.list::<super::SentDraft>()? {
            if matches!(sent.draft.recipient, Recipient::SenderOf { .. })
                && self.get_latest_record_id(&sent.draft.id)? == Some(sent.record_id)
                && let Some(OutboxEntry { status, .. }) = self.get(&sent.record_id)?
                && !matches!(status, SendStatus::Saved(_))
            {
                drafts.push(sent.draft);
            }
        }
        for draft in drafts {
            if let Ok(Target::FollowUp(follow_up)) = self.check_recipient(&draft)? {
                let (draft_id, recipient) = (draft.id, draft.recipient);
                self.put(&RetainedFollowUp { draft_id, recipient, follow_up })?;
            }
        }
        Ok(())
    }

    /// A resend has no row of its own before the next deletion.
    fn find_retained_follow_up(&self, draft: &Draft) -> StorageResult<Option<FollowUp>> {
        let Recipient::SenderOf { .. } = draft.recipient else { return Ok(None) };
        let (mut next_id, mut visited_ids) = (Some(draft.id), BTreeSet::new());
        while let Some(id) = next_id.filter(|id| visited_ids.insert(*id)) {
            if let Some(retained) = self.get::<RetainedFollowUp>(&id)? {
                return Ok((retained.recipient == draft.recipient).then_some(retained.follow_up));
            }
            next_id = self.find_original_draft_id(&id)?;
        }
        Ok(None)
    }

    fn check_recipient(&self, draft: &Draft) -> StorageResult<Result<Target, InputError>> {
        if let Some(follow_up) = self.find_retained_follow_up(draft)? {
            return Ok(Ok(Target::FollowUp(follow_up)));
        }
        Ok(match &draft.recipient {
            Recipient::Address { is_named: true, .. } if self.find_own_revocation()?.is_some() => {
                Err(InputError::DeviceRevoked)
            }
            Recipient::Address { address, is_named } => {
                check_request(address, *is_named, self.get::<Identity>(&())?)
            }
            Recipient::SenderOf { request_id } => {
                let Some(entry) = self.get_inbox_entry(request_id)? else {
                    return Ok(Err(InputError::UnknownId));
                };
                match &entry.message.kind {
                    MessageKind::Reply { request_id, session_key } => (self
                        .get::<SentRequest>(request_id)?)
                    .map(|SentRequest { address, token, .. }| {
                        Target::FollowUp(FollowUp {
                            address,
                            token,
                            reply_tag: ReplyTag::new(session_key),
                        })
                    })
                    .ok_or(InputError::RequestDeleted),
                    _ => check_reply(entry),
                }
            }
        })
    }
}

impl CheckedDraft {
    pub fn get_recipient(&self) -> Option<&Address> {
        match &self.target {
            Target::Request { recipient, .. } => Some(recipient),
            Target::FollowUp(follow_up) => Some(&follow_up.address),
            Target::Reply { recipient, .. } => recipient.as_ref(),
        }
    }

    /// Returns the recipient of an anonymous request or a follow-up.
    pub fn get_anonymous_recipient(&self) -> Option<&Address> {
        self.target.get_anonymous_recipient()
    }

    /// Returns the latest `end_ms` of a slot that can take the record, and the error of a later one.
    /// A send that ended after its offer would show an observer what kind of record it had.
    pub fn get_slot_limit(&self, network: &Network) -> Option<(u64, InputError)> {
        match &self.target {
            Target::Request { sender: Some(identity), .. } => {
                let periods =
                    identity.certificate.get_claim(&identity.address).get_periods(network);
                let end_ms =
                    network.get_schedule().get_period_start_ms(periods.end().saturating_add(1));
                Some((end_ms - 1, InputError::RegistrationExpired))
            }
            Target::Reply { capability, .. } => Some((
                capability.get_polling_window().end - SLOT_LIFETIME_MS,
                InputError::ReplyTooLate,
            )),
            _ => None,
        }
    }

    pub fn get_record_count(&self) -> usize {
        self.note.get_part_count()
    }

    /// `builders` has one for each of [`Self::get_record_count`] consecutive slots.
    pub fn create_records(&self, builders: &[RecordBuilder]) -> Result<SealedDraft, InputError> {
        let (last_builder, earlier_builders) = builders.split_last().expect("a note has a record");
        let (mut earlier_submissions, mut links) = (Vec::new(), Vec::new());
        for builder in earlier_builders {
            let (submission, link) =
                self.target.create_earlier_part(builder, &self.note.encode_part(&links))?;
            earlier_submissions.push(submission);
            links.push(link);
        }
        let last_builder = last_builder.with_reply_mailbox(self.reply_mailbox);
        let sealed = self.target.create_last_part(&last_builder, &self.note.encode_part(&links))?;
        Ok(SealedDraft { earlier_submissions, ..sealed })
    }
}

impl Target {
    fn get_anonymous_recipient(&self) -> Option<&Address> {
        match self {
            Self::Request { recipient, sender: None } => Some(recipient),
            Self::FollowUp(follow_up) => Some(&follow_up.address),
            Self::Request { .. } | Self::Reply { .. } => None,
        }
    }

    fn get_note_kind(&self) -> Result<NoteKind, InputError> {
        Ok(match self {
            Self::Request { sender: Some(identity), .. } => {
                NoteKind::Named { field_size: identity.get_note_field_size()? }
            }
            Self::FollowUp(_) => NoteKind::FollowUp,
            Self::Request { .. } | Self::Reply { .. } => NoteKind::RequestOrReply,
        })
    }

    /// Only the last part has a name or a thread's token, and the profile keeps no key of another.
    fn create_earlier_part(
        &self,
        builder: &RecordBuilder,
        field: &NoteField,
    ) -> Result<(Submission, PartLink), InputError> {
        Ok(match self {
            Self::Request { recipient, .. }
            | Self::FollowUp(FollowUp { address: recipient, .. }) => {
                let (submission, key) = builder.create_request(recipient, field);
                let link = key.get_capability().derive_part_link(&submission.record);
                (submission, link)
            }
            Self::Reply { recipient, capability } => {
                let (submission, key) =
                    builder.create_reply(capability, recipient.as_ref(), field)?;
                let link = key.derive_part_link(&submission.record);
                (submission, link)
            }
        })
    }

    fn create_last_part(
        &self,
        builder: &RecordBuilder,
        field: &NoteField,
    ) -> Result<SealedDraft, InputError> {
        match self {
            Self::Request { recipient, sender } => {
                let (submission, key) = match sender {
                    Some(identity) => call_with_sender(identity, |sender| {
                        builder.create_named_request(sender, recipient, field)
                    })?,
                    None => builder.create_request(recipient, field),
                };
                let token = key.get_capability().derive_thread_token();
                Ok(SealedDraft::from_request((submission, key), recipient, token, sender.is_some()))
            }
            Self::FollowUp(FollowUp { address, token, reply_tag }) => {
                let record = builder.create_tagged_follow_up(address, token, *reply_tag, field)?;
                Ok(SealedDraft::from_request(record, address, token.clone(), false))
            }
            Self::Reply { recipient, capability } => {
                let (submission, session_key) =
                    builder.create_reply(capability, recipient.as_ref(), field)?;
                let (earlier_submissions, session_key) = (Vec::new(), Some(session_key));
                Ok(SealedDraft { submission, earlier_submissions, request: None, session_key })
            }
        }
    }
}

impl Identity {
    /// Returns the bytes that the proof of the address leaves for a note.
    pub(super) fn get_note_field_size(&self) -> Result<usize, NoteTooLong> {
        call_with_sender(self, |sender| sender.get_note_field_size())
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
        let mailbox = match key.get_capability().get_named_mailbox() {
            _ if is_named => Mailbox::Own,
            Some(prefix) => Mailbox::Random(prefix),
            None => Mailbox::Reply(id),
        };
        let sent_request = SentRequest { id, address: recipient.clone(), token };
        Self {
            submission,
            earlier_submissions: Vec::new(),
            request: Some((OpenRequest { id, mailbox, key }, sent_request)),
            session_key: None,
        }
    }
}

fn check_request(
    address: &str,
    is_named: bool,
    identity: Option<Identity>,
) -> Result<Target, InputError> {
    let recipient = Address::parse(address)?;
    let sender = is_named.then(|| identity.map(Box::new).ok_or(InputError::NotRegistered));
    Ok(Target::Request { recipient, sender: sender.transpose()? })
}

fn check_reply(request: InboxEntry) -> Result<Target, InputError> {
    match (request.message.kind, request.capability) {
        (MessageKind::Request { sender }, Some(capability)) => {
            // The sending device reads the mailbox of the address that it has named.
            Ok(Target::Reply { recipient: sender.or(request.message.revoked_sender), capability })
        }
        _ => Err(InputError::NotARequest),
    }
}

fn call_with_sender<T>(identity: &Identity, call: impl FnOnce(NamedSender) -> T) -> T {
    let Identity { address, certificate, .. } = identity;
    call(NamedSender { address, certificate, device_key: &identity.get_device_key() })
}
