//! A fetch or a sync: the downloads and the decryption of a profile's mailboxes, side by side.

use std::{fmt, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

use super::{
    admission::Admission,
    budget::Downloads,
    deferral::Postponement,
    download::DownloadStep,
    pipeline::{Consumer, Pipeline, PipelineEvent},
    plan::{ReadPlan, Selection},
    preview::{MessageListener, Preview},
};
use crate::{
    Client, Error, FetchReport, Listing, Mailbox, Message, ReportGuard, blocking::run_blocking,
    client::Reporting, core::MAX_CALL_DURATION,
};

/// How to fetch or sync. The default downloads for 15 minutes at most, and decrypts all that it has
/// downloaded.
///
/// ```no_run
/// # async fn run(client: qcf_client::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let options = qcf_client::FetchOptions::default()
///     .with_time_budget(std::time::Duration::from_secs(25))
///     .with_message_listener(|messages| println!("{} more messages", messages.len()));
/// println!("{:?}", client.sync(&options).await?.freshness);
/// # Ok(())
/// # }
/// ```
#[derive(Clone, Default)]
pub struct FetchOptions {
    mailbox: Option<Mailbox>,
    time_budget: Option<Duration>,
    on_progress: Option<Arc<dyn Fn(FetchProgress) + Send + Sync>>,
    on_messages: Option<MessageListener>,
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

impl FetchOptions {
    /// Reads only `mailbox`, and labels the result by that mailbox alone.
    pub fn with_mailbox(self, mailbox: Mailbox) -> Self {
        Self { mailbox: Some(mailbox), ..self }
    }

    /// Stops after `time_budget` and one more batch of decryptions (a second on a phone), with a
    /// stale result. The next fetch continues from there. The call returns 2.5 s after the budget at the
    /// latest, even if another process holds the profile's lock or the disk stalls.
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

    /// Calls `on_messages` with each message of the report as soon as it is decrypted, on a thread
    /// where it may block. A message reaches the inbox up to a second later, so one that a cancelled
    /// or concurrent fetch has shown can be shown again. One that a revocation could change, such as a
    /// named request or a follow-up, comes at the end of the call.
    pub fn with_message_listener(
        self,
        on_messages: impl Fn(Vec<Message>) + Send + Sync + 'static,
    ) -> Self {
        Self { on_messages: Some(Arc::new(on_messages)), ..self }
    }

    /// Returns the end of the time budget, if it starts now.
    fn start_time_budget(&self) -> Option<Instant> {
        self.time_budget.and_then(|budget| Instant::now().checked_add(budget))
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

impl Client {
    /// Downloads, verifies and trial-decrypts every mailbox of the profile, each on its own
    /// connection: the own one at once, and the reply mailboxes within 3 s.
    ///
    /// It is for a person who asks. Servers can link mailboxes that are often read together, so an
    /// app's wake-ups call [`Self::sync`]. A download that exceeds the bound of the page queue ends
    /// stale, and the next call continues it.
    pub async fn fetch(&self, options: &FetchOptions) -> Result<FetchReport, Error> {
        let downloads = &Downloads::default();
        let fetch =
            |client: Self| async move { client.read_all_mailboxes(options, downloads).await };
        self.run_within_budget(options.time_budget, downloads, fetch).await
    }

    /// Like [`Self::fetch`] for the own mailbox and the reply mailboxes that are due, each 4 hours
    /// on average and a day at most after its last check. The result is fresh if those are.
    /// [`Completeness::get_next_sync_ms`](crate::Completeness::get_next_sync_ms) says when to call
    /// it again.
    ///
    /// A profile without an address reads its [random mailbox](Mailbox::Random). Every sync also makes one
    /// upload, which is a [queued note](Self::queue_draft) or padding, so it takes 4 s at least and needs a
    /// time budget of about 15 s. A sync with a queued note can return later, so never let the time of the
    /// next one depend on that, or on the queue.
    ///
    /// It also collects the receipts that are due, as [`Self::resolve_outbox`] does.
    ///
    /// A congested relay can [defer](FetchReport::is_deferred) it by up to 10 minutes, but not twice in
    /// a row.
    pub async fn sync(&self, options: &FetchOptions) -> Result<FetchReport, Error> {
        let downloads = &Downloads::default();
        let sync = |client: Self| async move {
            let listing = client.create_listing();
            let read = client.read_due_mailboxes(options, downloads, listing.clone());
            client.return_report(client.store_transitions_during(read).await?, listing).await
        };
        self.run_within_budget(options.time_budget, downloads, sync).await
    }

    async fn read_all_mailboxes(
        &self,
        options: &FetchOptions,
        downloads: &Downloads,
    ) -> Result<FetchReport, Error> {
        let listing = self.create_listing();
        let can_confirm =
            matches!(self.reporting, Reporting::OnReturn) && options.on_messages.is_none();
        let deadline = options.start_time_budget();
        let plan = self.plan_fetch(Selection::All, options).await?;
        match self
            .read_mailboxes(plan, deadline, options, downloads, listing.clone(), can_confirm)
            .await?
        {
            (report, None) => self.return_report(report, listing).await,
            (report, Some(guard)) => {
                guard.keep();
                Ok(report)
            }
        }
    }

    async fn read_due_mailboxes(
        &self,
        options: &FetchOptions,
        downloads: &Downloads,
        listing: Option<Listing>,
    ) -> Result<FetchReport, Error> {
        let deadline = options.start_time_budget();
        let (prepared, download_deadline) =
            (self.prepare_sync().await?, get_download_deadline(deadline));
        let mut plan = self.plan_fetch(Selection::Due, options).await?;
        let was_deferred = self.has_deferred_sync().await?;
        let is_deferrable = plan.is_deferrable && !was_deferred;
        plan.first_operation = self.connect_in_background(is_deferrable, download_deadline).await;
        if let Err(Postponement::Deferred(_)) = plan.first_operation {
            self.set_deferred_sync(true).await?;
        }
        let is_postponed = plan.first_operation.is_err();
        let read = Box::pin(async {
            Ok(self.read_mailboxes(plan, deadline, options, downloads, listing, false).await?.0)
        });
        if is_postponed {
            return Ok(self.skip_upload(read.await?).await);
        }
        let report = self.upload_during(read, prepared, download_deadline, downloads).await?;
        if was_deferred {
            // An error must not discard the report's messages, and only prevents the next deferral.
            let _ = self.set_deferred_sync(false).await;
        }
        Ok(report)
    }

    async fn plan_fetch(
        &self,
        selection: Selection,
        options: &FetchOptions,
    ) -> Result<ReadPlan, Error> {
        // Without a time budget, a fetch decrypts the whole page queue.
        let credit_count = match options.time_budget {
            Some(time_budget) => self.count_fetch_decryptions(time_budget),
            None => u64::MAX,
        };
        let is_interactive = selection == Selection::All;
        let selection = options.mailbox.map_or(selection, Selection::One);
        let mut plan = self.plan_read(selection, credit_count).await?;
        if let Some(first_target) = plan.targets.first_mut() {
            first_target.is_interactive = is_interactive;
        }
        Ok(plan)
    }

    /// Also returns a guard if the last commit has confirmed the messages, which needs `can_confirm`.
    async fn read_mailboxes(
        &self,
        plan: ReadPlan,
        deadline: Option<Instant>,
        options: &FetchOptions,
        downloads: &Downloads,
        listing: Option<Listing>,
        can_confirm: bool,
    ) -> Result<(FetchReport, Option<ReportGuard>), Error> {
        let progress = Mutex::new(FetchProgress::default());
        let update_progress = |update: &dyn Fn(&mut FetchProgress)| {
            let mut progress = progress.lock();
            update(&mut progress);
            options.on_progress.iter().for_each(|on_progress| on_progress(*progress));
        };
        let create_preview = |listener| Arc::new(Preview::new(self.profile.clone(), listener));
        let preview = options.on_messages.clone().map(create_preview);

        let (sender, receiver) = mpsc::unbounded_channel();
        let download_deadline = get_download_deadline(deadline);
        let admission = Admission::new();
        let download = self.run_session(plan, download_deadline, &admission, &sender, |step| {
            update_progress(&|progress| match step {
                DownloadStep::Announced(count) => progress.total_count += count,
                DownloadStep::Downloaded(count) => progress.downloaded_count += count,
            })
        });
        let download = download.map(|end| drop(downloads.send_replace(Some(end.result))));
        let process = async {
            let consumer = Consumer::Fetch { deadline, preview: preview.clone(), can_confirm };
            let mut pipeline = Pipeline::start(self, consumer, listing, receiver).await?;
            loop {
                match pipeline.wait_for_event().await? {
                    PipelineEvent::Decrypted(count) => {
                        update_progress(&|progress| progress.decrypted_count += count)
                    }
                    PipelineEvent::Summarized(summary) => {
                        let session = pipeline.take_stored_sessions().pop();
                        let session = session.expect("the summary of a fetch follows its session");
                        return Ok::<_, Error>((session, *summary));
                    }
                }
            }
        };
        let (session, mut summary) = tokio::join!(biased; download, process).1?;
        if let Some(failure) = session.find_failure() {
            return Err(failure.clone().into());
        }
        let guard = summary.guard.take();
        let report = FetchReport::new(session, summary);
        let Some(preview) = preview else { return Ok((report, guard)) };
        // An earlier call may have decrypted some of the report's messages.
        let show_rest = move || {
            preview.show_messages(&report.messages);
            report
        };
        Ok((run_blocking(show_rest).await, guard))
    }
}

fn get_download_deadline(deadline: Option<Instant>) -> Instant {
    deadline.unwrap_or_else(|| Instant::now() + MAX_CALL_DURATION)
}
