//! The retry schedule, and the intervals of a Poisson process.

use std::time::Duration;

use rand::{Rng, RngExt};

/// Exponential backoff: the ceiling of the delay doubles after each retry, up to a cap.
#[derive(Clone, Debug)]
pub struct Backoff {
    ceiling: Duration,
    cap: Duration,
}

impl Backoff {
    /// The first delay is at most `initial`, and no delay exceeds `cap`.
    pub fn new(initial: Duration, cap: Duration) -> Self {
        Self { ceiling: initial.min(cap), cap }
    }

    /// Draws a delay that is uniform between zero and the ceiling. The jitter stays at the cap, so
    /// clients that failed together do not retry together.
    pub fn draw_delay(&mut self, rng: &mut impl Rng) -> Duration {
        self.take_ceiling().mul_f64(rng.random())
    }

    /// Draws a delay that is uniform between half of the ceiling and the ceiling.
    pub fn draw_upper_half_delay(&mut self, rng: &mut impl Rng) -> Duration {
        self.take_ceiling().mul_f64(rng.random_range(0.5..1.0))
    }

    /// Returns the ceiling as a delay without jitter, and doubles the next one.
    pub fn take_ceiling(&mut self) -> Duration {
        let ceiling = self.ceiling;
        self.ceiling = ceiling.saturating_mul(2).min(self.cap);
        ceiling
    }
}

/// Draws the interval to the next event of a Poisson process with the given `mean` interval. The
/// result is exponentially distributed, and at most 37 times `mean`.
pub fn draw_poisson_interval(mean: Duration, rng: &mut impl Rng) -> Duration {
    mean.mul_f64((1.0 - rng.random::<f64>()).ln().abs())
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn poisson_interval_has_an_exponential_tail() {
        let (mean, mut rng) = (Duration::from_millis(50), StdRng::seed_from_u64(1));
        let delays: Vec<_> = (0..100_000).map(|_| draw_poisson_interval(mean, &mut rng)).collect();
        for multiple in [0.1, 1.0, 3.0] {
            let count = delays.iter().filter(|&&delay| delay > mean.mul_f64(multiple)).count();
            let fraction = count as f64 / delays.len() as f64;
            assert!(
                (fraction - f64::exp(-multiple)).abs() < 0.005,
                "{fraction} above {multiple} means"
            );
        }
        assert_eq!(draw_poisson_interval(Duration::ZERO, &mut rng), Duration::ZERO);
    }

    #[test]
    fn ceiling_doubles_up_to_the_cap_and_bounds_the_upper_half_delay() {
        let mut plain = Backoff::new(Duration::from_secs(1), Duration::from_secs(6));
        let (mut jittered, mut rng) = (plain.clone(), StdRng::seed_from_u64(1));
        for ceiling in [1, 2, 4].into_iter().chain([6; 100]).map(Duration::from_secs) {
            assert_eq!(plain.take_ceiling(), ceiling);
            assert!((ceiling / 2..=ceiling).contains(&jittered.draw_upper_half_delay(&mut rng)));
        }
    }

    /// All clients fail in the same instant; by second 120 each has reached the cap.
    #[test]
    fn no_second_carries_twice_the_mean_rate_at_the_cap() {
        const WINDOW_SECONDS: std::ops::Range<u64> = 120..300;
        let mut rng = StdRng::seed_from_u64(1);
        let mut retry_counts = vec![0_u64; WINDOW_SECONDS.end as usize];
        for _ in 0..300_000 {
            let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
            let mut time = backoff.draw_delay(&mut rng);
            while time.as_secs() < WINDOW_SECONDS.end {
                retry_counts[time.as_secs() as usize] += 1;
                time += backoff.draw_delay(&mut rng);
            }
        }
        let window = &retry_counts[WINDOW_SECONDS.start as usize..];
        let mean_rate = window.iter().sum::<u64>() / window.len() as u64;
        let peak_rate = *window.iter().max().unwrap();
        assert!(peak_rate < 2 * mean_rate, "peak {peak_rate}/s, mean {mean_rate}/s");
    }
}
