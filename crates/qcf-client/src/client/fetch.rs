//! One fetch: the download and the decryption of a mailbox, side by side.

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

use super::{Client, download::Downloaded};
use crate::{
    Error, Mailbox, Message,
    core::{FetchEvent, Freshness, LogRange, Traffic},
};

/// How to fetch. The default reads the first of
/// [`Profile::list_mailboxes`](crate::Profile::list_mailboxes) to its end.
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
    pub mailbox: Mailbox,
    /// Fresh only if every record up to a fresh checkpoint was downloaded and trial-decrypted.
    pub freshness: Freshness,
    /// The agreed time of the checkpoint, in Unix milliseconds.
    pub time_ms: u64,
    /// The positions that were downloaded, oldest period first.
    pub logs: Vec<LogRange>,
    /// The messages that are new to the profile. They are in its inbox too.
    pub messages: Vec<Message>,
    /// Periods that the servers deleted before this profile had read them to their end. Reported
    /// once.
    pub missed_periods: Range<u32>,
    /// Present for [`Mailbox::Own`].
    pub key_status: Option<KeyStatus>,
    pub traffic: Traffic,
}

/// Whether the user must register again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyStatus {
    Valid,
    /// The current period is the last with a key. It ends at this agreed time, in Unix
    /// milliseconds.
    Expiring {
        end_ms: u64,
    },
    /// New requests cannot be read.
    Expired,
}

impl FetchOptions {
    /// Reads `mailbox`. Fetching several mailboxes one after another links them; [`Client::watch`]
    /// does not.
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
    /// Downloads, verifies and trial-decrypts one mailbox from its cursor.
    pub async fn fetch(&self, options: &FetchOptions) -> Result<FetchReport, Error> {
        let deadline = options.time_budget.and_then(|budget| Instant::now().checked_add(budget));
        let progress = Mutex::new(FetchProgress::default());
        let update_progress = |update: &dyn Fn(&mut FetchProgress)| {
            let mut progress = progress.lock();
            update(&mut progress);
            options.on_progress.iter().for_each(|on_progress| on_progress(*progress));
        };
        let spooled = Notify::new();
        let (end_sender, mut end_receiver) = oneshot::channel::<()>();

        let download = async {
            let _end_sender = end_sender;
            self.download_mailbox(options.mailbox, deadline, &spooled, |event| {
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
            let (mut messages, mut has_download_ended) = (Vec::new(), false);
            while deadline.is_none_or(|deadline| Instant::now() < deadline) {
                match self.decrypt_batch().await? {
                    Some(batch) => {
                        messages.extend(batch.messages);
                        update_progress(&|progress| progress.decrypted_count += batch.record_count);
                    }
                    None if has_download_ended => break,
                    None => tokio::select! {
                        () = spooled.notified() => {}
                        _ = &mut end_receiver => has_download_ended = true,
                    },
                }
            }
            Ok(messages)
        };
        let (downloaded, messages) = tokio::try_join!(download, decryption)?;

        let is_spool_empty = self.erase_unneeded_keys(&downloaded).await?;
        let is_cut_short =
            !is_spool_empty && deadline.is_some_and(|deadline| Instant::now() >= deadline);
        let report = self.create_report(downloaded, messages);
        Ok(FetchReport {
            freshness: if is_cut_short { Freshness::Stale } else { report.freshness },
            ..report
        })
    }

    pub(super) fn create_report(
        &self,
        downloaded: Downloaded,
        messages: Vec<Message>,
    ) -> FetchReport {
        let Downloaded { mailbox, fetched, missed_periods, last_key_period, traffic } = downloaded;
        let (schedule, time_ms) =
            (*self.core.get_network().get_schedule(), fetched.snapshot.get_time_ms());
        let key_status = last_key_period.map(|last_period| {
            match schedule.get_period(time_ms).cmp(&last_period) {
                std::cmp::Ordering::Less => KeyStatus::Valid,
                std::cmp::Ordering::Equal => {
                    KeyStatus::Expiring { end_ms: schedule.get_period_end_ms(last_period) }
                }
                std::cmp::Ordering::Greater => KeyStatus::Expired,
            }
        });
        FetchReport {
            mailbox,
            freshness: fetched.freshness,
            time_ms,
            logs: fetched.logs,
            messages,
            missed_periods,
            key_status,
            traffic,
        }
    }
}
