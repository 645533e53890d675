//! Notices that the disk does not respond, from the age of the steps that requests wait for. Each of
//! those takes milliseconds on a working disk.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// A mix takes no new work while a step has been running for this long.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The number of running steps, by their start.
#[derive(Default)]
pub(super) struct StallDetector(Mutex<BTreeMap<Instant, usize>>);

/// Counts as a running step until it is dropped.
pub(super) struct StepGuard<'a> {
    detector: &'a StallDetector,
    start: Instant,
}

impl StallDetector {
    pub fn track_step(&self) -> StepGuard<'_> {
        let start = Instant::now();
        *self.0.lock().entry(start).or_default() += 1;
        StepGuard { detector: self, start }
    }

    pub fn is_stalled(&self) -> bool {
        self.0.lock().keys().next().is_some_and(|start| start.elapsed() >= STALL_TIMEOUT)
    }
}

impl Drop for StepGuard<'_> {
    fn drop(&mut self) {
        let mut counts = self.detector.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.start) {
            counts.insert(self.start, count - 1);
        }
    }
}
