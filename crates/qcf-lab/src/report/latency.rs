//! Latency statistics in which a failed operation is infinitely slow.

use std::ops::Range;

use serde::Serialize;

use crate::statistics::get_percentile;

/// One operation: when it was due, when it ended, and whether it succeeded.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub start_us: i64,
    pub end_us: i64,
    pub is_success: bool,
}

/// A latency is `None` if it is infinite, and 0 if there were no operations.
#[derive(Debug, PartialEq, Serialize)]
pub struct Summary {
    pub count: usize,
    pub failed: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl Span {
    pub fn overlaps(&self, times_us: &Range<i64>) -> bool {
        self.start_us < times_us.end && times_us.start < self.end_us
    }
}

pub fn summarize_spans(spans: &[Span]) -> Summary {
    let get_latency_ms = |span: &Span| match span.is_success {
        true => ((span.end_us - span.start_us) / 100) as f64 / 10.0,
        false => f64::INFINITY,
    };
    let mut latencies: Vec<f64> = spans.iter().map(get_latency_ms).collect();
    latencies.sort_unstable_by(f64::total_cmp);
    let get = |percent| Some(get_percentile(&latencies, percent)).filter(|ms| ms.is_finite());
    Summary {
        count: spans.len(),
        failed: spans.iter().filter(|span| !span.is_success).count(),
        p50_ms: get(50),
        p99_ms: get(99),
        max_ms: get(100),
    }
}

/// Returns `None` if an operation failed, and 0 if there were none.
pub fn compute_mean_ms(spans: &[Span]) -> Option<f64> {
    let latencies_us =
        spans.iter().map(|span| span.is_success.then(|| span.end_us - span.start_us));
    Some((latencies_us.sum::<Option<i64>>()? / spans.len().max(1) as i64 / 100) as f64 / 10.0)
}

/// Summarizes the spans that start in each window of `window_s` seconds, from time 0.
pub fn summarize_windows(spans: &[Span], window_s: u64) -> Vec<Summary> {
    let mut windows: Vec<Vec<Span>> = Vec::new();
    for span in spans {
        let index = (span.start_us.max(0) as u64 / (window_s * 1_000_000)) as usize;
        windows.resize_with(windows.len().max(index + 1), Vec::new);
        windows[index].push(*span);
    }
    windows.iter().map(|window| summarize_spans(window)).collect()
}

/// Returns the longest time in which a send was pending and no receipt arrived, and its start.
/// The wait for the very first receipt is that send's latency, and not a gap.
pub fn find_longest_gap_us(sends: &[Span]) -> (i64, i64) {
    let first_receipt_us =
        sends.iter().filter(|span| span.is_success).map(|span| span.end_us).min();
    let gaps = list_gaps_us(sends).into_iter().filter(|gap| Some(gap.end) > first_receipt_us);
    gaps.map(|gap| (gap.end - gap.start, gap.start)).max().unwrap_or_default()
}

/// Returns each time in which an operation was pending and none succeeded.
pub fn list_gaps_us(spans: &[Span]) -> Vec<Range<i64>> {
    let mut events: Vec<(i64, i32, bool)> = (spans.iter())
        .flat_map(|span| [(span.start_us, 1, false), (span.end_us, -1, span.is_success)])
        .collect();
    events.sort_unstable_by_key(|&(time_us, change, _)| (time_us, -change));
    let (mut pending_count, mut gap_start_us, mut gaps) = (0, 0, Vec::new());
    for (time_us, change, is_success) in events {
        if pending_count == 0 {
            gap_start_us = time_us;
        }
        pending_count += change;
        if pending_count == 0 || is_success {
            gaps.push(std::mem::replace(&mut gap_start_us, time_us)..time_us);
        }
    }
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_span(start_ms: i64, end_ms: i64, is_success: bool) -> Span {
        Span { start_us: start_ms * 1000, end_us: end_ms * 1000, is_success }
    }

    #[test]
    fn failures_are_infinitely_slow() {
        let mut spans: Vec<_> = (1..=99).map(|ms| create_span(0, ms, true)).collect();
        spans.push(create_span(0, 1, false));
        let (p50_ms, p99_ms) = (Some(50.0), Some(99.0));
        let expected = Summary { count: 100, failed: 1, p50_ms, p99_ms, max_ms: None };
        assert_eq!(summarize_spans(&spans), expected);
        spans[0].is_success = false;
        assert_eq!(summarize_spans(&spans).p99_ms, None);
        assert_eq!(summarize_spans(&[]).max_ms, Some(0.0));
    }

    #[test]
    fn gap_excludes_idle_time_and_the_first_wait_but_spans_failed_sends() {
        let mut spans = vec![create_span(0, 900, true), create_span(5000, 5300, true)];
        assert_eq!(find_longest_gap_us(&spans), (300_000, 5_000_000));
        spans.extend([create_span(5200, 6000, false), create_span(5900, 7000, true)]);
        assert_eq!(find_longest_gap_us(&spans), (1_700_000, 5_300_000));
    }
}
