//! `qcf-lab serve`: `qcf server run` with the lab's hooks.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use qcf::{
    commands::server::prepare_server,
    outcome::{CommandResult, OrBadInput, Report},
};
use qcf_server::config::ServerConfig;

use crate::serve::LabHooks;

#[derive(clap::Args)]
pub struct Arguments {
    /// The server's configuration file. The supervisor's files are beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let hooks = LabHooks::new(arguments.config.parent().unwrap_or(Path::new(".")));
    let config = ServerConfig::load(&arguments.config).or_bad_input()?;
    prepare_server(&config)?;
    qcf_server::run_with_hooks(config, Arc::new(hooks))?;
    Ok(Report::new(serde_json::json!({ "state": "stopped" }), "The server stopped."))
}
