//! Hedging: one small request goes to more and more servers until an answer verifies.
//!
//! Overload has the opposite effect: one server is asked at a time, after a jittered backoff.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use qcf_protocol::{Rejection, ServerIndex};
use rand::{RngExt, rngs::StdRng};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Fault, Operation, Unanswered, picker::ServerPicker};
use crate::retry::Backoff;

/// The hedging delay of a request that a server answers at once, in round trips.
pub(super) const READ_DELAY_ROUND_TRIPS: u32 = 3;
/// The hedging delay of a request that waits for a block, which takes 3.5 to 5 round trips.
pub(super) const COMMIT_DELAY_ROUND_TRIPS: u32 = 6;
/// From the third wave on, the hedging delay doubles up to this: three silent waves in a row mean
/// congestion far more often than faulty servers. 14 servers are still asked within 11 s.
const MAX_DELAY_ROUND_TRIPS: u32 = 24;
/// The first and the last ceiling of the backoff from overload. Refused clients end up retrying
/// every 3 s on average, which leaves room for new ones.
const OVERLOAD_BACKOFF_ROUND_TRIPS: [u32; 2] = [5, 60];
/// This many rejections are replaced at once, since they may be lies. More are rare with a third
/// lying.
const IMMEDIATE_REJECTION_COUNT: usize = 4;

type Attempt<'a, T> =
    Box<dyn Fn(ServerIndex) -> BoxFuture<'a, Result<T, Fault>> + Send + Sync + 'a>;

/// The attempts at one request.
pub(super) struct Race<'a, T> {
    operation: &'a Operation,
    attempt: Attempt<'a, T>,
    in_flight: FuturesUnordered<BoxFuture<'a, (ServerIndex, Result<T, Fault>)>>,
    busy_servers: BTreeSet<ServerIndex>,
    picker: ServerPicker,
    delay_round_trips: u32,
    wave_count: usize,
    schedule: Schedule,
    rejection_count: usize,
    overload_backoff: Backoff,
    is_follower: bool,
    rng: StdRng,
}

/// When further servers are asked.
#[derive(Clone, Copy)]
enum Schedule {
    /// A wave follows this many round trips after `start`. The estimate of one may change
    /// meanwhile.
    Hedge {
        start: Instant,
        round_trip_count: f64,
    },
    /// A wave follows at this time, of servers that have been asked before.
    Retry(Instant),
    /// One server is asked at this time.
    Backoff(Instant),
    Suspended,
}

impl<'a, T: Send + 'a> Race<'a, T> {
    /// Asks `first_width` servers. Nothing is sent before [`Self::wait_for_answer`] is polled.
    pub fn new<F: Future<Output = Result<T, Fault>> + Send + 'a>(
        operation: &'a Operation,
        picker: ServerPicker,
        first_width: usize,
        delay_round_trips: u32,
        attempt: impl Fn(ServerIndex) -> F + Send + Sync + 'a,
    ) -> Self {
        let [initial, cap] =
            OVERLOAD_BACKOFF_ROUND_TRIPS.map(|count| count * operation.get_timing().round_trip);
        let mut race = Self {
            operation,
            attempt: Box::new(move |server| attempt(server).boxed()),
            in_flight: FuturesUnordered::new(),
            busy_servers: BTreeSet::new(),
            picker,
            delay_round_trips,
            wave_count: 0,
            schedule: Schedule::Suspended,
            rejection_count: 0,
            is_follower: false,
            overload_backoff: Backoff::new(initial, cap),
            rng: operation.core.create_schedule_rng(),
        };
        race.start_wave(first_width);
        race
    }

    /// Leaves the retries at an overloaded relay to another race, until [`Self::add_server`].
    pub fn into_follower(self) -> Self {
        Self { is_follower: true, ..self }
    }

    /// Returns the next verified answer, however long that takes. Cancelling it loses nothing.
    pub async fn wait_for_answer(&mut self) -> (ServerIndex, T) {
        loop {
            let timer = OptionFuture::from(self.get_wake_time().map(measure_timer_lag));
            tokio::select! {
                biased;
                Some((server, result)) = self.in_flight.next() => {
                    self.busy_servers.remove(&server);
                    match result {
                        Ok(answer) => return (server, answer),
                        Err(fault) => self.replace_attempt(server, fault),
                    }
                }
                Some(lag) = timer => self.handle_timer(lag),
                else => std::future::pending().await,
            }
        }
    }

    /// Asks `server`, which has just answered this operation, unless it is being asked.
    pub fn add_server(&mut self, server: ServerIndex) {
        self.start_attempt(server);
        self.is_follower = false;
        if matches!(self.schedule, Schedule::Backoff(_) | Schedule::Suspended) {
            self.schedule_hedge();
        }
    }

    /// Asks no further server until [`Self::start_wave`]. Attempts in flight continue.
    pub fn suspend(&mut self) {
        self.schedule = Schedule::Suspended;
    }

    fn is_backing_off(&self) -> bool {
        matches!(self.schedule, Schedule::Backoff(_))
    }

    /// Asks `width` more servers, and schedules the next wave.
    pub fn start_wave(&mut self, width: usize) {
        self.start_attempts(width.max(1));
        self.wave_count += 1;
        if self.wave_count > 2 {
            self.delay_round_trips = MAX_DELAY_ROUND_TRIPS.min(2 * self.delay_round_trips);
        }
        match self.picker.draw_retry_delay() {
            Some(delay) if !self.operation.is_congested() => {
                self.schedule = Schedule::Retry(Instant::now() + delay);
            }
            _ => self.schedule_hedge(),
        }
    }

    fn handle_timer(&mut self, lag: Duration) {
        if lag > self.operation.get_timing().round_trip && !self.operation.is_congested() {
            // This process is overloaded, and the answer may be waiting in its own queues.
            self.operation.record_congestion();
        } else if self.is_backing_off() {
            self.start_attempts(1);
            self.schedule_hedge();
        } else {
            self.start_wave(self.operation.get_timing().hedge_width);
        }
    }

    fn schedule_hedge(&mut self) {
        let round_trip_count = f64::from(self.delay_round_trips) * self.rng.random_range(0.9..1.1);
        self.schedule = Schedule::Hedge { start: Instant::now(), round_trip_count };
    }

    fn get_wake_time(&self) -> Option<Instant> {
        match self.schedule {
            Schedule::Hedge { start, round_trip_count } => {
                let max_delay = 2 * MAX_DELAY_ROUND_TRIPS * self.operation.get_timing().round_trip;
                let delay = self.operation.estimate_round_trip().mul_f64(round_trip_count);
                Some(start + delay.min(max_delay))
            }
            Schedule::Retry(time) | Schedule::Backoff(time) => Some(time),
            Schedule::Suspended => None,
        }
    }

    fn start_attempts(&mut self, count: usize) {
        for _ in 0..count {
            if let Some(server) =
                self.picker.draw(self.operation, |server| !self.busy_servers.contains(&server))
            {
                self.start_attempt(server);
            }
        }
    }

    fn start_attempt(&mut self, server: ServerIndex) {
        if self.busy_servers.insert(server) {
            self.in_flight.push((self.attempt)(server).map(move |result| (server, result)).boxed());
        }
    }

    fn replace_attempt(&mut self, server: ServerIndex, fault: Fault) {
        self.operation.record_fault(server, fault.clone());
        self.rejection_count += usize::from(matches!(fault, Fault::Rejected(_)));
        let is_credible = self.rejection_count > IMMEDIATE_REJECTION_COUNT;
        match fault {
            _ if matches!(self.schedule, Schedule::Suspended) => {}
            _ if fault.is_relay_overload() => {
                self.picker.undo_draw(server);
                self.back_off();
                if self.is_follower {
                    self.suspend();
                }
            }
            Fault::Rejected(Rejection::Overloaded) if is_credible => self.back_off(),
            Fault::Rejected(_) if is_credible => {}
            _ => {
                let is_idle = |server| !self.busy_servers.contains(&server);
                if let Some(server) = self.picker.draw_untried(is_idle) {
                    self.start_attempt(server);
                }
            }
        }
    }

    fn back_off(&mut self) {
        self.operation.record_congestion();
        if !self.is_backing_off() {
            let delay = self.overload_backoff.draw_delay(&mut self.rng);
            self.schedule = Schedule::Backoff(Instant::now() + delay);
        }
    }
}

impl Operation {
    /// Returns the first success of `attempt` at randomly chosen servers. `subject` names it in the
    /// error.
    pub(super) async fn run_race<
        'a,
        T: Send + 'a,
        F: Future<Output = Result<T, Fault>> + Send + 'a,
    >(
        &'a self,
        subject: &'static str,
        delay_round_trips: u32,
        attempt: impl Fn(ServerIndex) -> F + Send + Sync + 'a,
    ) -> Result<(ServerIndex, T), Unanswered> {
        let mut race = Race::new(
            self,
            ServerPicker::new(self),
            self.get_timing().hedge_width,
            delay_round_trips,
            attempt,
        );
        timeout(self.get_timing().timeout, race.wait_for_answer())
            .await
            .map_err(|_| self.describe_timeout(subject))
    }
}

/// Sleeps until `time`, and returns how much later than that the task runs.
async fn measure_timer_lag(time: Instant) -> Duration {
    sleep_until(time).await;
    time.elapsed()
}
