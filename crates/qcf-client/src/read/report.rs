//! The result of a fetch, a sync or one poll of a watch.

use std::ops::Range;

use super::{commit::Summary, download::Downloaded, session::SessionResult};
use crate::{
    Completeness, KeyStatus, Mailbox, Message, OutboxEntry, SyncUpload,
    core::{Freshness, LogRange, TimeoutError, Traffic},
};

/// The result of a fetch or a sync.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct FetchReport {
    /// The mailbox that the caller named, or else the first of the profile.
    pub mailbox: Mailbox,
    /// Fresh only if this call downloaded each of its mailboxes up to a fresh checkpoint, and every
    /// record has been tried with its key.
    pub freshness: Freshness,
    /// The agreed time of the call's earliest checkpoint, or without one of the profile's latest, in
    /// Unix milliseconds.
    pub time_ms: u64,
    /// The mailboxes whose download started.
    pub reads: Vec<MailboxRead>,
    /// The `logs` of all `reads`.
    pub logs: Vec<LogRange>,
    /// The messages that no earlier call has reported. They are in the inbox too.
    pub messages: Vec<Message>,
    /// The sends whose answers a sync has collected, so that their status is final.
    pub finished_sends: Vec<OutboxEntry>,
    /// Present for a sync, unless the profile could not be read, or has kept it beyond its time budget. The
    /// state of the queue is then unknown.
    pub upload: Option<SyncUpload>,
    /// The state of the whole profile after this call.
    pub completeness: Completeness,
    /// From the first to the last period of the warnings in `completeness`.
    pub missed_periods: Range<u32>,
    /// That of `completeness`.
    pub key_status: Option<KeyStatus>,
    /// The sum over the call's connections.
    pub traffic: Traffic,
}

/// The download of one mailbox.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct MailboxRead {
    pub mailbox: Mailbox,
    /// The positions that were downloaded, oldest period first.
    pub logs: Vec<LogRange>,
    /// Present if no server showed a checkpoint.
    pub failure: Option<TimeoutError>,
}

impl FetchReport {
    /// Returns whether a congested relay has deferred this sync, which then has read and sent nothing.
    /// [`Completeness::get_next_sync_ms`] says when to sync again, and no relay can defer that call.
    pub fn is_deferred(&self) -> bool {
        self.completeness.deferred_until_ms.is_some()
    }

    pub(super) fn new(
        session: SessionResult,
        Summary { messages, mut completeness, .. }: Summary,
    ) -> Self {
        // Before the first checkpoint, it counts from zero, as `time_ms` does.
        let latest_time_ms = completeness.latest_time_ms.unwrap_or_default();
        completeness.deferred_until_ms =
            session.deferral_delay.map(|delay| latest_time_ms + delay.as_millis() as u64);
        let freshness = completeness.decide_freshness(session.selection, session.is_fresh());
        let ends = session.downloads.iter().flat_map(|downloaded| &downloaded.end);
        let time_ms = ends.map(|end| end.get_time_ms()).min().or(completeness.latest_time_ms);
        let (mut reads, mut total) = (Vec::new(), session.checkpoint_traffic);
        for Downloaded { mailbox, end, traffic, .. } in session.downloads {
            let (logs, failure) = match end {
                Ok(end) => (end.logs, None),
                Err(timeout_error) => (Vec::new(), Some(timeout_error)),
            };
            reads.push(MailboxRead { mailbox, logs, failure });
            total += traffic;
        }
        let periods = completeness.warnings.iter().map(|warning| warning.periods.clone());
        let missed_periods =
            periods.reduce(|hull, next| hull.start.min(next.start)..hull.end.max(next.end));
        Self {
            mailbox: session.first_mailbox,
            freshness,
            time_ms: time_ms.unwrap_or_default(),
            logs: reads.iter().flat_map(|read| read.logs.clone()).collect(),
            reads,
            messages,
            finished_sends: Vec::new(),
            upload: None,
            missed_periods: missed_periods.unwrap_or_default(),
            key_status: completeness.key_status,
            completeness,
            traffic: total,
        }
    }
}
