//! `qcf-lab check`: one verdict for each promise.

use std::path::PathBuf;

use qcf::outcome::{CommandResult, Exit, OrBadInput, Report};

use crate::check::check_history;

#[derive(clap::Args)]
pub struct Arguments {
    /// A history that `replay` or `host` wrote
    history: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let verdicts = check_history(&arguments.history).or_bad_input()?;
    let exit = if verdicts.violations > 0 { Exit::Failed } else { Exit::Done };
    Ok(Report::new(&verdicts, verdicts.to_string()).with_exit(exit))
}
