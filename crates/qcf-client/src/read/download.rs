//! The download of one mailbox: from its cursors to updates for the profile.
//!
//! It never waits for the profile, whose lock is held for longer when records match.

use std::{sync::Arc, time::Duration};

use tokio::{sync::mpsc, time::Instant};

use super::{
    QueuedPage,
    commit::Update,
    page_queue::QueueAllowance,
    plan::Target,
    revocation_gate::{GateInput, forward_updates},
    subscription::DownloadEnd,
};
use crate::{
    Mailbox,
    core::{FetchEvent, FetchPlan, Fetched, Freshness, Operation, TimeoutError, Traffic},
    transport::FirstRelay,
};

/// The result of [`download_mailbox`].
#[derive(Clone)]
pub(super) struct Downloaded {
    pub mailbox: Mailbox,
    pub end: Result<DownloadEnd, TimeoutError>,
    pub traffic: Traffic,
    pub transfer_time: Duration,
    pub first_relay: Option<FirstRelay>,
    pub has_fresh_checkpoint: bool,
    /// The records that were announced and did not arrive.
    pub missing_count: u64,
    /// Whether the deadline came before any checkpoint, and before any sign of a failure.
    pub is_cut_short: bool,
}

/// What one event adds to the counts of [`FetchProgress`](crate::FetchProgress).
#[derive(Clone, Copy)]
pub(super) enum DownloadStep {
    Announced(u64),
    Downloaded(u64),
}

impl Downloaded {
    pub fn get_freshness(&self) -> Freshness {
        self.end.as_ref().map_or(Freshness::Stale, |end| end.freshness)
    }

    pub fn count_records(&self) -> u64 {
        let ranges = self.end.iter().flat_map(|end| &end.logs);
        ranges.map(|range| range.positions.end - range.positions.start).sum()
    }

    /// Returns whether a timeout has ended it, and not its limit on records.
    pub fn is_interrupted(&self) -> bool {
        self.get_freshness() == Freshness::Stale
            && (!self.has_fresh_checkpoint || self.missing_count > 0)
    }

    /// Returns this download and its `repeat` as one.
    pub fn add_repeat(mut self, mut repeat: Self) -> Self {
        repeat.traffic += self.traffic;
        match (&mut repeat.end, &mut self.end) {
            (Ok(end), Ok(first_end)) => {
                for range in &mut end.logs {
                    let first = first_end.logs.iter().find(|first| first.log == range.log);
                    range.positions.start = first.unwrap_or(range).positions.start;
                }
            }
            (Err(_), Ok(_)) => repeat.end = self.end,
            (_, Err(_)) => {}
        }
        repeat
    }
}

/// Downloads `target` until `deadline`, on the connection of `operation`, which is closed when this returns.
/// Leaves `target` where a repeat would start. `announced_count` is what an earlier download has missed.
pub(super) async fn download_mailbox(
    operation: Arc<Operation>,
    Target {
        scope,
        fetch_plan,
        downloaded_time_ms,
        is_interactive,
        repeats_last_record,
        claim,
        ..
    }: &mut Target,
    announced_count: u64,
    allowance: QueueAllowance,
    deadline: Instant,
    on_update: impl Fn(Update),
    on_step: impl Fn(DownloadStep),
) -> Downloaded {
    fetch_plan.time_budget = Some(deadline.saturating_duration_since(Instant::now()));
    let (mailbox, mut cursors) = (scope.mailbox, fetch_plan.cursors.clone());
    let first_period = *fetch_plan.periods.start();
    let (mut total_count, mut downloaded_count) = (0, 0);
    let (gate, gate_inputs) = mpsc::unbounded_channel();
    // The receiver is dropped only with the fetch.
    let queue_update = |update| drop(gate.send(GateInput::Update(update)));
    let on_event = |event| match event {
        FetchEvent::Revocations(checkpoint) => drop(gate.send(GateInput::Checkpoint(checkpoint))),
        FetchEvent::Total(count) => {
            on_step(DownloadStep::Announced(
                count.saturating_sub(announced_count.max(total_count)),
            ));
            total_count = count;
        }
        FetchEvent::Start { log, position } => {
            cursors.insert(log.period, position);
            queue_update(Update::Start { mailbox, period: log.period, position });
        }
        FetchEvent::Page(page) => {
            drop(gate.send(GateInput::Checkpoint(page.get_head().get_checkpoint().clone())));
            let (log, positions) = (page.get_head().get_log(), page.get_positions());
            on_step(DownloadStep::Downloaded(positions.end - positions.start));
            downloaded_count += positions.end - positions.start;
            let mut start =
                cursors.get(&log.period).map_or(0, |cursor| *cursor).max(positions.start);
            // The user may have deleted the messages of records that were downloaded before.
            if let Some(time_ms) = downloaded_time_ms.filter(|_| log.period == first_period)
                && let Some(index) =
                    page.get_records().iter().rposition(|it| it.is_expired(time_ms))
            {
                // `start` may follow a download that is not committed, and must move no cursor.
                let position = positions.start + index as u64 + 1;
                queue_update(Update::Start { mailbox, period: log.period, position });
                start = start.max(position);
            }
            if start < positions.end {
                let records = page.get_records()[(start - positions.start) as usize..].to_vec();
                let page = QueuedPage { mailbox, log, start, records };
                queue_update(Update::Page(Arc::new(page), allowance));
            }
        }
    };
    if std::mem::take(is_interactive) {
        operation.set_interactive();
    }
    let overlap_count = u64::from(std::mem::take(repeats_last_record));
    let fetch = async {
        let fetched = fetch_with_overlap(&operation, fetch_plan, overlap_count, on_event).await;
        let checkpoint = fetched.as_ref().ok().map(|it| it.mailbox_heads.checkpoint.clone());
        drop(gate.send(GateInput::End(checkpoint)));
        Ok(fetched)
    };
    let forward = forward_updates(&operation, claim.as_ref(), deadline, gate_inputs, &on_update);
    let fetched = tokio::try_join!(biased; fetch, forward).and_then(|(fetched, ())| fetched);
    let (traffic, transfer_time) = (operation.get_traffic(), operation.get_transfer_time());
    let is_cut_short =
        fetched.is_err() && deadline <= Instant::now() && !operation.has_seen_failure();
    let first_relay = operation.get_first_relay();
    drop(operation);
    let has_fresh_checkpoint = fetched.as_ref().is_ok_and(|it| it.mailbox_heads.nonce.is_some());
    let ranges = fetched.iter().flat_map(|fetched| &fetched.logs);
    fetch_plan.cursors.extend(ranges.map(|range| (range.log.period, range.positions.end)));
    let end = fetched.map(|fetched| DownloadEnd {
        freshness: fetched.freshness,
        checkpoint: fetched.mailbox_heads.checkpoint,
        logs: fetched.logs,
    });
    on_update(Update::End(*scope, end.clone().ok()));
    let missing_count = total_count.saturating_sub(downloaded_count);
    Downloaded {
        mailbox,
        end,
        traffic,
        transfer_time,
        first_relay,
        has_fresh_checkpoint,
        missing_count,
        is_cut_short,
    }
}

/// Fetches `plan` from `overlap_count` records before each cursor. The result's ranges start at the cursors.
async fn fetch_with_overlap(
    operation: &Operation,
    plan: &FetchPlan,
    overlap_count: u64,
    on_event: impl FnMut(FetchEvent),
) -> Result<Fetched, TimeoutError> {
    let mut overlapping_plan = plan.clone();
    for cursor in overlapping_plan.cursors.values_mut() {
        *cursor = cursor.saturating_sub(overlap_count);
    }
    let mut fetched = operation.fetch(&overlapping_plan, on_event).await?;
    for range in &mut fetched.logs {
        if let Some(&cursor) = plan.cursors.get(&range.log.period) {
            range.positions = cursor..range.positions.end.max(cursor);
        }
    }
    Ok(fetched)
}
