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

use qcf_protocol::{LogId, MailboxSelector, VerifiedPage, constants::CURSOR_ALIGNMENT};
use tokio::time::{Instant, sleep_until};

use super::{
    Operation, Snapshot, Unanswered,
    download::Download,
    picker::ServerPicker,
    race::{COMMIT_DELAY_ROUND_TRIPS, READ_DELAY_ROUND_TRIPS, Race},
};

/// What to fetch.
#[derive(Clone, Debug)]
pub struct FetchPlan {
    pub selector: MailboxSelector,
    /// The periods to read, as far as the servers retain them.
    pub periods: RangeInclusive<u32>,
    /// The next unread position in each period; 0 for a period that is absent.
    pub cursors: BTreeMap<u32, u64>,
    /// Ends the fetch early, with the pages that have arrived.
    pub time_budget: Option<Duration>,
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
    /// Fresh only if `snapshot` is fresh and every page up to it has arrived.
    pub freshness: Freshness,
    /// The fresh checkpoint, or else the highest one that a server showed.
    pub snapshot: Snapshot,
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
        Self { selector, periods: 0..=u32::MAX, cursors: BTreeMap::new(), time_budget: None }
    }
}

impl Operation {
    /// Downloads and verifies the records after the cursors. Fails only if no server shows a checkpoint.
    ///
    /// `on_event` must return at once: if it waited for decryption, the pace of the download would
    /// depend on what decrypts.
    pub async fn fetch(
        &self,
        plan: &FetchPlan,
        mut on_event: impl FnMut(FetchEvent),
    ) -> Result<Fetched, Unanswered> {
        let (start, timeout) = (Instant::now(), self.get_timing().timeout);
        let budget_end = plan.time_budget.and_then(|budget| start.checked_add(budget));
        // Both races start with the same single server: few servers learn of the fetch, and a storm of
        // fetches costs half the small calls. A silent server shows within the hedging delay of the head.
        let picker = ServerPicker::new(self);
        let request_head = |server| async move {
            let call_start = Instant::now();
            Ok((self.request_head(server, &plan.selector).await?, call_start.elapsed()))
        };
        let request_fresh = |server| self.request_fresh(server, Some(&plan.selector));
        let mut head_race =
            Race::new(self, picker.copy_order(self), 1, READ_DELAY_ROUND_TRIPS, request_head);
        let mut fresh_race = Some(
            Race::new(self, picker, 1, COMMIT_DELAY_ROUND_TRIPS, request_fresh).into_follower(),
        );
        let mut download = Download::new(self);
        let mut best: Option<Snapshot> = None;
        let mut logs = BTreeMap::<LogId, LogProgress>::new();
        let mut total_count = 0;
        let mut has_widened = false;
        let mut fresh_deadline = start + timeout;

        while fresh_race.is_some() || !download.is_idle() {
            let is_waiting = fresh_race.is_some();
            let (server, snapshot) = tokio::select! {
                biased;
                () = sleep_until(budget_end.unwrap_or(start)), if budget_end.is_some() => break,
                Some(answer) = async { Some(fresh_race.as_mut()?.wait_for_answer().await) } => {
                    fresh_race = None;
                    answer
                }
                // On a slow link, the fresh checkpoint may be queued behind pages.
                () = sleep_until(fresh_deadline), if is_waiting && download.is_idle() => {
                    fresh_race = None;
                    continue;
                }
                () = sleep_until(fresh_deadline - timeout / 4), if is_waiting && !has_widened => {
                    if best.is_none() && self.is_congested() && fresh_deadline < start + timeout * 3 / 2 {
                        // The wait so far was for admission, and says nothing about a quorum.
                        fresh_deadline += timeout / 4;
                        continue;
                    }
                    // The fetch is about to be stale. One of f + 1 heads is from an honest server.
                    if best.is_some() || !self.is_congested() {
                        head_race.start_wave(self.get_network().get_config().roster.get_fault_limit() + 1);
                    }
                    has_widened = true;
                    continue;
                }
                (server, (snapshot, latency)) = head_race.wait_for_answer(), if is_waiting => {
                    if let Some(fresh_race) = fresh_race.as_mut().filter(|_| best.is_none()) {
                        // This server is alive, which is not known of the others that have the request.
                        fresh_race.add_server(server);
                        download.expect_latency(latency);
                        if self.is_congested() {
                            fresh_deadline = fresh_deadline.max(Instant::now() + timeout / 2);
                        }
                    }
                    if !has_widened {
                        head_race.suspend();
                    }
                    (server, snapshot)
                }
                page = download.wait_for_page(), if !download.is_idle() => {
                    let Ok(page) = page else { break };
                    if let Some(log) = logs.get_mut(&page.get_head().get_log()) {
                        log.read.end = log.read.end.max(page.get_positions().end);
                    }
                    on_event(FetchEvent::Page(page));
                    continue;
                }
            };

            download.add_source(server);
            let added_count = enqueue_new_records(plan, &snapshot, &mut logs, &mut download);
            if added_count > 0 {
                total_count += added_count;
                on_event(FetchEvent::Total(total_count));
            }
            let get_rank = |snapshot: &Snapshot| {
                (snapshot.nonce.is_some(), snapshot.checkpoint.get_header().height)
            };
            best = best.into_iter().chain([snapshot]).max_by_key(get_rank);
        }

        let snapshot = best.ok_or_else(|| Unanswered {
            timeout: plan.time_budget.unwrap_or(Duration::MAX).min(fresh_deadline - start),
            ..self.describe_timeout("a checkpoint")
        })?;
        let is_fresh = snapshot.nonce.is_some() && download.is_idle();
        Ok(Fetched {
            freshness: if is_fresh { Freshness::Fresh } else { Freshness::Stale },
            snapshot,
            logs: logs
                .into_iter()
                .map(|(log, progress)| LogRange { log, positions: progress.read })
                .collect(),
        })
    }
}

/// Enqueues the records that `snapshot` adds to those already enqueued, and returns their number.
fn enqueue_new_records(
    plan: &FetchPlan,
    snapshot: &Snapshot,
    logs: &mut BTreeMap<LogId, LogProgress>,
    download: &mut Download,
) -> u64 {
    let mut added_count = 0;
    for head in snapshot.heads.iter().filter(|head| plan.periods.contains(&head.get_log().period)) {
        let cursor = plan.cursors.get(&head.get_log().period).copied().unwrap_or_default();
        // Requests depend on the aligned cursor alone, even when that shows no new record.
        let enqueued_end = cursor - cursor % CURSOR_ALIGNMENT;
        let log = logs
            .entry(head.get_log())
            .or_insert(LogProgress { read: cursor..cursor, enqueued_end });
        if head.get_length() > log.enqueued_end {
            download.enqueue(head, log.enqueued_end..head.get_length());
            added_count += head.get_length() - log.enqueued_end;
            log.enqueued_end = head.get_length();
        }
    }
    added_count
}
