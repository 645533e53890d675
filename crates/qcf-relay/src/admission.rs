//! Admission control: under overload new operations are refused, so that admitted ones finish.
//!
//! While a delay stays above its target, the requests in progress are limited, and the limit
//! follows the delay. A limit on concurrency, unlike one on rate, slows arrivals by itself as soon
//! as a queue grows, so it is stable although the delay is measured late (`journal/overload.md`).

use std::time::Duration;

use parking_lot::Mutex;

/// The interval between calls of [`Admission::update_limit`].
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Limiting starts after this many updates in a row above the target, so a burst is not refused.
const ONSET_UPDATE_COUNT: u32 = 5;
/// Limiting ends after this many in a row with under half of the limit in use. Refused clients
/// return for that long, and would all be admitted at once.
const RELEASE_UPDATE_COUNT: u32 = 30;
/// An update without delay raises the limit by this fraction, and one at twice the target lowers it
/// so.
const GAIN: f64 = 0.05;
/// Below this ratio the queue is empty, and the limit is far too low, as after an outage.
const EMPTY_DELAY_RATIO: f64 = 0.05;
const EMPTY_GAIN: f64 = 0.12;
/// A delay beyond this multiple of the target lowers the limit no faster.
const MAX_DELAY_RATIO: f64 = 3.0;
/// An admitted operation counts as this many requests that it has yet to make. Otherwise a gap
/// below the limit would admit many operations before the first of them makes its next request.
const RESERVED_REQUEST_COUNT: f64 = 3.0;
/// The part of those reservations that outlasts an update, which gives them a life of half a
/// second.
const RESERVATION_DECAY: f64 = 0.8;

/// Counts the requests in progress, and decides whether another operation may start.
pub struct Admission {
    min_operations_per_update: usize,
    state: Mutex<State>,
}

/// One request in progress, until it is dropped.
pub struct Permit<'a>(&'a Admission);

#[derive(Default)]
struct State {
    request_count: usize,
    reserved_count: f64,
    /// The operations that were admitted since the last update, and the highest load.
    operation_count: usize,
    peak_load: f64,
    /// `None` while there is no overload.
    limit: Option<f64>,
    late_update_count: u32,
    slack_update_count: u32,
}

impl Admission {
    /// `min_operations_per_update` are admitted between two updates whatever the limit is.
    pub fn new(min_operations_per_update: usize) -> Self {
        Self { min_operations_per_update, state: Mutex::default() }
    }

    /// Refuses only the first request of an operation, and only at the limit.
    pub fn admit_request(&self, is_first: bool) -> Option<Permit<'_>> {
        let mut state = self.state.lock();
        if is_first {
            if state.operation_count >= self.min_operations_per_update
                && state.limit.is_some_and(|limit| state.get_load() >= limit)
            {
                return None;
            }
            state.operation_count += 1;
            state.reserved_count += RESERVED_REQUEST_COUNT;
        }
        state.request_count += 1;
        state.peak_load = state.peak_load.max(state.get_load());
        Some(Permit(self))
    }

    pub fn is_limiting(&self) -> bool {
        self.state.lock().limit.is_some()
    }

    pub fn get_request_count(&self) -> usize {
        self.state.lock().request_count
    }

    /// `delay_ratio` is the current delay divided by its target.
    pub fn update_limit(&self, delay_ratio: f64) {
        let state = &mut *self.state.lock();
        let (peak_load, delay_ratio) = (state.peak_load, delay_ratio.min(MAX_DELAY_RATIO));
        let gain = if delay_ratio < EMPTY_DELAY_RATIO { EMPTY_GAIN } else { GAIN };
        let (is_late, factor) = (delay_ratio > 1.0, 1.0 + gain * (1.0 - delay_ratio));
        state.late_update_count =
            if is_late { state.late_update_count.saturating_add(1) } else { 0 };
        let has_slack = state.limit.is_some_and(|limit| limit > 2.0 * peak_load);
        state.slack_update_count =
            if has_slack { state.slack_update_count.saturating_add(1) } else { 0 };
        let limit = match state.limit {
            // By Little's law, about this load has the target delay.
            None => {
                (state.late_update_count >= ONSET_UPDATE_COUNT).then(|| peak_load / delay_ratio)
            }
            Some(limit) if is_late => Some(limit.min(peak_load) * factor),
            Some(limit) if has_slack => {
                (state.slack_update_count < RELEASE_UPDATE_COUNT).then_some(limit)
            }
            Some(limit) => Some(limit * factor),
        };
        // A lower limit would refuse no more operations, and would take longer to grow again.
        let min_limit = self.min_operations_per_update as f64 * RESERVED_REQUEST_COUNT
            / (1.0 - RESERVATION_DECAY);
        state.limit = limit.map(|limit| limit.max(min_limit));
        state.reserved_count *= RESERVATION_DECAY;
        (state.operation_count, state.peak_load) = (0, state.get_load());
    }
}

impl State {
    fn get_load(&self) -> f64 {
        self.request_count as f64 + self.reserved_count
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().request_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, iter};

    use super::*;

    const MIN_OPERATIONS_PER_UPDATE: usize = 2;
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
            let admission = Admission::new(MIN_OPERATIONS_PER_UPDATE);
            let mut queue = Queue::new(&admission);
            queue.offer_load(100, load);
            let totals = queue.offer_load(100, load);
            assert_eq!(totals.served_count, 100 * CAPACITY, "{totals:?}");
            assert!(totals.max_delay_steps < 1.5 * TARGET_DELAY_STEPS, "{totals:?}");

            queue.offer_load(70, CAPACITY / 2);
            assert!(!admission.is_limiting());
        }
    }

    #[test]
    fn burst_and_load_within_capacity_are_not_refused() {
        let admission = Admission::new(MIN_OPERATIONS_PER_UPDATE);
        let mut queue = Queue::new(&admission);
        let burst = queue.offer_load(1, 5 * CAPACITY);
        let after_burst = queue.offer_load(10, CAPACITY / 4);
        let full_load = queue.offer_load(50, CAPACITY);
        assert!(after_burst.max_delay_steps > TARGET_DELAY_STEPS);
        assert_eq!([burst, after_burst, full_load].map(|totals| totals.refused_count), [0; 3]);
    }

    #[test]
    fn later_requests_are_never_refused_and_cannot_starve_first_requests() {
        let admission = Admission::new(MIN_OPERATIONS_PER_UPDATE);
        (0..100).for_each(|_| admission.update_limit(f64::MAX));
        let _later: Vec<_> = (0..1000).map(|_| admission.admit_request(false).unwrap()).collect();
        let first: Vec<_> = iter::from_fn(|| admission.admit_request(true)).take(100).collect();
        assert_eq!(first.len(), MIN_OPERATIONS_PER_UPDATE);
    }
}
