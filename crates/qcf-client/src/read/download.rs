//! The network half of a fetch: from a mailbox's cursors to verified pages in the profile.
//!
//! From its first call to its last, a download never waits for the profile, whose lock decryption
//! holds for longer when records match.

use qcf_protocol::VerifiedPage;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use super::{page_queue::QueueAllowance, plan::Target, subscription::DownloadEnd};
use crate::{
    Client, Error, Mailbox,
    core::{FetchEvent, Freshness, Operation, TimeoutError, Traffic},
};

/// The updates that may wait in memory for the disk: 86 MB of pages. Later ones are dropped, which
/// makes the fetch stale.
const MAX_QUEUED_UPDATE_COUNT: usize = 8192;
/// The updates that one transaction stores.
const UPDATE_BATCH_SIZE: usize = 512;

/// The result of [`Client::download_mailbox`].
pub(super) struct Downloaded {
    pub mailbox: Mailbox,
    /// Fresh only if every record up to a fresh head is stored.
    pub end: Result<DownloadEnd, TimeoutError>,
    pub traffic: Traffic,
}

/// The progress of a download, on its way to the profile.
enum Update {
    Start { period: u32, position: u64 },
    Page(VerifiedPage),
}

impl Downloaded {
    pub fn get_freshness(&self) -> Freshness {
        self.end.as_ref().map_or(Freshness::Stale, |end| end.freshness)
    }

    pub fn count_records(&self) -> u64 {
        let ranges = self.end.iter().flat_map(|end| &end.logs);
        ranges.map(|range| range.positions.end - range.positions.start).sum()
    }
}

impl Client {
    /// Downloads `target` until `deadline`, and notifies `page_queued` after each stored batch of
    /// pages. Calls `on_disconnect` when the connection closes, before it waits for the profile.
    pub(super) async fn download_mailbox(
        &self,
        target: Target,
        allowance: QueueAllowance,
        deadline: Instant,
        page_queued: &Notify,
        on_event: impl FnMut(&FetchEvent),
        on_disconnect: impl FnOnce(&Downloaded),
    ) -> Result<Downloaded, Error> {
        let (scope, mailbox) = (target.scope, target.scope.mailbox);
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_UPDATE_COUNT);
        let download = async {
            let operation = self.core.start_operation();
            let end = run_download(&operation, target, deadline, sender, on_event).await;
            let downloaded = Downloaded { mailbox, end, traffic: operation.get_traffic() };
            drop(operation);
            on_disconnect(&downloaded);
            Ok(downloaded)
        };
        let store = self.store_updates(mailbox, allowance, receiver, page_queued);
        let (mut downloaded, ()) = tokio::try_join!(self.store_links_during(download), store)?;

        let (network, stored_end) = (self.core.get_network(), downloaded.end.clone().ok());
        let finished = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(&network)?;
                transaction.finish_download(&scope, network.get_schedule(), stored_end.as_ref())
            })
        });
        if let (false, Ok(end)) = (finished.await?, &mut downloaded.end) {
            end.freshness = Freshness::Stale;
        }
        Ok(downloaded)
    }

    async fn store_updates(
        &self,
        mailbox: Mailbox,
        allowance: QueueAllowance,
        mut receiver: mpsc::Receiver<Update>,
        page_queued: &Notify,
    ) -> Result<(), Error> {
        loop {
            let mut updates = Vec::new();
            if receiver.recv_many(&mut updates, UPDATE_BATCH_SIZE).await == 0 {
                return Ok(());
            }
            let client = self.clone();
            let store = move |_: &_| client.store_batch(mailbox, allowance, &updates);
            self.profile.run_blocking(store).await?;
            page_queued.notify_one();
        }
    }

    fn store_batch(
        &self,
        mailbox: Mailbox,
        allowance: QueueAllowance,
        updates: &[Update],
    ) -> Result<(), Error> {
        let write_updates = |updates: &[Update]| {
            self.profile.write(|transaction| {
                // Names and notices in these pages may be signed by the latest roster.
                transaction.store_network(&self.core.get_network())?;
                updates.iter().try_for_each(|update| match update {
                    Update::Start { period, position } => {
                        transaction.store_start(mailbox, *period, *position)
                    }
                    Update::Page(page) => transaction.enqueue_page(mailbox, page, allowance),
                })
            })
        };
        match write_updates(updates) {
            // The disk may hold less than it reported, as under a quota. The download goes on into
            // memory, while the pages pass through the page queue one at a time.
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
    Target { fetch_plan: mut plan, .. }: Target,
    deadline: Instant,
    sender: mpsc::Sender<Update>,
    mut on_event: impl FnMut(&FetchEvent),
) -> Result<DownloadEnd, TimeoutError> {
    plan.time_budget = Some(deadline.saturating_duration_since(Instant::now()));
    let on_event = |event| {
        on_event(&event);
        let _ = match event {
            FetchEvent::Start { log, position } => {
                sender.try_send(Update::Start { period: log.period, position })
            }
            FetchEvent::Page(page) => sender.try_send(Update::Page(page)),
            FetchEvent::Total(_) => Ok(()),
        };
    };
    let fetched = operation.fetch(&plan, on_event).await?;
    let time_ms = fetched.mailbox_heads.get_time_ms();
    Ok(DownloadEnd { freshness: fetched.freshness, time_ms, logs: fetched.logs })
}
