//! The inbox in blocks: *segments* of consecutive messages, and an index with a summary of each.
//!
//! Filters, marks, counts and threads need only the index, which takes 63 bytes for each message.

use std::{
    cell::{OnceCell, Ref, RefCell},
    collections::{BTreeSet, HashMap, HashSet},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_profile::{BLOCK_SIZE, Blob, BlockKind, encode};
use qcf_protocol::Digest;
use zeroize::Zeroizing;

use super::{
    InboxEntry, Message, MessageKind, StorageResult, Transaction, answered_reply::AnsweredReplyRow,
    listing::ReportMark, thread::ArrivalOrder,
};

/// The first half of a thread's id.
pub(super) type ThreadTag = [u8; 16];

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct MessageSummary {
    pub id: Digest,
    /// Zero for a notice.
    pub thread_tag: ThreadTag,
    /// Zero unless it is a request.
    pub reply_deadline_ms: u64,
    segment_index: u32,
    pub kind: SummaryKind,
    pub marks: Marks,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum SummaryKind {
    Request,
    Reply,
    Notice,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Marks {
    pub is_read: bool,
    pub report: ReportMark,
}

pub(super) struct InboxIndex {
    /// In the order of arrival, which is also that of the segments and of their messages.
    summaries: Vec<MessageSummary>,
    is_changed: bool,
    blob: Blob,
    offsets_by_id: OnceCell<HashMap<Digest, usize>>,
    /// The offset of the first request of each thread to arrive.
    first_request_offsets: OnceCell<HashMap<ThreadTag, usize>>,
    /// The index and the content of the last segment, while it has messages that are not written.
    open_segment: Option<(u32, Zeroizing<Vec<u8>>)>,
}

impl MessageSummary {
    pub fn has_same_segment(&self, other: &Self) -> bool {
        self.segment_index == other.segment_index
    }
}

impl InboxIndex {
    fn find_offset(&self, id: &Digest) -> Option<usize> {
        let list_offsets = || self.summaries.iter().map(|it| it.id).zip(0..).collect();
        self.offsets_by_id.get_or_init(list_offsets).get(id).copied()
    }
}

impl Transaction<'_> {
    pub(super) fn create_inbox(&self) -> StorageResult<()> {
        self.create_blob(BlockKind::InboxIndex, &Vec::<MessageSummary>::new())?;
        self.write_block(BlockKind::InboxSegment, 0, &[])
    }

    /// Returns them oldest first. Drop the result before any other use of the inbox.
    pub(super) fn get_summaries(&self) -> StorageResult<Ref<'_, [MessageSummary]>> {
        Ok(Ref::map(self.load_index()?.borrow(), |index| index.summaries.as_slice()))
    }

    pub(super) fn select_summaries(
        &self,
        predicate: impl Fn(&MessageSummary) -> bool,
    ) -> StorageResult<Vec<MessageSummary>> {
        Ok(self.get_summaries()?.iter().copied().filter(predicate).collect())
    }

    pub(crate) fn has_message(&self, id: &Digest) -> StorageResult<bool> {
        Ok(self.load_index()?.borrow().find_offset(id).is_some())
    }

    pub(super) fn find_summary(&self, id: &Digest) -> StorageResult<Option<MessageSummary>> {
        let index = self.load_index()?.borrow();
        Ok(index.find_offset(id).map(|offset| index.summaries[offset]))
    }

    /// Returns the request of the thread that arrived first.
    pub(super) fn find_first_request(
        &self,
        thread_id: &Digest,
    ) -> StorageResult<Option<MessageSummary>> {
        let index = self.load_index()?.borrow();
        let offsets = index.first_request_offsets.get_or_init(|| {
            let summaries = index.summaries.iter().enumerate().rev();
            let requests = summaries.filter(|(_, it)| it.kind == SummaryKind::Request);
            requests.map(|(offset, summary)| (summary.thread_tag, offset)).collect()
        });
        Ok(offsets.get(&get_thread_tag(thread_id)).map(|offset| index.summaries[*offset]))
    }

    pub(crate) fn get_inbox_entry(&self, id: &Digest) -> StorageResult<Option<InboxEntry>> {
        let Some(summary) = self.find_summary(id)? else { return Ok(None) };
        Ok(self.scan_entries(&[summary], |_, entry| Some(entry))?.pop())
    }

    /// Returns what `convert` keeps of the entries of `summaries`, which are in the index's order.
    pub(super) fn scan_entries<T: Send>(
        &self,
        summaries: &[MessageSummary],
        convert: impl Fn(&MessageSummary, InboxEntry) -> Option<T> + Sync,
    ) -> StorageResult<Vec<T>> {
        self.write_open_segment(&mut self.load_index()?.borrow_mut())?;
        let groups = Vec::from_iter(summaries.chunk_by(MessageSummary::has_same_segment));
        let first_retained_period = self.get_first_retained_period()?;
        let revoked_ids = self.list_revoked_device_ids()?;
        let is_revoker_unknown = self.is_revoked_by_other_device()?;
        let convert_segment = |offset: usize, content: &[u8]| {
            let (mut entries, mut results) = (decode_segment(content)?.into_iter(), Vec::new());
            for summary in groups[offset] {
                let mut entry = entries.find(|entry| entry.message.id == summary.id)?;
                entry.message.is_read = summary.marks.is_read;
                entry.message.update_key_expiry(first_retained_period);
                entry.message.has_revoked_keys =
                    entry.message.device.as_ref().is_some_and(|it| revoked_ids.contains(&it.id));
                entry.message.may_have_later_keys =
                    entry.message.has_revoked_keys && is_revoker_unknown;
                results.extend(convert(summary, entry));
            }
            Some(results)
        };
        let indexes = Vec::from_iter(groups.iter().map(|group| group[0].segment_index));
        let results = self.read_blocks(BlockKind::InboxSegment, &indexes, convert_segment)?;
        Ok(results.into_iter().flatten().collect())
    }

    /// Does nothing if the inbox holds the message.
    pub(super) fn append_entry(&self, entry: &InboxEntry, marks: Marks) -> StorageResult<()> {
        let index = &mut *self.load_index()?.borrow_mut();
        let (Message { id, thread_id, reply_deadline_ms, kind, .. }, bytes) =
            (&entry.message, encode(entry));
        if index.find_offset(id).is_some() {
            return Ok(());
        }
        let (mut segment_index, mut content) = match index.open_segment.take() {
            Some(segment) => segment,
            None => {
                let last_index = index.summaries.last().map_or(0, |last| last.segment_index);
                let stored = Zeroizing::new(self.read_block(BlockKind::InboxSegment, last_index)?);
                (last_index, concatenate_entries([stored]))
            }
        };
        if content.len() + bytes.len() > BLOCK_SIZE {
            self.write_block(BlockKind::InboxSegment, segment_index, &content)?;
            segment_index += 1;
            content.clear();
        }
        content.extend_from_slice(&bytes);
        let summary = MessageSummary {
            id: *id,
            thread_tag: thread_id.as_ref().map(get_thread_tag).unwrap_or_default(),
            reply_deadline_ms: reply_deadline_ms.unwrap_or_default(),
            segment_index,
            kind: match kind {
                MessageKind::Request { .. } => SummaryKind::Request,
                MessageKind::Reply { .. } => SummaryKind::Reply,
                MessageKind::Notice { .. } => SummaryKind::Notice,
            },
            marks,
        };
        if let Some(offsets) = index.offsets_by_id.get_mut() {
            offsets.insert(*id, index.summaries.len());
        }
        if let (Some(offsets), SummaryKind::Request) =
            (index.first_request_offsets.get_mut(), summary.kind)
        {
            offsets.entry(summary.thread_tag).or_insert(index.summaries.len());
        }
        index.summaries.push(summary);
        (index.open_segment, index.is_changed) = (Some((segment_index, content)), true);
        Ok(())
    }

    /// Applies `edit`, which changes neither the size nor the summary, to the message `id`.
    pub(crate) fn edit_message(
        &self,
        id: &Digest,
        edit: impl Fn(&mut Message),
    ) -> StorageResult<()> {
        let Some(summary) = self.find_summary(id)? else { return Ok(()) };
        self.edit_segment(summary.segment_index, |entries| {
            let messages = entries.iter_mut().map(|entry| &mut entry.message);
            messages.filter(|message| message.id == *id).for_each(edit);
        })
    }

    /// Returns whether the inbox holds the message `id`.
    pub(super) fn edit_marks(
        &self,
        id: &Digest,
        edit: impl FnOnce(&mut Marks),
    ) -> StorageResult<bool> {
        let mut index = self.load_index()?.borrow_mut();
        let Some(offset) = index.find_offset(id) else { return Ok(false) };
        edit(&mut index.summaries[offset].marks);
        index.is_changed = true;
        Ok(true)
    }

    /// Overwrites those of `ids` that are messages.
    pub(crate) fn delete_messages(&self, ids: &[Digest]) -> StorageResult<()> {
        let ids = HashSet::<_>::from_iter(ids);
        let (deleted, kept): (Vec<MessageSummary>, _) =
            self.get_summaries()?.iter().partition(|summary| ids.contains(&summary.id));
        self.update_thread_origins(&deleted, &kept)?;
        for MessageSummary { id, .. } in &deleted {
            self.delete::<ArrivalOrder>(id)?;
            self.delete::<AnsweredReplyRow>(id)?;
        }
        self.write_open_segment(&mut self.load_index()?.borrow_mut())?;
        for segment_index in BTreeSet::from_iter(deleted.iter().map(|it| it.segment_index)) {
            match kept.binary_search_by_key(&segment_index, |summary| summary.segment_index) {
                Ok(_) => self.edit_segment(segment_index, |entries| {
                    entries.retain(|entry| !ids.contains(&entry.message.id))
                })?,
                Err(_) => self.write_block(BlockKind::InboxSegment, segment_index, &[])?,
            }
        }
        let mut index = self.load_index()?.borrow_mut();
        (index.summaries, index.is_changed) = (kept, true);
        (index.offsets_by_id, index.first_request_offsets) = Default::default();
        Ok(())
    }

    pub(super) fn write_inbox(&self) -> StorageResult<()> {
        let Some(index) = self.get_cache().inbox_index.get() else { return Ok(()) };
        let index = &mut *index.borrow_mut();
        if std::mem::take(&mut index.is_changed) {
            self.write_blob(&mut index.blob, &index.summaries)?;
        }
        self.write_open_segment(index)
    }

    fn write_open_segment(&self, index: &mut InboxIndex) -> StorageResult<()> {
        let Some((segment_index, content)) = index.open_segment.take() else { return Ok(()) };
        self.write_block(BlockKind::InboxSegment, segment_index, &content)
    }

    fn edit_segment(
        &self,
        segment_index: u32,
        edit: impl FnOnce(&mut Vec<InboxEntry>),
    ) -> StorageResult<()> {
        self.write_open_segment(&mut self.load_index()?.borrow_mut())?;
        let kind = BlockKind::InboxSegment;
        let mut entries = self
            .read_blocks(kind, &[segment_index], |_, content| decode_segment(content))?
            .remove(0);
        edit(&mut entries);
        self.write_block(kind, segment_index, &concatenate_entries(entries.iter().map(encode)))
    }

    fn load_index(&self) -> StorageResult<&RefCell<InboxIndex>> {
        if let Some(index) = self.get_cache().inbox_index.get() {
            return Ok(index);
        }
        let (blob, summaries) = self.read_blob(BlockKind::InboxIndex)?;
        Ok(self.get_cache().inbox_index.get_or_init(|| {
            RefCell::new(InboxIndex {
                summaries,
                is_changed: false,
                blob,
                offsets_by_id: OnceCell::new(),
                first_request_offsets: OnceCell::new(),
                open_segment: None,
            })
        }))
    }
}

pub(super) fn get_thread_tag(thread_id: &Digest) -> ThreadTag {
    std::array::from_fn(|index| thread_id.0[index])
}

/// Allocates a whole segment, so that no reallocation leaves a copy of a secret.
fn concatenate_entries(parts: impl IntoIterator<Item = Zeroizing<Vec<u8>>>) -> Zeroizing<Vec<u8>> {
    let mut content = Zeroizing::new(Vec::with_capacity(BLOCK_SIZE));
    parts.into_iter().for_each(|part| content.extend_from_slice(&part));
    content
}

fn decode_segment(mut content: &[u8]) -> Option<Vec<InboxEntry>> {
    let mut entries = Vec::new();
    while !content.is_empty() {
        entries.push(InboxEntry::deserialize(&mut content).ok()?);
    }
    Some(entries)
}
