//! Finds the hashed mailboxes that grow much faster than the others. Every length is public.

use std::collections::VecDeque;

use qcf_protocol::{
    LogId,
    mixing::{GrowthReport, HotMailbox},
};

use crate::ledger::Ledger;

/// Holds a batch of the longest slot, and three of the default one.
const WINDOW_MS: u64 = 3600 * 1000;
const SAMPLE_INTERVAL_MS: u64 = WINDOW_MS / 6;
const UPDATE_INTERVAL_MS: u64 = 2000;
/// A hot mailbox grows at least this many times as fast as the median one.
const HOT_FACTOR: u64 = 3;
/// The hot mailboxes that a report names.
const MAX_NAMED_COUNT: usize = 32;

/// It is in memory only, so a server that has just started has a shorter window.
#[derive(Default)]
pub(super) struct GrowthMonitor {
    /// Oldest first. Only the first is [`WINDOW_MS`] old or older.
    samples: VecDeque<Sample>,
    update_time_ms: u64,
    report: GrowthReport,
}

/// The lengths of the hashed mailboxes of one period, at an agreed time.
struct Sample {
    time_ms: u64,
    period: u32,
    lengths: Vec<u64>,
}

impl GrowthMonitor {
    pub fn get_report(&self) -> GrowthReport {
        self.report.clone()
    }

    pub fn record_ledger(&mut self, ledger: &Ledger) {
        if ledger.time_ms >= self.update_time_ms + UPDATE_INTERVAL_MS {
            let create_sample = |period| Sample {
                time_ms: ledger.time_ms,
                period,
                lengths: list_hashed_lengths(ledger, period),
            };
            self.update_report(ledger.list_periods().map(create_sample).collect());
        }
    }

    /// `current` has one sample for each retained period, oldest first.
    fn update_report(&mut self, mut current: Vec<Sample>) {
        let Some(latest) = current.pop() else { return };
        let time_ms = latest.time_ms;
        while self.samples.get(1).is_some_and(|it| it.time_ms + WINDOW_MS <= time_ms) {
            self.samples.pop_front();
        }
        let start = self.samples.front().unwrap_or(&latest);
        let mut counts = vec![0; latest.lengths.len()];
        // A period with other mailbox bits has other users in each mailbox.
        let is_counted =
            |it: &&Sample| it.period >= start.period && it.lengths.len() == latest.lengths.len();
        for sample in current.iter().chain([&latest]).filter(is_counted) {
            for (index, (count, length)) in counts.iter_mut().zip(&sample.lengths).enumerate() {
                let start_length =
                    start.lengths.get(index).filter(|_| sample.period == start.period);
                *count += length.saturating_sub(start_length.copied().unwrap_or(0));
            }
        }
        self.report = create_report(&counts, time_ms - start.time_ms);
        self.update_time_ms = time_ms;
        if self.samples.back().is_none_or(|it| it.time_ms + SAMPLE_INTERVAL_MS <= time_ms) {
            self.samples.push_back(latest);
        }
    }
}

fn list_hashed_lengths(ledger: &Ledger, period: u32) -> Vec<u64> {
    let heads = (0..).map_while(|mailbox| ledger.get_head(LogId { period, mailbox }));
    let mut lengths = Vec::from_iter(heads.map(|head| head.length));
    // The last is the desk mailbox.
    lengths.pop();
    lengths
}

/// `counts` has the new records of each hashed mailbox, and is not empty.
fn create_report(counts: &[u64], window_ms: u64) -> GrowthReport {
    // The lower median, so that one of two mailboxes can be hot.
    let median_record_count = *counts.to_vec().select_nth_unstable((counts.len() - 1) / 2).1;
    let min_count =
        (HOT_FACTOR * median_record_count).max(compute_noise_limit(median_record_count));
    let hot_counts = (0..).zip(counts).filter(|(_, count)| **count >= min_count);
    let mut hot_mailboxes = Vec::from_iter(
        hot_counts.map(|(mailbox, &record_count)| HotMailbox { mailbox, record_count }),
    );
    let hot_mailbox_count = hot_mailboxes.len() as u32;
    hot_mailboxes.sort_by_key(|it| std::cmp::Reverse(it.record_count));
    hot_mailboxes.truncate(MAX_NAMED_COUNT);
    GrowthReport { window_ms, median_record_count, hot_mailbox_count, hot_mailboxes }
}

/// Returns a count that a Poisson variable with the median `median_count` reaches with a probability below
/// 10^-15. Its mean is less than 1 above its median.
fn compute_noise_limit(median_count: u64) -> u64 {
    let max_mean = (median_count + 1) as f64;
    (max_mean + 8.0 * max_mean.sqrt()) as u64 + 16
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const MINUTE_MS: u64 = 60_000;

    fn list_hot_mailboxes(report: &GrowthReport) -> Vec<(u32, u64)> {
        report.hot_mailboxes.iter().map(|it| (it.mailbox, it.record_count)).collect()
    }

    #[test]
    fn uniform_records_make_no_mailbox_hot_although_some_have_three_times_the_median() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut triple_count = 0;
        for mailbox_count in [2, 16, 8192] {
            for mean_count in [0.01, 0.6, 2.0, 8.0, 24.0] {
                for _ in 0..10 {
                    let mut counts = vec![0; mailbox_count];
                    for _ in 0..(mean_count * mailbox_count as f64) as usize {
                        counts[rng.random_range(0..mailbox_count)] += 1;
                    }
                    let report = create_report(&counts, WINDOW_MS);
                    assert_eq!(report.hot_mailbox_count, 0, "{report:?}");
                    let max_count = counts.into_iter().max().unwrap();
                    triple_count += usize::from(max_count > 3 * report.median_record_count);
                }
            }
        }
        assert!(triple_count >= 30, "{triple_count}");
    }

    #[test]
    fn a_report_names_the_fastest_of_the_mailboxes_with_three_times_the_median() {
        let mut counts = vec![100; 256];
        (counts[3], counts[4]) = (299, 300);
        assert_eq!(list_hot_mailboxes(&create_report(&counts, WINDOW_MS)), [(4, 300)]);
        (200..240).for_each(|index| counts[index] = 1000 + index as u64);
        let report = create_report(&counts, WINDOW_MS);
        assert_eq!((report.hot_mailbox_count, report.hot_mailboxes.len()), (41, MAX_NAMED_COUNT));
        assert_eq!(list_hot_mailboxes(&report)[0], (239, 1239));
    }

    #[test]
    fn a_mailbox_stays_hot_across_the_end_of_a_period_and_for_70_minutes_at_most() {
        // Period 1 starts in minute 100. Mailbox 2 is hot from minute 80 to 120.
        let mut lengths = [vec![5000, 0, 0, 0], vec![0; 4]];
        let (mut monitor, mut hot_minutes) = (GrowthMonitor::default(), Vec::new());
        for minute in 1..240 {
            let period = u32::from(minute >= 100);
            lengths[period as usize].iter_mut().for_each(|length| *length += 1);
            lengths[period as usize][2] += if (80..120).contains(&minute) { 1000 } else { 0 };
            let create_sample = |period: u32| Sample {
                time_ms: minute * MINUTE_MS,
                period,
                lengths: lengths[period as usize].clone(),
            };
            monitor.update_report((0..=period).map(create_sample).collect());
            let report = monitor.get_report();
            assert!(report.hot_mailboxes.iter().all(|it| it.mailbox == 2), "{report:?}");
            hot_minutes.extend(report.hot_mailboxes.first().map(|_| minute));
            if minute == 121 {
                assert_eq!((report.window_ms, report.median_record_count), (WINDOW_MS, 60));
                assert_eq!(list_hot_mailboxes(&report), [(2, 40_060)]);
            }
        }
        assert_eq!(hot_minutes, Vec::from_iter(80..=180));
        assert!(monitor.samples.len() <= 7);
    }

    #[test]
    fn a_period_with_other_mailbox_bits_is_not_counted() {
        let mut monitor = GrowthMonitor::default();
        let create_sample = |time_ms, period, lengths: &[u64]| Sample {
            time_ms,
            period,
            lengths: lengths.to_vec(),
        };
        monitor.update_report(vec![create_sample(1, 0, &[0, 0])]);
        monitor.update_report(vec![
            create_sample(2, 0, &[900, 0]),
            create_sample(2, 1, &[0, 0, 0, 90]),
        ]);
        assert_eq!(list_hot_mailboxes(&monitor.get_report()), [(3, 90)]);
    }
}
