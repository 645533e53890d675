//! `qcf completions`.

use clap::{Args, CommandFactory};
use clap_complete::Shell;
use serde_json::json;

use crate::{
    cli::Cli,
    outcome::{CommandResult, Report},
};

#[derive(Args)]
pub struct Arguments {
    #[arg(ignore_case = true)]
    shell: Shell,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut Cli::command(), "qcf", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Report::new(json!({ "shell": arguments.shell.to_string(), "script": script }), script))
}
