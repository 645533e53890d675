//! Marks a draft or an outbox entry as being sent, for every process that uses the profile.
//!
//! The mark is a row that names an empty file in the profile's directory. It counts while the
//! sending call holds that file's lock, so a kill needs no timeout or clock to end it.

use std::{
    fs::{self, File, TryLockError},
    io,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::Digest;
use tempfile::NamedTempFile;

use crate::profile::{Entry, StorageResult, Transaction};

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The exclusive right to create a record from one draft. Dropping it makes the draft unsent again.
pub(super) struct SendAttempt(NamedTempFile);

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredAttempt {
    /// That of the draft, and later of its outbox entry.
    id: Digest,
    lock_file_name: String,
}

impl Entry for StoredAttempt {
    const TABLE: &'static str = "send_attempt";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl SendAttempt {
    /// Returns once the note has been deleted. This only ends the call early: the transaction that
    /// stores the record decides whether the deletion came in time.
    pub async fn wait_for_cancellation(&self) {
        while self.0.path().try_exists().unwrap_or(true) {
            tokio::time::sleep(CANCELLATION_POLL_INTERVAL).await;
        }
    }
}

impl Transaction<'_> {
    /// The caller has checked that `id` has no running attempt.
    pub(super) fn start_attempt(&self, id: Digest) -> StorageResult<SendAttempt> {
        self.cancel_attempt(&id)?;
        let file = NamedTempFile::with_prefix_in(".send-", self.get_directory())?;
        file.as_file().lock()?;
        let lock_file_name = file.path().file_name().unwrap_or_default().to_string_lossy().into();
        self.put(&StoredAttempt { id, lock_file_name })?;
        Ok(SendAttempt(file))
    }

    pub(super) fn has_running_attempt(&self, id: &Digest) -> StorageResult<bool> {
        let Some(attempt) = self.get::<StoredAttempt>(id)? else { return Ok(false) };
        let file = match File::open(self.get_directory().join(attempt.lock_file_name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            file => file?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Continues the attempt of `draft_id` as that of its outbox entry `record_id`.
    pub(super) fn transfer_attempt(
        &self,
        draft_id: &Digest,
        record_id: Digest,
    ) -> StorageResult<()> {
        let Some(attempt) = self.get::<StoredAttempt>(draft_id)? else { return Ok(()) };
        self.delete::<StoredAttempt>(draft_id)?;
        self.put(&StoredAttempt { id: record_id, ..attempt })
    }

    /// Leaves the lock file of a running call to that call, which would take its loss for a deletion.
    pub(super) fn finish_attempt(&self, id: &Digest) -> StorageResult<()> {
        match self.has_running_attempt(id)? {
            true => self.delete::<StoredAttempt>(id).map(drop),
            false => self.cancel_attempt(id),
        }
    }

    /// Ends the attempt of another call, or removes what a killed one has left.
    pub(super) fn cancel_attempt(&self, id: &Digest) -> StorageResult<()> {
        let Some(attempt) = self.get::<StoredAttempt>(id)? else { return Ok(()) };
        self.delete::<StoredAttempt>(id)?;
        match fs::remove_file(self.get_directory().join(attempt.lock_file_name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
