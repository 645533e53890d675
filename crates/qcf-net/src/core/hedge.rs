//! Hedging: one small request goes to more and more servers until a response verifies.
//!
//! Overload has the opposite effect: one server is asked at a time, after a jittered backoff.

use std::collections::{BTreeMap, btree_map::Entry};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use qcf_protocol::{Rejection, ServerIndex};
use rand::{RngExt, rngs::StdRng};
use tokio::time::Instant;

use super::{Fault, Operation, RoundTrips, Stopwatch, TimeoutError, picker::ServerPicker};
use crate::retry::Backoff;

/// The hedging delay of a request that a server answers at once.
pub(super) const READ_DELAY: RoundTrips = RoundTrips(3);
/// The hedging delay of a request that waits for a block, which takes 3.5 to 5 round trips.
pub(super) const COMMIT_DELAY: RoundTrips = RoundTrips(6);
/// One of f + 1 servers is honest. If all of them are silent for this long, the relay may be
/// withholding their responses so that the operation goes to a server of its choice.
pub(super) const SILENCE_TIMEOUT: RoundTrips = RoundTrips(20);
/// From the third hedge round on, the hedging delay doubles up to this: three silent rounds in a row mean
/// congestion far more often than faulty servers. 14 servers are still asked within 11 s.
const MAX_DELAY: RoundTrips = RoundTrips(24);
/// The first and the last ceiling of the backoff from overload. Refused clients end up retrying
/// every 3 s on average, which leaves room for new ones.
const OVERLOAD_BACKOFF: [RoundTrips; 2] = [RoundTrips(5), RoundTrips(60)];
/// This many rejections are replaced at once, since they may be lies. More are rare with a third
/// lying.
const IMMEDIATE_REJECTION_COUNT: usize = 4;

type Attempt<'a, T> =
    Box<dyn Fn(ServerIndex) -> BoxFuture<'a, Result<T, Fault>> + Send + Sync + 'a>;

/// The attempts at one request.
pub(super) struct HedgedRequest<'a, T> {
    operation: &'a Operation,
    attempt: Attempt<'a, T>,
    in_flight: FuturesUnordered<BoxFuture<'a, (ServerIndex, Result<T, Fault>)>>,
    /// The servers that are being asked, each with the relay generation of its attempt.
    busy_servers: BTreeMap<ServerIndex, Option<usize>>,
    /// Runs from the start of the last attempt.
    last_attempt: Stopwatch,
    picker: ServerPicker,
    delay: RoundTrips,
    hedge_round_count: usize,
    /// The servers that the second hedge round adds to its width, unless there is congestion.
    second_round_extra_width: usize,
    schedule: Schedule,
    rejection_count: usize,
    overload_backoff: Backoff,
    rng: StdRng,
}

/// When further servers are asked.
#[derive(Clone, Copy)]
enum Schedule {
    /// A hedge round follows `delay` times `jitter` after `start`, link time aside. The estimate of a
    /// round trip may change meanwhile.
    Hedge { start: Stopwatch, delay: RoundTrips, jitter: f64 },
    /// A hedge round follows at this time, of servers that have been asked before.
    Retry(Instant),
    /// One server is asked at this time.
    Backoff(Instant),
}

impl<'a, T: Send + 'a> HedgedRequest<'a, T> {
    /// Asks `first_width` servers. Nothing is sent before [`Self::wait_for_response`] is polled.
    pub fn new<F: Future<Output = Result<T, Fault>> + Send + 'a>(
        operation: &'a Operation,
        picker: ServerPicker,
        first_width: usize,
        delay: RoundTrips,
        attempt: impl Fn(ServerIndex) -> F + Send + Sync + 'a,
    ) -> Self {
        let mut request = Self {
            operation,
            attempt: Box::new(move |server| attempt(server).boxed()),
            in_flight: FuturesUnordered::new(),
            busy_servers: BTreeMap::new(),
            last_attempt: operation.start_stopwatch(),
            picker,
            delay,
            hedge_round_count: 0,
            second_round_extra_width: 0,
            schedule: Schedule::Retry(Instant::now()),
            rejection_count: 0,
            overload_backoff: operation.create_backoff(OVERLOAD_BACKOFF),
            rng: operation.core.create_schedule_rng(),
        };
        request.start_hedge_round(first_width);
        request
    }

    /// With 13 of 40 servers silent, a third round is then needed once in 510 requests that start at
    /// two servers, and not once in 130, which is too close to the 99th percentile.
    pub fn with_wide_second_round(self) -> Self {
        Self { second_round_extra_width: self.operation.get_timing().hedge_width / 2, ..self }
    }

    /// Returns the next verified response, however long that takes. Cancelling it loses nothing.
    pub async fn wait_for_response(&mut self) -> (ServerIndex, T) {
        loop {
            let timer = self.operation.wait_for_timer(self.get_wake_time());
            tokio::select! {
                biased;
                Some((server, result)) = self.in_flight.next() => {
                    self.busy_servers.remove(&server);
                    match result {
                        Ok(response) => return (server, response),
                        Err(fault) => self.replace_attempt(server, fault),
                    }
                }
                () = timer => self.handle_timer(),
            }
        }
    }

    fn is_backing_off(&self) -> bool {
        matches!(self.schedule, Schedule::Backoff(_))
    }

    /// Asks `width` more servers, and schedules the next hedge round.
    fn start_hedge_round(&mut self, width: usize) {
        self.start_attempts(width.max(1));
        self.hedge_round_count += 1;
        if self.hedge_round_count > 2 {
            self.delay = MAX_DELAY.min(RoundTrips(2 * self.delay.0));
        }
        match self.picker.draw_retry_delay() {
            Some(delay) if !self.operation.is_congested() => {
                self.schedule = Schedule::Retry(Instant::now() + delay);
            }
            _ => self.schedule_hedge(),
        }
    }

    fn handle_timer(&mut self) {
        if self.get_wake_time() > Instant::now() {
            // Congestion or the measurement of the link has moved the timer.
            return;
        }
        if self.is_relay_saturated() {
            self.operation.get_context().exclude_relay();
        }
        if self.is_backing_off() {
            self.start_attempts(1);
            self.schedule_hedge();
        } else {
            let is_widened = self.hedge_round_count == 1 && !self.operation.is_congested();
            let extra_width = if is_widened { self.second_round_extra_width } else { 0 };
            self.start_hedge_round(self.operation.get_timing().hedge_width + extra_width);
        }
    }

    fn schedule_hedge(&mut self) {
        let jitter = self.rng.random_range(0.9..1.1);
        self.schedule =
            Schedule::Hedge { start: self.operation.start_stopwatch(), delay: self.delay, jitter };
    }

    fn get_wake_time(&self) -> Instant {
        let operation = self.operation;
        let time = match self.schedule {
            Schedule::Hedge { start, delay, jitter } => {
                let max_delay = operation.get_delay(RoundTrips(2 * MAX_DELAY.0));
                operation.get_expiry(
                    start,
                    operation.get_hedge_delay(delay).mul_f64(jitter).min(max_delay),
                )
            }
            Schedule::Retry(time) | Schedule::Backoff(time) => time,
        };
        let silence_timeout = operation.get_hedge_delay(SILENCE_TIMEOUT);
        match self.is_relay_saturated() {
            true => time.max(operation.get_expiry(self.last_attempt, silence_timeout)),
            false => time,
        }
    }

    /// Returns whether more than f attempts wait at the current relay while another relay exists.
    /// A further attempt there would only help a relay that lets one server answer.
    fn is_relay_saturated(&self) -> bool {
        let generation = self.operation.get_context().get_relay_generation();
        let waiting_count =
            self.busy_servers.values().filter(|other| **other == generation).count();
        generation.is_some() && waiting_count > self.operation.get_fault_limit()
    }

    fn start_attempts(&mut self, count: usize) {
        for _ in 0..count {
            if !self.is_relay_saturated()
                && let Some(server) = self
                    .picker
                    .draw(self.operation, |server| !self.busy_servers.contains_key(&server))
            {
                self.start_attempt(server);
            }
        }
    }

    fn start_attempt(&mut self, server: ServerIndex) {
        if let Entry::Vacant(entry) = self.busy_servers.entry(server) {
            entry.insert(self.operation.get_context().get_relay_generation());
            self.last_attempt = self.operation.start_stopwatch();
            self.in_flight.push((self.attempt)(server).map(move |result| (server, result)).boxed());
        }
    }

    fn replace_attempt(&mut self, server: ServerIndex, fault: Fault) {
        self.operation.record_fault(server, fault.clone());
        self.rejection_count += usize::from(matches!(fault, Fault::Rejected(_)));
        let is_credible = self.rejection_count > IMMEDIATE_REJECTION_COUNT;
        match fault {
            _ if fault.is_relay_overload() => {
                self.picker.undo_draw(server);
                self.back_off();
            }
            Fault::Rejected(Rejection::Overloaded) if is_credible => self.back_off(),
            Fault::Rejected(_) if is_credible => {}
            _ => {
                let is_idle = |server| !self.busy_servers.contains_key(&server);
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
    pub(super) async fn run_hedged<
        'a,
        T: Send + 'a,
        F: Future<Output = Result<T, Fault>> + Send + 'a,
    >(
        &'a self,
        subject: &'static str,
        delay: RoundTrips,
        attempt: impl Fn(ServerIndex) -> F + Send + Sync + 'a,
    ) -> Result<(ServerIndex, T), TimeoutError> {
        let stopwatch = self.start_stopwatch();
        self.connect(subject, stopwatch).await?;
        let (picker, width) = (ServerPicker::new(self), self.get_timing().hedge_width);
        let mut request = HedgedRequest::new(self, picker, width, delay, attempt);
        if delay == COMMIT_DELAY {
            request = request.with_wide_second_round();
        }
        self.run_with_timeout(stopwatch, || self.get_timeout(), request.wait_for_response())
            .await
            .ok_or_else(|| self.describe_timeout(subject))
    }
}
