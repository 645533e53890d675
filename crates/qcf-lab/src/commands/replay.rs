//! `qcf-lab replay`: one trace on a cluster on this machine.

use std::{
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use anyhow::Context;
use qcf::{
    cluster::{Cluster, DEFAULT_RELAY_COUNT, PortRange, Topology},
    outcome::{CommandResult, OrBadInput, Report},
};

use super::{
    get_exit,
    options::{PeriodArgument, RunArguments, check_writable},
};
use crate::{
    phone::Backbone,
    replay::{
        Job, Outputs,
        plan::{Hosts, Plan},
        run_host,
    },
    report,
    trace::Trace,
};

/// That of the reference setting's network. One thread forwards all packets.
const BACKBONE_MTU: u16 = 60_000;

#[derive(clap::Args)]
pub struct Arguments {
    trace: PathBuf,
    /// The cluster directory. A cluster that an earlier replay left there is replaced
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The first of the loopback ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    period: PeriodArgument,
    /// Run on the cluster in the directory, with its backlog, instead of a new one
    #[arg(long, conflicts_with_all = ["base_port", "period_s"])]
    reuse: bool,
    /// Delay every packet to and from a server by 50 ms, in a network namespace. Needs root
    #[arg(long, conflicts_with = "rtt_ms")]
    backbone: bool,
    /// Where to write the history
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let trace = Trace::load(&arguments.trace).or_bad_input()?;
    let directory = &arguments.directory;
    check_writable(&arguments.history).or_bad_input()?;
    check_writable(&arguments.report).or_bad_input()?;
    let name = Ipv4Addr::LOCALHOST.to_string();
    let mut reservation = None;
    if arguments.reuse {
        Plan::load(directory).and_then(|plan| plan.check_header(&trace.header)).or_bad_input()?;
    } else {
        let base_port = match arguments.base_port {
            Some(base_port) => base_port,
            None => reservation
                .insert(PortRange::reserve(Plan::count_ports(trace.header.nodes))?)
                .get_base_port(),
        };
        let hosts = Hosts {
            servers: vec![name.clone(); trace.header.nodes],
            relays: vec![name.clone(); DEFAULT_RELAY_COUNT],
            shards: vec![name.clone()],
            collector: name.clone(),
        };
        let plan = Plan::new(hosts, Ipv4Addr::LOCALHOST.into(), base_port, trace.header.users);
        plan.create_directory(directory, arguments.period.get_period_ms()).or_bad_input()?;
    }
    let options = arguments.run.into_options(name, None);
    let outputs = Outputs {
        name: get_trace_name(&arguments.trace),
        history_file: arguments.history,
        report_file: arguments.report,
    };
    let replay = || run_host(directory, options, vec![Job { trace, outputs }]);
    let report = match arguments.backbone {
        true => start_backbone(directory)?.run_inside(replay)?.pop(),
        false => replay()?.pop(),
    };
    Ok(render_report(&report.context("the replay wrote no report")?))
}

fn start_backbone(directory: &Path) -> anyhow::Result<Backbone> {
    let cluster = Cluster::open(directory)?;
    let topology = cluster.get_topology();
    let end_port = topology.get_base_port() + Topology::count_ports(topology.servers.len());
    Backbone::start(topology.servers[0].peer.listen.port()..end_port, BACKBONE_MTU)
}

pub(super) fn get_trace_name(trace_file: &Path) -> String {
    trace_file.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

pub(super) fn render_report(report: &report::Report) -> Report {
    Report::new(report, report.to_string()).with_exit(get_exit(report.violations))
}
