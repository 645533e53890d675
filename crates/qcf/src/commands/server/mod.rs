//! `qcf server`.

mod check;
mod export_batch;
mod export_network;
mod init;
mod mark_restored;
mod run;
mod verify_evidence;

use std::path::PathBuf;

use clap::{Args, Subcommand};

pub(crate) use self::run::ignore_hangups;
pub use self::run::prepare_server;
use crate::outcome::CommandResult;

#[derive(Subcommand)]
pub enum Command {
    /// Create a server's keys and write its descriptor
    Init(init::Arguments),
    /// Check a server's configuration, keys, file permissions, disk and clock, and send a probe mail
    Check(check::Arguments),
    /// Write a recently mixed batch with its proofs, for an audit
    ExportBatch(export_batch::Arguments),
    /// Write the network file with every change that this server has verified
    ExportNetwork(export_network::Arguments),
    /// After a restore of the key directory or the whole disk, keep the server from voting twice
    MarkRestored(ConfigArguments),
    /// Run a server until SIGTERM or SIGINT
    Run(ConfigArguments),
    /// Verify that a server has voted twice or signed an invalid proof (offline)
    VerifyEvidence(verify_evidence::Arguments),
}

#[derive(Args)]
pub struct ConfigArguments {
    /// The server's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(command: Command) -> CommandResult {
    crate::runtime::disable_core_dumps()?;
    match command {
        Command::Init(arguments) => init::run(arguments),
        Command::Run(arguments) => run::run(&arguments.config),
        Command::ExportBatch(arguments) => export_batch::run(arguments),
        Command::ExportNetwork(arguments) => export_network::run(arguments),
        Command::MarkRestored(arguments) => mark_restored::run(&arguments.config),
        Command::VerifyEvidence(arguments) => verify_evidence::run(arguments),
        Command::Check(arguments) => check::run(&arguments),
    }
}
