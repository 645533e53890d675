//! Deleting a message, an outbox entry or a draft, with all text that the user wrote for it.

use std::collections::BTreeSet;

use qcf_protocol::Digest;

use super::{
    Draft, DraftStatus, OutboxEntry, QueueState, Recipient, SendStatus, drafts::SentDraft,
};
use crate::{
    Error, InputError, Mailbox, Profile, ProfileErrorKind,
    profile::{OpenRequest, SentRequest, StorageResult, Transaction},
    read::AgreedTime,
};

/// What a deletion did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Deletion {
    /// Every message, outbox entry and draft that was overwritten.
    pub deleted_ids: BTreeSet<Digest>,
    /// The drafts that were queued or being sent. Nothing of them has left the device, and nothing will.
    pub cancelled_ids: BTreeSet<Digest>,
    /// The outbox entries that it was too late to cancel: they have arrived, or still may.
    pub not_withdrawn_ids: BTreeSet<Digest>,
    /// The drafts that were queued when this profile was copied or backed up. Its original may have sent them.
    pub possibly_sent_ids: BTreeSet<Digest>,
}

impl Profile {
    /// Overwrites the message, outbox entry or draft `id` with its keys, and what belongs to it:
    ///
    /// - to a received request, this profile's replies and reply drafts;
    /// - to a draft or its latest outbox entry, every other version of that draft.
    ///
    /// The follow-ups to a received reply stay, whether they are drafts, queued, being sent or sent.
    ///
    /// A draft that is queued or being sent is cancelled. A request that was sent gets no more replies; those
    /// in the inbox are messages of their own, and stay. Fails with [`InputError::DraftAlreadySent`]
    /// for a draft that has an outbox entry by now.
    pub fn delete(&self, id: &Digest) -> Result<Deletion, Error> {
        self.delete_all(&[*id])
    }

    /// Like [`Self::delete`] for each of `ids`. If one fails, none is deleted.
    pub fn delete_all(&self, ids: &[Digest]) -> Result<Deletion, Error> {
        let deletion = self.write(|transaction| {
            let ids = ids.iter().map(|id| transaction.resolve_successor(id));
            let ids = ids.collect::<StorageResult<BTreeSet<_>>>()?;
            for id in &ids {
                if let Some(error) = transaction.find_deletion_error(id)? {
                    return Ok(Err(error));
                }
            }
            transaction.delete_with_dependents(&ids).map(Ok)
        });
        Ok(deletion??)
    }

    /// Like [`Self::delete_all`] for those of `ids` that the inbox still holds.
    pub fn delete_existing_messages(&self, ids: &[Digest]) -> Result<Deletion, Error> {
        Ok(self.write(|transaction| {
            let mut message_ids = BTreeSet::new();
            for id in ids {
                message_ids.extend(transaction.has_message(id)?.then_some(*id));
            }
            transaction.delete_with_dependents(&message_ids)
        })?)
    }

    /// Like [`Self::delete`], but succeeds if the draft does not exist.
    pub fn delete_draft(&self, draft_id: &Digest) -> Result<Deletion, Error> {
        self.delete_draft_version(draft_id, None)
    }

    /// Like [`Self::delete_draft`], but fails with [`InputError::DraftChanged`] if the draft's text is not
    /// that of `expected_version`. `None` expects any version.
    pub fn delete_draft_version(
        &self,
        draft_id: &Digest,
        expected_version: Option<Digest>,
    ) -> Result<Deletion, Error> {
        let deletion = self.write(|transaction| {
            let draft_id = &transaction.resolve_successor(draft_id)?;
            match transaction.get_draft_status(draft_id)? {
                None | Some(DraftStatus::Deleted) => Ok(Ok(Deletion::default())),
                Some(status @ DraftStatus::Sent { .. }) => Ok(Err(status.into_send_error())),
                Some(DraftStatus::Unsent(draft) | DraftStatus::Sending(draft)) => {
                    if expected_version.is_some_and(|it| it != draft.get_version()) {
                        return Ok(Err(InputError::DraftChanged));
                    }
                    transaction.delete_with_dependents(&[*draft_id].into()).map(Ok)
                }
            }
        });
        Ok(deletion??)
    }
}

impl Transaction<'_> {
    /// Keeps a restore, which reads a reply mailbox from its start, from storing `replies` again. It
    /// needs the key of their request, so it runs when that or the reply is erased, whichever is first.
    pub(crate) fn add_reply_tombstones(&self, replies: &[(Digest, Digest)]) -> StorageResult<()> {
        for (reply_id, request_id) in replies {
            if let Some(tag) = self.derive_reply_tag(reply_id, request_id)? {
                self.replace_draft_with_tombstone(tag)?;
            }
        }
        Ok(())
    }

    /// Earlier releases stored no tombstone for a deleted reply. Its id is left only in a follow-up that
    /// answers it, which does not say to which request of the thread it belongs. `is_candidate` selects
    /// among those by their id, and by whether they were stored before the follow-up.
    pub(crate) fn add_tombstones_of_answered_replies(
        &self,
        is_candidate: impl Fn(&Digest, bool) -> bool,
    ) -> StorageResult<()> {
        let requests = self.list::<SentRequest>()?;
        for (follow_up_index, follow_up) in requests.iter().enumerate() {
            let recipient = self.get_sent_draft(&follow_up.id)?.map(|sent| sent.draft.recipient);
            if let Some(Recipient::SenderOf { request_id: reply_id }) = recipient
                && !self.has_message(&reply_id)?
            {
                let thread_id = follow_up.get_thread_id();
                let candidates = requests.iter().enumerate().filter(|(index, it)| {
                    is_candidate(&it.id, *index < follow_up_index)
                        && it.get_thread_id() == thread_id
                });
                self.add_reply_tombstones(&Vec::from_iter(
                    candidates.map(|(_, it)| (reply_id, it.id)),
                ))?;
            }
        }
        Ok(())
    }

    pub(crate) fn has_reply_tombstone(
        &self,
        reply_id: &Digest,
        request_id: &Digest,
    ) -> StorageResult<bool> {
        let Some(tag) = self.derive_reply_tag(reply_id, request_id)? else { return Ok(false) };
        Ok(self.get_draft_status(&tag)? == Some(DraftStatus::Deleted))
    }

    /// A tombstone with the reply's own id would tie the profile to that record for good. No restore
    /// reopens a named request, so its replies have no tag.
    fn derive_reply_tag(
        &self,
        reply_id: &Digest,
        request_id: &Digest,
    ) -> StorageResult<Option<Digest>> {
        let request = self.get::<OpenRequest>(request_id)?.filter(|it| it.mailbox != Mailbox::Own);
        Ok(request.map(|request| request.key.derive_reply_tag(reply_id)))
    }

    fn find_deletion_error(&self, id: &Digest) -> StorageResult<Option<InputError>> {
        if self.has_message(id)?
            || self.get::<OutboxEntry>(id)?.is_some()
            || self.get::<SentRequest>(id)?.is_some()
        {
            return Ok(None);
        }
        Ok(match self.get_draft_status(id)? {
            Some(DraftStatus::Unsent(_) | DraftStatus::Sending(_)) => None,
            Some(DraftStatus::Sent { record_id }) => {
                Some(InputError::DraftAlreadySent { record_id })
            }
            Some(DraftStatus::Deleted) | None => Some(InputError::UnknownId),
        })
    }

    fn delete_with_dependents(&self, ids: &BTreeSet<Digest>) -> StorageResult<Deletion> {
        ignore_damage(self.retain_follow_ups())?;
        let reply_ids = self.list_received_reply_ids()?;
        self.add_reply_tombstones(&self.select_replies(|id, _| ids.contains(id))?)?;
        let is_selected = |draft: &Draft| match &draft.recipient {
            Recipient::SenderOf { request_id }
                if ids.contains(request_id) && !reply_ids.contains(request_id) =>
            {
                true
            }
            _ => ids.contains(&draft.id),
        };
        let mut draft_ids: BTreeSet<_> =
            self.list::<Draft>()?.into_iter().filter(is_selected).map(|draft| draft.id).collect();
        let sent_drafts = self.list_sent_drafts()?;
        for SentDraft { record_id, draft } in &sent_drafts {
            let is_latest_record_selected = ids.contains(record_id)
                && self.get_latest_record_id(&draft.id)? == Some(*record_id);
            // A sent follow-up has replies of its own, so it outlasts the reply that it answers.
            let is_request = self.get::<SentRequest>(record_id)?.is_some();
            if is_latest_record_selected
                || ids.contains(&draft.id)
                || (!is_request && is_selected(draft))
            {
                draft_ids.insert(draft.id);
            }
        }
        let dependents = sent_drafts.iter().filter(|sent| draft_ids.contains(&sent.draft.id));
        let record_ids: Vec<_> =
            ids.iter().copied().chain(dependents.map(|sent| sent.record_id)).collect();

        let deleted_ids = record_ids.iter().copied().collect();
        let mut deletion = Deletion { deleted_ids, ..Deletion::default() };
        for id in &draft_ids {
            // In a copy, this rejects the note.
            if self.get_queue_state(id)? == Some(QueueState::Waiting) {
                ignore_damage(self.claim_queue())?;
            }
            let queue_state = self.get_queue_state(id)?;
            if queue_state == Some(QueueState::Rejected(InputError::ProfileCopied)) {
                deletion.possibly_sent_ids.insert(*id);
            } else if matches!(self.get_draft_status(id)?, Some(DraftStatus::Sending(_)))
                || queue_state == Some(QueueState::Waiting)
            {
                deletion.cancelled_ids.insert(*id);
            }
            if self.get::<Draft>(id)?.is_some() {
                deletion.deleted_ids.insert(*id);
            }
            self.replace_draft_with_tombstone(*id)?;
        }
        let sent_ids = BTreeSet::from_iter(self.list_sent_ids()?);
        let had_restored_request = self.has_open_restored_request()?;
        for id in sent_ids.intersection(&deletion.deleted_ids) {
            if self.delete_outbox_entry(id)?.is_some_and(|it| it.status != SendStatus::Refused) {
                deletion.not_withdrawn_ids.insert(*id);
            }
        }
        if had_restored_request && !self.has_open_restored_request()? {
            self.close_decoys()?;
        }
        self.delete_messages(&record_ids)?;
        self.delete_warnings(&record_ids)?;
        // A deleted copy may have kept an expired note, and the profile may never fetch again.
        if !(draft_ids.is_empty() && deletion.deleted_ids.is_disjoint(&sent_ids)) {
            let erase_notes = |time: AgreedTime| self.erase_expired_notes(time.time_ms);
            ignore_damage(
                self.get_agreed_time().and_then(|time| time.map_or(Ok(()), erase_notes)),
            )?;
        }
        Ok(deletion)
    }
}

/// Another row's damage must not prevent a deletion.
pub(super) fn ignore_damage(result: StorageResult<()>) -> StorageResult<()> {
    match result {
        Err(ProfileErrorKind::Damaged(_)) => Ok(()),
        result => result,
    }
}
