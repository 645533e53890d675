//! Whether a dialer reads its responses fast enough.
//!
//! The listener sees only the bytes that its socket accepts. The kernel's send buffer and the receive
//! window of the dialer or of its proxy open in steps of 64 KiB or more, which are 16 s apart at the
//! lowest bandwidth. So the bytes of one step are credited against the wait for the next.

use std::time::Duration;

use tokio::time::sleep;

use crate::budget::{Account, Budget};

/// A connection with queued responses must read this much for each stall timeout, on average.
const MIN_PROGRESS_BYTES: u64 = 16 << 10;
/// Progress is checked this many times per stall timeout. Under contention one failure suffices.
const CHECKS_PER_STALL_TIMEOUT: u32 = 5;

/// Returns when the dialer of `account` reads its responses too slowly. Earlier progress extends
/// `stall_timeout` by up to `max_extension`, unless `budget` is contended.
pub async fn wait_until_stalled(
    account: &Account,
    budget: &Budget,
    stall_timeout: Duration,
    max_extension: Duration,
) {
    let check_interval = stall_timeout / CHECKS_PER_STALL_TIMEOUT;
    let (mut remaining_time, mut previous_bytes) = (stall_timeout, 0);
    loop {
        let target_bytes = account.get_enqueued_bytes().min(previous_bytes + MIN_PROGRESS_BYTES);
        sleep(check_interval).await;
        let dequeued_bytes = account.get_dequeued_bytes();
        let progress_ratio = (dequeued_bytes - previous_bytes) as f64 / MIN_PROGRESS_BYTES as f64;
        previous_bytes = dequeued_bytes;
        remaining_time = (remaining_time + stall_timeout.mul_f64(progress_ratio))
            .saturating_sub(check_interval)
            .min(stall_timeout + max_extension);
        if dequeued_bytes >= target_bytes {
            remaining_time = remaining_time.max(stall_timeout);
        } else if remaining_time.is_zero() || budget.is_contended() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Buf;
    use tokio::time::Instant;

    use super::*;
    use crate::budget::QueuedBody;

    const RESPONSE_BYTES: usize = 4 << 20;
    const LARGE_BUDGET_BYTES: usize = 4 * RESPONSE_BYTES;

    /// Dequeues `step_bytes` of one response `step_count` times, from 1 s on and `step_interval_s`
    /// apart. Returns the second in which the reader counts as stalled.
    async fn measure_stall_time_s(
        budget_bytes: usize,
        step_bytes: usize,
        step_interval_s: u64,
        step_count: usize,
    ) -> u64 {
        let (start, budget) = (Instant::now(), Budget::new(budget_bytes));
        let account = Account::new(budget.clone());
        let mut reservation = account.create_reservation();
        reservation.reserve_bytes(RESPONSE_BYTES).unwrap();
        let mut body = QueuedBody::new(None, vec![0; RESPONSE_BYTES].into(), reservation);
        let read_response = async {
            sleep(Duration::from_secs(1)).await;
            for _ in 0..step_count {
                body.advance(step_bytes);
                sleep(Duration::from_secs(step_interval_s)).await;
            }
            std::future::pending().await
        };
        let [stall_timeout, max_extension] = [10, 50].map(Duration::from_secs);
        tokio::select! {
            () = wait_until_stalled(&account, &budget, stall_timeout, max_extension) => {}
            () = read_response => {}
        }
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn reader_at_the_lowest_bandwidth_is_stalled_only_60_s_after_its_last_step() {
        for step_interval_s in [32, 48] {
            let step_bytes = 4000 * step_interval_s as usize;
            let time_s = measure_stall_time_s(LARGE_BUDGET_BYTES, step_bytes, step_interval_s, 10);
            assert_eq!(time_s.await, 2 + 9 * step_interval_s + 60);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reader_without_progress_gets_no_extension() {
        assert_eq!(measure_stall_time_s(LARGE_BUDGET_BYTES, 0, 0, 0).await, 10);
    }

    #[tokio::test(start_paused = true)]
    async fn reader_at_half_of_the_minimum_rate_is_stalled() {
        let time_s = measure_stall_time_s(LARGE_BUDGET_BYTES, 1600, 2, 1000).await;
        assert_eq!(time_s, 20);
    }

    #[tokio::test(start_paused = true)]
    async fn contention_cancels_the_extension() {
        assert_eq!(measure_stall_time_s(RESPONSE_BYTES, 1 << 20, 0, 1).await, 4);
    }
}
