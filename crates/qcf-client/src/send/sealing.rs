//! Selects the queued note that a sync uploads, and seals it.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, backup::BackupNote, mixing::WORK_LIFETIME_MS};

use super::{
    Draft, QueueDelay,
    lost_notes::UndeliveredNote,
    path::seal_content,
    queue::QueuedSend,
    submission::SendContent,
    sync_store::{StoredWork, UploadTerms},
};
use crate::{
    Client, InputError,
    profile::{Entry, StorageResult, Transaction},
};

/// The work of a note counts as too slow once this many syncs have lacked it, and it has expired twice.
const MAX_WORK_DELAY_COUNT: u32 = 6;
const MAX_WORK_DELAY_MS: u64 = 2 * WORK_LIFETIME_MS;

/// The syncs that have lacked the work of the first queued note.
#[derive(BorshSerialize, BorshDeserialize)]
struct WorkDelay {
    draft_id: Digest,
    /// The agreed time of the first of them.
    start_ms: u64,
    sync_count: u32,
}

impl Entry for WorkDelay {
    const TABLE: &'static str = "work_delay";
    type Key = ();

    fn get_key(&self) {}
}

#[cfg(test)]
impl crate::Profile {
    pub(crate) fn erase_stored_work(&self) {
        self.write(|transaction| transaction.delete::<StoredWork>(&())).unwrap();
    }
}

impl Transaction<'_> {
    /// Returns the id of the new outbox entry, `None` for an empty queue, or why the first note waits. It
    /// rejects a draft that can no longer be sent, and one whose slow work holds up another.
    pub(super) fn seal_next_note(
        &self,
        client: &Client,
        terms: &UploadTerms,
    ) -> StorageResult<Result<Option<Digest>, QueueDelay>> {
        let mut drafts = self.list_queued_drafts()?.into_iter();
        while let Some(draft) = drafts.next() {
            let (draft_id, time_ms) = (draft.id, terms.terms.checkpoint.estimate_time_ms());
            let error = match self.seal_note(client, terms, draft)? {
                Ok(Ok(id)) => return self.delete::<WorkDelay>(&()).map(|_| Ok(Some(id))),
                Ok(Err(QueueDelay::Work)) if self.record_work_delay(draft_id, time_ms)? => {
                    if drafts.len() == 0 {
                        return Ok(Err(QueueDelay::SlowWork));
                    }
                    InputError::WorkTooSlow
                }
                Ok(Err(delay)) => return Ok(Err(delay)),
                Err(error) => error,
            };
            self.delete::<WorkDelay>(&())?;
            self.reject_draft(draft_id, &error)?;
        }
        self.delete::<WorkDelay>(&())?;
        self.delete::<StoredWork>(&()).map(|_| Ok(None))
    }

    /// A draft that is queued again may be shorter, or get a larger time budget.
    pub(super) fn reset_work_delay(&self, draft_id: &Digest) -> StorageResult<()> {
        if self.get::<WorkDelay>(&())?.is_some_and(|delay| delay.draft_id == *draft_id) {
            self.delete::<WorkDelay>(&())?;
        }
        Ok(())
    }

    /// Returns whether the work of the draft is too slow.
    fn record_work_delay(&self, draft_id: Digest, time_ms: u64) -> StorageResult<bool> {
        let stored = self.get::<WorkDelay>(&())?.filter(|delay| delay.draft_id == draft_id);
        let mut delay = stored.unwrap_or(WorkDelay { draft_id, start_ms: time_ms, sync_count: 0 });
        delay.sync_count += 1;
        self.put(&delay)?;
        Ok(delay.sync_count >= MAX_WORK_DELAY_COUNT
            && time_ms >= delay.start_ms + MAX_WORK_DELAY_MS)
    }

    fn seal_note(
        &self,
        client: &Client,
        UploadTerms { terms, slot_keys }: &UploadTerms,
        draft: Draft,
    ) -> StorageResult<Result<Result<Digest, QueueDelay>, InputError>> {
        let allows_several_records = self.get_confirmed_record_count(&draft.id)? != Some(1);
        let checked = match self.check_draft(&draft, allows_several_records)? {
            Ok(checked) => checked,
            Err(error) => return Ok(Err(error)),
        };
        // Earlier builds queued a text beside its direct send.
        if self.has_pending_direct_copy(&draft)? {
            return Ok(Err(InputError::PossiblySentDirectly));
        }
        // It would take a mailbox of its own, although it need not.
        if let Some(recipient) = checked.get_anonymous_recipient()
            && checked.reply_mailbox.is_none()
            && self.can_share_random_mailbox(recipient)?
        {
            return Ok(Ok(Err(QueueDelay::NoMailbox)));
        }
        let backup_key = self.find_backup_key(&checked)?;
        let backup_note = backup_key.as_ref().map(|_| BackupNote::new(&draft.note));
        let content = SendContent::Note(&checked, backup_key.as_ref().zip(backup_note.as_ref()));
        let (network, shape) = (terms.checkpoint.get_network(), content.get_shape());
        let Some(slot_keys) = slot_keys.get(..shape.slot_count) else {
            return Ok(Ok(Err(QueueDelay::NoSlot)));
        };
        if let Some((max_end_ms, error)) = content.get_slot_limit(network)
            && slot_keys.iter().any(|it| it.slot.end_ms > max_end_ms)
        {
            return Ok(Err(error));
        }
        let StoredWork(mut pool) = self.get(&())?.unwrap_or_default();
        let Some(plan) = pool.take_plan(terms, slot_keys, shape) else {
            return Ok(Ok(Err(QueueDelay::Work)));
        };
        self.put(&StoredWork(pool))?;
        let prepared = match seal_content(client, plan, content) {
            Ok(prepared) => prepared,
            Err(error) => return Ok(Err(error)),
        };
        let entry = prepared.create_entry(checked.get_recipient().cloned());
        let (request, record_count) = (&prepared.sealed_draft.request, shape.slot_count);
        if let Err(error) = self.store_entry(draft, &entry, request, record_count, network)? {
            return Ok(Err(error));
        }
        let (id, last_slot) = (entry.get_id(), slot_keys[record_count - 1].slot.number);
        self.put(&UndeliveredNote { id, key_number: slot_keys[0].key_number, last_slot })?;
        self.put(&QueuedSend(id)).map(|()| Ok(Ok(id)))
    }
}
