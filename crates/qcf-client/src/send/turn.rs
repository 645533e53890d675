//! What one call does for one pending record: it repeats an interrupted upload, and asks for the receipt.
//!
//! A turn waits for no commit, whose duration could show what a concurrent fetch has decrypted. See
//! journal/bugs/fixed/client/store-2.md.

use std::time::Duration;

use parking_lot::Mutex;
use qcf_protocol::{Digest, mixing::ManifestProgress};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use super::{
    PendingReceipt, SendStatus, collection::OUTAGE_RETRY_INTERVAL, commit_padding::pad_commit,
    outbox::PendingSend, status::SendEvent,
};
use crate::{
    Client, Error,
    core::{
        FreshCheckpoint, MAX_CALL_DURATION, Outcome, SharedManifests, UnknownCause, UploadError,
    },
    profile::{StorageResult, Transaction},
};

/// A call waits for a receipt that is due this soon, which costs less than another checkpoint.
const MAX_DUE_WAIT: Duration = Duration::from_secs(2);

/// It keeps what [`Client::run_turn`] has learned, also if that future is dropped.
pub(super) struct Turn {
    pub send: PendingSend,
    stored_progress: ManifestProgress,
    progress: Mutex<ManifestProgress>,
    events: Mutex<Vec<SendEvent>>,
}

#[derive(Clone)]
pub(super) enum TurnResult {
    /// The outcome is known, and not stored yet.
    Collected,
    /// With the cause if a request has failed.
    RetryAt(Instant, Option<Box<UnknownCause>>),
}

impl Turn {
    /// Returns what the profile does not have yet.
    pub fn into_events(self) -> impl Iterator<Item = (Digest, SendEvent)> {
        let (mut events, progress) = (self.events.into_inner(), self.progress.into_inner());
        // It changes nothing after an outcome.
        events.extend(
            (progress != self.stored_progress).then_some(SendEvent::ManifestAdvanced(progress)),
        );
        events.into_iter().map(move |event| (self.send.id, event))
    }
}

impl TurnResult {
    pub fn get_retry_time(&self) -> Option<Instant> {
        match self {
            Self::Collected => None,
            Self::RetryAt(time, _) => Some(*time),
        }
    }
}

impl Client {
    /// Without a `checkpoint` the time is unknown, but the network may hold an answer from before the
    /// outage, so it is asked anyway.
    pub(super) async fn run_turn(
        &self,
        turn: &Turn,
        checkpoint: Option<&FreshCheckpoint>,
        connections: &Semaphore,
        shared: &SharedManifests,
    ) -> Result<TurnResult, Error> {
        let status = &turn.send.status;
        let pending = status.get_pending_receipt().expect("the send is pending");
        let retry_after = |cause: Option<UnknownCause>| {
            let interval =
                checkpoint.map(|it| pending.get_collection_interval(it.estimate_time_ms()));
            let retry_time = Instant::now() + interval.unwrap_or(OUTAGE_RETRY_INTERVAL);
            TurnResult::RetryAt(retry_time, cause.map(Box::new))
        };
        let permit = connections.acquire().await;
        let mut upload = None;
        if let Some(checkpoint) = checkpoint {
            // After its first slot, a repeat only asks for the acceptance of a long note. The servers delete
            // that soon after the receipt is due.
            let deadline = checkpoint.to_instant(pending.get_slot_range_ms().end);
            if let SendStatus::Uploading(_) = status
                && Instant::now() < deadline
                && let Err(error) =
                    upload.insert(self.repeat_upload(turn, pending, deadline).await?)
                && checkpoint.estimate_time_ms() < pending.get_slot_range_ms().end
            {
                return Ok(retry_after(error.take().map(Into::into)));
            }
            let due_time = checkpoint.to_instant(pending.due_ms);
            if due_time > Instant::now() + MAX_DUE_WAIT {
                return Ok(TurnResult::RetryAt(due_time, None));
            }
            sleep_until(due_time).await;
        } else if let SendStatus::Uploading(_) = status {
            // The network rejects it if the slot has closed.
            let deadline = Instant::now() + MAX_CALL_DURATION;
            upload = Some(self.repeat_upload(turn, pending, deadline).await?);
        }
        let (pending, upload_error) = match upload {
            Some(Ok(accepted)) => (accepted, None),
            Some(Err(error)) if checkpoint.is_none() => (pending.clone(), error),
            _ => (pending.clone(), None),
        };
        let time_ms = checkpoint.map_or(0, FreshCheckpoint::estimate_time_ms);
        let collected =
            pending.collect_receipt(&self.core, time_ms, (&turn.progress, shared), permit).await;
        turn.events.lock().extend(collected.list_events());
        Ok(match collected.outcome {
            Outcome::Unknown(_) if collected.accepted.is_some() => retry_after(None),
            Outcome::Unknown(cause @ UnknownCause::Collection(_)) => retry_after(Some(cause)),
            Outcome::Unknown(_) => retry_after(upload_error.map(Into::into)),
            _ => TurnResult::Collected,
        })
    }

    /// The inner result is `Ok` if the network has accepted the envelope, and has no error if
    /// another call has ended the send or is running it. Tries for one timeout at most.
    async fn repeat_upload(
        &self,
        turn: &Turn,
        pending: &PendingReceipt,
        deadline: Instant,
    ) -> Result<Result<PendingReceipt, Option<UploadError>>, Error> {
        let (PendingSend { id, entry_id, .. }, commit_start) = (turn.send.clone(), Instant::now());
        let is_attended =
            self.profile.run_blocking(move |it| it.read(|it| it.has_running_attempt(&entry_id)));
        // Only a commit could keep that call from reporting the envelope as never sent.
        if is_attended.await? {
            return Ok(Err(None));
        }
        self.profile.run_blocking(move |it| it.defer_upload_repeat(id)).await?;
        // The original call may have reported the envelope as refused since it was listed.
        if !self.profile.run_blocking(move |it| it.read(|it| it.is_pending(&id))).await? {
            return Ok(Err(None));
        }
        pad_commit(pending, commit_start, deadline).await;
        let operation = self.core.start_operation();
        let upload = pending.upload_envelope(&operation, deadline);
        let result = operation
            .run_with_timeout(operation.start_stopwatch(), || operation.get_timeout(), upload)
            .await;
        let result = result.unwrap_or_else(|| {
            Err(UploadError {
                was_sent: true,
                cause: operation.describe_timeout("an acceptance").into(),
            })
        });
        drop(operation);
        if let Ok(accepted) = &result {
            turn.events.lock().push(SendEvent::Acknowledged(Box::new(accepted.clone())));
        }
        Ok(result.map_err(Some))
    }
}

impl Transaction<'_> {
    pub(super) fn load_turn(&self, send: &PendingSend) -> StorageResult<Turn> {
        let stored_progress = self.get_manifest_progress(&send.id)?;
        let (progress, events) = (stored_progress.clone().into(), Mutex::default());
        Ok(Turn { send: send.clone(), stored_progress, progress, events })
    }
}
