//! A fetch or a sync: the downloads and the decryption of a profile's mailboxes, side by side.

use std::{fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

use super::plan::{ReadPlan, Selection};
use crate::{
    Client, Error, FetchReport, Mailbox,
    core::{FetchEvent, MAX_CALL_DURATION},
};

/// How to fetch or sync. The default downloads for 15 minutes at most, and decrypts all that it has
/// downloaded.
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

impl FetchOptions {
    /// Reads only `mailbox`, and labels the result by that mailbox alone.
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

impl Client {
    /// Downloads, verifies and trial-decrypts every mailbox of the profile, each on its own
    /// connection: the own one at once, and the reply mailboxes within 3 s.
    ///
    /// It is for a person who asks. Servers can link mailboxes that are often read together, so an
    /// app's wake-ups call [`Self::sync`]. A download that exceeds the bound of the page queue ends
    /// stale, and the next call continues it.
    pub async fn fetch(&self, options: &FetchOptions) -> Result<FetchReport, Error> {
        self.read_mailboxes(Selection::All, options).await
    }

    /// Like [`Self::fetch`] for the own mailbox and the reply mailboxes that are due, each 4 hours
    /// on average and a day at most after its last check. The result is fresh if those are.
    /// [`Completeness::get_next_sync_ms`](crate::Completeness::get_next_sync_ms) says when to call
    /// it again.
    pub async fn sync(&self, options: &FetchOptions) -> Result<FetchReport, Error> {
        self.read_mailboxes(Selection::Due, options).await
    }

    async fn read_mailboxes(
        &self,
        selection: Selection,
        options: &FetchOptions,
    ) -> Result<FetchReport, Error> {
        let start = Instant::now();
        let deadline = options.time_budget.and_then(|budget| start.checked_add(budget));
        let has_time_left = || deadline.is_none_or(|deadline| Instant::now() < deadline);
        let progress = Mutex::new(FetchProgress::default());
        let update_progress = |update: &dyn Fn(&mut FetchProgress)| {
            let mut progress = progress.lock();
            update(&mut progress);
            options.on_progress.iter().for_each(|on_progress| on_progress(*progress));
        };
        // Without a time budget, a fetch decrypts the whole page queue.
        let credit_count = match options.time_budget {
            Some(time_budget) => self.count_fetch_decryptions(time_budget)?,
            None => u64::MAX,
        };
        let selection = options.mailbox.map_or(selection, Selection::One);
        let ReadPlan { selection, first_mailbox, targets, allowance } =
            self.plan_read(selection, credit_count).await?;
        let page_queued = Notify::new();
        let (end_sender, mut end_receiver) = oneshot::channel::<()>();

        let download = async {
            let _end_sender = end_sender;
            let deadline = deadline.unwrap_or(start + MAX_CALL_DURATION);
            self.run_session(targets, allowance, deadline, &page_queued, |event| {
                update_progress(&|progress| match event {
                    FetchEvent::Total(count) => progress.total_count = *count,
                    FetchEvent::Start { .. } => {}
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
                        () = page_queued.notified() => {}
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
            match self.summarize_profile(may_wait).await? {
                Some(summary) => break summary,
                // A concurrent command has queued more pages since the last batch.
                None => drop(self.decrypt_batch().await?),
            }
        };
        Ok(FetchReport::new(selection, first_mailbox, downloaded, summary))
    }
}
