//! Seeded random faults, then a demand for progress from a bare quorum.
//!
//! `QCF_SIMULATION_SEEDS=100..200` selects other seeds, and `--nocapture` shows each fault.

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::catch_unwind,
    thread::{self, available_parallelism},
};

use parking_lot::Mutex;
use qcf_consensus::{Dissemination, Tuning, VoteRouting};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
    network::Conditions,
};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

const DEFAULT_SEEDS: [Range<u64>; 2] = [0..25, 50_020..50_045];
const BYZANTINE_MIXING_SEEDS: Range<u64> = 0..8;
const OUTAGE_SEEDS: Range<u64> = 0..12;
const HANDOVER_SEEDS: Range<u64> = 0..6;
const HANDOVER_FAULTS: [Fault; 6] = [
    Fault::Crash,
    Fault::Restart,
    Fault::CrashEverywhere,
    Fault::Partition,
    Fault::CutRandomLinks,
    Fault::DelayAndLose,
];
/// More outages could exceed the limit on extended periods.
const OUTAGE_COUNT: usize = 3;
/// The seeds that one test runs at once.
const MAX_THREAD_COUNT: usize = 6;
const FAULT_COUNT: usize = 20;
/// From the return of a quorum to the receipt of a new record.
const RECOVERY_TIMEOUT_MS: u64 = 15_000;
/// From the first read of the damaged logs to their repair.
const REPAIR_TIMEOUT_MS: u64 = 10_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Restart,
    Pause,
    CrashEverywhere,
    StartEverywhere,
    Partition,
    CutRandomLinks,
    DelayAndLose,
    HealNetwork,
    TakeBackup,
    WipeData,
    RestoreData,
    RestoreImage,
    FlipBit,
    FlipLogBit,
    ChangeParameters,
    ReplaceServer,
}

#[derive(Default)]
struct Injector {
    backups: BTreeMap<usize, DiskImage>,
    /// The servers that lost data, each with a height from which its earlier votes no longer
    /// matter. At most f servers are in this state.
    damaged: BTreeMap<usize, u64>,
    has_lost_shares: bool,
}

#[test]
fn keeps_every_promise_under_random_faults() {
    run_seeds(|seed| {
        create_setup(seed).run(async |cluster| run_faults(cluster, FAULT_COUNT).await);
    });
}

/// The Byzantine servers are present from the start, and count among the f that may lose data.
#[test]
fn holds_every_limit_with_byzantine_servers_after_random_faults() {
    run_seeds(|seed| drop(run_byzantine_faults(seed)));
}

/// Returns a value that is equal only for runs with the same blocks and votes.
fn run_byzantine_faults(seed: u64) -> impl PartialEq {
    // The limits are promised for the default message patterns only.
    let setup = Setup { tuning: Tuning::default(), ..create_setup(seed) };
    setup.run(async |cluster| {
        println!("{:?}", cluster.setup);
        let fault_limit = cluster.network.get_config().roster.get_fault_limit();
        // Server 0 may be replaced, and an honest server replaces it.
        (1..=fault_limit).for_each(|server| cluster.add_random_attacks(server));
        inject_faults(cluster, FAULT_COUNT / 2).await;
        cluster.peers.lock().conditions = Conditions::default();
        start_everywhere(cluster).await;
        let has_no_change = |cluster: &Cluster| cluster.clients.change.is_none();
        cluster.wait_until("the last change applies", 30_000, has_no_change).await;
        wait_for_repairs(cluster).await;
        cluster.run_within_limits(5000).await;
        cluster.check_convergence().await;
        (cluster.history.headers.clone(), cluster.peers.lock().votes.clone())
    })
}

/// Sends start between the faults, and every accepted one must be delivered once.
#[test]
fn delivers_every_accepted_envelope_under_random_faults() {
    run_seeds(|seed| {
        let setup = Setup { seed, ..Setup::for_mixing(create_setup(seed).roster_size) };
        setup.run(async |cluster| {
            cluster.start_sends(1).await;
            run_faults(cluster, FAULT_COUNT / 2).await;
            cluster.wait_for_deliveries(120_000).await;
        });
    });
}

#[test]
fn delivers_every_accepted_envelope_with_byzantine_servers_after_random_faults() {
    run_listed_seeds(list_seeds(BYZANTINE_MIXING_SEEDS), |seed| {
        let setup = Setup { seed, ..Setup::for_mixing(create_setup(seed).roster_size) };
        setup.run(async |cluster| {
            for server in 1..=cluster.network.get_config().roster.get_fault_limit() {
                cluster.add_random_mixing_attacks(server);
            }
            cluster.start_sends(1).await;
            inject_faults(cluster, FAULT_COUNT / 4).await;
            cluster.peers.lock().conditions = Conditions::default();
            start_everywhere(cluster).await;
            wait_for_repairs(cluster).await;
            cluster.wait_for_deliveries(120_000).await;
            cluster.check_convergence().await;
        });
    });
}

#[test]
fn delivers_every_accepted_envelope_across_clock_jumps_and_period_ends() {
    run_listed_seeds(list_seeds(OUTAGE_SEEDS), |seed| {
        let setup = Setup { seed, ..Setup::for_mixing(create_setup(seed).roster_size) };
        setup.run(async |cluster| {
            cluster.start_sends(1).await;
            let mut injector = Injector::default();
            for _ in 0..OUTAGE_COUNT {
                injector.inject_faults(cluster, 2).await;
                start_random_sends(cluster).await;
                let delay_ms = cluster.rng.random_range(0..3000);
                cluster.run_for(delay_ms).await;
                skip_random_time(cluster).await;
            }
            injector.inject_faults(cluster, 2).await;
            run_faults(cluster, 0).await;
            cluster.wait_for_deliveries(120_000).await;
        });
    });
}

/// Every fault meets a change that replaces, adds or removes a server.
#[test]
fn delivers_every_accepted_envelope_across_changes_of_the_roster_under_random_faults() {
    run_listed_seeds(list_seeds(HANDOVER_SEEDS), |seed| {
        Setup { seed, spare_count: 3, ..Setup::for_mixing(4) }.run(async |cluster| {
            cluster.start_sends(1).await;
            let (mut injector, mut spares) = (Injector::default(), 4..7);
            for _ in 0..3 {
                let mut members = cluster.list_members();
                let (index, kind) =
                    (cluster.rng.random_range(0..4), cluster.rng.random_range(0..3));
                match kind {
                    0 if members.len() > 4 => _ = members.remove(index),
                    1 => members[index] = spares.next().unwrap(),
                    _ => members.extend(spares.next()),
                }
                println!("{} ms: the roster changes to {members:?}", cluster.get_time_ms());
                start_everywhere(cluster).await;
                start_random_sends(cluster).await;
                cluster.propose_change(Some(members));
                for _ in 0..3 {
                    let delay_ms = cluster.rng.random_range(0..1500);
                    cluster.run_for(delay_ms).await;
                    let server = cluster.rng.random_range(0..cluster.servers.len());
                    let fault = *HANDOVER_FAULTS.choose(&mut cluster.rng).unwrap();
                    println!("{} ms: {fault:?}, server {server}", cluster.get_time_ms());
                    injector.inject_fault(cluster, fault, server).await;
                }
                cluster.run_for(2000).await;
                cluster.peers.lock().conditions = Conditions::default();
                start_everywhere(cluster).await;
                let has_no_change = |cluster: &Cluster| cluster.clients.change.is_none();
                cluster.wait_until("the change applies", 90_000, has_no_change).await;
                cluster.wait_for_members().await;
            }
            cluster.wait_for_deliveries(120_000).await;
        });
    });
}

#[test]
fn a_seed_replays_the_same_run() {
    let run = || {
        create_setup(1000).run(async |cluster| {
            run_faults(cluster, 5).await;
            (cluster.history.headers.clone(), cluster.peers.lock().votes.clone())
        })
    };
    assert!(run() == run());
}

#[test]
fn a_seed_replays_the_same_run_with_byzantine_servers() {
    run_listed_seeds(list_seeds(10..11), |seed| {
        assert!(run_byzantine_faults(seed) == run_byzantine_faults(seed));
    });
}

/// Many tasks of a server that mixes wait for its next tip, or for the end of its pause. See
/// journal/bugs/fixed/testing/replay-1.md.
#[test]
fn a_seed_replays_the_same_run_with_mixing_and_pauses() {
    let run = || {
        Setup::for_mixing(4).run(async |cluster| {
            cluster.start_sends(20).await;
            for server in 0..4 {
                cluster.set_paused(server, true);
                cluster.run_for(300).await;
                cluster.set_paused(server, false);
            }
            cluster.wait_for_deliveries(60_000).await;
            (cluster.history.headers.clone(), cluster.peers.lock().votes.clone())
        })
    };
    assert!(run() == run());
}

fn run_seeds(run_seed: fn(u64)) {
    run_listed_seeds(list_seeds(DEFAULT_SEEDS.into_iter().flatten()), run_seed);
}

/// Runs every seed, also after a failure, and names those that failed.
pub fn run_listed_seeds(seeds: Vec<u64>, run_seed: fn(u64)) {
    let (seeds, failed_seeds) = (Mutex::new(seeds.into_iter()), Mutex::new(Vec::new()));
    let run_remaining = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            if catch_unwind(|| run_seed(seed)).is_err() {
                failed_seeds.lock().push(seed);
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..available_parallelism().unwrap().get().min(MAX_THREAD_COUNT) {
            scope.spawn(run_remaining);
        }
    });
    let failed_seeds = failed_seeds.into_inner();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

pub fn list_seeds(default_seeds: impl Iterator<Item = u64>) -> Vec<u64> {
    let Ok(text) = std::env::var("QCF_SIMULATION_SEEDS") else {
        return default_seeds.collect();
    };
    let (start, end) = text.split_once("..").expect("QCF_SIMULATION_SEEDS has the form START..END");
    (start.parse().unwrap()..end.parse().unwrap()).collect()
}

fn create_setup(seed: u64) -> Setup {
    let routings = [VoteRouting::AllToAll, VoteRouting::LazyCertificates, VoteRouting::Collectors];
    let disseminations = [Dissemination::Gossip, Dissemination::WholeBlocks];
    let tuning = Tuning {
        vote_routing: routings[seed as usize % 3],
        dissemination: disseminations[seed as usize % 2],
    };
    let (roster_size, period_ms) =
        (if seed % 7 == 3 { 7 } else { 4 }, if seed % 5 == 2 { 3_600_000 } else { 12_000 });
    Setup { seed, period_ms, tuning, ..Setup::new(roster_size) }
}

async fn inject_faults(cluster: &mut Cluster, fault_count: usize) {
    Injector::default().inject_faults(cluster, fault_count).await;
}

/// Steps all clocks to just before a period's end, or by an hour to three months. In half of the cases every
/// server loses power meanwhile.
async fn skip_random_time(cluster: &mut Cluster) {
    let (schedule, time_ms) = (cluster.network.get_schedule(), cluster.get_true_time_ms());
    let remaining_ms = schedule.get_period_end_ms(schedule.get_period(time_ms)) - time_ms;
    let duration_ms = match cluster.rng.random_ratio(2, 5) {
        true => remaining_ms.saturating_sub(cluster.rng.random_range(0..8000)),
        false => [1, 24, 31 * 24, 92 * 24].choose(&mut cluster.rng).unwrap() * 3_600_000,
    };
    println!("{} ms: the clocks skip {duration_ms} ms", cluster.get_time_ms());
    cluster.skip_time(duration_ms);
    if cluster.rng.random() {
        for server in 0..cluster.servers.len() {
            stop_randomly(cluster, server).await;
        }
        start_everywhere(cluster).await;
    }
}

async fn start_random_sends(cluster: &mut Cluster) {
    let Some(terms) = cluster.request_send_terms().await else { return };
    for _ in 0..2 {
        let first_slot =
            terms.get_open_slots(&cluster.network).start + cluster.rng.random_range(0..3);
        let slots = Vec::from_iter(first_slot..first_slot + cluster.rng.random_range(1..3));
        let send = cluster.create_send(&terms, &slots);
        cluster.sends.push(send);
    }
}

async fn run_faults(cluster: &mut Cluster, fault_count: usize) {
    println!("{:?}", cluster.setup);
    inject_faults(cluster, fault_count).await;
    let recovery_ms = heal_quorum(cluster).await;
    start_everywhere(cluster).await;
    wait_for_repairs(cluster).await;
    let (seed, height, epoch) =
        (cluster.setup.seed, cluster.get_height(), cluster.network.get_config().epoch);
    let (record_count, vote_count) = (
        cluster.history.count_saved_records(),
        cluster.peers.lock().votes.values().flatten().count(),
    );
    println!(
        "passed seed {seed}: height {height} epoch {epoch} records {record_count} votes {vote_count} recovery_ms {recovery_ms}"
    );
}

/// Leaves exactly a quorum running on a healthy network. Returns the time until it saves a new
/// record.
async fn heal_quorum(cluster: &mut Cluster) -> u64 {
    let mut members = cluster.list_members();
    if cluster.clients.change.as_ref().is_some_and(|change| change.handover.is_some()) {
        members.retain(|&server| server != 0);
    }
    members.shuffle(&mut cluster.rng);
    // A new member counts only beside a founder that knows the new roster: nobody else can tell it.
    let (spare, quorum) =
        (cluster.setup.roster_size, cluster.network.get_config().roster.get_quorum());
    let knows_new_roster = |&server: &usize| {
        server != spare
            && cluster.servers[server]
                .disk
                .keys
                .lock()
                .transitions
                .iter()
                .any(|transition| transition.delta.changes_roster())
    };
    if !members[..quorum].iter().any(knows_new_roster) {
        members.retain(|&server| server != spare);
    }
    members.truncate(quorum);
    println!("{} ms, height {}: only {members:?} run", cluster.get_time_ms(), cluster.get_height());
    cluster.peers.lock().conditions = Conditions::default();
    for server in 0..cluster.servers.len() {
        if members.contains(&server) {
            cluster.start_server(server).await
        } else {
            cluster.crash_server(server).await
        }
    }
    let start_ms = cluster.get_time_ms();
    let mut record_ids = Vec::new();
    while !record_ids.iter().any(|id| cluster.history.is_saved(id)) {
        let statuses: Vec<_> = members.iter().map(|&server| cluster.get_status(server)).collect();
        assert!(
            cluster.get_time_ms() < start_ms + RECOVERY_TIMEOUT_MS,
            "a quorum saves nothing: {statuses:?}"
        );
        record_ids.push(cluster.send_record());
        cluster.run_for(200).await;
    }
    cluster.get_time_ms() - start_ms
}

/// Reads every log until no server declines for damage, and then checks convergence.
async fn wait_for_repairs(cluster: &mut Cluster) {
    cluster.wait_for_members().await;
    let deadline_ms = cluster.get_time_ms() + REPAIR_TIMEOUT_MS;
    for server in cluster.list_honest_members() {
        while !cluster.audit_server(server) {
            assert!(cluster.get_time_ms() < deadline_ms, "server {server} is not repaired");
            cluster.run_for(100).await;
        }
    }
    cluster.check_convergence().await;
}

/// Starts the spare server too.
async fn start_everywhere(cluster: &mut Cluster) {
    for server in 0..cluster.servers.len() {
        cluster.start_server(server).await;
    }
}

/// Loses all, some or none of the writes that `server` has not synced.
async fn stop_randomly(cluster: &mut Cluster, server: usize) {
    let tear = PowerLoss::Tear { seed: cluster.rng.random() };
    let power_losses = [PowerLoss::DropAll, tear, PowerLoss::KeepAll];
    let power_loss = *power_losses.choose(&mut cluster.rng).unwrap();
    cluster.stop_server(server, power_loss).await;
}

/// Sometimes limits the uplink of `server` until the network heals. It has its own generator, so it leaves a
/// seed's other faults as they are.
fn limit_random_uplink(cluster: &mut Cluster, server: usize) {
    let mut rng = StdRng::seed_from_u64(cluster.setup.seed ^ cluster.get_time_ms());
    if rng.random_ratio(1, 4) {
        let rate_kbit_s = *[500, 1000, 2000, 10_000].choose(&mut rng).unwrap();
        println!("the uplink of server {server} has {rate_kbit_s} kbit/s");
        cluster.peers.lock().conditions.slow_uplinks.insert(server, rate_kbit_s * 125);
    }
}

impl Injector {
    async fn inject_faults(&mut self, cluster: &mut Cluster, fault_count: usize) {
        use Fault::*;
        let weights = [
            (Crash, 3),
            (Restart, 3),
            (Pause, 2),
            (CrashEverywhere, 1),
            (StartEverywhere, 4),
            (Partition, 2),
            (CutRandomLinks, 1),
            (DelayAndLose, 2),
            (HealNetwork, 5),
            (TakeBackup, 2),
            (WipeData, 2),
            (RestoreData, 2),
            (RestoreImage, 1),
            (FlipBit, 1),
            (FlipLogBit, 2),
            (ChangeParameters, 2),
            (ReplaceServer, 1),
        ];
        for _ in 0..fault_count {
            let duration_ms = match cluster.rng.random_range(0..10) {
                0 => 14_000,
                1..=3 => 200,
                _ => 2500,
            };
            let duration_ms = cluster.rng.random_range(0..duration_ms);
            if cluster.setup.has_server_mixing {
                start_random_sends(cluster).await;
            }
            cluster.run_for(duration_ms).await;
            let server = *cluster.list_members().choose(&mut cluster.rng).unwrap();
            let (fault, _) =
                weights.choose_weighted(&mut cluster.rng, |(_, weight)| *weight).unwrap();
            println!(
                "{} ms, height {}: {fault:?}, server {server}",
                cluster.get_time_ms(),
                cluster.get_height()
            );
            cluster.audit_server(server);
            self.inject_fault(cluster, *fault, server).await;
            limit_random_uplink(cluster, server);
        }
    }

    async fn inject_fault(&mut self, cluster: &mut Cluster, fault: Fault, server: usize) {
        let (server_count, rng) = (cluster.servers.len(), &mut cluster.rng);
        let links = (0..server_count)
            .flat_map(|sender| (0..server_count).map(move |recipient| (sender, recipient)));
        match fault {
            Fault::Crash => stop_randomly(cluster, server).await,
            Fault::Pause => cluster.set_paused(server, true),
            Fault::Restart => {
                let offset_ms = rng.random_range(0..300);
                cluster.set_clock_offset(server, cluster.clients.skipped_ms as i64 + offset_ms);
                stop_randomly(cluster, server).await;
                cluster.start_server(server).await;
            }
            Fault::CrashEverywhere => {
                for server in 0..server_count {
                    stop_randomly(cluster, server).await;
                }
            }
            Fault::StartEverywhere => start_everywhere(cluster).await,
            Fault::Partition => {
                let sides: Vec<_> = (0..server_count).map(|_| rng.random_ratio(1, 3)).collect();
                cluster.peers.lock().conditions.cut_links =
                    links.filter(|link| sides[link.0] != sides[link.1]).collect();
            }
            Fault::CutRandomLinks => {
                cluster.peers.lock().conditions.cut_links =
                    links.filter(|_| rng.random_ratio(1, 5)).collect()
            }
            Fault::DelayAndLose => {
                let conditions = &mut cluster.peers.lock().conditions;
                (conditions.delay_ms, conditions.loss_probability) =
                    (0..=rng.random_range(20..300), rng.random_range(0.0..0.2));
            }
            Fault::HealNetwork => cluster.peers.lock().conditions = Conditions::default(),
            Fault::TakeBackup => {
                for server in 0..server_count {
                    self.backups.insert(server, cluster.servers[server].disk.copy_synced().await);
                }
            }
            Fault::WipeData | Fault::RestoreData | Fault::FlipBit => {
                self.damage_data(cluster, fault, server).await
            }
            // Any number of servers may have damaged logs, whether they run or not.
            Fault::FlipLogBit => {
                let (disk, offset) = (&cluster.servers[server].disk, rng.random::<u32>() as usize);
                let mut paths = disk.list_files();
                paths.retain(|path| path.to_string_lossy().starts_with("mailboxes/period-"));
                paths.choose(rng).into_iter().for_each(|path| disk.flip_bit(path, offset));
            }
            Fault::RestoreImage if !cluster.attacks.is_empty() => {}
            // An image may lack the shares of the mixing key, so it counts among the f faults.
            Fault::RestoreImage
                if cluster.setup.has_server_mixing
                    && std::mem::replace(&mut self.has_lost_shares, true) => {}
            Fault::RestoreImage => self.restore_image(cluster, server).await,
            Fault::ChangeParameters | Fault::ReplaceServer if cluster.clients.change.is_some() => {}
            Fault::ChangeParameters => cluster.propose_change(None),
            Fault::ReplaceServer => cluster.propose_change(Some((1..server_count).collect())),
        }
    }

    async fn damage_data(&mut self, cluster: &mut Cluster, fault: Fault, server: usize) {
        self.damaged.retain(|&server, height| cluster.get_status(server).height < *height);
        let faulty_count = self.damaged.len() + cluster.peers.lock().byzantine_servers.len();
        if faulty_count >= cluster.network.get_config().roster.get_fault_limit() {
            return;
        }
        cluster.crash_server(server).await;
        let disk = &mut cluster.servers[server].disk;
        let mut settled_height = cluster.history.headers.keys().max().unwrap_or(&0) + 10;
        match (fault, self.backups.remove(&server)) {
            (Fault::FlipBit, _) => {
                if let Some(path) = disk.list_files().choose(&mut cluster.rng) {
                    disk.flip_bit(path, cluster.rng.random::<u32>() as usize);
                }
                // A flipped bit is noticed only when it is read, which may be at any later time.
                cluster.start_server(server).await;
                cluster.run_for(100).await;
                cluster.audit_server(server);
                settled_height = u64::MAX;
            }
            (Fault::RestoreData, Some(backup)) => disk.data = backup.data,
            _ => disk.data = DiskImage::create_empty().data,
        }
        self.damaged.insert(server, settled_height);
        cluster.start_server(server).await;
    }

    /// A server can learn its forgotten votes only from peers that hold them, so no other fault
    /// overlaps this one.
    async fn restore_image(&mut self, cluster: &mut Cluster, server: usize) {
        cluster.peers.lock().conditions = Conditions::default();
        start_everywhere(cluster).await;
        wait_for_repairs(cluster).await;
        cluster.crash_server(server).await;
        cluster.servers[server].disk =
            self.backups.remove(&server).unwrap_or_else(DiskImage::create_empty);
        cluster.start_server(server).await;
        wait_for_repairs(cluster).await;
    }
}
