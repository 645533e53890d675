//! Admission control: under overload new operations are refused, so that admitted ones finish.
//!
//! While a delay stays above its target, the requests in progress are limited, and the limit follows
//! the delay. A limit on concurrency, unlike one on rate, slows arrivals by itself as soon as a queue
//! grows, so it is stable although the delay is measured late (`journal/overload.md`).

use std::time::Duration;

use parking_lot::Mutex;

/// The interval between calls of [`Admission::update_limit`].
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Limiting starts after this many updates in a row above the target, so a burst is not refused.
const ONSET_UPDATE_COUNT: u32 = 5;
/// An update without delay raises the limit by this fraction, and one at twice the target lowers it so.
const GAIN: f64 = 0.05;
/// Below this ratio the queue is empty, and the limit is far too low, as after an outage.
const EMPTY_DELAY_RATIO: f64 = 0.05;
const EMPTY_GAIN: f64 = 0.12;
/// A delay beyond this multiple of the target lowers the limit no faster.
const MAX_DELAY_RATIO: f64 = 3.0;

/// Counts the requests in progress, and decides whether another operation may start.
pub struct Admission {
    min_first_request_count: usize,
    state: Mutex<State>,
}

/// One request in progress, until it is dropped.
pub struct Permit<'a> {
    admission: &'a Admission,
    is_first: bool,
}

#[derive(Default)]
struct State {
    request_count: usize,
    first_request_count: usize,
    /// The highest `request_count` since the last update.
    peak_request_count: usize,
    /// `None` while there is no overload.
    limit: Option<f64>,
    late_update_count: u32,
}

impl Admission {
    /// `min_first_request_count` first requests may be in progress whatever the limit is.
    pub fn new(min_first_request_count: usize) -> Self {
        Self { min_first_request_count, state: Mutex::default() }
    }

    /// Refuses only the first request of an operation, and only at the limit.
    pub fn admit_request(&self, is_first: bool) -> Option<Permit<'_>> {
        let mut state = self.state.lock();
        if is_first
            && state.first_request_count >= self.min_first_request_count
            && state.limit.is_some_and(|limit| state.request_count as f64 >= limit)
        {
            return None;
        }
        state.request_count += 1;
        state.first_request_count += usize::from(is_first);
        state.peak_request_count = state.peak_request_count.max(state.request_count);
        Some(Permit { admission: self, is_first })
    }

    pub fn is_limiting(&self) -> bool {
        self.state.lock().limit.is_some()
    }

    /// Returns whether so few requests are in progress that no delay could cause a refusal.
    pub fn is_idle(&self) -> bool {
        self.state.lock().request_count < self.min_first_request_count
    }

    /// `delay_ratio` is the current delay divided by its target.
    pub fn update_limit(&self, delay_ratio: f64) {
        let state = &mut *self.state.lock();
        let peak_count =
            std::mem::replace(&mut state.peak_request_count, state.request_count) as f64;
        let delay_ratio = delay_ratio.min(MAX_DELAY_RATIO);
        let gain = if delay_ratio < EMPTY_DELAY_RATIO { EMPTY_GAIN } else { GAIN };
        let (is_late, factor) = (delay_ratio > 1.0, 1.0 + gain * (1.0 - delay_ratio));
        state.late_update_count =
            if is_late { state.late_update_count.saturating_add(1) } else { 0 };
        state.limit = match state.limit {
            // By Little's law, about this many requests have the target delay.
            None => {
                (state.late_update_count >= ONSET_UPDATE_COUNT).then(|| peak_count / delay_ratio)
            }
            Some(limit) if is_late => Some(limit.min(peak_count) * factor),
            // The overload has ended once the requests use under half of the limit.
            Some(limit) => (limit <= 2.0 * peak_count).then_some(limit * factor),
        }
        .map(|limit| limit.max(self.min_first_request_count as f64));
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        state.request_count -= 1;
        state.first_request_count -= usize::from(self.is_first);
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, iter};

    use super::*;

    const MIN_FIRST_REQUEST_COUNT: usize = 8;
    /// Time advances in steps of one update interval. The queue serves this many requests in each.
    const CAPACITY: usize = 200;
    const TARGET_DELAY_STEPS: f64 = 2.0;
    /// From the end of the queue to the response, and so to the sample of its delay.
    const LATENCY_STEPS: usize = 3;

    /// A first-in, first-out queue behind an [`Admission`].
    struct Queue<'a> {
        admission: &'a Admission,
        waiting: VecDeque<Permit<'a>>,
        /// The requests of each step with their delay.
        served: VecDeque<(Vec<Permit<'a>>, f64)>,
    }

    #[derive(Debug, Default)]
    struct Totals {
        served_count: usize,
        refused_count: usize,
        max_delay_steps: f64,
    }

    impl<'a> Queue<'a> {
        fn new(admission: &'a Admission) -> Self {
            let served = iter::repeat_with(Default::default).take(LATENCY_STEPS).collect();
            Self { admission, waiting: VecDeque::new(), served }
        }

        fn offer_load(&mut self, step_count: usize, requests_per_step: usize) -> Totals {
            let mut totals = Totals::default();
            for _ in 0..step_count {
                for _ in 0..requests_per_step {
                    match self.admission.admit_request(true) {
                        Some(permit) => self.waiting.push_back(permit),
                        None => totals.refused_count += 1,
                    }
                }
                let batch = self.waiting.drain(..CAPACITY.min(self.waiting.len())).collect();
                self.served.push_back((batch, self.waiting.len() as f64 / CAPACITY as f64));
                let (batch, delay_steps) = self.served.pop_front().unwrap();
                self.admission.update_limit(delay_steps / TARGET_DELAY_STEPS);
                totals.served_count += batch.len();
                totals.max_delay_steps = totals.max_delay_steps.max(delay_steps);
            }
            totals
        }
    }

    #[test]
    fn overload_is_served_at_capacity_near_the_target_delay_until_it_ends() {
        for load in [CAPACITY * 13 / 10, CAPACITY * 2] {
            let admission = Admission::new(MIN_FIRST_REQUEST_COUNT);
            let mut queue = Queue::new(&admission);
            queue.offer_load(100, load);
            let totals = queue.offer_load(100, load);
            assert_eq!(totals.served_count, 100 * CAPACITY, "{totals:?}");
            assert!(totals.max_delay_steps < 1.5 * TARGET_DELAY_STEPS, "{totals:?}");

            queue.offer_load(20, CAPACITY / 2);
            assert!(!admission.is_limiting());
        }
    }

    #[test]
    fn burst_and_load_within_capacity_are_not_refused() {
        let admission = Admission::new(MIN_FIRST_REQUEST_COUNT);
        let mut queue = Queue::new(&admission);
        let burst = queue.offer_load(1, 5 * CAPACITY);
        let after_burst = queue.offer_load(10, CAPACITY / 4);
        let full_load = queue.offer_load(50, CAPACITY);
        assert!(after_burst.max_delay_steps > TARGET_DELAY_STEPS);
        assert_eq!([burst, after_burst, full_load].map(|totals| totals.refused_count), [0; 3]);
    }

    #[test]
    fn later_requests_are_never_refused_and_cannot_starve_first_requests() {
        let admission = Admission::new(MIN_FIRST_REQUEST_COUNT);
        (0..100).for_each(|_| admission.update_limit(f64::MAX));
        let _later: Vec<_> = (0..1000).map(|_| admission.admit_request(false).unwrap()).collect();
        let first: Vec<_> = iter::from_fn(|| admission.admit_request(true)).take(100).collect();
        assert_eq!(first.len(), MIN_FIRST_REQUEST_COUNT);
    }
}
