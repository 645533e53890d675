//! Hedging: one small request goes to more and more servers until an answer verifies.

use std::{collections::BTreeSet, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use qcf_protocol::ServerIndex;
use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Fault, Operation, Unanswered};
use crate::retry::Backoff;

/// The hedging delay of a request that a server answers at once, in round trips.
pub(super) const READ_DELAY_ROUND_TRIPS: u32 = 3;
/// The hedging delay of a request that waits for a block, which takes 3.5 to 5 round trips.
pub(super) const COMMIT_DELAY_ROUND_TRIPS: u32 = 6;
/// From the third wave on, the hedging delay doubles up to this: three silent waves in a row mean
/// congestion far more often than faulty servers. 14 servers are still asked within 11 s.
const MAX_DELAY_ROUND_TRIPS: u32 = 24;
/// The longest delay between retries once every server has been asked.
const RETRY_CAP_ROUND_TRIPS: u32 = 20;
/// Further rejections wait for the hedging delay, so that overload does not multiply the load.
const IMMEDIATE_REJECTION_COUNT: usize = 4;

/// Draws servers uniformly without replacement, in rounds.
pub(super) struct ServerPicker {
    remaining: Vec<ServerIndex>,
    round_count: usize,
    backoff: Backoff,
    rng: StdRng,
}

type Attempt<'a, T> =
    Box<dyn Fn(ServerIndex) -> BoxFuture<'a, Result<T, Fault>> + Send + Sync + 'a>;

/// The attempts at one request.
pub(super) struct Race<'a, T> {
    operation: &'a Operation,
    attempt: Attempt<'a, T>,
    in_flight: FuturesUnordered<BoxFuture<'a, (ServerIndex, Result<T, Fault>)>>,
    busy_servers: BTreeSet<ServerIndex>,
    picker: ServerPicker,
    hedge_delay: Duration,
    wave_count: usize,
    next_hedge: Instant,
    is_suspended: bool,
    rejection_count: usize,
}

impl ServerPicker {
    pub fn new(operation: &Operation) -> Self {
        let round_trip = operation.get_timing().round_trip;
        let backoff = Backoff::new(2 * round_trip, RETRY_CAP_ROUND_TRIPS * round_trip);
        let mut rng = operation.core.create_schedule_rng();
        Self { remaining: shuffle_roster(operation, &mut rng), round_count: 1, backoff, rng }
    }

    /// Returns a picker that finishes this round in the same order, with independent delays.
    pub fn copy_order(&self, operation: &Operation) -> Self {
        Self { remaining: self.remaining.clone(), ..Self::new(operation) }
    }

    /// Returns a server that `is_eligible` and has not been drawn before.
    pub fn draw_untried(
        &mut self,
        is_eligible: impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        if self.round_count > 1 { None } else { self.draw_from_round(&is_eligible) }
    }

    /// Returns a server that `is_eligible`, starting another round if this one has none left.
    pub fn draw(
        &mut self,
        operation: &Operation,
        is_eligible: impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        self.draw_from_round(&is_eligible).or_else(|| {
            self.remaining = shuffle_roster(operation, &mut self.rng);
            self.round_count += 1;
            self.draw_from_round(&is_eligible)
        })
    }

    /// Returns the delay before a server is asked again, or `None` while some have not been asked.
    pub fn draw_retry_delay(&mut self) -> Option<Duration> {
        (self.round_count > 1).then(|| self.backoff.draw_delay(&mut self.rng))
    }

    fn draw_from_round(
        &mut self,
        is_eligible: &impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        std::iter::from_fn(|| self.remaining.pop()).find(|&server| is_eligible(server))
    }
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
        let mut race = Self {
            operation,
            attempt: Box::new(move |server| attempt(server).boxed()),
            in_flight: FuturesUnordered::new(),
            busy_servers: BTreeSet::new(),
            picker,
            hedge_delay: delay_round_trips * operation.get_timing().round_trip,
            next_hedge: Instant::now(),
            wave_count: 0,
            is_suspended: false,
            rejection_count: 0,
        };
        race.start_wave(first_width);
        race
    }

    /// Returns the next verified answer, however long that takes. Cancelling it loses nothing.
    pub async fn wait_for_answer(&mut self) -> (ServerIndex, T) {
        loop {
            tokio::select! {
                biased;
                Some((server, result)) = self.in_flight.next() => {
                    self.busy_servers.remove(&server);
                    match result {
                        Ok(answer) => return (server, answer),
                        Err(fault) => self.replace_attempt(server, fault),
                    }
                }
                () = sleep_until(self.next_hedge), if !self.is_suspended => {
                    self.start_wave(self.operation.get_timing().hedge_width);
                }
                else => std::future::pending().await,
            }
        }
    }

    /// Asks `server`, unless it is being asked.
    pub fn start_attempt(&mut self, server: ServerIndex) {
        if self.busy_servers.insert(server) {
            self.in_flight.push((self.attempt)(server).map(move |result| (server, result)).boxed());
        }
    }

    /// Asks no further server until [`Self::start_wave`]. Attempts in flight continue.
    pub fn suspend(&mut self) {
        self.is_suspended = true;
    }

    /// Asks `width` more servers, and schedules the next wave.
    pub fn start_wave(&mut self, width: usize) {
        for _ in 0..width.max(1) {
            if let Some(server) =
                self.picker.draw(self.operation, |server| !self.busy_servers.contains(&server))
            {
                self.start_attempt(server);
            }
        }
        self.wave_count += 1;
        if self.wave_count > 2 {
            let max_delay = MAX_DELAY_ROUND_TRIPS * self.operation.get_timing().round_trip;
            self.hedge_delay = max_delay.min(2 * self.hedge_delay);
        }
        let delay = self.hedge_delay.mul_f64(self.picker.rng.random_range(0.9..1.1));
        self.next_hedge = Instant::now() + self.picker.draw_retry_delay().unwrap_or(delay);
        self.is_suspended = false;
    }

    fn replace_attempt(&mut self, server: ServerIndex, fault: Fault) {
        let is_rejection = matches!(fault, Fault::Rejected(_));
        self.rejection_count += usize::from(is_rejection);
        self.operation.record_fault(server, fault);
        if self.is_suspended || (is_rejection && self.rejection_count > IMMEDIATE_REJECTION_COUNT) {
            return;
        }
        if let Some(server) =
            self.picker.draw_untried(|server| !self.busy_servers.contains(&server))
        {
            self.start_attempt(server);
        }
    }
}

impl Operation {
    /// Returns the first success of `attempt` at randomly chosen servers. `subject` names it in the error.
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

fn shuffle_roster(operation: &Operation, rng: &mut StdRng) -> Vec<ServerIndex> {
    let server_count = operation.get_network().get_config().roster.members.len();
    let mut servers: Vec<_> = (0..server_count as ServerIndex).collect();
    servers.shuffle(rng);
    servers
}
