//! The downloads of one plan, side by side, each on its own connection.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    AgreedTime,
    download::Downloaded,
    page_queue::{AllowanceShares, QueueAllowance},
    plan::Target,
    schedule::draw_start_delays,
};
use crate::{
    Client, Error, Freshness,
    core::{FetchEvent, Traffic},
};

/// Further downloads of a call wait for one of these to end.
const MAX_CONNECTION_COUNT: usize = 16;

/// What the network half of a call has done.
#[derive(Default)]
pub(super) struct SessionResult {
    pub downloads: Vec<Downloaded>,
    /// The downloads that did not start, because the time budget had ended or no server answered.
    pub skipped_count: usize,
    /// That of a sync which had to ask for the agreed time.
    pub checkpoint_traffic: Traffic,
}

/// What the downloads of one call share.
struct Session<'a, F> {
    client: &'a Client,
    deadline: Instant,
    allowance: QueueAllowance,
    shares: Mutex<AllowanceShares>,
    connections: Semaphore,
    /// The agreed time of the first download to end.
    time_ms: watch::Sender<Option<u64>>,
    page_queued: &'a Notify,
    on_event: F,
}

impl SessionResult {
    /// Returns whether every mailbox that the call had to read is stored up to a fresh head.
    pub fn is_fresh(&self) -> bool {
        let is_fresh = |it: &Downloaded| it.get_freshness() == Freshness::Fresh;
        self.skipped_count == 0 && self.downloads.iter().all(is_fresh)
    }
}

impl Client {
    /// Downloads `targets` until `deadline`, and notifies `page_queued` after each stored batch of
    /// pages. Fails with [`Error::Unanswered`] if no server shows any checkpoint.
    pub(super) async fn run_session(
        &self,
        targets: Vec<Target>,
        allowance: QueueAllowance,
        deadline: Instant,
        page_queued: &Notify,
        on_event: impl Fn(&FetchEvent),
    ) -> Result<SessionResult, Error> {
        let shares = AllowanceShares::new(allowance, targets.len(), MAX_CONNECTION_COUNT);
        let session = Session {
            client: self,
            deadline,
            allowance,
            shares: Mutex::new(shares),
            connections: Semaphore::new(MAX_CONNECTION_COUNT),
            time_ms: watch::Sender::new(None),
            page_queued,
            on_event,
        };
        let (immediate, mut deferred): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|target| target.due_time_ms.is_none());
        let mut result = SessionResult::default();
        if immediate.is_empty() && !deferred.is_empty() {
            session.fetch_time(&mut result).await?;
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
            // The zero delay stands for the call that gave the time.
            let delays = session.draw_start_delays(deferred.len() + 1).split_off(1);
            session.run_downloads(deferred, delays).await
        };
        let (immediate_results, deferred_results) = tokio::join!(run_immediate, run_deferred);
        for downloaded in immediate_results.into_iter().chain(deferred_results) {
            match downloaded? {
                Some(downloaded) => result.downloads.push(downloaded),
                None => result.skipped_count += 1,
            }
        }
        match result.downloads.first().map(|downloaded| &downloaded.end) {
            Some(Err(unanswered)) if result.downloads.iter().all(|it| it.end.is_err()) => {
                Err(unanswered.clone().into())
            }
            _ => Ok(result),
        }
    }
}

impl<F: Fn(&FetchEvent)> Session<'_, F> {
    /// Gets the agreed time without naming a mailbox, since no result depends on the device's clock.
    async fn fetch_time(&self, result: &mut SessionResult) -> Result<(), Error> {
        let Client { core, profile, .. } = self.client;
        let fetch_checkpoint = async {
            let operation = core.start_operation();
            let checkpoint = timeout_at(self.deadline, operation.get_fresh_checkpoint()).await;
            result.checkpoint_traffic = operation.get_traffic();
            checkpoint
        };
        let Ok(checkpoint) = self.client.store_links_during(fetch_checkpoint).await else {
            result.skipped_count += 1;
            return Ok(());
        };
        let (schedule, time_ms) = (*core.get_network().get_schedule(), checkpoint?.get_time_ms());
        self.publish_time(time_ms);
        let stored = profile.run_blocking(move |profile| {
            profile.write(|transaction| transaction.advance_time(AgreedTime { schedule, time_ms }))
        });
        Ok(stored.await?)
    }

    fn publish_time(&self, time_ms: u64) {
        self.time_ms.send_modify(|published| *published = published.or(Some(time_ms)));
    }

    fn draw_start_delays(&self, mailbox_count: usize) -> Vec<Duration> {
        let time_budget = self.deadline.saturating_duration_since(Instant::now());
        draw_start_delays(mailbox_count, time_budget, &mut self.client.core.create_schedule_rng())
    }

    /// A failure of one download does not end the others, which the servers would see.
    async fn run_downloads(
        &self,
        targets: Vec<Target>,
        delays: Vec<Duration>,
    ) -> Vec<Result<Option<Downloaded>, Error>> {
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
    async fn run_download(&self, mut target: Target) -> Result<Option<Downloaded>, Error> {
        let is_queued = self.connections.available_permits() == 0;
        let connection = self.connections.acquire().await;
        // A queued download has seen another one end. If that got no checkpoint, this one would
        // only wait for the same timeout.
        let is_unreachable = is_queued && self.time_ms.borrow().is_none();
        if is_unreachable || Instant::now() >= self.deadline {
            return Ok(None);
        }
        let reserved_count = self.shares.lock().reserve_records(target.scope.mailbox);
        target.fetch_plan.max_record_count = reserved_count;
        let on_disconnect = |downloaded: &Downloaded| {
            if let Ok(end) = &downloaded.end {
                self.publish_time(end.time_ms);
            }
            self.shares.lock().release_records(reserved_count, downloaded.count_records());
            drop(connection);
        };
        let Self { client, allowance, deadline, page_queued, on_event, .. } = self;
        client
            .download_mailbox(target, *allowance, *deadline, page_queued, on_event, on_disconnect)
            .await
            .map(Some)
    }
}
