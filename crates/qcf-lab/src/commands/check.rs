//! `qcf-lab check`: one verdict for each promise.

use std::path::PathBuf;

use qcf::outcome::{CommandResult, OrBadInput, Report};

use super::get_exit;
use crate::check::check_history;

#[derive(clap::Args)]
pub struct Arguments {
    /// A history that `replay` or `host` wrote
    history: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let verdicts = check_history(&arguments.history).or_bad_input()?;
    Ok(Report::new(&verdicts, verdicts.to_string()).with_exit(get_exit(verdicts.violations)))
}
