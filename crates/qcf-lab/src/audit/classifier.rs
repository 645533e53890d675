//! The distinguisher: gradient-boosted decision stumps, scored only on samples that they were not
//! trained on.

use rayon::prelude::*;
use serde::Serialize;

/// The goal is an AUC within this distance of 0.5, over [`REFERENCE_PAIR_COUNT`] pairs.
const TOLERANCE: f64 = 0.02;
pub const REFERENCE_PAIR_COUNT: usize = 10_000;
const FOLD_COUNT: usize = 5;
const BIN_COUNT: usize = 32;
const MAX_STUMP_COUNT: usize = 60;
const LEARNING_RATE: f64 = 0.5;
/// After the first stump, a split must reach this chi-square value, so that the many features
/// without a signal do not dilute a weak one.
const MIN_GAIN: f64 = 12.0;

/// The feature vectors of the two classes. All have one length.
pub type Samples = [Vec<Vec<f32>>; 2];

/// The probability that the distinguisher ranks a random pair correctly.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Auc {
    pub pairs: usize,
    pub auc: f64,
    /// Half of the 95% confidence interval.
    pub margin: f64,
    /// An AUC above this is a leak: 0.52, or as many standard errors for fewer than 10,000 pairs.
    pub limit: f64,
}

impl Auc {
    /// Cross-validates the distinguisher on `samples`.
    pub fn measure(samples: &Samples) -> Self {
        let pairs = samples[0].len().min(samples[1].len());
        let fold_aucs =
            score_folds(samples).map(|[negatives, positives]| compute_auc(negatives, positives));
        // Under the null hypothesis an AUC has a variance of 1 / (6 pairs). Folds that share their
        // training samples at most double it.
        let standard_error = (3.0 * pairs as f64).sqrt().recip();
        Self {
            pairs,
            auc: fold_aucs.sum::<f64>() / FOLD_COUNT as f64,
            margin: 1.96 * standard_error,
            limit: 0.5 + TOLERANCE * (REFERENCE_PAIR_COUNT as f64 / pairs as f64).sqrt().max(1.0),
        }
    }

    pub fn is_leak(&self) -> bool {
        self.auc > self.limit
    }
}

/// Returns the true minus the false positive rate of the distinguisher's guesses.
pub fn measure_advantage(samples: &Samples) -> f64 {
    let get_rate = |scores: Vec<f64>| {
        scores.iter().filter(|score| **score > 0.0).count() as f64 / scores.len() as f64
    };
    let advantages = score_folds(samples)
        .map(|[negatives, positives]| get_rate(positives) - get_rate(negatives));
    advantages.sum::<f64>() / FOLD_COUNT as f64
}

/// Returns, for each fold and class, the log odds of the samples that were held out.
fn score_folds(samples: &Samples) -> impl Iterator<Item = [Vec<f64>; 2]> {
    // Even rows are of class 0, and odd rows of class 1.
    let row_count = 2 * samples[0].len().min(samples[1].len());
    let rows: Vec<_> = (0..row_count).map(|row| &samples[row % 2][row / 2]).collect();
    let columns: Vec<_> = (0..rows[0].len())
        .into_par_iter()
        .map(|feature| bin_values(rows.iter().map(|row| row[feature]).collect()))
        .collect();
    (0..FOLD_COUNT).map(move |fold| {
        let (held_out, training): (Vec<_>, Vec<_>) =
            (0..row_count).partition(|row| row / 2 % FOLD_COUNT == fold);
        let scores = fit_scores(&columns, &training);
        [0, 1].map(|class| {
            held_out.iter().filter(|row| *row % 2 == class).map(|&row| scores[row]).collect()
        })
    })
}

/// Returns the count, minimum, maximum and sum.
pub fn summarize(values: impl Iterator<Item = f32>) -> [f32; 4] {
    values
        .map(|value| [1.0, value, value, value])
        .reduce(|left, right| {
            [left[0] + 1.0, left[1].min(right[1]), left[2].max(right[2]), left[3] + right[3]]
        })
        .unwrap_or([0.0, -1.0, -1.0, -1.0])
}

/// Returns each value's quantile bin. Equal values share a bin.
fn bin_values(values: Vec<f32>) -> Vec<u8> {
    let mut sorted = values.clone();
    sorted.sort_unstable_by(f32::total_cmp);
    let mut edges = sorted.clone();
    edges.dedup();
    if edges.len() > BIN_COUNT {
        edges = (1..BIN_COUNT).map(|bin| sorted[bin * sorted.len() / BIN_COUNT]).collect();
    }
    values.iter().map(|value| edges.partition_point(|edge| edge < value) as u8).collect()
}

/// Minimizes the logistic loss on the `training` rows, and returns the score of every row.
fn fit_scores(columns: &[Vec<u8>], training: &[usize]) -> Vec<f64> {
    let mut scores = vec![0.0_f64; columns[0].len()];
    for stump_index in 0..MAX_STUMP_COUNT {
        let derivatives: Vec<_> = training
            .iter()
            .map(|&row| {
                let probability = 1.0 / (1.0 + (-scores[row]).exp());
                (row, [(row % 2) as f64 - probability, probability * (1.0 - probability)])
            })
            .collect();
        let (column, split) = columns
            .par_iter()
            .map(|column| (column, find_split(column, &derivatives)))
            .max_by(|left, right| left.1.gain.total_cmp(&right.1.gain))
            .expect("a sample has a feature");
        if stump_index > 0 && split.gain < MIN_GAIN {
            break;
        }
        for (score, &bin) in scores.iter_mut().zip(column) {
            *score +=
                LEARNING_RATE * split.steps[usize::from(usize::from(bin) > split.last_left_bin)];
        }
    }
    scores
}

struct Split {
    gain: f64,
    last_left_bin: usize,
    /// The Newton step of each side.
    steps: [f64; 2],
}

/// `derivatives` holds the negative gradient and the curvature of each training row.
fn find_split(column: &[u8], derivatives: &[(usize, [f64; 2])]) -> Split {
    let add = |left: [f64; 2], right: [f64; 2]| [left[0] + right[0], left[1] + right[1]];
    let mut histogram = [[0.0; 2]; BIN_COUNT];
    for &(row, derivative) in derivatives {
        let sum = &mut histogram[usize::from(column[row])];
        *sum = add(*sum, derivative);
    }
    let splits = (0..BIN_COUNT - 1).map(|last_left_bin| {
        let sides: [_; 2] = histogram.split_at(last_left_bin + 1).into();
        let sums = sides.map(|bins| bins.iter().copied().fold([0.0, 1.0], add));
        let steps = sums.map(|[gradient, curvature]| gradient / curvature);
        Split { gain: sums[0][0] * steps[0] + sums[1][0] * steps[1], last_left_bin, steps }
    });
    splits.max_by(|left, right| left.gain.total_cmp(&right.gain)).expect("BIN_COUNT exceeds 1")
}

/// Returns the Mann-Whitney statistic, in which a tie counts half.
fn compute_auc(mut negatives: Vec<f64>, positives: Vec<f64>) -> f64 {
    negatives.sort_unstable_by(f64::total_cmp);
    let ranks = positives.iter().map(|score| {
        negatives.partition_point(|other| other < score)
            + negatives.partition_point(|other| other <= score)
    });
    ranks.sum::<usize>() as f64 / (2 * negatives.len() * positives.len()) as f64
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Class 1 has `edit` applied to one of 50 uniform features.
    fn measure_edit(edit: impl Fn(f32) -> f32) -> Auc {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw_sample = || (0..50).map(|_| rng.random()).collect::<Vec<f32>>();
        let mut samples: Samples =
            [0, 1].map(|_| (0..REFERENCE_PAIR_COUNT).map(|_| draw_sample()).collect());
        samples[1].iter_mut().for_each(|sample| sample[17] = edit(sample[17]));
        Auc::measure(&samples)
    }

    #[test]
    fn equal_distributions_are_no_leak() {
        let auc = measure_edit(|value| value);
        assert!((auc.auc - 0.5).abs() < auc.margin && !auc.is_leak(), "{auc:?}");
    }

    /// The smallest audit has 50 pairs for each question, and must not raise false alarms.
    #[test]
    fn limit_for_50_pairs_is_over_four_standard_deviations_of_the_null_hypothesis() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw_sample = || (0..20).map(|_| rng.random()).collect::<Vec<f32>>();
        let mut draw_samples = || [0, 1].map(|_| (0..50).map(|_| draw_sample()).collect());
        let aucs = Vec::from_iter((0..500).map(|_| Auc::measure(&draw_samples())));
        let variance = aucs.iter().map(|auc| (auc.auc - 0.5).powi(2)).sum::<f64>() / 500.0;
        assert!(aucs[0].limit > 0.5 + 4.0 * variance.sqrt(), "variance {variance}");
    }

    /// The likelihood ratio gives 0.5 + s - s²/2 for a shift of s, which is 0.539.
    #[test]
    fn small_shift_is_detected_near_the_optimal_auc() {
        let auc = measure_edit(|value| value + 0.04);
        assert!((auc.auc - 0.539).abs() < auc.margin && auc.is_leak(), "{auc:?}");
    }

    #[test]
    fn different_variance_with_an_equal_mean_is_detected() {
        assert!(measure_edit(|value| 0.05 + 0.9 * value).is_leak());
    }
}
