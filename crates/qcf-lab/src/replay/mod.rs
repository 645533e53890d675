//! Replays traces against real processes. A local replay is one host that has every role.
//!
//! The roles run independently, and meet only through the files of [`exchange`].

mod clock;
mod collector;
mod exchange;
pub mod files;
pub mod plan;
mod relay;
mod sampler;
mod shard;
mod supervisor;
mod transport;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qcf::cluster::{Cleanup, Cluster, Guard, Process, Program};
use qcf::progress::Progress;
use qcf_protocol::Network;
use tokio::runtime::Runtime;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

use self::exchange::{Exchange, Topic, serve_exchange};
use self::plan::{Delays, Plan, WORK_DIRECTORY};
use crate::trace::Trace;

const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// One trace, and where the collector writes its history.
pub struct Job {
    pub trace: Trace,
    pub history_file: PathBuf,
}

pub struct HostOptions {
    /// This host's name in the plan.
    pub name: String,
    pub delays: Delays,
    /// The earliest time 0 of the first trace.
    pub start_unix_ms: Option<u64>,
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
}

/// Runs the roles of one host for each job in turn, then stops its processes. `directory` is this
/// host's own copy of the prepared directory.
pub fn run_host(directory: &Path, options: HostOptions, jobs: Vec<Job>) -> Result<()> {
    qcf::logging::initialize_logging(tracing::Level::INFO);
    let cluster = Cluster::open(directory)?;
    ensure!(
        qcf::cluster::count_running(&cluster.get_layout().list_processes())? == 0,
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
    });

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
    host.cluster.stop()?;
    files::remove_directory(&host.work_directory)?;
    result
}

async fn run_roles(host: &Arc<Host>, load_runtime: &Runtime) -> Result<()> {
    let endpoint = host.plan.get_exchange_endpoint();
    let connect = || Exchange::new(endpoint.advertised.clone());
    let exchange = connect()?;
    let (name, hosts) = (&host.options.name, &host.plan.hosts);
    let list_local =
        |names: &[String]| Vec::from_iter((0..names.len()).filter(|i| names[*i] == *name));
    let mut roles = JoinSet::new();
    if hosts.collector == *name {
        let listener = tokio::net::TcpListener::bind(endpoint.listen).await.with_context(|| {
            format!("port {}, for the collector, is not available", endpoint.listen.port())
        })?;
        let maildir_root = host.cluster.get_layout().get_maildir_root();
        tokio::spawn(serve_exchange(listener, host.work_directory.clone(), maildir_root));
        roles.spawn(collector::run_collector(host.clone(), exchange.clone()));
    }
    for index in list_local(&hosts.servers) {
        roles.spawn(supervisor::run_supervisor(host.clone(), exchange.clone(), index));
    }
    for index in list_local(&hosts.relays) {
        roles.spawn(relay::run_relay(host.clone(), exchange.clone(), index));
    }
    for index in list_local(&hosts.shards) {
        roles.spawn_on(shard::run_shard(host.clone(), connect()?, index), load_runtime.handle());
    }

    let join_roles = async {
        while let Some(result) = roles.join_next().await {
            if let Err(error) = result? {
                let message = format!("{name}: {error:#}");
                let _ =
                    tokio::time::timeout(EXIT_TIMEOUT, exchange.publish(Topic::Failure, &message))
                        .await;
                return Err(error);
            }
        }
        Ok(())
    };
    let result = tokio::select! {
        biased;
        result = join_roles => result,
        failure = exchange.wait_for::<String>(Topic::Failure) => Err(anyhow::anyhow!(failure?)),
    };
    let _ = tokio::time::timeout(EXIT_TIMEOUT, leave_exchange(host, &exchange)).await;
    result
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
        let (process, program) = (process.clone(), self.program.clone().with_arguments(arguments));
        run_blocking(move || if process.is_running()? { Ok(()) } else { process.spawn(&program) })
            .await
    }

    /// Returns the path of a history part that is yet to be uploaded.
    fn get_part_path(&self, topic: Topic) -> PathBuf {
        self.work_directory.join(topic.format_name(0)).with_extension("jsonl")
    }
}

async fn run_blocking<T: Send + 'static>(
    action: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(action).await?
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
