//! The task of one state transfer: copies the logs of a recent checkpoint from peers that may lie.
//!
//! Every page is verified against the checkpoint before it is stored, and logs only grow, so
//! whatever an interrupted transfer has stored is still right for the next one, even at another
//! checkpoint.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use qcf_consensus::{PeerKey, PeerSender, Runtime, Timeouts};
use qcf_protocol::{Checkpoint, LogId, Network};
use rand::seq::SliceRandom;
use tokio::sync::Notify;

use super::window::{Batch, Outcome, VerifiedPage, Window};
use crate::ledger::{Ledger, RecordIndex, Summary};
use crate::replica::{
    peers::{
        MAX_TRANSFERRING_WAIT, Peers,
        messages::{Query, QueryResponse},
    },
    storage::{
        disk::{Disk, has_deleted_period, spawn_blocking_task},
        repair::restore_state,
    },
    time::RoundTrips,
};

/// The peers asked for a summary at once. If a third of all are silent, so are these four 1% of the
/// time.
const SUMMARY_SOURCE_COUNT: usize = 4;
/// The wait for the pages of one query. Other peers are asked long before. Like the next timeout, it
/// counts only while the peer is not transferring.
const PAGES_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a summary, and for any page before the transfer starts over.
const PROGRESS_TIMEOUT: RoundTrips = RoundTrips(30.0);
/// The peer network takes 1.5 s to notice a slow message, whatever the round trip.
const MIN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
const TRANSFERRING_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The records between two syncs, and so about what a crash makes the server download again: 43 MB.
const SYNC_RECORD_COUNT: usize = 1 << 17;

pub struct Download {
    pub network: Arc<Network>,
    pub peers: Arc<Peers>,
    /// Every other member of the roster, each with whether it was heard recently.
    pub sources: Vec<(PeerKey, bool)>,
    pub disk: Disk,
    pub timeouts: Timeouts,
    /// The committed state before the transfer.
    pub base: Arc<Ledger>,
    pub min_height: u64,
    /// A state that the store holds but for some damage. It is tried before any peer's.
    pub stored_summary: Option<Arc<Summary>>,
    pub progress: Arc<Progress>,
}

/// The records that the logs hold, and those that they hold at the transfer's checkpoint.
#[derive(Debug, Default)]
pub struct Progress {
    pub copied_record_count: AtomicU64,
    pub total_record_count: AtomicU64,
    /// That of the verified summary, until the event loop takes it.
    pub checkpoint: Mutex<Option<Checkpoint>>,
    /// Whether some peer has supplied a summary.
    pub has_summary: AtomicBool,
    /// Ends the search for a summary, since `network` or `sources` is outdated.
    pub search_restart: Notify,
}

pub struct Transferred {
    pub checkpoint: Checkpoint,
    pub ledger: Ledger,
    /// The unexpired records that the base state lacked.
    pub index: RecordIndex,
}

impl Download {
    /// Returns `None` if no source supplies the summary or some page, as when the page's period was
    /// deleted meanwhile; the caller tries again.
    pub async fn run(mut self, mut context: impl Runtime) -> anyhow::Result<Option<Transferred>> {
        if let Some(summary) = self.stored_summary.clone()
            && let Some(restored) = self.restore_state(&context, summary).await?
        {
            return Ok(Some(restored));
        }
        self.sources.shuffle(&mut context);
        self.sources.sort_by_key(|&(_, is_live)| !is_live);
        let sources: Vec<_> = self.sources.iter().map(|&(key, _)| key).collect();
        let Some(summary) = self.find_summary(&context, &sources).await? else { return Ok(None) };
        self.progress.has_summary.store(true, Relaxed);
        *self.progress.checkpoint.lock() = Some(summary.checkpoint.clone());
        let Some(summary) = self.complete_summary(&context, &sources, summary).await? else {
            return Ok(None);
        };
        // The disk may have no room for the new periods beside the expired ones.
        let (disk, network, checkpoint) =
            (self.disk.clone(), self.network.clone(), summary.checkpoint.clone());
        let delete = move || disk.delete_expired_periods(&network, &checkpoint);
        spawn_blocking_task(&context, delete).await?;
        if !self.copy_logs(&context, &sources, &summary).await? {
            let height = summary.checkpoint.header.height;
            tracing::warn!(
                height,
                "no peer supplies the missing pages; starting the transfer again"
            );
            return Ok(None);
        }
        self.restore_state(&context, Arc::new(summary)).await
    }

    async fn restore_state(
        &self,
        context: &impl Runtime,
        summary: Arc<Summary>,
    ) -> anyhow::Result<Option<Transferred>> {
        restore_state(context, &self.disk, &self.network, &self.base, summary, self.timeouts).await
    }

    async fn find_summary(
        &self,
        context: &impl Runtime,
        sources: &[PeerKey],
    ) -> anyhow::Result<Option<Summary>> {
        let (timeout, start_time) = (self.get_progress_timeout(), context.current());
        let (mut unasked, mut answered) = (VecDeque::from(sources.to_vec()), Vec::new());
        let (mut queries, mut round_end_time) = (FuturesUnordered::new(), start_time + timeout);
        let mut query_limit = SUMMARY_SOURCE_COUNT;
        let max_limit = query_limit.max(self.network.get_config().roster.get_fault_limit() + 1);
        loop {
            while queries.len() < query_limit
                && let Some(source) = unasked.pop_front()
            {
                let query = self.send_query(context, source, Query::Summary, timeout);
                queries.push(query.map(move |response| (source, response)));
            }
            let next = tokio::select! {
                biased;
                next = queries.next() => next,
                () = self.progress.search_restart.notified() => return Ok(None),
                () = context.sleep_until(round_end_time) => {
                    // Faulty peers may be slow on purpose, and an honest one may have caught up.
                    if round_end_time < start_time + MAX_TRANSFERRING_WAIT
                        && self.is_any_transferring(sources)
                    {
                        query_limit = max_limit.min(query_limit + 1);
                        unasked.extend(answered.drain(..));
                    }
                    round_end_time += timeout;
                    continue;
                }
            };
            let Some((source, response)) = next else { return Ok(None) };
            answered.push(source);
            if let Some(QueryResponse::Summary(summary)) = response
                && summary.checkpoint.header.height >= self.min_height
            {
                let network = self.network.clone();
                let verify =
                    move || Ok(summary.verify_partial(&network).is_ok().then_some(*summary));
                if let Some(summary) = spawn_blocking_task(context, verify).await?
                    && !has_deleted_period(&self.network, &self.disk.store, &summary)
                {
                    return Ok(Some(summary));
                }
            }
        }
    }

    /// Fetches the heads that `summary` omits. Returns `None` if no source has those of some table.
    async fn complete_summary(
        &self,
        context: &impl Runtime,
        sources: &[PeerKey],
        mut summary: Summary,
    ) -> anyhow::Result<Option<Summary>> {
        for &source in sources {
            while let Some(&root) = summary.list_omitted_roots().first() {
                let query = Query::Heads { root };
                let response = self.send_query(context, source, query, self.get_progress_timeout());
                let Some(QueryResponse::Heads(heads)) = response.await else { break };
                let insert_heads = move || {
                    summary.insert_heads(&heads);
                    Ok(summary)
                };
                summary = spawn_blocking_task(context, insert_heads).await?;
                if summary.list_omitted_roots().contains(&root) {
                    tracing::warn!(peer = %source, "a peer sent invalid heads");
                    break;
                }
            }
        }
        Ok(summary.list_omitted_roots().is_empty().then_some(summary))
    }

    fn get_progress_timeout(&self) -> Duration {
        self.timeouts.scale(PROGRESS_TIMEOUT.0).max(MIN_PROGRESS_TIMEOUT)
    }

    fn is_any_transferring(&self, sources: &[PeerKey]) -> bool {
        sources.iter().any(|source| self.peers.is_transferring(source))
    }

    /// Returns `None` if `peer` refuses, or for `timeout` neither responds nor is transferring.
    async fn send_query(
        &self,
        context: &impl Runtime,
        peer: PeerKey,
        query: Query,
        timeout: Duration,
    ) -> Option<QueryResponse> {
        let response = self.peers.send_query(context, peer, query, MAX_TRANSFERRING_WAIT);
        let wait_for_silence = async {
            let mut deadline = context.current() + timeout;
            while context.current() < deadline {
                context.sleep(TRANSFERRING_POLL_INTERVAL).await;
                if self.peers.is_transferring(&peer) {
                    deadline = context.current() + timeout;
                }
            }
        };
        tokio::select! {
            biased;
            response = response => response,
            () = wait_for_silence => None,
        }
    }

    /// Returns whether the store now holds every log up to its head in `summary`.
    async fn copy_logs(
        &self,
        context: &impl Runtime,
        sources: &[PeerKey],
        summary: &Summary,
    ) -> anyhow::Result<bool> {
        let logs = summary
            .list_heads(&self.network)
            .map(|(log, head)| (log, *head, self.disk.store.get_length(log.period, log.mailbox)));
        let Progress { copied_record_count, total_record_count, .. } = &*self.progress;
        copied_record_count.store(0, Relaxed);
        total_record_count.store(0, Relaxed);
        let logs = logs.inspect(|(_, head, stored_length)| {
            copied_record_count.fetch_add(head.length.min(*stored_length), Relaxed);
            total_record_count.fetch_add(head.length, Relaxed);
        });
        let mut window = Window::new(logs, sources, self.timeouts.get_retry_interval());
        let (mut queries, mut syncs) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut progress_time, mut unsynced_count) = (context.current(), 0);
        let mut transferring_time = progress_time;
        // One append and one sync run at a time, beside the queries.
        let (mut appends, mut expired_ranges) =
            (FuturesUnordered::new(), BTreeMap::<_, Range<u64>>::new());
        let time_ms = summary.checkpoint.header.time_ms;
        while !window.is_finished() || !appends.is_empty() {
            let assignments = window.assign_batches(context.current());
            queries.extend(
                assignments.into_iter().map(|(peer, batch)| self.fetch_batch(context, peer, batch)),
            );
            let first = tokio::select! {
                biased;
                Some(result) = syncs.next() => {
                    result?;
                    None
                }
                Some(result) = appends.next() => {
                    let pages: Vec<VerifiedPage> = result?;
                    for VerifiedPage { request, page, .. } in pages {
                        copied_record_count.fetch_add(page.records.len() as u64, Relaxed);
                        unsynced_count += page.records.len();
                        if page.records.last().is_some_and(|record| record.is_expired(time_ms)) {
                            let range = expired_ranges.entry(request.log);
                            range.or_insert(request.start..request.end).end = request.end;
                        }
                    }
                    progress_time = context.current();
                    None
                }
                Some(result) = queries.next() => Some(result),
                () = context.sleep(self.timeouts.round_trip) => None,
            };
            for result in
                first.into_iter().chain(std::iter::from_fn(|| queries.next().now_or_never()?))
            {
                let (peer, batch, outcome) = result?;
                match outcome {
                    Outcome::Verified(ref pages) => {
                        progress_time = context.current();
                        let sizes = pages.iter().map(|it| borsh::object_length(&it.page));
                        self.peers.refund_received_bytes(&peer, sizes.sum::<Result<_, _>>()?);
                    }
                    Outcome::Invalid => tracing::warn!(%peer, "a peer sent invalid pages"),
                    Outcome::Unavailable => {}
                }
                window.record_outcome(&peer, &batch, outcome, context.current());
            }
            let now = context.current();
            if now < progress_time + MAX_TRANSFERRING_WAIT && self.is_any_transferring(sources) {
                transferring_time = now;
            }
            if appends.is_empty()
                && now > progress_time.max(transferring_time) + self.get_progress_timeout()
            {
                return Ok(false);
            }
            let pages = if appends.is_empty() { window.take_pages() } else { Vec::new() };
            if !pages.is_empty() {
                appends.push(self.store_pages(context, pages));
            }
            if unsynced_count >= SYNC_RECORD_COUNT && syncs.is_empty() {
                syncs.push(self.sync_store(context, std::mem::take(&mut expired_ranges)));
                unsynced_count = 0;
            }
        }
        syncs.next().await.transpose()?;
        Ok(true)
    }

    async fn fetch_batch(
        &self,
        context: &impl Runtime,
        peer: PeerKey,
        batch: Arc<Batch>,
    ) -> anyhow::Result<(PeerKey, Arc<Batch>, Outcome)> {
        match self
            .send_query(context, peer, Query::Pages(batch.requests.clone()), PAGES_TIMEOUT)
            .await
        {
            Some(QueryResponse::Pages(pages)) => {
                let verify = move || {
                    let outcome = batch.verify_pages(pages);
                    Ok((peer, batch, outcome))
                };
                spawn_blocking_task(context, verify).await
            }
            _ => Ok((peer, batch, Outcome::Unavailable)),
        }
    }

    /// Evicts `expired_ranges` afterwards, so that a long transfer reuses the same memory. The replay
    /// index is built from the other records.
    async fn sync_store(
        &self,
        context: &impl Runtime,
        expired_ranges: BTreeMap<LogId, Range<u64>>,
    ) -> anyhow::Result<()> {
        let store = self.disk.store.clone();
        let sync = move || {
            store.sync()?;
            expired_ranges.into_iter().for_each(|(log, range)| store.evict_records(log, range));
            Ok(())
        };
        spawn_blocking_task(context, sync).await
    }

    async fn store_pages(
        &self,
        context: &impl Runtime,
        pages: Vec<VerifiedPage>,
    ) -> anyhow::Result<Vec<VerifiedPage>> {
        let store = self.disk.store.clone();
        let append = move || {
            for VerifiedPage { request, page, leaves } in &pages {
                store.append_hashed(request.log, request.start, &page.records, leaves)?;
            }
            Ok(pages)
        };
        spawn_blocking_task(context, append).await
    }
}
