//! `qcf cluster up`.

use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, value_parser};
use qcf_protocol::{
    Parameters, SlotSettings, address::canonicalize_domain, constants::MAX_SLOT_S,
    parameters::get_default_mailbox_bits,
};

use super::Directory;
use crate::{
    cluster::{
        Cleanup, Cluster, ClusterSpec, DEFAULT_RELAY_COUNT, DEFAULT_SERVER_COUNT, Guard, Layout,
        Topology, count_running,
    },
    outcome::{CommandError, CommandResult, OrBadInput, Report, print_diagnostic},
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
    /// The length of a slot, after whose end a request gets its receipt [default: 1]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..=i64::from(MAX_SLOT_S)))]
    slot_s: Option<u32>,
    /// The Argon2 evaluations that a record costs [default: 32]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(4..=i64::from(SlotSettings::DEFAULT.record_difficulty)))]
    record_difficulty: Option<u32>,
    /// The round trip that consensus timeouts derive from [default: 100, more on few cores]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=10_000))]
    round_trip_ms: Option<u64>,
    /// Accept one-email proofs from this domain, for which the mail sink signs; may be repeated
    #[arg(long, value_name = "DOMAIN", value_parser = canonicalize_domain)]
    dkim_domain: Vec<String>,
    /// The number of separate mixes in release 0.3, which has no effect: the servers always mix
    #[arg(long, hide = true, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mixes: Option<u32>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    if arguments.mixes.is_some() {
        print_diagnostic(
            "note: --mixes has no effect, since the servers mix and no mix process runs",
        );
    }
    let start_time = Instant::now();
    let interrupt = Interrupt::install()?;
    let progress = Progress::start("Creating the cluster");
    let observe = |message: &str| {
        progress.set_message(message);
        interrupt.check()
    };
    let directory = &arguments.directory.path;
    let layout = Layout::new(directory).or_bad_input()?;
    let mut upgrade_note = String::new();
    let (cluster, _ports) = if layout
        .is_founded()
        .with_context(|| format!("cannot read {}", layout.get_root().display()))?
    {
        let mut cluster = arguments.directory.open()?;
        let spec = arguments.override_spec(cluster.get_spec().clone()).or_bad_input()?;
        arguments.check_restart(&cluster, &spec).or_bad_input()?;
        if cluster.needs_upgrade() {
            if cluster.is_running()? {
                cluster.drain_mixes(observe)?;
                cluster.stop()?;
            }
            // Processes of an earlier release would refuse the change.
            ensure_stopped(&layout).or_bad_input()?;
            let settings = match arguments.slot_s {
                Some(_) => spec.slot_settings,
                None => spec.slot_settings.upgrade_cover(spec.period_ms),
            };
            cluster.prepare_upgrade(settings)?;
            upgrade_note = format!(
                "\nUpgraded: the servers now mix, in slots of {} s, and no mix process runs.",
                settings.slot_s
            );
        }
        (cluster, None)
    } else {
        let (topology, ports) = Topology::allocate(
            arguments.base_port,
            arguments.servers.unwrap_or(DEFAULT_SERVER_COUNT),
            arguments.relays.unwrap_or(DEFAULT_RELAY_COUNT),
        )
        .or_bad_input()?;
        let spec = arguments.override_spec(ClusterSpec::default()).or_bad_input()?;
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
    cluster.start(observe)?;
    let status = cluster.get_status()?;
    guard.map(Guard::release).transpose()?;

    let text = format!(
        "{} servers are active after {:.1} s.{upgrade_note}\nNetwork file: {}\nMaildir root: {}",
        status.servers.len(),
        start_time.elapsed().as_secs_f64(),
        status.network_file.display(),
        status.maildir_root.display(),
    );
    Ok(Report::new(status, text))
}

fn ensure_stopped(layout: &Layout) -> Result<()> {
    ensure!(
        count_running(&layout.list_processes())? == 0,
        "the cluster in {} is of an earlier release, and only a part of it runs, which may hold sends; to upgrade it without those, run `qcf cluster down` first",
        layout.get_root().display()
    );
    Ok(())
}

impl Arguments {
    fn override_spec(&self, spec: ClusterSpec) -> Result<ClusterSpec> {
        let mailbox_bits = self.users.map(get_default_mailbox_bits);
        let mut parameters = mailbox_bits.map_or(spec.parameters, Parameters::new);
        parameters.dkim_domains.extend(self.dkim_domain.iter().cloned());
        let period_ms = self.period_s.map_or(spec.period_ms, |period_s| period_s * 1000);
        let (period_s, slot_s) =
            (period_ms / 1000, self.slot_s.unwrap_or(spec.slot_settings.slot_s));
        ensure!(
            u64::from(slot_s) <= period_s,
            "--slot-s {slot_s} exceeds the period of {period_s} s"
        );
        let record_difficulty =
            self.record_difficulty.unwrap_or(spec.slot_settings.record_difficulty);
        Ok(ClusterSpec {
            period_ms,
            slot_settings: SlotSettings { slot_s, record_difficulty, ..spec.slot_settings },
            relay_delay_ms: self.relay_delay_ms.unwrap_or(spec.relay_delay_ms),
            round_trip_ms: self.round_trip_ms.or(spec.round_trip_ms),
            parameters,
            ..spec
        })
    }

    /// Fails if an option contradicts the existing `cluster`.
    fn check_restart(&self, cluster: &Cluster, requested: &ClusterSpec) -> Result<()> {
        let (spec, topology) = (cluster.get_spec(), cluster.get_topology());
        let base_port = topology.get_base_port();
        let lacks_slots = spec.parameters.is_legacy();
        for (option, matches) in [
            ("--servers", self.servers.is_none_or(|count| count == topology.servers.len())),
            ("--relays", self.relays.is_none_or(|count| count == topology.relays.len())),
            (
                "--slot-s",
                lacks_slots || requested.slot_settings.slot_s == spec.slot_settings.slot_s,
            ),
            ("--record-difficulty", lacks_slots || requested.slot_settings == spec.slot_settings),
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
