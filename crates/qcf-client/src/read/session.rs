//! The downloads of one plan, side by side, each on its own connection.

use std::{collections::BTreeMap, time::Duration};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::{
    sync::{SemaphorePermit, mpsc, oneshot, watch},
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    AgreedTime,
    admission::{Admission, MAX_CONNECTION_COUNT},
    commit::Update,
    deferral::Postponement,
    download::{DownloadStep, Downloaded, download_mailbox},
    page_queue::{AllowanceShares, QueueAllowance},
    plan::{ReadPlan, Selection, Target},
    schedule::draw_start_delays,
    subscription::DownloadEnd,
};
use crate::{
    Client, Freshness, Mailbox,
    core::{TimeoutError, Traffic},
};

/// What the network half of a call has done.
#[derive(Clone)]
pub(super) struct SessionResult {
    pub selection: Selection,
    pub first_mailbox: Mailbox,
    pub downloads: Vec<Downloaded>,
    /// The downloads that did not start, because the time budget had ended or the others found no
    /// quorum. A request for the agreed time that got no fresh checkpoint counts too, and so does a
    /// download that the time budget ended before its first checkpoint.
    pub skipped_count: usize,
    /// That of a sync which had to ask for the agreed time.
    pub checkpoint_traffic: Traffic,
    checkpoint_failure: Option<TimeoutError>,
    /// Present if a relay has deferred the call.
    pub deferral_delay: Option<Duration>,
}

/// What the next poll needs to know of a session before it is committed.
pub(super) struct SessionEnd {
    pub result: SessionResult,
    /// The end of the first download in each period.
    pub cursors: BTreeMap<u32, u64>,
    /// The agreed time of the first download, if it has reached a fresh head.
    pub checked_time_ms: Option<u64>,
    /// Whether the limit on records has ended a download.
    pub has_reached_limit: bool,
    /// Closes once the session is committed.
    pub stored: oneshot::Receiver<()>,
}

/// What the downloads of one call share.
struct Session<'a, F> {
    client: &'a Client,
    deadline: Instant,
    allowance: QueueAllowance,
    shares: Mutex<AllowanceShares>,
    admission: &'a Admission,
    /// Whether the call has more than one mailbox, whose downloads can then share the link.
    has_several_targets: bool,
    /// The agreed time of the first download to end.
    time_ms: watch::Sender<Option<u64>>,
    updates: &'a mpsc::UnboundedSender<Update>,
    on_step: F,
}

impl SessionResult {
    pub fn new(selection: Selection, first_mailbox: Mailbox) -> Self {
        Self {
            selection,
            first_mailbox,
            downloads: Vec::new(),
            skipped_count: 0,
            checkpoint_traffic: Traffic::default(),
            checkpoint_failure: None,
            deferral_delay: None,
        }
    }

    /// Returns whether every mailbox that the call had to read is stored up to a fresh head.
    pub fn is_fresh(&self) -> bool {
        let is_fresh = |it: &Downloaded| it.get_freshness() == Freshness::Fresh;
        self.skipped_count == 0 && self.downloads.iter().all(is_fresh)
    }

    /// Returns why no server showed a checkpoint, if none did.
    pub fn find_failure(&self) -> Option<&TimeoutError> {
        let failures = self.downloads.iter().map(|downloaded| downloaded.end.as_ref().err());
        self.checkpoint_failure.as_ref().or(failures.rev().reduce(Option::and).flatten())
    }

    /// Makes each download stale whose mailbox the profile has not stored up to its head.
    pub fn keep_checks(&mut self, mut is_stored: impl FnMut(Mailbox) -> bool) {
        for downloaded in &mut self.downloads {
            if let (false, Ok(end)) = (is_stored(downloaded.mailbox), &mut downloaded.end) {
                end.freshness = Freshness::Stale;
            }
        }
    }
}

impl Client {
    /// Downloads the targets of `plan` until `deadline`, and sends the result to `updates` last.
    pub(super) async fn run_session(
        &self,
        ReadPlan {
            selection, first_mailbox, mut targets, allowance, first_operation, rows, ..
        }: ReadPlan,
        deadline: Instant,
        admission: &Admission,
        updates: &mpsc::UnboundedSender<Update>,
        on_step: impl Fn(DownloadStep),
    ) -> SessionEnd {
        // A deferred archive is rarely due, and then gets what the other downloads leave.
        let needs_share =
            |it: &&Target| it.scope.mailbox != Mailbox::NoticeArchive || it.due_time_ms.is_none();
        let download_count = targets.iter().filter(needs_share).count();
        let shares = AllowanceShares::new(allowance, download_count, MAX_CONNECTION_COUNT);
        let session = Session {
            client: self,
            deadline,
            allowance,
            shares: Mutex::new(shares),
            admission,
            has_several_targets: targets.len() > 1,
            time_ms: watch::Sender::new(None),
            updates,
            on_step,
        };
        session.send_update(Update::Credit(allowance));
        let mut result = SessionResult::new(selection, first_mailbox);
        match first_operation {
            Ok(operation) => admission.set_first_operation(operation),
            Err(cause) => session.skip_downloads(std::mem::take(&mut targets), cause, &mut result),
        }
        let planned_mailboxes = Vec::from_iter(targets.iter().map(|it| it.scope.mailbox));
        let (immediate, mut deferred): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|target| target.due_time_ms.is_none());
        if immediate.is_empty() && !deferred.is_empty() {
            self.store_transitions_during(session.fetch_time(&mut result)).await;
        }
        let immediate_delays = session.draw_start_delays(immediate.len());
        let run_immediate = async {
            let results = session.run_downloads(immediate, immediate_delays).await;
            // Without a checkpoint no further mailbox is known to be due.
            session.publish_time(0);
            results
        };
        let run_deferred = async {
            let mut receiver = session.time_ms.subscribe();
            let time_ms = receiver.wait_for(Option::is_some).await.ok().and_then(|time| *time);
            deferred.retain(|target| target.due_time_ms <= time_ms);
            if time_ms > Some(0) && !matches!(selection, Selection::One(_)) {
                deferred.extend(self.plan_desk_reads(&rows, &planned_mailboxes));
            }
            // The zero delay stands for the call that gave the time.
            let delays = session.draw_start_delays(deferred.len() + 1).split_off(1);
            session.run_downloads(deferred, delays).await
        };
        let (immediate_results, deferred_results) =
            self.store_transitions_during(join(run_immediate, run_deferred)).await;
        for downloaded in immediate_results.into_iter().chain(deferred_results) {
            match downloaded {
                Some(downloaded) => result.downloads.push(downloaded),
                None => result.skipped_count += 1,
            }
        }
        let (stored_sender, stored) = oneshot::channel();
        let ranges = result.downloads.iter().take(1).flat_map(|it| &it.end).flat_map(|it| &it.logs);
        let cursors = ranges.map(|range| (range.log.period, range.positions.end)).collect();
        let first_end = result.downloads.first().and_then(|it| it.end.as_ref().ok());
        let checked_time_ms =
            first_end.filter(|end| end.freshness == Freshness::Fresh).map(DownloadEnd::get_time_ms);
        let is_limited =
            |it: &Downloaded| it.get_freshness() == Freshness::Stale && !it.is_interrupted();
        let has_reached_limit = result.downloads.iter().any(is_limited);
        session.send_update(Update::Finish(Box::new(result.clone()), stored_sender));
        SessionEnd { result, cursors, checked_time_ms, has_reached_limit, stored }
    }
}

impl<F: Fn(DownloadStep)> Session<'_, F> {
    /// Leaves the due `targets` unfinished. A deferral does so with one at least, which ends the deferrals.
    fn skip_downloads(
        &self,
        targets: Vec<Target>,
        cause: Postponement,
        result: &mut SessionResult,
    ) {
        let (mut skipped, undue): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|target| target.due_time_ms.is_none());
        match cause {
            Postponement::Deferred(delay) => {
                result.deferral_delay = Some(delay);
                skipped.extend(undue.into_iter().take(usize::from(skipped.is_empty())));
            }
            Postponement::Unreachable(failure) => result.checkpoint_failure = Some(failure),
        }
        result.skipped_count += skipped.len();
        skipped.iter().for_each(|target| self.send_update(Update::End(target.scope, None)));
    }

    /// Gets the agreed time without naming a mailbox, since no result depends on the device's clock.
    async fn fetch_time(&self, result: &mut SessionResult) {
        let (operation, start) = (self.admission.take_operation(&self.client.core), Instant::now());
        match timeout_at(self.deadline, operation.fetch_checkpoint()).await {
            Ok(Ok((checkpoint, freshness))) => {
                self.admission.record_checkpoint(freshness == Freshness::Fresh, start);
                result.skipped_count += usize::from(freshness == Freshness::Stale);
                let schedule = *operation.get_network().get_schedule();
                let time = AgreedTime::new(schedule, checkpoint.get_header());
                self.publish_time(time.time_ms);
                self.send_update(Update::Time(time));
            }
            Ok(Err(failure)) => result.checkpoint_failure = Some(failure),
            Err(_) => result.skipped_count += 1,
        }
        result.checkpoint_traffic = operation.get_traffic();
    }

    /// A failure of the profile closes the channel. The downloads go on, since the servers would see
    /// them end where a message could not be stored.
    fn send_update(&self, update: Update) {
        let _ = self.updates.send(update);
    }

    fn publish_time(&self, time_ms: u64) {
        self.time_ms.send_modify(|published| *published = published.or(Some(time_ms)));
    }

    fn draw_start_delays(&self, mailbox_count: usize) -> Vec<Duration> {
        let time_budget = self.deadline.saturating_duration_since(Instant::now());
        draw_start_delays(mailbox_count, time_budget, &mut self.client.core.create_schedule_rng())
    }

    async fn run_downloads(
        &self,
        targets: Vec<Target>,
        delays: Vec<Duration>,
    ) -> Vec<Option<Downloaded>> {
        let start = Instant::now();
        let run_download = |(target, delay): (Target, Duration)| async move {
            if !delay.is_zero() {
                sleep_until(start + delay).await;
            }
            self.run_download(target).await
        };
        join_all(targets.into_iter().zip(delays).map(run_download)).await
    }

    /// Returns `None` if the download is skipped.
    async fn run_download(&self, mut target: Target) -> Option<Downloaded> {
        let permit = self.admission.admit_download(target.due_time_ms.is_some()).await;
        let mut result = self.run_attempt(&mut target, permit, None).await;
        while self.has_several_targets && result.as_ref().is_none_or(Downloaded::is_interrupted) {
            let permit = self.admission.admit_repeat().await;
            let missing_count = result.as_ref().map_or(0, |last| last.missing_count);
            let has_failed = result.as_ref().is_some_and(|last| last.end.is_err());
            if missing_count == 0
                && !has_failed
                && self.admission.is_outage_confirmed(&self.client.core)
            {
                break;
            }
            let Some(repeat) = self.run_attempt(&mut target, permit, Some(missing_count)).await
            else {
                break;
            };
            result = Some(match result {
                Some(last) => last.add_repeat(repeat),
                None => repeat,
            });
        }
        result
    }

    /// `missing_count` is present for a repeat: the records that the last attempt did not get.
    async fn run_attempt(
        &self,
        target: &mut Target,
        permit: Option<SemaphorePermit<'_>>,
        missing_count: Option<u64>,
    ) -> Option<Downloaded> {
        let _permit = permit?;
        let start_operation =
            self.admission.start_operation(&self.client.core, missing_count.is_some());
        let operation = timeout_at(self.deadline, start_operation).await.ok()??;
        let start = Some(Instant::now()).filter(|start| *start < self.deadline)?;
        let reserved_count = self.shares.lock().reserve_records(target.scope.mailbox);
        target.fetch_plan.max_record_count = reserved_count;
        let Self { allowance, deadline, on_step, .. } = self;
        let on_update = |update| self.send_update(update);
        let announced_count = missing_count.unwrap_or_default();
        let downloaded = download_mailbox(
            operation,
            target,
            announced_count,
            *allowance,
            *deadline,
            on_update,
            on_step,
        )
        .await;
        self.admission.record_download(&downloaded, start, missing_count.is_some());
        if let Ok(end) = &downloaded.end {
            self.publish_time(end.get_time_ms());
        }
        self.shares.lock().release_records(reserved_count, downloaded.count_records());
        (!downloaded.is_cut_short).then_some(downloaded)
    }
}
