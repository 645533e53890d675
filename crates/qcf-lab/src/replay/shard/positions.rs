//! The length that each mailbox log had at each time, from which a fetch takes its cursor.

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;
use qcf_protocol::LogId;

use super::workload::{BacklogCover, BacklogRecord};

pub struct Positions {
    /// Keyed by mailbox and period. Each length includes all of `cover`.
    logs: Mutex<BTreeMap<(u32, u32), Steps>>,
    backlog_period: u32,
    cover: BacklogCover,
}

/// Pairs of a time and the length from then on. Both increase.
type Steps = Vec<(i64, u64)>;

impl Positions {
    /// Treats the last records of each log of `period` as those of `backlog`. What precedes them is
    /// older than any fetch if `has_older_records`, and as old as the backlog otherwise.
    pub fn new(
        initial_lengths: &[(LogId, u64)],
        backlog: &[BacklogRecord],
        period: u32,
        has_older_records: bool,
    ) -> Self {
        let mut times = HashMap::<LogId, Vec<i64>>::new();
        for record in backlog {
            times.entry(LogId { period, mailbox: record.mailbox }).or_default().push(record.at_us);
        }
        let origin_us =
            if has_older_records { i64::MIN } else { backlog.first().map_or(-1, |r| r.at_us) };
        let build_steps = |&(log, length): &(LogId, u64)| {
            let times = times.remove(&log).unwrap_or_default();
            let lengths = (0..=times.len() as u64).rev().map(|later| length.saturating_sub(later));
            ((log.mailbox, log.period), [origin_us].into_iter().chain(times).zip(lengths).collect())
        };
        let logs = Mutex::new(initial_lengths.iter().map(build_steps).collect());
        Self { logs, backlog_period: period, cover: BacklogCover::default() }
    }

    /// Treats `cover` as a part of each log's backlog.
    pub fn with_cover(mut self, cover: BacklogCover) -> Self {
        for steps in self.logs.get_mut().values_mut().filter(|_| cover.count > 0) {
            steps[0].0 = steps[0].0.min(-cover.duration_us);
        }
        Self { cover, ..self }
    }

    /// Notes that a verified head gave `log` at least `length` records at `time_us`.
    pub fn observe_length(&self, log: LogId, time_us: i64, length: u64) {
        let mut logs = self.logs.lock();
        let steps = logs.entry((log.mailbox, log.period)).or_default();
        let (last_us, last_length) = steps.last().copied().unwrap_or((time_us, 0));
        if length > last_length {
            steps.push((time_us.max(last_us), length));
        }
    }

    /// Returns the length of each period's log of `mailbox` just before `time_us`.
    pub fn get_cursors(&self, mailbox: u32, time_us: i64) -> BTreeMap<u32, u64> {
        let get_cursor = |(&(_, period), steps): (&(u32, u32), &Steps)| {
            let earlier = &steps[..steps.partition_point(|(step_us, _)| *step_us < time_us)];
            let has_cover = period == self.backlog_period;
            let later_count = if has_cover { self.cover.count_since(time_us) } else { 0 };
            (period, earlier.last().map_or(0, |(_, length)| length.saturating_sub(later_count)))
        };
        self.logs.lock().range((mailbox, 0)..=(mailbox, u32::MAX)).map(get_cursor).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_precedes_the_cover_that_arrived_later() {
        let backlog = [BacklogRecord { at_us: -25, mailbox: 1, recipient: None }];
        let cover = BacklogCover { count: 4, duration_us: 40 };
        assert_eq!(Vec::from_iter(cover.list_times_us()), [-40, -30, -20, -10]);
        let lengths = [(LogId { period: 0, mailbox: 1 }, 5)];
        let positions = Positions::new(&lengths, &backlog, 0, false).with_cover(cover);
        let cursors =
            [-99, -40, -35, -30, -22, -5, 3].map(|time_us| positions.get_cursors(1, time_us)[&0]);
        assert_eq!(cursors, [0, 0, 1, 1, 3, 5, 5]);
    }

    #[test]
    fn cursor_follows_the_backlog_and_then_the_observed_heads() {
        let log = LogId { period: 0, mailbox: 1 };
        let backlog =
            [-30, -20, -10].map(|at_us| BacklogRecord { at_us, mailbox: 1, recipient: None });
        for (has_older_records, oldest_length) in [(false, 0), (true, 7)] {
            let positions = Positions::new(&[(log, 10)], &backlog, 0, has_older_records);
            positions.observe_length(log, 5, 12);
            positions.observe_length(log, 6, 11);
            let lengths =
                [-99, -25, -10, 0, 7].map(|time_us| positions.get_cursors(1, time_us)[&0]);
            assert_eq!(lengths, [oldest_length, 8, 9, 10, 12]);
        }
    }
}
