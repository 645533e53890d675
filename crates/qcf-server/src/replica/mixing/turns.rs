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
/// Shuffling, sending and verifying one row, on two cores and without preparation.
const ROW_MS: f64 = 0.35;
/// One in this many rows of the other batches counts as a step's own, since its operations queue behind them.
/// A server works on a third of those batches, and their queue takes over half of [`ROW_MS`] for a hop.
const QUEUED_ROW_DIVISOR: usize = 5;
/// The limits of the timeout, as multiples of the duration that follows from those two. Liars that are
/// slow on purpose raise it to the upper one at most.
const MIN_FACTOR: f64 = 1.5;
const INITIAL_FACTOR: f64 = 3.0;
const MAX_FACTOR: f64 = 12.0;
/// With any queue, a timeout is at most [`MAX_FACTOR`] times the round trips and this much for each row of the
/// largest batch. The limit of a delivery allows a faulty server no more.
const MAX_ROW_MS: f64 = 1.0;
/// A hop is late once it has taken this part of the timeout, and these round trips for failed views.
const LATE_FRACTION: f64 = 0.5;
const LATE_ROUND_TRIP_COUNT: u64 = 50;
/// The servers of this many latest turns work on a hop or a slice. An earlier one stops.
const MAX_ACTIVE_COUNT: usize = 3;
/// The timeout doubles whenever that many turns have timed out, this often at most.
const MAX_DOUBLING_COUNT: usize = 3;
/// The batches of this many consecutive slots have rotations of one order of authors.
const ORDER_SLOT_COUNT: u64 = 64;

/// Derives the timeout of a turn from how long recent hops took.
pub struct TimeoutEstimator {
    round_trip_ms: u64,
    /// Each hop's duration divided by its expected one, oldest first.
    samples: VecDeque<f64>,
}

/// The rows from which the duration of a step is expected.
#[derive(Clone, Copy)]
pub struct StepLoad {
    pub row_count: usize,
    /// In the other batches that are being shuffled or decrypted.
    pub other_row_count: usize,
    /// In the largest batch in progress, which may be this one.
    pub max_row_count: usize,
}

/// The turns for one hop or one slice. They go round `order`, so every server gets one again and again.
pub struct Turns {
    order: Vec<ServerIndex>,
    /// Those of the latest turns, oldest first. They count on through later rounds of `order`.
    positions: VecDeque<usize>,
    timeout_count: usize,
    deadline_ms: u64,
}

/// The servers that were last too slow in one role, oldest first. Nobody waits for them.
#[derive(Default)]
pub struct Penalties(VecDeque<ServerIndex>);

impl StepLoad {
    /// Returns how long the step's operations are expected to wait for those of other batches.
    pub fn get_queue_ms(self) -> u64 {
        (ROW_MS * (self.other_row_count / QUEUED_ROW_DIVISOR) as f64) as u64
    }
}

impl TimeoutEstimator {
    pub fn new(round_trip_ms: u64) -> Self {
        Self { round_trip_ms, samples: VecDeque::new() }
    }

    pub fn record_hop(&mut self, load: StepLoad, duration_ms: u64) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(duration_ms as f64 / self.get_expected_ms(load));
    }

    pub fn get_timeout_ms(&self, load: StepLoad) -> u64 {
        let factor = self.find_median().map_or(INITIAL_FACTOR, |median| MEDIAN_FACTOR * median);
        let timeout_ms = factor.clamp(MIN_FACTOR, MAX_FACTOR) * self.get_expected_ms(load);
        let max_expected_ms = HOP_ROUND_TRIP_COUNT * self.round_trip_ms as f64
            + MAX_ROW_MS * load.max_row_count as f64;
        timeout_ms.min(MAX_FACTOR * max_expected_ms).ceil() as u64
    }

    /// An author that finishes just before each timeout would otherwise keep its turns.
    pub fn is_late(&self, load: StepLoad, duration_ms: u64) -> bool {
        let excess_ms = duration_ms.saturating_sub(LATE_ROUND_TRIP_COUNT * self.round_trip_ms);
        let limit_ms = LATE_FRACTION * self.get_timeout_ms(load) as f64;
        !self.samples.is_empty() && excess_ms as f64 > limit_ms
    }

    fn find_median(&self) -> Option<f64> {
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_by(f64::total_cmp);
        samples.get(samples.len() / 2).copied()
    }

    fn get_expected_ms(&self, load: StepLoad) -> f64 {
        HOP_ROUND_TRIP_COUNT * self.round_trip_ms as f64
            + ROW_MS * load.row_count as f64
            + load.get_queue_ms() as f64
    }
}

impl Turns {
    pub fn new(order: Vec<ServerIndex>) -> Self {
        Self { order, positions: VecDeque::new(), timeout_count: 0, deadline_ms: 0 }
    }

    /// Starts the next turn if the latest has timed out or its server is skipped, and returns the server
    /// that has timed out. `penalized` are skipped in the first round only.
    pub fn advance(
        &mut self,
        elapsed_ms: u64,
        timeout_ms: u64,
        connected: Signers,
        penalized: Signers,
    ) -> Option<ServerIndex> {
        let (latest, length) = (self.positions.back().copied(), self.order.len());
        let is_awaited = |position: &usize| {
            let server = self.order[position % length];
            connected.contains(server) && (*position >= length || !penalized.contains(server))
        };
        let awaited = latest.filter(is_awaited);
        if awaited.is_some() && elapsed_ms < self.deadline_ms {
            return None;
        }
        let start = latest.map_or(0, |position| position + 1);
        let next = (start..start + 2 * length).find(is_awaited)?;
        if self.positions.len() == MAX_ACTIVE_COUNT {
            self.positions.pop_front();
        }
        self.positions.push_back(next);
        self.timeout_count += usize::from(awaited.is_some());
        let doubling_count = MAX_DOUBLING_COUNT.min(self.timeout_count / MAX_ACTIVE_COUNT);
        self.deadline_ms = elapsed_ms + (timeout_ms << doubling_count);
        awaited.map(|position| self.order[position % length])
    }

    /// Returns whether `server` is to work now.
    pub fn is_active(&self, server: ServerIndex) -> bool {
        self.positions.iter().any(|position| self.order[position % self.order.len()] == server)
    }

    /// Returns whether the jobs of `server` are taken. That includes a server that was skipped or has
    /// stopped, because it counts its own time and has its own penalties.
    pub fn is_eligible(&self, server: ServerIndex) -> bool {
        let count = self.positions.back().map_or(0, |position| position + 1);
        self.order.iter().take(count).any(|candidate| *candidate == server)
    }
}

impl Penalties {
    /// It holds f servers and half as many more. With f, one honest server's penalty would release a
    /// faulty one, whose next penalty would release another, and so on through all of them.
    pub fn add_server(&mut self, server: ServerIndex, server_count: usize) {
        let fault_count = get_threshold(server_count) - 1;
        self.remove_server(server);
        self.0.push_back(server);
        self.0.drain(..self.0.len().saturating_sub(fault_count + fault_count.div_ceil(2)));
    }

    pub fn remove_server(&mut self, server: ServerIndex) {
        self.0.retain(|penalized| *penalized != server);
    }

    pub fn remove_oldest(&mut self) {
        self.0.pop_front();
    }

    pub fn list_servers(&self) -> Signers {
        self.0.iter().copied().collect()
    }
}

/// Returns all servers in the order of the batch, from the one after the last of `authors`. So a silent
/// server costs a batch one timeout and not one for each hop, and the first hop's attesters are the later
/// authors.
///
/// The first f + 1 servers do all the work of a batch's hops, and the next batch starts after them. With
/// independent orders, the busiest server would have nearly twice the mean load, and limit the rate.
pub fn list_hop_order(
    hop: &HopId,
    authors: &[ServerIndex],
    server_count: usize,
) -> Vec<ServerIndex> {
    let mut servers = Vec::from_iter(0..server_count as ServerIndex);
    servers.sort_by_cached_key(|server| {
        let slot_group = hop.batch.slot / ORDER_SLOT_COUNT;
        hash_labeled("qcf-v3-author-order", &(slot_group, hop.attempt, server)).0
    });
    // Three rotations are about one round, so the factor 2 balances slots with any number of batches.
    let rotation_count = 2 * (hop.batch.slot % ORDER_SLOT_COUNT) + u64::from(hop.batch.index);
    servers.rotate_left(rotation_count as usize * get_threshold(server_count) % server_count);
    let last_position = servers.iter().position(|server| Some(server) == authors.last());
    servers.rotate_left(last_position.map_or(0, |position| position + 1));
    servers
}

/// Returns all servers, in another order for each slice.
pub fn list_slice_order(hop: &HopId, slice_index: u32, server_count: usize) -> Vec<ServerIndex> {
    let mut servers = Vec::from_iter(0..server_count as ServerIndex);
    servers.sort_by_cached_key(|server| {
        hash_labeled("qcf-v3-combiner-order", &(hop, slice_index, server)).0
    });
    servers
}

#[cfg(test)]
mod tests {
    use qcf_protocol::mixing::BatchId;

    use super::*;

    fn create_load(row_count: usize) -> StepLoad {
        StepLoad { row_count, other_row_count: 0, max_row_count: row_count }
    }

    /// A hop of 82,000 rows takes 12 s alone, and 33 s beside 11 other batches.
    #[test]
    fn a_hop_that_queues_behind_other_batches_is_not_late() {
        let (mut estimator, alone) = (TimeoutEstimator::new(100), create_load(82_000));
        let queued = StepLoad { other_row_count: 11 * 82_000, ..alone };
        (0..SAMPLE_COUNT).for_each(|_| estimator.record_hop(alone, 12_000));
        assert_eq!([alone, queued].map(|it| estimator.is_late(it, 60_000)), [true, false]);
        // The queue does not raise the timeout of a later batch that is alone.
        let timeout_ms = estimator.get_timeout_ms(alone);
        (0..SAMPLE_COUNT).for_each(|_| estimator.record_hop(queued, 33_000));
        assert_eq!(estimator.get_timeout_ms(alone), timeout_ms);
    }

    /// The limit is 12 E of `docs/development/testing.md`: 12 * (10 * 100 + 32,000) ms.
    #[test]
    fn no_queue_raises_the_timeout_above_the_limit_of_the_largest_batch() {
        let mut estimator = TimeoutEstimator::new(100);
        estimator.record_hop(create_load(1000), u64::MAX);
        for row_count in [1000, 32_000] {
            let load = StepLoad { row_count, other_row_count: 31 * 32_000, max_row_count: 32_000 };
            assert_eq!(estimator.get_timeout_ms(load), 396_000);
        }
    }

    #[test]
    fn the_timeout_follows_the_median_hop_within_its_limits() {
        let mut estimator = TimeoutEstimator::new(100);
        assert_eq!(estimator.get_timeout_ms(create_load(20_000)), 24_000);
        [4500, 4500, 900_000]
            .into_iter()
            .for_each(|duration_ms| estimator.record_hop(create_load(10_000), duration_ms));
        assert_eq!(estimator.get_timeout_ms(create_load(40_000)), 45_000);
        for (duration_ms, expected_ms) in [(u64::MAX, 96_000), (0, 12_000)] {
            (0..SAMPLE_COUNT).for_each(|_| estimator.record_hop(create_load(1000), duration_ms));
            assert_eq!(estimator.get_timeout_ms(create_load(20_000)), expected_ms);
        }
    }

    #[test]
    fn a_hop_is_late_long_before_its_timeout() {
        for (median_ms, timeout_ms, limit_ms) in [(29_000, 87_000, 48_500), (7000, 43_500, 26_750)]
        {
            let mut estimator = TimeoutEstimator::new(100);
            assert!(!estimator.is_late(create_load(80_000), u64::MAX));
            estimator.record_hop(create_load(80_000), median_ms);
            assert_eq!(estimator.get_timeout_ms(create_load(80_000)), timeout_ms);
            assert_eq!(
                [0, 1].map(|it| estimator.is_late(create_load(80_000), limit_ms + it)),
                [false, true]
            );
        }
    }

    #[test]
    fn the_order_of_authors_differs_between_batches_and_continues_after_the_last_author() {
        let get_hop = |slot| HopId { batch: BatchId { slot, index: 0 }, attempt: 0, index: 0 };
        let first_authors = (0..50).map(|slot| list_hop_order(&get_hop(slot), &[], 7)[0]);
        assert_eq!(Signers::from_iter(first_authors).get_count(), 7);
        let order = list_hop_order(&get_hop(0), &[], 7);
        let later_order = list_hop_order(&get_hop(0), &[order[0], order[4]], 7);
        assert_eq!(later_order, [&order[5..], &order[..5]].concat());
    }

    /// The mean is 4.2 batches. See `journal/decisions/mixing-throughput.md`.
    #[test]
    fn twelve_consecutive_batches_give_no_server_over_six() {
        for slot_batch_count in [1, 2, 3, 4, 36] {
            let orders = Vec::from_iter((0..60).map(|number: u16| {
                let (slot, index) = ((number / slot_batch_count).into(), number % slot_batch_count);
                let hop = HopId { batch: BatchId { slot, index }, attempt: 0, index: 0 };
                list_hop_order(&hop, &[], 40)
            }));
            for (window, server) in orders.windows(12).flat_map(|it| (0..40).map(move |i| (it, i)))
            {
                let count = window.iter().filter(|order| order[..14].contains(&server)).count();
                assert!(count <= 6, "{count} batches, with {slot_batch_count} in each slot");
            }
        }
    }

    #[test]
    fn three_servers_work_at_most_and_a_penalized_one_gets_a_turn_in_the_second_round() {
        let mut turns = Turns::new(Vec::from_iter(0..7));
        let (connected, penalized) = (Signers::from_iter(1..7), Signers::from_iter([2]));
        let (mut timeouts, mut active_servers) = (Vec::new(), Vec::new());
        for elapsed_ms in 0..=290 {
            let server = turns.advance(elapsed_ms, 10, connected, penalized);
            timeouts.extend(server.map(|server| (elapsed_ms, server)));
            active_servers = Vec::from_iter((0..7).filter(|&it| turns.is_active(it)));
            assert!(active_servers.len() <= MAX_ACTIVE_COUNT);
            assert_eq!(
                [2, 4].map(|it| turns.is_eligible(it)),
                [elapsed_ms >= 10, elapsed_ms >= 20]
            );
        }
        assert_eq!(timeouts[..6], [(10, 1), (20, 3), (30, 4), (50, 5), (70, 6), (90, 1)]);
        assert_eq!(timeouts[6..], [(130, 2), (170, 3), (210, 4), (290, 5)]);
        assert_eq!(active_servers, [4, 5, 6]);
    }

    #[test]
    fn a_turn_ends_at_once_when_its_server_is_penalized_or_disconnects() {
        let (mut turns, all) = (Turns::new(Vec::from_iter(0..4)), Signers::from_iter(0..4));
        turns.advance(0, 10, all, Signers::default());
        assert_eq!(turns.advance(1, 10, all, Signers::from_iter([0])), None);
        assert!(turns.is_active(1) && !turns.is_active(2));
        assert_eq!(turns.advance(2, 10, Signers::from_iter([0, 2, 3]), Signers::default()), None);
        assert!(turns.is_active(2) && !turns.is_eligible(3));
    }

    #[test]
    fn penalties_leave_more_than_f_servers_and_release_the_oldest() {
        let mut penalties = Penalties::default();
        (0..40).chain([20]).for_each(|server| penalties.add_server(server, 40));
        penalties.remove_oldest();
        assert_eq!(penalties.list_servers(), Signers::from_iter((22..40).chain([20])));
    }
}
