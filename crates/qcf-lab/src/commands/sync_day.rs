//! `qcf-lab sync-day`: the traffic and CPU time of a phone's syncs in one day.

use std::path::Path;

use qcf::outcome::{CommandResult, Report};

use super::options::{parse_executable, parse_server_count};
use crate::phone::day::measure_sync_day;

#[derive(clap::Args)]
pub struct Arguments {
    /// The `qcf` executable, which runs its own cluster
    #[arg(value_name = "QCF", value_parser = parse_executable)]
    executable: Box<Path>,
    #[arg(long, default_value_t = 7, value_parser = parse_server_count())]
    servers: u16,
    /// Give the profile an address, so that it tries a key on every record
    #[arg(long)]
    registered: bool,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let cost = measure_sync_day(&arguments.executable, arguments.servers, arguments.registered)?;
    let text = format!(
        "{} reads of {} new records: {:.2} MB on the link, and {:.1} s of a phone's CPU",
        cost.read_count,
        cost.record_count,
        cost.link_bytes as f64 / 1e6,
        cost.cpu_s
    );
    Ok(Report::new(cost, text))
}
