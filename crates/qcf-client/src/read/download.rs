//! The download of one mailbox: from its cursors to updates for the profile.
//!
//! It never waits for the profile, whose lock is held for longer when records match.

use std::sync::Arc;

use tokio::time::Instant;

use super::{
    QueuedPage, commit::Update, page_queue::QueueAllowance, plan::Target, subscription::DownloadEnd,
};
use crate::{
    Core, Mailbox,
    core::{FetchEvent, Freshness, TimeoutError, Traffic},
};

/// The result of [`download_mailbox`].
pub(super) struct Downloaded {
    pub mailbox: Mailbox,
    pub end: Result<DownloadEnd, TimeoutError>,
    pub traffic: Traffic,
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
}

/// Downloads `target` until `deadline`, on a connection of its own that is closed when this returns.
pub(super) async fn download_mailbox(
    core: &Core,
    Target { scope, mut fetch_plan, is_interactive, .. }: Target,
    allowance: QueueAllowance,
    deadline: Instant,
    on_update: impl Fn(Update),
    on_step: impl Fn(DownloadStep),
) -> Downloaded {
    fetch_plan.time_budget = Some(deadline.saturating_duration_since(Instant::now()));
    let (mailbox, mut cursors, mut total_count) = (scope.mailbox, fetch_plan.cursors.clone(), 0);
    let on_event = |event| match event {
        FetchEvent::Total(count) => {
            on_step(DownloadStep::Announced(count.saturating_sub(total_count)));
            total_count = count;
        }
        FetchEvent::Start { log, position } => {
            cursors.insert(log.period, position);
            on_update(Update::Start { mailbox, period: log.period, position });
        }
        FetchEvent::Page(page) => {
            let (log, positions) = (page.get_head().get_log(), page.get_positions());
            on_step(DownloadStep::Downloaded(positions.end - positions.start));
            let start = cursors.get(&log.period).map_or(0, |cursor| *cursor).max(positions.start);
            if start < positions.end {
                let records = page.get_records()[(start - positions.start) as usize..].to_vec();
                let page = QueuedPage { mailbox, log, start, records };
                on_update(Update::Page(Arc::new(page), allowance));
            }
        }
    };
    let operation = core.start_operation();
    if is_interactive {
        operation.set_interactive();
    }
    let fetched = operation.fetch(&fetch_plan, on_event).await;
    let traffic = operation.get_traffic();
    drop(operation);
    let end = fetched.map(|fetched| DownloadEnd {
        freshness: fetched.freshness,
        time_ms: fetched.mailbox_heads.get_time_ms(),
        logs: fetched.logs,
    });
    on_update(Update::End(scope, end.clone().ok()));
    Downloaded { mailbox, end, traffic }
}
