//! The transactions around the upload of a sync.
//!
//! Padding is stored as unconfirmed like an envelope, and resolved in the same way. Otherwise a watcher who
//! cuts one connection would see from the next which of the two it was.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    Digest, Network,
    mixing::{Manifest, ManifestMatch, ManifestProgress, MixingSlot, SentSubmission, SlotKey},
};
use tokio::time::Instant;

use super::{
    Draft, OutboxEntry, SendStatus,
    lost_notes::{UndeliveredNote, is_key_abandoned},
    status::SendEvent,
    sync_upload::QueueDelay,
};
use crate::{
    Client, Profile, ProfileError,
    core::{FreshTerms, WorkPool},
    profile::{DirectoryLock, Entry, StorageResult, Transaction},
};

/// An upload that may have left the device, and that no server has confirmed in time. While it exists, no
/// other note is sealed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct UnconfirmedUpload {
    /// Random, and new for each repeat.
    pub id: Digest,
    /// That of its first envelope, or the one that an envelope would have taken.
    pub slot: MixingSlot,
    /// `None` for padding.
    entry_id: Option<Digest>,
    pub progress: ManifestProgress,
}

/// The numbers of the slots that the last [`UnconfirmedUpload`] could take, each with that of its key.
#[derive(BorshSerialize, BorshDeserialize)]
struct UploadKeys(Vec<(u64, u64)>);

/// The number of the beacon of the last sync, for which it may have left work.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LastBeacon(pub u32);

/// The milliseconds that the last sync took to commit its [`LastBeacon`], which no note and no message changes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CommitDuration(pub u64);

/// Its secrets are taken only in the transaction that stores their envelopes, so none is used twice.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredWork(pub WorkPool);

/// What earlier syncs have left. It is read before the first connection.
pub(crate) struct SyncState {
    pub(super) last_beacon: Option<LastBeacon>,
    pub(super) commit_duration: Duration,
    /// The unconfirmed upload, unless its own sync is still running.
    pub(super) abandoned_upload: Option<UnconfirmedUpload>,
}

/// The terms of one sync, with the slots that its upload can take. There is one slot at least.
#[derive(Clone)]
pub(super) struct UploadTerms {
    pub terms: Arc<FreshTerms>,
    pub slot_keys: Vec<SlotKey>,
}

/// What the commit before an upload has decided.
#[derive(Default)]
pub(super) struct StartedUpload {
    /// Present if the upload is the profile's [`UnconfirmedUpload`], with the id of that.
    pub lock: Option<(Digest, DirectoryLock)>,
    is_repeat: bool,
    /// The outbox entry to upload; `None` for padding.
    pub entry: Option<(Digest, SentSubmission)>,
    pub delay: Option<QueueDelay>,
}

/// What has become of a [`StartedUpload`].
pub(super) struct UploadEnd {
    /// Whether padding has left in its place, because its commit or its sync was late.
    pub is_replaced: bool,
    /// Whether a byte of the request may have left the device.
    pub was_sent: bool,
    /// Otherwise a note may need the slot's manifests, so the upload stays unconfirmed whatever it was.
    pub is_confirmed: bool,
    pub accepted: Option<SentSubmission>,
}

/// What a sync has learned of the slot of an [`UnconfirmedUpload`].
pub(super) enum SlotResult {
    Unfinished(ManifestProgress),
    Deleted,
    Finished(Box<Manifest>),
}

impl Entry for UnconfirmedUpload {
    const TABLE: &'static str = "unconfirmed_upload";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for UploadKeys {
    const TABLE: &'static str = "upload_keys";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for LastBeacon {
    const TABLE: &'static str = "last_beacon";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for CommitDuration {
    const TABLE: &'static str = "commit_duration";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for StoredWork {
    const TABLE: &'static str = "stored_work";
    type Key = ();

    fn get_key(&self) {}
}

impl Profile {
    /// Returns the duration of the commit, without the wait for other commits.
    pub(super) fn store_beacon(&self, beacon: LastBeacon) -> Result<CommitDuration, ProfileError> {
        let start = self.write(|transaction| {
            let start = Instant::now();
            transaction.put(&beacon).map(|()| start)
        })?;
        Ok(CommitDuration(start.elapsed().as_millis() as u64))
    }
}

impl Transaction<'_> {
    pub(crate) fn load_sync_state(&self) -> StorageResult<SyncState> {
        let abandoned_upload =
            if self.is_locked(&self.get_upload_lock_id())? { None } else { self.get(&())? };
        let commit_duration =
            Duration::from_millis(self.get(&())?.map_or(0, |CommitDuration(time_ms)| time_ms));
        Ok(SyncState { last_beacon: self.get(&())?, commit_duration, abandoned_upload })
    }

    /// Returns the stored work, and the number of envelopes of the next queued note.
    pub(super) fn load_work(&self) -> StorageResult<(WorkPool, usize)> {
        let StoredWork(pool) = self.get(&())?.unwrap_or_default();
        for draft in self.list_queued_drafts()? {
            if let Ok(checked) = self.check_draft(&draft, true)? {
                let has_backup = self.find_backup_key(&checked)?.is_some();
                return Ok((pool, checked.get_record_count() + usize::from(has_backup)));
            }
        }
        Ok((pool, 0))
    }

    /// `new_work` has never been stored.
    pub(super) fn add_work(&self, new_work: WorkPool) -> StorageResult<()> {
        if new_work.is_empty() {
            return Ok(());
        }
        let StoredWork(mut pool) = self.get(&())?.unwrap_or_default();
        pool.merge(new_work);
        self.put(&StoredWork(pool))
    }

    /// Stores the upload as unconfirmed. It is the next queued note if that has its work, or a repeat of the
    /// last upload while its slot is open.
    pub(super) fn start_upload(
        &self,
        client: &Client,
        terms: &UploadTerms,
    ) -> StorageResult<StartedUpload> {
        self.claim_queue()?;
        self.check_undelivered_notes(&terms.terms)?;
        let (mut started, slot) = (StartedUpload::default(), terms.slot_keys[0].slot);
        let earlier = self.get::<UnconfirmedUpload>(&())?;
        // The server's verdict covers only these keys, and padding may stand for a note under all of its own.
        let keys = Vec::from_iter(terms.slot_keys.iter().map(|it| (it.slot.number, it.key_number)));
        let can_repeat = self.get(&())?.is_some_and(|UploadKeys(it)| keys.starts_with(&it));
        if self.is_locked(&self.get_upload_lock_id())? || (earlier.is_some() && !can_repeat) {
            started.delay = Some(QueueDelay::EarlierUpload);
            return Ok(started);
        }
        started.is_repeat = earlier.is_some();
        let (slot, entry_id) = match earlier {
            Some(earlier) => {
                started.delay = Some(QueueDelay::EarlierUpload);
                (earlier.slot, earlier.entry_id)
            }
            None => {
                self.put(&UploadKeys(keys))?;
                let sealed = self.seal_next_note(client, terms)?;
                started.delay = sealed.err();
                (slot, sealed.unwrap_or_default())
            }
        };
        // A repeat commits too, which makes a commit durable that a kill has cut short.
        let (id, progress) = (Draft::generate_id(), ManifestProgress::default());
        self.put(&UnconfirmedUpload { id, slot, entry_id, progress })?;
        started.entry = self.load_uploading_entry(entry_id)?;
        started.lock = Some((id, self.acquire_lock(self.get_upload_lock_id())?));
        Ok(started)
    }

    /// Returns the id of the outbox entry that has become accepted.
    pub(super) fn finish_upload(
        &self,
        started: &StartedUpload,
        end: UploadEnd,
    ) -> StorageResult<Option<Digest>> {
        let entry_id = started.entry.as_ref().map(|(id, _)| *id);
        // On a file system without locks, another sync may have repeated the upload.
        let is_own =
            |it: &UnconfirmedUpload| started.lock.as_ref().is_some_and(|(id, _)| *id == it.id);
        let Some(upload) = self.get::<UnconfirmedUpload>(&())?.filter(is_own) else {
            return Ok(None);
        };
        let has_left = end.was_sent && !end.is_replaced;
        if started.is_repeat && !has_left {
            return Ok(None);
        }
        if end.is_confirmed || !end.was_sent {
            self.delete::<UnconfirmedUpload>(&())?;
        } else if end.is_replaced {
            // A note makes a commit slower, so the padding in its place is resolved like any other.
            self.put(&UnconfirmedUpload { entry_id: None, ..upload })?;
        }
        match (entry_id, end.accepted) {
            (Some(id), Some(accepted)) => self.accept_entry(id, &accepted),
            (Some(id), None) if !has_left => self.requeue_entry(id).map(|()| None),
            _ => Ok(None),
        }
    }

    /// Applies what the manifests say of the unconfirmed upload `id`, and returns the id of the outbox entry
    /// that has become accepted. A block takes a submission whole, so its first record decides, unless
    /// `network`, which is no older than the manifests, has abandoned the key of that record.
    pub(super) fn resolve_upload(
        &self,
        id: Digest,
        result: SlotResult,
        network: &Network,
    ) -> StorageResult<Option<Digest>> {
        let Some(upload) = self.get::<UnconfirmedUpload>(&())?.filter(|it| it.id == id) else {
            return Ok(None);
        };
        if let SlotResult::Unfinished(progress) = result {
            return self.put(&UnconfirmedUpload { progress, ..upload }).map(|()| None);
        }
        self.delete::<UnconfirmedUpload>(&())?;
        let Some((entry_id, sent)) = self.load_uploading_entry(upload.entry_id)? else {
            return Ok(None);
        };
        let manifest_match = match result {
            SlotResult::Finished(manifest) => sent.search_manifest(0, &manifest),
            _ => ManifestMatch::Uncertain,
        };
        let key_number = self.get::<UndeliveredNote>(&entry_id)?.map_or(0, |it| it.key_number);
        let has_one_slot = sent.get_last_slot() == sent.get_first_slot();
        let has_later_slot =
            !has_one_slot || sent.get_first_slot().find_next_with_expiry(network).is_some();
        match manifest_match {
            // Its later records may have another key, and whoever has decrypted one can submit it again.
            ManifestMatch::Absent if has_later_slot && is_key_abandoned(network, key_number) => {
                self.dequeue_unresolved_entry(entry_id, SendEvent::KeyAbandoned).map(|()| None)
            }
            ManifestMatch::Uncertain => {
                self.dequeue_unresolved_entry(entry_id, SendEvent::NoReceipt).map(|()| None)
            }
            ManifestMatch::Absent => self.requeue_entry(entry_id).map(|()| None),
            ManifestMatch::Saved(_) | ManifestMatch::Ambiguous => {
                if has_one_slot {
                    self.delete::<UndeliveredNote>(&entry_id)?;
                }
                let accepted_id = self.accept_entry(entry_id, &sent)?;
                self.mark_abandoned_notes(network).map(|()| accepted_id)
            }
        }
    }

    /// Returns the id of the lock that a sync holds from the commit before its upload to the one after it.
    /// Profiles in memory have one directory, so their own id tells them apart.
    fn get_upload_lock_id(&self) -> Digest {
        match self.get_directory().as_os_str().is_empty() {
            true => hash_labeled("qcf-v1-upload-lock", &self.get_profile_id()),
            false => Digest([0; 32]),
        }
    }

    /// Returns `None` for padding, and for an entry that the user has deleted.
    fn load_uploading_entry(
        &self,
        id: Option<Digest>,
    ) -> StorageResult<Option<(Digest, SentSubmission)>> {
        let Some(id) = id else { return Ok(None) };
        Ok(match self.get::<OutboxEntry>(&id)?.map(|entry| entry.status) {
            Some(SendStatus::Uploading(pending)) => pending.load_submission().map(|it| (id, it)),
            _ => None,
        })
    }

    fn accept_entry(&self, id: Digest, sent: &SentSubmission) -> StorageResult<Option<Digest>> {
        let entry = self.get::<OutboxEntry>(&id)?;
        let Some(pending) = entry.as_ref().and_then(|it| it.status.get_pending_receipt()) else {
            return Ok(None);
        };
        self.dequeue_entry(&id)?;
        let event = SendEvent::Acknowledged(Box::new(pending.with_submission(sent)));
        self.apply_event(&id, event).map(|_| Some(id))
    }

    /// Applies `event`, after which no sync can learn whether entry `id` has arrived. Syncs then report it.
    fn dequeue_unresolved_entry(&self, id: Digest, event: SendEvent) -> StorageResult<()> {
        self.dequeue_entry(&id)?;
        self.mark_note_lost(id, event)
    }
}
