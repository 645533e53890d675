//! The true minus the false positive rate of an observer's best test.

use serde::Serialize;

use crate::audit::{
    classifier::{Samples, measure_advantage},
    volume::compute_poisson_advantage,
};

const REPEATED_SEND_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Advantage {
    pub pairs: usize,
    /// The better of the likelihood-ratio test of the count, and the classifier over every feature.
    pub advantage: f64,
    /// The test of the count alone. If `advantage` is clearly higher, another feature leaks.
    pub count_advantage: f64,
    /// Half of their 95% confidence interval, at most.
    pub margin: f64,
    /// The likelihood-ratio test of five sends, from a fifth as many pairs.
    pub five_send_advantage: f64,
    /// The mean count when she wrote to someone else, and the advantage that Poisson cover of that
    /// mean allows.
    pub mean_cover: f64,
    pub exact_advantage: f64,
}

impl Advantage {
    /// The first feature is the count of records in the suspect's mailbox that the observer cannot
    /// account for.
    pub fn measure(samples: &Samples) -> Self {
        let counts =
            samples.each_ref().map(|rows| Vec::from_iter(rows.iter().map(|row| f64::from(row[0]))));
        let (pairs, mean_cover) = (
            counts[0].len().min(counts[1].len()),
            counts[0].iter().sum::<f64>() / counts[0].len() as f64,
        );
        // The likelihood ratio of a count k is k / `mean_cover`.
        let test_counts = |send_count: usize| {
            let is_positive =
                |sends: &&[f64]| sends.iter().product::<f64>() > mean_cover.powi(send_count as i32);
            let [false_rate, true_rate] = counts.each_ref().map(|counts| {
                counts.chunks_exact(send_count).filter(is_positive).count() as f64
                    / (counts.len() / send_count) as f64
            });
            true_rate - false_rate
        };
        Self {
            pairs,
            advantage: test_counts(1).max(measure_advantage(samples)),
            count_advantage: test_counts(1),
            margin: 1.96 * (0.5 / pairs as f64).sqrt(),
            five_send_advantage: test_counts(REPEATED_SEND_COUNT),
            mean_cover,
            exact_advantage: compute_poisson_advantage(mean_cover),
        }
    }

    /// Returns whether the advantage, or the lack of cover, is four standard errors beyond `goal`.
    pub fn exceeds(&self, goal: f64) -> bool {
        let max_cover = self.mean_cover + 4.0 * (self.mean_cover / self.pairs as f64).sqrt();
        self.advantage - 2.0 * self.margin > goal || compute_poisson_advantage(max_cover) > goal
    }

    /// Returns whether the observer's own test, whatever the cover, is clearly better than `goal`.
    pub fn is_success(&self, goal: f64) -> bool {
        self.advantage - self.margin > goal
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// A second feature shows the class of a send to the suspect with `leak_probability`.
    fn measure_cover(mean_cover: f64, leak_probability: f64) -> Advantage {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw_row = |class: usize| {
            let cover_count = (0..400).filter(|_| rng.random_bool(mean_cover / 400.0)).count();
            vec![
                (cover_count + class) as f32,
                f32::from(rng.random_bool(leak_probability * class as f64)),
            ]
        };
        Advantage::measure(&[0, 1].map(|class| (0..10_000).map(|_| draw_row(class)).collect()))
    }

    #[test]
    fn advantage_follows_the_cover_and_any_other_leak() {
        let covered = measure_cover(8.0, 0.0);
        assert!((covered.advantage - 0.14).abs() < 0.02 && !covered.exceeds(0.15), "{covered:?}");
        assert!((covered.five_send_advantage - 0.31).abs() < 0.04, "{covered:?}");
        assert!(measure_cover(6.5, 0.0).exceeds(0.15));
        assert!(measure_cover(8.0, 0.2).exceeds(0.15));
        assert_eq!(measure_cover(0.0, 0.0).advantage, 1.0);
    }
}
