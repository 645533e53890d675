//! Admission control: under overload new reads wait in a queue and other new operations are
//! refused, so that admitted ones finish.
//!
//! While a delay stays above its target, the requests in progress are limited, and the limit
//! follows the delay. A limit on concurrency, unlike one on rate, slows arrivals by itself as soon
//! as a queue grows, so it is stable although the delay is measured late (`journal/decisions/overload.md`).

use std::time::Duration;

use parking_lot::Mutex;
use qcf_channel::WaitQueue;
use qcf_protocol::oblivious::{RequestClass, RequestKind};
use tokio::sync::oneshot;

/// The interval between calls of [`Admission::update_limit`].
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Limiting starts after this many updates in a row above the target. That is before clients hedge,
/// which would multiply the load.
const ONSET_UPDATE_COUNT: u32 = 2;
/// Only reads are limited until this many updates were above the target or at the limit, so a burst
/// is not refused.
const REFUSAL_UPDATE_COUNT: u32 = 5;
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
pub const MAX_DELAY_RATIO: f64 = 3.0;
/// After this many updates in a row at the minimum rate, a queue of this relay's requests is draining.
const DRAIN_UPDATE_COUNT: u32 = 20;
/// A delay above this fraction of the target may be a longer route, which leaves jitter too little room.
pub const ROUTE_DELAY_RATIO: f64 = 0.5;
/// A lower delay under a limit rules such a route out for this many updates. Relays that share a queue
/// see it together, so they also drain it together, and none takes the others' load for distance.
const ROUTE_CHECK_UPDATE_COUNT: u32 = 150;
/// An admitted operation counts as this many requests that it has yet to make. Otherwise a gap
/// below the limit would admit many operations before the first of them makes its next request.
const RESERVED_REQUEST_COUNT: f64 = 3.0;
/// The same for a read, which usually makes one request.
const RESERVED_READ_REQUEST_COUNT: f64 = 1.0;
/// The part of those reservations that outlasts an update, which gives them a life of half a
/// second.
const RESERVATION_DECAY: f64 = 0.8;
/// Further reads are refused. These take a quarter of the default memory budget.
const MAX_QUEUE_LENGTH: usize = 16_384;
/// While the queue keeps the load at the limit, other operations may exceed it by this factor.
const QUEUE_BYPASS_FACTOR: f64 = 1.25;
/// The first limit for the reads that have queued up during an outage: 100 MB of median mailboxes.
const RECOVERY_LIMIT: usize = 512;
/// Fewer reads than this are all admitted at the end of an outage.
const MIN_RECOVERY_QUEUE_LENGTH: usize = 64;

/// Counts the requests in progress, and decides whether another operation may start.
pub struct Admission {
    state: Mutex<State>,
}

/// One request in progress, until it is dropped.
pub struct Permit<'a>(&'a Admission);

#[derive(Default)]
struct State {
    min_operations_per_update: usize,
    request_count: usize,
    reserved_count: f64,
    /// The operations that were admitted since the last update, and the highest load.
    operation_count: usize,
    peak_load: f64,
    /// `None` while there is no overload.
    limit: Option<f64>,
    overload_update_count: u32,
    slack_update_count: u32,
    /// The latest updates in a row that admitted only the minimum, or had the lowest limit.
    min_rate_update_count: u32,
    /// The remaining updates for which a low delay has ruled out a longer route.
    route_check_countdown: u32,
    /// The reads that wait for admission.
    queue: WaitQueue<oneshot::Sender<()>>,
    is_outage: bool,
}

impl Admission {
    /// `min_operations_per_update` are admitted between two updates whatever the limit is.
    pub fn new(min_operations_per_update: usize) -> Self {
        Self { state: Mutex::new(State { min_operations_per_update, ..State::default() }) }
    }

    /// Refuses only the first request of an operation: at the limit, or if it is a read that would
    /// overtake the queue.
    pub fn admit_request(&self, class: RequestClass) -> Option<Permit<'_>> {
        let mut state = self.state.lock();
        if class.is_first {
            let (has_capacity, reserved_count) = match (class.kind, state.queue.is_empty()) {
                (RequestKind::Stream, is_empty) => {
                    (is_empty && state.has_capacity(1.0), RESERVED_READ_REQUEST_COUNT)
                }
                _ if state.overload_update_count < REFUSAL_UPDATE_COUNT => {
                    (true, RESERVED_REQUEST_COUNT)
                }
                (_, true) => (state.has_capacity(1.0), RESERVED_REQUEST_COUNT),
                (_, false) => (state.has_capacity(QUEUE_BYPASS_FACTOR), RESERVED_REQUEST_COUNT),
            };
            has_capacity.then(|| state.add_operation(reserved_count))?;
        }
        state.request_count += 1;
        state.peak_load = state.peak_load.max(state.get_load());
        Some(Permit(self))
    }

    /// The result completes when the read is admitted, and fails if the queue is full.
    pub fn enqueue_read(&self, is_overdue: bool) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        if state.queue.len() < MAX_QUEUE_LENGTH {
            state.queue.push(sender, is_overdue);
            state.admit_queued_reads();
        }
        receiver
    }

    pub fn get_queue_length(&self) -> usize {
        self.state.lock().queue.len()
    }

    /// No read leaves the queue during an outage.
    pub fn set_outage(&self, is_outage: bool) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_outage, is_outage)
            && state.queue.len() >= MIN_RECOVERY_QUEUE_LENGTH
        {
            (state.limit, state.slack_update_count) = (Some(RECOVERY_LIMIT as f64), 0);
            if !is_outage {
                state.queue.reset_arrival_times();
            }
        }
        state.admit_queued_reads();
    }

    pub fn is_limiting(&self) -> bool {
        self.state.lock().limit.is_some()
    }

    /// Returns whether it has been admitting so little that a steady delay is not its doing.
    pub fn is_at_min_rate(&self) -> bool {
        self.state.lock().min_rate_update_count >= DRAIN_UPDATE_COUNT
    }

    /// Returns whether it is limiting, and has seen no recent delay up to [`ROUTE_DELAY_RATIO`] meanwhile.
    pub fn is_route_check_due(&self) -> bool {
        let state = self.state.lock();
        state.limit.is_some() && state.route_check_countdown == 0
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
        state.overload_update_count = match state.limit {
            None if !is_late => 0,
            Some(limit) if !is_late && peak_load < limit => state.overload_update_count,
            _ => state.overload_update_count.saturating_add(1),
        };
        let has_slack = state.limit.is_some_and(|limit| limit > 2.0 * peak_load);
        state.slack_update_count =
            if has_slack { state.slack_update_count.saturating_add(1) } else { 0 };
        let limit = match state.limit {
            // By Little's law, about this load has the target delay.
            None => {
                (state.overload_update_count >= ONSET_UPDATE_COUNT).then(|| peak_load / delay_ratio)
            }
            // The delay is that of a load above the limit, and says nothing about the limit itself.
            Some(limit)
                if is_late
                    && state.get_load() > QUEUE_BYPASS_FACTOR * limit + RESERVED_REQUEST_COUNT =>
            {
                Some(limit)
            }
            Some(limit) if is_late => Some(limit.min(peak_load) * factor),
            Some(limit) if has_slack => {
                (state.slack_update_count < RELEASE_UPDATE_COUNT).then_some(limit)
            }
            Some(limit) => Some(limit * factor),
        };
        // A lower limit would refuse no more operations, and would take longer to grow again.
        let min_limit = state.min_operations_per_update as f64 * RESERVED_REQUEST_COUNT
            / (1.0 - RESERVATION_DECAY);
        state.limit = limit.map(|limit| limit.max(min_limit));
        let is_min_rate = limit.is_some_and(|limit| {
            limit <= min_limit || state.operation_count <= state.min_operations_per_update
        });
        state.min_rate_update_count =
            if is_min_rate { state.min_rate_update_count.saturating_add(1) } else { 0 };
        state.route_check_countdown = match limit {
            None => 0,
            Some(_) if delay_ratio <= ROUTE_DELAY_RATIO => ROUTE_CHECK_UPDATE_COUNT,
            Some(_) => state.route_check_countdown.saturating_sub(1),
        };
        state.reserved_count *= RESERVATION_DECAY;
        (state.operation_count, state.peak_load) = (0, state.get_load());
        state.queue.retain(|read| !read.is_closed());
        state.admit_queued_reads();
    }
}

impl State {
    /// Returns whether another operation may start while the load is below `factor` times the limit.
    fn has_capacity(&self, factor: f64) -> bool {
        self.operation_count < self.min_operations_per_update
            || self.limit.is_none_or(|limit| self.get_load() < factor * limit)
    }

    fn add_operation(&mut self, reserved_count: f64) {
        self.operation_count += 1;
        self.reserved_count += reserved_count;
        self.peak_load = self.peak_load.max(self.get_load());
    }

    fn admit_queued_reads(&mut self) {
        while !self.is_outage
            && self.has_capacity(1.0)
            && let Some(read) = self.queue.pop()
        {
            if read.send(()).is_ok() {
                self.add_operation(RESERVED_READ_REQUEST_COUNT);
            }
        }
    }

    fn get_load(&self) -> f64 {
        self.request_count as f64 + self.reserved_count
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.request_count -= 1;
        state.admit_queued_reads();
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, iter};

    use super::*;

    const FIRST: RequestClass = RequestClass { is_first: true, kind: RequestKind::Send };
    const LATER: RequestClass = RequestClass { is_first: false, ..FIRST };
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
                    match self.admission.admit_request(FIRST) {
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
        let _later: Vec<_> = (0..1000).map(|_| admission.admit_request(LATER).unwrap()).collect();
        let first: Vec<_> = iter::from_fn(|| admission.admit_request(FIRST)).take(100).collect();
        assert_eq!(first.len(), MIN_OPERATIONS_PER_UPDATE);
    }

    #[test]
    fn reads_queue_before_clients_hedge_while_other_operations_are_still_admitted() {
        let admission = Admission::new(0);
        let read = RequestClass { kind: RequestKind::Stream, ..FIRST };
        let _reads = Vec::from_iter((0..100).map(|_| admission.admit_request(read).unwrap()));
        (0..2).for_each(|_| admission.update_limit(3.0));
        assert!(admission.admit_request(read).is_none());
        assert!(admission.admit_request(FIRST).is_some());
    }

    /// Removes the reads that have been admitted, checks that they are the oldest, and counts them.
    fn take_admitted(reads: &mut VecDeque<oneshot::Receiver<()>>) -> usize {
        let admitted_count =
            iter::from_fn(|| reads.pop_front_if(|read| read.try_recv().is_ok())).count();
        assert!(reads.iter().all(oneshot::Receiver::is_empty), "a read overtook an older one");
        admitted_count
    }

    #[test]
    fn reads_of_an_outage_are_admitted_in_order_at_a_growing_rate_and_block_no_send() {
        let admission = Admission::new(MIN_OPERATIONS_PER_UPDATE);
        admission.set_outage(true);
        let mut reads =
            VecDeque::from_iter((0..MAX_QUEUE_LENGTH).map(|_| admission.enqueue_read(false)));
        assert!(admission.enqueue_read(false).blocking_recv().is_err(), "the queue is unbounded");
        (0..100).for_each(|_| admission.update_limit(0.0));
        assert_eq!(take_admitted(&mut reads), 0);

        // Canceled reads use up no room.
        reads.drain(..1000);
        admission.set_outage(false);
        assert_eq!(take_admitted(&mut reads), RECOVERY_LIMIT);
        assert!(
            admission.admit_request(RequestClass { kind: RequestKind::Stream, ..FIRST }).is_none()
        );
        assert!(admission.admit_request(FIRST).is_some());
        let run_update = |_| {
            admission.update_limit(0.0);
            take_admitted(&mut reads)
        };
        let counts = Vec::from_iter((0..25).map(run_update));
        assert!(
            counts[0] < RECOVERY_LIMIT && counts[..20].is_sorted() && reads.is_empty(),
            "{counts:?}"
        );
    }
}
