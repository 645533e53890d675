//! Finishing the sends that their own calls have left: uploads after a kill, and due receipts. That
//! includes the backups of a codename.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use qcf_protocol::Digest;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    EncodedEnvelope, OutboxEntry, PendingReceipt, SendStatus, commit_padding::pad_commit,
    outbox::PendingSend, status::SendEvent,
};
use crate::{
    Client, Error, FetchReport, Profile, ProfileError,
    core::{
        FreshCheckpoint, MAX_CALL_DURATION, MixError, Outcome, TimeoutError, UnknownCause,
        UploadError,
    },
    profile::{Entry, StorageResult, Transaction},
    read::{MAX_SLOW_CONNECTION_COUNT, has_slow_link},
};

const MAX_CONNECTION_COUNT: usize = 16;
/// A call waits for a receipt that is due this soon, which costs less than another checkpoint.
const MAX_DUE_WAIT: Duration = Duration::from_secs(2);
/// A sync waits for its collections this long, plus twice the duration of its checkpoint's call. It
/// cannot end them with its reads, whose duration depends on what they decrypt.
const SYNC_COLLECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// What a sync adds for each further concurrent collection on a fast link: a handshake and a receipt, about
/// 5 kB, at the lowest rate that counts as fast.
const COLLECTION_TRANSFER_TIME: Duration = Duration::from_millis(450);
/// How often a watch looks for entries that other commands have left, in whole seconds.
const RESCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How long a watch waits after it got no fresh checkpoint, or could not write the profile.
const OUTAGE_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Syncs and watches ask this often once a slot's answers are overdue. An entry that withholds them
/// could otherwise make its senders ask for days, which marks them on every connection that they use.
const MAX_OVERDUE_REQUEST_COUNT: u8 = 3;

/// Counts those requests for the receipt of record `id`.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct OverdueRequests {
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

/// A record that awaits its receipt, with the reasons for which a [`Caller`] skips it.
struct PendingCollection {
    send: PendingSend,
    /// It has had [`MAX_OVERDUE_REQUEST_COUNT`] overdue requests.
    is_exhausted: bool,
    /// Its own send is still running.
    is_attended: bool,
}

/// What one turn has done with an outbox entry.
enum TurnResult {
    /// The outcome is known, and not stored yet.
    Collected(Digest, SendEvent),
    /// What `Collected` becomes once it is stored, except for a backup or a deleted entry.
    Final(Box<OutboxEntry>),
    RetryAt(Digest, Instant),
    /// Like `RetryAt`, after the request to the mix has failed.
    Failed(Digest, Instant, Box<UnknownCause>),
    /// The link has failed, so no turn has run.
    Unreachable(Box<TimeoutError>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Caller {
    Outbox,
    Watch,
    /// It asks no mix without a fresh checkpoint: an entry holds each request for an unanswered slot,
    /// which would exceed a sync's timeout.
    Sync,
}

impl Caller {
    fn select_sends(self, collections: &[PendingCollection]) -> Vec<PendingSend> {
        let is_selected = |collection: &&PendingCollection| match self {
            Self::Outbox => true,
            Self::Sync => !collection.is_exhausted,
            Self::Watch => !collection.is_exhausted && !collection.is_attended,
        };
        collections.iter().filter(is_selected).map(|collection| collection.send.clone()).collect()
    }
}

impl Client {
    /// Collects the receipts that are due, repeats interrupted uploads, and returns the whole
    /// outbox, oldest first. It uses the network only if a receipt is pending, and for
    /// [`MAX_CALL_DURATION`] at most.
    pub async fn resolve_outbox(&self) -> Result<Vec<OutboxEntry>, Error> {
        self.collect_receipts().await?;
        Ok(self.profile.run_blocking(|profile| profile.list_outbox()).await?)
    }

    /// Like [`Self::resolve_outbox`], without the list. Returns the cause if a request failed.
    pub async fn collect_receipts(&self) -> Result<Option<UnknownCause>, Error> {
        self.check_proxy().await?;
        let results = self.collect_due_receipts(None, Caller::Outbox).await?;
        Ok(results.into_iter().find_map(|result| match result {
            TurnResult::Unreachable(error) => Some(UnknownCause::Timeout(*error)),
            TurnResult::Failed(_, _, cause) => Some(*cause),
            _ => None,
        }))
    }

    /// Collects the due receipts while `read` runs, and adds them to its report.
    pub(crate) async fn collect_receipts_during(
        &self,
        read: impl Future<Output = Result<FetchReport, Error>>,
        time_budget: Option<Duration>,
    ) -> Result<FetchReport, Error> {
        let (report, results) =
            tokio::join!(read, self.collect_due_receipts(time_budget, Caller::Sync));
        let mut report = report?;
        // An error must not discard the report's messages. The next call repeats the collection.
        for result in results.unwrap_or_default() {
            if let TurnResult::Final(entry) = result {
                report.finished_sends.push(*entry);
            }
        }
        let time_ms = report.completeness.latest_time_ms.unwrap_or_default();
        let next_ms = self.profile.run_blocking(move |profile| {
            profile.read(|transaction| transaction.get_next_collection_ms(time_ms))
        });
        if let Ok(next_ms) = next_ms.await {
            report.completeness.next_collection_ms = next_ms;
        }
        Ok(report)
    }

    async fn collect_due_receipts(
        &self,
        time_budget: Option<Duration>,
        caller: Caller,
    ) -> Result<Vec<TurnResult>, Error> {
        let entries = self.profile.run_blocking(move |it| it.list_collectable_sends(caller));
        self.run_turns(entries.await?, time_budget.unwrap_or(MAX_CALL_DURATION), caller).await
    }

    /// Collects each receipt when it is due, unless the call that sent it is still waiting for it.
    /// The watch's fetches report a failing profile, so this only tries again.
    pub(crate) async fn collect_receipts_on_schedule(
        &self,
        on_final: impl Fn(Box<OutboxEntry>),
    ) -> Infallible {
        let (start, mut retry_times) = (Instant::now(), HashMap::new());
        loop {
            retry_times.retain(|_, time| *time > Instant::now());
            let entries = self.profile.run_blocking(|it| it.list_collectable_sends(Caller::Watch));
            let mut entries = entries.await.unwrap_or_default();
            entries.retain(|entry| !retry_times.contains_key(&entry.id));
            let results = self.run_turns(entries, MAX_CALL_DURATION, Caller::Watch).await;
            let interval = if results.is_ok() { RESCAN_INTERVAL } else { OUTAGE_RETRY_INTERVAL };
            for result in results.unwrap_or_default() {
                match result {
                    TurnResult::Final(entry) => on_final(entry),
                    TurnResult::RetryAt(id, time) | TurnResult::Failed(id, time, _) => {
                        retry_times.insert(id, time);
                    }
                    TurnResult::Collected(..) | TurnResult::Unreachable(_) => {}
                }
            }
            // The time of the next connection must not show how long an answer took to open.
            sleep_until(start + Duration::from_secs(start.elapsed().as_secs()) + interval).await;
        }
    }

    /// Returns the results of the turns that end within `time_budget`.
    async fn run_turns(
        &self,
        entries: Vec<PendingSend>,
        time_budget: Duration,
        caller: Caller,
    ) -> Result<Vec<TurnResult>, Error> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let start = Instant::now();
        let mut deadline = sleep(time_budget).deadline();
        self.check_proxy().await?;
        let run_all = async {
            let get_checkpoint = async {
                let operation = self.core.start_operation();
                (operation.get_fresh_checkpoint().await, has_slow_link(&operation))
            };
            let Ok((checkpoint, is_link_slow)) = timeout_at(deadline, get_checkpoint).await else {
                return Ok(Vec::new());
            };
            if checkpoint
                .as_ref()
                .is_err_and(|error| error.is_link_failure() || caller == Caller::Sync)
            {
                let time = Instant::now() + OUTAGE_RETRY_INTERVAL;
                let retries = entries.iter().map(|it| TurnResult::RetryAt(it.id, time));
                let failure = checkpoint.err().filter(TimeoutError::is_link_failure);
                return Ok(retries
                    .chain(failure.map(|it| TurnResult::Unreachable(it.into())))
                    .collect());
            }
            // Many collections would share a slow link, and all miss their timeouts.
            let (connection_count, round_count) = match is_link_slow {
                true => {
                    (MAX_SLOW_CONNECTION_COUNT, entries.len().div_ceil(MAX_SLOW_CONNECTION_COUNT))
                }
                false => (MAX_CONNECTION_COUNT, 1),
            };
            if caller == Caller::Sync {
                let round_timeout = SYNC_COLLECTION_TIMEOUT + 2 * start.elapsed();
                let other_count =
                    if is_link_slow { 0 } else { entries.len().min(connection_count) - 1 };
                let timeout = round_timeout * round_count as u32
                    + COLLECTION_TRANSFER_TIME * other_count as u32;
                deadline = deadline.min(Instant::now() + timeout);
            }
            if let Ok(checkpoint) = &checkpoint
                && caller != Caller::Outbox
            {
                self.count_overdue_requests(&entries, checkpoint.estimate_time_ms()).await?;
            }
            let (checkpoint, connections) =
                (checkpoint.as_ref().ok(), Semaphore::new(connection_count));
            let turns =
                entries.into_iter().map(|entry| self.run_turn(entry, checkpoint, &connections));
            let turns = FuturesUnordered::from_iter(turns).take_until(sleep_until(deadline));
            self.store_outcomes(turns.collect().await).await
        };
        self.store_transitions_during(Box::pin(run_all)).await
    }

    /// Stores all outcomes in one commit, whose cost grows with the profile. A call that ends before it
    /// loses nothing, since a receipt can be collected again. Then fails if a turn has failed.
    async fn store_outcomes(
        &self,
        turns: Vec<Result<TurnResult, Error>>,
    ) -> Result<Vec<TurnResult>, Error> {
        let (mut events, mut results) = (Vec::new(), Vec::new());
        for turn in turns {
            match turn {
                Ok(TurnResult::Collected(id, event)) => events.push((id, event)),
                result => results.push(result),
            }
        }
        let entries = self.record_events(events).await?.into_iter();
        entries.map(|entry| Ok(TurnResult::Final(entry.into()))).chain(results).collect()
    }

    /// Without a `checkpoint` the time is unknown, but the mix may hold an answer from before the
    /// servers' outage, so it is asked anyway.
    async fn run_turn(
        &self,
        entry: PendingSend,
        checkpoint: Option<&FreshCheckpoint>,
        connections: &Semaphore,
    ) -> Result<TurnResult, Error> {
        let id = entry.id;
        let pending = entry.status.get_pending_receipt().expect("the send is pending");
        let get_retry_time = || {
            let interval =
                checkpoint.map(|it| pending.get_collection_interval(it.estimate_time_ms()));
            Instant::now() + interval.unwrap_or(OUTAGE_RETRY_INTERVAL)
        };
        let permit = connections.acquire().await;
        let mut upload = None;
        if let Some(checkpoint) = checkpoint {
            let deadline = checkpoint.to_instant(pending.get_upload_deadline_ms());
            if let SendStatus::Uploading(_, envelope) = &entry.status
                && Instant::now() < deadline
                && let Err(error) =
                    upload.insert(self.repeat_upload(id, pending, envelope, deadline).await?)
                && checkpoint.estimate_time_ms() < pending.get_slot_range_ms().end
            {
                return Ok(match error.take() {
                    Some(error) => TurnResult::Failed(id, get_retry_time(), Box::new(error.into())),
                    None => TurnResult::RetryAt(id, get_retry_time()),
                });
            }
            let due_time = checkpoint.to_instant(pending.due_ms);
            if due_time > Instant::now() + MAX_DUE_WAIT {
                return Ok(TurnResult::RetryAt(id, due_time));
            }
            sleep_until(due_time).await;
        } else if let SendStatus::Uploading(_, envelope) = &entry.status {
            // The entry rejects it if the slot has closed.
            let deadline = Instant::now() + MAX_CALL_DURATION;
            upload = Some(self.repeat_upload(id, pending, envelope, deadline).await?);
        }
        let (pending, upload_error) = match upload {
            Some(Ok(accepted)) => (accepted, None),
            Some(Err(error)) if checkpoint.is_none() => (pending.clone(), error),
            _ => (pending.clone(), None),
        };
        let time_ms = checkpoint.map_or(0, FreshCheckpoint::estimate_time_ms);
        let collected = pending.collect_receipt(&self.core, time_ms, permit).await;
        Ok(match collected.to_event() {
            Some(event @ SendEvent::Acknowledged(_)) => {
                self.record_event(id, event).await?;
                TurnResult::RetryAt(id, get_retry_time())
            }
            Some(event) => TurnResult::Collected(id, event),
            None => match (collected.outcome, upload_error) {
                (Outcome::Unknown(cause @ UnknownCause::Collection(_)), _) => {
                    TurnResult::Failed(id, get_retry_time(), cause.into())
                }
                (_, Some(error)) => {
                    TurnResult::Failed(id, get_retry_time(), Box::new(error.into()))
                }
                _ => TurnResult::RetryAt(id, get_retry_time()),
            },
        })
    }

    /// Counts before any request, so that one which is cancelled at a hanging entry counts too.
    async fn count_overdue_requests(
        &self,
        entries: &[PendingSend],
        time_ms: u64,
    ) -> Result<(), Error> {
        let is_overdue = |entry: &&PendingSend| {
            let pending = entry.status.get_pending_receipt();
            pending.is_some_and(|it| it.is_overdue(self.core.get_network().get_schedule(), time_ms))
        };
        let ids = Vec::from_iter(entries.iter().filter(is_overdue).map(|entry| entry.id));
        if ids.is_empty() {
            return Ok(());
        }
        let add_requests = move |transaction: &Transaction| {
            let pending_ids = transaction.list_pending_sends()?.into_iter().map(|send| send.id);
            for id in pending_ids.filter(|id| ids.contains(id)) {
                let count = transaction.get_overdue_request_count(&id)?.saturating_add(1);
                transaction.put(&OverdueRequests { id, count })?;
            }
            Ok(())
        };
        Ok(self.profile.run_blocking(move |profile| profile.write(add_requests)).await?)
    }

    /// The inner result is `Ok` if the network has acknowledged `envelope`, and has no error if
    /// another call has ended the send. Tries for one timeout at most.
    async fn repeat_upload(
        &self,
        id: Digest,
        pending: &PendingReceipt,
        envelope: &EncodedEnvelope,
        deadline: Instant,
    ) -> Result<Result<PendingReceipt, Option<UploadError>>, Error> {
        let commit_start = Instant::now();
        self.record_event(id, SendEvent::UploadRepeated).await?;
        // The original call may have reported the envelope as refused since it was listed.
        let sends = self.profile.run_blocking(|it| it.read(|it| it.list_pending_sends())).await?;
        if sends.iter().all(|send| send.id != id) {
            return Ok(Err(None));
        }
        pad_commit(pending, commit_start, deadline).await;
        let (operation, start) = (self.core.start_operation(), Instant::now());
        let upload = pending.upload_envelope(&operation, envelope, deadline);
        let result = operation
            .run_with_timeout(operation.start_stopwatch(), || operation.get_timeout(), upload)
            .await;
        drop(operation);
        let timeout = UploadError { was_sent: true, cause: MixError::TimedOut(start.elapsed()) };
        let result = result.unwrap_or(Err(timeout));
        if let Ok(accepted) = &result {
            self.record_event(id, SendEvent::Acknowledged(Box::new(accepted.clone()))).await?;
        }
        Ok(result.map_err(Some))
    }
}

impl Profile {
    fn list_collectable_sends(&self, caller: Caller) -> Result<Vec<PendingSend>, ProfileError> {
        self.read(|transaction| transaction.list_collectable_sends(caller))
    }
}

impl Transaction<'_> {
    /// Returns the agreed time at which a pending receipt next needs a call, if the last one was at
    /// agreed time `time_ms`.
    pub(crate) fn get_next_collection_ms(&self, time_ms: u64) -> StorageResult<Option<u64>> {
        let get_next_ms = |entry: &PendingSend| {
            let pending = entry.status.get_pending_receipt()?;
            let is_early =
                time_ms < pending.due_ms && matches!(entry.status, SendStatus::Accepted(_));
            let interval_ms = pending.get_collection_interval(time_ms).as_millis() as u64;
            Some(if is_early { pending.due_ms } else { time_ms + interval_ms })
        };
        let entries = self.list_collectable_sends(Caller::Sync)?;
        Ok(entries.iter().filter_map(get_next_ms).min())
    }

    fn list_collectable_sends(&self, caller: Caller) -> StorageResult<Vec<PendingSend>> {
        Ok(caller.select_sends(&self.list_collections(caller)?))
    }

    /// Reads only the rows that `caller` selects by, so that damage to others does not fail it.
    fn list_collections(&self, caller: Caller) -> StorageResult<Vec<PendingCollection>> {
        let load_collection = |send: PendingSend| {
            let is_exhausted = caller != Caller::Outbox
                && self.get_overdue_request_count(&send.id)? >= MAX_OVERDUE_REQUEST_COUNT;
            let is_attended =
                caller == Caller::Watch && self.has_running_attempt(&send.entry_id)?;
            Ok(PendingCollection { send, is_exhausted, is_attended })
        };
        self.list_pending_sends()?.into_iter().map(load_collection).collect()
    }

    fn get_overdue_request_count(&self, id: &Digest) -> StorageResult<u8> {
        Ok(self.get::<OverdueRequests>(id)?.map_or(0, |requests| requests.count))
    }
}
