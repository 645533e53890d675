//! Which client sent this notice? A simulation with the relay's delays and the client's hedging.
//! Requests and replies are mixed instead.
//!
//! The observer knows when each client's submission enters the relay. Every server gossips what it
//! receives, so one seized server also knows when the first copy reaches any server. The delays are
//! memoryless, so the maximum-likelihood guess is the last submission that entered before that.

use std::time::Duration;

use qcf_client::{Timing, retry::draw_poisson_interval};
use rand::rngs::StdRng;
use serde::Serialize;

pub const DELAYS_MS: [u64; 7] = [10, 20, 50, 100, 200, 500, 1000];
pub const LOADS_PER_S: [u32; 4] = [1, 17, 100, 500];
const DEFAULT_DELAY_MS: u64 = 50;

#[derive(Serialize)]
pub struct Linkability {
    pub points: Vec<Point>,
    /// The positive control: a relay that forwards at once, under the default delay's bound.
    pub control: Point,
}

#[derive(Serialize)]
pub struct Point {
    pub delay_ms: u64,
    /// Notices and the servers' cover.
    pub sends_per_s: u32,
    /// The fraction of correct guesses.
    pub success_rate: f64,
    /// Half of its 95% confidence interval.
    pub margin: f64,
    /// The same in closed form: 1 / (1 + load * delay / copies).
    pub bound: f64,
}

impl Linkability {
    pub fn simulate(record_count: usize, rng: &mut StdRng) -> Self {
        let settings =
            LOADS_PER_S.into_iter().flat_map(|load| DELAYS_MS.map(|delay_ms| (load, delay_ms)));
        Self {
            points: settings
                .map(|(load, delay_ms)| {
                    Point::simulate(load, delay_ms, delay_ms, record_count, rng)
                })
                .collect(),
            control: Point::simulate(100, DEFAULT_DELAY_MS, 0, record_count, rng),
        }
    }

    pub fn list_default_points(&self) -> impl Iterator<Item = &Point> {
        self.points.iter().filter(|point| point.delay_ms == DEFAULT_DELAY_MS)
    }
}

impl Point {
    /// The limit is four standard errors above the bound.
    pub fn is_leak(&self) -> bool {
        self.success_rate > self.bound + 2.0 * self.margin
    }

    fn simulate(
        sends_per_s: u32,
        delay_ms: u64,
        actual_delay_ms: u64,
        record_count: usize,
        rng: &mut StdRng,
    ) -> Self {
        let copy_count = Timing::default().hedge_width;
        let guesses = std::iter::repeat_with(|| {
            let delays = (0..copy_count)
                .map(|_| draw_poisson_interval(Duration::from_millis(actual_delay_ms), rng));
            let first_arrival = delays.min().unwrap_or_default();
            first_arrival < draw_poisson_interval(Duration::from_secs(1) / sends_per_s, rng)
        });
        let success_count = guesses.take(record_count).filter(|is_correct| *is_correct).count();
        let success_rate = success_count as f64 / record_count as f64;
        Self {
            delay_ms,
            sends_per_s,
            success_rate,
            margin: 1.96 * (success_rate * (1.0 - success_rate) / record_count as f64).sqrt(),
            bound: 1.0
                / (1.0 + f64::from(sends_per_s) * delay_ms as f64 / 1000.0 / copy_count as f64),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn observer_sees_the_first_copy_at_any_server() {
        let point = Point::simulate(17, 50, 50, 10_000, &mut StdRng::seed_from_u64(1));
        assert!(
            (point.success_rate - point.bound).abs() < 2.0 * point.margin,
            "{}",
            point.success_rate
        );
    }
}
