//! The fault schedules of the profiles. Counts are given for 40 servers and follow f otherwise.

use std::ops::Range;

use qcf_protocol::roster::get_fault_limit;
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    holds::{Hold, Stage},
    trace::{Action, Event, Fault, Header, Mode, Operation, Role, Target},
};

const STORM_FAULT_MS: u64 = 10_000;
/// When no server of `outage-storm` runs.
pub const OUTAGE_S: Range<u64> = 15..75;
/// When the evicted servers of `eviction` are down.
pub const EVICTION_S: Range<u64> = 10..30;
const SLOT_FAULT_MS: u64 = 3_000;
const EVICTED_PERCENT: usize = 40;
/// When all Byzantine servers of `hostile` switch to these modes, which they take in turn. Invalid
/// blocks come first, while no penalty excludes their leaders. Forged certificates get a server
/// disconnected, so they come with the restart, which forgets that, and at the end.
const HOSTILE_STAGES: [(u64, &[Mode]); 6] = [
    (5_000, &[Mode::InvalidBlock]),
    (20_000, &[Mode::FloodRecords]),
    (40_000, &[Mode::Exhaust]),
    (HOSTILE_KILL_MS, &[Mode::ForgeCertificate, Mode::ForgeCertificate, Mode::Exhaust]),
    (95_000, &[Mode::FloodRecords, Mode::InvalidBlock, Mode::Exhaust]),
    (112_000, &[Mode::ForgeCertificate]),
];
const HOSTILE_KILL_MS: u64 = 80_000;
const HOSTILE_RESTART_MS: u64 = 81_000;
/// The time before each chaos episode.
const CHAOS_GAP_MS: u64 = 4_000;
const CHAOS_FAULT_MS: Range<u64> = 3_000..7_000;
/// Longer than a client's timeout, so that sends are refused or unknown and fetches are stale.
const CHAOS_OUTAGE_MS: Range<u64> = 14_000..16_000;

const BATCH_STAGES: [Stage; 4] = [Stage::FirstHop, Stage::MiddleHop, Stage::LastHop, Stage::Slice];
const DKG_EPISODE_MS: u64 = 8_000;
const BATCH_EPISODE_MS: u64 = 12_000;
/// The sends of `stages` begin once a DKG that lost its receivers has started again twice, and last for
/// six episodes at each stage.
pub const STAGE_SENDS_S: Range<u64> =
    90..90 + 6 * BATCH_STAGES.len() as u64 * BATCH_EPISODE_MS / 1000;
/// A stage of the batches is held for this long before its fault. One batch passes it in that time.
const HOLD_MS: u64 = STAGE_SLOT_S as u64 * 1000;
/// A batch takes over a second to decrypt, so shorter slots would leave no time to catch up.
pub const STAGE_SLOT_S: u32 = 4;
/// And for this long after it, which covers the time to apply the fault.
const HOLD_MARGIN_MS: u64 = 500;
const STAGE_FAULT_MS: u64 = 3_000;

#[derive(Clone, Copy)]
enum Episode {
    Kill,
    KillLeader,
    Pause,
    PauseLeader,
    Isolate,
    Wipe,
    Rollback,
    /// Kills more than f servers.
    Outage,
    /// Kills f + 1 servers.
    QuorumLoss,
    /// Kills all servers.
    PowerLoss,
    /// Splits the servers into halves, so that neither has a quorum.
    Partition,
}

pub struct FaultSchedule {
    rng: StdRng,
    server_count: usize,
    fault_limit: usize,
    events: Vec<Event>,
}

impl FaultSchedule {
    pub fn new(server_count: usize, seed: u64) -> Self {
        let fault_limit = get_fault_limit(server_count);
        Self { rng: StdRng::seed_from_u64(seed), server_count, fault_limit, events: Vec::new() }
    }

    /// Kills 12 servers and then the leader of the rest.
    pub fn build_storm(mut self) -> Vec<Event> {
        let servers = self.draw_servers(self.fault_limit - 1);
        self.push(STORM_FAULT_MS, Action::Kill, Target::Indexes(servers), None);
        self.push(STORM_FAULT_MS, Action::Kill, Target::Role(Role::Leader), None);
        self.events
    }

    /// Kills all servers, restarts 28 after [`OUTAGE_S`], and then kills their leader.
    pub fn build_outage_storm(mut self) -> Vec<Event> {
        let (everyone, restart_ms) = ((0..self.server_count).collect(), OUTAGE_S.end * 1000);
        self.push(OUTAGE_S.start * 1000, Action::Kill, Target::Indexes(everyone), None);
        let servers = self.draw_servers(self.server_count - self.fault_limit + 1);
        self.push(restart_ms, Action::Restart, Target::Indexes(servers), None);
        self.push(restart_ms + STORM_FAULT_MS, Action::Kill, Target::Role(Role::Leader), None);
        self.events
    }

    /// Kills 16 servers and wipes 12 of them, and restarts all 16 after [`EVICTION_S`].
    pub fn build_eviction(mut self) -> Vec<Event> {
        let evicted = self
            .draw_servers((self.server_count * EVICTED_PERCENT / 100).max(self.fault_limit + 1));
        let wiped = evicted[..(self.fault_limit - 1).max(1)].to_vec();
        let [start_ms, end_ms] = [EVICTION_S.start, EVICTION_S.end].map(|time_s| time_s * 1000);
        self.push(start_ms, Action::Kill, Target::Indexes(evicted.clone()), None);
        self.push((start_ms + end_ms) / 2, Action::Wipe, Target::Indexes(wiped), None);
        self.push(end_ms, Action::Restart, Target::Indexes(evicted), None);
        self.events
    }

    /// Kills 13 servers twice while the slot is mixed: at full scale, 2 s and 24 s after its end.
    pub fn build_slots(mut self, header: &Header) -> Vec<Event> {
        let mut at_ms = u64::from(header.get_slot_settings().slot_s) * 1000;
        let (length_ms, target) = (
            u64::from(header.get_uncompressed_slot_s()) * 1000,
            Target::Indexes(self.draw_servers(self.fault_limit)),
        );
        for delay_ms in [length_ms / 300, length_ms * 19 / 600] {
            self.push(at_ms + delay_ms, Action::Kill, target.clone(), None);
            at_ms += delay_ms + SLOT_FAULT_MS;
            self.push(at_ms, Action::Restart, target.clone(), None);
        }
        self.events
    }

    /// Makes 12 servers and then the leader of the rest lie, cycling through the modes. The 12 also
    /// lie when they mix.
    pub fn build_byzantine_storm(mut self) -> Vec<Event> {
        let servers = self.draw_servers(self.fault_limit - 1);
        let targets = servers.into_iter().map(|index| Target::Indexes(vec![index]));
        let targets = targets.chain([Target::Role(Role::Leader)]);
        let mut mixing_modes =
            Mode::OF_MIXING.into_iter().filter(|mode| *mode != Mode::ForgeDealing).cycle();
        for (target, mode) in targets.zip(Mode::IN_PROFILES.into_iter().cycle()) {
            // No DKG runs in a storm. A silent server tells no other lie, and "leader" would name another server.
            if mode != Mode::Withhold && matches!(target, Target::Indexes(_)) {
                self.push(STORM_FAULT_MS, Action::Byzantine, target.clone(), mixing_modes.next());
            }
            self.push(STORM_FAULT_MS, Action::Byzantine, target, Some(mode));
        }
        self.events
    }

    /// Makes 7 servers forge their shares and 6 delay them, from time 0.
    pub fn build_onboarding(mut self) -> Vec<Event> {
        let mut forging = self.draw_servers(self.fault_limit);
        let slow = forging.split_off(self.fault_limit.div_ceil(2));
        self.push(0, Action::Byzantine, Target::Indexes(forging), Some(Mode::ForgeShare));
        self.push(0, Action::Byzantine, Target::Indexes(slow), Some(Mode::SlowShare));
        self.events
    }

    /// Kills one server, and restarts it with an empty data directory.
    pub fn build_recovery(mut self) -> Vec<Event> {
        let target = Target::Indexes(self.draw_servers(1));
        self.push(2_000, Action::Kill, target.clone(), None);
        self.push(2_000, Action::Wipe, target.clone(), None);
        self.push(5_000, Action::Restart, target, None);
        self.events
    }

    /// Takes 13 servers through [`HOSTILE_STAGES`], and restarts every server once.
    pub fn build_hostile(mut self) -> Vec<Event> {
        let everyone = Target::Indexes((0..self.server_count).collect());
        self.push(HOSTILE_KILL_MS, Action::Kill, everyone.clone(), None);
        self.push(HOSTILE_RESTART_MS, Action::Restart, everyone, None);
        let byzantine_servers = self.draw_servers(self.fault_limit);
        for (at_ms, modes) in HOSTILE_STAGES {
            for (offset, mode) in modes.iter().enumerate() {
                let servers = byzantine_servers.iter().copied().skip(offset).step_by(modes.len());
                self.push(
                    at_ms,
                    Action::Byzantine,
                    Target::Indexes(servers.collect()),
                    Some(*mode),
                );
            }
        }
        self.events
    }

    pub fn build_leader_crash(mut self) -> Vec<Event> {
        self.push(20_000, Action::Kill, Target::Role(Role::Leader), None);
        if self.fault_limit >= 2 {
            self.push(40_000, Action::Pause, Target::Role(Role::Leader), None);
        }
        let servers = self.draw_servers(self.fault_limit.saturating_sub(2));
        self.push(60_000, Action::Kill, Target::Indexes(servers), None);
        self.events
    }

    /// Hits each stage of the first DKG with one kind of fault, and each stage of the batches with every
    /// kind. Returns the faults with the holds that keep those stages pending.
    pub fn build_stages(mut self) -> (Vec<Event>, Vec<Hold>) {
        use {Episode::*, Stage::*};
        let mut kinds = [Kill, Pause, Isolate, Wipe, PowerLoss, QuorumLoss];
        kinds.shuffle(&mut self.rng);
        let (disk_losers, mut holds) = (self.draw_servers(self.fault_limit), Vec::new());
        let dkg_episodes = [ReceiverKey, Dealing, Readiness].into_iter().zip(kinds);
        let batch_episodes =
            kinds.into_iter().flat_map(|kind| BATCH_STAGES.map(|stage| (stage, kind)));
        let dkg_episodes = dkg_episodes.zip((0..).step_by(DKG_EPISODE_MS as usize));
        let batch_episodes =
            batch_episodes.zip((STAGE_SENDS_S.start * 1000..).step_by(BATCH_EPISODE_MS as usize));
        for ((stage, kind), start_ms) in dkg_episodes.chain(batch_episodes) {
            let from_ms = BATCH_STAGES.contains(&stage).then_some(start_ms);
            let fault_ms = start_ms
                + if from_ms.is_some() { HOLD_MS } else { DKG_EPISODE_MS - STAGE_FAULT_MS };
            holds.push(Hold { stage, from_ms, until_ms: fault_ms + HOLD_MARGIN_MS });
            self.push_episode(
                kind,
                fault_ms..fault_ms + STAGE_FAULT_MS,
                &disk_losers,
                self.fault_limit,
            );
        }
        (self.events, holds)
    }

    /// Runs one episode of each kind, then random ones, while some servers lie in changing modes.
    /// The servers that ever lie or lose their disk number at most f, as the promises assume.
    pub fn build_chaos(mut self, duration_ms: u64) -> Vec<Event> {
        use Episode::*;
        let faulty = self.draw_servers(self.fault_limit);
        let (byzantine_servers, disk_losers) = faulty.split_at(self.fault_limit / 2);
        let mut modes = Mode::IN_PROFILES;
        modes.shuffle(&mut self.rng);
        let mut modes = modes.into_iter().cycle();
        let mut episodes =
            [Kill, KillLeader, Pause, PauseLeader, Isolate, Wipe, Rollback, Outage, Partition];
        episodes.shuffle(&mut self.rng);

        let (mut episodes, mut start_ms) = (episodes.into_iter(), CHAOS_GAP_MS);
        loop {
            let random_episode = [Kill, Pause, Isolate, Wipe][self.rng.random_range(0..4)];
            let episode = episodes.next().unwrap_or(random_episode);
            let length_ms =
                if matches!(episode, Outage) { CHAOS_OUTAGE_MS } else { CHAOS_FAULT_MS };
            let end_ms = start_ms + self.rng.random_range(length_ms);
            if end_ms >= duration_ms {
                return self.events;
            }
            for byzantine_server in byzantine_servers {
                self.push(
                    start_ms,
                    Action::Byzantine,
                    Target::Indexes(vec![*byzantine_server]),
                    modes.next(),
                );
            }
            let count = self.rng.random_range(1..=disk_losers.len());
            self.push_episode(episode, start_ms..end_ms, disk_losers, count);
            start_ms = end_ms + CHAOS_GAP_MS;
        }
    }

    fn push_episode(
        &mut self,
        episode: Episode,
        time_ms: Range<u64>,
        disk_losers: &[usize],
        count: usize,
    ) {
        use Action::*;
        let target = match episode {
            Episode::KillLeader | Episode::PauseLeader => Target::Role(Role::Leader),
            Episode::Wipe | Episode::Rollback => {
                Target::Indexes(disk_losers.sample(&mut self.rng, count).copied().collect())
            }
            Episode::Outage => Target::Indexes(self.draw_servers(self.fault_limit + count)),
            Episode::QuorumLoss => Target::Indexes(self.draw_servers(self.fault_limit + 1)),
            Episode::PowerLoss => Target::Indexes((0..self.server_count).collect()),
            Episode::Partition => Target::Indexes(self.draw_servers(self.server_count / 2)),
            _ => Target::Indexes(self.draw_servers(count)),
        };
        let (begin, end): (Action, &[Action]) = match episode {
            Episode::Kill
            | Episode::KillLeader
            | Episode::Outage
            | Episode::QuorumLoss
            | Episode::PowerLoss => (Kill, &[Restart]),
            Episode::Pause | Episode::PauseLeader => (Pause, &[Resume]),
            Episode::Isolate | Episode::Partition => (Isolate, &[Heal]),
            Episode::Wipe => (Kill, &[Wipe, Restart]),
            Episode::Rollback => (Kill, &[Rollback, Restart]),
        };
        // Listing every server undoes a fault on "leader" without naming it.
        let end_target = match &target {
            Target::Role(_) => Target::Indexes((0..self.server_count).collect()),
            indexes => indexes.clone(),
        };
        self.push(time_ms.start, begin, target, None);
        for action in end {
            self.push(time_ms.end, *action, end_target.clone(), None);
        }
    }

    fn draw_servers(&mut self, count: usize) -> Vec<usize> {
        rand::seq::index::sample(&mut self.rng, self.server_count, count).into_vec()
    }

    fn push(&mut self, at_ms: u64, action: Action, mut target: Target, mode: Option<Mode>) {
        match &mut target {
            Target::Indexes(indexes) if indexes.is_empty() => return,
            Target::Indexes(indexes) => indexes.sort_unstable(),
            Target::Role(_) => {}
        }
        let fault = Fault { action, nodes: Some(target), mode };
        self.events.push(Event { at_ms, operation: Operation::Fault(fault) });
    }
}
