//! Reading a mailbox from its cursors up to a fresh checkpoint.
//!
//! Logs only grow, so a page that verifies under any checkpoint is a prefix of the fresh one. The
//! download therefore starts under the first head that any server shows, during the wait for the
//! fresh checkpoint. This module holds no key: nothing that it does can depend on what decrypts.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use futures::future::OptionFuture;
use qcf_protocol::{
    LogId, MailboxSelector, VerifiedHead, VerifiedPage,
    constants::{CURSOR_ALIGNMENT, PAGE_RECORD_COUNT},
};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{
    MAX_CALL_DURATION, MailboxHeads, Operation, TimeoutError,
    download::Download,
    head_requests::{Arrival, HeadRequests},
};

/// A longer time budget might overflow the clock.
const MAX_TIME_BUDGET: Duration = Duration::from_secs(365 * 24 * 3600);

/// What to fetch.
#[derive(Clone, Debug)]
pub struct FetchPlan {
    pub selector: MailboxSelector,
    /// The periods to read, as far as the servers retain them.
    pub periods: RangeInclusive<u32>,
    /// The next unread position in each period; 0 for a period that is absent.
    pub cursors: BTreeMap<u32, u64>,
    /// Ends the fetch early, with the pages that have arrived. `None` means
    /// [`MAX_CALL_DURATION`].
    pub time_budget: Option<Duration>,
    /// If there are more records, the fetch ends stale at the last page boundary within this count.
    pub max_record_count: u64,
}

/// What a fetch reports while it runs.
#[derive(Debug)]
pub enum FetchEvent {
    /// The number of records to download has risen to this value.
    Total(u64),
    /// The next page of a log. The first starts at the cursor rounded down to a multiple of 32.
    Page(VerifiedPage),
}

/// Whether a fetch covers every receipt that was issued before it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Freshness {
    Fresh,
    /// The records are a gap-free prefix of the agreed log, but later ones may exist.
    Stale,
}

/// The positions of one log that a fetch has read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRange {
    pub log: LogId,
    /// Starts at the cursor, and ends at the new cursor.
    pub positions: Range<u64>,
}

/// The result of a fetch, with its evidence.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// Fresh only if `mailbox_heads` is fresh and every page up to it has arrived.
    pub freshness: Freshness,
    /// The fresh checkpoint, or else the highest one that a server showed.
    pub mailbox_heads: MailboxHeads,
    /// Oldest period first.
    pub logs: Vec<LogRange>,
}

/// The state of one log during a fetch.
struct LogProgress {
    read: Range<u64>,
    /// Where the next request for this log starts.
    enqueued_end: u64,
}

impl FetchPlan {
    /// Reads every retained period from position 0.
    pub fn new(selector: MailboxSelector) -> Self {
        Self {
            selector,
            periods: 0..=u32::MAX,
            cursors: BTreeMap::new(),
            time_budget: None,
            max_record_count: u64::MAX,
        }
    }
}

impl Operation {
    /// Downloads and verifies the records after the cursors. Fails only if no server shows a
    /// checkpoint.
    ///
    /// `on_event` must return at once: if it waited for decryption, the pace of the download would
    /// depend on what decrypts.
    pub async fn fetch(
        &self,
        plan: &FetchPlan,
        mut on_event: impl FnMut(FetchEvent),
    ) -> Result<Fetched, TimeoutError> {
        let mut timeout = plan.time_budget.unwrap_or(MAX_CALL_DURATION);
        let budget_end = Instant::now() + timeout.min(MAX_TIME_BUDGET);
        let stopwatch = self.start_stopwatch();
        match timeout_at(budget_end, self.connect("a checkpoint", stopwatch)).await {
            Ok(result) => result?,
            Err(_) => return Err(self.describe_slow_connection("a checkpoint", timeout)),
        }
        // Dropping the requests cancels their calls, once the fresh checkpoint has arrived or timed
        // out.
        let mut head_requests = Some(HeadRequests::new(self, &plan.selector, stopwatch));
        let mut download = Download::new(self);
        let mut best: Option<MailboxHeads> = None;
        let mut logs = BTreeMap::<LogId, LogProgress>::new();
        let (mut enqueued_count, mut total_count, mut first_period) = (0, 0, 0);

        while head_requests.is_some() || !download.is_idle() {
            // On a slow link, the fresh checkpoint may be queued behind pages.
            let may_time_out = download.is_idle();
            let wait_for_heads = head_requests
                .as_mut()
                .map(|head_requests| head_requests.wait_for_heads(may_time_out));
            let arrival = tokio::select! {
                biased;
                () = sleep_until(budget_end) => break,
                Some(arrival) = OptionFuture::from(wait_for_heads) => arrival,
                page = download.wait_for_page(), if !download.is_idle() => {
                    let Ok(page) = page else { break };
                    if let Some(log) = logs.get_mut(&page.get_head().get_log()) {
                        log.read.end = log.read.end.max(page.get_positions().end);
                    }
                    on_event(FetchEvent::Page(page));
                    continue;
                }
            };

            let Some(Arrival { server, mailbox_heads, first_latency }) = arrival else {
                timeout =
                    head_requests.map_or(timeout, |head_requests| head_requests.get_timeout());
                break;
            };
            head_requests.take_if(|_| mailbox_heads.nonce.is_some());
            download.add_source(server);
            if let Some(latency) = first_latency {
                download.expect_latency(latency);
            }
            // An old head may show a period that the servers have deleted since.
            let network = self.get_network();
            let retained_periods =
                network.get_schedule().get_retained_periods(mailbox_heads.get_time_ms());
            first_period = first_period.max(*retained_periods.start());
            enqueued_count -= download.cancel_periods_before(first_period);
            logs.retain(|log, _| log.period >= first_period);
            let heads =
                mailbox_heads.heads.iter().filter(|head| head.get_log().period >= first_period);
            let max_count = plan.max_record_count - enqueued_count;
            enqueued_count += enqueue_new_records(plan, heads, max_count, &mut logs, &mut download);
            if enqueued_count > total_count {
                total_count = enqueued_count;
                on_event(FetchEvent::Total(total_count));
            }
            let get_rank = |mailbox_heads: &MailboxHeads| {
                (mailbox_heads.nonce.is_some(), mailbox_heads.checkpoint.get_header().height)
            };
            best = best.into_iter().chain([mailbox_heads]).max_by_key(get_rank);
        }

        let mailbox_heads =
            best.ok_or_else(|| TimeoutError { timeout, ..self.describe_timeout("a checkpoint") })?;
        let is_truncated = mailbox_heads.heads.iter().any(|head| {
            logs.get(&head.get_log()).is_some_and(|log| log.enqueued_end < head.get_length())
        });
        let is_fresh = mailbox_heads.nonce.is_some() && download.is_idle() && !is_truncated;
        Ok(Fetched {
            freshness: if is_fresh { Freshness::Fresh } else { Freshness::Stale },
            mailbox_heads,
            logs: logs
                .into_iter()
                .map(|(log, progress)| LogRange { log, positions: progress.read })
                .collect(),
        })
    }
}

/// Enqueues at most `max_count` of the records that `heads` add to those already enqueued, and
/// returns their number.
fn enqueue_new_records<'a>(
    plan: &FetchPlan,
    heads: impl Iterator<Item = &'a VerifiedHead>,
    max_count: u64,
    logs: &mut BTreeMap<LogId, LogProgress>,
    download: &mut Download,
) -> u64 {
    let mut added_count = 0;
    for head in heads.filter(|head| plan.periods.contains(&head.get_log().period)) {
        let cursor = plan.cursors.get(&head.get_log().period).copied().unwrap_or_default();
        // Requests depend on the aligned cursor alone, even when that shows no new record.
        let enqueued_end = cursor - cursor % CURSOR_ALIGNMENT;
        let log = logs
            .entry(head.get_log())
            .or_insert(LogProgress { read: cursor..cursor, enqueued_end });
        let end = match log.enqueued_end.saturating_add(max_count - added_count) {
            limit if limit < head.get_length() => limit - limit % PAGE_RECORD_COUNT,
            _ => head.get_length(),
        };
        if end > log.enqueued_end {
            download.enqueue(head, log.enqueued_end..end);
            added_count += end - log.enqueued_end;
            log.enqueued_end = end;
        }
    }
    added_count
}
