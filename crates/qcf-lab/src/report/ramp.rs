//! The sustained rate and the recovery time of a `ramp` trace.

use serde::Serialize;

use super::latency::{Span, Summary, summarize_windows};
use crate::{statistics::compute_ratio, trace::Ramp};

/// The service has recovered once this many seconds in a row are within the limit.
const RECOVERED_S: usize = 3;

#[derive(Debug, Serialize)]
pub struct RampResult {
    /// The highest rate of a step before the first step whose p99 passed the limit.
    pub sustained_sends_per_s: f64,
    /// From the end of the overload until the service recovered, if it did.
    pub recovery_s: Option<usize>,
    /// The second step of the sends that were due in each step.
    pub steps: Vec<Summary>,
    /// The whole of those sends.
    pub send_steps: Vec<Summary>,
}

/// Each of `submits` starts when its send was due, and lasts as long as its second step did.
pub fn summarize_ramp(ramp: &Ramp, submits: &[Span], sends: &[Span]) -> RampResult {
    let summarize = |window_s| -> Vec<_> {
        summarize_windows(submits, window_s)
            .into_iter()
            .zip(summarize_windows(sends, window_s))
            .collect()
    };
    let is_timely = |(submit, send): &(Summary, Summary)| {
        submit.p99_ms.is_some_and(|ms| ms <= ramp.p99_limit_ms as f64)
            && send.p99_ms.is_some_and(|ms| ms <= ramp.get_send_limit_ms() as f64)
    };
    let (steps, seconds) = (summarize(ramp.step_s), summarize(1));
    let sustained_steps = steps.iter().take_while(|step| is_timely(step));
    let sustained_count = sustained_steps.map(|(submit, _)| submit.count).max().unwrap_or(0);
    // The lowest overload is twice the recovery rate.
    let is_overload = |(submit, _): &(Summary, _)| submit.count as f64 > 1.5 * ramp.recovery_rate;
    let overload_end_s = seconds.iter().rposition(is_overload).map_or(0, |index| index + 1);
    let mut windows = seconds[overload_end_s..].windows(RECOVERED_S);
    let (steps, send_steps) = steps.into_iter().unzip();
    RampResult {
        sustained_sends_per_s: compute_ratio(sustained_count as u64, ramp.step_s),
        recovery_s: windows.position(|window| window.iter().all(is_timely)),
        steps,
        send_steps,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sustained_rate_precedes_the_first_slow_step_and_recovery_follows_the_overload() {
        let ramp = Ramp { step_s: 1, p99_limit_ms: 1000, overload_s: 1, recovery_rate: 10.0 };
        let rates = [10, 40, 80, 160, 10, 10, 10, 10, 10];
        let latencies_ms = [400, 900, 1100, 5000, 400, 2000, 400, 400, 400];
        let mut spans = Vec::new();
        for ((second, rate), latency_ms) in (0..).zip(rates).zip(latencies_ms) {
            let start_us = second * 1_000_000;
            let span = Span { start_us, end_us: start_us + latency_ms * 1000, is_success: true };
            spans.extend(std::iter::repeat_n(span, rate));
        }
        let result = summarize_ramp(&ramp, &spans, &spans);
        assert_eq!((result.sustained_sends_per_s, result.recovery_s), (40.0, Some(2)));
        let truncated = &spans[..spans.len() - 10];
        assert_eq!(summarize_ramp(&ramp, truncated, truncated).recovery_s, None);

        // A first step of 3.2 s takes the sends of the second rate past their limit of 4 s.
        let sends = Vec::from_iter(
            spans.iter().map(|span| Span { end_us: span.end_us + 3_200_000, ..*span }),
        );
        assert_eq!(summarize_ramp(&ramp, &spans, &sends).sustained_sends_per_s, 10.0);
    }
}
