//! Marks a draft as being sent, for every process that uses the profile.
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
    draft_id: Digest,
    lock_file_name: String,
}

impl Entry for StoredAttempt {
    const TABLE: &'static str = "send_attempt";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.draft_id
    }
}

impl SendAttempt {
    /// Returns once the draft has been deleted. This only ends the call early: the transaction that
    /// stores the record decides whether the deletion came in time.
    pub async fn wait_for_cancellation(&self) {
        while self.0.path().try_exists().unwrap_or(true) {
            tokio::time::sleep(CANCELLATION_POLL_INTERVAL).await;
        }
    }
}

impl Transaction<'_> {
    /// The caller has checked that `draft_id` has no running attempt.
    pub(super) fn start_attempt(&self, draft_id: Digest) -> StorageResult<SendAttempt> {
        self.cancel_attempt(&draft_id)?;
        let file = NamedTempFile::with_prefix_in(".send-", self.get_directory())?;
        file.as_file().lock()?;
        let lock_file_name = file.path().file_name().unwrap_or_default().to_string_lossy().into();
        self.put(&StoredAttempt { draft_id, lock_file_name })?;
        Ok(SendAttempt(file))
    }

    pub(super) fn has_running_attempt(&self, draft_id: &Digest) -> StorageResult<bool> {
        let Some(attempt) = self.get::<StoredAttempt>(draft_id)? else { return Ok(false) };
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

    /// Leaves the lock file to the [`SendAttempt`], so that readers see it until this commits.
    pub(super) fn finish_attempt(&self, draft_id: &Digest) -> StorageResult<()> {
        self.delete::<StoredAttempt>(draft_id).map(drop)
    }

    /// Ends the attempt of another call, or removes what a killed one has left.
    pub(super) fn cancel_attempt(&self, draft_id: &Digest) -> StorageResult<()> {
        let Some(attempt) = self.get::<StoredAttempt>(draft_id)? else { return Ok(()) };
        self.delete::<StoredAttempt>(draft_id)?;
        match fs::remove_file(self.get_directory().join(attempt.lock_file_name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
