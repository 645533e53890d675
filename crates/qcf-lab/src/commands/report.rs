//! `qcf-lab report`: the report of an existing history.

use std::path::PathBuf;

use qcf::outcome::{CommandResult, OrBadInput};

use super::replay::render_report;
use crate::report::write_report;

#[derive(clap::Args)]
pub struct Arguments {
    history: PathBuf,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let report = write_report(&arguments.history, &arguments.report).or_bad_input()?;
    Ok(render_report(&report))
}
