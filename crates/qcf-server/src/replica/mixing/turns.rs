//! Whose turn it is to shuffle or to combine, and when the next server may try.
//!
//! These are local decisions, on which no block's validity depends. They only keep honest servers from
//! repeating each other's work, and liars from causing more than their share of it.

use std::collections::VecDeque;

use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    ServerIndex, Signers,
    mixing::{HopId, get_threshold},
};

/// The hops from which the timeout is estimated.
const SAMPLE_COUNT: usize = 32;
const MEDIAN_FACTOR: f64 = 3.0;
/// A hop's messages and its block take about this many round trips.
const HOP_ROUND_TRIP_COUNT: f64 = 10.0;
/// Shuffling, sending and verifying one row, on one core.
const ROW_MS: f64 = 1.0;
/// The limits of the timeout, as multiples of the duration that follows from those two. Liars that are
/// slow on purpose raise it to the upper one at most.
const MIN_FACTOR: f64 = 1.5;
const INITIAL_FACTOR: f64 = 3.0;
const MAX_FACTOR: f64 = 12.0;

/// Derives the timeout of a turn from how long recent hops took.
pub struct TimeoutEstimator {
    round_trip_ms: u64,
    /// Each hop's duration divided by its expected one, oldest first.
    samples: VecDeque<f64>,
}

impl TimeoutEstimator {
    pub fn new(round_trip_ms: u64) -> Self {
        Self { round_trip_ms, samples: VecDeque::new() }
    }

    pub fn record_hop(&mut self, row_count: usize, duration_ms: u64) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(duration_ms as f64 / self.get_expected_ms(row_count));
    }

    pub fn get_timeout_ms(&self, row_count: usize) -> u64 {
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_by(f64::total_cmp);
        let factor =
            samples.get(samples.len() / 2).map_or(INITIAL_FACTOR, |median| MEDIAN_FACTOR * median);
        (factor.clamp(MIN_FACTOR, MAX_FACTOR) * self.get_expected_ms(row_count)).ceil() as u64
    }

    fn get_expected_ms(&self, row_count: usize) -> f64 {
        HOP_ROUND_TRIP_COUNT * self.round_trip_ms as f64 + ROW_MS * row_count as f64
    }
}

/// Returns all servers, from the one after the last of `authors`. So a silent server costs a batch one
/// timeout and not one for each hop, and most of a hop's attesters hold its input already.
pub fn list_hop_order(
    hop: &HopId,
    authors: &[ServerIndex],
    server_count: usize,
) -> Vec<ServerIndex> {
    let rotation = (hop.batch.slot + u64::from(hop.batch.index) + u64::from(hop.attempt))
        % server_count as u64;
    let first = authors
        .last()
        .map_or(rotation as usize * get_threshold(server_count), |&last| usize::from(last) + 1);
    (first..first + server_count).map(|index| (index % server_count) as ServerIndex).collect()
}

/// Returns all servers, in another order for each slice.
pub fn list_slice_order(hop: &HopId, slice_index: u32, server_count: usize) -> Vec<ServerIndex> {
    let mut servers = Vec::from_iter(0..server_count as ServerIndex);
    servers.sort_by_cached_key(|server| {
        hash_labeled("qcf-v3-combiner-order", &(hop, slice_index, server)).0
    });
    servers
}

/// Moves the servers that are not `connected` to the end, so that no timeout is spent on a dead one.
pub fn prefer_connected(mut servers: Vec<ServerIndex>, connected: Signers) -> Vec<ServerIndex> {
    servers.sort_by_key(|&server| !connected.contains(server));
    servers
}

#[cfg(test)]
mod tests {
    use qcf_protocol::mixing::BatchId;

    use super::*;

    #[test]
    fn the_timeout_follows_the_median_hop_within_its_limits() {
        let mut estimator = TimeoutEstimator::new(100);
        assert_eq!(estimator.get_timeout_ms(9000), 30_000);
        [2000, 2000, 900_000]
            .into_iter()
            .for_each(|duration_ms| estimator.record_hop(1000, duration_ms));
        assert_eq!(estimator.get_timeout_ms(19_000), 60_000);
        for (duration_ms, expected_ms) in [(u64::MAX, 120_000), (0, 15_000)] {
            (0..SAMPLE_COUNT).for_each(|_| estimator.record_hop(1000, duration_ms));
            assert_eq!(estimator.get_timeout_ms(9000), expected_ms);
        }
    }

    #[test]
    fn hops_rotate_with_the_batch_continue_after_the_last_author_and_skip_dead_servers() {
        let get_hop = |slot| HopId { batch: BatchId { slot, index: 0 }, attempt: 0, index: 0 };
        assert_eq!([0, 1, 2].map(|slot| list_hop_order(&get_hop(slot), &[], 7)[0]), [0, 3, 6]);
        let order = list_hop_order(&get_hop(0), &[1, 4], 7);
        assert_eq!(
            prefer_connected(order, Signers::from_iter([0, 1, 2, 3, 6])),
            [6, 0, 1, 2, 3, 5, 4]
        );
    }
}
