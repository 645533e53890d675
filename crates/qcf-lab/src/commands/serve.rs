//! `qcf-lab serve`: `qcf server run` with the lab's hooks.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use qcf::{
    commands::server::prepare_server,
    outcome::{CommandResult, Report},
};

use crate::serve::LabHooks;

#[derive(clap::Args)]
pub struct Arguments {
    /// The server's configuration file. The supervisor's files are beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let hooks = LabHooks::new(arguments.config.parent().unwrap_or(Path::new(".")));
    qcf_server::run_with_hooks(prepare_server(&arguments.config)?, Arc::new(hooks))?;
    Ok(Report::new(serde_json::json!({ "state": "stopped" }), "The server stopped."))
}
