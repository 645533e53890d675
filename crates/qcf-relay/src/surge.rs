//! Detects a surge of reads, as after a news alert, before it fills the relay's link.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time constant of the mean rate of reads.
const MEAN_DURATION: Duration = Duration::from_secs(3600);
/// The usual rate is this multiple of the mean, and [`MIN_USUAL_READS_PER_S`] at least.
const USUAL_RATE_FACTOR: f64 = 2.0;
/// About 10 Mbit/s of median fetches, which any relay's link carries.
const MIN_USUAL_READS_PER_S: f64 = 20.0;
/// A surge starts once the reads are this far ahead of the usual rate. It ends this long after them at
/// the latest.
const BURST_DURATION: Duration = Duration::from_secs(5);

/// A leaky bucket that drains at the usual rate.
pub struct SurgeDetector(Mutex<State>);

struct State {
    update_time: Instant,
    mean_reads_per_s: f64,
    /// The time that the usual rate would still need for the reads so far.
    backlog: Duration,
}

impl SurgeDetector {
    pub fn new() -> Self {
        let update_time = Instant::now();
        Self(Mutex::new(State { update_time, mean_reads_per_s: 0.0, backlog: Duration::ZERO }))
    }

    /// Counts the first stream of an operation.
    pub fn record_read(&self) {
        let state = &mut *self.0.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut state.update_time, now);
        state.mean_reads_per_s *= (-elapsed.div_duration_f64(MEAN_DURATION)).exp();
        state.mean_reads_per_s += MEAN_DURATION.as_secs_f64().recip();
        let usual_rate = MIN_USUAL_READS_PER_S.max(USUAL_RATE_FACTOR * state.mean_reads_per_s);
        let cost = Duration::from_secs_f64(usual_rate.recip());
        state.backlog = (state.backlog.saturating_sub(elapsed) + cost).min(2 * BURST_DURATION);
    }

    pub fn is_surge(&self) -> bool {
        let state = self.0.lock();
        state.backlog.saturating_sub(state.update_time.elapsed()) > BURST_DURATION
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Offers background reads for `duration_s`, and returns the percentage that is not deferred.
    async fn offer_reads(detector: &SurgeDetector, reads_per_s: u32, duration_s: u32) -> u32 {
        let mut served_count = 0;
        for _ in 0..duration_s {
            advance(Duration::from_secs(1)).await;
            for _ in (0..reads_per_s).take_while(|_| !detector.is_surge()) {
                detector.record_read();
                served_count += 1;
            }
        }
        100 * served_count / (reads_per_s * duration_s)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_rate_above_twice_the_mean_of_the_last_hour_is_a_surge() {
        let detector = SurgeDetector::new();
        assert_eq!(offer_reads(&detector, 20, 120).await, 100);
        assert_eq!(offer_reads(&detector, 200, 120).await, 10);
        offer_reads(&detector, 50, 5 * 3600).await;
        assert_eq!(offer_reads(&detector, 90, 120).await, 100);
        assert_eq!(offer_reads(&detector, 1000, 120).await, 10);
        assert_eq!(offer_reads(&detector, 50, 120).await, 100);
    }
}
