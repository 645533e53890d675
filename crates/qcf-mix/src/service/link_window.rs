//! How many transfers share one link at a time.
//!
//! Transfers that share a link all end late together. So the window shrinks until each takes less
//! than a target time, which lies well below its timeout, and grows again while they are fast.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

/// A timeout divides the window by this, since it shows only a lower bound of the excess.
const TIMEOUT_DIVISOR: usize = 8;
const MAX_TIMEOUT_FACTOR: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct WindowLimits {
    pub min_size: usize,
    pub initial_size: usize,
    pub max_size: usize,
    /// A transfer that takes longer is slow, and one that takes under half of it is fast.
    pub target_duration: Duration,
}

pub(super) struct LinkWindow {
    limits: WindowLimits,
    /// It has `size - running_count` permits, or none.
    semaphore: Semaphore,
    state: Mutex<State>,
}

struct State {
    size: usize,
    running_count: usize,
    /// The permits that running transfers hold beyond `size`.
    excess_count: usize,
    /// The transfers since the last growth that were neither slow nor fast.
    moderate_count: usize,
    /// A slow transfer that began before this says nothing about the link: the window has shrunk
    /// since, or a transfer that began later was fast.
    slow_cutoff: Instant,
    /// The same for a timeout, which any response to a later transfer explains.
    timeout_cutoff: Instant,
    /// It doubles with each timeout that shrinks the window, until a transfer is fast.
    timeout_factor: u32,
}

/// One running transfer. Dropping it without a result leaves the window's size as it is.
pub(super) struct Permit<'a> {
    window: &'a LinkWindow,
    start: Instant,
}

impl LinkWindow {
    pub fn new(limits: WindowLimits) -> Self {
        let state = State {
            size: limits.initial_size,
            running_count: 0,
            excess_count: 0,
            moderate_count: 0,
            slow_cutoff: Instant::now(),
            timeout_cutoff: Instant::now(),
            timeout_factor: 1,
        };
        Self { limits, semaphore: Semaphore::new(state.size), state: state.into() }
    }

    /// Callers get their permits in the order of their calls.
    pub async fn acquire_permit(&self) -> Permit<'_> {
        self.semaphore.acquire().await.expect("the semaphore is never closed").forget();
        self.state.lock().running_count += 1;
        Permit { window: self, start: Instant::now() }
    }

    /// Forgets the timeouts so far, which an outage of the other ends has caused.
    pub fn reset_size(&self) {
        let state = &mut *self.state.lock();
        self.add_permits(state, self.limits.initial_size.saturating_sub(state.size));
        (state.size, state.timeout_factor) = (state.size.max(self.limits.initial_size), 1);
        (state.slow_cutoff, state.timeout_cutoff) = (Instant::now(), Instant::now());
    }

    fn add_permits(&self, state: &mut State, count: usize) {
        let repaid_count = count.min(state.excess_count);
        state.excess_count -= repaid_count;
        self.semaphore.add_permits(count - repaid_count);
    }

    fn divide_size(&self, state: &mut State, divisor: usize) {
        let size = (state.size.min(state.running_count) / divisor).max(self.limits.min_size);
        let removed_count = state.size - size;
        state.excess_count += removed_count - self.semaphore.forget_permits(removed_count);
        (state.size, state.slow_cutoff, state.timeout_cutoff) =
            (size, Instant::now(), Instant::now());
    }
}

impl Permit<'_> {
    /// Returns `timeout`, or a multiple of it on a link that even the least window may fill.
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * self.window.state.lock().timeout_factor
    }

    /// For a refusal, which shows only that the link carries requests.
    pub fn record_rejection(self) {
        let state = &mut *self.window.state.lock();
        state.timeout_cutoff = state.timeout_cutoff.max(self.start);
    }

    pub fn record_success(self) {
        let (window, duration) = (self.window, self.start.elapsed());
        let WindowLimits { min_size, max_size, target_duration, .. } = window.limits;
        let state = &mut *window.state.lock();
        state.timeout_cutoff = state.timeout_cutoff.max(self.start);
        if duration > target_duration {
            // So few transfers are late for another reason, or end within their timeout anyway.
            if self.start >= state.slow_cutoff && state.running_count > 2 * min_size {
                window.divide_size(state, 2);
            }
            return;
        }
        let is_fast = duration < target_duration / 2;
        if is_fast {
            (state.slow_cutoff, state.timeout_factor) = (state.slow_cutoff.max(self.start), 1);
        }
        state.moderate_count += 1;
        let is_filled = 2 * state.running_count >= state.size && state.excess_count == 0;
        if is_filled && state.size < max_size && (is_fast || state.moderate_count >= state.size) {
            (state.size, state.moderate_count) = (state.size + 1, 0);
            window.add_permits(state, 1);
        }
    }

    /// For a transfer that got no response. One that failed quickly did not wait for the link.
    pub fn record_failure(self) {
        let state = &mut *self.window.state.lock();
        if self.start.elapsed() > self.window.limits.target_duration
            && self.start >= state.timeout_cutoff
        {
            self.window.divide_size(state, TIMEOUT_DIVISOR);
            state.timeout_factor = MAX_TIMEOUT_FACTOR.min(2 * state.timeout_factor);
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let state = &mut *self.window.state.lock();
        state.running_count -= 1;
        self.window.add_permits(state, 1);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const LIMITS: WindowLimits = WindowLimits {
        min_size: 1,
        initial_size: 96,
        max_size: 96,
        target_duration: Duration::from_secs(3),
    };
    const TICK: Duration = Duration::from_millis(10);

    /// Moves `count` items over a link that takes `item_duration` for one and shares it evenly. Each
    /// attempt has 6 s at first. Returns the time that all take.
    async fn move_items(window: &LinkWindow, count: usize, item_duration: Duration) -> Duration {
        let (start, running_count) = (Instant::now(), Cell::new(0));
        let move_item = async |_| loop {
            let permit = window.acquire_permit().await;
            running_count.update(|count| count + 1);
            let transfer = async {
                let mut remaining = item_duration;
                while !remaining.is_zero() {
                    sleep(TICK).await;
                    remaining = remaining.saturating_sub(TICK / running_count.get());
                }
            };
            let result = timeout(permit.scale_timeout(Duration::from_secs(6)), transfer).await;
            running_count.update(|count| count - 1);
            match result {
                Ok(()) => return permit.record_success(),
                Err(_) => permit.record_failure(),
            }
        };
        join_all((0..count).map(move_item)).await;
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_end_near_the_speed_of_any_link_and_the_window_returns_with_the_speed() {
        for item_ms in [20, 170, 800, 5000] {
            let (window, item_duration) = (LinkWindow::new(LIMITS), Duration::from_millis(item_ms));
            let duration = move_items(&window, 100, item_duration).await;
            let limit = 110 * item_duration + Duration::from_secs(13);
            assert!(duration < limit, "{duration:?} for 100 items of {item_ms} ms");
            move_items(&window, 400, Duration::from_millis(1)).await;
            assert_eq!(window.state.lock().size, LIMITS.max_size);
            assert_eq!(window.semaphore.available_permits(), LIMITS.max_size);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_end_although_the_least_window_outlasts_the_first_timeout() {
        let window = LinkWindow::new(WindowLimits { min_size: 2, ..LIMITS });
        let transfers = move_items(&window, 20, Duration::from_secs(10));
        assert!(timeout(Duration::from_secs(230), transfers).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peer_does_not_shrink_the_window_of_the_others() {
        let window = LinkWindow::new(LIMITS);
        let silent = window.acquire_permit().await;
        sleep(TICK).await;
        move_items(&window, 1, Duration::from_secs(2)).await;
        sleep(Duration::from_secs(4)).await;
        silent.record_failure();
        assert_eq!(window.state.lock().size, LIMITS.initial_size);
    }
}
