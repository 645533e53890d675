//! Percentiles and ratios for the lab's results.

/// Returns the nearest-rank percentile of `sorted`, or zero if it is empty.
pub fn get_percentile<T: Copy + Default>(sorted: &[T], percent: usize) -> T {
    let rank = (sorted.len() * percent).div_ceil(100);
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

/// Returns the quotient with three decimals, or 0 if `denominator` is 0.
pub fn compute_ratio(numerator: u64, denominator: u64) -> f64 {
    match denominator {
        0 => 0.0,
        _ => (numerator as f64 / denominator as f64 * 1000.0).round() / 1000.0,
    }
}
