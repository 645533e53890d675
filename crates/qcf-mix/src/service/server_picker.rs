//! Which server gets the next group, and how long a group waits for one server.

use std::{collections::HashMap, time::Duration};

use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{Roster, ServerIndex, pass::get_group_window};
use rand::{Rng, RngExt};
use tokio::time::Instant;

/// A block takes 3.5 to 5 round trips.
const MIN_HEDGE_ROUND_TRIP_COUNT: u32 = 6;
/// Lying servers that answer just in time cannot raise the delay beyond this.
const MAX_HEDGE_ROUND_TRIP_COUNT: u32 = 20;
/// A server that made a group wait in vain comes last for this many round trips.
const PENALTY_ROUND_TRIP_COUNT: u32 = 600;

pub(super) struct ServerPicker {
    round_trip: Duration,
    /// The moving average of the time to a group's receipts.
    latency: Duration,
    servers: HashMap<PublicKey, ServerLoad>,
}

#[derive(Clone, Copy, Default)]
struct ServerLoad {
    group_count: usize,
    penalty_end: Option<Instant>,
}

impl ServerPicker {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, latency: Duration::ZERO, servers: HashMap::new() }
    }

    /// Returns how long a group waits before it also goes to another server.
    pub fn get_hedge_delay(&self) -> Duration {
        (2 * self.latency).clamp(
            MIN_HEDGE_ROUND_TRIP_COUNT * self.round_trip,
            MAX_HEDGE_ROUND_TRIP_COUNT * self.round_trip,
        )
    }

    /// Reserves room for one group at a server outside `excluded`. Each server has its own share of
    /// a block, so it takes a random one of the least loaded.
    pub fn reserve_server(
        &mut self,
        now: Instant,
        roster: &Roster,
        excluded: &[PublicKey],
        rng: &mut impl Rng,
    ) -> Option<ServerIndex> {
        let window = get_group_window(roster.members.len());
        let rank_server = |(index, key): (ServerIndex, PublicKey)| {
            let load = self.servers.get(&key).copied().unwrap_or_default();
            let penalty_end = load.penalty_end.filter(|end| *end > now);
            (load.group_count < window && !excluded.contains(&key))
                .then(|| (penalty_end, load.group_count, rng.random::<u32>(), index, key))
        };
        let keys = roster.members.iter().map(|member| member.descriptor.identity_key);
        let (.., index, key) = (0..).zip(keys).filter_map(rank_server).min()?;
        self.servers.entry(key).or_default().group_count += 1;
        Some(index)
    }

    /// Ends the reservation that was made at `start`.
    pub fn release_server(
        &mut self,
        now: Instant,
        key: &PublicKey,
        start: Instant,
        is_saved: bool,
    ) {
        let (elapsed, load) = (now - start, self.servers.entry(*key).or_default());
        load.group_count -= 1;
        if is_saved {
            self.latency = (7 * self.latency + elapsed) / 8;
            load.penalty_end = None;
        } else if elapsed >= MIN_HEDGE_ROUND_TRIP_COUNT * self.round_trip {
            load.penalty_end = Some(now + PENALTY_ROUND_TRIP_COUNT * self.round_trip);
        }
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::TestNetwork;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn silent_server_gets_groups_only_once_the_other_windows_are_full() {
        let roster = TestNetwork::new(4, 0, 1).network.get_config().roster.clone();
        let (mut picker, start) = (ServerPicker::new(Duration::from_millis(100)), Instant::now());
        let rng = &mut StdRng::seed_from_u64(1);
        let silent_index = picker.reserve_server(start, &roster, &[], rng).unwrap();
        let silent_key = roster.members[usize::from(silent_index)].descriptor.identity_key;
        let now = start + picker.get_hedge_delay();
        picker.release_server(now, &silent_key, start, false);

        let indexes =
            Vec::from_iter(std::iter::from_fn(|| picker.reserve_server(now, &roster, &[], rng)));
        let window = get_group_window(4);
        assert_eq!(indexes[3 * window..], vec![silent_index; window]);
        for round in indexes[..3 * window].chunks(3) {
            assert_eq!(round.iter().sum::<u16>() + silent_index, 6, "uneven round {round:?}");
        }
    }
}
