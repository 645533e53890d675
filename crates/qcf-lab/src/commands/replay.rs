//! `qcf-lab replay`: one trace on a cluster on this machine.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use qcf::cluster::{DEFAULT_RELAY_COUNT, PortRange};
use qcf::outcome::{CommandResult, Exit, OrBadInput, Report};

use super::options::{DelayArguments, PeriodArgument, check_writable};
use crate::replay::plan::{Hosts, Plan};
use crate::replay::{HostOptions, Job, run_host};
use crate::report;
use crate::trace::Trace;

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
    delays: DelayArguments,
    #[command(flatten)]
    period: PeriodArgument,
    /// Run on the cluster in the directory, with its backlog, instead of a new one
    #[arg(long, conflicts_with_all = ["base_port", "period_s"])]
    reuse: bool,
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
    let options = HostOptions { name, delays: arguments.delays.into(), start_unix_ms: None };
    run_host(directory, options, vec![Job { trace, history_file: arguments.history.clone() }])?;
    let report = write_report(&arguments.history, &arguments.report)?;
    Ok(Report::new(&report, report.to_string()).with_exit(get_exit(&report)))
}

/// Checks a history and writes its report.
pub(super) fn write_report(
    history_file: &Path,
    report_file: &Path,
) -> anyhow::Result<report::Report> {
    let report = report::build_report(history_file)?;
    std::fs::write(report_file, serde_json::to_string_pretty(&report)? + "\n")
        .with_context(|| format!("cannot write {}", report_file.display()))?;
    Ok(report)
}

pub(super) fn get_exit(report: &report::Report) -> Exit {
    if report.violations > 0 { Exit::Failed } else { Exit::Done }
}
