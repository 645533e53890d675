//! The time during which the device slept.
//!
//! The monotonic clock stands still then, so no timer or timeout counts it. Agreed time goes on.

use std::time::{Duration, Instant};

use nix::time::ClockId;

/// Runs during sleep, and cannot be set.
#[cfg(any(target_os = "linux", target_os = "android"))]
const CONTINUOUS_CLOCK: ClockId = ClockId::CLOCK_BOOTTIME;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const CONTINUOUS_CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;
/// A smaller difference between the two clocks may be their drift.
const MIN_SLEEP_TIME: Duration = Duration::from_millis(100);

#[cfg(feature = "testing")]
thread_local! {
    static SIMULATED_SLEEP_TIME: std::cell::Cell<Duration> = Default::default();
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SleepMeter {
    monotonic_start: Instant,
    continuous_start: Duration,
}

impl SleepMeter {
    pub fn start() -> Self {
        Self { monotonic_start: Instant::now(), continuous_start: read_continuous_clock() }
    }

    /// Returns the sleep since the start. The readings of the monotonic clock enclose those of the
    /// continuous one, so a delay between two readings never counts.
    pub fn get_sleep_time(&self) -> Duration {
        let continuous_time = read_continuous_clock().saturating_sub(self.continuous_start);
        let sleep_time = continuous_time.saturating_sub(self.monotonic_start.elapsed());
        if sleep_time < MIN_SLEEP_TIME { Duration::ZERO } else { sleep_time }
    }
}

/// Makes it look to this thread as if the device had just slept for `duration`.
#[cfg(feature = "testing")]
pub fn simulate_device_sleep(duration: Duration) {
    SIMULATED_SLEEP_TIME.set(SIMULATED_SLEEP_TIME.get() + duration);
}

fn read_continuous_clock() -> Duration {
    let time = Duration::from(CONTINUOUS_CLOCK.now().expect("the system has a continuous clock"));
    #[cfg(feature = "testing")]
    let time = time + SIMULATED_SLEEP_TIME.get();
    time
}
