//! The time during which the process did not run, as when a phone suspends its app.
//!
//! The monotonic clock keeps running then, and no timeout should blame the servers for it.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::device_sleep::SleepMeter;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between heartbeats is a suspension.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct SuspensionMeter(Arc<Mutex<State>>);

/// Tells whether the process was suspended, or the device slept, after the creation of this value.
pub(super) struct SuspensionWatch<'a> {
    meter: &'a SuspensionMeter,
    suspended_time: Duration,
    pub sleep_meter: SleepMeter,
}

#[derive(Default)]
struct State {
    /// `None` before [`SuspensionMeter::start_heartbeat`].
    last_heartbeat: Option<Instant>,
    suspended_time: Duration,
}

impl SuspensionMeter {
    /// Measures from the first call until the meter is dropped.
    pub fn start_heartbeat(&self) {
        let mut state = self.0.lock();
        if state.last_heartbeat.is_none() {
            state.last_heartbeat = Some(Instant::now());
            tokio::spawn(send_heartbeats(Arc::downgrade(&self.0)));
        }
    }

    /// Includes a suspension that has just ended, also if the heartbeat has yet to run.
    pub fn get_suspended_time(&self) -> Duration {
        self.0.lock().record_heartbeat()
    }

    pub fn start_watch(&self) -> SuspensionWatch<'_> {
        let (suspended_time, sleep_meter) = (self.get_suspended_time(), SleepMeter::start());
        SuspensionWatch { meter: self, suspended_time, sleep_meter }
    }
}

impl SuspensionWatch<'_> {
    pub fn was_suspended(&self) -> bool {
        self.meter.get_suspended_time() > self.suspended_time
            || !self.sleep_meter.get_sleep_time().is_zero()
    }
}

impl State {
    /// Returns the suspended time so far.
    fn record_heartbeat(&mut self) -> Duration {
        if let Some(last_heartbeat) = &mut self.last_heartbeat {
            let gap = std::mem::replace(last_heartbeat, Instant::now()).elapsed();
            if gap > MAX_HEARTBEAT_GAP {
                self.suspended_time += gap;
            }
        }
        self.suspended_time
    }
}

async fn send_heartbeats(state: Weak<Mutex<State>>) {
    while state.upgrade().map(|state| state.lock().record_heartbeat()).is_some() {
        sleep(HEARTBEAT_INTERVAL).await;
    }
}
