//! Which requests the profile's codename restores, and the backups that await their receipts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Digest, Network,
    backup::{BackupKey, BackupNote, RequestBackup},
    constants::SLOT_LIFETIME_MS,
    reply::ReplyKey,
};

use super::{Draft, OutboxEntry, QueueState, SendStatus, status::SendEvent};
use crate::{
    Mailbox, Profile, ProfileError, ProfileErrorKind,
    codename::{AcceptedRequest, RestoredRequest, SavedBackup},
    profile::{Entry, OpenRequest, SentRequest, StorageResult, Transaction},
};

/// The state of the backup from which the profile's codename restores an open anonymous request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupStatus {
    /// The network has acknowledged no backup, or will give no receipt. Unless its send is still
    /// running, call [`Client::back_up_requests`](crate::Client::back_up_requests).
    Missing,
    /// A quorum of servers has accepted it. A restore finds it once they have delivered its slot.
    Accepted,
    Saved,
}

/// What a wipe would lose. A profile may be wiped once every list is empty.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct UnfinishedSends {
    /// The drafts that a call of any process is sending or that are queued, and that have no outbox entry yet.
    pub sending_draft_ids: Vec<Digest>,
    /// The drafts whose send was refused or interrupted, or that a sync has rejected. This profile does not send
    /// them by itself. The original of a copied profile may have.
    pub failed_draft_ids: Vec<Digest>,
    /// See [`Profile::list_unconfirmed_requests`].
    pub unconfirmed_entries: Vec<OutboxEntry>,
    /// See [`Profile::list_missing_backups`].
    pub missing_backup_ids: Vec<Digest>,
}

/// A backup record that may have left the device, until its receipt has come or cannot come.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PendingBackup {
    /// The id of the backup's own record.
    pub id: Digest,
    pub request_id: Digest,
    /// [`SendStatus::Uploading`] or [`SendStatus::Accepted`].
    pub status: SendStatus,
}

impl Entry for PendingBackup {
    const TABLE: &'static str = "pending_backup";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl BackupStatus {
    /// Returns whether a quorum of servers has the backup, so that a wipe cannot lose it.
    pub fn is_agreed(self) -> bool {
        matches!(self, Self::Accepted | Self::Saved)
    }
}

impl UnfinishedSends {
    /// Returns the ids of the drafts and the entries that no quorum has confirmed.
    pub fn list_unconfirmed_ids(&self) -> Vec<Digest> {
        let entry_ids = self.unconfirmed_entries.iter().map(OutboxEntry::get_id);
        entry_ids.chain(self.sending_draft_ids.iter().copied()).collect()
    }
}

impl Profile {
    /// Reads all lists in one transaction, so that a send which advances meanwhile is on one of them.
    pub fn list_unfinished_sends(&self) -> Result<UnfinishedSends, ProfileError> {
        self.read(|transaction| {
            let mut sending_draft_ids = Vec::new();
            for Draft { id, .. } in transaction.list()? {
                let is_queued = transaction.get_queue_state(&id)? == Some(QueueState::Waiting);
                sending_draft_ids
                    .extend((is_queued || transaction.has_running_attempt(&id)?).then_some(id));
            }
            Ok(UnfinishedSends {
                sending_draft_ids,
                failed_draft_ids: transaction.list_failed_draft_ids()?,
                unconfirmed_entries: transaction.list_unconfirmed_requests()?,
                missing_backup_ids: transaction.list_missing_backups()?,
            })
        })
    }

    /// Returns the open anonymous requests whose backup is not [agreed](BackupStatus::is_agreed), with those that
    /// another codename has restored. There are none without a codename.
    pub fn list_missing_backups(&self) -> Result<Vec<Digest>, ProfileError> {
        self.read(|transaction| transaction.list_missing_backups())
    }

    /// Returns the outbox entries without a receipt or a quorum's acceptance that await one, are replies,
    /// or whose request is open. A wipe would destroy the only means to finish them or to find out whether
    /// they arrived, which no backup says.
    pub fn list_unconfirmed_requests(&self) -> Result<Vec<OutboxEntry>, ProfileError> {
        self.read(|transaction| transaction.list_unconfirmed_requests())
    }

    /// Returns `None` for a record that needs no backup: a reply, a named or closed request, or any of a
    /// profile without a codename.
    pub fn get_backup_status(&self, id: &Digest) -> Result<Option<BackupStatus>, ProfileError> {
        self.read(|transaction| transaction.get_backup_status(id))
    }
}

impl Transaction<'_> {
    /// Returns what to seal for request `id`, unless it needs no backup or has a saved one. A caller that
    /// has been on the wire passes `note`, because the duration of its compression depends on its text.
    pub(super) fn find_missing_backup(
        &self,
        id: &Digest,
        note: Option<BackupNote>,
        network: &Network,
    ) -> StorageResult<Option<(BackupKey, RequestBackup)>> {
        let (Some((backup_key, key, sent)), None::<SavedBackup>) =
            (self.find_backup_inputs(id)?, self.get(id)?)
        else {
            return Ok(None);
        };
        let note = note.map_or_else(|| self.create_backup_note(id), Ok)?;
        let entry = self.get::<OutboxEntry>(id)?;
        let backup = match (&entry, self.get::<RestoredRequest>(id)?) {
            (Some(entry), _) => {
                Some(RequestBackup::new(*id, entry.get_log().period, &key, sent.token, note))
            }
            (None, restored) => {
                restored.and_then(|it| recreate_backup(&it, &key, &sent, &note, network))
            }
        };
        let describe_damage = || ProfileErrorKind::Damaged(format!("request {id} has no period"));
        let mut backup = backup.ok_or_else(describe_damage)?;
        backup.is_accepted = entry.is_some_and(|entry| entry.status.is_accepted())
            || self.get::<AcceptedRequest>(id)?.is_some();
        Ok(Some((backup_key, backup)))
    }

    /// Returns the note of each request whose backup is missing, or may turn out to be.
    pub(super) fn create_backup_notes(&self) -> StorageResult<BTreeMap<Digest, BackupNote>> {
        let mut notes = BTreeMap::new();
        for OpenRequest { id, .. } in self.list()? {
            if self.get_backup_status(&id)?.is_some_and(|it| it != BackupStatus::Saved) {
                notes.insert(id, self.create_backup_note(&id)?);
            }
        }
        Ok(notes)
    }

    fn create_backup_note(&self, id: &Digest) -> StorageResult<BackupNote> {
        let text = match self.get_sent_draft(id)? {
            Some(sent) => Some(sent.draft.note),
            None => self.get::<RestoredRequest>(id)?.map(|restored| restored.note),
        };
        Ok(BackupNote::new(&text.unwrap_or_default()))
    }

    /// Does nothing unless `id` is that of a pending backup.
    pub(super) fn apply_backup_event(&self, id: &Digest, event: SendEvent) -> StorageResult<()> {
        let Some(backup) = self.get::<PendingBackup>(id)? else { return Ok(()) };
        match backup.status.apply_event(event, false) {
            SendStatus::Saved(_) => {
                self.put(&SavedBackup(backup.request_id))?;
                self.delete_pending_backups(&backup.request_id)
            }
            status if status.is_final() => self.delete_pending_backup(id),
            status => self.put(&PendingBackup { status, ..backup }),
        }
    }

    pub(crate) fn delete_pending_backups(&self, request_id: &Digest) -> StorageResult<()> {
        let backups = self.list_pending_backups(request_id)?;
        backups.iter().try_for_each(|backup| self.delete_pending_backup(&backup.id))
    }

    pub(crate) fn get_backup_status(&self, id: &Digest) -> StorageResult<Option<BackupStatus>> {
        if self.find_backup_inputs(id)?.is_none() {
            return Ok(None);
        }
        if self.get::<SavedBackup>(id)?.is_some() {
            return Ok(Some(BackupStatus::Saved));
        }
        let own_status = self.get::<OutboxEntry>(id)?.map(|entry| entry.status);
        let own_status = own_status.filter(SendStatus::has_pending_backup);
        let backups = self.list_pending_backups(id)?.into_iter();
        let statuses = Vec::from_iter(backups.map(|backup| backup.status).chain(own_status));
        Ok(Some(if statuses.iter().any(SendStatus::is_accepted) {
            BackupStatus::Accepted
        } else {
            BackupStatus::Missing
        }))
    }

    /// Omits the draft of a refused entry whose note has been queued or sent again.
    fn list_failed_draft_ids(&self) -> StorageResult<Vec<Digest>> {
        let mut ids = Vec::from_iter(self.list_failed_drafts()?.iter().map(|draft| draft.id));
        for draft in self.list_refused_drafts()? {
            let record_id = self.get_latest_record_id(&draft.id)?;
            let resent_id = record_id.map_or(Ok(None), |id| self.find_resent_copy(&id))?;
            ids.extend((resent_id.is_none() && !self.has_queued_copy(&draft)?).then_some(draft.id));
        }
        Ok(ids)
    }

    fn list_missing_backups(&self) -> StorageResult<Vec<Digest>> {
        let mut ids = Vec::new();
        for request in self.list::<OpenRequest>()? {
            let status = self.get_backup_status(&request.id)?;
            ids.extend(status.filter(|it| !it.is_agreed()).map(|_| request.id));
        }
        Ok(ids)
    }

    fn list_unconfirmed_requests(&self) -> StorageResult<Vec<OutboxEntry>> {
        let mut entries = Vec::new();
        for entry in self.list::<OutboxEntry>()? {
            if entry.status.is_accepted() {
                continue;
            }
            if entry.status.get_pending_receipt().is_some()
                || (!entry.status.is_resolved()
                    && (entry.is_reply() || self.get::<OpenRequest>(&entry.get_id())?.is_some()))
            {
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// The replies to a named request arrive in the own mailbox, which no codename reads.
    fn find_backup_inputs(
        &self,
        id: &Digest,
    ) -> StorageResult<Option<(BackupKey, ReplyKey, SentRequest)>> {
        let (
            Some(OpenRequest {
                mailbox: Mailbox::Reply(_) | Mailbox::Random(_) | Mailbox::Shared(_),
                key,
                ..
            }),
            Some(sent),
        ) = (self.get(id)?, self.get::<SentRequest>(id)?)
        else {
            return Ok(None);
        };
        Ok(self.derive_backup_key(&sent.address)?.map(|backup_key| (backup_key, key, sent)))
    }

    fn list_pending_backups(&self, request_id: &Digest) -> StorageResult<Vec<PendingBackup>> {
        let mut backups = self.list::<PendingBackup>()?;
        backups.retain(|backup| backup.request_id == *request_id);
        Ok(backups)
    }

    fn delete_pending_backup(&self, id: &Digest) -> StorageResult<()> {
        self.delete_collection(id)?;
        self.delete::<PendingBackup>(id).map(drop)
    }
}

/// Returns the backup from which `restored` came. The profile does not store its period, which is the
/// one near its expiry that yields `key`.
fn recreate_backup(
    restored: &RestoredRequest,
    key: &ReplyKey,
    sent: &SentRequest,
    note: &BackupNote,
    network: &Network,
) -> Option<RequestBackup> {
    let (schedule, expiry_ms) = (network.get_schedule(), restored.time_ms + SLOT_LIFETIME_MS + 1);
    let first_period =
        schedule.get_period(expiry_ms.saturating_sub(schedule.get_max_lifetime_ms() + 1));
    let get_hash = |key: &ReplyKey| key.get_capability().select_mailbox().hash;
    (first_period..=schedule.get_period(expiry_ms)).find_map(|period| {
        let (token, note) = (sent.token.clone(), note.clone());
        let mut backup = RequestBackup::new(restored.id, period, key, token, note);
        backup.expiry_s = u32::try_from(expiry_ms / 1000).ok()?;
        let candidate = backup.restore_key(network, &sent.address, backup.expiry_s)?;
        (get_hash(&candidate) == get_hash(key)).then_some(backup)
    })
}
