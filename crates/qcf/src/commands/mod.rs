//! The commands, one module each.

mod ceremony;
mod change;
mod client;
mod cluster;
mod completions;
mod demo;
mod mailsink;
mod mix;
mod plan;
mod proxy;
mod relay;
pub mod server;
mod status;

use clap::Subcommand;

use crate::outcome::{CommandResult, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Start 40 local servers, deliver a request before and after killing 13, and clean up
    Demo(demo::Arguments),
    #[command(flatten)]
    Client(client::Command),
    /// Show each server's health, and how many more failures the network can take
    Status(status::Arguments),
    /// Set up and run a server
    #[command(subcommand)]
    Server(server::Command),
    /// Found a network with the other operators
    #[command(subcommand)]
    Ceremony(ceremony::Command),
    /// Change the roster or the parameters of a network
    #[command(subcommand)]
    Change(change::Command),
    /// Run a relay
    Relay(relay::Arguments),
    /// Run a mix
    Mix(mix::Arguments),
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
            Self::Client(command) => command.run(format),
            Self::Status(arguments) => status::run(arguments),
            Self::Server(command) => server::run(command),
            Self::Ceremony(command) => ceremony::run(command),
            Self::Change(command) => change::run(command),
            Self::Relay(arguments) => relay::run(arguments),
            Self::Mix(arguments) => mix::run(arguments),
            Self::Demo(arguments) => demo::run(arguments, format),
            Self::Cluster(command) => cluster::run(command),
            Self::Plan(arguments) => plan::run(arguments),
            Self::Mailsink(arguments) => mailsink::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
