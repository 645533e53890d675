//! Limits the unacknowledged fragments of a connection, so that they build no queue in front of a vote:
//! in its socket, in the uplink that all connections share, or in the peer's downlink.
//!
//! The window grows while acknowledgements arrive within [`MAX_QUEUE_DELAY`] of the connection's base
//! round trip, and shrinks otherwise. A peer's timing shrinks only the window of its own connection.
//! `journal/decisions/bulk-pacing.md` has the alternatives.

use std::{collections::VecDeque, time::Duration};

/// Half of the default `round_trip_ms`.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// Also the least window. For 39 peers, that is as much as the votes of one view.
const MIN_FRAGMENT_SIZE: usize = 512;
const MAX_FRAGMENT_SIZE: usize = 32 << 10;
const FRAGMENTS_PER_WINDOW: usize = 4;
const INITIAL_OWN_SIZE: usize = 8 << 10;
/// A link of 2 Mbit/s carries it in 1 s.
const INITIAL_SHARED_SIZE: usize = 256 << 10;
/// A queue delays every fragment, and jitter only some. So the window shrinks after this many late
/// acknowledgements in a row.
const MIN_LATE_COUNT: u32 = 5;

/// A connection with under a third of its server's largest window tolerates this multiple of
/// [`MAX_QUEUE_DELAY`]. So the larger ones shrink first, and all get a similar share of the uplink.
const SMALL_WINDOW_DELAY_FACTOR: u32 = 3;
/// A delay that shows a link to be far slower than the window assumes. Nothing more is sent behind it.
const SEVERE_QUEUE_DELAY: Duration = Duration::from_millis(500);

/// The connections of a server that are sending.
#[derive(Clone, Copy)]
pub struct UplinkLoad {
    /// At least 1.
    pub connection_count: usize,
    pub max_window_size: usize,
}

pub struct SendWindow {
    /// The limit that the path to this peer has shown.
    own_size: usize,
    /// The limit that the uplink has shown. It is divided among the connections that are sending.
    shared_size: usize,
    /// Oldest first.
    unacknowledged: VecDeque<Fragment>,
    unacknowledged_size: usize,
    /// The latest ones, oldest first.
    round_trips: VecDeque<Duration>,
    /// The lowest maximum that `round_trips` has had. The lowest single one would take jitter for a queue.
    base_round_trip: Duration,
    late_run: Option<LateRun>,
    has_shrunk: bool,
}

/// Late acknowledgements in a row.
struct LateRun {
    start_time: Duration,
    count: u32,
}

/// A fragment's size, and the state after it was sent.
struct Fragment {
    size: usize,
    send_time: Duration,
    unacknowledged_size: usize,
    window_size: usize,
    connection_count: usize,
    max_queue_delay: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            own_size: INITIAL_OWN_SIZE,
            shared_size: INITIAL_SHARED_SIZE,
            unacknowledged: VecDeque::new(),
            unacknowledged_size: 0,
            round_trips: VecDeque::new(),
            base_round_trip: Duration::MAX,
            late_run: None,
            has_shrunk: false,
        }
    }
}

impl SendWindow {
    pub fn count_unacknowledged(&self) -> usize {
        self.unacknowledged.len()
    }

    pub fn get_size(&self, connection_count: usize) -> usize {
        self.own_size.min(self.shared_size / connection_count).max(MIN_FRAGMENT_SIZE)
    }

    /// Returns how many of a message's `remaining_size` bytes to send now, or `None` if the window is full.
    /// `now` counts from any fixed origin.
    pub fn start_fragment(
        &mut self,
        remaining_size: usize,
        UplinkLoad { connection_count, max_window_size }: UplinkLoad,
        now: Duration,
    ) -> Option<usize> {
        let window_size = self.get_size(connection_count);
        let is_overdue = |oldest: &Fragment| {
            (now - oldest.send_time).saturating_sub(self.base_round_trip) > SEVERE_QUEUE_DELAY
        };
        if self.unacknowledged_size >= window_size
            || self.unacknowledged.front().is_some_and(is_overdue)
        {
            return None;
        }
        let factor = if 3 * window_size < max_window_size { SMALL_WINDOW_DELAY_FACTOR } else { 1 };
        let size = (window_size / FRAGMENTS_PER_WINDOW).clamp(MIN_FRAGMENT_SIZE, MAX_FRAGMENT_SIZE);
        let size = size.min(remaining_size);
        self.unacknowledged_size += size;
        self.unacknowledged.push_back(Fragment {
            size,
            send_time: now,
            unacknowledged_size: self.unacknowledged_size,
            window_size,
            connection_count,
            max_queue_delay: MAX_QUEUE_DELAY * factor,
        });
        Some(size)
    }

    /// The peer has acknowledged the oldest unacknowledged fragment, which must exist.
    pub fn finish_fragment(&mut self, now: Duration) {
        let fragment = self.unacknowledged.pop_front().expect("a fragment is unacknowledged");
        self.unacknowledged_size -= fragment.size;
        let round_trip = now - fragment.send_time;
        if self.round_trips.len() == FRAGMENTS_PER_WINDOW {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(round_trip);
        let recent_round_trip = self.round_trips.iter().copied().fold(round_trip, Duration::max);
        self.base_round_trip = self.base_round_trip.min(recent_round_trip);
        let queue_delay = round_trip.saturating_sub(self.base_round_trip);
        if queue_delay > fragment.max_queue_delay {
            return self.record_late_fragment(fragment, now);
        }
        // A busy host adds a little to every round trip, which must not slow the first growth.
        let is_near_limit = self.has_shrunk && queue_delay > MAX_QUEUE_DELAY / 4;
        let quarter_count = if is_near_limit { 5 } else { 8 };
        let size = fragment.unacknowledged_size.min(fragment.window_size) * quarter_count / 4;
        self.own_size = self.own_size.max(size);
        self.shared_size = self.shared_size.max(size * fragment.connection_count);
        self.late_run = None;
    }

    fn record_late_fragment(&mut self, fragment: Fragment, now: Duration) {
        let new_run = LateRun { start_time: now, count: 0 };
        let run = self.late_run.get_or_insert(new_run);
        run.count += 1;
        // One short pause of either process delays all fragments that were on their way.
        let may_be_pause = fragment.send_time < run.start_time
            && now - fragment.send_time <= self.base_round_trip + SEVERE_QUEUE_DELAY;
        if run.count < MIN_LATE_COUNT || may_be_pause {
            return;
        }
        if fragment.window_size == MIN_FRAGMENT_SIZE {
            // The delay has another cause, such as a new route.
            self.base_round_trip = now - fragment.send_time;
        } else {
            // Half of what would arrive in time empties the queue, so that every connection through it
            // measures its base round trip again.
            let max_round_trip = self.base_round_trip + fragment.max_queue_delay;
            let factor = max_round_trip.div_duration_f64(now - fragment.send_time) / 2.0;
            let size = (fragment.window_size as f64 * factor) as usize;
            self.own_size = self.own_size.min(size);
            self.shared_size = self.shared_size.min(size * fragment.connection_count);
            self.has_shrunk = true;
        }
        self.late_run = None;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const STEP: Duration = Duration::from_micros(500);

    /// Connections that always have data, through one link with an unbounded queue.
    struct Link {
        /// Each with the arrival times of its acknowledgements.
        windows: Vec<(SendWindow, VecDeque<Duration>)>,
        /// Whether the link is the uplink of one sender, or else the downlink of one receiver.
        is_uplink: bool,
        rate_mbit_s: f64,
        round_trip_ms: std::ops::RangeInclusive<u64>,
        /// What each connection has sent in the last run.
        sent_sizes: Vec<usize>,
        idle_time: Duration,
        now: Duration,
        rng: StdRng,
    }

    impl Link {
        fn new(connection_count: usize, rate_mbit_s: f64, round_trip_ms: u64) -> Self {
            Self {
                windows: (0..connection_count).map(|_| Default::default()).collect(),
                is_uplink: true,
                rate_mbit_s,
                round_trip_ms: round_trip_ms..=round_trip_ms,
                sent_sizes: Vec::new(),
                idle_time: Duration::ZERO,
                now: Duration::ZERO,
                rng: StdRng::seed_from_u64(0),
            }
        }

        /// Returns the longest wait of a vote in milliseconds, and the used part of the rate.
        fn run_for(&mut self, duration_s: u64) -> (u128, f64) {
            let (duration, mut max_wait) = (Duration::from_secs(duration_s), Duration::ZERO);
            self.sent_sizes = vec![0; self.windows.len()];
            let (end_time, byte_rate) = (self.now + duration, self.rate_mbit_s * 125_000.0);
            let count = if self.is_uplink { self.windows.len() } else { 1 };
            while self.now < end_time {
                for (window, arrival_times) in &mut self.windows {
                    while arrival_times.pop_front_if(|time| *time <= self.now).is_some() {
                        window.finish_fragment(self.now);
                    }
                }
                let sizes =
                    self.windows.iter().filter(|_| self.is_uplink).map(|it| it.0.get_size(count));
                let load = UplinkLoad {
                    connection_count: count,
                    max_window_size: sizes.max().unwrap_or(0),
                };
                for ((window, arrival_times), sent_size) in
                    self.windows.iter_mut().zip(&mut self.sent_sizes)
                {
                    while let Some(size) = window.start_fragment(usize::MAX, load, self.now) {
                        self.idle_time = self.idle_time.max(self.now)
                            + Duration::from_secs_f64(size as f64 / byte_rate);
                        let delay_ms = self.rng.random_range(self.round_trip_ms.clone());
                        arrival_times.push_back(self.idle_time + Duration::from_millis(delay_ms));
                        *sent_size += size;
                    }
                }
                max_wait = max_wait.max(self.idle_time.saturating_sub(self.now));
                self.now += STEP;
            }
            let sent_size: usize = self.sent_sizes.iter().sum();
            (max_wait.as_millis(), sent_size as f64 / byte_rate / duration.as_secs_f64())
        }
    }

    #[test]
    fn connections_fill_a_shared_link_and_its_queue_stays_short() {
        for (connection_count, rate_mbit_s) in
            [(1, 0.5), (3, 0.5), (3, 2.0), (6, 10.0), (39, 2.0), (39, 10.0), (39, 1000.0)]
        {
            for (is_uplink, round_trip_ms) in [(true, 1), (true, 100), (false, 1), (false, 100)] {
                let mut link =
                    Link { is_uplink, ..Link::new(connection_count, rate_mbit_s, round_trip_ms) };
                link.run_for(20);
                let (wait_ms, usage) = link.run_for(120);
                // The least windows of 39 connections take 80 ms at 2 Mbit/s.
                let max_wait_ms =
                    if (connection_count, rate_mbit_s) == (39, 2.0) { 500 } else { 250 };
                assert!(
                    wait_ms <= max_wait_ms && usage > 0.8,
                    "{connection_count}, {rate_mbit_s} Mbit/s, {is_uplink}, {round_trip_ms} ms: {wait_ms} ms, {usage:.2}"
                );
            }
        }
    }

    #[test]
    fn a_new_connection_of_a_busy_host_sends_a_megabyte_in_a_second() {
        let mut link = Link::new(1, 1000.0, 100);
        link.windows[0].0.base_round_trip = Duration::from_millis(75);
        let (_, usage) = link.run_for(1);
        assert!(usage * 125.0 > 1.0, "{:.2} MB", usage * 125.0);
    }

    /// journal/bugs/open/server/links-201.md
    #[test]
    fn no_connection_of_an_uplink_starves_beside_an_earlier_one() {
        for (rate_mbit_s, round_trip_ms) in [(2.0, 1), (2.0, 100), (10.0, 1), (10.0, 100)] {
            let mut link = Link::new(1, rate_mbit_s, round_trip_ms);
            link.run_for(10);
            link.windows.extend([Default::default(), Default::default()]);
            for _ in 0..20 {
                link.run_for(4);
                let (sizes, total_size) = (&link.sent_sizes, link.sent_sizes.iter().sum());
                assert!(
                    sizes.iter().all(|size| 10 * size > total_size),
                    "{rate_mbit_s} Mbit/s, {round_trip_ms} ms: {sizes:?}"
                );
            }
        }
    }

    #[test]
    fn a_longer_route_or_jitter_does_not_starve_a_connection() {
        for round_trip_ms in [300..=300, 20..=100, 50..=150, 0..=300] {
            let mut link = Link::new(1, 50.0, 20);
            link.run_for(5);
            link.round_trip_ms = round_trip_ms.clone();
            link.run_for(15);
            let (_, usage) = link.run_for(30);
            assert!(usage > 0.1, "{round_trip_ms:?} ms: {usage:.3} of 50 Mbit/s");
        }
    }
}
