//! `qcf-lab desk`: a tip desk's fetch after a peak hour.

use std::path::Path;

use clap::value_parser;
use qcf::outcome::{CommandResult, OrBadInput};

use super::{options::parse_executable, phone::create_wait_report};
use crate::desk::{DeskBacklog, measure_desk_fetches};

#[derive(clap::Args)]
pub struct Arguments {
    /// The `qcf` executables of this protocol version. They are timed in turn on one cluster
    #[arg(required = true, value_name = "QCF", value_parser = parse_executable)]
    executables: Vec<Box<Path>>,
    #[command(flatten)]
    backlog: DeskBacklog,
    /// The desk's process is pinned to the first N cores
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    cores: u16,
    /// The fetches for each executable
    #[arg(long, default_value_t = 3)]
    runs: u16,
    /// Then print the path of the network file, and keep the cluster until standard input ends
    #[arg(long)]
    hold: bool,
}

pub fn run(Arguments { executables, backlog, cores, runs, hold }: Arguments) -> CommandResult {
    backlog.validate().or_bad_input()?;
    Ok(create_wait_report(&measure_desk_fetches(&executables, backlog, cores, runs, hold)?))
}
