//! What the public lengths of mailboxes reveal: one extra request under cover, and skewed traffic
//! with and without the desk mailbox.

use std::{collections::HashMap, time::Duration};

use qcf_client::retry::draw_poisson_interval;
use qcf_protocol::{Address, Layout, Network, SlotSettings, constants::RECORD_SIZE};
use rand::rngs::StdRng;
use serde::Serialize;

use crate::{
    generate::recipients::{RecipientModel, format_user_address},
    reference,
};

const DESK_COUNTS: [usize; 4] = [0, 10, 100, 300];

/// Did this reporter get one extra request, on an idle network?
#[derive(Serialize)]
pub struct ExtraRequest {
    pub window_hours: u32,
    pub goal: f64,
    /// The true positive rate minus the false positive rate of the likelihood-ratio test.
    pub advantage: f64,
    /// Half of its 95% confidence interval.
    pub margin: f64,
    /// The same from the Poisson distribution.
    pub exact_advantage: f64,
    /// The positive control: no cover.
    pub control_advantage: f64,
}

/// Skewed traffic, with the busiest `desk_count` reporters in the desk mailbox.
#[derive(Serialize)]
pub struct DeskResult {
    pub desk_count: usize,
    /// The median, 99th percentile and largest download of a hashed mailbox.
    pub download_bytes: [usize; 3],
    pub desk_download_bytes: usize,
    /// The fraction of the requests to reporters whose recipient is the busiest reporter in their
    /// mailbox, which is the best guess.
    pub guess_rate: f64,
}

impl ExtraRequest {
    pub fn simulate(window_hours: u32, goal: f64, pair_count: usize, rng: &mut StdRng) -> Self {
        let mean_count = f64::from(SlotSettings::DEFAULT.cover_per_mailbox_per_hour * window_hours);
        let advantage = simulate_advantage(mean_count, pair_count, rng);
        Self {
            window_hours,
            goal,
            advantage,
            margin: 1.96 * (advantage * (1.0 - advantage) / pair_count as f64).sqrt(),
            exact_advantage: compute_poisson_advantage(mean_count),
            control_advantage: simulate_advantage(0.0, pair_count, rng),
        }
    }

    pub fn is_leak(&self) -> bool {
        self.exact_advantage > self.goal || self.advantage - 2.0 * self.margin > self.goal
    }
}

/// Returns the advantage of the best test for one more record: the probability of the mode.
pub fn compute_poisson_advantage(mean_count: f64) -> f64 {
    let log_terms = (1..=mean_count as u64).map(|factor| (mean_count / factor as f64).ln());
    (log_terms.sum::<f64>() - mean_count).exp()
}

/// The likelihood ratio of a count k is k / `mean_count`. Both windows of a pair have the same
/// cover.
fn simulate_advantage(mean_count: f64, pair_count: usize, rng: &mut StdRng) -> f64 {
    let window = Duration::from_secs_f64(mean_count);
    let is_positive = |count: usize| count as f64 > mean_count;
    let is_pair_separated = |_: &usize| {
        let intervals =
            std::iter::repeat_with(|| draw_poisson_interval(Duration::from_secs(1), rng));
        let count = intervals
            .scan(window, |remaining, interval| {
                remaining.checked_sub(interval).map(|rest| *remaining = rest)
            })
            .count();
        is_positive(count + 1) && !is_positive(count)
    };
    (0..pair_count).filter(is_pair_separated).count() as f64 / pair_count as f64
}

/// Maps `send_count` sends of the benchmark's distribution to mailboxes.
pub fn compare_desk_lists(
    network: &Network,
    send_count: usize,
    rng: &mut StdRng,
) -> Vec<DeskResult> {
    let model = RecipientModel::new(reference::USER_COUNT, reference::REPORTER_COUNT);
    let mut counts = HashMap::<String, usize>::new();
    for _ in 0..send_count {
        *counts.entry(model.draw_address(rng)).or_default() += 1;
    }
    let parse = |text: &str| Address::parse(text).expect("the model's addresses are valid");
    let select =
        |text: &str| (network.select_mailbox(&parse(text)), counts.get(text).copied().unwrap_or(0));
    let recipients: Vec<_> = counts.keys().map(|text| select(text)).collect();
    let reporters: Vec<_> =
        (0..reference::REPORTER_COUNT).map(|index| select(&format_user_address(index))).collect();
    let measure_layout = |desk_count| {
        let desks =
            (0..desk_count as u64).map(|index| parse(&format_user_address(index))).collect();
        let layout = Layout { first_period: 0, mailbox_bits: reference::MAILBOX_BITS, desks };
        let mut sizes = vec![0; layout.get_mailbox_count() as usize];
        let mut best_counts = sizes.clone();
        for (selector, count) in &recipients {
            sizes[layout.get_mailbox(selector) as usize] += count * RECORD_SIZE;
        }
        for (selector, count) in &reporters {
            let best_count = &mut best_counts[layout.get_mailbox(selector) as usize];
            *best_count = *count.max(best_count);
        }
        let desk_download_bytes = sizes.remove(layout.get_desk_mailbox() as usize);
        sizes.sort_unstable();
        DeskResult {
            desk_count,
            download_bytes: [50, 99, 100].map(|percent| sizes[(sizes.len() - 1) * percent / 100]),
            desk_download_bytes,
            guess_rate: best_counts.iter().sum::<usize>() as f64
                / reporters.iter().map(|(_, count)| count).sum::<usize>() as f64,
        }
    };
    DESK_COUNTS.map(measure_layout).into()
}
