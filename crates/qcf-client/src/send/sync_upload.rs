//! The one upload of a sync: a queued note, or padding.
//!
//! Each request starts at a fixed time after the sync's first connection: the first step boundary after the
//! responses that it needs. No dial waits for the profile. A note that is not ready in time waits for the next
//! sync, so neither its work nor its commit shows. No answer changes when the upload's connection closes. See
//! journal/decisions/one-sync-shape.md and journal/decisions/scheduled-upload.md.

use std::{fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::{
    Digest,
    mixing::{ManifestQuery, SentSubmission, UploadAnswer},
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    sync_schedule::{PauseInputs, UploadPlan},
    sync_steps::{DownloadGuards, UploadSteps},
    sync_store::{
        CommitDuration, LastBeacon, SlotResult, StartedUpload, SyncState, UnconfirmedUpload,
        UploadEnd, UploadTerms,
    },
};
use crate::{
    Client, InputError, ProfileError, SyncDifference,
    core::{FreshTerms, Operation, Outcome, Traffic, UploadSchedule, WorkPool},
    profile::Transaction,
    read::has_slow_link,
};

/// A sync downloads the manifests of an unconfirmed upload for this long, and the next one continues.
const MAX_MANIFEST_TIME: Duration = Duration::from_secs(60);

/// What the upload of a sync has done.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct SyncUpload {
    /// Whether a server has answered that the upload was in time for a block, be it a note or padding.
    pub is_confirmed: bool,
    /// The outbox entries of the queued notes that the servers are now known to have accepted.
    pub accepted_ids: Vec<Digest>,
    /// The queued notes that are not accepted yet, with one whose upload is unconfirmed.
    pub queued_count: usize,
    /// Why the next of those has not been accepted in this sync.
    pub delay: Option<QueueDelay>,
    /// The drafts that are [rejected](crate::QueueState::Rejected), by this sync or an earlier one.
    pub rejected_drafts: Vec<(Digest, InputError)>,
    /// The outbox entries that syncs have uploaded, and that may not have arrived: their key is abandoned, or
    /// their outcome can no longer be learned. Every sync lists one until it is saved, deleted or sent again.
    pub possibly_lost_ids: Vec<Digest>,
    /// See [`Profile::list_sync_differences`](crate::Profile::list_sync_differences).
    pub differences: Vec<SyncDifference>,
    pub(crate) traffic: Traffic,
}

/// Why a queued note waits for a later sync. `Display` says that in English.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum QueueDelay {
    /// A sync sends one note.
    Turn,
    Work,
    /// The work has expired unfinished for hours.
    SlowWork,
    EarlierUpload,
    NoMailbox,
    NoSlot,
    Network,
    TimeBudget,
    Storage,
}

/// What an upload takes from the profile before the first connection. No operation has connected yet.
pub(crate) struct PreparedUpload {
    operation: Operation,
    pauses: PauseInputs,
    /// With the operation for its manifests.
    abandoned_upload: Option<(UnconfirmedUpload, Operation)>,
}

/// One call of [`Client::run_sync_upload`].
struct UploadCall<'a> {
    client: &'a Client,
    steps: UploadSteps<'a>,
    report: Mutex<SyncUpload>,
}

impl fmt::Display for QueueDelay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Turn => "each sync sends one note",
            Self::Work => {
                "its proof of work was not ready, and is done after the connections have closed"
            }
            Self::SlowWork => {
                "the syncs have too little time for its proof of work; give them a larger time budget, or shorten it"
            }
            Self::EarlierUpload => "the outcome of an earlier upload is not known yet",
            Self::NoMailbox => "the mailbox for its replies is not ready yet",
            Self::NoSlot => "the servers offer no slot for it now",
            Self::Network => {
                "no server has accepted it in time, or the relay has deferred the sync"
            }
            Self::TimeBudget => "the time budget was too short for an upload",
            Self::Storage => "the profile could not be written in time",
        })
    }
}

impl Client {
    pub(crate) async fn prepare_upload(&self, state: SyncState) -> PreparedUpload {
        let SyncState { last_beacon, commit_duration, abandoned_upload } = state;
        let prepare_operation = async || {
            let operation = self.core.start_operation();
            operation.prepare_dial().await;
            operation
        };
        let abandoned_upload = match abandoned_upload {
            Some(upload) => Some((upload, prepare_operation().await)),
            None => None,
        };
        let operation = prepare_operation().await;
        let pauses = PauseInputs { last_beacon, commit_duration, is_resolving: false };
        PreparedUpload { operation, pauses, abandoned_upload }
    }

    /// Makes the upload of a sync, and then does the work for the next queued note, until `deadline`.
    /// It has no error, which would discard the messages of the sync's read.
    pub(crate) async fn run_sync_upload(
        &self,
        prepared: PreparedUpload,
        origin: Instant,
        deadline: Instant,
        download_guards: &DownloadGuards,
    ) -> SyncUpload {
        let call = UploadCall {
            client: self,
            steps: UploadSteps { origin, deadline, download_guards },
            report: Mutex::default(),
        };
        if self.store_transitions_during(Box::pin(call.run_steps(prepared))).await.is_err() {
            call.report.lock().delay = Some(QueueDelay::Storage);
        }
        call.report.into_inner()
    }

    /// Adds the state of the profile after the sync to `report`, from one transaction.
    pub(crate) async fn complete_sync_upload(
        &self,
        report: SyncUpload,
    ) -> Result<SyncUpload, ProfileError> {
        let read_state = move |transaction: &Transaction| {
            let mut report = report.clone();
            report.queued_count = transaction.count_queued_notes()?;
            report.delay =
                (report.queued_count > 0).then(|| report.delay.unwrap_or(QueueDelay::Turn));
            report.rejected_drafts = transaction.list_rejected_drafts()?;
            report.possibly_lost_ids = transaction.list_possibly_lost_ids()?;
            report.accepted_ids.retain(|id| !report.possibly_lost_ids.contains(id));
            report.differences = transaction.list_sync_differences()?;
            Ok(report)
        };
        self.profile.run_blocking(move |profile| profile.read(read_state)).await
    }
}

impl UploadCall<'_> {
    async fn run_steps(&self, prepared: PreparedUpload) -> Result<(), ProfileError> {
        let (core, profile) = (&self.client.core, &self.client.profile);
        if !core.get_network().get_config().parameters.has_server_mixing {
            self.record_delay(Some(QueueDelay::NoSlot));
            return Ok(());
        }
        let PreparedUpload { operation, mut pauses, abandoned_upload } = prepared;
        let Ok(terms) = self.steps.get_terms(&operation).await else {
            self.close_connection(operation);
            self.record_delay(Some(QueueDelay::Network));
            return Ok(());
        };
        let (time_ms, is_slow) = (terms.checkpoint.estimate_time_ms(), has_slow_link(&operation));
        let abandoned_upload = abandoned_upload.filter(|(upload, _)| upload.slot.end_ms <= time_ms);
        pauses.is_resolving = abandoned_upload.is_some();
        let (upload_guard, upload_end) = oneshot::channel::<()>();
        let resolve = async {
            let (upload, operation) = abandoned_upload?;
            match is_slow {
                true => _ = upload_end.await,
                false => _ = self.steps.wait_for_next_step().await,
            }
            Some((upload.id, self.read_slot(operation, upload, time_ms).await))
        };
        let upload = self.commit_and_upload(operation, terms, pauses, upload_guard);
        let (upload, resolution) = tokio::join!(biased; upload, resolve);

        let (terms, started, end, commit_duration) = upload?;
        let is_late = started.entry.is_some() && end.is_replaced;
        self.record_delay(is_late.then_some(QueueDelay::Storage).or(started.delay));
        let network = core.get_network();
        let accepted_ids = profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                commit_duration.map_or(Ok(()), |duration| transaction.put(&duration))?;
                let accepted_id = transaction.finish_upload(&started, end)?;
                let resolved =
                    resolution.map(|(id, result)| transaction.resolve_upload(id, result, &network));
                Ok([accepted_id, resolved.transpose()?.flatten()])
            })
        });
        let accepted_ids = accepted_ids.await?.into_iter().flatten().collect();
        self.report.lock().accepted_ids = accepted_ids;

        match self.solve_work(&terms, self.steps.deadline).await? {
            work if work.is_empty() => Ok(()),
            work => profile.run_blocking(move |it| it.write(|it| it.add_work(work))).await,
        }
    }

    /// Runs the steps from the terms to the close of the connection, with which it drops `guard`.
    async fn commit_and_upload<G>(
        &self,
        operation: Operation,
        terms: FreshTerms,
        pauses: PauseInputs,
        guard: G,
    ) -> Result<(UploadTerms, StartedUpload, UploadEnd, Option<CommitDuration>), ProfileError> {
        let UploadPlan { slot_keys, work_end, schedule, delay } =
            self.steps.wait_for_plan(&operation, &terms, pauses).await;
        self.record_delay(delay);
        let terms = UploadTerms { terms: Arc::new(terms), slot_keys };

        let (sender, receiver) = oneshot::channel();
        let commit = async {
            let started = self.start_upload(&terms, work_end).await?;
            if started.lock.is_some() {
                let _ = sender.send(started.entry.as_ref().map(|(_, sent)| sent.clone()));
            }
            sleep_until(schedule.start).await;
            let beacon = LastBeacon(terms.terms.get_beacon().number);
            let duration = self.client.profile.run_blocking(|it| it.store_beacon(beacon)).await;
            Ok::<_, ProfileError>((started, duration.ok()))
        };
        let upload = async {
            sleep_until(schedule.start).await;
            let end = self.upload_once(operation, &terms, schedule, receiver).await;
            drop(guard);
            end
        };
        let (end, committed) = tokio::join!(biased; upload, commit);
        committed.map(|(started, duration)| (terms, started, end, duration))
    }

    async fn start_upload(
        &self,
        terms: &UploadTerms,
        work_end: Instant,
    ) -> Result<StartedUpload, ProfileError> {
        if terms.slot_keys.is_empty() {
            return Ok(StartedUpload::default());
        }
        let work = self.solve_work(terms, work_end).await?;
        // The read's commit, which opens a new profile's mailbox, has this much time to go first.
        sleep_until(work_end).await;
        let (client, terms) = (self.client.clone(), terms.clone());
        let commit = self.client.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(terms.terms.checkpoint.get_network())?;
                transaction.add_work(work)?;
                transaction.start_upload(&client, &terms)
            })
        });
        commit.await
    }

    /// Uploads what `stored` has by now, or else padding, and closes the connection.
    async fn upload_once(
        &self,
        operation: Operation,
        UploadTerms { terms, slot_keys }: &UploadTerms,
        schedule: UploadSchedule,
        mut stored: oneshot::Receiver<Option<SentSubmission>>,
    ) -> UploadEnd {
        // The device may have slept until other senders have left the slot.
        let schedule = schedule.restart_if_late();
        let is_open = operation.list_upload_slots(terms, &schedule).first() == slot_keys.first();
        self.record_delay((!is_open).then_some(QueueDelay::Network));
        let slot_keys = if is_open { &slot_keys[..] } else { &[] };
        let stored = stored.try_recv().ok().filter(|_| is_open);
        let (is_replaced, sent) = (stored.is_none(), stored.flatten());
        let result = operation.upload_padded(terms, &schedule, slot_keys, sent.as_ref()).await;
        self.close_connection(operation);

        let was_sent = result.as_ref().err().is_none_or(|error| error.was_sent);
        let UploadAnswer { is_settled, acceptance } = result.unwrap_or_default();
        let has_note = sent.is_some();
        let accepted = match sent.zip(acceptance) {
            Some((sent, proof)) => self.client.core.verify_acceptance(sent, proof).await.ok(),
            None => None,
        };
        // Only a lying server calls an upload settled without the acceptance of its note.
        let is_confirmed = is_settled && has_note == accepted.is_some();
        self.report.lock().is_confirmed = is_confirmed;
        self.record_delay((!is_confirmed).then_some(QueueDelay::Network));
        UploadEnd { is_replaced, was_sent, is_confirmed, accepted }
    }

    /// Downloads the manifests of the slot of `upload`, on the connection of `operation`.
    async fn read_slot(
        &self,
        operation: Operation,
        upload: UnconfirmedUpload,
        time_ms: u64,
    ) -> SlotResult {
        let query = ManifestQuery { slot: upload.slot, first_index: 0, last_index: u16::MAX };
        let progress = Mutex::new(upload.progress);
        let download = operation.download_manifest(&query, time_ms, &progress);
        let result =
            timeout_at(self.steps.deadline.min(Instant::now() + MAX_MANIFEST_TIME), download).await;
        self.close_connection(operation);
        match result {
            Ok(Ok(Ok(manifest))) => SlotResult::Finished(Box::new(manifest)),
            Ok(Ok(Err(Outcome::Unresolvable))) => SlotResult::Deleted,
            _ => SlotResult::Unfinished(progress.into_inner()),
        }
    }

    /// Returns as much of the work that the next queued note lacks as is done by `end`. It takes all cores, so
    /// it starts after the downloads.
    async fn solve_work(
        &self,
        terms: &UploadTerms,
        end: Instant,
    ) -> Result<WorkPool, ProfileError> {
        let mut new_work = WorkPool::default();
        if end <= Instant::now() || terms.slot_keys.is_empty() {
            return Ok(new_work);
        }
        let solve = async {
            self.steps.download_guards.wait_for_all().await;
            let load_work = self.client.profile.run_blocking(|it| it.read(|it| it.load_work()));
            let (stored_work, count) = load_work.await?;
            new_work.solve_missing(stored_work, &terms.terms, &terms.slot_keys, count).await;
            Ok::<_, ProfileError>(())
        };
        timeout_at(end, solve).await.unwrap_or(Ok(()))?;
        Ok(new_work)
    }

    fn close_connection(&self, operation: Operation) {
        self.report.lock().traffic += operation.get_traffic();
    }

    /// Keeps the first cause.
    fn record_delay(&self, delay: Option<QueueDelay>) {
        let mut report = self.report.lock();
        report.delay = report.delay.or(delay);
    }
}
