//! Finishing the sends that their own calls have left: uploads after a kill, and due receipts. That
//! includes the backups of a codename.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use qcf_protocol::Digest;
use tokio::{
    sync::{Semaphore, mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    OutboxEntry, SendStatus,
    outbox::PendingSend,
    status::SendEvent,
    turn::{Turn, TurnResult},
};
use crate::{
    Client, Error, FetchReport, Profile, ProfileError,
    core::{MAX_CALL_DURATION, SharedManifests, TimeoutError, UnknownCause},
    profile::{StorageResult, Transaction},
    read::{MAX_SLOW_CONNECTION_COUNT, has_slow_link},
};

const MAX_CONNECTION_COUNT: usize = 16;
/// A sync waits for its collections this long, plus twice the duration of its checkpoint's call. It
/// cannot end them with its reads, whose duration depends on what they decrypt.
const SYNC_COLLECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// What a sync adds for each further concurrent collection on a fast link: a handshake and a receipt, about
/// 5 kB, at the lowest rate that counts as fast.
const COLLECTION_TRANSFER_TIME: Duration = Duration::from_millis(450);
/// What a sync adds on a slow link for manifests. One chunk takes 2.6 s at 32 kbit/s, and counts only whole.
const SLOW_MANIFEST_TIME: Duration = Duration::from_secs(10);
/// How often a watch looks for entries that other commands have left, in whole seconds.
const RESCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How long a watch waits after it got no fresh checkpoint, or could not write the profile.
pub(super) const OUTAGE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// What the turns of one call have done.
#[derive(Default)]
struct Round {
    /// Of the turns that have ended in time.
    results: Vec<Result<(Digest, TurnResult), Error>>,
    /// What all turns have learned. A call that ends before it has stored them loses nothing, since an
    /// acceptance and a receipt can be collected again.
    events: Vec<(Digest, SendEvent)>,
    /// Why no turn has run, if the link has failed.
    link_failure: Option<TimeoutError>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Outbox,
    /// The only one that collects the receipts of queued notes.
    AllReceipts,
    Watch,
    /// It asks for no manifest without a fresh checkpoint.
    Sync,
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
        Ok(self.collect_due_receipts(None, Caller::Outbox, &Default::default(), ()).await?.1)
    }

    /// Like [`Self::collect_receipts`], and also for the notes that syncs have sent. That shows a watcher of
    /// the connection that the user has written, so call it only if she has asked for it and has been told.
    pub async fn collect_all_receipts(&self) -> Result<Option<UnknownCause>, Error> {
        self.check_proxy().await?;
        Ok(self.collect_due_receipts(None, Caller::AllReceipts, &Default::default(), ()).await?.1)
    }

    /// Collects the due receipts while `read` runs, and adds them to its report. It drops `guard` with its
    /// last connection. On a slow link it first waits until `read_guards` has no receiver.
    pub(crate) async fn collect_receipts_during<G>(
        &self,
        read: impl Future<Output = Result<FetchReport, Error>>,
        time_budget: Option<Duration>,
        read_guards: &watch::Sender<()>,
        guard: G,
    ) -> Result<FetchReport, Error> {
        let (report, results) = tokio::join!(
            read,
            self.collect_due_receipts(time_budget, Caller::Sync, read_guards, guard)
        );
        let mut report = report?;
        // An error must not discard the report's messages. The next call repeats the collection.
        report.finished_sends.extend(results.unwrap_or_default().0);
        let time_ms = report.completeness.latest_time_ms.unwrap_or_default();
        let next_ms = self.profile.run_blocking(move |profile| {
            profile.read(|transaction| transaction.get_next_collection_ms(time_ms))
        });
        if let Ok(next_ms) = next_ms.await {
            report.completeness.next_collection_ms = next_ms;
        }
        Ok(report)
    }

    /// Returns the entries that have become final, and the cause if a request failed. It stores all
    /// outcomes in one commit, whose cost grows with the profile, and then fails if a turn has failed.
    async fn collect_due_receipts<G>(
        &self,
        time_budget: Option<Duration>,
        caller: Caller,
        read_guards: &watch::Sender<()>,
        guard: G,
    ) -> Result<(Vec<OutboxEntry>, Option<UnknownCause>), Error> {
        let entries = self.profile.run_blocking(move |it| it.list_collectable_sends(caller));
        let time_budget = time_budget.unwrap_or(MAX_CALL_DURATION);
        let round = self.run_turns(entries.await?, time_budget, caller, read_guards).await?;
        drop(guard);
        let final_entries = self.store_events(round.events).await?;
        let mut failure = round.link_failure.map(UnknownCause::Timeout);
        for result in round.results {
            if let (_, TurnResult::RetryAt(_, Some(cause))) = result? {
                failure.get_or_insert(*cause);
            }
        }
        Ok((final_entries, failure))
    }

    /// Collects each receipt when it is due, unless the call that sent it is still waiting for it.
    /// The watch's fetches report a failing profile, so this only tries again.
    pub(crate) async fn collect_receipts_on_schedule(
        &self,
        on_final: impl Fn(Box<OutboxEntry>),
    ) -> Infallible {
        // `None` while the outcome waits for its commit.
        let retry_times = Mutex::new(HashMap::<Digest, Option<Instant>>::new());
        // A commit can wait for that of a fetch, so no collection waits for one.
        let (event_sender, mut event_receiver) = mpsc::unbounded_channel::<Vec<(Digest, _)>>();
        let store_all = async {
            while let Some(events) = event_receiver.recv().await {
                let ids = Vec::from_iter(events.iter().map(|(id, _)| *id));
                for entry in self.store_events(events).await.unwrap_or_default() {
                    on_final(entry.into());
                }
                for id in ids {
                    let retry_time = Instant::now() + OUTAGE_RETRY_INTERVAL;
                    retry_times.lock().entry(id).or_default().get_or_insert(retry_time);
                }
            }
        };
        let collect_all = async {
            let start = Instant::now();
            loop {
                retry_times.lock().retain(|_, time| time.is_none_or(|it| it > Instant::now()));
                let list = self.profile.run_blocking(|it| it.list_collectable_sends(Caller::Watch));
                let mut entries = list.await.unwrap_or_default();
                entries.retain(|entry| !retry_times.lock().contains_key(&entry.id));
                let round = self
                    .run_turns(entries, MAX_CALL_DURATION, Caller::Watch, &Default::default())
                    .await;
                let is_ok = round.as_ref().is_ok_and(|it| it.results.iter().all(Result::is_ok));
                let Round { results, events, .. } = round.unwrap_or_default();
                for (id, result) in results.into_iter().flatten() {
                    retry_times.lock().insert(id, result.get_retry_time());
                }
                if !events.is_empty() {
                    let _ = event_sender.send(events);
                }
                // The time of the next connection must not show how long an answer took to open.
                let interval = if is_ok { RESCAN_INTERVAL } else { OUTAGE_RETRY_INTERVAL };
                sleep_until(start + Duration::from_secs(start.elapsed().as_secs()) + interval)
                    .await;
            }
        };
        tokio::join!(collect_all, store_all).0
    }

    /// Returns the entries that are final after `events`.
    async fn store_events(
        &self,
        events: Vec<(Digest, SendEvent)>,
    ) -> Result<Vec<OutboxEntry>, ProfileError> {
        let mut entries = self.record_events(events).await?;
        entries.retain(|entry| entry.status.is_final());
        Ok(entries)
    }

    /// Ends the turns that are still running after `time_budget`.
    async fn run_turns(
        &self,
        entries: Vec<PendingSend>,
        time_budget: Duration,
        caller: Caller,
        read_guards: &watch::Sender<()>,
    ) -> Result<Round, Error> {
        if entries.is_empty() {
            return Ok(Round::default());
        }
        let turns = self.profile.run_blocking(move |profile| {
            profile.read(|it| entries.iter().map(|send| it.load_turn(send)).collect())
        });
        let turns: Vec<Turn> = turns.await?;
        let start = Instant::now();
        let mut deadline = sleep(time_budget).deadline();
        self.check_proxy().await?;
        let run_all = async {
            let get_checkpoint = async {
                let operation = self.core.start_operation();
                (operation.get_fresh_checkpoint().await, has_slow_link(&operation))
            };
            let Ok((checkpoint, is_link_slow)) = timeout_at(deadline, get_checkpoint).await else {
                return Ok(Round::default());
            };
            if checkpoint
                .as_ref()
                .is_err_and(|error| error.is_link_failure() || caller == Caller::Sync)
            {
                let result = TurnResult::RetryAt(Instant::now() + OUTAGE_RETRY_INTERVAL, None);
                return Ok(Round {
                    results: turns.iter().map(|it| Ok((it.send.id, result.clone()))).collect(),
                    events: Vec::new(),
                    link_failure: checkpoint.err().filter(TimeoutError::is_link_failure),
                });
            }
            // Many collections would share a slow link, and all miss their timeouts.
            let (connection_count, round_count) = match is_link_slow {
                true => {
                    (MAX_SLOW_CONNECTION_COUNT, turns.len().div_ceil(MAX_SLOW_CONNECTION_COUNT))
                }
                false => (MAX_CONNECTION_COUNT, 1),
            };
            if caller == Caller::Sync {
                let round_timeout = SYNC_COLLECTION_TIMEOUT + 2 * start.elapsed();
                if is_link_slow {
                    // Beside the read, each chunk of a manifest would miss its hedging delay.
                    let _ = timeout_at(deadline, read_guards.closed()).await;
                }
                let other_count =
                    if is_link_slow { 0 } else { turns.len().min(connection_count) - 1 };
                let timeout = round_timeout * round_count as u32
                    + COLLECTION_TRANSFER_TIME * other_count as u32;
                let manifest_time = SLOW_MANIFEST_TIME * u32::from(is_link_slow);
                deadline = deadline.min(Instant::now() + timeout + manifest_time);
            }
            let (checkpoint, connections) =
                (checkpoint.as_ref().ok(), Semaphore::new(connection_count));
            let shared = SharedManifests::default();
            let run_turn = async |turn: &Turn| {
                Ok((turn.send.id, self.run_turn(turn, checkpoint, &connections, &shared).await?))
            };
            let results = FuturesUnordered::from_iter(turns.iter().map(run_turn));
            let results = results.take_until(sleep_until(deadline)).collect().await;
            let events = turns.into_iter().flat_map(Turn::into_events).collect();
            Ok(Round { results, events, link_failure: None })
        };
        self.store_transitions_during(Box::pin(run_all)).await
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

    pub(super) fn list_collectable_sends(&self, caller: Caller) -> StorageResult<Vec<PendingSend>> {
        let mut sends = Vec::new();
        for send in self.list_pending_sends(caller == Caller::AllReceipts)? {
            // A watch leaves a receipt to the send that still waits for it.
            if caller != Caller::Watch || !self.has_running_attempt(&send.entry_id)? {
                sends.push(send);
            }
        }
        Ok(sends)
    }
}
