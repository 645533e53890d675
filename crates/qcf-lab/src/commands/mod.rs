//! The `qcf-lab` command line.

mod audit;
mod check;
mod desk;
mod flood;
mod generate;
mod host;
mod load;
mod options;
mod phone;
mod prepare;
mod replay;
mod report;
mod serve;
mod sync_day;

use std::{ffi::OsString, process::ExitCode};

use clap::{Parser, Subcommand};
use qcf::outcome::{CommandResult, Exit, Format};

/// Load, faults and history checks for qcf.
#[derive(Parser)]
#[command(name = "qcf-lab", version)]
struct Cli {
    /// Print one JSON object on standard output, also on failure
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write the trace of a benchmark profile to standard output
    Generate(generate::Arguments),
    /// Replay a trace on a new cluster on this machine, and write its history and report
    Replay(replay::Arguments),
    /// Check a history against each promise; exit with 1 on any violation
    Check(check::Arguments),
    /// Time one reference phone on an idle cluster, for each given `qcf` executable
    Phone(phone::Arguments),
    /// Measure the traffic and CPU time of a reference phone's syncs in one day
    SyncDay(sync_day::Arguments),
    /// Time a tip desk's fetch after a peak hour, for each given `qcf` executable
    Desk(desk::Arguments),
    /// Measure what servers, relays and sources learn; exit with 1 on a leak
    Audit(audit::Arguments),
    /// Measure what proof of work costs honest senders and a flooder
    Flood(flood::Arguments),
    /// Write the keys and configuration for a replay on several hosts
    Prepare(prepare::Arguments),
    /// Run this host's part of a replay on several hosts
    Host(host::Arguments),
    /// Write the report of a history again
    Report(report::Arguments),
    /// Send and fetch on a local cluster until standard input closes, for the promise check
    #[command(hide = true)]
    Load(load::Arguments),
    /// Run a server that the lab can delay, isolate and make lie
    #[command(hide = true)]
    Serve(serve::Arguments),
}

/// Runs the command line. `arguments` starts with the program name.
///
/// `qcf-lab qcf ...` is the `qcf` command line, so that a host needs only this executable.
pub fn run(arguments: Vec<OsString>) -> ExitCode {
    if arguments.get(1).is_some_and(|argument| argument == "qcf") {
        return qcf::cli::run(arguments.into_iter().skip(1));
    }
    qcf::cli::run_parser(arguments, |cli: Cli| {
        // The output of `generate` and `load` is JSON Lines already, and nothing may follow it.
        let is_json = cli.json && !matches!(cli.command, Command::Generate(_) | Command::Load(_));
        (Format::from_json_flag(is_json), move || cli.command.run())
    })
}

impl Command {
    fn run(self) -> CommandResult {
        match self {
            Self::Generate(arguments) => generate::run(arguments),
            Self::Replay(arguments) => replay::run(arguments),
            Self::Check(arguments) => check::run(arguments),
            Self::Phone(arguments) => phone::run(arguments),
            Self::SyncDay(arguments) => sync_day::run(arguments),
            Self::Desk(arguments) => desk::run(arguments),
            Self::Audit(arguments) => audit::run(arguments),
            Self::Flood(arguments) => flood::run(arguments),
            Self::Prepare(arguments) => prepare::run(arguments),
            Self::Host(arguments) => host::run(arguments),
            Self::Report(arguments) => report::run(arguments),
            Self::Load(arguments) => load::run(arguments),
            Self::Serve(arguments) => serve::run(arguments),
        }
    }
}

fn get_exit(violation_count: usize) -> Exit {
    if violation_count > 0 { Exit::Failed } else { Exit::Done }
}
