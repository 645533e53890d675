//! Fetched messages.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, LogId, Network, Record, Schedule,
    archive::is_archive,
    codec::read_value,
    record::compute_record_id,
    registration::{Generation, VerifiedOwnership},
    reply::{ReplyCapability, SessionKey},
};

use super::{
    AnsweredReply, Identity, Profile, ProfileError, ProfileErrorKind, SentRequest, StorageResult,
    Transaction,
    message_store::{Marks, MessageSummary, SummaryKind, ThreadTag},
    triage::get_reply_deadline_ms,
};
use crate::{Content, RequestGenerations};

/// Bits of one byte of a stored entry. The others say that the entry ends with those fields, in this order.
const IS_FOLLOW_UP: u8 = 1;
const HAS_REVOKED_SENDER: u8 = 2;
const HAS_GENERATIONS: u8 = 4;

/// A record that this profile has decrypted.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct Message {
    /// The id of the record, which is also the id of its sender's outbox entry.
    pub id: Digest,
    pub log: LogId,
    pub position: u64,
    /// Text from a stranger: show it as text, never as markup. Empty for a notice. Of a note in several
    /// records, a part that can no longer arrive is replaced by a line that says so.
    pub note: String,
    pub kind: MessageKind,
    /// The agreed time at which it was sent, to its slot, in Unix milliseconds. `None` for a request
    /// or reply that an earlier release fetched.
    #[borsh(skip)]
    pub time_ms: Option<u64>,
    /// The same for a request, its replies and its follow-ups, on both sides. `None` for a notice.
    #[borsh(skip)]
    pub thread_id: Option<Digest>,
    /// Whether this request proves that it is from the sender of an earlier one, which the inbox has
    /// held together with it.
    #[borsh(skip)]
    pub is_follow_up: bool,
    /// Set in place of `is_follow_up` if a revoked device, of this address or of the thread's named
    /// sender, knows enough to have written it. Warn the user. A revocation can set it later too.
    #[borsh(skip)]
    pub is_unverified_follow_up: bool,
    /// For a follow-up in a thread in which this profile had replied when it arrived.
    #[borsh(skip)]
    pub answered_reply: Option<AnsweredReply>,
    /// The subject of a notice.
    #[borsh(skip)]
    pub device: Option<DeviceLabel>,
    /// For a notice, whether the servers have deleted every period for which its device has a key.
    #[borsh(skip)]
    pub has_expired_keys: bool,
    /// For a notice, whether a later registration has revoked its device.
    #[borsh(skip)]
    pub has_revoked_keys: bool,
    /// With `has_revoked_keys`, as [`Device::may_have_later_keys`](super::Device::may_have_later_keys).
    #[borsh(skip)]
    pub may_have_later_keys: bool,
    /// The address that a named request claims, if its owner has revoked the sending device. Whoever has
    /// taken that device may have written it, so it has no `sender`. A revocation can set it later too.
    #[borsh(skip)]
    pub revoked_sender: Option<Address>,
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

/// The stored ones of the skipped fields of `message` follow `capability`.
#[derive(Clone)]
pub(crate) struct InboxEntry {
    pub message: Message,
    /// Present for a request, unless its last part is missing.
    pub capability: Option<ReplyCapability>,
    /// The default unless it is the first request of a thread.
    pub generations: RequestGenerations,
    /// That of the device of a new notice. It is stored beside the device.
    device_generation: Option<Generation>,
}

impl InboxEntry {
    pub(super) fn new(mut message: Message, capability: Option<ReplyCapability>) -> Self {
        message.reply_deadline_ms = capability.as_ref().map(get_reply_deadline_ms);
        Self { message, capability, generations: Default::default(), device_generation: None }
    }
}

impl BorshSerialize for InboxEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Message { time_ms, thread_id, is_follow_up, device, revoked_sender, .. } =
            &self.message;
        let generations = Some(self.generations).filter(|it| *it != Default::default());
        let flags = u8::from(*is_follow_up) * IS_FOLLOW_UP
            + u8::from(revoked_sender.is_some()) * HAS_REVOKED_SENDER
            + u8::from(generations.is_some()) * HAS_GENERATIONS;
        (&self.message, &self.capability, time_ms, thread_id, flags, device).serialize(writer)?;
        revoked_sender.iter().try_for_each(|sender| sender.serialize(writer))?;
        generations.iter().try_for_each(|generations| generations.serialize(writer))
    }
}

impl BorshDeserialize for InboxEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (message, capability, time_ms, thread_id, flags, device): (_, _, _, _, u8, _) =
            read_value(reader)?;
        let is_follow_up = flags & IS_FOLLOW_UP != 0;
        let revoked_sender =
            (flags & HAS_REVOKED_SENDER != 0).then(|| read_value(reader)).transpose()?;
        let message =
            Message { time_ms, thread_id, is_follow_up, device, revoked_sender, ..message };
        let generations = (flags & HAS_GENERATIONS != 0).then(|| read_value(reader)).transpose()?;
        Ok(Self { generations: generations.unwrap_or_default(), ..Self::new(message, capability) })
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

    /// Returns whether this is the notice of a device that the user has not marked as known, and whose
    /// keys still open a retained period, unless it is known to be cut off.
    pub fn is_foreign_registration(&self) -> bool {
        matches!(self.kind, MessageKind::Notice { is_own_device: false, .. })
            && !self.has_expired_keys
            && (!self.has_revoked_keys || self.may_have_later_keys)
    }

    pub(super) fn update_key_expiry(&mut self, first_retained_period: u32) {
        self.has_expired_keys = matches!(
            self.kind,
            MessageKind::Notice { last_period, .. } if last_period < first_retained_period
        );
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
            transaction.check_structure()?;
            transaction.load_messages(&transaction.select_summaries(|_| true)?)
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
            let page = select_page(&transaction.get_summaries()?, offset, max_count).to_vec();
            Ok(transaction.load_messages(&page)?.into_iter().rev().collect())
        })
    }

    pub fn count_messages(&self) -> Result<u32, ProfileError> {
        self.read(|transaction| Ok(transaction.get_summaries()?.len() as u32))
    }

    /// Returns a notice for each device of [`Self::list_devices`] that the user has not marked as
    /// known, oldest first. One that stands for a deleted notice has the id of its device.
    pub fn list_foreign_registrations(&self) -> Result<Vec<Message>, ProfileError> {
        self.read(|transaction| transaction.list_foreign_registrations())
    }

    pub fn get_message(&self, id: &Digest) -> Result<Option<Message>, ProfileError> {
        self.read(|transaction| {
            Ok(transaction.load_messages(&transaction.select_summaries(|it| it.id == *id)?)?.pop())
        })
    }
}

impl Transaction<'_> {
    /// Returns the entry for the `content` of `record`, unless the inbox holds it or it is a deleted reply.
    /// Changes nothing.
    pub(crate) fn create_inbox_entry(
        &self,
        log: LogId,
        position: u64,
        record: &Record,
        content: Content,
        network: &Network,
    ) -> StorageResult<Option<InboxEntry>> {
        let id = compute_record_id(log, &record.hash_leaf());
        if self.has_message(&id)? {
            return Ok(None);
        }
        let thread_id = match &content {
            Content::Request { capability, .. } => {
                let token = capability.derive_thread_token();
                self.get::<Identity>(&())?
                    .map(|identity| token.compute_thread_id(&identity.address))
            }
            Content::FollowUp { thread_id, .. } => Some(*thread_id),
            Content::Reply { request_id, .. } => Some(self.get_reply_thread_id(request_id)?),
            Content::Notice(_) => None,
        };
        let (mut time_ms, mut device) = (record.estimate_time_ms(network, log.period), None);
        let (mut answered_reply, mut revoked_sender) = (None, None);
        let (mut device_generation, mut has_revoked_keys) = (None, false);
        let generations = match content {
            Content::Request { generations, .. } => generations,
            _ => RequestGenerations::default(),
        };
        let (note, kind, capability) = match content {
            Content::FollowUp { note, thread_id, reply_tag, capability, .. } => {
                answered_reply = self.find_answered_reply(&thread_id, reply_tag)?;
                (note, MessageKind::Request { sender: None }, Some(capability))
            }
            Content::Request {
                note,
                part,
                sender,
                revoked_sender: claimed_sender,
                capability,
                ..
            } => {
                revoked_sender = claimed_sender;
                // The sender has no reply key for an earlier part.
                let is_answerable = part.is_none_or(|part| part.is_last());
                (note, MessageKind::Request { sender }, is_answerable.then_some(capability))
            }
            Content::Reply { note, request_id, session_key, .. } => {
                if self.has_reply_tombstone(&id, &request_id)? {
                    return Ok(None);
                }
                (note, MessageKind::Reply { request_id, session_key }, None)
            }
            Content::Notice(ownership) => {
                let claim = ownership.get_claim();
                let (first_period, last_period) =
                    (claim.get_first_key_period(network), *ownership.get_periods().end());
                let is_own_device = self.is_own_claim(claim)?;
                let label = DeviceLabel::new(network, claim, ownership.get_device_name().as_str());
                if self.is_earlier_owner(&ownership, network)? {
                    return Ok(None);
                }
                self.record_first_key_period(network, claim)?;
                if self.has_seen_notice(&label.id, is_own_device)?
                    || (is_own_device && is_archive(log.period))
                {
                    return Ok(None);
                }
                device_generation = claim.get_key_generation();
                has_revoked_keys = self.find_revocation(device_generation, claim.time_s)?.is_some();
                (time_ms, device) = (Some(u64::from(claim.time_s) * 1000), Some(label));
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
        let mut message = Message {
            id,
            log,
            position,
            note,
            kind,
            time_ms,
            thread_id,
            is_follow_up: false,
            is_unverified_follow_up: false,
            answered_reply,
            reply_deadline_ms: None,
            is_read: false,
            is_answered: false,
            device,
            has_expired_keys: false,
            has_revoked_keys,
            may_have_later_keys: false,
            revoked_sender,
        };
        message.update_key_expiry(self.get_first_retained_period()?);
        let mut entry =
            InboxEntry { generations, device_generation, ..InboxEntry::new(message, capability) };
        entry.message.is_follow_up = self.is_follow_up(&entry)?;
        Ok(Some(entry))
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

    /// Returns the id and the request's id of each reply whose id and thread pass `predicate`.
    pub(crate) fn select_replies(
        &self,
        predicate: impl Fn(&Digest, &ThreadTag) -> bool,
    ) -> StorageResult<Vec<(Digest, Digest)>> {
        let summaries = self.select_summaries(|it| {
            it.kind == SummaryKind::Reply && predicate(&it.id, &it.thread_tag)
        })?;
        match self
            .scan_entries(&summaries, |it, entry| Some((it.id, entry.message.get_request_id()?)))
        {
            // A damaged reply must not keep a fetch or a deletion from erasing the request's key.
            Err(ProfileErrorKind::Damaged(_)) if !self.is_rolled_back() => Ok(Vec::new()),
            result => result,
        }
    }

    pub(super) fn get_reply_thread_id(&self, request_id: &Digest) -> StorageResult<Digest> {
        let request = self.get::<SentRequest>(request_id)?;
        Ok(request.map_or(*request_id, |request| request.get_thread_id()))
    }

    /// Like [`Self::add_message`], for the entry of a record with `expiry_s`.
    pub(crate) fn add_fetched_message(
        &self,
        entry: &InboxEntry,
        expiry_s: u32,
        schedule: &Schedule,
    ) -> StorageResult<()> {
        if schedule.find_closing_period(expiry_s).is_some() {
            self.record_arrival_order(&entry.message)?;
        }
        self.add_message(entry)
    }

    /// `entry` is the latest result of [`Self::create_inbox_entry`].
    pub(crate) fn add_message(&self, entry: &InboxEntry) -> StorageResult<()> {
        self.record_notice(&entry.message)?;
        if let Some(device) = &entry.message.device {
            self.store_device_generation(device.id, entry.device_generation)?;
        }
        self.record_answered_reply(&entry.message)?;
        self.prove_later_follow_ups(entry)?;
        self.append_entry(entry, Marks::default())
    }
}

/// Returns at most `max_count` of `summaries` that precede the last `offset`.
pub(super) fn select_page(
    summaries: &[MessageSummary],
    offset: u32,
    max_count: u32,
) -> &[MessageSummary] {
    let end = summaries.len().saturating_sub(offset as usize);
    &summaries[end.saturating_sub(max_count as usize)..end]
}
