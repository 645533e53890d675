//! How long a call waits for the profile's lock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
/// That of SQLite's own busy handler.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);

/// It counts its sleeps, so a suspension does not use up the timeout.
#[derive(Clone, Default)]
pub(crate) struct LockWait {
    /// Without one, a call waits for [`DEFAULT_TIMEOUT`] for another process, and without a limit for
    /// another thread.
    timeout: Option<Duration>,
    is_cancelled: Arc<AtomicBool>,
    waited: Duration,
}

/// Ends the waits of one handle for the profile's lock when it is dropped. Later calls of that handle
/// succeed only if the lock is free.
#[must_use]
pub struct LockCancellation(Arc<AtomicBool>);

impl LockWait {
    pub fn new_cancellable() -> (Self, LockCancellation) {
        let wait = Self::default();
        let cancellation = LockCancellation(wait.is_cancelled.clone());
        (wait, cancellation)
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self.clone() }
    }

    pub fn restart(&mut self) {
        self.waited = Duration::ZERO;
    }

    /// Sleeps until the next try of a lock that another process holds. Returns false to give up.
    pub fn sleep_until_retry(&mut self) -> bool {
        self.take_delay(self.timeout.unwrap_or(DEFAULT_TIMEOUT)).map(std::thread::sleep).is_some()
    }

    /// Returns how long to wait next for a mutex that another thread holds, or `None` to give up.
    pub fn take_mutex_delay(&mut self) -> Option<Duration> {
        self.take_delay(self.timeout.unwrap_or(Duration::MAX))
    }

    fn take_delay(&mut self, timeout: Duration) -> Option<Duration> {
        let delay = (self.waited / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.waited += delay;
        (self.waited <= timeout && !self.is_cancelled.load(Relaxed)).then_some(delay)
    }
}

impl Drop for LockCancellation {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
