//! The commands, one module each.

mod cluster;
mod completions;
mod demo;
mod mailsink;
mod plan;
mod relay;

use clap::Subcommand;

use crate::outcome::{CommandResult, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Run a relay
    Relay(relay::Arguments),
    /// Start 40 local servers, deliver a request before and after killing 13, and clean up
    Demo(demo::Arguments),
    /// Run a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Estimate download, phone CPU, inbox wait, disk and egress for a deployment
    Plan(plan::Arguments),
    /// Run the mail sink, an SMTP server that keeps a Maildir for each recipient
    Mailsink(mailsink::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. `format` is for commands that print lines before their report.
    pub fn run(self, format: Format) -> CommandResult {
        match self {
            Self::Relay(arguments) => relay::run(arguments),
            Self::Demo(arguments) => demo::run(arguments, format),
            Self::Cluster(command) => cluster::run(command),
            Self::Plan(arguments) => plan::run(arguments),
            Self::Mailsink(arguments) => mailsink::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
