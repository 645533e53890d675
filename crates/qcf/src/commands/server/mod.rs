//! `qcf server`.

mod init;

use clap::Subcommand;

use crate::outcome::CommandResult;

#[derive(Subcommand)]
pub enum Command {
    /// Create a server's keys and write its descriptor
    Init(init::Arguments),
}

pub fn run(command: Command) -> CommandResult {
    match command {
        Command::Init(arguments) => init::run(arguments),
    }
}
