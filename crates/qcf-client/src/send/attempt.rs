//! Marks a draft as being sent, for every process that uses the profile.
//!
//! The mark is a [`DirectoryLock`], so nothing on disk shows a send.

use std::time::Duration;

use qcf_protocol::Digest;
use tokio::time::{Instant, sleep};

use super::DraftStatus;
use crate::{
    Profile,
    profile::{DirectoryLock, StorageResult, Transaction},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Between its bounds, the poll interval is one part in this many of the time that has been waited.
const WAIT_PER_POLL_INTERVAL: u32 = 20;

/// The exclusive right to create a record from one draft. Dropping it makes the draft unsent again.
pub(super) struct SendAttempt {
    profile: Profile,
    draft_id: Digest,
    _lock: DirectoryLock,
}

impl SendAttempt {
    /// Returns once the note has been deleted. This only ends the call early: the transaction that
    /// stores the record decides whether the deletion came in time.
    pub async fn wait_for_cancellation(&self) {
        let (start, draft_id) = (Instant::now(), self.draft_id);
        loop {
            let interval = start.elapsed() / WAIT_PER_POLL_INTERVAL;
            sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
            let status = self.profile.run_blocking(move |it| it.get_draft_status(&draft_id)).await;
            if let Ok(Some(DraftStatus::Deleted)) = status {
                return;
            }
        }
    }
}

impl Transaction<'_> {
    /// The caller has checked, in this write transaction, that `draft_id` has no running attempt.
    pub(super) fn start_attempt(
        &self,
        profile: &Profile,
        draft_id: Digest,
    ) -> StorageResult<SendAttempt> {
        Ok(SendAttempt { profile: profile.clone(), draft_id, _lock: self.acquire_lock(draft_id)? })
    }

    /// `id` is that of a draft or of its outbox entry.
    pub(crate) fn has_running_attempt(&self, id: &Digest) -> StorageResult<bool> {
        let draft_id = self.get_sent_draft(id)?.map_or(*id, |sent| sent.draft.id);
        self.is_locked(&draft_id)
    }
}
