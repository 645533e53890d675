//! Real replicas on one deterministic runtime, advanced in small steps of simulated time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use commonware_runtime::{Clock, Handle, Runner, Spawner, Supervisor, deterministic};
use futures::FutureExt;
use parking_lot::Mutex;
use qcf_consensus::{Timeouts, Tuning};
use qcf_protocol::{
    Network, Parameters, Roster, Schedule, SlotSettings,
    constants::DEFAULT_PERIOD_MS,
    testing::{START_MS, TestNetwork, create_mixes},
};
use qcf_server::{
    ReplicaHandle, State, Status,
    replica::{Replica, ReplicaConfig},
};
use qcf_store::fault_injection::PowerLoss;
use rand::{SeedableRng, rngs::StdRng};
use tokio::sync::oneshot;

use crate::{
    byzantine::{Attack, ServerHooks},
    client_runtime::ClientRuntime,
    clients::Clients,
    connection::STEP,
    context::ServerContext,
    disk::DiskImage,
    exit::Exit,
    history::History,
    keys::SimulatedKeys,
    machine::{DiskLatency, Machine},
    network::PeerNetwork,
};

/// Clients use only the first mailboxes.
pub const USED_MAILBOX_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub seed: u64,
    pub roster_size: usize,
    /// The servers that follow the founders, and are not started.
    pub spare_count: usize,
    pub period_ms: u64,
    pub mailbox_bits: u8,
    pub pass_limit_per_s: u32,
    /// At 4 or less, any increasing counters are valid work, which costs as much to verify.
    pub record_difficulty: u32,
    pub challenge_difficulty: u32,
    /// Whether the servers mix, in place of the simulated exit.
    pub has_server_mixing: bool,
    pub slot_s: u32,
    pub cover_per_mailbox_per_hour: u32,
    pub tuning: Tuning,
}

pub struct Cluster {
    pub setup: Setup,
    /// The keys of the founders, and last those of the spare servers.
    pub keys: TestNetwork,
    /// The members of the founding roster and the spare servers.
    pub all_members: Roster,
    /// With every transition that some server has committed.
    pub network: Network,
    pub servers: Vec<Server>,
    pub peers: Arc<Mutex<PeerNetwork>>,
    pub clients: Clients,
    pub sends: Vec<crate::senders::Send>,
    pub exit: Exit,
    /// Each with its server.
    pub attacks: Vec<(usize, Box<dyn Attack>)>,
    pub history: History,
    pub rng: StdRng,
    pub(crate) client_runtime: Option<ClientRuntime>,
    context: deterministic::Context,
    start_count: u64,
}

pub struct Server {
    pub disk: DiskImage,
    /// These two take effect at the next start.
    pub disk_latency: DiskLatency,
    pub round_trip: Duration,
    /// How far the server's wall clock is ahead of simulated time.
    clock_offset_ms: Arc<AtomicI64>,
    /// The error of each run that ended with one.
    pub errors: Vec<anyhow::Error>,
    pub hooks: Arc<ServerHooks>,
    /// When the server published each new tip.
    pub commit_times_ms: Vec<u64>,
    process: Option<Process>,
}

struct Process {
    task: Handle<anyhow::Result<()>>,
    replica: ReplicaHandle,
    machine: Arc<Machine>,
    observed_height: u64,
}

impl Setup {
    pub fn new(roster_size: usize) -> Self {
        Self {
            seed: 1,
            roster_size,
            spare_count: 1,
            period_ms: 3_600_000,
            mailbox_bits: 2,
            pass_limit_per_s: 1_000_000,
            record_difficulty: 4,
            challenge_difficulty: Parameters::new(2).challenge_difficulty,
            has_server_mixing: false,
            slot_s: SlotSettings::LOCAL.slot_s,
            cover_per_mailbox_per_hour: SlotSettings::LOCAL.cover_per_mailbox_per_hour,
            tuning: Tuning::default(),
        }
    }

    /// With periods of the default length, and a registration whose work is quick to solve.
    pub fn for_real_clients(roster_size: usize) -> Self {
        Self { period_ms: DEFAULT_PERIOD_MS, challenge_difficulty: 4, ..Self::new(roster_size) }
    }

    /// Like [`Self::for_real_clients`], with servers that mix, and 5 rows of cover in each batch.
    pub fn for_mixing(roster_size: usize) -> Self {
        Self {
            has_server_mixing: true,
            cover_per_mailbox_per_hour: 3600,
            ..Self::for_real_clients(roster_size)
        }
    }

    /// Starts the founders and runs `scenario`.
    pub fn run<T>(self, scenario: impl AsyncFnOnce(&mut Cluster) -> T) -> T {
        let config = deterministic::Config::new()
            .with_seed(self.seed)
            .with_cycle(Duration::from_micros(50))
            .with_start_time(UNIX_EPOCH + Duration::from_millis(START_MS + 1));
        deterministic::Runner::new(config).start(|context| async move {
            let mut cluster = Cluster::new(self, context);
            for server in 0..self.roster_size {
                cluster.start_server(server).await;
            }
            scenario(&mut cluster).await
        })
    }
}

impl Cluster {
    fn new(setup: Setup, context: deterministic::Context) -> Self {
        let schedule = Schedule { start_ms: START_MS, period_ms: setup.period_ms };
        let Setup {
            slot_s, record_difficulty, pass_limit_per_s, cover_per_mailbox_per_hour, ..
        } = setup;
        let settings = SlotSettings {
            slot_s,
            record_difficulty,
            pass_limit_per_s,
            cover_per_mailbox_per_hour,
        };
        let parameters = match setup.has_server_mixing {
            true => Parameters::new(setup.mailbox_bits).with_server_mixing(settings),
            false => Parameters::new(setup.mailbox_bits).with_mixes(create_mixes(2), settings),
        };
        let parameters =
            Parameters { challenge_difficulty: setup.challenge_difficulty, ..parameters };
        let create_keys =
            |count, seed| TestNetwork::with_parameters(count, parameters.clone(), schedule, seed);
        let (mut keys, mut others) = (
            create_keys(setup.roster_size, 1),
            create_keys(setup.roster_size + setup.spare_count, 2),
        );
        let mut all_members = keys.network.get_config().roster.clone();
        let other_members = &others.network.get_config().roster.members;
        all_members.members.extend_from_slice(&other_members[setup.roster_size..]);
        keys.servers.extend(others.servers.drain(setup.roster_size..));
        let mut rng = StdRng::seed_from_u64(setup.seed);
        let identity_keys =
            keys.servers.iter().map(|server| server.identity_key.get_public_key()).collect();
        let create_server = |_| Server {
            disk: DiskImage::create_empty(),
            disk_latency: DiskLatency::default(),
            round_trip: Duration::from_millis(100),
            clock_offset_ms: Arc::default(),
            errors: Vec::new(),
            hooks: Arc::default(),
            commit_times_ms: Vec::new(),
            process: None,
        };
        Self {
            network: keys.network.clone(),
            servers: keys.servers.iter().map(create_server).collect(),
            peers: Arc::new(PeerNetwork::new(identity_keys, StdRng::from_rng(&mut rng)).into()),
            clients: Clients::default(),
            sends: Vec::new(),
            exit: Exit::default(),
            attacks: Vec::new(),
            history: History::default(),
            client_runtime: None,
            start_count: 0,
            setup,
            keys,
            all_members,
            rng,
            context,
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.context.current().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
    }

    /// Returns `None` if `server` is stopped.
    pub fn get_replica(&self, server: usize) -> Option<&ReplicaHandle> {
        self.servers[server].process.as_ref().map(|process| &process.replica)
    }

    /// `server` runs.
    pub fn get_machine(&self, server: usize) -> &Arc<Machine> {
        &self.servers[server].process.as_ref().unwrap().machine
    }

    /// Steps the wall clock of `server`, running or not, to `offset_ms` ahead of simulated time.
    pub fn set_clock_offset(&self, server: usize, offset_ms: i64) {
        self.servers[server].clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Pauses or resumes the process of `server`, if it has one.
    pub fn set_paused(&self, server: usize, is_paused: bool) {
        if let Some(process) = &self.servers[server].process {
            process.machine.set_running(!is_paused);
        }
    }

    pub fn get_status(&self, server: usize) -> Status {
        self.get_replica(server).map(ReplicaHandle::get_status).unwrap_or_default()
    }

    pub fn is_active(&self, server: usize) -> bool {
        self.get_status(server).state == State::Active
    }

    /// Returns the highest height that any server has committed.
    pub fn get_height(&self) -> u64 {
        self.history.headers.last_key_value().map_or(0, |(height, _)| *height)
    }

    /// Returns the servers of the latest roster, by roster index.
    pub fn list_members(&self) -> Vec<usize> {
        let members = self.network.get_config().roster.members.iter();
        members
            .map(|member| {
                self.all_members.find_index(&member.descriptor.identity_key).unwrap().into()
            })
            .collect()
    }

    /// Starts `server` with the founding network file, or resumes it if it has a process.
    pub async fn start_server(&mut self, server: usize) {
        if self.servers[server].process.is_some() {
            return self.set_paused(server, false);
        }
        let Server { disk, disk_latency, clock_offset_ms, .. } = &self.servers[server];
        let keys = &self.keys.servers[server];
        let machine = Arc::new(Machine::new(
            self.context.child("machine"),
            disk.data.device.clone(),
            *disk_latency,
        ));
        let (peer_sender, inbound) = PeerNetwork::connect(&self.peers, server, machine.clone());
        let (clock, offset_ms) = (self.context.child("wall_clock"), clock_offset_ms.clone());
        let config = ReplicaConfig {
            check_pool: None,
            network: self.keys.network.clone(),
            identity_key: keys.identity_key.get_public_key(),
            keys: Arc::new(SimulatedKeys::new(keys, &self.all_members, disk.keys.clone())),
            data_directory: disk.data.path().to_owned(),
            timeouts: Timeouts { round_trip: self.servers[server].round_trip },
            tuning: self.setup.tuning,
            wall_clock: Arc::new(move || {
                add_offset(clock.current(), offset_ms.load(Ordering::Relaxed))
            }),
            peer_sender,
        };
        self.start_count += 1;
        let inner = self.context.child("server").with_attribute("start", self.start_count);
        let hooks = self.servers[server].hooks.clone();
        let (handle_sender, handle) = oneshot::channel();
        let task = ServerContext::new(inner, disk.votes.clone(), machine.clone()).spawn(
            |context| async move {
                let replica = Replica::open_with_hooks(context, config, hooks)?;
                let _ = handle_sender.send(replica.get_handle());
                replica.run(inbound).await
            },
        );
        match handle.await {
            Ok(replica) => {
                self.servers[server].process =
                    Some(Process { task, replica, machine, observed_height: 0 })
            }
            Err(_) => panic!("server {server} cannot start: {:?}", task.await),
        }
    }

    /// Cuts the power of every founder, and starts them again.
    pub async fn restart_founders(&mut self, power_loss: PowerLoss) {
        for server in 0..self.setup.roster_size {
            self.stop_server(server, power_loss).await;
        }
        for server in 0..self.setup.roster_size {
            self.start_server(server).await;
        }
    }

    /// Cuts the power of `server`, which loses every write that it has not synced.
    pub async fn crash_server(&mut self, server: usize) {
        self.stop_server(server, PowerLoss::DropAll).await
    }

    pub async fn stop_server(&mut self, server: usize, power_loss: PowerLoss) {
        if let Some(process) = self.servers[server].process.take() {
            // An aborted task may still be polled once.
            process.machine.set_running(false);
            process.task.abort();
            self.peers.lock().disconnect(server);
            self.servers[server].disk = self.servers[server].disk.copy_after(power_loss).await;
        }
    }

    pub async fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.get_time_ms() + duration_ms;
        while self.get_time_ms() < end_ms {
            self.run_step().await;
        }
    }

    /// Returns the simulated time that passed until `is_reached` held.
    pub async fn wait_until(
        &mut self,
        description: &str,
        timeout_ms: u64,
        is_reached: impl Fn(&Self) -> bool,
    ) -> u64 {
        let start_ms = self.get_time_ms();
        while !is_reached(self) {
            let statuses = (0..self.servers.len())
                .filter_map(|server| Some((server, self.get_replica(server)?.get_status())));
            assert!(
                self.get_time_ms() < start_ms + timeout_ms,
                "timeout: {description}; {:?}",
                statuses.collect::<Vec<_>>()
            );
            self.run_step().await;
        }
        self.get_time_ms() - start_ms
    }

    /// Waits until every honest member votes and has committed a new block.
    pub async fn wait_for_members(&mut self) {
        let height = self.get_height() + 1;
        let is_current = |cluster: &Self, server| {
            let tip = cluster.get_replica(server).and_then(ReplicaHandle::get_tip);
            cluster.is_active(server)
                && tip.is_some_and(|tip| tip.checkpoint.header.height >= height)
        };
        let are_current = |cluster: &Self| {
            cluster.list_honest_members().into_iter().all(|server| is_current(cluster, server))
        };
        self.wait_until("every member is active", 30_000, are_current).await;
    }

    /// Calls [`Self::wait_for_members`], and checks the members' logs and keys, and all votes.
    pub async fn check_convergence(&mut self) {
        self.wait_for_members().await;
        for server in self.list_honest_members() {
            assert!(self.audit_server(server), "server {server} declines to answer");
        }
        let has_erased_keys = |cluster: &Self| {
            let version = cluster.network.get_config().roster.version;
            let get_first_version =
                |server: usize| cluster.servers[server].disk.keys.lock().first_version;
            cluster
                .list_honest_members()
                .into_iter()
                .all(|server| get_first_version(server) == version)
        };
        self.wait_until("every member has erased its retired keys", 15_000, has_erased_keys).await;
        assert_eq!(self.peers.lock().find_double_signing(), None);
        let peers = self.peers.lock();
        for &(round, block) in &self.history.invalid_blocks {
            let voter = peers.list_voters(round, block).pop_first();
            assert_eq!(voter, None, "a vote for an invalid block in {round:?}");
        }
        assert_eq!(
            peers.blocked.difference(&peers.byzantine_servers).next(),
            None,
            "an honest server was blocked"
        );
    }

    /// Returns whether `server` answered.
    pub fn audit_server(&self, server: usize) -> bool {
        self.get_replica(server)
            .and_then(|replica| {
                self.history.audit_server(&self.network, replica, USED_MAILBOX_COUNT)
            })
            .is_some()
    }

    async fn run_step(&mut self) {
        self.run_server_step().await;
        self.run_client_tasks();
    }

    /// A server that stops with an error is started again, as its service manager would.
    pub(crate) async fn run_server_step(&mut self) {
        self.context.sleep(STEP).await;
        self.peers.lock().deliver_due_messages(self.context.current());
        self.run_attacks();
        let now_ms = self.get_time_ms();
        for server in 0..self.servers.len() {
            let Server { process: Some(process), commit_times_ms, .. } = &mut self.servers[server]
            else {
                continue;
            };
            if let Some(tip) = process
                .replica
                .get_tip()
                .filter(|tip| tip.checkpoint.header.height != process.observed_height)
            {
                assert!(
                    tip.checkpoint.header.height > process.observed_height,
                    "the tip of server {server} moved back"
                );
                process.observed_height = tip.checkpoint.header.height;
                commit_times_ms.push(now_ms);
                self.history.record_header(&tip.checkpoint.header);
                tip.network
                    .list_transitions()
                    .into_iter()
                    .for_each(|transition| self.network.add_transition(transition).unwrap());
            }
            if let Some(result) = (&mut process.task).now_or_never() {
                let error = result.unwrap().unwrap_err();
                use qcf_store::Error::{DiskFull, Io};
                let is_disk_fault =
                    matches!(error.downcast_ref(), Some(DiskFull { .. } | Io { .. }));
                assert!(is_disk_fault, "server {server} stopped: {error:?}");
                self.servers[server].errors.push(error);
                self.crash_server(server).await;
                self.start_server(server).await;
            }
        }
        self.run_clients();
        self.run_senders();
    }
}

fn add_offset(time: SystemTime, offset_ms: i64) -> SystemTime {
    let offset = Duration::from_millis(offset_ms.unsigned_abs());
    if offset_ms < 0 { time - offset } else { time + offset }
}
