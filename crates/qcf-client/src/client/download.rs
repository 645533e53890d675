//! The network half of a fetch: from a mailbox's cursors to verified pages in the profile.
//!
//! From its first call to its last, a download never waits for the profile, whose lock decryption
//! holds for longer when records match.

use qcf_protocol::VerifiedPage;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, timeout_at},
};

use super::Client;
use crate::{
    Error, InputError, Mailbox,
    core::{FetchEvent, FetchPlan, Freshness, Operation, PositionSearch, TimeoutError, Traffic},
    profile::{
        DownloadEnd, DownloadScope, Identity, Selection, SpoolAllowance, StorageResult, Transaction,
    },
};

/// The updates that may wait in memory for the disk: 86 MB of pages. Later ones are dropped, which
/// makes the fetch stale.
const MAX_QUEUED_UPDATE_COUNT: usize = 1024;
/// The updates that one transaction stores.
const UPDATE_BATCH_SIZE: usize = 64;

/// What a download reads, fixed before its first call.
pub(super) struct Target {
    scope: DownloadScope,
    plan: FetchPlan,
    allowance: SpoolAllowance,
    /// The day boundary at which a reply mailbox starts and the search for it, if the mailbox has no
    /// cursor yet.
    start: Option<(u64, PositionSearch)>,
}

/// The result of [`Client::download_mailbox`].
pub(super) struct Downloaded {
    pub mailbox: Mailbox,
    /// Fresh only if every record up to a fresh head is stored.
    pub end: DownloadEnd,
    pub traffic: Traffic,
}

/// The progress of a download, on its way to the profile.
enum Update {
    Search { period: u32, search: PositionSearch },
    Page(VerifiedPage),
}

impl Target {
    pub fn get_round(&self) -> u64 {
        self.scope.round
    }
}

impl Client {
    /// Returns `None` if the profile has no mailbox for `selection`. `credit_count` is that of
    /// [`Transaction::get_spool_allowance`].
    pub(super) fn select_target(
        &self,
        transaction: &Transaction,
        selection: Selection,
        credit_count: u64,
    ) -> StorageResult<Option<Target>> {
        transaction.load_network(&self.core)?;
        let Some((subscription, round)) = transaction.select_subscription(selection)? else {
            return Ok(None);
        };
        let (network, mailbox) = (self.core.get_network(), subscription.mailbox);
        let (selector, last_period, start) = match mailbox {
            Mailbox::Own => {
                let Some(identity) = transaction.get::<Identity>(&())? else { return Ok(None) };
                (network.select_mailbox(&identity.address), identity.last_period, None)
            }
            Mailbox::Reply(_) => {
                let Some(request) = transaction.get_polled_request(mailbox)? else {
                    return Ok(None);
                };
                let ticket = request.key.get_ticket();
                let start = (ticket.get_polling_window().start, subscription.search);
                (
                    ticket.select_mailbox(),
                    request.get_last_period(network.get_schedule()),
                    subscription.cursors.is_empty().then_some(start),
                )
            }
        };
        let allowance = transaction.get_spool_allowance(credit_count)?;
        let plan = FetchPlan {
            periods: subscription.first_open_period..=last_period,
            cursors: subscription.cursors,
            max_record_count: allowance.record_count,
            ..FetchPlan::new(selector)
        };
        let scope = DownloadScope { mailbox, selection, round, last_period };
        Ok(Some(Target { scope, plan, allowance, start }))
    }

    /// Downloads `target` until `deadline`, and notifies `spooled` after each stored batch of pages.
    pub(super) async fn download_mailbox(
        &self,
        target: Target,
        deadline: Instant,
        spooled: &Notify,
        on_event: impl FnMut(&FetchEvent),
    ) -> Result<Downloaded, Error> {
        let (scope, allowance) = (target.scope, target.allowance);
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_UPDATE_COUNT);
        let download = async {
            // The end of this block drops the operation, which closes its connection.
            let operation = self.core.start_operation();
            let end = run_download(&operation, target, deadline, sender, on_event).await;
            Ok((end, operation.get_traffic()))
        };
        let store = self.store_updates(scope.mailbox, allowance, receiver, spooled);
        let ((end, traffic), ()) = tokio::try_join!(self.store_links_during(download), store)?;

        let (network, stored_end) = (self.core.get_network(), end.clone().ok());
        let finished = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(&network)?;
                transaction.finish_download(&scope, network.get_schedule(), stored_end.as_ref())
            })
        });
        let freshness = if finished.await? { Freshness::Fresh } else { Freshness::Stale };
        Ok(Downloaded { mailbox: scope.mailbox, end: DownloadEnd { freshness, ..end? }, traffic })
    }

    async fn store_updates(
        &self,
        mailbox: Mailbox,
        allowance: SpoolAllowance,
        mut receiver: mpsc::Receiver<Update>,
        spooled: &Notify,
    ) -> Result<(), Error> {
        loop {
            let mut updates = Vec::new();
            if receiver.recv_many(&mut updates, UPDATE_BATCH_SIZE).await == 0 {
                return Ok(());
            }
            let client = self.clone();
            let store = move |_: &_| client.store_batch(mailbox, allowance, &updates);
            self.profile.run_blocking(store).await?;
            spooled.notify_one();
        }
    }

    fn store_batch(
        &self,
        mailbox: Mailbox,
        allowance: SpoolAllowance,
        updates: &[Update],
    ) -> Result<(), Error> {
        let write_updates = |updates: &[Update]| {
            self.profile.write(|transaction| {
                // Names and notices in these pages may be signed by the latest roster.
                transaction.store_network(&self.core.get_network())?;
                updates.iter().try_for_each(|update| match update {
                    Update::Search { period, search } => {
                        transaction.store_search(mailbox, *period, *search)
                    }
                    Update::Page(page) => transaction.spool_page(mailbox, page, allowance),
                })
            })
        };
        match write_updates(updates) {
            // The disk may hold less than it reported, as under a quota. The download goes on into
            // memory, while the pages pass through the spool one at a time.
            Err(error) if error.is_io_error() => updates.chunks(1).try_for_each(|update| {
                while self.run_batch()?.is_some() {}
                Ok(write_updates(update)?)
            }),
            result => Ok(result?),
        }
    }
}

/// Fails only if no server shows a checkpoint.
async fn run_download(
    operation: &Operation,
    Target { mut plan, start, .. }: Target,
    deadline: Instant,
    sender: mpsc::Sender<Update>,
    mut on_event: impl FnMut(&FetchEvent),
) -> Result<DownloadEnd, TimeoutError> {
    let time_budget = deadline.saturating_duration_since(Instant::now());
    let mut search_time_ms = None;
    let fetch = async {
        if let Some((time_ms, search)) = start {
            let period = *plan.periods.start();
            let on_step = |search, checkpoint_time_ms| {
                search_time_ms = Some(checkpoint_time_ms);
                let _ = sender.try_send(Update::Search { period, search });
            };
            let search = operation.find_position(&plan.selector, period, time_ms, search, on_step);
            let position = timeout_at(deadline, search).await.unwrap_or(Err(TimeoutError {
                subject: "the start of the mailbox",
                timeout: time_budget,
                last_fault: None,
            }))?;
            plan.cursors.insert(period, position);
        }
        plan.time_budget = Some(deadline.saturating_duration_since(Instant::now()));
        let on_event = |event| {
            on_event(&event);
            if let FetchEvent::Page(page) = event {
                let _ = sender.try_send(Update::Page(page));
            }
        };
        operation.fetch(&plan, on_event).await
    };
    match (fetch.await, search_time_ms) {
        (Ok(fetched), _) => {
            let time_ms = fetched.mailbox_heads.get_time_ms();
            Ok(DownloadEnd { freshness: fetched.freshness, time_ms, logs: fetched.logs })
        }
        (Err(_), Some(time_ms)) => {
            Ok(DownloadEnd { freshness: Freshness::Stale, time_ms, logs: Vec::new() })
        }
        (Err(unanswered), None) => Err(unanswered),
    }
}

/// Returns why a profile has no mailbox for `selection`.
pub(super) fn describe_missing_mailbox(selection: Selection) -> InputError {
    match selection {
        Selection::Next => InputError::NoMailbox,
        Selection::Named(Mailbox::Own) | Selection::Scheduled(Mailbox::Own) => {
            InputError::NotRegistered
        }
        Selection::Named(_) | Selection::Scheduled(_) => InputError::NotPolled,
    }
}
