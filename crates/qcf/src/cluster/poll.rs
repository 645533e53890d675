//! Waiting for a condition in another process.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use qcf_client::retry::Backoff;

const FIRST_INTERVAL: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `probe` until it returns a value or an error. Returns `None` after `timeout`.
pub fn poll_until<T>(
    timeout: Duration,
    mut probe: impl FnMut() -> Result<Option<T>>,
) -> Result<Option<T>> {
    let deadline = Instant::now() + timeout;
    let mut backoff = Backoff::new(FIRST_INTERVAL, MAX_INTERVAL);
    loop {
        let value = probe()?;
        if value.is_some() || Instant::now() >= deadline {
            return Ok(value);
        }
        thread::sleep(backoff.take_ceiling());
    }
}
