//! `qcf mailsink`: runs the mail sink.

use std::path::PathBuf;

use qcf_mailsink::SinkConfig;
use serde_json::json;
use tracing::Level;

use crate::{
    logging::initialize_logging,
    outcome::{CommandResult, OrBadInput, Report},
    runtime::{block_on, listen_for_termination},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The mail sink's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let config = SinkConfig::load(&arguments.config).or_bad_input()?;
    initialize_logging(Level::INFO);
    block_on(async {
        let termination = listen_for_termination()?;
        tokio::select! {
            result = qcf_mailsink::run(config) => result?,
            () = termination => {}
        }
        Ok(Report::new(json!({ "state": "stopped" }), "The mail sink stopped."))
    })
}
