//! Which records a fetch needs, which have arrived, and whether that makes it fresh.
//!
//! Logs only grow, so a page that verifies under any checkpoint is a prefix of the fresh one.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use qcf_protocol::{
    LogId, Schedule, VerifiedHead, VerifiedPage,
    archive::is_deleted,
    constants::PAGE_RECORD_COUNT,
    read::{MAX_STREAM_RECORD_COUNT, Origin, RangeRequest, align_position},
};

use super::plan::{FetchEvent, FetchPlan, Fetched, Freshness, LogRange};
use crate::core::MailboxHeads;

/// No range starts this far after the first missing record of its log. That bounds the pages that
/// wait for an earlier one to 8 MB, and allows 200 Mbit/s if a request takes 0.3 s.
const MAX_LEAD: u64 = 12 * MAX_STREAM_RECORD_COUNT;

pub struct Assembler {
    plan: FetchPlan,
    schedule: Schedule,
    /// The fresh checkpoint, or else the highest one.
    best_heads: Option<MailboxHeads>,
    logs: BTreeMap<LogId, LogProgress>,
    /// The cursor for `plan.start_time_ms`, until its log is known.
    unreported_start: Option<u64>,
    /// The records to download, against `plan.max_record_count`.
    planned_count: u64,
    /// The last value of [`FetchEvent::Total`].
    reported_count: u64,
    events: VecDeque<FetchEvent>,
}

struct LogProgress {
    /// The longest that a server has shown.
    head: VerifiedHead,
    cursor: u64,
    /// The positions that have not been reported. They start at the aligned cursor, so that no
    /// request depends on the exact one.
    unreported: Range<u64>,
    /// The pages that wait for an earlier one of this or an earlier period, by their start.
    pages: BTreeMap<u64, VerifiedPage>,
}

impl Assembler {
    pub fn new(plan: FetchPlan, schedule: Schedule) -> Self {
        Self {
            plan,
            schedule,
            best_heads: None,
            logs: BTreeMap::new(),
            unreported_start: None,
            planned_count: 0,
            reported_count: 0,
            events: VecDeque::new(),
        }
    }

    /// Supplies the verified cursor for the plan's time, if it has one. Nothing is read before.
    pub fn set_start(&mut self, position: u64) {
        if self.needs_start() {
            self.plan.cursors.insert(*self.plan.periods.start(), position);
            self.unreported_start = Some(position);
        }
    }

    pub fn add_heads(&mut self, mailbox_heads: MailboxHeads) {
        let heads = mailbox_heads.heads.clone();
        let count_revocations =
            |it: &MailboxHeads| it.checkpoint.get_header().get_revocation_count();
        if count_revocations(&mailbox_heads) > self.best_heads.as_ref().map_or(0, count_revocations)
        {
            self.events.push_back(FetchEvent::Revocations(mailbox_heads.checkpoint.clone()));
        }
        let get_rank =
            |heads: &MailboxHeads| (heads.nonce.is_some(), heads.checkpoint.get_header().height);
        let best_heads = match self.best_heads.take() {
            Some(best_heads) => std::cmp::max_by_key(best_heads, mailbox_heads, get_rank),
            None => mailbox_heads,
        };
        // An old head may show a period that the servers have deleted since.
        let first_period = best_heads.checkpoint.get_header().get_first_period(&self.schedule);
        self.best_heads = Some(best_heads);
        for (_, deleted) in self.logs.extract_if(.., |log, _| is_deleted(log.period, first_period))
        {
            self.planned_count -= deleted.unreported.end - deleted.unreported.start;
        }
        for head in heads {
            let period = head.get_log().period;
            if !is_deleted(period, first_period)
                && self.plan.periods.contains(&period)
                && !self.needs_start()
            {
                self.add_head(head);
            }
        }
        if self.planned_count > self.reported_count {
            self.reported_count = self.planned_count;
            self.events.push_back(FetchEvent::Total(self.reported_count));
        }
        self.report_pages();
    }

    /// Returns whether `page` has a record that was missing.
    pub fn add_page(&mut self, page: VerifiedPage) -> bool {
        let (log, positions) = (page.get_head().get_log(), page.get_positions());
        let Some(log) = self.logs.get_mut(&log).filter(|log| log.is_missing_any(&positions)) else {
            return false;
        };
        log.pages.insert(positions.start, page);
        self.report_pages();
        true
    }

    pub fn take_event(&mut self) -> Option<FetchEvent> {
        self.events.pop_front()
    }

    pub fn is_missing_any(&self, range: &RangeRequest) -> bool {
        self.logs.get(&range.log).is_some_and(|log| log.is_missing_any(&(range.start..range.end)))
    }

    /// Returns the first missing records outside `expected`, as many as one stream carries.
    pub fn find_missing_range(
        &self,
        expected: &[RangeRequest],
    ) -> Option<(&VerifiedHead, RangeRequest)> {
        self.logs.iter().find_map(|(&id, log)| {
            let expected = expected.iter().filter(|range| range.log == id);
            let expected: Vec<_> = expected.map(|range| range.start..range.end).collect();
            let position = log.find_missing_position(0, &expected)?;
            let start = align_position(position);
            let next_page = log.pages.range(position + 1..).next().map(|(start, _)| *start);
            let limits = expected.iter().map(|range| range.start).filter(|start| *start > position);
            let limits = limits.chain(next_page).chain([start + MAX_STREAM_RECORD_COUNT]);
            let range =
                log.head.create_range_request(start..limits.fold(log.unreported.end, u64::min));
            (start < log.unreported.start + MAX_LEAD).then_some((&log.head, range))
        })
    }

    /// Returns where a mailbox stream starts: at the plan's cursors, or behind the lengths that a
    /// server has shown. Those are public, so they need no alignment.
    pub fn get_origin(&self) -> Origin {
        let mut origin = self.plan.get_origin();
        let best_heads = self.best_heads.iter().filter(|_| !self.needs_start());
        for head in best_heads.flat_map(|heads| &heads.heads) {
            let (period, length) = (head.get_log().period, head.get_length());
            if period >= origin.first_period && length > *origin.cursors.get(&period).unwrap_or(&0)
            {
                origin.cursors.insert(period, length);
            }
        }
        origin
    }

    pub fn has_fresh_checkpoint(&self) -> bool {
        self.best_heads.as_ref().is_some_and(|heads| heads.nonce.is_some())
    }

    pub fn has_missing_records(&self) -> bool {
        self.logs.values().any(|log| !log.unreported.is_empty())
    }

    /// Returns `None` if no server has shown a checkpoint.
    pub fn finish(self) -> Option<Fetched> {
        let is_read = |head: &VerifiedHead| {
            let log = self.logs.get(&head.get_log());
            !self.plan.periods.contains(&head.get_log().period)
                || log.is_some_and(|log| log.unreported.start >= head.get_length())
        };
        let is_fresh = self.has_fresh_checkpoint()
            && self.events.is_empty()
            && self.best_heads.as_ref()?.heads.iter().all(is_read);
        let get_range = |(log, LogProgress { cursor, unreported, .. })| LogRange {
            log,
            positions: cursor..cursor.max(unreported.start),
        };
        Some(Fetched {
            freshness: if is_fresh { Freshness::Fresh } else { Freshness::Stale },
            mailbox_heads: self.best_heads?,
            logs: self.logs.into_iter().map(get_range).collect(),
        })
    }

    fn needs_start(&self) -> bool {
        self.plan.get_origin().time_ms.is_some()
    }

    /// Reports no page of a period before those of earlier periods, since a follow-up is shown as one
    /// only after its request.
    fn report_pages(&mut self) {
        for log in self.logs.values_mut() {
            while let Some(next) =
                log.pages.first_entry().filter(|next| *next.key() <= log.unreported.start)
            {
                let page = next.remove().skip_to(log.unreported.start);
                log.unreported.start = page.get_positions().end;
                log.unreported.end = log.unreported.end.max(log.unreported.start);
                self.events.push_back(FetchEvent::Page(page));
            }
            if !log.unreported.is_empty() {
                return;
            }
        }
    }

    fn add_head(&mut self, head: VerifiedHead) {
        let id = head.get_log();
        let start = self.unreported_start.take_if(|_| id.period == *self.plan.periods.start());
        self.events.extend(start.map(|position| FetchEvent::Start { log: id, position }));
        let mut earlier_logs = self.logs.range(..id).map(|(_, log)| log);
        let free_count = match earlier_logs.any(|log| log.unreported.end < log.head.get_length()) {
            true => 0,
            false => self.plan.max_record_count - self.planned_count,
        };
        let log = self.logs.entry(id).or_insert_with(|| {
            let cursor = self.plan.cursors.get(&id.period).copied().unwrap_or_default();
            let unreported = align_position(cursor)..align_position(cursor);
            LogProgress { head: head.clone(), cursor, unreported, pages: BTreeMap::new() }
        });
        if head.get_length() > log.head.get_length() {
            log.head = head;
        }
        let end = match log.unreported.end.saturating_add(free_count) {
            limit if limit < log.head.get_length() => limit - limit % PAGE_RECORD_COUNT,
            _ => log.head.get_length(),
        };
        let added_count = end.saturating_sub(log.unreported.end);
        log.unreported.end += added_count;
        self.planned_count += added_count;
    }
}

impl LogProgress {
    fn is_missing_any(&self, positions: &Range<u64>) -> bool {
        self.find_missing_position(positions.start, &[])
            .is_some_and(|position| position < positions.end)
    }

    /// Returns the first position from `start` on that has not arrived and is not in `expected`.
    fn find_missing_position(&self, start: u64, expected: &[Range<u64>]) -> Option<u64> {
        let mut position = start.max(self.unreported.start);
        loop {
            let page = self.pages.get(&align_position(position)).map(VerifiedPage::get_positions);
            match page.iter().chain(expected).find(|range| range.contains(&position)) {
                Some(range) => position = range.end,
                None => return (position < self.unreported.end).then_some(position),
            }
        }
    }
}
