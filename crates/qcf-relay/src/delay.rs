//! The queueing delay on the path to one server.
//!
//! A probe passes the same links, queues and runtimes as a client's request, and waits for nothing
//! else. Its round trip beyond the lowest one is therefore queueing delay.

use std::time::Duration;

use tokio::time::Instant;

/// The lowest round trip is that of this window and the one before, so it follows a change of
/// route.
const BASE_WINDOW: Duration = Duration::from_secs(300);

/// The round trips of the probes to one server.
#[derive(Default)]
pub struct DelayEstimate {
    /// The start and the lowest round trip of the current window.
    window: Option<(Instant, Duration)>,
    previous_base: Option<Duration>,
    last_round_trip: Duration,
    probe_start: Option<Instant>,
}

impl DelayEstimate {
    pub fn start_probe(&mut self) {
        self.probe_start = Some(Instant::now());
    }

    pub fn finish_probe(&mut self) {
        let Some(start) = self.probe_start.take() else { return };
        self.last_round_trip = start.elapsed();
        if let Some((_, base)) = self.window.take_if(|(start, _)| start.elapsed() > BASE_WINDOW) {
            self.previous_base = Some(base);
        }
        let (_, base) = self.window.get_or_insert((start, Duration::MAX));
        *base = self.last_round_trip.min(*base);
    }

    /// Returns the delay of the last probe, or of the one in flight if that is already greater.
    pub fn get_delay(&self) -> Duration {
        let Some((_, base)) = self.window else { return Duration::ZERO };
        let pending = self.probe_start.map_or(Duration::ZERO, |start| start.elapsed());
        pending.max(self.last_round_trip) - self.previous_base.unwrap_or(base).min(base)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn measure_delay_ms(estimate: &mut DelayEstimate, round_trip_ms: u64) -> u128 {
        estimate.start_probe();
        advance(Duration::from_millis(round_trip_ms)).await;
        estimate.finish_probe();
        estimate.get_delay().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn delay_excludes_distance_and_includes_the_probe_in_flight() {
        let mut estimate = DelayEstimate::default();
        assert_eq!(measure_delay_ms(&mut estimate, 300).await, 0);
        assert_eq!(measure_delay_ms(&mut estimate, 350).await, 50);
        estimate.start_probe();
        advance(Duration::from_secs(1)).await;
        assert_eq!(estimate.get_delay().as_millis(), 700);
    }

    #[tokio::test(start_paused = true)]
    async fn longer_route_counts_as_delay_for_two_windows_at_most() {
        let mut estimate = DelayEstimate::default();
        measure_delay_ms(&mut estimate, 20).await;
        for expected_delay_ms in [280, 0] {
            advance(BASE_WINDOW).await;
            assert_eq!(measure_delay_ms(&mut estimate, 300).await, expected_delay_ms);
        }
    }
}
