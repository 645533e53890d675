//! The one retry schedule of the client.

use std::time::Duration;

use rand::{Rng, RngExt};

/// Exponential backoff with full jitter: each delay is uniform between zero and a doubling ceiling.
///
/// The jitter stays at the cap, so clients that failed together do not retry together.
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

    pub fn draw_delay(&mut self, rng: &mut impl Rng) -> Duration {
        let delay = self.ceiling.mul_f64(rng.random());
        self.ceiling = self.ceiling.saturating_mul(2).min(self.cap);
        delay
    }
}

/// Draws the interval to the next event of a Poisson process with the given `mean` interval.
pub fn draw_poisson_interval(mean: Duration, rng: &mut impl Rng) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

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
