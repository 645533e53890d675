//! The distribution of the recipients of sends.

use std::num::NonZero;

use rand::{Rng, RngExt};

/// The fraction of sends that go to reporters.
const REPORTER_FRACTION: f64 = 0.5;
/// The fraction of the other sends that go to addresses that nobody registered.
const UNREGISTERED_FRACTION: f64 = 0.1;

/// Draws half of the recipients from the reporters by Zipf(1), and the rest uniformly.
/// The reporter of rank r is user r - 1.
pub struct RecipientModel {
    user_count: u64,
    cumulative_weights: Vec<f64>,
}

impl RecipientModel {
    pub fn new(user_count: u64, reporter_count: u64) -> Self {
        Self::sample_ranks(user_count, reporter_count, None)
    }

    /// Gives each reporter the weight of `ranks_per_reporter` consecutive ranks. At a send rate that
    /// is lower by the same factor, she gets the mean of those ranks in the larger network.
    pub fn sample_ranks(
        user_count: u64,
        reporter_count: u64,
        ranks_per_reporter: Option<NonZero<u16>>,
    ) -> Self {
        let step = ranks_per_reporter.map_or(1, NonZero::get);
        let cumulative_weights = (1..=reporter_count.clamp(1, user_count) * u64::from(step))
            .scan(0.0, |sum, rank| {
                *sum += 1.0 / rank as f64;
                Some(*sum)
            })
            .skip(usize::from(step) - 1)
            .step_by(step.into())
            .collect();
        Self { user_count, cumulative_weights }
    }

    pub fn draw_address(&self, rng: &mut impl Rng) -> String {
        if rng.random_bool(REPORTER_FRACTION) {
            let total = self.cumulative_weights[self.cumulative_weights.len() - 1];
            let weight = rng.random_range(0.0..total);
            format_user_address(self.cumulative_weights.partition_point(|sum| *sum <= weight) as u64)
        } else if rng.random_bool(UNREGISTERED_FRACTION) {
            format!("unregistered{}@example.org", rng.random::<u32>())
        } else {
            format_user_address(rng.random_range(0..self.user_count))
        }
    }
}

pub fn format_user_address(index: u64) -> String {
    format!("user{index}@example.org")
}
