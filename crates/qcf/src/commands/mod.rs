//! The commands, one module each.

#[cfg(feature = "operator")]
mod ceremony;
#[cfg(feature = "operator")]
mod change;
mod client;
#[cfg(feature = "local-cluster")]
mod cluster;
mod completions;
#[cfg(feature = "local-cluster")]
mod demo;
#[cfg(feature = "local-cluster")]
mod mailsink;
mod output_file;
#[cfg(feature = "operator")]
mod plan;
mod proxy;
#[cfg(feature = "operator")]
mod relay;
#[cfg(feature = "operator")]
pub mod server;
mod status;
mod status_mixing;

use clap::Subcommand;

use crate::outcome::{CommandResult, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Start 40 local servers, deliver a request before and after killing 13, and clean up
    #[cfg(feature = "local-cluster")]
    Demo(demo::Arguments),
    #[command(flatten)]
    #[cfg(feature = "client")]
    Client(client::Command),
    /// Show each server's health, and how many more failures the network can take
    Status(status::Arguments),
    /// Set up and run a server
    #[command(subcommand)]
    #[cfg(feature = "operator")]
    Server(server::Command),
    /// Found a network with the other operators
    #[command(subcommand)]
    #[cfg(feature = "operator")]
    Ceremony(ceremony::Command),
    /// Change the roster or the parameters of a network
    #[command(subcommand)]
    #[cfg(feature = "operator")]
    Change(change::Command),
    /// Run a relay
    #[cfg(feature = "operator")]
    Relay(relay::Arguments),
    /// Run a cluster on this machine
    #[command(subcommand)]
    #[cfg(feature = "local-cluster")]
    Cluster(cluster::Command),
    /// Estimate download, phone CPU, inbox wait, disk and egress for a deployment
    #[cfg(feature = "operator")]
    Plan(plan::Arguments),
    /// Run the mail sink, an SMTP server that keeps a Maildir for each recipient
    #[cfg(feature = "local-cluster")]
    Mailsink(mailsink::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. `format` is for commands that print lines before their report.
    pub fn run(self, format: Format) -> CommandResult {
        match self {
            #[cfg(feature = "client")]
            Self::Client(command) => command.run(format),
            Self::Status(arguments) => status::run(arguments),
            #[cfg(feature = "operator")]
            Self::Server(command) => server::run(command),
            #[cfg(feature = "operator")]
            Self::Ceremony(command) => ceremony::run(command),
            #[cfg(feature = "operator")]
            Self::Change(command) => change::run(command),
            #[cfg(feature = "operator")]
            Self::Relay(arguments) => relay::run(arguments),
            #[cfg(feature = "local-cluster")]
            Self::Demo(arguments) => demo::run(arguments, format),
            #[cfg(feature = "local-cluster")]
            Self::Cluster(command) => cluster::run(command),
            #[cfg(feature = "operator")]
            Self::Plan(arguments) => plan::run(arguments),
            #[cfg(feature = "local-cluster")]
            Self::Mailsink(arguments) => mailsink::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
