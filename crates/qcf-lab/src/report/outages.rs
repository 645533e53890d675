//! Separates the times without a quorum from the service between them.

use std::ops::Range;

use serde::Serialize;

use super::{
    ByOperation,
    latency::{Span, Summary, list_gaps_us, summarize_spans},
};

/// A time in which no quorum of running servers was connected. Times are from time 0.
#[derive(Debug, PartialEq, Serialize)]
pub struct Outage {
    pub start_ms: i64,
    /// When the faults left a quorum again. `None` if they never did.
    pub end_ms: Option<i64>,
    /// From `end_ms` to the next acceptance. `None` if there was none.
    pub recovery_ms: Option<i64>,
}

/// The figures of the time outside the outages and their recoveries.
#[derive(Debug, Serialize)]
pub struct InService {
    pub longest_write_gap_ms: i64,
    pub longest_write_gap_start_ms: i64,
    /// Without the operations that were pending during an outage or its recovery.
    pub accept: Summary,
    pub submit: Summary,
}

/// An outage that never ended has the end `i64::MAX`.
pub fn summarize_outages(
    outages_us: &[Range<i64>],
    sends: &[Span],
    spans: &ByOperation<Vec<Span>>,
) -> (Vec<Outage>, InService) {
    let (mut outages, mut excluded_us) = (Vec::new(), Vec::new());
    for &Range { start, end } in outages_us {
        let receipt_us = list_receipts_us(sends).filter(|time_us| *time_us > end).min();
        outages.push(Outage {
            start_ms: start / 1000,
            end_ms: (end < i64::MAX).then_some(end / 1000),
            recovery_ms: receipt_us.map(|time_us| (time_us - end) / 1000),
        });
        // Without a receipt, the time after the outage counts as a gap in service.
        excluded_us.push(start..receipt_us.unwrap_or(end));
    }
    // The wait for the very first receipt is that send's latency.
    let first_receipt_us = list_receipts_us(sends).min();
    let mut gaps = list_gaps_us(sends);
    gaps.retain(|gap| Some(gap.end) > first_receipt_us);
    for excluded in &excluded_us {
        let split = |gap: Range<i64>| {
            [gap.start..gap.end.min(excluded.start), gap.start.max(excluded.end)..gap.end]
        };
        gaps = gaps.into_iter().flat_map(split).filter(|gap| !gap.is_empty()).collect();
    }
    let gap = gaps.into_iter().max_by_key(|gap| gap.end - gap.start).unwrap_or_default();
    let is_in_service = |span: &Span| !excluded_us.iter().any(|times| span.overlaps(times));
    let summarize = |spans: &[Span]| {
        summarize_spans(&Vec::from_iter(spans.iter().copied().filter(is_in_service)))
    };
    let in_service = InService {
        longest_write_gap_ms: (gap.end - gap.start) / 1000,
        longest_write_gap_start_ms: gap.start / 1000,
        accept: summarize(&spans.accept),
        submit: summarize(&spans.submit),
    };
    (outages, in_service)
}

fn list_receipts_us(sends: &[Span]) -> impl Iterator<Item = i64> {
    sends.iter().filter(|span| span.is_success).map(|span| span.end_us)
}

#[cfg(test)]
mod tests {
    use super::*;

    const OUTAGE_US: Range<i64> = 2_000_000..3_000_000;

    fn summarize_outage(spans: Vec<Span>) -> (Vec<Outage>, InService) {
        let by_operation = ByOperation { submit: spans.clone(), ..ByOperation::default() };
        summarize_outages(&[OUTAGE_US], &spans, &by_operation)
    }

    fn create_spans(times_ms: &[(i64, i64, bool)]) -> Vec<Span> {
        let create = |&(start_ms, end_ms, is_success): &(i64, i64, _)| Span {
            start_us: start_ms * 1000,
            end_us: end_ms * 1000,
            is_success,
        };
        times_ms.iter().map(create).collect()
    }

    #[test]
    fn an_outage_counts_until_the_next_receipt_and_no_longer() {
        let spans = create_spans(&[(0, 1000, true), (1900, 7000, true), (7001, 7900, true)]);
        let (outages, in_service) = summarize_outage(spans);
        assert_eq!(
            outages,
            [Outage { start_ms: 2000, end_ms: Some(3000), recovery_ms: Some(4000) }]
        );
        assert_eq!(
            (in_service.longest_write_gap_ms, in_service.longest_write_gap_start_ms),
            (899, 7001)
        );
        assert_eq!((in_service.submit.count, in_service.submit.max_ms), (2, Some(1000.0)));
    }

    #[test]
    fn service_that_never_resumes_is_a_gap() {
        let spans = create_spans(&[(0, 300, true), (1900, 9000, false)]);
        let (outages, in_service) = summarize_outage(spans);
        assert_eq!((outages[0].recovery_ms, in_service.longest_write_gap_ms), (None, 6000));
    }
}
