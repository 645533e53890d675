//! Polling every mailbox of a profile on schedules that do not link them.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    commit::{Summary, Update},
    pending_downloads::{PendingDownload, PendingDownloads},
    pipeline::{Consumer, Pipeline, PipelineEvent},
    plan::{ReadPlan, Selection},
    poll_admission::PollAdmission,
    session::SessionEnd,
};
use crate::{
    Client, Error, FetchReport, Listing, Mailbox, Message, OutboxEntry, ProfileError,
    ProfileErrorKind,
    core::{FetchPlan, MAX_CALL_DURATION, TimeoutError},
    retry::draw_poisson_interval,
};

/// How often a watch looks for mailboxes that other commands have added to the profile.
const RESCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The least time from a skipped poll to the next of its mailbox, also with a `mean_interval` of zero.
const MIN_SKIPPED_INTERVAL: Duration = Duration::from_millis(100);

/// What [`Client::watch`] reports.
#[derive(Debug)]
#[non_exhaustive]
pub enum WatchEvent {
    /// Messages that no earlier fetch or watch has reported.
    Messages(Vec<Message>),
    /// A download has ended and is decrypted. Its messages came as [`Self::Messages`], and are not in
    /// this report, whose `freshness` is that of its mailbox alone.
    Fetched(Box<FetchReport>),
    /// No server answered. The mailbox is fetched again at its next time.
    Unreachable(Mailbox, TimeoutError),
    /// The watch has collected the answer to a send, which now has a final status.
    SendFinished(Box<OutboxEntry>),
}

/// What the schedule and the decryption of one watch share.
struct Watch<F> {
    on_event: F,
    updates: mpsc::UnboundedSender<Update>,
    /// The decryption time until this instant has been taken off the page queue's backlog.
    credited_until: Mutex<Instant>,
    poll_admission: Mutex<PollAdmission>,
}

impl Client {
    /// Fetches every mailbox and collects receipts until the future is dropped or the profile fails.
    /// It waits for a profile that another process has locked.
    ///
    /// Each mailbox has its own Poisson schedule with a mean of `mean_interval`, and each fetch its
    /// own connection and nonces. On a slow link, a fetch is skipped while another runs. `on_event` must return at once, or messages would delay the
    /// schedule.
    pub async fn watch(
        &self,
        mean_interval: Duration,
        on_event: impl Fn(WatchEvent) + Sync,
    ) -> Result<Infallible, Error> {
        let listing = self.create_listing();
        loop {
            match self.run_watch(mean_interval, &listing, &on_event).await {
                // As after a cancellation, the next run continues from what is stored.
                Err(Error::Profile(ProfileError { kind: ProfileErrorKind::Locked, .. })) => {
                    tokio::time::sleep(RESCAN_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    async fn run_watch(
        &self,
        mean_interval: Duration,
        listing: &Option<Listing>,
        on_event: &(impl Fn(WatchEvent) + Sync),
    ) -> Result<Infallible, Error> {
        self.profile
            .run_blocking(|profile| profile.write(|transaction| transaction.mark_all_due()))
            .await?;
        let (updates, receiver) = mpsc::unbounded_channel();
        let watch = Watch {
            on_event,
            updates,
            credited_until: Mutex::new(Instant::now()),
            poll_admission: Mutex::default(),
        };
        let report_entry = |entry| (watch.on_event)(WatchEvent::SendFinished(entry));
        tokio::select! {
            never = self.collect_receipts_on_schedule(report_entry) => match never {},
            result = self.run_schedules(&watch, mean_interval) => result,
            result = self.report_events(&watch, listing, receiver) => result,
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
                let snapshot = self.profile.run_blocking(|profile| profile.get_snapshot()).await;
                snapshot.map(|it| {
                    Vec::from_iter(it.rows.list_subscriptions().iter().map(|it| it.mailbox))
                })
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
        let (mut poll_time, mut pending_downloads) = (Instant::now(), PendingDownloads::default());
        let mut pending_due_time_ms = None;
        loop {
            if !std::mem::take(&mut starts_at_once) {
                // Each time follows from the one before, and not from the end of the last download,
                // which can wait for a commit and so for decryption.
                poll_time += draw_poisson_interval(mean_interval, &mut rng);
                while poll_time < Instant::now() && !mean_interval.is_zero() {
                    poll_time += draw_poisson_interval(mean_interval, &mut rng);
                }
                sleep_until(poll_time).await;
            }
            if !watch.poll_admission.lock().check_poll(mailbox) {
                poll_time = Instant::now() + MIN_SKIPPED_INTERVAL;
                continue;
            }
            pending_downloads.remove_committed();
            let mut plan = match self.plan_poll(watch, mailbox).await {
                Ok(plan) if plan.targets.first().is_some_and(|it| it.scope.mailbox == mailbox) => {
                    plan
                }
                Ok(_) | Err(Error::Input(_)) => {
                    watch.poll_admission.lock().remove_mailbox(mailbox);
                    return Ok(mailbox);
                }
                Err(error) => return Err(error),
            };
            // Planning can wait for the disk, and must hold up no other poll.
            let Some(admission) = watch.poll_admission.lock().admit_poll(mailbox) else {
                let _ = watch.updates.send(Update::Credit(plan.allowance));
                poll_time = Instant::now() + MIN_SKIPPED_INTERVAL;
                continue;
            };
            let deadline = Instant::now() + MAX_CALL_DURATION;
            plan.targets[0].scope.pending_due_time_ms = pending_due_time_ms;
            let scope = plan.targets[0].scope;
            let FetchPlan { periods, cursors, .. } = &mut plan.targets[0].fetch_plan;
            pending_downloads.advance_cursors(*periods.start(), cursors);
            let start_cursors = cursors.clone();
            let SessionEnd {
                cursors: end_cursors, checked_time_ms, has_reached_limit, stored, ..
            } = self.run_session(plan, deadline, &admission, &watch.updates, drop).await;
            watch.poll_admission.lock().finish_poll(admission);
            if let Some(time_ms) = checked_time_ms {
                pending_due_time_ms = Some(scope.get_due_time_ms(time_ms));
            }
            if has_reached_limit || mean_interval.is_zero() {
                // The next allowance needs this download's backlog, and nothing else paces the polls.
                let _ = stored.await;
            } else {
                pending_downloads
                    .add_download(PendingDownload { start_cursors, end_cursors, stored })
                    .await;
            }
        }
    }

    async fn plan_poll(
        &self,
        watch: &Watch<impl Fn(WatchEvent)>,
        mailbox: Mailbox,
    ) -> Result<ReadPlan, Error> {
        let credited_until = std::mem::replace(&mut *watch.credited_until.lock(), Instant::now());
        let credit_count = self.count_assured_decryptions(credited_until.elapsed());
        self.plan_read(Selection::One(mailbox), credit_count).await
    }

    async fn report_events(
        &self,
        watch: &Watch<impl Fn(WatchEvent)>,
        listing: &Option<Listing>,
        updates: mpsc::UnboundedReceiver<Update>,
    ) -> Result<Infallible, Error> {
        let mut pipeline = Pipeline::start(self, Consumer::Watch, listing.clone(), updates).await?;
        // The latest download of each mailbox, until every record is decrypted.
        let mut sessions = BTreeMap::new();
        loop {
            let PipelineEvent::Summarized(summary) = pipeline.wait_for_event().await? else {
                continue;
            };
            let Summary { messages, completeness, .. } = *summary;
            if let Some(listing) = listing.as_ref().filter(|_| !messages.is_empty()) {
                listing.record_return(&messages);
                (watch.on_event)(WatchEvent::Messages(messages));
                self.confirm_events(listing).await?;
            }
            for session in pipeline.take_stored_sessions() {
                let mailbox = session.first_mailbox;
                match session.find_failure() {
                    Some(failure) => {
                        (watch.on_event)(WatchEvent::Unreachable(mailbox, failure.clone()))
                    }
                    None => drop(sessions.insert(mailbox, session)),
                }
            }
            if completeness.untried_record_count > 0 {
                continue;
            }
            for session in std::mem::take(&mut sessions).into_values() {
                let summary = Summary::without_messages(completeness.clone());
                (watch.on_event)(WatchEvent::Fetched(Box::new(FetchReport::new(session, summary))));
            }
        }
    }
}
