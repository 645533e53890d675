//! The time that the event loop passes to its components.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use qcf_consensus::Timeouts;

/// A duration as a multiple of the configured `round_trip_ms`.
#[derive(Clone, Copy, Debug)]
pub struct RoundTrips(pub f64);

/// Both clocks at the start of one step of the event loop.
#[derive(Clone, Copy, Debug)]
pub struct Time {
    /// The runtime's clock, which never steps. Every timer and every field that ends in `_ms`
    /// without naming another clock uses it.
    pub now_ms: u64,
    /// Unix time by the wall clock. It is used only to choose and check agreed times.
    pub wall_ms: u64,
    pub timeouts: Timeouts,
}

impl Time {
    /// Returns the time that lies `duration` after `now_ms`.
    pub fn add(&self, duration: RoundTrips) -> u64 {
        self.now_ms + to_ms(self.timeouts.scale(duration.0))
    }

    /// Returns the time that lies `duration` before `now_ms`.
    pub fn subtract(&self, duration: RoundTrips) -> u64 {
        self.now_ms.saturating_sub(to_ms(self.timeouts.scale(duration.0)))
    }

    /// Returns the value of `now_ms` at which the wall clock shows `wall_ms`.
    pub fn convert_wall_time(&self, wall_ms: u64) -> u64 {
        self.now_ms.saturating_add(wall_ms).saturating_sub(self.wall_ms)
    }
}

pub fn to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

pub fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, to_ms)
}

pub fn to_system_time(time_ms: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(time_ms)
}
