//! What the decisions of an operation depend on besides its responses. State machines take it as an
//! argument, so they need no clock and no I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::{RoundTrips, Stopwatch, Timing, timing::MAX_LINK_TIME};
use crate::retry::Backoff;

/// A delay allows for one crossing of the link, and as much again for its jitter.
const DELAY_EXCESS_FACTOR: u32 = 2;
/// A timeout allows for four hedging delays.
const TIMEOUT_EXCESS_FACTOR: u32 = 4 * DELAY_EXCESS_FACTOR;
/// Under overload, relays keep their queueing delay near two default round trips.
const CONGESTED_ROUND_TRIP_FACTOR: u32 = 3;

/// An operation's view of the time, its link and the network, at one instant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Conditions {
    pub now: Instant,
    /// The total so far, which includes `suspended_time` and `queue_time`.
    pub link_time: Duration,
    pub suspended_time: Duration,
    pub queue_time: Duration,
    pub timing: Timing,
    /// What the measured round trip to the relay adds to [`Timing::round_trip`].
    pub excess: Duration,
    pub is_congested: bool,
    /// Whether a relay has said that it reaches no quorum.
    pub has_seen_outage: bool,
    pub server_count: usize,
    pub fault_limit: usize,
    /// The number of relays that the operation has left, or `None` if it has no further one.
    pub relay_generation: Option<usize>,
}

impl Conditions {
    /// Returns how long one step may go without a verified response, link time aside.
    pub fn get_timeout(&self) -> Duration {
        self.timing.timeout + TIMEOUT_EXCESS_FACTOR * self.excess
    }

    pub fn get_delay(&self, round_trips: RoundTrips) -> Duration {
        round_trips.0 * self.timing.round_trip + self.get_link_margin()
    }

    /// Like [`Self::get_delay`], but longer under congestion: a late response is then in a queue,
    /// and a second request would only lengthen that queue.
    pub fn get_hedge_delay(&self, round_trips: RoundTrips) -> Duration {
        let factor = if self.is_congested { CONGESTED_ROUND_TRIP_FACTOR } else { 1 };
        self.get_delay(RoundTrips(factor * round_trips.0))
    }

    /// Returns what the measured link adds to a delay.
    pub fn get_link_margin(&self) -> Duration {
        DELAY_EXCESS_FACTOR * self.excess
    }

    pub fn create_backoff(&self, [initial, cap]: [RoundTrips; 2]) -> Backoff {
        Backoff::new(self.get_delay(initial), self.get_delay(cap))
    }

    pub fn start_stopwatch(&self) -> Stopwatch {
        Stopwatch { start: self.now, link_time: self.link_time, max_link_time: MAX_LINK_TIME }
    }

    /// Returns when `duration` will have passed on `stopwatch`, if no more link time accrues.
    pub fn get_expiry(&self, stopwatch: Stopwatch, duration: Duration) -> Instant {
        let link_time = self.link_time.saturating_sub(stopwatch.link_time);
        stopwatch.start + duration + link_time.min(stopwatch.max_link_time + self.suspended_time)
    }
}
