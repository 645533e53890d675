//! `qcf cluster up`.

use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use clap::{Args, value_parser};
use qcf_protocol::{
    Parameters, address::canonicalize_domain, parameters::get_default_mailbox_bits,
};

use super::Directory;
use crate::{
    cluster::{
        Cleanup, Cluster, ClusterSpec, DEFAULT_RELAY_COUNT, DEFAULT_SERVER_COUNT, Guard, Layout,
        Topology, count_running,
    },
    outcome::{CommandError, CommandResult, OrBadInput, Report},
    progress::Progress,
    runtime::Interrupt,
};

const MAX_PERIOD_S: u64 = 10 * 365 * 86_400;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    /// The number of servers, 4 to 128 [default: 40]
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// The number of users, which sizes the mailboxes [default: 2000000]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    users: Option<u64>,
    /// The first of at most 400 loopback ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The mean delay that a relay adds in each direction [default: 50]
    #[arg(long, value_name = "MEAN", value_parser = value_parser!(u64).range(..=2000))]
    relay_delay_ms: Option<u64>,
    /// The length of a period [default: 30 days]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=MAX_PERIOD_S))]
    period_s: Option<u64>,
    /// The number of relays, 1 to 8 [default: 3]
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// The round trip that consensus timeouts derive from [default: 100, more on few cores]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=10_000))]
    round_trip_ms: Option<u64>,
    /// Accept one-email proofs from this domain, for which the mail sink signs; may be repeated
    #[arg(long, value_name = "DOMAIN", value_parser = canonicalize_domain)]
    dkim_domain: Vec<String>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let start_time = Instant::now();
    let interrupt = Interrupt::install()?;
    let progress = Progress::start("Creating the cluster");
    let directory = &arguments.directory.path;
    let layout = Layout::new(directory).or_bad_input()?;
    let (cluster, _ports) = if layout.is_founded() {
        let cluster = arguments.directory.open()?;
        arguments.check_restart(&cluster).or_bad_input()?;
        (cluster, None)
    } else {
        let (topology, ports) = Topology::allocate(
            arguments.base_port,
            arguments.servers.unwrap_or(DEFAULT_SERVER_COUNT),
            arguments.relays.unwrap_or(DEFAULT_RELAY_COUNT),
        )
        .or_bad_input()?;
        let spec = arguments.override_spec(ClusterSpec::default());
        (Cluster::create(directory, spec, topology).or_bad_input()?, ports)
    };
    if cluster.is_running()? {
        let message = anyhow!("the cluster in {} is already running", directory.display());
        return Err(CommandError::bad_input(message));
    }
    cluster.check_all_ports().or_bad_input()?;

    // A failed start stops the processes, unless some of them were serving before.
    let guard = (count_running(&layout.list_processes())? == 0)
        .then(|| Guard::spawn(&cluster.get_qcf_program()?, directory, Cleanup::KillProcesses))
        .transpose()?;
    cluster.start(|message| {
        progress.set_message(message);
        interrupt.check()
    })?;
    let status = cluster.get_status()?;
    guard.map(Guard::release).transpose()?;

    let text = format!(
        "{} servers are active after {:.1} s.\nNetwork file: {}\nMaildir root: {}",
        status.servers.len(),
        start_time.elapsed().as_secs_f64(),
        status.network_file.display(),
        status.maildir_root.display(),
    );
    Ok(Report::new(status, text))
}

impl Arguments {
    fn override_spec(&self, spec: ClusterSpec) -> ClusterSpec {
        let mailbox_bits = self.users.map(get_default_mailbox_bits);
        let mut parameters = mailbox_bits.map_or(spec.parameters, Parameters::new);
        parameters.dkim_domains.extend(self.dkim_domain.iter().cloned());
        ClusterSpec {
            period_ms: self.period_s.map_or(spec.period_ms, |period_s| period_s * 1000),
            relay_delay_ms: self.relay_delay_ms.unwrap_or(spec.relay_delay_ms),
            round_trip_ms: self.round_trip_ms.or(spec.round_trip_ms),
            parameters,
            ..spec
        }
    }

    /// Fails if an option contradicts the existing `cluster`.
    fn check_restart(&self, cluster: &Cluster) -> Result<()> {
        let (spec, topology) = (cluster.get_spec(), cluster.get_topology());
        let requested = self.override_spec(spec.clone());
        let base_port = topology.sink_smtp.listen.port();
        for (option, matches) in [
            ("--servers", self.servers.is_none_or(|count| count == topology.servers.len())),
            ("--relays", self.relays.is_none_or(|count| count == topology.relays.len())),
            ("--base-port", self.base_port.is_none_or(|port| port == base_port)),
            ("--users", requested.parameters.layouts == spec.parameters.layouts),
            (
                "--dkim-domain",
                requested.parameters.dkim_domains.is_subset(&spec.parameters.dkim_domains),
            ),
            ("--period-s", requested.period_ms == spec.period_ms),
            ("--relay-delay-ms", requested.relay_delay_ms == spec.relay_delay_ms),
            ("--round-trip-ms", requested.round_trip_ms == spec.round_trip_ms),
        ] {
            ensure!(
                matches,
                "{} holds a cluster with another {option}; omit the option or use a new directory",
                self.directory.path.display()
            );
        }
        Ok(())
    }
}
