//! Polling every mailbox of a profile on schedules that do not link them.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::{Client, download::Downloaded};
use crate::{Error, FetchReport, Mailbox, Message, core::Unanswered, retry::draw_poisson_interval};

/// How often a watch looks for mailboxes that other commands have added to the profile.
const RESCAN_INTERVAL: Duration = Duration::from_secs(1);

/// What [`Client::watch`] reports.
#[derive(Debug)]
#[non_exhaustive]
pub enum WatchEvent {
    /// Messages that are new to the profile.
    Messages(Vec<Message>),
    /// A download has ended. Its messages come as [`Self::Messages`], not in this report.
    Fetched(Box<FetchReport>),
    /// No server answered. The mailbox is fetched again at its next time.
    Unreachable(Mailbox, Unanswered),
}

/// What the schedule and the decryption of one watch share.
struct Watch<F> {
    on_event: F,
    spooled: Notify,
    /// The last download of each mailbox, until the keys that it made unneeded are erased.
    downloads: Mutex<BTreeMap<Mailbox, Downloaded>>,
}

impl Client {
    /// Fetches every mailbox of the profile until the future is dropped or the profile fails.
    ///
    /// Each mailbox has its own Poisson schedule with a mean of `mean_interval`, and each fetch its
    /// own connection and nonces. `on_event` must return at once, or messages would delay the
    /// schedule.
    pub async fn watch(
        &self,
        mean_interval: Duration,
        on_event: impl Fn(WatchEvent) + Sync,
    ) -> Result<Infallible, Error> {
        let watch = Watch { on_event, spooled: Notify::new(), downloads: Mutex::default() };
        tokio::select! {
            result = self.run_schedules(&watch, mean_interval) => result,
            result = self.run_decryption(&watch) => result,
        }
    }

    async fn run_schedules(
        &self,
        watch: &Watch<impl Fn(WatchEvent)>,
        mean_interval: Duration,
    ) -> Result<Infallible, Error> {
        let mut scheduled = BTreeSet::new();
        let mut schedules = FuturesUnordered::new();
        let mut is_first_scan = true;
        loop {
            let rescan = async {
                if !is_first_scan {
                    tokio::time::sleep(RESCAN_INTERVAL).await;
                }
                self.profile.run_blocking(|profile| profile.list_mailboxes()).await
            };
            tokio::select! {
                Some(result) = schedules.next() => drop(scheduled.remove(&result?)),
                mailboxes = rescan => {
                    let mailboxes = mailboxes?;
                    // A single mailbox cannot be linked to another, so its first fetch need not wait.
                    let starts_at_once = std::mem::take(&mut is_first_scan) && mailboxes.len() == 1;
                    for mailbox in mailboxes.into_iter().filter(|mailbox| scheduled.insert(*mailbox)) {
                        schedules.push(self.poll_mailbox(watch, mailbox, mean_interval, starts_at_once));
                    }
                }
            }
        }
    }

    /// Returns `mailbox` once the profile no longer reads it.
    async fn poll_mailbox(
        &self,
        watch: &Watch<impl Fn(WatchEvent)>,
        mailbox: Mailbox,
        mean_interval: Duration,
        mut starts_at_once: bool,
    ) -> Result<Mailbox, Error> {
        let mut rng = self.core.create_schedule_rng();
        loop {
            if !std::mem::take(&mut starts_at_once) {
                let interval = draw_poisson_interval(mean_interval, &mut rng);
                sleep_until(Instant::now() + interval).await;
            }
            match self.download_mailbox(Some(mailbox), None, &watch.spooled, |_| {}).await {
                Ok(downloaded) => {
                    watch.downloads.lock().insert(mailbox, downloaded.clone());
                    watch.spooled.notify_one();
                    (watch.on_event)(WatchEvent::Fetched(Box::new(
                        self.create_report(downloaded, Vec::new()),
                    )));
                }
                Err(Error::Unanswered(unanswered)) => {
                    (watch.on_event)(WatchEvent::Unreachable(mailbox, unanswered))
                }
                Err(Error::Input(_)) => return Ok(mailbox),
                Err(error) => return Err(error),
            }
        }
    }

    async fn run_decryption(
        &self,
        watch: &Watch<impl Fn(WatchEvent)>,
    ) -> Result<Infallible, Error> {
        loop {
            let downloads = std::mem::take(&mut *watch.downloads.lock());
            while let Some(batch) = self.decrypt_batch().await? {
                if !batch.messages.is_empty() {
                    (watch.on_event)(WatchEvent::Messages(batch.messages));
                }
            }
            for downloaded in downloads.values() {
                self.erase_unneeded_keys(downloaded).await?;
            }
            watch.spooled.notified().await;
        }
    }
}
