//! Fetched messages.

use std::{collections::BTreeSet, fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, LogId, Network, Record,
    archive::is_archive,
    record::compute_record_id,
    registration::VerifiedOwnership,
    reply::{ReplyCapability, SessionKey},
};

use super::{
    Device, Entry, Identity, Profile, ProfileError, SentRequest, StorageResult, Transaction,
    triage::{ReadMark, get_reply_deadline_ms},
};
use crate::Content;

/// A record that this profile has decrypted.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct Message {
    /// The id of the record, which is also the id of its sender's outbox entry.
    pub id: Digest,
    pub log: LogId,
    pub position: u64,
    /// Text from a stranger: show it as text, never as markup. Empty for a notice.
    pub note: String,
    pub kind: MessageKind,
    /// The agreed time at which it was sent, to its slot, in Unix milliseconds. `None` for a request
    /// or reply that an earlier release fetched.
    #[borsh(skip)]
    pub time_ms: Option<u64>,
    /// The same for a request, its replies and its follow-ups, on both sides. `None` for a notice.
    #[borsh(skip)]
    pub thread_id: Option<Digest>,
    /// Whether this request continues its thread. It is from the sender of the thread's other requests.
    #[borsh(skip)]
    pub is_follow_up: bool,
    /// The subject of a notice.
    #[borsh(skip)]
    pub device: Option<DeviceLabel>,
    /// For a request, the agreed time until which it can be answered, in Unix milliseconds.
    #[borsh(skip)]
    pub reply_deadline_ms: Option<u64>,
    /// Set by [`Profile::mark_messages`], and by answering the message.
    #[borsh(skip)]
    pub is_read: bool,
    /// Whether the outbox has an answer to it that was not refused.
    #[borsh(skip)]
    pub is_answered: bool,
}

/// Identifies one registration of the profile's address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct DeviceLabel {
    pub id: Digest,
    /// Chosen by whoever registered, so it proves nothing. Show it as text. It may be empty.
    pub name: String,
    /// The agreed time until which requests are readable by it, in Unix milliseconds. `None` if an
    /// earlier release has stored the registration.
    pub keys_end_ms: Option<u64>,
}

/// What a [`Message`] is, with the facts that were verified about it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MessageKind {
    /// `sender` is the proven address of a named request, and `None` for an anonymous one.
    Request { sender: Option<Address> },
    /// An answer by the recipient of the request `request_id`, which this profile sent.
    Reply { request_id: Digest, session_key: SessionKey },
    /// A device registered the profile's address at agreed time `time_s`, and can read its requests
    /// of `first_period..=last_period`. Warn the user unless `is_own_device`: it is this profile, or she
    /// has marked it with [`Profile::mark_devices`].
    Notice { is_own_device: bool, time_s: u32, first_period: u32, last_period: u32 },
}

/// The skipped fields of `message` follow `capability`. Rows of format version 2 lack them, and are not
/// rewritten, which would need as much free disk as the inbox takes.
pub(crate) struct InboxEntry {
    pub message: Message,
    /// Present for a request.
    pub capability: Option<ReplyCapability>,
}

impl BorshSerialize for InboxEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Message { time_ms, thread_id, is_follow_up, device, .. } = &self.message;
        (&self.message, &self.capability, time_ms, thread_id, is_follow_up, device)
            .serialize(writer)
    }
}

impl BorshDeserialize for InboxEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut message, capability) =
            <(Message, Option<ReplyCapability>)>::deserialize_reader(reader)?;
        let mut extension = Vec::new();
        reader.read_to_end(&mut extension)?;
        if !extension.is_empty() {
            (message.time_ms, message.thread_id, message.is_follow_up, message.device) =
                borsh::from_slice(&extension)?;
        } else if let MessageKind::Notice { time_s, .. } = message.kind {
            message.time_ms = Some(u64::from(time_s) * 1000);
            message.device = Some(DeviceLabel::from_id(message.id));
        } else {
            let token = capability.as_ref().map(ReplyCapability::derive_thread_token);
            message.thread_id = token.map(|it| it.compute_thread_id()).or(message.get_request_id());
        }
        message.reply_deadline_ms = capability.as_ref().map(get_reply_deadline_ms);
        Ok(Self { message, capability })
    }
}

impl Entry for InboxEntry {
    const TABLE: &'static str = "inbox";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.message.id
    }
}

/// The id of a notice in the inbox, so that a flood of requests cannot hide it from a paged view.
#[derive(BorshSerialize, BorshDeserialize)]
struct NoticeId(Digest);

impl Entry for NoticeId {
    const TABLE: &'static str = "notice";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

/// The ids of one batch of new messages, until a fetch or watch reports them. A kill therefore
/// cannot hide a message from a user who only fetches.
#[derive(BorshSerialize, BorshDeserialize)]
struct UnreportedMessages(Vec<Digest>);

impl Entry for UnreportedMessages {
    const TABLE: &'static str = "unreported";
    type Key = Option<Digest>;

    fn get_key(&self) -> Option<Digest> {
        self.0.first().copied()
    }
}

impl Message {
    /// Returns the id of the request that a reply answers.
    pub fn get_request_id(&self) -> Option<Digest> {
        match self.kind {
            MessageKind::Reply { request_id, .. } => Some(request_id),
            _ => None,
        }
    }

    /// Returns whether this is the notice of a registration that this profile did not make.
    pub fn is_foreign_registration(&self) -> bool {
        matches!(self.kind, MessageKind::Notice { is_own_device: false, .. })
    }
}

impl fmt::Debug for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Message");
        fields
            .field("id", &self.id)
            .field("position", &self.position)
            .field("kind", &self.kind)
            .finish_non_exhaustive()
    }
}

impl Profile {
    /// Returns every fetched message that has not been deleted, in the order of arrival.
    pub fn list_messages(&self) -> Result<Vec<Message>, ProfileError> {
        self.read(|transaction| {
            transaction.add_marks(
                transaction.scan_table(
                    |entry: InboxEntry| entry.message,
                    || transaction.check_structure(),
                )?,
            )
        })
    }

    /// Returns at most `max_count` messages, newest first, after the newest `offset`. Show
    /// [`Self::list_foreign_registrations`] beside every page.
    pub fn list_newest_messages(
        &self,
        offset: u32,
        max_count: u32,
    ) -> Result<Vec<Message>, ProfileError> {
        self.read(|transaction| {
            let entries = transaction.list_newest::<InboxEntry>(offset, max_count)?;
            transaction.add_marks(entries.into_iter().map(|entry| entry.message).collect())
        })
    }

    pub fn count_messages(&self) -> Result<u32, ProfileError> {
        self.read(|transaction| transaction.count::<InboxEntry>())
    }

    /// Returns every message that [`Message::is_foreign_registration`], without reading the others.
    pub fn list_foreign_registrations(&self) -> Result<Vec<Message>, ProfileError> {
        self.read(|transaction| {
            let notices = transaction.list_notices()?.into_iter().map(|entry| entry.message);
            Ok(notices.filter(Message::is_foreign_registration).collect())
        })
    }

    pub fn get_message(&self, id: &Digest) -> Result<Option<Message>, ProfileError> {
        self.read(|transaction| {
            let message = transaction.get::<InboxEntry>(id)?.map(|entry| entry.message);
            Ok(transaction.add_marks(Vec::from_iter(message))?.pop())
        })
    }
}

impl Transaction<'_> {
    /// Returns the entry for the `content` of `record`, unless the inbox holds it. Changes nothing.
    pub(crate) fn create_inbox_entry(
        &self,
        log: LogId,
        position: u64,
        record: &Record,
        content: Content,
        network: &Network,
    ) -> StorageResult<Option<InboxEntry>> {
        let id = compute_record_id(log, &record.hash_leaf());
        if self.get::<InboxEntry>(&id)?.is_some() {
            return Ok(None);
        }
        let content = match content {
            // The recipient of a request knows its token too, and could send it to a guessed address
            // to make the source answer from that address.
            Content::FollowUp { note, thread_id, capability }
                if self.is_outgoing_thread(&thread_id)? =>
            {
                Content::Request { note, sender: None, capability }
            }
            content => content,
        };
        let thread_id = match &content {
            Content::Request { capability, .. } => {
                Some(capability.derive_thread_token().compute_thread_id())
            }
            Content::FollowUp { thread_id, .. } => Some(*thread_id),
            Content::Reply { request_id, .. } => Some(self.get_reply_thread_id(request_id)?),
            Content::Notice(_) => None,
        };
        let (mut time_ms, mut device) = (record.estimate_time_ms(network, log.period), None);
        let is_follow_up = matches!(content, Content::FollowUp { .. });
        let (note, kind, capability) = match content {
            Content::FollowUp { note, capability, .. } => {
                (note, MessageKind::Request { sender: None }, Some(capability))
            }
            Content::Request { note, sender, capability } => {
                (note, MessageKind::Request { sender }, Some(capability))
            }
            Content::Reply { note, request_id, session_key } => {
                (note, MessageKind::Reply { request_id, session_key }, None)
            }
            Content::Notice(ownership) => {
                let claim = ownership.get_claim();
                let (first_period, last_period) = ownership.get_periods().into_inner();
                let is_own_device = self.is_own_device(&claim.device_key)?;
                let label = DeviceLabel::new(network, claim, ownership.get_device_name().as_str());
                let is_repeat = match is_own_device {
                    true => is_archive(log.period),
                    false => self.get::<Device>(&label.id)?.is_some(),
                };
                if is_repeat
                    || (is_archive(log.period) && self.is_earlier_owner(&ownership, network)?)
                {
                    return Ok(None);
                }
                (time_ms, device) = (u64::from(claim.time_s) * 1000, Some(label));
                (
                    String::new(),
                    MessageKind::Notice {
                        is_own_device,
                        time_s: claim.time_s,
                        first_period,
                        last_period,
                    },
                    None,
                )
            }
        };
        let time_ms = Some(time_ms);
        let message = Message {
            id,
            log,
            position,
            note,
            kind,
            time_ms,
            thread_id,
            is_follow_up,
            reply_deadline_ms: capability.as_ref().map(get_reply_deadline_ms),
            is_read: false,
            is_answered: false,
            device,
        };
        Ok(Some(InboxEntry { message, capability }))
    }

    /// Returns whether this profile is the source of `thread_id`, and another address its recipient.
    fn is_outgoing_thread(&self, thread_id: &Digest) -> StorageResult<bool> {
        let own_address = self.get::<Identity>(&())?.map(|identity| identity.address.clone());
        Ok(self.list::<SentRequest>()?.iter().any(|request| {
            request.token.compute_thread_id() == *thread_id
                && Some(&request.address) != own_address.as_ref()
        }))
    }

    /// Returns whether the keys of `ownership` opened nothing by the profile's latest registration.
    fn is_earlier_owner(
        &self,
        ownership: &VerifiedOwnership,
        network: &Network,
    ) -> StorageResult<bool> {
        let claim = self.get::<Identity>(&())?.map(|it| it.certificate.get_claim(&it.address));
        Ok(claim.is_some_and(|it| ownership.get_periods().end() < it.get_periods(network).start()))
    }

    pub(super) fn list_notices(&self) -> StorageResult<Vec<InboxEntry>> {
        self.list()?.iter().filter_map(|NoticeId(id)| self.get(id).transpose()).collect()
    }

    pub(super) fn get_reply_thread_id(&self, request_id: &Digest) -> StorageResult<Digest> {
        let request = self.get::<SentRequest>(request_id)?;
        Ok(request.map_or(*request_id, |request| request.token.compute_thread_id()))
    }

    pub(crate) fn add_message(&self, entry: &InboxEntry) -> StorageResult<()> {
        if let MessageKind::Notice { .. } = entry.message.kind {
            self.put(&NoticeId(entry.message.id))?;
        }
        if let Some(device) = Device::from_notice(&entry.message) {
            self.put(&device)?;
        }
        self.put(entry)
    }

    pub(crate) fn add_unreported_messages(&self, ids: Vec<Digest>) -> StorageResult<()> {
        if ids.is_empty() { Ok(()) } else { self.put(&UnreportedMessages(ids)) }
    }

    /// Returns the messages that no call has reported, oldest first.
    pub(crate) fn list_unreported_messages(&self) -> StorageResult<Vec<Message>> {
        let mut messages = Vec::new();
        for id in self.list::<UnreportedMessages>()?.iter().flat_map(|batch| &batch.0) {
            messages.extend(self.get::<InboxEntry>(id)?.map(|entry| entry.message));
        }
        self.add_marks(messages)
    }

    /// Like [`Self::list_unreported_messages`], and marks them as reported.
    pub(crate) fn take_unreported_messages(&self) -> StorageResult<Vec<Message>> {
        let messages = self.list_unreported_messages()?;
        self.clear_table::<UnreportedMessages>()?;
        Ok(messages)
    }

    /// Overwrites those of `ids` that are messages, with every row that names them.
    pub(crate) fn delete_messages(&self, ids: &[Digest]) -> StorageResult<()> {
        for id in ids {
            self.delete::<NoticeId>(id)?;
            self.delete::<ReadMark>(id)?;
            self.delete::<InboxEntry>(id)?;
        }
        let (ids, batches) = (BTreeSet::from_iter(ids), self.list::<UnreportedMessages>()?);
        let unreported_ids = batches.into_iter().flat_map(|batch| batch.0);
        let (deleted_ids, kept_ids): (Vec<_>, _) = unreported_ids.partition(|id| ids.contains(id));
        if deleted_ids.is_empty() {
            return Ok(());
        }
        self.clear_table::<UnreportedMessages>()?;
        self.add_unreported_messages(kept_ids)
    }
}
