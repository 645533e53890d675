//! Which server gets the next group, and how long a group waits for one server.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{Roster, ServerIndex, pass::get_group_window};
use rand::{Rng, RngExt};
use tokio::time::Instant;

/// A block takes 3.5 to 5 round trips.
const MIN_HEDGE_ROUND_TRIP_COUNT: u32 = 6;
/// Lying servers that answer just in time cannot raise the delay beyond this.
const MAX_HEDGE_ROUND_TRIP_COUNT: u32 = 20;
const LATENCY_SAMPLE_COUNT: usize = 64;
/// A server without a measured latency ranks as if it had this one.
const DEFAULT_LATENCY_ROUND_TRIP_COUNT: u32 = 8;
/// A server that has failed comes last for this many round trips, and then gets one probe.
const PENALTY_ROUND_TRIP_COUNT: u32 = 100;

pub(super) struct ServerPicker {
    round_trip: Duration,
    /// The times to the receipts of the latest groups, newest first.
    latencies: VecDeque<Duration>,
    servers: HashMap<PublicKey, ServerState>,
    /// The server that has a probe. There is one at a time, since a slow link has room for few attempts.
    probed_key: Option<PublicKey>,
}

#[derive(Clone, Copy, Default)]
struct ServerState {
    group_count: usize,
    /// Of its latest saved group.
    latency: Option<Duration>,
    /// Set from a failure until the next success.
    penalty_end: Option<Instant>,
}

/// Room for one group at one server.
pub(super) struct Selection {
    pub index: ServerIndex,
    /// How long the group waits before it also goes to another server.
    pub hedge_delay: Duration,
    /// Whether the server has no other group and no penalty, so that a copy displaces nothing.
    pub is_idle: bool,
    /// Whether this is the attempt that tests a server after its penalty.
    pub is_probe: bool,
}

/// How an attempt at one server has ended.
#[derive(Clone, Copy)]
pub(super) enum AttemptResult {
    Saved {
        latency: Duration,
    },
    /// An error, or an attempt that began over a round trip later has succeeded first.
    Failed,
    Canceled,
}

impl ServerPicker {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, latencies: VecDeque::new(), servers: HashMap::new(), probed_key: None }
    }

    /// Returns how many groups the servers without a penalty take at once.
    pub fn get_capacity(&self, roster: &Roster) -> usize {
        let servers = self.list_servers(roster).filter(|(.., state)| state.penalty_end.is_none());
        servers.count() * get_group_window(roster.members.len())
    }

    /// Reserves room for one group at a server outside `excluded`. Each server has its own share of
    /// a block, so it takes one of the least loaded: the fastest, which also has an open connection.
    pub fn reserve_server(
        &mut self,
        now: Instant,
        roster: &Roster,
        excluded: &[PublicKey],
        rng: &mut impl Rng,
    ) -> Option<Selection> {
        let window = get_group_window(roster.members.len());
        let default_latency = DEFAULT_LATENCY_ROUND_TRIP_COUNT * self.round_trip;
        let is_probe_due = |end: &Instant| *end <= now && self.probed_key.is_none();
        let rank_server = |(index, key, state): (ServerIndex, PublicKey, ServerState)| {
            let penalty_end = state.penalty_end.filter(|end| !is_probe_due(end));
            let latency = state.latency.unwrap_or(default_latency);
            (state.group_count < window && !excluded.contains(&key))
                .then(|| (penalty_end, state.group_count, latency, rng.random::<u32>(), index, key))
        };
        let (.., index, key) = self.list_servers(roster).filter_map(rank_server).min()?;
        let mut hedge_delay = self.get_hedge_delay();
        let state = self.servers.entry(key).or_default();
        let is_probe = state.penalty_end.as_ref().is_some_and(is_probe_due);
        let is_idle = state.group_count == 0 && state.penalty_end.is_none();
        state.group_count += 1;
        // No group waits for a probe.
        if is_probe {
            state.penalty_end = Some(now + PENALTY_ROUND_TRIP_COUNT * self.round_trip);
            (self.probed_key, hedge_delay) = (Some(key), Duration::ZERO);
        }
        Some(Selection { index, hedge_delay, is_idle, is_probe })
    }

    /// Ends a reservation at the server with `key`.
    pub fn release_server(&mut self, now: Instant, key: &PublicKey, result: AttemptResult) {
        let state = self.servers.entry(*key).or_default();
        state.group_count -= 1;
        self.probed_key.take_if(|probed_key| probed_key == key);
        match result {
            AttemptResult::Saved { latency } => {
                (state.latency, state.penalty_end) = (Some(latency), None);
                self.latencies.truncate(LATENCY_SAMPLE_COUNT - 1);
                self.latencies.push_front(latency);
            }
            AttemptResult::Failed => {
                let penalty_end = now + PENALTY_ROUND_TRIP_COUNT * self.round_trip;
                (state.latency, state.penalty_end) = (None, Some(penalty_end));
            }
            AttemptResult::Canceled => {}
        }
    }

    /// It follows the median, which neither a stall of consensus nor a minority of servers raises.
    fn get_hedge_delay(&self) -> Duration {
        let mut latencies = Vec::from(self.latencies.clone());
        latencies.sort_unstable();
        let median = latencies.get(latencies.len() / 2).copied().unwrap_or_default();
        (median * 3 / 2).clamp(
            MIN_HEDGE_ROUND_TRIP_COUNT * self.round_trip,
            MAX_HEDGE_ROUND_TRIP_COUNT * self.round_trip,
        )
    }

    fn list_servers(
        &self,
        roster: &Roster,
    ) -> impl Iterator<Item = (ServerIndex, PublicKey, ServerState)> {
        (0..).zip(&roster.members).map(|(index, member)| {
            let key = member.descriptor.identity_key;
            (index, key, self.servers.get(&key).copied().unwrap_or_default())
        })
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::TestNetwork;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);

    struct Scenario {
        roster: Roster,
        picker: ServerPicker,
        now: Instant,
        rng: StdRng,
    }

    impl Scenario {
        fn new() -> Self {
            Self {
                roster: TestNetwork::new(4, 0, 1).network.get_config().roster.clone(),
                picker: ServerPicker::new(ROUND_TRIP),
                now: Instant::now(),
                rng: StdRng::seed_from_u64(1),
            }
        }

        fn reserve_server(&mut self) -> Option<Selection> {
            self.picker.reserve_server(self.now, &self.roster, &[], &mut self.rng)
        }

        fn release_server(&mut self, index: ServerIndex, result: AttemptResult) {
            let key = self.roster.members[usize::from(index)].descriptor.identity_key;
            self.picker.release_server(self.now, &key, result);
        }

        /// Returns the server of an attempt that ends at once.
        fn run_attempt(&mut self, result: AttemptResult) -> ServerIndex {
            let index = self.reserve_server().unwrap().index;
            self.release_server(index, result);
            index
        }

        fn fill_windows(&mut self) -> Vec<Selection> {
            std::iter::from_fn(|| self.reserve_server()).collect()
        }
    }

    /// Such a server is always the least loaded.
    #[test]
    fn server_that_fails_at_once_gets_groups_only_once_the_other_windows_are_full() {
        let mut scenario = Scenario::new();
        let (failed_index, window) =
            (scenario.run_attempt(AttemptResult::Failed), get_group_window(4));
        assert_eq!(scenario.picker.get_capacity(&scenario.roster), 3 * window);
        let indexes =
            Vec::from_iter(scenario.fill_windows().iter().map(|selection| selection.index));
        assert_eq!(indexes[3 * window..], vec![failed_index; window]);
        for round in indexes[..3 * window].chunks(3) {
            assert_eq!(round.iter().sum::<u16>() + failed_index, 6, "uneven round {round:?}");
        }
    }

    #[test]
    fn server_gets_one_probe_after_its_penalty_and_no_group_waits_for_that() {
        let mut scenario = Scenario::new();
        let failed_index = scenario.run_attempt(AttemptResult::Failed);
        scenario.now += PENALTY_ROUND_TRIP_COUNT * ROUND_TRIP;
        let selections = &scenario.fill_windows()[..=3 * get_group_window(4)];
        assert_eq!(
            selections.iter().filter(|selection| selection.index == failed_index).count(),
            1
        );
        for selection in selections {
            assert_eq!(selection.hedge_delay.is_zero(), selection.index == failed_index);
        }
    }

    /// On a slow link, the latency of every working server exceeds the default.
    #[test]
    fn failed_servers_get_one_probe_at_a_time_beside_slow_ones() {
        let roster = TestNetwork::new(40, 0, 1).network.get_config().roster.clone();
        let mut scenario = Scenario { roster, ..Scenario::new() };
        let silent_indexes = [AttemptResult::Failed; 13].map(|it| scenario.run_attempt(it));
        for _ in 0..27 {
            scenario.run_attempt(AttemptResult::Saved { latency: 25 * ROUND_TRIP });
        }
        let mut probed_indexes = std::collections::BTreeSet::new();
        for _ in 0..200 {
            scenario.now += PENALTY_ROUND_TRIP_COUNT * ROUND_TRIP;
            let [probe, other] = [(); 2].map(|()| scenario.reserve_server().unwrap().index);
            assert!(!silent_indexes.contains(&other), "both attempts wait for silent servers");
            probed_indexes.insert(probe);
            scenario.release_server(probe, AttemptResult::Failed);
            scenario.release_server(other, AttemptResult::Saved { latency: 25 * ROUND_TRIP });
        }
        assert_eq!(probed_indexes, silent_indexes.into());
    }

    #[test]
    fn single_groups_stay_with_a_fast_server_and_one_slow_group_leaves_the_hedge_delay() {
        let mut scenario = Scenario::new();
        let [fast, slow] =
            [4, 40].map(|count| AttemptResult::Saved { latency: count * ROUND_TRIP });
        let indexes = [fast, fast, fast, fast, slow].map(|result| scenario.run_attempt(result));
        assert_eq!(indexes, [indexes[0]; 5]);
        let selection = scenario.reserve_server().unwrap();
        assert_ne!(selection.index, indexes[0]);
        assert_eq!(selection.hedge_delay, MIN_HEDGE_ROUND_TRIP_COUNT * ROUND_TRIP);
    }
}
