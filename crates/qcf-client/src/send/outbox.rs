//! The records that this profile has sent. Only this file changes their status.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, LogId, Network, Receipt, Schedule, Submission, VerifyError,
    mixing::ManifestProgress, reply::SessionKey,
};

use super::{
    Draft, Recipient, SendStatus, backup_status::PendingBackup, deletion::ignore_damage,
    log_search::OutcomeSearch, lost_notes::UndeliveredNote, queue::QueuedSend, status::SendEvent,
};
use crate::{
    Client, InputError, Profile, ProfileError,
    codename::{AcceptedRequest, RestoredRequest, SavedBackup},
    profile::{Entry, OpenRequest, ReplyGeneration, SentRequest, StorageResult, Transaction},
};

/// A record that this profile has sent. [`Profile::get_sent_draft`] returns its note.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OutboxEntry {
    pub(crate) submission: Submission,
    /// The recipient; `None` for the reply to an anonymous request.
    pub address: Option<Address>,
    /// Present for a reply.
    pub session_key: Option<SessionKey>,
    pub status: SendStatus,
    /// Whether a call other than the original send may have sent the record.
    pub(crate) is_resubmitted: bool,
}

/// A record that awaits its receipt: that of an outbox entry, or a backup.
#[derive(Clone)]
pub(super) struct PendingSend {
    pub id: Digest,
    /// Differs from `id` for a backup, which belongs to its request.
    pub entry_id: Digest,
    pub status: SendStatus,
}

/// The id of an entry with a pending receipt, so that a sync need not read the whole outbox.
#[derive(BorshSerialize, BorshDeserialize)]
struct PendingId(Digest);

/// The number of records of the note of entry `id`. A note of one record has no such row.
#[derive(BorshSerialize, BorshDeserialize)]
struct RecordCount {
    id: Digest,
    count: u8,
}

/// What earlier calls have downloaded of the manifests of the pending record `id`.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredProgress {
    id: Digest,
    progress: ManifestProgress,
}

/// How often releases 0.2 and 0.3 asked a mix for the late receipt of record `id`. It is only deleted.
#[derive(BorshSerialize, BorshDeserialize)]
struct OverdueRequests {
    id: Digest,
    count: u8,
}

impl Entry for OverdueRequests {
    const TABLE: &'static str = "overdue_requests";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for RecordCount {
    const TABLE: &'static str = "record_count";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for StoredProgress {
    const TABLE: &'static str = "manifest_progress";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for PendingId {
    const TABLE: &'static str = "pending_receipt";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Entry for OutboxEntry {
    const TABLE: &'static str = "outbox";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.get_id()
    }
}

impl OutboxEntry {
    pub fn get_id(&self) -> Digest {
        self.submission.compute_id()
    }

    pub fn get_log(&self) -> LogId {
        self.submission.log
    }

    /// Returns the last agreed time at which the record can be saved, in Unix milliseconds.
    pub fn get_expiry_ms(&self, schedule: &Schedule) -> u64 {
        schedule.get_record_deadline_ms(self.submission.record.get_expiry_s())
    }

    /// Returns whether the record is known to be a reply. A refusal erases the session key, which
    /// is all that tells the reply to a named request from a request.
    pub fn is_reply(&self) -> bool {
        self.session_key.is_some() || self.address.is_none()
    }

    /// Returns the receipt of a saved record, verified again under `network`.
    pub fn get_receipt(&self, network: &Network) -> Result<Option<Receipt>, VerifyError> {
        let SendStatus::Saved(proof) = &self.status else { return Ok(None) };
        proof.clone().verify(network).map(Some)
    }

    fn apply_event(mut self, event: SendEvent) -> Self {
        self.is_resubmitted |= matches!(event, SendEvent::UploadRepeated);
        self.status = self.status.apply_event(event, self.is_resubmitted);
        self
    }
}

impl Profile {
    /// Returns every outbox entry as it is stored, oldest first.
    pub fn list_outbox(&self) -> Result<Vec<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.list())
    }

    /// Returns at most `max_count` entries, newest first, after the newest `offset`.
    pub fn list_newest_outbox_entries(
        &self,
        offset: u32,
        max_count: u32,
    ) -> Result<Vec<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.list_newest(offset, max_count))
    }

    pub fn count_outbox_entries(&self) -> Result<u32, ProfileError> {
        self.read(|transaction| transaction.count::<OutboxEntry>())
    }

    pub fn get_outbox_entry(&self, id: &Digest) -> Result<Option<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.get(id))
    }

    /// Returns the number of records of the note of outbox entry `id`, without its backup.
    pub fn get_record_count(&self, id: &Digest) -> Result<usize, ProfileError> {
        self.read(|it| Ok(it.get::<RecordCount>(id)?.map_or(1, |row| row.count.into())))
    }

    /// Makes outbox entry `id` one that release 0.3 has left in a separate mix.
    #[cfg(any(test, feature = "testing"))]
    pub fn forget_outcome(&self, id: &Digest) -> Result<(), ProfileError> {
        self.write(|transaction| {
            let entry = transaction.get(id)?.expect("the outbox has the entry");
            transaction.put(&PendingId(*id))?;
            transaction.put(&OutboxEntry { status: SendStatus::Unresolvable, ..entry })
        })
    }
}

impl Client {
    /// Applies `event` to the entry or the backup `id`, and returns the entry unless it has been deleted.
    pub(super) async fn record_event(
        &self,
        id: Digest,
        event: SendEvent,
    ) -> Result<Option<OutboxEntry>, ProfileError> {
        Ok(self.record_events(vec![(id, event)]).await?.pop())
    }

    /// Like [`Self::record_event`] for each of `events`, in one commit.
    pub(super) async fn record_events(
        &self,
        events: Vec<(Digest, SendEvent)>,
    ) -> Result<Vec<OutboxEntry>, ProfileError> {
        if events.is_empty() {
            return Ok(Vec::new());
        }
        let network = self.core.get_network();
        let apply_events = move |transaction: &Transaction| {
            transaction.store_network(&network)?;
            let entries = events.into_iter().map(|(id, event)| transaction.apply_event(&id, event));
            entries.filter_map(Result::transpose).collect()
        };
        self.profile.run_blocking(move |profile| profile.write(apply_events)).await
    }

    /// Replaces entry `id`, of which the original send has uploaded no byte, with its draft. Returns
    /// false, and changes nothing, if another call may have uploaded it or has resolved it: a note that
    /// was shown as refused must not leave without the user's command.
    pub(super) async fn revert_to_draft(&self, id: Digest) -> Result<bool, ProfileError> {
        let revert_entry = move |it: &Transaction| Ok(it.revert_entry(&id)?.is_some());
        self.profile.run_blocking(move |profile| profile.write(revert_entry)).await
    }
}

impl Transaction<'_> {
    /// Moves `draft` to the new `entry`, and opens its `request`. Fails if it was deleted or sent meanwhile.
    pub(super) fn store_entry(
        &self,
        draft: Draft,
        entry: &OutboxEntry,
        request: &Option<(OpenRequest, SentRequest)>,
        record_count: usize,
        network: &Network,
    ) -> StorageResult<Result<(), InputError>> {
        let id = entry.get_id();
        let answered_id = match draft.recipient {
            Recipient::SenderOf { request_id } if entry.session_key.is_some() => Some(request_id),
            _ => None,
        };
        if let Err(error) = self.attach_draft(draft, id)? {
            return Ok(Err(error));
        }
        self.store_network(network)?;
        if let Some((request, sent_request)) = request {
            self.put(sent_request)?;
            self.open_request(request, entry.get_log().period)?;
        }
        if let Some(request_id) = answered_id {
            self.record_reply_generation(id, request_id)?;
        }
        if record_count > 1 {
            self.put(&RecordCount { id, count: record_count as u8 })?;
        }
        self.put_outbox_entry(entry).map(Ok)
    }

    /// Undoes [`Self::store_entry`] for records that will never appear, and returns the id of their draft.
    /// Changes nothing if another call may have uploaded entry `id`, or has resolved it.
    pub(super) fn revert_entry(&self, id: &Digest) -> StorageResult<Option<Digest>> {
        let (Some(entry), Some(sent)) = (self.get::<OutboxEntry>(id)?, self.get_sent_draft(id)?)
        else {
            return Ok(None);
        };
        if entry.is_resubmitted || entry.status.is_resolved() {
            return Ok(None);
        }
        // Its recipient has not learned the mailbox that it names.
        self.delete::<OpenRequest>(id)?;
        self.release_random_mailbox()?;
        self.delete_outbox_entry(id)?;
        self.detach_draft(&sent.draft).map(|()| Some(sent.draft.id))
    }

    /// Returns the entry if `event` is one of its status, unless it has been deleted.
    pub(super) fn apply_event(
        &self,
        id: &Digest,
        event: SendEvent,
    ) -> StorageResult<Option<OutboxEntry>> {
        match event {
            SendEvent::BackupSaved if self.get::<OpenRequest>(id)?.is_some() => {
                self.put(&SavedBackup(*id)).map(|()| None)
            }
            SendEvent::ManifestAdvanced(progress) if self.is_pending(id)? => {
                self.put(&StoredProgress { id: *id, progress }).map(|()| None)
            }
            SendEvent::BackupSaved | SendEvent::ManifestAdvanced(_) => Ok(None),
            SendEvent::PossiblyDropped if self.is_note_delivered(id)? => {
                self.apply_status_event(id, SendEvent::NoReceipt)
            }
            event => self.apply_status_event(id, event),
        }
    }

    /// See [`SendEvent::UploadRepeated`].
    pub(crate) fn mark_upload_repeated(&self, id: &Digest) -> StorageResult<()> {
        self.apply_event(id, SendEvent::UploadRepeated).map(drop)
    }

    fn apply_status_event(
        &self,
        id: &Digest,
        event: SendEvent,
    ) -> StorageResult<Option<OutboxEntry>> {
        let Some(entry) = self.get::<OutboxEntry>(id)? else {
            return self.apply_backup_event(id, event).map(|()| None);
        };
        let was_accepted = entry.status.is_accepted();
        let mut entry = entry.apply_event(event);
        if entry.status == SendStatus::Refused {
            self.close_request(id)?;
            entry.session_key = None;
        }
        if entry.status.is_resolved() {
            self.delete::<OutcomeSearch>(id)?;
        }
        self.put_outbox_entry(&entry)?;
        if !was_accepted && entry.status.is_accepted() {
            ignore_damage(self.end_copies_of_accepted_entry(id))?;
        }
        Ok(Some(entry))
    }

    pub(super) fn put_outbox_entry(&self, entry: &OutboxEntry) -> StorageResult<()> {
        let id = entry.get_id();
        if entry.status.get_pending_receipt().is_some() {
            self.put(&PendingId(id))?;
        } else {
            self.delete_collection(&id)?;
        }
        self.put(entry)
    }

    /// Returns whether the entry or the backup `id` awaits its receipt.
    pub(super) fn is_pending(&self, id: &Digest) -> StorageResult<bool> {
        Ok(self.get::<PendingId>(id)?.is_some() || self.get::<PendingBackup>(id)?.is_some())
    }

    pub(super) fn get_manifest_progress(&self, id: &Digest) -> StorageResult<ManifestProgress> {
        Ok(self.get::<StoredProgress>(id)?.map(|stored| stored.progress).unwrap_or_default())
    }

    /// Deletes the rows that the entry or the backup `id` has while it awaits its receipt.
    pub(super) fn delete_collection(&self, id: &Digest) -> StorageResult<()> {
        self.delete::<PendingId>(id)?;
        self.delete::<QueuedSend>(id)?;
        self.delete::<UndeliveredNote>(id)?;
        self.delete::<OverdueRequests>(id)?;
        self.delete::<StoredProgress>(id).map(drop)
    }

    /// Returns whether entry `id` may still become a draft that has never left the device: a sync is
    /// uploading it, or its original send is running.
    pub(super) fn is_revertible(&self, id: &Digest) -> StorageResult<bool> {
        let Some(entry) = self.get::<OutboxEntry>(id)? else { return Ok(false) };
        if self.get::<QueuedSend>(id)?.is_some() {
            return Ok(matches!(entry.status, SendStatus::Uploading(_)));
        }
        Ok(!entry.is_resubmitted && !entry.status.is_accepted() && self.has_running_attempt(id)?)
    }

    /// Returns the ids of the outbox entries and of the restored requests.
    pub(crate) fn list_sent_ids(&self) -> StorageResult<Vec<Digest>> {
        let restored_ids = self.list::<RestoredRequest>()?.into_iter().map(|request| request.id);
        Ok(self.list()?.iter().map(OutboxEntry::get_id).chain(restored_ids).collect())
    }

    /// Returns the outbox entries and the backups that await a receipt. Those of queued notes need
    /// `includes_queued` and an acceptance, since only a sync resolves their uploads.
    pub(super) fn list_pending_sends(
        &self,
        includes_queued: bool,
    ) -> StorageResult<Vec<PendingSend>> {
        let mut sends = Vec::new();
        for PendingId(id) in self.list()? {
            let is_queued = self.get::<QueuedSend>(&id)?.is_some();
            if is_queued && !includes_queued {
                continue;
            }
            let status = self.get::<OutboxEntry>(&id)?.map(|entry| entry.status);
            let status =
                status.filter(|status| !(is_queued && matches!(status, SendStatus::Uploading(_))));
            sends.extend(status.map(|status| PendingSend { id, entry_id: id, status }));
        }
        for PendingBackup { id, request_id, status } in self.list()? {
            sends.push(PendingSend { id, entry_id: request_id, status });
        }
        // Releases 0.2 and 0.3 have these rows for sends that will get no receipt.
        sends.retain(|send| send.status.awaits_manifest());
        Ok(sends)
    }

    /// Overwrites entry `id` with its note and keys, and returns it.
    pub(super) fn delete_outbox_entry(&self, id: &Digest) -> StorageResult<Option<OutboxEntry>> {
        let entry = self.get(id)?;
        self.close_request(id)?;
        self.delete::<OutboxEntry>(id)?;
        self.delete::<SentRequest>(id)?;
        self.delete::<RestoredRequest>(id)?;
        self.delete::<OutcomeSearch>(id)?;
        self.delete::<AcceptedRequest>(id)?;
        self.delete::<RecordCount>(id)?;
        self.delete::<ReplyGeneration>(id)?;
        self.delete_collection(id)?;
        self.delete_lost_note(id)?;
        self.delete_resend(id)?;
        self.delete_sent_draft(id)?;
        Ok(entry)
    }
}
