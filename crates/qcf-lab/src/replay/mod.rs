//! Replays traces against real processes. A local replay is one host that has every role.
//!
//! The roles run independently, and meet only through the files of `exchange`.

mod clock;
mod collector;
mod exchange;
pub mod files;
mod mail;
pub mod plan;
mod relay;
mod results;
mod sampler;
mod shard;
mod supervisor;
mod transport;

use std::{
    collections::BTreeMap,
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qcf::{
    cluster::{Cleanup, Cluster, Guard, Process, Program},
    progress::Progress,
};
use qcf_ceremony::{Document, Founding};
use qcf_client::blocking::run_blocking;
use qcf_crypto::hash::hash_parts;
use qcf_protocol::{Address, Digest, Network};
use tokio::{net::TcpListener, runtime::Runtime, sync::OnceCell, task::JoinSet};

pub(crate) use self::clock::convert_ms_to_us;
use self::{
    exchange::{Exchange, Session, Topic, serve_exchange},
    mail::MailSink,
    plan::{Delays, Plan, WORK_DIRECTORY},
    results::ResultWriter,
};
pub use self::{results::Outputs, shard::backlog::generate_initial_logs};
use crate::{
    report::Report,
    send::compute_delivery_timeout,
    trace::{Header, Trace},
};

/// What remains of a compressed slot at the founding. Time 0 is its end.
const FIRST_COMPRESSED_SLOT_S: u32 = 20;
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// One trace, and where the collector writes its results.
pub struct Job {
    pub trace: Trace,
    pub outputs: Outputs,
}

pub struct HostOptions {
    /// This host's name in the plan.
    pub name: String,
    pub delays: Delays,
    /// The earliest time 0 of the first trace.
    pub start_unix_ms: Option<u64>,
    /// Whether the servers of a new network write the cover of the first trace's backlog themselves.
    pub is_backlog_direct: bool,
    /// The `qcf` of the reference phones. `None` selects the one in this executable.
    pub phone_program: Option<Program>,
    /// The last shards that run only reference phones. With 0, each shard runs its own.
    pub phone_shard_count: usize,
    /// The CPU list of each pinned process, by the process's name.
    pub cpu_lists: BTreeMap<String, String>,
}

/// What the roles on one host share.
struct Host {
    plan: Plan,
    options: HostOptions,
    cluster: Cluster,
    jobs: Vec<Job>,
    /// This executable.
    program: Program,
    work_directory: PathBuf,
    progress: Progress,
    network: OnceCell<Network>,
    results: ResultWriter,
}

/// Runs the roles of one host for each job in turn, then stops its processes. `directory` is this
/// host's own copy of the prepared directory. Only the collector returns reports, one for each job.
pub fn run_host(directory: &Path, options: HostOptions, jobs: Vec<Job>) -> Result<Vec<Report>> {
    qcf::logging::initialize_logging(tracing::Level::INFO);
    let cluster = Cluster::open(directory)?;
    let directory_lock = File::open(directory)?;
    let running_count = qcf::cluster::count_running(&cluster.get_layout().list_processes())?;
    ensure!(
        directory_lock.try_lock().is_ok() && running_count == 0,
        "a cluster is running in {}",
        directory.display()
    );
    let program = Program::find_current()?;
    let qcf_program = program.clone().with_arguments(&["qcf"]);
    let _guard = Guard::spawn(&qcf_program, directory, Cleanup::KillProcesses)?;
    let work_directory = cluster.get_layout().get_root().join(WORK_DIRECTORY);
    files::remove_directory(&work_directory)?;
    std::fs::create_dir(&work_directory)?;
    let (plan, progress) = (Plan::load(directory)?, Progress::start("Starting"));
    let host = Arc::new(Host {
        plan,
        options,
        cluster,
        jobs,
        program,
        work_directory,
        progress,
        network: OnceCell::new(),
        results: ResultWriter::default(),
    });

    host.check_direct_backlog()?;
    host.configure_founding()?;

    // The load has its own threads, so that it cannot delay a fault.
    let control_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let load_runtime = Runtime::new()?;
    let result = control_runtime.block_on(async {
        let termination = qcf::runtime::listen_for_termination()?;
        tokio::select! {
            result = run_roles(&host, &load_runtime) => result,
            () = termination => bail!("interrupted"),
        }
    });
    load_runtime.shutdown_background();
    control_runtime.shutdown_timeout(EXIT_TIMEOUT);
    let stopped = host.cluster.stop();
    // The traces that finished get their reports even if a later one failed.
    let reports = host.results.take_reports();
    files::remove_directory(&host.work_directory)?;
    result.and(stopped).and(reports)
}

async fn run_roles(host: &Arc<Host>, load_runtime: &Runtime) -> Result<()> {
    let (name, hosts) = (&host.options.name, &host.plan.hosts);
    if hosts.collector == *name {
        start_collector_services(host, load_runtime).await?;
    }
    let host_index = host.plan.list_hosts().iter().position(|other| *other == name);
    let host_index = host_index.with_context(|| format!("host {name} has no role"))?;
    let (exchange, session) =
        Exchange::join(host.plan.get_exchange_endpoint().advertised, host_index).await?;
    let result = match session.input_digest == host.compute_input_digest() {
        true => run_joined_roles(host, &exchange, load_runtime).await,
        false => Err(anyhow!("its plan, traces or delays differ from those of the collector")),
    };
    let leave = async {
        if let Err(error) = &result {
            // The first failure is kept, so a host that only heard of one adds nothing.
            exchange.publish(Topic::Failure, &format!("{name}: {error:#}")).await?;
        }
        leave_exchange(host, &exchange).await
    };
    let _ = tokio::time::timeout(EXIT_TIMEOUT, leave).await;
    result
}

/// Starts the exchange and the mail sink. Mail is load, so the sink runs on `load_runtime`.
async fn start_collector_services(host: &Host, load_runtime: &Runtime) -> Result<()> {
    let bind = |address: SocketAddr, purpose: &'static str| async move {
        let listener = TcpListener::bind(address).await;
        listener
            .with_context(|| format!("port {}, for {purpose}, is not available", address.port()))
    };
    let smtp_address = host.cluster.get_topology().sink_smtp.listen;
    let smtp_listener = load_runtime.spawn(bind(smtp_address, "the mail sink")).await??;
    let mail_sink = Arc::new(MailSink::default());
    load_runtime.spawn(mail_sink.clone().serve(smtp_listener));
    let listener = bind(host.plan.get_exchange_endpoint().listen, "the collector").await?;
    let session = Session { id: rand::random(), input_digest: host.compute_input_digest() };
    tokio::spawn(serve_exchange(listener, session, host.work_directory.clone(), mail_sink));
    Ok(())
}

/// Returns when every role of `host` has finished, or when any host has failed.
async fn run_joined_roles(
    host: &Arc<Host>,
    exchange: &Exchange,
    load_runtime: &Runtime,
) -> Result<()> {
    let (name, hosts) = (&host.options.name, &host.plan.hosts);
    let list_local =
        |names: &[String]| Vec::from_iter((0..names.len()).filter(|i| names[*i] == *name));
    let mut roles = JoinSet::new();
    if hosts.collector == *name {
        roles.spawn(collector::run_collector(host.clone(), exchange.clone()));
    }
    for index in list_local(&hosts.servers) {
        roles.spawn(supervisor::run_supervisor(host.clone(), exchange.clone(), index));
    }
    for index in list_local(&hosts.relays) {
        roles.spawn(relay::run_relay(host.clone(), exchange.clone(), index));
    }
    for index in list_local(&hosts.shards) {
        roles.spawn_on(
            shard::run_shard(host.clone(), exchange.reconnect()?, index),
            load_runtime.handle(),
        );
    }

    let join_roles = async {
        while let Some(result) = roles.join_next().await {
            result??;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = join_roles => result,
        failure = exchange.wait_for::<String>(Topic::Failure) => Err(anyhow!(failure?)),
    }
}

/// Keeps the exchange up until every other host has read its last file.
async fn leave_exchange(host: &Host, exchange: &Exchange) -> Result<()> {
    for (index, name) in host.plan.list_hosts().into_iter().enumerate() {
        if *name == host.options.name {
            exchange.publish(Topic::Exit(index), &()).await?;
        } else if host.plan.hosts.collector == host.options.name {
            exchange.wait_for::<()>(Topic::Exit(index)).await?;
        }
    }
    Ok(())
}

impl Host {
    fn compute_input_digest(&self) -> Digest {
        let describe_job = |job: &Job| (job.trace.header.clone(), job.trace.events.len());
        let jobs = Vec::from_iter(self.jobs.iter().map(describe_job));
        let HostOptions { delays, is_backlog_direct, phone_shard_count, .. } = self.options;
        let inputs = (self.plan.id, delays, is_backlog_direct, phone_shard_count, jobs);
        hash_parts(&[format!("{inputs:?}").as_bytes()])
    }

    /// Fails if the backlog that would be preloaded cannot be in the logs before block 1.
    fn check_direct_backlog(&self) -> Result<()> {
        let has_backlog = |job: &Job| job.trace.header.count_initial_records() > 0;
        let is_possible = !self.cluster.get_layout().get_network_file().try_exists()?
            && !self.has_short_periods()
            && self.jobs.iter().position(has_backlog).is_none_or(|index| index == 0);
        ensure!(
            is_possible || !self.options.is_backlog_direct,
            "--direct-backlog needs a new cluster with the default period, and the backlog in its first trace"
        );
        Ok(())
    }

    /// Returns the longest round trip that the lab adds during `job`.
    fn get_added_round_trip_ms(&self, job: &Job) -> u64 {
        let longest_ms = job.trace.header.regions.get_longest_round_trip_ms();
        longest_ms.unwrap_or(self.options.delays.added_round_trip_ms)
    }

    /// Returns the round trip from which the timeouts of all jobs derive.
    fn estimate_round_trip_ms(&self) -> u64 {
        let longest_ms = self.jobs.iter().map(|job| self.get_added_round_trip_ms(job)).max();
        self.plan.estimate_round_trip_ms(longest_ms.unwrap_or(0))
    }

    /// Returns how long a send waits for its receipt after its slot's end. Larger batches take longer.
    fn get_delivery_timeout(&self, header: &Header) -> Duration {
        let round_trip = Duration::from_millis(self.estimate_round_trip_ms());
        compute_delivery_timeout(header.nodes, round_trip)
            + Duration::from_secs(header.get_uncompressed_slot_s().into())
    }

    fn has_short_periods(&self) -> bool {
        self.cluster.get_spec().period_ms < qcf_protocol::constants::DEFAULT_PERIOD_MS
    }

    /// Puts the first trace's desks and slot settings in the founding of a new network, and fails
    /// unless every trace has the network's desks.
    fn configure_founding(&self) -> Result<()> {
        let layout = self.cluster.get_layout();
        let mut founding = Founding::load(&layout.get_founding_file())?;
        let mut is_founded = layout.get_network_file().try_exists()?;
        for Job { trace, outputs } in &self.jobs {
            let desks = trace.header.desks.iter().map(|text| Address::parse(text));
            let desks = desks.collect::<Result<_, _>>()?;
            let listed = &mut founding.parameters.layouts[0].desks;
            if is_founded {
                let (name, count) = (&outputs.name, listed.len());
                ensure!(
                    *listed == desks,
                    "the desks of {name} differ from the {count} of the cluster"
                );
            } else {
                *listed = desks;
                founding.parameters =
                    founding.parameters.with_server_mixing(trace.header.get_slot_settings());
                if let Some(slot_s) = trace.header.slot_s.filter(|_| trace.header.compressed_slot) {
                    founding.schedule.start_ms -=
                        u64::from(slot_s.saturating_sub(FIRST_COMPRESSED_SLOT_S)) * 1000;
                }
                founding.save(&layout.get_founding_file())?;
            }
            is_founded = true;
        }
        Ok(())
    }

    /// Returns the jobs that are not done, each with its part of the exchange. Jobs are done
    /// already if this host was restarted during the replay.
    async fn list_pending_jobs(&self, exchange: &Exchange) -> Result<Vec<(&Job, Exchange)>> {
        let mut pending = Vec::new();
        for (index, job) in self.jobs.iter().enumerate() {
            let exchange = exchange.select_trace(index);
            if !exchange.is_published(Topic::Done).await? {
                pending.push((job, exchange));
            }
        }
        Ok(pending)
    }

    /// Waits for the founding, and saves the clients' network file on this host.
    async fn wait_for_network(&self, exchange: &Exchange) -> Result<Network> {
        let download = || async {
            let network = Network::parse(&exchange.wait_for::<String>(Topic::Network).await?)?;
            qcf_ceremony::save_network(&self.cluster.get_layout().get_network_file(), &network)?;
            Ok(network)
        };
        self.network.get_or_try_init(download).await.cloned()
    }

    /// Starts `process` with this executable and `arguments`, unless it is running.
    async fn start_process(&self, process: &Process, arguments: &[&str]) -> Result<()> {
        let program = match self.options.cpu_lists.get(process.get_name()) {
            Some(cpu_list) => Program::new(
                "taskset",
                &["--cpu-list", cpu_list, &self.program.path.to_string_lossy()],
            ),
            None => self.program.clone(),
        };
        let (process, program) = (process.clone(), program.with_arguments(arguments));
        run_blocking(move || if process.is_running()? { Ok(()) } else { process.spawn(&program) })
            .await
    }

    /// Returns the path of a history part that is yet to be uploaded.
    fn get_part_path(&self, topic: Topic) -> PathBuf {
        self.work_directory.join(topic.format_name(0)).with_extension("jsonl")
    }
}

/// Fails once `process` has exited, with the end of its log.
async fn wait_for_exit(process: &Process) -> anyhow::Error {
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        if let Err(error) = process.ensure_running() {
            return error;
        }
    }
}
