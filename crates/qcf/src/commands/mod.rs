//! The commands, one module each.

mod completions;
mod relay;

use clap::Subcommand;

use crate::outcome::{CommandResult, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Run a relay
    Relay(relay::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. `format` is for commands that print lines before their report.
    pub fn run(self, format: Format) -> CommandResult {
        let _ = format;
        match self {
            Self::Relay(arguments) => relay::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
