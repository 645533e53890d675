//! The `qcf-lab` command line.

mod generate;

use std::ffi::OsString;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use qcf::outcome::{CommandResult, Format};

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
}

/// Runs the command line. `arguments` starts with the program name.
pub fn run(arguments: Vec<OsString>) -> ExitCode {
    qcf::cli::run_parser(arguments, |cli: Cli| {
        // The output of `generate` is JSON Lines already, and nothing may follow it.
        let is_json = cli.json && !matches!(cli.command, Command::Generate(_));
        (Format::from_json_flag(is_json), move || cli.command.run())
    })
}

impl Command {
    fn run(self) -> CommandResult {
        match self {
            Self::Generate(arguments) => generate::run(arguments),
        }
    }
}
