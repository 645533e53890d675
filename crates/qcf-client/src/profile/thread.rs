//! A request with its replies and follow-ups, as either side sees it.

use std::collections::{HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, constants::SLOT_LIFETIME_MS, registration::to_seconds, thread::ThreadToken,
};

use super::{
    Entry, Message, Profile, ProfileError, StorageResult, Transaction,
    message_store::{MessageSummary, get_thread_tag},
};
use crate::{
    BackupStatus, OutboxEntry, Recipient, SendStatus,
    codename::{AcceptedRequest, RestoredRequest},
    send::SentDraft,
};

/// One step of a thread.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a thread is short, and apps match on the variants")]
pub enum ThreadEntry {
    Received(Message),
    Sent(SentNote),
}

/// A request, follow-up or reply of this profile.
#[derive(Clone)]
#[non_exhaustive]
pub struct SentNote {
    /// The id of its record.
    pub id: Digest,
    /// `None` for the reply to an anonymous source.
    pub address: Option<Address>,
    /// Empty once the profile has erased it.
    pub note: String,
    /// Agreed time in Unix milliseconds, unless the record was refused or has no receipt.
    pub time_ms: Option<u64>,
    /// `None` for a request that was restored from a codename.
    pub status: Option<SendStatus>,
    /// Whether a quorum of servers is known to have it. For a restored request, its backup tells.
    pub is_agreed: bool,
    /// That of [`Profile::get_backup_status`].
    pub backup_status: Option<BackupStatus>,
}

/// What a follow-up needs of a request or follow-up that this profile has sent. It outlasts the
/// polling, and is deleted with the outbox entry.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentRequest {
    pub id: Digest,
    pub address: Address,
    pub token: ThreadToken,
}

/// Places a message of a period's last hour, whose time does not order it, after the last note that
/// the profile had sent in its thread when it arrived.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ArrivalOrder {
    id: Digest,
    last_sent_id: Digest,
}

/// An entry with what orders it.
struct ThreadNode {
    id: Digest,
    /// The entries that it is known to follow.
    parent_ids: Vec<Digest>,
    slot_time_ms: u64,
    entry: ThreadEntry,
}

impl Entry for ArrivalOrder {
    const TABLE: &'static str = "arrival_order";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for SentRequest {
    const TABLE: &'static str = "sent_request";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl SentRequest {
    pub fn get_thread_id(&self) -> Digest {
        self.token.compute_thread_id(&self.address)
    }
}

impl std::fmt::Debug for SentNote {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SentNote").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Profile {
    /// Returns the thread of the message or sent record `id`. A notice has none.
    pub fn get_thread_id(&self, id: &Digest) -> Result<Option<Digest>, ProfileError> {
        self.read(|transaction| {
            let get_received_thread_id = |id: &Digest| {
                Ok(transaction.get_inbox_entry(id)?.and_then(|entry| entry.message.thread_id))
            };
            let sent = transaction.get_sent_draft(id)?;
            let thread_id =
                transaction.get_sent_thread_id(id, sent.as_ref(), get_received_thread_id)?;
            Ok(get_received_thread_id(id)?.or(thread_id))
        })
    }

    /// Returns the requests that a codename has restored. They have threads, and no outbox entries.
    pub fn list_restored_requests(&self) -> Result<Vec<SentNote>, ProfileError> {
        self.read(|transaction| transaction.list_restored_notes(|_| true))
    }

    /// Returns what the profile holds of the thread, oldest first.
    pub fn list_thread(&self, thread_id: &Digest) -> Result<Vec<ThreadEntry>, ProfileError> {
        let nodes = self.read(|transaction| {
            let summaries = transaction.select_thread_summaries(thread_id)?;
            let mut messages = transaction.load_messages(&summaries)?;
            // Among equal times, the thread's own request is first, in whichever log of a desk it lies.
            let is_first = |it: &Message| {
                matches!(it.kind, super::MessageKind::Request { .. })
                    && !(it.is_follow_up || it.is_unverified_follow_up)
            };
            messages.sort_by_key(|it| (it.log.period, !is_first(it), it.get_log_position()));
            let mut nodes = transaction.list_sent_nodes(thread_id)?;
            for message in messages {
                let last_sent_id =
                    transaction.get::<ArrivalOrder>(&message.id)?.map(|it| it.last_sent_id);
                nodes.push(ThreadNode {
                    id: message.id,
                    parent_ids: message.get_request_id().into_iter().chain(last_sent_id).collect(),
                    slot_time_ms: message.time_ms.unwrap_or_default(),
                    entry: ThreadEntry::Received(message),
                });
            }
            Ok(nodes)
        })?;
        Ok(sort_nodes(nodes))
    }
}

impl Transaction<'_> {
    /// `message` is of a period's last hour, and is about to be stored.
    pub(crate) fn record_arrival_order(&self, message: &Message) -> StorageResult<()> {
        let Some(thread_id) = message.thread_id else { return Ok(()) };
        if message.get_request_id().is_none() && !message.is_follow_up {
            return Ok(());
        }
        for ThreadNode { id: last_sent_id, .. } in
            self.list_sent_nodes(&thread_id)?.into_iter().rev()
        {
            let entry = self.get::<OutboxEntry>(&last_sent_id)?;
            if entry.is_some_and(|it| {
                it.get_log().period <= message.log.period && it.status != SendStatus::Refused
            }) {
                return self.put(&ArrivalOrder { id: message.id, last_sent_id });
            }
        }
        Ok(())
    }

    fn select_thread_summaries(&self, thread_id: &Digest) -> StorageResult<Vec<MessageSummary>> {
        let tag = get_thread_tag(thread_id);
        self.select_summaries(|summary| summary.thread_tag == tag)
    }

    /// Returns them in the order in which they were sent.
    fn list_sent_nodes(&self, thread_id: &Digest) -> StorageResult<Vec<ThreadNode>> {
        let received_ids: HashSet<_> =
            self.select_thread_summaries(thread_id)?.iter().map(|it| it.id).collect();
        let schedule = self.get_agreed_time()?.map(|time| time.schedule);
        let get_slot_time_ms = |expiry_s: u32| {
            // A receipt dates from the next slot, in which an answer may have been sent already.
            let end_ms = (u64::from(expiry_s) * 1000).saturating_sub(SLOT_LIFETIME_MS + 1);
            // A period can be shorter than that.
            let start_ms = schedule
                .and_then(|it| Some(it.get_period_start_ms(it.find_closing_period(expiry_s)?)));
            end_ms.max(start_ms.unwrap_or_default())
        };
        let mut nodes = Vec::new();
        for note in self.list_restored_notes(|request| request.get_thread_id() == *thread_id)? {
            let expiry_s = to_seconds(note.time_ms.unwrap_or_default() + SLOT_LIFETIME_MS + 1);
            let (id, slot_time_ms) = (note.id, get_slot_time_ms(expiry_s));
            nodes.push(ThreadNode {
                id,
                parent_ids: Vec::new(),
                slot_time_ms,
                entry: ThreadEntry::Sent(note),
            });
        }
        let get_received_thread_id = |id: &Digest| Ok(received_ids.get(id).map(|_| *thread_id));
        for sent in self.list_sent_drafts()? {
            let id = sent.record_id;
            if self.get_sent_thread_id(&id, Some(&sent), get_received_thread_id)?
                != Some(*thread_id)
            {
                continue;
            }
            let Some(OutboxEntry { submission, address, status, .. }) = self.get(&id)? else {
                continue;
            };
            let parent_ids = match sent.draft.recipient {
                Recipient::SenderOf { request_id } => vec![request_id],
                Recipient::Address { .. } => Vec::new(),
            };
            let slot_time_ms = get_slot_time_ms(submission.record.get_expiry_s());
            let note = SentNote {
                id,
                address,
                note: sent.draft.note,
                time_ms: status.find_send_time_ms(),
                is_agreed: status.is_accepted(),
                status: Some(status),
                backup_status: self.get_backup_status(&id)?,
            };
            nodes.push(ThreadNode { id, parent_ids, slot_time_ms, entry: ThreadEntry::Sent(note) });
        }
        Ok(nodes)
    }

    fn list_restored_notes(
        &self,
        predicate: impl Fn(&SentRequest) -> bool,
    ) -> StorageResult<Vec<SentNote>> {
        let mut notes = Vec::new();
        for RestoredRequest { id, note, time_ms } in self.list()? {
            if let Some(request) = self.get::<SentRequest>(&id)?.filter(&predicate) {
                let address = Some(request.address);
                notes.push(SentNote {
                    id,
                    address,
                    note,
                    time_ms: Some(time_ms),
                    status: None,
                    is_agreed: self.get::<AcceptedRequest>(&id)?.is_some(),
                    backup_status: self.get_backup_status(&id)?,
                });
            }
        }
        Ok(notes)
    }

    /// `sent` is the draft of the record `id`.
    fn get_sent_thread_id(
        &self,
        id: &Digest,
        sent: Option<&SentDraft>,
        get_received_thread_id: impl Fn(&Digest) -> StorageResult<Option<Digest>>,
    ) -> StorageResult<Option<Digest>> {
        if let Some(request) = self.get::<SentRequest>(id)? {
            return Ok(Some(request.get_thread_id()));
        }
        Ok(match sent.map(|sent| &sent.draft.recipient) {
            Some(Recipient::SenderOf { request_id }) => get_received_thread_id(request_id)?,
            // An earlier release has erased this request's secret, so its id stands for the thread.
            Some(Recipient::Address { .. }) => Some(*id),
            None => None,
        })
    }
}

/// Orders by time, and each entry after its parents even where the times are too coarse for that.
/// `nodes` has the sent entries first, and each kind in its own order.
fn sort_nodes(nodes: Vec<ThreadNode>) -> Vec<ThreadEntry> {
    let offsets: HashMap<_, _> = nodes.iter().map(|node| node.id).zip(0_usize..).collect();
    // The time, and one more than the offset of the last sent entry that is known not to be later.
    let get_own_key = |(offset, node): (usize, &ThreadNode)| match node.entry {
        ThreadEntry::Sent(_) => (node.slot_time_ms, offset + 1),
        ThreadEntry::Received(_) => (node.slot_time_ms, 0),
    };
    let mut keys = Vec::from_iter(nodes.iter().enumerate().map(get_own_key));
    let mut is_changed = true;
    while std::mem::take(&mut is_changed) {
        for (offset, node) in nodes.iter().enumerate() {
            for &parent in node.parent_ids.iter().filter_map(|id| offsets.get(id)) {
                let (own, parent) = (keys[offset], keys[parent]);
                keys[offset] = (own.0.max(parent.0), own.1.max(parent.1));
                is_changed |= keys[offset] != own;
            }
        }
    }
    let mut entries = Vec::from_iter(keys.into_iter().zip(nodes));
    entries.sort_by_key(|(key, _)| *key);
    entries.into_iter().map(|(_, node)| node.entry).collect()
}
