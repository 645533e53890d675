//! Trace time.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::Instant;

/// Counts microseconds from time 0. It reads the wall clock once and is monotonic after that.
#[derive(Clone, Copy)]
pub struct Clock {
    created: Instant,
    created_us: i64,
    start_unix_ms: u64,
}

impl Clock {
    pub fn new(start_unix_ms: u64) -> Self {
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default();
        let created_us = unix_time.as_micros() as i64 - start_unix_ms as i64 * 1000;
        Self { created: Instant::now(), created_us, start_unix_ms }
    }

    pub fn get_start_unix_ms(&self) -> u64 {
        self.start_unix_ms
    }

    pub fn get_time_us(&self) -> i64 {
        self.convert_instant(std::time::Instant::now())
    }

    /// `instant` is not before the creation of this clock.
    pub fn convert_instant(&self, instant: std::time::Instant) -> i64 {
        self.created_us + (instant - self.created.into_std()).as_micros() as i64
    }

    pub fn convert_unix_ms(&self, unix_ms: u64) -> i64 {
        convert_ms_to_us(unix_ms) - convert_ms_to_us(self.start_unix_ms)
    }

    pub async fn sleep_until_us(&self, time_us: i64) {
        if time_us > self.get_time_us() {
            let offset = Duration::from_micros((time_us - self.created_us) as u64);
            tokio::time::sleep_until(self.created + offset).await;
        }
    }
}

pub fn convert_ms_to_us(time_ms: u64) -> i64 {
    time_ms.saturating_mul(1000).try_into().unwrap_or(i64::MAX)
}
