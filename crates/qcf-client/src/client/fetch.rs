//! One fetch: the download and the decryption of a mailbox, side by side.

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

use super::{
    Client,
    download::{Downloaded, Target, describe_missing_mailbox},
    spool::Summary,
};
use crate::{
    Completeness, Error, KeyStatus, Mailbox, Message,
    core::{FetchEvent, Freshness, LogRange, MAX_CALL_DURATION, Traffic},
    profile::{DownloadEnd, OpenRequest, Selection, StorageResult, Transaction},
};

/// How to fetch. The default reads the next mailbox of the profile's rotation, for 15 minutes at
/// most, and decrypts all that it has downloaded.
#[derive(Clone, Default)]
pub struct FetchOptions {
    mailbox: Option<Mailbox>,
    time_budget: Option<Duration>,
    on_progress: Option<Arc<dyn Fn(FetchProgress) + Send + Sync>>,
}

/// Counts of records, which never decrease during a fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct FetchProgress {
    /// Rises when a later checkpoint arrives.
    pub total_count: u64,
    pub downloaded_count: u64,
    /// Omits up to 31 records before the cursor, and includes those that an interrupted fetch
    /// left.
    pub decrypted_count: u64,
}

/// The result of a fetch.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct FetchReport {
    /// The mailbox that was read.
    pub mailbox: Mailbox,
    /// Fresh only if every record of `mailbox` up to a fresh checkpoint was downloaded and tried
    /// with its key. If the caller named no mailbox, every other one must be checked too.
    pub freshness: Freshness,
    /// The agreed time of the checkpoint, in Unix milliseconds.
    pub time_ms: u64,
    /// The positions that were downloaded, oldest period first.
    pub logs: Vec<LogRange>,
    /// The messages that no earlier fetch or watch has reported. They are in the inbox too.
    pub messages: Vec<Message>,
    /// The state of the whole profile after this fetch.
    pub completeness: Completeness,
    /// From the first to the last period of the warnings in `completeness`.
    pub missed_periods: Range<u32>,
    /// That of `completeness`.
    pub key_status: Option<KeyStatus>,
    pub traffic: Traffic,
}

/// What a fetch has to do.
enum Task {
    Download(Box<Target>),
    /// An interrupted fetch has made the last download of this mailbox, and left its records or
    /// messages.
    Finish(Downloaded),
}

impl FetchOptions {
    /// Reads `mailbox`, and labels the result by that mailbox alone. Fetching several mailboxes one
    /// after another links them; [`Client::watch`] does not.
    pub fn with_mailbox(self, mailbox: Mailbox) -> Self {
        Self { mailbox: Some(mailbox), ..self }
    }

    /// Stops after `time_budget` and one more batch of decryptions (a second on a phone), with a
    /// stale result. The next fetch continues from there.
    pub fn with_time_budget(self, time_budget: Duration) -> Self {
        Self { time_budget: Some(time_budget), ..self }
    }

    /// Calls `on_progress` on the task that runs the fetch. It must return at once.
    pub fn with_progress(
        self,
        on_progress: impl Fn(FetchProgress) + Send + Sync + 'static,
    ) -> Self {
        Self { on_progress: Some(Arc::new(on_progress)), ..self }
    }
}

impl fmt::Debug for FetchOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("FetchOptions");
        fields
            .field("mailbox", &self.mailbox)
            .field("time_budget", &self.time_budget)
            .finish_non_exhaustive()
    }
}

impl FetchReport {
    /// Labels the report by the mailbox of `downloaded` alone.
    pub(super) fn new(downloaded: Downloaded, summary: Summary) -> Self {
        let (Downloaded { mailbox, end, traffic }, Summary { messages, completeness }) =
            (downloaded, summary);
        let key_status = completeness.key_status;
        let is_all_tried = completeness.untried_record_count == 0
            && !(mailbox == Mailbox::Own && key_status == Some(KeyStatus::Expired));
        let periods = completeness.warnings.iter().map(|warning| warning.periods.clone());
        let missed_periods =
            periods.reduce(|hull, next| hull.start.min(next.start)..hull.end.max(next.end));
        Self {
            mailbox,
            freshness: if is_all_tried { end.freshness } else { Freshness::Stale },
            time_ms: end.time_ms,
            logs: end.logs,
            messages,
            missed_periods: missed_periods.unwrap_or_default(),
            key_status,
            completeness,
            traffic,
        }
    }
}

impl Client {
    /// Downloads, verifies and trial-decrypts one mailbox from its cursor.
    ///
    /// With several mailboxes, each call reads the next, and the result is stale until all are
    /// checked. A download that exceeds the bound of the spool also ends stale, and the next
    /// continues it.
    pub async fn fetch(&self, options: &FetchOptions) -> Result<FetchReport, Error> {
        let start = Instant::now();
        let deadline = options.time_budget.and_then(|budget| start.checked_add(budget));
        let has_time_left = || deadline.is_none_or(|deadline| Instant::now() < deadline);
        let progress = Mutex::new(FetchProgress::default());
        let update_progress = |update: &dyn Fn(&mut FetchProgress)| {
            let mut progress = progress.lock();
            update(&mut progress);
            options.on_progress.iter().for_each(|on_progress| on_progress(*progress));
        };
        let task = self.select_task(options).await?;
        let round = match &task {
            Task::Download(target) => Some(target.get_round()),
            Task::Finish(_) => None,
        };
        let spooled = Notify::new();
        let (end_sender, mut end_receiver) = oneshot::channel::<()>();

        let download = async {
            let _end_sender = end_sender;
            let target = match task {
                Task::Download(target) => *target,
                Task::Finish(downloaded) => return Ok(downloaded),
            };
            let deadline = deadline.unwrap_or(start + MAX_CALL_DURATION);
            self.download_mailbox(target, deadline, &spooled, |event| {
                update_progress(&|progress| match event {
                    FetchEvent::Total(count) => progress.total_count = *count,
                    FetchEvent::Page(page) => {
                        progress.downloaded_count += page.get_records().len() as u64
                    }
                })
            })
            .await
        };
        let decryption = async {
            let mut has_download_ended = false;
            loop {
                match self.decrypt_batch().await? {
                    Some(count) => update_progress(&|progress| progress.decrypted_count += count),
                    None if has_download_ended => break,
                    None => tokio::select! {
                        () = spooled.notified() => {}
                        _ = &mut end_receiver => has_download_ended = true,
                    },
                }
                if !has_time_left() {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        // A failure to store a message must not end the download, which the servers would see.
        let (downloaded, decrypted) = tokio::join!(download, decryption);
        let ((), downloaded) = (decrypted?, downloaded?);

        let summary = loop {
            let may_wait = has_time_left() && start.elapsed() < MAX_CALL_DURATION;
            match self.summarize_profile(round, may_wait).await? {
                Some(summary) => break summary,
                // A concurrent command has spooled more pages since the last batch.
                None => drop(self.decrypt_batch().await?),
            }
        };
        let mut report = FetchReport::new(downloaded, summary);
        if options.mailbox.is_none() && report.freshness == Freshness::Fresh {
            report.freshness = report.completeness.get_freshness();
        }
        Ok(report)
    }

    async fn select_task(&self, options: &FetchOptions) -> Result<Task, Error> {
        // Without a time budget, a fetch decrypts the whole spool.
        let credit_count = match options.time_budget {
            Some(time_budget) => self.count_fetch_decryptions(time_budget)?,
            None => u64::MAX,
        };
        let (client, requested) = (self.clone(), options.mailbox);
        let task = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                let selection = resolve_selection(transaction, requested)?;
                let task = match client.select_target(transaction, selection, credit_count)? {
                    Some(target) => Some(Task::Download(Box::new(target))),
                    None => find_last_download(transaction, requested)?.map(Task::Finish),
                };
                Ok(task.ok_or(describe_missing_mailbox(selection)))
            })
        });
        Ok(task.await??)
    }
}

fn resolve_selection(
    transaction: &Transaction,
    requested: Option<Mailbox>,
) -> StorageResult<Selection> {
    let Some(mailbox) = requested else { return Ok(Selection::Next) };
    // The replies to a named request arrive in the profile's own mailbox.
    let request = transaction.get_polled_request(mailbox)?;
    Ok(Selection::Named(request.map_or(mailbox, |request| request.mailbox)))
}

/// Returns the download that ended the polling of a request whose key is not erased yet.
fn find_last_download(
    transaction: &Transaction,
    requested: Option<Mailbox>,
) -> StorageResult<Option<Downloaded>> {
    let is_requested = |request: &OpenRequest| requested.is_none_or(|it| it == request.mailbox);
    let request = transaction.list_finished_requests()?.into_iter().find(is_requested);
    Ok(request.zip(transaction.get_agreed_time()?).map(|(request, time)| Downloaded {
        mailbox: request.mailbox,
        end: DownloadEnd { freshness: Freshness::Fresh, time_ms: time.time_ms, logs: Vec::new() },
        traffic: Traffic::default(),
    }))
}
