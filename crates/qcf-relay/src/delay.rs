//! The queueing delay on the path to one server.
//!
//! A probe passes the same links, queues and runtimes as a client's request, and waits for nothing
//! else. Its round trip beyond the lowest one is therefore queueing delay, or a longer route. Only a
//! queue drains when the relay admits less.

use std::time::Duration;

use tokio::time::Instant;

/// The lowest round trip is that of this window and the one before, so it follows a change of
/// route.
const BASE_WINDOW: Duration = Duration::from_secs(300);
/// A period has this duration and this many probes at least. Its lowest round trip excludes jitter.
const PERIOD_DURATION: Duration = Duration::from_millis(1500);
const PERIOD_PROBE_COUNT: u32 = 3;
/// The round trip is steady if the lowest ones of two periods differ by this much at most.
const STEADY_TOLERANCE: Duration = Duration::from_millis(50);

/// The round trips of the probes to one server.
#[derive(Default)]
pub struct DelayEstimate {
    /// The start and the lowest round trip of the current window.
    window: Option<(Instant, Duration)>,
    previous_base: Option<Duration>,
    last_round_trip: Duration,
    probe_start: Option<Instant>,
    period: Option<Period>,
    /// The lowest round trips of the last two complete periods, the older first.
    period_minima: [Option<Duration>; 2],
}

struct Period {
    start: Instant,
    probe_count: u32,
    min_round_trip: Duration,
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
        let period = self.period.get_or_insert(Period {
            start,
            probe_count: 0,
            min_round_trip: Duration::MAX,
        });
        period.probe_count += 1;
        period.min_round_trip = period.min_round_trip.min(self.last_round_trip);
        if period.probe_count >= PERIOD_PROBE_COUNT && period.start.elapsed() >= PERIOD_DURATION {
            self.period_minima = [self.period_minima[1], Some(period.min_round_trip)];
            self.period = None;
        }
    }

    /// Returns the lowest delay of the last two periods and since, if the round trip is steady.
    pub fn get_steady_delay(&self) -> Option<Duration> {
        Some(self.get_steady_round_trip()?.saturating_sub(self.get_base()?))
    }

    /// Takes a steady round trip for that of the route. The caller knows that it fills no queue.
    pub fn reset_base(&mut self) {
        if let Some(base) = self.get_steady_round_trip() {
            (self.window, self.previous_base) = (Some((Instant::now(), base)), None);
        }
    }

    /// Returns the delay of the last probe, or of the one in flight if that is already greater.
    pub fn get_delay(&self) -> Duration {
        let Some(base) = self.get_base() else { return Duration::ZERO };
        let pending = self.probe_start.map_or(Duration::ZERO, |start| start.elapsed());
        pending.max(self.last_round_trip) - base
    }

    fn get_base(&self) -> Option<Duration> {
        self.window.map(|(_, base)| self.previous_base.unwrap_or(base).min(base))
    }

    fn get_steady_round_trip(&self) -> Option<Duration> {
        let [Some(older), Some(newer)] = self.period_minima else { return None };
        let latest = self.period.as_ref().map_or(newer, |period| period.min_round_trip);
        let lowest = older.min(newer).min(latest);
        (older.max(newer) - lowest <= STEADY_TOLERANCE).then_some(lowest)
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
    async fn only_a_steady_round_trip_replaces_the_base() {
        for (step_ms, is_steady) in [(0, true), (40, false), (-40, false)] {
            let mut estimate = DelayEstimate::default();
            measure_delay_ms(&mut estimate, 20).await;
            for index in 0..12 {
                let jitter_ms = index % 2 * 150;
                measure_delay_ms(&mut estimate, (600 + index * step_ms + jitter_ms) as u64).await;
            }
            estimate.reset_base();
            let expected_delay_ms = if is_steady { 100 } else { 680 };
            assert_eq!(measure_delay_ms(&mut estimate, 700).await, expected_delay_ms);
            // The base follows a queue that drains after all.
            measure_delay_ms(&mut estimate, 20).await;
            assert_eq!(measure_delay_ms(&mut estimate, 700).await, 680);
        }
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
