//! What a fetch is asked to read, and what it reports.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use qcf_protocol::{
    LogId, MailboxSelector, VerifiedCheckpoint, VerifiedPage,
    read::{Origin, align_position},
};

use crate::core::MailboxHeads;

/// What to fetch.
#[derive(Clone, Debug)]
pub struct FetchPlan {
    pub selector: MailboxSelector,
    /// The periods to read, as far as the servers retain them.
    pub periods: RangeInclusive<u32>,
    /// The next unread position in each period; 0 for a period that is absent.
    pub cursors: BTreeMap<u32, u64>,
    /// While the first of `periods` has no cursor, its records that were agreed well before this
    /// time are skipped. Servers see it, so it should be coarse.
    pub start_time_ms: Option<u64>,
    /// Ends the fetch early, with the pages that have arrived. `None` means
    /// [`MAX_CALL_DURATION`](crate::core::MAX_CALL_DURATION).
    pub time_budget: Option<Duration>,
    /// If there are more records, the fetch ends stale at the last multiple of 256 within this count.
    pub max_record_count: u64,
}

/// What a fetch reports while it runs.
#[derive(Debug)]
pub enum FetchEvent {
    /// A server has shown this checkpoint, with more revocations than any before it.
    Revocations(VerifiedCheckpoint),
    /// The number of records to download has risen to this value.
    Total(u64),
    /// The cursor that [`FetchPlan::start_time_ms`] stands for. It precedes the pages of `log`.
    Start { log: LogId, position: u64 },
    /// The next records of a log, 32 at most. The first page starts at the cursor rounded down to a
    /// multiple of 32.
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

impl FetchPlan {
    /// Reads every retained period from position 0.
    pub fn new(selector: MailboxSelector) -> Self {
        Self {
            selector,
            periods: 0..=u32::MAX,
            cursors: BTreeMap::new(),
            start_time_ms: None,
            time_budget: None,
            max_record_count: u64::MAX,
        }
    }

    /// Returns what servers learn of this plan. The last period and the limits stay on the device.
    pub(super) fn get_origin(&self) -> Origin {
        let first_period = *self.periods.start();
        let cursors = self.cursors.range(first_period..);
        let cursors = cursors.map(|(period, cursor)| (*period, align_position(*cursor)));
        Origin {
            first_period,
            cursors: cursors.filter(|(_, cursor)| *cursor > 0).collect(),
            time_ms: self.start_time_ms.filter(|_| !self.cursors.contains_key(&first_period)),
        }
    }
}
