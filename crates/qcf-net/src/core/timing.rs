//! How every delay and timeout of an operation follows its measured link.
//!
//! [`Timing`] describes a fast link. The *excess* is what the measured round trip to the relay adds
//! to [`Timing::round_trip`]. A wait crosses the client's link once, however many round trips the
//! servers need, so the excess is added to a delay and does not multiply it. A timeout also does
//! not count the *link time*: connecting, downloading epoch transitions, receiving responses, and any time
//! during which the process was suspended.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::{Conditions, Operation};
use crate::retry::Backoff;

/// The overall deadline of a call whose work has no fixed size: a fetch without a time budget, the
/// outbox, and a registration beyond its wait for mail. It allows a full page queue window at 2.4 Mbit/s.
pub const MAX_CALL_DURATION: Duration = Duration::from_secs(15 * 60);
/// By default, link time extends one timeout by this much at most, whatever a relay sends.
pub(super) const MAX_LINK_TIME: Duration = Duration::from_secs(5 * 60);

/// How long a client waits on a fast link, and how many servers it asks at once. A slower link
/// lengthens every wait by itself.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The round trip to a server on a fast link. Every hedging delay is a multiple of it.
    pub round_trip: Duration,
    /// How long one step may go without a verified response. A send has two steps.
    pub timeout: Duration,
    /// The number of servers that get a small request at once. Later hedge rounds have three at most.
    pub hedge_width: usize,
}

/// A delay of this many [`Timing::round_trip`]s, plus what the measured link adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoundTrips(pub u32);

/// The start of a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stopwatch {
    pub(super) start: Instant,
    pub(super) link_time: Duration,
    pub(super) max_link_time: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            round_trip: Duration::from_millis(100),
            // Two steps end within the 30 s that a phone gives a background task.
            timeout: Duration::from_secs(12),
            // With a third of the servers silent, one pair in ten is; four in a row, one in 130.
            hedge_width: 2,
        }
    }
}

impl Stopwatch {
    /// Returns this stopwatch with `max_link_time` as the limit on what link time adds to its timeouts.
    pub fn with_max_link_time(self, max_link_time: Duration) -> Self {
        Self { max_link_time, ..self }
    }

    /// Returns the time since the start, link time included.
    pub fn get_elapsed_time(&self) -> Duration {
        self.start.elapsed()
    }
}

impl Operation {
    pub(super) fn read_conditions(&self) -> Conditions {
        let (context, network, timing) =
            (self.get_context(), self.get_network(), *self.get_timing());
        let roster = &network.get_config().roster;
        Conditions {
            now: Instant::now(),
            link_time: self.get_link_time(),
            suspended_time: self.state.suspension.get_suspended_time(),
            queue_time: context.get_queue_time(),
            timing,
            excess: context.get_meter().get_round_trip().saturating_sub(timing.round_trip),
            is_congested: self.is_congested(),
            has_seen_outage: self.has_seen_outage(),
            server_count: roster.members.len(),
            fault_limit: roster.get_fault_limit(),
            relay_generation: context.get_relay_generation(),
        }
    }

    /// Returns how long one step may go without a verified response, link time aside.
    pub fn get_timeout(&self) -> Duration {
        self.read_conditions().get_timeout()
    }

    pub fn get_delay(&self, round_trips: RoundTrips) -> Duration {
        self.read_conditions().get_delay(round_trips)
    }

    pub(super) fn get_hedge_delay(&self, round_trips: RoundTrips) -> Duration {
        self.read_conditions().get_hedge_delay(round_trips)
    }

    pub fn create_backoff(&self, ceilings: [RoundTrips; 2]) -> Backoff {
        self.read_conditions().create_backoff(ceilings)
    }

    pub(super) fn get_link_margin(&self) -> Duration {
        self.read_conditions().get_link_margin()
    }

    pub fn start_stopwatch(&self) -> Stopwatch {
        self.read_conditions().start_stopwatch()
    }

    pub(super) fn get_expiry(&self, stopwatch: Stopwatch, duration: Duration) -> Instant {
        self.read_conditions().get_expiry(stopwatch, duration)
    }

    /// Sleeps until `time`. A timer that fires a round trip late counts as congestion: this process is
    /// overloaded, and a response may be waiting in its own queues.
    pub(super) async fn wait_for_timer(&self, time: Instant) {
        sleep_until(time).await;
        if time.elapsed() > self.get_timing().round_trip {
            self.record_congestion();
        }
    }

    pub fn has_expired(&self, stopwatch: Stopwatch, duration: Duration) -> bool {
        self.get_expiry(stopwatch, duration) <= Instant::now()
    }

    /// Returns once `get_duration()` has passed on `stopwatch`. Both may grow meanwhile.
    pub(super) async fn wait_for_expiry(
        &self,
        stopwatch: Stopwatch,
        get_duration: impl Fn() -> Duration,
    ) {
        while !self.has_expired(stopwatch, get_duration()) {
            sleep_until(self.get_expiry(stopwatch, get_duration())).await;
        }
    }

    /// Returns `None` if `get_duration()` passes on `stopwatch` before `future` ends.
    pub async fn run_with_timeout<T>(
        &self,
        stopwatch: Stopwatch,
        get_duration: impl Fn() -> Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.wait_for_expiry(stopwatch, get_duration) => None,
        }
    }
}
