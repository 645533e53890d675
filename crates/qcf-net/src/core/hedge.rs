//! Hedging: one small request goes to more and more servers until a response verifies. This file
//! decides, without I/O.
//!
//! Overload has the opposite effect: one server is asked at a time, after a jittered backoff.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use qcf_protocol::{Rejection, ServerIndex};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::{Conditions, Fault, RoundTrips, Stopwatch, picker::ServerPicker};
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
/// The same for the first [`PROBED_REJECTION_COUNT`] rejections. It reaches one more server within
/// 11 s, so liars that claim overload cannot make a step time out.
const PROBE_BACKOFF: [RoundTrips; 2] = [RoundTrips(5), RoundTrips(12)];
/// The faulty servers of a roster of 40.
const PROBED_REJECTION_COUNT: usize = 13;
/// This many rejections are replaced at once, since they may be lies. More are rare with a third
/// lying.
const IMMEDIATE_REJECTION_COUNT: usize = 4;
/// The most servers of a later round. A wider first round seldom fails, so slow blocks cause most later ones.
const MAX_LATER_WIDTH: usize = 2;

/// How many servers get a request, and how soon.
#[derive(Clone, Copy)]
pub(super) struct HedgePolicy {
    pub first_width: usize,
    /// Later rounds have [`Conditions::get_later_hedge_width`], and so has this one under congestion.
    pub second_width: usize,
    pub delay: RoundTrips,
}

/// What a [`Hedge`] asks of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HedgeAction {
    Call(ServerIndex),
    /// Use another relay. This one may be steering the operation to a server of its choice.
    ExcludeRelay,
    RecordCongestion,
}

/// The attempts at one request.
pub(super) struct Hedge {
    /// Its delay grows with the rounds.
    policy: HedgePolicy,
    /// The servers that are being asked, each with the relay generation of its attempt.
    busy_servers: BTreeMap<ServerIndex, Option<usize>>,
    /// Runs from the start of the last attempt.
    last_attempt: Stopwatch,
    picker: ServerPicker,
    round_count: usize,
    schedule: Schedule,
    rejection_count: usize,
    overload_backoff: Backoff,
    probe_backoff: Backoff,
    rng: StdRng,
    actions: VecDeque<HedgeAction>,
}

/// When further servers are asked.
#[derive(Clone, Copy)]
enum Schedule {
    /// A hedge round follows `delay` times `jitter` after `start`, link time aside. The estimate of a
    /// round trip may change meanwhile.
    Hedge { start: Stopwatch, delay: RoundTrips, jitter: f64 },
    /// A hedge round of servers that have been asked before follows at `time`, plus what
    /// [`Conditions::get_busy_time`] has gained over `busy_time`. The responses to earlier rounds stop
    /// the timeout, so rounds that ignored them would keep a slow link busy and the timeout stopped.
    Retry { time: Instant, busy_time: Duration },
    /// One server is asked at this time.
    Backoff(Instant),
}

impl Schedule {
    fn create_retry(delay: Duration, conditions: &Conditions) -> Self {
        Self::Retry { time: conditions.now + delay, busy_time: conditions.get_busy_time() }
    }
}

impl Conditions {
    /// Returns the link time without that in relays' queues, where a round costs no bytes.
    fn get_busy_time(&self) -> Duration {
        self.link_time.saturating_sub(self.queue_time)
    }

    /// Returns the width of a round that follows a failure. With 13 of 40 servers faulty, three
    /// servers all are once in 35 draws, and two once in 10.
    pub fn get_wide_hedge_width(&self) -> usize {
        let width = self.get_later_hedge_width();
        if self.is_congested { width } else { width + width / 2 }
    }

    fn get_later_hedge_width(&self) -> usize {
        self.timing.hedge_width.min(MAX_LATER_WIDTH)
    }
}

impl Hedge {
    /// Starts the first round. Servers of lower rank are asked first, and those of one rank at random.
    pub fn new<R: Ord>(
        policy: HedgePolicy,
        get_rank: impl Fn(ServerIndex) -> R,
        mut rng: StdRng,
        conditions: &Conditions,
    ) -> Self {
        let mut picker = ServerPicker::new(conditions, StdRng::from_rng(&mut rng));
        picker.sort_servers(get_rank);
        let mut hedge = Self {
            policy,
            busy_servers: BTreeMap::new(),
            last_attempt: conditions.start_stopwatch(),
            picker,
            round_count: 0,
            schedule: Schedule::create_retry(Duration::ZERO, conditions),
            rejection_count: 0,
            overload_backoff: conditions.create_backoff(OVERLOAD_BACKOFF),
            probe_backoff: conditions.create_backoff(PROBE_BACKOFF),
            rng,
            actions: VecDeque::new(),
        };
        hedge.start_round(policy.first_width, conditions);
        hedge
    }

    /// Call it after every input, until it returns `None`.
    pub fn take_action(&mut self) -> Option<HedgeAction> {
        self.actions.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_wake_time(&self, conditions: &Conditions) -> Instant {
        let time = match self.schedule {
            Schedule::Hedge { start, delay, jitter } => {
                let max_delay = conditions.get_delay(RoundTrips(2 * MAX_DELAY.0));
                let delay = conditions.get_hedge_delay(delay).mul_f64(jitter);
                conditions.get_expiry(start, delay.min(max_delay))
            }
            Schedule::Retry { time, busy_time } => {
                time + conditions.get_busy_time().saturating_sub(busy_time)
            }
            Schedule::Backoff(time) => time,
        };
        let silence_timeout = conditions.get_hedge_delay(SILENCE_TIMEOUT);
        match self.is_relay_saturated(conditions) {
            true => time.max(conditions.get_expiry(self.last_attempt, silence_timeout)),
            false => time,
        }
    }

    /// Does nothing before the wake time, which congestion or link time may have moved.
    pub fn handle_timeout(&mut self, conditions: &Conditions) {
        if self.get_wake_time(conditions) > conditions.now {
            return;
        }
        if self.is_relay_saturated(conditions) {
            // The round follows at once, under the next relay's generation.
            self.actions.push_back(HedgeAction::ExcludeRelay);
            self.schedule = match self.is_backing_off() {
                true => Schedule::Backoff(conditions.now),
                false => Schedule::create_retry(Duration::ZERO, conditions),
            };
        } else if self.is_backing_off() {
            self.start_attempts(1, conditions);
            self.schedule_hedge(conditions);
        } else if self.round_count == 1 && !conditions.is_congested {
            self.start_round(self.policy.second_width, conditions);
        } else {
            self.start_round(conditions.get_later_hedge_width(), conditions);
        }
    }

    /// Records that the attempt at `server` has ended without a fault. The rounds go on.
    pub fn finish_attempt(&mut self, server: ServerIndex) {
        self.busy_servers.remove(&server);
    }

    pub fn replace_attempt(&mut self, server: ServerIndex, fault: &Fault, conditions: &Conditions) {
        self.finish_attempt(server);
        self.rejection_count += usize::from(matches!(fault, Fault::Rejected(_)));
        let is_credible = self.rejection_count > IMMEDIATE_REJECTION_COUNT;
        match fault {
            _ if fault.is_relay_overload() => {
                self.picker.undo_draw(server);
                self.back_off(false, conditions);
            }
            Fault::Rejected(Rejection::Overloaded) if is_credible => {
                self.back_off(self.rejection_count <= PROBED_REJECTION_COUNT, conditions)
            }
            Fault::Rejected(_) if is_credible => {}
            _ => {
                let is_idle = |server| !self.busy_servers.contains_key(&server);
                if let Some(server) = self.picker.draw_untried(is_idle) {
                    self.start_attempt(server, conditions);
                }
            }
        }
    }

    fn is_backing_off(&self) -> bool {
        matches!(self.schedule, Schedule::Backoff(_))
    }

    /// Asks `width` more servers, and schedules the next round.
    fn start_round(&mut self, width: usize, conditions: &Conditions) {
        self.start_attempts(width.max(1), conditions);
        self.round_count += 1;
        if self.round_count > 2 {
            self.policy.delay = MAX_DELAY.min(RoundTrips(2 * self.policy.delay.0));
        }
        match self.picker.draw_retry_delay() {
            Some(delay) if !conditions.is_congested => {
                self.schedule = Schedule::create_retry(delay, conditions);
            }
            _ => self.schedule_hedge(conditions),
        }
    }

    fn schedule_hedge(&mut self, conditions: &Conditions) {
        // A round that came early would add calls for a response that is still on time.
        let (start, jitter) = (conditions.start_stopwatch(), self.rng.random_range(1.0..1.1));
        self.schedule = Schedule::Hedge { start, delay: self.policy.delay, jitter };
    }

    /// Returns whether more than f attempts wait at the current relay while another relay exists.
    /// A further attempt there would only help a relay that lets one server answer.
    fn is_relay_saturated(&self, conditions: &Conditions) -> bool {
        let generation = conditions.relay_generation;
        let waiting_count =
            self.busy_servers.values().filter(|other| **other == generation).count();
        generation.is_some() && waiting_count > conditions.fault_limit
    }

    fn start_attempts(&mut self, count: usize, conditions: &Conditions) {
        for _ in 0..count {
            let is_idle = |server| !self.busy_servers.contains_key(&server);
            if !self.is_relay_saturated(conditions)
                && let Some(server) = self.picker.draw(conditions, is_idle)
            {
                self.start_attempt(server, conditions);
            }
        }
    }

    fn start_attempt(&mut self, server: ServerIndex, conditions: &Conditions) {
        self.busy_servers.insert(server, conditions.relay_generation);
        self.last_attempt = conditions.start_stopwatch();
        self.actions.push_back(HedgeAction::Call(server));
    }

    fn back_off(&mut self, is_probe: bool, conditions: &Conditions) {
        self.actions.push_back(HedgeAction::RecordCongestion);
        if !self.is_backing_off() {
            let backoff =
                if is_probe { &mut self.probe_backoff } else { &mut self.overload_backoff };
            let delay = backoff.draw_delay(&mut self.rng);
            self.schedule = Schedule::Backoff(conditions.now + delay);
        }
    }
}
